"""Threads that each have their own number of cores for torch, and the memory that they reuse."""

import ctypes
from concurrent.futures import ThreadPoolExecutor

import torch

M_TRIM_THRESHOLD, M_TOP_PAD, M_MMAP_THRESHOLD, M_ARENA_MAX = -1, -2, -3, -8  # glibc's malloc.h


def use_cores(cores: int) -> None:
    """Sets the calling thread's share."""
    torch.get_num_threads()  # else torch's lazy set-up would later undo the next line
    torch.set_num_threads(cores)


def executor(name: str, cores: int, threads: int = 1) -> ThreadPoolExecutor:
    return ThreadPoolExecutor(threads, name, initializer=use_cores, initargs=(cores,))


def keep_freed_memory() -> None:
    """Else glibc hands a pass's memory back to the kernel, and the next pass faults it in again."""
    mallopt = ctypes.CDLL(None).mallopt
    mallopt(M_MMAP_THRESHOLD, 32 << 20)
    mallopt(M_TRIM_THRESHOLD, 2**31 - 1)  # the most that it takes
    mallopt(M_TOP_PAD, 64 << 20)  # a thread's whole heap, which is then never unmapped


def share_one_heap() -> None:
    """Call it before any thread starts.

    Else each generation's new threads take other heaps, and every heap keeps its own peak.
    """
    ctypes.CDLL(None).mallopt(M_ARENA_MAX, 1)
