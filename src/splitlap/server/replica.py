"""One server's copy of a block, stepped together with all the others.

Each server sums and steps only its own tensors, and then everyone adds all the changes. Only
that addition is done twice, so replicas stay bit-identical even on different processors.
"""

import math
from collections import Counter
from collections.abc import Sequence
from dataclasses import replace
from typing import NamedTuple, cast
from zlib import crc32

import numpy as np
import torch
from torch import Tensor
from torch.nn.functional import hardshrink

from splitlap.job import Job
from splitlap.learning.layout import Layout
from splitlap.learning.optimizer import BlockOptimizer, owners, squared_norm
from splitlap.learning.step_size import Factors, Pace, Step, Sums, step_size
from splitlap.planning.pace import trip_tokens
from splitlap.protocol.tier_messages import FEWEST_CONTRIBUTORS
from splitlap.server.checksums import Summed, Term, checksum
from splitlap.server.collective import Collective
from splitlap.server.crossing import crossing_for
from splitlap.server.sharded_state import gather_file, gather_parts
from splitlap.server.stopwatch import Stopwatch
from splitlap.storage.room import Room

WAITING = "waiting"  # begins every label of the sum that waits for the shared block's next step
WAITING_LAYERS, FULLEST = "waiting_layers", "fullest"
STEPPED_AT = "stepped_at"  # the job's progress at the last step, under SGD
WAITING_PADDINGS = "waiting_padding", "waiting_prose_padding"
WAITING_PACE = "waiting_pace"  # the last merge's batch and progress, and whether it was unmixed
WAITING_OFFICES = "waiting_offices"  # begins the keys of `OfficesInSum`
LAST_COVERS = 2  # that are kept for the last merge, since what is to come is only an estimate
SMALLEST_CHANGE = 1e-30  # processors differ in what they make of subnormal numbers


def no_layer_counts(job: Job) -> Tensor:
    """Makes zero counts of tokens and micro-batches: a row a layer, or one with one cut."""
    return torch.zeros(job.model.learning_layers if job.model.cuts else 1, 2)


class Total(NamedTuple):
    """The tier's sums for one step, over one server's tensors."""

    gradient: Tensor
    layers: Tensor
    tokens: float
    micro_batches: float
    age_sum: float
    padding: float  # in micro-batches
    prose_padding: float  # likewise. It hides no words, but does not shorten the step
    spare: float = 0  # see `Accumulate`. A sum that waits does not keep it

    @property
    def filled(self) -> float:
        """The micro-batches' worth of it that hides words."""
        return max(1, self.micro_batches - round(self.padding + self.prose_padding))

    def of_served_layers(self) -> "Total":
        """Counts a sum that no contribution has joined by the layers that servers ran."""
        tokens, count = self.layers[self.layers[:, 0].argmax()].tolist()
        return self._replace(tokens=tokens, micro_batches=count, padding=0, prose_padding=0)

    def joined_by(self, other: "Total", batch: float) -> "Total":
        """Adds a later sum. This one has aged by about as many versions as that has batches."""
        waited = self.micro_batches * other.micro_batches / batch
        return Total(
            self.gradient + other.gradient,
            self.layers + other.layers,
            self.tokens + other.tokens,
            self.micro_batches + other.micro_batches,
            self.age_sum + other.age_sum + waited,
            self.padding + other.padding,
            self.prose_padding + other.prose_padding,
        )


class OfficesInSum:
    """Counts each office's micro-batches in the shared block's waiting sum, across restarts."""

    def __init__(self) -> None:
        self._earlier, self._own = Counter[int](), Counter[int]()  # the whole tier's; this server's

    def take_up(self, saved: dict[str, Tensor]) -> None:
        for key in filter(lambda key: key.startswith(WAITING_OFFICES), saved):
            self._earlier.update(dict(saved[key].tolist()))

    def add(self, office: str, count: int) -> int:
        """Returns its new total."""
        key = crc32(office.encode())
        self._own[key] += count
        return self._earlier[key] + self._own[key]

    def state(self, rank: int) -> dict[str, Tensor]:
        parts = {WAITING_OFFICES: self._earlier, f"{WAITING_OFFICES}_{rank}": self._own}
        return {key: torch.tensor(sorted(each.items())) for key, each in parts.items() if each}


