"""Keeps the checkpoints that a server holds within its budget of memory.

Every tensor file is put in a buffer from `Room`, whether it is cut, built, read or downloaded.
A buffer that does not fit is a mapped scratch file, whose pages the kernel may drop at any time.
Only if the disk is full or hangs too does it stay in memory, since a save must not depend on one
server's disk. That is the room's `excess`. See journal/checkpoints-in-memory.md.
"""

import errno
import io
import mmap
import os
import shutil
import tempfile
import threading
import weakref
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor, wait
from contextlib import suppress
from pathlib import Path
from typing import cast

SCRATCH_SECONDS = 2.0  # for the disk to make a file. The other servers wait meanwhile


class MappedBuffer(mmap.mmap):
    """Serves as an `io.BytesIO` of a fixed size."""

    def getvalue(self) -> bytes:
        return cast(bytes, memoryview(self)[: self.tell()])


Buffer = io.BytesIO | MappedBuffer
Allocate = Callable[[int], Buffer]


def on_heap(_size: int) -> Buffer:
    return io.BytesIO()


def is_mapped(data: bytes) -> bool:
    """Tells whether it is in a buffer from a `Room`."""
    return isinstance(memoryview(data).obj, MappedBuffer)


class Room:
    """Gives buffers to any thread. Their bytes are free again once nothing refers to them."""

    def __init__(self, folder: Path) -> None:
        self.limit = self.checkpoint_bytes = 0
        self.disk_to_spare = 0  # bytes that scratch files leave free, for the copies that are kept
        self._folder, self._taking = folder, threading.Lock()
        self._sizes: list[int] = []
        self._disk = ThreadPoolExecutor(1, "disk")
        self._hung: set[Future[MappedBuffer]] = set()

    @property
    def held(self) -> int:
        return sum(self._sizes)

    @property
    def excess(self) -> int:
        return max(0, self.held - self.limit)

    def allocate(self, size: int) -> MappedBuffer:
        """Returns a buffer of that size. It may wait `SCRATCH_SECONDS` for the disk."""
        size = max(1, size)
        with self._taking:
            if self.held + size <= self.limit:
                return self._in_memory(size)
        if not self._hung:
            making = self._disk.submit(self._on_disk, size)
            if wait([making], SCRATCH_SECONDS).not_done:
                self._hung.add(making)
                making.add_done_callback(self._hung.remove)
            # If the error were raised here, its traceback would keep all the callers' buffers.
            elif not isinstance(making.exception(), OSError):
                return making.result()
        return self._in_memory(size)

    def _in_memory(self, size: int) -> MappedBuffer:
        buffer = MappedBuffer(-1, size, mmap.MAP_PRIVATE)
        with suppress(OSError):  # it is written whole, and most of that time was page faults
            buffer.madvise(mmap.MADV_HUGEPAGE)
        self._sizes.append(size)
        weakref.finalize(buffer, self._sizes.remove, size)
        return buffer

    def _on_disk(self, size: int) -> MappedBuffer:
        if shutil.disk_usage(self._folder).free < size + self.disk_to_spare:
            raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
        with tempfile.TemporaryFile(dir=self._folder) as file:
            os.posix_fallocate(file.fileno(), 0, size)  # or a full disk would be a SIGBUS
            return MappedBuffer(file.fileno(), size)
