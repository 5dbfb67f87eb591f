"""Calls wide.c from autograd. It is optional: it needs a C compiler and AVX2."""

import ctypes
import math
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import contextmanager
from contextvars import ContextVar
from ctypes import c_int64, c_void_p
from functools import cache
from typing import Any, NamedTuple

import torch
from torch import Tensor

from splitlap.learning.kernels import team
from splitlap.learning.kernels.buffers import empty, mapped
from splitlap.learning.kernels.builds import VNNI
from splitlap.learning.kernels.fused_head import instruction_sets
from splitlap.learning.kernels.loader import addresses

# These are as in wide.c.
LANES, SIDE, BAND, DEEPEST, LONGEST = 16, 32, 8, 32, 46000
DEEP, LARGEST = {torch.int16: 32, torch.int8: 64}, {torch.int16: 16383, torch.int8: 127}
STORED = (torch.float32, torch.float16, torch.bfloat16)

Curve = tuple[float, float, float]  # a, b and c of the activation x·sigmoid(ax + bx³ + cx⁵)
NO_CURVE, SILU = (0.0, 0.0, 0.0), (1.0, 0.0, 0.0)
GELU_TANH = (math.sqrt(8 / math.pi), 0.044715 * math.sqrt(8 / math.pi), 0.0)
GELU = (1.5950158, 0.0740113, -0.000703034)  # a fit, to within 3e-5

_rooms: ContextVar[dict[int, Tensor] | None] = ContextVar("rooms", default=None)


def built(flags: tuple[str, ...], dtype: torch.dtype) -> ctypes.CDLL | None:
    products = "-DBYTES" if dtype == torch.int8 else "-UBYTES"
    kernels = team.threaded("wide", products, *flags)
    if kernels and dtype == torch.int8:
        kernels.lay_out.argtypes = [c_void_p] * 5 + [c_int64] * 4
    return kernels


@cache
def library(dtype: torch.dtype) -> Any:
    """The kernels, or None where they cannot run."""
    builds = instruction_sets()
    return built(builds[-1], dtype) if builds else None


def has_vnni() -> bool:
    """Without it, int8 has 1.4 times the error, since its sums must fit int16."""
    return VNNI in instruction_sets()


def suits(shapes: Iterable[tuple[int, int]], dtype: torch.dtype) -> bool:
    whole = all(size % DEEP[dtype] == 0 for shape in shapes for size in shape)
    return whole and library(dtype) is not None


class Frozen:
    """A weight [outputs, inputs] in counts, as wide.c reads it."""

    def __init__(self, weight: Tensor, dtype: torch.dtype) -> None:
        (self.outputs, self.inputs), self.dtype = weight.shape, dtype
        shape = self.outputs // SIDE, self.inputs * dtype.itemsize // 4, SIDE
        memory = mapped(self.outputs * self.inputs * dtype.itemsize)
        self.tiles = torch.frombuffer(memory, dtype=torch.int32).view(shape)
        self.units, self.lengths = torch.ones(2, self.outputs)
        (self._lay_out_int8 if dtype == torch.int8 else self._lay_out_int16)(weight)

    def _lay_out_int8(self, weight: Tensor) -> None:
        weight = (weight if weight.dtype in STORED else weight.float()).contiguous()
        scratch = torch.empty(torch.get_num_threads(), DEEP[torch.int8], self.inputs)
        buffers = addresses(weight, self.tiles, self.units, self.lengths, scratch)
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
    _fields_ = (
        ("buffers", c_void_p * 20),
        ("sizes", c_int64 * 8),
        ("curve", ctypes.c_float * 3),
        ("scratch", c_void_p * 5),
    )


class _Counts(NamedTuple):
    """Rows as wide.c has rounded them."""

    strips: Tensor
    scales: Tensor

    @classmethod
    def room_for(cls, x: Tensor, dtype: torch.dtype) -> "_Counts":
        bands, width = math.ceil(x.shape[:-1].numel() / BAND), x.shape[-1]
        chunks = math.ceil(width / (DEEP[dtype] * DEEPEST))
        return cls(empty(bands, width, BAND, dtype=dtype), torch.empty(bands, chunks, 2, BAND))


