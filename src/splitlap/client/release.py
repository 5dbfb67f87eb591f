"""What an office leaves for its upgrade timer, in `service/upgrader.py`."""

import asyncio
import os
import sys
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from functools import cache
from pathlib import Path
from typing import Literal

import psutil

from splitlap import activity
from splitlap.service.upgrader import ALIVE_FILE, NEEDED_FILE, REPORT_FILE, TRIAL_FILE
from splitlap.storage.files import write_file
from splitlap.wire.connect import RELEASE

Stage = Literal["trying", "waiting", "failed", "trained"]

SIGN_SECONDS = 60.0


def note_release(node_dir: Path, release: str) -> bool:
    """Notes the release that the servers want here, or that they want none. True if it is news."""
    path, line = node_dir / NEEDED_FILE, f"{release}\n".encode()
    with suppress(OSError):
        if not release:
            path.unlink(missing_ok=True)
        elif not path.exists() or path.read_bytes() != line:
            write_file(path, line)
            return True
    return False


class _Trial:
    """The age of a file that says "trying" is the time for which this process has had work."""

    def __init__(self, path: Path) -> None:
        self._path, self._stage = path, ""
        self._tried, self._since = 0.0, time.monotonic()

    def note(self, stage: Stage) -> None:
        is_over = self._stage == "trained" or (self._stage == "failed" and stage != "trained")
        if stage == self._stage or is_over:
            return
        if self._stage == "trying":
            self._tried += time.monotonic() - self._since
        self._stage, self._since = stage, time.monotonic()
        with suppress(OSError):
            said = self._path.read_bytes() if self._path.exists() else b""
            if said != _line("trained") and (stage != "waiting" or said == _line("trying")):
                write_file(self._path, _line(stage), sync=False)
                if stage == "trying":
                    os.utime(self._path, (began := time.time() - self._tried, began))


def _line(stage: Stage) -> bytes:
    return f"{RELEASE} {stage}\n".encode()


_trial = cache(_Trial)


def note_trial(node_dir: Path, stage: Stage) -> None:
    """Notes how this release fares here, until some of its work has been saved."""
    _trial(node_dir / TRIAL_FILE).note(stage)


def note_life(node_dir: Path) -> None:
    """Shows the timer that this release does not hang, though it may have had no work yet."""
    if _has_timer() and node_dir.is_dir():  # which may be on a disk that is away
        with suppress(OSError):
            write_file(node_dir / ALIVE_FILE, b"%d\n" % time.monotonic(), sync=False)


@contextmanager
def showing_life(node_dir: Path) -> Iterator[None]:
    """For as long as the event loop turns, and any step of getting ready uses a processor."""

    async def keep_showing() -> None:
        used = None
        while True:
            before, used = used, _seconds_used_elsewhere() if _has_timer() else None
            if activity.current() is None or used != before:
                note_life(node_dir)
            await asyncio.sleep(SIGN_SECONDS)

    showing = asyncio.create_task(keep_showing())
    try:
        yield
    finally:
        showing.cancel()


def _has_timer() -> bool:
    return Path(sys.prefix, REPORT_FILE).exists()


def _seconds_used_elsewhere() -> float:
    """Sums the processor time of this process's other threads, and of its children."""
    process, own = psutil.Process(), threading.get_native_id()
    seconds = sum(x.user_time + x.system_time for x in process.threads() if x.id != own)
    for child in process.children(recursive=True):
        with suppress(psutil.Error):
            seconds += sum(child.cpu_times()[:2])
    return float(seconds)


def upgrade_advice(release: str) -> str:
    return (
        f"The servers run release {release} of splitlap, and this box {RELEASE}. It needs theirs: "
        "see Upgrading in docs/office.md. Nothing saved is lost. Waiting, and trying again."
    )
