"""A server's part in scoring a checkpoint on its clients' held-out text."""

from bisect import insort
from collections.abc import Collection, Iterable
from itertools import groupby
from math import ceil
from statistics import median_low

from msgspec.structs import replace

from splitlap.job import Train
from splitlap.protocol import messages as m
from splitlap.protocol import tier_messages as t
from splitlap.protocol.effects import Core, Send
from splitlap.protocol.evaluation import Sums
from splitlap.protocol.ledger import EARLIER, UNTRAINED
from splitlap.protocol.marks import OfficeMarks, Recital
from splitlap.protocol.ranges import Ranges
from splitlap.protocol.rounds import ROUNDS_FROM
from splitlap.protocol.shard.admission import Budget, Costs
from splitlap.protocol.shard.effects import HeldOutPass, ToClient
from splitlap.protocol.shard.feed import Feed
from splitlap.protocol.shard.pipeline import Outcome
from splitlap.protocol.shard.session import Session

MOST_HELD_OUT_BATCHES = 1024
LEAST_SECONDS_AWAITED = 10
MOST_SILENT_ROUNDS = 3  # an office answers in order, so the next would wait in vain too
TURNAROUNDS_AWAITED = 8  # held-out tensors have up to four times the bits
BUDGET_SHARE = 0.25  # the rest stays with training


