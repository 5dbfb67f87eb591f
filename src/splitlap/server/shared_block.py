"""One server's copy of the shared client block: contributions in, coded blocks out."""

from dataclasses import dataclass, field
from typing import NamedTuple

import torch
from msgspec import UNSET
from torch import Tensor

from splitlap.job import Job
from splitlap.learning.layout import Learnt, is_a
from splitlap.protocol.tier_messages import Close
from splitlap.server.collective import Collective
from splitlap.server.locked_sums import WAITING, Keyring, LockedSums, count_locked
from splitlap.server.older_leader import share_of_merge
from splitlap.server.replica import (
    WAITING_LAYERS,
    WAITING_PADDINGS,
    Merging,
    OfficesInSum,
    Replica,
    no_layer_counts,
)
from splitlap.server.widening import carried_over
from splitlap.storage.contents import Contents
from splitlap.wire.codec import Codec, encode_news
from splitlap.wire.quantiser import LARGEST

LARGEST_WEIGHT = LARGEST / 1000  # so that the news of a step can be coded too


def holds_sum(job: Job, saved: Contents) -> bool:
    """Tells whether enough gradients for a step wait in that checkpoint."""
    if WAITING not in (state := saved.client_optimizer):
        return False
    padding = sum(float(state.get(key, 0)) for key in WAITING_PADDINGS)
    tokens, count = state[WAITING][:2].tolist()
    if count_locked(state) > count:  # an earlier sum is yet to be opened, and may be enough
        return True
    by_layer = state.get(WAITING_LAYERS, no_layer_counts(job))[:, 1].tolist()
    fewest = min([max(1, count - round(padding)), *filter(None, by_layer)])
    return bool(tokens and fewest >= job.fewest_merged_last)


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
        self,
        job: Job,
        start: Contents,
        collective: Collective,
        width: int,
        keyring: Keyring | None = None,
        seed: bytes = b"",
    ) -> None:
        """With a `keyring`, its sums are locked."""
        self._learnt = learnt = Learnt(start.layouts[0], job)
        self._only_b = Learnt(start.layouts[0], job, with_a=False)
        weights, state = learnt.take(start.client), start.client_optimizer
        self._locked = LockedSums(state, keyring, collective, seed) if keyring else None
        self.replica = Replica(
            learnt.layout, job, collective, weights, state, shared_width=width, locked=self._locked
        )
        self._began_with_text = WAITING in state and bool(state[WAITING][0])
        # As the coded news leave it at the offices. The rounding joins the next news.
        self.held, self._layers = start.client, job.model.learning_layers
        self.has_blown_up = False
        # Servers of release 0.4.0 count repeats as cover, and all must step at the same merges.
        self._has_repeats = job.train.most_passes > 1 and job.model.cover is not UNSET
        # Every server draws the same signs, so an office may follow any server's news.
        self._codec = Codec(job, width, seed=start.record.merges)

    @property
    def has_only_waited(self) -> bool:
        """Whether it has been given text, but never enough for a step."""
        replica = self.replica
        return (self._began_with_text or replica.has_waiting_text) and not replica.has_stepped

    @property
    def unopened(self) -> int:
        return self._locked.unopened if self._locked else 0

    def merge(self, part: PartialMerge, ages: int, close: Close) -> tuple[bytes, bytes]:
        """Steps it with the other servers. Returns it coded whole, and as news."""
        learnt, codec = self._learnt, self._codec
        before = self.replica.weights.cpu()
        for opened in self._locked.open() if self._locked else ():
            self.replica.take_up(carried_over(opened, learnt.layout))  # the rank may have grown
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
        merging = Merging(max(part.ages), kind == "unmixed", kind == "last", kind == "idle")
        weights = self.replica.step(pace.batch, pace.progress, share_of_merge(close), merging).cpu()
        if not self.replica.is_waiting:
            self.replica.offices_in_sum = OfficesInSum()
            if self._locked:
                self._locked.note_step()
        if not weights.abs().max() <= LARGEST_WEIGHT:
            self.has_blown_up, weights = True, learnt.take(self.held)
        old, new = learnt.layout.views(before), learnt.layout.views(weights)
        if all(torch.equal(old[name], new[name]) for name in filter(is_a, old)):
            learnt = self._only_b  # which halves the news
            weights = torch.cat([new[name].flatten() for name in learnt.layout.names])
        with self.replica.stopwatch.timing("coding"):
            news, held = encode_news(codec, learnt.take(self.held), weights, self._layers)
            self.held = learnt.put(self.held, held)
            return codec.encode_block(self.held), news

    def _repeats(self, fold: Folded) -> float:
        """Counts what it adds of text that the sum has already, which hides nothing."""
        beyond = self.replica.offices_in_sum.add(fold.office, fold.size) - fold.distinct
        if beyond <= 0 or not self._has_repeats:
            return 0
        return (fold.size - fold.padding) * min(1, beyond / fold.size)
