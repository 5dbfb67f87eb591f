"""The columns that a person sees in a table whose cells span several of its grid's."""

from collections.abc import Sequence
from itertools import pairwise

from splitlap.records.formats.found import CHECK, Found, doubt

UNHEADED = f"has a cell under no single heading, which gets a column with none{CHECK}"


def seen_columns(rows: Sequence[Sequence[range]]) -> tuple[list[list[int]], bool]:
    """Each cell's column, given the places that it spans, and whether any had to get its own.

    A column's first cell heads it. One that starts elsewhere is under that heading only if it
    overlaps it, and does not also stand in for its row's cell of the next column.
    """
    joined = _joined([[cell.start for cell in row] for row in rows])
    heads = {joined[cell.start]: cell for row in reversed(rows) for cell in row}

    def position(cell: range, filled: set[int]) -> tuple[int, int]:
        column = joined[cell.start]
        head, following = heads[column], heads.get(column + 1)
        is_merged = following and column + 1 not in filled and cell.stop > following.start
        is_under = cell.start < head.stop and head.start < cell.stop and not is_merged
        return column, 0 if is_under else cell.start - head.start

    placed = []
    for row in rows:
        filled = {joined[cell.start] for cell in row}
        placed.append([position(cell, filled) for cell in row])
    columns = {key: at for at, key in enumerate(sorted({key for row in placed for key in row}))}
    return [[columns[key] for key in row] for row in placed], any(shift for _, shift in columns)


def doubts(tables: list[str | None]) -> list[Found]:
    """Takes the text of each table that has such a cell, and None for the others."""
    numbered = enumerate(tables, 1)
    return [(f"table {n}", doubt(UNHEADED, [text])) for n, text in numbered if text is not None]


def _joined(rows: Sequence[Sequence[int]]) -> dict[int, int]:
    """For each place in the grid at which a row starts a cell, its column.

    Neighbouring places are one column unless some row has a cell at both, as when a border has
    been dragged in one row.
    """
    previous: dict[int, int] = {}  # the nearest place that a row has to the left
    for row in rows:
        for left, place in pairwise([-1, *row]):
            previous[place] = max(previous.get(place, -1), left)
    columns: dict[int, int] = {}
    column = 0
    for place in sorted(previous):
        column = columns[place] = max(column, columns.get(previous[place], -1) + 1)
    return columns
