"""Held-out loss from the offices' sums, and the rule for divergence."""

from statistics import median

from msgspec import Struct
from msgspec.structs import replace

from splitlap.protocol.status import LossPoint

# The median office decides, so that no single office can stop a job with a false score.
DIVERGED_NATS = 0.5
MOST_POINTS = 500


class Sums(Struct, frozen=True, array_like=True):
    loss: float
    tokens: int

    @property
    def mean(self) -> float:
        return self.loss / self.tokens


Scores = dict[str, Sums]


class History(Struct, frozen=True):
    """Losses are compared only between scores of the same offices."""

    first: Scores = {}
    best: Scores = {}
    latest: Scores = {}
    best_checkpoint: int = 0
    best_saved: int = 0  # its micro-batches and tokens
    best_tokens: int = 0
    latest_checkpoint: int = -1
    points: tuple[LossPoint, ...] = ()

    def with_best(self, checkpoint: int, saved: int, tokens: int) -> "History":
        return replace(self, best_checkpoint=checkpoint, best_saved=saved, best_tokens=tokens)

    def with_scores(
        self, checkpoint: int, saved: int, tokens: int, seconds: float, new: Scores
    ) -> "History":
        history = replace(self, latest_checkpoint=checkpoint)
        if not new:
            return history
        point = LossPoint(checkpoint, tokens, seconds, _pooled(new))
        points = self.points if len(self.points) < MOST_POINTS else self.points[::2]
        history = replace(history, first=self.first or new, latest=new, points=(*points, point))
        if _rise(self.best, new) <= 0:
            best = self.best | new  # or the few that scored would be the whole of the next median
            history = replace(history, best=best).with_best(checkpoint, saved, tokens)
        return history

    @property
    def diverged(self) -> bool:
        return _rise(self.best, self.latest) > DIVERGED_NATS

    def before_and_after(self) -> tuple[float | None, float | None]:
        if self.points and self.points[-1].checkpoint != self.latest_checkpoint:
            return _pooled(
                self.first
            ), None  # nobody scored the newest: an older loss would mislead
        both = self.first.keys() & self.latest.keys()
        if not both:
            return None, _pooled(self.latest) if self.latest else None
        return (
            _pooled({name: self.first[name] for name in both}),
            _pooled({name: self.latest[name] for name in both}),
        )


def _pooled(scores: Scores) -> float:
    return sum(s.loss for s in scores.values()) / sum(s.tokens for s in scores.values())


def _rise(before: Scores, after: Scores) -> float:
    rises = [after[name].mean - before[name].mean for name in before.keys() & after.keys()]
    return median(rises) if rises else 0
