"""Windows' allocator has none of glibc's settings."""

import ctypes
import mmap
import platform
import sys
import uuid
from typing import Any

import psutil

assert sys.platform == "win32"

HAS_GNU_RUNTIME = False
COMPILES_KERNELS = False

ES_CONTINUOUS, ES_SYSTEM_REQUIRED = 0x8000_0000, 0x1


def cores() -> set[int]:
    return set(psutil.Process().cpu_affinity())


def spare_seconds(times: Any) -> float:
    return float(times.idle)


def identity() -> bytes:
    return f"{uuid.getnode()} {platform.node()}".encode()


def mapped(size: int) -> mmap.mmap:
    return mmap.mmap(-1, size)


def keep_freed_memory() -> None:
    pass


def trim_heap() -> None:
    pass


def share_one_heap() -> None:
    pass


def stay_awake(is_wanted: bool) -> None:
    """The screen still turns off and locks."""
    flags = ES_SYSTEM_REQUIRED if is_wanted else 0
    ctypes.WinDLL("kernel32").SetThreadExecutionState(ctypes.c_uint(ES_CONTINUOUS | flags))
