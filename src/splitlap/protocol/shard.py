"""One server's rules for its shard of the clients, during one generation.

1. Credit reserves a whole trip's bytes (credit.py).
2. An accepted trip ends in a Result or a reported drop (trips.py).
3. A cut is a Close, so the checkpoint has every Result sent before a client's Cut and no later one.

Feed it events, then call `poll` and carry out the effects in order.
"""

from math import ceil

from msgspec.structs import replace

from splitlap.job import Job
from splitlap.protocol import ledger
from splitlap.protocol import messages as m
from splitlap.protocol import tier_messages as t
from splitlap.protocol.admission import Budget, Costs
from splitlap.protocol.collection import Collection
from splitlap.protocol.credit import CreditDesk
from splitlap.protocol.effects import Core, Effect, Send
from splitlap.protocol.pipeline import Outcome, Pass, Pipeline
from splitlap.protocol.scoring import Scoring
from splitlap.protocol.session import Session
from splitlap.protocol.shard_effects import (
    HangUp,
    HeldOutPass,
    Step,
    ToClient,
)
from splitlap.protocol.status import ServerLoad
from splitlap.protocol.tallying import Tallying
from splitlap.protocol.trips import Trips

SLOWEST_LINK_BYTES_A_SECOND = 100_000
SWEEP_SECONDS = 0.1


