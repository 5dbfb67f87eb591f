"""Merges the clients' changes into the one shared client block.

For token shares p, steps τ and changes Δ, the block moves by (Σpτ)·Σp(Δ/τ). Dividing by τ stops a
client with many steps from counting twice, once in its share and once in its longer change.
"""

import struct

import numpy as np
import torch
from torch import Tensor

from splitlap.job import Train

_TOTALS = struct.Struct("<qqd")

# In learning rates a step. Adam cannot pass 7.3 on any weight; Muon can on a few, never on average.
_LARGEST_MEAN_MOVE = 8
_LARGEST_MOVE = 32


class Merge:
    """A running merge. Each server fills one, and the leader absorbs them all."""

    def __init__(self, size: int) -> None:
        # A running mean and not a sum, so that a lone change comes out bit for bit.
        self._mean = torch.zeros(size)
        self._tokens = 0
        self._token_steps = 0
        self._weight = 0.0

    def add(self, delta: Tensor, steps: int, tokens: int) -> None:
        if steps > 0 and tokens > 0:
            self._include(delta, tokens, tokens * steps, tokens / steps)

    def to_bytes(self) -> bytes:
        totals = _TOTALS.pack(self._tokens, self._token_steps, self._weight)
        return totals + self._mean.numpy().tobytes() if self._tokens else totals

    def absorb(self, partial: bytes) -> None:
        tokens, token_steps, weight = _TOTALS.unpack_from(partial)
        if tokens:
            mean = np.frombuffer(partial, np.float32, offset=_TOTALS.size)
            self._include(torch.tensor(mean), tokens, token_steps, weight)

    def apply(self, shared: Tensor) -> Tensor:
        if not self._tokens:
            return shared
        return shared + self._mean * (self._token_steps * self._weight / self._tokens**2)

    def _include(self, mean: Tensor, tokens: int, token_steps: int, weight: float) -> None:
        self._tokens += tokens
        self._token_steps += token_steps
        self._weight += weight
        self._mean.lerp_(mean, weight / self._weight)


def plausible_change(delta: Tensor, steps: int, train: Train) -> bool:
    """Whether an honest optimizer could have moved this far in so many steps."""
    if steps < 0 or not delta.isfinite().all():
        return False
    if train.optimizer == "sgd":
        return True  # its step has no bound
    reach = steps * train.learning_rate
    return bool(
        delta.abs().max() <= _LARGEST_MOVE * reach
        and delta.square().mean().sqrt() <= _LARGEST_MEAN_MOVE * reach
    )
