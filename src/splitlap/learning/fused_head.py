"""Calls head.c. It is optional: it needs AVX-512 BF16 and a C compiler."""

import ctypes
import math
from functools import cache
from pathlib import Path

import torch
from torch import Tensor

from splitlap.learning.native import compiled

SOURCE = Path(__file__).with_name("head.c")
LANES, TILE, TILES, CHUNK = 16, 64, 2, 128  # as in head.c
FEWEST_CHUNKS_A_SLICE = 8


@cache
def library() -> ctypes.CDLL | None:
    """The kernel, or None where it cannot run."""
    if not torch.cpu._is_avx512_bf16_supported() or not (kernel := compiled(SOURCE, "-fopenmp")):
        return None
    kernel.sweep.argtypes = [ctypes.c_void_p] * 5 + [ctypes.c_long] * 5
    kernel.sweep.restype = None
    return kernel


def sweep(weight: Tensor, bias: Tensor, hidden: Tensor) -> tuple[Tensor, Tensor]:
    """m(h) and the log of the softmax's total. `weight` has whole chunks of whole lanes."""
    kernel, threads = library(), torch.get_num_threads()
    (vocabulary, width), tokens = weight.shape, len(hidden)
    assert kernel and not vocabulary % CHUNK and not width % LANES and hidden.shape[1] == width
    chunks, tiles = vocabulary // CHUNK, math.ceil(tokens / TILE)
    groups = math.ceil(tiles / TILES)
    # Slices of the vocabulary make the tasks a multiple of the threads, however few the tokens.
    slices = min(threads // math.gcd(threads, groups), math.ceil(chunks / FEWEST_CHUNKS_A_SLICE))

    padded = torch.zeros(tiles * TILE, width, dtype=torch.bfloat16)
    padded[:tokens] = hidden
    packed = padded.view(torch.int32).view(tiles, TILE, -1).transpose(1, 2).contiguous()
    state = torch.empty(slices, tiles, 2 + width, TILE)
    scratch = torch.empty(slices * groups, CHUNK, width, dtype=torch.bfloat16)
    buffers = [tensor.data_ptr() for tensor in (weight, bias, packed, state, scratch)]
    kernel.sweep(*buffers, chunks, width, tiles, slices, threads)

    peaks, totals, weighted = state.split([1, 1, width], dim=2)
    log_totals = peaks * math.log(2) + totals.log()
    mean = (weighted * (log_totals.softmax(0) / totals)).sum(0)
    return mean.transpose(1, 2).flatten(0, 1)[:tokens], log_totals.logsumexp(0).flatten()[:tokens]
