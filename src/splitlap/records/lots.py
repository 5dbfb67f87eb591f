"""Draws each document's lot, which orders it. The lowest lots are held out.

A lot must outlast most edits. Otherwise the next job would teach what this one holds out and hold
out what it teaches, and a model that goes on from this one could be scored on nothing. So it comes
from one rare part: the longest such line of the longest paragraph, or a chat up to its first such
answer. Versions of a document share that, and so are held out together. A document with no rare
part is drawn whole.
"""

import hashlib
from collections import Counter
from collections.abc import Sequence
from functools import cached_property
from itertools import chain

import msgspec

from splitlap.records.alignment import Line
from splitlap.records.documents import Chat, Document, Text
from splitlap.records.edited_chats import answers
from splitlap.records.repeats import LINE, PASSAGE

MOST_VERSIONS = 8  # a part that more documents have is a letterhead, or a stock clause
MOST_TOGETHER = 1 / 8  # of the documents, since a small folder may hold them all out


def digest_of(document: Document) -> bytes:
    return hashlib.sha256(msgspec.json.encode(document)).digest()


class Lots:
    """Each document is entered once, and all before any is drawn."""

    def __init__(self) -> None:
        self._lines: dict[bytes, Sequence[Line]] = {}
        self._pieces: dict[bytes, Sequence[bytes]] = {}

    def enter_prose(self, digest: bytes, lines: Sequence[Line]) -> None:
        self._lines[digest] = lines

    def enter_chat(self, digest: bytes, pieces: Sequence[bytes]) -> None:
        self._pieces[digest] = pieces

    def draw(self, digest: bytes, document: Document) -> bytes:
        if isinstance(document, Chat):
            ends = (at + 1 for at, each in answers(document) if self._is_rare(each.piece))
            end = next(ends, None)
            return digest_of(Chat(document.messages[:end], document.tools)) if end else digest
        ranked = (
            (len(passage.strip()), len(text), text)
            for passage in PASSAGE.findall(document.text)
            for text in map(str.strip, LINE.findall(passage))
        )
        both = zip(ranked, self._lines[digest], strict=True)
        own = [each for each, line in both if self._is_rare(line.key)]
        return digest_of(Text(max(own)[-1])) if own else digest

    def _is_rare(self, part: bytes) -> bool:
        room = MOST_TOGETHER * (len(self._lines) + len(self._pieces))
        return self._holders[part] <= max(1, min(MOST_VERSIONS, room))

    @cached_property
    def _holders(self) -> Counter[bytes]:
        """A log may have a record for each turn of one chat. Only its last counts."""
        continued = {piece for pieces in self._pieces.values() for piece in pieces[:-1]}
        chats = (each for each in self._pieces.values() if continued.isdisjoint(each[-1:]))
        prose = ({line.key for line in lines} for lines in self._lines.values())
        return Counter(part for parts in chain(chats, prose) for part in parts)
