"""Gives the rows and cells of a text, each with its position.

A reader's tables are found by their words. Any other line is a row too, whose cells are parted by
tabs or bars, since people type and paste tables as well.
"""

import re
from collections.abc import Iterable, Iterator, Sequence
from functools import cached_property
from itertools import pairwise
from typing import NamedTuple

from splitlap.records.document import CUT, Table

LINE = re.compile(r"(?m)^.*")
BORDER = re.compile(r"[\t|]")
TYPED_CELL = re.compile(r"(?:^|(?<=[\t|]))[^\t|\n]*", re.MULTILINE)
CONTENT = re.compile(r"[^\s|](?:[^\t|\n]*[^\s|])?")
RULE = re.compile(r"[\s|:]*-{3}[-\s|:]*")  # under a heading, in Markdown
# Not one of prose, or of a quoted sum.
BARE_COMMA = re.compile(r',(?!\W?\s|\d{3}(?:,\d{3}){0,3}(?:\.\d\d)?")')
# All but what a reader may add or drop when it sets a row on one line.
KEPT = re.compile(r"[^\s\0-\x1f;>\-\u2010\u2011\ue000-\uf8ff]")

# Of JSON that is cut short, or stands in a note. Before a small letter it may be part of a path.
ESCAPE = re.compile(r"\\{1,4}(?:u([0-9a-fA-F]{4})|[nrt](?![a-z]))")


class Cell(NamedTuple):
    """A filled cell, or one paragraph of it."""

    start: int
    end: int
    text: str
    parts: tuple["Cell", ...] = ()

    @property
    def paragraphs(self) -> tuple["Cell", ...]:
        return self.parts or (self,)


class Row(NamedTuple):
    cells: dict[int, Cell]  # by column
    is_tabular: bool  # it has several places, though they may be empty
    opens: bool = False  # a reader's table


