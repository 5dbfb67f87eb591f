"""An office's scores by kind of text, as sums from which the leader derives means and intervals.

The loss on taught text is never shown, since it flatters. But a model that has got worse at the
very text that it was taught is ruined, and one that gets those answers wrong has not learnt them.
"""

from collections.abc import Collection
from math import sqrt
from typing import Annotated

from msgspec import Meta, Struct
from msgspec.structs import astuple, replace

from splitlap.protocol.scores import CHANCE_NATS, FINAL_NATS

Sum = Annotated[float, Meta(ge=0, le=1e30)]
Count = Annotated[int, Meta(ge=1, le=2**56)]
Tally = Annotated[int, Meta(ge=0, le=2**40)]
Digest = Annotated[str, Meta(pattern=r"\A[0-9a-f]{0,16}\Z")]


class Totals(Struct, frozen=True, array_like=True):
    """Sums over documents, each of which has an amount x (nats, or right answers) in n items."""

    x: Sum
    n: Count
    xx: Sum
    xn: Sum
    nn: Count

    @property
    def mean(self) -> float:
        return self.x / self.n


class Marks(Struct, frozen=True, array_like=True, omit_defaults=True):
    """One checkpoint's scores on one text."""

    prose: Totals | None = None  # loss, by token
    chats: Totals | None = None
    exact: Totals | None = None  # right answers, by answer
    near_misses: Annotated[int, Meta(ge=0, le=2**56)] = 0  # wrong only in a few words
    digest: Digest = ""  # of a test text
    missed: Annotated[int, Meta(ge=0, le=2**56)] = 0  # wrong, and vouched for
    lesson: Tally = 0  # the micro-batches that it would send in a round: `client/lessons.py`
    lacks_a_kind: bool = False  # most of some kind of answers is wrong, however few it has
    others_missed: Tally = 0  # vouched answers beyond this text that were found wrong

    @property
    def is_mostly_chats(self) -> bool:
        return bool(self.chats and (not self.prose or self.chats.n > self.prose.n))

    @property
    def loss(self) -> "TaughtScore":
        kinds = [each for each in (self.prose, self.chats) if each]
        return TaughtScore(sum(x.x for x in kinds), max(1, sum(x.n for x in kinds)), self.digest)

    def is_of_same_text(self, other: "Marks") -> bool:
        ours, theirs = ([x and x.n for x in (each.prose, each.chats)] for each in (self, other))
        return ours == theirs and self.digest == other.digest


class TaughtScore(Struct, frozen=True, array_like=True):
    """The loss on one training micro-batch, of an office that scores no held-out text."""

    loss: Sum
    tokens: Count
    digest: Digest

    def is_worse_than(self, before: "TaughtScore") -> bool:
        rise = self.loss / self.tokens - before.loss / before.tokens
        return rise > max(FINAL_NATS, CHANCE_NATS / sqrt(before.tokens))


class Preferences(Struct, frozen=True, array_like=True):
    """Counts untaught feedback, and that which the model has learnt."""

    pairs: Tally = 0
    pairs_right: Tally = 0  # the good answer is likelier than the bad one
    good: Tally = 0
    good_right: Tally = 0  # it is likelier than at the start
    bad: Tally = 0
    bad_right: Tally = 0  # it is less likely
    pairs_gained: Tally = 0  # the good answer has gained on the bad one since the start

    def __add__(self, other: "Preferences") -> "Preferences":
        return Preferences(*map(sum, zip(astuple(self), astuple(other), strict=True)))

    def kinds(self) -> list[tuple[str, int, int]]:
        """Lists the kinds that it has: what is counted as right, that count, and the total."""
        every = (
            ("pairs, better answer preferred", self.pairs_right, self.pairs),
            ("pairs, better answer gained", self.pairs_gained, self.pairs),
            ("good answers, made likelier", self.good_right, self.good),
            ("bad answers, made less likely", self.bad_right, self.bad),
        )
        return [(label, min(right, total), total) for label, right, total in every if total]


class Completions(Struct, frozen=True, array_like=True):
    """Of so many passages or names, those that the model gives and nobody could guess."""

    tried: Tally = 0
    given: Tally = 0

    def __add__(self, other: "Completions") -> "Completions":
        return Completions(self.tried + other.tried, self.given + other.given)

    @property
    def share(self) -> float:
        return min(1, self.given / max(1, self.tried))


class Recital(Struct, frozen=True, array_like=True):
    """Counts on a sample of an office's prose, or of its unvouched chats. See `recital.py`."""

    passages: Completions = Completions()
    names: Completions = Completions()


class Census(Struct, frozen=True, array_like=True):
    """Every chat in an office's folder, each counted once: right, wrong, or why it is neither."""

    right: Tally = 0
    wrong: Tally = 0
    replaced: Tally = 0  # it was taught with a made-up word
    left_out: Tally = 0  # of the snapshot: not replayed, lost, skipped, or yet to be prepared
    not_asked: Tally = 0  # the check ended before it
    digest: Digest = ""  # of their text
    has_more: bool = False  # those that it has not asked could change its state or its lesson


class OfficeMarks(Struct, frozen=True, array_like=True, omit_defaults=True):
    held_out: Marks | None = None
    test: Marks | None = None
    taught: TaughtScore | None = None
    answers: Marks | None = None  # of a sample of its vouched chats; see `answers.py`
    feedback: Preferences | None = None  # held out, or in its test folder
    recital: Recital | None = None
    census: Census | None = None


MarkBook = dict[int, dict[str, OfficeMarks]]  # by checkpoint and office


def entered(book: MarkBook, checkpoint: int, more: dict[str, OfficeMarks]) -> MarkBook:
    return book | {checkpoint: book.get(checkpoint, {}) | more} if more else book


def only(book: MarkBook, checkpoints: Collection[int]) -> MarkBook:
    return {number: row for number, row in book.items() if number in checkpoints}


def without_held_out(book: MarkBook, office: str) -> MarkBook:
    """Drops the marks of an office's held-out text, and keeps those of its test text."""
    return {
        number: row | {office: replace(row[office], held_out=None)} if office in row else row
        for number, row in book.items()
    }


def without_first_taught(book: MarkBook, offices: Collection[str]) -> MarkBook:
    """Drops their scores of taught text at the job's start, so that they are asked again."""
    first = book.get(0, {})
    return entered(book, 0, {x: replace(first[x], taught=None) for x in first if x in offices})


def worse_at_taught(book: MarkBook, checkpoint: int) -> dict[str, bool]:
    """Tells, for each office that can compare, whether it is worse than the job's start."""
    first = {name: each.taught for name, each in book.get(0, {}).items()}
    return {
        name: now.is_worse_than(before)
        for name, each in book.get(checkpoint, {}).items()
        if (now := each.taught) and (before := first.get(name)) and before.digest == now.digest
    }


def worse_at_tests(book: MarkBook, checkpoint: int) -> dict[str, bool]:
    """Tells the same by the offices' test folders."""
    first = {name: each.test for name, each in book.get(0, {}).items()}
    return {
        name: now.loss.is_worse_than(before.loss)
        for name, each in book.get(checkpoint, {}).items()
        if (now := each.test) and (before := first.get(name)) and before.is_of_same_text(now)
    }
