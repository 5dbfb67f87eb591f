"""How far one office's answers are learnt, by its own counts of right answers.

Loss cannot tell: an office that never learnt its facts can have the lowest. And no share of right
answers suits all, since free-form answers are never exact and noisy labels have a ceiling. So an
office is compared with itself, over its passes: the main one, and then each round.
See journal/verdict-by-office.md.
"""

from collections.abc import Container, Sequence
from functools import lru_cache
from itertools import groupby
from math import sqrt
from typing import Literal

from msgspec import Struct
from msgspec.structs import replace

from splitlap.protocol.marks import Census, Marks
from splitlap.protocol.rounds import SHORT_LESSON

CHECKED_BATCHES = 64  # the most micro-batches of its taught chats that an office counts
MOST_PASSES = 8  # whatever an office claims
PATIENCE = 2  # passes that gain nothing
SLOW_FALL, QUICK_FALL = 0.98, 0.9  # of a loss in one pass. That of numbers falls slowly at first

AnswerState = Literal[
    "unchecked",  # it has not counted its answers on these weights
    "learning",  # some that it vouches for are wrong, and teaching may mend that
    "slipping",  # clearly fewer are right than after its last pass, and another may mend that
    "free-form",  # some chats that no round may repeat are wrong, or not judged
    "learnt",  # every chat in its folder is right
    "stuck",  # some that it vouches for are wrong, and teaching gains no more
]


