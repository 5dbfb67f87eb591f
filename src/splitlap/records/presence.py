"""Tells a file that is gone from one that is out of sight, as while its share is down.

A file is gone only if a folder on its path answers that it has no such entry. An error is no
answer, and nor is a broken link. Nor is a folder that may be a mount point with nothing mounted.
"""

import os
import re
from collections.abc import Collection, Iterable, Mapping
from functools import cache
from pathlib import Path, PurePosixPath
from typing import NamedTuple

from splitlap.host import is_link, is_mount, stat
from splitlap.records.folder import is_clutter

ESCAPE = re.compile(r"\\(?:[nrt]|x[0-9a-f]{2}|u[0-9a-f]{4}|U00(?:0[0-9a-f]|10)[0-9a-f]{4})")
TOP = "."


class Stamp(NamedTuple):
    size: int
    modified: int
    digest: bytes  # of the bytes that were read; empty if the file was not read as one whole
    read: int = 0  # when the digest was taken; release 0.2.0 did not note that


Files = Mapping[str, Stamp | None]  # release 0.1.0 kept no stamps


class Look:
    """One look at a folder, whose listing had these `files` and `mounts`."""

    def __init__(
        self, data: Path, files: Files, mounts: Collection[str], strays: Collection[str] = ()
    ) -> None:
        """`strays` were saved under a mount point while nothing was mounted there."""
        self._data, self._files, self._mounts, self._strays = data, files, mounts, strays
        self._is_unmounted, self._is_bare = cache(self._find_unmounted), cache(_is_bare)

    def hider(self, name: str) -> str | None:
        """Names the place behind which a file is out of sight. None if it is there, or gone."""
        for place in (name, *folders_of(name)):
            path = path_of(place, self._data)
            try:
                modified = path.stat().st_mtime_ns
            except (FileNotFoundError, NotADirectoryError):
                if is_link(path):
                    return place
            except (OSError, ValueError):
                return place
            else:
                return place if place != name and not self._lacks(place, modified, name) else None
        return TOP

    def still_unmounted(self, places: Collection[str]) -> set[str]:
        """Finds those of them that are known to have had files, and have nothing mounted."""
        filled = {folder for name in self._files if places for folder in folders_of(name)}
        return set(filter(self._is_unmounted, filled.intersection(places, self._mounts)))

    def _lacks(self, folder: str, modified: int, name: str) -> bool:
        stamp = self._files.get(name)
        # Taking a file out of a folder gives that a new time.
        is_older = stamp and modified < min(stamp.modified, stamp.read)
        path = path_of(folder, self._data)
        if (is_older or folder == TOP or is_link(path)) and self._is_bare(path):
            return False
        if any(self._is_unmounted(x) for x in folders_of(name) if x in self._mounts):
            return False
        return not os.path.exists(path_of(name, self._data))  # its share may have just come back

    def _find_unmounted(self, mount: str) -> bool:
        if not os.path.lexists(path := path_of(mount, self._data)):
            return False
        if is_mount(path):
            return self._is_bare(path)
        inside = (x for x in self._files if mount in folders_of(x) and x not in self._strays)
        return not is_replaced(os.path.exists(path_of(name, self._data)) for name in inside)


def is_replaced(are_there: Iterable[bool]) -> bool:
    """Tells whether a plain folder has taken a share's place, by having most of its files.

    One name proves nothing: a program makes its usual file anew in a bare mount point.
    """
    marks = [*are_there]
    return marks.count(True) > marks.count(False)


def folders_of(name: str) -> list[str]:
    return [*map(str, PurePosixPath(name).parents)]


def is_within(name: str, places: Collection[str]) -> bool:
    return bool(places) and any(each in places for each in (name, *folders_of(name)))


def path_of(name: str, data: Path) -> Path:
    """Finds the file of a name, in which `printable` has spelt out the odd characters."""
    if "/" not in name and os.path.isfile(data):
        return data
    plain = ESCAPE.sub(lambda found: found[0].encode().decode("unicode_escape"), name)
    return data / (name if plain == name or os.path.lexists(data / name) else plain)


def top_of(data: Path) -> bytes:
    return os.fsencode(os.path.abspath(data))


def size_and_time(path: Path) -> tuple[int, int] | None:
    try:
        seen = path.stat()
    except (OSError, ValueError):
        return None
    return seen.st_size, seen.st_mtime_ns


def changed_at(folder: Path) -> int:
    """Returns when it was last changed or put there. Mounting over it does neither."""
    try:
        return max(folder.stat().st_mtime_ns, stat(folder, follow_symlinks=False).st_ctime_ns)
    except OSError:
        return 0


def is_stale_link(path: Path, data: Path) -> bool:
    """Tells whether it leads into a folder of `data` that is in sight, and has no such entry."""
    try:
        path.resolve(strict=True)
    except FileNotFoundError as error:
        folder = Path(error.filename).absolute().parent
        return folder.resolve().is_relative_to(data.resolve()) and not _is_bare(folder)
    except (OSError, RuntimeError):
        pass
    return False


def is_shut(folder: Path) -> bool:
    """Tells whether it is there, and this user may not read it."""
    try:
        os.scandir(folder).close()  # on Windows, `os.access` knows nothing of a folder's ACL
    except OSError as error:
        return isinstance(error, PermissionError) and os.path.isdir(folder)
    return not os.access(folder, os.X_OK)


def _is_bare(folder: Path) -> bool:
    try:
        return all(map(is_clutter, folder.iterdir()))
    except OSError:
        return True
