"""What a snapshot was made from: digests of its files and passages, and no text.

It stays at the office, since whoever has it can test a guess at a passage.
"""

import errno
import hashlib
import os
import time
from collections.abc import Collection, Sequence, Set
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

import msgspec
from msgspec import field

from splitlap.records.edited_chats import Answer
from splitlap.records.folder import NO_TEXT, ONLY_QUOTES, list_files
from splitlap.records.formats import found, html, json, mail
from splitlap.records.formats.colours import COVERED
from splitlap.records.formats.delimited import MIXED, STRAY_QUOTE
from splitlap.records.formats.guard import TOO_HARD
from splitlap.records.formats.plain import LONG_LINE
from splitlap.records.formats.readers import reader
from splitlap.records.formats.rows import NO_HEADER, TOO_WIDE
from splitlap.records.layouts import (
    MISWRITTEN,
    NO_NOTES,
    NO_PROSE,
    NOT_TO_LEARN,
    ODD_WEIGHT,
)
from splitlap.records.lines import DIGEST_BYTES, KEY_BYTES, Piece, settings
from splitlap.records.presence import (
    TOP,
    Look,
    Stamp,
    changed_at,
    folders_of,
    is_replaced,
    is_shut,
    is_stale_link,
    is_within,
    path_of,
    top_of,
)
from splitlap.records.report import Report, some
from splitlap.records.tree import Marks
from splitlap.records.vouching import Replaced, Row
from splitlap.text import counted

UNMOUNTED = "is empty, where a disk or share was mounted; mount it again, or remove the folder"
# A file that gives nothing for one of these reasons was read, and its author took the text out.
TAKEN_OUT: tuple[str, ...] = (
    NO_TEXT,
    NO_NOTES,
    ONLY_QUOTES,
    found.CONCEALED,
    mail.DELETED,
    *NOT_TO_LEARN,
)
TAKEN_OUT += COVERED, html.CROSSED, html.LINKED
# These begin the reasons for which a sheet, a page or many rows can be there and yet unread.
# A missing field is none of them, since an export may leave out one that was cleared.
FAULTS = (
    *(NO_PROSE, NO_HEADER, STRAY_QUOTE, TOO_WIDE, TOO_HARD, LONG_LINE, ODD_WEIGHT, *MISWRITTEN),
    *(json.INVALID, json.NOT_OBJECT, json.NOT_UNICODE, json.TWICE),
    *(mail.CUT_SHORT, mail.BROKEN_HEADER, MIXED, found.NEEDS),
    *(found.DAMAGED, found.TORN, found.UNCOMPUTED, found.UNREADABLE, found.NESTED, found.TOO_HEAVY),
    *(found.MISCODED, found.UNDECLARED, found.UNMAPPED, found.SCANNED),
)
BAD_OFFSET = f"{found.UNREADABLE} ({os.strerror(errno.EINVAL)})"  # as a damaged archive gives
IN_PART = "can no longer be read whole, so its deleted text is not withdrawn; mend it and reread"
LEFT_EARLY = "was changed or removed before all of it was prepared; give --reread"


class Listed(NamedTuple):
    """One reading's files."""

    files: dict[str, Stamp]
    marks: Marks
    missed: set[str]  # those that were listed, and then out of reach


class Withdrawal(NamedTuple):
    """What an exclusion changes."""

    files: set[str]
    lost: set[bytes]  # their documents and pieces that no kept file holds
    kept: dict[str, tuple[Stamp, set[bytes]]]  # the new and changed files that hold the others
    unsure: Set[bytes] = frozenset()  # those that only files out of sight may hold
    settled: Set[bytes] = frozenset()  # the places of the closed files whose coming it answers
    shut: Set[bytes] = frozenset()  # the lost ones that no edit of their file may have replaced
    dealt: Sequence[tuple[str, Stamp]] = ()  # a run's new shares, all of which is to be taught


class Source(msgspec.Struct, array_like=True):
    """One document. Its tokens are marked with its place in the list, counted from 1."""

    digest: bytes
    is_chat: bool
    pieces: list[Piece]  # those that are not withdrawn
    answers: tuple[Answer, ...] = ()  # all that it taught, if it is a chat
    sentences: bytes = b""  # their digests, end to end; release 0.2.0 kept those of lines
    replaced: Replaced = "unknown"

    @property
    def marks(self) -> set[bytes]:
        own = self.sentences
        return {own[at : at + KEY_BYTES] for at in range(0, len(own), KEY_BYTES)}


