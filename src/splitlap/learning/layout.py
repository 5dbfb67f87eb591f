"""How a block's trainable tensors lie in the one flat vector that travels and is optimised."""

from collections.abc import Mapping
from math import prod
from typing import Self

import msgspec
from torch import Tensor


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
