"""Calls narrow.c from autograd. It is optional: it needs AVX-512 and a C compiler."""

from collections.abc import Callable
from ctypes import Structure, c_int64, c_void_p
from functools import cache
from typing import Any

import torch
from torch import Tensor

from splitlap.learning.kernels.loader import addresses, compiled

LANES = 16  # as in narrow.c
WIDEST = 256  # the kernel does not block for the cache, so wider layers go to oneDNN
MERGING_COST = 3  # times its products, which are too few to keep the kernel busy

Frozen = tuple[Tensor, Tensor, Tensor | None]  # the contiguous weight, the same transposed, a bias


class _Matrix(Structure):
    _fields_ = ("at", c_void_p), ("row", c_int64), ("column", c_int64)


@cache
def library() -> Any:
    """The kernels, or None where they cannot run."""
    if torch.backends.cpu.get_cpu_capability() != "AVX512" or not (kernels := compiled("narrow")):
        return None
    kernels.multiply.argtypes = [_Matrix] * 4 + [c_int64] * 3
    kernels.project.argtypes = [c_void_p] * 7 + [c_int64] * 4
    kernels.project_back.argtypes = [c_void_p] * 10 + [c_int64] * 4
    return kernels


def suits(width: int, dtype: torch.dtype, device: torch.device) -> bool:
    return width <= WIDEST and dtype == torch.float32 and device.type == "cpu" and bool(library())


def whole_lanes(*sizes: int) -> bool:
    return all(size and size % LANES == 0 for size in sizes)


class Project(torch.autograd.Function):
    @staticmethod
    def forward(ctx: Any, x: Tensor, down: Tensor, up: Tensor, frozen: Frozen) -> Tensor:
        (weight, transposed, bias), x = frozen, x.contiguous()
        (outputs, inputs), rank, leading = weight.shape, len(down), x.shape[:-1]
        assert x.shape[-1] == inputs and x.dtype == down.dtype == torch.float32
        low, y = torch.empty(*leading, rank), torch.empty(*leading, outputs)
        ctx.sizes, ctx.weight = (leading.numel(), inputs, outputs, rank), weight
        library().project(*addresses(x, transposed, bias, down, up, low, y), *ctx.sizes)
        ctx.save_for_backward(x, low, down, up)
        return y

    @staticmethod
    def backward(ctx: Any, d_y: Tensor) -> tuple[Tensor | None, ...]:
        (x, low, down, up), d_y = ctx.saved_tensors, d_y.contiguous()
        d_low, d_down, d_up = map(torch.empty_like, (low, down, up))
        d_x = torch.empty_like(x) if ctx.needs_input_grad[0] else None
        buffers = addresses(d_y, x, low, ctx.weight, down, up, d_low, d_x, d_down, d_up)
        library().project_back(*buffers, *ctx.sizes)
        return d_x, d_down, d_up, None


class ProjectMerged(torch.autograd.Function):
    """The same, with the pair added to the weight first. A token's cost is then that of rank 0."""

    @staticmethod
    def forward(ctx: Any, x: Tensor, down: Tensor, up: Tensor, frozen: Frozen) -> Tensor:
        (_, transposed, bias), rows = frozen, x.flatten(0, -2).contiguous()
        merged = _product(down.T, up.T, transposed)
        ctx.save_for_backward(rows, merged, down, up)
        start = None if bias is None else bias.expand(len(rows), -1)
        return _product(rows, merged, start).view(*x.shape[:-1], -1)

    @staticmethod
    def backward(ctx: Any, d_y: Tensor) -> tuple[Tensor | None, ...]:
        (rows, merged, down, up), d_rows = ctx.saved_tensors, d_y.flatten(0, -2).contiguous()
        d_merged, d_x = _product(d_rows.T, rows), None
        if ctx.needs_input_grad[0]:
            d_x = _product(d_rows, merged.T).view(*d_y.shape[:-1], -1)
        return d_x, _product(up.T, d_merged), _product(d_merged, down.T), None


def _product(a: Tensor, b: Tensor, start: Tensor | None = None) -> Tensor:
    (rows, depth), columns = a.shape, b.shape[1]
    assert len(b) == depth and a.dtype == b.dtype == torch.float32
    c = torch.empty(rows, columns)
    matrices = (
        _Matrix() if each is None else _Matrix(each.data_ptr(), *each.stride())
        for each in (c, a, b, start)
    )
    library().multiply(*matrices, rows, depth, columns)
    return c


def project(x: Tensor, down: Tensor, up: Tensor, frozen: Frozen) -> Tensor:
    """By the way with fewer products. A merged weight needs a whole gradient of its own."""
    (outputs, rank), inputs, tokens = up.shape, x.shape[-1], x.shape[:-1].numel()
    saved = rank * (tokens * (inputs + outputs) - MERGING_COST * inputs * outputs)
    if torch.is_grad_enabled():
        saved = 3 * saved - tokens * inputs * outputs
    way: Callable[..., Tensor] = ProjectMerged.apply if saved > 0 else Project.apply
    return way(x, down, up, frozen)
