"""How much a braid may have in flight: what the link carries without a queue that stands.

Many connections would otherwise push the office's other traffic aside.
"""

import math
from statistics import median_low

from splitlap.wire.strands import MOST_STRANDS

PIECE_BYTES = 13_900  # ten packets, which a new or idle connection may send at once
SMALLEST_PIECE, USUAL_PIECES = 4150, 40
FEWEST_PIECES, FIRST_PIECES = 2, 12
QUEUE_SECONDS, QUEUE_SHARE = 0.025, 0.25  # of the round trip. The larger is allowed
MOST_LATE = 0.4  # of the pieces. That takes 5% of the packets, as a full link with no queue loses
SHRINK, GROW = 0.8, 1.25
USELESS_ROUNDS = 8


class Window:
    def __init__(self, rtt: float) -> None:
        self._usual = self._least_rtt = rtt
        self._least_delay = math.inf
        self.restart()

    def restart(self) -> None:
        self.size = float(FIRST_PIECES * PIECE_BYTES)
        self.is_useless = False  # the link is clean, or so full that one connection gets its share
        self.clean_bytes = 0  # that have arrived since the link last lost a packet
        self._growth, self._rounds_at_least, self._had_queue = 2.0, 0, False
        self._begin_round(-math.inf)

    @property
    def piece(self) -> int:
        """A lost packet costs its whole piece again, so a small window has small pieces."""
        return int(min(max(self.size / USUAL_PIECES, SMALLEST_PIECE), PIECE_BYTES))

    @property
    def strands(self) -> int:
        """Some more than its pieces, since one that has lost a packet is of no use for a while."""
        return math.ceil(1.25 * self.size / self.piece)

    def depth(self, strands: int) -> int:
        """Returns how many pieces one of that many strands may carry at once."""
        return math.ceil(self.size / self.piece / strands)

    def seconds_for(self, size: int) -> float:
        """Pieces are paced, since a whole window at once would overflow the link's queue."""
        return size / self.size * self._least_rtt

    @property
    def reordering(self) -> float:
        """By this much a piece may be slower than a later one, with no packet lost."""
        return self._least_rtt / 8

    @property
    def patience(self) -> float:
        """The seconds after which a piece is late, even if no later one has arrived."""
        return 2 * self._usual + QUEUE_SECONDS

    def note_full(self) -> None:
        self._was_full = True

    def note_late(self) -> None:
        self._late += 1

    def note_loss(self) -> None:
        """One from a full queue is the window's own doing, and says nothing of the link."""
        if not (self._had_queue or self._has_queue):
            self.clean_bytes = 0

    def note_arrival(self, size: int, sent_at: float, arrived_at: float, now: float) -> None:
        """`arrived_at` is by the server's clock, since a queue on the way down is no matter."""
        rtt, delay = now - sent_at, arrived_at - sent_at
        if size >= SMALLEST_PIECE:  # or on a slow link, each whole one would be late
            self._usual += (min(rtt, 1.5 * self._usual) - self._usual) / 8
        self._least_rtt = min(self._least_rtt, rtt)
        # The clocks drift apart, but no piece has queued for longer than its round trip shows.
        queued = min(max(0, delay - self._least_delay), rtt - self._least_rtt)
        self._least_delay = delay - queued
        self._queued.append(queued)
        self._arrived += size
        self.clean_bytes += size
        if sent_at >= self._began:  # under the present size
            self._judge_round()
            self._begin_round(now)

    def _begin_round(self, now: float) -> None:
        self._began, self._late, self._arrived = now, 0, 0
        self._queued: list[float] = []
        self._was_full = False

    @property
    def _has_queue(self) -> bool:
        allowed = max(QUEUE_SECONDS, QUEUE_SHARE * self._least_rtt)
        return median_low(self._queued or [0]) > allowed

    def _judge_round(self) -> None:
        has_queue = self._had_queue = self._has_queue
        least = FEWEST_PIECES * PIECE_BYTES
        # Two pieces on one strand are more than TCP sends at once, unless the link is clean.
        most_late = MOST_LATE if self.size <= MOST_STRANDS * PIECE_BYTES else 0
        if has_queue or self._late > most_late * len(self._queued) + FEWEST_PIECES:
            self._rounds_at_least += self.size <= least
            self.is_useless |= self._rounds_at_least >= USELESS_ROUNDS
            self.size, self._growth = max(least, SHRINK * self.size), GROW
        elif self._was_full:
            # A window that has not yet been carried says nothing of the link.
            self.size = max(self.size, min(self._growth * self.size, 2 * self._arrived))
            self._rounds_at_least = 0
