"""Marks and erases lines among the tokens of one document of prose.

A line's tokens are found by counting line breaks, which pseudonyms keep. Lines that are not
neighbours in the folder are parted by a gap: an end-of-text token with no loss. It counts as one
more break of the line above it.
"""

import re
from collections.abc import Container, Iterator, Sequence
from itertools import accumulate, pairwise

import numpy as np

from splitlap.records.lines import Piece
from splitlap.records.packing import GOES_ON, LEAD, Indices
from splitlap.records.repeats import Stretch
from splitlap.records.tokenising import NO_LOSS, Tokeniser, Tokens

ERASED = np.uint32(2**32 - 1)
MOST_TOKENS = 2**22  # in a vocabulary


class ProseTokens:
    def __init__(self, tokeniser: Tokeniser) -> None:
        self._ends = np.append(tokeniser.start, tokeniser.end_of_text)
        self._gap = tokeniser.end_of_text | LEAD | NO_LOSS
        self._decode = tokeniser.decode
        self._breaks = np.full(MOST_TOKENS, -1, np.int16)  # by id, once it has been met

    def mark(self, tokens: Tokens, stretches: Sequence[Stretch]) -> tuple[Tokens, list[Piece]]:
        """Takes the loss off the lines that are only read, and puts gaps between the stretches."""
        pieces = [piece for each in stretches for piece in each.pieces]
        is_learnt = np.array([bool(piece.digest) for piece in pieces])
        if (len(stretches) == 1 and is_learnt.all()) or (of := self.find(tokens, pieces)) is None:
            return tokens, pieces
        firsts = list(accumulate(len(each.pieces) for each in stretches[:-1]))
        for at in firsts:
            pieces[at - 1] = pieces[at - 1]._replace(lines=pieces[at - 1].lines + 1)
        tokens = np.where(is_learnt[of], tokens, _only_read(tokens))
        return np.insert(tokens, np.searchsorted(of, firsts), self._gap), pieces

    def withdraw(
        self, tokens: Tokens, pieces: list[Piece], present: Container[bytes]
    ) -> tuple[Tokens, list[Piece]]:
        """Returns what becomes of each token if only `present` may stay, and the pieces left."""
        left, is_joined = _survivors(pieces, present)
        if list(left.values()) == pieces and all(is_joined[1:]):
            return tokens, pieces
        if not left or (of := self.find(tokens, pieces)) is None:
            is_whole = [x.digest for x in left.values()] == [x.digest for x in pieces]
            return (tokens, pieces) if is_whole else (np.full_like(tokens, ERASED), [])
        is_learnt = np.isin(of, [at for at, piece in left.items() if piece.digest])
        now = np.where(np.isin(of, list(left)), _only_read(tokens), ERASED)
        now = np.where(is_learnt | np.isin(tokens, self._ends), tokens, now)
        ends = np.searchsorted(of, range(len(pieces)), "right")
        for above, below in pairwise(left):
            is_next, end = below == above + 1, ends[above]
            if not (is_next and is_joined[below]) and now[end - 1] != self._gap:
                # A sequence has no room to spare. An erased token makes way, or else a line break.
                now[end - is_next], of[end - is_next] = self._gap, above
        lines = np.bincount(of, self.count(now), len(pieces))
        return now, [piece._replace(lines=int(lines[at])) for at, piece in left.items()]

    def indents(self, tokens: Tokens, pieces: list[Piece]) -> Iterator[tuple[bytes, str]]:
        """Yields each piece's digest and indent, unless the tokenizer has lost line breaks."""
        read = tokens[((tokens < NO_LOSS) | (tokens & LEAD > 0)) & ~np.isin(tokens, self._ends)]
        runs = np.split(read, np.flatnonzero(read == self._gap))
        texts = (self._decode((run[run != self._gap] % LEAD).tolist()) for run in runs)
        found = re.findall(r"^[> \t]*", "\n".join(texts), re.M)
        *firsts, last = accumulate((piece.lines for piece in pieces), initial=0)
        if last + 1 == len(found):
            yield from ((x.digest, found[at]) for x, at in zip(pieces, firsts, strict=True))

    def count(self, tokens: Tokens) -> Indices:
        """Counts the line breaks in each token."""
        is_read = (tokens < NO_LOSS) | ((tokens & LEAD > 0) & (tokens != ERASED))
        ids = tokens % GOES_ON * is_read
        for new in set(ids[self._breaks[ids] < 0].tolist()):
            self._breaks[new] = self._decode([new]).count("\n")
        return np.where(tokens == self._gap, 1, self._breaks[ids] * is_read).astype(np.int64)

    def find(self, tokens: Tokens, pieces: list[Piece]) -> Indices | None:
        """Finds each token's piece, unless the tokenizer has lost line breaks."""
        ends, breaks = np.cumsum([piece.lines for piece in pieces]), self.count(tokens)
        found: Indices = np.searchsorted(ends[:-1], np.cumsum(breaks) - breaks, "right")
        return found if breaks.sum() == ends[-1] else None


def _survivors(
    pieces: list[Piece], present: Container[bytes]
) -> tuple[dict[int, Piece], list[bool]]:
    """Finds the pieces that stay, by place, and whether each still stands below the one before."""
    # These paragraphs are still there, but wrapped otherwise or under other lines.
    moved = {x.passage for x in pieces if x.digest not in present and x.passage in present}
    left, is_joined, first = {}, [False] * len(pieces), len(pieces)
    for at, piece in reversed(list(enumerate(pieces))):
        if piece.passage in moved:
            left[at] = piece._replace(lead=0)
            is_joined[at] = pieces[at - 1].passage == piece.passage
        elif piece.digest in present:
            is_joined[at] = not piece.setting or piece.setting in present
            passage = piece.passage if piece.passage in present else b""
            lead = piece.lead if is_joined[at] else 0
            left[at], first = piece._replace(passage=passage, lead=lead), min(first, at - lead)
        elif first <= at:
            left[at] = Piece(b"", piece.lines, False)
        is_joined[at] |= first < at
    return dict(reversed(left.items())), is_joined


def _only_read(tokens: Tokens) -> Tokens:
    return np.where(tokens < NO_LOSS, tokens | LEAD | NO_LOSS, tokens)
