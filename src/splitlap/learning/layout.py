"""How a block's trainable tensors lie in the one flat vector that travels and is optimised."""

from collections.abc import Mapping
from itertools import accumulate, pairwise
from math import inf, prod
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

    def spans(self, parts: int = 1) -> dict[str, slice]:
        """Where each tensor lies, for the first of that many equal parts."""
        edges = pairwise(accumulate(map(prod, self.shapes), initial=0))
        names = self.names[: len(self.names) // parts]
        return {name: slice(*ends) for name, ends in zip(names, edges, strict=False)}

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
    return [name for name in layout.names if is_a(name) and _layer_of(name) == 0]


def frozen_names(layout: Layout, job: Job) -> set[str]:
    """Names the client block's tensors that are in a frozen layer."""
    return {name for name in layout.names if _layer_of(name) < job.model.frozen_layers}


def _layer_of(name: str) -> float:
    return next((int(part) for part in name.split(".") if part.isdigit()), inf)


class Learnt:
    """The part of the client block that learns, which is all that travels.

    Under LoRA that is B, and with `model.learns_a` A too. See `rare_steps.py`. A frozen layer has
    no part in it.
    """

    def __init__(self, layout: Layout, job: Job, with_a: bool = True) -> None:
        self._whole, frozen = layout, len(frozen_names(layout, job))
        layout = Layout(layout.names[frozen:], layout.shapes[frozen:])
        self._unfrozen = slice(-layout.size, None)
        is_lora, with_a = job.model.adapter == "lora", with_a and bool(job.model.learns_a)
        shapes = zip(layout.names, layout.shapes, strict=True)
        kept = {name: shape for name, shape in shapes if with_a or not (is_lora and is_a(name))}
        self.layout = Layout(tuple(kept), tuple(kept.values()))
        # Evening costs gain, so a long job evens only the MLP's neurons, and merges more text.
        evens = is_lora and job.train.optimizer != "sgd"
        fewest = widest_input(layout) if job.model.learns_a else 0
        evened = {x for x, shape in kept.items() if evens and shape[is_a(x)] >= fewest}
        # Like layers go through each call together, since each call queues for the interpreter.
        kinds = [(layout.shapes[at], is_a(x)) for at, x in enumerate(layout.names)]
        cut = job.model.learning_layers
        rows = cut if kinds == kinds[: len(kinds) // cut] * cut else 1
        self._row_sizes = layout.size // rows, self.layout.size // rows
        self._size = self.layout.size
        self._taken = [at for name, at in layout.spans(rows).items() if name in kept]
        spans = self.layout.spans(rows).items()
        self._evened = [(at, kept[x], 1 if is_a(x) else 2) for x, at in spans if x in evened]
        # These are zeroed and not left out, so that layers are alike.
        self._blank = [*map(self.layout.spans().__getitem__, first_layers_a(self.layout))]

    def take(self, flat: Tensor) -> Tensor:
        """Returns what learns of the block, or of its last layers."""
        rows = flat[self._unfrozen].reshape(-1, self._row_sizes[0])
        return torch.cat([rows[:, at] for at in self._taken], 1).flatten()

    def evened(self, gradient: Tensor) -> Tensor:
        """Returns what one micro-batch gives to a merge: `take`, with each neuron equally long.

        A rare token moves a few neurons far, and their rows of the merge would then point at it.
        """
        part = self.take(gradient)
        for at in self._blank if len(part) == self._size else ():
            part[at] = 0
        for at, shape, axis in self._evened:
            matrices = part.view(-1, self._row_sizes[1])[:, at].view(-1, *shape)
            squares = matrices.square().sum(axis, keepdim=True)
            usual = squares.mean((1, 2), keepdim=True).sqrt_()
            matrices.div_(squares.sqrt_().clamp_min_(1e-20)).mul_(usual)
        return part

    def even_in_place(self, gradient: Tensor) -> None:
        """Changes one micro-batch's gradient so that `take` returns it `evened`."""
        rows = gradient[self._unfrozen].view(-1, self._row_sizes[0])
        evened = self.evened(gradient).view(len(rows), -1)
        parts = evened.split([at.stop - at.start for at in self._taken], 1)
        for at, part in zip(self._taken, parts, strict=True):
            rows[:, at] = part

    def put(self, flat: Tensor, part: Tensor) -> Tensor:
        """A new block: `flat`, with `part` in the place of what learns."""
        views = self._whole.views(flat) | self.layout.views(part)
        return torch.cat([view.flatten() for view in views.values()])
