"""The leader's part in held-out loss: has the servers score a checkpoint, and keeps the history."""

from collections.abc import Sequence
from math import ceil

from splitlap.protocol import tier_messages as t
from splitlap.protocol.effects import Core
from splitlap.protocol.leader_effects import ToShard
from splitlap.protocol.ledger import Record

LEAST_EVALUATION_GAP_SECONDS = 60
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
        self._parts: dict[str, t.Scored] = {}

    @property
    def fallbacks(self) -> set[int]:
        """The checkpoints that a job which diverges may go back to."""
        return {self.history.best_checkpoint, *([self.scoring.number] if self.scoring else [])}

    def seconds_to_spare(self, newest: Record, now: float) -> float:
        """Until the next evaluation, if that checkpoint holds all that is known of the loss."""
        if self.scoring or self.in_doubt or newest.history != self.history:
            return 0
        return max(0, self.due_at - now)

    def score(self, newest: Record, now: float, last: bool = False) -> bool:
        """Returns whether that checkpoint's score is still to come."""
        if self.history.latest_checkpoint >= newest.number:
            return False
        if self.scoring is None:
            self.scoring, self._began_at, self._parts = newest, now, {}
            self.overtaken = False
            # In a tight budget they score a few at a time, and training pays for each.
            enough = None if last or self.in_doubt else ceil(ENOUGH_OFFICES / len(self.servers))
            for server in self.servers:
                self.core.emit(ToShard(server, t.StartEvaluation(enough, last)))
        return True

    def take(self, server: str, part: t.Scored, now: float) -> None:
        self._parts[server] = part
        if self.scoring is None or len(self._parts) < len(self.servers):
            return
        record, self.scoring = self.scoring, None
        parts = self._parts.values()
        scores = {client: sums for part in parts for client, sums in part.scores.items()}
        history = self.history.with_scores(
            record.number, record.saved, record.tokens_saved, record.seconds, scores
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
        self.due_at = now + max(LEAST_EVALUATION_GAP_SECONDS, gap)
