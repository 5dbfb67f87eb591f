"""A job's held-out scores so far: the curve of its loss, and whether it has diverged.

A starting model may have learnt an office's held-out text, and no score tells its forgetting from
damage until the loss passes the base model's. Such a rise ends no job early. But a model that most
offices find worse than the starting one is in doubt, and waits for the operator's approval.
"""

from collections.abc import Callable, Iterable, Mapping
from math import sqrt
from statistics import median_high

from msgspec import Struct, field
from msgspec.structs import replace

from splitlap.protocol import recital
from splitlap.protocol.check_book import CheckBook
from splitlap.protocol.marks import worse_at_taught, worse_at_tests
from splitlap.protocol.rounds import RoundBook
from splitlap.protocol.scores import (
    CHANCE_NATS,
    DIVERGED_NATS,
    but,
    chance_between,
    differing,
    rises_between,
    sane,
)
from splitlap.protocol.scores import CLEAR_NATS as CLEAR_NATS
from splitlap.protocol.scores import FINAL_NATS as FINAL_NATS
from splitlap.protocol.scores import Candidate as Candidate
from splitlap.protocol.scores import Scores as Scores
from splitlap.protocol.scores import Sums as Sums
from splitlap.protocol.status import LossPoint
from splitlap.protocol.turns import LITTLE

LEAST_LOSS = 1e-9  # to divide by
MOST_POINTS = 500


class Subject(Struct, frozen=True):
    """What a later generation needs, to finish the scoring of a checkpoint on the job's way."""

    candidate: Candidate
    block: tuple[int, int]
    passes: dict[str, int]  # of those who count answers, unless none


class Gathered(Struct, frozen=True, omit_defaults=True):
    """An evaluation so far. It can take longer than a generation lasts."""

    checkpoint: int = -1
    scores: Scores = {}
    subject: Subject | None = None  # an ending's has none, and asks more: see `StartEvaluation`


