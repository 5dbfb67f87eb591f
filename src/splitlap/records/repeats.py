"""Drops passages of prose that have been seen before. A model recites what it reads many times.

A passage is what repeats. A line is what a reread adds or erases, since text with no full stops,
such as a log, is one long passage that changes with each entry.
"""

import hashlib
import re
from collections import Counter
from collections.abc import Collection, Container, Iterator, Sequence
from typing import NamedTuple

from msgspec.structs import replace

from splitlap.records.alignment import Line
from splitlap.records.documents import Chat, Document, Text
from splitlap.records.edited_chats import DIGEST_BYTES, Answer, EditedChats, answers

# A paragraph, even if its lines are wrapped: it ends with a sentence's line, or at a blank one.
PASSAGE = re.compile(r".+?(?:[.?!:][\"'\u201d)]?\n|\n(?=[> ]*\n)|\Z)(?:[> ]*\n)*", re.DOTALL)
LINE = re.compile(r".+?(?:\n|\Z)(?:[> ]*\n)*", re.DOTALL)
FEWEST_CHARACTERS = 40  # shorter ones, such as headings, give a document its shape
FEWEST_ENTRIES = 4  # fewer wrapped lines may all begin with a capital by chance
# With the signs that change what a figure says, and symbols such as a form's ticks.
WORD_OR_SIGN = re.compile(
    r"\w+(?:(?<=\d)[.,]\d\w*)*|(?<!\w)[-\u2013\u2212](?=[$£€¥]?\d)|[<>](?==?\s*[$£€¥]?\d)"
    r"|(?<=\w)[-\u2013\u2212](?!\w)|\((?=[$£€¥]?\d[\d.,]*\))|(?<=[(\[])[•·*](?=[)\]])"
    r"|[$%+=£-¥°±\xd7÷\u20a0-\u2bff\ue000-\uf8ff\U0001f000-\U0001faff]"
    r"|(?<=\S)\t{2,}(?=\S)"  # empty cells, which put a cross under "No"
)
WORD = re.compile(r"\w+")
HYPHENATED = re.compile(r"(?<=\w)-\n(?=[> ]*[a-z])")  # and so no minus
QUOTED = re.compile(r"^[> ]+", re.M)
ASKS = re.compile(r"[?:][*_>\s]*\Z")
KEY_BYTES = 8
# These say nothing by themselves, so the line above one is its question, however that ends.
BARE_ANSWER = re.compile(
    r"\W*(?:yes|no|y|n|true|false|n/?a|none|nil|unknown|not (?:known|applicable))\W*"
    r"|\s*[\u2610-\u2612\u2713-\u2718]\s*",
    re.IGNORECASE,
)


class Piece(NamedTuple):
    """A line, or an answer with all that leads to it."""

    digest: bytes
    lines: int
    may_recur: bool
    passage: bytes = b""  # of which it is one line among several
    setting: bytes = b""  # unused, but stored manifests may have it

    @property
    def digests(self) -> set[bytes]:
        return {self.digest, self.passage or self.digest}


class Part(NamedTuple):
    """A line or a passage, as its words alone tell of it."""

    line: Line
    piece: Piece
    is_short: bool  # and so known only by its place in its document; see versions.py


class Repeats:
    def __init__(self, seen: Collection[bytes] = (), edited: EditedChats | None = None) -> None:
        """`seen` has the digests of earlier segments' pieces."""
        self.dropped = 0
        self._seen, self._edited = set(seen), edited or EditedChats()

    def new_part(self, document: Document) -> Document:
        if isinstance(document, Chat):
            return self.new_answers(document)[0]
        text = document.text
        stretches, _ = new_stretches(lines_of(text), list(self.new_lines(text)))
        return Text("".join(text[start:end] for start, end in stretches))

    def new_answers(self, chat: Chat) -> tuple[Chat, list[Answer]]:
        """An answer that was seen is still read, but not learnt."""
        own = dict(answers(chat))
        unchanged = self._edited.unchanged(list(own.values()))
        old = {at for at, each in own.items() if each.piece in self._seen or each in unchanged}
        new = [each for at, each in own.items() if at not in old]
        turns = (replace(m, weight=0) if at in old else m for at, m in enumerate(chat.messages))
        return Chat(()) if old and not new else Chat(tuple(turns), chat.tools), new

    def new_lines(
        self, text: str, identities: Sequence[bytes] = (), taught: Container[int] = ()
    ) -> Iterator[Piece | None]:
        """For each of `lines_of(text)`, its piece if it is new and its place not `taught`."""
        at = 0
        for whole, parts in _passages(text):
            pieces = identified(parts, identities[at : at + len(parts)])
            new = [
                piece if place not in taught and self._seen.isdisjoint(piece.digests) else None
                for place, piece in enumerate(pieces, at)
            ]
            at += len(parts)
            self._seen.update(each.digest for each in (whole, *pieces) if not each.may_recur)
            self.dropped += not any(new)
            yield from new


