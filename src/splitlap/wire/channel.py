"""An open connection: typed messages in order, with bounded buffers and a watch for silence.

Each message is one binary WebSocket message, sent in fragments. Heartbeats are unsolicited pongs,
which may pass between fragments and need no answer. What an office is sent in one turn of the event
loop, such as results and credit, shares a TLS record and a system call.

A fragment costs both ends the same work whatever its size, but no heartbeat can pass it. So it is
as large as the link has lately carried in `_BURST_SECONDS`.
"""

import asyncio
import math
import socket
import time
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass
from typing import TypeVar, cast

import msgspec
from websockets.frames import Close, CloseCode, Frame, Opcode
from websockets.protocol import Protocol, State

from splitlap.wire.braid import Braid
from splitlap.wire.credentials import Identity
from splitlap.wire.meter import LinkMeter
from splitlap.wire.pipe import Pipe
from splitlap.wire.sharing import Share
from splitlap.wire.sockets import bbr_available
from splitlap.wire.spliced import Spliced
from splitlap.wire.tls import ChannelClosed, TlsStream

__all__ = ["PIECE_BYTES", "Channel", "ChannelClosed", "Terms"]

FRAGMENT_BYTES, LARGEST_FRAGMENT_BYTES = 32 * 1024, 256 * 1024
# Anything as large as a model travels in pieces: msgpack holds under 4 GiB in one value, and a
# message stops the event loop while it is encoded and keeps all later ones waiting.
PIECE_BYTES = 2**20
DEFAULT_LIMIT = 64 * 1024
INBOX_BYTES = 64 * 1024  # with this much unread, the socket is left alone
MAX_QUEUED_MESSAGES = 50_000
FINISH_SECONDS = 10.0  # without progress
_FRAME_OVERHEAD = 256  # so that empty frames fill the inbox too
_MOST_PIECES = 1024  # of a message, before they are joined
_BYTES_A_TURN = 2**20  # then other connections get the loop
_BURST_SECONDS = 0.05
_LONGEST_TICK = 0.5
_LONGEST_HEARTBEAT = 15.0  # well inside any firewall's idle timeout
OFFICE_HEARTBEAT_SECONDS = 1.0  # an office that misses one tries a second connection

T = TypeVar("T")
_encode = msgspec.msgpack.Encoder().encode


@dataclass(frozen=True)
class Terms:
    """What the handshake settled."""

    peer: Identity
    path: str
    silence: float
    peer_silence: float
    bytes_per_second: float = math.inf  # each end holds its own sending to this
    shares_link: bool = False  # with an office's other traffic
    release: str = ""  # of the peer, if that has dialled
    largest_fragment: float = FRAGMENT_BYTES  # that the peer takes


