"""A linear layer with an optional LoRA pair, computing what peft's does with less Python."""

from torch import Tensor, nn


class Projection(nn.Module):
    weight: Tensor
    bias: Tensor | None = None
    down: Tensor | None = None
    up: Tensor

    def __init__(self, transposed: bool) -> None:
        """`transposed`: the weight is stored [inputs, outputs], as in GPT-2."""
        super().__init__()
        self._transposed = transposed

    def forward(self, inputs: Tensor) -> Tensor:
        rows = inputs.flatten(0, -2).to(self.weight.dtype)
        weight = self.weight.T if self._transposed else self.weight
        outputs = nn.functional.linear(rows, weight, self.bias)
        if self.down is not None:
            outputs.addmm_(nn.functional.linear(rows, self.down), self.up.T)
        return outputs.view(*inputs.shape[:-1], -1)
