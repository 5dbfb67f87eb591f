"""Walks an office's folder and yields its documents. Every file ends up in the report."""

import io
import os
import re
from collections.abc import Callable, Generator, Iterable, Iterator, Sequence
from contextlib import closing
from pathlib import Path
from typing import TypeVar

from splitlap.errors import UserError
from splitlap.host import is_mount
from splitlap.records.document import LONGEST_DOCUMENT, Chat, Document, Text, Unusable, cut_text
from splitlap.records.exchanges import as_bad
from splitlap.records.exclusions import Exclusions
from splitlap.records.formats.found import CHECK, Mail, Numbered, damage
from splitlap.records.formats.readers import FORMATS
from splitlap.records.formats.threads import Threads
from splitlap.records.layouts import BAD_ANSWER
from splitlap.records.report import NoUsableText, Report
from splitlap.records.workers import Workers
from splitlap.text import printable

T = TypeVar("T")
Placed = tuple[str, str | None, Document | Unusable]

DEEPEST_FOLDER = 64
NO_TEXT, ONLY_QUOTES = "has no text", "only quotes other mail"
CLUTTER = re.compile(
    r"\..*|~\$.*|~.*\.tmp|.*\.lock|.*~|thumbs\.db|ehthumbs\.db|desktop\.ini",
    re.IGNORECASE | re.DOTALL,
)
# Where systems and file servers keep deleted files, old versions and their own.
SYSTEM_FOLDERS = re.compile(
    r"\..*|__macosx|lost\+found|system volume information|dfsrprivate|@eadir|@tmp"
    r"|[#@$]recycle(\.bin)?|recycle[rd]|(network )?recycle bin|network trash folder|trashbox"
    r"|[#@~](recently-)?snapshots?|@sharesnap|@gmt-[-.\d]+",
    re.IGNORECASE | re.DOTALL,
)


def is_clutter(path: Path) -> bool:
    """Hidden files, editors' lock files, bins, and what file managers leave behind."""
    return (SYSTEM_FOLDERS if os.path.isdir(path) else CLUTTER).fullmatch(path.name) is not None


def read_documents(
    data: Path,
    report: Report,
    prepare: Callable[[Document], T],
    ignore: Path | None = None,
    columns: Sequence[str] = (),
    cores: int | None = None,
    exclude: Sequence[str] = (),
) -> Generator[T, None, None]:
    """Yields `prepare(document)` for each document in a file or folder, and fills the report.

    `prepare` may raise `Unusable` to skip a document. The folder `ignore` is not entered.
    `columns` are the office's choice for its tables. The order does not depend on `cores`.
    `exclude` adds patterns to those of the ignore files.
    Raises `UserError` if there is no usable document at all.
    """
    files = list_files(data, report, ignore, exclude)
    yield from _read(files, report, lambda _name, _place, found: prepare(found), columns, cores)
    require_text(data, report)


def require_text(data: Path, report: Report) -> None:
    if not report.read:
        raise NoUsableText(data, report, f"Give it {FORMATS} files.")


def read_listed(
    files: Iterable[tuple[str, Path]],
    report: Report,
    columns: Sequence[str],
    cores: int,
    on_mail: Callable[[str, Mail], object] = lambda _name, _mail: None,
) -> Iterator[Placed]:
    """Yields each document, and each skipped row's reason, after its file's name and its place."""

    def placed(name: str, place: str | None, found: Document | Unusable) -> Placed:
        return name, place, found

    return _read(files, report, placed, columns, cores, placed, on_mail)


