"""Lists folders to choose from, and turns a chosen file into a pattern that excludes it."""

import os
import re
import unicodedata
from collections.abc import Iterable, Sequence
from functools import cache
from pathlib import Path
from typing import NamedTuple

import psutil

from splitlap.errors import UserError
from splitlap.records.documents import CLUTTER, QUOTE, SYSTEM_FOLDERS
from splitlap.storage.files import is_away
from splitlap.storage.lookout import hangs, real_path
from splitlap.text import printable

# What a pattern would take for a wildcard, for padding or for a slip.
SIGNS = re.compile(
    r"(?P<unwritable>[\\\x00-\x1f\x85\u2028\u2029\ufeff\ufffd])" rf"|[*?\[]|{QUOTE}|\s$"
)


class Entry(NamedTuple):
    is_file: bool
    name: str


class Absences(NamedTuple):
    is_folder_away: bool = False
    left_out: tuple[str, ...] = ()  # which may have been renamed, and so be taught


def absences(data: Path, left_out: Iterable[str]) -> Absences:
    if is_away(data):
        return Absences(is_folder_away=True)
    inside = (x for x in left_out if data in Path(x).parents and "\ufffd" not in x)
    return Absences(left_out=tuple(each for each in inside if not os.path.lexists(each)))


def entries(folder: Path) -> list[Entry]:
    """Lists what could be read there, folders first."""
    if hangs(folder):
        raise UserError(f"{printable(str(folder))} does not answer. Is its server switched on?")
    try:
        with os.scandir(folder) as listed:
            found = [Entry(not _is_folder(each), each.name) for each in listed]
    except (OSError, ValueError) as error:
        why = error.strerror if isinstance(error, OSError) else "that is no folder's name"
        raise UserError(f"{printable(str(folder))} cannot be opened: {why}.") from None
    shown = (x for x in found if not (CLUTTER if x.is_file else SYSTEM_FOLDERS).fullmatch(x.name))
    return sorted(shown, key=lambda each: (each.is_file, each.name.casefold()))


def _is_folder(entry: os.DirEntry[str]) -> bool:
    try:
        return entry.is_dir()
    except OSError:
        return False


def places() -> list[Path]:
    """Lists where a search for a folder can start: the user's own, and each drive."""
    drives = (Path(each.mountpoint).anchor for each in psutil.disk_partitions(all=True))
    return [Path.home(), *map(Path, sorted(set(drives) - {""}))]


def typed_path(text: str) -> Path:
    """Explorer's "Copy as path" puts quotes around it."""
    path = Path(os.path.expanduser(text.strip().strip('"')))
    if not path.is_absolute():
        raise UserError(f"Give the whole path of the folder, such as {Path.home() / 'Documents'}.")
    return Path(os.path.abspath(path))


def carried_over(paths: Sequence[str], old: Path, new: Path) -> tuple[str, ...]:
    """Adds their names in a new folder, which may be the old one by another path, or its copy."""
    found, real_new = list(paths), real_path(new)
    real_folder = cache(real_path)
    for path in map(Path, paths):
        for each, folder in (path, old), (real_folder(path.parent) / path.name, real_new):
            if folder in each.parents:
                twin = new / each.relative_to(folder)
                if "\ufffd" in str(twin) or os.path.lexists(twin):
                    found.append(str(twin))
    return tuple(dict.fromkeys(found))


def in_any_case(pattern: str) -> str:
    """Whoever types *privileged* means PRIVILEGED too. An exception stays as narrow as it is."""

    def widened(part: re.Match[str]) -> str:
        cases = {each for each in (part[0].lower(), part[0].upper()) if len(each) == 1}
        return f"[{''.join(sorted({part[0], *cases}))}]" if len(cases) > 1 else part[0]

    if pattern.startswith("!"):
        return pattern
    return re.sub(r"\\.|\[[^]]+]|.", widened, unicodedata.normalize("NFC", pattern))


def patterns_for(paths: Iterable[str], data: Path) -> list[str]:
    """A sign that no pattern can hold becomes a wildcard, which may exclude more but never less."""
    inside = (Path(each).relative_to(data) for each in paths if data in Path(each).parents)
    return ["/" + SIGNS.sub(_as_pattern, each.as_posix()) for each in inside]


def _as_pattern(sign: re.Match[str]) -> str:
    if sign.lastgroup == "unwritable":
        return "?"
    return r"\[" if sign[0] == "[" else f"[{sign[0]}]"