class Scoring:
    def __init__(self, core: Core, budget: Budget, costs: Costs, train: Train, feed: Feed) -> None:
        self.feed, self._block = feed, feed.saved
        self.core, self.budget, self.costs = core, budget, costs
        self._batch_tokens = train.micro_batch * train.longest
        self.most_tokens = MOST_HELD_OUT_BATCHES * self._batch_tokens
        self._only_last = not train.scored_batches  # to check the model that is handed over
        self.due: dict[Session, None] = {}  # these wait for room in the budget
        self._under_way: dict[Session, float] = {}  # when each was last asked for something
        self._most_under_way, self._largest = 1, costs.evaluation_bytes
        self._order: t.StartEvaluation | None = None
        self._queue: list[tuple[Session, bytes]] = []
        self._passes: dict[Session, HeldOutPass] = {}  # whose output each one awaits
        self._leaving: set[Session] = set()  # to go on with the last scoring at another server

    @property
    def needs_room(self) -> bool:
        return bool(self.due) and len(self._under_way) < self._most_under_way

    @property
    def _is_shown(self) -> bool:
        """Whether the scores are shown.

        Those of a kept checkpoint only help to choose one.
        """
        return self._order is not None and (not self._order.kept or bool(self._order.overtaken))

    def start(self, sessions: Iterable[Session], order: t.StartEvaluation, earlier: bytes) -> None:
        """Begins a round. `earlier` is the client block to score, if it is for latecomers."""
        able = [x for x in sessions if x.held_out and x.silent_rounds < MOST_SILENT_ROUNDS]
        if self._only_last and not (order.last or order.is_check):
            able = []
        elif order.latecomers:
            able = [session for session in able if session.client in order.latecomers]
        self._order = order
        able.sort(key=lambda session: -session.held_out)
        self.due = dict.fromkeys(each for each in able if each.client not in order.done)
        self._largest = max(map(self._bytes_of, self.due), default=self._largest)
        for session in self.due:
            session.is_scoring = True
        self.core.log("reached", point="scoring", offices=len(self.due))
        block = order.overtaken or (EARLIER if order.kept else UNTRAINED)
        newest = self.feed.at_barrier if order.is_ahead else self.feed.saved
        self._block = m.Block(block, earlier, True, False) if earlier else newest

    def advance(self, draining: bool, now: float) -> None:
        if self._order is None:
            return
        self._most_under_way = self._fitting(draining)
        while self.needs_room and self.budget.reserve(self._bytes_of(next(iter(self.due)))):
            session = next(iter(self.due))
            del self.due[session]
            session.scores_base = session.may_be_known and self._order.is_untrained
            session.base_loss = None
            self._begin(session, now)
        if not (self.due or self._under_way or self._leaving):
            self.core.log("reached", point="scores")
            self.core.emit(Send(t.Scored()))
            self._order = None

    def leave_out_stragglers(
        self, sessions: Collection[Session], patience: float, now: float
    ) -> list[Session]:
        """Drops from the round the late offices that show no sign of work, and returns them.

        As with a trip, an office is at work while its link carries bytes or its computing may last.
        """
        usual = median_low(each.turnaround for each in sessions) if self._under_way else 0
        since = now - max(LEAST_SECONDS_AWAITED, TURNAROUNDS_AWAITED * usual)
        late = [each for each, at in self._under_way.items() if each.owes_held_out and at < since]
        silent = [each for each in late if each.silence(now) > each.short_patience(patience)]
        for session in silent:
            session.silent_rounds += 1
            self.leave_out(session)
        return silent

    def call_off(self) -> list[Session]:
        """Ends the round, and returns those who had yet to score."""
        sessions = [*self.due, *self._under_way]
        for session in sessions:
            self.leave_out(session)
        return sessions

    def let_move(self, session: Session) -> None:
        """The round lasts until it has gone, or the next would have it begin again here."""
        goes_on = session.is_scoring and self._order is not None and self._order.last
        self.leave_out(session)
        if goes_on:
            self._leaving.add(session)

    def leave_out(self, session: Session) -> None:
        session.evaluations_missed += session in self._under_way
        self.stop(session)

    def awaits(self, session: Session, number: int) -> bool:
        return session.owes_held_out and number == session.evaluations_missed

    def take_activation(self, session: Session, payload: bytes, index: int, now: float) -> None:
        """An office sends one at a time, so the round ends soonest if the longest go first."""
        session.owes_held_out, session.heard_at = False, now
        session.evaluated = min(max(session.evaluated, index) + 1, session.held_out)
        insort(self._queue, (session, payload), key=lambda x: x[0].evaluated - x[0].held_out)

    def take_score(self, session: Session, score: m.Score, now: float) -> None:
        session.heard_at = now
        scores, marks = {}, {}
        if 0 < score.tokens <= self.most_tokens:
            has_record = session.base_loss is not None and not session.lacks_history
            scores[session.client] = Sums(score.loss, score.tokens, session.base_loss, has_record)
        if session.scores_base:
            session.scores_base = False
            session.base_loss = scores[session.client].mean if scores else None
            self._begin(session, now)
            return
        own = score.marks
        if own.recital and not self._could_count(session, own.recital):
            own = replace(own, recital=None)
        if own != OfficeMarks() and self._is_shown:
            marks[session.client] = own
        if scores or marks:
            self.core.emit(Send(t.Scored(scores, marks)))
        self.stop(session)

    def next_pass(self, free_lanes: int) -> HeldOutPass | None:
        if not self._queue:
            return None
        size = min(self.costs.pass_size, ceil(len(self._queue) / free_lanes))
        of_base, alike = next(groupby(self._queue[:size], lambda each: _is_of_base(each[0])))
        requests = list(alike)
        self._queue = self._queue[len(requests) :]
        task = HeldOutPass(requests, of_base)
        self._passes |= {session: task for session, _ in requests}
        return task

    def pass_finished(self, task: HeldOutPass, outcomes: list[Outcome], now: float) -> None:
        for (session, _), outcome in zip(task.requests, outcomes, strict=True):
            if self._passes.get(session) is task:
                del self._passes[session]
                session.reference = b""
                self._ask(session, m.HeldOutOutput(outcome.payload, outcome.reference), now)

    def stop(self, session: Session) -> None:
        self.due.pop(session, None)
        self._passes.pop(session, None)
        self._leaving.discard(session)
        session.owes_held_out = session.is_scoring = False
        session.reference = b""
        if session in self._under_way:
            del self._under_way[session]
            self.budget.release(self._bytes_of(session))
            self._queue = [each for each in self._queue if each[0] is not session]

    def _begin(self, session: Session, now: float) -> None:
        assert self._order is not None
        session.evaluated = 0
        self.feed.catch_up(session)
        lacking = b"" if self._block.id in (*session.kept, session.block) else self._block.payload
        number, before = session.evaluations_missed, self._order.before.get(session.client)
        with_test = self._is_shown and not session.scores_base
        with_answers = with_test and not self._order.is_untrained
        passes = self._passes_to_check(session) if with_answers else 0
        wanted = session.scores_base, with_test, with_answers, passes, self._order.is_check
        order = m.Evaluate(self._block.id, lacking, number, before, *wanted, may_go_on=True)
        self._ask(session, order, now)

    def _passes_to_check(self, session: Session) -> int:
        """Recital is measured at the end, and on the way once an office's text is repeated."""
        assert self._order is not None
        taught = session.server_set & Ranges.below(ROUNDS_FROM)
        own = ceil(len(taught) / max(1, session.account.size(1)))
        if self._order.is_check or not (self._order.last or own > 1):
            return 0
        return max(own, 1) + 1 if session.may_be_known else own

    def _could_count(self, session: Session, counts: Recital) -> bool:
        """A faulty office must not keep back a model that it never taught, or has not tried."""
        tokens = session.evaluated * self._batch_tokens
        are_possible = all(x.given <= x.tried <= tokens for x in (counts.passages, counts.names))
        return are_possible and self._passes_to_check(session) > 0

    def _fitting(self, draining: bool) -> int:
        room = self.budget.total if draining else int(BUDGET_SHARE * self.budget.total)
        return max(1, room // self._largest)

    def _bytes_of(self, session: Session) -> int:
        return session.scale * self.costs.evaluation_bytes

    def _ask(self, session: Session, message: m.Message, now: float) -> None:
        session.expect(now)
        self._under_way[session] = now
        session.owes_held_out, session.granted_at_held_out = True, session.granted
        self.core.emit(ToClient(session.link, message))


def _is_of_base(session: Session) -> bool:
    return session.scores_base or session.asks_base
