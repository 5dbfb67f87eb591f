"""An accepted micro-batch from its Activation to its one ending: a Result, or a reported drop.

A gradient joins the open version only in `finish_backward`, and only then is tensor 4 sent. A
trip is dropped as stale only if K versions passed while its office had it.
"""

from collections import Counter

from splitlap.protocol import ledger
from splitlap.protocol import messages as m
from splitlap.protocol.effects import Core
from splitlap.protocol.ranges import Ranges
from splitlap.protocol.shard.admission import Budget, Costs
from splitlap.protocol.shard.anchors import Anchors
from splitlap.protocol.shard.collection import Collection
from splitlap.protocol.shard.credit import CreditDesk
from splitlap.protocol.shard.effects import Accumulate, ToClient
from splitlap.protocol.shard.graphs import Graphs
from splitlap.protocol.shard.pipeline import Outcome, Pass, Pipeline
from splitlap.protocol.shard.session import Session, Trip

BRIEF_HOLD_SECONDS = 1.5
REST_FOR_EACH_SECOND_HELD = 4


class Trips:
    def __init__(
        self,
        core: Core,
        pipeline: Pipeline,
        budget: Budget,
        costs: Costs,
        desk: CreditDesk,
        collection: Collection,
        anchors: Anchors,
    ) -> None:
        self.anchors = anchors
        self.core, self.pipeline, self.budget = core, pipeline, budget
        self.costs, self.desk, self.collection = costs, desk, collection
        self.done = 0  # gradients in the open version
        self.results = self.result_tokens = 0
        self.drops: Counter[str] = Counter()
        self.ages: Counter[int] = Counter()
        self.graphs = Graphs(pipeline, budget, desk.workload)

    def accept(self, session: Session, seq: int, payload: bytes, now: float) -> None:
        session.used += 1
        session.last_answer = now - session.credited_at.popleft()
        self.pipeline.slowest_seconds = max(self.pipeline.slowest_seconds, session.last_answer)
        if session.used == 1:  # a gradient takes two tensors
            session.has_poor_link = 2 * session.last_answer > session.hold_seconds
        # A stalled client's credit no longer counts as open.
        self.desk.workload.note_answer(min(session.last_answer, session.stall_seconds))
        session.heard_at = now
        replay = not ledger.is_new(session.server_set, Ranges((seq, seq + 1)))
        trip = Trip(
            session,
            seq,
            session.credits.popleft(),
            payload,
            replay,
            scheduled=not self.pipeline.bound,
            waiting_since=now,
        )
        session.trips[seq] = trip
        self.pipeline.arrived.append(trip)
        self._log("accept", trip)

    def take_gradient(self, trip: Trip, message: m.Gradient, now: float) -> None:
        session = trip.session
        trip.gradient, trip.mask, trip.tokens = message.payload, message.mask, message.tokens
        trip.weights, trip.waiting_since = message.weights, now
        trip.late = not ledger.is_fresh(trip.output_in, self.pipeline.version, self.pipeline.bound)
        self.pipeline.add_returned(trip)
        session.awaited_gradients -= 1
        session.heard_at, session.is_prompt = now, now < trip.held_until
        session.has_poor_link &= not session.is_prompt
        took, workload = now - trip.output_at, self.desk.workload
        session.last_turnaround = took
        self.pipeline.slowest_seconds = max(self.pipeline.slowest_seconds, took)
        session.turnaround += 0.25 * (took - session.turnaround)
        workload.turnaround += 0.05 * (took - workload.turnaround)
        if not self.pipeline.is_fresh(trip):
            return
        session.fresh_turnaround += 0.25 * (took - session.fresh_turnaround)
        # A client for which the tier had to wait long rests, so that it cannot set everyone's pace.
        # Several such share that allowance.
        held = 0 if trip.expiring_since is None else now - trip.expiring_since
        if held > BRIEF_HOLD_SECONDS:
            # Unless the job's end waits for it anyway: the others would only run dry early.
            if self.pipeline.ends_with_data and session.is_last_in_plan(self.desk.plan.left):
                return
            alike = {x for x in self.desk.sessions if x.resting_until and not x.is_prompt}
            session.resting_until = now + REST_FOR_EACH_SECOND_HELD * held * len(alike | {session})
            self.desk.review(session)

    def leave_pass(self, task: Pass) -> None:
        for trip in task.trips:
            trip.in_pass, trip.weights_at = False, None
            if not trip.alive:
                self.budget.release(self.desk.bytes_of(trip.session))

    def finish_forward(self, task: Pass, outcomes: list[Outcome], now: float) -> None:
        pipeline = self.pipeline
        for trip, outcome in zip(task.trips, outcomes, strict=True):
            if outcome.refusal:
                self.decline(trip, outcome.refusal)
            if not trip.alive:
                continue
            trip.output_in = pipeline.version
            self.graphs.keep(trip, outcome, task.version)
            trip.output, trip.draft, trip.output_at = outcome.payload, outcome.draft, now
            trip.held_until = now + trip.session.hold_seconds
            trip.session.expect(now)
            trip.session.awaited_gradients += 1
            trip.starting_output = outcome.reference
            output = m.Output(trip.seq, trip.output, trip.draft, outcome.fine, outcome.reference)
            self.core.emit(ToClient(trip.session.link, output))

    def finish_backward(self, task: Pass, outcomes: list[Outcome], now: float) -> None:
        trips = {}
        for trip, outcome in zip(task.trips, outcomes, strict=True):
            if outcome.refusal:
                self.decline(trip, outcome.refusal)
            else:
                trips[trip] = outcome
        # The pass has one summed gradient, so all of it joins or none. The rest run again.
        pipeline = self.pipeline
        lag, outdated = pipeline.version - task.version, not pipeline.can_use(task.version)
        if not all(t.alive and pipeline.is_fresh(t) and (t.replay or not outdated) for t in trips):
            for trip in trips:
                self.graphs.let_go(trip)
            if outdated:
                pipeline.lose_slots()
            return
        if trips and not task.trips[0].replay:
            each = [(trip.session.client, trip.tokens) for trip in trips]
            padding = sum(each.padding for each in trips.values() if not each.is_prose)
            tokens = sum(trip.tokens for trip in trips)
            task.joined = Accumulate(tokens, len(trips), each, padding, bool(task.lender), lag)
            self.core.emit(task.joined)
            self.done += len(trips)
        for trip, outcome in trips.items():
            session = trip.session
            session.conduct.accept()
            self.anchors.note(trip)
            if not trip.replay:
                session.server_set = session.server_set.plus(trip.seq)
                self.ages[self.pipeline.age(trip)] += 1
            self._log(
                "replay" if trip.replay else "apply",
                trip,
                side="server",
                computed_at=trip.computed_at,
                applied_at=self.pipeline.version,
                lag=lag,
                tokens=trip.tokens,
                **({"lender": task.lender} if task.lender else {}),
                **({"kept_graph": True} if trip.graph is not None else {}),
            )
            self.results += 1
            self.result_tokens += trip.tokens
            self._remove(trip)
            session.expect(now)
            session.stale_rounds, session.starting = 0, False
            session.unflushed += 1
            self.collection.note_result(trip, outcome.padding, outcome.is_prose)
            result = m.Result(trip.seq, outcome.payload, self.collection.merges)
            self.core.emit(ToClient(session.link, result, True))

    def close_version(self, now: float) -> None:
        self.done = 0
        self.graphs.close_version(now)

    def drop_stale(self, now: float) -> None:
        for trip in self.pipeline.stale():
            session = trip.session
            if trip.output_at >= session.dropped_at:
                session.stale_rounds, session.dropped_at = session.stale_rounds + 1, now
                session.has_poor_link |= session.stale_rounds > 1  # once is an outage
            if trip.late:
                self.core.emit(ToClient(session.link, m.Drop(trip.seq, self.pipeline.age(trip))))
                self.drop(trip, "stale")
            else:
                self.graphs.let_go(trip)
                self.pipeline.redo(trip)

    def decline(self, trip: Trip, reason: str) -> None:
        if trip.alive:
            self.drop(trip, "invalid")
            self.collection.decline(trip.session, trip.seq, reason)

    def drop(self, trip: Trip, reason: str) -> None:
        self.drops[reason] += 1
        trip.session.release(trip.base)
        self._log("drop", trip, side="server", reason=reason, age=self.pipeline.age(trip))
        self._remove(trip)
        if not trip.in_pass:  # else its bytes are in use until the pass ends
            self.budget.release(self.desk.bytes_of(trip.session))

    def report_rolled_back(self, session: Session) -> None:
        for trip in session.trips.values():
            self._log("drop", trip, side="server", reason="rolled_back", age=0)

    def _remove(self, trip: Trip) -> None:
        self.graphs.let_go(trip)
        self.pipeline.remove(trip)
        del trip.session.trips[trip.seq]
        self.desk.review(trip.session)

    def _log(self, event: str, trip: Trip, **fields: object) -> None:
        session = trip.session
        self.core.log_trip(event, session.client, session.account.per_epoch, trip.seq, **fields)