class Merging(NamedTuple):
    """What decides whether a merge steps the shared block, beside its size."""

    oldest: int = 0  # in merges, of the gradients that this server gives it
    is_unmixed: bool = False  # it has too few offices, and others can join
    is_last: bool = False  # the job has had all of its text
    is_idle: bool = False  # none is on its way for now, as at a stop
    steps_all: bool = False  # see `Close`


class Made(NamedTuple):
    """What the last step made of its sum, for the audit."""

    weight: float | None = None  # of a micro-batch, over that in one full batch. None: no step
    share: float = 1  # of the rate, see `older_leader.py`
    age: int | None = None  # of the oldest gradient, if A stepped
    dropped: bool = False  # A's sum, for its age
    real: float = 1  # the share of its cover that was text, and not noise


class Replica:
    """Sums and steps one block together with the other servers.

    Use it from one thread. After a `CollectiveError`, build a new one from a checkpoint.
    With `shared_width` it is the shared client block of a model that wide, and a step is a merge.
    Every office is sent that step, so gradients too few to hide each other's words wait for more.
    No checkpoint may hold them, so a merge that is to be saved steps them, filled up with noise.
    Beside servers of earlier releases they are saved as they are, in the optimizer's state.
    In an `upgraded` tier a large block may cross in bytes. One that is not `current` may have such
    servers.
    """

    summed: Summed  # by the last step
    made = Made()
    factors = Factors()  # of its length
    haste = 1.0  # of the generation's round

    def __init__(
        self,
        layout: Layout,
        job: Job,
        collective: Collective,
        weights: Tensor,
        optimizer_state: dict[str, Tensor] | None,
        *,
        shared_width: int | None = None,
        upgraded: bool = False,
        current: bool = True,
    ) -> None:
        self._job, self._collective, self._shared_width = job, collective, shared_width
        self.stopwatch, self._is_current = Stopwatch(), current
        owned = owners(layout, collective.size)
        self._sizes = [sum(math.prod(layout.shapes[index]) for index in run) for run in owned]
        self._crossing = crossing_for(job, self._sizes, upgraded)
        own, device = owned[collective.rank], collective.device
        self._optimizer = BlockOptimizer(layout, job, shared_width is not None, own, device)
        self._waiting: Total | None = None
        self._pace = (optimizer_state or {}).get(WAITING_PACE)
        self.offices_in_sum = OfficesInSum()
        self._fullest = int((optimizer_state or {}).get(FULLEST, 0))  # tokens to learn in a batch
        self._stepped_at = float((optimizer_state or {}).get(STEPPED_AT, 0))
        self._offset = sum(self._sizes[: collective.rank])
        if optimizer_state:
            self._optimizer.load(optimizer_state)
            self._take_up_waiting(optimizer_state)
        self.weights = weights.to(device, copy=True)
        self._gradient = torch.zeros_like(self.weights)
        self._rehearsed: Tensor | float = 0  # of public chats, so no checkpoint needs it
        self._counts = np.zeros(len(Total._fields) - (2 if current else 3))  # with no `spare`
        self._layers = no_layer_counts(job)

    def _take_up_waiting(self, state: dict[str, Tensor]) -> None:
        if WAITING not in state:
            return
        parts = [state[f"{WAITING}/{name}"].flatten() for name in self._optimizer.layout.names]
        gradient = torch.cat([torch.empty(0), *parts]).to(self._collective.device)
        counts = state[WAITING]
        layers = state.get(WAITING_LAYERS, no_layer_counts(self._job) + counts[:2])
        tokens, count, age_sum = counts[:3].tolist()
        paddings = (float(state.get(key, 0)) for key in WAITING_PADDINGS)
        self._waiting = Total(gradient, layers, tokens, count, age_sum, *paddings)
        self.summed = Summed(checksum(gradient, self._offset), ())
        self.offices_in_sum.take_up(state)

    @property
    def is_waiting(self) -> bool:
        return self._waiting is not None

    @property
    def owes_step(self) -> bool:
        """Whether the ledger counts gradients that the weights lack."""
        rare = self._optimizer.rare
        return bool((self._waiting and self._waiting.layers.any()) or (rare and rare.holds_sum))

    @property
    def holds_sums(self) -> bool:
        """Whether such gradients may wait, in shards, for a step."""
        return bool(self._waiting) or self._optimizer.rare is not None

    def accumulate(
        self,
        gradient_sum: Tensor | None,
        tokens: int,
        count: int,
        age_sum: float = 0,
        layers: Tensor | None = None,
        rehearsed: Tensor | float = 0,
        padding: float = 0,
        prose_padding: float = 0,
        spare: int = 0,
    ) -> None:
        """Adds the summed gradient of `count` micro-batches with `tokens` labelled tokens.

        `padding` is how many micro-batches' worth of them is not text.
        `age_sum` sums their lags, or for a merge their ages. Only a merge heeds the rest.
        """
        if gradient_sum is not None:  # or it comes later, from a lane's process
            self._gradient += gradient_sum.to(self._gradient.device)
        self._counts += (tokens, count, age_sum, padding, prose_padding, spare)[: len(self._counts)]
        self._rehearsed += rehearsed
        self._layers += torch.tensor([tokens, count]) if layers is None else layers

    def step(
        self, batch: int, progress: float, share: float = 1, merging: Merging | None = None
    ) -> Tensor:
        """Steps on every server, by `share` of the rate. Returns the weights as a new tensor.

        Only the shared block's steps have a `merging`.
        """
        self.made, self.factors = Made(), Factors()
        if merging:
            self._pace = torch.tensor([batch, progress, float(merging.is_unmixed)])
        if (rare := self._optimizer.rare) is None or merging is None:
            return self._step(batch, progress, share, merging)
        steps, steps_of_a, drops = self._optimizer.steps, rare.steps, rare.drops
        rare.expect(self._tiers_oldest(merging.oldest))
        self._step(batch, progress, share, merging)
        if rare.steps > steps_of_a:
            self.made = self.made._replace(age=rare.age)
        if self._optimizer.steps > steps and self._job.train.optimizer != "sgd":  # it gathers no A
            rare.note_step(rare.steps > steps_of_a)
        self.made = self.made._replace(dropped=rare.drops > drops)
        return self.weights

    def _tiers_oldest(self, own: int) -> int:
        return int(self._gather(self._gradient.new_tensor([own]), [1] * len(self._sizes)).max())

    def _step(self, batch: int, progress: float, share: float, merging: Merging | None) -> Tensor:
        total, spare = self._total(batch)
        steps_all = bool(merging and merging.steps_all)
        if steps_all and not total.tokens:
            total = total.of_served_layers()
        gradient, _, tokens, count, age_sum, padding, *_ = total
        if not tokens:
            if steps_all:
                self._step_only_a(batch, progress, gradient)
            elif self._shared_width:  # a server may have run some layers
                self._waiting = total
            return self.weights
        if self._shared_width:
            gradient, tokens = self._by_layer(total)
        tokens, learnt = tokens + spare, tokens / (tokens + spare)
        a_batch, fullest = tokens * batch / count, self._fullest
        if self._job.train.optimizer == "soap":
            fullest = max(fullest, math.ceil(a_batch))
        sums = Sums(tokens, count / batch, age_sum / count, padding / count, learnt)
        pace = Pace(progress, fullest, share, self._optimizer.steps + 1, self.haste)
        step, factors = step_size(self._job, sums, pace, self._shared_width)
        real = self._share_of_cover(total, merging or Merging()) if self._shared_width else 1
        is_short = real < 1 or (merging and self._must_wait(total, progress, step, merging))
        if is_short and not steps_all:
            self._waiting = total
            return self.weights
        if merging and self._keeps_last_cover:
            self._stepped_at = float(np.float32(progress))  # as a checkpoint has it
        self._fullest = fullest
        if step.rate:
            whole = sums._replace(tokens=a_batch, batches=1)
            usual, _ = step_size(self._job, whole, pace._replace(share=1), self._shared_width)
            weight = round(step.rate * step.scale / (usual.rate * usual.scale), 6)
            self.made, self.factors = Made(weight, share, real=round(real, 4)), factors
        if self._shared_width and self._job.model.rehearsal:
            gradient = gradient + self._reduce_rehearsed() * (tokens / count)
        self._move(gradient, step, real if steps_all else None)
        return self.weights

    def _total(self, batch: int) -> tuple[Total, float]:
        """Sums the tier's gradients and any that wait. Also returns `_heed_feedback`."""
        with self.stopwatch.timing("coding"):
            sent, rounding = self._crossing.pieces(self._gradient)
        terms = [] if rounding is None else [Term(rounding)]  # so the tolerance need not be wider
        with self.stopwatch.timing("reduce"):
            total = self._reduce(sent)
        spare = self._heed_feedback(total.spare, batch)
        if self._waiting:
            terms.append(Term(self.summed.checksum))
            total, self._waiting = self._waiting.joined_by(total, batch), None
        self.summed = Summed(checksum(total.gradient, self._offset), terms)
        return total, spare

    def _move(self, gradient: Tensor, step: Step, real: float | None) -> None:
        square = gradient.new_tensor([squared_norm(gradient)], dtype=torch.float64)
        with self.stopwatch.timing("reduce"):
            squares = self._gather(square, [1] * len(self._sizes))
        norm = math.sqrt(math.fsum(squares.tolist()))
        own = self.weights.split(self._sizes)[self._collective.rank]
        with self.stopwatch.timing("optimizer"):
            change = self._optimizer.change(gradient, step, norm, own, real)
            change = self._crossing.coded(hardshrink(change, SMALLEST_CHANGE))
        with self.stopwatch.timing("gather"):
            changes = self._gather(change, self._crossing.lengths)
        with self.stopwatch.timing("adding"):
            self.weights = self._crossing.changed(self.weights, changes)

    def _step_only_a(self, batch: int, progress: float, like: Tensor) -> None:
        """Steps A's sum of earlier merges, as if one empty micro-batch had come."""
        if self.owes_step:
            sums = Sums(trip_tokens(self._job), 1 / batch)
            step, _ = step_size(self._job, sums, Pace(progress), self._shared_width)
            self._move(torch.zeros_like(like), replace(step, tokens=0), real=1)

    def _share_of_cover(self, total: Total, merging: Merging) -> float:
        """Returns how much of the text that would hide its words a merge's thinnest layer has."""
        job = self._job
        is_unfilled_end = merging.is_last and not merging.steps_all
        fewest = job.fewest_merged_last if is_unfilled_end else job.fewest_merged
        real = min([total.filled, fewest, *filter(None, total.layers[:, 1].tolist())]) / fewest
        if merging.steps_all and merging.is_unmixed:  # noise stands for the other offices too
            return min(real, 1 / FEWEST_CONTRIBUTORS)
        return real

    def _heed_feedback(self, spare: float, batch: int) -> float:
        """Counts a trip of feedback as a whole micro-batch. Returns the tokens that this adds.

        A mean over its few tokens would fill SOAP's variances, and stunt the steps of all other
        text. And a step on those alone would be as long as a page's. A merge mixes many batches,
        so it heeds only that. See journal/feedback.md.
        """
        if not spare or self._job.train.optimizer != "soap":
            return 0
        self._fullest = max(self._fullest, batch * trip_tokens(self._job))
        return 0 if self._shared_width else spare

    @property
    def _keeps_last_cover(self) -> bool:
        """SGD's last merge may get no noise, so the one before must leave it enough text."""
        return self._job.fewest_merged_last < self._job.fewest_merged

    def _must_wait(self, total: Total, progress: float, step: Step, merging: Merging) -> bool:
        """Tells whether a merge of enough text needs more."""
        if merging.is_last:
            return False
        if self._keeps_last_cover:
            covers = LAST_COVERS * self._job.fewest_merged / total.filled
            return 1 - progress <= covers * (progress - self._stepped_at)
        if self._job.train.optimizer == "sgd":
            return False
        rare = self._optimizer.rare
        if rare and not rare.keeps_pace(step.rate, step.tokens):
            return not (merging.is_idle and rare.can_spare_a_step)
        return merging.is_unmixed and bool(step.rate)

    def optimizer_state(self, room: Room | None = None) -> dict[str, Tensor]:
        """Gathers the whole block's state on every server. All of them must call it together."""
        return self._gather_state(self.own_part(), room, self._collective)

    def own_part(self) -> dict[str, Tensor]:
        """Copies this server's part of the state."""
        return self._optimizer.state(is_lean=self._is_current) | self._own_state()

    def gathered_beside(self, part: dict[str, Tensor], room: Room | None) -> dict[str, Tensor]:
        """Gathers every server's `own_part` on the thread that merges, while steps go on."""
        return self._gather_state(part, room, self._collective.twin)

    def unstepped_state(self) -> dict[str, Tensor]:
        """Gathers the state without the moments: the sums that the ledger counts already.

        All servers must call it together. Unless such a sum waits, nothing is exchanged.
        """
        state = self._optimizer.gathered() | self._own_state()
        return self._gather_state(state, None, self._collective) if self.holds_sums else state

    def _own_state(self) -> dict[str, Tensor]:
        state = {}
        if self._stepped_at:
            state[STEPPED_AT] = torch.tensor(self._stepped_at)
        if self._fullest:
            state[FULLEST] = torch.tensor(self._fullest)
        if self.owes_step and self._pace is not None:
            state[WAITING_PACE] = self._pace
        if self._waiting:
            state[WAITING] = torch.tensor(self._waiting[2:5])
            state.update(zip(WAITING_PADDINGS, map(torch.tensor, self._waiting[5:7]), strict=True))
            state[WAITING_LAYERS] = self._waiting.layers
            state |= self.offices_in_sum.state(self._collective.rank)
            views = self._optimizer.layout.views(self._waiting.gradient.cpu())
            state |= {f"{WAITING}/{name}": view for name, view in views.items()}
        return state

    def _gather_state(
        self, state: dict[str, Tensor], room: Room | None, group: Collective
    ) -> dict[str, Tensor]:
        if group.size == 1:
            return state
        with self.stopwatch.timing("state"):
            if room and self._is_current:
                return gather_file(state, group, room)
            return gather_parts(state, group, room)

    def _by_layer(self, total: Total) -> tuple[Tensor, float]:
        """Scales a merge's gradient so that each layer is divided by its own mean.

        With own cuts, each layer has other trips. The tokens returned are the noisiest layer's.
        """
        job, count = self._job, total.micro_batches
        if not job.model.cuts:
            return total.gradient, total.tokens
        each = [count * tokens / max(1, n) for tokens, n in total.layers.tolist()]
        fewest = min(filter(None, each))
        scales = total.gradient.new_tensor([fewest / (tokens or fewest) for tokens in each])
        scales = scales.repeat_interleave(len(self.weights) // len(each))
        return total.gradient * scales.split(self._sizes)[self._collective.rank], fewest

    def _reduce(self, pieces: Sequence[Tensor]) -> Total:
        counts = self._note(*self._counts, *self._layers.flatten().tolist())
        sizes = [length + len(counts) for length in self._crossing.lengths]
        outgoing = [torch.cat([piece, counts]) for piece in pieces]
        length = sizes[self._collective.rank]
        parts = self._collective.exchange(outgoing, [length] * len(sizes)).view(-1, length)
        self._gradient.zero_()
        self._counts.fill(0)
        self._layers.zero_()
        sums, notes = parts.tensor_split([-len(counts)], dim=1)
        totals = notes.flatten().clone().view(torch.float32).view(len(sizes), -1).sum(0).tolist()
        whole = len(self._counts)
        layers = torch.tensor(totals[whole:]).view_as(self._layers)
        return Total(self._summed(sums), layers, *totals[:whole])

    def _reduce_rehearsed(self) -> Tensor:
        """Sums the tier's rehearsed gradients.

        They stay apart from the rest, since only the whole merge's tokens tell their weight.
        """
        own, self._rehearsed = torch.zeros(len(self.weights)) + self._rehearsed, 0
        pieces, _ = self._crossing.pieces(own.to(self.weights.device))
        length, servers = len(pieces[self._collective.rank]), len(pieces)
        parts = self._collective.exchange(pieces, [length] * servers)
        return self._summed(parts.view(servers, length))

    def _summed(self, rows: Tensor) -> Tensor:
        return self._crossing.summed(rows, self._sizes[self._collective.rank])

    def sum_over_tier(self, own: list[float]) -> list[float]:
        """All servers must call it together."""
        each = self._gather(self._gradient.new_tensor(own), [len(own)] * len(self._sizes))
        return cast(list[float], each.view(-1, len(own)).cpu().double().sum(0).tolist())

    def _gather(self, own: Tensor, sizes: list[int]) -> Tensor:
        return self._collective.exchange([own] * len(sizes), sizes)

    def _note(self, *numbers: float) -> Tensor:
        """Packs fp32 numbers, to travel unrounded at the end of a message."""
        return self._gradient.new_tensor(numbers).view(self._crossing.dtype)
