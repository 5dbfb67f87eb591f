"""Finds a PDF's tables that are ruled or have an empty cell, and each cell's column.

Spaces would put a cross under "No" where one under "Yes" stands. Nothing in a PDF marks a table, so
its first row counts as its headings. A cell under no single one gets a column with no heading.
"""

import re
from bisect import bisect
from collections import Counter, defaultdict
from collections.abc import Iterator, Sequence
from functools import cache
from itertools import accumulate, groupby, pairwise, starmap
from statistics import fmean
from typing import NamedTuple

from splitlap.records.formats.columns import UNHEADED
from splitlap.records.formats.entries import parting
from splitlap.records.formats.found import CHECK
from splitlap.records.formats.pdf_columns import (
    CLOSED,
    GUTTER,
    TALLEST_CELL,
    Row,
    Rule,
    Word,
    cells,
    is_prose,
    rows,
)

WRAPPED = f"has a tight table with a cell of several lines, which may be read out of order{CHECK}"
UNPARTED = f"has a line that may be a table's headings, and is read as prose{CHECK}"
FRAMED = f"has a frame that may hold columns of prose, and is read across as a table's row{CHECK}"
FEWEST_COLUMNS = 3
FEWEST_ALIGNED = 3  # cells that show a column's edge
WIDEST_DROP = 4  # between two rows, in letters' sizes
NEAR = 6  # lines
PADDING = 2  # of a cell, with the space before a word, in letters' sizes
JOINT = 3  # points between two rules that meet
BROKEN = re.compile(r"\w[-\u2010\u2013/]$")
DATE = re.compile(r"(?:\d\d?[/-]){2}(?:\d\d){1,2}")
LABEL = re.compile(r"^\d\d?[a-z]?[.)] |:$")
WORD = re.compile(r"[^\W\d_]{2}")
NO_HEADING = re.compile(r"(?:[,;]|\w-)$|(?:\. ?){4}")  # a line that goes on, or a list of contents


class Reach(NamedTuple):
    left: float
    right: float

    def meets(self, other: "Reach") -> bool:
        return self.left < other.right and other.left < self.right

    def lines_up(self, other: "Reach") -> bool:
        """At the left, at the right or in the middle."""
        left, right = self.left - other.left, self.right - other.right
        return min(abs(left), abs(right), abs(left + right)) < 0.5


def walled(words: list[Word], lines: Sequence[Sequence[float]]) -> Iterator[Word]:
    """Gives each word in a ruled table its cell's sides. `lines` are the boxes of drawn lines."""
    upright = sorted((x0, y0, y1) for x0, y0, x1, y1 in lines if y1 - y0 > 2 * (x1 - x0))
    level = [Rule(x0, x1, y0) for x0, y0, x1, y1 in lines if x1 - x0 > 2 * (y1 - y0)]

    @cache
    def hangs(x: float, _: float, top: float) -> bool:
        """From a rule, unlike a pleading's margins or a line between columns of prose."""
        return any(
            left - JOINT < x < right + JOINT for left, right, y in level if abs(y - top) < JOINT
        )

    for row in rows(words):
        sides = [side for side in upright if side[1] < row[0].y < side[2]]
        rooms = [(a[0], b[0]) for a, b in pairwise(sides) if b[0] - a[0] > row[0].size]
        is_table = len(rooms) >= FEWEST_COLUMNS or (len(rooms) > 1 and all(starmap(hangs, sides)))
        for word in row:
            middle = (word.left + word.right) / 2
            around = [
                n for n, (left, right) in enumerate(rooms) if is_table and left < middle < right
            ]
            yield word._replace(walls=rooms[around[0]], column=around[0]) if around else word


