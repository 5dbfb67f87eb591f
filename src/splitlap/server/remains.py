"""Frees the generations that are over. Each has its own weights, gradients and optimizer.

They are cycles, and the collector cannot see their size, so it might not come for hours.
"""

import asyncio
import gc
import weakref

from splitlap.learning.threads import trim_heap

FIRST_TRY_SECONDS = 1.0


class Remains:
    def __init__(self) -> None:
        self._members: list[weakref.ref[object]] = []

    def add(self, member: object) -> None:
        self._members.append(weakref.ref(member))
        self._try_in(FIRST_TRY_SECONDS, self._members[-1])

    def free(self) -> None:
        """Hands their memory back too, since the next one's tensors may take other holes."""
        if any(each() for each in self._members):
            gc.collect()
        before, self._members = self._members, [each for each in self._members if each()]
        if len(self._members) < len(before):
            trim_heap()

    def _try_in(self, seconds: float, member: weakref.ref[object]) -> None:
        """A step that is under way, or a connection that is closing, may still refer to it."""

        def attempt() -> None:
            self.free()
            if member():
                self._try_in(2 * seconds, member)

        asyncio.get_running_loop().call_later(seconds, attempt)
