"""Reads a table's rows as plain lines, so that no layout parts a number from its label."""

import re
from collections.abc import Iterable, Iterator

from splitlap.records.pseudonyms.patterns import YEAR, Span

CELL = re.compile(r"(?:^|(?<=[\t|]))[^\t|\n]*")
CONTENT = re.compile(r"[^\s|](?:[^\t|\n]*[^\s|])?")
BORDER = re.compile(r"[\t|]")
LINE = re.compile(r"(?m)^.*")
FIGURE = re.compile(r"0|[1-9]\d*")
HEADING = re.compile(rf"{YEAR}|\W*[^\W\d].*")


class Spaced:
    """A text with one space between the filled cells of each row.

    Two figures under headings of their own stay apart, or a ledger's rows would read as phones.
    """

    def __init__(self, text: str) -> None:
        self._places: list[int] = []  # where each character was
        pieces, headed = [], set[int]()
        for line in LINE.finditer(text):
            found = (CONTENT.search(line[0], *cell.span()) for cell in CELL.finditer(line[0]))
            cells = {column: cell for column, cell in enumerate(found) if cell}
            follows_figure = None
            for column, cell in cells.items():
                is_figure = column in headed and bool(FIGURE.fullmatch(cell[0]))
                gap = "" if follows_figure is None else " \t"[follows_figure and is_figure]
                pieces.append(gap + cell[0])
                end, follows_figure = line.start() + cell.end(), is_figure
                self._places += range(end - len(pieces[-1]), end)
            pieces.append("\n")
            self._places.append(line.end())
            if len(cells) != 1 and all(HEADING.fullmatch(cell[0]) for cell in cells.values()):
                headed = headed.union(cells) if cells else set()
        self.text = "".join(pieces)[:-1]

    def restored(self, spans: Iterable[Span]) -> Iterator[Span]:
        """Gives spans of this text the places that they have in the original."""
        return (Span(self._places[x.start], self._places[x.end - 1] + 1, x.kind) for x in spans)
