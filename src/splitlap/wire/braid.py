"""An office without BBR spreads what it sends over many connections, its strands.

TCP's usual method slows down at each lost packet, so one connection fills little of a long link
that loses some. A braid lies beneath a connection's TLS, and takes over its bytes on the way up.
It cuts them into numbered pieces, and the server puts those back in order and acknowledges each.
On a link that loses nothing it closes its strands, until one connection proves slower than they.
See journal/lossy-links-without-bbr.md.
"""

import asyncio
import math
import time
from collections import deque
from collections.abc import Awaitable, Callable
from dataclasses import dataclass

from splitlap.wire.braid_window import PIECE_BYTES, Window
from splitlap.wire.sockets import UNSENT_BYTES
from splitlap.wire.strands import ACK, HEAD, MOST_AHEAD, MOST_STRANDS, Beneath
from splitlap.wire.tls import ChannelClosed, TlsStream

LEAST_RTT = 0.005  # with less, TCP wins back what a lost packet cost before the next is lost
BULK_BYTES = 64 * 1024  # a connection that sends less in a second needs no strands
DIAL_TRIPS = 5  # round trips: three, a proxy's, and one to spare
REST_SECONDS = 60.0  # after strands have gained nothing, or could not be opened
IDLE_SECONDS = 120.0  # then a strand is closed, before a firewall forgets it
CLEAN_BYTES = 2**23  # carried with no loss, before one connection is tried. Each failure doubles it
SLOWER_SHARE, SLOWER_SECONDS = 0.15, 2.0  # of the time, and at once, that one connection may cost
DEAD_SECONDS = 8.0
TICK_SECONDS = 0.015  # Windows' timers are no finer
NOT_NEEDED = ChannelClosed("the strand is not needed")


@dataclass(eq=False)
class _Piece:
    offset: int
    data: bytes
    has_arrived: bool = False


@dataclass
class _Flight:
    piece: _Piece
    sent_at: float
    is_late: bool = False


class _Strand:
    def __init__(self, stream: TlsStream) -> None:
        self.stream, self.used_at = stream, time.monotonic()
        self.flights: deque[_Flight] = deque()
        self.acks = bytearray()

    @property
    def load(self) -> tuple[bool, int]:
        return bool(self.flights) and self.flights[0].is_late, len(self.flights)


class Trial:
    """Counts the time that one connection loses against the rate that the strands had."""

    def __init__(self, rate: float, arrived: int, now: float) -> None:
        self._rate, self._arrived, self._at, self._lost = rate, arrived, now, 0.0

    def note(self, rate: float, arrived: int, now: float) -> None:
        size = arrived - self._arrived
        forgiven = SLOWER_SHARE * (now - self._at)
        self._lost = max(0, self._lost + size / rate - size / self._rate - forgiven)
        self._arrived, self._at = arrived, now

    @property
    def has_failed(self) -> bool:
        return self._lost > SLOWER_SECONDS


