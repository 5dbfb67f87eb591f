"""Keeps the training and the search for names, each of which has all of `--cores`, within that."""

import threading
import time
from functools import cache

SLACK_SECONDS = 0.1  # of rest that may be saved up
LONGEST_REST_SECONDS = 5.0


class Pace:
    def __init__(self, cores: int) -> None:
        self._cores, self._lock = cores, threading.Lock()
        self._ahead, self._owed = self._measure(), 0.0

    def rest(self) -> None:
        """Sleeps for as long as the whole process has computed beyond its cores."""
        with self._lock:
            before, self._ahead = self._ahead, self._measure()
            owed = max(-SLACK_SECONDS, self._owed + self._ahead - before)
            owed = self._owed = min(owed, LONGEST_REST_SECONDS)
        if owed > 0:
            time.sleep(owed)

    def _measure(self) -> float:
        return time.process_time() / self._cores - time.monotonic()


pace = cache(Pace)  # one for all threads
