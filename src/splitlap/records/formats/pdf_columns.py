"""Parts the words on a PDF page into columns and cells.

Only prose is split into columns: a table or a form is read across, so that each value stays beside
its label. Places decide, since a file may draw its words in any order. But a table without rules
looks just like columns, so there a file that draws one whole cell after another is believed.
"""

import re
from bisect import bisect
from collections import Counter
from collections.abc import Iterator
from itertools import groupby, pairwise
from typing import NamedTuple

DEEPEST_COLUMN = 4
TALLEST_CELL = 20  # lines
FENCES = (")", "§", ":", "*")  # a column of one of these parts a pleading's caption
GUTTER = 0.8  # of the letters' size; no space between words is so wide all down a column
CLAUSE = re.compile(r"\d{1,3}\.(\d{1,2}\.?)*")
CLOSED = re.compile(r"[.!?:;][\"'\u201d\u2019)\]⁰¹²³⁴⁵⁶⁷⁸⁹]*$")


class Word(NamedTuple):
    text: str
    left: float
    right: float
    y: float  # of its baseline, upwards
    size: float
    field: bool = False
    order: float = 0  # in which it was drawn
    walls: tuple[float, float] | None = None  # the upright rules beside it, in a table
    artifact: bool = False  # the file says that it is no part of the content
    column: int = 0  # how many of that table's cells are to its left
    ends_line: bool = False  # of a cell whose lines are set on one
    ends_paragraph: bool = False  # and the next word would have had room
    fills_line: bool = False  # so it may have been cut for want of room
    framed: bool = False  # its column is known to be prose


Row = list[Word]


class Rule(NamedTuple):
    """A line drawn across."""

    left: float
    right: float
    y: float


def rows(words: list[Word]) -> list[Row]:
    """The words that share a baseline, from the top down and left to right."""
    found: list[Row] = []
    anchor = None
    for word in sorted(words, key=lambda word: -word.y):
        slack = 0.7 if anchor and (word.field or anchor.field) else 0.45
        if anchor and anchor.y - word.y < slack * min(max(word.size, anchor.size), 1.5 * word.size):
            found[-1].append(word)
            anchor = word if word.size > anchor.size and not word.field else anchor
        else:
            found.append([anchor := word])
    return [sorted(row, key=lambda word: word.left) for row in found]


def cells(row: Row, gap: float) -> list[Row]:
    found = [[row[0]]]
    for before, word in pairwise(row):
        if word.left - before.right > gap * min(word.size, before.size):
            found.append([])
        found[-1].append(word)
    return found


def columns(lines: list[Row], rules: list[Rule], depth: int = 0) -> Iterator[list[Row]]:
    """Cuts at the tallest gutter that parts prose, and then cuts each piece."""
    parted = [cells(row, GUTTER) for row in lines]
    starts = Counter(round(cell[0].left) for row in parted for cell in row)
    best: tuple[int, int, list[list[Row]]] | None = None
    edges = {x for x, _ in starts.most_common(12)}
    edges |= {round(cell[0].left) for row in parted[:2] for cell in row[:DEEPEST_COLUMN]}
    for x in sorted(edges) if depth < DEEPEST_COLUMN else []:
        edge, at = x - 2, 0
        crossed = [any(c[0].left < edge < c[-1].right + 3 for c in row) for row in parted]
        # A rule across the gutter ends a table's row.
        across = sorted(rule.y for rule in rules if rule.left < edge - 1 < rule.right)
        bands = [bisect(across, row[0].y) for row in lines]
        for (blocked, band), run in groupby(zip(crossed, bands, strict=True)):
            start, at = at, at + len(list(run))
            if blocked or (best and at - start <= best[1] - best[0]):
                continue
            words = [word for row in lines[start:at] for word in row]
            boxed = 0 < band < len(across) and len(set(bands)) > 2 and at - start < TALLEST_CELL
            if pieces := _drawn_cells(words, edge, 1 if depth else 2) or _sides(words, edge, boxed):
                best = start, at, pieces
    if best:
        start, end, pieces = best
        yield from columns(lines[:start], rules, depth)
        for piece in pieces:
            yield from columns(piece, rules, depth + 1)
        yield from columns(lines[end:], rules, depth)
    elif lines:
        yield lines


def mend_split_rows(pages: list[tuple[list[Row], list[Rule]]]) -> None:
    """Moves the rest of a table's row back under its cells on the page before."""
    before: list[list[list[Word]]] = []
    target, headers = 0, set()
    for number, (lines, rules) in enumerate(pages):
        table = _drawn_rows(lines, rules)
        firsts = [tuple(word.text for cell in row for word in cell) for row in table]
        start = int(len(table) > 1 and len(table[0]) > 1 and firsts[0] in headers)
        headers |= set(firsts)
        rest = table[start] if table else []
        tabular = before and (_is_table(before) or _is_table(table))
        moved = _under(before[-1], rest) if tabular else []
        if moved:
            gone = {word for row in table[: start + 1] for cell in row for word in cell}
            lines[:] = rows([word for row in lines for word in row if word not in gone])
            earlier, ruled = pages[target]
            ruled[:] = [rule for rule in ruled if rule.y > before[-1][0][0].y]
            earlier[:] = rows([*(word for row in earlier for word in row), *moved])
        target = number if lines else target
        before = _drawn_rows(*pages[target]) if moved else table


