"""When the bytes of a TCP stream arrive over one direction of a link. No clock, no sockets."""

import math
import random

from splitlap.lab.network.links import LinkSettings

SEGMENT_BYTES = 1448
HEADER_BYTES = 52
QUEUE_SECONDS = 0.02
CHUNK_SECONDS = 0.01


class Line:
    """One direction of a link, shared by all of a client's connections.

    BBR does not slow down for a little loss. What it cannot avoid is that a lost segment is sent
    again a round trip later, and that everything behind it waits.
    """

    def __init__(self, link: LinkSettings, seed: str) -> None:
        self.round_trip = link.rtt_ms / 1000
        self._bytes_per_second = link.mbps * 1e6 / 8
        self._loss = link.loss_percent / 100
        self._draws = random.Random(seed)
        self._free_at = -math.inf
        segments = int(self._bytes_per_second * CHUNK_SECONDS / SEGMENT_BYTES)
        self.chunk_bytes = SEGMENT_BYTES * min(max(segments, 1), 45)
        # Room for the crossing and two retransmissions, so that only a slow reader fills it.
        self.window_bytes = self._bytes_per_second * (2.5 * self.round_trip + 2 * QUEUE_SECONDS)

    def send(self, now: float, size: int) -> float:
        """Queues `size` bytes and returns when the last of them has arrived."""
        segments = math.ceil(size / SEGMENT_BYTES)
        wire_bytes = size + segments * HEADER_BYTES
        sent, missing, rounds = segments, segments, 0
        while missing := sum(self._draws.random() < self._loss for _ in range(missing)):
            sent += missing
            rounds += 1
        busy = wire_bytes * sent / segments / self._bytes_per_second
        self._free_at = max(now, self._free_at) + busy
        return self._free_at + (0.5 + rounds) * self.round_trip

    def ready_at(self) -> float:
        """When the queue is short enough to take more."""
        return self._free_at - QUEUE_SECONDS
