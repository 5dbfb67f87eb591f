"""Finds the files that were excluded after a snapshot took their text. It opens none of them."""

import logging
import math
import os
import re
import time
from collections import defaultdict, deque
from collections.abc import Iterable, Sequence
from contextlib import suppress
from pathlib import Path

from splitlap.errors import UserError
from splitlap.records.contents import Stamp
from splitlap.records.exclusions import IGNORE_FILE, Exclusions
from splitlap.records.folder import is_clutter, list_files
from splitlap.records.report import PLACES_NAMED, Report, some
from splitlap.records.snapshot_file import Manifest

QUICK_SECONDS = 0.005  # a look at every folder that is this quick is made before each trip
REST_A_LOOK = 50  # a slower one takes a fiftieth of the time
CLOCK_SKEW = 3600 * 10**9  # nanoseconds by which a file server's clock may be behind
SAVE_SECONDS = 1  # an editor may leave a file's place empty for so long as it saves
ESCAPE = re.compile(r"\\(?:[nrt]|x[0-9a-f]{2}|u[0-9a-f]{4}|U00(?:0[0-9a-f]|10)[0-9a-f]{4})")
UNTRACED = (
    "Gone from the folder, and still trained on: %s. If one was excluded under a new name, exclude "
    "its old name too, or start `client` with --reread."
)
MAYBE_MOVED = (
    "Changed, and still trained on, though an excluded file is like it: %s. If one was moved "
    "there, exclude its old name too, or start `client` with --reread."
)

Files = dict[str, Stamp | None]  # release 0.1.0 kept no stamps
Signature = tuple[int, ...]

_log = logging.getLogger(__name__)


def files_in(manifest: Manifest) -> Files:
    """Lists the files whose text a snapshot may hold."""
    if not manifest.contents:
        return dict.fromkeys(manifest.report.read)
    contents = manifest.read_listing()
    return {name: contents.files.get(name) for name in contents.held}


def excluded_among(files: Files, data: Path, patterns: Sequence[str], if_unsure: bool) -> set[str]:
    """Finds those that a pattern names, and those that were moved to where one applies.

    `if_unsure` adds those that may have been moved there with other contents and another name.
    """
    search = _Search(files, data, patterns, if_unsure)
    return search.after(dict(search.seen))


class ExclusionWatch:
    """Tells whether a file has been excluded, cheaply enough to be asked before every tensor."""

    def __init__(
        self, manifest: Manifest, data: Path, patterns: Sequence[str], may_idle: Sequence[str] = ()
    ) -> None:
        """`may_idle` has the patterns that are not named if they exclude nothing here."""
        self._may_idle = may_idle
        self._search = _Search(files_in(manifest), data, patterns, if_unsure=True)
        self._likely = {self._search.top / IGNORE_FILE}  # and the ignore files that exist
        self._rests_until = self._last_spent = 0.0

    def finds_any(self) -> bool:
        began, search = time.monotonic(), self._search
        is_whole = began >= self._rests_until
        paths = search.seen if is_whole else self._likely
        changed = {x: now for x in paths if (now := _signature(x)) != search.seen[x]}
        if is_whole:
            spent = time.monotonic() - began
            usual, self._last_spent = min(spent, self._last_spent), spent  # one may have hung
            self._rests_until = began + REST_A_LOOK * usual * (usual > QUICK_SECONDS)
        if changed and search.after(changed):
            return True
        ignore_files = {x: len(now) > 1 for x, now in changed.items() if x.name == IGNORE_FILE}
        self._likely |= {x for x, exists in ignore_files.items() if exists}
        if any(exists or search.patterns for exists in ignore_files.values()):
            _name_idle_patterns(search.data, search.patterns, self._may_idle)
        return False


