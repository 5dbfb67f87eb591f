"""Puts kernels in the place of an integer layer's elementwise work, without copying its code.

An activation or a rotation gives a `Deferred` result, so that the next step can join it. A norm or
a rotation is replaced only if the kernel agrees with it on random values, since families differ.
"""

import inspect
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from contextvars import ContextVar
from functools import cache
from types import ModuleType
from typing import Any, Self

import torch
from torch import Tensor, nn
from torch.utils._pytree import tree_map_only
from transformers import activations

from splitlap.learning.kernels import rowwise
from splitlap.learning.kernels.wide import GELU, GELU_TANH, SILU, Curve

CURVES: dict[type, Curve] = {
    nn.SiLU: SILU,
    activations.SiLUActivation: SILU,
    activations.GELUActivation: GELU,
    activations.GELUTanh: GELU_TANH,
    activations.NewGELUActivation: GELU_TANH,
    activations.FastGELUActivation: GELU_TANH,
}
ROTATION = "apply_rotary_pos_emb"  # a function in each family's module

_is_fusing = ContextVar("is_fusing", default=False)


@contextmanager
def fusing() -> Iterator[None]:
    """Lets this thread's rotations go to the kernel meanwhile."""
    before = _is_fusing.set(True)
    try:
        yield
    finally:
        _is_fusing.reset(before)


def fused(module: nn.Module) -> nn.Module:
    """Returns what takes the place of one frozen part of an integer layer."""
    if type(module) in CURVES:
        return DeferredActivation(module, CURVES[type(module)])
    if rowwise.library() is None:
        return module
    _divert_rotation(inspect.getmodule(module))
    if type(module) is nn.LayerNorm and module.bias is not None and module.bias.ndim == 1:
        return Norm(module.weight, module.eps, module.bias)
    return _fused_norm(module) if type(module).__name__.endswith("RMSNorm") else module


class Deferred(Tensor):
    """Stands for a result, which is worked out for any operation that cannot join it."""

    @classmethod
    def of(cls, **parts: object) -> Self:
        made = torch.empty(0, device="meta").as_subclass(cls)
        vars(made).update(parts)
        return made

    def worked_out(self) -> Tensor:
        raise NotImplementedError

    @classmethod
    def joined(cls, operation: Callable[..., Any], *args: Any, **kwargs: Any) -> Tensor | None:
        raise NotImplementedError

    @classmethod
    def __torch_function__(
        cls, func: Callable[..., Any], types: Any, args: Any = (), kwargs: Any = None
    ) -> Any:
        if (joined := cls.joined(func, *args, **kwargs or {})) is not None:
            return joined
        args, kwargs = tree_map_only(cls, cls.worked_out, (args, kwargs or {}))
        return func(*args, **kwargs)


class DeferredActivation(nn.Module):
    """Takes the place of an activation, which `plain` computes in torch."""

    def __init__(self, plain: nn.Module, curve: Curve) -> None:
        super().__init__()
        self.plain, self.curve = plain, curve

    def forward(self, inputs: Tensor) -> Tensor:
        return Activated.of(activation=self, inputs=inputs, factor=None)


class Activated(Deferred):
    """activation(inputs) * factor, which a projection works out as it rounds its inputs."""

    activation: DeferredActivation
    inputs: Tensor
    factor: Tensor | None

    def worked_out(self) -> Tensor:
        outputs: Tensor = self.activation.plain(self.inputs)
        return outputs if self.factor is None else outputs * self.factor

    @classmethod
    def joined(cls, operation: Callable[..., Any], *args: Any, **kwargs: Any) -> Tensor | None:
        if operation is not Tensor.mul or len(args) != 2:
            return None
        own, other = args if isinstance(args[0], cls) else args[::-1]
        if own.factor is not None or type(other) is not Tensor:
            return None
        fits = (other.shape, other.dtype) == (own.inputs.shape, own.inputs.dtype)
        return cls.of(**vars(own) | {"factor": other}) if fits else None


class Rotated(Deferred):
    """Rotated heads. Where a layer cut them off wider heads, it spares the cutting and joining."""

    heads: Tensor
    angles: tuple[Tensor, Tensor]

    def worked_out(self) -> Tensor:
        return rowwise.rotate(self.heads, *self.angles)

    @classmethod
    def joined(cls, operation: Callable[..., Any], *args: Any, **kwargs: Any) -> Tensor | None:
        if operation is not torch.cat or kwargs != {"dim": -1}:
            return None
        if [*map(type, args[0])] != [cls, Tensor]:
            return None
        own, rest = args[0]
        (sequences, heads, length, turned), source = own.heads.shape, own.heads._base
        if source.shape != (sequences, length, heads * (turned + rest.shape[-1])):
            return None
        whole = source.unflatten(2, (heads, -1)).transpose(1, 2)
        fits = whole[..., :turned].is_set_to(own.heads) and whole[..., turned:].is_set_to(rest)
        return rowwise.rotate(whole, *own.angles) if fits else None


@cache
def _divert_rotation(family: ModuleType | None) -> None:
    """Wraps the family's function, once. Outside `fusing` it stays as it was."""
    x, (cos, sin) = _random(1, 2, 3, 8), _random(2, 1, 3, 8)
    try:
        original = getattr(family, ROTATION)
        if not _agree(original(x, x, cos, sin)[0], rowwise.rotate(x, cos, sin)):
            return
    except Exception:  # it has none, or one with other arguments
        return

    def rotation(*args: Any, **kwargs: Any) -> Any:
        heads, angles = args[:2], args[2:]
        is_usual = _is_fusing.get() and len(angles) == 2 and not kwargs
        if is_usual and all(rowwise.can_rotate(each, *angles) for each in heads):
            return tuple(_rotated(each, angles) for each in heads)
        return original(*args, **kwargs)

    setattr(family, ROTATION, rotation)


def _rotated(heads: Tensor, angles: tuple[Tensor, ...]) -> Tensor:
    is_cut_off = heads._base is not None and heads.shape[3] < heads.stride(1) < heads.stride(2)
    if is_cut_off and heads.shape[3] == angles[0].shape[2]:
        return Rotated.of(heads=heads, angles=angles)
    return rowwise.rotate(heads, *angles)


def worked_out(tensor: Tensor) -> Tensor:
    return tensor.worked_out() if isinstance(tensor, Deferred) else tensor


class Norm(nn.Module):
    """An RMS norm, or with a bias a layer norm."""

    def __init__(self, gain: Tensor, epsilon: float, bias: Tensor | None = None) -> None:
        super().__init__()
        self.gain, self.bias, self.epsilon = gain, bias, epsilon

    def forward(self, inputs: Tensor) -> Tensor:
        return rowwise.normalise(worked_out(inputs), self.gain, self.bias, self.epsilon)


def _fused_norm(norm: nn.Module) -> nn.Module:
    weight = getattr(norm, "weight", None)
    epsilon = getattr(norm, "variance_epsilon", None) or getattr(norm, "eps", None)
    if weight is None or weight.ndim != 1 or not epsilon:
        return norm
    if len(inspect.signature(norm.forward).parameters) != 1:
        return norm
    x = _random(1, 2, len(weight)) * epsilon**0.5
    kinds = (Norm(weight + offset, epsilon) for offset in (0, 1))
    return next((each for each in kinds if _agree(each(x), norm(x))), norm)


def _random(*shape: int) -> Tensor:
    return torch.randn(shape, generator=torch.Generator().manual_seed(sum(shape)))


def _agree(one: Tensor, other: Tensor) -> bool:
    return one.shape == other.shape and bool((one - other).norm() <= 1e-5 * other.norm())
