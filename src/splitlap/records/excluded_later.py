"""Finds the files that were excluded after a snapshot took their text. It opens none of them."""

import os
import re
import time
from collections.abc import Iterable, Iterator, Sequence
from contextlib import suppress
from pathlib import Path

from splitlap.records.contents import Stamp
from splitlap.records.exclusions import IGNORE_FILE, Exclusions
from splitlap.records.folder import list_files
from splitlap.records.report import Report
from splitlap.records.snapshot_file import Manifest

QUICK_SECONDS = 0.005  # a look at every folder that is this quick is made before each trip
REST_A_LOOK = 50  # a slower one takes a fiftieth of the time
ESCAPE = re.compile(r"\\(?:[nrt]|x[0-9a-f]{2}|u[0-9a-f]{4}|U00(?:0[0-9a-f]|10)[0-9a-f]{4})")

Files = dict[str, Stamp | None]  # release 0.1.0 kept no stamps
Signature = tuple[int, ...]


def files_in(manifest: Manifest) -> Files:
    """Lists the files whose text a snapshot may hold."""
    if not manifest.contents:
        return dict.fromkeys(manifest.report.read)
    contents = manifest.read_contents()
    return {name: contents.files.get(name) for name in contents.held}


def excluded_among(files: Files, data: Path, patterns: Sequence[str]) -> set[str]:
    """Finds those that a pattern names, and those that were moved to where one applies.

    A moved file is known by its size and time.
    """
    exclusions, paths = Exclusions(data, patterns, to_read=False), _paths(files, data)
    found = {name for name, path in paths.items() if exclusions.excludes(path)}
    gone = {name for name in files.keys() - found if not os.path.lexists(paths[name])}
    if gone and os.path.isdir(data) and os.access(data, os.R_OK):
        moved = set(_excluded_stamps(data, patterns))
        found |= {name for name in gone if (stamp := files[name]) and stamp[:2] in moved}
    return found


class ExclusionWatch:
    """Tells whether a file has been excluded, cheaply enough to be asked before every tensor."""

    def __init__(self, manifest: Manifest, data: Path, patterns: Sequence[str]) -> None:
        self._files, self._data, self._patterns = files_in(manifest), data, patterns
        paths = _paths(self._files, data).values()
        near = {os.path.dirname(f(x)) for x in paths for f in (os.path.abspath, os.path.realpath)}
        folders = {each for x in map(Path, near) for each in (x, *x.parents)}
        top = Path(os.path.abspath(data))
        self._all = [x / IGNORE_FILE for x in folders] + [
            x for x in folders if x.is_relative_to(top)
        ]
        self._likely = {top / IGNORE_FILE}  # and the ignore files that exist
        self._seen: dict[Path, Signature] = {}
        self._rests_until = 0.0

    def finds_any(self) -> bool:
        began = time.monotonic()
        is_whole = began >= self._rests_until
        now = {path: _signature(path) for path in (self._all if is_whole else self._likely)}
        if not now.items() <= self._seen.items():
            if excluded_among(self._files, self._data, self._patterns):
                return True
            self._seen |= now
            self._likely |= {x for x in now if x.name == IGNORE_FILE and len(now[x]) > 1}
        if is_whole and (spent := time.monotonic() - began) > QUICK_SECONDS:
            self._rests_until = began + REST_A_LOOK * spent
        return False


def _paths(names: Iterable[str], data: Path) -> dict[str, Path]:
    """Finds the file of each name, in which `printable` has spelt out the odd characters."""

    def path(name: str) -> Path:
        plain = ESCAPE.sub(lambda found: found[0].encode().decode("unicode_escape"), name)
        return data / (name if plain == name or os.path.lexists(data / name) else plain)

    return dict.fromkeys(names, data) if os.path.isfile(data) else {x: path(x) for x in names}


def _signature(path: Path) -> Signature:
    try:
        seen = path.stat()
    except OSError as error:
        return (error.errno or 0,)
    return seen.st_ino, seen.st_size, seen.st_mtime_ns, seen.st_ctime_ns


def _excluded_stamps(data: Path, patterns: Sequence[str]) -> Iterator[tuple[int, int]]:
    tops: list[Path] = []
    for _ in list_files(data, Report(), None, patterns, tops.append):
        pass
    inside = (Path(folder, x) for top in tops for folder, _, names in os.walk(top) for x in names)
    for path in (*tops, *inside):
        with suppress(OSError):
            seen = path.stat()
            yield seen.st_size, seen.st_mtime_ns
