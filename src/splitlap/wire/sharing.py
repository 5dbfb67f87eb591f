"""An office that fills its link leaves about half of it to other uploads.

BBR ignores loss, so it keeps the link's queue overflowing, and an ordinary upload gives way until
it has next to nothing. So after an overflow the office gives way for a spell. It first halves its
rate for a moment, which empties the queue and shows the round trip without one. Then it sends ever
more slowly while a queue stands. Its own soon drains. Another sender's does not, and the office
stops at half of its best rate. Only the way up counts: the server's heartbeats time the way down,
where a download's queue stands, and that is taken off the round trip.

A capped connection cannot see its link change, so every spell ends. The next begins only once the
free connection has come near its best rate again, or that rate has expired.
"""

import math
import socket
import struct
from collections import deque
from contextlib import suppress
from dataclasses import dataclass
from typing import NamedTuple

from splitlap import host

_INFO = struct.Struct("=16xI48xII24xI40xI44xI")
UNLIMITED = -1

LEAST_SHARE = 0.5
OVERFLOW_LOSS = 0.03  # of the packets: more than a poor line loses by itself
FREE_LOOKS = 30  # at a full link before each spell, which show its rate
GROWTH = 1.1  # a best rate that grows by more is still being found
NEAR = 0.8  # of the best rate, or of the cap
BEST_LOOKS = 60  # in a row at a full link, with a rate near neither. Then the best rate expires.
EMPTYING_LOOKS = 4  # at the start of a spell
STANDING_LOOKS, STANDING_HEARTBEATS = 3, 2  # a briefer queue may be a burst
SPELL_SECONDS = 60
STUBBORN_SECONDS = 300  # with no cap, beside a BBR sender: it is slow to give back what it is left
LEAST_QUEUE_SECONDS, QUEUE_SHARE = 0.005, 1 / 3  # of the longest wait seen; less may be jitter
FALL, RISE = 0.95, 0.002  # at each look; the rise grows with each in a row
RARE_LOSS, CHANCE_LOOKS = 0.01, 4  # beside a sender that gives way, few looks lose more


class Reading(NamedTuple):
    """The kernel's figures for a connection."""

    packet_bytes: int
    rtt_microseconds: int
    jitter_microseconds: int
    resent: int  # packets, modulo 2**32
    unsent_bytes: int
    delivered: int  # packets, modulo 2**32


@dataclass
class _Spell:
    ends_at: float
    looks: int = 0
    empty_rtt: float = math.inf
    empty_down: float = math.inf
    lossy_lead: int = 0  # looks with more than RARE_LOSS less the others, at the least share

    @property
    def is_in_vain(self) -> bool:
        """Whoever fills the link ignores loss too."""
        return self.lossy_lead > CHANCE_LOOKS


