"""Drives a pure core from the event loop, and gathers the failures of the work that it starts."""

import asyncio
import threading
import time
from collections.abc import Callable, Coroutine, Iterator
from contextlib import contextmanager
from typing import Any, TypeVar

TICK_SECONDS = 0.05
T = TypeVar("T")


class Poller:
    def __init__(self, poll: Callable[[float], float | None]) -> None:
        """Starts calling `poll`, which takes the time and may return when it next wants to run."""
        self._poll = poll
        self._loop = asyncio.get_running_loop()
        self._failure: asyncio.Future[BaseException] = self._loop.create_future()
        self._watched: set[asyncio.Future[Any]] = set()
        self._due = self._stopped = False
        self._timer = self._loop.call_later(TICK_SECONDS, self._ring)
        self._rings_at = time.monotonic() + TICK_SECONDS

    def soon(self) -> None:
        """Polls once for all the events of this turn of the loop."""
        if not self._due:
            self._due = True
            self._loop.call_soon(self._if_due)

    def now(self) -> None:
        self._due = False
        if self._stopped:
            return
        now = time.monotonic()
        try:
            wake_at = self._poll(now) or now + TICK_SECONDS
        except Exception as error:
            self.fail(error)
            return
        if wake_at < self._rings_at:
            self._timer.cancel()
            self._timer, self._rings_at = self._loop.call_later(wake_at - now, self._ring), wake_at

    def spawn(self, work: Coroutine[Any, Any, None]) -> None:
        self.watch(self._loop.create_task(work), None)

    def watch(
        self, future: asyncio.Future[T], then: Callable[[T], None] | None
    ) -> asyncio.Future[T]:
        def finished(_: object) -> None:
            self._watched.discard(future)
            try:
                if not future.cancelled():
                    result = future.result()
                    if then is not None and not self._stopped:
                        then(result)
            except Exception as error:
                self.fail(error)

        self._watched.add(future)
        future.add_done_callback(finished)
        return future

    @contextmanager
    def held(self, most_seconds: float) -> Iterator[None]:
        """Keeps the loop still while another thread does this, or for that long.

        Beside a busy loop, each call to torch waits many times as long for the GIL as it runs.
        """
        done = threading.Event()
        self._loop.call_soon_threadsafe(done.wait, most_seconds)
        try:
            yield
        finally:
            done.set()

    async def failure(self) -> None:
        """Raises the first error of `poll`, or of anything spawned or watched."""
        raise await asyncio.shield(self._failure)

    def fail(self, error: BaseException) -> None:
        if not self._failure.done():
            self._failure.set_result(error)
        self.stop()

    def stop(self) -> None:
        self._stopped = True
        self._timer.cancel()
        for future in self._watched:
            future.cancel()

    def _if_due(self) -> None:
        if self._due:
            self.now()

    def _ring(self) -> None:
        self._rings_at = float("inf")
        self.now()


async def first_of(*work: Coroutine[Any, Any, Any]) -> None:
    """Runs them together until one returns or raises, and cancels the rest."""
    tasks = [asyncio.create_task(each) for each in work]
    try:
        done, _ = await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
    finally:
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)
    next(task for task in tasks if task in done).result()
