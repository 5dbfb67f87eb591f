"""Cores and memory."""

import ctypes
import mmap
import os
from contextlib import suppress
from pathlib import Path
from typing import Any

HAS_GNU_RUNTIME = True  # glibc's allocator, and libgomp for torch's threads
COMPILES_KERNELS = True

BOOT_ID = Path("/proc/sys/kernel/random/boot_id")
M_TRIM_THRESHOLD, M_TOP_PAD, M_MMAP_THRESHOLD, M_ARENA_MAX = -1, -2, -3, -8  # glibc's malloc.h


def cores() -> set[int]:
    """Those that this process may run on."""
    return os.sched_getaffinity(0)


def spare_seconds(times: Any) -> float:
    """Of one core's `psutil.cpu_times`, those in which no program here has run."""
    return float(times.idle + times.iowait + times.steal)


def identity() -> bytes:
    """Is the same for two processes only if they share the cores."""
    return BOOT_ID.read_bytes() + os.fsencode(os.uname().nodename)


def mapped(size: int) -> mmap.mmap:
    """Returns memory that is outside the heap, in huge pages where the kernel has them."""
    memory = mmap.mmap(-1, size, mmap.MAP_PRIVATE)
    with suppress(OSError):
        memory.madvise(mmap.MADV_HUGEPAGE)
    return memory


def keep_freed_memory() -> None:
    """Else glibc hands a pass's memory back to the kernel, and the next pass faults it in again."""
    mallopt = ctypes.CDLL(None).mallopt
    mallopt(M_MMAP_THRESHOLD, 32 << 20)
    mallopt(M_TRIM_THRESHOLD, 2**31 - 1)  # the most that it takes
    mallopt(M_TOP_PAD, 64 << 20)  # a thread's whole heap, which is then never unmapped


def trim_heap() -> None:
    ctypes.CDLL(None).malloc_trim(0)


def share_one_heap() -> None:
    """Call it before any thread starts.

    Else each generation's new threads take other heaps, and every heap keeps its own peak.
    """
    ctypes.CDLL(None).mallopt(M_ARENA_MAX, 1)


def stay_awake(is_wanted: bool) -> None:
    """Keeps an idle box from sleeping, where that is its habit, while the calling thread lives."""
