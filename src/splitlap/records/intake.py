"""Lists a folder once, and reads just those files, each under a stamp of the bytes that it had."""

import os
import pickle
from collections.abc import Callable, Iterator, Sequence
from copy import deepcopy
from itertools import takewhile
from pathlib import Path
from typing import IO, NamedTuple

from splitlap.host import is_link
from splitlap.records.contents import Listed, has_failed, stamp_of
from splitlap.records.folder import Placed, list_files, read_listed
from splitlap.records.presence import Look, Stamp, size_and_time
from splitlap.records.report import Report
from splitlap.records.shares import note_shares
from splitlap.records.tree import marks_of


class Intake(NamedTuple):
    """The first two fill as the documents are taken."""

    listed: Listed
    report: Report
    documents: Iterator[Placed]


def read_now(
    data: Path,
    node_dir: Path,
    columns: Sequence[str],
    cores: int,
    known: dict[str, Stamp],
    exclude: Sequence[str] = (),
) -> Intake:
    report, paths, broken = Report(), dict[str, Path](), set[str]()
    # First, so that any file that is listed and then excluded counts as newly closed.
    listed = Listed({}, marks_of(data, exclude), set())
    for name, path in list_files(data, report, node_dir, exclude):
        paths[name] = path
        if is_link(path) and not os.path.exists(path):
            broken.add(name)
    note_shares(data, node_dir, paths, report)

    def stamped() -> Iterator[tuple[str, Path]]:
        for name, path in paths.items():
            if stamp := stamp_of(path, known.get(name)):
                listed.files[name] = stamp
            yield name, path

    def documents() -> Iterator[Placed]:
        yield from read_listed(stamped(), report, columns, cores)
        look = Look(data, dict.fromkeys(paths) | listed.files, report.mounts)
        for name, path in paths.items():
            stamp = listed.files.get(name)
            is_unread = has_failed(name, report)
            if is_unread and name not in broken and (look.hider(name) or _can_be_read(path)):
                listed.missed.add(name)
            if is_unread or not stamp or size_and_time(path) not in (stamp[:2], None):
                listed.files.pop(name, None)
                if name in report.read:
                    listed.files[name] = (stamp or Stamp(0, 0, b""))._replace(digest=b"")

    return Intake(listed, report, documents())


def _can_be_read(path: Path) -> bool:
    if os.path.isdir(path):
        try:
            return bool(os.listdir(path))
        except OSError:
            return False
    return bool(stamp_of(path, None))


class Spooled:
    """An intake that waits in a file, and can be taken any number of times."""

    def __init__(
        self, intake: Intake, file: IO[bytes], goes_on: Callable[[], bool] = lambda: True
    ) -> None:
        self.listed, self._report, self._file, self._count = intake.listed, intake.report, file, 0
        for each in takewhile(lambda _: goes_on(), intake.documents):
            pickle.dump(each, file)
            self._count += 1

    def take(self) -> Intake:
        self._file.seek(0)
        documents = (pickle.load(self._file) for _ in range(self._count))
        return Intake(deepcopy(self.listed), deepcopy(self._report), documents)
