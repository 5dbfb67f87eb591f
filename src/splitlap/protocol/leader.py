"""The leader's rules, during one generation.

It orders the versions, the cuts and the commits, and runs the data plan's clock. It sees counts and
ledgers, never a micro-batch. A checkpoint goes: Close with a cut, Collected from every server,
Persist, `committed`. Feed it events, then call `poll` and carry out the effects in order.
"""

from math import ceil
from typing import Literal

from msgspec.structs import replace

from splitlap.job import Job
from splitlap.protocol import tier_messages as t
from splitlap.protocol.checkpointing import Cadence, OpenCheckpoint
from splitlap.protocol.directory import Directory
from splitlap.protocol.effects import Core, Effect
from splitlap.protocol.evaluation import History
from splitlap.protocol.evaluator import LEAST_EVALUATION_GAP_SECONDS, Evaluator
from splitlap.protocol.leader_effects import Finish, Persist, ToShard
from splitlap.protocol.ledger import Account, Record
from splitlap.protocol.measures import Measures
from splitlap.protocol.messages import Message
from splitlap.protocol.placement import Placement
from splitlap.protocol.ranges import Ranges
from splitlap.protocol.seating import Seating
from splitlap.protocol.status import Ending

PLAN_GAP_SECONDS = 0.01  # for each server
RETURN_SECONDS = 15
RETRY_SECONDS = 2  # before a checkpoint that is only for contributions that were late
FIRST_MOVE_SECONDS = 3
SHORT_VERSION_SECONDS = 5
HANDOVER_SECONDS = 4  # of a slow leader's work, for which the tier had better stand still
SUSPECT_SECONDS = 1  # of work, so that it is still busy, and can be judged, in its next report


