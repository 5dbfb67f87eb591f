"""The server's end of an office's braid (see `braid.py`), and what both ends share."""

import asyncio
import secrets
import struct
import time
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass, field
from typing import Any, cast

from splitlap.wire.tls import ChannelClosed, TlsStream

MOST_STRANDS = 96
MOST_AHEAD = 2**22  # bytes beyond those that the server has read
MOST_UNREAD_ACKS = 2**14  # bytes, beyond what the socket holds
HEAD = struct.Struct("!QH")  # a piece's offset in the connection's bytes, and its size
# One for each piece, in order: how many of those bytes the server has read, and its clock as
# the piece began to arrive. The rest may have been paced, which is no sign of a queue.
ACK = struct.Struct("!Qd")


class Beneath(asyncio.BufferedProtocol):
    """Stands between a stream and its transport, and is each to the other."""

    def __init__(self, stream: TlsStream) -> None:
        self._stream, self._transport = stream, stream.transport
        self._transport.set_protocol(self)
        stream.transport = cast(asyncio.Transport, self)

    def __getattr__(self, name: str) -> Any:
        return getattr(self._transport, name)

    def get_buffer(self, sizehint: int) -> memoryview:
        return self._stream.get_buffer(sizehint)

    def buffer_updated(self, nbytes: int) -> None:
        self._stream.buffer_updated(nbytes)

    def pause_writing(self) -> None:
        self._stream.pause_writing()

    def resume_writing(self) -> None:
        self._stream.resume_writing()

    def eof_received(self) -> None:
        self._stream.eof_received()

    def connection_lost(self, exc: Exception | None) -> None:
        self._stream.connection_lost(exc)


@dataclass
class _Arriving:
    unread: bytearray = field(default_factory=bytearray)
    since: float | None = None


class Unbraid(Beneath):
    """The server's end."""

    def __init__(self, stream: TlsStream) -> None:
        super().__init__(stream)
        self.strands: set[TlsStream] = set()
        self._pieces: dict[int, bytes] = {}
        self._held = 0
        self._is_reading = self._transport.is_reading()

    def add(self, strand: TlsStream) -> None:
        arriving = _Arriving()
        strand.on_data = lambda data: self._on_data(strand, arriving, data)
        strand.on_closed = lambda _: self.strands.discard(strand)
        self.strands.add(strand)

    def buffer_updated(self, nbytes: int) -> None:
        self._stream.buffer_updated(nbytes)
        self._deliver()

    def pause_reading(self) -> None:
        self._is_reading = False
        self._transport.pause_reading()

    def resume_reading(self) -> None:
        self._is_reading = True
        self._transport.resume_reading()
        asyncio.get_running_loop().call_soon(self._deliver)

    def connection_lost(self, exc: Exception | None) -> None:
        for strand in list(self.strands):
            strand.close(ChannelClosed("its connection has ended"))
        self._pieces.clear()
        super().connection_lost(exc)

    def _on_data(self, strand: TlsStream, arriving: _Arriving, data: bytes | memoryview) -> None:
        now, unread = time.monotonic(), arriving.unread
        began = arriving.since = arriving.since or now
        unread += data
        while len(unread) >= HEAD.size and not self._stream.closed:
            offset, size = HEAD.unpack_from(unread)
            if len(unread) < (end := HEAD.size + size):
                return
            if size and offset >= self._stream.bytes_received and offset not in self._pieces:
                self._pieces[offset] = bytes(unread[HEAD.size : end])
                self._held += size
            del unread[:end]
            self._deliver()
            is_excess = self._held > MOST_AHEAD or len(self._pieces) > MOST_AHEAD // 16
            if is_excess or strand.transport.get_write_buffer_size() > MOST_UNREAD_ACKS:
                self._stream.close(ChannelClosed("the peer misuses its strands"))
            strand.write(ACK.pack(self._stream.bytes_received, began))
            began, arriving.since = now, None

    def _deliver(self) -> None:
        while self._is_reading and (piece := self._pieces.pop(self._stream.bytes_received, b"")):
            self._held -= len(piece)
            self._stream.get_buffer(len(piece))[: len(piece)] = piece
            self._stream.buffer_updated(len(piece))


class Braids:
    """A listener's connections that strands may join, each under a secret."""

    def __init__(self, most_strands: int) -> None:
        self._most = most_strands
        self._streams: dict[str, TlsStream] = {}
        self._joined: dict[str, Unbraid] = {}

    @contextmanager
    def offering(self, stream: TlsStream) -> Iterator[str]:
        self._streams[secret := secrets.token_hex(16)] = stream
        try:
            yield secret
        finally:
            del self._streams[secret]
            self._joined.pop(secret, None)

    def join(self, secret: str, strand: TlsStream) -> None:
        """Raises `ChannelClosed`. The connection was admitted, so its strands need not be."""
        stream = self._streams.get(secret)
        if not stream or stream.closed or stream.peer != strand.peer:
            raise ChannelClosed("no such connection is open")
        held = [(self._streams[key].peer, len(x.strands)) for key, x in self._joined.items()]
        own = sum(count for peer, count in held if peer == strand.peer)
        # An office's last connection may still be open, with its strands.
        if own >= 2 * MOST_STRANDS or sum(count for _, count in held) >= self._most:
            raise ChannelClosed("the server has no room for more strands")
        if secret not in self._joined:
            self._joined[secret] = Unbraid(stream)
        self._joined[secret].add(strand)