class _Search:
    """Follows files through the changes to a folder.

    A file that has left its place is any other with its size and time. If there is none, it is any
    with its name that has been written since it was read, or `if_unsure`, any that has been.
    A changed file in its place may be a new one. That is assumed only if it is smaller, and the old
    one is found by its size and time.
    """

    def __init__(self, files: Files, data: Path, patterns: Sequence[str], if_unsure: bool) -> None:
        self.data, self.patterns, self.top = data, patterns, Path(os.path.abspath(data))
        self._paths = _paths(files, data)
        self._stamps = {name: stamp[:2] for name, stamp in files.items() if stamp}
        self._by_folder: dict[str, list[str]] = defaultdict(list)
        self._by_stamp: dict[tuple[int, int], set[str]] = defaultdict(set)
        self._by_name: dict[str, dict[str, int]] = defaultdict(dict)  # with when each was read
        for name, path in self._paths.items():
            for folder in {os.path.dirname(f(path)) for f in (os.path.abspath, os.path.realpath)}:
                self._by_folder[folder].append(name)
            if stamp := files[name]:
                self._by_stamp[stamp[:2]].add(name)
                self._by_name[path.name][name] = max(stamp.modified, stamp.read - CLOCK_SKEW)
        self._read_at = {k: max(x.modified, x.read) for k, x in files.items() if x and if_unsure}
        self._first_read_at = min(self._read_at.values(), default=math.inf)
        near = (self.top, *map(Path, self._by_folder))
        folders = {each for x in near for each in (x, *x.parents)}
        # The ignore files and folders at which a change may exclude a file.
        self.seen: dict[Path, Signature] = {x / IGNORE_FILE: () for x in folders}
        self.seen |= {x: () for x in folders if x.is_relative_to(self.top)}
        self._gone, self._named, self._doubted = set[str](), set[str](), set[str]()
        self._altered: dict[str, tuple[int, int]] = {}  # the size and time now in each one's place
        # Once a file is gone or altered, every folder is listed, for the files that it may be.
        self._listed: dict[Path, dict[str, tuple[int, int]]] = {}

    def after(self, changed: dict[Path, Signature]) -> set[str]:
        """Finds the files that these changes exclude. If there are none, they count as seen."""
        exclusions = Exclusions(self.data, self.patterns, to_read=False)
        is_broad = any(x.name == IGNORE_FILE for x in changed)
        closed = {x for x in changed if not (is_broad or exclusions.enter(x))}
        inside = tuple(f"{x}/" for x in closed)  # a link to one hides that it was moved
        folders = [*map(str, changed), *(x for x in self._by_folder if x.startswith(inside))]
        near = (name for x in folders for name in self._by_folder.get(x, ()))
        names = set(self._paths if is_broad else near)
        found = {name for name in names if exclusions.excludes(self._paths[name])}
        stamps = {name: _size_and_time(self._paths[name]) for name in names - found}
        gone = {name for name, now in stamps.items() if not now}
        self._altered = {name: now for name, now in self._altered.items() if name not in names}
        self._altered |= {k: x for k, x in stamps.items() if x and x != self._stamps.get(k, x)}
        if is_broad or gone - self._gone:  # a file can get a new time with no folder changing
            self._listed.clear()
        self._gone = (self._gone - names) | gone
        if self._gone or self._altered or self._listed:
            fresh = self._list(changed.keys() & self._listed if self._listed else [self.top])
            found |= self._moved_in(exclusions, fresh, gone) | self._replaced(exclusions)
        if not found:
            self.seen |= changed
        return found

    def _moved_in(self, exclusions: Exclusions, fresh: set[Path], gone: set[str]) -> set[str]:
        """Finds the excluded among `gone`, and among all that may now be in the `fresh` folders."""
        unchanged, moved, edited = set[str](), set[str](), set[str]()
        for folder, files in self._listed.items():
            sought = self._gone if folder in fresh else gone
            for file, stamp in files.items():
                alike = self._by_stamp.get(stamp, set()) & self._gone
                unchanged |= self._with_suffix(alike, file)
                read = self._by_name.get(file, {})
                older = {name for name in read.keys() & sought if read[name] < stamp[1]}
                if (older or alike & sought) and exclusions.excludes(folder / file):
                    moved |= alike
                    edited |= older
        untraced = self._gone - unchanged - edited
        edited |= self._maybe_rewritten(untraced & gone, self._listed)
        edited |= self._maybe_rewritten(untraced - gone, fresh)
        untraced = gone - unchanged - edited - self._named
        if untraced and (self.patterns or any(map(os.path.exists, self._ignore_files()))):
            self._named |= untraced
            _log.warning(UNTRACED, some(untraced))
        return moved | edited - unchanged

    def _replaced(self, exclusions: Exclusions) -> set[str]:
        """Finds those that were excluded and left a stub. Names the others that may have been."""
        moved, doubted = set[str](), set[str]()
        for folder, files in self._listed.items() if self._altered else ():
            for file, stamp in files.items():
                alike = self._altered.keys() & self._by_stamp.get(stamp, ())
                read = self._by_name.get(file, {}) if stamp not in self._by_stamp else {}
                older = {x for x in read.keys() & self._altered.keys() if read[x] < stamp[1]}
                if (alike or older - self._doubted) and exclusions.excludes(folder / file):
                    alike = self._with_suffix(alike, file)
                    moved |= {name for name in alike if self._altered[name][0] < stamp[0]}
                    doubted |= alike | older
        if unnamed := doubted - moved - self._doubted:
            self._doubted |= unnamed
            _log.warning(MAYBE_MOVED, some(unnamed))
        return moved

    def _with_suffix(self, names: set[str], file: str) -> set[str]:
        """Keeps those with the file's suffix. For the others it is only an editor's backup."""
        return {name for name in names if self._paths[name].suffix == Path(file).suffix}

    def _maybe_rewritten(self, untraced: set[str], folders: Iterable[Path]) -> set[str]:
        """Finds those that were read before some excluded file in these folders was written."""
        read_at = {name: self._read_at[name] for name in untraced if name in self._read_at}
        if not read_at:
            return set()
        written = [(at, x / file) for x in folders for file, (_, at) in self._listed[x].items()]
        exclusions = Exclusions(self.data, self.patterns, to_read=False)
        first = min(read_at.values())
        for at, path in sorted((each for each in written if each[0] > first), reverse=True):
            if exclusions.excludes(path) and not is_clutter(path):
                if removed := self._removed(name for name in read_at if read_at[name] < at):
                    time.sleep(SAVE_SECONDS)
                return self._removed(removed)
        return set()

    def _removed(self, names: Iterable[str]) -> set[str]:
        return {name for name in names if _is_removed(self._paths[name], self._read_at[name])}

    def _ignore_files(self) -> list[Path]:
        return [path for path in self.seen if path.name == IGNORE_FILE]

    def _list(self, folders: Iterable[Path]) -> set[Path]:
        """Lists these again, and those inside them that are new. Returns all of them."""
        queue, followed = list(folders), set[Path]()
        for folder in queue:
            self.seen.setdefault(folder, _signature(folder))
            self.seen.setdefault(folder / IGNORE_FILE, _signature(folder / IGNORE_FILE))
            files = self._listed[folder] = {}
            with suppress(OSError), os.scandir(folder) as entries:
                for entry in entries:
                    with suppress(OSError):
                        if not entry.is_dir():
                            stamp = entry.stat().st_size, entry.stat().st_mtime_ns
                            is_new = stamp[1] > self._first_read_at
                            if is_new or stamp in self._by_stamp or entry.name in self._by_name:
                                files[entry.name] = stamp
                        elif self._enters(path := Path(entry), followed):
                            queue.append(path)
        return set(queue)

    def _enters(self, folder: Path, followed: set[Path]) -> bool:
        """Tells whether it is to be listed. A link is followed only outwards, and once."""
        if folder.is_symlink():
            if (real := folder.resolve()) in followed or real.is_relative_to(self.top.resolve()):
                return False
            followed.add(real)
        return not (folder in self._listed or is_clutter(folder))


