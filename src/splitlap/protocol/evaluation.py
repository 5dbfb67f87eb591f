"""Held-out loss from the offices' sums, and the rules for the best checkpoint and for divergence.

Every office that is there scores the same text every time. A sample of the offices, or of their
text, cannot speak for the rest. Texts differ more than checkpoints do, so an office's score is only
ever compared with its own earlier one.

1. A checkpoint is compared with the best only by offices that scored both.
2. It becomes the best if most of the best's scorers are there, and most of them find it no worse.
3. It counts as worse only if both evaluations spoke for the job, and most of those who tell agree.
4. Offices come and go, and their text changes. If the scores on record cannot compare, those that
   speak for the job score the best again. A best that a few have replaced is kept, as the rival,
   until it has been beaten so. Otherwise the rival is the best of a few that cannot compare.
5. A model forgets offices while others train. So a rise ends a job early only if those who see it
   have kept up with the rest since the best.
6. Too few to end a job can still have the best handed over, unless that gives up others' work.
7. Whatever becomes of the best, one that most chose or an ending handed over is held until most
   find a later one no worse. Losing scores frees none, and lowers no bar. Beyond three, one's own
   scorers can free it for any other that is held, unless it is the oldest, the latest or the best.
8. A starting model may have learnt an office's held-out text, and no score tells its forgetting
   from damage until the loss passes the base model's. Such a rise ends no job early. But a model
   that most find worse than the starting one is in doubt, and waits for the operator's approval.
"""

from collections.abc import Callable, Collection, Iterable
from math import sqrt
from statistics import median_high, median_low
from typing import NamedTuple, TypeVar

from msgspec import Struct
from msgspec.structs import replace

from splitlap.protocol.status import LossPoint

DIVERGED_NATS = 0.5
FINAL_NATS = 0.15  # the same at the end, when all offices score and no later step can mend it
CLEAR_NATS = 0.03  # the least by which an earlier checkpoint is clearly better than the last
CHANCE_NATS = 2  # over the root of the tokens scored: what neighbouring checkpoints differ by
ABSURD_NATS = 1000  # no loss, but an office's word that its numbers overflowed
FEWEST_AGREEING = 3  # offices, unless fewer are most of the job's
MANY_OFFICES, SHIFTS = 16, 3  # so many speak for the job, if they are one shift of it
KEEPING_UP = 0.5  # of the pace at which all offices get through their work
NEARLY_ALL = 0.8  # of the steps since the best
LEAST_LOSS = 1e-9  # to divide by
MOST_POINTS = 500
MOST_HELD = 3


class Sums(Struct, frozen=True, array_like=True):
    loss: float
    tokens: int
    base: float | None = None  # the mean with no adapter, if the starting one may know this text
    has_record: bool = False  # by which the office knows that it did not teach this text itself

    @property
    def mean(self) -> float:
        return self.loss / self.tokens


Scores = dict[str, Sums]
T = TypeVar("T")


