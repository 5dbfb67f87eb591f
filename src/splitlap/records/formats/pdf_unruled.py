"""Gives rules to a table that has none, if the file draws its wrapped cells one after another.

It is then read as a ruled one, in which each value is whole and stands under its whole heading.
Two columns, or a file that draws line by line, show too little. There a broken date or number must.
"""

import re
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
MONTH = (
    r"(?:(?:Jan|Febr?)(?:uary)?|Mar(?:ch)?|Apr(?:il)?|May|June?|July?|Aug(?:ust)?|Oct(?:ober)?"
    r"|(?:Sept?|Nov|Dec)(?:ember)?)\.?"
)
DAY = r"\d\d?(?:st|nd|rd|th)?"
# Without its spaces. A month over a figure may be a column's heading, so that needs its comma.
DATE = rf"(?:{DAY}{MONTH},?|{MONTH}{DAY},)(?:\d{{4}})?"
VALUE = re.compile(rf"{DATE}|\d+(?:[-/]\d+)+[-/]?|dateofbirth:?", re.I)  # or that one heading

Cells = list[Row]  # a table's row


def redrawn(words: list[Word]) -> list[Word]:
    """Gives them the order of cell after cell, where a table is drawn line by line and wraps."""
    table, moved = list[Cells](), dict[Word, Word]()
    for row in [*_drawn_rows(words), []]:
        if table and not (row and _is_below(table[-1], row)):
            moved |= {old: new for each in _rejoined(table) for old, new in _in_order(each)}
            table = []
        table.append(row)
    return [moved.get(word, word) for word in words]


def _rejoined(lines: list[Cells]) -> list[Cells]:
    """Finds the rows of several lines. Beside a broken value, lower case goes on with a heading."""
    found, has_value = [lines[0]], False
    for line in lines[1:]:
        above = found[-1]
        homes = [next((x for x in above if _goes_on(x, cell)), []) for cell in line]
        pairs = [*zip(homes, line, strict=True)] if all(homes) and len(above) > 1 else []
        breaks_value = any(_is_broken_value(x + y) and not _follows_figure(x, y) for x, y in pairs)
        has_value |= breaks_value
        if breaks_value or (pairs and all(x[0].text.islower() for x in line)):
            found[-1] = [x + [w for home, y in pairs if home is x for w in y] for x in above]
        else:
            found.append(line)
    return [row for row in found if has_value and row not in lines]


def _in_order(row: Cells) -> Iterator[tuple[Word, Word]]:
    first, lines = row[0][0].order, [line for cell in row for line in rows(cell)]
    for at, line in enumerate(lines):
        yield from ((word, word._replace(order=first + at / len(lines))) for word in line)


def _is_broken_value(cell: Row) -> bool:
    return bool(VALUE.fullmatch("".join(word.text for word in cell))) and len(rows(cell)) > 1


def _follows_figure(above: Row, below: Row) -> bool:
    """As the next row's own value may."""
    return above[-1].text[-1:].isdigit() and not below[0].text[:1].isalpha()


def implied_lines(words: list[Word]) -> Iterator[tuple[float, float, float, float]]:
    """Takes the words that have no walls, and yields boxes as of drawn lines."""
    for table, columns in _tables(words):
        margin = table[0][0][0].size / 2
        sides = [each.left - margin for each in columns]
        # Only a broken value shows where the last column ends. Else it is not the narrowest.
        is_full = any(_is_broken_value(x[-1]) and _reach(x[-1]).meets(columns[-1]) for x in table)
        least = 0 if is_full else min(right - left for left, right in pairwise(sides))
        sides.append(max(columns[-1].right + margin, sides[-1] + least))
        is_sure = len(columns) >= FEWEST_COLUMNS or any(map(_is_a_form, table))
        if is_sure and any(_wraps(cell, sides) for row in table for cell in row):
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
        if len(table) > 1 or (len(columns) == 2 and _is_a_form(table[0])):
            yield table, columns
        table, columns = ([row], own) if is_row else ([], [])


def _is_a_form(row: Cells) -> bool:
    """Whether a value is broken, or has wrapped and so pushed the next from beside its label."""
    labels, values = rows(row[0]), rows(row[-1])
    has_labels = len(values) > len(labels) and all(x[-1].text.endswith(":") for x in labels)
    is_pushed = has_labels and any(x[0].text.islower() for x in values[1 : len(labels)])
    return is_pushed or any(map(_is_broken_value, row))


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
            elif row and first.left > _reach(row[-1]).right and first.y > _lowest(row):
                row.append(piece)  # in the middle or at the foot of its row
            elif row and _goes_on(row[-1], piece):
                row[-1] += piece
            else:
                found.append([piece])
    return found


def _goes_on(cell: Row, piece: Row) -> bool:
    drop = cell[-1].y - piece[0].y
    return 0 < drop < WIDEST_PITCH * piece[0].size and _reach(cell).meets(_reach(piece))


def _is_below(above: Cells, row: Cells) -> bool:
    first = max((cell[0] for cell in row), key=lambda word: word.y)
    return first.size < _lowest(above) - first.y < WIDEST_DROP * first.size


def _wraps(cell: Row, sides: list[float]) -> bool:
    walls = next(each for each in pairwise(sides) if cell[0].left < each[1])
    lines = rows([word._replace(walls=walls) for word in cell])
    return len(paragraphs_in(lines)) < len(lines)


def _reach(cell: Row) -> Reach:
    return Reach(min(word.left for word in cell), max(word.right for word in cell))


def _lowest(row: Cells) -> float:
    return min(word.y for cell in row for word in cell)
