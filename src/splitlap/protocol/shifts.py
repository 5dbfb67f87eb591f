"""Sorts offices whose hours never overlap into two shifts, from who is there while they train.

1. An office joins the shift that is at work when it has saved a tenth of its micro-batches, or any
   if it is a *regular*: one that has been there a third as long as any other that is there. Where
   all share some hours, all are in shift 0, and nothing here has any effect.
2. Offices that come while neither shift is there join the one with less text. The job's first
   offices take shift 1 if they are a minority, so shift 1 is usually the smaller.
3. Both shifts train at the larger one's share of the rate, so every micro-batch counts alike.
4. Shifts that do a third of their work together are mixed well enough, and become one.
5. Offices that miss most of the others' turn leave the only shift, and join afresh.

Each turn would pull the model toward its own text. `shard/anchors.py` pushes back meanwhile, and
`leader/balancer.py` mends what is left at the end. Until then the model is in doubt: anchors
have no labels, so only the offices can tell that it still gives their answers. No blend mends a
turn whose anchors may not have held, so that doubt lasts until the other shift has taught again.
"""

from collections.abc import Collection, Mapping
from functools import cached_property
from math import ceil

from msgspec import Struct
from msgspec.structs import replace

SETTLED = 0.1  # of an office's work
MIXED = 1 / 3  # of shift 1's work
LEAST_ANCHORED = 1 / 16  # of the text at work: anchors all but stop the offices' layers learning
ANCHORED_RATE = 1 / 64  # for those layers. Anchors are their old outputs, and cannot hold them
MOST_UNANCHORED = 1 / 8  # of the absent shift's text, so that a large tier can lose a server
MENDING = 1.5  # times the steps that a shift had when the other trained without its anchors