class Version(msgspec.Struct, array_like=True):
    """A document of prose as release 0.2.0 stored it, with a serial digest for each short line."""

    digest: bytes
    lines: list[tuple[bytes, bool]]  # the first of each is its key
    files: set[str]
    serials: list[bytes]


class Listing(msgspec.Struct):
    """What a training office reads of its `Contents`. The rest takes thrice the text's size."""

    files: dict[str, Stamp] = {}
    held: dict[str, msgspec.Raw] = {}
    columns: tuple[str, ...] = ()
    mounts: set[str] = set()
    marks: set[bytes] | None = None
    excluded: set[tuple[int, int]] = set()
    unread: set[str] = set()
    awaited: set[str] = set()
    recalled: set[bytes] = set()
    expected: set[str] = set()
    patterns: tuple[str, ...] = ()
    stock: set[int] = set()
    struck: set[bytes] = set()
    strays: set[str] = set()
    top: bytes = b""

    def held_by(self, name: str) -> set[bytes]:
        own = self.held.get(name)
        return msgspec.msgpack.decode(own, type=set[bytes]) if own else set()


class Contents(msgspec.Struct):
    files: dict[str, Stamp] = field(default_factory=dict)
    sources: list[Source] = field(default_factory=list)
    withdrawn: set[bytes] = field(default_factory=set)  # pieces, which may have been learnt
    held: dict[str, set[bytes]] = field(default_factory=dict)  # each file's documents and pieces
    mounts: set[str] = field(default_factory=set)  # folders of those files
    columns: tuple[str, ...] = ()
    versions: list[Version] = field(default_factory=list)  # until `upgrade`
    faults: dict[str, int] | None = None  # each file's, when its text last followed it
    # All the answers of each chat in the folder that a reread did not teach whole.
    chats: dict[bytes, tuple[Answer, ...]] = field(default_factory=dict)
    # By reason, the documents whose pseudonyms are to be checked. A reread draws none again.
    doubts: dict[str, set[bytes]] = field(default_factory=dict)
    wrappings: dict[bytes, bytes] = field(default_factory=dict)  # see `wrapping_of`; by document
    returned: set[int] = field(default_factory=set)  # sentences that were withdrawn and came back
    learnt: set[bytes] = field(default_factory=set)  # pieces, by the job's starting model
    # The sentences and exchanges that held-out text shares with the rest, if some is left out.
    common: set[bytes] = field(default_factory=set)
    # By document of release 0.2.0 that has no wrapping yet: each line's key, and if it is short.
    unrecorded: dict[bytes, list[tuple[bytes, bool]]] = field(default_factory=dict)
    marks: set[bytes] | None = None  # all its `Marks`; release 0.3.0 kept none
    excluded: set[tuple[int, int]] = field(default_factory=set)  # withdrawn files' sizes and times
    owed: set[bytes] | None = None  # pieces that were read, and are in no sealed part; likewise
    unread: set[str] = field(default_factory=set)  # files and folders that are `Listed.missed`
    awaited: set[str] = field(default_factory=set)  # the files that all pending text waits for
    # By piece: the place of the reread that last erased it, and its rows `among_training`.
    # The withdrawals that count as no reread have the places -1, -2 and so on.
    erased: dict[bytes, tuple[int, set[int]]] = field(default_factory=dict)
    names: set[bytes] = field(default_factory=set)  # keys of listed ones that no document shows
    recalled: set[bytes] = field(default_factory=set)  # pieces to prepare again, if never learnt
    tested: bytes = b""  # the mark of the test folder whose copies the files were searched for
    patterns: tuple[str, ...] = ()  # of `--exclude`, as the files were last listed
    spellings: dict[bytes, int] = field(default_factory=dict)  # of the lines, as they were taught
    expected: set[str] = field(default_factory=set)  # the last job's files on `unread` shares
    # Pieces whose file has gone while a share was out of sight, perhaps to that share.
    strayed: set[bytes] = field(default_factory=set)
    stock: set[int] = field(default_factory=set)  # the documents that teach boilerplate
    strays: set[str] = field(default_factory=set)  # see `Look`
    top: bytes = b""  # the folder's own path; release 0.5.0 kept none
    struck: set[bytes] = field(default_factory=set)  # plain answers that a file rates as bad
    rows: dict[str, list[Row]] = field(default_factory=dict)  # by file, as it was last read
    shut: set[bytes] = field(default_factory=set)  # as in `Withdrawal`, until it is taught again

    @property
    def present(self) -> set[bytes]:
        """All that the files hold. A reread erases the rest."""
        return self.strayed.union(*self.held.values())

    def upgrade(self) -> None:
        """Gives the short lines that release 0.2.0 taught the digests that they have today."""
        present = self.present if self.versions else set()
        renamed: dict[bytes, tuple[bytes, list[bytes]]] = {}  # each with the lines above it
        keys = {each.digest: [key for key, _ in each.lines] for each in self.versions}
        for each in (x for x in self.versions if x.digest in present):
            own, shorts = keys[each.digest], [serial in present for serial in each.serials]
            self.unrecorded[each.digest] = list(zip(own, shorts, strict=True))
            names = [x if x in present else key for x, key in zip(each.serials, own, strict=True)]
            for at, (digest, near, _) in enumerate(settings(own, shorts)):
                if shorts[at]:
                    renamed[names[at]] = digest, names[near:at]
                    for file in each.files & self.held.keys():
                        self.held[file].add(digest)
        for source in (x for x in self.sources if self.versions and not x.is_chat):
            had, source.pieces = source.pieces, []
            source.sentences = b"".join(keys.get(source.digest, ()))
            for at, piece in enumerate(had):
                (digest, above), lead = renamed.get(piece.digest, (piece.digest, [])), 0
                while lead < min(at, len(above)) and had[at + ~lead].digest.startswith(
                    above[~lead]
                ):
                    lead += 1
                source.pieces.append(piece._replace(digest=digest, setting=b"", lead=lead))
        self.versions = []

    def untaught(self) -> set[bytes]:
        """Stands in for `owed` in a snapshot that release 0.3.0 left half prepared."""
        pieces = (piece.digests for source in self.sources for piece in source.pieces)
        answers = (answer.piece for each in self.chats.values() for answer in each)
        return self.present.difference(self.withdrawn, answers, *pieces)

    def sealed_files(self) -> set[str]:
        """Finds those that release 0.3.0 prepared whole. They may be read otherwise today."""
        if self.marks is not None or self.withdrawn:  # kept mail may then have more to give
            return set()
        sealed = {source.digest for source in self.sources}
        due = {x for x in self.owed or () if len(x) > DIGEST_BYTES} - sealed  # documents, not lines
        whole = (x for x, own in self.held.items() if own & sealed and own.isdisjoint(due))
        return {name for name in whole if not is_within(name, self.unread)}

    def withdraw(self, change: Withdrawal) -> None:
        """Notes the new homes of the text that stays. Those count as changed until a reread."""
        staying = self.present - change.lost if change.kept else set()
        for name in change.files:
            self.held.pop(name, None)
            if stamp := self.files.pop(name, None):
                self.excluded.add(stamp[:2])
        for name, own in self.held.items():
            if own & change.lost:
                own -= change.lost
                self._unstamp(name)
        for name, (stamp, own) in change.kept.items():
            self._add_home(name, stamp, own & staying)
        for name, stamp in change.dealt:
            self.held.setdefault(name, set())
            self.files[name] = stamp
        if self.marks is not None:
            self.marks |= change.settled
        self.strayed = self.strayed - change.lost | change.unsure - self.present
        self.shut |= change.shut
        self.unread -= change.files
        self.awaited = set()  # a kept file may now hold what they owe

    def _unstamp(self, name: str) -> None:
        if name in self.files:
            self.files[name] = self.files[name]._replace(digest=b"")

    def is_as_listed(self, name: str, listed: Listed) -> bool:
        """Tells whether a file of a later reading is one that this listing asked for."""
        then, now = self.files.get(name), listed.files.get(name)
        is_same = bool(then and now and then.digest and then.digest == now.digest)
        return is_same or is_within(name, self.unread)

    def strike(self, struck: set[bytes]) -> None:
        self.struck = struck
        for own in self.held.values() if struck else ():
            own -= struck

    def take_reading(
        self,
        data: Path,
        listed: Listed,
        found: dict[str, set[bytes]],
        in_skipped_rows: dict[str, set[bytes]],
        columns: Sequence[str],
        report: Report,
        is_rest: bool,
    ) -> None:
        """Notes what each file holds. A reading that `is_rest` of the last keeps that one's list.

        Text that is owed and was not found stays so while a file that may hold it cannot be read.
        """
        if not is_rest and self.top != (top := top_of(data)):
            self.mounts -= {TOP} if self.top else set()  # another folder is no share that is down
            self.top = top
        files, held, away = dict(listed.files), dict(found), self._away(data, listed, report)
        unknown, faults = self._keep_unknown(files, held, in_skipped_rows, columns, report)
        lacking = (self.owed or set()).difference(*found.values())
        owing = {name for name, own in self.held.items() if not lacking.isdisjoint(own)}
        shares = {name for name in away if not is_stale_link(path_of(name, data), data)}
        if is_rest:
            self._follow_strayed(listed, found, lacking)
        self.strayed &= lacking | self.recalled if shares else self.recalled
        self.owed = self.strayed & lacking | {
            x for name in owing for x in self.held[name] & lacking
        }
        hidden = away | listed.missed | report.skipped.keys() - self.unread
        unread = {x for x in self.unread if x not in found and is_within(x, hidden)}
        if is_rest:
            for name in [x for x in listed.files if self.is_as_listed(x, listed)]:
                self.files[name] = listed.files[name]
                if name in self.unread and self.held.get(name, set()) - found.get(name, set()):
                    self._unstamp(name)  # its deleted text waits for a reread
                if name in found:
                    self.held.setdefault(name, set()).update(found[name])
            for name in owing - unknown:
                if not self.is_as_listed(name, listed):
                    self._unstamp(name)
                    report.skip(name, LEFT_EARLY)
            self.unread = unread | {x for x in listed.missed if is_within(x, self.unread)}
        else:
            self.files, self.held, self.faults, self.columns = files, held, faults, tuple(columns)
            if not unknown:
                self.marks, self.excluded = listed.marks.closed | listed.marks.kept, set()
            elif self.marks is not None:  # a file that could not be read may be a newly closed one
                self.marks = self.marks & listed.marks.closed | listed.marks.kept
            self.unread = unread | listed.missed
            still = {folder for name in unknown | unread for folder in (name, *folders_of(name))}
            folders = {x for name in (*held, *self.unread) for x in (name, *folders_of(name))}
            self.mounts = self.mounts & still | folders.intersection(report.mounts)
        self.awaited = self.unread | owing & unknown
        self.awaited |= {name for name in unknown if self.strayed and is_within(name, shares)}
        self.expected = {name for name in self.expected if is_within(name, self.unread)}

    def _follow_strayed(
        self, listed: Listed, found: dict[str, set[bytes]], lacking: set[bytes]
    ) -> None:
        """Notes the files in which such text has turned up, and what more has lost its file."""
        present = self.present if self.strayed else set()
        for name in found.keys() & listed.files.keys():
            if found[name] & self.strayed:
                self._add_home(name, listed.files[name], found[name] & present)
        for name in self.held.keys() - listed.files.keys():
            self.strayed |= self.held[name] & lacking

    def _add_home(self, name: str, stamp: Stamp, pieces: set[bytes]) -> None:
        """Takes all that it has of the job's text, since no later search reads it again."""
        self.held.setdefault(name, set()).update(pieces)
        self.files.setdefault(name, stamp._replace(digest=b""))

    def await_shares(self, last: Listing, data: Path, report: Report) -> None:
        """Notes the places that gave the `last` listing its files, and are now out of sight."""
        places = {x for name in (*last.held, *last.unread) for x in (name, *folders_of(name))}
        failed = (name for name in places.difference(last.held) if has_failed(name, report))
        away = {name for name in failed if not is_shut(path_of(name, data))}
        away = {name for name in away if not is_stale_link(path_of(name, data), data)}
        latest = max((each.read for each in last.files.values()), default=0)
        newest_first = sorted(last.files.items(), key=lambda each: -each[1].read)
        read_at = {x: own.read for name, own in newest_first if own.read for x in folders_of(name)}
        files = dict.fromkeys(last.expected) | last.files
        closed = {name.rstrip("/") for name in report.excluded}
        mounts = last.mounts if last.top == self.top else last.mounts - {TOP}
        unmounted = {
            name
            for name in (places & mounts).difference(report.mounts)
            if os.path.isdir(path_of(name, data))
            and not is_within(name, closed)
            and not is_replaced(x in self.files for x in files if name in folders_of(x))
        }
        for name in sorted(places.intersection(report.bare_folders) | unmounted):
            was_emptied = changed_at(path_of(name, data)) > read_at.get(name, latest)
            if not was_emptied or (name in last.mounts and name not in report.mounts):
                report.skip(name, UNMOUNTED)
                self.mounts.add(name)
                away.add(name)
        self.unread, self.awaited = self.unread | away, self.awaited | away
        self.expected |= {name for name in files if is_within(name, unmounted & away)}
        self.strays |= {name for name in self.files if is_within(name, unmounted & away)}

    def _away(self, data: Path, listed: Listed, report: Report) -> set[str]:
        """Reports the places that hid files from the walk, or that hide them now."""
        files = dict.fromkeys(self.unread | self.expected) | self.files
        look, found = Look(data, files, self.mounts, self.strays), listed.files.keys() - self.strays
        walked = {x for name in self.files.keys() & found for x in folders_of(name)}
        closed = {name.rstrip("/") for name in report.excluded}
        missing = (self.held.keys() | self.unread) - listed.files.keys()
        hiders = {look.hider(name) for name in missing if not is_within(name, closed)}
        away = {x for x in hiders - walked if x} | self.mounts.intersection(report.bare_folders)
        away |= look.still_unmounted(self.unread if self.expected else ())
        for name in sorted(away - report.skipped.keys()):
            report.skip(name, UNMOUNTED)
        down = {x for name in away for x in (name, *folders_of(name))} & self.mounts
        down -= set(report.mounts)
        self.strays = {name for name in listed.files if is_within(name, down)}
        return away

    def _keep_unknown(
        self,
        files: dict[str, Stamp],
        held: dict[str, set[bytes]],
        in_skipped_rows: dict[str, set[bytes]],
        columns: Sequence[str],
        report: Report,
    ) -> tuple[set[str], dict[str, int]]:
        """Failing to read a text is no proof that it is gone, so adds that to `files` and `held`.

        Returns the files that could not be read whole, and each file's faults.
        """
        unknown = set()
        unread = unread_in(report)
        faults = {name: count for name in report.skipped if (count := _faults(report, name))}
        before = dict(faults) if self.faults is None else self.faults
        for name, old in self.held.items():
            is_same = name in files and b"" != files[name].digest == self.files[name].digest
            if name not in held and is_within(name, unread):
                unknown.add(name)
                held[name], files[name] = old, self.files[name]
                faults[name] = before.get(name, 0)
            elif is_same and tuple(columns) == self.columns:
                held[name], faults[name] = held.get(name, set()) | old, before.get(name, 0)
            # A row that was always bad must not keep its file's deleted text for ever.
            elif faults.get(name, 0) > before.get(name, 0) or found.FILTERED in report.skipped.get(
                name, ()
            ):
                held[name], faults[name] = held.get(name, set()) | old, before.get(name, 0)
                files.setdefault(name, self.files[name])
                unknown.add(name)
                report.skip(name, IN_PART)
            elif name in in_skipped_rows and tuple(columns) == self.columns:
                held[name] = held.get(name, set()) | in_skipped_rows[name]
        files |= dict.fromkeys(held.keys() - files.keys(), Stamp(0, 0, b""))
        return unknown, {name: count for name, count in faults.items() if count}


