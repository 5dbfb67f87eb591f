"""A pool of processes that share nothing with their parent but a pair of pipes each.

The usual pools keep named semaphores in /dev/shm, which logind removes when their user logs out.
This one also neither forks threads nor runs the caller's script again.
"""

import os
import pickle
import sys
import threading
from collections.abc import Callable
from concurrent.futures import BrokenExecutor, Future, ThreadPoolExecutor
from contextlib import suppress
from subprocess import PIPE, Popen
from typing import Any, TypeVar

import cloudpickle

from splitlap import host

T = TypeVar("T")

ONE_THREAD = {"OPENBLAS_NUM_THREADS": "1", "OMP_NUM_THREADS": "1"}


class Pool:
    """A call whose process dies raises `BrokenExecutor`, and the next gets a new process."""

    def __init__(self, size: int, prepare: Callable[[], None]) -> None:
        self._threads, self._prepare = ThreadPoolExecutor(size, "reader"), prepare
        self._processes: dict[int, Popen[bytes]] = {}  # by thread
        self._starting, self._is_closed = threading.Lock(), False

    def submit(self, function: Callable[..., T], *arguments: Any) -> Future[T]:
        return self._threads.submit(self._call, function, arguments)

    def close(self) -> None:
        with self._starting:
            self._is_closed = True
            for process in self._processes.values():
                process.kill()
        self._threads.shutdown(cancel_futures=True)
        for process in self._processes.values():
            _end(process)

    def _call(self, function: Callable[..., Any], arguments: tuple[Any, ...]) -> Any:
        process = self._own_process()
        assert process.stdin and process.stdout
        try:
            process.stdin.write(cloudpickle.dumps((self._prepare, function, arguments)))
            process.stdin.flush()
            result, error = pickle.load(process.stdout)
        except (OSError, EOFError, pickle.UnpicklingError) as broken:
            _end(process)
            raise BrokenExecutor from broken
        if error:
            raise error
        return result

    def _own_process(self) -> Popen[bytes]:
        with self._starting:
            if self._is_closed:
                raise BrokenExecutor
            own = self._processes.get(thread := threading.get_ident())
            if own is None or own.returncode is not None:
                own = self._processes[thread] = Popen(
                    [sys.executable, "-P", "-m", __name__, str(os.getpid())],
                    stdin=PIPE,
                    stdout=PIPE,
                    env=os.environ | ONE_THREAD | {"PYTHONPATH": os.pathsep.join(sys.path)},
                    **host.DEAF_TO_CTRL_C,  # Ctrl-C is for the parent, which ends it
                )
            return own


def _end(process: Popen[bytes]) -> None:
    with suppress(OSError), process:
        process.kill()


def _serve(parent: int) -> None:
    if not host.end_with(parent):
        return
    with open(os.dup(1), "wb") as answers, suppress(EOFError):
        os.dup2(os.open(os.devnull, os.O_WRONLY), 1)  # openpyxl prints
        while True:
            answers.write(_answer(*pickle.load(sys.stdin.buffer)))
            answers.flush()


def _answer(prepare: Callable[[], None], function: Callable[..., Any], arguments: Any) -> bytes:
    try:
        prepare()
        return pickle.dumps((function(*arguments), None))
    except Exception as error:
        return pickle.dumps((None, error))


if __name__ == "__main__":
    _serve(int(sys.argv[1]))
