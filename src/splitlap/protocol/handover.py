"""Which checkpoint a job hands over. Every save, score and ending stores what `hand_over` says.

1. As a rule it is the last one, and after a divergence the best.
2. It is the best if that is clearly better than the last.
3. But the scores of offices that were there before cannot speak for a latecomer's text. So short of
   a ruin, the last one stays if the best would leave out an office that has no wish for that.
4. One that is clearly worse than the job's start is in doubt, and waits for the operator.
   Once the job ends, so is one that no office has scored, though some could have.
5. So is one that gets most of an office's fixed answers wrong, while more teaching may mend that.
"""

from collections.abc import Collection
from math import sqrt
from typing import NamedTuple

from splitlap.protocol.evaluation import History
from splitlap.protocol.scores import (
    CHANCE_NATS,
    CLEAR_NATS,
    DIVERGED_NATS,
    FINAL_NATS,
    Candidate,
    Scores,
)
from splitlap.protocol.turns import did_much


class Handover(NamedTuple):
    number: int  # 0 if there is none
    is_doubted: bool = False
    is_ruin: bool = False  # the last checkpoint is so bad that the job cannot end as complete
    latecomers: tuple[str, ...] = ()  # offices whose steps the best lacks, if that was an option
    is_unscored: bool = False
    unlearnt: tuple[str, ...] = ()  # most of their fixed answers are wrong, which teaching may mend

    def at_ending(self) -> "Handover":
        return self._replace(is_doubted=self.is_doubted or self.is_unscored or bool(self.unlearnt))


def hand_over(
    history: History, last: Candidate, has_diverged: bool = False, apart: Collection[str] = ()
) -> Handover:
    """Chooses among `last`, the job's newest checkpoint, and those that `history` pins.

    The turns of the offices that are `apart` count only if they are more than a little of the job,
    or of the training since the best.
    """
    best, weights = history.row(history.best_checkpoint), last.same_as or last.number
    unwilling = _preferring(best, history.latest, last)
    late = tuple(sorted(last.late_for(best, unwilling)))
    better, is_ruin = history.better_than(weights), has_diverged or history.ends_badly(weights)
    in_turns = any(did_much(apart, start, last) for start in (Candidate(0), best))
    if in_turns:  # each group likes best the end of its own turn
        late = tuple(x for x in sorted({*last.steps} - unwilling) if last.steps_since(best, [x]))
    if has_diverged or history.has_no_model(weights):
        number = best.number if has_diverged else 0
    elif not better:
        number, late = last.number, ()
    elif late and _is_their_price(history, last, late, in_turns):
        number, is_ruin = last.number, False
    else:
        number = better
    is_worse = bool(number) and number == last.number != best.number and better == 0
    is_unscored = bool(number) and number == last.number and history.lacks_scores(last)
    unlearnt = history.mendable(weights if number == last.number else best.same_as or number)
    is_doubted = is_worse or history.is_in_doubt(number)
    return Handover(number, is_doubted, is_ruin, late, is_unscored, unlearnt)


def _preferring(best: Candidate, latest: Scores, last: Candidate) -> set[str]:
    """Names the offices that prefer the best. None gives up all its text on a chance rise."""
    return {
        name
        for name in Candidate(0, scores=latest).worse_for(best, CLEAR_NATS)
        if best.steps.get(name)
        or not last.steps.get(name)
        or latest[name].mean - best.scores[name].mean > CHANCE_NATS / sqrt(latest[name].tokens)
    }


def _is_their_price(
    history: History, last: Candidate, late: tuple[str, ...], in_turns: bool
) -> bool:
    """Tells whether the others' rise is no more than learning these offices' text may cost.

    It may cost more if they did most of the training since the best, or had turns of their own.
    """
    best = history.row(history.best_checkpoint)
    did_most = 2 * last.steps_since(best, late) > last.steps_since(best, last.steps)
    rise = max(history.rise, history.doubt)
    return rise <= (DIVERGED_NATS if did_most or in_turns else FINAL_NATS)