def lines_of(text: str) -> list[str]:
    """Each with the blank ones that follow it."""
    return [line for passage in PASSAGE.findall(text) for line in LINE.findall(passage)]


def new_stretches(
    lines: list[str], pieces: list[Piece | None]
) -> tuple[list[tuple[int, int]], list[Piece]]:
    """Where the lines that have a piece are, and those pieces with the line breaks that stay."""
    stretches: list[tuple[int, int]] = []
    kept, end = [], 0
    last = max((at for at, piece in enumerate(pieces) if piece and lines[at]), default=-1)
    for at, (line, piece) in enumerate(zip(lines, pieces, strict=True)):
        start, end = end, end + len(line)
        if piece and line:
            line = line.rstrip("\n> ") if at == last < len(lines) - 1 else line
            joins = stretches and stretches[-1][1] == start
            stretches.append((stretches.pop()[0] if joins else start, start + len(line)))
            kept.append(piece._replace(lines=line.count("\n")))
    return stretches, kept


def parts_of(text: str) -> list[Part]:
    """One for each of `lines_of(text)`."""
    found = [part for _, parts in _passages(text) for part in parts]
    is_answer = [bool(BARE_ANSWER.fullmatch(line)) for line in lines_of(text)]
    for at in range(len(found) - 1):
        if is_answer[at + 1] and not is_answer[at]:
            found[at] = found[at]._replace(line=found[at].line._replace(asks=True))
    return found


def identified(parts: list[Part], identities: Sequence[bytes]) -> list[Piece]:
    """Their pieces, in which a short line has its identity, if one is given, for a digest."""
    return [
        part.piece._replace(digest=identities[at]) if part.is_short and identities else part.piece
        for at, part in enumerate(parts)
    ]


def _passages(text: str) -> Iterator[tuple[Piece, list[Part]]]:
    counts: Counter[bytes] = Counter()

    def part(words: str, is_wrapped: bool = False) -> Part:
        """Case, wrapping, other punctuation and the marks of a quotation make no difference."""
        unquoted = QUOTED.sub("", HYPHENATED.sub("\n", words))
        plain = " ".join(WORD_OR_SIGN.findall(unquoted.casefold()))
        is_short = len(" ".join(WORD.findall(plain))) < FEWEST_CHARACTERS
        key, may_recur = f"\n{plain}".encode(), is_short or is_wrapped
        digest = hashlib.sha256(key).digest()
        line = Line(digest[:KEY_BYTES], bool(ASKS.search(words)))
        counts[key] += may_recur
        if may_recur and counts[key] > 1:  # a table's second equal row is new
            digest = hashlib.sha256(b"%b\n%d" % (key, counts[key])).digest()
        return Part(line, Piece(digest[:DIGEST_BYTES], words.count("\n"), may_recur), is_short)

    for passage in PASSAGE.findall(text):
        whole, lines = part(passage), LINE.findall(passage)
        parts = [whole]
        if len(lines) > 1:
            is_wrapped = _is_wrapped(lines)
            parts = [part(line, is_wrapped or "\t" in line) for line in lines]  # or a table's row
        if not whole.is_short:
            parts = [x._replace(piece=x.piece._replace(passage=whole.piece.digest)) for x in parts]
        yield whole.piece, parts


def _is_wrapped(lines: list[str]) -> bool:
    """Otherwise each line is a paragraph, as in a log, or after a greeting or a heading."""
    if any(line.lstrip("> ")[:1].islower() for line in lines) or sum(map(str.isupper, lines)) > 1:
        return True
    return len(lines) < FEWEST_ENTRIES and max(map(len, lines[:-1])) >= FEWEST_CHARACTERS
