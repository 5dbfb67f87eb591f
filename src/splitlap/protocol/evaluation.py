"""Held-out loss from the offices' sums, and the rules for the best checkpoint and for divergence.

A job's first and last evaluations are full. Those between are brief: up to 32 offices score the
first few of their held-out micro-batches. Texts differ more than checkpoints do, so an office's
score is only ever compared with its own earlier one on the same text, and the curve moves by their
mean change.

1. A checkpoint is compared with the best only by offices that scored both.
2. It becomes the best if most of the best's scorers are there, and most of them find it no worse.
3. It counts as worse only if both evaluations spoke for the job, and most of those who tell agree.
4. Offices come and go, so the best of those that cannot compare is kept too, as the rival. The two
   change places when the offices that are there can judge by the rival.
"""

from collections.abc import Iterable
from math import sqrt
from statistics import median_high, median_low
from typing import NamedTuple

from msgspec import Struct
from msgspec.structs import replace

from splitlap.protocol.status import LossPoint

DIVERGED_NATS = 0.5
FINAL_NATS = 0.15  # the same at the end, when all offices score and no later step can mend it
CLEAR_NATS = 0.03  # the least by which an earlier checkpoint is clearly better than the last
CHANCE_NATS = 2  # over the root of the tokens scored: what neighbouring checkpoints differ by
ABSURD_NATS = 1000  # no loss, but an office's word that its numbers overflowed
FEWEST_AGREEING = 3  # offices, unless fewer are most of the job's
MANY_OFFICES = 16  # these speak for the job, however many others are away
MOST_POINTS = 500


class Sums(Struct, frozen=True, array_like=True):
    loss: float
    tokens: int

    @property
    def mean(self) -> float:
        return self.loss / self.tokens


Scores = dict[str, Sums]


