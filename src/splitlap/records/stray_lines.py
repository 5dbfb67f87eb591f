"""Finds the short lines that have left the document in which they were taught, for another.

Such a line is known by only the 16 above it. So when two long forms swap an answer, both answers
are still in the folder, and each would stay in the snapshot below the wrong client's name.
"""

from collections.abc import Iterator, Mapping, Sequence

from splitlap.records.contents import Source
from splitlap.records.lines import Line, Piece, digests_of


class StrayLines:
    def __init__(self, sources: Sequence[Source]) -> None:
        self._sources = [each for each in sources if not each.is_chat]
        self._holder: dict[bytes, bytes] = {}  # by line, the first document that has it
        self._shared, self._short = set[bytes](), set[bytes]()

    def note(self, document: bytes, lines: Sequence[Line]) -> None:
        for line in lines if self._sources else ():
            if self._holder.setdefault(name := line.piece.digest, document) != document:
                self._shared.add(name)
            if line.is_short:
                self._short.add(name)

    def found(self, lines: Mapping[bytes, Sequence[Line]]) -> Iterator[tuple[Piece, bytes]]:
        """Yields each with a document that has it now. Takes the lines of those that changed.

        A taught document lives on in the first that is alone in holding one of its lines.
        """
        for source in (each for each in self._sources if each.digest not in lines):
            pieces = (each for each in source.pieces if each.digest in self._holder)
            heir = next(
                (self._holder[x.digest] for x in pieces if x.digest not in self._shared), b""
            )
            kept = digests_of(lines.get(heir, ()))
            for piece in pieces if kept else ():  # those below that line
                if piece.digest in self._short and kept.isdisjoint(piece.digests):
                    yield piece, self._holder[piece.digest]
