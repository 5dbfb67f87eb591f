"""An immutable set of micro-batch numbers, small however many it holds."""

from bisect import bisect_right
from collections.abc import Callable, Iterable, Iterator
from itertools import pairwise
from typing import Annotated

from msgspec import Meta, Struct


class Ranges(Struct, frozen=True, array_like=True):
    """A set of whole numbers, kept as ranges.

    `edges` lists start, stop, start, stop, ... of half-open ranges, strictly rising.
    """

    edges: tuple[Annotated[int, Meta(le=2**56)], ...] = ()

    def __post_init__(self) -> None:
        if len(self.edges) % 2 or any(a >= b for a, b in pairwise((-1, *self.edges))):
            raise ValueError("range edges must come in rising, non-negative pairs")

    @classmethod
    def below(cls, stop: int) -> "Ranges":
        return cls((0, stop) if stop else ())

    @classmethod
    def of(cls, numbers: Iterable[int]) -> "Ranges":
        starts = set(numbers)
        return cls(tuple(sorted(starts ^ {number + 1 for number in starts})))

    def __contains__(self, number: int) -> bool:
        return bisect_right(self.edges, number) % 2 == 1

    def __len__(self) -> int:
        return sum(self.edges[1::2]) - sum(self.edges[::2])

    def __iter__(self) -> Iterator[int]:
        for start, stop in zip(self.edges[::2], self.edges[1::2], strict=True):
            yield from range(start, stop)

    def __or__(self, other: "Ranges") -> "Ranges":
        if not other.edges:
            return self
        return self._combine(other, lambda mine, theirs: mine or theirs)

    def __and__(self, other: "Ranges") -> "Ranges":
        if self.edges == other.edges:
            return self
        return self._combine(other, lambda mine, theirs: mine and theirs)

    def __sub__(self, other: "Ranges") -> "Ranges":
        if not other.edges:
            return self
        return self._combine(other, lambda mine, theirs: mine and not theirs)

    def plus(self, number: int) -> "Ranges":
        return self if number in self else self._toggled(number)

    def minus(self, number: int) -> "Ranges":
        return self._toggled(number) if number in self else self

    def _toggled(self, number: int) -> "Ranges":
        return Ranges(tuple(sorted(set(self.edges) ^ {number, number + 1})))

    def _combine(self, other: "Ranges", keep: Callable[[bool, bool], bool]) -> "Ranges":
        edges: list[int] = []
        for edge in sorted({*self.edges, *other.edges}):
            if keep(edge in self, edge in other) != bool(len(edges) % 2):
                edges.append(edge)
        return Ranges(tuple(edges))
