"""The signals by which a terminal or a scheduler asks a run to stop.

Slurm and systemd send one to every process of the run at once. The run can save only while its
nodes and links are up, so those start with the signals blocked, and the run ends them afterwards.
"""

import mmap
import os
import signal
import sys
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from typing import Any, NoReturn, Self

from splitlap.host import STOP_SIGNALS, is_blocked

ECHO_SECONDS = 0.1  # `timeout` sends each signal twice
SPREAD_SECONDS = 1  # for a signal to reach every process

_all_signalled = mmap.mmap(-1, 1)  # the fork server shares it with the nodes
_run_pid = 0


def leave(number: int, _frame: object = None) -> NoReturn:
    """A handler that unwinds the stack, so that nodes and temporary files go too."""
    sys.exit(128 + number)


class StopRequest:
    """Puts these signals off while a run saves and exports. A second Ctrl-C still leaves at once.

    A signal that would have killed the caller does so afterwards. One that the caller ignores, as
    under `nohup`, or handles itself, is left alone.
    """

    def __init__(self) -> None:
        self.received: dict[int, float] = {}
        self._before: dict[int, Any] = {}

    def __enter__(self) -> Self:
        return self

    def put_off(self) -> None:
        """From now on there may be something to save."""
        if threading.current_thread() is threading.main_thread():
            for number in STOP_SIGNALS:
                if number == signal.SIGINT or signal.getsignal(number) in (signal.SIG_DFL, leave):
                    self._before[number] = signal.signal(number, self._note)

    def __exit__(self, *_: object) -> None:
        for number, handler in self._before.items():
            signal.signal(number, handler)
        for number in self._before.keys() & self.received.keys():
            if self._before[number] is signal.SIG_DFL:
                signal.raise_signal(number)

    def _note(self, number: int, _frame: object) -> None:
        first = self.received.setdefault(number, now := time.monotonic())
        if number == signal.SIGINT and now - first > ECHO_SECONDS:
            raise KeyboardInterrupt


@contextmanager
def blocked() -> Iterator[None]:
    """A process that starts in here inherits the block, and so do all that it starts."""
    before = signal.pthread_sigmask(signal.SIG_BLOCK, STOP_SIGNALS)
    try:
        yield
    finally:
        signal.pthread_sigmask(signal.SIG_SETMASK, before)


def unblock() -> None:
    for number in STOP_SIGNALS:
        signal.signal(number, signal.SIG_DFL)
    signal.pthread_sigmask(signal.SIG_UNBLOCK, STOP_SIGNALS)


def witness() -> None:
    """For the fork server. Nobody aims at it alone, so a signal there was sent to the whole run."""
    global _run_pid
    _run_pid = os.getppid()
    for number in STOP_SIGNALS:
        signal.signal(number, lambda *_: _all_signalled.__setitem__(0, 1))


def end_if_singled_out(end: Callable[[], object]) -> None:
    """For a run's node: `end` is called for a signal from the run, or for this node alone."""

    def wait() -> None:
        while signal.sigwaitinfo(STOP_SIGNALS).si_pid != _run_pid:
            time.sleep(SPREAD_SECONDS)
            if not _all_signalled[0]:
                break
        with suppress(RuntimeError):  # its event loop has closed
            end()

    if is_blocked(signal.SIGTERM):
        threading.Thread(target=wait, name="signals", daemon=True).start()
