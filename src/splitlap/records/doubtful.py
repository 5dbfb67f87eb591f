"""With `--skip-doubtful`, leaves out each place that a reader has marked as open to two readings.

A document is still known by all of its text, as one with foreign sentences is. So the option
changes nothing that a reread or an exclusion compares.
"""

from collections import defaultdict
from itertools import accumulate, pairwise

from splitlap.records.document import Document, Text, Unusable, tidy
from splitlap.records.formats.chat_file import UNREAD
from splitlap.records.formats.found import CHECK
from splitlap.records.lines import split_lines
from splitlap.records.report import Report

LEFT_OUT = "is left out here by --skip-doubtful; without that option it "

Place = str | None


class AllDoubtful(Exception):
    """Nothing of the document is left. The report already has the reason."""


class Doubtful:
    def __init__(self, is_on: bool) -> None:
        self._is_on = is_on
        self._marks = defaultdict[str, list[tuple[Place, tuple[str, ...]]]](list)  # by file
        self._copies = defaultdict[str, list[tuple[Place, bytes]]](list)  # its documents
        self._passages = defaultdict[bytes, set[str]](set)  # an empty one is the whole document

    def mark(self, file: str, place: Place, why: Unusable) -> None:
        if self._is_on and _is_mark(str(why)):
            self._marks[file].append((place, why.passages))

    def enter(self, digest: bytes, file: str, place: Place) -> None:
        if self._is_on:
            self._copies[file].append((place, digest))

    def tell(self, report: Report) -> None:
        """Once all is read. A mark is on the row or message that it names, or else on its file."""
        for file, marks in self._marks.items():
            by_place = defaultdict[Place, set[bytes]](set)
            for place, digest in self._copies[file]:
                by_place[place].add(digest)
            for place, passages in marks:
                words = (place or "").split(" ")
                around = (" ".join(words[:end]) for end in range(len(words), 0, -1))
                home = next((by_place[x] for x in around if x in by_place), None)
                for digest in home or set[bytes]().union(*by_place.values()):
                    self._passages[digest].update(map(tidy, passages or [""]))
            reasons = report.skipped.get(file, {})
            for why in list(filter(_is_mark, reasons)):
                reasons[LEFT_OUT + why.removesuffix(CHECK)] = reasons.pop(why)

    def lines_of(self, digest: bytes, document: Document) -> set[int]:
        """Those of `split_lines` that go. A passage that is not found costs the whole document."""
        passages = self._passages.get(digest)
        if not passages:
            return set()
        if not isinstance(document, Text) or not all(x and x in document.text for x in passages):
            raise AllDoubtful
        is_marked = bytearray(len(text := document.text))
        for passage in passages:
            start = text.find(passage)
            while start >= 0:
                is_marked[start : start + len(passage)] = b"\1" * len(passage)
                start = text.find(passage, start + 1)
        bounds = list(pairwise(accumulate(map(len, split_lines(text)), initial=0)))
        gone = {at for at, (start, end) in enumerate(bounds) if any(is_marked[start:end])}
        if len(gone) == len(bounds):
            raise AllDoubtful
        return gone


def _is_mark(reason: str) -> bool:
    """A chat's unread field is named too, but its messages have only one reading."""
    return reason.endswith(CHECK) and not reason.startswith(UNREAD)
