"""Reads a table's cells as plain lines, so that no layout parts a number from its label."""

import re
from collections import defaultdict
from collections.abc import Iterable, Iterator
from functools import lru_cache
from itertools import pairwise

from splitlap.records.pseudonyms.cells import Cell, Layout, paired
from splitlap.records.pseudonyms.patterns import (
    BORN,
    DATE,
    INNOCENT,
    MONEY,
    NUMBERED,
    YEAR,
    Span,
    compiled,
)

ENTRY = re.compile(r"[^\s;](?:(?!(?<=\d); \d).)*")  # of a cell that lists figures
FIGURE = re.compile(r"0|[1-9]\d*")
HEADING = re.compile(rf"{YEAR}|\W*[^\W\d].*")
NAMES_SUM = compiled(rf"\b(?:{MONEY})s?\W*\Z")
EITHER = "claim|invoice|loan"  # each has both a number and a sum
NAMES_EITHER = compiled(rf"\b(?:{EITHER})\W*\Z")
NAMES_NUMBER = compiled(rf"""\b(?:(?!{EITHER})(?:{NUMBERED}|flat|mobile)|(?:\w+\ of\ )?(?:{BORN})
    |(?:\w+\ )?(?:no|number|code|id|ref)|\w+\ ?\#)\W*\Z""")
SUM = re.compile(r"[$£€] ?[\d,.]+|\d{1,3}(?:,\d{3})+(?:\.\d\d)?|\d+\.\d\d")
FEWEST_ZEROS = 2  # at the ends of a column's figures; references have them once in 100 columns
LONGEST_LABEL = 40  # characters
VALUE = compiled(rf"(?=.{{1,40}}\Z)(?!.*{DATE}).*\d.*")  # `births` judges whole dates

Lead = tuple[str, tuple[int, int]]  # what is put before a stretch of a text, and that stretch


class Reading:
    """A text made of stretches, each after a lead that need not stand there in the original."""

    def __init__(self, text: str, stretches: Iterable[Lead]) -> None:
        self._places: list[int] = []  # where each character was, or -1
        pieces = []
        for lead, (start, end) in stretches:
            pieces.append(lead + text[start:end])
            self._places += [*[-1] * len(lead), *range(start, end)]
        self.text, self.places = "".join(pieces), set(self._places)

    def restored(self, spans: Iterable[Span]) -> Iterator[Span]:
        """Gives spans of this text the places that they have in the original."""
        found = (Span(self._places[x.start], self._places[x.end - 1] + 1, x.kind) for x in spans)
        return (span for span in found if 0 <= span.start < span.end)


def uncut(layout: Layout) -> Iterator[Lead]:
    """Joins what may have been cut for want of room, unless its start is a date or a sum."""
    text = layout.text
    starts = {at: text[max(0, at - LONGEST_LABEL) : at].split()[-1] for at in sorted(layout.cuts)}
    cuts = (at for at, start in starts.items() if not INNOCENT.fullmatch(start))
    return (("", (start + 1, end)) for start, end in pairwise([-1, *cuts, len(text)]))


def along_rows(layout: Layout) -> Iterator[Lead]:
    """Puts one space between the filled cells of each row.

    A sum stays apart, and so do two figures under headings, or a ledger would read as phones.
    """
    breaks, sums = "\n", _sums(layout)
    for cells, headings in _headed(layout):
        follows_figure = follows_sum = False
        for column, cell in cells.items():
            is_figure = bool(FIGURE.fullmatch(cell.text))
            is_sum = (is_figure and follows_sum) or cell.start in sums
            is_headed = is_figure and column in headings
            is_apart = is_sum or (follows_figure and is_headed)
            yield breaks or ("\t" if is_apart else " "), cell[:2]
            follows_sum = (follows_sum and is_figure) or bool(
                headings and NAMES_SUM.search(cell.text)
            )
            breaks, follows_figure = "", is_headed
        breaks += "\n"


def after_labels(layout: Layout) -> Iterator[Lead]:
    """Puts each short entry that has a digit after each of its labels."""
    sums = _sums(layout)
    for label, value in _labelled(layout):
        for entry in ENTRY.finditer(layout.text, value.start, value.end):
            if VALUE.fullmatch(entry[0]) and entry.start() not in sums:
                yield f".\n\n{label} ", entry.span()