def unwrapped(lines: list[Row], rules: list[Rule], doubts: list[str]) -> list[Row]:
    """Sets each row of a ruled table on one line, if the file draws it one cell after another."""
    placed, boxes = list[Word](), defaultdict[float, list[Word]](list)
    for line in lines:
        for walls, cell in groupby(line, lambda word: word.walls):
            over = (x.y for x in rules if x.left < fmean(walls) < x.right) if walls else ()
            top = min((y for y in over if y > line[0].y), default=None)
            (placed if top is None else boxes[round(top)]).extend(cell)
    heights = Counter(walls for box in boxes.values() for walls in {word.walls for word in box})
    for box in boxes.values():
        drawn = groupby(sorted(box, key=lambda word: word.order), lambda word: word.walls)
        parts = [rows(list(cell)) for _, cell in drawn]
        is_alone = all(heights[word.walls] == 1 for word in box)  # unlike a table's row
        if (is_alone and _flows(parts)) or (
            (is_alone or len(parts) < FEWEST_COLUMNS) and _are_framed_prose(parts)
        ):
            is_uneven = len(set(map(len, parts))) > 1  # unlike questions beside their answers
            if not is_uneven and not _flows(parts):
                doubts.append(FRAMED)
            placed += [word._replace(walls=None, framed=is_uneven) for word in box]
            continue
        if is_alone and sum(map(_has_sentences, parts)) > 1:
            doubts.append(FRAMED)
        # Without rules between its rows, a table may be drawn a column at a time.
        are_lists = len(set(map(len, parts))) == 1 and not any(
            line[0].text[0].islower() for part in parts for line in part[1:]
        )
        own = {word.walls for word in box}
        if len(parts) == len(own) and all(map(_is_field, parts)):
            placed += _on_one_line(parts)
            continue
        has_entries = are_lists or any(_lists_entries(x, rows(box)) for x in parts)
        is_broken = any(map(_is_broken, _tallest(parts)))
        # A cell that is set in the middle of its row has its lines between those of the others.
        is_staggered = any(a[0].y - b[0].y < 0.8 * a[0].size for a, b in pairwise(rows(box)))
        if (has_entries and not (is_broken or is_staggered)) or len(parts) > len(own):
            placed += box
            continue
        for entry in _entries(parts):
            placed += _on_one_line(entry)
    return rows(placed) if boxes else lines


def _has_sentences(cell: list[Row]) -> bool:
    return len(cell) > 1 and any(len(x) > 2 and x[-1].text.endswith((".", "?")) for x in cell)


def _entries(parts: list[list[Row]]) -> Sequence[Sequence[list[Row]]]:
    """Pairs two cells' paragraphs, or else each label of the first with the lines beside it."""
    paragraphs = list(map(paragraphs_in, parts))
    if len(parts) == 2 and len(set(map(len, paragraphs))) == 1:
        return list(zip(*paragraphs, strict=True))
    if len(parts) != 2 or not all(each[-1][-1].text.endswith(":") for each in paragraphs[0]):
        return [parts]
    labels = (line[0] for above, line in pairwise(parts[0]) if above[-1].text.endswith(":"))
    tops, fields = [-x.y - x.size / 2 for x in labels], defaultdict[int, list[list[Row]]](list)
    for part in parts:
        for at, lines in groupby(part, lambda line: bisect(tops, -line[0].y)):
            fields[at].append(list(lines))
    values = (cell for field in fields.values() for cell in field[1:])
    cuts = ([a[-1], b[0]] for a, b in pairwise(values) if len(b[0]) > 1)
    return [parts] if any(map(is_prose, cuts)) else list(fields.values())


def _is_broken(cell: list[Row]) -> bool:
    is_date = bool(DATE.fullmatch("".join(map(_said, cell))))
    return is_date or all(BROKEN.search(line[-1].text) for line in cell[:-1])


def _is_field(cell: list[Row]) -> bool:
    """Whether it is a form's label above its value, which only a number or a colon shows."""
    return [bool(LABEL.search(_said(line))) for line in cell] == [True, False]


def _on_one_line(parts: Sequence[list[Row]]) -> Iterator[Word]:
    y = max(word.y for part in parts for word in part[0])
    ends = {line[-1] for part in parts for line in part[:-1]}
    seams = (pair for part in parts for pair in pairwise(paragraphs_in(part)))
    marks = {a[-1][-1]: parting(_said(a[-1]), _said(b[0])).strip() for a, b in seams}
    for words in ([word for line in part for word in line] for part in parts):
        left = min(word.left for word in words)
        step = (max(word.right for word in words) - left) / len(words)
        for at, word in enumerate(words):
            moved = word._replace(left=left + at * step, right=left + (at + 1) * step, y=y)
            yield moved._replace(
                text=word.text + marks.get(word, ""),
                ends_line=word in ends,
                ends_paragraph=word in marks,
                fills_line=_fills_line(word),
            )


def paragraphs_in(cell: list[Row]) -> list[list[Row]]:
    """A line has only wrapped if the next word had no room on it, or is in lower case."""
    found = [cell[:1]]
    for above, line in pairwise(cell):
        word = line[0]
        left, right = word.walls or (0, 0)
        needed = above[-1].right - above[0].left + word.right - word.left + PADDING * word.size
        are_labels = above[-1].text.endswith(":") and line[-1].text.endswith(":")
        if are_labels or (needed < right - left and not word.text[0].islower()):
            found.append([])
        found[-1].append(line)
    return found


