"""Undoes a rewrap: text that was read before gets back the line breaks that it was read with.

All else in a reread then sees unchanged lines. Only line breaks move, so no word can be lost.

A passage ends wherever a sentence and a line end together, so wrapping moves its bounds. But it is
always a run of whole sentences, and is looked for among those.
"""

import re
from bisect import bisect_left, bisect_right
from collections import defaultdict
from collections.abc import Iterator, Sequence
from itertools import accumulate, pairwise
from typing import NamedTuple
from zlib import crc32

import msgspec

from splitlap.records.contents import Contents
from splitlap.records.lines import KEY_BYTES, Line, digest

# A line may also break beside a dash or a slash, so each of those is a word.
WORD_AND_GAP = re.compile(r"([^- \n/\u2013\u2014]+|[^ \n])( *(?:\n[> \t]*)*)")
STOPS = tuple(stop + close for stop in ".?!:" for close in ("", '"', "'", "\u201d", ")"))

Gaps = dict[int, str]  # those that are not one space, by the words before them in their passage


class Passage(NamedTuple):
    key: bytes
    marks: list[int]  # a checksum of each sentence, without its tabs
    gaps: Gaps
    ending: str = "\n"  # the gap after it, with the next line's indent


class Sentences:
    """A text as words and the gaps after them. Its methods take a run of sentences."""

    def __init__(self, text: str) -> None:
        found = WORD_AND_GAP.findall(rest := text.lstrip("> \t\n"))
        self.indent = text[: len(text) - len(rest)]
        self.words, self.gaps = [word for word, _ in found], [gap for _, gap in found]
        ends = (
            at
            for at, (word, gap) in enumerate(found, 1)
            if word.endswith(STOPS) or gap.count("\n") > 1 or at == len(found)
        )
        self.starts = [0, *ends]
        self.count = len(self.starts) - 1
        self.marks = [crc32(b" ".join(self.said(n, n + 1).split())) for n in range(self.count)]
        inner = (n for n in range(1, self.count) if "\n" in self.gaps[self.starts[n] - 1])
        self.passages = list(pairwise([0, *inner, self.count])) if found else []
        self.ends = dict(self.passages)

    @property
    def texts(self) -> list[str]:
        return [self.written(n, self.gaps[a:b]) for n, (a, b) in enumerate(pairwise(self.starts))]

    def of_lines(self, lines: Sequence[Line]) -> list[set[int]]:
        """Returns the marks of the sentences that each of the text's lines has a part of."""
        ends = list(accumulate(map(len, self.texts), initial=len(self.indent)))[1:]
        spans = pairwise(accumulate((line.size for line in lines), initial=0))
        return [set(self.marks[bisect_right(ends, a) : bisect_left(ends, b) + 1]) for a, b in spans]

    def said(self, first: int, end: int) -> bytes:
        return " ".join(self.words[self.starts[first] : self.starts[end]]).encode()

    def key(self, first: int, end: int) -> bytes:
        return digest(self.said(first, end))[:KEY_BYTES]

    def odd_gaps(self, first: int, end: int) -> Gaps:
        inner = self.gaps[self.starts[first] : self.starts[end] - 1]
        return {at: gap for at, gap in enumerate(inner) if gap != " "}

    def moved(self, first: int, end: int, old: Gaps, ending: str) -> list[str]:
        """Its gaps with the line breaks of `old`, and `ending` if no break follows it now."""
        *inner, last = self.gaps[self.starts[first] : self.starts[end]]
        pairs = ((old.get(at, " "), now) for at, now in enumerate(inner))
        last = last if "\n" in last or end == self.count else ending
        return [*(was if _is_rewrap(was, now) else now for was, now in pairs), last]

    def written(self, first: int, gaps: list[str]) -> str:
        start = self.starts[first]
        return "".join(map(str.__add__, self.words[start : start + len(gaps)], gaps))


