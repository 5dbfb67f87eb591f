"""One server's rules for its shard of the clients, during one generation.

1. Credit reserves a whole trip's bytes (credit.py).
2. An accepted trip ends in a Result or a reported drop (trips.py).
3. The client's half of it joins a merge in a contribution (collection.py), and the merged block
   reaches each client before its next credit (feed.py).
4. A barrier is a Close with a merge, so a checkpoint has exactly what the ledgers show then.
5. A tensor that fails a check is declined, and an office that keeps failing is paused (conduct.py).
6. A pass may run on another server's lane (borrowing.py, lending.py).
7. Anchors stand in for idle offices, in passes of their own (anchors.py, stand_ins.py).

Feed it events, then call `poll` and carry out the effects in order.
"""

from collections import defaultdict, deque
from math import ceil

from msgspec.structs import replace

from splitlap.job import Job
from splitlap.planning.lengths import trip_scale
from splitlap.protocol import ledger
from splitlap.protocol import messages as m
from splitlap.protocol import tier_messages as t
from splitlap.protocol.effects import Core, Effect, Send
from splitlap.protocol.loans import Answer
from splitlap.protocol.shard.admission import Budget, Costs
from splitlap.protocol.shard.anchors import Anchors
from splitlap.protocol.shard.borrowing import Borrowing
from splitlap.protocol.shard.collection import Collection
from splitlap.protocol.shard.conduct import Conduct
from splitlap.protocol.shard.credit import CreditDesk
from splitlap.protocol.shard.effects import (
    AnchorPass,
    HangUp,
    HeldOutPass,
    Step,
    TargetPass,
    ToClient,
)
from splitlap.protocol.shard.feed import Feed
from splitlap.protocol.shard.idle import Idle
from splitlap.protocol.shard.kept import Kept
from splitlap.protocol.shard.lane_waits import lane_waits
from splitlap.protocol.shard.lending import GuestPass, Lending
from splitlap.protocol.shard.pipeline import Outcome, Pass, Pipeline
from splitlap.protocol.shard.scoring import Scoring
from splitlap.protocol.shard.session import SHORT_PATIENCE_SECONDS, Session, Stage, Trip
from splitlap.protocol.shard.stand_ins import StandIns
from splitlap.protocol.shard.tallying import Tallying
from splitlap.protocol.shard.trips import Trips
from splitlap.protocol.status import ServerLoad
from splitlap.protocol.waits import LaneClock

SLOW_LINK_BYTES_A_SECOND = 100_000
SLOWEST_LINK_BYTES_A_SECOND = 4_000
SWEEP_SECONDS = 0.1
FEWEST_PROVIDED_FOR = 32  # trips, whose room no graph may take
RESERVED_SHARE = 1 / 3  # of its slots, at one time

AnyPass = Pass | HeldOutPass | GuestPass | AnchorPass | TargetPass