def _drawn_rows(lines: list[Row], rules: list[Rule]) -> list[list[list[Word]]]:
    """The words in the order of drawing, as cells, with those that start level in one row."""
    table: list[list[list[Word]]] = []
    cell: list[Word] = []
    levels = sorted(rule.y for rule in rules)
    for word in sorted((word for row in lines for word in row), key=lambda word: word.order):
        drop = cell[-1].y - word.y if cell else 0
        if cell and abs(drop) < word.size / 2:
            within = word.left - cell[-1].right < GUTTER * word.size
        else:
            near = bool(cell) and 0 < drop < 1.6 * word.size and abs(word.left - cell[0].left) < 2
            within = near and bisect(levels, word.y) == bisect(levels, cell[-1].y)
        if not within:
            if not (cell and abs(cell[0].y - word.y) < 2 and word.left > cell[0].left):
                table.append([])
            table[-1].append(cell := [])
        cell.append(word)
    return table


def _is_table(table: list[list[list[Word]]]) -> bool:
    """Columns of prose start level only once, or at every line if they are drawn so."""
    level = [row for row in table if len(row) > 1]
    return len(level) > 1 and any(cell[0].y - cell[-1].y > 2 for row in level for cell in row[1:])


def _under(row: list[list[Word]], rest: list[list[Word]]) -> list[Word]:
    """The words of `rest` in their new places, or none if it is a row of its own."""
    pairs = [(a, b) for a in row for b in rest if abs(a[0].left - b[0].left) < 2]
    if not len(pairs) == len(rest) > 0 or len(row) < 2:
        return []
    unfinished = [b for a, b in pairs if a[0].text[0].isupper() and not CLOSED.search(a[-1].text)]
    cut = any(b[0].text[0].islower() or len(rest) < len(row) for b in unfinished)
    if not cut and pairs[0][0] is row[0]:
        return []
    return [
        word._replace(y=word.y - b[0].y + a[-1].y - _pitch(a, b), order=a[-1].order)
        for a, b in pairs
        for word in b
    ]


def _pitch(*parts: list[Word]) -> float:
    drops = (a.y - b.y for cell in parts for a, b in pairwise(cell))
    return next((drop for drop in drops if drop > parts[0][0].size), 1.2 * parts[0][0].size)


def _halves(words: list[Word], edge: float) -> list[list[Row]]:
    return [rows([word for word in words if (word.left < edge) == left]) for left in (True, False)]


def _sides(words: list[Word], edge: float, boxed: bool) -> list[list[Row]]:
    """The left and the right, if they are to be read one after the other."""
    left, right = _halves(words, edge)
    if not (left and right):
        return []
    if all(word.framed for word in words) and (
        max(row[-1].column for row in left) < min(row[0].column for row in right)
    ):
        return [left, right]
    fence = [row[0] for row in right if row[0].text in FENCES and row[0].left < edge + 4]
    if len(fence) > 3 and any(row[0] in fence and len(row) == 1 for row in right):
        return _halves([word for word in words if word not in fence], edge)
    # The last column may hold only the end of a sentence, at its top.
    stub = len(right) < 3 < len(left) / 2 and right[0][0].y > left[1][0].y
    prose = is_prose(left), is_prose(right) or (stub and right[0][0].text[0].islower())
    return [left, right] if all(prose) or (boxed and any(prose)) else []


def _drawn_cells(words: list[Word], edge: float, least: int) -> list[list[Row]]:
    """The cells, if the file draws a left and a right one, and then any other pair below them."""
    pairs: list[list[Word]] = []
    for word in sorted(words, key=lambda word: word.order):
        if not pairs or word.left < edge <= pairs[-1][-1].left:
            pairs.append([])
        pairs[-1].append(word)
    pairs.sort(key=lambda pair: -pair[0].y)
    if len(pairs) < least or any(
        min(word.y for word in above) <= max(word.y for word in below)
        for above, below in pairwise(pairs)
    ):
        return []
    pieces, wrapped = [], False
    for pair in pairs:
        left, right = _halves(pair, edge)
        # Columns that are drawn line by line never go back up.
        back_up = left and right and right[0][0].y - left[-1][0].y > 0.45 * right[0][0].size
        # A form may draw its labels, and then their values.
        labelled = len(left) == len(right) > 2 and not (is_prose(left) or is_prose(right))
        split = back_up and len(left) + len(right) > 2 and not labelled
        pieces += [left, right] if split else [rows(pair)]
        wrapped = wrapped or bool(split)
    return pieces if wrapped and not any(word.field for word in words) else []


def is_prose(lines: list[Row]) -> bool:
    """Several lines of several words, of which some run on to the next, or numbered clauses."""
    if (
        sum(len(row) > 3 and bool(CLAUSE.fullmatch(row[0].text)) for row in lines)
        > len(lines) / 2
        > 1
    ):
        return True
    running_on = sum(
        len(above) >= 3 and below[0].text[0].islower() and not CLOSED.search(above[-1].text)
        for above, below in pairwise(lines)
    )
    fields = sum(word.field for row in lines for word in row)
    return running_on >= max(1, (len(lines) - 1) / 4) and fields < len(lines) / 4
