"""Reads a folder when the client starts, though its hours or its job may begin much later.

The text waits in a file with no name, so real names are never left on the disk.
"""

import threading
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from pathlib import Path

import msgspec

from splitlap import host
from splitlap.records.contents import differences, stamps
from splitlap.records.intake import Intake, Spooled, read_now
from splitlap.records.presence import Stamp
from splitlap.storage.files import write_file

STAMPS = "reading.msgpack"  # of the files that a waiting client has read, for `check`


def changes_since_reading(data: Path, node_dir: Path, exclude: Sequence[str] = ()) -> str:
    """Of the client that runs there. Older stamps were left by one that was killed."""
    with suppress(OSError, msgspec.DecodeError):
        if (node_dir / STAMPS).stat().st_mtime >= (node_dir / "pid").stat().st_mtime:
            read = msgspec.msgpack.decode((node_dir / STAMPS).read_bytes(), type=dict[str, Stamp])
            return differences(read, stamps(data, node_dir, read, exclude))
    return ""


class EarlyReading:
    def __init__(
        self,
        data: Path,
        node_dir: Path,
        columns: Sequence[str],
        cores: int,
        exclude: Sequence[str] = (),
    ) -> None:
        self._closed, self._open = threading.Event(), ExitStack()
        thread = ThreadPoolExecutor(1, "reading")
        self._read = thread.submit(self._spool, data, node_dir, columns, cores, exclude)
        thread.shutdown(wait=False)

    def take(self) -> Intake | None:
        """Waits until all is read. None once it is closed, or after a fault, which may pass."""
        if self._closed.is_set() or self._read.exception():
            return None
        intake = self._read.result().take()
        return intake if intake.report.read else None

    def close(self) -> None:
        self._closed.set()
        self._read.add_done_callback(lambda _: self._discard())

    def _discard(self) -> None:
        with suppress(OSError):  # a full disk fails the last write, which nobody will read
            self._open.close()

    def _spool(
        self, data: Path, node_dir: Path, columns: Sequence[str], cores: int, exclude: Sequence[str]
    ) -> Spooled:
        file = self._open.enter_context(host.scratch_file(node_dir))
        intake = read_now(data, node_dir, columns, cores, {}, exclude)
        spooled = Spooled(intake, file, lambda: not self._closed.is_set())
        self._open.callback((node_dir / STAMPS).unlink, missing_ok=True)
        write_file(node_dir / STAMPS, msgspec.msgpack.encode(spooled.listed.files), sync=False)
        return spooled