class Candidate(Struct, frozen=True):
    """The checkpoint that was scored."""

    number: int
    tokens: int = 0
    seconds: float = 0
    saved: int = 0
    steps: dict[str, int] = {}
    briefs: Scores = {}
    among: int = 0  # offices, if those that scored it were a sample of them

    @property
    def voices(self) -> int:
        return max(self.among, len(self.briefs))

    def speaks_for(self, voters: int) -> bool:
        return self.voices >= min(voters // 2 + 1, MANY_OFFICES)

    def joined_by(self, again: "Candidate") -> "Candidate":
        return replace(self, briefs=self.briefs | again.briefs, among=max(self.among, again.among))

    def without(self, clients: set[str]) -> "Candidate":
        return replace(self, briefs=_but(self.briefs, clients))


class Rise(NamedTuple):
    nats: float  # at least this much, at most of the offices that can tell
    chance: float  # what so few tokens could show for no reason


class Gathered(Struct, frozen=True):
    """A full evaluation so far. It can take longer than a generation lasts."""

    checkpoint: int = -1
    full: Scores = {}
    briefs: Scores = {}


class History(Struct, frozen=True):
    batches: int | None = None  # in each office's full score
    first: Scores = {}  # full
    latest: Scores = {}
    best_briefs: Scores = {}
    best: Scores = {}  # full; only release 0.1.0 wrote these, in place of those
    latest_was_brief: bool = False
    judged: int = -1  # the last checkpoint that enough offices could compare with the best
    rise: float = 0
    chance: float = 0
    by_sample: bool = False  # then that rise ends no job until all offices have been asked
    doubt: float = 0  # the latest one's rise, if too few could
    offsets: dict[str, float] = {}  # each office's brief loss less the curve, when it last scored
    best_checkpoint: int = 0
    best_saved: int = 0  # its micro-batches and tokens
    best_tokens: int = 0
    best_steps: dict[str, int] = {}
    best_among: int = 0
    rival: Candidate | None = None
    latest_checkpoint: int = -1
    points: tuple[LossPoint, ...] = ()
    gathered: Gathered = Gathered()

    def with_best(self, best: Candidate) -> "History":
        return replace(
            self,
            best_checkpoint=best.number,
            best_saved=best.saved,
            best_tokens=best.tokens,
            best_steps=best.steps,
            best_briefs=best.briefs,
            best_among=best.among,
            best={},
        )

    @property
    def _best(self) -> Candidate:
        among = max(self.best_among, len(self.best))
        figures = self.best_tokens, 0, self.best_saved, self.best_steps
        return Candidate(self.best_checkpoint, *figures, self.best_briefs, among)

    @property
    def to_keep(self) -> set[int]:
        return {self.best_checkpoint, *([self.rival.number] if self.rival else [])}

    def without(self, client: str) -> "History":
        """Its held-out text may have changed, so no later score can be set against these."""
        kept = ("first", "latest", "best_briefs", "best", "offsets")
        tables = {name: dict(getattr(self, name)) for name in kept}
        for table in tables.values():
            table.pop(client, None)
        full = _but(self.gathered.full, {client})
        gathered = replace(self.gathered, full=full, briefs=_but(self.gathered.briefs, {client}))
        rival = self.rival and self.rival.without({client})
        return replace(self, **tables, gathered=gathered, rival=rival)

    def gathered_for(self, checkpoint: int) -> Gathered:
        return self.gathered if self.gathered.checkpoint == checkpoint else Gathered(checkpoint)

    def with_gathered(self, checkpoint: int, full: Scores, briefs: Scores) -> "History":
        had = self.gathered_for(checkpoint)
        return replace(self, gathered=Gathered(checkpoint, had.full | full, had.briefs | briefs))

    def with_batches(self, batches: int) -> "History":
        """With another number, the offices score the weights before training again."""
        first = self.first if self.batches in (None, batches) else {}
        return replace(self, batches=batches, first=first)

    def with_first(self, scores: Scores) -> "History":
        return replace(self, first=self.first | _sane(scores))

    def with_base(self, scores: Scores) -> "History":
        """For a job whose weights before training nobody had scored."""
        if not (scores := _sane(scores)):
            return self
        loss = _pooled(scores)
        if both := (self.first.keys() & scores.keys()) - _differing(self.first, scores):
            loss = self.points[0].loss + _pooled(scores, both) - _pooled(self.first, both)
        return replace(self, first=scores, points=(LossPoint(0, 0, 0, loss), *self.points))

    def with_scores(
        self, scored: Candidate, full: Scores, briefs: Scores, voters: int
    ) -> "History":
        """`voters` is the number of the job's offices that might have scored."""
        history = replace(
            self,
            latest={},
            latest_checkpoint=scored.number,
            latest_was_brief=bool(briefs and not full),
            doubt=0,
            gathered=Gathered(),
        )
        if not briefs:
            return history
        history = history._with_briefs_of_best(full, briefs)._on_same_text(full, briefs)
        history = history._judged(replace(scored, briefs=briefs), full, voters)
        full, briefs = _reported(full), _reported(briefs)
        points, loss = self.points, history._on_curve(full, briefs)
        if loss is not None:
            earlier = (each for each in points if each.checkpoint != scored.number)
            point = LossPoint(scored.number, scored.tokens, scored.seconds, loss)
            points = _thinned([*earlier, point], history.best_checkpoint)
        # If all are new, the curve is taken to have been level, which at its start it never is.
        placed = _sane(briefs) if loss is not None or points[-1].checkpoint else {}
        offsets = {name: sums.mean - points[-1].loss for name, sums in placed.items()}
        return replace(
            history,
            first=history.first if self.points else _sane(full),
            latest=full,
            points=points,
            offsets=history.offsets | offsets,
        )

    def back_at_best(self) -> "History":
        """For a job that goes on from there, and scores it again."""
        points = tuple(each for each in self.points if each.checkpoint <= self.best_checkpoint)
        level = points[-1].loss if points else 0
        offsets = {name: sums.mean - level for name, sums in self.best_briefs.items()}
        rival = self.rival if self.rival and self.rival.number < self.best_checkpoint else None
        history = replace(self, latest={}, latest_checkpoint=-1, rise=0, rival=rival)
        return replace(history, points=points, offsets=offsets)

    def _with_briefs_of_best(self, full: Scores, briefs: Scores) -> "History":
        """Each has moved since then by as much as its office's full score."""
        both = (self.best.keys() & _sane(full).keys()) - _differing(self.best, full)
        rises = {name: full[name].mean - self.best[name].mean for name in both}
        moved = {
            n: Sums(s.loss - s.tokens * rises[n], s.tokens) for n, s in briefs.items() if n in both
        }
        history = replace(self, best_briefs=self.best_briefs | moved, best=_but(self.best, both))
        return replace(history, best_among=self._best.among)

    def _on_same_text(self, full: Scores, briefs: Scores) -> "History":
        """Another number of tokens is other text, as after a change of `held_out_batches`."""
        rival = self.rival
        gone = _differing((rival.briefs if rival else {}) | self.best_briefs, briefs)
        return replace(
            self,
            first=_but(self.first, _differing(self.first, full)),
            best_briefs=_but(self.best_briefs, gone),
            rival=rival and rival.without(gone),
            offsets={name: each for name, each in self.offsets.items() if name not in gone},
        )

    def _judged(self, scored: Candidate, full: Scores, voters: int) -> "History":
        best, rival, new = self._best, self.rival, replace(scored, briefs=_sane(scored.briefs))
        if not (best.number or best.briefs) or scored.number == best.number:
            history = self.with_best(new if scored.number != best.number else best.joined_by(new))
            return replace(history, best=self.best, rise=0)

        history, rise = self, _rise(best, scored, voters)
        over_rival = _rise(rival, scored, voters) if rival and rival.number < new.number else None
        if rival and over_rival and (rise is None or over_rival > rise):
            history, best, rival = self.with_best(rival), rival, best
            rise, over_rival = over_rival, rise
        if rise is None and self.began_untrained:
            # Offices that came after the best can still compare with no training at all.
            base = _rise(Candidate(0, briefs=self.first), replace(scored, briefs=full), voters)
            is_ruin = median_low(_rises(best.briefs, scored.briefs) or [0]) > DIVERGED_NATS
            if (
                base
                and base.nats <= 0
                and not (best.number and (is_ruin or best.speaks_for(voters)))
            ):
                return replace(history.with_best(new), rival=best, judged=new.number, rise=0)
            rise = base if base and base.nats > 0 else None

        rises = _rises(best.briefs, scored.briefs)
        is_no_worse = len(rises) >= _most_of(len(best.briefs)) and median_high(rises) <= 0
        if is_no_worse and (rise is None or rise.nats <= 0):
            if not new.speaks_for(voters):
                rival = best if best.speaks_for(voters) else rival
            elif rival and (over_rival or not rival.speaks_for(voters)):
                rival = None
            return replace(history.with_best(new), rival=rival, judged=new.number, rise=0)
        if rise is not None:
            history = replace(history, rival=rival, judged=new.number)
            return replace(history, rise=rise.nats, chance=rise.chance, by_sample=bool(new.among))
        if rival and rival.number == new.number:
            rival = rival.joined_by(new)
        elif rival is None or not rival.briefs or new.voices > rival.voices:
            rival = new
        return replace(history, rival=rival, doubt=median_low(rises or [0]))

    def _on_curve(self, full: Scores, briefs: Scores) -> float | None:
        if not self.points:
            return _pooled(full or briefs)
        if both := self.first.keys() & full.keys():
            return self.points[0].loss + _pooled(full, both) - _pooled(self.first, both)
        level: Scores = {}
        for name in briefs.keys() & self.offsets.keys():
            tokens = self.first.get(name, briefs[name]).tokens  # its weight at the curve's ends
            level[name] = Sums(tokens * (briefs[name].mean - self.offsets[name]), tokens)
        return _pooled(level) if level else None

    @property
    def rose_far(self) -> bool:
        return self.rise > max(DIVERGED_NATS, 2 * self.chance)

    @property
    def diverged(self) -> bool:
        return self.rose_far and not self.by_sample

    def ends_badly(self, checkpoint: int) -> bool:
        """A falling rate can hide most of a blow-up, and still leave a model far from the best."""
        is_scored = self.judged == checkpoint and not self.latest_was_brief
        return is_scored and self.rise > max(FINAL_NATS, self.chance)

    def better_than(self, checkpoint: int) -> int | None:
        """The best checkpoint, if it is clearly better. 0 is the base model."""
        least = CLEAR_NATS if self.judged == checkpoint else FINAL_NATS  # later steps mend a little
        return self.best_checkpoint if self.rise > max(least, self.chance) else None

    def loss_of(self, checkpoint: int) -> float | None:
        return next((each.loss for each in self.points if each.checkpoint == checkpoint), None)

    @property
    def began_untrained(self) -> bool:
        return bool(self.points) and not self.points[0].checkpoint

    @property
    def befores(self) -> dict[str, float]:
        """Each office's loss before training."""
        return {name: sums.mean for name, sums in self.first.items() if self.began_untrained}

    @property
    def afters(self) -> dict[str, float]:
        is_newest = self.points and self.latest_checkpoint > 0
        return {name: sums.mean for name, sums in self.latest.items() if is_newest}

    def before_and_after(self, checkpoint: int) -> tuple[float | None, float | None]:
        """There is no "after" until that very checkpoint is scored: an older loss misleads."""
        if not self.points:
            return None, None
        both = self.first.keys() & self.latest.keys()
        if both and self.latest_checkpoint == checkpoint:
            return _pooled(self.first, both), _pooled(self.latest, both)
        return self.points[0].loss, self.loss_of(checkpoint)


def _pooled(scores: Scores, names: Iterable[str] | None = None) -> float:
    sums = [scores[name] for name in sorted(scores if names is None else names)]
    return sum(each.loss for each in sums) / sum(each.tokens for each in sums)


def _sane(scores: Scores) -> Scores:
    return {name: sums for name, sums in scores.items() if sums.mean < ABSURD_NATS}


def _reported(scores: Scores) -> Scores:
    """An overflow says something of the model only if most offices have one."""
    sane = _sane(scores)
    return sane if 2 * len(sane) >= len(scores) else scores


def _differing(before: Scores, after: Scores) -> set[str]:
    both = before.keys() & _sane(after).keys()
    return {name for name in both if before[name].tokens != after[name].tokens}


def _but(scores: Scores, names: set[str]) -> Scores:
    return {name: sums for name, sums in scores.items() if name not in names}


def _thinned(points: list[LossPoint], best: int) -> tuple[LossPoint, ...]:
    """Without the point that leaves the smallest gap, so that they stay evenly spread."""
    if len(points) > MOST_POINTS:
        inner = [at for at in range(1, len(points) - 1) if points[at].checkpoint != best]
        del points[min(inner, key=lambda at: points[at + 1].seconds - points[at - 1].seconds)]
    return tuple(points)


def _most_of(offices: int) -> int:
    return min(offices // 2 + 1, FEWEST_AGREEING)


def _rises(before: Scores, after: Scores) -> list[float]:
    return [after[name].mean - before[name].mean for name in before.keys() & after.keys()]


def _rise(before: Candidate, after: Candidate, voters: int) -> Rise | None:
    """None if too few offices can tell."""
    rises = sorted(_rises(before.briefs, after.briefs), reverse=True)
    agreeing = max(len(rises) // 2 + 1, _most_of(voters))
    if len(rises) < agreeing or not (before.speaks_for(voters) and after.speaks_for(voters)):
        return None
    tokens = sum(each.tokens for name, each in after.briefs.items() if name in before.briefs)
    return Rise(rises[agreeing - 1], CHANCE_NATS / sqrt(tokens))