class Candidate(Struct, frozen=True):
    """The checkpoint that was scored."""

    number: int
    tokens: int = 0
    seconds: float = 0
    saved: int = 0
    steps: dict[str, int] = {}
    scores: Scores = {}
    added: int = 0  # micro-batches from rereads that it has learnt, each counted once
    left: dict[str, int] = {}  # the micro-batches that the job still expects of each office
    same_as: int = 0  # an earlier checkpoint with these weights

    def speaks_for(self, voters: int) -> bool:
        return len(self.scores) >= min(voters // 2 + 1, max(MANY_OFFICES, voters / SHIFTS))

    def joined_by(self, again: "Candidate") -> "Candidate":
        return replace(self, scores=self.scores | again.scores)

    def without(self, clients: set[str]) -> "Candidate":
        return replace(self, scores=_but(self.scores, clients))

    def beats(self, before: "Candidate", voters: int) -> bool:
        """Most of the job finds this later one no worse."""
        compared = self.compared_with(before)
        content = compared.without(self.worse_for(before, 0))
        is_most = content.speaks_for(voters) and 2 * len(content.scores) > len(compared.scores)
        return before.number < self.number and is_most

    def gives_way_to(self, other: "Candidate") -> bool:
        """That one has the same weights, or this one's scorers find it no worse."""
        rises = _rises(self.scores, other.scores)
        is_no_worse = len(rises) >= _most_of(len(self.scores)) and median_high(rises) <= 0
        is_same = (self.same_as or self.number) == (other.same_as or other.number)
        return self.number != other.number and (is_same or is_no_worse)

    def compared_with(self, before: "Candidate") -> "Candidate":
        return self.without(self.scores.keys() - before.scores.keys())

    def worse_for(self, before: "Candidate", nats: float) -> set[str]:
        both = before.scores.keys() & self.scores.keys()
        return {x for x in both if self.scores[x].mean - before.scores[x].mean > nats}

    def steps_since(self, before: "Candidate", offices: Collection[str]) -> int:
        return sum(max(0, self.steps.get(x, 0) - before.steps.get(x, 0)) for x in offices)

    def has_kept_up(self, before: "Candidate", offices: Collection[str]) -> bool:
        own, total = self.steps_since(before, offices), self.steps_since(before, self.steps)
        own_work = own + sum(self.left.get(x, 0) for x in offices)
        return own * (total + sum(self.left.values())) >= KEEPING_UP * total * own_work


class Rise(NamedTuple):
    nats: float  # at least this much, at most of the offices that can tell
    chance: float  # what the scores could show though the model is no worse
    is_early: bool  # they have yet to catch up


class Gathered(Struct, frozen=True):
    """An evaluation so far. It can take longer than a generation lasts."""

    checkpoint: int = -1
    scores: Scores = {}


class History(Struct, frozen=True):
    batches: int | None = None  # in each office's score
    first: Scores = {}
    latest: Scores = {}
    best: Scores = {}
    texts: dict[str, str] = {}  # the digest of what each office scored
    non_scorers: tuple[str, ...] = ()  # they hold nothing out
    latest_is_open: bool = False  # it was scored on the way, or by few, so an ending asks again
    judged: int = -1  # the last checkpoint that enough offices could compare with the best
    rise: float = 0
    chance: float = 0
    is_early: bool = False  # those who saw that rise had yet to catch up
    doubt: float = 0  # the latest rise, if too few could
    heeds_doubt: bool = False
    ratios: dict[str, float] = {}  # each office's loss over the curve, when it last scored
    best_checkpoint: int = 0
    best_saved: int = 0  # its micro-batches and tokens
    best_tokens: int = 0
    best_steps: dict[str, int] = {}
    best_added: int = 0
    best_lacks: tuple[str, ...] = ()  # its scorers whose held-out text has changed since
    rival: Candidate | None = None
    held: tuple[Candidate, ...] = ()
    is_unchecked: bool = False  # too few could compare the latest with the best, or a held one
    latest_checkpoint: int = -1
    points: tuple[LossPoint, ...] = ()
    gathered: Gathered = Gathered()

    def with_best(self, best: Candidate) -> "History":
        lacks = self.best_lacks if best.number == self.best_checkpoint else ()
        return replace(
            self,
            best_lacks=tuple(each for each in lacks if each not in best.scores),
            best_checkpoint=best.number,
            best_saved=best.saved,
            best_tokens=best.tokens,
            best_steps=best.steps,
            best_added=best.added,
            best=best.scores,
        )

    @property
    def _best(self) -> Candidate:
        figures = self.best_tokens, 0, self.best_saved, self.best_steps
        return Candidate(self.best_checkpoint, *figures, self.best, self.best_added)

    @property
    def _earlier_best(self) -> Candidate | None:
        return self.rival if self.rival and 0 < self.rival.number < self.best_checkpoint else None

    @property
    def to_keep(self) -> set[int]:
        return {self.best_checkpoint, *(each.number for each in self._others)}

    @property
    def _others(self) -> tuple[Candidate, ...]:
        return (*self.held, self.rival) if self.rival else self.held

    def _with_others(self, change: Callable[[Candidate], Candidate]) -> "History":
        held = tuple(map(change, self.held))
        return replace(self, rival=self.rival and change(self.rival), held=held)

    def _holding(self, one: Candidate) -> "History":
        held = [*(each for each in self.held if each.number != one.number), one]
        stay = one.number, self.best_checkpoint, min(each.number for each in held)
        for each in [each for each in held if each.number not in stay]:
            if len(held) > MOST_HELD and any(map(each.gives_way_to, held)):
                held.remove(each)
        return replace(self, held=tuple(held)) if one.number else self

    def handing_over(self, number: int, last: Candidate) -> "History":
        """`number` is the best or the last. Without scoring, nothing could ever free it."""
        if not (number and self.points and self.batches):
            return self
        is_best = number == self.best_checkpoint
        return self._holding(self._best if is_best else self._with_latest(last))

    def _holding_best(self, voters: int) -> "History":
        """It may have had none to beat, or be from a release that held none."""
        lost = dict.fromkeys(self.best_lacks, Sums(0, 1))
        is_chosen = Candidate(0, scores=lost | self.best).speaks_for(voters)
        return self._holding(self._best) if is_chosen and not self.held else self

    def _judged_and_held(self, scored: Candidate, voters: int) -> "History":
        """Enforces rule 7: only here is a held checkpoint freed."""
        history, best = self._holding_best(voters), self._best
        if scored.number == best.number:
            scored = replace(scored, scores=best.scores | scored.scores)
        new = replace(scored, scores=_sane(scored.scores), left={})
        held = [x.joined_by(new) if x.number == new.number else x for x in history.held]
        is_chosen = any(scored.beats(each, voters) for each in (best, *held))
        history = history._with_best_of(held, scored, voters)._judged(scored, voters)
        history = replace(history, held=tuple(x for x in held if not scored.beats(x, voters)))
        history = history._holding(new) if is_chosen else history._holding_best(voters)
        earlier = (x for x in (history._best, *history.held) if 0 < x.number < new.number)
        return replace(history, is_unchecked=not all(_rise(x, scored, voters) for x in earlier))

    def _with_best_of(self, held: list[Candidate], scored: Candidate, voters: int) -> "History":
        """A held checkpoint is the best again if this one falls further short of it."""
        best = self._best
        most = _rise(scored if scored.number == best.number else best, scored, voters)
        if most is None:
            return self
        for each in held:
            rise = _rise(each, scored, voters) if each.number < scored.number else None
            if rise and each.number != self.best_checkpoint and rise.nats > max(0, most.nats):
                best, most = each, rise
        rival = None if self.rival and self.rival.number == best.number else self.rival
        return replace(self.with_best(best), rival=rival)

    def among(self, kept: Iterable[int], start: Candidate) -> "History":
        """The best may be lost. Then `start` takes its place, and is scored again."""
        kept = {0, *kept}
        rival = self.rival if self.rival and self.rival.number in kept else None
        history = replace(self, rival=rival, held=tuple(x for x in self.held if x.number in kept))
        if self.best_checkpoint in kept:
            return history
        return replace(history.with_best(start)._undoubted(), rise=0, latest_checkpoint=-1)

    def _undoubted(self) -> "History":
        return replace(self, doubt=0, heeds_doubt=False)

    def without(self, client: str) -> "History":
        """Its held-out text may have changed, so no later score can be set against these."""
        gone, had_scored = {client}, bool(self.best_checkpoint and client in self.best)
        return replace(
            self._with_others(lambda each: each.without(gone)),
            best_lacks=self.best_lacks + (client,) * had_scored,
            first=_but(self.first, gone),
            latest=_but(self.latest, gone),
            best=_but(self.best, gone),
            texts=_but(self.texts, gone),
            ratios=_but(self.ratios, gone),
            gathered=replace(self.gathered, scores=_but(self.gathered.scores, gone)),
        )

    def gathered_for(self, checkpoint: int) -> Scores:
        return self.gathered.scores if self.gathered.checkpoint == checkpoint else {}

    def with_gathered(self, checkpoint: int, scores: Scores) -> "History":
        return replace(self, gathered=Gathered(checkpoint, self.gathered_for(checkpoint) | scores))

    def with_batches(self, batches: int) -> "History":
        """With another number, the offices score the weights before training again."""
        first = self.first if self.batches in (None, batches) else {}
        return replace(self, batches=batches, first=first)

    def with_first(self, scores: Scores) -> "History":
        return replace(self, first=self.first | _sane(scores))

    def lacking(self, scored: Candidate, voters: int) -> dict[int, set[str]]:
        """By kept checkpoint, the offices that must score it before this one can be judged."""
        scored = self._with_latest(scored)
        history = self._on_same_text(scored.scores)._against_base()
        is_unproven = self.judged < self.best_checkpoint  # it may not even beat the base
        base, lacking = Candidate(0, scores=history.first) if is_unproven else None, {}
        for kept in filter(None, [base, history._best, history._earlier_best]):
            is_scorable = kept.number < scored.number and (kept.number or self.began_untrained)
            if is_scorable and _rise(kept, scored, voters) is None:
                lacking[kept.number] = scored.scores.keys() - kept.scores.keys()
        if scored.speaks_for(voters):
            for kept in (history._best, *history.held):
                is_compared = scored.compared_with(kept).speaks_for(voters)
                if 0 < kept.number < scored.number and not is_compared:
                    lacking[kept.number] = scored.scores.keys() - kept.scores.keys()
            return lacking
        # Groups that never meet must not make one group's best look like the whole job's.
        best, offices = history._best, lacking.get(history.best_checkpoint, set())
        is_unknown = best.speaks_for(voters) and 2 * len(offices) > len(scored.scores)
        return {best.number: offices if is_unknown else offices & set(history.best_lacks)}

    def off_curve(self, scored: Candidate) -> set[str]:
        """The offices whose scores would make no point, unless they score the base too."""
        scores = _sane(scored.scores)
        weights = scored.number, scored.same_as or scored.number
        if not self.began_untrained or any(each.checkpoint in weights for each in self.points):
            return set()
        return set(scores) if self._on_same_text(scores)._on_curve(scores) is None else set()

    def with_kept(self, number: int, scores: Scores) -> "History":
        """More scores of the base, or of a checkpoint that is kept."""
        scores = self._with_bases(scores) if number else scores
        history, more = self._on_same_text(scores), Candidate(number, scores=_sane(scores))
        if (level := self.loss_of(number)) is not None:
            history = replace(history, ratios=_ratios(more.scores, level) | history.ratios)
        if not number:
            return history.with_first(scores)
        history = history._with_others(lambda x: x.joined_by(more) if x.number == number else x)
        is_best = number == history.best_checkpoint
        return history.with_best(history._best.joined_by(more)) if is_best else history

    def _with_latest(self, scored: Candidate) -> Candidate:
        earlier = self.latest if scored.number == self.latest_checkpoint else {}
        return replace(scored, scores=earlier | self._with_bases(scored.scores))

    def _with_bases(self, scores: Scores) -> Scores:
        """Marks the scores that do not beat the starting model's, from which forgetting goes on."""
        return scores | {
            name: replace(first, loss=sums.loss)
            for name, sums in scores.items()
            if (first := self.first.get(name))
            and first.tokens == sums.tokens
            and first.loss <= sums.loss
        }

    def with_base(self, scores: Scores) -> "History":
        """For a job whose weights before training nobody had scored."""
        if not (scores := _sane(scores)):
            return self
        loss = _pooled(scores)
        if both := (self.first.keys() & scores.keys()) - _differing(self.first, scores):
            loss = self.points[0].loss * _ratio(_pooled(scores, both), _pooled(self.first, both))
        return replace(self, first=scores, points=(LossPoint(0, 0, 0, loss), *self.points))

    def with_scores(self, scored: Candidate, voters: int, is_open: bool = False) -> "History":
        """`voters` is the number of the job's offices that might have scored."""
        scored = self._with_latest(scored)
        history = replace(
            self,
            latest={},
            latest_checkpoint=scored.number,
            latest_is_open=is_open,
            is_unchecked=False,
            gathered=Gathered(),
        )
        if not scored.scores:
            return history
        history = history._undoubted()._on_same_text(scored.scores)
        if scored.number == self.best_checkpoint and not self.best:  # it may not beat the base
            history = replace(history, best=_sane(scored.scores))
        history = history._against_base()._judged_and_held(scored, voters)
        scores = _reported(scored.scores)
        points, loss = self.points, history._on_curve(scores)
        if loss is not None:
            earlier = (each for each in points if each.checkpoint != scored.number)
            point = LossPoint(scored.number, scored.tokens, scored.seconds, loss)
            points = _thinned([*earlier, point], history.best_checkpoint)
        else:  # all are new, and to take the curve as level would hide a ruin
            same = {scored.number, scored.same_as or scored.number}
            loss = next((each.loss for each in points if each.checkpoint in same), None)
        placed = {} if loss is None else _ratios(_sane(scores), loss)
        return replace(
            history,
            first=history.first if self.points else _sane(scores),
            latest=scores,
            latest_is_open=is_open or history.is_unchecked,
            points=points,
            ratios=history.ratios | placed,
        )

    def back_at_best(self) -> "History":
        """For a job that goes on from there, and scores it again."""
        points = tuple(each for each in self.points if each.checkpoint <= self.best_checkpoint)
        rival = self.rival if self.rival and self.rival.number < self.best_checkpoint else None
        history = replace(self, latest={}, latest_checkpoint=-1, rise=0, rival=rival)
        ratios = _ratios(self.best, points[-1].loss) if points else {}
        return replace(history._undoubted(), points=points, ratios=ratios)

    def _on_same_text(self, scores: Scores) -> "History":
        """Another number of tokens is other text, as after a change of `held_out_batches`."""
        rival = self.rival
        gone = _differing((rival.scores if rival else {}) | self.best, scores)
        lost = sorted(gone & self.best.keys()) if self.best_checkpoint else []
        return replace(
            self._with_others(lambda each: each.without(_differing(each.scores, scores))),
            best_lacks=(*self.best_lacks, *lost),
            first=_but(self.first, _differing(self.first, scores)),
            best=_but(self.best, gone),
            ratios=_but(self.ratios, gone),
        )

    def _against_base(self) -> "History":
        """Offices may have scored the base only after a checkpoint became the best unopposed."""
        if not self.began_untrained:
            return self
        base = Candidate(0, scores=_but(self.first, _differing(self.first, self.best)))
        if not self.best_checkpoint:
            return replace(self, best=base.scores | self.best)
        rise = _rise(base, self._best, len(self.best))  # its own scorers made it the best
        return self.with_best(base) if rise and rise.nats > rise.chance else self

    def _judged(self, scored: Candidate, voters: int) -> "History":
        best, rival = self._best, self.rival
        new = replace(scored, scores=_sane(scored.scores), left={})
        if scored.number == best.number:
            best, earlier = best.joined_by(new), self._earlier_best
            joined = replace(scored, scores=best.scores | scored.scores)
            if earlier and _rise(earlier, joined, voters):  # now enough can check the few's choice
                return replace(self.with_best(earlier), rival=None)._judged(joined, voters)
            return replace(self.with_best(best), rise=0)
        if not (best.number or best.scores):
            return replace(self.with_best(new), rise=0)

        history, rise = self, _rise(best, scored, voters)
        over_rival = _rise(rival, scored, voters) if rival and rival.number < new.number else None
        if rival and over_rival and (rise is None or over_rival > rise):
            # Uncompared, only a few's choice gives way, and only to one that beats this one.
            is_ruin = over_rival.nats > max(DIVERGED_NATS, 2 * over_rival.chance)
            is_held = any(each.number == best.number for each in self.held)
            goes_back = is_ruin or (rival.number < best.number and over_rival.nats > 0)
            if rise or not best.number or (goes_back and not is_held):
                history, best, rival = self.with_best(rival), rival, best
                rise, over_rival = over_rival, rise
            elif is_ruin:
                rise = over_rival
        if rise is None and self.began_untrained:
            # Offices that came after the best can still compare with no training at all.
            base = _rise(Candidate(0, scores=self.first), scored, voters)
            if base and base.nats <= 0 and not best.number:
                return replace(history.with_best(new), rival=best, judged=new.number, rise=0)
            rise = base if base and base.nats > 0 else None

        is_unbeaten = rival is not None and 0 < rival.number < best.number
        rises = _rises(best.scores, scored.scores)
        can_tell = len(rises) >= _most_of(min(len(best.scores) + len(history.best_lacks), voters))
        is_no_worse = can_tell and median_high(rises) <= 0
        if is_no_worse and (rise is None or rise.nats <= 0):
            if not new.speaks_for(voters):
                rival = best if best.speaks_for(voters) else rival
                return replace(history.with_best(new), rival=rival, rise=0)
            if rival and (over_rival or not (rival.speaks_for(voters) or is_unbeaten)):
                rival = None
            return replace(history.with_best(new), rival=rival, judged=new.number, rise=0)
        if rise is not None:
            history = replace(history, rival=rival, judged=new.number)
            return replace(history, rise=rise.nats, chance=rise.chance, is_early=rise.is_early)
        beats_rival = over_rival is not None and over_rival.nats <= 0
        if rival and rival.number == new.number:
            rival = rival.joined_by(new)
        elif not rival or beats_rival or (len(new.scores) > len(rival.scores) and not is_unbeaten):
            rival = new
        doubt = median_low(rises or [0])
        heeds = (
            doubt > FINAL_NATS
            and doubt > _chance(best, scored)
            and _may_go_back(best, scored, voters)
        )
        return replace(history, rival=rival, doubt=doubt, heeds_doubt=heeds)

    def _on_curve(self, scores: Scores) -> float | None:
        """Exact while the same offices score. Any that are away are taken to gain in proportion."""
        if not self.points:
            return _pooled(scores)
        known, both = scores.keys() & self.ratios.keys(), scores.keys() & self.first.keys()
        if both and (not known or scores.keys() == self.first.keys()):
            return self.points[0].loss * _ratio(_pooled(scores, both), _pooled(self.first, both))
        if not known:
            return None
        ratios = {x: Sums(self.ratios[x] * scores[x].tokens, scores[x].tokens) for x in known}
        return _ratio(_pooled(scores, known), _pooled(ratios))

    @property
    def diverged(self) -> bool:
        return self._is_far_worse and not (self.is_early or self._may_be_forgetting)

    @property
    def forgetters(self) -> set[str]:
        """The offices whose latest rise may be forgetting, with no clear gain before it."""
        return {
            name
            for name, first in self.first.items()
            if name in self.latest
            and first.mean < self.latest[name].mean <= (first.base or 0)
            and first.mean - self.best.get(name, first).mean < CLEAR_NATS
        }

    @property
    def _may_be_forgetting(self) -> bool:
        others = _rises(self.best, _but(self.latest, forgetters := self.forgetters))
        return bool(forgetters) and median_high(others or [0]) <= DIVERGED_NATS

    def doubters(self, checkpoint: int) -> set[str]:
        """Names the offices that find it worse than the starting model, if most do.

        `checkpoint` is the best or the last. An office that missed the last gives its best's score.
        An earlier one has no allowance, since the job could as well go back to its start.
        """
        scores = self.best if checkpoint == self.best_checkpoint else self.best | self.latest
        start = Candidate(0, scores=_but(self.first, _differing(self.first, scores)))
        scored = Candidate(checkpoint, scores=scores).compared_with(start)
        if not (checkpoint and any(start.scores[name].base for name in scored.scores)):
            return set()
        goes_back = checkpoint == self.best_checkpoint != self.latest_checkpoint
        worse = scored.worse_for(start, 0 if goes_back else max(FINAL_NATS, _chance(start, scored)))
        return worse if 2 * len(worse) > len(scored.scores) else set()

    @property
    def may_have_diverged(self) -> bool:
        return self._is_far_worse and self.is_early

    @property
    def _is_far_worse(self) -> bool:
        return self.rise > max(DIVERGED_NATS, 2 * self.chance)

    def ends_badly(self, checkpoint: int) -> bool:
        """A falling rate can hide most of a blow-up, and still leave a model far from the best."""
        is_worse = self.judged >= checkpoint and self.rise > max(FINAL_NATS, self.chance)
        return is_worse or self.has_no_model(checkpoint)

    def has_no_model(self, checkpoint: int) -> bool:
        """Too few scored it to judge it, but they find it ruined, and none has beaten the base."""
        return self.better_than(checkpoint) == 0 and self.doubt > DIVERGED_NATS and self.heeds_doubt

    def better_than(self, checkpoint: int) -> int | None:
        """The best, if it is clearly better than the weights that this checkpoint first had.

        0 is the model that the job started from, which scores better than any that is in doubt.
        """
        if self.judged >= checkpoint:
            is_worse = self.rise > max(CLEAR_NATS, self.chance)
        elif self.batches == 0:
            is_worse = False  # scoring is off, so nothing could ever have cleared an old rise
        else:  # later steps mend a little
            is_worse = self.heeds_doubt or self.rise > max(FINAL_NATS, self.chance)
        if is_worse:
            return self.best_checkpoint
        return 0 if self.doubters(checkpoint) else None

    def loss_of(self, checkpoint: int) -> float | None:
        return next((each.loss for each in self.points if each.checkpoint == checkpoint), None)

    @property
    def began_untrained(self) -> bool:
        return bool(self.points) and not self.points[0].checkpoint

    @property
    def befores(self) -> dict[str, float]:
        """Each office's loss before training."""
        return {name: sums.mean for name, sums in self.first.items() if self.began_untrained}

    def afters(self, checkpoint: int) -> dict[str, float]:
        """Each office's loss, if it has scored that very checkpoint: an older loss misleads."""
        return {name: sums.mean for name, sums in self._scores_of(checkpoint).items() if checkpoint}

    def before_and_after(self, checkpoint: int) -> tuple[float | None, float | None]:
        if not self.points:
            return None, None
        scores = self._scores_of(checkpoint)
        if both := self.first.keys() & scores.keys():
            return _pooled(self.first, both), _pooled(scores, both)
        return self.points[0].loss, self.loss_of(checkpoint)

    def _scores_of(self, checkpoint: int) -> Scores:
        if checkpoint == self.latest_checkpoint:
            return self.latest
        return self.best if checkpoint == self.best_checkpoint else {}


def _pooled(scores: Scores, names: Iterable[str] | None = None) -> float:
    sums = [scores[name] for name in sorted(scores if names is None else names)]
    return sum(each.loss for each in sums) / sum(each.tokens for each in sums)


def _ratio(loss: float, to: float) -> float:
    return max(loss, LEAST_LOSS) / max(to, LEAST_LOSS)


def _ratios(scores: Scores, level: float) -> dict[str, float]:
    return {name: _ratio(sums.mean, level) for name, sums in scores.items()}


def _sane(scores: Scores) -> Scores:
    return {name: sums for name, sums in scores.items() if sums.mean < ABSURD_NATS}


def _reported(scores: Scores) -> Scores:
    """An overflow says something of the model only if most offices have one."""
    sane = _sane(scores)
    return sane if 2 * len(sane) >= len(scores) else scores


def _differing(before: Scores, after: Scores) -> set[str]:
    both = before.keys() & _sane(after).keys()
    return {name for name in both if before[name].tokens != after[name].tokens}


def _but(table: dict[str, T], names: set[str]) -> dict[str, T]:
    return {name: each for name, each in table.items() if name not in names}


def _thinned(points: list[LossPoint], best: int) -> tuple[LossPoint, ...]:
    """Without the point that leaves the smallest gap, so that they stay evenly spread."""
    if len(points) > MOST_POINTS:
        inner = [at for at in range(1, len(points) - 1) if points[at].checkpoint != best]
        del points[min(inner, key=lambda at: points[at + 1].seconds - points[at - 1].seconds)]
    return tuple(points)


def _most_of(offices: int) -> int:
    return min(offices // 2 + 1, FEWEST_AGREEING)


def _rises(before: Scores, after: Scores) -> list[float]:
    """Compares each office's scores, but for a rise that may be the starting model's forgetting.

    That cannot go beyond the base model's loss. Up to there, it counts only as far as offices
    with a record of what they taught see it too.
    """
    rises = {name: after[name].mean - before[name].mean for name in before.keys() & after.keys()}
    bases = {x: base for x in rises if (base := before[x].base) and not before[x].has_record}
    seen = max(0, median_low([rises[name] for name in rises.keys() - bases.keys()] or [0]))
    unsure = {name for name, base in bases.items() if after[name].mean <= base}
    return [min(rise, seen) if name in unsure else rise for name, rise in rises.items()]


def _rise(before: Candidate, after: Candidate, voters: int) -> Rise | None:
    """None if too few offices can tell."""
    rises = sorted(_rises(before.scores, after.scores), reverse=True)
    agreeing = max(len(rises) // 2 + 1, _most_of(voters))
    if len(rises) < agreeing or not (before.speaks_for(voters) and after.speaks_for(voters)):
        return None
    has_kept_up = after.has_kept_up(before, after.worse_for(before, DIVERGED_NATS))
    return Rise(rises[agreeing - 1], _chance(before, after), not has_kept_up)


def _chance(before: Candidate, after: Candidate) -> float:
    tokens = sum(each.tokens for name, each in after.scores.items() if name in before.scores)
    # The scores show what added text costs the rest, and may show nothing of its own gain.
    return max(CHANCE_NATS / sqrt(tokens), FINAL_NATS if after.added > before.added else 0)


def _may_go_back(best: Candidate, after: Candidate, voters: int) -> bool:
    """On the word of a few. Their own best may only be from before the others' turn."""
    few = after.worse_for(best, FINAL_NATS)
    if best.speaks_for(voters):
        return after.has_kept_up(best, few)
    return after.steps_since(best, few) >= NEARLY_ALL * after.steps_since(best, after.steps)
