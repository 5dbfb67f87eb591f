"""Virtual time, and processes that can be paused or killed."""

from collections.abc import Callable
from heapq import heappop, heappush
from itertools import count
from math import inf
from typing import Any

TICK_SECONDS = 0.25


class Clock:
    def __init__(self) -> None:
        self.now = 0.0
        self._queue: list[tuple[float, float, int, Process, Callable[..., Any], Any]] = []
        self._order = count()

    def schedule(
        self, at: float, process: "Process", action: Callable[..., Any], arguments: tuple[Any, ...]
    ) -> None:
        heappush(self._queue, (at, at, next(self._order), process, action, arguments))

    def step(self) -> None:
        self.now, due, order, process, action, arguments = heappop(self._queue)
        if process.paused_until > self.now:
            heappush(self._queue, (process.paused_until, due, order, process, action, arguments))
        elif process.alive:
            action(*arguments)


class Process:
    def __init__(self, clock: Clock) -> None:
        self.clock = clock
        self.alive = True
        self.paused_until = 0.0

    def at(self, time: float, action: Callable[..., Any], *arguments: Any) -> None:
        self.clock.schedule(time, self, action, arguments)

    def after(self, seconds: float, action: Callable[..., Any], *arguments: Any) -> None:
        self.clock.schedule(self.clock.now + seconds, self, action, arguments)

    def pause(self, seconds: float) -> None:
        self.paused_until = max(self.paused_until, self.clock.now + seconds)


class Poller:
    """Polls a core once for all the events of one turn of the loop, and on a timer."""

    def __init__(self, process: Process, turn: float, poll: Callable[[], float | None]) -> None:
        self._process, self._turn, self._poll = process, turn, poll
        self._rings_at = inf
        self.soon()

    def soon(self) -> None:
        self._ring_by(self._process.clock.now + self._turn)

    def now(self) -> None:
        self._ring_by(self._poll() or self._process.clock.now + TICK_SECONDS)

    def _ring_by(self, time: float) -> None:
        if time < self._rings_at:
            self._rings_at = time
            self._process.at(time, self._ring, time)

    def _ring(self, time: float) -> None:
        if time == self._rings_at:
            self._rings_at = inf
            self.now()
