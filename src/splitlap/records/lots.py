"""Draws each document's lot, which orders it. The lowest lots are held out.

A lot must outlast most edits. Otherwise the next job would teach what this one holds out and hold
out what it teaches, and a model that goes on from this one could be scored on nothing. So it comes
from one rare part: the longest such line of the longest paragraph, or a chat up to its first such
answer. Versions of a document share that, and so are held out together. A document with no rare
part is drawn whole.
"""

import hashlib
from collections import Counter
from collections.abc import Iterable, Sequence

import msgspec

from splitlap.records.alignment import Line
from splitlap.records.documents import Chat, Document, Text
from splitlap.records.edited_chats import answers
from splitlap.records.packing import HELD_OUT_SHARE
from splitlap.records.repeats import LINE, PASSAGE

MOST_VERSIONS = 8  # a part that more documents have is a letterhead, or a stock clause


def digest_of(document: Document) -> bytes:
    return hashlib.sha256(msgspec.json.encode(document)).digest()


class Lots:
    def __init__(self) -> None:
        self._documents = 0
        self._holders: Counter[bytes] = Counter()
        self._lines: dict[bytes, Sequence[Line]] = {}

    def enter_prose(self, digest: bytes, lines: Sequence[Line]) -> None:
        """Each document is entered once, and all before any is drawn."""
        self._lines[digest] = lines
        self._enter(line.key for line in lines)

    def enter_chat(self, pieces: Iterable[bytes]) -> None:
        self._enter(pieces)

    def _enter(self, parts: Iterable[bytes]) -> None:
        self._documents += 1
        self._holders.update(set(parts))

    def _is_rare(self, part: bytes) -> bool:
        """Its holders must fit in the held-out share together."""
        return self._holders[part] <= max(1, min(MOST_VERSIONS, HELD_OUT_SHARE * self._documents))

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
