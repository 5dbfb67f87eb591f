"""Calls head.c. It is optional: it needs AVX2 and a C compiler."""

import ctypes
import math
from functools import cache
from pathlib import Path

import torch
from torch import Tensor

from splitlap.learning.native import compiled

SOURCE = Path(__file__).with_name("head.c")
LANES, GROUP, CHUNK, FULL = 16, 128, 128, 32767  # as in head.c
FEWEST_CHUNKS_A_SLICE = 8
# Never -march=native: the flags name the cached library, and unlike machines may share the cache.
AVX2 = ("-mavx2", "-mfma")
AVX512 = (*AVX2, "-mavx512f", "-mavx512bw")
VNNI = (*AVX512, "-mavx512vnni")


def instruction_sets() -> list[tuple[str, ...]]:
    """The builds that this processor can run, fastest last."""
    capability = torch.backends.cpu.get_cpu_capability()
    if capability == "AVX512":
        return [AVX2, AVX512, VNNI] if torch.cpu._is_vnni_supported() else [AVX2, AVX512]
    return [AVX2] if capability == "AVX2" else []


@cache
def library(rounded: bool, instructions: tuple[str, ...]) -> ctypes.CDLL | None:
    products = "-DROUNDED" if rounded else "-UROUNDED"
    if kernel := compiled(SOURCE, "-fopenmp", products, *instructions):
        kernel.sweep.argtypes = [ctypes.c_void_p] * 7 + [ctypes.c_long] * 5
        kernel.sweep.restype = None
    return kernel


def fastest(width: int, rounded: bool) -> ctypes.CDLL | None:
    """The kernel for int16 or for fp32 rows, or None where it cannot run."""
    builds = instruction_sets()
    return library(rounded, builds[-1]) if builds and width % LANES == 0 else None


def in_units(blocks: Tensor, dtype: torch.dtype) -> tuple[Tensor, Tensor]:
    """[blocks, rows, width] as `dtype`, and what 1 stands for in each block."""
    if dtype != torch.int16:
        return blocks.to(dtype), blocks.new_ones(len(blocks))
    units = blocks.norm(dim=2).amax(1).clamp_(min=1e-10) / FULL
    return (blocks / units.view(-1, 1, 1)).round_().to(dtype), units


def sweep(
    kernel: ctypes.CDLL, weight: Tensor, units: Tensor, bias: Tensor, hidden: Tensor
) -> tuple[Tensor, Tensor]:
    """m(h) and the log of the softmax's total. `weight` has whole chunks of whole lanes."""
    threads, tile = torch.get_num_threads(), kernel.tokens_a_tile()
    (vocabulary, width), tokens = weight.shape, len(hidden)
    assert not vocabulary % CHUNK and not width % LANES and hidden.shape[1] == width
    chunks, tiles, groups = vocabulary // CHUNK, math.ceil(tokens / tile), math.ceil(tokens / GROUP)
    # Slices of the vocabulary make the tasks a multiple of the threads, however few the tokens.
    slices = min(threads // math.gcd(threads, groups), math.ceil(chunks / FEWEST_CHUNKS_A_SLICE))

    padded = torch.zeros(tiles * tile, 1, width)
    padded[:tokens, 0] = hidden
    counts, hidden_units = in_units(padded, weight.dtype)
    packed = counts.view(torch.int32).view(tiles, tile, -1).transpose(1, 2).contiguous()
    state = torch.empty(slices, tiles, 2 + width, tile)
    scratch = weight.new_empty(slices * groups, CHUNK, width)
    buffers = (weight, units, bias, packed, hidden_units, state, scratch)
    kernel.sweep(*(each.data_ptr() for each in buffers), chunks, width, tiles, slices, threads)

    peaks, totals, weighted = state.split([1, 1, width], dim=2)
    # Relative to the highest peak, because a large logarithm has few digits left for the total.
    top = peaks.amax(0)
    shrink = (peaks - top).exp2()
    total = (totals * shrink).sum(0)
    mean, log_total = (weighted * (shrink / total)).sum(0), top * math.log(2) + total.log()
    return mean.transpose(1, 2).flatten(0, 1)[:tokens], log_total.flatten()[:tokens]
