"""Adds up the seconds that a block's steps spend in each phase, for its events."""

import time
from collections.abc import Iterator
from contextlib import contextmanager


class Stopwatch:
    def __init__(self) -> None:
        self._seconds: dict[str, float] = {}
        self._at_last_lap: dict[str, float] = {}

    @contextmanager
    def timing(self, phase: str) -> Iterator[None]:
        began = time.monotonic()
        yield
        self._seconds[phase] = self._seconds.get(phase, 0) + time.monotonic() - began

    def fields(self, prefix: str) -> dict[str, float]:
        """Returns the totals so far. Any thread may call it."""
        totals = self._seconds.copy().items()
        return {f"{prefix}_{phase}_seconds": round(seconds, 2) for phase, seconds in totals}

    def lap(self) -> dict[str, float]:
        """Returns each phase's seconds since the last call."""
        before, self._at_last_lap = self._at_last_lap, self._seconds.copy()
        totals = self._at_last_lap.items()
        return {f"{phase}_seconds": round(now - before.get(phase, 0), 3) for phase, now in totals}
