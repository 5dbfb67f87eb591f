"""What a snapshot was made from: digests of its files and passages, and no text.

It stays at the office, since whoever has it can test a guess at a passage.
"""

import hashlib
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

import msgspec
from msgspec import field

from splitlap.records.folder import list_files
from splitlap.records.formats.readers import reader
from splitlap.records.repeats import Piece
from splitlap.records.report import PLACES_NAMED, Report
from splitlap.text import counted


class Stamp(NamedTuple):
    size: int
    modified: int
    digest: bytes


class Source(msgspec.Struct, array_like=True):
    """One document. Its tokens are marked with its place in the list, counted from 1."""

    digest: bytes
    is_chat: bool
    pieces: list[Piece]  # those that are not withdrawn


class Contents(msgspec.Struct):
    files: dict[str, Stamp] = field(default_factory=dict)
    sources: list[Source] = field(default_factory=list)
    withdrawn: set[bytes] = field(default_factory=set)  # pieces, which may have been learnt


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
