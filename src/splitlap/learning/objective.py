"""The losses that a server differentiates. It has no labels, so each is known by its gradient."""

from dataclasses import dataclass
from typing import Protocol

import torch
from torch import Tensor

from splitlap.learning.blocks import ServerBlock
from splitlap.learning.head import Head

ALL_ROWS = slice(None)


class Objective(Protocol):
    """The loss of one batch, summed over its tokens. Tensors are [sequences, tokens, width]."""

    def gradient(self, outputs: Tensor, rows: slice = ALL_ROWS) -> Tensor:
        """At these outputs of the batch's sequences `rows`. It is 0 where a token has no loss."""


@dataclass(frozen=True)
class CrossEntropy:
    """The offices' own loss: their tensor 3, refreshed to the outputs if there is an `expected`."""

    block: ServerBlock
    sent: Tensor  # m(h) - W[label]
    mask: Tensor
    expected: Tensor | None  # m(h), as the offices had it

    def gradient(self, outputs: Tensor, rows: slice = ALL_ROWS) -> Tensor:
        expected = None if self.expected is None else self.expected[rows]
        return self.block.refresh(outputs, self.sent[rows], self.mask[rows], expected)


@dataclass(frozen=True)
class Divergence:
    """An anchor's loss: how far the predictions are from those of the outputs `taught`."""

    head: Head
    taught: Tensor
    mask: Tensor
    firm: Tensor | None = None  # of the mask: there the teacher's first choice has all the odds

    def gradient(self, outputs: Tensor, rows: slice = ALL_ROWS) -> Tensor:
        taught, mask = self.taught[rows], self.mask[rows]
        drift = torch.zeros_like(taught)
        if self.firm is not None and (firm := self.firm[rows]).any():
            drift[firm] = self.head.true_gradient(outputs[firm], self.head.first(taught[firm]))
            mask = mask & ~firm
        drift[mask] = self.head.drift_from(outputs[mask], taught[mask])
        return drift


@dataclass(frozen=True)
class Ratings:
    """Turns the gradient of a batch's cross-entropy into that of its feedback's losses.

    See preference.py. Screening needs the first, so the two are computed apart.
    """

    weights: Tensor  # [sequences, tokens, 1]: signed, and 1 outside feedback
    hold: Divergence  # from the starting model

    def gradient(self, plain: Tensor, outputs: Tensor, rows: slice = ALL_ROWS) -> Tensor:
        signed = plain * self.weights[rows]
        return signed + self.hold.gradient(outputs, rows) if self.hold.mask[rows].any() else signed
