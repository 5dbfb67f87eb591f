"""Works out what release 0.2.0 did not record of its lines, at the first reread of its snapshot.

Its manifest has the key of every line, in order, and its tokens have their indents. The folder has
the words. Together they tell where the lines broke, and by which digests they are known today.
"""

import hashlib
import re
from bisect import bisect_right
from collections import defaultdict
from collections.abc import Container, Iterator
from itertools import pairwise

from splitlap.records.contents import Contents
from splitlap.records.lines import (
    KEY_BYTES,
    WORD_OR_SIGN,
    Line,
    Piece,
    lines_of,
    settings,
    split_lines,
)
from splitlap.records.rewrapping import Sentences

MOST_SENTENCES, MOST_WORDS = 128, 4000  # in a line that is looked for
FURTHER_WORDS = 50  # that are tried after a line's successor is found, for a longer one
MOST_SPELLINGS = 8  # of a line, whose dashes may have had a space where they now have a break
DASHES = frozenset("-/\u2013\u2014")
TABS = re.compile(r"^\t+", re.M)


class OldLines:
    def __init__(self, earlier: Contents, indents: dict[bytes, str]) -> None:
        """Takes the indent of each piece that was taught, by its digest."""
        self._earlier, self._indents = earlier, indents
        self._next: dict[bytes, dict[bytes, str]] = {}  # by key: those below it, with their indents
        self._keys: dict[bytes, bytes] = {}  # of short lines, by digest
        self._names: dict[bytes, list[bytes]] = {}  # by document: the digests of its lines
        whole = {name[:KEY_BYTES]: name for name in indents}
        for document, lines in earlier.unrecorded.items():
            names = self._names[document] = [whole.get(x, x) for x in _digests(lines)]
            below: dict[bytes, str] = {}
            for (key, _), name in zip(lines, names, strict=True):
                self._keys[name], below[key] = key, indents.get(name, below.get(key, ""))
                below = self._next.setdefault(key, {})
        # Today's keys and digests of the folder's lines, by their old ones and their tabs.
        self._today: dict[bytes, dict[int, bytes]] = defaultdict(dict)
        self._passages: dict[bytes, dict[bytes, set[bytes]]] = defaultdict(dict)
        self._is_bound: dict[tuple[bytes, bytes], bool] = defaultdict(bool)  # by key and passage

    def undo(self, text: str) -> str:
        """Moves breaks back wherever lines that stood in a row make up new passages exactly."""
        if not self._next:
            return text
        own, done = Sentences(text), 0
        spans = [(own.starts[first], own.starts[end]) for first, end in own.passages]
        texts = ("".join(map(str.__add__, own.words[a:b], own.gaps[a:b])) for a, b in spans)
        keys = [[line.key for line in _as_then(each)] for each in texts]
        ends = {end: at for at, (_, end) in enumerate(spans, 1)}
        for at, (start, _) in enumerate(spans):
            if start < done or self._stood_in_a_row(keys[at : at + MOST_SENTENCES]):
                continue
            for end, gaps in self._runs(own, start, ends):
                if not self._stood_in_a_row(keys[at : ends[end]]):
                    own.gaps[start:end], done = gaps, end
                    break
        return own.indent + own.written(0, own.gaps)

    def note(self, text: str, lines: list[Line]) -> None:
        """Takes a document of the folder."""
        if not self._next:
            return
        olds = _as_then(text) if TABS.search(text) else lines
        passage = b""
        for written, old, now in reversed([*zip(split_lines(text), olds, lines, strict=True)]):
            self._today[old.key][_tabs(written)] = now.key
            if not now.is_short:
                self._today[old.piece.digest][_tabs(written)] = now.piece.digest
            if old.piece.passage:
                own = self._passages[old.piece.passage].setdefault(now.piece.passage, set())
                own.add(old.key + b"\t" * _tabs(written))
            passage = old.piece.passage or (passage if now.is_short else b"")
            self._is_bound[old.key, passage] |= bool(now.piece.passage) or not now.is_short

    def rename(self) -> None:
        """Gives the taught pieces the digests that they would have if they were taught today."""
        renamed = {name: self._with_tabs(name, name) for name in self._indents}
        for document, lines in self._earlier.unrecorded.items():
            named = list(zip(self._names[document], lines, strict=True))
            now = _digests([(self._with_tabs(key, name), short) for name, (key, short) in named])
            renamed |= {old: x for (old, (_, short)), x in zip(named, now, strict=True) if short}
        for held in self._earlier.held.values() if renamed else ():
            held.update([renamed[name] for name in held if name in renamed])
        for source in self._earlier.sources if renamed else ():
            passages = self._renamed_passages(source.pieces)
            for at, piece in enumerate(source.pieces):
                name, passage = piece.digest, piece.passage
                # That release also knew an answer by the next question's passage, which it opens.
                passage *= self._is_bound.get((self._keys.get(name, b""), passage), True)
                source.pieces[at] = piece._replace(
                    digest=renamed.get(name, name), passage=passages.get(passage, passage)
                )

    def _with_tabs(self, old: bytes, piece: bytes) -> bytes:
        """Returns today's form of a key or digest, given the tabs that `piece` was taught with."""
        if not (today := self._today.get(old)):
            return old
        tabs = _tabs(self._indents[piece]) if piece in self._indents else min(today)
        is_cell = tabs and not piece.startswith(old)  # before a long line they may be an indent
        return today.get(tabs, old + b"\t" * tabs if is_cell else old)

    def _renamed_passages(self, pieces: list[Piece]) -> dict[bytes, bytes]:
        """Finds each passage in the folder, with the tabs that it was taught with."""
        taught = defaultdict(set)
        for name, _, _, passage, *_ in pieces:
            if passage in self._passages and name in self._keys and name in self._indents:
                taught[passage].add(self._keys[name] + b"\t" * _tabs(self._indents[name]))
        return {
            old: next((now for now, has in self._passages[old].items() if own <= has), b"")
            for old, own in taught.items()
            if any(len(line) > KEY_BYTES for line in own)
        }

    def _stood_in_a_row(self, passages: list[list[bytes]]) -> bool:
        keys = [key for each in passages for key in each]
        return keys[0] in self._next and all(b in self._next[a] for a, b in pairwise(keys))

    def _runs(
        self, own: Sentences, start: int, ends: Container[int]
    ) -> Iterator[tuple[int, list[str]]]:
        """Yields the end and gaps of each run of old lines from this word to one of `ends`."""
        path, tried = [(start, b"", self._lines_at(own, start, self._next, MOST_WORDS))], set()
        gaps: list[str] = []
        while path:
            at, above, lines = path[-1]
            if not (line := next(lines, None)):
                path.pop()
                continue
            end, key, gaps[at - start :] = line
            if above and "\n" not in own.gaps[at - 1]:
                gaps[at - start - 1] = "\n" + self._next[above][key]
            if end in ends:
                yield end, gaps
            elif (end, key) not in tried:
                tried.add((end, key))
                path.append((end, key, self._lines_at(own, end, self._next[key], FURTHER_WORDS)))

    def _lines_at(
        self, own: Sentences, start: int, keys: Container[bytes], further: int
    ) -> Iterator[tuple[int, bytes, list[str]]]:
        """Yields the end, key and gaps of each line with one of `keys` that starts at this word."""
        sentence = min(own.count, bisect_right(own.starts, start) + MOST_SENTENCES)
        last, blanks = min(own.starts[sentence], start + MOST_WORDS), 0
        # Each is a hash up to some space, the text after that, and the breaks that were no space.
        spellings = [(hashlib.sha256(), "\n", "", frozenset[int]())]
        for at in range(start, last):
            word, gap, grown = own.words[at], own.gaps[at], []
            for hashed, space, tail, closed in spellings:
                said, so_far = WORD_OR_SIGN.findall((tail + word).casefold()), hashed.copy()
                so_far.update((space + " ".join(said)).encode() if said else b"")
                is_empty = not said and space == "\n"
                key = (hashlib.sha256(b"\n") if is_empty else so_far).digest()[:KEY_BYTES]
                if key in keys:
                    last, inner = min(last, at + further), enumerate(own.gaps[start:at], start)
                    joined = (
                        (" " if n not in closed else "") if "\n" in x else x for n, x in inner
                    )
                    yield at + 1, key, [*joined, gap]
                for rank, was in enumerate(_unbroken(own, at) if "\n" in gap else [gap]):
                    if was and not word.endswith(("<", ">", "=")):  # signs only before a figure
                        grown.append((rank, (so_far, " " if said else space, "", closed)))
                    else:
                        shut = closed if was else closed | {at}
                        grown.append((rank, (hashed, space, tail + word + was, shut)))
            spellings = [x for _, x in sorted(grown, key=lambda x: x[0])[:MOST_SPELLINGS]]
            if at >= last or (blanks := blanks + (gap.count("\n") > 1)) > 1:
                return


def _as_then(text: str) -> list[Line]:
    """Identifies lines without the tabs that open them."""
    return lines_of(TABS.sub("~\t", text))


def _unbroken(own: Sentences, at: int) -> list[str]:
    """Lists what the break after this word may have been, the likeliest first."""
    if DASHES.isdisjoint(own.words[at : at + 2]) or at + 1 == len(own.words):
        return [" "]
    other_side = own.gaps[at - 1 if own.words[at] in DASHES else at + 1]
    return [" ", ""] if other_side else ["", " "]


def _digests(lines: list[tuple[bytes, bool]]) -> list[bytes]:
    """Returns the digest of each short line, and the key of each long one."""
    named = settings([key for key, _ in lines], [is_short for _, is_short in lines])
    return [x if is_short else key for (key, is_short), (x, *_) in zip(lines, named, strict=True)]


def _tabs(line: str) -> int:
    return len(line) - len(line.lstrip("\t"))
