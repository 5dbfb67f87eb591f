"""Calls rowwise.c from autograd. Only integer layers use it, which need the same compiler."""

import ctypes
from collections.abc import Callable
from ctypes import c_float, c_int64, c_void_p
from functools import cache
from typing import Any

import torch
from torch import Tensor

from splitlap.learning.kernels import team
from splitlap.learning.kernels.buffers import empty
from splitlap.learning.kernels.causal import by_position
from splitlap.learning.kernels.fused_head import instruction_sets
from splitlap.learning.kernels.loader import addresses


class _Rotation(ctypes.Structure):
    _fields_ = (("buffers", c_void_p * 4), ("sizes", c_int64 * 10))


class _Norm(ctypes.Structure):
    _fields_ = (("buffers", c_void_p * 5), ("sizes", c_int64 * 3), ("epsilon", c_float))


def built(flags: tuple[str, ...]) -> ctypes.CDLL | None:
    return team.threaded("rowwise", *flags)


@cache
def library() -> Any:
    """The kernels, or None where they cannot run."""
    builds = instruction_sets()
    return built(builds[-1]) if builds else None


def _rotated(x: Tensor, cos: Tensor, sin: Tensor, backward: bool) -> Tensor:
    x, y = x if x.stride(3) == 1 else x.contiguous(), by_position(x.shape)
    sizes = *x.shape, *x.stride()[:3], cos.shape[-1], backward, team.each()
    team.run(library().rotate, _Rotation(addresses(x, cos, sin, y), sizes))
    return y


def can_rotate(x: Tensor, cos: Tensor, sin: Tensor) -> bool:
    """Whether x is [batch, heads, length, width], with one table of angles for every sequence."""
    fits = x.ndim == 4 and cos.shape == sin.shape and cos.shape[:-1] == (1, x.shape[2])
    in_pairs = cos.shape[-1] % 2 == 0 and cos.shape[-1] <= x.shape[-1]
    return fits and in_pairs and x.dtype == cos.dtype == sin.dtype == torch.float32


class Rotate(torch.autograd.Function):
    @staticmethod
    def forward(ctx: Any, x: Tensor, cos: Tensor, sin: Tensor) -> Tensor:
        ctx.cos, ctx.sin = cos.contiguous(), sin.contiguous()
        return _rotated(x, ctx.cos, ctx.sin, False)

    @staticmethod
    def backward(ctx: Any, d_y: Tensor) -> tuple[Tensor | None, ...]:
        return _rotated(d_y, ctx.cos, ctx.sin, True), None, None


def _normalised(
    x: Tensor, gain: Tensor, bias: Tensor | None, epsilon: float, d_y: Tensor | None
) -> Tensor:
    assert gain.shape == x.shape[-1:] and x.dtype == gain.dtype == torch.float32
    x, y = x.contiguous(), empty(*x.shape)
    sizes = x.shape[:-1].numel(), len(gain), team.each()
    team.run(library().normalise, _Norm(addresses(x, gain, bias, d_y, y), sizes, epsilon))
    return y


class Normalise(torch.autograd.Function):
    @staticmethod
    def forward(ctx: Any, x: Tensor, gain: Tensor, bias: Tensor | None, epsilon: float) -> Tensor:
        ctx.norm = gain, bias, epsilon
        ctx.save_for_backward(x)
        return _normalised(x, gain, bias, epsilon, None)

    @staticmethod
    def backward(ctx: Any, d_y: Tensor) -> tuple[Tensor | None, ...]:
        (x,), (gain, bias, epsilon) = ctx.saved_tensors, ctx.norm
        return _normalised(x, gain, bias, epsilon, d_y.contiguous()), None, None, None


rotate: Callable[..., Tensor] = Rotate.apply
normalise: Callable[..., Tensor] = Normalise.apply
