"""Finds the taught lines whose case or punctuation has since been corrected.

Such a line keeps its digest, so that a quotation of it is no new text. It is corrected once no file
spells it as it was taught.
"""

from collections import defaultdict
from collections.abc import Sequence
from zlib import crc32

from splitlap.records.contents import Contents
from splitlap.records.lines import QUOTED, Line, split_lines


def spellings(text: str, lines: Sequence[Line]) -> dict[bytes, int]:
    """Returns a checksum of each line, by its digest. Of equal lines, the first is taught."""
    own = zip(lines[::-1], split_lines(text)[::-1], strict=True)
    return {x.piece.digest: crc32(b"".join(QUOTED.sub("", y).encode().split())) for x, y in own}


class Corrections:
    def __init__(self, earlier: Contents) -> None:
        self._earlier, self._unchanged = earlier, set[bytes]()
        self._respelt: dict[bytes, set[bytes]] = defaultdict(set)  # each with its paragraph

    def note(self, text: str, lines: Sequence[Line], is_known: bool) -> None:
        """Takes each document of a reading. One that `is_known` teaches nothing again."""
        if not (taught := self._earlier.spellings):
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
