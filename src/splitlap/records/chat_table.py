"""An office's chats, one example at a time, so that they can be packed anew.

Few chats are taught loosely packed. Its check, its lessons and its anchors pack them tightly, since
an answer is counted, learnt or held by the passes that have it.
"""

import hashlib
from bisect import bisect_right
from collections import Counter
from collections.abc import Iterable, Mapping, Sequence
from functools import cached_property
from itertools import islice
from weakref import WeakKeyDictionary

import numpy as np

from splitlap.protocol.marks import Census
from splitlap.records.batches import ID_BITS, IGNORED_LABEL, Snapshot
from splitlap.records.fixed_text import Scored
from splitlap.records.packing import FEWEST_MICRO_BATCHES, GOES_ON, OPENS, Indices
from splitlap.records.roll import MISSING
from splitlap.records.snapshot_file import Manifest, shuffled
from splitlap.records.tokenising import NO_LOSS, Tokens

HASH_FACTOR = 0x5851F42D4C957F2D
WORST_FIRST = "wrong", "replaced", "left_out", "not_asked", "right"
NOBODY = -1  # the owner of a label that is no chat's

_tables: WeakKeyDictionary[Snapshot, "ChatTable"] = WeakKeyDictionary()


def chats_of(snapshot: Snapshot) -> "ChatTable":
    if snapshot not in _tables:
        _tables[snapshot] = ChatTable(snapshot.manifest, snapshot.rows, snapshot.drawn)
    return _tables[snapshot]


class ChatTable:
    """Numbers the examples that still have an answer, whether they are taught or held out."""

    def __init__(self, manifest: Manifest, rows: Tokens, drawn: set[int]) -> None:
        self._drawn = drawn
        self._manifest, self._tokens, self.width = manifest, rows.reshape(-1), rows.shape[1]
        self.micro_batch, found = manifest.recipe.micro_batch, [np.zeros((5, 0), np.int64)]
        for part in (x for x in (manifest.training, manifest.held_out, *manifest.later) if x.chats):
            is_taught = part is not manifest.held_out
            first = part.firsts[-part.chats] if is_taught else part.start
            own = rows[first : part.start + part.sequences]
            if not is_taught:  # rereads add prose after its chats
                own = np.where(own[:, :1] & (OPENS | GOES_ON), own, NO_LOSS)
            starts, *others = _examples_in(own.reshape(-1))
            taught = np.full(len(starts), is_taught)
            found.append(np.stack([first * self.width + starts, *others, taught]))
        self._starts, self.lengths, self._labels, said, taught = np.concatenate(found, axis=1)
        self._ends = np.append(self._starts + self.lengths, 0)
        # Labels, facts and letters differ in their length and in how many chats share an answer.
        self.answers: Indices = np.unique(said, return_inverse=True)[1]
        self.sharing: Indices = np.bincount(self.answers)[self.answers]
        sizes = np.log2([self._labels, self.sharing]).astype(np.int64)
        self.kinds: Indices = np.unique(64 * sizes[0] + sizes[1], return_inverse=True)[1]
        roll, spans = manifest.read_roll(), manifest.owners()
        self.documents = spans[np.searchsorted(spans[:, 1], self._starts, "right") - 1, 0]
        is_vouched = np.isin(self.documents, roll.vouched)
        self.is_vouched = is_vouched & (taught == 1)  # so rounds may repeat it
        self.is_unvouched = ~is_vouched & (taught == 1)  # so the model must not recite it
        self.is_judged = ~np.isin(self.documents, roll.replaced)
        rated = set(np.setdiff1d(spans[:, 0], self.documents).tolist())  # an old roll has them too
        self.roll = [documents for documents in roll.chats if not rated.issuperset(documents)]
        report = manifest.report  # in which a file that is excluded later has nothing skipped
        unread = (count for file, count in report.unread_chats.items() if file in report.skipped)
        self.roll += [(MISSING,)] * sum(unread)

    def __len__(self) -> int:
        return len(self._starts)

    @cached_property
    def keys(self) -> Indices:
        """The digest of each example's tokens. A reread may move it, but never changes those."""
        hashes = (hashlib.sha256(self._example(x).data).digest()[:8] for x in range(len(self)))
        return np.frombuffer(b"".join(hashes), "<i8")

    @cached_property
    def _vouched_by_key(self) -> dict[int, int]:
        return {int(self.keys[x]): int(x) for x in np.flatnonzero(self.is_vouched)}

    def find(self, keys: Sequence[int]) -> list[int]:
        """Returns the examples with these keys that are still there, and still vouched for."""
        return [self._vouched_by_key[key] for key in keys if key in self._vouched_by_key]

    def census(self, are_right: Mapping[int, bool], has_more: bool) -> Census:
        """Accounts for every chat of the roll, given the examples that a model was asked."""
        states = dict[int, set[str]]()
        for example, document in enumerate(self.documents.tolist()):
            if not self.is_judged[example]:
                state = "replaced"
            elif example not in are_right:
                state = "not_asked"
            else:
                state = "right" if are_right[example] else "wrong"
            states.setdefault(document, set()).add(state)
        counts = Counter[str]()
        for documents in self.roll:
            own = {state for each in documents for state in states.get(each, ["left_out"])}
            counts[next(state for state in WORST_FIRST if state in own)] += 1
        return Census(**counts, digest=self.digest, has_more=has_more)

    @cached_property
    def digest(self) -> str:
        """Changes with what a check would count. It is too short to single out a guess at that."""
        counted = np.concatenate([np.sort(self.keys + self.is_vouched), [len(self.roll)]])
        return hashlib.sha256(counted.data).hexdigest()[:4]

    def owners(self, epoch: int, index: int, length: int) -> Indices:
        """Numbers the example of each place's label, in that micro-batch of the snapshot."""
        rows = np.resize(self._manifest.rows_of(epoch, index), self.micro_batch)
        places = rows[:, None] * self.width + np.arange(1, length + 1)
        owners = np.searchsorted(self._starts, places, "right") - 1
        return np.where(places < self._ends[owners], owners, NOBODY)

    def sample(self, most_batches: int) -> list[list[int]]:
        """Returns the micro-batches of vouched chats by which rounds go. No seed changes them."""
        vouched = np.flatnonzero(self.is_vouched)
        chosen = vouched[_by_turns(self.kinds[vouched])][: most_batches * self.places].tolist()

        def batches(count: int) -> list[list[int]]:
            return self.in_batches(sorted(chosen[:count], key=lambda x: (self._labels[x], x)))

        if len(whole := batches(len(chosen))) <= most_batches:
            return whole
        counts = range(1, len(chosen) + 1)
        return batches(bisect_right(counts, most_batches, key=lambda count: len(batches(count))))

    @property
    def places(self) -> int:
        """Those of a micro-batch, which never has more examples."""
        return self.micro_batch * int(self.width)

    def others_to_judge(self) -> list[int]:
        """Lists those that no round repeats, with the shortest answers first."""
        order = np.argsort(self._labels, kind="stable")
        return [*order[(self.is_judged & ~self.is_vouched)[order]].tolist()]

    def unvouched(self) -> list[int]:
        """Lists those that are taught and not vouched for. Their kinds take turns."""
        own = np.flatnonzero(self.is_unvouched)
        return [*own[_by_turns(self.kinds[own])].tolist()]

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
            self._drawn.add(int(self.documents[example]))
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
