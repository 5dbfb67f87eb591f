"""The columns that a person sees in a table whose cells span several of its grid's."""

from collections.abc import Sequence
from itertools import pairwise


def seen_columns(rows: Sequence[Sequence[int]]) -> dict[int, int]:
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