class Braid(Beneath):
    """The office's end."""

    def __init__(self, stream: TlsStream, open_strand: Callable[[], Awaitable[TlsStream]]) -> None:
        super().__init__(stream)
        self._open_strand, self._loop = open_strand, asyncio.get_running_loop()
        self._window = Window(stream.handshake_rtt)
        self._strands: list[_Strand] = []
        self._dialling: set[asyncio.Task[None]] = set()
        self._refused_at = self._rested_at = self._kept_until = -math.inf
        self._trial: Trial | None = None
        self._clean_bytes = CLEAN_BYTES
        self._is_held = self._has_ended = False
        self._unsent = bytearray()
        self._again: deque[_Piece] = deque()
        self._sent = self._read = stream.bytes_sent  # offsets
        self._in_flight = 0  # bytes, without those that are late
        self._bulk_since, self._bulk = 0.0, 0
        self._newest = -math.inf, 0.0  # of the pieces that have arrived: when sent, and its trip
        self._paced_until = 0.0
        self._ticker: asyncio.TimerHandle | None = None
        self._next_pump: asyncio.Handle | None = None

    def write(self, data: bytes) -> None:
        if not self._strands:
            self._transport.write(data)
            self._sent += len(data)
            self._note_bulk(len(data))
            return
        self._unsent += data
        self._next_pump = self._next_pump or self._loop.call_soon(self._pump)
        if len(self._unsent) > UNSENT_BYTES or self._window.is_useless:
            self._hold()

    async def open_strands(self, kept_seconds: float) -> None:
        """Waits for them all. A busy server takes longer over so many handshakes than any link."""
        self._dial()
        if self._dialling:
            await asyncio.wait(self._dialling, timeout=DEAD_SECONDS)
        self._kept_until = time.monotonic() + kept_seconds

    def note_rate(self, rate: float, arrived: int) -> None:
        """Takes the server's report: the bytes a second within messages, and the bytes so far."""
        if not rate or time.monotonic() < self._kept_until:
            return
        if self._trial:
            self._trial.note(rate, arrived, time.monotonic())
            if self._trial.has_failed:
                self._trial, self._rested_at = None, -math.inf
                self._clean_bytes *= 2
        elif self._strands and self._window.clean_bytes >= self._clean_bytes:
            self._trial = Trial(rate, arrived, time.monotonic())
            self._window.is_useless = True

    def resume_writing(self) -> None:
        if not self._is_held:
            self._stream.resume_writing()

    def abort(self) -> None:
        """The last words go by a strand, and the end of the connection must not pass them."""
        self._refused_at = math.inf
        if self._strands:
            self._pump()
            self._ending = self._loop.create_task(asyncio.sleep(self._window.patience))
            self._ending.add_done_callback(lambda _: self._end())  # also as the loop ends
        else:
            self._end()

    def connection_lost(self, exc: Exception | None) -> None:
        self._end()
        super().connection_lost(exc)

    def _end(self) -> None:
        self._has_ended = True
        self._unbraid()
        self._transport.abort()

    def _note_bulk(self, size: int) -> None:
        now = time.monotonic()
        if now > self._bulk_since + 1:
            self._bulk_since, self._bulk = now, 0
        self._bulk += size
        if self._bulk >= BULK_BYTES and not self._dialling:
            self._dial()
            if self._dialling:  # what the socket took meanwhile would hold up all behind it
                self._hold()
                self._loop.call_later(DIAL_TRIPS * self._stream.handshake_rtt, self._release)

    def _dial(self) -> None:
        if (
            self._has_ended
            or self._trial
            or time.monotonic() < max(self._refused_at, self._rested_at) + REST_SECONDS
        ):
            return
        wanted = min(MOST_STRANDS, self._window.strands)
        for _ in range(wanted - len(self._strands) - len(self._dialling)):
            self._dialling.add(task := self._loop.create_task(self._add_strand()))
            task.add_done_callback(self._on_dialled)

    def _on_dialled(self, task: asyncio.Task[None]) -> None:
        """A proxy that refuses one may limit the whole box, whose other programs need some too."""
        self._dialling.discard(task)
        if not self._dialling and time.monotonic() < self._refused_at + REST_SECONDS:
            spare = 0 if self._refused_at == math.inf else len(self._strands) // 2
            for strand in sorted(self._strands, key=lambda each: each.load)[:spare]:
                strand.stream.close(NOT_NEEDED)

    async def _add_strand(self) -> None:
        try:
            strand = _Strand(await self._open_strand())
        except (ChannelClosed, asyncio.CancelledError):  # the second as the loop ends
            self._refused_at = time.monotonic()
            return
        is_resting = self._trial or time.monotonic() < self._rested_at + REST_SECONDS
        if self._has_ended or is_resting or strand.stream.closed:
            strand.stream.close(NOT_NEEDED)
            return
        strand.stream.on_data = lambda data: self._on_acks(strand, data)
        strand.stream.on_closed = lambda _: self._on_lost(strand)
        self._strands.append(strand)
        self._pump()

    def _unbraid(self) -> None:
        """Goes back to the connection's own socket."""
        strands, self._strands = self._strands, []
        for waiting in self._ticker, self._next_pump:
            if waiting:
                waiting.cancel()
        self._ticker = self._next_pump = None
        for strand in strands:
            strand.stream.close(NOT_NEEDED)
        self._again.clear()
        self._in_flight = 0

    def _on_lost(self, strand: _Strand) -> None:
        if strand not in self._strands:
            return
        self._strands.remove(strand)
        for flight in strand.flights:
            self._give_up(flight)
        if not self._strands and self._read < self._sent:
            self._stream.close(ChannelClosed("the connection lost its last strand"))
        elif not self._strands:
            self._rest()

    def _on_acks(self, strand: _Strand, data: bytes | memoryview) -> None:
        now = time.monotonic()
        strand.acks += data
        whole = len(strand.acks) - len(strand.acks) % ACK.size
        for read, clock in ACK.iter_unpack(strand.acks[:whole]):
            if not strand.flights or read > self._sent:
                self._stream.close(ChannelClosed("an impossible acknowledgement"))
                return
            flight, self._read = strand.flights.popleft(), max(self._read, read)
            flight.piece.has_arrived = True
            self._newest = max(self._newest, (flight.sent_at, now - flight.sent_at))
            self._window.note_arrival(len(flight.piece.data), flight.sent_at, clock, now)
            if not flight.is_late:
                self._in_flight -= len(flight.piece.data)
        del strand.acks[:whole]
        self._pump()

    def _give_up(self, flight: _Flight) -> None:
        if not flight.is_late:
            flight.is_late = True
            self._in_flight -= len(flight.piece.data)
            self._again.append(flight.piece)
            self._window.note_late()

    def _tick(self) -> None:
        """A piece that waits for a lost packet is sent again on another strand."""
        self._ticker, now = None, time.monotonic()
        newest_sent_at, rtt = self._newest
        for strand in list(self._strands):
            for flight in strand.flights:
                is_overtaken = flight.sent_at < newest_sent_at
                due = rtt + self._window.reordering if is_overtaken else self._window.patience
                if now - flight.sent_at > due:
                    if is_overtaken and not strand.flights[0].is_late:
                        self._window.note_loss()
                    self._give_up(flight)
            if strand.flights:
                is_spent = now - strand.flights[0].sent_at > DEAD_SECONDS
            else:
                is_spent = now - strand.used_at > IDLE_SECONDS
            if is_spent and len(self._strands) > 1:
                strand.stream.close(NOT_NEEDED)
        self._pump()

    def _pump(self) -> None:
        self._next_pump = None
        if not self._strands:
            return
        if self._window.is_useless and self._read == self._sent:
            self._rest()
            return
        self._send_pieces()
        is_busy = any(not flight.is_late for each in self._strands for flight in each.flights)
        if not is_busy and self._read < self._sent:  # the server is not reading. Ask when it does
            self._send(_Piece(self._sent, b""), min(self._strands, key=lambda each: each.load))
        self._ticker = self._ticker or self._loop.call_later(TICK_SECONDS, self._tick)
        if len(self._unsent) <= UNSENT_BYTES and not self._window.is_useless:
            self._release()

    def _send_pieces(self) -> None:
        while self._again or self._may_cut():
            is_ahead = self._paced_until > time.monotonic() + TICK_SECONDS
            if is_ahead or self._in_flight >= self._window.size:
                self._window.note_full()
                self._dial()
                break
            strand = min(self._strands, key=lambda each: each.load)
            if strand.load >= (False, self._window.depth(len(self._strands) + len(self._dialling))):
                self._dial()
                break
            piece = self._again.popleft() if self._again else self._cut()
            if not piece.has_arrived:
                self._send(piece, strand)

    def _may_cut(self) -> bool:
        has_room = self._sent + PIECE_BYTES <= self._read + MOST_AHEAD
        return bool(self._unsent) and has_room and not self._window.is_useless

    def _cut(self) -> _Piece:
        piece = _Piece(self._sent, bytes(self._unsent[: self._window.piece]))
        del self._unsent[: len(piece.data)]
        self._sent += len(piece.data)
        return piece

    def _send(self, piece: _Piece, strand: _Strand) -> None:
        strand.used_at = time.monotonic()
        strand.flights.append(_Flight(piece, strand.used_at))
        self._in_flight += len(piece.data)
        seconds = self._window.seconds_for(len(piece.data))
        self._paced_until = max(self._paced_until, strand.used_at) + seconds
        strand.stream.write(HEAD.pack(piece.offset, len(piece.data)) + piece.data)

    def _rest(self) -> None:
        """Only once the server has read every piece, since it takes the socket's bytes as next."""
        self._unbraid()
        self._window.restart()
        self._rested_at = time.monotonic()
        unsent, self._unsent = bytes(self._unsent), bytearray()
        self.write(unsent)
        self._release()

    def _hold(self) -> None:
        self._is_held = True
        self._stream.pause_writing()

    def _release(self) -> None:
        was_held, self._is_held = self._is_held, False
        if was_held and not (self._has_ended or self._transport.get_write_buffer_size()):
            self._stream.resume_writing()
