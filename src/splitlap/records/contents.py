"""What a snapshot was made from: digests of its files and passages, and no text.

It stays at the office, since whoever has it can test a guess at a passage.
"""

import hashlib
import os
from collections import Counter
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

import msgspec
from msgspec import field

from splitlap.records.edited_chats import DIGEST_BYTES, Answer
from splitlap.records.folder import NO_TEXT, ONLY_QUOTES, list_files
from splitlap.records.formats.found import CONCEALED
from splitlap.records.formats.mail import DELETED
from splitlap.records.formats.readers import reader
from splitlap.records.layouts import BAD_ANSWER, NO_ANSWER
from splitlap.records.repeats import Piece, in_any_file, moved, name_digest
from splitlap.records.report import PLACES_NAMED, Report
from splitlap.text import counted

UNMOUNTED = "is empty, where a disk or share was mounted; mount it again, or remove the folder"
# A file that gives nothing for one of these reasons was read, and its author took the text out.
TAKEN_OUT = {NO_TEXT, ONLY_QUOTES, CONCEALED, DELETED, BAD_ANSWER, NO_ANSWER}
LEAST_KEPT = 2 / 3  # of a file's lines, by an edit; another copy of a form shares about half


class Stamp(NamedTuple):
    size: int
    modified: int
    digest: bytes


class Source(msgspec.Struct, array_like=True):
    """One document. Its tokens are marked with its place in the list, counted from 1."""

    digest: bytes
    is_chat: bool
    pieces: list[Piece]  # those that are not withdrawn
    answers: tuple[Answer, ...] = ()  # all that it taught, if it is a chat


class Contents(msgspec.Struct):
    files: dict[str, Stamp] = field(default_factory=dict)
    sources: list[Source] = field(default_factory=list)
    withdrawn: set[bytes] = field(default_factory=set)  # pieces, which may have been learnt
    held: dict[str, set[bytes]] = field(default_factory=dict)  # each file's documents and pieces
    mounts: set[str] = field(default_factory=set)  # folders of those files
    columns: tuple[str, ...] = ()
    first_names: dict[str, str] = field(default_factory=dict)  # of files that were renamed
    first_names_before: dict[str, str] = field(default_factory=dict)  # this reading's renames

    def first_name(self, file: str) -> str:
        """Short lines are known by it."""
        return self.first_names.get(file, file)

    def follow_renames(self, files: dict[str, Stamp]) -> None:
        now = {(name, stamp.digest) for name, stamp in files.items()}
        then = {(name, stamp.digest) for name, stamp in self.files.items()}
        gone = {digest: self.first_name(name) for name, digest in sorted(then - now)}
        # Of equal files only one was taught. When that goes, a copy takes its place.
        taught = {piece.digest[DIGEST_BYTES:] for each in self.sources for piece in each.pieces}
        copies = {x for x in now & then if name_digest(self.first_name(x[0])) not in taught}
        arrived = (now - then) | copies
        self.first_names_before = dict(self.first_names)
        self.first_names |= {name: gone[digest] for name, digest in arrived if digest in gone}

    def follow_edits(self, held: dict[str, set[bytes]]) -> None:
        """Knows a file that was renamed and edited by its lines, and corrects them in `held`.

        It must keep most of those that no other file had, since a form's labels prove nothing.
        """
        then = {name: in_any_file(digests) for name, digests in self.held.items()}
        first_names = {old: self.first_names_before.get(old, old) for old in then}
        by_first_name = {first: old for old, first in first_names.items()}
        lost, new = dict(then), {}
        for name, digests in held.items():
            old, lines = by_first_name.get(self.first_name(name)), in_any_file(digests)
            if old and _is_edit(then[old], lines):
                lost.pop(old, None)
            elif then:
                new[name] = lines
        holders = Counter(line for lines in then.values() for line in lines)
        owner = {line: old for old in lost for line in then[old] if holders[line] == 1}
        own = Counter(owner.values())
        shared = Counter((owner[x], name) for name in new for x in new[name] if x in owner)
        for (old, name), count in sorted(shared.items(), key=lambda pair: (-pair[1], pair)):
            is_free = old in lost and name in new
            if is_free and 2 * count > own[old] and _is_edit(lost[old], new[name]):
                held[name] = moved(held[name], self.first_name(name), first_names[old])
                self.first_names[name] = first_names[old]
                del lost[old], new[name]

    def take_reading(
        self,
        data: Path,
        files: dict[str, Stamp],
        held: dict[str, set[bytes]],
        columns: Sequence[str],
        report: Report,
    ) -> set[bytes]:
        """Returns all that the folder holds. Failing to read a text is no proof that it is gone."""
        away = {name for name in self.mounts if _is_empty(data / name) and not _mounted(data, name)}
        for name in sorted(away):
            report.skip(name, UNMOUNTED)
        unread = {name for name, why in report.skipped.items() if TAKEN_OUT.isdisjoint(why)}
        for name, old in self.held.items():
            is_same = name in files and files[name].digest == self.files[name].digest
            if name not in held and not unread.isdisjoint([name, *_folders(name)]):
                held[name], files[name] = old, self.files[name]
            elif is_same and tuple(columns) == self.columns:
                held[name] = held.get(name, set()) | old
        self.held = {name: held[name] for name in held if name in files}
        self.files, self.columns = files, tuple(columns)
        folders = {folder for name in held for folder in _folders(name)}
        self.mounts = away | {name for name in folders if _mounted(data, name)}
        return set().union(*held.values())


def _is_edit(old: set[bytes], new: set[bytes]) -> bool:
    return len(old & new) >= LEAST_KEPT * len(old)


def _folders(name: str) -> list[str]:
    return [str(folder) for folder in Path(name).parents[:-1]]


def _mounted(data: Path, folder: str) -> bool:
    return os.path.ismount(os.path.realpath(data / folder))


def _is_empty(folder: Path) -> bool:
    with suppress(OSError):
        return not os.listdir(folder)
    return False


def stamps(data: Path, ignore: Path, known: dict[str, Stamp]) -> dict[str, Stamp]:
    """Only a file whose size or time has changed is read."""
    found = {}
    for name, path in list_files(data, Report(), ignore):
        with suppress(OSError):
            if reader(path.name) and path.is_file():
                seen, stamp = path.stat(), known.get(name)
                if stamp is None or stamp[:2] != (seen.st_size, seen.st_mtime_ns):
                    with path.open("rb") as file:
                        digest = hashlib.file_digest(file, "sha256").digest()[:16]
                    stamp = Stamp(seen.st_size, seen.st_mtime_ns, digest)
                found[name] = stamp
    return found


def differences(old: dict[str, Stamp], new: dict[str, Stamp]) -> str:
    """Such as `1 file deleted (a.txt), 1 file added (b.txt)`."""
    kinds = {
        "deleted": old.keys() - new.keys(),
        "changed": {n for n in old.keys() & new.keys() if old[n].digest != new[n].digest},
        "added": new.keys() - old.keys(),
    }
    return ", ".join(
        f"{counted(len(names), 'file')} {kind} "
        f"({', '.join(sorted(names)[:PLACES_NAMED])}{', ...' * (len(names) > PLACES_NAMED)})"
        for kind, names in kinds.items()
        if names
    )