class Share:
    """Give it a reading about twice a second."""

    def __init__(self) -> None:
        self.most = self._cap = math.inf  # bytes a second: now, and as the spells have settled it
        self._last: tuple[Reading, float] | None = None
        self._spell: _Spell | None = None
        self._best = self._longest_rtt = 0.0
        self._overflowed_at = -math.inf
        self._rises = self._free_looks = 0
        self._free_rates: deque[float] = deque(maxlen=BEST_LOOKS)
        self._rtts: deque[float] = deque(maxlen=STANDING_LOOKS)
        self._heartbeats: deque[tuple[float, float]] = deque(maxlen=STANDING_HEARTBEATS)

    def note_heartbeat(self, rtt: float, down_seconds: float) -> None:
        """Takes a round trip with its way down, which may be off by a constant."""
        self._heartbeats.append((rtt, down_seconds))

    def note(self, reading: Reading, now: float) -> None:
        if self._spell and now >= self._spell.ends_at:
            self.most, self._spell, self._free_looks, self._longest_rtt = math.inf, None, 0, 0.0
        (last, then), self._last = self._last or (reading, now), (reading, now)
        delivered = (reading.delivered - last.delivered) % 2**32
        if not delivered or now <= then:
            return
        lost = (reading.resent - last.resent) % 2**32
        rate = delivered * reading.packet_bytes / (now - then)
        # One that runs dry has not shown its link's rate, and leaves room anyway.
        is_full = bool(reading.unsent_bytes and last.unsent_bytes)
        if is_full and lost > OVERFLOW_LOSS * delivered:
            self._overflowed_at = now
        self._rtts.append(reading.rtt_microseconds / 1e6)
        self._longest_rtt = max(self._longest_rtt, min(self._rtts))
        self._note_growth(rate, now)
        is_confirmed = self._confirm_best(rate, is_full)
        if self._spell is None:
            self._free_looks += is_full
            is_measured = is_confirmed and self._free_looks > FREE_LOOKS
            if is_measured and now - self._overflowed_at < SPELL_SECONDS:
                self.most, self._spell = LEAST_SHARE * self._best, _Spell(now + SPELL_SECONDS)
        elif not self._spell.is_in_vain:
            self._give_way(self._spell, reading, rate, is_full, lost > RARE_LOSS * delivered, now)

    def _note_growth(self, rate: float, now: float) -> None:
        if rate > GROWTH * self._best:
            self._cap, self._free_looks = math.inf, 0
            if self._spell and self._spell.is_in_vain:  # that sender has gone
                self._spell.ends_at = now
        self._best = max(self._best, rate)

    def _confirm_best(self, rate: float, is_full: bool) -> bool:
        """Tells whether the free connection has come near its best rate, which expires if not."""
        if rate > NEAR * self.most:
            self._free_rates.clear()
        elif is_full:
            self._free_rates.append(rate)
        is_confirmed = max(self._free_rates, default=0) > NEAR * self._best
        if len(self._free_rates) == BEST_LOOKS and not is_confirmed:
            self._best, self._spell = max([*self._free_rates][-FREE_LOOKS:]), None
            self.most = self._cap = math.inf
        return is_confirmed

    def _give_way(
        self, spell: _Spell, reading: Reading, rate: float, is_full: bool, loses: bool, now: float
    ) -> None:
        spell.looks += 1
        least, is_crowded = LEAST_SHARE * self._best, is_full and self._queue_stands(spell)
        if spell.looks <= EMPTYING_LOOKS:
            rtt = (reading.rtt_microseconds + reading.jitter_microseconds) / 1e6
            spell.empty_rtt = min(spell.empty_rtt, rtt)
            spell.empty_down = min([spell.empty_down, *(down for _, down in self._heartbeats)])
        elif self.most <= least or (is_crowded and NEAR * rate < least):
            self._overflowed_at = now  # as it would have, without the cap
            spell.lossy_lead += 1 if loses else -1
        if spell.is_in_vain:
            self.most = self._cap = math.inf
            spell.ends_at = now + STUBBORN_SECONDS
        elif spell.looks >= EMPTYING_LOOKS:
            self.most = self._cap = self._next_cap(is_crowded)

    def _queue_stands(self, spell: _Spell) -> bool:
        """Tells whether one stands on the way up. What is in doubt counts as the way down."""
        ups = (rtt - max(0, down - spell.empty_down) for rtt, down in self._heartbeats)
        wait = min([*self._rtts, *ups]) - spell.empty_rtt
        longest = self._longest_rtt - spell.empty_rtt
        return wait > max(LEAST_QUEUE_SECONDS, QUEUE_SHARE * longest)

    def _next_cap(self, is_crowded: bool) -> float:
        self._rises = 0 if is_crowded else self._rises + 1
        if is_crowded:
            return max(LEAST_SHARE * self._best, FALL * min(self._cap, self._best))
        cap = max(LEAST_SHARE * self._best, self._cap) + RISE * self._rises * self._best
        return cap if cap <= 2 * self._best else math.inf

    def enforce(self, sock: socket.socket, now: float) -> None:
        with suppress(OSError, struct.error):  # a kernel without these has no BBR either
            self.note(_read(sock), now)
            most = int(self.most) if self.most < 2**31 else UNLIMITED
            host.limit_rate(sock, most)

    def hear(self, sock: socket.socket, down_seconds: float) -> None:
        """Pairs a heartbeat with the round trip of the acknowledgements that came down with it."""
        with suppress(OSError, struct.error):
            self.note_heartbeat(_read(sock).rtt_microseconds / 1e6, down_seconds)


def _read(sock: socket.socket) -> Reading:
    return Reading(*_INFO.unpack(host.tcp_info(sock, _INFO.size)))
