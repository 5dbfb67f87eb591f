"""The files that an office never reads: those that `.splitlapignore` or `--exclude` names.

The rules are gitignore's. An ignore file governs all below its folder, and a deeper one overrides
it. `--exclude` overrides them all. Nothing in an excluded folder can be brought back. A link is
excluded if its own path is, or any path that it leads through.
"""

import os
import re
import stat
import sys
import unicodedata
from collections.abc import Iterable, Iterator, Sequence
from contextlib import suppress
from functools import cache
from pathlib import Path

from pathspec.patterns.gitignore.spec import GitIgnoreSpecPattern as Pattern

from splitlap import host
from splitlap.errors import UserError
from splitlap.records.formats.readers import reader
from splitlap.text import printable

IGNORE_FILE = ".splitlapignore"
LONGEST_FILE = 2**20  # bytes
MOST_LINKS = 40  # in one path, as in Linux
# Git would take these as part of a name, and so match nothing.
QUOTE = "[\"'`\u00ab\u00bb\u2018-\u201f]"
MISTYPED = re.compile(
    r"\\\w|^\.\\[*?]|^!?\s+\S|\S\s*[^\S ]\s*$|\ufeff" rf"|(^!?|/){QUOTE}.*{QUOTE}\s*(/|,?\s*$)"
)
MISNAMED = re.compile(r"[\s._]*splitlap[\s._-]?ignore(\.(txt|text|rtf|docx?|odt))*[\s.]*", re.I)
REWRITE = (
    "Write it with / between folders, and no quotes or padding. If such a sign is part of a name, "
    "put it in brackets, as in [*]."
)
NAMED_CLASS = re.compile(r"\[.*\[:[a-z]+:\].*\]")  # git knows these, and the library misreads them


