"""Stops OpenMP's threads from spinning while they have to share cores.

A thread that finishes its part of an operation spins for milliseconds until the others have. On
idle cores that is twice as fast as sleeping. On shared ones it spins on the very core that the
thread it waits for needs, so every operation lasts a time slice, and a node is 100 times slower.

libgomp reads its spin count only as it is loaded. But by its manual (GOMP_SPINCOUNT) it hardly
spins while it has more threads than cores. So a team that sleeps turns spinning off for the whole
process, and its end turns it on again. See journal/shared-cores.md.
"""

import ctypes
import os
import signal
import sys
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from functools import cache
from typing import NoReturn

from splitlap import host

LOOK_SECONDS = 0.2
MOST_QUEUED = 0.4  # threads, on average. One that shares its core with a busy program counts 0.5
SHORTEST_SLEEP, LONGEST_SLEEP = 0.2, 10.0  # seconds, before spinning is tried again
SLEEP_GROWTH = 4

_CORES = len(host.cores())  # at import, as libgomp counts them


class Watcher:
    """A thread that turns spinning off whenever this process's threads queue for cores."""

    def __init__(self) -> None:
        self.is_contended = False
        if host.HAS_GNU_RUNTIME:
            threading.Thread(target=self._watch, name="contention", daemon=True).start()

    def _watch(self) -> NoReturn:
        signal.pthread_sigmask(signal.SIG_BLOCK, signal.valid_signals())
        seconds = SHORTEST_SLEEP
        while True:
            # Threads that sleep queue little, so only spinning shows whether the cores are free.
            self.is_contended = queued_threads() > MOST_QUEUED and "torch._C" in sys.modules
            if self.is_contended:
                with no_spinning():
                    time.sleep(seconds)
            seconds *= SLEEP_GROWTH if self.is_contended else 1 / SLEEP_GROWTH
            seconds = min(max(seconds, SHORTEST_SLEEP), LONGEST_SLEEP)


@cache
def watcher() -> Watcher:
    """Returns this process's one watcher, which the first call starts."""
    return Watcher()


host.after_fork(watcher.cache_clear)


def watch_default_threads() -> None:
    """Starts the watcher for a program that may compute without `use_cores`."""
    if os.environ.get("OMP_NUM_THREADS") != "1":
        watcher()


@contextmanager
def no_spinning() -> Iterator[None]:
    """Gives OpenMP more threads than cores meanwhile. Import torch first, which brings libgomp."""
    openmp, started, over = ctypes.CDLL("libgomp.so.1"), threading.Event(), threading.Event()

    def lead_a_team() -> None:
        openmp.GOMP_parallel(_libc().getpid, None, _CORES + 1, 0)  # any harmless function will do
        started.set()
        over.wait()  # a team lasts as long as its leader

    threading.Thread(target=lead_a_team, name="sleeping team", daemon=True).start()
    started.wait()
    try:
        yield
    finally:
        over.set()


def queued_threads() -> float:
    """Measures how many of this process's threads are ready to run and have no core."""
    before, began = _queued_seconds(), time.monotonic()
    time.sleep(LOOK_SECONDS)
    queued = sum(x - before.get(thread, 0) for thread, x in _queued_seconds().items())
    return queued / (time.monotonic() - began)


@cache
def _libc() -> ctypes.PyDLL:
    return ctypes.PyDLL(None)  # whose calls keep the interpreter, so a pass is interrupted once


def _queued_seconds() -> dict[bytes, float]:
    found, libc, text = {}, _libc(), ctypes.create_string_buffer(64)
    with suppress(OSError):  # a moment without a free file descriptor must not end the watcher
        for thread in os.listdir(b"/proc/self/task"):
            if (file := libc.open(b"/proc/self/task/%s/schedstat" % thread, os.O_CLOEXEC)) >= 0:
                if libc.read(file, text, len(text)) > 0:
                    found[thread] = int(text.raw.split()[1]) / 1e9
                libc.close(file)
    return found
