"""Drops passages of prose that have been seen before. A model recites what it reads many times.

A passage is what repeats. A line is what a reread adds or erases, since text with no full stops,
such as a log, is one long passage that changes with each entry.
"""

import hashlib
import re
from collections import defaultdict
from collections.abc import Collection, Iterable, Iterator
from typing import NamedTuple

from msgspec.structs import replace

from splitlap.records.documents import Chat, Document, Text
from splitlap.records.edited_chats import DIGEST_BYTES, Answer, EditedChats, answers

# A paragraph, even if its lines are wrapped: it ends with a sentence's line, or at a blank one.
PASSAGE = re.compile(r".+?(?:[.?!:][\"'\u201d)]?\n|\n(?=[> ]*\n)|\Z)(?:[> ]*\n)*", re.DOTALL)
LINE = re.compile(r".+?(?:\n|\Z)(?:[> ]*\n)*", re.DOTALL)
FEWEST_CHARACTERS = 40  # shorter ones, such as headings, give a document its shape
FEWEST_ENTRIES = 4  # fewer wrapped lines may all begin with a capital by chance
# With the signs that change what a figure says, and symbols such as a form's ticks.
WORD_OR_SIGN = re.compile(
    r"\w+(?:(?<=\d)[.,]\d\w*)*|(?<!\w)[-\u2013\u2212+](?=[$£€¥]?\d)|[<>](?==?\s*[$£€¥]?\d)"
    r"|[$%=£-¥°±\xd7÷\u20a0-\u2bff\ue000-\uf8ff\U0001f000-\U0001faff]"
)
WORD = re.compile(r"\w+")
QUOTED = re.compile(r"^[> ]+", re.M)
NAME_BYTES = 8  # of the digest of its file's name, which ends a short piece's


class Piece(NamedTuple):
    """A line, or an answer with all that leads to it."""

    digest: bytes
    lines: int
    may_recur: bool
    passage: bytes = b""  # of which it is one line among several
    setting: bytes = b""  # if it is short: a digest of it, its file and the line before it

    @property
    def digests(self) -> set[bytes]:
        return {self.digest, self.passage or self.digest}


class Settings:
    """Knows a form's "Yes" by the question above it, so that correcting one moves no other."""

    def __init__(self, earlier: Iterable[Piece] = ()) -> None:
        self._digests: dict[bytes, set[bytes]] = defaultdict(set)
        for piece in earlier:
            if piece.setting:
                self._digests[piece.setting].add(piece.digest)

    def recognised(self, equal: list[Piece]) -> list[Piece]:
        """Equal lines, numbered in order, with the numbers that they had before."""
        had: dict[bytes, int] = {}
        for at, piece in enumerate(equal):
            known = self._digests.get(piece.setting, set())
            own = [piece.digest] * (piece.digest in known and piece.digest not in had)
            if free := own or sorted(known.difference(had))[:1]:
                had[free[0]] = at
        spare = (piece.digest for piece in equal if piece.digest not in had)
        digests = {at: digest for digest, at in had.items()}
        return [x._replace(digest=digests.get(at) or next(spare)) for at, x in enumerate(equal)]


NO_SETTINGS = Settings()


class Repeats:
    def __init__(
        self,
        seen: Collection[bytes] = (),
        edited: EditedChats | None = None,
        settings: Settings = NO_SETTINGS,
    ) -> None:
        """`seen` has the digests of earlier segments' pieces."""
        self.dropped, self._settings = 0, settings
        self._seen, self._edited = set(seen), edited or EditedChats()

    def new_part(self, document: Document, file: str) -> Document:
        if isinstance(document, Chat):
            return self.new_answers(document)[0]
        text = document.text
        stretches, _ = new_stretches(lines_of(text), list(self.new_lines(text, file)))
        return Text("".join(text[start:end] for start, end in stretches))

    def new_answers(self, chat: Chat) -> tuple[Chat, list[Answer]]:
        """An answer that was seen is still read, but not learnt."""
        own = dict(answers(chat))
        unchanged = self._edited.unchanged(list(own.values()))
        old = {at for at, each in own.items() if each.piece in self._seen or each in unchanged}
        new = [each for at, each in own.items() if at not in old]
        turns = (replace(m, weight=0) if at in old else m for at, m in enumerate(chat.messages))
        return Chat(()) if old and not new else Chat(tuple(turns), chat.tools), new

    def new_lines(self, text: str, file: str) -> Iterator[Piece | None]:
        """For each of `lines_of(text)`, its piece if it is new."""
        for whole, pieces in _passages(text, file, self._settings):
            new = [piece if self._seen.isdisjoint(piece.digests) else None for piece in pieces]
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


