"""Calls causal.c from autograd. It is optional: it needs AVX2 and a C compiler."""

import ctypes
from collections.abc import Callable
from ctypes import c_float, c_long, c_void_p
from functools import cache
from pathlib import Path
from typing import Any

import torch
from torch import Tensor

from splitlap.learning.kernels.fused_head import instruction_sets
from splitlap.learning.kernels.loader import compiled

SOURCE = Path(__file__).with_name("causal.c")
LANES, BLOCK = 16, 32  # as in causal.c


class _Heads(ctypes.Structure):
    _fields_ = (("at", c_void_p), ("sequence", c_long), ("head", c_long), ("position", c_long))


class _Attention(ctypes.Structure):
    _fields_ = (
        ("tensors", _Heads * 7),
        ("scratch", c_void_p),
        ("sizes", c_long * 8),
        ("scale", c_float),
    )


def built(flags: tuple[str, ...]) -> ctypes.CDLL | None:
    return compiled(SOURCE, "-fopenmp", *flags)


@cache
def library() -> Any:
    """The kernel, or None where it cannot run."""
    builds = instruction_sets()
    return built(builds[-1]) if builds else None


def suits(q: Tensor, k: Tensor, v: Tensor) -> bool:
    plain = all(x.is_cpu and x.dtype == torch.float32 and x.stride(3) == 1 for x in (q, k, v))
    alike = k.shape == v.shape and k.shape[2:] == q.shape[2:] and len(k) == len(q)
    grouped = q.shape[1] % k.shape[1] == 0
    return plain and alike and grouped and q.shape[3] % LANES == 0 and library() is not None


def _run(scale: float, *tensors: Tensor) -> None:
    (sequences, heads, length, width), threads = tensors[0].shape, torch.get_num_threads()
    room, rows = width + -width % BLOCK, length + -length % BLOCK
    floats = 3 * BLOCK * room + rows * (2 * BLOCK + 4 * room)
    scratch, group = torch.empty(threads, floats), heads // tensors[1].shape[1]
    described = tuple((x.data_ptr(), *x.stride()[:3]) for x in tensors)
    sizes = floats, sequences, heads, group, length, width, room, threads
    library().attend(ctypes.byref(_Attention(described, scratch.data_ptr(), sizes, scale)))


def _by_position(q: Tensor) -> Tensor:
    sequences, heads, length, width = q.shape
    return torch.empty(sequences, length, heads, width).transpose(1, 2)


class Attend(torch.autograd.Function):
    """Causal attention from [batch, heads, length, width] to [batch, length, heads, width]."""

    @staticmethod
    def forward(ctx: Any, q: Tensor, k: Tensor, v: Tensor, scale: float) -> Tensor:
        y, ctx.scale = _by_position(q), scale
        ctx.save_for_backward(q, k, v)
        _run(scale, q, k, v, y)
        return y.transpose(1, 2)

    @staticmethod
    def backward(ctx: Any, d_y: Tensor) -> tuple[Tensor | None, ...]:
        q, k, v = ctx.saved_tensors
        d_q, d_k, d_v = (_by_position(q) for _ in range(3))
        _run(ctx.scale, q, k, v, d_y.contiguous().transpose(1, 2), d_q, d_k, d_v)
        if k.shape != q.shape:
            d_k, d_v = (each.unflatten(1, (k.shape[1], -1)).sum(2) for each in (d_k, d_v))
        return d_q, d_k, d_v, None


attend: Callable[..., Tensor] = Attend.apply
