"""The form in which a step's gradients and changes cross between servers.

Sums and weights are always fp32. Each server steps one piece of a block: it is sent every server's
gradient for that piece, and sends them all its change. See journal/larger-adapter.md.
"""

import ctypes
from collections.abc import Sequence
from itertools import accumulate

import torch
from torch import Tensor
from torch.nn.functional import pad

from splitlap.job import Job
from splitlap.learning.kernels.buffers import empty_beside
from splitlap.learning.kernels.builds import PORTABLE
from splitlap.learning.kernels.loader import compiled
from splitlap.server.checksums import BUCKETS, change, checksum, with_length
from splitlap.wire.quantiser import to_root_bytes

ROUNDED_FROM = 2**16  # weights. Every server sends at once, and such bursts lose packets
IN_BYTES_FROM = 2**24  # weights, which in bf16 take half a second at a gigabit
SUMMED_COLUMNS = 2**17  # that are widened at a time, in the cache
ROW, UNIT_BYTES = 128, 4  # values that share a unit, and its size
LEAST_UNIT = 1e-30  # processors differ in what they make of subnormal numbers


class Crossing:
    """As floats. `sizes` are the pieces' weights, and `lengths` their numbers as they cross."""

    def __init__(self, sizes: list[int], dtype: torch.dtype) -> None:
        self.sizes, self.lengths, self.dtype = sizes, sizes, dtype

    def pieces(self, gradient: Tensor) -> tuple[Sequence[Tensor], Tensor | None]:
        """Returns what to send to each server and, if that is rounded, the rounding's checksum."""
        sent = gradient.to(self.dtype)
        rounding = None if sent is gradient else change(checksum(gradient), checksum(sent))
        return sent.split(self.sizes), rounding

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
        self.lengths = [_length(size) for size in sizes]

    def pieces(self, gradient: Tensor) -> tuple[Sequence[Tensor], Tensor | None]:
        sent, sums = [], torch.zeros(2, BUCKETS, device=gradient.device)
        offsets = accumulate(self.sizes[:-1], initial=0)
        for piece, offset in zip(gradient.split(self.sizes), offsets, strict=True):
            coded, own = _coded(piece)
            sent.append(coded)
            sums += own.roll(offset, 1)
        return sent, change(*map(with_length, sums))

    def summed(self, rows: Tensor, size: int) -> Tensor:
        total = torch.zeros(size, device=rows.device)
        for row in rows:
            _add(total, row, total)
        return total

    def coded(self, piece: Tensor) -> Tensor:
        return _coded(piece)[0]

    def changed(self, weights: Tensor, changes: Tensor) -> Tensor:
        result = empty_beside(weights, len(weights))
        parts = weights.split(self.sizes), changes.split(self.lengths), result.split(self.sizes)
        for old, sent, new in zip(*parts, strict=True):
            _add(old, sent, new)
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


def _length(size: int) -> int:
    return -(-size // ROW) * (UNIT_BYTES + ROW)


def _kernel(tensor: Tensor) -> ctypes.CDLL | None:
    flags = PORTABLE.get(torch.backends.cpu.get_cpu_capability(), ())
    return compiled("crossing", *flags) if tensor.is_cpu else None


def _coded(piece: Tensor) -> tuple[Tensor, Tensor]:
    """Returns its bytes, and the buckets' sums of the piece and of what those bytes stand for."""
    if kernel := _kernel(piece):
        sent = torch.empty(_length(len(piece)), dtype=torch.uint8)
        sums = torch.zeros(2, BUCKETS + ROW, dtype=torch.float64)
        kernel.code(_at(piece), ctypes.c_long(len(piece)), _at(sent), _at(sums))
        sums[:, :ROW] += sums[:, BUCKETS:]
        return sent, sums[:, :BUCKETS].float()
    peaks, codes = to_root_bytes(pad(piece, (0, -len(piece) % ROW)).view(-1, ROW))
    units = peaks.div_(127**2).clamp_min_(LEAST_UNIT)
    sent = torch.cat([units.flatten().view(torch.uint8), codes.flatten()])
    return sent, torch.stack([checksum(x)[:-1] for x in (piece, _decoded(sent, len(piece)))])


def _add(old: Tensor, sent: Tensor, new: Tensor) -> None:
    if kernel := _kernel(old):
        kernel.add(_at(sent), ctypes.c_long(len(old)), _at(old), _at(new))
    else:
        torch.add(old, _decoded(sent, len(old)), out=new)


def _at(tensor: Tensor) -> ctypes.c_void_p:
    assert tensor.is_contiguous()
    return ctypes.c_void_p(tensor.data_ptr())


def _decoded(sent: Tensor, size: int) -> Tensor:
    """Only one product rounds, so every processor gives the same bits."""
    rows = len(sent) // (UNIT_BYTES + ROW)
    units = sent[: UNIT_BYTES * rows].view(torch.float32)
    roots = sent[UNIT_BYTES * rows :].view(rows, ROW).float().sub_(128)
    return roots.abs().mul_(roots).mul_(units[:, None]).flatten()[:size]