class Layout:
    def __init__(self, text: str, tables: Sequence[Table] = (), previous: str = "") -> None:
        self.written, self.previous = text, previous  # the message that it may answer
        self.text = text = ESCAPE.sub(_unescaped, text) if "\\" in text else text
        self.cuts: set[int] = set()  # the spaces that may be inside a word
        self.fields: list[tuple[str, Cell]] = []  # each after a label that is not in the text
        self._seams: set[int] = set()  # those that stand for the end of a cell's paragraph
        self._known: list[tuple[int, int, list[Row]]] = []  # the lines that each table covers
        self._places = [each.start() for each in KEPT.finditer(text)] if tables else []
        self._find(tables)

    @property
    def has_cells(self) -> bool:
        return bool(self._known or self.fields or BORDER.search(self.text))

    @cached_property
    def rows(self) -> list[Row]:
        found, done = list[Row](), 0
        for start, end, own in self._known:
            found += typed_rows(self.text, done, start - 1)
            found += own
            done = end + 1
        return [*found, *typed_rows(self.text, done, len(self.text))]

    @cached_property
    def by_commas(self) -> "Layout":
        """As if it were pasted from a CSV file."""
        return Layout(BARE_COMMA.sub("\t", BORDER.sub(" ", self.text)))

    @cached_property
    def in_lines(self) -> str:
        """The text with a line for each paragraph of a cell. Every word keeps its position."""
        return self._with_seams("\n")

    @cached_property
    def punctuated(self) -> str:
        """The same for the detector, to which a line break is only a space.

        Each line that has a cut follows once more with its pieces joined, as either may be meant.
        """
        text, lines = self.text, sorted({self._lines_of(at, at) for at in self.cuts})
        joined = ("".join(text[at] for at in range(*x) if at not in self.cuts) for x in lines)
        return "\n".join([self._with_seams(";"), *joined])

    def _with_seams(self, sign: str) -> str:
        bounds = pairwise([-1, *sorted(self._seams), len(self.text)])
        return sign.join(self.text[start + 1 : end] for start, end in bounds)

    def _find(self, tables: Sequence[Table]) -> None:
        """A table counts wherever it fills whole lines. One that was edited is read as typed."""
        squeezed, places = "".join(self.text[at] for at in self._places), self._places
        found = []
        for table in (x for x in tables if x.label or any(len(row) > 1 for row in x.rows)):
            sought = _squeezed(" ".join(cell for row in table.rows for cell in row))
            for first in _occurrences(sought, squeezed):
                last = first + len(sought) - 1
                if self._opens_line(first) and self._opens_line(last + 1):
                    found.append((first, -last, table))
        done = -1
        for first, negated_last, table in sorted(found):
            if table.label:
                start, end = places[first], places[-negated_last] + 1
                label = table.label.replace("_", " ")
                self.fields.append((label, Cell(start, end, self.text[start:end])))
            elif first > done:
                done = -negated_last
                rows = list(self._placed(table, first))
                self._known.append((*self._lines_of(places[first], places[done]), rows))

    def _opens_line(self, at: int) -> bool:
        places = self._places
        return at in (0, len(places)) or "\n" in self.text[places[at - 1] : places[at]]

    def _lines_of(self, first: int, last: int) -> tuple[int, int]:
        end = self.text.find("\n", last)
        return self.text.rfind("\n", 0, first) + 1, len(self.text) if end < 0 else end

    def _placed(self, table: Table, at: int) -> Iterator[Row]:
        opens = True
        for row in table.rows:
            cells = {}
            for column, said in enumerate(row):
                if size := len(_squeezed(said)):
                    cells[column] = self._cell(said, at)
                    at += size
            if len(row) == 1 and cells:  # a title, or a box around other text
                yield from typed_rows(self.text, *self._lines_of(cells[0].start, cells[0].end))
            elif cells:
                yield Row(cells, True, opens)
                opens = False

    def _cell(self, said: str, at: int) -> Cell:
        """`at` counts the `KEPT` characters before it."""
        text, places, parts = self.text, self._places, list[Cell]()
        for paragraph in filter(_squeezed, said.split("\n")):
            start, ends = places[at], []
            for piece in filter(None, map(_squeezed, paragraph.split(CUT))):
                at += len(piece)
                ends.append(places[at - 1] + 1)
            self.cuts.update(end for end in ends[:-1] if text[end] == " ")
            parts.append(Cell(start, ends[-1], text[start : ends[-1]]))
        self._seams.update(part.end for part in parts[:-1] if text[part.end] in " \n")
        start, end = parts[0].start, parts[-1].end
        return Cell(start, end, text[start:end].replace("\n", " "), tuple(parts))


def _unescaped(escape: re.Match[str]) -> str:
    """Keeps its length. Soft hyphens part no word."""
    if not escape[1]:
        return "\n".rjust(len(escape[0]))
    sign = chr(int(escape[1], 16))
    return sign.ljust(len(escape[0]), "\xad") if sign.isalpha() else " " * len(escape[0])


def typed_rows(text: str, start: int, end: int) -> Iterator[Row]:
    """`start` is that of a line."""
    for line in LINE.finditer(text, start, end) if start <= end else ():
        places = [CONTENT.search(text, *x.span()) for x in TYPED_CELL.finditer(text, *line.span())]
        cells = {column: Cell(*x.span(), x[0]) for column, x in enumerate(places) if x}
        if len(places) == 1 or not RULE.fullmatch(line[0]):
            yield Row(cells, len(places) > 1)


def paired(labels: Cell, values: Cell) -> Iterable[tuple[Cell, Cell]]:
    """Each paragraph of a cell with its label in the cell before: any, unless they are as many."""
    if len(labels.paragraphs) == len(values.paragraphs):
        return zip(labels.paragraphs, values.paragraphs, strict=True)
    return ((label, value) for label in labels.paragraphs for value in values.paragraphs)


def _squeezed(text: str) -> str:
    return "".join(KEPT.findall(text))


def _occurrences(sought: str, text: str) -> Iterator[int]:
    at = text.find(sought) if sought else -1
    while at >= 0:
        yield at
        at = text.find(sought, at + 1)
