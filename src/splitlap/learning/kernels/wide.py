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


def built(flags: tuple[str, ...], dtype: torch.dtype) -> ctypes.CDLL | None:
    if dtype == torch.int8 and not set(VNNI) <= set(flags):
        return None
    products = "-DBYTES" if dtype == torch.int8 else "-UBYTES"
    if kernels := compiled(SOURCE, "-fopenmp", products, *flags):
        kernels.correlate.argtypes = [c_void_p] * 4 + [c_long] * 4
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
    """A weight [outputs, inputs] in counts: each direction's tiles, and its outputs' units."""

    def __init__(self, weight: Tensor, dtype: torch.dtype, backward: bool = True) -> None:
        (self.outputs, self.inputs), self.dtype = weight.shape, dtype
        if dtype == torch.int8:
            self.directions = [_tiled(each, dtype) for each in (weight, weight.T)[: 1 + backward]]
            return
        # Piece by piece: a whole copy in fp32 would strain a small client.
        chunk = DEEP[dtype] * DEEPEST
        blocks = (block.float() for rows in weight.split(chunk) for block in rows.split(chunk, 1))
        unit = torch.stack([_finest_unit(block) for block in blocks]).max()
        tiles, units = _tiled(weight, dtype, unit)
        self.directions = [(tiles, units), (tiles, unit.repeat(self.inputs))]

    def no_pair(self) -> tuple[Tensor, Tensor]:
        """An adapter of rank 0."""
        return torch.empty(0, self.inputs), torch.empty(self.outputs, 0)


def _finest_unit(block: Tensor) -> Tensor:
    """The least with which no count passes LARGEST, and no row or column LONGEST."""
    squares = block.square()
    longest = torch.maximum(squares.sum(0).max(), squares.sum(1).max()).sqrt()
    largest = squares.max().sqrt()
    return torch.maximum(longest / LONGEST, largest / LARGEST[torch.int16]).clamp(min=1e-15)


def _tiled(weight: Tensor, dtype: torch.dtype, unit: Tensor | None = None) -> tuple[Tensor, Tensor]:
    """Without a common unit, each row is mixed and gets a unit of its own."""
    outputs, inputs = weight.shape
    tiles = torch.empty(outputs // SIDE, inputs * dtype.itemsize // 4, SIDE, dtype=torch.int32)
    units = torch.empty(outputs, 1)
    pieces = weight.split(4 * SIDE), units.split(4 * SIDE), tiles.split(4)
    for rows, own, cells in zip(*pieces, strict=True):
        rows = rows.float()
        if unit is None:
            rows = _mixed(rows)
            own[:] = rows.abs().amax(1, keepdim=True).clamp_(min=1e-15) / LARGEST[dtype]
        else:
            own[:] = unit
        # A transposed weight is turned round last, when it is smallest.
        counts = (rows / own).round_().to(dtype).unflatten(1, (-1, 4 // dtype.itemsize))
        packed = counts if counts.is_contiguous() else torch.stack(counts.unbind(2), 2)
        cells.copy_(packed.view(torch.int32).view(len(cells), SIDE, -1).transpose(1, 2))
    return tiles, units


def _mixed(rows: Tensor) -> Tensor:
    """The inverse of wide.c's `mix`, which is also what a weight needs to meet mixed tokens."""
    if rows.stride(1) == 1:
        return (rows.reshape(-1, len(UNMIX)) @ UNMIX).view(rows.shape)
    return (UNMIX @ rows.T.reshape(-1, len(UNMIX), len(rows))).flatten(0, 1).T


class _Product(ctypes.Structure):
    _fields_ = (("buffers", c_void_p * 12), ("sizes", c_long * 7))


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
    buffers = _addresses(x, *frozen.directions[backward], bias, down, up, *scratch, *counted, y)
    sizes = tokens, inputs, outputs, rank, room, backward, torch.get_num_threads()
    library(frozen.dtype).project(ctypes.byref(_Product(buffers, sizes)))
    return counted


def _correlate(rows: _Counted, thin: Tensor) -> Tensor:
    """thinᵀ·rows."""
    (bands, width, _), room = rows.strips.shape, thin.shape[1]
    sums = torch.empty(room, width)
    buffers = _addresses(rows.strips, rows.scales, thin, sums)
    library(rows.strips.dtype).correlate(*buffers, bands, width, room, torch.get_num_threads())
    return _mixed(sums) if rows.strips.dtype == torch.int8 else sums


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
        return d_x, d_down, _correlate(g, low)[:rank].T, None, None


project: Callable[..., Tensor] = WideProject.apply