class Shard(Core):
    def __init__(
        self,
        job: Job,
        costs: Costs,
        generation: int,
        record: ledger.Record,
        block: bytes,
        addresses: dict[str, str],
        anchors: Kept | None = None,
    ) -> None:
        super().__init__()
        self.job, self.costs, self.generation, self.addresses = job, costs, generation, addresses
        self.checkpoint = record.number
        self.feed = Feed(self, generation, record, block)
        self._window = job.train.most_in_flight
        self.sessions: dict[int, Session] = {}
        self.budget = Budget.of(job, costs)
        self.pipeline = Pipeline(job.train, costs, record.version, self.budget.old_weights)
        sessions, budget = self.sessions.values(), self.budget
        self.idle = Idle()
        self.desk = CreditDesk(self, budget, costs, sessions, self.idle.awake, job.train, self.feed)
        self.collection = Collection(self, budget, costs, job.train, self.idle.awake, record)
        kept = Kept() if anchors is None else anchors
        kept.follow(record.accounts)
        kept.begin_at(record.version)
        self.anchors = Anchors(self, budget, costs, job, self.feed, kept)
        self.stand_ins = StandIns(self, self.anchors, self.pipeline, self.collection)
        self.trips = Trips(
            self, self.pipeline, budget, costs, self.desk, self.collection, self.anchors
        )
        self.borrowing = Borrowing(self, self.trips)
        self.lending = Lending(self, self.pipeline, budget, self._spare_bytes)
        self.scoring = Scoring(self, budget, costs, job.train, self.feed)
        self.tallying = Tallying(
            self, self.trips, self.idle, len(addresses), self.borrowing.trips_at
        )
        self.weights = t.Weigh()
        self._sketches: defaultdict[str, list[t.Sketch]] = defaultdict(list)
        self.now = 0.0
        self.wake_at: float | None = None  # poll again by then, even with no event
        self.running: list[AnyPass] = []
        self._merging: deque[tuple[int, bool]] = deque()  # version, and whether a barrier
        self._order_ahead: t.StartEvaluation | None = None  # that waits for the barrier's merge
        self._claims: dict[int, m.Hello] = {}
        self._free_slots = 0
        self._lane_clock = LaneClock()
        self._has_just_scored = self._has_just_held = False
        self._swept_at = self._closed_at = 0.0
        self._trained = 0, 0.0  # the results so far, and when the last was seen

    # Events from clients.

    def from_client(
        self, link: int, client: str, message: m.Message, now: float, refusal: str = ""
    ) -> None:
        """Handles an office's message. `refusal` is what the shell found wrong with its tensor."""
        self.now = now
        session = self.sessions.get(link)
        if session is None:
            if isinstance(message, m.Hello) and link not in self._claims:
                self._claims[link] = message
                self.emit(Send(t.Claim(client, link, message, refusal)))
            return
        if isinstance(message, m.HeldOutActivation | m.Score):
            session.silent_rounds = 0
        match message:
            case m.Activation():
                self._take_activation(session, message)
            case m.Gradient(seq) if trip := session.trips.get(seq):
                if trip.stage is Stage.AT_OFFICE:
                    self.trips.take_gradient(trip, message, now)
                else:
                    self.expel(link, "it sent a gradient out of turn")
            case m.Want(total):
                self._take_want(session, total)
            case m.Contribution(number) if session.asked and number == session.collects:
                self.collection.take(session, message, refusal)
                self.desk.review(session)
            case m.HeldOutActivation(payload, number) if self.scoring.awaits(session, number):
                if session.evaluated < session.held_out:
                    session.reference, session.asks_base = message.reference, message.of_base
                    self.scoring.take_activation(session, payload, message.index, now)
                else:
                    self.expel(link, "it sent more held-out micro-batches than the job asks for")
            case m.Score(number=number) if self.scoring.awaits(session, number):
                self.scoring.take_score(session, message, now)
                self.desk.review(session)
            case m.Recalled(seq) if seq in session.recalls:
                self.anchors.take(session, message, not refusal, now)
            case m.Load(load):
                session.load = load
        if refusal and isinstance(message, m.Activation | m.Gradient) and not session.ended:
            self._decline(session, message.seq, refusal)
        self._pause_if_faulty(session)

    def disconnected(self, link: int) -> None:
        self._claims.pop(link, None)
        if link in self.sessions:
            self._end(self.sessions[link])

    def carried(self, link: int, bytes_a_second: float, now: float) -> None:
        """Notes a link's rate, so that a poor one is not cut off while bytes flow."""
        if link in self.sessions and bytes_a_second >= SLOWEST_LINK_BYTES_A_SECOND:
            self.sessions[link].flowed_at = now

    def flushed(self, link: int) -> None:
        if session := self.sessions.get(link):
            session.unflushed -= 1
            self.budget.release(self.desk.bytes_of(session))
            self.desk.review(session)

    def _take_activation(self, session: Session, message: m.Activation) -> None:
        seq = message.seq
        if session.used >= session.granted:
            self.desk.refuse(session)
            self.expel(session.link, "it sent a micro-batch without credit", m.Busy())
        elif seq in session.trips or not session.may_send(seq, self.job.train.epochs):
            self.expel(session.link, "it sent a micro-batch twice, or one that it does not have")
        else:
            self.trips.accept(session, message, self.now)

    def _decline(self, session: Session, seq: int, reason: str) -> None:
        if trip := session.trips.get(seq):
            self.trips.decline(trip, reason)

    def _take_want(self, session: Session, total: int) -> None:
        if not session.confirmed:
            session.confirmed, session.heard_at = True, self.now
            self.emit(Send(t.Confirm(session.client, session.incarnation)))
        session.wanted = max(session.wanted, total)
        if session.remaining > session.joined_with:
            self.desk.join_plan(session)
        self.desk.review(session)

    # Events from the leader.

    def from_leader(self, message: t.ToShardMessage, now: float) -> None:
        self.now = now
        match message:
            case t.Slots(count):
                self.tallying.note_slots(count)
                self._free_slots += count
            case t.Plan():
                self.desk.follow(message)
                self.pipeline.follow(message)
            case t.Borrow():
                self.borrowing.follow(message)
            case t.Weigh():
                self.weights = message
            case t.Close():
                self._close_version(message)
            case t.Admit():
                self._admit(message)
            case t.Deny(link, reason, for_good, paused, account):
                self._claims.pop(link, None)
                words = m.Refused(reason) if for_good else m.Paused(reason) if paused else None
                self.emit(HangUp(link, reason, m.OtherText(account) if account else words))
            case t.Evict(client):
                for session in self._sessions_of(client):
                    self._hang_up(session, "the client connected again")
            case t.Move(client, server, urgent):
                for session in self._sessions_of(client):
                    session.moving_to = self.addresses[server]
                    if urgent:
                        self.scoring.let_move(session)
                    self.desk.review(session)
            case t.Recall(client):
                self.anchors.kept.call_up([client])
                for session in self._sessions_of(client):
                    self.anchors.recall(session)
            case t.Committed():
                self._announce_saved(message)
            case t.StartEvaluation():
                self.start_scoring(message)
            case t.EndEvaluation():
                for session in self.scoring.call_off():
                    self.desk.review(session)

    def start_scoring(self, order: t.StartEvaluation, untrained: bytes = b"") -> None:
        if order.is_ahead and any(is_barrier for _, is_barrier in self._merging):
            self._order_ahead = order
            return
        able = self.sessions.values() if order.last or order.asks_all else self._keeping_up()
        self.scoring.start(able, order, untrained)

    def _keeping_up(self) -> list[Session]:
        """Lists the sessions that have not stalled.

        The rest get no block that training does not need, or a poor link's queue would grow.
        """
        return [each for each in self.sessions.values() if not each.is_stalled(self.now)]

    def _admit(self, admit: t.Admit) -> None:
        hello, account = self._claims.pop(admit.link, None), admit.account
        if hello is None:
            self.emit(Send(t.Release(admit.client, account)))
            return
        scale, bulk = trip_scale(self.job.train, hello.longest), self.costs.feedback_scale
        has_room = 2 * bulk * scale * self.costs.trip_bytes <= self.budget.total
        bulk = bulk if hello.has_feedback and has_room else 1
        session = self.sessions[admit.link] = Session(
            admit.client,
            admit.link,
            admit.incarnation,
            account,
            account.server_set,
            account.client_set,
            hello.scored_batches(self.job.train),
            self.job.cut_of(admit.client).window,
            self.now,
            Conduct.of(
                account.size(self.job.train.epochs), len(account.retired), account.passed_over
            ),
            admit.lead,
            admit.round,
            hello.chats,
            starting=bool(self.pipeline.bound),
            scale=bulk * scale,
            bulk=bulk,
            stops=hello.stops,
            takes_bare_results=hello.takes_bare_results,
            may_be_known=bool(self.job.model.start_is_export),
            lacks_history=hello.lacks_history,
            announced_seconds=hello.compute_seconds,
            block=self.feed.best_of(hello),
            wake=self.idle.wake,
        )
        self.idle.wake(session)
        session.kept.extend(hello.kept)
        welcome = m.Welcome(
            self.generation,
            admit.incarnation,
            self.checkpoint,
            session.block,
            account,
            round=admit.round,
            takes_feedback=bulk > 1,
        )
        self.emit(ToClient(admit.link, welcome))

    def _close_version(self, close: t.Close) -> None:
        if close.barrier is not None:  # so that the audit can tell a log that has lost its end
            self.log("cut", checkpoint=close.barrier)
        is_unmixed = close.holding == "unmixed" and not close.steps_all
        ages = self.collection.close_version(close.merge, close.barrier is not None, is_unmixed)
        self.emit(step := Step(close, ages, {}))
        self.pipeline.close_version()
        self._closed_at = self.now
        self.stand_ins.follow(close, self.sessions.values())
        self.trips.close_version(self.now)
        if close.settles:
            step.settlements = {name: self.borrowing.settle(name) for name in self.addresses}
        self.tallying.note_close(close, self.sessions.values())
        if close.merge:
            self._merging.append((self.pipeline.version, close.barrier is not None))
        # Now, as the leader reads from the order of Closed and Release which side of the barrier
        # a released ledger lies on.
        self._advance()

    def _announce_saved(self, committed: t.Committed) -> None:
        self.checkpoint = committed.checkpoint
        self.feed.committed()
        for session in self.sessions.values():
            if account := committed.accounts.get(session.client):
                self.emit(ToClient(session.link, m.Saved(self.checkpoint, account)))

    # Events from compute.

    def set_pace(self, seconds_per_micro_batch: float) -> None:
        self.desk.workload.note_pace(seconds_per_micro_batch)

    def stepped(self) -> None:
        self.pipeline.stepped()
        self.desk.workload.step_seconds.append(self.now - self._closed_at)

    def versions_in_use(self) -> set[int]:
        """Returns the versions whose weights a later pass may need."""
        pipeline = self.pipeline
        if pipeline.on_current_weights:
            used = {trip.weights_at for trip in pipeline.forwarded if trip.weights_at is not None}
        else:  # a pass is corrected at its end, even if its office has gone
            used = {each.version for each in self.running if isinstance(each, Pass)}
        used |= self.stand_ins.versions_in_use()
        return used.union([pipeline.weights_version], pipeline.old_weights(), self.lending.versions)

    def merged(self, whole: bytes, news: bytes) -> None:
        self.feed.add(whole, news, *self._merging.popleft())
        self.feed.hand_out_barrier(self._keeping_up())
        if order := self._order_ahead:
            self._order_ahead = None
            self.start_scoring(order)

    def pass_finished(self, task: Pass | HeldOutPass, outcomes: list[Outcome], now: float) -> None:
        self.now = now
        self.running = [each for each in self.running if each is not task]
        if isinstance(task, HeldOutPass):
            self.scoring.pass_finished(task, outcomes, now)
            return
        self.trips.leave_pass(task)
        if task.kind == "backward":
            self.trips.finish_backward(task, outcomes, now)
        else:
            self.trips.finish_forward(task, outcomes, now)
        for trip, outcome in zip(task.trips, outcomes, strict=True):
            if outcome.sketch:
                self._sketches[trip.session.client].append(outcome.sketch)
            self._pause_if_faulty(trip.session)

    def target_finished(self, task: TargetPass, target: bytes) -> None:
        self.running = [each for each in self.running if each is not task]
        self.stand_ins.finish_target(task, target)

    def anchor_finished(self, task: AnchorPass, length: float | None) -> None:
        """`length` is that of its gradient, or None if that has overflowed."""
        self.running = [each for each in self.running if each is not task]
        self.stand_ins.finish(task, length)

    def guest_finished(
        self, guest: GuestPass, outcomes: list[Outcome], gradient: object, receipt: bytes = b""
    ) -> None:
        self.running = [each for each in self.running if each is not guest]
        self.lending.finish(guest, outcomes, gradient, receipt)

    def answered(self, answer: Answer, now: float) -> Pass | None:
        """Takes a lender's answer, and returns the pass that it finishes, if any."""
        if (sent := self.borrowing.take(answer, now)) is None:
            return None
        self.pass_finished(sent.work, list(answer.outcomes), now)
        if sent.work.joined:
            self.borrowing.note_joined(sent, sent.work.joined)
        return sent.work

    # Decisions.

    def poll(self, now: float) -> list[Effect]:
        self.now = now
        if now - self._swept_at > SWEEP_SECONDS:
            self._sweep()
        self.collection.advance(self.desk.plan, now)
        self.scoring.advance(self.desk.plan.draining, now)
        self._advance()
        return self.take_effects()

    def shut_down(self) -> list[Effect]:
        """Ends the generation. Accepted work is reported before it is forgotten."""
        for session in self.sessions.values():
            self.trips.report_rolled_back(session)
        self.log("shut_down", peak_held_bytes=self.budget.peak)
        return self.take_effects()

    def report(self, measured: ServerLoad) -> t.Report:
        load = replace(
            measured,
            held_bytes=self.budget.in_use,
            peak_held_bytes=self.budget.peak,
            budget_bytes=self.budget.limit,
            refused=self.desk.refusals,
            dropped_stale=self.trips.drops["stale"],
            abandoned=self.trips.drops["abandoned"],
            ages=dict(self.trips.ages),
            merge_ages=dict(self.collection.ages),
        )
        working = [each for each in self.sessions.values() if not each.is_down_to_reserve]
        sketches = {each.client: self._sketches[each.client] for each in working}
        self._sketches.clear()
        loads = {each.client: each.load for each in working}
        return t.Report(load, loads, sketches, self._lane_clock.recent())

    def _sweep(self) -> None:
        now = self._swept_at = self.now
        bulk = 2 * self.costs.contribution_bytes + self.desk.largest_trip
        allowed, on_link = self.job.clients.patience_seconds, bulk / SLOW_LINK_BYTES_A_SECOND
        if self.trips.results != self._trained[0]:
            self._trained = self.trips.results, now
        is_shared = len(self.sessions) > 1 or not self.pipeline.bound
        all_wait = is_shared and now - self._trained[1] > SHORT_PATIENCE_SECONDS / 2
        # Or an office could send idle messages for ever, and keep its credit.
        longest = allowed + on_link
        longest += (bulk + 2 * len(self.feed.newest.payload)) / SLOWEST_LINK_BYTES_A_SECOND
        for session in self.idle.in_order():
            patience = on_link + (session.short_patience(allowed) if all_wait else allowed)
            is_silent = session.silence(now) > patience or now - session.heard_at > longest
            if is_silent and (session.owes or self._should_want_more(session)):
                self.expel(session.link, "it made no progress on the work that it had begun")
            elif self.desk.plan.is_overdue and session.open_trips:
                self._hang_up(session, "the servers could wait no longer for its trips")
            elif session.moving_to and not (session.owes_work or self._has_work_for(session)):
                self._hang_up(session, "moved to another server", m.Redirect(session.moving_to))
        for session in self.scoring.leave_out_stragglers(self.sessions.values(), allowed, now):
            self.desk.review(session)
        self.pipeline.park(each for each in self.idle.in_order() if each.is_stalled(now))
        self.idle.settle(now, self._should_want_more)

    def _should_want_more(self, session: Session) -> bool:
        """Tells whether work was sent back to an office that has not asked to send it again."""
        if session.remaining or session.uncollected:
            return False
        return bool(session.unsent(self.job.train.epochs).edges)

    def _has_work_for(self, session: Session) -> bool:
        return session.is_scoring or bool(session.trips or session.uncollected)

    def _advance(self) -> None:
        """Gives out credit and slots, starts every pass that can start, and tells the leader."""
        pipeline, now = self.pipeline, self.now
        self.trips.drop_stale(now)
        self.anchors.advance(now)
        expiring = pipeline.expiring(now)
        # A server never sits on slots that another could fill.
        slots, self._free_slots = self._free_slots, 0
        slots_wanted, waiting = self._grant_credit(slots)
        graphs = self._graphs_to_rely_on()
        pipeline.fit(graphs, self.desk.workload.pace)
        if graphs:
            self.trips.graphs.give_up_late(now)
        if pipeline.bound:
            slots_wanted = pipeline.slot(slots, expiring, now)
        self._start_passes(relies_on_graphs=graphs > 0)
        self._note_waits(slots_wanted, waiting)
        awaited = len(expiring) + self.stand_ins.due()
        tally_at = self.tallying.next_at(awaited, bool(self.running))
        self.wake_at = tally_at if now < tally_at else None
        if self.wake_at is None:
            is_merging = bool(self._merging and (pipeline.max_lag or not pipeline.bound))
            self.tallying.send(
                slots_wanted, awaited, waiting, now, self.stand_ins.drift, is_merging
            )

    @property
    def _is_block_outdated(self) -> bool:
        """Whether a trip would set out on a shared block that is already as old as it may be."""
        return len(self._merging) >= max(1, self.pipeline.bound)

    def _grant_credit(self, slots: int) -> tuple[int, int]:
        """Returns the slots wanted, and the clients waiting. With K = 0 credit needs a slot."""
        paused = self.scoring.needs_room or self.collection.needs_room
        if self._is_block_outdated:
            _, waiting = self.desk.grant(0, paused, self.pipeline.version, self.now)
            return 0, waiting
        if self.pipeline.bound:
            self.desk.workload.note_slots(self._slots_a_version())
        most = None if self.pipeline.bound else slots
        return self.desk.grant(most, paused, self.pipeline.version, self.now)

    def _graphs_to_rely_on(self) -> int:
        """Returns how many trips get their slots before their forward passes."""
        pipeline, worth = self.pipeline, self.borrowing.servers_worth
        if pipeline.is_slow:
            return 0  # or a version would wait for a whole trip of its
        if not (pipeline.max_lag or self.desk.plan.servers_limit):
            return 0  # they save the server work, but each version waits for its trips
        # The other servers stand idle too while a version waits for this one's reserved trips.
        sets_pace = len(self.addresses) == 1 or worth > 1
        share = 1 + pipeline.max_lag if pipeline.max_lag or sets_pace else RESERVED_SHARE
        spare = int(self._spare_bytes() * worth)
        return self.trips.graphs.most_at_once(spare, self._slots_a_version() * share)

    def _start_passes(self, relies_on_graphs: bool) -> None:
        self.borrowing.advance(self.now)
        if self.borrowing.spares_own_lanes:
            self._borrow(relies_on_graphs)
        while len(self.running) < self.costs.lanes and (task := self._next_pass(relies_on_graphs)):
            self.running.append(task)
            self._note_turn(task)
            self.emit(task)
        self._borrow(relies_on_graphs)

    def _note_waits(self, slots_wanted: int, waiting: int) -> None:
        is_outdated = self._is_block_outdated
        is_stepping = is_outdated or self.pipeline.version > self.pipeline.weights_version
        exchanges = is_stepping and len(self.addresses) > 1
        lacks_slots = bool(slots_wanted or (is_outdated and waiting))
        waits = lane_waits(self.trips, self.running, self._spare_bytes(), lacks_slots, exchanges)
        self._lane_clock.note(waits, self.now)

    def _borrow(self, relies_on_graphs: bool) -> None:
        """Sends lenders the passes that need no graph of this server's."""
        pipeline, now, spare = self.pipeline, self.now, self.budget.total
        while lender := self.borrowing.next_lender():
            if relies_on_graphs:
                work = pipeline.next_pass_with_graphs(spare, (), now, _lacks_graph)
            else:
                spare = self.budget.total if self.trips.graphs.last() else 0
                work = pipeline.next_pass(self._most_forwarded(), spare, (), now, _lacks_graph)
            if work is None:
                return
            self.borrowing.send(lender, work, now)

    def _next_pass(self, relies_on_graphs: bool) -> AnyPass | None:
        """Picks a pass to run. Anchors' passes and offices' take turns, so neither starves."""
        if guest := self.lending.next_pass():
            return guest
        stand_ins, is_training = self.stand_ins, self.desk.plan.admitting
        task: AnyPass | None = None if self._has_just_held else stand_ins.next_pass(is_training)
        task = task or self._next_for_offices(relies_on_graphs)
        return task or stand_ins.next_pass(is_training, has_time=not self.running)

    def _note_turn(self, task: AnyPass) -> None:
        """The offices' turn lasts until it has finished some work, which no forward pass does."""
        if isinstance(task, AnchorPass | TargetPass):
            self._has_just_held = True
            return
        self._has_just_scored = isinstance(task, HeldOutPass)
        if not (isinstance(task, Pass) and task.kind == "forward"):
            self._has_just_held = False

    def _next_for_offices(self, relies_on_graphs: bool) -> Pass | HeldOutPass | None:
        """Held-out passes and training's take turns too, but in a drain all wait for the trips."""
        scoring, free_lanes = self.scoring, self.costs.lanes - len(self.running)
        if self._has_just_scored or self.desk.plan.draining:
            return self._next_training_pass(relies_on_graphs) or scoring.next_pass(free_lanes)
        return scoring.next_pass(free_lanes) or self._next_training_pass(relies_on_graphs)

    def _next_training_pass(self, relies_on_graphs: bool) -> Pass | None:
        pipeline, graphs, running = self.pipeline, self.trips.graphs, self.running
        if relies_on_graphs:
            building = sum(isinstance(each, Pass) and each.spare_bytes > 0 for each in running)
            spare = self._spare_bytes() - building * graphs.bytes_each
            return pipeline.next_pass_with_graphs(
                spare if spare > graphs.bytes_each else 0, running, self.now
            )
        spare = self._spare_bytes() // self.costs.lanes if graphs.last() else 0
        return pipeline.next_pass(self._most_forwarded(), spare, running, self.now)

    def _spare_bytes(self) -> int:
        """Returns the bytes of the budget that more graphs may take."""
        # Credit stops at `most_open` trips, and as many again may be at offices that have stalled.
        credited = max(FEWEST_PROVIDED_FOR, 2 * self.desk.workload.most_open)
        for_trips = min(len(self.sessions) * (self._window + 1), credited) * self.desk.largest_trip
        spoken_for = for_trips + self.trips.graphs.held_bytes + self.lending.held_bytes
        return self.budget.total - max(spoken_for, self.budget.held)

    def _slots_a_version(self) -> float:
        """Estimates this server's part of a batch.

        That is at least an even share, since the largest client may have a server to itself.
        """
        plan = self.desk.plan
        by_clients = self.tallying.last.active_clients / max(1, plan.active_clients)
        return plan.batch * min(
            1, max(by_clients, self.borrowing.servers_worth / len(self.addresses))
        )

    def _most_forwarded(self) -> int:
        """Returns how far this server may run ahead of its backward passes."""
        slots = self._slots_a_version()
        still_fresh = max(1, ceil(self.pipeline.bound * slots))
        return min(still_fresh, self.desk.workload.most_forwarded(ceil(slots)))

    # Endings.

    def _hang_up(self, session: Session, reason: str, last_words: m.Message | None = None) -> None:
        self._end(session)
        self.emit(HangUp(session.link, reason, last_words))

    def _pause_if_faulty(self, session: Session) -> None:
        if (fault := session.conduct.fault) and not session.ended:
            self._hang_up(session, fault, m.Paused(fault))

    def expel(self, link: int, offence: str, last_words: m.Message | None = None) -> None:
        if link in self.sessions:
            self.log("expel", client=self.sessions[link].client, reason=offence)
            self._end(self.sessions[link], offence)
        self.emit(HangUp(link, offence, last_words))

    def _end(self, session: Session, offence: str = "") -> None:
        lead = session.lead_over(self.desk.plan.left)
        silence = session.silence(self.now) if session.owes else 0
        for trip in list(session.trips.values()):
            self.trips.drop(trip, "abandoned")
        unused = session.granted - session.used + session.unflushed
        self.budget.release(unused * self.desk.bytes_of(session))
        self.scoring.stop(session)
        self.anchors.stop(session)
        session.ended = True
        self.desk.review(session)
        self.collection.stop(session)
        del self.sessions[session.link]
        fault = session.conduct.fault
        self.emit(Send(t.Release(session.client, session.ledger, offence, fault, lead, silence)))

    def _sessions_of(self, client: str) -> list[Session]:
        return [session for session in self.sessions.values() if session.client == client]


def _lacks_graph(trip: Trip) -> bool:
    return trip.graph is None
