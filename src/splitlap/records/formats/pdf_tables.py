"""Finds the tables of a PDF that have an empty cell before a full one, and each cell's column.

Spaces would put a cross under "No" where one under "Yes" stands. Nothing in a PDF marks a table, so
one counts only if each of its cells belongs to just one of its headings.
"""

import re
from collections.abc import Iterator
from typing import NamedTuple

from splitlap.records.formats.pdf_columns import GUTTER, TALLEST_CELL, Row, cells
from splitlap.records.pseudonyms import patterns
from splitlap.records.pseudonyms.patterns import BORN, YEAR, compiled

FEWEST_COLUMNS = 3
WIDEST_DROP = 4  # between two rows, in letters' sizes
WORD = re.compile(r"[^\W\d_]{2}")
NO_HEADING = re.compile(rf"(?<!\d)(?!{YEAR}\b)\d|[:,;]$")
BIRTH = compiled(rf"\b(?:{BORN})\b")


class Reach(NamedTuple):
    left: float
    right: float

    def meets(self, other: "Reach") -> bool:
        return self.left < other.right and other.left < self.right


def gridded(lines: list[Row]) -> Iterator[tuple[int, list[Row]]]:
    """The index of each line of such a table, and its words under each heading."""
    parted, at = [cells(row, GUTTER) for row in lines], 0
    while at < len(parted):
        end = _end(parted, at)
        # A wrapped cell's words are left to join the line above. A lone cross or sum is not.
        table = {n: parted[n] for n in range(at, end) if len(parted[n]) > 1 or _is_sign(lines[n])}
        # Births are found in all lines below a heading with spaces, but only in rows below tabs.
        if len(table) > 1 and not any(BIRTH.search(_said(row)) for row in lines[at:end]):
            placed = _placed(*table.values())
            if not any(map(_hides_identifier, placed)):
                yield from zip(table, placed, strict=False)
        at = end


def _hides_identifier(row: list[Row]) -> bool:
    """A tab would part a number from the label or the street that it is known by."""
    said = [_said(cell).translate(patterns.DASHES) for cell in row]
    return not _identifiers(" ".join(filter(None, said))) <= _identifiers("\t".join(said))


def _identifiers(text: str) -> set[str]:
    sure = patterns.matches(patterns.CERTAIN + patterns.LABELLED, text)
    likely = patterns.matches(patterns.LIKELY, text)
    unexplained = (x for x in likely if not patterns.INNOCENT.fullmatch(text, x.start, x.end))
    return {text[span.start : span.end] for span in (*sure, *unexplained)}


def _end(parted: list[list[Row]], start: int) -> int:
    """Where the rows under this line end. They may go on over a page."""
    if not _heads(parted[start]):
        return start + 1
    said = list(map(_said, parted[start]))
    headings = list(map(_reach, parted[start]))
    for at, row in enumerate(parted[start + 1 :], start + 1):
        word, widest = row[0][0], WIDEST_DROP * row[0][0].size
        # Cells may be read one by one, so the line before need not be the lowest.
        drops = [each[0][0].y - word.y for each in parted[max(start, at - TALLEST_CELL) : at]]
        if (
            (drops[-1] > widest and not any(0 <= drop <= widest for drop in drops))
            or list(map(_said, row)) == said
            or (len(row) > len(said) and all(WORD.search(_said(x)) for x in row) and _heads(row))
            or any(_straddles(cell, headings) for cell in row)
        ):
            return at
    return len(parted)


def _heads(row: list[Row]) -> bool:
    said = list(map(_said, row))
    return len(said) > 1 and any(map(WORD.search, said)) and not any(map(NO_HEADING.search, said))


def _straddles(cell: Row, headings: list[Reach]) -> bool:
    """A spreadsheet sets a sum so near the next column's words that they seem one cell."""
    met = [heading for heading in headings if _reach(cell).meets(heading)]
    has_sum = len(cell) > 1 and not WORD.search(cell[0].text)
    return len(met) > 1 or (
        has_sum and any(cell[0].right < x.left for x in met if x != headings[0])
    )


def _placed(head: list[Row], *body: list[Row]) -> list[list[Row]]:
    """Nothing, if a cell's column is in doubt or spaces would do as well."""
    bands: list[Reach] = []
    for reach in sorted(_reach(cell) for row in body for cell in row):
        if bands and reach.meets(bands[-1]):
            bands[-1] = Reach(bands[-1].left, max(bands[-1].right, reach.right))
        else:
            bands.append(reach)
    headings = list(map(_reach, head))
    if len(bands) > 1 and bands[0].right < headings[0].left < bands[1].right:
        is_bare = bands[1].meets(headings[0])  # the labels at the left have no heading
        head, headings = [[]] * is_bare + head, bands[:is_bare] + headings
    columns = _columns(bands, headings)
    if not columns or len(headings) < FEWEST_COLUMNS:
        return []
    table = [head]
    for row in body:
        placed: list[Row] = [[] for _ in headings]
        for cell in row:
            placed[
                next(n for band, n in columns.items() if band.left <= cell[0].left <= band.right)
            ] += cell
        while not placed[-1]:
            placed.pop()
        table.append(placed)
    return [] if all(map(all, table[1:])) else table


def _columns(bands: list[Reach], headings: list[Reach]) -> dict[Reach, int]:
    under = [[n for n, heading in enumerate(headings) if band.meets(heading)] for band in bands]
    if all(len(found) == 1 for found in under):
        return {band: found[0] for band, found in zip(bands, under, strict=True)}
    # Sums that are set to the right may miss a heading that is set to the left.
    in_order = (
        under[0] == [0]
        and len(bands) == len(headings)
        and all(
            all(other.right <= band.left for other in headings[:n])
            and all(band.right <= other.left for other in headings[n + 1 :])
            for n, band in enumerate(bands)
        )
    )
    return {band: n for n, band in enumerate(bands)} if in_order else {}


def _reach(cell: Row) -> Reach:
    return Reach(cell[0].left, max(word.right for word in cell))


def _said(cell: Row) -> str:
    return " ".join(word.text for word in cell)


def _is_sign(row: Row) -> bool:
    return len(row) == 1 and not WORD.search(row[0].text)
