"""Linear checksums of gradients, by which `audit` sees that a step summed what the log says.

A checksum is taken where a gradient is made, and another of the tier's sum before the optimizer
gets it. Checksums add as their gradients do, so one travels with any sum, wherever that was made.

A checksum could confirm a guess at an office's text, so only its projection is logged. Each step
has a direction of its own, from a secret that is in the servers' memory for one generation.
"""

import hashlib
import math
from collections.abc import Sequence
from typing import Any, NamedTuple

import numpy as np
import torch
from torch import Tensor

BUCKETS = 1021  # a prime, so that no tensor's rows line up with them
ROWS_A_PIECE = 512  # so that bf16 is widened in the cache
TOLERANCE = 2**-17  # of the terms' lengths. journal/audit-sums.md has the rounding that was seen
LEAST_TOLERANCE = 1e-20  # the length of a shorter gradient underflows


class Term(NamedTuple):
    checksum: Tensor
    micro_batches: int = 0  # that the log gives to this step
    anchors: int = 0  # likewise


class Summed(NamedTuple):
    """One server's part of a step's sum, and what the replica itself put into that sum."""

    checksum: Tensor
    terms: Sequence[Term]


def checksum(gradient: Tensor, offset: int = 0) -> Tensor:
    """Adds up a gradient's values in buckets, by position, and appends the buckets' length.

    `offset` is where it begins in its block. Lengths only ever add up, to bound the rounding.
    """
    whole = len(gradient) - len(gradient) % BUCKETS
    first, *others = gradient[:whole].view(-1, BUCKETS).split(ROWS_A_PIECE)
    sums = first.sum(0, dtype=torch.float32)
    for piece in others:
        sums += piece.sum(0, dtype=torch.float32)
    sums[: len(gradient) - whole] += gradient[whole:]
    return with_length(sums.roll(offset) if offset else sums)


def with_length(sums: Tensor) -> Tensor:
    return torch.cat([sums, torch.linalg.vector_norm(sums)[None]])


def change(before: Tensor, after: Tensor) -> Tensor:
    """Derives the checksum of an intended change from the gradient's before and after it."""
    return torch.cat([after[:-1] - before[:-1], after[-1:] + before[-1:]])


def step_event(
    secret: bytes, side: str, number: int, terms: Sequence[Term], summed: Summed
) -> dict[str, Any]:
    """Builds the fields of the `step` line for this version or merge."""
    terms = [*terms, *summed.terms]
    noise = hashlib.shake_128(secret + f"{side} {number}".encode()).digest(2 * BUCKETS)
    direction = np.frombuffer(noise, "<i2") / 2**15
    rows = np.stack([each.checksum.cpu().numpy() for each in (Term(summed.checksum), *terms)])
    with np.errstate(invalid="ignore"):  # a sum that has overflowed is logged as null
        total, *parts = (float(f"{x:.7g}") for x in (rows[:, :-1] * direction).sum(1))
        tolerance = max(TOLERANCE * float(rows[:, -1].sum()), LEAST_TOLERANCE)
    if math.isfinite(tolerance):  # no secret hides it, so it is coarse
        tolerance = float(f"{2.0 ** math.ceil(math.log2(tolerance)):.2g}")
    return {
        "side": side,
        "number": number,
        "count": sum(each.micro_batches for each in terms),
        "anchors": sum(each.anchors for each in terms),
        "terms": parts,
        "sum": total,
        "tolerance": tolerance,
    }
