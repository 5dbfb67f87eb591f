"""Looks at an office's folder from another thread, since a share that hangs blocks its caller."""

import os
import shutil
import threading
from collections.abc import Callable
from concurrent.futures import FIRST_COMPLETED, Future, wait
from functools import partial
from pathlib import Path
from typing import Any, TypeVar

T = TypeVar("T")

DOUBT_SECONDS, HUNG_SECONDS = 1.0, 5.0


class Lookout:
    """A look is awaited however slow it is, unless the folder itself has stopped answering."""

    def __init__(self, folder: Path, must_wait: Callable[[], bool] = lambda: False) -> None:
        self._probe, self._must_wait = partial(_touch, folder), must_wait
        self._hung: list[Future[Any]] = []  # a look, and the probe that followed it

    def ask(self, look: Callable[[], T]) -> T | None:
        """Returns or raises what `look` does. Returns None while the folder hangs."""
        if self._hung:
            if not any(each.done() for each in self._hung) or not self._ends(self._hung[0]):
                return None
            self._hung = []  # what that look saw is out of date
        answer = _begin(look)
        return answer.result() if self._ends(answer) else None

    def _ends(self, look: Future[Any]) -> bool:
        while not wait([look], DOUBT_SECONDS).done:
            both = [look, _begin(self._probe)]
            while not wait(both, HUNG_SECONDS, FIRST_COMPLETED).done:
                if not self._must_wait():
                    self._hung = both
                    return False
        return True


def _touch(folder: Path) -> None:
    """No cache answers the first call, and the second is the one that looks make."""
    shutil.disk_usage(folder)
    os.stat(folder)


def _begin(work: Callable[[], T]) -> Future[T]:
    """An executor's thread that hangs would keep the process from ending."""
    future: Future[T] = Future()

    def run() -> None:
        try:
            future.set_result(work())
        except Exception as error:
            future.set_exception(error)

    threading.Thread(target=run, name="lookout", daemon=True).start()
    return future


def hangs(path: Path) -> bool:
    """Tells whether it is on a share that does not answer. That takes some seconds."""
    return not wait([_begin(partial(_touch, path))], HUNG_SECONDS).done


def real_path(path: Path) -> Path:
    """Follows its links, unless its share hangs."""
    return Path(os.path.abspath(path) if hangs(path) else os.path.realpath(path))
