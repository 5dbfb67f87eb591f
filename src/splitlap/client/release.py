"""What an office leaves for its upgrade timer, in `service/upgrader.py`."""

import os
import time
from contextlib import suppress
from functools import cache
from pathlib import Path
from typing import Literal

from splitlap.service.upgrader import NEEDED_FILE, TRIAL_FILE
from splitlap.storage.files import write_file
from splitlap.wire.connect import RELEASE

Stage = Literal["trying", "waiting", "failed", "trained"]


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


def upgrade_advice(release: str) -> str:
    return (
        f"The servers run release {release} of splitlap, and this box {RELEASE}. It needs theirs: "
        "see Upgrading in docs/office.md. Nothing saved is lost. Waiting, and trying again."
    )