def has_failed(name: str, report: Report) -> bool:
    """Tells whether its disk or its share, and not what is in it, kept it from being read."""
    reasons = (x for x in report.skipped.get(name, ()) if not x.startswith(BAD_OFFSET))
    return any(why.startswith((found.UNREADABLE, "is a broken link")) for why in reasons)


def unread_in(report: Report) -> set[str]:
    return {name for name, reasons in report.skipped.items() if not _is_taken_out(reasons)}


def _is_taken_out(reasons: Collection[str]) -> bool:
    is_whole = all(why.endswith(found.CHECK) for why in reasons)
    return is_whole or any(why.startswith(TAKEN_OUT) for why in reasons)


def _faults(report: Report, name: str) -> int:
    return sum(each.count for why, each in report.skipped[name].items() if why.startswith(FAULTS))


def stamps(
    data: Path, ignore: Path, known: dict[str, Stamp], exclude: Sequence[str] = ()
) -> dict[str, Stamp]:
    files = list_files(data, Report(), ignore, exclude)
    return {name: stamp for name, path in files if (stamp := stamp_of(path, known.get(name)))}


def stamp_of(path: Path, known: Stamp | None) -> Stamp | None:
    """Only a file whose size or time has changed is read."""
    with suppress(OSError):
        if reader(path.name) and path.is_file():
            seen = path.stat()
            if known and known.digest and known[:2] == (seen.st_size, seen.st_mtime_ns):
                return known
            with path.open("rb") as file:
                digest = hashlib.file_digest(file, "sha256").digest()[:16]
            return Stamp(seen.st_size, seen.st_mtime_ns, digest, time.time_ns())
    return None


def differences(old: dict[str, Stamp], new: dict[str, Stamp]) -> str:
    """Such as `1 file deleted (a.txt), 1 file added (b.txt)`."""
    kinds = {
        "deleted": old.keys() - new.keys(),
        "changed": {n for n in old.keys() & new.keys() if old[n].digest != new[n].digest},
        "added": new.keys() - old.keys(),
    }
    return ", ".join(
        f"{counted(len(names), 'file')} {kind} ({some(names)})"
        for kind, names in kinds.items()
        if names
    )
