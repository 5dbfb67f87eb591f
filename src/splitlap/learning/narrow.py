"""Calls narrow.c from autograd. It is optional: it needs AVX-512 and a C compiler."""

from collections.abc import Callable
from ctypes import c_long, c_void_p
from functools import cache
from pathlib import Path
from typing import Any

import torch
from torch import Tensor

from splitlap.learning.native import compiled

SOURCE = Path(__file__).with_name("narrow.c")
LANES = 16  # as in narrow.c
WIDEST = 256  # the kernel does not block for the cache, so wider layers go to oneDNN


@cache
def library() -> Any:
    """The kernels, or None where they cannot run."""
    if torch.backends.cpu.get_cpu_capability() != "AVX512" or not (kernels := compiled(SOURCE)):
        return None
    kernels.project.argtypes = [c_void_p] * 7 + [c_long] * 4
    kernels.project_back.argtypes = [c_void_p] * 10 + [c_long] * 4
    return kernels


def suits(width: int, dtype: torch.dtype, device: torch.device) -> bool:
    return width <= WIDEST and dtype == torch.float32 and device.type == "cpu" and bool(library())


def whole_lanes(*sizes: int) -> bool:
    return all(size and size % LANES == 0 for size in sizes)


def _addresses(*tensors: Tensor | None) -> list[int | None]:
    return [None if tensor is None else tensor.data_ptr() for tensor in tensors]


class Project(torch.autograd.Function):
    """`frozen` is the contiguous weight as [outputs, inputs], the same transposed, and the bias."""

    @staticmethod
    def forward(
        ctx: Any, x: Tensor, down: Tensor, up: Tensor, frozen: tuple[Tensor, Tensor, Tensor | None]
    ) -> Tensor:
        (weight, transposed, bias), x = frozen, x.contiguous()
        (outputs, inputs), rank, leading = weight.shape, len(down), x.shape[:-1]
        assert x.shape[-1] == inputs and x.dtype == down.dtype == torch.float32
        low, y = torch.empty(*leading, rank), torch.empty(*leading, outputs)
        ctx.sizes, ctx.weight = (leading.numel(), inputs, outputs, rank), weight
        library().project(*_addresses(x, transposed, bias, down, up, low, y), *ctx.sizes)
        ctx.save_for_backward(x, low, down, up)
        return y

    @staticmethod
    def backward(ctx: Any, d_y: Tensor) -> tuple[Tensor | None, ...]:
        (x, low, down, up), d_y = ctx.saved_tensors, d_y.contiguous()
        d_low, d_down, d_up = map(torch.empty_like, (low, down, up))
        d_x = torch.empty_like(x) if ctx.needs_input_grad[0] else None
        buffers = _addresses(d_y, x, low, ctx.weight, down, up, d_low, d_x, d_down, d_up)
        library().project_back(*buffers, *ctx.sizes)
        return d_x, d_down, d_up, None


project: Callable[..., Tensor] = Project.apply
