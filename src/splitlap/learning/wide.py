"""Calls wide.c from autograd. It is optional: it needs AVX2 and a C compiler."""

import ctypes
import math
from collections.abc import Callable, Iterable
from ctypes import c_float, c_long, c_void_p
from functools import cache
from pathlib import Path
from typing import Any, NamedTuple

import torch
from torch import Tensor

from splitlap.learning.fused_head import instruction_sets
from splitlap.learning.native import compiled

SOURCE = Path(__file__).with_name("wide.c")
LANES, SIDE, BAND, CHUNK, LONGEST, LARGEST = 16, 32, 8, 1024, 46000, 16383  # as in wide.c


def built(flags: tuple[str, ...]) -> ctypes.CDLL | None:
    if kernels := compiled(SOURCE, "-fopenmp", *flags):
        kernels.correlate.argtypes = [c_void_p] * 4 + [c_long] * 4
    return kernels


@cache
def library() -> Any:
    """The kernels, or None where they cannot run."""
    builds = instruction_sets()
    return built(builds[-1]) if builds else None


def suits(shapes: Iterable[tuple[int, int]]) -> bool:
    return all(size % SIDE == 0 for shape in shapes for size in shape) and library() is not None


class Frozen:
    """A weight [outputs, inputs] in whole counts of one unit, cut into tiles."""

    def __init__(self, weight: Tensor) -> None:
        self.outputs, self.inputs = weight.shape
        # Piece by piece: a whole copy in fp32 would strain a small client.
        blocks = (block.float() for rows in weight.split(CHUNK) for block in rows.split(CHUNK, 1))
        self.unit = float(torch.stack([_finest_unit(block) for block in blocks]).max())
        shape = (self.outputs // SIDE, self.inputs // SIDE, SIDE // 2, SIDE, 2)
        self.tiles = torch.empty(shape, dtype=torch.int16)
        for rows, tiles in zip(weight.split(4 * SIDE), self.tiles.split(4), strict=True):
            counts = (rows.float() / self.unit).round_().short().contiguous().view(torch.int32)
            cells = counts.view(len(tiles), SIDE, -1).transpose(1, 2)
            tiles.view(torch.int32).view(cells.shape).copy_(cells)

    def no_pair(self) -> tuple[Tensor, Tensor]:
        """An adapter of rank 0."""
        return torch.empty(0, self.inputs), torch.empty(self.outputs, 0)


def _finest_unit(block: Tensor) -> Tensor:
    """The least with which no count passes LARGEST, and no row or column LONGEST."""
    squares = block.square()
    longest = torch.maximum(squares.sum(0).max(), squares.sum(1).max()).sqrt()
    return torch.maximum(longest / LONGEST, squares.max().sqrt() / LARGEST).clamp(min=1e-15)


class _Product(ctypes.Structure):
    _fields_ = (("buffers", c_void_p * 11), ("sizes", c_long * 7), ("unit", c_float))


class _Counted(NamedTuple):
    """Rows in int16, and their product with the half of the LoRA pair that they meet first."""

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
        torch.empty(bands, inputs, BAND, dtype=torch.int16),
        torch.empty(bands, math.ceil(inputs / CHUNK), 2, BAND),
        torch.empty(bands * BAND, room),
    )
    scratch = torch.empty(inputs, room), torch.empty(outputs, rank)
    buffers = _addresses(x, frozen.tiles, bias, down, up, *scratch, *counted, y)
    sizes = tokens, inputs, outputs, rank, room, backward, torch.get_num_threads()
    library().project(ctypes.byref(_Product(buffers, sizes, frozen.unit)))
    return counted


def _correlate(rows: _Counted, thin: Tensor) -> Tensor:
    """thinᵀ·rows."""
    (bands, width, _), room = rows.strips.shape, thin.shape[1]
    sums = torch.empty(room, width)
    buffers = _addresses(rows.strips, rows.scales, thin, sums)
    library().correlate(*buffers, bands, width, room, torch.get_num_threads())
    return sums


class WideProject(torch.autograd.Function):
    @staticmethod
    def forward(
        ctx: Any, x: Tensor, down: Tensor, up: Tensor, frozen: Frozen, bias: Tensor | None
    ) -> Tensor:
        y = torch.empty(*x.shape[:-1], frozen.outputs)
        ctx.save_for_backward(down, up, *_multiply(x, y, frozen, bias, down, up, backward=False))
        ctx.frozen = frozen
        return y

    @staticmethod
    def backward(ctx: Any, d_y: Tensor) -> tuple[Tensor | None, ...]:
        down, up, *saved = ctx.saved_tensors
        d_x = torch.empty(*d_y.shape[:-1], ctx.frozen.inputs) if ctx.needs_input_grad[0] else None
        x, g = _Counted(*saved), _multiply(d_y, d_x, ctx.frozen, None, down, up, backward=True)
        rank = len(down)
        return d_x, _correlate(x, g.low)[:rank], _correlate(g, x.low)[:rank].T, None, None


project: Callable[..., Tensor] = WideProject.apply