def _are_framed_prose(parts: list[list[Row]]) -> bool:
    """Whether each side has sentences, and all but one has paragraphs of them."""
    said = [[[x for line in each for x in line] for each in paragraphs_in(part)] for part in parts]
    closed = [[len(x) > 2 and bool(CLOSED.search(x[-1].text)) for x in side] for side in said]
    return all(map(any, closed)) and sum(any(x[:-1]) for x in closed) >= max(1, len(parts) - 1)


def _flows(parts: list[list[Row]]) -> bool:
    """Whether they are one column of prose, or a sentence runs from one into the next."""
    goes_on = (
        not CLOSED.search(a[-1][-1].text) and b[0][0].text[0].islower() for a, b in pairwise(parts)
    )
    is_page = len(parts) == 1 or (len(parts[0]) > TALLEST_CELL and any(goes_on))
    return is_page and all(map(is_prose, parts[:-1] or parts))


def _fills_line(word: Word) -> bool:
    left, right = _reach([word])
    return word.left - left < word.size and right - word.right < word.left - left + word.size


def _tallest(parts: list[list[Row]]) -> list[list[Row]]:
    """The cells of several lines that give a row its height."""
    return [part for part in parts if len(part) == max(map(len, parts)) > 1]


def _lists_entries(cell: list[Row], lines: list[Row]) -> bool:
    """Whether it is a column of sums or dates, each on a line that begins an entry."""
    own = [line for line in lines if any(word.walls == cell[0][0].walls for word in line)]
    firsts = [[next(x) for _, x in groupby(line, lambda word: word.walls)] for line in own]
    return (
        len(cell) > 1
        and not BROKEN.search(cell[0][-1].text)
        and all(len(line) == len(cell[0]) and re.search(r"\d", _said(line)) for line in cell)
        and all(len(each) > 1 and not any(x.text[0].islower() for x in each) for each in firsts)
    )


def gridded(
    lines: list[Row], doubts: list[tuple[int, str]], plain: dict[int, list[Row]]
) -> Iterator[tuple[int, list[Row]]]:
    """Yields each table line's index and its words in each column. A doubt has its line's index.

    The lines of a table for which spaces will do are put in `plain` instead.
    """
    aligned = dict(_aligned(lines, doubts, plain))
    # Cells that wrap are read one after another, so a row may come in parts.
    for first, rest in reversed([*pairwise(sorted(filter(aligned.get, aligned)))]):
        width = len(aligned[first])
        if abs(lines[first][0].y - lines[rest][0].y) < 1 and not any(aligned[rest][:width]):
            aligned[first], aligned[rest] = aligned[first] + aligned[rest][width:], []
    yield from aligned.items()
    for is_ruled, run in groupby(enumerate(lines), lambda each: all(x.walls for x in each[1])):
        table = {at: line for at, line in run if is_ruled and at not in aligned}
        filled = {word.column for line in table.values() for word in line}  # unlike a margin
        for at, line in table.items() if len(filled) > 1 else ():
            own = range(min(filled), max(word.column for word in line) + 1)
            yield at, [[word for word in line if word.column == n] for n in own]


def _aligned(
    lines: list[Row], doubts: list[tuple[int, str]], plain: dict[int, list[Row]]
) -> Iterator[tuple[int, list[Row]]]:
    """The lines of each table in which a cell is empty, or under no single heading."""
    parted, at = list(_parted(lines)), 0
    while at < len(parted):
        end = _end(parted, at)
        words, below = [[word] for word in lines[at]], parted[at + 1 : at + NEAR]
        is_whole = len(parted[at]) == 1 and not lines[at][0].walls
        if is_whole and _heads_tightly(words, below):
            doubts.append((at, UNPARTED))
        # A wrapped cell's words are left to join the line above. A lone cross or sum is not.
        apart = list(enumerate(_unjoined(parted[at:end], list(map(_reach, parted[at]))), at))
        table = {n: parted[n] for n, row in apart if len(row) > 1 or _has_only_signs(lines[n])}
        table = {n: row for n, row in table.items() if not (n and _goes_on(*lines[n - 1 : n + 1]))}
        if len(table) > 1:
            # With no gutter beside it, a cell of several lines is not read by itself.
            is_tight = any(len(row) > len(parted[n]) > 1 for n, row in apart)
            if is_tight and max(table) - at >= len(table):
                doubts.append((at, WRAPPED))
            laid, needs_tabs = _placed(*table.values())
            for index, (placed, is_unheaded) in zip(table, laid, strict=True):
                if not needs_tabs:
                    plain[index] = placed
                    continue
                if is_unheaded:
                    doubts.append((index, UNHEADED))
                for n in range(index + 1, end) if is_tight else ():
                    if n in table or not (cell := _continued(placed, lines[n])):
                        break
                    cell += lines[n]
                    yield n, []
                yield index, placed
        at = end


