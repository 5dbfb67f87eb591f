"""The leader's rules, during one generation.

It orders the versions, the cuts and the commits, and runs the data plan's clock. It sees counts and
ledgers, never a micro-batch. A checkpoint goes: Close with a cut, Collected from every server,
Persist, `committed`. Feed it events, then call `poll` and carry out the effects in order.
"""

from dataclasses import dataclass, field
from typing import Literal

from msgspec.structs import replace

from splitlap.job import Job
from splitlap.protocol import tier_messages as t
from splitlap.protocol.directory import Directory, ToShard
from splitlap.protocol.effects import Core, Effect
from splitlap.protocol.evaluation import Scores
from splitlap.protocol.ledger import Account, Record, unsent
from splitlap.protocol.messages import Message
from splitlap.protocol.placement import Placement
from splitlap.protocol.ranges import Ranges
from splitlap.protocol.seating import Seating
from splitlap.protocol.status import Ending

PLAN_GAP_SECONDS = 0.01  # for each server
USUAL_CHECKPOINT_SECONDS = 30
LEAST_EVALUATION_GAP_SECONDS = 60
RETURN_SECONDS = 15


@dataclass(slots=True)
class Persist(Effect):
    """Merge, store the copies, commit, and only then answer with `committed`."""

    record: Record
    parts: list[t.Collected]


@dataclass(slots=True)
class Finish(Effect):
    """End the job, or with "regroup" only this generation. Everything that can be saved is."""

    ending: Ending | Literal["regroup"]


