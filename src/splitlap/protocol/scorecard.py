"""Sets the starting model's marks beside a checkpoint's, pooled over the offices that have both."""

import hashlib
from collections.abc import Callable, Iterable, Sequence
from typing import Literal

from msgspec import Struct
from msgspec.structs import astuple

from splitlap.protocol.intervals import mean_interval, share_interval
from splitlap.protocol.marks import MarkBook, Marks, Preferences, Totals

FEWEST_NEAR_MISSES = 5
LEAST_NEAR_SHARE = 0.1  # of all answers, for a warning; see journal/right-answers.md

Interval = Callable[[Totals], tuple[float, float] | None]


class Estimate(Struct, frozen=True):
    value: float
    interval: tuple[float, float] | None  # None for too few documents


class Measure(Struct, frozen=True):
    count: int  # tokens, or answers
    before: Estimate | None
    after: Estimate | None


class Scorecard(Struct, frozen=True):
    checkpoint: int  # that `after` is of
    offices: int
    exact: Measure | None
    chat_loss: Measure | None
    prose_loss: Measure | None
    near_misses: int = 0  # at that checkpoint
    few_right: bool = False
    digest: str = ""  # of test texts: two jobs compare if they have the same


class Scorecards(Struct, frozen=True):
    held_out: Scorecard | None = None
    test: Scorecard | None = None
    feedback: Preferences | None = None
    checkpoint: int = 0  # that `feedback` is of


def scorecards(book: MarkBook, checkpoint: int) -> Scorecards:
    held_out, test = (_scorecard(book, max(0, checkpoint), x) for x in ("held_out", "test"))
    if rated := [each.feedback for each in book.get(checkpoint, {}).values() if each.feedback]:
        return Scorecards(held_out, test, sum(rated, Preferences()), checkpoint)
    return Scorecards(held_out, test)


def _scorecard(
    book: MarkBook, checkpoint: int, text: Literal["held_out", "test"]
) -> Scorecard | None:
    def row(number: int) -> dict[str, Marks]:
        found = ((name, getattr(each, text)) for name, each in book.get(number, {}).items())
        return {name: marks for name, marks in found if marks}

    first, last = row(0), row(checkpoint) if checkpoint else {}
    both = [x for x in first.keys() & last.keys() if first[x].is_of_same_text(last[x])]
    if last and not both:
        first = {}
    newest = last or first
    if not (offices := sorted(both or newest)):
        return None
    # A test text that several offices share is one sample, however often it is scored.
    names = {(newest[x].digest, "" if newest[x].digest else x): x for x in offices}.values()
    before, after = ([each[x] for x in names] if each else [] for each in (first, last))
    exact = _measure([x.exact for x in before], [x.exact for x in after], share_interval)
    near = sum(each.near_misses for each in after)
    digests = "".join(sorted(newest[x].digest for x in names))
    return Scorecard(
        checkpoint,
        len(offices),
        exact,
        _measure([x.chats for x in before], [x.chats for x in after], mean_interval),
        _measure([x.prose for x in before], [x.prose for x in after], mean_interval),
        near,
        _are_few_right(exact, near),
        digests and hashlib.sha256(digests.encode()).hexdigest()[:8],
    )


def _are_few_right(exact: Measure | None, near_misses: int) -> bool:
    """Tells whether most fixed answers are wrong. A free-form one is neither right nor near."""
    if not (exact and exact.after):
        return False
    are_many = near_misses >= max(FEWEST_NEAR_MISSES, LEAST_NEAR_SHARE * exact.count)
    return are_many and near_misses > round(exact.after.value * exact.count)


def _measure(
    before: Sequence[Totals | None], after: Sequence[Totals | None], interval: Interval
) -> Measure | None:
    first, last = _pooled(before), _pooled(after)
    if not (either := last or first):
        return None
    return Measure(either.n, *(Estimate(x.mean, interval(x)) if x else None for x in (first, last)))


def _pooled(parts: Iterable[Totals | None]) -> Totals | None:
    rows = [astuple(each) for each in parts if each]
    return Totals(*map(sum, zip(*rows, strict=True))) if rows else None
