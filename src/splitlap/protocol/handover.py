"""Which checkpoint a job hands over. Every save, score and ending stores what `hand_over` says.

1. As a rule it is the last one, and after a divergence the best.
2. It is the best if that is clearly better than the last.
3. But the scores of offices that were there before cannot speak for a latecomer's text. So short of
   a ruin, the last one stays if the best would leave out an office that has no wish for that.
4. Nor can a loss speak for answers. The last one also stays if it has answers that the best lacks.
5. But if rounds since the lowest have undone answers and gained nothing, that stands in for it,
   with its doubts. They differ only by those rounds: see `round_gains.py`.
6. A model waits for the operator while there is any `Doubt` of it.
"""

from collections.abc import Collection, Mapping
from math import sqrt
from typing import Literal, NamedTuple

from splitlap.protocol.evaluation import History
from splitlap.protocol.recital import in_figures, recited
from splitlap.protocol.scores import (
    CHANCE_NATS,
    CLEAR_NATS,
    DIVERGED_NATS,
    FINAL_NATS,
    Candidate,
    Scores,
)
from splitlap.protocol.turns import did_much

Doubt = Literal[
    "worse",  # most offices score it clearly worse than the job's start
    "ruined",  # for want of held-out scores, most find taught or public text harder
    "forgotten",  # it has forgotten offices while others trained, or may have; see `turns.py`
    "unscored",  # no office has scored it, though some could have
    "unlearnt",  # most of an office's fixed answers are wrong, and more teaching may mend that
    "recites",  # it gives an office's prose or names word for word; see `recital.py`
]
PASSING: set[Doubt] = {"unscored", "unlearnt"}  # usual until a job ends


class Handover(NamedTuple):
    number: int  # 0 if there is none
    is_doubted: bool = False
    is_ruin: bool = False  # the last checkpoint is so bad that the job cannot end as complete
    latecomers: tuple[str, ...] = ()  # offices whose work the best lacks, if that was an option
    is_unscored: bool = False
    is_unlearnt: bool = False
    doubts: Mapping[Doubt, Collection[str]] = {}  # with the offices that each is about
    stands_in: bool = False  # by rule 5

    def at_ending(self) -> "Handover":
        return self._replace(is_doubted=self.is_doubted or self.is_unscored or self.is_unlearnt)


def hand_over(
    history: History, last: Candidate, has_diverged: bool = False, apart: Collection[str] = ()
) -> Handover:
    """Chooses among `last`, the job's newest checkpoint, and those that `history` pins.

    The turns of the offices that are `apart` count only if they are more than a little of the job,
    or of the training since the best.
    """
    best, weights = history.row(history.best_checkpoint), last.same_as or last.number
    unwilling = _preferring(best, history.latest, last)
    late = last.late_for(best, unwilling)
    better, is_ruin = history.better_than(weights), has_diverged or history.ends_badly(weights)
    in_turns = any(did_much(apart, start, last) for start in (Candidate(0), best))
    if in_turns:  # each group likes best the end of its own turn
        late = {x for x in last.steps.keys() - unwilling if last.steps_since(best, [x])}
    late |= history.gaining_answers(weights)
    if better == 0 and not has_diverged and history.has_only_forgotten(last.number):
        better, is_ruin = None, False
    if has_diverged or history.has_no_model(weights):
        number = best.number if has_diverged else 0
    elif not better:
        number, late = last.number, set()
    elif late and _is_their_price(history, last, late, in_turns):
        number, is_ruin = last.number, False
    else:
        number = better
    doubts = _doubts(history, number, last, number == last.number != best.number and better == 0)
    lowest = history.lower_than(weights) if number == last.number else None
    if lowest and not history.mendable(history.row(lowest).same_as or lowest):
        doubts.pop("unlearnt", None)
    is_doubted, is_unscored = bool(doubts.keys() - PASSING), "unscored" in doubts
    latecomers, is_unlearnt = tuple(sorted(late)), "unlearnt" in doubts
    model = Handover(number, is_doubted, is_ruin, latecomers, is_unscored, is_unlearnt, doubts)
    return model._replace(number=lowest, stands_in=True) if lowest else model


def _doubts(
    history: History, number: int, last: Candidate, start_is_best: bool
) -> dict[Doubt, Collection[str]]:
    doubts: dict[Doubt, Collection[str]] = {}
    if not number:
        return doubts
    model = last if number == last.number else history.row(number)
    if (doubters := history.doubters(number)) or start_is_best:
        latest = history.row(history.latest_checkpoint)
        doubts["worse"] = sorted(doubters or latest.worse_for(history.row(0), 0))
    if history.has_unlearnt(number):
        doubts["ruined"] = sorted(x for x, is_worse in history.worse_at_taught.items() if is_worse)
    if history.unbalanced:
        doubts["forgotten"] = history.unbalanced[0]
    if model is last and history.lacks_scores(last):
        doubts["unscored"] = ()
    wanting = (
        x for x, own in history.standings(last.same_as or last.number).items() if own.wants_round
    )
    if mendable := sorted({*history.mendable(model.same_as or number)}.intersection(wanting)):
        doubts["unlearnt"] = mendable
    if reciting := recited(history.recital_counts, number):
        doubts["recites"] = [f"{name} ({in_figures(own)})" for name, own in reciting.items()]
    return doubts


def _preferring(best: Candidate, latest: Scores, last: Candidate) -> set[str]:
    """Names the offices that prefer the best. None gives up all its text on a chance rise."""
    return {
        name
        for name in Candidate(0, scores=latest).worse_for(best, CLEAR_NATS)
        if best.steps.get(name)
        or not last.steps.get(name)
        or latest[name].mean - best.scores[name].mean > CHANCE_NATS / sqrt(latest[name].tokens)
    }


def _is_their_price(history: History, last: Candidate, late: set[str], in_turns: bool) -> bool:
    """Tells whether the others' rise is no more than learning these offices' text may cost.

    It may cost more if they did most of the training since the best, or had turns of their own.
    """
    best = history.row(history.best_checkpoint)
    did_most = 2 * last.steps_since(best, late) > last.steps_since(best, last.steps)
    rise = max(history.rise, history.doubt)
    return rise <= (DIVERGED_NATS if did_most or in_turns else FINAL_NATS)