def _continued(row: list[Row], line: Row) -> Row:
    """The cell that this line goes on with: it is drawn before the row ends, or in lower case."""
    first = line[0]
    goes_on = first.text[0].islower() or any(x and x[0].order > first.order for x in row)
    return next((x for x in row if goes_on and x and abs(x[0].left - first.left) < 1), [])


def _parted(lines: list[Row]) -> Iterator[list[Row]]:
    """Each line's cells. A line that is spread evenly to the width of prose near it is one."""
    spaced = [cells(row, GUTTER) for row in lines]
    for at, row in enumerate(lines):
        gaps = [word.left - before.right for before, word in pairwise(row)] or [0]
        slack, near = row[0].size / 3, spaced[max(0, at - NEAR) : at + NEAR + 1]
        if all(word.walls for word in row):
            yield [list(cell) for _, cell in groupby(row, lambda word: word.walls)]
        elif len(spaced[at]) == 1 and _heads_tightly(_drawn(row), spaced[at + 1 : at + NEAR]):
            yield _drawn(row)
        elif max(gaps) - min(gaps) < slack and any(
            x[0].left < row[0].left + slack and abs(x[-1].right - row[-1].right) < slack
            for x, *others in near
            if not others
        ):
            yield [row]
        else:
            yield spaced[at]


def _heads_tightly(pieces: list[Row], below: list[list[Row]]) -> bool:
    """Whether the lines below line up with these, and have a gutter. Prose does so at its ends."""
    columns, has_gutter, has_inner = list(map(_reach, pieces)), False, False
    for row in below if len(columns) >= FEWEST_COLUMNS else ():
        reaches = [_reach(piece) for cell in row for piece in _drawn(cell)]
        if not all(any(map(reach.lines_up, columns)) for reach in reaches):
            break
        has_gutter |= len(row) > 1
        has_inner |= any(reach.lines_up(inner) for reach in reaches for inner in columns[1:-1])
    return has_gutter and has_inner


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
        # Prose ends a table, but one wide line between two of its rows does not.
        may_end = all(len(each) == 1 for each in parted[at : at + 2]) or len(said) < FEWEST_COLUMNS
        if (
            (drops[-1] > widest and not any(0 <= drop <= widest for drop in drops))
            or list(map(_said, row)) == said
            or (len(row) > len(said) and all(WORD.search(_said(x)) for x in row) and _heads(row))
            or (may_end and any(_straddles(x, headings) for x in next(_unjoined([row], headings))))
        ):
            return at
    return len(parted)


def _heads(row: list[Row]) -> bool:
    said = list(map(_said, row))
    is_clause = len(said) == 2 and not WORD.search(said[0]) and WORD.search(said[1])
    return len(said) > 1 and not is_clause and not any(map(NO_HEADING.search, said))


def _straddles(cell: Row, headings: list[Reach]) -> bool:
    """A spreadsheet sets a sum so near the next column's words that they seem one cell."""
    met = [heading for heading in headings if _reach(cell).meets(heading)]
    has_sum = len(cell) > 1 and not WORD.search(cell[0].text)
    return len(met) > 1 or (
        has_sum and any(cell[0].right < x.left for x in met if x != headings[0])
    )