class Exclusions:
    """Reads each ignore file once. Raises `UserError` if one cannot be read or understood."""

    def __init__(self, data: Path, patterns: Sequence[str] = (), to_read: bool = True) -> None:
        """Unless files are `to_read`, a folder that is out of reach counts as having no rules."""
        self._to_read = to_read
        self._roots = {Path(os.path.abspath(data)), Path(os.path.realpath(data))}
        # An option is never a comment.
        patterns = [re.sub(r"^(\s*)#", r"\1\\#", each) for each in patterns]
        self._given = _parse(patterns, "--exclude", [data, *self._roots])
        self._signed = [(root, x) for root in self._roots for x in patterns if x.startswith("!")]
        self._slashed = [(root, *x) for root in self._roots for x in _with_slashes(patterns)]
        self._data = data
        self._shares: dict[Path, set[Path]] | None = None
        self._own = list(self._given)  # and those of the ignore files within `data`
        self._used: set[int] = set()
        self._rules, self._covers = cache(self._find_rules), cache(self._covers_folder)
        for root in self._roots:
            self._rules(root)

    def excludes(self, path: Path) -> bool:
        """The path need not exist, and is never opened."""
        is_folder = os.path.isdir(path) or _may_lead_to_a_share(path)
        own, *led_to = _places(path)
        if any(self._matches(x, is_folder) for x in (own, *led_to)):
            return True
        return any(self._matches(x, is_folder) for each in led_to for x in self._aliases(each))

    def enter(self, folder: Path) -> bool:
        """Reads a folder's ignore file, or returns False since the folder is excluded."""
        if is_open := not self.excludes(folder):
            self._rules(folder)
        return is_open

    def idle_patterns(self) -> list[str]:
        """Lists those that have excluded nothing so far, as a mistyped one would."""
        idle = (each for each in self._own if each.include and id(each) not in self._used)
        return [printable(str(each.pattern)) for each in idle]

    def _aliases(self, place: Path) -> list[Path]:
        """Lists the paths by which the data folder's links to shares reach a place outside it."""
        if any(map(place.is_relative_to, self._roots)):
            return []
        if self._shares is None:
            self._shares = _linked_shares(self._data)
        shares = [x for x in (place, *place.parents) if x in self._shares]
        return [link / place.relative_to(x) for x in shares for link in self._shares[x]]

    def _covers_folder(self, folder: Path) -> bool:
        return folder != folder.parent and self._matches(folder, True)

    def _matches(self, path: Path, is_folder: bool) -> bool:
        if self._covers(path.parent):
            return True
        given = [
            (root, self._given) for root in self._roots if self._given and root in path.parents
        ]
        for folder, rules in (*given, *self._rules(path.parent)):
            name = _composed("/".join(path.parts[len(folder.parts) :]))
            for rule in reversed(rules):
                if _names(rule, name, is_folder):
                    self._used.add(id(rule))
                    return bool(rule.include)
        if path.name.startswith(("#", "!")):
            self._refuse_unescaped(path, is_folder)
        self._refuse_backslashes(path, is_folder)
        return False

    def _refuse_backslashes(self, path: Path, is_folder: bool) -> None:
        """Refuses an escape that stands where a kept entry's path has a slash."""
        for folder, line, rule in self._slashed:
            name = _composed("/".join(path.parts[len(folder.parts) :]))
            if _names(rule, name, is_folder) and folder in path.parents:
                raise UserError(
                    f"the pattern `{printable(line)}` would not exclude anything of "
                    f"{printable(str(path))}. {REWRITE}"
                )

    def _refuse_unescaped(self, path: Path, is_folder: bool) -> None:
        """Refuses a line that spells a kept entry's name, but is a comment or an exception."""
        for folder, line in self._signed:
            if folder in path.parents and line[1:2] not in "*?[":
                with suppress(ValueError, re.error):  # a comment need be no pattern
                    first, slash, _ = line.partition("/")
                    rule = Pattern(_composed(f"\\{first}{slash}"))
                    if _names(rule, _composed(path.name), is_folder):
                        raise UserError(
                            f"the pattern `{printable(line)}` would not exclude anything of "
                            f"{printable(str(path))}. Put \\ before its {line[0]}."
                        )

    def _find_rules(self, folder: Path) -> list[tuple[Path, list[Pattern]]]:
        """Lists the ignore files that govern a folder's entries, the nearest first."""
        above = self._rules(folder.parent) if folder != folder.parent else []
        if not (self._to_read or os.path.isdir(folder)):  # a share that is down stops no training
            return above
        path = folder / IGNORE_FILE
        own = _parse(lines := _read_lines(path), printable(str(path)), [folder])
        self._signed += [(folder, x) for x in lines if x.startswith(("#", "!"))]
        self._slashed += [(folder, *x) for x in _with_slashes(lines)]
        self._own += own if any(map(folder.is_relative_to, self._roots)) else []
        return [(folder, own), *above] if own else above


def _may_lead_to_a_share(path: Path) -> bool:
    """Tells whether it is a broken link whose name is no document's."""
    return not reader(path.name) and host.is_link(path) and not os.path.exists(path)


def _places(path: Path) -> list[Path]:
    """Lists a path, and what it becomes as each of its links is followed in turn."""
    places, real = [Path(os.path.abspath(path))], os.path.realpath(path)
    while str(last := places[-1]) != real:
        link = next(filter(host.is_link, (*reversed(last.parents), last)), None)
        if link is None or len(places) > MOST_LINKS:
            return [*places, Path(real)]
        led_to = link.parent / host.link_target(link) / last.relative_to(link)
        places.append(Path(os.path.abspath(led_to)))
    return places


def _linked_shares(data: Path) -> dict[Path, set[Path]]:
    """Finds each folder outside `data` that a link leads to, with those links' paths."""
    top, shares = Path(os.path.realpath(data)), dict[Path, set[Path]]()
    queue = [Path(os.path.abspath(data))]
    for start in queue:
        for folder, inner, _ in os.walk(start):
            inner[:] = [name for name in inner if not name.startswith(".")]
            for link in filter(host.is_link, (Path(folder, name) for name in inner)):
                if not (real := Path(os.path.realpath(link))).is_relative_to(top):
                    if real not in shares:
                        queue.append(link)
                    shares.setdefault(real, set()).add(link)
    return shares