class Leader(Core):
    def __init__(
        self,
        job: Job,
        generation: int,
        record: Record,
        next_checkpoint: int,
        servers: list[str],
        model: str,
        now: float,
        score_in_seconds: float = 0,
    ) -> None:
        super().__init__()
        self.job, self.generation, self.servers = job, generation, servers
        self.version, self.now = record.version, now
        self.directory = Directory(self, generation, record.accounts, model)
        self.seating = Seating(servers)
        self.placement = Placement(servers)
        self.measures = Measures(job, record, self.seating, self.directory.accounts, now)
        self.cadence = Cadence(job.checkpoint, now, record.version, now)
        self.evaluator = Evaluator(self, servers, record, now)
        self.plan = t.Plan()
        self._shut: set[str] = set()  # servers whose plan has no credit
        self.open: OpenCheckpoint | None = None
        self.finished = False
        self._next_checkpoint = next_checkpoint
        self._request: Literal["stopped", "regroup"] | None = None
        self._settled = True  # no work has been admitted since a barrier checkpoint
        self._needs_barrier = False
        self._start_unscored = not score_in_seconds  # a checkpoint never holds its own score
        self.evaluator.due_at = now + score_in_seconds
        self._results_at_cut = 0
        self._version_seconds = 0.0
        self._retry_at = self._plan_at = self._swept_at = self._began_at = now

    @property
    def seconds(self) -> float:
        return self.measures.seconds

    @property
    def tokens(self) -> int:
        return self.measures.tokens

    @property
    def progress(self) -> float:
        return self.measures.progress

    @property
    def history(self) -> History:
        return self.evaluator.history

    @property
    def batch(self) -> int:
        return self.job.train.batch or max(1, len(self.measures.roster))

    @property
    def laggards(self) -> list[str]:
        """To be left out of the next generation, since every step still waits for their slice."""
        if self._version_seconds > SHORT_VERSION_SECONDS or not self.plan.admitting:
            return []
        placement, owners, me = self.placement, self.directory.owners, self.servers[0]
        # A slow leader holds up everyone, and leading leaves it little time for its own trips.
        if placement.is_slow(me, self.now) and self._seconds_in_hand(me) < HANDOVER_SECONDS:
            owners = {c: s for c, s in owners.items() if s != me or not placement.is_leaving(c)}
        return placement.laggards(owners, self.now)

    @property
    def has_diverged(self) -> bool:
        return self.evaluator.loss_rose or self._has_blown_up()

    def _has_blown_up(self) -> bool:
        """Bad tensors from most offices are the model's fault. One office alone cannot show it."""
        unsound, measures = self.directory.unsound, self.measures
        if not unsound or len(unsound) < min(2, len(measures.roster)):
            return False
        return 2 * len(unsound) > len(self.directory.answered & measures.unfinished)

    # Events.

    def from_shard(self, server: str, message: t.ToLeaderMessage, now: float) -> None:
        self.now = self.measures.now = now
        match message:
            case t.Tally():
                self.seating.tallies[server] = message
            case t.Closed(tally, server_sets):
                if self.open is not None and self.open.version == self.version:
                    self.open.result_tokens += tally.result_tokens
                    self._results_at_cut += tally.results
                self._note_server_sets(server, server_sets)
                self.seating.tallies[server] = tally
                self.seating.closing.discard(server)
            case t.Claim():
                self.directory.claim(server, message, now)
            case t.Confirm():
                self.directory.confirm(message, now)
                self.placement.arrived(message.client)
            case t.Release(client, server_set):
                self._note_server_sets(server, {client: server_set})
                self.directory.release(message, now)
            case t.Collected() if self.open is not None:
                parts = self.open.parts
                parts[server] = message
                if len(parts) == len(self.servers):
                    record = self.open.assemble(self.generation, self.measures, self.history)
                    in_order = [parts[each] for each in self.servers]
                    self.emit(Persist(record, in_order, self.evaluator.fallbacks))
            case t.Scored():
                self.evaluator.take(server, message, now)
            case t.Report():
                self.placement.take_report(server, message, now)

    def set_roster(self, clients: frozenset[str]) -> None:
        if clients != self.measures.roster:
            self.measures.roster = clients
            self.measures.count_work()

    def request(self, what: Literal["stopped", "regroup"]) -> None:
        self._request = "stopped" if self._request == "stopped" else what

    def committed(self, block: bytes | None, news: bytes | None, now: float) -> None:
        """Enforces *saved*: this is the only place where anyone is told that a step is saved."""
        self.now = self.measures.now = now
        checkpoint, self.open = self.open, None
        assert checkpoint is not None and checkpoint.record is not None
        record = self.measures.record = checkpoint.record
        accounts = self.directory.accounts
        for client in record.merged:
            client_set = record.accounts[client].client_set
            accounts[client] = replace(accounts[client], client_set=client_set)
            self.directory.forgive(client)
        by_server: dict[str, dict[str, Account]] = {server: {} for server in self.servers}
        for client, server in self.directory.owners.items():
            by_server[server][client] = accounts[client]
        for server, theirs in by_server.items():
            message = t.Committed(record.number, record.merges, theirs, block, news)
            self.emit(ToShard(server, message))
        parts = checkpoint.parts.values()
        if any(part.missed for part in parts):
            self.directory.has_unsaved_work = True
            self._retry_at = now + RETRY_SECONDS
        self.directory.settle(now)
        self._needs_barrier = any(part.too_old for part in parts)
        self._settled = checkpoint.barrier
        self.cadence.took_seconds = now - checkpoint.cut_at
        self.measures.result_tokens_at_cut = checkpoint.result_tokens
        self.measures.count_work()
        self._move_clients()
        self.evaluator.overtaken = True
        due = now >= self.evaluator.due_at or self.evaluator.in_doubt
        if due and not (self._request or self.measures.ending()):
            self.evaluator.score(record, now)
        self.log(
            "commit",
            checkpoint=record.number,
            version=record.version,
            tokens_saved=record.tokens_saved,
            saved=self.measures.saved,
            merges=record.merges,
            merged={client: seqs.edges for client, seqs in record.merged.items()},
        )
        if block is not None and news is not None:
            self.log_block("share", block, checkpoint=record.number, whole=True)
            self.log_block("share", news, checkpoint=record.number, whole=False)

    def _note_server_sets(self, server: str, server_sets: dict[str, Ranges]) -> None:
        """What a server reports up to its answer to the cut is in the checkpoint."""
        checkpoint = self.open
        in_cut = (
            checkpoint and checkpoint.version == self.version and server in self.seating.closing
        )
        accounts = self.directory.accounts
        for client, server_set in server_sets.items():
            accounts[client] = replace(accounts[client], server_set=server_set)
            if checkpoint and in_cut:
                checkpoint.accounts[client] = accounts[client]

    # Decisions.

    def poll(self, now: float) -> list[Effect]:
        self.now = self.measures.now = now
        if now - self._swept_at >= 1:
            self._sweep()
        if self.measures.started_at is None:
            self._start_once_gathered()
        if self.measures.first_result_at is None and self.seating.total("results"):
            self.measures.first_result_at = now
        if not self.finished:
            self._advance()
        return self.take_effects()

    def _sweep(self) -> None:
        elapsed, self._swept_at = self.now - self._swept_at, self.now
        self.measures.count_absence(self.directory.owners, elapsed)
        self.measures.count_work()
        # A moved office waits for an open checkpoint, and with K = 0 it loses its updates if a cut
        # finds it between servers. Those moves are made just after a commit.
        if self.job.train.bound and self.open is None:
            self._move_clients()

    def _move_clients(self) -> None:
        owners, started_at = self.directory.owners, self.measures.started_at
        if started_at is None or self.now - started_at <= FIRST_MOVE_SECONDS:
            return
        if self.plan.admitting:
            for client, server in self.placement.moves(owners, self.measures.share_of, self.now):
                urgent = self.placement.is_slow(owners[client], self.now)
                self.emit(ToShard(owners[client], t.Move(client, server, urgent)))

    def _start_once_gathered(self) -> None:
        """A new job waits while its offices still arrive, so that its first batches are mixed."""
        present, measures = self.directory.answered, self.measures
        waited = self.now - self.directory.newcomer_at >= self.job.clients.gather_seconds
        if present and (measures.record.number or waited or measures.roster <= present):
            measures.started_at = self.now
            self.cadence.cut_at, self.cadence.cut_version = self.now, self.version
            measures.count_work()
            if self._start_unscored:
                self.evaluator.due_at = self.now + LEAST_EVALUATION_GAP_SECONDS

    def _advance(self) -> None:
        seating, bound, now = self.seating, self.job.train.bound, self.now
        diverged = self.has_diverged
        # A regrouping has to wait for the scores anyway, so training goes on until they are in.
        request = None if self._request == "regroup" and self.evaluator.scoring else self._request
        ending = "diverged" if diverged else self.measures.ending() or request
        started = self.measures.started_at is not None
        has_work = seating.total("results") > self._results_at_cut
        if self._start_unscored and started:
            self._score_start(has_work, hurry=diverged)
        # The base model's score must be in the first checkpoint, or a rollback would lose it.
        waits = diverged or self.evaluator.in_doubt or ending or not self.measures.record.number
        can_cut = self.open is None and not (self.evaluator.scoring and waits)
        if diverged and can_cut:
            self._finish("diverged")
            return
        # Updates made across a cut are a merge old, so one missed cut is too many for K = 1.
        fragile = bound == 1 or self._needs_barrier
        overdue = started and can_cut and has_work and self.cadence.is_overdue(now)
        wants_barrier = started and can_cut and fragile
        wants_barrier = wants_barrier and self.cadence.is_due(self.version, has_work, now)
        draining = wants_barrier or (overdue and (fragile or not bound))
        in_barrier = bound and self.open is not None and self.open.barrier
        admitting = started and not (
            ending or draining or in_barrier or self.measures.reaches_limit()
        )
        self._send_plan(admitting)
        if seating.closing:
            return
        slow = self._slow_servers() | (self.placement.suspects if bound else set())
        idle = seating.is_idle(admitting) and not (admitting and self.placement.is_moving(now))
        if idle and can_cut and not has_work and self.directory.unsound:
            # Perhaps the model is ruined, and no later checkpoint will come to show it.
            self.evaluator.score(self.measures.record, now)
        # A job that is ending makes one barrier checkpoint for its offices' last updates, no more.
        has_leftovers = self.directory.has_unsaved_work and not (ending and self._settled)
        if idle and can_cut and (has_work or (has_leftovers and now >= self._retry_at)):
            self._close(cut=True, barrier=fragile or not bound or bool(ending))
        elif idle and seating.total("done"):
            self._close()
        elif seating.is_full(self.batch, slow):
            due = started and self.cadence.is_due(self.version + 1, has_work, now)
            due = due and ending != "regroup"  # its own cut is near, and would wait for this one
            self._close(cut=can_cut and due and not (bound and wants_barrier), barrier=not bound)
        elif overdue and admitting:  # a drain would stop everyone for the slowest server's trips
            if seating.is_full(0, slow):
                self._close(cut=True)
        elif ending and idle and can_cut and not has_leftovers:
            self._wrap_up(ending)
        elif bound or (admitting and self.open is None):
            for server, count in seating.grant(self.batch, slow, self.placement.paces).items():
                self.emit(ToShard(server, t.Seats(count)))

    def _score_start(self, has_work: bool, hurry: bool) -> None:
        """Once the offices are back, and in any case before a newer checkpoint replaces it."""
        due = self.cadence.is_due(self.version + 1, has_work, self.now)
        cut_is_near = has_work and (due or self.seating.is_idle(self.plan.admitting))
        if hurry or cut_is_near or not self.measures.record.number or not self._awaits_offices():
            self._start_unscored = False
            self.evaluator.score(self.measures.record, self.now)

    def _awaits_offices(self) -> bool:
        """After a restart, they need a moment to return and score the last checkpoint."""
        patience = min(self.job.clients.gather_seconds, RETURN_SECONDS)
        returning = self.now - self._began_at < patience
        return returning and not self.measures.roster <= self.directory.owners.keys()

    def _send_plan(self, admitting: bool) -> None:
        gap, measures, now = PLAN_GAP_SECONDS * len(self.servers), self.measures, self.now
        if admitting == self.plan.admitting and now < self._plan_at + gap:
            return
        # A slow server takes on nothing more, and the data plan does not wait for its clients.
        slow = self._slow_servers()
        if self.job.train.bound:  # each trip that it accepts now is to be finished at that speed
            suspects = self.placement.suspects
            slow |= {each for each in suspects if self._seconds_in_hand(each) > SUSPECT_SECONDS}
        shut = slow if len(slow) < len(self.servers) else set()
        tallies = [tally for server, tally in self.seating.tallies.items() if server not in shut]
        lefts = [tally.most_left for tally in tallies if tally.most_left is not None]
        left = min(self.plan.left, max(lefts, default=1))
        if measures.limit_left_at_start:
            left = min(left, measures.limit_left(measures.tokens) / measures.limit_left_at_start)
        active = self.seating.total("active_clients")
        plan = t.Plan(admitting, left, measures.progress, self.batch, active, self._most_credit())
        self._plan_at = now
        self._settled &= not admitting
        renews = admitting and plan.most_credit  # each plan does
        if plan != self.plan or renews or shut != self._shut:
            self.plan, self._shut = plan, shut
            for server in self.servers:
                self.emit(ToShard(server, replace(plan, most_credit=0) if server in shut else plan))

    def _slow_servers(self) -> set[str]:
        """Those that versions do not wait for. With K = 0 they wait for all."""
        if not self.job.train.bound:
            return set()
        return {server for server in self.servers if self.placement.is_slow(server, self.now)}

    def _seconds_in_hand(self, server: str) -> float:
        pace = self.placement.reports[server].load.seconds_per_micro_batch
        return pace * self.seating.tallies[server].open_trips

    def _most_credit(self) -> int | None:
        """Else one trip short of the limit would open every office's whole window."""
        train, measures = self.job.train, self.measures
        if not (train.max_tokens and train.bound):
            return None
        trips = (train.max_tokens - measures.tokens) / measures.tokens_a_trip
        return max(1, ceil((trips - self.seating.total("open_trips")) / len(self.servers)))

    def _close(self, cut: bool = False, barrier: bool = False) -> None:
        self.version += 1
        self._version_seconds = self.now - self.cadence.closed_at
        self.cadence.closed_at = self.now
        number = self._next_checkpoint if cut else None
        self._broadcast(t.Close(self.batch, self.progress, number))
        self.seating.closing = set(self.servers)
        if number is not None:
            accounts = dict(self.directory.accounts)
            self.open = OpenCheckpoint(number, self.version, self.now, accounts, barrier)
            self._next_checkpoint += 1
            self._start_unscored = False
            self._results_at_cut = 0
            self.cadence.cut_at, self.cadence.cut_version = self.now, self.version
            self.directory.unsettled = set(self.directory.owners)
            self.directory.has_unsaved_work = False

    def _wrap_up(self, ending: Ending | Literal["regroup"]) -> None:
        record = self.measures.record
        if ending == "regroup" or not (
            self._awaits_offices() or self.evaluator.score(record, self.now, last=True)
        ):
            self._finish(ending)

    def _finish(self, ending: Ending | Literal["regroup"]) -> None:
        self.finished = True
        self.log("finish", ending=ending)
        goes_on = ending == "regroup" and not self._start_unscored
        wait = self.evaluator.seconds_to_spare(self.measures.record, self.now) if goes_on else 0
        self.emit(Finish(ending, wait))

    def _broadcast(self, message: Message) -> None:
        for server in self.servers:
            self.emit(ToShard(server, message))
