"""Walks an office's folder and yields its documents. Every file ends up in the report."""

import io
import re
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import TypeVar

from splitlap.client import office_formats, text_formats
from splitlap.client.documents import LONGEST_DOCUMENT, Document, Text, Unusable, cut_text
from splitlap.client.report import Report
from splitlap.client.text_formats import Found, Reader
from splitlap.errors import UserError
from splitlap.text import printable

T = TypeVar("T")

DEEPEST_FOLDER = 64
TEXT_READERS: dict[str, Reader] = {
    **dict.fromkeys([".txt", ".text", ".md", ".markdown"], text_formats.read_text),
    **dict.fromkeys([".jsonl", ".ndjson"], text_formats.read_jsonl),
    **dict.fromkeys([".csv", ".tsv"], text_formats.read_csv),
}
READERS: dict[str, Reader] = {
    **TEXT_READERS,
    **{f"{ending}.gz": reader for ending, reader in TEXT_READERS.items()},
    ".docx": office_formats.read_docx,
    ".pdf": office_formats.read_pdf,
    ".eml": office_formats.read_eml,
}
FORMATS = "TXT, Markdown, DOCX, PDF, EML, CSV or JSONL"
CLUTTER = re.compile(
    r"\..*|~\$.*|~.*\.tmp|.*\.lock|.*~|thumbs\.db|ehthumbs\.db|desktop\.ini|__macosx|\$recycle\.bin",
    re.IGNORECASE | re.DOTALL,
)


def is_clutter(path: Path) -> bool:
    """Hidden files, editors' lock files and what file managers leave behind."""
    return CLUTTER.fullmatch(path.name) is not None


def read_documents(
    data: Path, report: Report, prepare: Callable[[Document], T], ignore: Path | None = None
) -> Iterator[T]:
    """Yields `prepare(document)` for each document in a file or folder, and fills the report.

    `prepare` may raise `Unusable` to skip a document. The folder `ignore` is not entered.
    Raises `UserError` if there is no usable document at all.
    """
    for name, path in _files(data, report, ignore):
        for place, found in _read_file(path):
            try:
                for document in _within_limit(found):
                    prepared = prepare(document)
                    report.count(name)
                    yield prepared
            except Unusable as problem:
                report.skip(name, str(problem), place)
        if name not in report.read and name not in report.skipped:
            report.skip(name, "has no text")
    if not report.read:
        summary = f"{data} has no usable text. Give it {FORMATS} files."
        raise UserError("\n".join([summary, *report.lines(most_names=10)[1:]]))


def _within_limit(found: Document | Unusable) -> Iterator[Document]:
    if isinstance(found, Unusable):
        raise found
    if isinstance(found, Text) and len(found.text) > LONGEST_DOCUMENT:
        yield from cut_text(io.StringIO(found.text))
    else:
        yield found


def _read_file(path: Path) -> Iterator[Found]:
    rest = None
    try:
        for place, found in _reader(path)(path):
            rest = f"everything after {place}" if place else "the rest"
            yield place, found
    except Unusable as problem:
        yield rest, problem
    except ImportError:
        raise  # the installation is at fault, and not the file
    except Exception as error:  # the parsers of damaged files raise anything at all
        yield rest, Unusable(_reason(error))


def _reader(path: Path) -> Reader:
    if not path.is_file():
        raise Unusable("is a broken link or not an ordinary file")
    for ending, reader in READERS.items():
        if path.name.lower().endswith(ending):
            return reader
    raise Unusable(f"is not {FORMATS}; save it as one of those")


def _reason(error: Exception) -> str:
    if isinstance(error, OSError) and error.strerror:
        return f"cannot be read ({error.strerror}); check its permissions and its disk"
    return "is damaged, or not what its name says; save it again"


def _files(data: Path, report: Report, ignore: Path | None) -> Iterator[tuple[str, Path]]:
    try:
        data.stat()
    except OSError as error:
        raise UserError(f"cannot read the data {data}: {error.strerror}. Check the path.") from None
    if not data.is_dir():
        yield printable(data.name), data
        return
    entered = {ignore.resolve()} if ignore else set()

    def walk(folder: Path, depth: int) -> Iterator[tuple[str, Path]]:
        entered.add(folder.resolve())
        for path in sorted(folder.iterdir()):
            name = printable(str(path.relative_to(data)))
            try:
                if is_clutter(path):
                    report.passed_over.append(name)
                elif not path.is_dir():
                    yield name, path
                elif depth == DEEPEST_FOLDER:
                    report.skip(name, f"is over {DEEPEST_FOLDER} folders deep; move it up")
                elif path.resolve() not in entered:
                    yield from walk(path, depth + 1)
            except OSError as error:
                report.skip(name, _reason(error))

    try:
        yield from walk(data, 0)
    except OSError as error:
        raise UserError(f"the data folder {data} {_reason(error)}.") from error
