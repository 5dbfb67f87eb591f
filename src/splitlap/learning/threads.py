"""Threads that each have their own number of cores for torch, and the memory that they reuse."""

import asyncio
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from typing import TypeVar

import psutil
import torch

from splitlap import host
from splitlap.host import keep_freed_memory as keep_freed_memory
from splitlap.host import share_one_heap as share_one_heap
from splitlap.host import trim_heap as trim_heap
from splitlap.learning.contention import watcher

NEGLIGIBLE, NEGLIGIBLE_AT_A_SERVER = 0.25, 0.5  # of a core. A server's network alone takes 0.3
SHARE_SECONDS = 1.0
TRIM_SECONDS = 60.0

T = TypeVar("T")


def use_cores(cores: int) -> None:
    """Sets the calling thread's share."""
    torch.get_num_threads()  # else torch's lazy set-up would later undo the next line
    torch.set_num_threads(cores)
    if cores > 1:
        watcher()


@contextmanager
def on_one_core() -> Iterator[None]:
    """For thousands of small operations, at each of which a team would wait for its slowest."""
    before = torch.get_num_threads()
    use_cores(1)
    try:
        yield
    finally:
        use_cores(before)


def executor(name: str, cores: int, threads: int = 1) -> ThreadPoolExecutor:
    def begin() -> None:
        host.name_thread(name)
        use_cores(cores)

    return ThreadPoolExecutor(threads, name, initializer=begin)


async def on_cores(cores: int, work: Callable[..., T], *arguments: object) -> T:
    """Is `asyncio.to_thread`, with that many cores."""
    thread = executor("start", cores)
    try:
        return await asyncio.wrap_future(thread.submit(work, *arguments))
    finally:
        thread.shutdown(wait=False)


class HeapTrimmer:
    """Hands the heap's free pages back now and then, at the price of faulting the usual ones in.

    Else a rare order of tensors, which found no hole to fit, would raise the memory for good.
    """

    def __init__(self) -> None:
        self._trimmed_at = time.monotonic()

    def after_pass(self) -> None:
        if (now := time.monotonic()) - self._trimmed_at >= TRIM_SECONDS:
            self._trimmed_at = now
            trim_heap()


class SpareCores:
    """Threads wait for each other at every operation, so one without a core stalls them all."""

    def __init__(self, most: int, negligible: float = NEGLIGIBLE) -> None:
        self._most, self._negligible, self._cores = most, negligible, host.cores()
        self._last = self._read()

    def count(self) -> int:
        """Those that other programs have left alone since the last call."""
        (then, before), (now, after) = self._last, self._read()
        self._last = (now, after)
        return max(1, min(self._most, int((after - before) / (now - then) + self._negligible)))

    def _read(self) -> tuple[float, float]:
        """The time, and the seconds for which the cores have run no other program."""
        times = psutil.cpu_times(percpu=True)
        if len(times) > len(self._cores):  # else all are ours, but a container renumbers them
            times = [each for core, each in enumerate(times) if core in self._cores]
        idle = sum(map(host.spare_seconds, times))
        return time.perf_counter(), idle + time.process_time()


class FairShare:
    """How many threads a server runs, which unlike an office does not give way to other programs.

    Beside a few of them it is fastest on the cores that they leave. Beside many it keeps all its
    threads, since the kernel shares the cores out by threads.
    """

    def __init__(self, most: int) -> None:
        self._most = self._count = most
        self._spare, self._counted_at = SpareCores(most, NEGLIGIBLE_AT_A_SERVER), time.monotonic()

    def count(self) -> int:
        if self._most > 1 and time.monotonic() - self._counted_at >= SHARE_SECONDS:
            spare, self._counted_at = self._spare.count(), time.monotonic()
            if spare > self._count or watcher().is_contended:
                self._count = spare if 2 * spare > self._most else self._most
        return self._count
