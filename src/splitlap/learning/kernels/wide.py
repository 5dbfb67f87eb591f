"""Calls wide.c from autograd. It is optional: it needs a C compiler and AVX2, or VNNI for int8."""

import ctypes
import math
from collections.abc import Callable, Iterable
from ctypes import c_long, c_void_p
from functools import cache
from pathlib import Path
from typing import Any, NamedTuple

import torch
from torch import Tensor

from splitlap.learning.kernels.fused_head import VNNI, instruction_sets
from splitlap.learning.kernels.loader import compiled

SOURCE = Path(__file__).with_name("wide.c")
# These are as in wide.c.
LANES, SIDE, BAND, DEEPEST, LONGEST = 16, 32, 8, 32, 46000
DEEP, LARGEST = {torch.int16: 32, torch.int8: 64}, {torch.int16: 16383, torch.int8: 127}
HADAMARD = torch.tensor(
    [[(-1.0) ** (i & j).bit_count() for j in range(64)] for i in range(64)], dtype=torch.float32
)
UNMIX = HADAMARD / len(HADAMARD)
STORED = (torch.float32, torch.float16, torch.bfloat16)


def built(flags: tuple[str, ...], dtype: torch.dtype) -> ctypes.CDLL | None:
    if dtype == torch.int8 and not set(VNNI) <= set(flags):
        return None
    products = "-DBYTES" if dtype == torch.int8 else "-UBYTES"
    if kernels := compiled(SOURCE, "-fopenmp", products, *flags):
        kernels.correlate.argtypes = [c_void_p] * 4 + [c_long] * 4
        if dtype == torch.int8:
            kernels.lay_out.argtypes = [c_void_p] * 5 + [c_long] * 4
    return kernels


@cache
def library(dtype: torch.dtype) -> Any:
    """The kernels, or None where they cannot run."""
    builds = instruction_sets()
    return built(builds[-1], dtype) if builds else None


def suits(shapes: Iterable[tuple[int, int]], dtype: torch.dtype) -> bool:
    whole = all(size % DEEP[dtype] == 0 for shape in shapes for size in shape)
    return whole and library(dtype) is not None


class Frozen:
    """A weight [outputs, inputs] in counts, as wide.c reads it."""

    def __init__(self, weight: Tensor, dtype: torch.dtype) -> None:
        (self.outputs, self.inputs), self.dtype = weight.shape, dtype
        shape = self.outputs // SIDE, self.inputs * dtype.itemsize // 4, SIDE
        self.tiles = torch.empty(shape, dtype=torch.int32)
        self.units, self.lengths = torch.ones(2, self.outputs)
        (self._lay_out_int8 if dtype == torch.int8 else self._lay_out_int16)(weight)

    def _lay_out_int8(self, weight: Tensor) -> None:
        weight = (weight if weight.dtype in STORED else weight.float()).contiguous()
        scratch = torch.empty(torch.get_num_threads(), DEEP[torch.int8], self.inputs)
        buffers = _addresses(weight, self.tiles, self.units, self.lengths, scratch)
        kind = STORED.index(weight.dtype)
        library(torch.int8).lay_out(*buffers, kind, *weight.shape, len(scratch))

    def _lay_out_int16(self, weight: Tensor) -> None:
        # Piece by piece: a whole copy in fp32 would strain a small client.
        chunk = DEEP[torch.int16] * DEEPEST
        blocks = (block.float() for rows in weight.split(chunk) for block in rows.split(chunk, 1))
        self.units[:] = unit = torch.stack([_finest_unit(block) for block in blocks]).max()
        for rows, cells in zip(weight.split(4 * SIDE), self.tiles.split(4), strict=True):
            counts = (rows.float() / unit).round_().short().contiguous()
            cells.copy_(counts.view(torch.int32).view(len(cells), SIDE, -1).transpose(1, 2))

    def no_pair(self) -> tuple[Tensor, Tensor]:
        """An adapter of rank 0."""
        return torch.empty(0, self.inputs), torch.empty(self.outputs, 0)


