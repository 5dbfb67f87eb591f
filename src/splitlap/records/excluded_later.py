"""Finds the text that was excluded after a snapshot took it. It opens no excluded file.

1. A file is in doubt if a pattern names its place, or if a closed file may be it. For one that has
   gone, that is any that has come or changed. For one whose place another has taken, it is any
   that has come: an editor's save is not told from a move. A closed folder that cannot be listed
   may have any. One that was written over has not moved, nor has one out of sight gone.
2. Of the text of such a file, only that stays which a kept file holds now. What one that is
   out of sight may hold goes too, and is prepared again once that is back. So is what kept
   mail quotes of a message, unless it has the very same lines. Those stay.

So a wrong doubt costs only text that has left the kept files anyway.
"""

import logging
import os
import time
from collections import defaultdict
from collections.abc import Callable, Collection, Iterable, Iterator, Sequence
from contextlib import suppress
from pathlib import Path
from typing import Any

from splitlap.host import stat
from splitlap.records.contents import Contents, Listing, Withdrawal, stamp_of
from splitlap.records.exclusions import IGNORE_FILE, Exclusions
from splitlap.records.folder import list_files
from splitlap.records.formats.readers import reader
from splitlap.records.kept_files import KeptFiles, quoters
from splitlap.records.presence import Files, Look, path_of, size_and_time
from splitlap.records.report import Report, some
from splitlap.records.snapshot_file import Manifest
from splitlap.records.tree import Seen, Tree
from splitlap.text import printable

SAVE_SECONDS = 1  # an editor may take so long, and leave the file's place empty meanwhile
REST_A_LOOK = 50  # looks at the whole folder take a fiftieth of the time
HOLD_FILE = ".splitlap-dealing"  # in the folder of a run's client, while the run may rewrite it
DEALT_AGAIN = ".splitlap-dealt-again"  # likewise, once the run has put text there in a new shape
UNTRACED = "Gone from the folder, and still trained on: %s. To withdraw that, give --reread."

MAIL = {reader(f"a.{suffix}") for suffix in ("eml", "mbox", "msg")}

Signature = tuple[Any, ...]

_log = logging.getLogger(__name__)


def excluded_among(files: Files, data: Path, patterns: Sequence[str]) -> set[str]:
    """Finds those that a pattern names, or a closed file may be. For files of unknown lines."""
    search = Search(files, Listing(), data, patterns)
    search.follow(dict(search.seen))
    return search.named | search.alike() | search.untraced()


def withdrawal(
    manifest: Manifest, data: Path, patterns: Sequence[str], before_reread: bool
) -> Withdrawal | None:
    """A reread settles each doubt itself, except those of files that are out of its sight."""
    search = search_of(manifest, data, patterns)
    search.follow(dict(search.seen))
    found = search.judge(search.named | search.left_unseen()) if before_reread else search.settle()
    if found and os.path.exists(search.top / DEALT_AGAIN):
        shares = ((name, stamp_of(path, None)) for name, path in list_files(data, Report(), None))
        return found._replace(dealt=[(name, stamp) for name, stamp in shares if stamp])
    mail = search.mail_beside(found) if found else {}
    if not (found and mail and (homes := quoters(found.unsure, mail))):
        return found
    quoted = set[bytes]().union(*(own for _, own in homes.values()))
    pieces = (x.digests for source in manifest.read_contents().sources for x in source.pieces)
    staying = quoted.union(*(each for each in pieces if each & quoted))
    return found._replace(kept=homes | found.kept, unsure=found.unsure - staying)


def follower(
    listing: Listing, data: Path, on_doubt: Callable[[], object]
) -> Callable[[], Withdrawal | None]:
    """Returns a function that looks at the whole folder, and names no file that is only deleted.

    It calls `on_doubt` before it settles a new one, and before it returns a withdrawal.
    """
    search = Search({x: listing.files.get(x) for x in listing.held}, listing, data, ())
    search.told, settled = set(listing.held), set[str]()

    def look() -> Withdrawal | None:
        nonlocal settled
        search.follow(dict(search.seen))
        if (doubted := search.doubted()) - settled:
            on_doubt()
        if found := search.settle():
            on_doubt()
        settled = doubted
        return found

    return look


