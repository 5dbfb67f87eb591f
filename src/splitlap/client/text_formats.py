"""Readers for the formats that are UTF-8 text, gzipped or not: plain text, JSONL and CSV."""

import csv
import gzip
import io
import re
from collections.abc import Callable, Iterator
from itertools import islice
from pathlib import Path
from typing import Any, TextIO

import msgspec

from splitlap.client import documents
from splitlap.client.documents import Document, Unusable

LONGEST_LINE = 2**24  # characters of a JSON line or a CSV row
GZIP_RATIO, GZIP_ALLOWANCE = 200, 2**26  # prose shrinks about 3 times, a gzip bomb 1,000 times
HEADER_WITHIN = 50  # lines
DELIMITERS = ",;\t|"
NO_DELIMITER = "\0"  # which `_require_utf8` has shown to be absent
NOT_UTF8 = "is not UTF-8 text; save it again as UTF-8"
HAS_NUL = "is not UTF-8 text (it has NUL bytes); save it again as UTF-8"
LONG_LINE = f"has a line of over {LONGEST_LINE:,} characters; split it"

# A reader yields each document, or the reason why there is none, with its place in the file.
Found = tuple[str | None, Document | Unusable]
Reader = Callable[[Path], Iterator[Found]]


def read_text(path: Path) -> Iterator[Found]:
    _require_utf8(path)
    with _open(path) as stream:
        for document in documents.cut_text(stream):
            yield None, document


def read_jsonl(path: Path) -> Iterator[Found]:
    # Lines stand alone, so bad bytes are kept until their line is parsed and cost only that line.
    with _open(path, errors="surrogateescape") as stream:
        for number, line in enumerate(_lines(stream), 1):
            if line.strip("\0 \t\n"):
                yield from _found(f"line {number}", _json_document, line)


def read_csv(path: Path) -> Iterator[Found]:
    _require_utf8(path)
    csv.field_size_limit(LONGEST_LINE)
    with _open(path) as stream:
        above, delimiter, header = _find_header(list(islice(_lines(stream), HEADER_WITHIN)))
    with _open(path) as stream:
        lines = islice(_lines(stream), above + 1, None)
        rows = csv.reader(lines, delimiter=delimiter, skipinitialspace=True, strict=True)
        while True:
            first = above + rows.line_num + 2
            try:
                row = next(rows, None)
            except csv.Error:
                last = above + rows.line_num + 1
                place = f"line {first}" if first == last else f"lines {first}-{last}"
                yield place, Unusable("has a stray or unclosed quote; correct the row")
                continue
            if row is None:
                return
            if any(cell.strip() for cell in row) and _names(row) != header:
                yield from _found(f"line {first}", _row_document, header, row)


class _BoundedGzip(gzip.GzipFile):
    def __init__(self, path: Path) -> None:
        super().__init__(path)
        self._most = GZIP_ALLOWANCE + GZIP_RATIO * path.stat().st_size
        self._expanded = 0

    def read1(self, size: int = -1) -> bytes:
        data = super().read1(size)
        self._expanded += len(data)
        if self._expanded > self._most:
            raise Unusable(f"expands over {GZIP_RATIO} times; unpack it if it is real text")
        return data


def _open(path: Path, errors: str = "strict") -> TextIO:
    raw = _BoundedGzip(path) if path.suffix.lower() == ".gz" else path.open("rb")
    return io.TextIOWrapper(raw, encoding="utf-8-sig", errors=errors)


def _require_utf8(path: Path) -> None:
    """Reads the file through first, so that none of it is used if a later part is garbled."""
    try:
        with _open(path) as stream:
            while text := stream.read(2**20):
                if "\0" in text:
                    raise Unusable(HAS_NUL)
    except UnicodeDecodeError as error:
        raise Unusable(NOT_UTF8) from error


def _lines(stream: TextIO) -> Iterator[str]:
    while line := stream.readline(LONGEST_LINE + 1):
        if len(line) > LONGEST_LINE:
            raise Unusable(LONG_LINE)
        yield line


def _found(place: str, parse: Callable[..., Document | None], *parts: Any) -> Iterator[Found]:
    try:
        if document := parse(*parts):
            yield place, document
    except Unusable as problem:
        yield place, problem


def _json(text: str) -> Any:
    if "\0" in text:
        raise Unusable(HAS_NUL)
    try:
        return msgspec.json.decode(text.removeprefix("\ufeff"))  # files joined with `cat`
    except UnicodeError as error:
        raise Unusable(NOT_UTF8) from error
    except RecursionError as error:
        raise Unusable("is nested too deeply; flatten it") from error
    except msgspec.DecodeError as error:
        raise Unusable("is not valid JSON; write one whole object on each line") from error


def _json_document(line: str) -> Document | None:
    fields = _json(line)
    if not isinstance(fields, dict):
        raise Unusable("is not a JSON object; write one whole object on each line")
    return documents.from_fields(fields)


def _names(row: list[str]) -> list[str]:
    return [documents.field_name(cell) for cell in row]


def _find_header(lines: list[str]) -> tuple[int, str, list[str]]:
    """The number of lines above the header, the delimiter that makes it one, and its names."""
    filled = [(above, line) for above, line in enumerate(lines) if re.search(r"\w", line)]
    headers = [_as_header(line) for _, line in filled]
    for (above, _), header, following in zip(filled, headers, [*headers[1:], None], strict=False):
        # A lone "Messages" or "Text" just above a header is the sheet's title.
        if header and not (following and sum(map(bool, header[1])) == 1):
            return above, *header
    raise Unusable(f"has no column named {documents.FIELDS}; rename the one that holds the text")


def _as_header(line: str) -> tuple[str, list[str]] | None:
    # A sheet of one column has no delimiter, and its commas and semicolons are text.
    for delimiter in NO_DELIMITER + DELIMITERS:
        names = _names(next(csv.reader([line], delimiter=delimiter, skipinitialspace=True)))
        if documents.names_a_document(set(names)):
            return delimiter, names
    return None


def _row_document(header: list[str], row: list[str]) -> Document | None:
    if any(cell.strip() for cell in row[len(header) :]):
        raise Unusable("has more cells than the header; put text with delimiters in quotes")
    fields: dict[str, Any] = dict(zip(header, map(str.strip, row), strict=False))
    if not documents.names_a_document(set(fields)):
        raise Unusable("has fewer cells than the header; complete the row")
    if fields.get("messages"):
        fields["messages"] = _json(fields["messages"])
    return documents.from_fields(fields)
