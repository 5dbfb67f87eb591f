"""One server's copy of the shared client block: contributions in, coded blocks out."""

from dataclasses import dataclass, field
from typing import NamedTuple

import torch
from msgspec import UNSET
from torch import Tensor

from splitlap.job import Job
from splitlap.learning.layout import Learnt, is_a
from splitlap.learning.rare_steps import COUNTS
from splitlap.protocol.tier_messages import Close, Holding
from splitlap.server.collective import Collective
from splitlap.server.older_leader import share_of_merge
from splitlap.server.replica import (
    WAITING,
    WAITING_LAYERS,
    WAITING_PACE,
    Merging,
    OfficesInSum,
    Replica,
    no_layer_counts,
)
from splitlap.storage.contents import Contents
from splitlap.wire.codec import Codec, encode_news
from splitlap.wire.quantiser import LARGEST

LARGEST_WEIGHT = LARGEST / 1000  # so that the news of a step can be coded too


def holds_sum(saved: Contents) -> bool:
    """Tells whether gradients wait in a salvage, or in a checkpoint from before release 0.6.0."""
    state = saved.client_optimizer
    has_text = WAITING in state and bool(state.get(WAITING_LAYERS, state[WAITING]).any())
    return has_text or (COUNTS in state and bool(state[COUNTS][2]))


class Folded(NamedTuple):
    """What one contribution adds to a merge's cover, in micro-batches."""

    office: str
    size: int
    padding: float
    distinct: float  # see `Fold`


@dataclass(slots=True)
class PartialMerge:
    """The contributions that one server has taken for the open merge."""

    gradient: Tensor
    layers: Tensor
    tokens: int = 0
    count: int = 0
    rehearsed: Tensor | float = 0  # see `Rehearsal.due`
    padding: float = 0  # in micro-batches
    prose_padding: float = 0
    spare: int = 0  # of the feedback that joined the server block meanwhile
    ages: list[int] = field(default_factory=lambda: [0])  # in merges, of what it has taken
    folds: list[Folded] = field(default_factory=list)

    @classmethod
    def empty(cls, size: int, job: Job) -> "PartialMerge":
        return cls(torch.zeros(size), no_layer_counts(job))

    def add(self, gradient: Tensor, tokens: int, count: int, padding: float = 0) -> None:
        self.gradient[: len(gradient)] += gradient.cpu()
        cut = len(self.layers) * len(gradient) // len(self.gradient)
        self.layers[:cut] += torch.tensor([tokens, count])
        self.tokens += tokens
        self.count += count
        self.padding += padding

    def add_served(self, gradient: Tensor, trips: list[tuple[int, int]]) -> None:
        """Adds the gradient of layers that the server ran, with each trip's place and tokens.

        A place counts the layers that learn below its cut. Its contribution may join a later merge.
        """
        self.gradient[len(self.gradient) - len(gradient) :].add_(gradient.cpu())
        for below, tokens in trips:
            self.layers[below:] += torch.tensor([tokens, 1])


class SharedBlock:
    """One server's copy of the shared client block, which it merges with the others.

    Use it from the thread that steps the server block, so that exchanges keep their order.
    """

    def __init__(
        self, job: Job, start: Contents, collective: Collective, width: int, current: bool = True
    ) -> None:
        self._learnt = learnt = Learnt(start.layouts[0], job)
        self._only_b = Learnt(start.layouts[0], job, with_a=False)
        weights, state = learnt.take(start.client), start.client_optimizer
        self.replica = Replica(
            learnt.layout, job, collective, weights, state, shared_width=width, current=current
        )
        # As the coded news leave it at the offices. The rounding joins the next news.
        self.held, self._layers = start.client, job.model.learning_layers
        self.has_blown_up, self._is_current = False, current
        # Servers of release 0.4.0 count repeats as cover, and all must step at the same merges.
        self._has_repeats = job.train.most_passes > 1 and job.model.cover is not UNSET
        # Every server draws the same signs, so an office may follow any server's news.
        self._codec = Codec(job, width, seed=start.record.merges)

    def merge(self, part: PartialMerge, ages: int, close: Close) -> tuple[bytes, bytes]:
        """Steps it with the other servers. Returns it coded whole, and as news.

        A round leaves it as it is. Its news is then empty, so that no office needs it whole.
        """
        learnt, codec = self._learnt, self._codec
        before = self.replica.weights.cpu()
        self.replica.accumulate(
            part.gradient,
            part.tokens,
            part.count,
            ages,
            part.layers,
            part.rehearsed,
            part.padding,
            part.prose_padding + sum(map(self._repeats, part.folds)),
            part.spare,
        )
        kind, pace = close.holding, close.merge_pace or close
        kinds = kind == "unmixed", kind == "last", kind == "idle"
        merging = Merging(max(part.ages), *kinds, close.steps_all)
        weights = self.replica.step(pace.batch, pace.progress, share_of_merge(close), merging).cpu()
        if not self.replica.is_waiting:
            self.replica.offices_in_sum = OfficesInSum()
        if not weights.abs().max() <= LARGEST_WEIGHT:
            self.has_blown_up, weights = True, learnt.take(self.held)
        if close.pupils and self._is_current and torch.equal(weights, learnt.take(self.held)):
            return codec.encode_block(self.held), b""
        old, new = learnt.layout.views(before), learnt.layout.views(weights)
        if all(torch.equal(old[name], new[name]) for name in filter(is_a, old)):
            learnt = self._only_b  # which halves the news
            weights = torch.cat([new[name].flatten() for name in learnt.layout.names])
        with self.replica.stopwatch.timing("coding"):
            news, held = encode_news(codec, learnt.take(self.held), weights, self._layers)
            self.held = learnt.put(self.held, held)
            return codec.encode_block(self.held), news

    def step_what_waits(self, job: Job, start: Contents) -> None:
        """Ends the merge that `start` was left by, as if it had been a barrier's."""
        at_end = torch.tensor([job.train.batch or 1, 1, 0])
        batch, progress, is_unmixed = start.client_optimizer.get(WAITING_PACE, at_end).tolist()
        holding: Holding = "unmixed" if is_unmixed else "usual"
        close = Close(int(batch), progress, True, None, holding=holding, steps_all=True)
        self.merge(PartialMerge.empty(self._learnt.layout.size, job), 0, close)

    def _repeats(self, fold: Folded) -> float:
        """Counts what it adds of text that the sum has already, which hides nothing."""
        beyond = self.replica.offices_in_sum.add(fold.office, fold.size) - fold.distinct
        if beyond <= 0 or not self._has_repeats:
            return 0
        return (fold.size - fold.padding) * min(1, beyond / fold.size)
