"""A priority queue whose items can be moved and removed."""

from heapq import heappop, heappush
from itertools import count
from typing import Generic, TypeVar

T = TypeVar("T")


class Line(Generic[T]):
    """The highest priority comes first, and of equals the lowest `rank`."""

    def __init__(self) -> None:
        self._entries: dict[T, tuple[float, int, int, T]] = {}
        self._heap: list[tuple[float, int, int, T]] = []  # with outdated entries too
        self._serials = count()

    def __len__(self) -> int:
        return len(self._entries)

    def put(self, item: T, priority: float, rank: int) -> None:
        if len(self._heap) > 2 * len(self._entries) + 16:
            self._heap = sorted(self._entries.values())
        entry = self._entries[item] = -priority, rank, next(self._serials), item
        heappush(self._heap, entry)

    def discard(self, item: T) -> None:
        self._entries.pop(item, None)

    def highest(self) -> float:
        while self._entries.get(self._heap[0][3]) is not self._heap[0]:
            heappop(self._heap)
        return -self._heap[0][0]

    def pop(self) -> T:
        self.highest()
        return self._entries.pop(heappop(self._heap)[3])[3]
