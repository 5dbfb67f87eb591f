"""Holds the model to its own predictions on the absent shift's text, while the other one trains.

A shift that trains alone overwrites what the other taught, since nothing pushes back. So a server
keeps tensor 1 of a few of each shift's trips in memory, with no label: its *anchors*. Each version
distils on some of them from the weights at which the turn began, with the weight that their text
would have had in a mixed batch. journal/shifts.md has the rules that lost.
"""

from dataclasses import dataclass, field
from random import Random

from msgspec.structs import replace

from splitlap.job import Job
from splitlap.protocol.tier_messages import Close
from splitlap.server.worker import Item

MOST_KEPT = 512  # for each shift: with few, the model learns to tell them from the other text
NEWEST = 64  # of those, while the shared block learns and so outdates them
SHARE_OF_MEMORY = 1 / 32  # of `server.memory_mib`, for each shift
MOST_A_TRIP = 1 / 4  # an anchor's pass costs a server about as much as a trip

Anchor = tuple[str, Item]  # with its office


@dataclass
class _Sample:
    """One shift's newest trips, or a reservoir sample of them while the shared block is frozen."""

    is_frozen: bool = False
    anchors: list[Anchor] = field(default_factory=list)
    here: int = 0  # the trips that it stands for, at this server
    in_all: float = 0  # and at all of them


class Anchors:
    """One server's. Use it from the thread that steps the server block."""

    def __init__(self, job: Job, anchor_bytes: int) -> None:
        fitting = int(SHARE_OF_MEMORY * job.server.memory_mib * 2**20 / anchor_bytes)
        self.job, self._most = job, max(1, min(MOST_KEPT, fitting))
        self._samples = [_Sample(), _Sample()]
        self._random = Random(job.seed)

    def for_version(self, close: Close, trips: list[Anchor], tier_trips: float) -> list[Item]:
        """Samples this version's `trips`, and returns the weighted anchors that join it.

        `tier_trips` is how many all the servers had in the version before.
        """
        if close.absent is None:
            self._samples = [_Sample(), _Sample()]
            return []
        shift = close.shift or 0
        self._sample(shift, bool(close.absent), trips, tier_trips)
        for sample in self._samples:
            sample.anchors = [each for each in sample.anchors if each[0] not in close.withdrawn]
        other = self._samples[1 - shift]
        share = tier_trips * other.here / max(1, other.here, other.in_all)
        due = min(len(other.anchors), share * min(close.absent, MOST_A_TRIP))
        drawn = self._random.sample(other.anchors, int(due) + (self._random.random() < due % 1))
        return [replace(item, weight=share * close.absent / due) for _, item in drawn]

    def _sample(self, shift: int, is_frozen: bool, trips: list[Anchor], tier_trips: float) -> None:
        if is_frozen and not self._samples[shift].is_frozen:
            self._samples[shift] = _Sample()
        sample = self._samples[shift]
        sample.is_frozen = is_frozen
        sample.in_all += tier_trips
        for trip in trips:
            sample.here += 1
            sample.anchors.append(trip)
            if not is_frozen:
                del sample.anchors[: -min(NEWEST, self._most)]
            elif len(sample.anchors) > self._most:
                del sample.anchors[min(self._random.randrange(sample.here), self._most)]
