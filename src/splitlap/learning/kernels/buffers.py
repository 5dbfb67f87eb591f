"""Reuses the buffers of the kernels' large tensors, which are most of a graph.

On the heap they leave holes that no later tensor fits, so memory grows in rare steps. Here a free
buffer waits for the next tensor of about its size. See journal/memory.md.
"""

import math
import mmap
import threading
import weakref
from collections import deque

import numpy as np
import torch
from torch import Tensor

from splitlap import host

LEAST_BYTES = 2**18
SIZE_BITS = 4  # that a buffer's size keeps, so that trips of like lengths share buffers
SLACK = 1.25  # all the buffers, over the most that were ever in use
TYPES = {torch.float32: "f4", torch.float16: "f2", torch.int16: "i2", torch.int8: "i1"}
TYPES |= {torch.uint8: "u1"}


class Buffers:
    """For any thread."""

    def __init__(self) -> None:
        self.mapped = self.in_use = self.peak = 0
        self._free: dict[int, list[mmap.mmap]] = {}  # by size, the longest unused first
        self._returned: deque[mmap.mmap] = deque()  # by finalizers, which can take no lock
        self._lock = threading.Lock()

    def empty(self, *shape: int, dtype: torch.dtype = torch.float32) -> Tensor:
        size = math.prod(shape) * dtype.itemsize
        if size < LEAST_BYTES or dtype not in TYPES:
            return torch.empty(shape, dtype=dtype)
        with self._lock:
            buffer = self._take(size + -size % 2 ** (size.bit_length() - SIZE_BITS))
        array = np.ndarray(shape, TYPES[dtype], buffer)
        weakref.finalize(array, self._returned.append, buffer)
        return torch.from_numpy(array)

    def _take(self, size: int) -> mmap.mmap:
        while self._returned:
            self.in_use -= len(returned := self._returned.popleft())
            self._free.setdefault(len(returned), []).append(returned)
        self._free[size] = free = self._free.pop(size, [])
        if not free:
            free.append(mapped(size))
            self.mapped += size
        self.in_use += size
        self.peak, buffer = max(self.peak, self.in_use), free.pop()
        for others in self._free.values():
            while others and self.mapped > SLACK * self.peak:
                self.mapped -= len(others.pop())
        return buffer


def mapped(size: int) -> mmap.mmap:
    try:
        return host.mapped(size)
    except OSError as error:
        raise MemoryError from error


empty = Buffers().empty


def empty_beside(other: Tensor, size: int) -> Tensor:
    """Returns a flat one of that tensor's type, on its device."""
    return empty(size, dtype=other.dtype) if other.is_cpu else other.new_empty(size)
