"""What Linux knows of a file, and Python's `stat` does not tell."""

import ctypes
import os
import struct
from pathlib import Path

AT_FDCWD, STATX_INO, STATX_BTIME, STATX_ATTR_MOUNT_ROOT = -100, 0x100, 0x800, 0x2000
WANTED = STATX_INO | STATX_BTIME
STATX = struct.Struct("=I4xQ16xQ40xqI164x")  # the fields that are filled, attributes, inode, birth

_libc = ctypes.CDLL(None)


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


def _statx(path: str) -> tuple[int, ...]:
    """Returns zeros if it fails."""
    found = ctypes.create_string_buffer(STATX.size)
    _libc.statx(AT_FDCWD, os.fsencode(path), 0, WANTED, found)
    return STATX.unpack(found.raw)
