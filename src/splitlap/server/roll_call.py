"""Keeps the tier together while its servers run passes in the middle of a step.

An exchange gives up on a silent server, but passes take any time, and each server has its own
number of them. So one that is still at work says so, and all go on once none is. A pass that hangs
is left to `Lanes.watch_for_hangs`.
"""

import time
from collections.abc import Callable
from concurrent.futures import Future, wait

from splitlap.server.worker import Done

CALL_SECONDS = 1.0


class RollCall:
    """All servers must use it together, from the thread that steps the server block."""

    def __init__(self, sum_over_tier: Callable[[list[float]], list[float]]) -> None:
        self._sum_over_tier, self._called_at = sum_over_tier, time.monotonic()

    def result(self, running: Future[Done]) -> Done:
        while True:
            if (left := self._called_at + CALL_SECONDS - time.monotonic()) <= 0:
                self._is_any_busy(is_busy=True)
            elif wait([running], left).done:
                return running.result()

    def wait_for_all(self) -> None:
        while self._is_any_busy(is_busy=False):
            pass

    def _is_any_busy(self, is_busy: bool) -> bool:
        (busy,) = self._sum_over_tier([float(is_busy)])
        self._called_at = time.monotonic()
        return bool(busy)
