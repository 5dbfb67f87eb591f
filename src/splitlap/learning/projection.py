"""A linear layer with an optional LoRA pair, computing what peft's does in less time."""

from collections.abc import Callable
from typing import Any

import torch
from torch import Tensor, nn

from splitlap.learning.fusion import Activated
from splitlap.learning.kernels import narrow, wide

# torch gives fp32 products to MKL, which runs at a third of oneDNN's speed on AMD processors.
ONEDNN = torch.backends.mkldnn.is_available() and torch.backends.mkl.is_available()
FEWEST_ONEDNN_PRODUCTS = 2**21  # below this its set-up costs more than it saves
CACHED_VALUES = 2**18  # for each thread


def linear(rows: Tensor, weight: Tensor, bias: Tensor | None = None) -> Tensor:
    """rows·weightᵀ + bias, outside autograd."""
    if _suits_onednn(rows, weight):
        outputs: Tensor = torch.ops.mkldnn._linear_pointwise(rows, weight, bias, "none", [], "")
        return outputs
    return nn.functional.linear(rows, weight, bias)


def _suits_onednn(rows: Tensor, weight: Tensor) -> bool:
    large = len(rows) * weight.numel() >= FEWEST_ONEDNN_PRODUCTS
    return ONEDNN and large and rows.is_cpu and rows.dtype == torch.float32


def _linear_in_pieces(rows: Tensor, weight: Tensor, bias: Tensor | None) -> Tensor:
    pieces = weight.split(max(1, CACHED_VALUES * torch.get_num_threads() // weight.shape[1]))
    outputs = torch.cat([linear(rows, piece.to(rows).contiguous()) for piece in pieces], 1)
    return outputs if bias is None else outputs.add_(bias.to(rows))


class _Linear(torch.autograd.Function):
    """`linear` inside autograd."""

    @staticmethod
    def forward(ctx: Any, rows: Tensor, weight: Tensor, bias: Tensor | None) -> Tensor:
        ctx.save_for_backward(rows if weight.requires_grad else None, weight)
        return linear(rows, weight, bias)

    @staticmethod
    def backward(ctx: Any, gradient: Tensor) -> tuple[Tensor | None, ...]:
        rows, weight = ctx.saved_tensors
        for_rows, for_weight, for_bias = ctx.needs_input_grad
        return (
            linear(gradient, weight.T) if for_rows else None,
            linear(gradient.T, rows.T) if for_weight else None,
            gradient.sum(0) if for_bias else None,
        )


class Projection(nn.Module):
    weight: Tensor
    bias: Tensor | None = None
    down: Tensor | None = None
    up: Tensor
    _narrow: tuple[Tensor, Tensor, Tensor | None] | None = None
    _wide: wide.Frozen | None = None
    _mapped_as: torch.dtype | None = None

    def __init__(self, transposed: bool, widen: bool) -> None:
        """`transposed`: the weight is [inputs, outputs], as in GPT-2. `widen`: return fp32."""
        super().__init__()
        self._transposed, self._widen = transposed, widen

    def use_narrow_kernel(self) -> None:
        """For a frozen weight, which the kernel wants both ways round."""
        weight = self._matrix
        if narrow.whole_lanes(*weight.shape):
            self._narrow = weight.contiguous(), weight.T.contiguous(), self.bias

    def use_wide_kernel(self, lay_out: Callable[[Tensor], wide.Frozen]) -> None:
        """For a frozen weight, which it replaces with one in int16 or int8."""
        self._wide = lay_out(self._matrix)
        del self.weight

    def leave_mapped(self, dtype: torch.dtype) -> None:
        """For one forward pass: a whole copy of the file's weight would cost more than that."""
        self._mapped_as = dtype

    @property
    def _matrix(self) -> Tensor:
        return self.weight.T if self._transposed else self.weight

    def forward(self, inputs: Tensor) -> Tensor:
        if self._wide:
            pair = self._wide.no_pair() if self.down is None else (self.down, self.up)
            if isinstance(inputs, Activated):
                activation = inputs.activation.curve, inputs.factor
                return wide.project(inputs.inputs, *pair, self._wide, self.bias, *activation)
            return wide.project(inputs, *pair, self._wide, self.bias)
        if (
            self._narrow
            and self.down is not None
            and narrow.whole_lanes(inputs.shape[:-1].numel(), len(self.down))
            and torch.get_num_threads() == 1
        ):
            return narrow.project(inputs, self.down, self.up, self._narrow)
        rows, weight = inputs.flatten(0, -2).to(self._mapped_as or self.weight.dtype), self._matrix
        product = _Linear.apply if _suits_onednn(rows, weight) else nn.functional.linear
        if self._mapped_as:
            product = _linear_in_pieces
        outputs: Tensor = product(rows, weight, self.bias)
        if self.down is not None:
            outputs.addmm_(nn.functional.linear(rows, self.down), self.up.T)
        if self._widen:
            outputs = outputs.float()
        return outputs.view(*inputs.shape[:-1], -1)
