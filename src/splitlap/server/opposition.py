"""Measures how much of the crew's gradient the idle offices' anchors cancel.

Anchors begin above the offices' layers, so they have no gradient there. Where the crew and the idle
pull against each other, those layers would follow the crew alone, and the server block could only
chase them. So the shared block's step is shortened as far as the server block's is cancelled. Text
that contradicts nothing keeps its whole step, unless the idle could not mend what it overwrites.
See journal/offices-layers-in-absences.md.
"""

from collections.abc import Callable, Sequence
from math import fsum

import numpy as np

from splitlap.protocol.shard.effects import StandIn
from splitlap.server.checksums import BUCKETS, Term

MEMORY = 0.9  # of the summed gradients, since one version's are mostly noise
RELEASE = 0.95  # a version. Layers that have moved escape the anchors, which then seem to agree
LEAST_SHARE = 1 / 64


class Opposition:
    """All servers must use it together, from the thread that steps the server block."""

    def __init__(self, sum_over_tier: Callable[[list[float]], list[float]]) -> None:
        self._sum_over_tier = sum_over_tier
        self.forget()

    def forget(self) -> None:
        self._sums = np.zeros((2, BUCKETS))
        self._offices: set[str] = set()
        self._cancelled = 1.0

    @property
    def share(self) -> float:
        """Of the shared block's rate. It is the same at every server."""
        return max(LEAST_SHARE, round((1 - self._cancelled) ** 2, 3))

    def note(self, crew: Sequence[Term], anchors: Sequence[Term], idle: Sequence[StandIn]) -> None:
        """Takes this server's part of a version. Checksums keep the angle between gradients."""
        own = [
            sum((each.checksum[:-1].cpu().numpy() for each in terms), np.zeros(BUCKETS))
            for terms in (crew, anchors)
        ]
        new = sum(each.weight for each in idle if each.office not in self._offices)
        numbers = np.concatenate([[new, sum(each.weight for each in idle)], *own])
        new, weight, *sums = self._sum_over_tier(numbers.tolist())
        if not any(sums):  # a version without trips has no anchors either
            return
        self._offices = {each.office for each in idle}
        pull, back = self._sums = MEMORY * self._sums + np.reshape(sums, (2, -1))
        measured = -fsum(pull * back) / (fsum(pull * pull) or 1)
        unknown = new / weight if weight else 0  # so taken to oppose
        self._cancelled = min(1, max(unknown, RELEASE * self._cancelled, measured))