class History(CheckBook, frozen=True):
    """The table has a row for each pinned checkpoint, the curve's first, and the latest."""

    texts: dict[str, str] = field(default_factory=dict)  # the digest of what each office scored
    splits: dict[str, str] = field(default_factory=dict)  # for exports: see `Texts.split`
    latest_checkpoint: int = -1
    latest_is_open: bool = False  # it was scored on the way, or by few, so an ending asks again
    points: tuple[LossPoint, ...] = ()
    ratios: dict[str, float] = field(default_factory=dict)  # each one's last loss over the curve
    lows: Scores = field(default_factory=dict)  # each one's best score, plus its own rises
    gathered: Gathered = Gathered()
    due_seconds: float = 0  # when the next scoring is, by the job's clock
    listed: int = 0  # the teachers who were scoring it when the job stopped, if any
    rose_at: Candidate | None = None  # the steps at which a rise began, if it may yet pass
    rose_for: tuple[str, ...] = ()  # the offices that have been there for a score since
    doubted_by: tuple[str, ...] = ()  # the `doubters` at the last ending, until they compare again
    unbalanced: tuple[tuple[str, ...], ...] = ()  # see `turns.in_doubt`
    forgotten_at: dict[str, int] = field(default_factory=dict)  # own steps, by a last score
    exiting: tuple[str, ...] = ()  # their clients exit when the job ends
    ended_at: dict[str, int] = field(default_factory=dict)  # each one's steps, when it last did
    worse_at_taught: dict[str, bool] = field(default_factory=dict)  # since any held-out score
    waited_seconds: float = 0  # in the last scoring, for offices that have left
    checked_at: int = 0  # the last checkpoint that any of them compared with the job's start
    rounds: RoundBook = RoundBook()
    # Each office's steps when it last scored, if nobody had trained without its anchors since them.
    scored_at: dict[str, int] = field(default_factory=dict)
    recitals: recital.Findings = field(default_factory=dict)  # which outlive their `marks`

    @property
    def recital_counts(self) -> recital.Findings:
        return recital.joined(self.recitals, recital.counts_in(self.marks))

    @property
    def first(self) -> Scores:
        return self.row(self.points[0].checkpoint if self.points else 0).scores

    @property
    def latest(self) -> Scores:
        return self.row(self.latest_checkpoint).scores

    @property
    def best(self) -> Scores:
        return self._best.scores

    @property
    def best_steps(self) -> dict[str, int]:
        return self._best.steps

    def with_best(self, best: Candidate) -> "History":
        return replace(self.with_row(self._joined(best)), best_checkpoint=best.number)

    def handing_over(self, number: int, last: Candidate) -> "History":
        """Holds the model, unless scoring is off and nothing could ever free it."""
        if not (number and self.points and self.batches):
            return self
        is_kept = number in (self.best_checkpoint, self.lowest)
        history = self if is_kept else self.with_row(self._joined(last))
        history = history._holding(number if is_kept else last.number)._pruned()
        doubters = self.doubters(number)
        if (
            not (doubters or self.has_only_forgotten(last.number))
            and self.better_than(last.same_as or last.number) == 0 == self.best_checkpoint
        ):
            doubters = Candidate(0, scores=self.latest).worse_for(self.row(0), CLEAR_NATS)
        return replace(history, doubted_by=tuple(sorted(doubters)))

    def among(self, kept: Iterable[int], start: Candidate) -> "History":
        """Forgets the rest. If the best is lost, `start` takes its place and is scored again."""
        kept = {0, *kept}
        rival = self.rival if self.rival in kept else None
        history = replace(self, rival=rival, held=tuple(x for x in self.held if x in kept))
        history = replace(history, lowest=self.lowest if self.lowest in kept else 0)
        if self.gathered.subject and self.gathered.checkpoint not in kept:
            history = replace(history, gathered=Gathered())
        if self.best_checkpoint not in kept:
            history = replace(history.with_best(start)._undoubted(), rise=0, latest_checkpoint=-1)
        return history._pruned()

    def with_found(self, found: Candidate) -> "History":
        """Holds a checkpoint that was lost, and has the newest scored again to compare the two."""
        return replace(self.with_row(found), held=(found.number, *self.held), latest_checkpoint=-1)

    def _pruned(self) -> "History":
        used = {0, *self.to_keep, self.latest_checkpoint, *(x.checkpoint for x in self.points[:1])}
        return replace(self, table={n: row for n, row in self.table.items() if n in used})

    def without(self, client: str) -> "History":
        """Drops an office's scores, since its held-out text may have changed."""
        gone = {client}
        return replace(
            self._outdated(lambda _: gone),
            texts=but(self.texts, gone),
            ratios=but(self.ratios, gone),
            lows=but(self.lows, gone),
            scored_at=but(self.scored_at, gone),
            gathered=replace(self.gathered, scores=but(self.gathered.scores, gone)),
            recitals=recital.joined(
                self.recitals, recital.of_earlier_text(self.recital_counts, client)
            ),
        )

    def _on_same_text(self, scores: Scores) -> "History":
        """Drops scores of another number of tokens, as after a change of `held_out_batches`."""
        gone = set().union(*(differing(row.scores, scores) for row in self.table.values()))
        history = self._outdated(lambda row: differing(row.scores, scores))
        other = differing(self.lows, scores)
        lows, scored_at = but(self.lows, other), but(self.scored_at, other)
        return replace(history, ratios=but(self.ratios, gone), lows=lows, scored_at=scored_at)

    def _outdated(self, offices: Callable[[Candidate], set[str]]) -> "History":
        return replace(self, table={n: x.outdated_for(offices(x)) for n, x in self.table.items()})

    def gathered_for(self, checkpoint: int) -> Scores:
        return self.gathered.scores if self.gathered.checkpoint == checkpoint else {}

    def with_gathered(self, checkpoint: int, scores: Scores) -> "History":
        so_far = self.gathered if self.gathered.checkpoint == checkpoint else Gathered(checkpoint)
        return replace(self, gathered=replace(so_far, scores=so_far.scores | scores))

    def with_subject(self, subject: Subject) -> "History":
        number = subject.candidate.number
        return replace(self, gathered=Gathered(number, self.gathered_for(number), subject))

    def without_subject(self) -> "History":
        """Gives up a scoring on the way. No ending may take its scores, which lack recital."""
        return replace(self, gathered=Gathered()) if self.gathered.subject else self

    def with_batches(self, batches: int) -> "History":
        """Sets the number of held-out micro-batches.

        With another number, the offices score the weights before training again.
        """
        history = self if self.batches in (None, batches) else self.with_row(Candidate(0))
        return replace(history, batches=batches)

    def with_first(self, scores: Scores) -> "History":
        return self.with_row(self.row(0).joined_by(sane(scores)))

    def lacking(self, scored: Candidate, voters: int) -> dict[int, set[str]]:
        """Lists who must score each kept checkpoint before this one can be judged."""
        history = self._on_same_text(scored.scores)
        return history.owed(history._joined(scored), voters, self.began_untrained)

    def off_curve(self, scored: Candidate) -> set[str]:
        """Lists the offices whose scores would make no point, unless they score the base too."""
        scores = sane(scored.scores)
        weights = scored.number, scored.same_as or scored.number
        if not self.began_untrained or any(each.checkpoint in weights for each in self.points):
            return set()
        return set(scores) if self._on_same_text(scores)._on_curve(scores) is None else set()

    def with_kept(self, number: int, scores: Scores) -> "History":
        """Adds scores of the base, or of a checkpoint that is kept."""
        history, more = self._on_same_text(scores), self._with_bases(sane(scores))
        if (level := self.loss_of(number)) is not None:
            history = replace(history, ratios=_ratios(more, level) | history.ratios)
        return history.with_row(history.row(number).joined_by(more))

    def _joined(self, scored: Candidate) -> Candidate:
        """Gives it the scores that the table already has of its checkpoint."""
        row = self.row(scored.number).joined_by(self._with_bases(scored.scores))
        return replace(scored, scores=row.scores, lacks=row.lacks)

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
        """Adds scores of the weights before training, which nobody had scored."""
        if not (scores := sane(scores)):
            return self
        loss = _pooled(scores)
        if both := (self.first.keys() & scores.keys()) - differing(self.first, scores):
            loss = self._from_first(scores, both)
        return replace(self.with_first(scores), points=(LossPoint(0, 0, 0, loss), *self.points))

    def with_scores(self, scored: Candidate, voters: int, is_open: bool = False) -> "History":
        """Ends an evaluation. `voters` counts the job's offices that might have scored."""
        history = replace(
            self._on_same_text(scored.scores),
            latest_checkpoint=scored.number,
            latest_is_open=is_open,
            is_unchecked=False,
            worse_at_taught={},
            gathered=Gathered(),
        )
        if not (scored := history._joined(scored)).scores:
            words = worse_at_taught(self.marks, scored.number)
            history = replace(history, checked_at=scored.number if words else self.checked_at)
            is_worse = 2 * sum(words.values()) > len(words)  # which no earlier weights can outvote
            standing = {x: was for x, was in self.worse_at_taught.items() if was or not is_worse}
            return replace(history, worse_at_taught=standing | words)._pruned()
        row, scores = replace(scored, scores=sane(scored.scores), left={}), _reported(scored.scores)
        points, loss = self.points, history._on_curve(scores)
        lows = history.lows
        lower = {x: new for x, new in row.scores.items() if new.loss <= lows.get(x, new).loss}
        history = replace(history, lows=lows | lower).with_row(row)
        history = history.ranked(history._excusing_gains(scored), voters)
        if loss is not None:
            earlier = (each for each in points if each.checkpoint != scored.number)
            point = LossPoint(scored.number, scored.tokens, scored.seconds, loss)
            points = _thinned([*earlier, point], history.best_checkpoint)
        else:  # all are new, and to take the curve as level would hide a ruin
            same = {scored.number, scored.same_as or scored.number}
            loss = next((each.loss for each in points if each.checkpoint in same), None)
        placed = {} if loss is None else _ratios(sane(scores), loss)
        if row.number not in {*history.to_keep, points[0].checkpoint}:  # it may show an overflow
            history = history.with_row(replace(row, scores=scores))
        is_open, ratios = is_open or history.is_unchecked, history.ratios | placed
        history = replace(history, latest_is_open=is_open, points=points, ratios=ratios)._pruned()
        still = history.doubters(scored.number).intersection(self.doubted_by)
        return replace(history, doubted_by=tuple(sorted(still)))

    def with_own_rises(self, before: Candidate, offices: Iterable[str]) -> "History":
        """Excuses what these offices have lost since `before`, which was to nobody's turn."""
        scores, lows = sane(self.latest), dict(self.lows)
        for name in (scores.keys() & before.scores.keys() & lows.keys()).intersection(offices):
            rise = max(0, scores[name].loss - before.scores[name].loss)
            lows[name] = replace(lows[name], loss=min(scores[name].loss, lows[name].loss + rise))
        return replace(self, lows=lows)

    def back_at_best(self) -> "History":
        """Takes the history back to the best checkpoint, which is then scored again."""
        points = tuple(each for each in self.points if each.checkpoint <= self.best_checkpoint)
        rival = self.rival if (self.rival or 0) < self.best_checkpoint else None
        history = replace(self, latest_checkpoint=-1, rise=0, rival=rival, rose_at=None, lowest=0)
        history = history.without_subject()
        ratios = _ratios(self.best, points[-1].loss) if points else {}
        checks = {
            name: tuple(each for each in own if each.checkpoint <= self.best_checkpoint)
            for name, own in self.checks.items()
        }
        return replace(history._undoubted(), points=points, ratios=ratios, checks=checks)._pruned()

    def _from_first(self, scores: Scores, both: set[str]) -> float:
        """Scales the curve's first point by how these offices' loss has changed since."""
        return self.points[0].loss * _ratio(_pooled(scores, both), _pooled(self.first, both))

    def _on_curve(self, scores: Scores) -> float | None:
        """Turns scores into a point of the loss curve.

        Exact while the same offices score. Any that are away are taken to gain in proportion.
        """
        if not self.points:
            return _pooled(scores)
        known, both = scores.keys() & self.ratios.keys(), scores.keys() & self.first.keys()
        if both and (not known or scores.keys() == self.first.keys()):
            return self._from_first(scores, both)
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
        others = rises_between(self.best, but(self.latest, forgetters := self.forgetters))
        return bool(forgetters) and median_high(others or [0]) <= DIVERGED_NATS

    def doubters(self, checkpoint: int) -> set[str]:
        """Names the offices that find it worse than the job's start, if most do.

        `checkpoint` is the best or the last. An office that missed the last gives its best's score.
        An earlier one has no allowance if the job could as well go back to a starting export.
        An office's test folder, which no job teaches, decides where there is one.
        A doubt that an ending has named stands when the scores behind it are dropped.
        """
        scores = self.best if checkpoint == self.best_checkpoint else self.best | self.latest
        start = Candidate(0, scores=but(self.first, differing(self.first, scores)))
        scored = Candidate(checkpoint, scores=scores).compared_with(start)
        worse = set(self.doubted_by).difference(scored.scores)
        if scored.scores:
            is_export = any(start.scores[name].base for name in scored.scores)
            goes_back = is_export and checkpoint == self.best_checkpoint != self.latest_checkpoint
            allowed = 0 if goes_back else max(FINAL_NATS, chance_between(start, scored))
            worse |= scored.worse_for(start, allowed)
        tested = worse_at_tests(self.marks, checkpoint)
        voters = worse.union(scored.scores, tested)
        worse = worse.difference(tested) | {x for x, is_worse in tested.items() if is_worse}
        return worse if checkpoint and 2 * len(worse) > len(voters) else set()

    def has_only_forgotten(self, checkpoint: int) -> bool:
        """Tells whether test folders show that a rise is the starting model's forgetting."""
        tested = worse_at_tests(self.marks, checkpoint)
        cleared = {x for x in self.forgetters if x in tested and not tested[x]}
        worse = Candidate(0, scores=self.latest).worse_for(self.row(0), 0)
        return bool(cleared) and 2 * len(worse - cleared) <= len(self.latest)

    def forgotten(self, checkpoint: int) -> set[str]:
        """Names the offices for which it has clearly lost more than a little of their best gain."""
        scores = but(self.row(checkpoint).scores, self.judged_by_answers(checkpoint))
        return {
            name
            for name, now in scores.items()
            if (low := self.lows.get(name))
            and (rise := now.mean - low.mean) > max(FINAL_NATS, CHANCE_NATS / sqrt(now.tokens))
            and rise > LITTLE * (self.first.get(name, low).mean - low.mean)
        }

    def with_forgotten(self, checkpoint: int, steps: Mapping[str, int]) -> "History":
        """Records whom it has forgotten. That stands until the office scores or teaches again."""
        unscored = but(self.forgotten_at, set(self.row(checkpoint).scores))
        still = {x for x, then in unscored.items() if steps.get(x) == then}
        names = (still | self.forgotten(checkpoint)) & steps.keys()
        return replace(self, forgotten_at={name: steps[name] for name in sorted(names)})

    def lacks_scores(self, last: Candidate) -> bool:
        """Tells whether no office has scored those weights, though some that taught them could."""
        return bool(self.owing_checks(last)) or (self._can_score(last) and self._is_unscored(last))

    def owing_checks(self, last: Candidate) -> set[str]:
        """Names those who could check those weights on taught text, if nothing else judges them."""
        is_checked = self.checked_at >= (last.same_as or last.number)
        if is_checked or self._can_score(last) or not self._is_unscored(last):
            return set()
        return {x for x in self.checkers if last.steps.get(x)}.difference(self.departed)

    def _can_score(self, last: Candidate) -> bool:
        mute = {*self.non_scorers, *self.departed}
        return bool(self.batches) and any(n and x not in mute for x, n in last.steps.items())

    def _is_unscored(self, last: Candidate) -> bool:
        scored = [0, *(each.checkpoint for each in self.points[-1:])]
        scored += [number for number, row in self.table.items() if row.scores]
        return max(scored) < (last.same_as or last.number)

    def has_unlearnt(self, checkpoint: int) -> bool:
        """Tells whether, for want of held-out scores, most find taught text harder than before."""
        words = self.worse_at_taught.values()
        return not self.row(checkpoint).scores and 2 * sum(words) > len(words)

    @property
    def may_have_diverged(self) -> bool:
        return self._is_far_worse and self.is_early

    @property
    def _is_far_worse(self) -> bool:
        return self.rise > max(DIVERGED_NATS, 2 * self.chance)

    def ends_badly(self, checkpoint: int) -> bool:
        """Tells whether the job would end well above its best loss.

        A falling rate can hide most of a blow-up, and still leave a model far from the best.
        """
        is_worse = self.judged >= checkpoint and self.rise > max(FINAL_NATS, self.chance)
        return is_worse or self.has_no_model(checkpoint)

    def has_no_model(self, checkpoint: int) -> bool:
        """Tells whether the few who scored it find it ruined, and none has beaten the base."""
        return self.better_than(checkpoint) == 0 and self.doubt > DIVERGED_NATS and self.heeds_doubt

    def better_than(self, checkpoint: int) -> int | None:
        """Returns the best, if it clearly beats the weights that this checkpoint first had.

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
        """Returns each office's loss on that very checkpoint, since an older one misleads."""
        return {name: sums.mean for name, sums in self.row(checkpoint).scores.items() if checkpoint}

    def before_and_after(self, checkpoint: int) -> tuple[float | None, float | None]:
        if not self.points:
            return None, None
        scores = self.row(checkpoint).scores
        if both := self.first.keys() & scores.keys():
            return _pooled(self.first, both), _pooled(scores, both)
        return self.points[0].loss, self.loss_of(checkpoint)


def _pooled(scores: Scores, names: Iterable[str] | None = None) -> float:
    sums = [scores[name] for name in sorted(scores if names is None else names)]
    return sum(each.loss for each in sums) / sum(each.tokens for each in sums)


def _ratio(loss: float, to: float) -> float:
    return max(loss, LEAST_LOSS) / max(to, LEAST_LOSS)


def _ratios(scores: Scores, level: float) -> dict[str, float]:
    return {name: _ratio(sums.mean, level) for name, sums in scores.items()}


def _reported(scores: Scores) -> Scores:
    """Returns the scores that count.

    An overflow says something of the model only if most offices have one.
    """
    sound = sane(scores)
    return sound if 2 * len(sound) >= len(scores) else scores


def _thinned(points: list[LossPoint], best: int) -> tuple[LossPoint, ...]:
    """Drops the point that leaves the smallest gap, so that they stay evenly spread."""
    if len(points) > MOST_POINTS:
        inner = [at for at in range(1, len(points) - 1) if points[at].checkpoint != best]
        del points[min(inner, key=lambda at: points[at + 1].seconds - points[at - 1].seconds)]
    return tuple(points)
