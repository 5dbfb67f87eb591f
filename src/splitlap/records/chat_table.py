"""The chats that an office teaches, one example at a time, so that they can be packed anew.

Few chats are taught loosely packed. Its check, its lessons and its anchors pack them tightly, since
an answer is counted, learnt or held by the passes that have it.
"""

from bisect import bisect_right
from collections import Counter
from collections.abc import Iterable, Sequence
from functools import cached_property
from itertools import islice
from weakref import WeakKeyDictionary

import numpy as np

from splitlap.records.batches import ID_BITS, IGNORED_LABEL, Snapshot
from splitlap.records.fixed_text import Scored
from splitlap.records.packing import FEWEST_MICRO_BATCHES, OPENS, Indices
from splitlap.records.snapshot_file import Manifest, shuffled
from splitlap.records.tokenising import NO_LOSS, Tokens

MOST_CHECKED, MOST_COMPARED = 128, 8192
SHORT_CHAT, SHORT_ANSWER = 96, 16  # tokens. A longer chat brings a case, as for a headline
PART_BIT, HASH_FACTOR = 40, 0x5851F42D4C957F2D
NOBODY = -1  # the owner of a label that is no chat's

_tables: WeakKeyDictionary[Snapshot, "ChatTable"] = WeakKeyDictionary()


def chats_of(snapshot: Snapshot) -> "ChatTable":
    if snapshot not in _tables:
        _tables[snapshot] = ChatTable(snapshot.manifest, snapshot.rows)
    return _tables[snapshot]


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
        self.kinds: Indices = np.unique(64 * sizes[0] + sizes[1], return_inverse=True)[1]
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

    @cached_property
    def fixed(self) -> set[tuple[int, ...]]:
        """The answers that are wanted word for word, however far the model is from them.

        It teaches them more than once, or they are a short sentence in a short chat.
        """
        counts, short = Counter[tuple[int, ...]](), set[tuple[int, ...]]()
        for each in shuffled(0, len(self), 0, 0)[:MOST_COMPARED]:
            counts.update(answers := self.answers(each))
            if self.lengths[each] <= SHORT_CHAT:
                short.update(answer for answer in answers if len(answer) <= SHORT_ANSWER)
        return short | {answer for answer, count in counts.items() if count > 1}

    def answers(self, example: int) -> list[tuple[int, ...]]:
        tokens = self._example(example)
        turns = np.split(tokens, np.flatnonzero(np.diff(tokens < NO_LOSS)) + 1)
        return [tuple((each & ID_BITS).tolist()) for each in turns if each[0] < NO_LOSS]

    def sample(self, most_batches: int) -> list[list[int]]:
        """Returns the micro-batches on which it counts its right answers, the shortest first.

        Held-out chats cannot stand in: a small office has few or none, and where each fact has its
        own question, they ask for what nobody taught. Each kind has an equal part, since a few of
        one may lie among many of another. No job's seed changes the sample.
        """
        order, turns = shuffled(0, len(self), 0, 0), np.zeros(len(self), np.int64)
        for kind in np.unique(self.kinds):
            own = order[self.kinds[order] == kind]
            turns[own] = np.arange(len(own))
        chosen = np.argsort(turns, kind="stable")[:MOST_CHECKED].tolist()

        def batches(count: int) -> list[list[int]]:
            return self.in_batches(sorted(chosen[:count], key=self._labels.__getitem__))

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