def _read(
    listed: Iterable[tuple[str, Path]],
    report: Report,
    prepare: Callable[[str, str | None, Document], T],
    columns: Sequence[str],
    cores: int | None,
    skipped: Callable[[str, str | None, Unusable], T] | None = None,
    on_mail: Callable[[str, Mail], object] = lambda _name, _mail: None,
) -> Generator[T, None, None]:
    threads = Threads()
    paths, quoting = dict[str, Path](), set[str]()
    numbered, raters = dict[str, Path](), dict[str, str]()  # the file that rates each id

    def take(name: str, place: str | None, found: Document | Unusable) -> Iterator[T]:
        try:
            for document in _within_limit(found):
                prepared = prepare(name, place, document)
                report.count(name)
                yield prepared
        except Unusable as problem:
            report.skip(name, str(problem), place)
            if skipped and (problem.cells or problem.chat or str(problem).endswith(CHECK)):
                yield skipped(name, place, problem)

    def noted() -> Iterator[tuple[str, Path]]:
        for name, path in listed:
            paths[name] = path
            yield name, path

    with closing(Workers(columns, cores).read(noted())) as files:
        for name, results in files:
            for place, found in results:
                if isinstance(found, Numbered):
                    if found.is_rating:
                        raters |= dict.fromkeys(found.ids, name)
                    else:
                        numbered[name] = paths[name]
                    continue
                if not isinstance(found, Mail):
                    yield from take(name, place, found)
                    continue
                threads.add(name, found)
                on_mail(name, found)
                if found.own:
                    yield from take(name, place, Text(found.own, found.tables))
                quoting.add(name)
    for name, quotation in threads.unsaid():
        yield from take(name, "a quoted message", quotation)
    for placed in _rated_by_id(numbered, raters, columns) if raters else ():
        yield from take(*placed)
    for name in paths:
        if name not in report.read and name not in report.skipped:
            report.skip(name, ONLY_QUOTES if name in quoting else NO_TEXT)


def _rated_by_id(
    files: dict[str, Path], raters: dict[str, str], columns: Sequence[str]
) -> Iterator[Placed]:
    """Reads these files again, for the chats whose ids have turned out to be rated."""
    rater = None
    with closing(Workers(columns, 1).read(files.items())) as read:
        for name, (place, found) in ((name, x) for name, results in read for x in results):
            if rater and isinstance(found, Chat):
                problem = Unusable(f"{BAD_ANSWER}: {rater} has a rating of its id")
                problem.chat = as_bad(found)
                yield name, place, problem
            ids = sorted(found.ids & raters.keys()) if isinstance(found, Numbered) else []
            rater = raters[ids[0]] if ids else None


def _within_limit(found: Document | Unusable) -> Iterator[Document]:
    if isinstance(found, Unusable):
        raise found
    if isinstance(found, Text) and len(found.text) > LONGEST_DOCUMENT:
        yield from (Text(part.text, found.tables) for part in cut_text(io.StringIO(found.text)))
    else:
        yield found


def list_files(
    data: Path,
    report: Report,
    ignore: Path | None,
    exclude: Sequence[str] = (),
    on_excluded: Callable[[Path], object] = lambda _: None,
) -> Iterator[tuple[str, Path]]:
    """Yields the name and path of each file that may be opened. All readers get theirs here."""
    exclusions = Exclusions(data, exclude)
    try:
        data.stat()
    except OSError as error:
        raise UserError(f"cannot read the data {data}: {error.strerror}. Check the path.") from None
    if exclusions.excludes(data):
        report.excluded.append(printable(str(data)))
        return
    if not data.is_dir():
        yield printable(data.name), data
        return
    entered = {ignore.resolve()} if ignore else set()

    def walk(folder: Path, depth: int) -> Iterator[tuple[str, Path]]:
        entered.add(folder.resolve())
        here = printable(folder.relative_to(data).as_posix())
        if is_mount(folder):
            report.mounts.append(here)
        paths = sorted(folder.iterdir(), key=str)  # Windows' own order ignores case
        if all(map(is_clutter, paths)):
            report.bare_folders.append(here)
        for path in paths:
            name = printable(path.relative_to(data).as_posix())
            try:
                if is_clutter(path):
                    report.passed_over.append(name + ("/" if os.path.isdir(path) else ""))
                elif exclusions.excludes(path):
                    report.excluded.append(name + ("/" if os.path.isdir(path) else ""))
                    on_excluded(path)
                elif not path.is_dir():
                    yield name, path
                elif depth == DEEPEST_FOLDER:
                    report.skip(name, f"is over {DEEPEST_FOLDER} folders deep; move it up")
                elif path.resolve() not in entered:
                    yield from walk(path, depth + 1)
            except OSError as error:
                report.skip(name, str(damage(error)))

    try:
        yield from list(walk(data, 0))  # so a slip in any ignore file comes before the first file
    except OSError as error:
        raise UserError(f"the data folder {data} {damage(error)}.") from error
    report.idle_patterns = exclusions.idle_patterns()