def digests_of(document: Document, file: str, settings: Settings = NO_SETTINGS) -> set[bytes]:
    """Of all its pieces."""
    if not isinstance(document, Text):
        return {answer.piece for _, answer in answers(document)}
    pieces = (piece for _, own in _passages(document.text, file, settings) for piece in own)
    return {digest for piece in pieces for digest in piece.digests}


def in_any_file(digests: set[bytes]) -> set[bytes]:
    """The pieces among them, without their file's name."""
    return {each[:DIGEST_BYTES] for each in digests if len(each) <= DIGEST_BYTES + NAME_BYTES}


def moved(digests: set[bytes], old: str, new: str) -> set[bytes]:
    """As they would be in the file `new`."""
    then, now = name_digest(old), name_digest(new)
    return {x[:DIGEST_BYTES] + now if x[DIGEST_BYTES:] == then else x for x in digests}


def name_digest(file: str) -> bytes:
    return hashlib.sha256(file.encode()).digest()[:NAME_BYTES]


def _passages(text: str, file: str, settings: Settings) -> Iterator[tuple[Piece, list[Piece]]]:
    name, above = name_digest(file), b""
    equal: dict[bytes, list[Piece]] = defaultdict(list)

    def add(part: str, is_line: bool = True, is_wrapped: bool = False) -> tuple[bytes, int]:
        """Case, wrapping, other punctuation and the marks of a quotation make no difference."""
        nonlocal above
        plain = " ".join(WORD_OR_SIGN.findall(QUOTED.sub("", part.casefold())))
        # A short one is the same only within one file.
        is_short = len(" ".join(WORD.findall(plain))) < FEWEST_CHARACTERS
        key, may_recur = f"\n{plain}".encode(), is_short or is_wrapped
        group = equal[kind := key + b"\n" * may_recur]
        number = b"\n%d" % (len(group) + 1) if may_recur and group else b""  # a second "No" is new
        digest = hashlib.sha256(key + number).digest()[:DIGEST_BYTES] + name * is_short
        setting = hashlib.sha256(name + above + key).digest()[:NAME_BYTES] if is_short else b""
        group.append(Piece(digest, part.count("\n"), may_recur, setting=setting))
        above = key if is_line else above
        return kind, len(group) - 1

    places = []
    for passage in PASSAGE.findall(text):
        lines = LINE.findall(passage)
        whole, own = add(passage, is_line=len(lines) == 1), []
        if len(lines) > 1:
            is_wrapped = _is_wrapped(lines)
            own = [add(x, is_wrapped=is_wrapped or "\t" in x) for x in lines]  # or a table's row
        places.append([whole, *own])
    known = {k: settings.recognised(x) if x[0].setting else x for k, x in equal.items()}
    for place in places:
        first, *pieces = (known[kind][at] for kind, at in place)
        yield first, [each._replace(passage=first.digest) for each in pieces] or [first]


def _is_wrapped(lines: list[str]) -> bool:
    """Otherwise each line is a paragraph, as in a log, or after a greeting or a heading."""
    if any(line.lstrip("> ")[:1].islower() for line in lines) or sum(map(str.isupper, lines)) > 1:
        return True
    return len(lines) < FEWEST_ENTRIES and max(map(len, lines[:-1])) >= FEWEST_CHARACTERS
