"""Reads a table's cells as plain lines, so that no layout parts a number from its label."""

import re
from collections import defaultdict
from collections.abc import Iterable, Iterator
from functools import lru_cache

from splitlap.records.pseudonyms.patterns import BORN, DATE, MONEY, NUMBERED, YEAR, Span, compiled

CELL = re.compile(r"(?:^|(?<=[\t|]))[^\t|\n]*", re.MULTILINE)
CONTENT = re.compile(r"[^\s|](?:[^\t|\n]*[^\s|])?")
ENTRY = re.compile(r"[^\s;](?:(?!(?<=\d); \d).)*")  # of a cell that lists figures
BORDER = re.compile(r"[\t|]")
LINE = re.compile(r"(?m)^.*")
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

Cell = re.Match[str]


class Reading:
    """A text made of cells, each after a lead that need not stand there in the original."""

    def __init__(self, cells: Iterable[tuple[str, Cell]]) -> None:
        self._places: list[int] = []  # where each character was, or -1
        pieces = []
        for lead, cell in cells:
            pieces.append(lead + cell[0])
            self._places += [*[-1] * len(lead), *range(*cell.span())]
        self.text, self.places = "".join(pieces), set(self._places)

    def restored(self, spans: Iterable[Span]) -> Iterator[Span]:
        """Gives spans of this text the places that they have in the original."""
        found = (Span(self._places[x.start], self._places[x.end - 1] + 1, x.kind) for x in spans)
        return (span for span in found if 0 <= span.start < span.end)


def along_rows(text: str) -> Iterator[tuple[str, Cell]]:
    """Puts one space between the filled cells of each row.

    A sum stays apart, and so do two figures under headings, or a ledger would read as phones.
    """
    breaks, sums = "\n", _sums(text)
    for cells, headings in _rows(text):
        follows_figure = follows_sum = False
        for column, cell in cells.items():
            is_figure = bool(FIGURE.fullmatch(cell[0]))
            is_sum = (is_figure and follows_sum) or cell.start() in sums
            is_headed = is_figure and column in headings
            yield breaks or " \t"[is_sum or (follows_figure and is_headed)], cell
            follows_sum = (follows_sum and is_figure) or bool(
                headings and NAMES_SUM.search(cell[0])
            )
            breaks, follows_figure = "", is_headed
        breaks += "\n"


def after_labels(text: str) -> Iterator[tuple[str, Cell]]:
    """Puts each short cell that has a digit after its column's heading, and its row's label."""
    sums = _sums(text)
    for cells, headings in _rows(text):
        said = [cell[0] for cell in cells.values()]
        # In a form of two columns, the first row is only a field like the others.
        if len(said) < 2 or (len(said) == 2 and NAMES_SUM.search(said[0])):
            continue
        # Under a heading, and with no value beside it, "Phone" is itself a value.
        is_labelled = NAMES_NUMBER.match(said[0]) and (
            min(cells) not in headings or VALUE.fullmatch(said[1])
        )
        entries = ((n, x) for n, cell in cells.items() for x in ENTRY.finditer(text, *cell.span()))
        for column, cell in entries:
            if VALUE.fullmatch(cell[0]) and cell.start() not in sums:
                labels = headings.get(column), said[0] if is_labelled else None
                yield from ((f".\n\n{label} ", cell) for label in labels if label)


def may_be_sums(text: str) -> Iterator[tuple[int, int]]:
    """The bare figures that neither their heading nor the cell before shows to be identifiers."""
    for cells, headings in _rows(text) if BORDER.search(text) else ():
        before = ""
        for column, cell in cells.items():
            labels, before = (headings.get(column, ""), before), cell[0][-LONGEST_LABEL:]
            if FIGURE.fullmatch(cell[0]) and not any(map(NAMES_NUMBER.search, labels)):
                yield cell.span()


@lru_cache(maxsize=1)
def _sums(text: str) -> set[int]:
    """Where the bare figures start that their column shows to be sums.

    Beside or under a word such as Invoice, the column must have a written sum, or be all round.
    """
    columns, table = defaultdict(list), 0
    for cells, headings in _rows(text):
        table += len(cells) < 2
        for column, cell in cells.items():
            label = next(iter(cells.values()))[0][-LONGEST_LABEL:]
            columns[table, column, headings.get(column, "")].append((label, cell))
    found = set()
    for (_, _, heading), own in columns.items():
        figures = [(label, cell) for label, cell in own if FIGURE.fullmatch(cell[0])]
        zeros = [len(cell[0]) - len(cell[0].rstrip("0")) for _, cell in figures]
        has_sums = not NAMES_NUMBER.search(heading) and (
            (all(zeros) and sum(zeros) >= FEWEST_ZEROS) or any(SUM.fullmatch(x[0]) for _, x in own)
        )
        for label, cell in figures:
            is_either = NAMES_EITHER.search(heading) or NAMES_EITHER.search(label)
            if NAMES_SUM.search(heading) or (
                has_sums and is_either and not NAMES_NUMBER.search(label)
            ):
                found.add(cell.start())
    return found


@lru_cache(maxsize=1)  # a text is read in several orders
def _rows(text: str) -> list[tuple[dict[int, Cell], dict[int, str]]]:
    """Each line's filled cells, and the headings above them, by column."""
    rows, headings, opens = [], dict[int, str](), True
    for line in LINE.finditer(text):
        found = (CONTENT.search(text, *cell.span()) for cell in CELL.finditer(text, *line.span()))
        cells = {column: cell for column, cell in enumerate(found) if cell}
        rows.append((cells, headings))
        if len(cells) != 1 and all(HEADING.fullmatch(cell[0]) for cell in cells.values()):
            own = {column: cell[0][-LONGEST_LABEL:] for column, cell in cells.items()}
            headings = (headings | own if opens else own | headings) if cells else {}
        elif len(cells) > 1 and not headings:
            headings = {-1: ""}  # a table has begun, though no column is named
        opens = len(cells) < 2
    return rows
