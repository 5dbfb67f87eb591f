"""One server's rules for its shard of the clients, during one generation.

1. Credit reserves a whole trip's bytes. An accepted trip ends in a Result or a reported drop.
2. A gradient joins the open version only in `_finish_backward`, and only then is tensor 4 sent.
3. A cut is a Close, so every Result sent before a client's Cut is in the checkpoint, and no later one.

Feed it events, then call `poll` and carry out the effects in order.
"""

from collections import Counter
from dataclasses import dataclass
from math import ceil

from msgspec.structs import replace

from splitlap.job import Job
from splitlap.protocol import admission, ledger
from splitlap.protocol import messages as m
from splitlap.protocol import tier_messages as t
from splitlap.protocol.admission import Budget, Costs
from splitlap.protocol.collection import Collection
from splitlap.protocol.effects import Core, Effect, Send
from splitlap.protocol.evaluation import Scores, Sums
from splitlap.protocol.pipeline import BRIEF_HOLD_SECONDS, Outcome, Pass, Pipeline
from splitlap.protocol.ranges import Ranges
from splitlap.protocol.session import Session, Trip
from splitlap.protocol.status import ServerLoad

SLOWEST_LINK_BYTES_A_SECOND = 100_000
TALLY_GAP_SECONDS = 0.001  # for each server, so that the leader's load does not grow with the tier
REST_FOR_EACH_SECOND_HELD = 4


@dataclass(slots=True)
class ToClient(Effect):
    link: int
    message: m.Message
    report_flush: bool = False  # call `flushed` once it has left the process


@dataclass(slots=True)
class HangUp(Effect):
    link: int
    reason: str
    last_words: m.Message | None = None


@dataclass(slots=True)
class Accumulate(Effect):
    """Add the gradient of the pass that has just finished to the open version."""

    tokens: int
    count: int


@dataclass(slots=True)
class Step(Effect):
    """Update the weights together with the other servers, and answer with `stepped`."""

    close: t.Close


@dataclass(slots=True)
class Fold(Effect):
    """Add the contribution that has just arrived to this server's partial merge."""

    contribution: m.Contribution


@dataclass(slots=True)
class Deliver(Effect):
    """Send this to the leader, with the partial merge and the digest of the weights at the cut."""

    collected: t.Collected


