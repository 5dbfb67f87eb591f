"""Finds the taught lines whose case or punctuation has since been corrected.

Such a line keeps its digest, so that a quotation of it is no new text. It is corrected once no file
spells it as it was taught.
"""

from collections import Counter, defaultdict
from collections.abc import Sequence
from zlib import crc32

import msgspec

from splitlap.records.contents import Contents
from splitlap.records.lines import QUOTED, Line, split_lines
from splitlap.records.rewrapping import STOPS, Passage, Sentences

RESPELT = -1  # in place of the checksum of a spelling that is known only to have been another


def spellings(text: str, lines: Sequence[Line]) -> dict[bytes, int]:
    """Returns a checksum of each line, by its digest. Of equal lines, the first is taught."""
    own = zip(lines[::-1], split_lines(text)[::-1], strict=True)
    return {x.piece.digest: crc32(b"".join(QUOTED.sub("", y).encode().split())) for x, y in own}


class OldSpellings:
    """Release 0.3.0 kept no checksum of a line, but its wrappings have one of each sentence."""

    def __init__(self, contents: Contents) -> None:
        self._marks, self._passages = set[int](), dict[bytes, bytes]()
        for source in (x for x in contents.sources if x.digest in contents.wrappings):
            unspelt = (x for x in source.pieces if x.digest not in contents.spellings)
            if own := {x.digest: x.passage for x in unspelt if x.digest}:
                self._passages |= own
                record = contents.wrappings[source.digest]
                for passage in msgspec.msgpack.decode(record, type=list[Passage]):
                    self._marks.update(passage.marks)

    def __bool__(self) -> bool:
        return bool(self._passages)

    def compared(self, text: str, lines: Sequence[Line]) -> dict[bytes, int]:
        """Returns each such line's checksum, or `RESPELT`. It leaves out those that it cannot tell.

        A sentence also changes if a line within it comes or goes. So all the words of its
        paragraph must be as they were, or else it must be a whole line.
        """
        if self._passages.keys().isdisjoint(line.piece.digest for line in lines):
            return {}
        found, now = {}, spellings(text, lines)
        spans = Sentences(text).of_lines(lines)
        counts = Counter(mark for marks in spans for mark in marks)
        for line, said, marks in zip(lines, split_lines(text), spans, strict=True):
            name, passage = line.piece.digest, line.piece.passage
            is_closed = not line.is_short or said.rstrip().endswith(STOPS)
            is_whole = passage or (is_closed and all(counts[mark] == 1 for mark in marks))
            if name in self._passages and marks <= self._marks:
                found[name] = now[name]
            elif is_whole and self._passages.get(name) == passage:
                found[name] = RESPELT
        return found


class Corrections:
    def __init__(self, earlier: Contents) -> None:
        self._old = OldSpellings(earlier)
        self._earlier, self._unchanged = earlier, set[bytes]()
        self._respelt: dict[bytes, set[bytes]] = defaultdict(set)  # each with its paragraph

    def note(self, text: str, lines: Sequence[Line], is_known: bool) -> None:
        """Takes each document of a reading. One that `is_known` teaches nothing again."""
        taught = self._earlier.spellings
        old = self._old.compared(text, lines)
        taught |= {name: x for name, x in old.items() if taught.get(name, RESPELT) == RESPELT}
        if not taught:
            return
        now = spellings(text, lines)
        for piece in (line.piece for line in lines if line.piece.digest in taught):
            if now[piece.digest] == taught[piece.digest]:
                self._unchanged.add(piece.digest)
            elif not is_known:
                self._respelt[piece.digest] |= piece.digests

    def found(self) -> set[bytes]:
        names = self._respelt.keys() - self._unchanged
        return {each for name in names for each in self._respelt[name]}
