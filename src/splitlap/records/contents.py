"""What a snapshot was made from: digests of its files and passages, and no text.

It stays at the office, since whoever has it can test a guess at a passage.
"""

import hashlib
import time
from collections.abc import Collection, Sequence
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

import msgspec
from msgspec import field

from splitlap.records.edited_chats import Answer
from splitlap.records.folder import NO_TEXT, ONLY_QUOTES, list_files
from splitlap.records.formats import found, json, mail
from splitlap.records.formats.delimited import MIXED, STRAY_QUOTE
from splitlap.records.formats.guard import TOO_HARD
from splitlap.records.formats.plain import LONG_LINE
from splitlap.records.formats.readers import reader
from splitlap.records.formats.rows import NO_HEADER, TOO_WIDE
from splitlap.records.layouts import (
    BAD_ANSWER,
    MISWRITTEN,
    NO_ANSWER,
    NO_NOTES,
    NO_PROSE,
    ODD_WEIGHT,
)
from splitlap.records.lines import KEY_BYTES, Piece, settings
from splitlap.records.report import Report, some
from splitlap.text import counted

UNMOUNTED = "is empty, where a disk or share was mounted; mount it again, or remove the folder"
# A file that gives nothing for one of these reasons was read, and its author took the text out.
TAKEN_OUT = NO_TEXT, NO_NOTES, ONLY_QUOTES, found.CONCEALED, mail.DELETED, BAD_ANSWER, NO_ANSWER
# These begin the reasons for which a sheet, a page or many rows can be there and yet unread.
# A missing field is none of them, since an export may leave out one that was cleared.
FAULTS = (
    *(NO_PROSE, NO_HEADER, STRAY_QUOTE, TOO_WIDE, TOO_HARD, LONG_LINE, ODD_WEIGHT, *MISWRITTEN),
    *(json.INVALID, json.NOT_OBJECT, json.NOT_UNICODE, json.TWICE),
    *(mail.CUT_SHORT, mail.BROKEN_HEADER, MIXED, found.NEEDS),
    *(found.DAMAGED, found.TORN, found.UNCOMPUTED, found.UNREADABLE, found.NESTED, found.TOO_HEAVY),
    *(found.MISCODED, found.UNDECLARED, found.UNMAPPED, found.SCANNED),
)
IN_PART = "can no longer be read whole, so its deleted text is not withdrawn; mend it and reread"


class Stamp(NamedTuple):
    size: int
    modified: int
    digest: bytes
    read: int = 0  # when the digest was taken; release 0.2.0 did not note that


class Source(msgspec.Struct, array_like=True):
    """One document. Its tokens are marked with its place in the list, counted from 1."""

    digest: bytes
    is_chat: bool
    pieces: list[Piece]  # those that are not withdrawn
    answers: tuple[Answer, ...] = ()  # all that it taught, if it is a chat
    sentences: bytes = b""  # their digests, end to end; release 0.2.0 kept those of lines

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

    @property
    def present(self) -> set[bytes]:
        """All that the files hold. A reread erases the rest."""
        return set().union(*self.held.values())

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

    def forget(self, names: Collection[str]) -> None:
        """Takes these files to be gone, and all others to be as they were."""
        self.held = {name: each for name, each in self.held.items() if name not in names}
        self.files = {name: each for name, each in self.files.items() if name not in names}

    def take_reading(
        self,
        files: dict[str, Stamp],
        held: dict[str, set[bytes]],
        in_skipped_rows: dict[str, set[bytes]],
        columns: Sequence[str],
        report: Report,
    ) -> None:
        """Notes what each file holds. Failing to read a text is no proof that it is gone."""
        away = self.mounts.intersection(report.bare_folders)
        for name in sorted(away):
            report.skip(name, UNMOUNTED)
        unread = {name for name, reasons in report.skipped.items() if not _is_taken_out(reasons)}
        faults = {name: count for name in report.skipped if (count := _faults(report, name))}
        before = dict(faults) if self.faults is None else self.faults
        for name, old in self.held.items():
            is_same = name in files and files[name].digest == self.files[name].digest
            if name not in held and not unread.isdisjoint([name, *_folders(name)]):
                held[name], files[name] = old, self.files[name]
                faults[name] = before.get(name, 0)
            elif is_same and tuple(columns) == self.columns:
                held[name], faults[name] = held.get(name, set()) | old, before.get(name, 0)
            # A row that was always bad must not keep its file's deleted text for ever.
            elif faults.get(name, 0) > before.get(name, 0) or found.FILTERED in report.skipped.get(
                name, ()
            ):
                held[name], faults[name] = held.get(name, set()) | old, before.get(name, 0)
                files.setdefault(name, self.files[name])  # a read error leaves it without a stamp
                report.skip(name, IN_PART)
            elif name in in_skipped_rows and tuple(columns) == self.columns:
                held[name] = held.get(name, set()) | in_skipped_rows[name]
        self.faults = {name: count for name, count in faults.items() if count}
        self.held = {name: held[name] for name in held if name in files}
        self.files, self.columns = files, tuple(columns)
        folders = {folder for name in held for folder in _folders(name)}
        self.mounts = away | folders.intersection(report.mounts)


def _is_taken_out(reasons: Collection[str]) -> bool:
    is_whole = all(why.endswith(found.CHECK) for why in reasons)
    return is_whole or any(why.startswith(TAKEN_OUT) for why in reasons)


def _faults(report: Report, name: str) -> int:
    return sum(each.count for why, each in report.skipped[name].items() if why.startswith(FAULTS))


def _folders(name: str) -> list[str]:
    return [str(folder) for folder in Path(name).parents[:-1]]


def stamps(
    data: Path, ignore: Path, known: dict[str, Stamp], exclude: Sequence[str] = ()
) -> dict[str, Stamp]:
    """Only a file whose size or time has changed is read."""
    stamped = {}
    for name, path in list_files(data, Report(), ignore, exclude):
        with suppress(OSError):
            if reader(path.name) and path.is_file():
                seen, stamp = path.stat(), known.get(name)
                if stamp is None or stamp[:2] != (seen.st_size, seen.st_mtime_ns):
                    with path.open("rb") as file:
                        digest = hashlib.file_digest(file, "sha256").digest()[:16]
                    stamp = Stamp(seen.st_size, seen.st_mtime_ns, digest, time.time_ns())
                stamped[name] = stamp
    return stamped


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
