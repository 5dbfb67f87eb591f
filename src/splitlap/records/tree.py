"""Lists a data folder with its closed parts: the excluded and the hidden. It opens no file."""

import os
import re
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import NamedTuple

from splitlap.host import birth, is_link, stat
from splitlap.records.exclusions import Exclusions
from splitlap.records.folder import DEEPEST_FOLDER, is_clutter
from splitlap.records.formats.readers import reader
from splitlap.records.lines import KEY_BYTES, digest
from splitlap.records.presence import is_shut

# Programs fill these all day, and nobody files a document there.
OF_PROGRAMS = re.compile(r"\.(git|hg|svn|zfs|snapshots?|[_~#].*)", re.DOTALL)
OWN = "snapshot/tokens.bin", "dealt/deal.json"  # by which an office's folder or a run's is known


class Seen(NamedTuple):
    stamp: tuple[int, int]  # its size and time
    inode: tuple[int, int]  # with its device
    version: bytes  # a mark that changes if it is written or moved
    is_closed: bool
    is_shut: bool = False  # it stands for all that a closed folder may hold, which cannot be listed


SHUT = Seen((-1, -1), (-1, -1), b"", is_closed=True, is_shut=True)


class Marks(NamedTuple):
    closed: set[bytes]  # the version and identity of each closed file
    kept: set[bytes]  # the identity of each other one


class Tree:
    def __init__(
        self, data: Path, is_wanted: Callable[[str, tuple[int, int], bytes], bool] = lambda *_: True
    ) -> None:
        """Keeps the files whose path, stamp and version `is_wanted`."""
        self.top, self._is_wanted = Path(os.path.abspath(data)), is_wanted
        self.folders: dict[Path, dict[str, Seen]] = {}

    def files(self, closed: bool) -> Iterator[tuple[Path, Seen]]:
        for folder, files in self.folders.items():
            yield from ((folder / name, x) for name, x in files.items() if x.is_closed == closed)

    def open_files(self) -> Iterator[Seen]:
        return (x for files in self.folders.values() for x in files.values() if not x.is_closed)

    def alike(self, stamp: tuple[int, int] | None) -> list[Path]:
        every = self.folders.items()
        return [at / name for at, files in every for name, x in files.items() if x.stamp == stamp]

    def mark(self, path: Path | str, *facts: object) -> bytes:
        """Digests a place in the folder, with what is to be remembered of it."""
        place = str(path).removeprefix(str(self.top))
        return digest(ascii((place, *facts)).encode())[:KEY_BYTES]

    def identity(self, path: Path) -> bytes | None:
        """Returns a mark that lasts until another file takes its place."""
        return self.mark(path, born) if (born := birth(str(path))) else None

    def update(
        self,
        folders: Iterable[Path],
        exclusions: Exclusions,
        before: Callable[[Path], object] = lambda _: None,
    ) -> None:
        """Lists these again, and those inside them that are new."""
        queue, followed = list(folders), set[tuple[Path, bool]]()
        for folder in queue:
            before(folder)
            files = self.folders[folder] = {}
            is_hidden = any(x.startswith(".") for x in folder.relative_to(self.top).parts)
            is_closed = is_hidden or exclusions.excludes(folder)
            if is_closed and is_shut(folder):
                files[""] = SHUT
            with suppress(OSError), os.scandir(folder) as entries:
                for entry in entries:
                    try:
                        if not entry.is_dir():
                            files |= self._seen(entry, entry.name, is_closed, exclusions)
                        elif self._enters(path := Path(entry), is_closed, followed):
                            queue.append(path)
                    except PermissionError:  # a link to where this user may not go
                        if is_closed or exclusions.excludes(Path(entry)):
                            files[entry.name] = SHUT
                    except OSError:
                        continue

    def _seen(
        self, entry: os.PathLike[str], name: str, is_closed: bool, exclusions: Exclusions
    ) -> dict[str, Seen]:
        place, own = os.fspath(entry), stat(entry)
        stamp = own.st_size, own.st_mtime_ns
        version = self.mark(place, stamp, own.st_ctime_ns)
        if not self._is_wanted(place, stamp, version):
            return {}
        seen = partial(Seen, stamp, (own.st_dev, own.st_ino), version)
        if is_clutter(path := Path(entry)):
            return {name: seen(True)} if _is_hidden(name) and reader(name) else {}
        return {name: seen(is_closed or exclusions.excludes(path))}

    def _enters(self, folder: Path, is_closed: bool, followed: set[tuple[Path, bool]]) -> bool:
        """Tells whether it is to be listed. A link is followed outwards: once open, once closed."""
        if is_link(folder):
            way = (real := folder.resolve()), is_closed or _is_hidden(folder.name)
            if way in followed or real.is_relative_to(self.top.resolve()):
                return False
            followed.add(way)
        if folder in self.folders or len(folder.relative_to(self.top).parts) > DEEPEST_FOLDER:
            return False
        is_own = any(os.path.exists(folder / each) for each in OWN)
        return (_is_hidden(folder.name) or not is_clutter(folder)) and not is_own


def marks_of(data: Path, patterns: Sequence[str]) -> Marks:
    (tree := Tree(data)).update([tree.top], Exclusions(data, patterns, to_read=False))
    closed = {seen.version for _, seen in tree.files(closed=True)}
    closed |= {x for path, _ in tree.files(closed=True) if (x := tree.identity(path))}
    kept = {x for path, _ in tree.files(closed=False) if (x := tree.identity(path))}
    return Marks(closed, kept)


def _is_hidden(name: str) -> bool:
    return name.startswith(".") and not OF_PROGRAMS.fullmatch(name)
