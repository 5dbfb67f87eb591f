"""How a block's trainable tensors lie in the one flat vector that travels and is optimised."""

import re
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
            if is_a(name):
                bound = view.shape[1] ** -0.5
                view.uniform_(-bound, bound, generator=generator)
        return flat


def is_a(name: str) -> bool:
    return name.endswith("lora_A.weight")


def widest_input(layout: Layout) -> int:
    """Returns the most inputs of any A: the MLP's neurons, unless the job leaves them out."""
    shapes = zip(layout.names, layout.shapes, strict=True)
    return max((shape[1] for name, shape in shapes if is_a(name)), default=0)


def first_layers_a(layout: Layout) -> list[str]:
    """Names the matrices that never learn: their gradient is a sum of embedding rows."""
    return [name for name in layout.names if is_a(name) and re.search(r"(^|\.)0\.", name)]


class Learnt:
    """The part of the client block that learns, which is all that travels.

    Under LoRA that is B, and with `model.learns_a` A too. See `rare_steps.py`.
    """

    def __init__(self, layout: Layout, job: Job, with_a: bool = True) -> None:
        self._whole = layout
        is_lora, with_a = job.model.adapter == "lora", with_a and bool(job.model.learns_a)
        shapes = zip(layout.names, layout.shapes, strict=True)
        kept = {name: shape for name, shape in shapes if with_a or not (is_lora and is_a(name))}
        self.layout = Layout(tuple(kept), tuple(kept.values()))
        self._blank = first_layers_a(self.layout)  # and not left out, so that layers are alike
        # Evening costs gain, so a long job evens only the MLP's neurons, and merges more text.
        evens = is_lora and job.train.optimizer != "sgd"
        fewest = widest_input(layout) if job.model.learns_a else 0
        self._evened = [x for x, shape in kept.items() if evens and shape[is_a(x)] >= fewest]

    def take(self, flat: Tensor) -> Tensor:
        views = self._whole.views(flat)
        return torch.cat([views[name].flatten() for name in self.layout.names])

    def evened(self, gradient: Tensor) -> Tensor:
        """Returns what one micro-batch gives to a merge: `take`, with each neuron equally long.

        A rare token moves a few neurons far, and their rows of the merge would then point at it.
        """
        part = self.take(gradient)
        views = self.layout.views(part)
        for name in self._blank:
            views[name].zero_()
        for name in self._evened:
            lengths = views[name].square().sum(0 if is_a(name) else 1, keepdim=True).sqrt_()
            views[name].div_(lengths.clamp_min(1e-20)).mul_(lengths.norm() / lengths.numel() ** 0.5)
        return part

    def put(self, flat: Tensor, part: Tensor) -> Tensor:
        """A new block: `flat`, with `part` in the place of what learns."""
        views = self._whole.views(flat) | self.layout.views(part)
        return torch.cat([view.flatten() for view in views.values()])
