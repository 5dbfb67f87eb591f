"""Gives each line of prose the digest by which it is known, in any document and at any reading.

A long line is known by its words. A short one, such as "Yes", says nothing alone, so it is known by
its words and the lines above it. A long paragraph is also known whole, however it is wrapped. No
version of a document is ever compared with another.
"""

import hashlib
import re
from bisect import bisect_left
from collections import Counter
from collections.abc import Iterator, Sequence
from itertools import accumulate
from typing import NamedTuple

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
EMPTY_CELLS = re.compile(rf"^(?:\t++(?=.*\t|.{{,{FEWEST_CHARACTERS}}}$))?", re.M)
SENTENCE_END = re.compile(r"(?<=[.?!])\s+|\n(?![a-z])")
KEY_BYTES, DIGEST_BYTES = 8, 12
MOST_ABOVE = 16  # lines by which a short one is known
PROSE_RUN = 3  # long lines in a row end those early; a form's questions alternate with its answers
SHORT_LEAD, LONG_LEAD = 1000, 200  # characters that are read above a line of each kind


class Piece(NamedTuple):
    """A line as the manifest has it, or an answer with all that leads to it."""

    digest: bytes  # empty for a line that is read but not learnt
    lines: int  # the line breaks and gaps among its tokens
    may_recur: bool  # a wrapped line or a table's row, which is no repeat within one reading
    passage: bytes = b""  # the paragraph that it is also known by
    setting: bytes = b""  # a long line together with those above it, up to another long one
    lead: int = 0  # the lines above it that must be read before it

    @property
    def digests(self) -> set[bytes]:
        return {self.digest, self.passage} - {b""}


class Line(NamedTuple):
    key: bytes  # of its words alone
    is_short: bool
    size: int  # characters
    piece: Piece
    is_wrapped: bool  # in a paragraph of prose
    has_stayed: bool = False  # its words were in the folder at the last reading, if not as a line


def split_lines(text: str) -> list[str]:
    """Splits a text into lines, each with the blank ones that follow it."""
    return [line for passage in PASSAGE.findall(text) for line in LINE.findall(passage)]


def lines_of(text: str) -> list[Line]:
    """Identifies each of `split_lines(text)`."""
    lines = list(_by_words(text))
    keys, starts = [x.key for x in lines], [0, *accumulate(x.size for x in lines)]
    for at, (name, near, far) in enumerate(settings(keys, [x.is_short for x in lines])):
        _, is_short, _, (digest, breaks, may_recur, passage, *_), *_ = lines[at]
        reach = bisect_left(starts, starts[at] - (SHORT_LEAD if is_short else LONG_LEAD), far)
        if is_short:
            piece = Piece(name, breaks, False, passage, b"", at - min(near, reach))
        else:
            piece = Piece(digest, breaks, may_recur, passage, name, at - reach)
        lines[at] = lines[at]._replace(piece=piece)
    return lines


def digests_of(lines: Sequence[Line]) -> set[bytes]:
    """Lists all that a reread may ask of these lines."""
    return {x for y in lines for x in (y.piece.digest, y.piece.passage, y.piece.setting) if x}


def settings(keys: Sequence[bytes], shorts: Sequence[bool]) -> Iterator[tuple[bytes, int, int]]:
    """Digests each line with those above it.

    Also yields the places of the nearest long line above it, and of the first line in the digest.
    """
    counts: Counter[bytes] = Counter()
    long = prose = run = 0
    for at, is_short in enumerate(shorts):
        near = max(long, at - MOST_ABOVE)
        far = max(prose, at - MOST_ABOVE) if is_short else near
        name = b"".join(keys[far : at + 1])
        yield _numbered(name, counts) if is_short else digest(name), near, far
        run = 0 if is_short else run + 1
        long, prose = at if run else long, at + 1 - PROSE_RUN if run >= PROSE_RUN else prose


def sentences(text: str) -> set[bytes]:
    """Digests each sentence. These tell a version of a text whose paragraphs have all changed."""
    found = (" ".join(each.casefold().split()) for each in SENTENCE_END.split(text))
    return {digest(each.encode())[:KEY_BYTES] for each in found if each}


def digest(content: bytes) -> bytes:
    return hashlib.sha256(content).digest()[:DIGEST_BYTES]


def _by_words(text: str) -> Iterator[Line]:
    counts: Counter[bytes] = Counter()
    is_apart = True
    for passage in PASSAGE.findall(text):
        lines, whole, is_wrapped = LINE.findall(passage), b"", False
        if len(lines) > 1:
            name, is_short = words_of(passage)
            whole, is_wrapped = b"" if is_short else digest(name), _is_wrapped(lines)
            is_apart = is_apart or (is_wrapped and _opens_full(lines))
        for line in lines:
            name, is_short = words_of(line)
            own = alone = digest(name)
            if may_recur := not is_short and len(lines) > 1 and (is_wrapped or "\t" in line):
                own = _numbered(name, counts)
            # With no blank line between, a question's answer opens the next question's passage.
            is_apart = is_apart or not is_short
            piece = Piece(own, line.count("\n"), may_recur, whole if is_apart else b"")
            is_prose = is_wrapped and "\t" not in line.lstrip()
            yield Line(alone[:KEY_BYTES], is_short, len(line), piece, is_prose)
        is_apart = lines[-1].count("\n") > 1


def words_of(text: str) -> tuple[bytes, bool]:
    """Drops case, wrapping, punctuation and the marks of a quotation. Tells if little is left."""
    plain = " ".join(WORD_OR_SIGN.findall(QUOTED.sub("", HYPHENATED.sub("\n", text)).casefold()))
    is_short = len(" ".join(WORD.findall(plain))) < FEWEST_CHARACTERS
    # Tabs before a short line or a row are empty cells. Before a paragraph they are an indent.
    empty = [*map(len, EMPTY_CELLS.findall(text.rstrip("\n> ")))] if "\t" in text else []
    return f"{empty if any(empty) else ''}\n{plain}".encode(), is_short


def _numbered(name: bytes, counts: Counter[bytes]) -> bytes:
    """A document's second equal line, such as a table's row, is no repeat of its first."""
    counts[name] += 1
    return digest(name if counts[name] == 1 else b"%b\n%d" % (name, counts[name]))


def _opens_full(lines: list[str]) -> bool:
    """Tells whether the first line had no room for the next word, though others are long."""
    needed = len(lines[0]) + len(lines[1].lstrip("> ").partition(" ")[0].rstrip())
    return FEWEST_CHARACTERS <= max(len(line.rstrip()) for line in lines) < needed


def _is_wrapped(lines: list[str]) -> bool:
    """Otherwise each line is a paragraph, as in a log, or after a greeting or a heading."""
    if any(line.lstrip("> ")[:1].islower() for line in lines) or sum(map(str.isupper, lines)) > 1:
        return True
    return len(lines) < FEWEST_ENTRIES and max(map(len, lines[:-1])) >= FEWEST_CHARACTERS