def search_of(manifest: Manifest, data: Path, patterns: Sequence[str]) -> "Search":
    if not manifest.contents:
        return Search(dict.fromkeys(manifest.report.read), Listing(), data, patterns)
    listing = manifest.read_listing()
    files = dict.fromkeys(listing.unread) | {x: listing.files.get(x) for x in listing.held}
    return Search(files, listing, data, patterns, manifest.read_contents)


class Search:
    """Follows a listing's files through the changes to a folder."""

    def __init__(
        self,
        files: Files,
        listing: Listing,
        data: Path,
        patterns: Sequence[str],
        contents: Callable[[], Contents] = Contents,
    ) -> None:
        self.data, self.patterns, self.top = data, patterns, Path(os.path.abspath(data))
        self._files, self._listing, self._kept = files, listing, KeptFiles(listing, contents)
        self._paths = {name: path_of(name, self.top) for name in files}
        self._stamps = {name: stamp[:2] for name, stamp in files.items() if stamp}
        self._in_place = {str(self._paths[name]): stamp for name, stamp in self._stamps.items()}
        self._known = {*self._stamps.values(), *listing.excluded}
        self._read_at = min((max(x.modified, x.read) for x in files.values() if x), default=0)
        self._by_folder: dict[str, list[str]] = defaultdict(list)
        for name, path in self._paths.items():
            for folder in {os.path.dirname(f(path)) for f in (os.path.abspath, os.path.realpath)}:
                self._by_folder[folder].append(name)
        near = (self.top, *map(Path, self._by_folder))
        folders = {each for x in near for each in (x, *x.parents)}
        # The ignore files and folders at which a change may exclude a file.
        self.seen: dict[Path, Signature] = {x / IGNORE_FILE: () for x in folders}
        self.seen |= {x: () for x in folders if x.is_relative_to(self.top)}
        self.named, self._gone, self._unseen = set[str](), set[str](), set[str]()
        self.altered: dict[str, tuple[int, int]] = {}  # the size and time now in each one's place
        self.placed: dict[Path, Signature] = {}  # each file's, when it was last followed
        self._with_closed = set[Path]()  # the folders of closed files that have not changed
        self._locked = set[Path]()  # each may have taken a moved file's place
        self.told = set[str]()  # of the deleted ones
        self._tree = Tree(data, self._is_new)  # which is listed once a file has left its place

    def follow(self, changed: Collection[Path], lists_all: bool = False) -> None:
        """Looks again at the files that changes at these folders and ignore files may concern."""
        exclusions = Exclusions(self.data, self.patterns, to_read=False)
        is_broad = any(x.name == IGNORE_FILE for x in changed)
        closed = {x for x in changed if not (is_broad or exclusions.enter(x))}
        inside = tuple(f"{x}{os.sep}" for x in closed)  # a link to one hides that it was moved
        folders = [*map(str, changed), *(x for x in self._by_folder if x.startswith(inside))]
        near = (name for x in folders for name in self._by_folder.get(x, ()))
        names = set(self._paths if is_broad else near)
        self.placed |= {self._paths[name]: placement(self._paths[name]) for name in names}
        self.named = self.named - names | {x for x in names if exclusions.excludes(self._paths[x])}
        stamps = {name: size_and_time(self._paths[name]) for name in names}
        look = Look(self.data, self._files, self._listing.mounts, self._listing.strays)
        absent = {name for name, now in stamps.items() if not now}
        gone = {x for x in absent if not (look.hider(x) or os.path.exists(self._paths[x]))}
        self.altered = {name: now for name, now in self.altered.items() if name not in names}
        self.altered |= {k: x for k, x in stamps.items() if x and x != self._stamps.get(k, x)}
        listed, stale = self._tree.folders, set(changed)
        if is_broad:
            listed.clear()
        elif gone - self._gone:  # it may have been written over a closed one, in place
            stale.update(self._with_closed, (x.parent for x, _ in self._tree.files(closed=True)))
        self._gone, self._unseen = self._gone - names | gone, self._unseen - names | absent - gone
        if self.named or self._gone or self._unseen or self.altered or listed or lists_all:
            stale = listed.keys() & stale if listed else {self.top}
            self._tree.update(stale, exclusions, self._watch)

    def first_of(self, copies: Iterable[str]) -> Iterator[str]:
        """Yields them up to one that is as it was listed, since that alone keeps their text."""
        for name in copies:
            yield name
            if not (name in self._gone or name in self._unseen or name in self.altered):
                return

    def homes(self, name: str) -> list[Path]:
        """Lists a file's own place, and those in the open to which it may have moved."""
        has_left = name in self._gone or name in self.altered
        return [self._paths[name], *(self._tree.alike(self._stamps.get(name)) if has_left else ())]

    def alike(self) -> set[str]:
        """Finds the absent files that a new closed one is like, in size and time or in name."""
        new = {(path.name, x.stamp) for path, x in self._newly_closed().items()}
        stamps, names = {x for _, x in new}, {name for name, x in new if x not in self._known}
        gone = self._gone & self._stamps.keys()
        like = {x for x in gone if self._paths[x].name in names or self._stamps[x] in stamps}
        return like | self.left_unseen()

    def left_unseen(self) -> set[str]:
        """Finds the files out of sight that are closed now, as when their leaving emptied a share.

        A size and time show that, with the name too if some file in sight had the same.
        """
        if not self._unseen:
            return set()
        new = {(path.name, x.stamp) for path, x in self._newly_closed().items()}
        others = {x for name, x in self._stamps.items() if name not in self._unseen}
        stamps = {x for _, x in new} - others - self._listing.excluded
        own = {x: self._stamps[x] for x in self._unseen & self._stamps.keys()}
        return {x for x in own if (self._paths[x].name, own[x]) in new or own[x] in stamps}

    def untraced(self) -> set[str]:
        """Finds the files that are nowhere in the open, while a closed one of their kind is new."""
        new = {
            reader(x.name) for x, y in self._newly_closed().items() if y.stamp not in self._known
        }
        return {x for x in self._deleted() & self._stamps.keys() if reader(x) in new}

    def doubted(self) -> set[str]:
        may_be_any = any(x.stamp not in self._known for x in self._newly_closed().values())
        gone = self._gone & self._stamps.keys() if may_be_any else set()
        return self.named | self.alike() | gone | set(self._supplanted())

    def settle(self) -> Withdrawal | None:
        """Finds what is to be withdrawn. A file that is just being saved gets a second look."""
        found, closed = self.judge(self.doubted()), self._newly_closed()
        stamps = {each.stamp for each in closed.values()}
        if found and any(self._stamps[x] not in stamps for x in found.files - self.named):
            time.sleep(SAVE_SECONDS)
            self.follow(dict(self.seen))
            found = self.judge(self.doubted())
            if found and not (self._unseen or self._locked):
                found = found._replace(settled={self._arrival(*each) for each in closed.items()})
        if not found:
            self._name_deleted()
        return found

    def judge(self, doubted: set[str]) -> Withdrawal | None:
        if not doubted:
            return None
        held = self._listing.held_by
        sought = set[bytes]().union(*map(held, doubted))
        for name in self._paths.keys() - doubted - self._gone - self._unseen - self.altered.keys():
            sought -= held(name)
        others = {self._name_of(path): path for path, _ in self._tree.files(closed=False)}
        others |= {x: self._paths[x] for x in self.altered.keys() - self.named}
        kept = self._kept.holders(sought, others)
        lost = sought.difference(*(lines for _, lines in kept.values()))
        losing = self.named | {name for name in doubted if lost & held(name)}
        if not losing:
            return None
        lost &= set[bytes]().union(*map(held, losing))
        elsewhere = self._unseen - losing | self._may_live_on(losing)
        unsure = {each for name in elsewhere for each in lost & held(name)}
        edited = set[bytes]().union(*map(held, (losing & self.altered.keys()) - self.named))
        return Withdrawal(losing, lost - unsure, kept, unsure, shut=lost - edited)

    def mail_beside(self, change: Withdrawal) -> dict[str, Path]:
        """Lists the kept mail if a message goes, since a listing has no record of quotations."""
        if not (change.unsure and MAIL.intersection(map(reader, change.files))):
            return {}
        files = {x: self._paths[x] for x in self._paths.keys() - self.named - self._gone}
        files |= {self._name_of(path): path for path, _ in self._tree.files(closed=False)}
        return {x: files[x] for x in sorted(files.keys() - self._unseen) if reader(x) in MAIL}

    def _may_live_on(self, losing: set[str]) -> set[str]:
        """Finds those that may have moved to a share out of sight, or be quoted in kept mail."""
        closed = {each.stamp for each in self._newly_closed().values()}
        moved = {
            x for x in losing & self._gone if self._unseen and self._stamps.get(x) not in closed
        }
        mail = {name for name in self._paths if reader(name) in MAIL}
        return moved | (mail & losing if mail - losing else set())

    def _supplanted(self) -> Iterator[str]:
        """Yields the changed files that may lie in a closed place, with another in their own."""
        tree, marks = self._tree, self._listing.marks or set()
        kept = {seen.inode for seen in tree.open_files()} if self.altered else set()
        new = {path: x for path, x in self._newly_closed().items() if x.inode not in kept}
        stamps = {x.stamp for x in new.values()}
        edited = (each for each in new.items() if each[1].stamp not in self._known)
        has_come = any(self._arrival(path, x) not in marks for path, x in edited)
        may_be_any = has_come or any(x.is_shut for x in new.values())
        self._locked = set()
        for name in self.altered:
            if self._stamps[name] in stamps:
                yield name
            elif may_be_any and tree.identity(path := self._paths[name]) not in marks:
                if _can_read(path):
                    yield name
                else:
                    self._locked.add(path)

    def unlocked(self) -> set[Path]:
        """Finds the folders of files that can be judged now, after they could not be read."""
        return {path.parent for path in self._locked if _can_read(path)}

    def _arrival(self, path: Path, seen: Seen) -> bytes:
        """Marks a closed file's coming to its place. With no time of birth, any change is one."""
        return self._tree.identity(path) or self._tree.mark(path, seen.stamp)

    def _newly_closed(self) -> dict[Path, Seen]:
        """Finds those that have come or changed. A listing with no marks goes by their times."""
        since = self._read_at if self._listing.marks is None else None
        return {
            path: seen
            for path, seen in self._tree.files(closed=True)
            if since is None or seen.stamp[1] > since or seen.stamp in self._known or seen.is_shut
        }

    def _is_new(self, path: str, stamp: tuple[int, int], version: bytes) -> bool:
        if version in (self._listing.marks or ()):
            self._with_closed.add(Path(path).parent)
            return False
        return self._in_place.get(path) != stamp

    def _name_of(self, path: Path) -> str:
        return printable(path.relative_to(self.top).as_posix())

    def _watch(self, folder: Path) -> None:
        for path in {folder, folder / IGNORE_FILE}.difference(self.seen):
            self.seen[path] = signature(path)

    def _deleted(self) -> set[str]:
        moved = {seen.stamp for seen in self._tree.open_files()} if self._gone else set()
        return {x for x in self._gone if self._stamps.get(x) not in moved}

    def _name_deleted(self) -> None:
        deleted = self._deleted() - self.told
        ignore_files = (path for path in self.seen if path.name == IGNORE_FILE)
        if deleted and (self.patterns or any(map(os.path.exists, ignore_files))):
            self.told |= deleted
            _log.warning(UNTRACED, some(deleted))


def _can_read(path: Path) -> bool:
    with suppress(OSError), path.open("rb"):
        return True
    return False


def placement(path: Path) -> Signature:
    """Changes if a file is written, or if it or one of its folders is moved behind a link."""
    return *(size_and_time(path) or ()), os.path.realpath(path)


def signature(path: Path) -> Signature:
    try:
        seen = stat(path)
    except OSError as error:
        return (error.errno or 0,)
    return seen.st_dev, seen.st_ino, seen.st_size, seen.st_mtime_ns, seen.st_ctime_ns