class Channel:
    def __init__(self, stream: TlsStream, websocket: Protocol, terms: Terms, early: bytes) -> None:
        """`early` is what arrived right behind the handshake."""
        self.peer = terms.peer
        self.path = terms.path
        self.release = terms.release
        self.limit = DEFAULT_LIMIT
        self.last_progress = self._heard_at = time.monotonic()
        self.queued = 0
        self._stream = stream
        self._websocket = websocket
        self._terms = terms
        self._loop = asyncio.get_running_loop()
        self._meter = LinkMeter(stream.handshake_rtt)
        self._share = Share() if terms.shares_link and bbr_available() else None

        self._outbox: deque[tuple[memoryview | Spliced, Callable[[], None] | None]] = deque()
        self._offset = 0  # into the first message of the outbox
        self._size_fragments()
        self._paid_until = 0.0  # when the bandwidth cap allows the next fragment
        self._next_pump: asyncio.Handle | None = None
        self._finishing = False

        self._inbox: deque[Frame] = deque()
        self._inbox_bytes = 0
        self._pieces: list[bytes | bytearray | memoryview] = []  # of the message being received
        self._piece_bytes = 0
        self._is_awaited = False
        self._counted = stream.bytes_received
        self._reading = True
        self._mid_message, self._data_at = False, -math.inf
        self._arrival = asyncio.Event()
        self.ended: asyncio.Future[ChannelClosed] = self._loop.create_future()

        longest = OFFICE_HEARTBEAT_SECONDS if self.peer.role == "client" else _LONGEST_HEARTBEAT
        self._heartbeat = min(terms.peer_silence / 5, longest)
        self._tick_seconds = min(terms.silence / 5, self._heartbeat, _LONGEST_TICK)
        self._quiet_seconds = 0.0
        self._ticked_at = self._reported_at = time.monotonic()
        self._ticker = self._next_tick(self._ticked_at)

        stream.on_data = self._on_data
        stream.on_writable = self._pump
        stream.on_closed = self._on_closed
        self._on_data(early)
        if stream.closed:
            self._on_closed(stream.closed)

    @property
    def closed(self) -> bool:
        return self._stream.closed is not None

    @property
    def why_closed(self) -> str:
        """In this end's own words. What the peer said follows a colon, and is left out."""
        return self._stream.closed.reason.partition(":")[0] if self._stream.closed else ""

    def was_told(self, reason: str) -> bool:
        """Whether the peer closed it with those words."""
        return self._stream.closed is not None and reason in self._stream.closed.reason

    @property
    def address(self) -> str:
        return self._stream.address

    @property
    def silent_seconds(self) -> float:
        return time.monotonic() - self._heard_at if self._reading else 0

    @property
    def bytes_sent(self) -> int:
        return self._stream.bytes_sent

    @property
    def bytes_delivered(self) -> int:
        """Both ways. What was only sent may wait long in the buffers before a poor link."""
        return self._meter.acknowledged + self.bytes_received

    @property
    def bytes_received(self) -> int:
        return self._stream.bytes_received

    @property
    def rtt(self) -> float:
        return self._meter.rtt

    @property
    def upload_rate(self) -> float:
        return self._meter.upload_rate

    @property
    def download_rate(self) -> float:
        return self._meter.download_rate

    def send(
        self,
        message: msgspec.Struct | Spliced,
        on_flushed: Callable[[], None] | None = None,
    ) -> None:
        """`on_flushed` runs later, once the message has left the queue, unless we close first.

        A message that is encoded already is not copied.
        """
        if self.closed or self._finishing:
            return
        if len(self._outbox) >= MAX_QUEUED_MESSAGES:
            self.close("the peer does not read what it is sent")
            return
        data = message if isinstance(message, Spliced) else memoryview(_encode(message))
        self.queued += len(data)
        self._outbox.append((data, on_flushed))
        if self.peer.role != "client":
            self._pump()
        elif not self._next_pump:
            self._next_pump = self._loop.call_soon(self._pump_now)

    async def prepare_for_timing(self, seconds: float) -> None:
        """It would otherwise include the opening of a braid's strands, or their closing."""
        if isinstance(braid := self._stream.transport, Braid):
            await braid.open_strands(seconds)

    async def send_and_wait(self, message: msgspec.Struct) -> None:
        """Returns once the message has left the queue, so that a long series needs no memory."""
        flushed = self._loop.create_future()
        self.send(message, lambda: flushed.set_result(None))
        await asyncio.wait([flushed, self.ended], return_when=asyncio.FIRST_COMPLETED)
        if closed := self._stream.closed:
            raise ChannelClosed(closed.reason, refused=closed.refused)

    async def receive(self, decoder: msgspec.msgpack.Decoder[T]) -> T:
        """The next message. It is safe to cancel."""
        while (data := self._assemble()) is None:
            if closed := self._stream.closed:
                raise ChannelClosed(closed.reason, refused=closed.refused)
            self._arrival.clear()
            self._is_awaited = True
            try:
                await self._arrival.wait()
            finally:
                self._is_awaited = False
        try:
            return decoder.decode(data)
        except (msgspec.DecodeError, ValueError, RecursionError) as error:
            raise self._reject(f"a malformed message: {str(error)[:200]!r}") from error

    def close(self, reason: str = "closed") -> None:
        """Drops whatever is unsent or unread. The peer learns the reason if the way is clear."""
        self._clear_inbox()
        if self._websocket.state is State.OPEN:  # a bad frame may have ended that
            self._pump_now()
        if self._stream.writable and not self._offset:
            self._say_goodbye(reason)
        self._stream.close(ChannelClosed(reason))

    def detach(self) -> Pipe:
        """Closes the channel and keeps its connection. Only before anything has been sent."""
        if closed := self._stream.closed:
            raise ChannelClosed(closed.reason)
        return Pipe(self._stream, self.peer)

    async def finish(self) -> None:
        """Closes once the peer has everything that was sent, or has stopped taking it."""
        self._finishing = True
        self._clear_inbox()
        self._pump()
        try:
            while not self.closed:
                before = self._meter.acknowledged
                await asyncio.wait([self.ended], timeout=min(self._terms.silence, FINISH_SECONDS))
                if self._meter.acknowledged == before:
                    break
        finally:
            self.close("finished")

    def _size_fragments(self) -> None:
        by_link = max(FRAGMENT_BYTES, self._meter.upload_rate * _BURST_SECONDS)
        by_cap = self._terms.bytes_per_second * _BURST_SECONDS
        self._fragment = int(max(256, min(by_link, by_cap, self._terms.largest_fragment)))

    def _pump(self) -> None:
        """Writes fragments while the socket and the bandwidth cap take them."""
        for _ in range(_BYTES_A_TURN // max(FRAGMENT_BYTES, self._fragment)):
            if self._next_pump or self.closed or not self._stream.writable:
                return
            if not self._outbox:
                if self._finishing:
                    self._say_goodbye("finished")
                return
            now = time.monotonic()
            if now < self._paid_until:
                break
            seconds = self._write_fragments(now) / self._terms.bytes_per_second
            self._paid_until = max(self._paid_until, now - _BURST_SECONDS) + seconds
        self._next_pump = self._loop.call_later(self._paid_until - now, self._pump_now)

    def _pump_now(self) -> None:
        if self._next_pump:
            self._next_pump.cancel()
            self._next_pump = None
        self._pump()

    def _write_fragments(self, now: float) -> int:
        """One fragment, and those behind it that fit. Returns the bytes that it put on the wire."""
        before = self.bytes_sent
        if self._meter.has_news and now - self._reported_at > self._tick_seconds:
            self._report(now)
        room = self._fragment - self._frame_fragment()
        while self._outbox and len(self._outbox[0][0]) - self._offset <= room:
            room -= self._frame_fragment()
        self._write()
        return self.bytes_sent - before

    def _frame_fragment(self) -> int:
        data, on_flushed = self._outbox[0]
        fragment = data[self._offset : self._offset + self._fragment]
        last = self._offset + len(fragment) == len(data)
        send = self._websocket.send_continuation if self._offset else self._websocket.send_binary
        send(fragment, last)
        self._offset = 0 if last else self._offset + len(fragment)
        self._meter.sent += len(fragment)
        self.queued -= len(fragment)
        if last:
            self._outbox.popleft()
            if on_flushed:
                self._loop.call_soon(self._tell_flushed, on_flushed)
        return len(fragment)

    def _report(self, now: float) -> None:
        """Writes a heartbeat in a TLS record of its own, so that it times the way alone."""
        self._reported_at = now
        self._websocket.send_pong(self._meter.report(now))
        self._write()

    def _tell_flushed(self, on_flushed: Callable[[], None]) -> None:
        if not self.closed:
            on_flushed()

    def _say_goodbye(self, reason: str) -> None:
        if self._websocket.state is State.OPEN and not self.closed:
            fitting = reason.encode(errors="replace")[:120].decode(errors="ignore")
            self._websocket.send_close(CloseCode.NORMAL_CLOSURE, fitting)
            self._write()

    def _write(self) -> None:
        self._stream.write(b"".join(self._websocket.data_to_send()))

    def _on_data(self, data: bytes | memoryview) -> None:
        now = time.monotonic()
        self._quiet_seconds, self._heard_at = 0.0, now
        self._websocket.receive_data(cast(bytes, data))  # which copies it
        frames = self._websocket.events_received()
        size, self._counted = self.bytes_received - self._counted, self.bytes_received
        inside = (size > 0 and not frames) or self._websocket.current_size is not None
        self._meter.arrived(size, now, more_coming=inside)
        try:
            for frame in frames:
                self._on_frame(cast(Frame, frame), now)
        except ValueError as error:
            self._reject(str(error))
        if fault := self._websocket.parser_exc:
            self._stream.close(ChannelClosed(f"a malformed frame: {fault}"))
        if self._inbox_bytes > INBOX_BYTES and self._reading and not self.closed:
            self._reading = False
            self._stream.transport.pause_reading()

    def _on_frame(self, frame: Frame, now: float) -> None:
        if frame.opcode is Opcode.BINARY or frame.opcode is Opcode.CONT:
            self.last_progress = self._data_at = now
            self._mid_message = not frame.fin
            self._meter.received += len(frame.data)
            fits = self._piece_bytes + len(frame.data) <= self.limit
            if self._finishing:
                pass
            elif self._is_awaited and fits and not (frame.fin or self._inbox):
                self._add_piece(frame)  # the reader has no cause to wake yet
            else:
                self._inbox.append(frame)
                self._inbox_bytes += len(frame.data) + _FRAME_OVERHEAD
                self._arrival.set()
        elif frame.opcode is Opcode.PONG:
            if self._meter.hear(bytes(frame.data), now):
                self.last_progress = now
            self._size_fragments()
            if isinstance(braid := self._stream.transport, Braid):
                braid.note_rate(self._meter.upload_rate, self._meter.acknowledged)
            # One that comes right behind data has also waited in its sender's socket.
            if self._share and not self._mid_message and now > self._data_at:
                self._share.hear(self._socket(), self._meter.one_way_delay)
        elif frame.opcode is Opcode.CLOSE:
            self._write()
            reason = Close.parse(frame.data).reason
            self._stream.close(ChannelClosed(f"the peer closed the connection: {reason!r}"))
        else:
            raise ValueError(f"an unexpected {frame.opcode.name} frame")

    def _assemble(self) -> bytes | bytearray | memoryview | None:
        """Moves fragments out of the inbox, and returns a message when one is whole."""
        while self._inbox:
            frame = self._inbox.popleft()
            self._inbox_bytes -= len(frame.data) + _FRAME_OVERHEAD
            if self._piece_bytes + len(frame.data) > self.limit:
                raise self._reject(f"a message larger than the limit of {self.limit} bytes")
            self._add_piece(frame)
            if frame.fin:
                pieces, self._pieces, self._piece_bytes = self._pieces, [], 0
                if not self._inbox:  # its reader may now only wait for the connection's end
                    self._resume_reading()
                return pieces[0] if len(pieces) == 1 else b"".join(pieces)
        self._resume_reading()
        return None

    def _add_piece(self, frame: Frame) -> None:
        if len(self._pieces) == _MOST_PIECES:
            self._pieces = [b"".join(self._pieces)]
        self._pieces.append(frame.data)
        self._piece_bytes += len(frame.data)

    def _clear_inbox(self) -> None:
        self._inbox.clear()
        self._inbox_bytes = self._piece_bytes = 0
        self._pieces = []
        self._resume_reading()

    def _resume_reading(self) -> None:
        if not self._reading and not self.closed:
            self._reading = True
            self._stream.transport.resume_reading()

    def _reject(self, reason: str) -> ChannelClosed:
        self.close(reason)
        return ChannelClosed(reason)

    def _tick(self) -> None:
        now = time.monotonic()
        if self._reading:
            # A late tick means that we were paused or starved, and could not have heard the peer.
            self._quiet_seconds += min(now - self._ticked_at, 2 * self._tick_seconds)
        self._ticked_at = now
        if self._quiet_seconds > self._terms.silence + self._tick_seconds:
            reason = f"nothing was heard for {self._terms.silence:g} s"
            self._stream.close(ChannelClosed(reason))
            return
        self._ticker = self._next_tick(now)
        if self._share:
            self._share.enforce(self._socket(), now)
        # News waits a little for a message to travel with.
        patience = self._heartbeat - self._tick_seconds / 2  # ticks come a little early or late
        if self._meter.has_news:
            patience = min(patience, 2 * self._tick_seconds)
        due = now - self._reported_at > patience
        if due and self._stream.writable and self._websocket.state is State.OPEN:
            self._report(now)

    def _socket(self) -> socket.socket:
        return cast(socket.socket, self._stream.transport.get_extra_info("socket"))

    def _next_tick(self, now: float) -> asyncio.TimerHandle:
        """All of a process's channels tick together, so that they wake it once."""
        ticks = round(now / self._tick_seconds) + 1
        return self._loop.call_later(ticks * self._tick_seconds - now, self._tick)

    def _on_closed(self, closed: ChannelClosed) -> None:
        self._ticker.cancel()
        # The parser is a cycle, with buffers, and a server seldom runs a full collection.
        self._websocket.parser.close()
        if self._next_pump:
            self._next_pump.cancel()
        self._outbox.clear()
        self.queued = 0
        self._arrival.set()
        if not self.ended.done():
            self.ended.set_result(closed)
