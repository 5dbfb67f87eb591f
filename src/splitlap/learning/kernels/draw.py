"""Calls draw.c. It is optional: it needs AVX2 and a C compiler."""

import ctypes
from functools import cache
from typing import Any

import torch
from torch import Tensor

from splitlap.learning.kernels import team, wide
from splitlap.learning.kernels.fused_head import CHUNK, Counting, instruction_sets
from splitlap.learning.kernels.loader import addresses

DRAWS = 512  # rows for each token, at most
LOGITS_AT_ONCE = 2**23 - 2**16  # so that the heap holds them, and no fresh pages


class _Draw(ctypes.Structure):
    _fields_ = (("buffers", ctypes.c_void_p * 7), ("sizes", ctypes.c_int64 * 6))


def built(flags: tuple[str, ...]) -> ctypes.CDLL | None:
    return team.threaded("draw", *flags)


@cache
def library() -> Any:
    """The kernel, or None where it cannot run."""
    builds = instruction_sets()
    return built(builds[-1]) if builds else None


class Estimator:
    """Estimates m(h) for a head of int16 rows, of which it keeps a rough copy in `dtype`."""

    def __init__(
        self, weight: Tensor, counting: Counting, bias: Tensor, dtype: torch.dtype
    ) -> None:
        self._head, self._bias = (weight, counting.units, counting.steps), bias
        rows = torch.empty_like(weight, dtype=torch.bfloat16)
        pieces = rows.split(CHUNK), weight.split(CHUNK), counting.units
        for piece, counts, unit in zip(*pieces, strict=True):
            piece.copy_(counts * unit)
        self._rough = wide.Frozen(rows, dtype)

    def __call__(self, hidden: Tensor) -> Tensor:
        """For [tokens, sides, width]. A token's one or two sides draw the same rows."""
        rough, hidden, mean = self._rough, hidden.float().contiguous(), torch.empty(hidden.shape)
        pieces = -(-hidden.shape[:2].numel() * rough.outputs // LOGITS_AT_ONCE)
        for tokens, means in zip(hidden.chunk(pieces), mean.chunk(pieces), strict=True):
            logits = wide.project(tokens, *rough.no_pair(), rough, self._bias)
            buffers = addresses(*self._head, self._bias, tokens, logits, means)
            sizes = *logits.shape, rough.inputs, DRAWS, team.each()
            library().estimate(ctypes.byref(_Draw(buffers, sizes)))
        return mean
