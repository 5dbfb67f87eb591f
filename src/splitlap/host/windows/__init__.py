"""64-bit Windows 10 and later. Each name does what `host/linux` says."""

import ctypes
import sys

assert sys.platform == "win32"

PEB_FLAGS_AT, LONG_PATHS = 3, 0x80


def _allow_long_paths() -> None:
    """Else a path of over 260 characters is not found, and may be that of an ignore file.

    Windows sets this flag for a process only if an administrator has changed the registry. Go's
    runtime sets it in the same way for every Go program.
    """
    own_block = ctypes.WinDLL("ntdll").RtlGetCurrentPeb
    own_block.restype = ctypes.POINTER(ctypes.c_ubyte)
    own_block()[PEB_FLAGS_AT] |= LONG_PATHS


_allow_long_paths()
