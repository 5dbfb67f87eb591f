"""A mutual TLS connection that has left the event loop, for one thread to move tensors through.

It shares the port, the handshake and the admission of every other connection. It has no frames and
no heartbeats, and it decrypts straight into the reader's memory.
"""

import socket
import ssl
from contextlib import suppress
from typing import cast

from splitlap import host
from splitlap.wire.credentials import Identity
from splitlap.wire.tls import TlsStream

CHUNK_BYTES = 2**19  # each call costs a wait for the GIL, and a larger one would leave the cache


class Pipe:
    """Give it buffers to `send` and to `fill`, and call `advance` whenever `socket` is ready."""

    def __init__(self, stream: TlsStream, peer: Identity, early: bytes = b"") -> None:
        """`early` is what arrived right behind the handshake."""
        self.peer = peer
        self.socket, self._tls, self._incoming, self._outgoing = stream.detach()
        self.socket.setblocking(False)
        # Nothing urgent waits behind a tensor here, so the kernel may hold all that it likes.
        host.limit_unsent(self.socket, 0)
        self._early = early
        self._encrypted = memoryview(b"")
        self._unsent: list[memoryview] = []
        self._unfilled: list[memoryview] = []

    @property
    def is_sending(self) -> bool:
        return bool(self._encrypted or self._unsent)

    @property
    def is_receiving(self) -> bool:
        return bool(self._unfilled)

    def send(self, *buffers: memoryview) -> None:
        self._unsent += filter(None, buffers)
        self._write()

    def fill(self, *buffers: memoryview) -> None:
        self._unfilled += filter(None, buffers)
        self._decrypt()

    def advance(self, readable: bool, writable: bool) -> None:
        """Moves a chunk each way. Raises `OSError` if the connection is broken."""
        if writable:
            self._write()
        if readable and self._unfilled:
            with suppress(BlockingIOError):
                if not (data := self.socket.recv(CHUNK_BYTES)):
                    raise ConnectionError("the connection was closed")
                self._incoming.write(data)
            self._decrypt()

    def cut(self) -> None:
        """Wakes both ends with an error. For any thread."""
        with suppress(OSError):
            self.socket.shutdown(socket.SHUT_RDWR)

    def _write(self) -> None:
        if not self._encrypted:
            room = CHUNK_BYTES
            while self._unsent and room:
                size = self._tls.write(self._unsent[0][:room])
                room -= size
                _consume(self._unsent, size)
            self._encrypted = memoryview(self._outgoing.read())
        if self._encrypted:
            with suppress(BlockingIOError):
                self._encrypted = self._encrypted[self.socket.send(self._encrypted) :]

    def _decrypt(self) -> None:
        while self._unfilled and self._early:
            size = min(len(self._early), len(self._unfilled[0]))
            self._unfilled[0][:size], self._early = self._early[:size], self._early[size:]
            _consume(self._unfilled, size)
        with suppress(ssl.SSLWantReadError):
            while self._unfilled and (self._incoming.pending or self._tls.pending()):
                size = cast(int, self._tls.read(CHUNK_BYTES, cast(bytearray, self._unfilled[0])))
                if not size:
                    raise ConnectionError("the connection was closed")
                _consume(self._unfilled, size)


def _consume(buffers: list[memoryview], size: int) -> None:
    buffers[0] = buffers[0][size:]
    if not buffers[0]:
        del buffers[0]
