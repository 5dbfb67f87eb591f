"""What CSV, Excel and JSON files share: finding a header, and making a document of each row."""

import re
from collections.abc import Iterable, Iterator, Mapping, Sequence
from itertools import chain, islice
from statistics import median_high

import msgspec

from splitlap.records import layouts
from splitlap.records.document import DEALT, Chat, Text, Unusable, field_name
from splitlap.records.formats.chat_file import ChatFile, rating_by_id
from splitlap.records.formats.found import CHECK, Found, damage

HEADER_WITHIN = 50  # rows
LONGEST_NAME = 60  # characters
SAMPLE_SIZE = 2**21  # characters, since a column may be empty in the first rows
NUMBER_SIGN = re.compile(r"(?<=\bno)\.$", re.I)  # "Matter No." ends no sentence
NO_HEADER = "has no row of column names; add one, and call the column of prose `text`"
TOO_WIDE = "has more cells than the header; put text with delimiters in quotes"
REMARKS = "has a few remarks beside its notes, which are left out; choose columns with --column"

Placed = tuple[str, layouts.Row | Unusable]


def documents(rows: Iterable[Placed], columns: Sequence[str]) -> Iterator[Found]:
    rows = iter(rows)
    first = list(islice(rows, layouts.SAMPLE_ROWS))
    remarks: list[str] = []
    if may_be_ratings := not layouts.is_named(_usable(first), columns):
        first += _more(rows, first)
        _, remarks = layouts.prose_columns(_usable(first))
    try:
        read = layouts.for_table(_usable(first), columns)
    except Unusable as problem:
        # A reread must tell a table whose notes were cleared from one that it cannot read.
        cells, has_text = [], False
        for place, row in chain(first, rows):
            if isinstance(row, Unusable):
                has_text = has_text or not str(row).endswith(CHECK)
                continue
            yield from ((place, each) for each in rating_by_id(row))
            if not (has_text := has_text or layouts.has_prose(row)):
                cells.append(row)
        if has_text:
            raise
        cleared = Unusable(str(problem).replace(layouts.NO_PROSE, layouts.NO_NOTES, 1))
        cleared.cells = cells
        raise cleared from None
    yield from ((f"column `{name[:30]}`", Unusable(REMARKS)) for name in remarks)
    chats = ChatFile(_usable(first))
    for place, row in chain(first, rows):
        if isinstance(row, Mapping) and row.get(DEALT) is True:
            yield place, msgspec.convert(row, Chat)
            continue
        if may_be_ratings and isinstance(row, Mapping):
            yield from ((place, each) for each in rating_by_id(row, is_note=True))
        try:
            found = row if isinstance(row, Unusable) else read(row)
            if isinstance(found, Chat) and isinstance(row, Mapping):
                yield from ((place, each) for each in chats.take(row, found))
                continue
            if isinstance(row, Mapping):
                chats.note_prose(row, found.text if isinstance(found, Text) else "", remarks)
            if found:
                yield place, found
        except Unusable as problem:
            problem.cells = row
            yield place, chats.note(row, problem) if isinstance(row, Mapping) else problem
    yield from ((None, each) for each in chats.unread_fields())


def _usable(rows: list[Placed]) -> list[layouts.Row]:
    return [row for _, row in rows if not isinstance(row, Unusable)]


def _more(rows: Iterator[Placed], first: list[Placed]) -> Iterator[Placed]:
    """A fault among them costs only the rows after it, as it would if they were read later."""
    size, place = 0, first[-1][0] if first else ""
    try:
        while size < SAMPLE_SIZE and (placed := next(rows, None)):
            place, size = placed[0], size + len(str(placed[1]))
            yield placed
    except Exception as error:
        yield f"everything after {place}", damage(error)


def named_header(rows: list[list[str]], columns: Sequence[str]) -> int | None:
    """The first row that has known or chosen names."""
    filled = [(at, names(row)) for at, row in enumerate(rows) if any(map(str.strip, row))]
    known = [
        (turn, at, row)
        for turn, (at, row) in enumerate(filled)
        if layouts.names_a_document(row) or set(row) & set(names(columns))
    ]
    for (turn, at, row), following in zip(known, [*known[1:], None], strict=False):
        # A lone "Messages" or "Text" just above a header is the sheet's title.
        if not (following and following[0] == turn + 1 and _filled(row) == 1):
            return at
    return None


def find_header(rows: list[list[str]], columns: Sequence[str]) -> int:
    """Titles above a table fill fewer cells than its header does."""
    used = [row for row in rows if _filled(row)] or [[]]
    usual = max(median_high(map(_filled, used)), min(2, median_high(map(len, used))), 1)
    first = next((at for at, row in enumerate(rows) if _filled(row) >= usual), None)
    named = named_header(rows, columns)
    # "Text" may be only a value, as in a column that says how a client was reached.
    is_top = named is not None and (
        first is None or named <= first or not _has_names(rows[first], 2)
    )
    if named is not None and is_top and not _is_data(rows, named, columns):
        return named
    if first is not None and _has_names(rows[first], 1):
        return first
    # pandas and R give their column of row numbers no name.
    above = rows[first - 1] if first else []
    if first and _filled(above[1:]) == _filled(above) == usual - 1 and _has_names(above, 1):
        return first - 1
    raise Unusable(NO_HEADER)


def under(header: list[str], rows: Iterable[tuple[str, list[str] | Unusable]]) -> Iterator[Placed]:
    """Names each row's cells. Blank rows and repeats of the header are passed over."""
    header = names(header)
    keys = [name or f"column {at}" for at, name in enumerate(header, 1)]
    for place, row in rows:
        if isinstance(row, Unusable):
            yield place, row
        elif _filled(row[len(header) :]):
            yield place, Unusable(TOO_WIDE)
        elif _filled(row) and not (len(row) == len(header) and names(row) == header):
            # Spaces before one line are padding, and before several an indent.
            cells = (x.rstrip() if "\n" in x.strip() else x.strip() for x in row)
            yield place, layouts.by_name(zip(keys, cells, strict=False))


def names(row: Sequence[str]) -> list[str]:
    return [field_name(cell) for cell in row]


def _is_data(rows: list[list[str]], at: int, columns: Sequence[str]) -> bool:
    """Its other cells are not like names, and what its one known name stands over is not text."""
    row = rows[at]
    if _has_names(row, 1) or set(names(row)) & set(names(columns)):
        return False
    known = [place for place, cell in enumerate(row) if layouts.names_a_document([cell])]
    below = (cell for each in rows[at + 1 :] for p in known for cell in each[p : p + 1])
    return bool(known) and not any(len(x.split()) > 3 or x.startswith("[") for x in below)


def _filled(row: list[str]) -> int:
    return sum(bool(cell.strip()) for cell in row)


def _has_names(row: list[str], least: int) -> bool:
    cells = [NUMBER_SIGN.sub("", cell.strip()) for cell in row if cell.strip()]
    return len(cells) >= least and all(
        len(cell) <= LONGEST_NAME
        and len(cell.split()) < 6
        and not cell[0].isdigit()
        and not (cell[-1] in ".:" and (" " in cell or cell[-1] == ":"))
        for cell in cells
    )
