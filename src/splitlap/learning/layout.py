"""How a block's trainable tensors lie in the one flat vector that travels and is optimised."""

from collections.abc import Mapping
from math import prod
from typing import Self

import msgspec
import torch
from torch import Tensor

from splitlap.job import Job


class Layout(msgspec.Struct, frozen=True):
    names: tuple[str, ...]
    shapes: tuple[tuple[int, ...], ...]

    @classmethod
    def of(cls, tensors: Mapping[str, Tensor]) -> Self:
        return cls(tuple(tensors), tuple(tuple(tensor.shape) for tensor in tensors.values()))

    @property
    def size(self) -> int:
        return sum(map(prod, self.shapes))

    def views(self, flat: Tensor) -> dict[str, Tensor]:
        """The named tensors. They share memory with `flat`."""
        pieces = flat.split([prod(shape) for shape in self.shapes])
        return {
            name: piece.view(shape)
            for name, shape, piece in zip(self.names, self.shapes, pieces, strict=True)
        }

    def untrained_adapter(self, generator: torch.Generator) -> Tensor:
        """peft's default: Kaiming-uniform A, zero B."""
        flat = torch.zeros(self.size)
        for name, view in self.views(flat).items():
            if name.endswith("lora_A.weight"):
                bound = view.shape[1] ** -0.5
                view.uniform_(-bound, bound, generator=generator)
        return flat


class Learnt:
    """The part of the client block that learns, which is all that travels.

    Under LoRA that is B alone. A's gradient is a sum of the layer's inputs, from which any office
    could read another's words, and leaving it out also halves the traffic.
    """

    def __init__(self, layout: Layout, job: Job) -> None:
        self._whole = layout
        self._evens = job.model.adapter == "lora" and job.train.optimizer != "sgd"
        kept = {
            name: shape
            for name, shape in zip(layout.names, layout.shapes, strict=True)
            if job.model.adapter == "full" or ".lora_A." not in name
        }
        self.layout = Layout(tuple(kept), tuple(kept.values()))

    def take(self, flat: Tensor) -> Tensor:
        views = self._whole.views(flat)
        return torch.cat([views[name].flatten() for name in self.layout.names])

    def evened(self, gradient: Tensor) -> Tensor:
        """What one micro-batch gives to a merge: `take`, with each B's rows made equally long.

        A rare token moves a few neurons far, and their rows of the merge would then point at it.
        """
        part = self.take(gradient)
        for matrix in self.layout.views(part).values() if self._evens else ():
            lengths = matrix.norm(dim=1, keepdim=True)
            matrix.div_(lengths.clamp_min(1e-20)).mul_(lengths.norm() / len(matrix) ** 0.5)
        return part

    def put(self, flat: Tensor, part: Tensor) -> Tensor:
        """A new block: `flat`, with `part` in the place of what learns."""
        views = self._whole.views(flat) | self.layout.views(part)
        return torch.cat([view.flatten() for view in views.values()])
