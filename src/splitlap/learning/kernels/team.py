"""Calls team.c, which shares the other kernels' loops among threads. See journal/crew.md."""

import ctypes
import threading
from collections.abc import Iterator
from contextlib import contextmanager
from functools import cache
from typing import Any

import torch

from splitlap.learning.kernels.loader import compiled


def threaded(kernel: str, *variant: str) -> ctypes.CDLL | None:
    """Loads a kernel that needs `each`."""
    return compiled("team") and compiled(kernel, *variant)


def each() -> int:
    """Returns the address of team.h's `Each`, for a kernel that this thread is about to call."""
    torch.get_num_threads()  # which tells OpenMP, on a thread's first call
    return _address_of_each()


@cache
def _address_of_each() -> int:
    return ctypes.cast(_library().each, ctypes.c_void_p).value or 0


def run(kernel: Any, problem: ctypes.Structure) -> int:
    """Calls a layer's kernel. In a crew, the caller then waits for its turn at the interpreter."""
    if getattr(_helped, "cores", 0):
        return int(_library().between_turns(kernel, ctypes.byref(problem)))
    return int(kernel(ctypes.byref(problem)))


def _library() -> Any:
    return compiled("team")


class Crew:
    """Threads that help with the kernels of whichever passes are under way."""

    def __init__(self, cores: int) -> None:
        self._library = _library()
        self._library.new_crew.restype = ctypes.c_void_p
        self._own, self._cores = ctypes.c_void_p(self._library.new_crew(cores)), cores
        for number in range(cores - 1):
            given = self._own, number
            threading.Thread(None, self._library.help, "crew", given, daemon=True).start()

    @contextmanager
    def helping(self) -> Iterator[None]:
        self._library.join(self._own)
        _helped.cores = self._cores
        try:
            yield
        finally:
            _helped.cores = 0
            self._library.leave()


_helped = threading.local()


def most_threads() -> int:
    """That may work on one of this thread's loops."""
    return getattr(_helped, "cores", 0) or torch.get_num_threads()
