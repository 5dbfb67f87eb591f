"""Sums the gradients of LoRA's A in the shared block over many merges, for one step on them all.

A's gradient is a sum of the layer's inputs, at their whole width, where B's sees only `rank` of
their directions. So it takes that much more text to hide a word. B steps at every merge, and A
when it has that text. See journal/deep-cuts-learn.md.
"""

import math

import torch
from torch import Tensor

from splitlap.job import HIDING_TOKENS
from splitlap.learning.layout import Layout, is_a, widest_input

SUM, COUNTS = "gathered", "gathered_counts"


class RareSteps:
    """Holds the sums for the matrices A in `owned`, one server's part of the block `whole`."""

    def __init__(self, whole: Layout, owned: Layout, device: str) -> None:
        self._least_tokens = HIDING_TOKENS * widest_input(whole)
        shapes = zip(owned.names, owned.shapes, strict=True)
        self._sums = {
            name: torch.zeros(shape, device=device) for name, shape in shapes if is_a(name)
        }
        self.steps, self._squared_rates, self._cover = 0, 0.0, 0.0

    def gather(self, gradients: dict[str, Tensor], rate: float, tokens: float) -> float:
        """Takes one merge's gradients of A, and returns how many of its rates A now steps by.

        In their place it leaves zeros, or the sum to step on, scaled to one merge's noise.
        """
        for name, total in self._sums.items():
            total.add_(gradients[name], alpha=rate)
            gradients[name].zero_()
        self._squared_rates += rate**2
        self._cover += rate * math.sqrt(tokens)
        # Kish's effective sample size: text that weighs little hides little.
        if self._cover**2 <= self._least_tokens * self._squared_rates * (1 - 1e-9):
            return 0
        length = math.sqrt(self._squared_rates)
        for name, total in self._sums.items():
            torch.div(total, length, out=gradients[name])
            total.zero_()
        self.steps, self._squared_rates, self._cover = self.steps + 1, 0, 0
        return length / rate

    def state(self) -> dict[str, Tensor]:
        counts = torch.tensor([self.steps, self._squared_rates, self._cover], dtype=torch.float64)
        sums = {f"{name}/{SUM}": total.to("cpu", copy=True) for name, total in self._sums.items()}
        return sums | {COUNTS: counts}

    def load(self, state: dict[str, Tensor]) -> None:
        steps, self._squared_rates, self._cover = state[COUNTS].tolist()
        self.steps = int(steps)
        for name, total in self._sums.items():
            total.copy_(state[f"{name}/{SUM}"])
