"""Which packets cross one direction of a link, and when. No clock, no sockets."""

import math
import random

from splitlap.lab.network import frames
from splitlap.lab.network.links import LinkSettings

SHORTEST_QUEUE_SECONDS = 0.01
SHORTEST_QUEUE_BYTES = 32 * 1500


class Bottleneck:
    """A tail-drop queue of one round trip, then the rate, then random loss, then the delay."""

    def __init__(self, link: LinkSettings, seed: str) -> None:
        self._seconds_per_byte = 8 / (link.mbps * 1e6)
        self._delay = link.rtt_ms / 2000
        self._queue_seconds = max(
            2 * self._delay, SHORTEST_QUEUE_SECONDS, SHORTEST_QUEUE_BYTES * self._seconds_per_byte
        )
        self._loss = link.loss_percent / 100
        self._draws = random.Random(seed)
        self._until_loss = self._draw_gap()
        self._free_at = -math.inf

    def change_speed(self, factor: float) -> None:
        self._seconds_per_byte /= factor

    def send(self, now: float, frame: bytes) -> list[tuple[float, bytes]]:
        """Returns each surviving run of packets, with the time when its last byte arrives."""
        packets, size = frames.measure(frame)
        start = max(now, self._free_at)
        each = size * self._seconds_per_byte / packets
        queued = min(packets, int((now + self._queue_seconds - start) / each))
        self._free_at = start + queued * each
        if queued == packets <= self._until_loss:
            self._until_loss -= packets
            return [(self._free_at + self._delay, frame)]
        runs = []
        first = 0
        while first < queued:
            end = int(min(queued, first + self._until_loss))
            if end > first:
                runs.append((start + end * each + self._delay, frames.excerpt(frame, first, end)))
            self._until_loss = self._draw_gap() if end < queued else self._until_loss - end + first
            first = end + 1
        return runs

    def _draw_gap(self) -> float:
        """How many packets pass before one is lost: one draw a loss, not one a packet."""
        if not self._loss:
            return math.inf
        return self._draws.expovariate(-math.log1p(-self._loss)) // 1