class Count(Struct, frozen=True, array_like=True):
    """The answers of one text."""

    answers: int = 0
    right: int = 0
    wrong: int = 0  # vouched ones
    loss: float = 0  # by token
    lesson: int = 0  # this and the next are as in `Marks`
    lacks_a_kind: bool = False
    nats: float = 0  # their summed loss

    @classmethod
    def of(cls, marks: Marks | None) -> "Count":
        if not (marks and marks.exact and marks.chats):
            return cls()
        right = min(marks.exact.n, round(marks.exact.x))
        wrong = min(marks.exact.n - right, marks.missed)
        wrong += min(marks.others_missed, right // 2)  # which cannot show that most are
        loss = round(marks.chats.mean, 4)
        plan = marks.lesson, marks.lacks_a_kind
        return cls(marks.exact.n, right, wrong, loss, *plan, marks.chats.x)

    @property
    def has_long_lesson(self) -> bool:
        return self.lesson > 3 * SHORT_LESSON  # its two parts may each fill one, with gaps

    @property
    def is_dear(self) -> bool:
        """Most are right, and yet it would teach much again: its labels may be noisy."""
        return self.has_long_lesson and not self.has_far_to_go

    @property
    def has_far_to_go(self) -> bool:
        return self.lacks_a_kind or self.is_mostly_wrong

    @property
    def is_mostly_wrong(self) -> bool:
        return self.wrong >= max(1, self.right)  # half is too many


class Check(Struct, frozen=True, array_like=True):
    """One office's counts on one checkpoint."""

    checkpoint: int  # that first had those weights
    passes: int  # over all of its chats, that they have
    taught: Count  # a sample of the chats that it vouches for
    unseen: Count = Count()  # its test folder's chats, or else those that it holds out
    census: Census | None = None  # releases up to 0.5.0 took none

    @property
    def right(self) -> int:
        return self.taught.right + self.unseen.right

    @property
    def text(self) -> tuple[int, str]:
        return self.taught.answers, self.census.digest if self.census else ""

    @property
    def has_wrong(self) -> bool:
        return bool(self.taught.wrong)


class NotJudged(Struct, frozen=True):
    """Chats, by the reasons of a `Census`."""

    replaced: int = 0
    left_out: int = 0
    not_asked: int = 0

    @property
    def total(self) -> int:
        return self.replaced + self.left_out + self.not_asked

    @property
    def in_words(self) -> str:
        reasons = {
            "with a replaced word": self.replaced,
            "left out of this job": self.left_out,
            "not asked": self.not_asked,
        }
        return ", ".join(f"{count:,} {reason}" for reason, count in reasons.items() if count)


class Standing(Struct, frozen=True):
    state: AnswerState = "unchecked"
    right: int = 0  # of all its chats, at its last check
    wrong: int = 0
    checkpoint: int = 0  # of that check
    wants_round: bool = False  # another pass could help, as far as that check can tell
    not_judged: NotJudged = NotJudged()
    vouched_right: int = 0  # of the answers in its sample, which alone decide rounds
    vouched_wrong: int = 0

    @classmethod
    def of(cls, census: Census) -> "Standing":
        not_judged = NotJudged(census.replaced, census.left_out, census.not_asked)
        return cls(right=census.right, wrong=census.wrong, not_judged=not_judged)

    @property
    def chats(self) -> int:
        return self.right + self.wrong + self.not_judged.total

    @property
    def has_vouched(self) -> bool:
        return bool(self.vouched_right or self.vouched_wrong)

    @property
    def falls_short(self) -> bool:
        """Whether any of its chats is not known to be right."""
        return self.right < self.chats or bool(self.vouched_wrong)

    @property
    def is_mostly_wrong(self) -> bool:
        return self.vouched_wrong >= max(1, self.vouched_right)  # half is too many

    @property
    def is_clearly_unlearnt(self) -> bool:
        """Whether the whole job should stop for it."""
        return self.is_mostly_wrong and self.vouched_wrong > 1

    @property
    def in_figures(self) -> str:
        figures = f"{self.right:,} of {self.chats:,} right"
        if self.not_judged.total:
            return f"{figures}, {self.wrong:,} wrong; not judged: {self.not_judged.in_words}"
        return figures


@lru_cache(maxsize=2**14)  # each status asks for every office's, and few have changed
def standing(checks: tuple[Check, ...], weights_from: int) -> Standing:
    """Judges an office on the weights of that checkpoint, by its checks, oldest first."""
    checks = tuple(each for each in checks if each.checkpoint <= weights_from)
    if not checks:
        return Standing()
    now = checks[-1]
    wants_round = now.has_wrong and _can_gain(checks)
    right, wrong = now.taught.right, now.taught.wrong
    own = Standing.of(now.census or Census(right, wrong, not_asked=_uncounted(now.taught)))
    state: AnswerState
    if now.checkpoint < weights_from:
        state = "unchecked"
    elif wants_round:
        state = "slipping" if _has_slipped(checks) else "learning"
    elif wrong:
        state = "stuck"
    else:
        state = "free-form" if own.falls_short else "learnt"
    own = replace(own, state=state, checkpoint=now.checkpoint, wants_round=wants_round)
    return replace(own, vouched_right=right, vouched_wrong=wrong)


def _uncounted(count: Count) -> int:
    return max(0, count.answers - count.right - count.wrong)


def _can_gain(checks: Sequence[Check]) -> bool:
    if checks[-1].passes >= MOST_PASSES or _keeps_slipping(checks):
        return False
    passes = (own for _, own in groupby(checks, lambda each: each.passes))
    bests = [max(own, key=lambda each: (each.right, -each.taught.loss)) for own in passes]
    gains = [each.passes for at, each in enumerate(bests) if _is_gain(each, bests[:at])]
    patience = 1 if checks[-1].taught.is_dear else PATIENCE
    return checks[-1].passes < max(1, *gains) + patience or _has_slipped(checks)


def _is_gain(now: Check, earlier: Sequence[Check]) -> bool:
    """Compares the best checks of its passes. To win back what others have undone is no gain."""
    if not (earlier and now.has_wrong):
        return True
    mended = max(now.right - earlier[-1].right, earlier[-1].taught.wrong - now.taught.wrong)
    if 2 * mended >= sqrt(max(1, min(now.taught.wrong, earlier[-1].taught.wrong))):
        return True
    if now.taught.is_dear:  # its loss falls as the model leans to its labels, at the others' cost
        return False
    # The loss falls before any answer comes right.
    fall = SLOW_FALL if now.taught.has_far_to_go else QUICK_FALL
    return now.taught.loss < fall * min(each.taught.loss for each in earlier[-PATIENCE:])


def _has_slipped(checks: Sequence[Check]) -> bool:
    """Tells whether the others' teaching has cost it answers since its own last pass."""
    now = checks[-1]
    best = max(each.taught.right for each in checks if each.passes == now.passes)
    return best - now.taught.right > sqrt(best)


def _keeps_slipping(checks: Sequence[Check]) -> bool:
    """Tells whether it has slipped after several passes, and is left with no more each time.

    Offices that contradict each other would otherwise take turns to undo each other's answers.
    """
    ends = {each.passes: at + 1 for at, each in enumerate(checks)}.values()
    lows = [checks[end - 1].taught.right for end in ends if _has_slipped(checks[:end])]
    if len(lows) <= PATIENCE or not _has_slipped(checks):
        return False
    return lows[-1] - lows[-2] <= sqrt(lows[-1])


def has_gained(checks: Sequence[Check], since: int, weights_from: int) -> bool:
    """Tells whether answers that were wrong on earlier weights have clearly come right on these.

    Only vouched answers count, and no gains that unseen chats pay for.
    """
    earlier = [each for each in checks if each.checkpoint <= since]
    if not (earlier and since < checks[-1].checkpoint <= weights_from):
        return False
    then, now = earlier[-1], checks[-1]
    gained = min(then.taught.wrong, now.taught.right - then.taught.right)
    lost = then.unseen.right - now.unseen.right
    return gained > sqrt(then.taught.wrong) and lost <= sqrt(then.unseen.right)


def with_check(checks: Sequence[Check], new: Check, pinned: Container[int]) -> tuple[Check, ...]:
    """Adds a check, and keeps each pass's best and last, and those of `pinned` checkpoints.

    Those of other text go: they would call a model learnt that has an answer's old version.
    """
    alike = (each for each in checks if each.text == new.text)
    earlier = [each for each in alike if each.checkpoint < new.checkpoint]
    best = {each.passes: each for each in sorted(earlier, key=lambda each: each.right)}
    last = {each.passes: each for each in (*earlier, new)}
    kept = {*best.values(), *last.values()}
    return (*(each for each in earlier if each in kept or each.checkpoint in pinned), new)