@dataclass(slots=True)
class HeldOutPass(Effect):
    """Run the newest checkpoint's weights, and answer with `pass_finished`."""

    requests: list[tuple[Session, bytes]]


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
        self.checkpoint, self.merges, self.block = record.number, record.merges, block
        self.budget = Budget(int(job.server.memory_mib * 2**20))
        self.pipeline = Pipeline(job.train, costs, record.version)
        self.sessions: dict[int, Session] = {}
        self.plan = t.Plan()
        self.now = 0.0
        self.wake_at: float | None = None  # poll again by then, even with no event
        self.running: list[Pass | HeldOutPass] = []
        self.counts: Counter[str] = Counter()
        self.ages: Counter[int] = Counter()
        self._claims: dict[int, m.Hello] = {}
        self._collection: Collection | None = None
        self._scores: Scores | None = None
        self._held_out_queue: list[tuple[Session, bytes]] = []
        self._free_seats = self._seats_received = self._done = self._kept_bytes = 0
        self._held_back = 0
        self._tally, self._tally_at = t.Tally(), float("-inf")
        self._closed: dict[str, Ranges] | None = None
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
                self._accept(session, seq, payload)
            case m.Gradient(seq) if seq in session.trips:
                self._take_gradient(session.trips[seq], message)
            case m.Want(total):
                self._take_want(session, total)
            case m.Contribution():
                self._take_contribution(session, message)
            case m.HeldOutActivation(payload) if session.evaluation == "asked":
                self._take_held_out(session, payload)
            case m.Score(loss, tokens) if session.evaluation == "asked":
                if self._scores is not None and 0 < tokens <= self._tokens_in(1024):
                    self._scores[client] = Sums(loss, tokens)
                self._stop_evaluating(session)
            case m.Load(load):
                session.load = load

    def disconnected(self, link: int) -> None:
        self._claims.pop(link, None)
        if link in self.sessions:
            self._end(self.sessions[link])

    def expel(self, link: int, offence: str, last_words: m.Message | None = None) -> None:
        if link in self.sessions:
            self.log("expel", client=self.sessions[link].client, reason=offence)
            self._end(self.sessions[link], offence=offence)
        self.emit(HangUp(link, offence, last_words))

    def flushed(self, link: int) -> None:
        if link in self.sessions:
            self.sessions[link].unflushed -= 1
            self.budget.release(self.costs.trip_bytes)

    def _accept(self, session: Session, seq: int, payload: bytes) -> None:
        if session.used >= session.granted:
            self._refuse(session)
            self.expel(session.link, "it sent a micro-batch without credit", m.Busy())
        elif seq in session.trips or seq >= session.account.per_epoch * self.job.train.epochs:
            self.expel(session.link, "it sent a micro-batch twice, or one that it does not have")
        else:
            session.used += 1
            session.heard_at = self.now
            replay = not ledger.is_new(session.server_set, Ranges((seq, seq + 1)))
            trip = Trip(session, seq, payload, replay, seated=not self.job.train.bound)
            session.trips[seq] = trip
            self.pipeline.arrived.append(trip)
            self._log("accept", trip)

    def _take_gradient(self, trip: Trip, message: m.Gradient) -> None:
        session = trip.session
        if trip.gradient is not None or not trip.output:
            self.expel(session.link, "it sent a gradient out of turn")
            return
        trip.gradient, trip.mask, trip.tokens = message.payload, message.mask, message.tokens
        session.awaited_gradients -= 1
        session.heard_at = self.now
        session.turnaround += 0.25 * (self.now - trip.output_at - session.turnaround)
        # A client for which the tier had to wait long rests, so that it cannot set everyone's pace.
        held = 0 if trip.expiring_since is None else self.now - trip.expiring_since
        if held > BRIEF_HOLD_SECONDS and self.pipeline.is_fresh(trip):
            session.resting_until = self.now + REST_FOR_EACH_SECOND_HELD * held

    def _take_want(self, session: Session, total: int) -> None:
        if not session.confirmed:
            session.confirmed, session.heard_at = True, self.now
            self.emit(Send(t.Confirm(session.client, session.incarnation)))
        session.wanted = max(session.wanted, total)
        if session.remaining > session.anchor[1]:
            session.anchor = (self.plan.left, session.remaining)

    def _take_contribution(self, session: Session, offer: m.Contribution) -> None:
        if session.owes_contribution:
            session.owes_contribution, session.heard_at = False, self.now
        collection = self._collection
        if collection is None or not collection.awaits(session, offer):
            return  # too late: the client keeps these updates for the next cut
        verdict = collection.judge(session, offer, self.merges, self._tokens_in(len(offer.seqs)))
        if verdict == "merge":
            self.emit(Fold(offer))
        elif verdict != "empty":
            self.log("reject", client=session.client, reason=verdict, seqs=offer.seqs.edges)
            self.emit(ToClient(session.link, m.Rejected(verdict)))

    def _take_held_out(self, session: Session, payload: bytes) -> None:
        if session.evaluated >= session.held_out:
            self.expel(session.link, "it sent more held-out micro-batches than the job asks for")
            return
        session.evaluation, session.heard_at = "computing", self.now
        session.evaluated += 1
        self._held_out_queue.append((session, payload))

    # Events from the leader.

    def from_leader(self, message: t.ToShardMessage, now: float) -> None:
        self.now = now
        match message:
            case t.Seats(count):
                self._seats_received += count
                self._free_seats += count
            case t.Plan():
                self.plan = message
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
            case t.Move(client, server):
                for session in self._sessions_of(client):
                    session.moving_to = self.addresses[server]
            case t.Committed():
                self._announce_saved(message)
            case t.StartEvaluation():
                self._scores = {}
                for session in self.sessions.values():
                    if session.held_out:
                        session.evaluation, session.evaluated = "due", 0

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
            self.job.train.most_in_flight,
            self.now,
        )
        has_block = (hello.generation, hello.checkpoint) == (self.generation, self.checkpoint)
        block = None if has_block else self.block
        welcome = m.Welcome(
            self.generation, admit.incarnation, self.checkpoint, self.merges, account, block
        )
        self.emit(ToClient(admit.link, welcome))

    def _close_version(self, close: t.Close) -> None:
        self.emit(Step(close))
        self.pipeline.version += 1
        self._done = 0
        self._closed = {}
        if close.cut is not None:
            sessions = list(self.sessions.values())
            self._closed = {session.client: session.server_set for session in sessions}
            self._collection = Collection(close.cut, sessions, self.job, self.costs, self.now)
            for session in sessions:
                session.expect(self.now)
                session.owes_contribution = True
                self.emit(ToClient(session.link, m.Cut(close.cut)))
        # Now, because the leader reads from the order of Closed and Release which side of the cut
        # a released ledger lies on.
        self._advance()

    def _announce_saved(self, committed: t.Committed) -> None:
        self.checkpoint, self.merges = committed.checkpoint, committed.merges
        self.block = self.block if committed.block is None else committed.block
        for session in self.sessions.values():
            session.account = committed.accounts[session.client]
            saved = m.Saved(self.checkpoint, self.merges, session.account, committed.block)
            self.emit(ToClient(session.link, saved))

    # Events from compute.

    def stepped(self) -> None:
        self.pipeline.weights_version += 1
        if self.pipeline.on_current_weights:
            for trip in self.pipeline.forwarded:
                if trip.kept_is_graph and not trip.in_pass:
                    self._let_go(trip)

    def pass_finished(
        self, finished: Pass | HeldOutPass, outcomes: list[Outcome], now: float
    ) -> None:
        self.now = now
        self.running = [task for task in self.running if task is not finished]
        if isinstance(finished, HeldOutPass):
            for (session, _), outcome in zip(finished.requests, outcomes, strict=True):
                if session.evaluation == "computing":
                    session.expect(now)
                    session.evaluation = "asked"
                    self.emit(ToClient(session.link, m.HeldOutOutput(outcome.payload)))
            return
        for trip in finished.trips:
            trip.in_pass = False
        pairs = list(zip(finished.trips, outcomes, strict=True))
        self.budget.release(self.costs.trip_bytes * sum(not trip.alive for trip, _ in pairs))
        for trip, outcome in pairs:
            if not outcome.sound and trip.alive:
                self._drop(trip, "invalid")
                self.expel(trip.session.link, "its tensors were not finite, or absurdly large")
        if finished.kind == "backward":
            self._finish_backward(pairs)
            return
        for trip, outcome in pairs:
            if not trip.alive:
                continue
            if outcome.kept is not None and self.budget.reserve(outcome.kept_bytes):
                trip.kept, trip.kept_bytes = outcome.kept, outcome.kept_bytes
                trip.kept_is_graph = finished.kind == "forward"
                self._kept_bytes += trip.kept_bytes
                outdated = finished.version != self.pipeline.weights_version
                if trip.kept_is_graph and outdated and self.pipeline.on_current_weights:
                    self._let_go(trip)
            if finished.kind == "forward":
                trip.output, trip.output_at = outcome.payload, now
                trip.session.expect(now)
                trip.session.awaited_gradients += 1
                self.emit(ToClient(trip.session.link, m.Output(trip.seq, outcome.payload)))

    def _finish_backward(self, pairs: list[tuple[Trip, Outcome]]) -> None:
        trips = [trip for trip, _ in pairs]
        # The pass has one summed gradient, so all of it joins or none. The rest run again.
        if not all(trip.alive and self.pipeline.is_fresh(trip) for trip in trips):
            for trip in trips:
                self._let_go(trip)
            return
        version = self.pipeline.version
        if not trips[0].replay:
            self.emit(Accumulate(sum(trip.tokens for trip in trips), len(trips)))
            self._done += len(trips)
        for trip, outcome in pairs:
            session = trip.session
            if not trip.replay:
                session.server_set = session.server_set.plus(trip.seq)
                self.ages[self.pipeline.age(trip)] += 1
            self._log(
                "replay" if trip.replay else "apply",
                trip,
                side="server",
                computed_at=trip.computed_at,
                applied_at=version,
                tokens=trip.tokens,
            )
            self.counts["results"] += 1
            self.counts["result_tokens"] += trip.tokens
            self._remove(trip)
            session.expect(self.now)
            session.stale_in_a_row = 0
            session.unflushed += 1
            self.emit(ToClient(session.link, m.Result(trip.seq, outcome.payload), True))

    # Decisions.

    def poll(self, now: float) -> list[Effect]:
        self.now = now
        if now - self._swept_at > 0.1:
            self._sweep()
        self._advance_checkpoint_and_evaluation()
        self._advance()
        return self.take_effects()

    def shut_down(self) -> list[Effect]:
        """The generation is over. Accepted work is reported before it is forgotten."""
        for session in self.sessions.values():
            for trip in session.trips.values():
                self._log("drop", trip, side="server", reason="rolled_back", age=0)
        self.log("shut_down")
        return self.take_effects()

    def report(self, measured: ServerLoad) -> t.Report:
        load = replace(
            measured,
            held_bytes=self.budget.held,
            peak_held_bytes=self.budget.peak,
            budget_bytes=self.budget.total,
            refused=self.counts["refused"],
            dropped_stale=self.counts["stale"],
            abandoned=self.counts["abandoned"],
            ages=dict(self.ages),
        )
        working = {s.client: s.load for s in self.sessions.values() if s.remaining}
        return t.Report(load, working, self._held_back)

    def _sweep(self) -> None:
        self._swept_at = self.now
        bulk = 2 * self.costs.contribution_bytes + self.costs.trip_bytes
        patience = self.job.clients.patience_seconds + bulk / SLOWEST_LINK_BYTES_A_SECOND
        for session in list(self.sessions.values()):
            if session.owes:
                if self.now - session.heard_at > patience:
                    self.expel(session.link, "it made no progress on the work that it had begun")
            elif session.moving_to and not session.trips and session.evaluation == "no":
                self._hang_up(session, "moved to another server", m.Redirect(session.moving_to))
        silent = (each for each in self.sessions.values() if each.is_stalled(self.now))
        self.pipeline.parked = sum(
            bool(trip.output) and trip.gradient is None and self.pipeline.is_fresh(trip)
            for session in silent
            for trip in session.trips.values()
        )

    def _advance_checkpoint_and_evaluation(self) -> None:
        if self._collection is not None and (collected := self._collection.outcome(self.now)):
            self._collection = None
            self.emit(Deliver(collected))
        if self._scores is None:
            return
        busy = [session for session in self.sessions.values() if session.evaluation != "no"]
        for session in busy:
            if session.evaluation == "due" and self.budget.reserve(self.costs.evaluation_bytes):
                session.expect(self.now)
                session.evaluation = "asked"
                self.emit(ToClient(session.link, m.Evaluate()))
        if not busy:
            self.emit(Send(t.Scored(self._scores)))
            self._scores = None

    def _advance(self) -> None:
        returned = []
        for trip in self.pipeline.returned():
            if self.pipeline.is_fresh(trip):
                returned.append(trip)
            elif not trip.in_pass:
                trip.session.stale_in_a_row += 1
                self.emit(ToClient(trip.session.link, m.Drop(trip.seq, self.pipeline.age(trip))))
                self._drop(trip, "stale")
        expiring = self.pipeline.expiring(self.now)
        credit_wanted, waiting = self._grant_credit()
        seats_wanted = self._seat(returned, expiring) if self.job.train.bound else credit_wanted
        self._free_seats = 0  # a server never sits on seats that another could fill
        while len(self.running) < self.costs.lanes and (task := self._next_pass(returned)):
            self.running.append(task)
            self.emit(task)
        self._send_tally(seats_wanted, len(expiring), waiting)

    def _grant_credit(self) -> tuple[int, int]:
        """Returns the credit that lacked only a seat, and the clients that wait for other reasons."""
        if not self.plan.admitting:
            return 0, 0
        room, self._held_back = admission.rooms(self.sessions.values(), self.plan.left, self.now)
        size, needs_seat = self.costs.trip_bytes, not self.job.train.bound
        evaluation_waits = self._scores is not None and any(
            session.evaluation == "due" for session in self.sessions.values()
        )
        credited: dict[Session, None] = {}
        if not evaluation_waits and (self._free_seats or not needs_seat):
            for session in admission.in_turn(room) if self._fits(size) else ():
                if (needs_seat and not self._free_seats) or not self.budget.reserve(size):
                    break
                self._free_seats -= needs_seat
                session.expect(self.now)
                session.granted += 1
                session.told_busy = False
                room[session] -= 1
                credited[session] = None
        for session in credited:
            credit = m.Credit(session.granted, self.pipeline.version, self.plan.progress)
            self.emit(ToClient(session.link, credit))
        unserved = [session for session, count in room.items() if count]
        fitting = 0 if evaluation_waits else (self.budget.total - self.budget.held) // size
        for session in () if fitting else sorted(unserved, key=lambda each: each.link):
            if not session.told_busy:
                self._refuse(session)
                self.emit(ToClient(session.link, m.Busy()))
        return min(fitting, sum(room.values())), self._held_back + len(unserved)

    def _seat(self, returned: list[Trip], expiring: list[Trip]) -> int:
        for trip in expiring:
            trip.seated = trip.gradient is not None  # even in a full batch
        standing = [trip for trip in returned if not trip.seated and not trip.replay]
        for trip in standing[: self._free_seats]:
            trip.seated = True
        return max(0, len(standing) - self._free_seats)

    def _next_pass(self, returned: list[Trip]) -> Pass | HeldOutPass | None:
        train, costs = self.job.train, self.costs
        share = self._tally.active_clients / max(1, self.plan.active_clients)
        most_forwarded = max(1, ceil(train.bound * self.plan.batch * min(1, share)))
        for_trips = len(self.sessions) * (train.most_in_flight + 1) * costs.trip_bytes
        spare = self.budget.total - max(for_trips + self._kept_bytes, self.budget.held)
        queue, free_lanes = self._held_out_queue, costs.lanes - len(self.running)
        if queue:
            size = min(costs.pass_size, ceil(len(queue) / free_lanes))
            self._held_out_queue = queue[size:]
            return HeldOutPass(queue[:size])
        return self.pipeline.next_pass(returned, most_forwarded, spare // costs.lanes, free_lanes)

    def _send_tally(self, seats_wanted: int, expiring: int, waiting: int) -> None:
        last = self._tally
        gap = TALLY_GAP_SECONDS * len(self.addresses) * (2 if self.running else 1)
        urgent = self._closed is not None or self._done != last.done or expiring > last.expiring
        if not urgent and self.now < self._tally_at + gap:
            self.wake_at = self._tally_at + gap
            return
        self.wake_at = None
        responsive = [s for s in self.sessions.values() if not s.is_stalled(self.now)]
        active = [s for s in responsive if s.remaining]
        if self.job.train.bound:
            seated = sum(trip.seated and not trip.replay for trip in self.pipeline.forwarded)
        else:
            seated = sum(session.open_trips for session in self.sessions.values())
        tally = t.Tally(
            seats_received=self._seats_received,
            done=self._done,
            seated=seated,
            seats_wanted=seats_wanted,
            expiring=expiring,
            open_trips=sum(session.open_trips for session in active),
            waiting_clients=waiting + sum(not session.confirmed for session in responsive),
            active_clients=len(active),
            admitting=self.plan.admitting,
            results=self.counts["results"],
            result_tokens=self.counts["result_tokens"],
            most_left=max((s.left for s in active if s.resting_until <= self.now), default=None),
        )
        if self._closed is not None:
            self.emit(Send(t.Closed(tally, self._closed)))
        elif tally != last:
            self.emit(Send(tally))
        else:
            return
        self._tally, self._tally_at, self._closed = tally, self.now, None

    # Endings.

    def _hang_up(self, session: Session, reason: str, last_words: m.Message | None = None) -> None:
        self._end(session)
        self.emit(HangUp(session.link, reason, last_words))

    def _end(self, session: Session, offence: str = "") -> None:
        for trip in list(session.trips.values()):
            self._drop(trip, "abandoned")
        unused = session.granted - session.used + session.unflushed
        self.budget.release(unused * self.costs.trip_bytes)
        self._stop_evaluating(session)
        session.ended = True
        del self.sessions[session.link]
        self.emit(Send(t.Release(session.client, session.server_set, offence)))

    def _stop_evaluating(self, session: Session) -> None:
        if session.evaluation in ("asked", "computing"):
            self.budget.release(self.costs.evaluation_bytes)
        self._held_out_queue = [each for each in self._held_out_queue if each[0] is not session]
        session.evaluation, session.heard_at = "no", self.now

    def _drop(self, trip: Trip, reason: str) -> None:
        self.counts[reason] += 1
        self._log("drop", trip, side="server", reason=reason, age=self.pipeline.age(trip))
        self._remove(trip)
        if not trip.in_pass:  # else its bytes are in use until the pass ends
            self.budget.release(self.costs.trip_bytes)

    def _remove(self, trip: Trip) -> None:
        self._let_go(trip)
        self.pipeline.remove(trip)
        del trip.session.trips[trip.seq]

    def _let_go(self, trip: Trip) -> None:
        self.budget.release(trip.kept_bytes)
        self._kept_bytes -= trip.kept_bytes
        trip.kept, trip.kept_bytes, trip.kept_is_graph = None, 0, False

    def _refuse(self, session: Session) -> None:
        session.told_busy = True
        self.counts["refused"] += 1
        self.log("refuse", client=session.client, held_bytes=self.budget.held)

    def _fits(self, size: int) -> bool:
        return self.budget.held + size <= self.budget.total

    def _sessions_of(self, client: str) -> list[Session]:
        return [session for session in self.sessions.values() if session.client == client]

    def _tokens_in(self, micro_batches: int) -> int:
        return micro_batches * self.job.train.micro_batch * self.job.train.sequence_length

    def _log(self, event: str, trip: Trip, **fields: object) -> None:
        session = trip.session
        self.log_trip(event, session.client, session.account.per_epoch, trip.seq, **fields)
