"""Sums the gradients of LoRA's A in the shared block over many merges, for one step on them all.

A's gradient is a sum of the layer's inputs, at their whole width, where B's sees only `rank` of
their directions. So it takes that much more text to hide a word. B steps at every merge, and A
when it has that text. See journal/deep-cuts-learn.md.

Each step of B makes A's sum a version older. So B's steps are spaced for A to have its text before
its oldest gradient passes K. See journal/a-within-k.md.
"""

import math
from typing import NamedTuple

import torch
from torch import Tensor

from splitlap.job import Job
from splitlap.learning.layout import Layout, is_a, widest_input

SUM, COUNTS, AGE = "gathered", "gathered_counts", "gathered_age"
EQUAL_INPUTS = 1300  # at which A has B's rate. Its entries shrink with their root, and so its rate
DAMPING_SHARE, WARM_UP_STEPS = 0.4, 3
TOO_OLD = 2**30  # for any K


class StepOfA(NamedTuple):
    number: int
    rate: float  # over B's in this merge, as is the damping
    damping: float
    real: float = 1  # the share of its cover that it has


class RareSteps:
    """Holds the sums for the matrices A in `owned`, one server's part of the block `whole`."""

    def __init__(self, job: Job, whole: Layout, owned: Layout, device: str) -> None:
        self._least_tokens = job.tokens_to_hide(widest_input(whole))
        self._share = math.sqrt(min(2.5, EQUAL_INPUTS / widest_input(whole)))
        shapes = zip(owned.names, owned.shapes, strict=True)
        self._sums = {
            name: torch.zeros(shape, device=device) for name, shape in shapes if is_a(name)
        }
        self.steps, self._squared_rates, self._cover = 0, 0.0, 0.0
        self._bound = job.train.bound
        self.age = 0  # of the oldest gradient that A has yet to step on
        self.drops = 0

    def expect(self, oldest: int) -> None:
        """Notes the age of a merge's oldest gradient."""
        if self.age > self._bound:  # K was lowered
            self._drop()
            oldest = self._bound  # which a sum that waits for B may have reached
        self.age = max(oldest, self.age)

    def keeps_pace(self, rate: float, tokens: float) -> bool:
        """Tells whether steps like this one would bring A its text within K."""
        return self._is_covered(rate, tokens, self._steps_left)

    @property
    def can_spare_a_step(self) -> bool:
        return self._steps_left > 1

    @property
    def _steps_left(self) -> int:
        """Counts those up to A's own. One is kept for the job's end, since it may be resumed."""
        return max(1, self._bound - self.age)

    def note_step(self, has_stepped: bool) -> None:
        """Counts a step of the block, in which A `has_stepped` or not."""
        self.age = 0 if has_stepped else self.age + 1
        if self.age > self._bound:
            self._drop()

    def _is_covered(self, rate: float, tokens: float, merges: int) -> bool:
        """Goes by Kish's effective sample size: text that weighs little hides little."""
        cover = self._cover + merges * rate * math.sqrt(tokens)
        squared_rates = self._squared_rates + merges * rate**2
        return cover**2 > self._least_tokens * squared_rates * (1 - 1e-6)

    def _drop(self) -> None:
        self.drops += bool(self._cover)
        for total in self._sums.values():
            total.zero_()
        self.age, self._squared_rates, self._cover = 0, 0, 0

    @property
    def holds_sum(self) -> bool:
        return self._cover > 0

    def gather(
        self, gradients: dict[str, Tensor], rate: float, tokens: float, must_step: bool = False
    ) -> StepOfA | None:
        """Takes one merge's gradients of A, and returns its step if one is due.

        In their place it leaves zeros, or the sum to step on, scaled to one merge's noise.
        """
        for name, total in self._sums.items():
            total.add_(gradients[name], alpha=rate)
            gradients[name].zero_()
        self._squared_rates += rate**2
        self._cover += rate * math.sqrt(tokens)
        if self._is_covered(rate, tokens, 0):
            real = 1.0
        elif must_step:
            real = self._cover**2 / (self._least_tokens * self._squared_rates)
        else:
            return None
        length = math.sqrt(self._squared_rates)
        for name, total in self._sums.items():
            torch.div(total, length, out=gradients[name])
            total.zero_()
        self.steps, self._squared_rates, self._cover = self.steps + 1, 0, 0
        longer, warm = length / rate, min(1, self.steps / WARM_UP_STEPS)
        damping = max(1, DAMPING_SHARE * longer)
        return StepOfA(self.steps, warm * self._share * longer, damping, real)

    def state(self) -> dict[str, Tensor]:
        counts = torch.tensor([float(self.steps), self._squared_rates, self._cover])
        sums = {f"{name}/{SUM}": total.to("cpu", copy=True) for name, total in self._sums.items()}
        return sums | {COUNTS: counts, AGE: torch.tensor(self.age)}

    def load(self, state: dict[str, Tensor]) -> None:
        steps, self._squared_rates, self._cover = state[COUNTS].tolist()
        self.steps, age = int(steps), int(state.get(AGE, -1))
        self.age = age if age >= 0 else TOO_OLD  # release 0.3.0 kept no count
        for name, total in self._sums.items():
            total.copy_(state[f"{name}/{SUM}"])
