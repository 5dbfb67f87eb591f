"""How far one office's answers are learnt, by its own counts of right answers.

Loss cannot tell: an office that never learnt its facts can have the lowest. It only says whether
rounds still gain: see `round_gains.py`.
See journal/verdict-by-office.md.
"""

from bisect import bisect_right
from collections.abc import Collection, Sequence
from functools import lru_cache
from math import sqrt
from typing import Literal

from msgspec import Struct
from msgspec.structs import replace

from splitlap.protocol.marks import Census, Marks
from splitlap.protocol.rounds import SHORT_LESSON

CHECKED_BATCHES = 64  # the most micro-batches of its taught chats that an office counts
MOST_PASSES = 8  # whatever an office claims

AnswerState = Literal[
    "unchecked",  # it has not counted its answers on these weights
    "learning",  # some that it vouches for are wrong, and teaching may mend that
    "slipping",  # only releases up to 0.5.0 say so, of one that is learning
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
    more_wrong: int = 0  # vouched ones beyond these answers, that `wrong` leaves out

    @classmethod
    def of(cls, marks: Marks | None) -> "Count":
        if not (marks and marks.exact and marks.chats):
            return cls()
        right = min(marks.exact.n, round(marks.exact.x))
        wrong = min(marks.exact.n - right, marks.missed)
        others = 0 if wrong else min(marks.others_missed, right // 2)  # so never most
        loss = round(marks.chats.mean, 4)
        plan, more = (marks.lesson, marks.lacks_a_kind), marks.others_missed - others
        return cls(marks.exact.n, right, wrong + others, loss, *plan, marks.chats.x, more)

    @property
    def has_long_lesson(self) -> bool:
        return self.lesson > 3 * SHORT_LESSON  # its two parts may each fill one, with gaps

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
    def text(self) -> tuple[int, str]:
        return self.taught.answers, self.digest

    @property
    def digest(self) -> str:
        return self.census.digest if self.census else ""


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
def standing(checks: tuple[Check, ...], weights_from: int, is_in_vain: bool = False) -> Standing:
    """Judges an office on the weights of that checkpoint, by its checks, oldest first.

    `is_in_vain`: its last lesson gained nothing.
    """
    can_gain = not is_in_vain and all(each.passes < MOST_PASSES for each in checks)
    checks = tuple(each for each in checks if each.checkpoint <= weights_from)
    if not checks:
        return Standing()
    now = checks[-1]
    right, wrong = now.taught.right, now.taught.wrong
    wants_round = bool(wrong) and can_gain
    own = Standing.of(now.census or Census(right, wrong, not_asked=_uncounted(now.taught)))
    state: AnswerState
    if now.checkpoint < weights_from:
        state = "unchecked"
    elif wants_round:
        state = "learning"
    elif wrong:
        state = "stuck"
    else:
        state = "free-form" if own.falls_short else "learnt"
    own = replace(own, state=state, checkpoint=now.checkpoint, wants_round=wants_round)
    return replace(own, vouched_right=right, vouched_wrong=wrong)


def _uncounted(count: Count) -> int:
    return max(0, count.answers - count.right - count.wrong)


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


def with_check(checks: Sequence[Check], new: Check, pinned: Collection[int]) -> tuple[Check, ...]:
    """Adds a check, and keeps the one before it, and those that speak for `pinned` checkpoints.

    Those of other text go: they would call a model learnt that has an answer's old version.
    """
    alike = (each for each in checks if each.text == new.text)
    earlier = [each for each in alike if each.checkpoint < new.checkpoint]
    starts = [each.checkpoint for each in earlier]
    kept = {bisect_right(starts, number) - 1 for number in (*pinned, new.checkpoint)}
    return (*(each for at, each in enumerate(earlier) if at in kept), new)
