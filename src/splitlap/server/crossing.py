"""The form in which a step's gradients and changes cross between servers.

Sums and weights are always fp32. Each server steps one piece of a block: it is sent every server's
gradient for that piece, and sends them all its change. See journal/larger-adapter.md.
"""

import os
from collections.abc import Callable, Iterable, Sequence
from itertools import accumulate
from typing import Any, TypeVar

import torch
from torch import Tensor
from torch.nn.functional import pad

from splitlap.job import Job
from splitlap.learning.optimizer import MOST_THREADS
from splitlap.learning.threads import executor
from splitlap.server.checksums import checksum, joined
from splitlap.wire.quantiser import to_root_bytes

ROUNDED_FROM = 2**16  # weights. Every server sends at once, and such bursts lose packets
IN_BYTES_FROM = 2**24  # weights, which in bf16 take half a second at a gigabit
SUMMED_COLUMNS = 2**17  # that are widened at a time, in the cache
ROW, UNIT_BYTES = 128, 4  # values that share a unit, and its size
LEAST_UNIT = 1e-30  # processors differ in what they make of subnormal numbers

T = TypeVar("T")


class Crossing:
    """As floats. `sizes` are the pieces' weights, and `lengths` their numbers as they cross."""

    def __init__(self, sizes: list[int], dtype: torch.dtype) -> None:
        self.sizes, self.lengths, self.dtype = sizes, sizes, dtype

    def pieces(self, gradient: Tensor) -> tuple[Sequence[Tensor], Tensor | None]:
        """Returns what to send to each server and, if that is rounded, its checksum."""
        sent = gradient.to(self.dtype)
        return sent.split(self.sizes), None if sent is gradient else checksum(sent)

    def summed(self, rows: Tensor, size: int) -> Tensor:
        """Adds up what the servers sent for one piece, of that size."""
        return torch.cat([x.sum(0, dtype=torch.float32) for x in rows.split(SUMMED_COLUMNS, 1)])

    def coded(self, piece: Tensor) -> Tensor:
        return piece.to(self.dtype)

    def changed(self, weights: Tensor, changes: Tensor) -> Tensor:
        """Returns new weights, from all the coded changes. Any processor gives the same bits."""
        return changes.float().add_(weights)


class InBytes(Crossing):
    """As the root of each value's size, so that one large value does not erase its row."""

    def __init__(self, sizes: list[int]) -> None:
        super().__init__(sizes, torch.uint8)
        self.lengths = [-(-size // ROW) * (UNIT_BYTES + ROW) for size in sizes]

    def pieces(self, gradient: Tensor) -> tuple[Sequence[Tensor], Tensor | None]:
        def code(piece: Tensor, offset: int) -> tuple[Tensor, Tensor]:
            sent = self.coded(piece)
            return sent, checksum(_decoded(sent, len(piece)), offset)

        offsets = accumulate(self.sizes[:-1], initial=0)
        sent, sums = zip(*_each(code, gradient.split(self.sizes), offsets), strict=True)
        return sent, joined(sums)

    def summed(self, rows: Tensor, size: int) -> Tensor:
        total = _decoded(rows[0], size)
        for row in rows[1:]:
            total += _decoded(row, size)
        return total

    def coded(self, piece: Tensor) -> Tensor:
        rows = pad(piece, (0, -len(piece) % ROW)) if len(piece) % ROW else piece
        peaks, codes = to_root_bytes(rows.view(-1, ROW))
        units = peaks.div_(127**2).clamp_min_(LEAST_UNIT)
        return torch.cat([units.flatten().view(torch.uint8), codes.flatten()])

    def changed(self, weights: Tensor, changes: Tensor) -> Tensor:
        def add(old: Tensor, change: Tensor, new: Tensor) -> None:
            torch.add(old, _decoded(change, len(old)), out=new)

        result = torch.empty_like(weights)
        _each(add, weights.split(self.sizes), changes.split(self.lengths), result.split(self.sizes))
        return result


def crossing_for(job: Job, sizes: list[int], may_use_bytes: bool) -> Crossing:
    """Servers of release 0.4.0 know only floats. SGD's weights stay near its gradients' sum."""
    weights = sum(sizes)
    if job.wire.codec == "fp32" or weights < ROUNDED_FROM or len(sizes) == 1:
        return Crossing(sizes, torch.float32)
    is_scored = job.wire.codec == "compact" and job.train.optimizer == "soap"
    if may_use_bytes and is_scored and weights >= IN_BYTES_FROM:
        return InBytes(sizes)
    return Crossing(sizes, torch.bfloat16)


def _decoded(sent: Tensor, size: int) -> Tensor:
    """Only one product rounds, so every processor gives the same bits."""
    rows = len(sent) // (UNIT_BYTES + ROW)
    units = sent[: UNIT_BYTES * rows].view(torch.float32)
    roots = sent[UNIT_BYTES * rows :].view(rows, ROW).float().sub_(128)
    return roots.abs().mul_(roots).mul_(units[:, None]).flatten()[:size]


def _each(work: Callable[..., T], *arguments: Iterable[Any]) -> list[T]:
    with executor("step", 1, min(MOST_THREADS, len(os.sched_getaffinity(0)))) as pool:
        return list(pool.map(work, *arguments))
