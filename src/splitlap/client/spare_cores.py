"""How many cores an office may compute on just now."""

import os
import time

import psutil

NEGLIGIBLE = 0.25  # of a core


class SpareCores:
    """Threads wait for each other at every operation, so one without a core stalls them all."""

    def __init__(self, most: int) -> None:
        self._most, self._cores = most, os.sched_getaffinity(0)
        self._last = self._read()

    def count(self) -> int:
        """Those that other programs have left alone since the last call."""
        (then, before), (now, after) = self._last, self._read()
        self._last = (now, after)
        return max(1, min(self._most, int((after - before) / (now - then) + NEGLIGIBLE)))

    def _read(self) -> tuple[float, float]:
        """The time, and the seconds for which the cores have been idle or ours."""
        times = psutil.cpu_times(percpu=True)
        if len(times) > len(self._cores):  # else all are ours, but a container renumbers them
            times = [each for core, each in enumerate(times) if core in self._cores]
        idle = sum(each.idle + each.iowait for each in times)
        return time.monotonic(), idle + time.process_time()
