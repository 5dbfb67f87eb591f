"""A server's part in scoring the newest checkpoint on its clients' held-out text."""

from collections.abc import Iterable
from heapq import nsmallest
from math import ceil
from zlib import crc32

from splitlap.job import Train
from splitlap.protocol import messages as m
from splitlap.protocol import tier_messages as t
from splitlap.protocol.admission import Budget, Costs
from splitlap.protocol.effects import Core, Send
from splitlap.protocol.evaluation import Scores, Sums
from splitlap.protocol.pipeline import Outcome
from splitlap.protocol.session import Session
from splitlap.protocol.shard_effects import HeldOutPass, ToClient

MOST_HELD_OUT_BATCHES = 1024
BUDGET_SHARE = 0.25  # the rest stays with training


class Scoring:
    def __init__(self, core: Core, budget: Budget, costs: Costs, train: Train) -> None:
        self.core, self.budget, self.costs = core, budget, costs
        self.most_tokens = MOST_HELD_OUT_BATCHES * train.micro_batch * train.sequence_length
        self.due: dict[Session, None] = {}  # these wait for room in the budget
        self._under_way: set[Session] = set()
        self._most_under_way, self._sampled = 1, False
        self._scores: Scores | None = None
        self._queue: list[tuple[Session, bytes]] = []

    @property
    def needs_room(self) -> bool:
        return bool(self.due) and len(self._under_way) < self._most_under_way

    def start(self, sessions: Iterable[Session], order: t.StartEvaluation) -> None:
        room = self.budget.total if order.last else int(BUDGET_SHARE * self.budget.total)
        self._most_under_way = max(1, room // self.costs.evaluation_bytes)
        able = [session for session in sessions if session.held_out]
        most = max(order.enough or len(able), self._most_under_way)
        self._sampled = most < len(able)
        if self._sampled:  # the same clients each time, since only their own scores compare
            able = nsmallest(most, able, key=lambda session: crc32(session.client.encode()))
        self._scores, self.due = {}, dict.fromkeys(able)

    def advance(self, now: float) -> None:
        if self._scores is None:
            return
        while self.needs_room and self.budget.reserve(self.costs.evaluation_bytes):
            session = next(iter(self.due))
            del self.due[session]
            self._under_way.add(session)
            session.evaluated = 0
            self._ask(session, m.Evaluate(), now)
        if not self.due and not self._under_way:
            self.core.emit(Send(t.Scored(self._scores, self._sampled)))
            self._scores = None

    def skip_the_rest(self) -> None:
        """Clients that have not begun cannot score a checkpoint once a newer one replaces it."""
        self.due = {}

    def take_activation(self, session: Session, payload: bytes, now: float) -> None:
        session.owes_held_out, session.heard_at = False, now
        session.evaluated += 1
        self._queue.append((session, payload))

    def take_score(self, session: Session, score: m.Score, now: float) -> None:
        if self._scores is not None and 0 < score.tokens <= self.most_tokens:
            self._scores[session.client] = Sums(score.loss, score.tokens)
        session.heard_at = now
        self.stop(session)

    def next_pass(self, free_lanes: int) -> HeldOutPass | None:
        if not self._queue:
            return None
        size = min(self.costs.pass_size, ceil(len(self._queue) / free_lanes))
        requests, self._queue = self._queue[:size], self._queue[size:]
        return HeldOutPass(requests)

    def pass_finished(self, task: HeldOutPass, outcomes: list[Outcome], now: float) -> None:
        for (session, _), outcome in zip(task.requests, outcomes, strict=True):
            if session in self._under_way:
                self._ask(session, m.HeldOutOutput(outcome.payload), now)

    def stop(self, session: Session) -> None:
        self.due.pop(session, None)
        session.owes_held_out = False
        if session in self._under_way:
            self._under_way.remove(session)
            self.budget.release(self.costs.evaluation_bytes)
            self._queue = [each for each in self._queue if each[0] is not session]

    def involves(self, session: Session) -> bool:
        return session in self.due or session in self._under_way

    def _ask(self, session: Session, message: m.Message, now: float) -> None:
        session.expect(now)
        session.owes_held_out, session.granted_at_held_out = True, session.granted
        self.core.emit(ToClient(session.link, message))
