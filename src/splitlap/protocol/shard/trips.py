"""An accepted micro-batch from its Activation to its one ending: a Result, or a reported drop.

The methods are in the order of its stages (`session.Stage`). Between them, `pipeline.py` gives it a
slot and picks it for a pass, and `server/worker.py` computes that.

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

    def accept(self, session: Session, message: m.Activation, now: float) -> None:
        seq, base = message.seq, session.use_credit(now)
        self.pipeline.note_answer(session.last_answer)
        # A stalled client's credit no longer counts as open.
        self.desk.workload.note_answer(min(session.last_answer, session.stall_seconds))
        trip = session.trips[seq] = Trip(
            session,
            seq,
            base,
            message.payload,
            replay=not ledger.is_new(session.server_set, Ranges((seq, seq + 1))),
            has_slot=not self.pipeline.bound,
            waiting_since=now,
            reference=message.reference,
        )
        self.pipeline.arrived.append(trip)
        self._log("accept", trip)

    def finish_forward(self, task: Pass, outcomes: list[Outcome], now: float) -> None:
        for trip, outcome in zip(task.trips, outcomes, strict=True):
            if outcome.refusal:
                self.decline(trip, outcome.refusal)
            if not trip.alive:
                continue
            self.graphs.keep(trip, outcome, task.version)
            trip.take_output(outcome, self.pipeline.version, now)
            trip.session.note_output(now)
            output = m.Output(trip.seq, trip.output, trip.draft, outcome.fine, outcome.reference)
            self.core.emit(ToClient(trip.session.link, output))

    def take_gradient(self, trip: Trip, message: m.Gradient, now: float) -> None:
        session, pipeline = trip.session, self.pipeline
        is_late = not ledger.is_fresh(trip.output_in, pipeline.version, pipeline.bound)
        trip.take_gradient(message, is_late, now)
        pipeline.add_returned(trip)
        is_fresh = pipeline.is_fresh(trip)
        session.note_gradient(trip, is_fresh, now)
        pipeline.note_answer(session.last_turnaround)
        self.desk.workload.note_turnaround(session.last_turnaround)
        if is_fresh and trip.expiring_since is not None:
            self._rest_if_slow(session, now - trip.expiring_since, now)

    def _rest_if_slow(self, session: Session, held_seconds: float, now: float) -> None:
        """A client for which the tier had to wait long rests, or it would set everyone's pace.

        Several such share that allowance.
        """
        if held_seconds <= BRIEF_HOLD_SECONDS:
            return
        if self.pipeline.ends_with_data and session.is_last_in_plan(self.desk.plan.left):
            return  # the job's end waits for it anyway, and the others would only run dry early
        alike = {x for x in self.desk.sessions if x.resting_until and not x.is_prompt}
        session.rest(now + REST_FOR_EACH_SECOND_HELD * held_seconds * len(alike | {session}))
        self.desk.review(session)

    def finish_backward(self, task: Pass, outcomes: list[Outcome], now: float) -> None:
        """The pass has one summed gradient, so all of it joins or none. The rest run again."""
        trips = {}
        for trip, outcome in zip(task.trips, outcomes, strict=True):
            if outcome.refusal:
                self.decline(trip, outcome.refusal)
            else:
                trips[trip] = outcome
        is_outdated = not self.pipeline.can_use(task.version)
        if all(self._may_end(trip, is_outdated) for trip in trips):
            if trips and not task.trips[0].replay:
                self._join(task, trips)
            for trip, outcome in trips.items():
                self._apply(trip, task)
                self._send_result(trip, outcome, now)
            return
        for trip in trips:
            self.graphs.let_go(trip)
        if is_outdated:
            self.pipeline.lose_slots()

    def _may_end(self, trip: Trip, is_outdated: bool) -> bool:
        return trip.alive and self.pipeline.is_fresh(trip) and (trip.replay or not is_outdated)

    def _join(self, task: Pass, trips: dict[Trip, Outcome]) -> None:
        each = [(trip.session.client, trip.tokens) for trip in trips]
        padding = sum(outcome.padding for outcome in trips.values() if not outcome.is_prose)
        tokens, lag = sum(trip.tokens for trip in trips), self.pipeline.version - task.version
        whole = self.pipeline.trip_tokens
        spare = sum(max(0, whole - trip.tokens) for trip in trips if trip.weights)
        task.joined = Accumulate(tokens, len(trips), each, padding, bool(task.lender), lag, spare)
        task.joined.is_round = any(ledger.is_round(trip.seq) for trip in trips)
        self.core.emit(task.joined)
        self.done += len(trips)

    def _apply(self, trip: Trip, task: Pass) -> None:
        trip.session.conduct.accept()
        self.anchors.note(trip)
        if not trip.replay:
            trip.session.note_applied(trip.seq)
            self.ages[self.pipeline.age(trip)] += 1
        self._log(
            "replay" if trip.replay else "apply",
            trip,
            side="server",
            computed_at=trip.output_of if trip.weights else trip.computed_at,
            applied_at=self.pipeline.version,
            lag=self.pipeline.version - task.version,
            tokens=trip.tokens,
            **({"lender": task.lender} if task.lender else {}),
            **({"kept_graph": True} if trip.graph is not None else {}),
        )

    def _send_result(self, trip: Trip, outcome: Outcome, now: float) -> None:
        """The office's half of the gradient then waits for a merge, in `collection.py`."""
        self.results += 1
        self.result_tokens += trip.tokens
        self._remove(trip)
        trip.session.note_result(now)
        if ledger.is_round(trip.seq) and trip.session.takes_bare_results:
            self.collection.waive(trip)
            result = m.Result(trip.seq, b"", self.collection.merges)
        else:
            self.collection.note_result(trip, outcome.padding, outcome.is_prose)
            result = m.Result(trip.seq, outcome.payload, self.collection.merges)
        self.core.emit(ToClient(trip.session.link, result, True))

    # What can befall it on the way.

    def leave_pass(self, task: Pass) -> None:
        for trip in task.trips:
            trip.leave_pass()
            if not trip.alive:
                self.budget.release(self.desk.bytes_of(trip.session))

    def close_version(self, now: float) -> None:
        self.desk.workload.note_version(self.done)
        self.done = 0
        self.graphs.close_version(now)

    def drop_stale(self, now: float) -> None:
        for trip in self.pipeline.stale():
            session = trip.session
            session.note_stale(trip, now)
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
