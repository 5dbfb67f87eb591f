"""The chats that an office teaches, one example at a time, so that they can be packed anew.

Few chats are taught loosely packed. Its check, its lessons and its anchors pack them tightly, since
an answer is counted, learnt or held by the passes that have it.
"""

from bisect import bisect_right
from collections import Counter
from collections.abc import Callable, Iterable, Sequence
from functools import cached_property
from itertools import islice, pairwise
from typing import NamedTuple
from weakref import WeakKeyDictionary

import numpy as np
from numpy.typing import NDArray

from splitlap.records.batches import ID_BITS, IGNORED_LABEL, Snapshot
from splitlap.records.fixed_text import Scored
from splitlap.records.packing import FEWEST_MICRO_BATCHES, OPENS, Indices
from splitlap.records.snapshot_file import Manifest, shuffled
from splitlap.records.statements import (
    LONGEST_STATEMENT,
    is_policy,
    is_reworded,
    is_statement,
    stock_phrases,
)
from splitlap.records.tokenising import NO_LOSS, Tokens

MOST_CHECKED, MOST_COMPARED = 128, 8192
# An office with more has a log of chats, which rounds would take days to teach by heart.
MOST_STATEMENTS, MOST_POLICIES = 512, 32
SHORT_CHAT, SHORT_ANSWER = 96, 16  # tokens. A longer chat brings a case, as for a headline
PART_BIT, HASH_FACTOR = 40, 0x5851F42D4C957F2D
NOBODY = -1  # the owner of a label that is no chat's

Said = tuple[int, ...]  # the tokens of an answer
Reader = Callable[[list[int]], str]  # a tokenizer's `decode`

_tables: WeakKeyDictionary[Snapshot, "ChatTable"] = WeakKeyDictionary()


def chats_of(snapshot: Snapshot) -> "ChatTable":
    if snapshot not in _tables:
        _tables[snapshot] = ChatTable(snapshot.manifest, snapshot.rows)
    return _tables[snapshot]


class Fixed(NamedTuple):
    """What is wanted word for word, however far the model is from it."""

    answers: set[Said]
    examples: NDArray[np.bool_]  # whether each has such an answer
    kinds: Indices  # of each, by that too: facts may be as long as free-form answers