class Shifts(Struct, frozen=True, dict=True):
    """What a checkpoint records of them."""

    of: dict[str, int] = {}  # by office
    current: int = 0  # the one at work, or the last that was
    done: float = 0  # the share of shift 1's work
    together: float = 0  # how much of that was done beside shift 0
    are_together: bool = False  # when last anyone was at work
    has_third: bool = False  # a group shares a shift with one that it never met
    mended_at: dict[int, int] = {}  # by shift that went unanchored: the steps that it must reach
    parted: dict[str, int] = {}  # by rule 5, with the steps that each had saved

    @cached_property
    def at_work(self) -> int | None:
        """The shift whose turn it is, or None while there is only one."""
        return self.current if self.current or any(self.of.values()) else None

    @cached_property
    def are_two(self) -> bool:
        return len(set(self.of.values())) == 2

    def members(self, shift: int) -> set[str]:
        return {office for office, own in self.of.items() if own == shift}

    def apart(self, taught: set[str]) -> tuple[tuple[str, ...], ...]:
        """Splits these offices by shift, if both shifts are among them and mostly took turns."""
        other = self.members(1 - self.current) & taught
        groups = sorted(tuple(sorted(each)) for each in (other, taught - other))
        are_mixing = self.are_together and self.together > MIXED * self.done
        return tuple(groups) if all(groups) and not are_mixing else ()

    def observe(
        self,
        work: Mapping[str, tuple[int, int]],
        present: Collection[str],
        unknown: float,
        regulars: Collection[str],
    ) -> "Shifts":
        """Applies rules 1, 2 and 4.

        `work` has each office's micro-batches, left and in all. `unknown` is a guess at those of
        the offices that have never come.
        """
        settled = sorted(
            office
            for office, (left, size) in work.items()
            if size - left - self.parted.get(office, 0) >= (office in regulars or SETTLED * size)
        )
        # A checkpoint has the shifts as they were before its own work was counted.
        if gone := [x for x in settled if x not in present and x not in self.of]:
            crew = [*gone, *sorted(work.keys() & regulars & {*present})]  # though none has saved
            joined = replace(self, of=dict.fromkeys(crew, self.current) | self.of)
            return joined.observe(work, present, unknown, regulars)
        here = {office for office in work.keys() & present if work[office][0]}
        members = [self.members(shift) & work.keys() for shift in (0, 1)]
        texts = [_text(work, each) for each in members]
        there = [_text(work, each & here) for each in members]
        working = [shift for shift in (0, 1) if 2 * there[shift] > texts[shift]]
        half = (_text(work, work) + unknown) / 2
        crowd = _text(work, present)
        connected = [_text(work, each.intersection(present)) for each in members]
        if not here:
            current = self.current
        elif working or 2 * sum(there) > _text(work, here):
            current = max(working or (0, 1), key=there.__getitem__)
        elif idle := [x for x in (0, 1) if 2 * connected[x] > min(texts[x], crowd)]:
            current = idle[0]  # it has finished, and the newcomers are only late
        elif any(texts):
            current = int(texts[1] < texts[0])
        else:
            current = int(_text(work, here) < half)
        of = dict.fromkeys(settled, current) | self.of
        done = 1 - sum(work[x][0] for x in members[1]) / texts[1] if texts[1] else self.done
        together = self.together + max(0, done - self.done) * (len(working) == 2)
        parted = {office: steps for office, steps in self.parted.items() if office not in of}
        if together >= MIXED or (not self.members(0) and texts[1] > half):
            return Shifts(dict.fromkeys(of, 0), parted=parted)
        are_together = len(working) == 2 if here else self.are_together
        return Shifts(
            of, current, done, together, are_together, self.has_third, self.mended_at, parted
        )

    def without(self, offices: set[str], work: Mapping[str, tuple[int, int]]) -> "Shifts":
        """Applies rule 5."""
        of = {office: shift for office, shift in self.of.items() if office not in offices}
        steps = {office: work[office][1] - work[office][0] for office in sorted(offices)}
        return replace(self, of=of, parted=self.parted | steps)

    def share_of_rate(
        self, share: float, work: Mapping[str, tuple[int, int]], present: Collection[str]
    ) -> float:
        """Applies rule 3 to `share`, that of the text which is being trained on."""
        newcomers = (work.keys() & present) - self.of.keys()
        own = _text(work, self.members(self.current) | newcomers)
        other = _text(work, self.members(1 - self.current))
        return max(share, other * min(1 / _text(work, work), share / max(1, own)))

    def absent_text(self, work: Mapping[str, tuple[int, int]], present: Collection[str]) -> float:
        """Returns the other shift's text that anchors stand in for, over the text at work."""
        here = {office for office in work.keys() & present if work[office][0]}
        at_work = _text(work, self.members(self.current) | here)
        ratio = _text(work, self.members(1 - self.current) - here) / at_work if at_work else 0
        return ratio if ratio >= LEAST_ANCHORED else 0

    def unanchored(self, work: Mapping[str, tuple[int, int]], lacking: set[str]) -> set[str]:
        """Returns the other shift's offices that lack anchors, if they are too many to go on."""
        other = self.members(1 - self.current)
        goes_on = any(work[office][0] for office in work.keys() - other)
        is_much = _text(work, other & lacking) > MOST_UNANCHORED * _text(work, other)
        return other & lacking if goes_on and is_much else set()

    def exposing(self, work: Mapping[str, tuple[int, int]]) -> "Shifts":
        """Notes that nothing holds what the other shift has taught, so that it must teach again."""
        other = 1 - self.current
        steps = sum(work[x][1] - work[x][0] for x in self.members(other) & work.keys())
        return replace(self, mended_at=self.mended_at | {other: ceil(MENDING * steps)})

    def are_mended(self, steps: Mapping[str, int]) -> bool:
        """Tells whether each shift has made the steps that mend what it forgot.

        A third group is never anchored against the rest of its shift.
        """
        reached = [sum(steps.get(x, 0) for x in self.members(shift)) for shift in (0, 1)]
        return not self.has_third and all(reached[x] >= due for x, due in self.mended_at.items())


def _text(work: Mapping[str, tuple[int, int]], offices: Collection[str]) -> int:
    return sum(work[office][1] for office in offices if office in work)


class Blend(Struct, frozen=True, array_like=True):
    """A change to the last weights, which gives the shifts another balance."""

    boost: float = 0  # times the sum of all shift 1's steps
    undo: float = 0  # of the last turn's steps: a half gives the mean of both shifts' last weights


class Balance(Struct, frozen=True):
    """How far the search for the best `Blend` has come."""

    saved: int = 0  # micro-batches in the weights that it is for
    kept: tuple[int, ...] = ()  # checkpoints that are scored after the blends
    losses: dict[str, tuple[float, ...]] = {}  # by office, of all those
    is_applied: bool = False
    has_forgotten: bool = False  # the last weights were far from the best blend
