"""The leader's part in held-out loss: has the servers score a checkpoint, and keeps the history."""

from collections.abc import Sequence
from math import log

from msgspec.structs import replace

from splitlap.protocol import tier_messages as t
from splitlap.protocol.effects import Core
from splitlap.protocol.leader.directory import Directory
from splitlap.protocol.leader.effects import KeepScores, ToShard
from splitlap.protocol.leader.measures import Measures
from splitlap.protocol.ledger import Record

LEAST_EVALUATION_GAP_SECONDS = 45
POINTS_A_JOB = 15  # at the least, if checkpoints come often enough
GAP_FOR_EACH_SECOND_TAKEN = 30
LEAST_GAP_FOR_EACH_SECOND_TAKEN = 4  # even if that leaves the job fewer points
BASE_AWAITED_SECONDS = 15  # by the first checkpoint
KEEP_SECONDS = 3  # of an evaluation, that a crash may cost
EPOCHS_ALL_SCORED, EPOCHS_GROWTH = 4, 1.3  # later ones are scored at ever longer gaps


class Evaluator:
    def __init__(
        self, core: Core, servers: Sequence[str], directory: Directory, measures: Measures
    ) -> None:
        self.core, self.servers, self.directory, self.measures = core, servers, directory, measures
        self._start = start = measures.record
        self.history = start.history.with_batches(measures.job.train.scored_batches)
        self.loss_rose = self.history.diverged
        self._start_was_scored = start.history.latest_checkpoint == start.trained > 0
        self.scoring: Record | None = None
        self.due_at = self._began_at = self._kept_at = self._rests_until = measures.now
        self._awaited: set[str] = set()  # servers
        self._latecomers: tuple[str, ...] = ()
        self._caught_up: set[str] = set()  # who has been asked to score the untrained weights
        self._asked: set[str] | None = None  # to score the last checkpoint, while that goes on
        self._stage: int | None = None  # of the epochs, when a checkpoint was last cut for a score
        self._outdated: set[str] = set()  # who may have scored other text in this evaluation

    @property
    def fallbacks(self) -> set[int]:
        """The checkpoints that a job which diverges may go back to."""
        return {*self.history.to_keep, *([self.scoring.number] if self.scoring else [])}

    @property
    def is_at_scored_start(self) -> bool:
        """No step has been saved since the scored checkpoint that the job went on from."""
        return self._start_was_scored and self.measures.record.saved == self._start.saved

    def holds_up_cut(self, now: float) -> bool:
        """A rollback can go on scoring only the newest checkpoint, or the base at some cost."""
        is_first = not self.measures.record.trained and now - self._began_at < BASE_AWAITED_SECONDS
        return self.scoring is not None and (is_first or self.is_at_scored_start)

    def seconds_to_spare(self, now: float) -> float:
        """Until the next evaluation."""
        return 0 if self.scoring else max(0, self.due_at - now)

    def wants_checkpoint(self) -> bool:
        """Overfitting goes by epochs and not by the clock, so even a short job must have a best."""
        if self._stage is None:
            self._stage = _stage(self.measures.epochs_trained)
        is_new = _stage(self.measures.epochs_trained) != self._stage
        is_last = self.measures.epochs_trained >= self.measures.job.train.epochs
        return is_new and bool(self.directory.scorers) and not (is_last or self.scoring)

    def note_cut(self, now: float) -> None:
        if self.wants_checkpoint():
            self._stage, self.due_at = None, now

    def forget(self, client: str) -> None:
        self.history = self.history.without(client)
        self._caught_up.discard(client)
        self._outdated.add(client)

    def score_last(self, newest: Record, now: float) -> bool:
        """Like `score`. First, those who missed the start score the weights before training."""
        if self.scoring is None and not self._owes_base(newest):
            unscored = self._present() - self.history.befores.keys() - self._caught_up
            self._caught_up |= unscored
            has_use = newest.trained or self.history.began_untrained
            self._latecomers = tuple(sorted(unscored)) if has_use else ()
            if self._latecomers:
                done = frozenset(self.history.gathered_for(0))
                order = t.StartEvaluation(last=True, latecomers=self._latecomers, done=done)
                self._begin(newest, order, now)
        return bool(self._latecomers) or self.score(newest, now, last=True)

    def score_start(self, start: Record, now: float) -> None:
        """Again, if many of the offices here are new or have reread, and so could not compare."""
        history, present = self.history, self._present()
        known = present & history.best.keys()
        is_same_text = self._start.history.batches in (None, history.batches)
        can_compare = is_same_text and 2 * len(known) > len(present)
        if self.is_at_scored_start and present and not can_compare:
            done = frozenset(history.gathered_for(start.trained))
            self._begin(start, t.StartEvaluation(done=done), now)
        else:
            self.score(start, now)

    def score(self, newest: Record, now: float, last: bool = False) -> bool:
        """Returns whether that checkpoint's score is still to come."""
        history = self.history
        again = last and history.latest_was_interim
        if history.latest_checkpoint >= newest.trained and not again:
            return False
        if self.scoring is None and self._owes_base(newest):
            present, done = tuple(sorted(self._present())), frozenset(history.gathered_for(0))
            self._begin(Record(), t.StartEvaluation(last, latecomers=present, done=done), now)
        elif self.scoring is None:
            self._asked = {*(self._asked or ()), *self._present()} if last else None
            befores = history.befores if last else {}
            done = frozenset(history.gathered_for(newest.trained))
            self._begin(newest, t.StartEvaluation(last, befores, done=done), now)
        return True

    def _owes_base(self, newest: Record) -> bool:
        """Checkpoints overtook its evaluation, and then the generation ended."""
        is_unscored = self.history.latest_checkpoint < 0 and not self.history.points
        return is_unscored and bool(newest.trained and self._present())

    def _present(self) -> set[str]:
        """The offices that can score now."""
        return self.directory.scorers & self.directory.owners.keys()

    def _voters(self) -> int:
        """The job's offices that it still waits for. At the end, only those that ever came."""
        directory, offices = self.directory, self.measures.remaining(())
        if self._asked is not None:
            offices &= directory.accounts.keys()
        return len(offices - (directory.answered - directory.scorers))

    def _begin(self, record: Record, order: t.StartEvaluation, now: float) -> None:
        self.scoring, self._began_at, self._awaited = record, now, set(self.servers)
        self._outdated, self._kept_at = set(), now
        for server in self.servers:
            self.core.emit(ToShard(server, order))

    def take(self, server: str, part: t.Scored, now: float) -> None:
        if self.scoring is None:
            return
        if part.scores:
            self._gather(self.scoring, part, now)
            return
        self._awaited.discard(server)
        if self._awaited:
            return
        record, self.scoring = self.scoring, None
        if self._latecomers:
            self._latecomers = ()
            if not self.history.began_untrained:
                self.history = self.history.with_base(self.history.gathered_for(0))
            return
        scores, is_interim = self.history.gathered_for(record.trained), self._asked is None
        if self._asked is not None and self._present() - self._asked - scores.keys():
            return  # some came back meanwhile, and `score_last` asks them next
        scored = replace(record.candidate, scores=scores)
        history = self.history.with_scores(scored, self._voters(), is_interim)
        self.history, self.loss_rose = history, history.diverged
        if scores and (loss := history.loss_of(scored.number)) is not None:
            self.core.log("evaluate", checkpoint=record.number, loss=loss)
        elif record is self._start and not history.points:
            # Nothing speaks against the checkpoint that we began from, so never go back beyond it.
            self.history = history.with_best(scored)
        took = now - self._began_at
        self._rests_until = self._began_at + LEAST_GAP_FOR_EACH_SECOND_TAKEN * took
        gap = max(LEAST_EVALUATION_GAP_SECONDS, GAP_FOR_EACH_SECOND_TAKEN * took)
        self.due_at = max(now, self._began_at + gap)

    def _gather(self, record: Record, part: t.Scored, now: float) -> None:
        if not self._outdated.isdisjoint(part.scores):
            return
        if self._latecomers and self.history.began_untrained:
            self.history = self.history.with_first(part.scores)
        else:
            number = 0 if self._latecomers else record.trained
            self.history = self.history.with_gathered(number, part.scores)
        can_go_on = record.trained in (0, self.measures.record.trained)  # in another generation
        if can_go_on and now - self._kept_at >= KEEP_SECONDS:
            self._kept_at = now
            self.core.emit(KeepScores())

    def expect(self, job_seconds: float) -> None:
        gap = max(LEAST_EVALUATION_GAP_SECONDS, job_seconds / POINTS_A_JOB)
        self.due_at = min(self.due_at, max(self._began_at + gap, self._rests_until))


def _stage(epochs: float) -> int:
    later = log(max(1, epochs / EPOCHS_ALL_SCORED), EPOCHS_GROWTH)
    return int(min(epochs, EPOCHS_ALL_SCORED) + later)
