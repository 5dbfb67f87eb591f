"""Lists a data folder with its closed parts: the excluded and the hidden. It opens no file."""

import os
import re
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

from splitlap.records.exclusions import Exclusions
from splitlap.records.folder import DEEPEST_FOLDER, is_clutter
from splitlap.records.formats.readers import reader
from splitlap.records.lines import KEY_BYTES, digest

# Programs fill these all day, and nobody files a document there.
OF_PROGRAMS = re.compile(r"\.(git|hg|svn|zfs|snapshots?|[_~#].*)", re.DOTALL)
STATE = "snapshot/tokens.bin"  # by which an office's own folder is known


class Seen(NamedTuple):
    stamp: tuple[int, int]  # its size and time
    mark: bytes  # which changes if it is written or moved
    is_closed: bool


class Tree:
    def __init__(
        self, data: Path, is_wanted: Callable[[str, tuple[int, int], bytes], bool] = lambda *_: True
    ) -> None:
        """Keeps the files whose path, stamp and mark `is_wanted`."""
        self.top, self._is_wanted = Path(os.path.abspath(data)), is_wanted
        self.folders: dict[Path, dict[str, Seen]] = {}

    def files(self, closed: bool) -> Iterator[tuple[Path, Seen]]:
        for folder, files in self.folders.items():
            yield from ((folder / name, x) for name, x in files.items() if x.is_closed == closed)

    def update(
        self,
        folders: Iterable[Path],
        exclusions: Exclusions,
        before: Callable[[Path], object] = lambda _: None,
    ) -> None:
        """Lists these again, and those inside them that are new."""
        queue, followed = list(folders), set[Path]()
        for folder in queue:
            before(folder)
            files = self.folders[folder] = {}
            is_hidden = any(x.startswith(".") for x in folder.relative_to(self.top).parts)
            is_closed = is_hidden or exclusions.excludes(folder)
            with suppress(OSError), os.scandir(folder) as entries:
                for entry in entries:
                    with suppress(OSError):
                        if not entry.is_dir():
                            files |= self._seen(entry, is_closed, exclusions)
                        elif self._enters(path := Path(entry), followed):
                            queue.append(path)

    def _seen(
        self, entry: os.DirEntry[str], is_closed: bool, exclusions: Exclusions
    ) -> dict[str, Seen]:
        name, own = entry.name, entry.stat()
        stamp = own.st_size, own.st_mtime_ns
        mark = digest(ascii((name, stamp, own.st_ctime_ns)).encode())[:KEY_BYTES]
        if not self._is_wanted(entry.path, stamp, mark):
            return {}
        if is_clutter(path := Path(entry)):
            return {name: Seen(stamp, mark, True)} if _is_hidden(name) and reader(name) else {}
        return {name: Seen(stamp, mark, is_closed or exclusions.excludes(path))}

    def _enters(self, folder: Path, followed: set[Path]) -> bool:
        """Tells whether it is to be listed. A link is followed only outwards, and once."""
        if folder.is_symlink():
            if (real := folder.resolve()) in followed or real.is_relative_to(self.top.resolve()):
                return False
            followed.add(real)
        if folder in self.folders or len(folder.relative_to(self.top).parts) > DEEPEST_FOLDER:
            return False
        return (_is_hidden(folder.name) or not is_clutter(folder)) and not (folder / STATE).exists()


def closed_files(data: Path, patterns: Sequence[str]) -> set[bytes]:
    """Returns their marks."""
    (tree := Tree(data)).update([tree.top], Exclusions(data, patterns, to_read=False))
    return {each.mark for _, each in tree.files(closed=True)}


def _is_hidden(name: str) -> bool:
    return name.startswith(".") and not OF_PROGRAMS.fullmatch(name)
