"""The leader's part in held-out loss: has the servers score a checkpoint, and keeps the history."""

from collections.abc import Sequence, Set
from math import ceil

from msgspec.structs import replace

from splitlap.protocol import tier_messages as t
from splitlap.protocol.effects import Core
from splitlap.protocol.leader.effects import ToShard
from splitlap.protocol.ledger import Record

LEAST_EVALUATION_GAP_SECONDS = 45
POINTS_A_JOB = 15  # at the least, if checkpoints come often enough
FEWEST_OFFICES = 4
TRIPS_FOR_EACH_OFFICE_SCORED = 10
GAP_FOR_EACH_SECOND_TAKEN = 30
ENOUGH_OFFICES = 32  # for a median that a few false scores cannot move


class Evaluator:
    def __init__(self, core: Core, servers: Sequence[str], start: Record, now: float) -> None:
        self.core, self.servers, self._start = core, servers, start
        self.history = start.history
        self.loss_rose = self.history.diverged  # kept, since it takes a median over the offices
        self.scoring: Record | None = None
        self.overtaken = False  # by a commit, so perhaps only a few offices score
        self.in_doubt = False  # a few saw a rise, and the next evaluation is to hear them all
        self.due_at = self._began_at = now
        self._brief, self._saved_at_last = False, start.saved
        self._parts: dict[str, t.Scored] = {}
        self._latecomers: tuple[str, ...] = ()
        self._caught_up = False
        self._outdated: set[str] = set()  # who may have scored other text in this evaluation

    @property
    def fallbacks(self) -> set[int]:
        """The checkpoints that a job which diverges may go back to."""
        return {self.history.best_checkpoint, *([self.scoring.number] if self.scoring else [])}

    def seconds_to_spare(self, newest: Record, now: float) -> float:
        """Until the next evaluation, if that checkpoint holds all that is known of the loss."""
        if self.scoring or self.in_doubt or newest.history != self.history:
            return 0
        return max(0, self.due_at - now)

    def forget(self, client: str) -> None:
        self.history, self._caught_up = self.history.without(client), False
        self._outdated.add(client)

    def score_last(self, newest: Record, present: Set[str], now: float) -> bool:
        """Like `score`. First, those who missed the start score the weights before training."""
        if self.scoring is None and not self._caught_up:
            self._caught_up, unscored = True, present - self.history.befores.keys()
            self._latecomers = tuple(sorted(unscored)) if self.history.began_untrained else ()
            if self._latecomers:
                self._begin(newest, t.StartEvaluation(last=True, latecomers=self._latecomers), now)
        return bool(self._latecomers) or self.score(newest, now, last=True)

    def score(self, newest: Record, now: float, last: bool = False) -> bool:
        """Returns whether that checkpoint's score is still to come."""
        history = self.history
        if history.latest_checkpoint >= newest.number and not (last and history.latest_was_brief):
            return False
        if self.scoring is None:
            self.overtaken = False
            self._brief = bool(history.offsets) and not last
            offices = ENOUGH_OFFICES
            if self._brief:  # training pays for each
                affordable = (newest.saved - self._saved_at_last) // TRIPS_FOR_EACH_OFFICE_SCORED
                offices = max(FEWEST_OFFICES, min(offices, affordable))
            self._saved_at_last = newest.saved
            enough = None if last or self.in_doubt else ceil(offices / len(self.servers))
            befores = history.befores if last else {}
            self._begin(newest, t.StartEvaluation(enough, self._brief, last, befores), now)
        return True

    def _begin(self, record: Record, order: t.StartEvaluation, now: float) -> None:
        self.scoring, self._began_at, self._parts = record, now, {}
        self._outdated = set()
        for server in self.servers:
            self.core.emit(ToShard(server, order))

    def take(self, server: str, part: t.Scored, now: float) -> None:
        self._parts[server] = part
        if self.scoring is None or len(self._parts) < len(self.servers):
            return
        record, self.scoring = self.scoring, None
        parts = self._parts.values()
        scores = {
            client: sums
            for part in parts
            for client, sums in part.scores.items()
            if client not in self._outdated
        }
        if self._latecomers:
            self.history = replace(self.history, first=self.history.first | scores)
            self._latecomers = ()
            return
        briefs = {
            client: sums
            for part in parts
            for client, sums in part.briefs.items()
            if client not in self._outdated
        }
        history = self.history.with_scores(
            record.number,
            record.saved,
            record.tokens_saved,
            record.seconds,
            {} if self._brief else scores,
            briefs,
        )
        few = self.overtaken or any(part.sampled for part in parts)
        self.in_doubt = few and history.diverged
        if self.in_doubt:
            return
        self.history, self.loss_rose = history, history.diverged
        if scores:
            self.core.log("evaluate", checkpoint=record.number, loss=self.history.points[-1].loss)
        elif record is self._start:
            # Nothing speaks against the checkpoint that we began from, so never go back beyond it.
            self.history = self.history.with_best(record.number, record.saved, record.tokens_saved)
        gap = GAP_FOR_EACH_SECOND_TAKEN * (now - self._began_at)
        self.due_at = max(now, self._began_at + max(LEAST_EVALUATION_GAP_SECONDS, gap))

    def expect(self, job_seconds: float) -> None:
        gap = max(LEAST_EVALUATION_GAP_SECONDS, job_seconds / POINTS_A_JOB)
        self.due_at = min(self.due_at, self._began_at + gap)