def _is_rewrap(was: str, now: str) -> bool:
    """Other spaces within a line may change a sign, and other tabs before it a cell's column."""
    if "\n" in was and "\n" in now:
        return was.count("\t") == now.count("\t")
    return "\n" in was + now


def wrapping_of(text: str) -> bytes:
    """Records where a document's lines break, with none of its words."""
    own = Sentences(text)
    passages = [
        Passage(own.key(*x), own.marks[slice(*x)], own.odd_gaps(*x), own.gaps[own.starts[x[1]] - 1])
        for x in own.passages
    ]
    return msgspec.msgpack.encode(passages)


class Wrappings:
    def __init__(self, earlier: Contents) -> None:
        """Indexes the passages of the last reading, and drops older records from `earlier`."""
        present, old = earlier.present, earlier.unrecorded
        earlier.unrecorded = {x: old[x] for x in old if x in present and x not in earlier.wrappings}
        earlier.wrappings = {
            x: earlier.wrappings[x] for x in sorted(present & earlier.wrappings.keys())
        }
        self._earlier, self._marks = earlier, set[int]()
        self._lengths: dict[int, set[int]] = defaultdict(set)
        self._gaps: dict[bytes, list[Gaps]] = defaultdict(list)
        self._endings: dict[bytes, str] = {}
        self._neighbours: set[tuple[bytes, bytes]] = set()
        for record in earlier.wrappings.values():
            passages = msgspec.msgpack.decode(record, type=list[Passage])
            self._neighbours.update(pairwise(each.key for each in passages))
            for key, marks, gaps, ending in passages:
                if "\n" in ending:
                    self._endings[key] = ending
                self._marks.update(marks)
                self._lengths[marks[0]].add(len(marks))
                if gaps not in self._gaps[key]:
                    self._gaps[key].append(gaps)

    def undo(self, text: str) -> str:
        """Moves breaks back wherever passages that stood in a row make up new ones exactly."""
        own = Sentences(text)
        gaps, ends = own.gaps.copy(), own.ends
        counts = accumulate(own.key(*each) not in self._gaps for each in own.passages)
        new_before = {0: 0} | {end: n for (_, end), n in zip(own.passages, counts, strict=True)}
        # By sentence and last key: old passages that lead there from the start of a new one.
        paths: dict[int, dict[bytes, tuple[int, list[list[str]]]]] = defaultdict(dict)
        for at in range(own.count):
            arrived = paths.pop(at, {})
            for end, key, old in self._passages_at(own, at):
                moved = own.moved(at, end, old, self._endings.get(key, "\n"))
                ways = [x for y, x in arrived.items() if not key or (y, key) in self._neighbours]
                for first, before in [(at, []), *ways] if at in new_before else ways:
                    if end not in new_before:
                        paths[end][key] = first, [*before, moved]
                    elif new_before[end] > new_before[first] or ends[first] == end > first == at:
                        joined = [gap for each in (*before, moved) for gap in each]
                        gaps[own.starts[first] : own.starts[end]] = joined
        return own.indent + own.written(0, gaps)

    def mark_stayed(self, text: str, lines: list[Line]) -> None:
        """Marks the withdrawn lines whose sentences never left. Notes those that have come back."""
        withdrawn, returned = self._earlier.withdrawn, self._earlier.returned
        for at, marks in enumerate(Sentences(text).of_lines(lines)):
            if lines[at].piece.digests & withdrawn:
                returned |= marks - self._marks
                lines[at] = lines[at]._replace(has_stayed=returned.isdisjoint(marks))

    def _passages_at(self, own: Sentences, at: int) -> Iterator[tuple[int, bytes, Gaps]]:
        """Yields the end, key and gaps of each old passage that starts at this sentence."""
        for end in sorted(at + n for n in self._lengths.get(own.marks[at], ())):
            if end <= own.count and (known := self._gaps.get(key := own.key(at, end))):
                now = own.odd_gaps(at, end)
                yield end, key, now if now in known else known[0]