class Shard(Core):
    def __init__(
        self,
        job: Job,
        costs: Costs,
        generation: int,
        record: ledger.Record,
        block: bytes,
        addresses: dict[str, str],
    ) -> None:
        super().__init__()
        self.job, self.costs, self.generation, self.addresses = job, costs, generation, addresses
        self.checkpoint, self.merges = record.number, record.merges
        self.block = m.Block(block, whole=True)
        self._window = job.train.most_in_flight
        self.sessions: dict[int, Session] = {}
        self.budget = Budget(int(job.server.memory_mib * 2**20))
        self.pipeline = Pipeline(job.train, costs, record.version)
        self.desk = CreditDesk(self, self.budget, costs, self.sessions.values(), self._window)
        self.trips = Trips(self, self.pipeline, self.budget, costs, self.desk)
        self.scoring = Scoring(self, self.budget, costs, job.train)
        self.collection = Collection(self, self.budget, costs, job)
        self.tallying = Tallying(self, self.trips, self.sessions.values(), len(addresses))
        self.now = 0.0
        self.wake_at: float | None = None  # poll again by then, even with no event
        self.running: list[Pass | HeldOutPass] = []
        self._claims: dict[int, m.Hello] = {}
        self._free_seats = 0
        self._swept_at = 0.0

    # Events from clients.

    def from_client(self, link: int, client: str, message: m.Message, now: float) -> None:
        self.now = now
        session = self.sessions.get(link)
        if session is None:
            if isinstance(message, m.Hello) and link not in self._claims:
                self._claims[link] = message
                self.emit(Send(t.Claim(client, link, message)))
            return
        match message:
            case m.Activation(seq, payload):
                self._take_activation(session, seq, payload)
            case m.Gradient(seq) if trip := session.trips.get(seq):
                if trip.gradient is None and trip.output:
                    self.trips.take_gradient(trip, message, now)
                else:
                    self._expel(link, "it sent a gradient out of turn")
            case m.Want(total):
                self._take_want(session, total)
            case m.Contribution(checkpoint) if 0 < checkpoint == session.owes_contribution:
                self.collection.take(session, message, self.merges)
            case m.HeldOutActivation(payload) if session.owes_held_out:
                if session.evaluated < session.held_out:
                    self.scoring.take_activation(session, payload, now)
                else:
                    self._expel(link, "it sent more held-out micro-batches than the job asks for")
            case m.Score() if session.owes_held_out:
                self.scoring.take_score(session, message, now)
            case m.Load(load):
                session.load = load

    def disconnected(self, link: int) -> None:
        self._claims.pop(link, None)
        if link in self.sessions:
            self._end(self.sessions[link])

    def expel(self, link: int, offence: str, last_words: m.Message | None = None) -> None:
        """For a tensor that is malformed, not finite or absurdly large."""
        self._expel(link, offence, last_words, unsound=True)

    def flushed(self, link: int) -> None:
        if session := self.sessions.get(link):
            session.unflushed -= 1
            self.budget.release(self.costs.trip_bytes)
            self.desk.review(session)

    def _take_activation(self, session: Session, seq: int, payload: bytes) -> None:
        if session.used >= session.granted:
            self.desk.refuse(session)
            self._expel(session.link, "it sent a micro-batch without credit", m.Busy())
        elif seq in session.trips or seq >= session.account.per_epoch * self.job.train.epochs:
            self._expel(session.link, "it sent a micro-batch twice, or one that it does not have")
        else:
            self.trips.accept(session, seq, payload, self.now)

    def _take_want(self, session: Session, total: int) -> None:
        if not session.confirmed:
            session.confirmed, session.heard_at = True, self.now
            self.emit(Send(t.Confirm(session.client, session.incarnation)))
        session.wanted = max(session.wanted, total)
        if session.remaining > session.anchor[1]:
            self.desk.anchor(session)
        self.desk.review(session)

    # Events from the leader.

    def from_leader(self, message: t.ToShardMessage, now: float) -> None:
        self.now = now
        match message:
            case t.Seats(count):
                self.tallying.seats_received += count
                self._free_seats += count
            case t.Plan():
                self.desk.follow(message)
            case t.Close():
                self._close_version(message)
            case t.Admit():
                self._admit(message)
            case t.Deny(link, reason, for_good):
                self._claims.pop(link, None)
                self.emit(HangUp(link, reason, m.Refused(reason) if for_good else None))
            case t.Evict(client):
                for session in self._sessions_of(client):
                    self._hang_up(session, "the client connected again")
            case t.Move(client, server, urgent):
                for session in self._sessions_of(client):
                    session.moving_to = self.addresses[server]
                    if urgent:
                        self.scoring.due.pop(session, None)
                    self.desk.review(session)
            case t.Committed():
                self._announce_saved(message)
            case t.StartEvaluation():
                self.scoring.start(self.sessions.values(), message)

    def _admit(self, admit: t.Admit) -> None:
        hello, account = self._claims.pop(admit.link, None), admit.account
        if hello is None:
            self.emit(Send(t.Release(admit.client, account.server_set)))
            return
        self.sessions[admit.link] = Session(
            admit.client,
            admit.link,
            admit.incarnation,
            account,
            account.server_set,
            min(hello.held_out, self.job.train.held_out_batches),
            self._window,
            self.now,
            admit.lead,
            starting=bool(self.pipeline.bound),
        )
        if (hello.generation, hello.checkpoint) != (self.generation, self.checkpoint):
            self.emit(ToClient(admit.link, self.block))
        welcome = m.Welcome(
            self.generation, admit.incarnation, self.checkpoint, self.merges, account
        )
        self.emit(ToClient(admit.link, welcome))

    def _close_version(self, close: t.Close) -> None:
        self.emit(Step(close))
        self.pipeline.version += 1
        self.trips.close_version(self.now)
        self.tallying.closed = {}
        if close.cut is not None:
            sessions = list(self.sessions.values())
            self.tallying.closed = {session.client: session.server_set for session in sessions}
            self.collection.start(close.cut, sessions, self.now)
        # Now, because the leader reads from the order of Closed and Release which side of the cut
        # a released ledger lies on.
        self._advance()

    def _announce_saved(self, committed: t.Committed) -> None:
        self.checkpoint, self.merges = committed.checkpoint, committed.merges
        self.scoring.skip_the_rest()
        news = None
        if committed.block is not None and committed.news is not None:
            self.block, news = m.Block(committed.block, True), m.Block(committed.news, False)
        for session in self.sessions.values():
            session.account = committed.accounts[session.client]
            if news is not None:
                self.emit(ToClient(session.link, news))
            saved = m.Saved(self.checkpoint, self.merges, session.account)
            self.emit(ToClient(session.link, saved))

    # Events from compute.

    def set_pace(self, seconds_per_micro_batch: float) -> None:
        self.desk.workload.pace = seconds_per_micro_batch

    def stepped(self) -> None:
        self.pipeline.weights_version += 1
        if self.pipeline.on_current_weights:
            self.trips.graphs.let_all_go()

    def pass_finished(self, task: Pass | HeldOutPass, outcomes: list[Outcome], now: float) -> None:
        self.now = now
        self.running = [each for each in self.running if each is not task]
        if isinstance(task, HeldOutPass):
            self.scoring.pass_finished(task, outcomes, now)
            return
        self.trips.leave_pass(task)
        for trip, outcome in zip(task.trips, outcomes, strict=True):
            if not outcome.sound and trip.alive:
                self.trips.drop(trip, "invalid")
                self.expel(trip.session.link, "its tensors were not finite, or absurdly large")
        if task.kind == "backward":
            self.trips.finish_backward(task.trips, outcomes, now)
        else:
            self.trips.finish_forward(task, outcomes, now)

    # Decisions.

    def poll(self, now: float) -> list[Effect]:
        self.now = now
        if now - self._swept_at > SWEEP_SECONDS:
            self._sweep()
        self.collection.advance(now)
        self.scoring.advance(now)
        self._advance()
        return self.take_effects()

    def shut_down(self) -> list[Effect]:
        """The generation is over. Accepted work is reported before it is forgotten."""
        for session in self.sessions.values():
            self.trips.report_rolled_back(session)
        self.log("shut_down", peak_held_bytes=self.budget.peak)
        return self.take_effects()

    def report(self, measured: ServerLoad) -> t.Report:
        load = replace(
            measured,
            held_bytes=self.budget.held,
            peak_held_bytes=self.budget.peak,
            budget_bytes=self.budget.total,
            refused=self.desk.refusals,
            dropped_stale=self.trips.drops["stale"],
            abandoned=self.trips.drops["abandoned"],
            ages=dict(self.trips.ages),
        )
        working = {s.client: s.load for s in self.sessions.values() if s.remaining}
        return t.Report(load, working)

    def _sweep(self) -> None:
        now = self._swept_at = self.now
        bulk = 2 * self.costs.contribution_bytes + self.costs.trip_bytes
        patience = self.job.clients.patience_seconds + bulk / SLOWEST_LINK_BYTES_A_SECOND
        for session in list(self.sessions.values()):
            if now - session.heard_at > patience and session.owes:
                self._expel(session.link, "it made no progress on the work that it had begun")
            elif session.moving_to and not (session.owes or self._has_work_for(session)):
                self._hang_up(session, "moved to another server", m.Redirect(session.moving_to))
        stalled = [each for each in self.sessions.values() if each.is_stalled(now)]
        self.pipeline.park(stalled)
        for session in stalled:
            self.collection.hurry(session, now)

    def _has_work_for(self, session: Session) -> bool:
        involved = self.scoring.involves(session) or self.collection.involves(session)
        return involved or bool(session.trips)

    def _advance(self) -> None:
        pipeline, now = self.pipeline, self.now
        self.trips.drop_stale(now)
        expiring = pipeline.expiring(now)
        # A server never sits on seats that another could fill.
        seats, self._free_seats = self._free_seats, 0
        paused = self.scoring.needs_room or self.collection.needs_room
        seats_wanted, waiting = self.desk.grant(
            None if pipeline.bound else seats, paused, pipeline.version, now
        )
        graphs = self.trips.graphs.most_at_once(self._spare_bytes(), self._seats_a_version())
        if self.desk.plan.most_credit == 0:
            graphs = 0  # a slow server is offered no seats: its trips must age to take theirs
        if graphs:
            self.trips.graphs.give_up_late(now)
        if pipeline.bound:
            pipeline.most_booked = graphs and graphs + 1  # the next one's seat is then in hand
            seats_wanted = pipeline.seat(seats, expiring, now)
        while len(self.running) < self.costs.lanes and (task := self._next_pass(bool(graphs))):
            self.running.append(task)
            self.emit(task)
        tally_at = self.tallying.next_at(len(expiring), bool(self.running))
        self.wake_at = tally_at if now < tally_at else None
        if self.wake_at is None:
            self.tallying.send(seats_wanted, len(expiring), waiting, now)

    def _next_pass(self, relies_on_graphs: bool) -> Pass | HeldOutPass | None:
        pipeline, graphs, running = self.pipeline, self.trips.graphs, self.running
        if task := self.scoring.next_pass(self.costs.lanes - len(running)):
            return task
        if relies_on_graphs:
            building = sum(isinstance(each, Pass) and each.kind == "forward" for each in running)
            spare = self._spare_bytes() - building * graphs.bytes_each
            return pipeline.next_pass_with_graphs(
                spare if spare > graphs.bytes_each else 0, running, self.now
            )
        spare = self._spare_bytes() // self.costs.lanes if graphs.last() else 0
        return pipeline.next_pass(self._most_forwarded(), spare, running, self.now)

    def _spare_bytes(self) -> int:
        """For more graphs."""
        for_trips = len(self.sessions) * (self._window + 1) * self.costs.trip_bytes
        return self.budget.total - max(for_trips + self.trips.graphs.held_bytes, self.budget.held)

    def _seats_a_version(self) -> float:
        plan = self.desk.plan
        return plan.batch * min(1, self.tallying.last.active_clients / max(1, plan.active_clients))

    def _most_forwarded(self) -> int:
        """How far this server may run ahead of its backward passes."""
        seats = self._seats_a_version()
        still_fresh = max(1, ceil(self.pipeline.bound * seats))
        return min(still_fresh, self.desk.workload.most_forwarded(ceil(seats)))

    # Endings.

    def _hang_up(self, session: Session, reason: str, last_words: m.Message | None = None) -> None:
        self._end(session)
        self.emit(HangUp(session.link, reason, last_words))

    def _expel(
        self, link: int, offence: str, last_words: m.Message | None = None, unsound: bool = False
    ) -> None:
        if link in self.sessions:
            self.log("expel", client=self.sessions[link].client, reason=offence)
            self._end(self.sessions[link], offence, unsound)
        self.emit(HangUp(link, offence, last_words))

    def _end(self, session: Session, offence: str = "", unsound: bool = False) -> None:
        lead = session.lead_over(self.desk.plan.left)
        for trip in list(session.trips.values()):
            self.trips.drop(trip, "abandoned")
        unused = session.granted - session.used + session.unflushed
        self.budget.release(unused * self.costs.trip_bytes)
        self.scoring.stop(session)
        session.ended = True
        self.desk.review(session)
        self.collection.stop(session)
        del self.sessions[session.link]
        self.emit(Send(t.Release(session.client, session.server_set, offence, unsound, lead)))

    def _sessions_of(self, client: str) -> list[Session]:
        return [session for session in self.sessions.values() if session.client == client]
