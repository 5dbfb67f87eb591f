"""Lets an integer projection apply the activation before it, whatever the layer's own code does.

The activation then costs no sweep through memory, and the backward pass keeps only its slopes.
"""

from collections.abc import Callable
from typing import Any

import torch
from torch import Tensor, nn
from torch.utils._pytree import tree_map_only
from transformers import activations

from splitlap.learning.kernels.wide import GELU, GELU_TANH, SILU, Curve

CURVES: dict[type, Curve] = {
    nn.SiLU: SILU,
    activations.SiLUActivation: SILU,
    activations.GELUActivation: GELU,
    activations.GELUTanh: GELU_TANH,
    activations.NewGELUActivation: GELU_TANH,
    activations.FastGELUActivation: GELU_TANH,
}


class DeferredActivation(nn.Module):
    """Takes the place of an activation, which `plain` computes in torch."""

    def __init__(self, plain: nn.Module, curve: Curve) -> None:
        super().__init__()
        self.plain, self.curve = plain, curve

    def forward(self, inputs: Tensor) -> Tensor:
        return Activated.of(self, inputs, None)


class Activated(Tensor):
    """Stands for activation(inputs) * factor. Anything but a projection gets that worked out."""

    activation: DeferredActivation
    inputs: Tensor
    factor: Tensor | None

    @classmethod
    def of(cls, activation: DeferredActivation, inputs: Tensor, factor: Tensor | None) -> Tensor:
        made = torch.empty(0, device="meta").as_subclass(cls)
        made.activation, made.inputs, made.factor = activation, inputs, factor
        return made

    def worked_out(self) -> Tensor:
        outputs: Tensor = self.activation.plain(self.inputs)
        return outputs if self.factor is None else outputs * self.factor

    @classmethod
    def __torch_function__(
        cls, func: Callable[..., Any], types: Any, args: Any = (), kwargs: Any = None
    ) -> Any:
        if func is Tensor.mul and len(args) == 2:
            own, other = args if isinstance(args[0], cls) else args[::-1]
            if own.factor is None and _is_like(other, own.inputs):
                return cls.of(own.activation, own.inputs, other)
        args, kwargs = tree_map_only(cls, cls.worked_out, (args, kwargs or {}))
        return func(*args, **kwargs)


def _is_like(value: object, tensor: Tensor) -> bool:
    return type(value) is Tensor and (value.shape, value.dtype) == (tensor.shape, tensor.dtype)