def _finest_unit(block: Tensor) -> Tensor:
    """The least with which no count passes LARGEST, and no row or column LONGEST."""
    squares = block.square()
    longest = torch.maximum(squares.sum(0).max(), squares.sum(1).max()).sqrt()
    largest = squares.max().sqrt()
    return torch.maximum(longest / LONGEST, largest / LARGEST[torch.int16]).clamp(min=1e-15)


class _Product(ctypes.Structure):
    _fields_ = (("buffers", c_void_p * 13), ("sizes", c_long * 7))


class _Counted(NamedTuple):
    """Rows in counts, and their product with the half of the LoRA pair that they meet first."""

    strips: Tensor
    scales: Tensor
    low: Tensor


def _addresses(*tensors: Tensor | None) -> tuple[int | None, ...]:
    return tuple(None if tensor is None else tensor.data_ptr() for tensor in tensors)


def _multiply(
    x: Tensor,
    y: Tensor | None,
    frozen: Frozen,
    bias: Tensor | None,
    down: Tensor,
    up: Tensor,
    backward: bool,
) -> _Counted:
    x, tokens, rank = x.contiguous(), x.shape[:-1].numel(), len(down)
    inputs, outputs = frozen.inputs, frozen.outputs
    assert down.shape == (rank, inputs) and up.shape == (outputs, rank)
    assert down.is_contiguous() and up.is_contiguous()
    if backward:
        inputs, outputs = outputs, inputs
    assert x.shape[-1] == inputs and x.dtype == down.dtype == up.dtype == torch.float32
    bands, room = math.ceil(tokens / BAND), rank + -rank % LANES
    counted = _Counted(
        torch.empty(bands, inputs, BAND, dtype=frozen.dtype),
        torch.empty(bands, math.ceil(inputs / (DEEP[frozen.dtype] * DEEPEST)), 2, BAND),
        torch.empty(bands * BAND, room),
    )
    scratch = torch.empty(inputs, room), torch.empty(outputs, rank)
    weight = frozen.tiles, frozen.units, frozen.lengths
    buffers = _addresses(x, *weight, bias, down, up, *scratch, *counted, y)
    sizes = tokens, inputs, outputs, rank, room, backward, torch.get_num_threads()
    library(frozen.dtype).project(ctypes.byref(_Product(buffers, sizes)))
    return counted


def _correlate(rows: _Counted, thin: Tensor, behind: Frozen | None = None) -> Tensor:
    """Returns thinᵀ·rows. Gradients were counted for the weight that they stand `behind`."""
    (bands, width, _), room = rows.strips.shape, thin.shape[1]
    sums = torch.empty(room, width)
    buffers = _addresses(rows.strips, rows.scales, thin, sums)
    library(rows.strips.dtype).correlate(*buffers, bands, width, room, torch.get_num_threads())
    if rows.strips.dtype != torch.int8:
        return sums
    if behind is None:
        return _unmixed(sums)
    return _unmixed(sums.div_(behind.units)).div_(behind.lengths)


def _unmixed(rows: Tensor) -> Tensor:
    return (rows.view(-1, len(UNMIX)) @ UNMIX).view(rows.shape)


class WideProject(torch.autograd.Function):
    @staticmethod
    def forward(
        ctx: Any, x: Tensor, down: Tensor, up: Tensor, frozen: Frozen, bias: Tensor | None
    ) -> Tensor:
        y = torch.empty(*x.shape[:-1], frozen.outputs)
        counted = _multiply(x, y, frozen, bias, down, up, backward=False)
        ctx.save_for_backward(down, up, *(counted if ctx.needs_input_grad[1] else [counted.low]))
        ctx.frozen = frozen
        return y

    @staticmethod
    def backward(ctx: Any, d_y: Tensor) -> tuple[Tensor | None, ...]:
        down, up, *counts, low = ctx.saved_tensors
        d_x = torch.empty(*d_y.shape[:-1], ctx.frozen.inputs) if ctx.needs_input_grad[0] else None
        g, rank = _multiply(d_y, d_x, ctx.frozen, None, down, up, backward=True), len(down)
        d_down = _correlate(_Counted._make([*counts, low]), g.low)[:rank] if counts else None
        return d_x, d_down, _correlate(g, low, ctx.frozen)[:rank].T, None, None


project: Callable[..., Tensor] = WideProject.apply
