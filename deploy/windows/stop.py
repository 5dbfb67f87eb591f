"""Ends the programs that run from the given folder, so that it can be replaced or removed.

An office may be killed at any moment, and carries on from what was saved.
"""

import os
import sys
from contextlib import closing, suppress
from pathlib import Path

import pywintypes
import win32api
import win32con
import win32event
import win32process

ATTEMPTS, WAIT_MS = 10, 5000  # a program may start another as it is ended
RIGHTS = win32con.PROCESS_QUERY_INFORMATION | win32con.PROCESS_VM_READ
RIGHTS |= win32con.PROCESS_TERMINATE | win32con.SYNCHRONIZE


def end_any(folder: Path) -> bool:
    found = False
    for pid in set(win32process.EnumProcesses()) - {os.getpid()}:
        with suppress(pywintypes.error), closing(win32api.OpenProcess(RIGHTS, False, pid)) as each:
            if folder in Path(win32process.GetModuleFileNameEx(each, 0)).parents:
                found = True
                win32api.TerminateProcess(each, 1)
                win32event.WaitForSingleObject(each, WAIT_MS)
    return found


sys.exit(all(end_any(Path(sys.argv[1])) for _ in range(ATTEMPTS)))
