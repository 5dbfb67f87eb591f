"""Held-out loss from the offices' sums, and the rule for divergence.

A job's first and last evaluations are full. Those between are brief: a few offices each score the
first few of their held-out micro-batches. Texts differ more than checkpoints do, so an office's
score is only ever compared with its own earlier one, and the curve moves by their mean change.
"""

from collections.abc import Iterable
from statistics import median

from msgspec import Struct
from msgspec.structs import replace

from splitlap.protocol.status import LossPoint

# The median office decides, so that no single office can stop a job with a false score.
DIVERGED_NATS = 0.5
FINAL_NATS = 0.15  # the same at the end, when all offices score and no later step can mend it
MOST_POINTS = 500


class Sums(Struct, frozen=True, array_like=True):
    loss: float
    tokens: int

    @property
    def mean(self) -> float:
        return self.loss / self.tokens


Scores = dict[str, Sums]


class History(Struct, frozen=True):
    first: Scores = {}  # full
    latest: Scores = {}
    best_briefs: Scores = {}
    latest_briefs: Scores = {}
    latest_was_brief: bool = False
    offsets: dict[str, float] = {}  # each office's brief loss less the curve, when it last scored
    best_checkpoint: int = 0
    best_saved: int = 0  # its micro-batches and tokens
    best_tokens: int = 0
    latest_checkpoint: int = -1
    points: tuple[LossPoint, ...] = ()

    def with_best(self, checkpoint: int, saved: int, tokens: int) -> "History":
        return replace(self, best_checkpoint=checkpoint, best_saved=saved, best_tokens=tokens)

    def without(self, client: str) -> "History":
        """Its held-out text may have changed, so no later score can be set against these."""
        kept = ("first", "latest", "best_briefs", "latest_briefs", "offsets")
        tables = {name: dict(getattr(self, name)) for name in kept}
        for table in tables.values():
            table.pop(client, None)
        return replace(self, **tables)

    def with_scores(
        self, checkpoint: int, saved: int, tokens: int, seconds: float, full: Scores, briefs: Scores
    ) -> "History":
        history = replace(
            self, latest_checkpoint=checkpoint, latest_was_brief=bool(briefs and not full)
        )
        if not briefs:
            return history
        history = replace(
            history, first=self.first if self.points else full, latest=full, latest_briefs=briefs
        )
        points, loss = self.points, self._on_curve(full, briefs)
        if loss is not None:
            earlier = (each for each in points if each.checkpoint != checkpoint)
            points = _thinned([*earlier, LossPoint(checkpoint, tokens, seconds, loss)])
        offsets = {name: sums.mean - points[-1].loss for name, sums in briefs.items()}
        history = replace(history, points=points, offsets=self.offsets | offsets)
        if _rise(self.best_briefs, briefs) <= 0:
            best = self.best_briefs | briefs  # or these few would be the whole of the next median
            history = replace(history, best_briefs=best).with_best(checkpoint, saved, tokens)
        return history

    def _on_curve(self, full: Scores, briefs: Scores) -> float | None:
        if not self.points:
            return _pooled(full or briefs)
        if both := self.first.keys() & full.keys():
            return self.points[0].loss + _pooled(full, both) - _pooled(self.first, both)
        known = {name: sums for name, sums in briefs.items() if name in self.offsets}
        level = {n: Sums(s.loss - s.tokens * self.offsets[n], s.tokens) for n, s in known.items()}
        return _pooled(level) if level else None

    @property
    def diverged(self) -> bool:
        return _rise(self.best_briefs, self.latest_briefs) > DIVERGED_NATS

    def ends_badly(self, checkpoint: int) -> bool:
        """A falling rate can hide most of a blow-up, and still leave a model far from the best."""
        is_scored = self.latest_checkpoint == checkpoint and not self.latest_was_brief
        return is_scored and _rise(self.best_briefs, self.latest_briefs) > FINAL_NATS

    @property
    def began_untrained(self) -> bool:
        return bool(self.points) and not self.points[0].checkpoint

    @property
    def befores(self) -> dict[str, float]:
        """Each office's loss before training."""
        return {name: sums.mean for name, sums in self.first.items() if self.began_untrained}

    @property
    def afters(self) -> dict[str, float]:
        is_newest = self.points and 0 < self.points[-1].checkpoint == self.latest_checkpoint
        return {name: sums.mean for name, sums in self.latest.items() if is_newest}

    def before_and_after(self) -> tuple[float | None, float | None]:
        if not self.points:
            return None, None
        if self.points[-1].checkpoint != self.latest_checkpoint:
            return self.points[0].loss, None  # nobody scored the newest, and an older loss misleads
        if both := self.first.keys() & self.latest.keys():
            return _pooled(self.first, both), _pooled(self.latest, both)
        return self.points[0].loss, self.points[-1].loss


def _pooled(scores: Scores, names: Iterable[str] | None = None) -> float:
    sums = [scores[name] for name in sorted(scores if names is None else names)]
    return sum(each.loss for each in sums) / sum(each.tokens for each in sums)


def _thinned(points: list[LossPoint]) -> tuple[LossPoint, ...]:
    """Without the point that leaves the smallest gap, so that they stay evenly spread."""
    if len(points) > MOST_POINTS:
        inner = range(1, len(points) - 1)
        del points[min(inner, key=lambda at: points[at + 1].seconds - points[at - 1].seconds)]
    return tuple(points)


def _rise(before: Scores, after: Scores) -> float:
    rises = [after[name].mean - before[name].mean for name in before.keys() & after.keys()]
    return median(rises) if rises else 0
