"""What a checkpoint records of offices that took turns, and whether that puts its model in doubt.

An office that has counted its right answers on a model is judged by those. These rules are for the
rest. Anchors have no labels, so they cannot show that what an office taught is still there.

1. An office is *apart* if it made most of its steps while half of the text or more was not at work.
2. One that is away while others take such a turn is *mended* by half as many steps again. That is
   always due after an absence without anchors. A job that is cut off also needs it after the last
   absence, and one that has slowed down toward its limit only after the first.
3. A model is in doubt if an office is apart, and more than a little of the text is not mended, or
   is forgotten by its own score. If such an office had finished before others came, nobody need be
   apart.
4. It is also in doubt until those are mended whose anchors a crew needed, and went on without.
5. A turn explains a change in held-out scores only if it is more than a little of the training
   between them.
"""

from collections.abc import Collection, Mapping
from math import ceil
from typing import Literal

from msgspec import Struct

from splitlap.protocol.scores import Candidate

LITTLE = 1 / 16  # of the text
MIXED = 1 / 3  # of an office's steps, if it made them beside most of the text
MENDING = 1.5

Reach = Literal["complete", "limit", "cut off"]


class Turns(Struct, frozen=True, array_like=True):
    """One office's, in its own steps."""

    alone: int = 0
    first_mended_at: int = 0
    unheld_mended_at: int = 0
    last_mended_at: int = 0
    needed_mended_at: int = 0

    def is_apart(self, steps: int) -> bool:
        return steps > 0 and self.alone > (1 - MIXED) * steps

    def missing_one(self, steps: int, is_held: bool, is_needed: bool = False) -> "Turns":
        """Applies rule 2."""
        due = ceil(MENDING * steps)
        is_first = steps > 2 * self.first_mended_at  # for most of what it has taught
        first = due if is_first else self.first_mended_at
        needed = due if is_needed and not is_held else self.needed_mended_at
        return Turns(self.alone, first, self.unheld_mended_at if is_held else due, due, needed)

    def has_taught_since_unheld(self, steps: int) -> bool:
        return ceil(MENDING * steps) > self.unheld_mended_at

    def has_missed_one_since(self, steps: int) -> bool:
        return self.last_mended_at >= max(1, ceil(MENDING * steps))

    def mended_at(self, reach: Reach) -> int:
        due = {"complete": 0, "limit": self.first_mended_at, "cut off": self.last_mended_at}
        return max(self.unheld_mended_at, due[reach])


def did_much(offices: Collection[str], before: Candidate, after: Candidate) -> bool:
    """Applies rule 5 to these offices' turns between two checkpoints."""
    return after.steps_since(before, offices) > LITTLE * after.steps_since(before, after.steps)


def undisturbed(turns: Mapping[str, Turns], before: Candidate, after: Candidate) -> set[str]:
    """Names the offices that trained between two checkpoints, and missed no turn that counts."""
    missed = {x for x, own in turns.items() if own.has_missed_one_since(before.steps.get(x, 0))}
    apart = {x for x, own in turns.items() if own.is_apart(after.steps.get(x, 0))}
    if apart and not did_much(after.steps.keys() - missed | apart, before, after):
        missed &= apart
    return {x for x in after.steps.keys() - missed if after.steps_since(before, [x])}


def unharmed(turns: Mapping[str, Turns], scored: Candidate) -> dict[str, int]:
    """Returns the steps of the scorers that have missed no turn without anchors since the last."""
    steps = {office: scored.steps.get(office, 0) for office in scored.scores}
    return {
        x: own for x, own in steps.items() if turns.get(x, Turns()).has_taught_since_unheld(own)
    }


def in_doubt(
    turns: Mapping[str, Turns],
    steps: Mapping[str, int],
    sizes: Mapping[str, int],
    reach: Reach = "cut off",
    forgotten: Collection[str] = (),
    overtaken: Collection[str] = (),
) -> tuple[tuple[str, ...], ...]:
    """Applies rules 3 and 4. If so, returns who may be forgotten, and the other teachers."""
    own = {office: turns.get(office, Turns()) for office in sorted(steps) if steps[office]}
    unmended = [x for x, each in own.items() if steps[x] < each.mended_at(reach) or x in forgotten]
    took_turns = any(each.is_apart(steps[office]) for office, each in own.items())
    took_turns |= any(office in forgotten for office in overtaken)
    is_much = sum(sizes[x] for x in unmended) > LITTLE * sum(sizes[x] for x in own)
    went_without = any(steps[office] < each.needed_mended_at for office, each in own.items())
    if not (went_without or (took_turns and is_much and len(own) > 1)):
        return ()
    return tuple(unmended), tuple(sorted(own.keys() - unmended))
