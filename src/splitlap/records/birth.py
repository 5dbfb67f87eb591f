"""Tells a file that was written over from another that has taken its place.

Its inode's number does not, since a new file often gets that of the last one to be removed.
"""

import ctypes
import os
import struct

AT_FDCWD, STATX_INO, STATX_BTIME = -100, 0x100, 0x800
STATX = struct.Struct("=I28xQ40xqI164x")  # the fields that are filled, the inode, and its birth

_statx = ctypes.CDLL(None).statx  # Python's `stat` has no time of birth on Linux


def birth(path: str) -> tuple[int, ...] | None:
    """Returns its inode and the time when that was made, if its file system keeps them."""
    found, wanted = ctypes.create_string_buffer(STATX.size), STATX_INO | STATX_BTIME
    has_failed = _statx(AT_FDCWD, os.fsencode(path), 0, wanted, found)
    filled, *own = STATX.unpack(found.raw)
    return None if has_failed or filled & wanted != wanted else tuple(own)
