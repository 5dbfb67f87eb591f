"""Each client's rate, round trip and loss, and when a TCP stream's bytes arrive over that."""

import math
import random
from collections.abc import Sequence

import msgspec

from splitlap.errors import UserError
from splitlap.job import Job, Link

SEGMENT_BYTES = 1448
HEADER_BYTES = 52
QUEUE_SECONDS = 0.02
CHUNK_SECONDS = 0.01


class LinkSettings(msgspec.Struct, frozen=True):
    """The rate and the loss apply each way. The rate counts packet headers too."""

    mbps: float
    rtt_ms: float
    loss_percent: float


def draw_links(job: Job, client_names: Sequence[str]) -> dict[str, LinkSettings]:
    """Draws from the job's ranges. An override leaves every other value as it was."""
    draws = random.Random(f"links {job.seed}")

    def draw(value: float | tuple[float, ...]) -> float:
        low, high = value if isinstance(value, tuple) else (value, value)
        return draws.uniform(low, high)

    local = job.local
    links = {
        name: LinkSettings(draw(local.mbps), draw(local.rtt_ms), draw(local.loss_percent))
        for name in client_names
    }
    for override in local.link:
        name = _client_of(override, client_names)
        given = {key: getattr(override, key) for key in LinkSettings.__struct_fields__}
        changes = {key: value for key, value in given.items() if value is not None}
        links[name] = msgspec.structs.replace(links[name], **changes)
    return links


def _client_of(override: Link, names: Sequence[str]) -> str:
    client = override.client
    if isinstance(client, str) and client in names:
        return client
    if isinstance(client, int) and 0 <= client < len(names):
        return names[client]
    raise UserError(
        f"[[local.link]] is for client {client!r}, which this run does not have. Give an index "
        f"from 0 to {len(names) - 1}, or a name such as {', '.join(names[:3])}."
    )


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
