"""Reads a table's cells as plain lines, so that no layout parts a number from its label."""

import re
from collections.abc import Iterable, Iterator

from splitlap.records.pseudonyms.patterns import DATE, MONEY, YEAR, Span, compiled

CELL = re.compile(r"(?:^|(?<=[\t|]))[^\t|\n]*", re.MULTILINE)
CONTENT = re.compile(r"[^\s|](?:[^\t|\n]*[^\s|])?")
BORDER = re.compile(r"[\t|]")
LINE = re.compile(r"(?m)^.*")
FIGURE = re.compile(r"0|[1-9]\d*")
HEADING = re.compile(rf"{YEAR}|\W*[^\W\d].*")
NAMES_SUM = compiled(rf"\b(?:{MONEY})s?\W*\Z")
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
        self.text = "".join(pieces)

    def restored(self, spans: Iterable[Span]) -> Iterator[Span]:
        """Gives spans of this text the places that they have in the original."""
        found = (Span(self._places[x.start], self._places[x.end - 1] + 1, x.kind) for x in spans)
        return (span for span in found if 0 <= span.start < span.end)


def along_rows(text: str) -> Iterator[tuple[str, Cell]]:
    """Puts one space between the filled cells of each row.

    A sum stays apart, and so do two figures under headings, or a ledger would read as phones.
    """
    breaks = "\n"
    for cells, headings in _rows(text):
        follows_figure = follows_sum = False
        for column, cell in cells.items():
            is_figure, heading = bool(FIGURE.fullmatch(cell[0])), headings.get(column, "")
            is_sum = is_figure and (follows_sum or bool(NAMES_SUM.search(heading)))
            is_headed = is_figure and bool(heading)
            yield breaks or " \t"[is_sum or (follows_figure and is_headed)], cell
            follows_sum = (follows_sum and is_figure) or bool(
                headings and NAMES_SUM.search(cell[0])
            )
            breaks, follows_figure = "", is_headed
        breaks += "\n"


def under_headings(text: str) -> Iterator[tuple[str, Cell]]:
    """Puts each short cell that has a digit after its column's heading."""
    for cells, headings in _rows(text):
        # In a form of two columns, the first row is only a field like the others.
        if len(cells) > 2 or (len(cells) == 2 and not NAMES_SUM.search(cells[min(cells)][0])):
            for column, cell in cells.items():
                if column in headings and VALUE.fullmatch(cell[0]):
                    yield f".\n\n{headings[column]} ", cell


def _rows(text: str) -> Iterator[tuple[dict[int, Cell], dict[int, str]]]:
    """Each line's filled cells, and the headings above them, by column."""
    headings, opens = dict[int, str](), True
    for line in LINE.finditer(text):
        found = (CONTENT.search(text, *cell.span()) for cell in CELL.finditer(text, *line.span()))
        cells = {column: cell for column, cell in enumerate(found) if cell}
        yield cells, headings
        if len(cells) != 1 and all(HEADING.fullmatch(cell[0]) for cell in cells.values()):
            own = {column: cell[0][-LONGEST_LABEL:] for column, cell in cells.items()}
            headings = (headings | own if opens else own | headings) if cells else {}
        elif len(cells) > 1 and not headings:
            headings = {-1: ""}  # a table has begun, though no column is named
        opens = len(cells) < 2
