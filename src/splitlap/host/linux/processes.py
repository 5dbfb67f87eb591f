"""Signals, and the limits of the processes that read an office's files."""

import ctypes
import os
import resource
import shutil
import signal
import subprocess
from collections.abc import Callable, Iterator, Mapping
from contextlib import contextmanager
from tempfile import mkdtemp
from typing import Any, Literal, NamedTuple

STOP_SIGNALS = {
    *(signal.SIGINT, signal.SIGTERM, signal.SIGHUP),
    *(signal.SIGUSR1, signal.SIGUSR2, signal.SIGXCPU),  # schedulers' warnings of a time limit
}
START_METHOD = "fork"  # for `multiprocessing`
DEAF_TO_CTRL_C: Mapping[str, Any] = {"process_group": 0}  # for `Popen`

PR_SET_PDEATHSIG, PR_SET_NAME = 1, 15
NICENESS = 10
TIMERS = {"file": signal.ITIMER_PROF, "part": signal.ITIMER_VIRTUAL}


def is_blocked(number: int) -> bool:
    return number in signal.pthread_sigmask(signal.SIG_BLOCK, ())


def after_fork(action: Callable[[], object]) -> None:
    os.register_at_fork(after_in_child=action)


def lower_priority() -> None:
    """Of the calling thread, and of all that it starts."""
    os.nice(NICENESS)


def name_thread(name: str) -> None:
    """Names the calling thread, and all that it starts, for `top -H` and profilers."""
    ctypes.CDLL(None).prctl(PR_SET_NAME, name.encode())


def end_with(parent: int) -> bool:
    """Has this process killed when its parent ends. Returns False if that has ended already."""
    ctypes.CDLL(None).prctl(PR_SET_PDEATHSIG, signal.SIGKILL)
    return os.getppid() == parent


def confine(most_bytes: int) -> None:
    """Bounds this process's memory, and forbids a dump of it."""
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    limits = resource.getrlimit(resource.RLIMIT_DATA)
    most = min([most_bytes, *(n for n in limits if n != resource.RLIM_INFINITY)])
    resource.setrlimit(resource.RLIMIT_DATA, (most, most))


def allow_time(timer: Literal["file", "part"], seconds: float) -> None:
    """Ends this process after that much more processor time, even in native code. 0 cancels."""
    signal.setitimer(TIMERS[timer], seconds)


def find_program(name: str) -> str | None:
    return shutil.which(name)


class Scratch(NamedTuple):
    """A folder that goes once no process has the descriptor `hold` open."""

    folder: str
    hold: int

    def run(
        self, command: list[str], settings: Mapping[str, str], seconds: float, given: bytes
    ) -> bytes | None:
        """Runs a program that has this for its home. Returns its output, or None if it fails."""
        home = {"HOME": self.folder, "TMPDIR": self.folder, "LANG": "C.UTF-8"}
        # `timeout` ends the program's children too, and does so even if this process has ended.
        ended = subprocess.run(
            ["timeout", "--signal=KILL", str(seconds), *command],
            input=given,
            capture_output=True,
            pass_fds=[self.hold],
            env={**settings, **home},
        )
        return None if ended.returncode else ended.stdout


@contextmanager
def scratch() -> Iterator[Scratch]:
    """A reader may be killed at any time, so a process of its own removes the file's raw copy."""
    command = ["/bin/sh", "-c", 'read -r _; exec rm -rf -- "$0"', folder := mkdtemp()]
    with subprocess.Popen(command, stdin=subprocess.PIPE, env={}, process_group=0) as sweeper:
        assert sweeper.stdin
        yield Scratch(folder, sweeper.stdin.fileno())