def _multiply(
    x: Tensor,
    counts: _Counts | None,
    y: Tensor | None,
    frozen: Frozen,
    down: Tensor,
    up: Tensor,
    slopes: Sequence[Tensor],
    *,
    bias: Tensor | None = None,
    curve: Curve = NO_CURVE,
    factor: Tensor | None = None,
    is_counted: bool = False,
    backward: Sequence[Tensor | None] = (),
) -> Tensor | None:
    """Runs wide.c's `Product`. Going forward, it fills in `counts` and returns x times `down`.

    `backward` has the buffers that only that direction uses, in their order there.
    """
    x, tokens, rank = x.contiguous(), x.shape[:-1].numel(), len(down)
    factor = None if factor is None else factor.contiguous()
    inputs, outputs = frozen.inputs, frozen.outputs
    assert down.shape == (rank, inputs) and up.shape == (outputs, rank)
    assert down.is_contiguous() and up.is_contiguous()
    if backward:
        inputs, outputs = outputs, inputs
    assert x.shape[-1] == inputs and x.dtype == down.dtype == up.dtype == torch.float32
    room = rank + -rank % LANES
    low = torch.empty(tokens + -tokens % BAND, room) if counts else None
    made = *(counts or (None, None)), low
    weight = frozen.tiles, frozen.units, frozen.lengths, bias
    activation = factor, *(*slopes, None, None)[:2]
    buffers = addresses(x, *weight, down, up, *made, y, *activation, *backward)
    sizes = tokens, inputs, outputs, rank, room, bool(backward), team.each(), is_counted
    if not team.run(library(frozen.dtype).project, _Product(buffers, sizes, curve)):
        raise MemoryError
    return low


def _room_for_slopes(counts: _Counts, has_factor: bool) -> list[Tensor]:
    in_bytes = counts.strips.dtype == torch.int8 and not has_factor
    dtype = torch.int8 if in_bytes else torch.float16
    return [empty(*counts.strips.shape, dtype=dtype) for _ in range(1 + has_factor)]


@contextmanager
def writing_into(rooms: Iterable[tuple[Tensor, Tensor]]) -> Iterator[None]:
    """Meanwhile, this thread's first gradient of each of those weights goes to its room."""
    before = _rooms.set({weight.data_ptr(): room for weight, room in rooms})
    try:
        yield
    finally:
        _rooms.reset(before)


def _room_for_gradient(weight: Tensor) -> Tensor:
    room = (_rooms.get() or {}).pop(weight.data_ptr(), None)
    return torch.empty_like(weight) if room is None else room


class WideProject(torch.autograd.Function):
    @staticmethod
    def forward(
        ctx: Any,
        x: Tensor,
        factor: Tensor | None,
        down: Tensor,
        up: Tensor,
        frozen: Frozen,
        bias: Tensor | None,
        curve: Curve,
    ) -> Tensor:
        # Queries, keys and values are projections of one tensor, which carries its counts along.
        known = vars(x).setdefault("counts", {}) if curve == NO_CURVE else {}
        is_counted = (key := (frozen.dtype, x._version)) in known
        counts = known[key] if is_counted else _Counts.room_for(x, frozen.dtype)
        ctx.frozen, ctx.reaches_x = frozen, any(ctx.needs_input_grad[:2])
        has_slopes = ctx.reaches_x and curve != NO_CURVE
        slopes = _room_for_slopes(counts, factor is not None) if has_slopes else []
        y = empty(*x.shape[:-1], frozen.outputs)
        operands = x, counts, y, frozen, down, up, slopes
        low = _multiply(*operands, bias=bias, curve=curve, factor=factor, is_counted=is_counted)
        known[key] = counts
        ctx.save_for_backward(
            down, up, low, *(counts if ctx.needs_input_grad[2] else (None, None)), *slopes
        )
        return y

    @staticmethod
    def backward(ctx: Any, d_y: Tensor) -> tuple[Tensor | None, ...]:
        (down, up, low, strips, scales, *slopes), frozen = ctx.saved_tensors, ctx.frozen
        shape = *d_y.shape[:-1], frozen.inputs
        d_x = empty(*shape) if ctx.reaches_x else None
        d_factor = empty(*shape) if len(slopes) == 2 else None
        d_down, d_up = None if strips is None else _room_for_gradient(down), _room_for_gradient(up)
        backward = d_factor, strips, scales, low, d_down, d_up
        _multiply(d_y, None, d_x, frozen, down, up, slopes, backward=backward)
        return d_x, d_factor, d_down, d_up, None, None, None


def project(
    x: Tensor,
    down: Tensor,
    up: Tensor,
    frozen: Frozen,
    bias: Tensor | None,
    curve: Curve = NO_CURVE,
    factor: Tensor | None = None,
) -> Tensor:
    """Projects x, or with a `curve` its activation times `factor`."""
    apply: Callable[..., Tensor] = WideProject.apply
    return apply(x, factor, down, up, frozen, bias, curve)