def _composed(text: str) -> str:
    """Gives accents one form, also where the locale did not decode a name's UTF-8.

    Where two names that differ in case are one file, so are they here.
    """
    errors = sys.getfilesystemencodeerrors()
    composed = unicodedata.normalize("NFC", text.encode(errors=errors).decode(errors=errors))
    return composed.lower() if host.IGNORES_CASE else composed


def _names(rule: Pattern, name: str, is_folder: bool) -> bool:
    """Tells whether a rule matches the entry itself. The library also matches all inside it."""
    name += "/" if is_folder and str(rule.pattern).rstrip().endswith("/") else ""
    found = rule.regex.finditer(name) if rule.regex else ()
    return any(each.lastgroup is None or each.end() == len(name) for each in found)


def _with_slashes(lines: Iterable[str]) -> Iterator[tuple[str, Pattern]]:
    """Yields each line with what it leads to, if one of its backslashes is meant as a slash."""
    for line in (each for each in lines if not each.lstrip().startswith(("#", "!"))):
        for found in re.finditer(r"(?<=[^/\\])\\(?=.)", line):
            head, tail = line[: found.start()], line[found.end() :]
            is_usual = head.endswith("*") or tail[0] in "[]#!' "  # then a folder shows nothing
            with suppress(ValueError, re.error):
                yield line, Pattern(_composed(f"**/{head.lstrip('/')}/{tail if is_usual else ''}"))


def _refuse_misnamed(folder: Path) -> None:
    """Refuses what was meant as an ignore file, such as one that Notepad has given `.txt`."""
    try:
        names = os.listdir(folder)
    except OSError:  # a folder above may be entered, but not listed
        names = [x for x in [f"{IGNORE_FILE}.txt"] if os.path.lexists(folder / x)]
    for name in filter(MISNAMED.fullmatch, names):
        if name not in (IGNORE_FILE, f"._{IGNORE_FILE}"):  # macOS leaves the second beside it
            named = printable(str(folder / name))
            raise UserError(f"{named} would exclude nothing. Rename it to {IGNORE_FILE}.")


def _read_lines(path: Path) -> list[str]:
    def refusal(problem: str) -> UserError:
        return UserError(f"{printable(str(path))}{problem}")

    _refuse_misnamed(path.parent)
    try:
        seen = path.stat()
        if not stat.S_ISREG(seen.st_mode) or seen.st_size > LONGEST_FILE:
            raise refusal(f" must be a file of at most {LONGEST_FILE >> 20} MiB. Replace it.")
        text = path.read_text(encoding="utf-8-sig", errors="replace")
    except OSError as error:
        is_absent = isinstance(error, FileNotFoundError | NotADirectoryError)
        is_barred = isinstance(error, PermissionError) and not os.path.lexists(path)
        if is_barred or (is_absent and not host.is_link(path)):  # a shut folder gives no file
            return []
        raise refusal(f" cannot be read: {error.strerror}. Mend it, or remove it.") from error
    if "\0" in text or "\ufffd" in text:
        raise refusal(" is not UTF-8 text. Save it as that.")
    return text.split("\n")


def _parse(lines: Sequence[str], source: str, folders: Iterable[Path]) -> list[Pattern]:
    """`folders` are the names of the folder at which the patterns start."""
    rules, starts = [], [each.as_posix() for each in folders]
    for line in (each for each in lines if each.strip() and not each.lstrip().startswith("#")):
        where = f"{source} has the pattern `{printable(line)}`"
        if MISTYPED.search(line):
            raise UserError(f"{where}. {REWRITE}")
        if NAMED_CLASS.search(line):
            raise UserError(f"{where}. Write a class such as [:digit:] as a range, such as 0-9.")
        if any(line.startswith(f"{x}/") and not os.path.exists(f"{x}/{x}") for x in starts):
            raise UserError(f"{where}. Leave out the path of the folder in which it starts.")
        try:
            inner = re.sub(r"/\*\*/ *$", "/**/*/", line)  # or the library takes a/**/ for a/
            rules.append(Pattern(_composed(inner)))
            if rules[-1].include is None:
                raise ValueError("it can match nothing")
        except (ValueError, re.error) as error:
            raise UserError(f"{where}, which is not in gitignore's syntax. Correct it.") from error
    return rules
