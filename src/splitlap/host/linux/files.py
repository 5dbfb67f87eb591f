"""Private files, locks, syncs and what the file system knows of a file."""

import ctypes
import errno
import fcntl
import mmap
import os
import struct
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from tempfile import TemporaryFile
from typing import IO

IGNORES_CASE = False  # in names
OUTPUT_ENCODING: str | None = None  # of what a command prints, if not the locale's
# File systems that keep checksums report a bad one with the last two.
DISK_FAULTS = (errno.EIO, errno.EBADMSG, errno.EUCLEAN)

MFD_CLOEXEC = 1
AT_FDCWD, STATX_INO, STATX_BTIME, STATX_ATTR_MOUNT_ROOT = -100, 0x100, 0x800, 0x2000
WANTED = STATX_INO | STATX_BTIME
STATX = struct.Struct("=I4xQ16xQ40xqI164x")  # the fields that are filled, attributes, inode, birth

_libc = ctypes.CDLL(None, use_errno=True)


def open_private(path: Path | str, flags: int) -> int:
    """As `os.open`, and as an `opener`. A file that it makes is its owner's alone."""
    return os.open(path, flags, 0o600)


def make_private_folder(path: Path) -> None:
    path.mkdir(mode=0o700, exist_ok=True)


def scratch_file(folder: Path) -> IO[bytes]:
    """Opens a private file there, which goes when it is closed or its process is killed."""
    return TemporaryFile(dir=folder)


@contextmanager
def secret_file(text: str) -> Iterator[str]:
    """Yields a path at which a library can read it. It is in memory, since the disk may be full."""
    with open(memory_file("key"), "w") as file:
        file.write(text)
        file.flush()
        yield f"/proc/self/fd/{file.fileno()}"


def memory_file(name: str) -> int:
    """Returns a new one's descriptor. Some builds of Python lack `os.memfd_create`."""
    descriptor: int = _libc.memfd_create(name.encode(), MFD_CLOEXEC)
    if descriptor < 0:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
    return descriptor


@contextmanager
def locked(folder: Path, wait: bool = True) -> Iterator[None]:
    """Waits for any other process that holds this folder, or else raises `BlockingIOError`."""
    descriptor = os.open(folder, os.O_RDONLY)
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX if wait else fcntl.LOCK_EX | fcntl.LOCK_NB)
        yield
    finally:
        os.close(descriptor)


def sync(path: Path) -> None:
    """Makes a file's bytes durable, or the new names in a folder."""
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


def write_uncached(descriptor: int, data: bytes) -> int:
    """Writes whole pages past the kernel's cache, and returns how many bytes the disk took so.

    New pages for the cache cost a virtual machine several times what its disk does.
    """
    flags = fcntl.fcntl(descriptor, fcntl.F_GETFL)
    try:
        fcntl.fcntl(descriptor, fcntl.F_SETFL, flags | os.O_DIRECT)
        return os.write(descriptor, memoryview(data)[: len(data) - len(data) % mmap.PAGESIZE])
    except OSError as error:
        if error.errno != errno.EINVAL:  # from a file system that cannot
            raise
        return 0
    finally:
        fcntl.fcntl(descriptor, fcntl.F_SETFL, flags)


def replace(source: Path, target: Path) -> None:
    """Renames in one step, although somebody may be reading either file."""
    os.replace(source, target)


def read_at(file: IO[bytes], size: int, offset: int) -> bytes:
    """Reads what has been flushed, and leaves the file's position as it is."""
    return os.pread(file.fileno(), size, offset)


def contents(file: IO[bytes]) -> mmap.mmap:
    """Returns its bytes, which stay although the file is then renamed, replaced or removed."""
    return mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ)


def forget_pages(content: mmap.mmap) -> None:
    """Stops what has been read of `contents` from counting as this process's memory."""
    content.madvise(mmap.MADV_DONTNEED)


def stat(path: os.PathLike[str], follow_symlinks: bool = True) -> os.stat_result:
    """Its `st_ctime` is when the file was last written or moved."""
    return os.stat(path, follow_symlinks=follow_symlinks)


def birth(path: str) -> tuple[int, ...] | None:
    """Returns its inode and the time when that was made, if its file system keeps them.

    The number alone names no file, since a new one often gets that of the last to be removed.
    """
    filled, _, *own = _statx(path)
    return tuple(own) if filled & WANTED == WANTED else None


def is_mount(path: Path) -> bool:
    """Follows links, and also knows a bind mount within one file system."""
    real = os.path.realpath(path)
    return os.path.ismount(real) or bool(_statx(real)[1] & STATX_ATTR_MOUNT_ROOT)


def link_file(link: Path, file: Path) -> None:
    """Gives a file a second name, in place of whatever had that."""
    if link.resolve() != file.resolve():
        link.parent.mkdir(parents=True, exist_ok=True)
        link.unlink(missing_ok=True)
        link.symlink_to(file.resolve())


def is_link(path: Path | str) -> bool:
    return os.path.islink(path)


def link_target(link: Path) -> Path:
    return link.readlink()


def _statx(path: str) -> tuple[int, ...]:
    """Returns zeros if it fails."""
    found = ctypes.create_string_buffer(STATX.size)
    _libc.statx(AT_FDCWD, os.fsencode(path), 0, WANTED, found)
    return STATX.unpack(found.raw)
