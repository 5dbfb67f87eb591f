"""Reads a folder when the client starts, though its hours or its job may begin much later.

The text waits in a file with no name, so real names are never left on the disk.
"""

import pickle
import threading
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from copy import deepcopy
from itertools import takewhile
from pathlib import Path
from tempfile import TemporaryFile
from typing import IO

import msgspec

from splitlap.records.contents import Stamp, differences, stamps
from splitlap.records.folder import Placed, read_with_skipped_rows
from splitlap.records.report import Report

STAMPS = "reading.msgpack"  # of the files that a waiting client has read, for `check`
Reading = tuple[dict[str, Stamp], Report, Iterator[Placed]]


def read_now(
    data: Path,
    node_dir: Path,
    columns: Sequence[str],
    cores: int,
    known: dict[str, Stamp],
    exclude: Sequence[str] = (),
) -> Reading:
    """The report fills as the documents are taken."""
    # First, so that a file that changes while it is read is seen to have changed.
    files, report = stamps(data, node_dir, known, exclude), Report()
    return files, report, read_with_skipped_rows(data, report, node_dir, columns, cores, exclude)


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

    def take(self) -> Reading | None:
        """Waits until all is read. None once it is closed, or after a fault, which may pass."""
        if self._closed.is_set() or self._read.exception():
            return None
        files, report, file, count = self._read.result()
        file.seek(0)
        return files, deepcopy(report), (pickle.load(file) for _ in range(count))

    def close(self) -> None:
        self._closed.set()
        self._read.add_done_callback(lambda _: self._discard())

    def _discard(self) -> None:
        with suppress(OSError):  # a full disk fails the last write, which nobody will read
            self._open.close()

    def _spool(
        self, data: Path, node_dir: Path, columns: Sequence[str], cores: int, exclude: Sequence[str]
    ) -> tuple[dict[str, Stamp], Report, IO[bytes], int]:
        file = self._open.enter_context(TemporaryFile(dir=node_dir))  # noqa: SIM115
        files, report, found = read_now(data, node_dir, columns, cores, {}, exclude)
        count = 0
        for each in takewhile(lambda _: not self._closed.is_set(), found):
            pickle.dump(each, file)
            count += 1
        self._open.callback((node_dir / STAMPS).unlink, missing_ok=True)
        (node_dir / STAMPS).touch(0o600)
        (node_dir / STAMPS).write_bytes(msgspec.msgpack.encode(files))
        return files, report, file, count
