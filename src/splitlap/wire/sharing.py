"""An office that fills its link leaves about half of it to other uploads.

BBR ignores loss, so it keeps the link's queue overflowing, and an ordinary upload gives way until
it has next to nothing. So after an overflow the office sends ever more slowly while a queue stands.
Its own queue soon drains. Another sender's does not, and the office stops at half of its best rate.
"""

import math
import socket
import struct
from collections import deque
from contextlib import suppress
from typing import NamedTuple

TCP_INFO, SO_MAX_PACING_RATE = 11, 47  # Linux's
_INFO = struct.Struct("=16xI48xI28xI40xII40xI")
UNLIMITED = -1

LEAST_SHARE = 0.5
OVERFLOW_LOSS = 0.03  # of the packets: more than a poor line loses by itself
FREE_LOOKS = 16  # at a full link, which show its rate
STANDING_LOOKS = 3  # a briefer queue may be a burst of the server's, in the other direction
WARY_SECONDS = 60  # after an overflow
LEAST_QUEUE_SECONDS, QUEUE_SHARE = 0.005, 1 / 3  # of the longest wait seen; less may be jitter
FALL, RISE = 0.95, 0.002  # at each look; the rise grows with each in a row


class Reading(NamedTuple):
    """The kernel's figures for a connection."""

    packet_bytes: int
    rtt_microseconds: int
    resent: int  # packets, modulo 2**32
    unsent_bytes: int
    least_rtt_microseconds: int
    delivered: int  # packets, modulo 2**32


class Share:
    """Give it a reading about twice a second."""

    def __init__(self) -> None:
        self.most = math.inf  # bytes a second
        self._last: tuple[Reading, float] | None = None
        self._best = self._longest_wait = 0.0
        self._overflowed_at = -math.inf
        self._rises = self._full_looks = 0
        self._waits: deque[float] = deque(maxlen=STANDING_LOOKS)

    def note(self, reading: Reading, now: float) -> None:
        (last, then), self._last = self._last or (reading, now), (reading, now)
        delivered = (reading.delivered - last.delivered) % 2**32
        if not delivered or now <= then:
            return
        self._best = max(self._best, delivered * reading.packet_bytes / (now - then))
        self._waits.append((reading.rtt_microseconds - reading.least_rtt_microseconds) / 1e6)
        wait = min(self._waits)
        self._longest_wait = max(self._longest_wait, wait)
        # One that runs dry has not shown its link's rate, and leaves room anyway.
        is_full = bool(reading.unsent_bytes and last.unsent_bytes)
        self._full_looks += is_full
        if is_full and (reading.resent - last.resent) % 2**32 > OVERFLOW_LOSS * delivered:
            self._overflowed_at = now
        is_crowded = wait > max(LEAST_QUEUE_SECONDS, QUEUE_SHARE * self._longest_wait)
        is_wary = self._full_looks > FREE_LOOKS and now - self._overflowed_at < WARY_SECONDS
        if is_full and is_crowded and is_wary:
            self.most = max(LEAST_SHARE * self._best, FALL * min(self.most, self._best))
            self._rises = 0
        else:
            self._rises += 1
            self.most += RISE * self._rises * self._best
            if self.most > 2 * self._best:
                self.most = math.inf

    def enforce(self, sock: socket.socket, now: float) -> None:
        with suppress(OSError, struct.error):  # a kernel without these has no BBR either
            info = sock.getsockopt(socket.IPPROTO_TCP, TCP_INFO, _INFO.size)
            self.note(Reading(*_INFO.unpack(info)), now)
            most = int(self.most) if self.most < 2**31 else UNLIMITED
            sock.setsockopt(socket.SOL_SOCKET, SO_MAX_PACING_RATE, most)
