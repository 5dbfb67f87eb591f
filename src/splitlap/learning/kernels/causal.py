"""Calls causal.c from autograd. It is optional: it needs AVX2 and a C compiler."""

import ctypes
from collections.abc import Callable, Sequence
from ctypes import c_float, c_int64, c_void_p
from functools import cache
from typing import Any

import torch
from torch import Tensor

from splitlap.learning.kernels import team
from splitlap.learning.kernels.buffers import empty
from splitlap.learning.kernels.builds import AVX512, HALVED
from splitlap.learning.kernels.fused_head import instruction_sets, is_amd
from splitlap.learning.kernels.loader import addresses

LANES, BLOCK = 16, 32  # as in causal.c


class _Heads(ctypes.Structure):
    _fields_ = (("at", c_void_p), ("sequence", c_int64), ("head", c_int64), ("position", c_int64))


class _Attention(ctypes.Structure):
    _fields_ = (
        ("tensors", _Heads * 7),
        ("kept", c_void_p * 3),
        ("sizes", c_int64 * 7),
        ("scale", c_float),
        ("lacks_memory", ctypes.c_int),
    )


def built(flags: tuple[str, ...]) -> ctypes.CDLL | None:
    return team.threaded("causal", *flags)


@cache
def library() -> Any:
    """The kernel, or None where it cannot run."""
    builds = instruction_sets()
    return built(builds[-1]) if builds else None


@cache
def halved_library() -> Any:
    """The kernel whose products are of bf16, or None where that gains nothing.

    Intel's vector units multiply bf16 at half the rate of fp32.
    """
    has_bf16 = AVX512 in instruction_sets() and torch.cpu._is_avx512_bf16_supported()
    return built(HALVED) if has_bf16 and is_amd() else None


def suits(q: Tensor, k: Tensor, v: Tensor) -> bool:
    plain = all(x.is_cpu and x.dtype == torch.float32 and x.stride(3) == 1 for x in (q, k, v))
    alike = k.shape == v.shape and k.shape[2:] == q.shape[2:] and len(k) == len(q)
    grouped = q.shape[1] % k.shape[1] == 0
    return plain and alike and grouped and q.shape[3] % LANES == 0 and library() is not None


def _run(ctx: Any, tensors: list[Tensor | None], kept: Sequence[Tensor]) -> None:
    sequences, heads, length, width = ctx.shape
    described = tuple(() if x is None else (x.data_ptr(), *x.stride()[:3]) for x in tensors)
    sizes = sequences, heads, ctx.group, length, width, _whole(width), team.each()
    attention = _Attention(described, addresses(*kept), sizes, ctx.scale)
    team.run((halved_library() if ctx.halved else library()).attend, attention)
    if attention.lacks_memory:
        raise MemoryError


def _whole(size: int) -> int:
    return size + -size % BLOCK


def by_position(shape: torch.Size) -> Tensor:
    sequences, heads, length, width = shape
    return empty(sequences, length, heads, width).transpose(1, 2)


class Attend(torch.autograd.Function):
    @staticmethod
    def forward(ctx: Any, q: Tensor, k: Tensor, v: Tensor, scale: float, halved: bool) -> Tensor:
        ctx.shape, ctx.group = q.shape, q.shape[1] // k.shape[1]
        y, kept, ctx.scale, ctx.halved = by_position(q.shape), [], scale, halved
        if halved and any(ctx.needs_input_grad):
            padded = [*map(_whole, q.shape[2:])]
            kept = [empty(*x.shape[:2], *padded, dtype=torch.int16) for x in (q, k, v)]
        _run(ctx, [q, k, v, y], kept)
        ctx.save_for_backward(*(kept or (q, k, v)))
        return y.transpose(1, 2)

    @staticmethod
    def backward(ctx: Any, d_y: Tensor) -> tuple[Tensor | None, ...]:
        inputs, kept = ([None] * 3, ctx.saved_tensors) if ctx.halved else (ctx.saved_tensors, ())
        d_q, d_k, d_v = (by_position(ctx.shape) for _ in range(3))
        _run(ctx, [*inputs, d_y.contiguous().transpose(1, 2), d_q, d_k, d_v], kept)
        if ctx.group > 1:
            d_k, d_v = (_summed(each, ctx.group) for each in (d_k, d_v))
        return d_q, d_k, d_v, None, None


def _summed(heads: Tensor, group: int) -> Tensor:
    return torch.unflatten(heads.transpose(1, 2), 2, (-1, group)).sum(3).transpose(1, 2)


def attend(q: Tensor, k: Tensor, v: Tensor, scale: float, may_round: bool = False) -> Tensor:
    """Causal attention from [batch, heads, length, width] to [batch, length, heads, width]."""
    apply: Callable[..., Tensor] = Attend.apply
    return apply(q, k, v, scale, may_round and halved_library() is not None)
