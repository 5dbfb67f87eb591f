"""Offices' held-out scores of a checkpoint, and how two checkpoints compare.

Every office that is there scores the same text every time. A sample of the offices, or of their
text, cannot speak for the rest. Texts differ more than checkpoints do, so an office's score is only
ever compared with its own earlier one.
"""

from collections.abc import Collection
from math import inf, sqrt
from statistics import median, median_low
from typing import NamedTuple, TypeVar

from msgspec import Struct
from msgspec.structs import replace

DIVERGED_NATS = 0.5
FINAL_NATS = 0.15  # the same at the end, when all offices score and no later step can mend it
CLEAR_NATS = 0.03  # the least by which an earlier checkpoint is clearly better than the last
CHANCE_NATS = 2  # over the root of the tokens scored: what neighbouring checkpoints differ by
ABSURD_NATS = 1000  # no loss, but an office's word that its numbers overflowed
FEWEST_AGREEING = 3  # offices, unless fewer are most of the job's
MANY_OFFICES, SHIFTS = 16, 3  # so many speak for the job, if they are one shift of it
KEEPING_UP = 0.5  # of the pace at which all offices get through their work


class Sums(Struct, frozen=True, array_like=True):
    """One office's score of one checkpoint. A new measure is one more field, with a default."""

    loss: float
    tokens: int
    base: float | None = None  # the mean with no adapter, if the starting one may know this text
    has_record: bool = False  # by which the office knows that it did not teach this text itself

    @property
    def mean(self) -> float:
        return self.loss / self.tokens


Scores = dict[str, Sums]
T = TypeVar("T")


class Candidate(Struct, frozen=True, omit_defaults=True):
    """A row of the table of scores: one checkpoint, what it has learnt, and each office's score."""

    number: int
    tokens: int = 0
    seconds: float = 0
    saved: int = 0
    steps: dict[str, int] = {}
    scores: Scores = {}
    added: int = 0  # micro-batches from rereads that it has learnt, each counted once
    left: dict[str, int] = {}  # the micro-batches that the job still expects of each office
    same_as: int = 0  # an earlier checkpoint with these weights
    lacks: tuple[str, ...] = ()  # its scorers whose held-out text has changed since

    def speaks_for(self, voters: int) -> bool:
        return speak_for(len(self.scores), voters)

    def joined_by(self, scores: Scores) -> "Candidate":
        """Adds more scores of the same checkpoint."""
        lacks = tuple(each for each in self.lacks if each not in scores)
        return replace(self, scores=self.scores | scores, lacks=lacks)

    def outdated_for(self, clients: set[str]) -> "Candidate":
        """Drops their scores, and remembers that they had given one."""
        gone = clients & self.scores.keys()
        return replace(self.without(gone), lacks=(*self.lacks, *sorted(gone))) if gone else self

    def without(self, clients: set[str]) -> "Candidate":
        return replace(self, scores=but(self.scores, clients))

    def beats(self, before: "Candidate", voters: int) -> bool:
        """Tells whether most of the job finds this later one no worse."""
        compared = self.compared_with(before)
        content = compared.without(self.worse_for(before, 0))
        is_most = content.speaks_for(voters) and 2 * len(content.scores) > len(compared.scores)
        return before.number < self.number and is_most

    def gives_way_to(self, other: "Candidate") -> bool:
        """Tells whether that one has the same weights, or most of our scorers find it no worse."""
        rises = rises_between(self.scores, other.scores)
        unheard = [inf] * (len(self.scores) - len(rises))
        is_no_worse = bool(rises) and median(rises + unheard) <= 0
        is_same = (self.same_as or self.number) == (other.same_as or other.number)
        return self.number != other.number and (is_same or is_no_worse)

    def compared_with(self, before: "Candidate") -> "Candidate":
        return self.without(self.scores.keys() - before.scores.keys())

    def worse_for(self, before: "Candidate", nats: float) -> set[str]:
        both = before.scores.keys() & self.scores.keys()
        return {x for x in both if self.scores[x].mean - before.scores[x].mean > nats}

    def steps_since(self, before: "Candidate", offices: Collection[str]) -> int:
        return sum(max(0, self.steps.get(x, 0) - before.steps.get(x, 0)) for x in offices)

    def late_for(self, before: "Candidate", voters: Collection[str]) -> set[str]:
        """Names the offices that would give up far more than the `voters` for that checkpoint.

        It has a far smaller share of their steps, or lacks a far larger one. With no voters, each
        office is set against the rest.
        """
        group, late = set(voters or self.steps), set()
        had, has = (sum(each.steps.get(x, 0) for x in group) for each in (before, self))
        for name, now in self.steps.items():
            then = before.steps.get(name, 0)
            others_had, others_have = (had - then, has - now) if name in group else (had, has)
            if now and others_have and name not in voters:
                own, theirs = then / now, others_had / others_have
                if own < KEEPING_UP * theirs or KEEPING_UP * (1 - own) > 1 - theirs:
                    late.add(name)
        return late

    def has_kept_up(self, before: "Candidate", offices: Collection[str]) -> bool:
        own, total = self.steps_since(before, offices), self.steps_since(before, self.steps)
        own_work = own + sum(self.left.get(x, 0) for x in offices)
        return own * (total + sum(self.left.values())) >= KEEPING_UP * total * own_work