def _name_idle_patterns(data: Path, patterns: Sequence[str], may_idle: Sequence[str]) -> None:
    report = Report()
    with suppress(UserError):
        deque(list_files(data, report, None, patterns), maxlen=0)
    if idle := [each for each in report.idle_patterns if each not in may_idle]:
        named = "..., " * (len(idle) > PLACES_NAMED) + ", ".join(idle[-PLACES_NAMED:])
        _log.warning("Patterns that exclude nothing (case counts): %s", named)


def _paths(names: Iterable[str], data: Path) -> dict[str, Path]:
    """Finds the file of each name, in which `printable` has spelt out the odd characters."""

    def path(name: str) -> Path:
        plain = ESCAPE.sub(lambda found: found[0].encode().decode("unicode_escape"), name)
        return data / (name if plain == name or os.path.lexists(data / name) else plain)

    return dict.fromkeys(names, data) if os.path.isfile(data) else {x: path(x) for x in names}


def _size_and_time(path: Path) -> tuple[int, int] | None:
    try:
        seen = path.stat()
    except (OSError, ValueError):
        return None
    return seen.st_size, seen.st_mtime_ns


def _is_removed(path: Path, since: int) -> bool:
    """Tells whether it is absent, and the nearest folder that is there has changed since then.

    A share that is down leaves a broken link, or a mount point that has not changed.
    """
    for place in (path, *path.parents):
        try:
            return place.stat().st_mtime_ns > since and place != path
        except OSError as error:
            if not isinstance(error, FileNotFoundError) or os.path.islink(place):
                break
    return False


def _signature(path: Path) -> Signature:
    try:
        seen = path.stat()
    except OSError as error:
        return (error.errno or 0,)
    return seen.st_ino, seen.st_size, seen.st_mtime_ns, seen.st_ctime_ns