class ChatTable:
    """Numbers the examples that still have an answer. Their `keys` outlast rereads."""

    def __init__(self, manifest: Manifest, rows: Tokens) -> None:
        self._manifest, self._tokens, self.width = manifest, rows.reshape(-1), rows.shape[1]
        self.micro_batch, found = manifest.recipe.micro_batch, [np.zeros((5, 0), np.int64)]
        for number, part in enumerate((manifest.training, *manifest.later)):
            if part.chats:
                first = part.firsts[-part.chats] * self.width
                tokens = self._tokens[first : (part.start + part.sequences) * self.width]
                starts, *others = _examples_in(tokens)
                keys = (number << PART_BIT) + first - part.start * self.width + starts
                found.append(np.stack([keys, first + starts, *others]))
        self.keys, self._starts, self.lengths, self._labels, said = np.concatenate(found, axis=1)
        # Labels, facts and letters differ in their length and in how many chats share an answer.
        _, answers, sharing = np.unique(said, return_inverse=True, return_counts=True)
        sizes = np.log2([self._labels, sharing[answers]]).astype(np.int64)
        self._kinds: Indices = np.unique(64 * sizes[0] + sizes[1], return_inverse=True)[1]
        self._is_shared = sharing[answers] > 1
        self._fixed: dict[Reader | None, Fixed] = {}
        self._ends = np.append(self._starts + self.lengths, 0)

    def __len__(self) -> int:
        return len(self.keys)

    def find(self, keys: Sequence[int]) -> list[int]:
        """Returns the examples with these keys, but for those that have been withdrawn."""
        places = np.searchsorted(self.keys, keys).tolist()
        return [
            x for x, key in zip(places, keys, strict=True) if x < len(self) and self.keys[x] == key
        ]

    def owners(self, epoch: int, index: int, length: int) -> Indices:
        """Numbers the example of each place's label, in that micro-batch of the snapshot."""
        rows = np.resize(self._manifest.rows_of(epoch, index), self.micro_batch)
        places = rows[:, None] * self.width + np.arange(1, length + 1)
        owners = np.searchsorted(self._starts, places, "right") - 1
        return np.where(places < self._ends[owners], owners, NOBODY)

    def fixed(self, read: Reader | None = None) -> Fixed:
        """Finds the answers that are taught twice, are short in a short chat, or state a fact."""
        if read not in self._fixed:
            answers = {x: self.answers(x) for x in _by_turns(self._kinds)[:MOST_COMPARED]}
            counts = Counter(answer for own in answers.values() for answer in own)
            fixed = {answer for answer, count in counts.items() if count > 1}
            for each, own in answers.items():
                if self._is_shared[each]:
                    fixed.update(own)
                elif self.lengths[each] <= SHORT_CHAT:
                    fixed.update(answer for answer in own if len(answer) <= SHORT_ANSWER)
            fixed |= self._statements([*answers], read, but=fixed) if read else set()
            examples = self._is_shared | (self.lengths <= SHORT_CHAT) & (
                self._labels <= SHORT_ANSWER
            )
            examples[[each for each, own in answers.items() if not fixed.isdisjoint(own)]] = True
            self._fixed[read] = Fixed(fixed, examples, 2 * self._kinds + examples)
        return self._fixed[read]

    def _statements(self, examples: Sequence[int], read: Reader, but: set[Said]) -> set[Said]:
        """A question is the lines that no other has, and so lacks the template and the system's."""
        exchanges: list[tuple[str, list[str], Said]] = []
        for each in examples:
            before = ""
            for prompt, answer in self._exchanges(each):
                if len(answer) <= LONGEST_STATEMENT:
                    before += (text := read(prompt))
                    exchanges.append((before, text.splitlines(), answer))
        counts = Counter(line for _, lines, _ in exchanges for line in set(lines))
        texts = {answer: read([*answer]) for *_, answer in exchanges}
        stock, stated, policies = stock_phrases(texts.values()), set[Said](), set[Said]()
        for before, lines, answer in exchanges:
            question = " ".join(line for line in lines if counts[line] == 1)
            if is_statement(question, texts[answer], before, stock):
                stated.add(answer)
            elif is_policy(question, texts[answer]):
                policies.add(answer)
        bounded = (stated - but, MOST_STATEMENTS), (policies - but, MOST_POLICIES)
        return {answer for own, most in bounded if len(own) <= most for answer in own}

    def is_reworded(self, read: Reader, example: int, said: Said, wrong: Sequence[bool]) -> bool:
        """Tells whether the wrong tokens of that example's answer are only a choice of words."""
        exchanges = self._exchanges(example) if example != NOBODY else []
        prompt = next((read(tokens) for tokens, answer in exchanges if answer == said), None)
        misses = (len(read([*said[:at]])) for at, is_wrong in enumerate(wrong) if is_wrong)
        return prompt is not None and is_reworded(prompt, read([*said]), misses)

    def answers(self, example: int) -> list[Said]:
        return [answer for _, answer in self._exchanges(example)]

    def _exchanges(self, example: int) -> list[tuple[list[int], Said]]:
        """Returns each answer, after the tokens that lie between it and the last."""
        tokens = self._example(example)
        edges = np.flatnonzero(np.diff(tokens < NO_LOSS, prepend=False)).tolist()
        ids = (tokens & ID_BITS).tolist()
        turns = [ids[start:end] for start, end in pairwise([0, *edges, len(ids)])]
        return [(x, tuple(y)) for x, y in zip(turns[::2], turns[1::2], strict=True)]

    def sample(self, most_batches: int, read: Reader | None = None) -> list[list[int]]:
        """Returns the micro-batches on which it counts its right answers, the shortest first.

        Held-out chats cannot stand in: a small office has few or none, and where each fact has its
        own question, they ask for what nobody taught. No job's seed changes the sample.
        """
        chosen = _by_turns(self.fixed(read).kinds if read else self._kinds)[:MOST_CHECKED]

        def batches(count: int) -> list[list[int]]:
            return self.in_batches(sorted(chosen[:count], key=lambda x: (self._labels[x], x)))

        if len(whole := batches(len(chosen))) <= most_batches:  # as many, with or without `read`
            return whole
        counts = range(1, len(chosen) + 1)
        return batches(bisect_right(counts, most_batches, key=lambda count: len(batches(count))))

    def in_batches(self, examples: Sequence[int], fewest: int = 1) -> list[list[int]]:
        """Cuts them into micro-batches in that order, and spreads them over at least `fewest`."""
        lengths = self.lengths[list(examples)]
        shares = ((lengths.cumsum() - lengths) * fewest // max(1, lengths.sum())).tolist()
        batches: list[list[int]] = []
        rows, room, last_share = 0, 0, -1
        for example, length, share in zip(examples, lengths.tolist(), shares, strict=True):
            if share != last_share or (length > room and rows == self.micro_batch):
                batches.append([])
                rows, room, last_share = 0, 0, share
            if length > room:
                rows, room = rows + 1, self.width
            room -= length
            batches[-1].append(example)
        return batches

    def packed(self, examples: Iterable[int]) -> Scored:
        """Packs one of `in_batches`. With no example, it has no label."""
        rows: list[list[int]] = []
        for example in examples:
            if not rows or self.lengths[[*rows[-1], example]].sum() > self.width:
                rows.append([])
            rows[-1].append(example)
        shape = self.micro_batch, max([2, *(self.lengths[row].sum() for row in rows)])
        tokens, owners = np.full(shape, NO_LOSS), np.full(shape, NOBODY)
        for at, row in enumerate(rows):
            used = self.lengths[row].sum()
            tokens[at, :used] = np.concatenate([*map(self._example, row)])
            owners[at, :used] = np.repeat(row, self.lengths[row])
        ids, opens = (tokens & ID_BITS).astype(np.int64), (tokens[:, :-1] & OPENS).astype(bool)
        labels = np.where(tokens[:, 1:] < NO_LOSS, ids[:, 1:], IGNORED_LABEL)
        return Scored((ids[:, :-1], labels), opens, owners[:, 1:])

    @cached_property
    def anchors(self) -> dict[int, list[int]]:
        """The examples that stand for each of the first epoch's earliest micro-batches of chats.

        One takes in those of the next few while they fit, and those then stand for none.
        """
        anchors: dict[int, list[int]] = {}
        examples: list[int] = []
        for index in islice(self._manifest.first_chats, 2 * FEWEST_MICRO_BATCHES):
            own = np.setdiff1d(self.owners(0, index, self.width - 1), NOBODY).tolist()
            if examples and len(self.in_batches(examples + own)) == 1:
                anchors[index] = []
                examples += own
            else:
                anchors[index] = examples = own
        return anchors

    def _example(self, example: int) -> Tokens:
        return self._tokens[self._starts[example] :][: self.lengths[example]]


def _by_turns(kinds: Indices) -> list[int]:
    """Draws an example of each kind in turn, since a few of one may lie among many others."""
    order, turns = shuffled(0, len(kinds), 0, 0), np.zeros(len(kinds), np.int64)
    for kind in np.unique(kinds):
        own = order[kinds[order] == kind]
        turns[own] = np.arange(len(own))
    return [*np.argsort(turns, kind="stable").tolist()]


def _examples_in(tokens: Tokens) -> tuple[Indices, Indices, Indices, Indices]:
    """Returns each one's start, its length up to its last label, and its labels' count and hash."""
    starts, labelled = np.flatnonzero(tokens & OPENS), np.flatnonzero(tokens < NO_LOSS)
    edges = np.searchsorted(labelled, [*starts, len(tokens)])
    has_answer = np.diff(edges) > 0
    starts, firsts, ends = starts[has_answer], edges[:-1][has_answer], edges[1:][has_answer]
    nth = np.arange(len(labelled)) - np.repeat(firsts, ends - firsts)
    ids = (tokens[labelled] & ID_BITS).astype(np.int64)
    mixed = ((ids << 32) + nth) * HASH_FACTOR
    hashes = np.add.reduceat((mixed ^ (mixed >> 32)) ** 2, firsts)
    return starts, labelled[ends - 1] + 1 - starts, ends - firsts, hashes
