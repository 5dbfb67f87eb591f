"""Gives rules to a table that has none, if the file draws its wrapped cells one after another.

It is then read as a ruled one, in which each value is whole and stands under its whole heading.
"""

from collections.abc import Iterator
from itertools import groupby, pairwise

from splitlap.records.formats.pdf_columns import GUTTER, TALLEST_CELL, Row, Word, cells, rows
from splitlap.records.formats.pdf_tables import (
    FEWEST_COLUMNS,
    WIDEST_DROP,
    Reach,
    bands_of,
    paragraphs_in,
)

WIDEST_PITCH = 1.6  # of a cell's lines, in letters' sizes

Cells = list[Row]  # a table's row


def implied_lines(words: list[Word]) -> Iterator[tuple[float, float, float, float]]:
    """Takes the words that have no walls, and yields boxes as of drawn lines."""
    for table, columns in _tables(words):
        margin = table[0][0][0].size / 2
        sides = [each.left - margin for each in columns]
        # Nothing shows where the last column ends, so it is at least as wide as the narrowest.
        narrowest = min(right - left for left, right in pairwise(sides))
        sides.append(max(columns[-1].right + margin, sides[-1] + narrowest))
        if any(_wraps(cell, sides) for row in table for cell in row):
            levels = [max(x[0].y + 0.9 * x[0].size for x in row) for row in table]
            levels.append(_lowest(table[-1]) - margin / 2)
            yield from ((x, levels[-1], x, levels[0]) for x in sides)
            yield from ((sides[0], y, sides[-1], y) for y in levels)


def _tables(words: list[Word]) -> Iterator[tuple[list[Cells], list[Reach]]]:
    """Yields each run of rows whose cells keep to the first one's columns, with those."""
    table, columns = list[Cells](), list[Reach]()
    for row in [*_drawn_rows(words), []]:
        own = [*map(_reach, row)]
        bands = bands_of({*columns, *own})
        keeps = len({*bands.values()}) == len(columns) and len({*map(bands.get, own)}) == len(own)
        is_row = len(row) > 1 and all(len(rows(cell)) <= TALLEST_CELL for cell in row)
        if table and is_row and keeps and _is_below(table[-1], row):
            table, columns = [*table, row], sorted({*bands.values()})
            continue
        if len(table) > 1:
            yield table, columns
        table, columns = ([row], own) if is_row and len(row) >= FEWEST_COLUMNS else ([], [])


def _drawn_rows(words: list[Word]) -> list[Cells]:
    """A piece of a line goes on with the cell above it, or opens one beside that, or else a row."""
    found = list[Cells]()
    line_of = {word: at for at, line in enumerate(rows(words)) for word in line}
    for _, line in groupby(sorted(line_of, key=lambda word: word.order), line_of.get):
        for piece in cells(sorted(line, key=lambda word: word.left), GUTTER):
            row, (first, *_) = found[-1] if found else [], piece
            level = [x for x in row[-1] if x.y < first.y + 1] if row else []
            if level and first.left > _reach(level).right and first.y - level[0].y < first.size / 2:
                if len(row) == 1 and len(level) < len(row[0]):  # the lines above were a title's
                    found[-1:] = [row[0][: -len(level)]], (row := [level])
                row.append(piece)
            elif row and _goes_on(row[-1], piece):
                row[-1] += piece
            else:
                found.append([piece])
    return found


def _goes_on(cell: Row, piece: Row) -> bool:
    drop = cell[-1].y - piece[0].y
    return 0 < drop < WIDEST_PITCH * piece[0].size and _reach(cell).meets(_reach(piece))


def _is_below(above: Cells, row: Cells) -> bool:
    first = row[0][0]
    return first.size < _lowest(above) - first.y < WIDEST_DROP * first.size


def _wraps(cell: Row, sides: list[float]) -> bool:
    walls = next(each for each in pairwise(sides) if cell[0].left < each[1])
    lines = rows([word._replace(walls=walls) for word in cell])
    return len(paragraphs_in(lines)) < len(lines)


def _reach(cell: Row) -> Reach:
    return Reach(min(word.left for word in cell), max(word.right for word in cell))


def _lowest(row: Cells) -> float:
    return min(word.y for cell in row for word in cell)
