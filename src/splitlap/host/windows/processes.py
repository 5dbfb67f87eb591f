"""Job objects give a process its limits, and end it when the last handle to the job closes."""

import os
import shutil
import signal
import subprocess
import sys
from collections.abc import Callable, Iterator, Mapping
from contextlib import closing, contextmanager
from functools import cache
from tempfile import mkdtemp
from typing import Any, Literal, NamedTuple

import pywintypes
import win32api
import win32con
import win32job
import win32process

assert sys.platform == "win32"

STOP_SIGNALS = {signal.SIGINT, signal.SIGTERM, signal.SIGBREAK}
START_METHOD = "spawn"
DEAF_TO_CTRL_C: Mapping[str, Any] = {"creationflags": subprocess.CREATE_NEW_PROCESS_GROUP}

LIMITS = win32job.JobObjectExtendedLimitInformation
TICKS_A_SECOND = 10**7
INSTALLED_IN = {"soffice": r"LibreOffice\program", "tesseract": "Tesseract-OCR"}
# Each file that a killed program had open is let go a moment later.
SWEEP = """
import os, shutil, sys, time
sys.stdin.read()
for _ in range(100):
    shutil.rmtree(sys.argv[1], ignore_errors=True)
    if not os.path.exists(sys.argv[1]):
        break
    time.sleep(0.1)
"""

_deadlines: dict[str, int] = {}  # by timer, in ticks of this process's time


def is_blocked(number: int) -> bool:
    return False


def after_fork(action: Callable[[], object]) -> None:
    pass


def lower_priority() -> None:
    """What the thread starts has the usual priority."""
    win32process.SetThreadPriority(win32api.GetCurrentThread(), win32con.THREAD_PRIORITY_LOWEST)


def _job_around(process: Any, flags: int) -> Any:
    job = win32job.CreateJobObject(None, "")
    limits = win32job.QueryInformationJobObject(job, LIMITS)
    limits["BasicLimitInformation"]["LimitFlags"] = flags | win32job.JOB_OBJECT_LIMIT_BREAKAWAY_OK
    win32job.SetInformationJobObject(job, LIMITS, limits)
    win32job.AssignProcessToJobObject(job, process)
    return job


def name_thread(name: str) -> None:
    pass


def end_with(parent: int) -> bool:
    """The parent is given the only handle to this process's job."""
    own = win32api.GetCurrentProcess()
    try:
        theirs = win32api.OpenProcess(win32con.PROCESS_DUP_HANDLE, False, parent)
        with closing(_job_around(own, win32job.JOB_OBJECT_LIMIT_KILL_ON_JOB_CLOSE)) as job:
            same = win32con.DUPLICATE_SAME_ACCESS
            handle = win32api.DuplicateHandle(own, job, theirs, 0, False, same)
            if isinstance(handle, pywintypes.HANDLEType):  # its number means nothing here
                handle.Detach()
    except pywintypes.error:
        return False
    return True


@cache
def _own_job() -> Any:
    no_dump = win32job.JOB_OBJECT_LIMIT_DIE_ON_UNHANDLED_EXCEPTION
    return _job_around(win32api.GetCurrentProcess(), no_dump)


def confine(most_bytes: int) -> None:
    limits = win32job.QueryInformationJobObject(_own_job(), LIMITS)
    limits["ProcessMemoryLimit"] = most_bytes
    limits["BasicLimitInformation"]["LimitFlags"] |= win32job.JOB_OBJECT_LIMIT_PROCESS_MEMORY
    win32job.SetInformationJobObject(_own_job(), LIMITS, limits)


def allow_time(timer: Literal["file", "part"], seconds: float) -> None:
    """A job has one limit, on all the time since the process began. So the nearer one counts."""
    used = win32process.GetProcessTimes(win32api.GetCurrentProcess())["UserTime"]
    _deadlines.pop(timer, None)
    if seconds:
        _deadlines[timer] = used + round(seconds * TICKS_A_SECOND)
    limits = win32job.QueryInformationJobObject(_own_job(), LIMITS)
    basic = limits["BasicLimitInformation"]
    basic["LimitFlags"] &= ~win32job.JOB_OBJECT_LIMIT_PROCESS_TIME
    if _deadlines:
        basic["LimitFlags"] |= win32job.JOB_OBJECT_LIMIT_PROCESS_TIME
        basic["PerProcessUserTimeLimit"] = min(_deadlines.values())
    win32job.SetInformationJobObject(_own_job(), LIMITS, limits)


def find_program(name: str) -> str | None:
    """Their installers leave PATH alone. `which` would also search the current folder."""
    installed = os.path.join(os.environ["PROGRAMFILES"], INSTALLED_IN[name])
    places = (os.path.join(each, f"{name}.exe") for each in (*os.get_exec_path(), installed))
    return next(filter(None, map(shutil.which, filter(os.path.isabs, places))), None)


class Scratch(NamedTuple):
    folder: str

    def run(
        self, command: list[str], settings: Mapping[str, str], seconds: float, given: bytes
    ) -> bytes | None:
        home = dict.fromkeys(("USERPROFILE", "APPDATA", "TEMP", "TMP"), self.folder)
        with subprocess.Popen(
            command,
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=subprocess.DEVNULL,
            env={**settings, **home, "SYSTEMROOT": os.environ["SYSTEMROOT"]},
            creationflags=subprocess.CREATE_NO_WINDOW,
        ) as program:
            handle = win32api.OpenProcess(win32con.PROCESS_ALL_ACCESS, False, program.pid)
            with closing(_job_around(handle, win32job.JOB_OBJECT_LIMIT_KILL_ON_JOB_CLOSE)):
                try:
                    output, _ = program.communicate(given, seconds)
                except subprocess.TimeoutExpired:
                    return None
        return None if program.returncode else output


@contextmanager
def scratch() -> Iterator[Scratch]:
    command = [sys.executable, "-I", "-S", "-c", SWEEP, folder := mkdtemp()]
    apart = subprocess.CREATE_BREAKAWAY_FROM_JOB | subprocess.CREATE_NO_WINDOW
    with subprocess.Popen(command, stdin=subprocess.PIPE, creationflags=apart):
        yield Scratch(folder)
