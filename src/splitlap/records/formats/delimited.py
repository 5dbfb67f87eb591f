"""CSV and TSV files.

Spreadsheets quote the cells of a TSV file, and databases do not. So a quotation mark there is
read as quoting only if the whole file is well formed that way, and no quoted cell swallows
lines that are whole rows. Otherwise it is text.
"""

import csv
import re
from collections import Counter
from collections.abc import Iterator, Sequence
from itertools import islice, tee
from typing import IO, TextIO

from splitlap.records import layouts
from splitlap.records.document import Unusable
from splitlap.records.formats import plain, rows
from splitlap.records.formats.found import CHECK, Found

DELIMITERS = ",;\t|"
NO_DELIMITER = "\0"  # which `plain.lines` removes
STRAY_QUOTE = "has a stray or unclosed quote; correct the row"
MIXED = "has a comma that may be text or may part two cells; put its text in quotes"
PARTED = f"has a comma that may be text, and is read as parting two cells{CHECK}"
TABBED = f"has one column name above lines with tabs, which are read as one column{CHECK}"
# What databases and spreadsheets export for a cell with no value. In quotes, it is text.
NO_VALUE = re.compile(r"\s*(NULL|\\N|#N/A|#NAME\?|#(NULL|DIV/0|VALUE|REF|NUM)!)\s*")
TEXT_COMMA = re.compile(r'[^\s,"?!], [^\s,"]|[ $£€]\d{1,3}(,\d{3})+(?!\d)')


def read(file: IO[bytes], columns: Sequence[str]) -> Iterator[Found]:
    csv.field_size_limit(plain.LONGEST_LINE)
    stream = plain.opened(file)
    first = list(islice(plain.lines(stream), rows.HEADER_WITHIN))
    if not any(map(str.strip, first)):
        return
    above, delimiter, header = _header(first, columns)
    if delimiter == NO_DELIMITER and _is_table(first, above, "\t"):
        yield f"line {above + 1}", Unusable(TABBED)
    quoted = delimiter != "\t" or not any(
        isinstance(row, Unusable) for _, row in _rows(stream, above, delimiter, header, True)
    )
    found = _rows(stream, above, delimiter, header, quoted)
    yield from rows.documents(rows.under(header, found), columns)


def _header(lines: list[str], columns: Sequence[str]) -> tuple[int, str, list[str]]:
    """The number of the header's last line, the delimiter that splits it most, and its cells."""
    choices = []
    # A sheet of one column has no delimiter, and its commas and semicolons are text.
    for delimiter in NO_DELIMITER + DELIMITERS:
        ends, table = zip(*_first_rows(lines, delimiter), strict=True)
        try:
            at = rows.find_header(list(table), columns)
        except Unusable:
            continue
        named = at == rows.named_header(list(table), columns)
        # Tabs may be a note's own, if prose stands straight under the one name.
        under = [line.split("\t")[0] for line in lines[ends[at] + 1 :] if line.strip()]
        others = DELIMITERS.replace("\t", "") if layouts.has_prose(under) else DELIMITERS
        is_one_column = delimiter == NO_DELIMITER and (
            named or not _is_table(lines, ends[at], others)
        )
        if is_one_column or len(table[at]) > 1:
            choices.append(((named, len(table[at])), ends[at], delimiter, table[at]))
    if not choices:
        raise Unusable(rows.NO_HEADER)
    return max(choices, key=lambda choice: choice[0])[1:]


def _is_table(lines: list[str], header: int, delimiters: str) -> bool:
    """Whether a delimiter splits most rows alike. In prose a space or a digit follows a comma."""
    for delimiter in delimiters:
        widths = {end: len(row) for end, row in _first_rows(lines, delimiter) if "".join(row)}
        for width, times in Counter(widths.values()).most_common(1):
            first = next(end for end in widths if widths[end] == width)
            is_bare = re.search(rf'[{delimiter}](?!" )[^\d\s]', lines[first])
            if width > 1 and times > len(widths) / 2 and (is_bare or first == header):
                return True
    return False


def _first_rows(lines: list[str], delimiter: str) -> Iterator[tuple[int, list[str]]]:
    """Each with its last line. A cell may have line breaks, but a stray quote spoils one line."""
    at = 0
    while at < len(lines):
        reader = csv.reader(lines[at:], delimiter=delimiter, skipinitialspace=True, strict=True)
        try:
            row, length = next(reader), reader.line_num
        except csv.Error:
            row, length = None, 1
        if row is None or (delimiter == "\t" and _swallows_rows(row, lines[at].count("\t") + 1)):
            row = next(csv.reader([lines[at]], delimiter=delimiter, skipinitialspace=True))
            length = 1
        at += length
        yield at - 1, row


def _rows(
    stream: TextIO, above: int, delimiter: str, header: list[str], quoted: bool
) -> Iterator[tuple[str, list[str] | Unusable]]:
    stream.seek(0)
    parsed, written = tee(islice(plain.lines(stream), above + 1, None))
    reader = csv.reader(
        parsed,
        delimiter=delimiter,
        skipinitialspace=True,
        strict=True,
        quoting=csv.QUOTE_MINIMAL if quoted else csv.QUOTE_NONE,
    )
    in_quotes = re.compile(rf'(?<![^{delimiter}]) *(?:"[^"]*")+' if quoted else "(?!)")
    has_answers = layouts.names_a_document(set(rows.names(header)) - {"text"})
    while True:
        before = reader.line_num
        try:
            row: list[str] | None = next(reader)
        except StopIteration:
            return
        except csv.Error:
            row = None
        first, last = above + before + 2, above + reader.line_num + 1
        bare = in_quotes.sub('""', "".join(islice(written, last - first + 1)))
        place = f"line {first}"
        if row is None or (delimiter == "\t" and _swallows_rows(row, len(header))):
            yield place if first == last else f"lines {first}-{last}", Unusable(STRAY_QUOTE)
            continue
        if delimiter == "," and len(row) <= len(header) and TEXT_COMMA.search(bare):
            # One writer parts all of a row's cells alike, with a space or without.
            if has_answers and re.search(r",\S", bare) and re.search(r'[^,"?!], \w', bare):
                yield place, Unusable(MIXED)
                continue
            yield place, Unusable(PARTED)
        cells = zip(row, bare.split(delimiter), strict=False)
        yield place, ["" if NO_VALUE.fullmatch(raw) else cell for cell, raw in cells]


def _swallows_rows(row: list[str], width: int) -> bool:
    lines = "\t".join(row).split("\n")
    return (
        width > 1
        and len(lines) > 1
        and all(line.count("\t") == width - 1 for line in lines if line)
    )