def _labelled(layout: Layout) -> Iterator[tuple[str, Cell]]:
    """Each paragraph of a cell with its column's heading, and with its row's and field's labels."""
    yield from layout.fields
    above: dict[int, Cell] = {}
    for cells, headings in _headed(layout):
        said = [cell.text for cell in cells.values()]
        for before, cell in pairwise(cells.values()):
            fields = paired(before, cell) if len(before.paragraphs) > 1 else ()
            yield from ((x.text, value) for x, value in fields if NAMES_NUMBER.match(x.text))
        # In a form of two columns, the first row is only a field like the others.
        if len(said) > 2 or (len(said) == 2 and not NAMES_SUM.search(said[0])):
            # Under a heading, and with no value beside it, "Phone" is itself a value.
            is_labelled = NAMES_NUMBER.match(said[0]) and (
                min(cells) not in headings or VALUE.fullmatch(said[1])
            )
            for column, cell in cells.items():
                labels = [headings.get(column), said[0] if is_labelled else None]
                if column in above and NAMES_NUMBER.match(above[column].text):
                    labels.append(above[column].text)
                for label in filter(None, dict.fromkeys(labels)):
                    yield from ((label, value) for value in cell.paragraphs)
        above = cells if _are_headings(cells) else {}


def may_be_sums(layout: Layout) -> Iterator[tuple[int, int]]:
    """The bare figures that neither their heading nor the cell before shows to be identifiers."""
    for cells, headings in _headed(layout) if layout.has_cells else ():
        before = ""
        for column, cell in cells.items():
            labels, before = (headings.get(column, ""), before), cell.text[-LONGEST_LABEL:]
            if FIGURE.fullmatch(cell.text) and not any(map(NAMES_NUMBER.search, labels)):
                yield cell[:2]


@lru_cache(maxsize=1)
def _sums(layout: Layout) -> set[int]:
    """Where the bare figures start that their column shows to be sums.

    Beside or under a word such as Invoice, the column must have a written sum, or be all round.
    """
    columns, table = defaultdict(list), 0
    for cells, headings in _headed(layout):
        table += len(cells) < 2
        for column, cell in cells.items():
            label = next(iter(cells.values())).text[-LONGEST_LABEL:]
            columns[table, column, headings.get(column, "")].append((label, cell))
    found = set()
    for (_, _, heading), own in columns.items():
        figures = [(label, cell) for label, cell in own if FIGURE.fullmatch(cell.text)]
        zeros = [len(cell.text) - len(cell.text.rstrip("0")) for _, cell in figures]
        is_round = all(zeros) and sum(zeros) >= FEWEST_ZEROS
        has_sums = not NAMES_NUMBER.search(heading) and (
            is_round or any(SUM.fullmatch(cell.text) for _, cell in own)
        )
        for label, cell in figures:
            is_either = NAMES_EITHER.search(heading) or NAMES_EITHER.search(label)
            if NAMES_SUM.search(heading) or (
                has_sums and is_either and not NAMES_NUMBER.search(label)
            ):
                found.add(cell.start)
    return found


@lru_cache(maxsize=1)  # a text is read in several orders
def _headed(layout: Layout) -> list[tuple[dict[int, Cell], dict[int, str]]]:
    """Each row's filled cells, and the headings above them, by column."""
    rows, headings, opens = [], dict[int, str](), True
    for row in layout.rows:
        cells = row.cells
        rows.append((cells, headings))
        if not cells:
            headings = {}
        elif _are_headings(cells):
            own = {column: cell.text[-LONGEST_LABEL:] for column, cell in cells.items()}
            headings = headings | own if opens or row.opens else own | headings
        elif len(cells) > 1 and not headings:
            headings = {-1: ""}  # a table has begun, though no column is named
        opens = len(cells) < 2
    return rows


def _are_headings(cells: dict[int, Cell]) -> bool:
    return len(cells) > 1 and all(HEADING.fullmatch(cell.text) for cell in cells.values())