class Rise(NamedTuple):
    nats: float  # at least this much, at most of the offices that can tell
    chance: float  # what the scores could show though the model is no worse
    is_early: bool  # they have yet to catch up


def speak_for(scorers: int, voters: int) -> bool:
    return scorers >= min(voters // 2 + 1, max(MANY_OFFICES, voters / SHIFTS))


def sane(scores: Scores) -> Scores:
    return {name: sums for name, sums in scores.items() if sums.mean < ABSURD_NATS}


def differing(before: Scores, after: Scores) -> set[str]:
    both = before.keys() & sane(after).keys()
    return {name for name in both if before[name].tokens != after[name].tokens}


def but(table: dict[str, T], names: set[str]) -> dict[str, T]:
    return {name: each for name, each in table.items() if name not in names}


def most_of(offices: int) -> int:
    return min(offices // 2 + 1, FEWEST_AGREEING)


def rises_between(before: Scores, after: Scores) -> list[float]:
    """Compares each office's scores, but for a rise that may be the starting model's forgetting.

    That cannot go beyond the base model's loss. Up to there, it counts only as far as offices
    with a record of what they taught see it too.
    """
    rises = {name: after[name].mean - before[name].mean for name in before.keys() & after.keys()}
    bases = {x: base for x in rises if (base := before[x].base) and not before[x].has_record}
    seen = max(0, median_low([rises[name] for name in rises.keys() - bases.keys()] or [0]))
    unsure = {name for name, base in bases.items() if after[name].mean <= base}
    return [min(rise, seen) if name in unsure else rise for name, rise in rises.items()]


def rise_between(before: Candidate, after: Candidate, voters: int) -> Rise | None:
    """Finds the rise in loss that most offices see, or None if too few can tell."""
    rises = sorted(rises_between(before.scores, after.scores), reverse=True)
    agreeing = max(len(rises) // 2 + 1, most_of(voters))
    if len(rises) < agreeing or not (before.speaks_for(voters) and after.speaks_for(voters)):
        return None
    has_kept_up = after.has_kept_up(before, after.worse_for(before, DIVERGED_NATS))
    return Rise(rises[agreeing - 1], chance_between(before, after), not has_kept_up)


def chance_between(before: Candidate, after: Candidate) -> float:
    tokens = sum(each.tokens for name, each in after.scores.items() if name in before.scores)
    # The scores show what added text costs the rest, and may show nothing of its own gain.
    return max(CHANCE_NATS / sqrt(tokens), FINAL_NATS if after.added > before.added else 0)
