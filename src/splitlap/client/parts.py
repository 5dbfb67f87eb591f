"""Prepares the later parts of a large folder on a thread of their own, while the office trains."""

import logging
import sys
import threading
import time
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor, wait
from contextlib import closing, suppress

from splitlap import host
from splitlap.client.trouble import blaming
from splitlap.errors import RunError, UserError
from splitlap.records.dataset import Rest, Snapshot
from splitlap.records.documents import some

SWITCH_SECONDS = 1e-4  # training takes the interpreter's lock back after each of torch's operations
STUCK_SECONDS = 600.0  # with no document read and no window searched
LOOK_SECONDS, LONGEST_PAUSE_SECONDS = 5.0, 600.0
NOT_NOW = "The rest of your text cannot be prepared now, and will be tried again: %s"
AWAITED = "it is in files that cannot be read ({}). Bring them back, or exclude them."
UNMOUNTED = (
    "its folder was a share, and has none of that share's files now. Mount it again, or give "
    "another folder and --reread."
)

_log = logging.getLogger(__name__)


class _Stopped(Exception):
    pass


class LaterParts:
    def __init__(self) -> None:
        self.rest = Rest()
        self._newest: Snapshot | None = None
        self._work: Future[None] | None = None
        self._stopping = threading.Event()
        self._advanced_at = 0.0
        self._trouble = ""  # what ended the last try, unless a part has been sealed since

    def start(self, finish: Callable[[Snapshot], None]) -> None:
        """Goes on with `rest`, and passes each new snapshot to `finish` before it is taken."""
        thread = ThreadPoolExecutor(1, "parts", host.lower_priority)
        self._advanced_at, self._trouble = time.monotonic(), ""
        self._work = thread.submit(self._prepare, finish)
        thread.shutdown(wait=False)

    def has_news(self, used: Snapshot) -> bool:
        """Tells whether `newest` would give another snapshot, or fail."""
        return bool(self._failure()) or self._newest not in (None, used)

    def newest(self, used: Snapshot) -> Snapshot:
        if failure := self._failure():
            raise failure
        return self._newest or used

    def is_stuck(self, trained_at: float) -> bool:
        """Tells whether the thread has long got nowhere, and the office has nothing else to do."""
        idle = time.monotonic() - max(self._advanced_at, trained_at)
        return bool(self._work and not self._work.done() and idle > STUCK_SECONDS)

    def require_running(self) -> None:
        """Notes the thread's progress, and breaks off its work once it has been told to stop."""
        if not self._trouble:  # or tries that all fail would hold up the job for ever
            self._advanced_at = time.monotonic()
        if self._stopping.is_set():
            raise _Stopped

    def close(self) -> None:
        """Tells the thread to stop, and does not wait."""
        if self._work:
            self._stopping.set()

    def stop(self) -> None:
        """Waits until nothing more will be written."""
        self.close()
        wait(filter(None, [self._work]))
        self._newest = self._work = None
        self._stopping.clear()

    def _failure(self) -> BaseException | None:
        return work.exception() if (work := self._work) and work.done() else None

    @blaming("files")
    def _prepare(self, finish: Callable[[Snapshot], None]) -> None:
        usual = sys.getswitchinterval()
        sys.setswitchinterval(SWITCH_SECONDS)
        try:
            with closing(self.rest), suppress(_Stopped):
                pause = LOOK_SECONDS
                while self.rest.unfinished and self.rest.unfinished.awaits_servers():
                    self.require_running()
                    self._sleep(LOOK_SECONDS)
                while trouble := self._try(finish):
                    if trouble != self._trouble:
                        _log.warning(NOT_NOW, trouble)
                    self._trouble = trouble
                    self._sleep(pause)
                    pause = min(2 * pause, LONGEST_PAUSE_SECONDS)
                    while self.rest.must_wait():
                        self._sleep(LOOK_SECONDS)
        finally:
            sys.setswitchinterval(usual)

    def _try(self, finish: Callable[[Snapshot], None]) -> str:
        """Seals what parts it can. Returns what keeps it from the others."""
        try:
            for snapshot in self.rest:
                finish(snapshot)
                if not self._newest or self._newest.manifest.rereads != snapshot.manifest.rereads:
                    self._advanced_at, self._trouble = time.monotonic(), ""
                self._newest = snapshot
        except (UserError, RunError) as error:
            return str(error)
        if not (own := self.rest.unfinished):
            return ""
        return UNMOUNTED if "." in (awaited := own.awaited()) else AWAITED.format(some(awaited))

    def _sleep(self, seconds: float) -> None:
        if self._stopping.wait(seconds):
            raise _Stopped