def _placed(head: list[Row], *body: list[Row]) -> tuple[list[tuple[list[Row], bool]], bool]:
    """Each row's words by column, and whether any has no heading. Then whether it needs tabs."""
    below = {_reach(piece) for row in body for cell in row for piece in _drawn(cell)}
    (head,) = _unjoined([head], sorted(set(bands_of(below).values())))
    headings = list(map(_reach, head))
    body = tuple(_unjoined(body, headings))
    wide = {_reach(cell) for row in body for cell in row if _straddles(cell, headings)}
    band_of = bands_of({_reach(cell) for row in body for cell in row} - wide)
    bands = sorted(set(band_of.values()))
    if len(bands) > 1 and bands[0].right < headings[0].left and bands[1].meets(headings[0]):
        headings = bands[:1] + headings  # the labels at the left have none
    under = _columns(bands, headings)
    column_of = {cell: under.get(band, band) for cell, band in band_of.items()} | bands_of(wide)
    column_of |= {heading: heading for heading in headings}
    ruled = {_reach(cell) for row in body for cell in row if cell[0].walls}
    column_of |= {x: y for x in wide & ruled for y in headings if abs(x.left - y.left) < JOINT}
    order = {column: n for n, column in enumerate(sorted(set(column_of.values()), key=sum))}
    table = []
    for row in head, *body:
        own = [column_of[_reach(cell)] for cell in row]
        placed: list[Row] = [[] for _ in range(max(order[column] for column in own) + 1)]
        for cell, at in zip(row, accumulate((order[x] for x in own), max), strict=True):
            placed[at] += cell  # never to the left of the cell before
        table.append((placed, not set(own) <= set(headings)))
    is_plain = all(all(placed) and not is_unheaded for placed, is_unheaded in table[1:])
    return table, not is_plain and max(len(headings), len(bands)) >= FEWEST_COLUMNS


def _unjoined(table: Sequence[list[Row]], columns: list[Reach]) -> Iterator[list[Row]]:
    """Parts cells that nearly touch.

    Each must be drawn by itself, and lie in a column of its own or start where others do.
    """
    wide = [x for row in table for x in row if sum(map(_reach(x).meets, columns)) > 1 < len(row)]
    edges = Counter(round(piece[0].left) for cell in wide for piece in _drawn(cell)[1:])
    words = [word for row in table if len(row) > 1 for cell in row for word in cell]
    shared = [x for x, count in edges.items() if count >= FEWEST_ALIGNED]
    gutters = {x for x in shared if not any(word.left + 1 < x < word.right for word in words)}
    for row in table:
        parted: list[Row] = []
        for pieces in map(_drawn, row):
            met = {tuple(filter(_reach(piece).meets, columns)) for piece in pieces}
            are_apart = len(met) == len(pieces) and all(len(own) == 1 for own in met)
            for piece in pieces:
                if are_apart or piece is pieces[0] or round(piece[0].left) in gutters:
                    parted.append([])
                parted[-1] += piece
        yield parted


def _drawn(cell: Row) -> list[Row]:
    """The words of each command that draws it."""
    return [list(piece) for _, piece in groupby(cell, lambda word: word.order)]


def bands_of(reaches: set[Reach]) -> dict[Reach, Reach]:
    """For each, the reach of all that overlap it, directly or through others."""
    groups: list[list[Reach]] = []
    ends: list[float] = []
    for reach in sorted(reaches):
        if not ends or reach.left >= ends[-1]:
            groups.append([])
            ends.append(reach.right)
        groups[-1].append(reach)
        ends[-1] = max(ends[-1], reach.right)
    return {x: Reach(xs[0].left, end) for xs, end in zip(groups, ends, strict=True) for x in xs}


def _columns(bands: list[Reach], headings: list[Reach]) -> dict[Reach, Reach]:
    """The heading of each band that has just one."""
    under = {band: list(filter(band.meets, headings)) for band in bands}
    sure = {band: met[0] for band, met in under.items() if len(met) == 1}
    # Sums that are set to the right may miss a heading that is set to the left.
    in_order = (
        headings[0] in sure.values()
        and len(bands) == len(headings)
        and all(
            all(other.right <= band.left for other in headings[:n])
            and all(band.right <= other.left for other in headings[n + 1 :])
            for n, band in enumerate(bands)
        )
    )
    return dict(zip(bands, headings, strict=True)) if in_order else sure


def _reach(cell: Row) -> Reach:
    return Reach(*cell[0].walls or (cell[0].left, max(word.right for word in cell)))


def _said(cell: Row) -> str:
    return " ".join(word.text for word in cell)


def _goes_on(above: Row, row: Row) -> bool:
    """Whether it starts with the rest of a broken word."""
    return (
        above[-1].text.endswith("-") and above[-1].text[-2:-1].isalpha() and row[0].text.islower()
    )


def _has_only_signs(row: Row) -> bool:
    return all(not WORD.search(x.text) and (not row[1:] or re.search(r"\d", x.text)) for x in row)
