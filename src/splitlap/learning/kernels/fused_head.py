"""Calls head.c. It is optional: it needs AVX2 and a C compiler."""

import ctypes
import math
from functools import cache

import torch
from torch import Tensor

from splitlap.learning.kernels import team
from splitlap.learning.kernels.builds import AVX2, AVX512, VNNI, WINOGRAD

LANES, GROUP, CHUNK, LONGEST, LARGEST, BYTE = 16, 128, 128, 46000, 16383, 127  # as in head.c
FEWEST_CHUNKS_A_SLICE = 8


def instruction_sets() -> list[tuple[str, ...]]:
    """The builds that this processor can run, fastest last."""
    capability = torch.backends.cpu.get_cpu_capability()
    if capability != "AVX512":
        return [AVX2] if capability == "AVX2" else []
    if not torch.cpu._is_vnni_supported():
        return [AVX2, AVX512]
    # Only AMD's processors have adders to spare while they multiply.
    return [AVX2, AVX512, VNNI, WINOGRAD] if is_amd() else [AVX2, AVX512, VNNI]


def is_amd() -> bool:
    return bool(torch.cpu.get_capabilities().get("sse4a"))


class _Sweep(ctypes.Structure):
    _fields_ = (("buffers", ctypes.c_void_p * 8), ("sizes", ctypes.c_int64 * 5))


@cache
def library(rounded: bool, instructions: tuple[str, ...]) -> ctypes.CDLL | None:
    products = "-DROUNDED" if rounded else "-UROUNDED"
    return team.threaded("head", products, *instructions)


def fastest(width: int, rounded: bool) -> ctypes.CDLL | None:
    """The kernel for int16 or for fp32 rows, or None where it cannot run."""
    builds = instruction_sets()
    return library(rounded, builds[-1]) if builds and width % LANES == 0 else None


class Counting:
    """How to read each chunk of int16 rows. Rows of any other type stand for themselves."""

    def __init__(self, chunks: int, width: int) -> None:
        self.units, self.steps = torch.ones(chunks, 1), torch.ones(chunks, width)

    def count(self, chunk: int, rows: Tensor) -> Tensor:
        unit = max(rows.norm(dim=1).max() / LONGEST, rows.abs().max() / LARGEST).clamp(min=1e-15)
        counts = (rows / unit).round_().int()
        self.units[chunk], self.steps[chunk] = unit, (counts.abs().amax(0) / BYTE).clamp_(min=1)
        return counts

    def rows(self, weight: Tensor, indices: Tensor) -> Tensor:
        """Some rows as the logits see them."""
        counts = weight[indices]
        return counts * self.units[indices // CHUNK] if weight.dtype == torch.int16 else counts

    def coarse_rows(self, weight: Tensor, indices: Tensor) -> Tensor:
        """The same as the weighted sum sees them."""
        counts, chunks = weight.index_select(0, indices), indices // CHUNK
        if weight.dtype != torch.int16:
            return counts
        units, steps = self.units.index_select(0, chunks), self.steps.index_select(0, chunks)
        return counts.float().mul_(steps.reciprocal()).round_().mul_(steps.mul_(units))


def sweep(
    kernel: ctypes.CDLL, weight: Tensor, counting: Counting, bias: Tensor, hidden: Tensor
) -> tuple[Tensor, Tensor]:
    """m(h) and the log of the softmax's total. `weight` has whole chunks of whole lanes."""
    (vocabulary, width), tokens, threads = weight.shape, len(hidden), team.most_threads()
    assert not vocabulary % CHUNK and not width % LANES and hidden.shape[1] == width
    chunks, groups = vocabulary // CHUNK, math.ceil(tokens / GROUP)
    # Slices of the vocabulary make the tasks a multiple of the threads, however few the tokens.
    slices = min(threads // math.gcd(threads, groups), math.ceil(chunks / FEWEST_CHUNKS_A_SLICE))
    mean, log_total = torch.empty(tokens, width), torch.empty(tokens)
    scratch = torch.empty(groups, slices, GROUP, 3 * width + 3)
    head = weight, counting.units, counting.steps, bias
    buffers = *head, hidden.float().contiguous(), mean, log_total, scratch
    addresses = tuple(each.data_ptr() for each in buffers)
    kernel.sweep(ctypes.byref(_Sweep(addresses, (tokens, chunks, width, slices, team.each()))))
    return mean, log_total
