"""The model that the job started from, against which offices measure their feedback.

A server loads it only once an office with feedback comes, or a loan of one's pass.
"""

import asyncio
from collections.abc import Awaitable, Callable

from torch import Tensor

from splitlap.server.tasks import Done, Item, Task

Run = Callable[[Task, Tensor], Awaitable[Done]]


class Reference:
    block = b""  # the offices' part of it, once it is loaded
    _weights: Tensor | None = None

    def __init__(self, fetch: Callable[[], Awaitable[tuple[bytes, Tensor] | None]]) -> None:
        """`fetch` gives that block and the weights for a pass, unless they are not to be had."""
        self._fetch, self._fetching = fetch, asyncio.Lock()

    @property
    def nbytes(self) -> int:
        return len(self.block) + (0 if self._weights is None else self._weights.nbytes)

    async def load(self) -> bool:
        async with self._fetching:
            if self._weights is None and (found := await self._fetch()):
                self.block, self._weights = found
        return self._weights is not None

    async def run(self, run: Run, task: Task) -> Done:
        """Runs the task on it. With no such model that has no outcomes."""
        await self.load()
        return Done([]) if self._weights is None else await run(task, self._weights)

    async def beside(self, run: Run, task: Task, weights: Tensor) -> Done:
        """Runs the task, and then its items' references. With no such model it has no outcomes."""
        if not await self.load():
            return Done([])
        done, rated = await run(task, weights), [x for x in task.items if x.reference]
        items = [Item(each.reference, cut=each.cut, cost=each.cost) for each in rated]
        found = iter((await self.run(run, Task("held out", items))).outcomes)
        for item, outcome in zip(task.items, done.outcomes, strict=True):
            if item.reference:
                outcome.reference = next(found).payload
        return done
