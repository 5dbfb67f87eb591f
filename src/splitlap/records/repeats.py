"""Drops passages of prose that have been seen before. A model recites what it reads many times."""

import hashlib
import re
from collections.abc import Collection, Iterator
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from splitlap.records.documents import Chat, Document, Text

# A paragraph, even if its lines are wrapped: it ends with a sentence's line, or at a blank one.
PASSAGE = re.compile(r".+?(?:[.?!:][\"'\u201d)]?\n|\n(?=[> ]*\n)|\Z)(?:[> ]*\n)*", re.DOTALL)
FEWEST_CHARACTERS = 40  # shorter ones, such as headings, give a document its shape
WORD = re.compile(r"\w+")
DIGEST_BYTES = 12


class Piece(NamedTuple):
    """A passage, or an answer with all that leads to it."""

    digest: bytes
    lines: int
    may_recur: bool


class Repeats:
    def __init__(self, seen: Collection[bytes] = ()) -> None:
        """`seen` has the pieces of earlier segments."""
        self.dropped = 0
        self.pieces: list[Piece] = []  # what was kept of the last document
        self._seen = set(seen)

    def new_part(self, document: Document, file: str) -> Document:
        """An answer that was seen is still read, but not learnt."""
        if isinstance(document, Text):
            return Text(self.without(document.text, file))
        answers = dict(_answers(document))
        old = {at for at, piece in answers.items() if piece.digest in self._seen}
        self.pieces = [piece for at, piece in answers.items() if at not in old]
        turns = (replace(m, weight=0) if at in old else m for at, m in enumerate(document.messages))
        return Chat(()) if old and not self.pieces else Chat(tuple(turns), document.tools)

    def without(self, text: str, file: str = "") -> str:
        new = [(passage, piece) for passage, piece in _passages(text, file) if self._is_new(piece)]
        self.pieces, kept = [piece for _, piece in new], "".join(passage for passage, _ in new)
        if new and len(kept) < len(text):
            kept = kept.rstrip("\n> ")
            self.pieces[-1] = self.pieces[-1]._replace(lines=new[-1][0].rstrip("\n> ").count("\n"))
        return kept

    def _is_new(self, piece: Piece) -> bool:
        new = piece.digest not in self._seen
        if not piece.may_recur:
            self._seen.add(piece.digest)
        self.dropped += not new
        return new


def pieces_of(document: Document, file: str) -> Iterator[Piece]:
    found = _passages(document.text, file) if isinstance(document, Text) else _answers(document)
    return (piece for _, piece in found)


def _passages(text: str, file: str) -> Iterator[tuple[str, Piece]]:
    """Case, wrapping, punctuation and the marks of a quotation make no difference."""
    for passage in PASSAGE.findall(text):
        plain = " ".join(WORD.findall(passage.casefold()))
        is_short = len(plain) < FEWEST_CHARACTERS  # and so the same only within one file
        digest = hashlib.sha256(f"{file * is_short}\n{plain}".encode()).digest()[:DIGEST_BYTES]
        yield passage, Piece(digest, passage.count("\n"), is_short)


def _answers(chat: Chat) -> Iterator[tuple[int, Piece]]:
    so_far = hashlib.sha256(msgspec.json.encode(chat.tools))
    for at, message in enumerate(chat.messages):
        so_far.update(msgspec.json.encode(message))
        if message.learnt:
            yield at, Piece(so_far.digest()[:DIGEST_BYTES], 0, True)
