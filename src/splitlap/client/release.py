"""What an office leaves for its upgrade timer, in `service/upgrader.py`."""

from contextlib import suppress
from functools import cache
from pathlib import Path
from typing import Literal

from splitlap.service.upgrader import NEEDED_FILE, TRIAL_FILE
from splitlap.storage.files import write_file
from splitlap.wire.connect import RELEASE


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


@cache  # a process notes each stage once, so "trying" keeps the time at which it began
def note_trial(node_dir: Path, stage: Literal["trying", "failed", "trained"]) -> None:
    """Notes how this release fares here, until some of its work has been saved."""
    path = node_dir / TRIAL_FILE
    with suppress(OSError):
        if not path.exists() or path.read_bytes() != f"{RELEASE} trained\n".encode():
            write_file(path, f"{RELEASE} {stage}\n".encode(), sync=False)


def upgrade_advice(release: str) -> str:
    return (
        f"The servers run release {release} of splitlap, and this box {RELEASE}. It needs theirs: "
        "see Upgrading in docs/office.md. Nothing saved is lost. Waiting, and trying again."
    )