@dataclass(slots=True)
class OpenCheckpoint:
    number: int
    version: int
    cut_at: float
    accounts: dict[str, Account]
    barrier: bool  # nothing was in flight at the cut, and nothing starts before the commit
    result_tokens: int = 0
    parts: dict[str, t.Collected] = field(default_factory=dict)
    record: Record | None = None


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
    ) -> None:
        super().__init__()
        self.job, self.generation, self.record, self.servers = job, generation, record, servers
        self.version, self.history, self.now = record.version, record.history, now
        self.directory = Directory(self, generation, record.accounts, model)
        self.seating = Seating(servers)
        self.placement = Placement(servers)
        self.roster: frozenset[str] = frozenset()
        self.plan = t.Plan()
        self.open: OpenCheckpoint | None = None
        self.absent_seconds = dict(record.absent_seconds)
        self.finished = False
        self.started_at: float | None = None
        self._next_checkpoint = next_checkpoint
        self._seconds_before = record.seconds
        self._limit_left_at_start = self._limit_left(record.tokens_saved)
        self._request: Literal["stopped", "regroup"] | None = None
        self._settled = True  # no work has been admitted since a barrier checkpoint
        self._needs_barrier = False
        self._last_cut = (now, record.version)
        self._checkpoint_seconds = 0.0
        self._results_at_cut = self._result_tokens_saved = 0
        self._evaluation: tuple[float, dict[str, Scores]] | None = None
        self._evaluate_after = now
        self._plan_at = self._swept_at = self._closed_at = self._began_at = now
        self._count_work()

    # Events.

    def from_shard(self, server: str, message: t.ToLeaderMessage, now: float) -> None:
        self.now = now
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
                self.open.parts[server] = message
                if len(self.open.parts) == len(self.servers):
                    self._assemble(self.open)
            case t.Scored(scores) if self._evaluation is not None:
                self._evaluation[1][server] = scores
            case t.Report():
                self.placement.take_report(server, message, now)

    def set_roster(self, clients: frozenset[str]) -> None:
        if clients != self.roster:
            self.roster = clients
            self._count_work()

    def request(self, what: Literal["stopped", "regroup"]) -> None:
        self._request = "stopped" if self._request == "stopped" else what

    def committed(self, block: bytes | None, now: float) -> None:
        """Enforces *saved*: this is the only place where anyone is told that a step is saved."""
        self.now = now
        checkpoint, self.open = self.open, None
        assert checkpoint is not None and checkpoint.record is not None
        record = self.record = checkpoint.record
        accounts = self.directory.accounts
        for client in record.merged:
            client_set = record.accounts[client].client_set
            accounts[client] = replace(accounts[client], client_set=client_set)
            self.directory.forgive(client)
        by_server: dict[str, dict[str, Account]] = {server: {} for server in self.servers}
        for client, server in self.directory.owners.items():
            by_server[server][client] = accounts[client]
        for server, theirs in by_server.items():
            self.emit(ToShard(server, t.Committed(record.number, record.merges, theirs, block)))
        parts = checkpoint.parts.values()
        self.directory.has_unsaved_work |= any(part.missed for part in parts)
        self.directory.settle(now)
        self._needs_barrier = any(part.too_old for part in parts)
        self._settled = checkpoint.barrier
        self._result_tokens_saved = checkpoint.result_tokens
        self._checkpoint_seconds = now - checkpoint.cut_at
        self._count_work()
        if not self.job.train.bound:
            # Only now: with K = 0 an office that is between servers at a cut loses its updates.
            self._move_clients()
        if now >= self._evaluate_after and not self._request:
            self._evaluate()
        self.log(
            "commit",
            checkpoint=record.number,
            version=record.version,
            tokens_saved=record.tokens_saved,
            saved=self.saved,
            merges=record.merges,
            merged={client: seqs.edges for client, seqs in record.merged.items()},
        )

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

    def _assemble(self, checkpoint: OpenCheckpoint) -> None:
        parts = [checkpoint.parts[server] for server in self.servers]
        merged = {client: each for part in parts for client, each in part.contributions.items()}
        for client, each in merged.items():
            account = checkpoint.accounts[client]
            checkpoint.accounts[client] = replace(
                account, client_set=account.client_set | each.seqs
            )
        checkpoint.record = Record(
            number=checkpoint.number,
            generation=self.generation,
            version=checkpoint.version,
            merges=self.record.merges + bool(merged),
            tokens_saved=self.record.tokens_saved + sum(each.tokens for each in merged.values()),
            seconds=self.seconds,
            accounts=checkpoint.accounts,
            merged={client: each.seqs for client, each in merged.items()},
            absent_seconds=dict(self.absent_seconds),
            history=self.history,
        )
        self.emit(Persist(checkpoint.record, parts))

    # Measures.

    @property
    def seconds(self) -> float:
        running = 0 if self.started_at is None else self.now - self.started_at
        return self._seconds_before + running

    @property
    def tokens(self) -> int:
        """Saved, or trained and about to be saved."""
        unsaved = self.seating.total("result_tokens") - self._result_tokens_saved
        return self.record.tokens_saved + unsaved

    @property
    def batch(self) -> int:
        return self.job.train.batch or max(1, len(self.roster))

    @property
    def progress(self) -> float:
        trained = self.saved + (self.tokens - self.record.tokens_saved) / self._tokens_a_trip
        by_data = trained / self.micro_batches if self.micro_batches else 0
        return min(1, max(by_data, 1 - self._limit_left(self.tokens)))

    def is_departed(self, client: str) -> bool:
        return self.absent_seconds.get(client, 0) > self.job.clients.grace_seconds

    @property
    def _tokens_a_trip(self) -> float:
        tokens, results = self.seating.total("result_tokens"), self.seating.total("results")
        train = self.job.train
        return tokens / results if tokens else train.micro_batch * train.sequence_length

    def _limit_left(self, tokens: float) -> float:
        train = self.job.train
        used = [tokens / train.max_tokens] if train.max_tokens else []
        used += [self.seconds / train.max_seconds] if train.max_seconds else []
        return max(0, 1 - max(used, default=0))

    def _count_work(self) -> None:
        epochs, saved = self.job.train.epochs, self.record.accounts
        self.saved = self.record.saved
        self.unfinished = {
            client
            for client in self.roster
            if client not in saved or unsent(saved[client], epochs, Ranges()).edges
        }
        # A client that has left counts only with what it saved.
        self.micro_batches = sum(
            account.per_epoch * epochs if client in self.roster else len(account.client_set)
            for client, account in self.directory.accounts.items()
        )

    # Decisions.

    def poll(self, now: float) -> list[Effect]:
        self.now = now
        if now - self._swept_at >= 1:
            self._sweep()
        if self.started_at is None:
            self._start_once_gathered()
        if not self.finished:
            self._finish_evaluation()
            self._advance()
        return self.take_effects()

    def _sweep(self) -> None:
        elapsed, self._swept_at = self.now - self._swept_at, self.now
        owners = self.directory.owners
        self.absent_seconds = {
            client: self.absent_seconds.get(client, 0) + elapsed
            for client in self.unfinished
            if client not in owners
        }
        self._count_work()
        if self.job.train.bound:
            self._move_clients()

    def _move_clients(self) -> None:
        owners = self.directory.owners
        if self.started_at is not None and self.now - self.started_at > 3 and self.plan.admitting:
            for client, server in self.placement.moves(owners, self.now):
                self.emit(ToShard(owners[client], t.Move(client, server)))

    def _start_once_gathered(self) -> None:
        """A new job waits a little for its offices, so that its first batches are well mixed."""
        present = self.directory.answered
        if not present:
            return
        waited = self.now - self.directory.newcomer_at >= self.job.clients.gather_seconds
        if self.record.number or waited or self.roster <= present:
            self.started_at = self.now
            self._last_cut = (self.now, self.version)
            self._count_work()
            if self.record.number == 0:
                self._evaluate()
            self._evaluate_after = self.now + LEAST_EVALUATION_GAP_SECONDS

    def _advance(self) -> None:
        seating, train = self.seating, self.job.train
        ending = self._ending()
        if ending == "diverged" and self.open is None:
            self._finish(ending)
            return
        due, overdue = self._checkpoint_due()
        in_flight = seating.total("open_trips") * self._tokens_a_trip
        wants_barrier = overdue or (due and (train.bound == 1 or self._needs_barrier))
        admitting = not (
            self.started_at is None
            or ending
            or wants_barrier
            or self._limit_left(self.tokens + in_flight) == 0
            or (self.open is not None and self.open.barrier and train.bound)
        )
        self._send_plan(admitting)
        if seating.closing:
            return
        slow = [s for s in self.servers if train.bound and self.placement.is_slow(s, self.now)]
        can_cut = self.open is None and self._evaluation is None
        idle = seating.is_idle(admitting) and not (admitting and self.placement.is_moving(self.now))
        has_work = seating.total("results") > self._results_at_cut
        if idle and can_cut and (has_work or self.directory.has_unsaved_work):
            if has_work or not (ending and self._settled):
                self._close(cut=True, barrier=True)
                return
        elif idle and seating.total("done"):
            self._close()
            return
        if seating.is_full(self.batch, slow):
            cut = can_cut and not wants_barrier and self._checkpoint_due(closing=True)[0]
            self._close(cut, barrier=not train.bound)
        elif ending and idle and can_cut and not has_work:
            self._wrap_up(ending)
        elif train.bound or (admitting and self.open is None):
            for server, count in seating.grant(self.batch, slow).items():
                self.emit(ToShard(server, t.Seats(count)))

    def _ending(self) -> Ending | Literal["regroup"] | None:
        if self.history.diverged:
            return "diverged"
        if self.roster and not self.unfinished:
            return "complete"
        if self._limit_left(self.record.tokens_saved) == 0:
            return "limit"
        if self.roster and all(map(self.is_departed, self.unfinished)):
            return "incomplete"
        return self._request

    def _checkpoint_due(self, closing: bool = False) -> tuple[bool, bool]:
        """Whether one is due, and whether it has waited too long for a version to fill."""
        if self.open is not None or self._evaluation is not None or self.started_at is None:
            return False, False
        settings, (cut_at, cut_version) = self.job.checkpoint, self._last_cut
        seconds = settings.every_seconds or max(
            USUAL_CHECKPOINT_SECONDS, 10 * self._checkpoint_seconds
        )
        late = (self.now - cut_at) / seconds
        versions = self.version + closing - cut_version
        if settings.every_versions and not settings.every_seconds:
            return versions >= settings.every_versions, False
        due = late >= 1 or versions >= (settings.every_versions or float("inf"))
        has_work = self.seating.total("results") > self._results_at_cut
        return due and has_work, late >= 2 and has_work and self.now - self._closed_at > seconds

    def _send_plan(self, admitting: bool) -> None:
        gap = PLAN_GAP_SECONDS * len(self.servers)
        if admitting == self.plan.admitting and self.now < self._plan_at + gap:
            return
        lefts = [x.most_left for x in self.seating.tallies.values() if x.most_left is not None]
        left = min(self.plan.left, max(lefts, default=1))
        if self._limit_left_at_start:
            left = min(left, self._limit_left(self.tokens) / self._limit_left_at_start)
        active = self.seating.total("active_clients")
        plan = t.Plan(admitting, left, self.progress, self.batch, active)
        self._plan_at = self.now
        self._settled &= not admitting
        if plan != self.plan:
            self.plan = plan
            self._broadcast(plan)

    def _close(self, cut: bool = False, barrier: bool = False) -> None:
        self.version += 1
        self._closed_at = self.now
        number = self._next_checkpoint if cut else None
        self._broadcast(t.Close(self.batch, self.progress, number))
        self.seating.closing = set(self.servers)
        if number is not None:
            accounts = dict(self.directory.accounts)
            self.open = OpenCheckpoint(number, self.version, self.now, accounts, barrier)
            self._next_checkpoint += 1
            self._last_cut, self._results_at_cut = (self.now, self.version), 0
            self.directory.unsettled = set(self.directory.owners)
            self.directory.has_unsaved_work = False

    def _wrap_up(self, ending: Ending | Literal["regroup"]) -> None:
        # After a restart, the offices need a moment to return and score the last checkpoint.
        patience = min(self.job.clients.gather_seconds, RETURN_SECONDS)
        returning = self.now - self._began_at < patience
        if ending != "regroup" and returning and not self.roster <= self.directory.owners.keys():
            return
        if ending == "regroup" or not self._evaluate():
            self._finish(ending)

    def _finish(self, ending: Ending | Literal["regroup"]) -> None:
        self.finished = True
        self.emit(Finish(ending))

    def _evaluate(self) -> bool:
        """Has the offices score the newest checkpoint, unless they have. The next cut waits."""
        if self.history.latest_checkpoint >= self.record.number:
            return False
        if self._evaluation is None:
            self._evaluation = (self.now, {})
            self._broadcast(t.StartEvaluation())
        return True

    def _finish_evaluation(self) -> None:
        if self._evaluation is None or len(self._evaluation[1]) < len(self.servers):
            return
        (began, parts), self._evaluation = self._evaluation, None
        scores = {client: sums for part in parts.values() for client, sums in part.items()}
        record = self.record
        self.history = self.history.with_scores(
            record.number, record.tokens_saved, record.seconds, scores
        )
        if scores:
            self.log("evaluate", checkpoint=record.number, loss=self.history.points[-1].loss)
        self._evaluate_after = self.now + max(LEAST_EVALUATION_GAP_SECONDS, 30 * (self.now - began))

    def _broadcast(self, message: Message) -> None:
        for server in self.servers:
            self.emit(ToShard(server, message))
