"""The leader's rules, during one generation.

It orders the versions, the merges and the commits, and runs the data plan's clock. It sees counts
and ledgers, never a micro-batch.

1. `decision.py` says when a version closes, and whether that is also a merge or a checkpoint.
2. A checkpoint is a merge that is also written: Close with a barrier, Copied from every server,
   Persist, `committed`. Training goes on meanwhile.
3. Every server is told each merge's changes to the ledger, so that survivors can save that merge.

Feed it events, then call `poll` and carry out the effects in order.
"""

from collections.abc import Collection
from math import ceil, inf
from typing import Literal

from msgspec.structs import replace

from splitlap.job import Job
from splitlap.protocol import tier_messages as t
from splitlap.protocol.effects import Core, Effect
from splitlap.protocol.evaluation import History
from splitlap.protocol.handover import Handover
from splitlap.protocol.leader.anchoring import Anchoring
from splitlap.protocol.leader.attendance import FIRST_NOTE_SECONDS
from splitlap.protocol.leader.batching import Batching
from splitlap.protocol.leader.broker import Broker
from splitlap.protocol.leader.checkpointing import Cadence, OpenCheckpoint, commit_fields
from splitlap.protocol.leader.crew import Roll
from splitlap.protocol.leader.decision import Action, Situation, decide
from splitlap.protocol.leader.directory import Directory
from splitlap.protocol.leader.effects import Finish, Halt, HandOn, KeepScores, Persist, ToShard
from splitlap.protocol.leader.evaluator import LAST_RETURN_SECONDS, RETURN_SECONDS, Evaluator
from splitlap.protocol.leader.measures import Measures, servers_limit
from splitlap.protocol.leader.merge_ledger import MergeLedger
from splitlap.protocol.leader.placement import MOVE_SECONDS, Placement
from splitlap.protocol.leader.rounds import Next, Rounds
from splitlap.protocol.leader.spreading import Spreading
from splitlap.protocol.leader.weighting import Weighting
from splitlap.protocol.ledger import LONGEST_DELAY_SECONDS, Account, Record
from splitlap.protocol.messages import Message
from splitlap.protocol.shard.session import LARGE_SHARE
from splitlap.protocol.status import Ending, LateScoring

PLAN_GAP_SECONDS = 0.01  # for each server
CREW_GAP_SHARE = 1 / 8  # of what thousands of offices add to the gap between sweeps
LATEST_SWEEP_SECONDS = 2  # after it was due; the rest of a gap was our own pause
FIRST_MOVE_SECONDS = 3
HANDOVER_SECONDS = 4  # of a slow leader's work, for which the tier had better stand still
SUSPECT_SECONDS = 1  # of work, so that it is still busy, and can be judged, in its next report
DRAIN_SECONDS = 20  # for the trips under way at a stop or a regrouping. The rest are sent again
STOP_SECONDS = 45  # for its scores. If all is saved, the job then stops, and they follow

Request = Literal["stopped", "regroup", "hand on"]  # the last is a regrouping with no checkpoint
Exit = Ending | Literal["regroup"]  # from a generation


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
        scores_start: bool = False,
        rollback: bool = False,
        resumed: bool = False,
        gathered_seconds: float = 0,
        was_over: bool = False,
        upgraded: bool = True,
        holds_sum: bool = False,
        salvage: Record | None = None,
        is_planned: bool = False,
        current: bool = True,
        fills_sums: bool = True,
    ) -> None:
        """Leads one generation from a checkpoint's record, or from a `salvage` of later work.

        Unless that `is_planned`, no office is let in before it has been committed.
        `scores_start`: though no scoring is due, as before other settings take effect.
        `gathered_seconds` is how long earlier generations have waited since the resume.
        """
        super().__init__()
        self.gathered_seconds = self._gathered_before = gathered_seconds
        left = job.clients.gather_seconds - gathered_seconds
        self._is_resumed = resumed = resumed and (left > 0 or not gathered_seconds)
        self.job, self.generation, self.servers = job, generation, servers
        start = replace(salvage, history=record.history) if salvage else record
        self.version, self.merges, self.now = start.version, start.merges, now
        self._merged_at, self._has_salvage = start.version, bool(salvage)  # until its barrier
        # Otherwise it goes on with whoever is back.
        self._is_new = resumed or not (record.number or rollback or salvage)
        self._patience = min(job.clients.gather_seconds, RETURN_SECONDS)
        self._gather_seconds = max(left, self._patience) if resumed else self._patience
        book, self._upgraded = record.history.rounds, upgraded
        self.is_current = current  # see `Rollout.is_current`
        self.fills_sums = fills_sums  # so that no checkpoint holds one
        self.directory = Directory(self, generation, start.accounts, model, job.train.epochs, book)
        max_lag = 0 if book.pupils else job.train.lag_bound
        self.batching = Batching(servers, max_lag, is_round=bool(book.pupils))
        self.placement = Placement(servers)
        accounts = self.directory.accounts
        self.measures = Measures(
            job, record, self.batching, accounts, now, was_over, start, current
        )
        self.broker = Broker(self.placement, self.batching, self.measures)
        self.cadence = Cadence(job.checkpoint, now, start.version, now, now)
        directory, measures = self.directory, self.measures
        self.evaluator = Evaluator(self, servers, directory, measures, scores_start, current)
        self._spreading = Spreading(self.evaluator, self.placement)
        self.rounds = Rounds(self.directory, self.measures, self.evaluator)
        for pupil in book.pupils:
            self.log("round", client=pupil, round=book.calls(pupil))
        self._pace = t.Pace(1, 0)  # the crew's, when the last version closed
        self.anchoring = Anchoring(self, servers, self.directory, self.measures)
        self.plan, self.weights, self._weighting = t.Plan(), t.Weigh(), Weighting()
        self._shut: set[str] = set()  # servers whose plan has no credit
        self.open: OpenCheckpoint | None = None
        self._merge_ledger = MergeLedger(servers, start.accounts)
        self._unready: set[str] = set()  # servers that have yet to confirm the last merge
        self.finished = self._has_ended_job = False
        self.unheard: set[str] = set()  # offices that had got no step through by the job's limit
        self._excuses_absence = False  # while the servers keep offices out
        self._gathered: frozenset[str] = frozenset()  # for a new job; the rest have had their wait
        self._next_checkpoint = next_checkpoint
        self._requests: set[Request] = set()
        self._asked_at = inf  # since when one has been in force
        self._late_scoring: LateScoring | None = None  # if the job has stopped already
        self._resume = 0  # the serial of the last one
        self.puts_off_regrouping = False  # while its checkpoint could not be saved
        self._has_deadline = False  # for a regrouping, since a member must go
        self.holds_sum = holds_sum  # the last checkpoint has gradients for a last merge to step
        self._work_at_barrier = self._folded_at_barrier = 0
        self._block_blew_up = False
        self._has_results, self._servers_limit = False, True
        self._plan_at = self._swept_at = self._began_at = self._follow_at = now
        self._all_saved_at = now  # when a barrier would last have had no whole step to save
        self._claims: list[tuple[str, t.Claim]] = []  # that wait for the salvage's commit
        if salvage and not is_planned:
            self._open_checkpoint(is_salvage=True)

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
        return max(1, round(self._whole_batch * self.measures.crew.batch_share))

    @property
    def _whole_batch(self) -> int:
        return self.job.train.batch or len(self.measures.roster)

    @property
    def _is_salvaging(self) -> bool:
        return self.open is not None and self.open.is_salvage

    @property
    def is_about_to_commit(self) -> bool:
        return self.open is not None or self._has_salvage

    @property
    def laggards(self) -> list[str]:
        """The slow servers to leave out of the next generation, since every step waits for them."""
        if not self.plan.admitting:
            return []
        placement, owners, me = self.placement, self.directory.owners, self.servers[0]
        # A slow leader holds up everyone, and leading leaves it little time for its own trips.
        if placement.is_slow(me, self.now) and self._seconds_in_hand(me) < HANDOVER_SECONDS:
            owners = {c: s for c, s in owners.items() if s != me or not placement.is_leaving(c)}
        return placement.laggards(owners, self.now)

    @property
    def has_diverged(self) -> bool:
        return self.evaluator.loss_rose or self._block_blew_up or self._has_blown_up()

    @property
    def handover(self) -> Handover:
        model = self.measures.record.handover(self.history, self.has_diverged)
        return model.at_ending() if self._has_ended_job else model

    def _has_blown_up(self) -> bool:
        """Tells whether most offices are paused.

        Bad tensors from most offices are the model's fault. One office alone cannot show it.
        """
        if not self.directory.suspects:
            return False
        answered, roster = self.directory.answered, self.measures.roster
        paused = len(self.directory.suspects.keys() & answered & roster)
        if 2 * paused <= len(roster) - len(self.measures.attendance.absent):
            return False
        is_several = paused >= min(2, len(roster.union(self.directory.accounts)))
        return is_several and 2 * paused > len(self.measures.remaining(answered))

    # Events.

    def from_shard(self, server: str, message: t.ToLeaderMessage, now: float) -> None:
        self._note_time(now)
        match message:
            case t.Tally():
                self._take_tally(server, message)
            case t.Closed():
                self._take_closed(server, message)
            case t.Claim(link=link) if self.finished:  # it may bring text that the ending lacks
                self.emit(ToShard(server, t.Deny(link, "the generation is over", for_good=False)))
            case t.Claim() if (
                self._is_salvaging
            ):  # *saved*: after a crash, all resume from a commit
                self._claims.append((server, message))
            case t.Claim():
                self.directory.claim(server, message, now)
            case t.Confirm():
                self.directory.confirm(message, now)
                self.placement.arrived(message.client)
                self.evaluator.note_arrival(message.client)
                if self._upgraded:
                    self.rounds.note_arrival(message.client)
            case t.Release():
                self._take_release(server, message)
            case t.Copied(digest) if self.open is not None:
                self._take_copied(self.open, server, digest)
            case t.Ready(can_offer) if server in self._unready:
                self._take_ready(server, can_offer)
            case t.BlownUp():
                self._block_blew_up = True
                if self.open is not None and self.open.record is None:
                    self.open = None  # its ledger may have steps that its block lacks
                    self.evaluator.note_abandoned_checkpoint()
            case t.Scored():
                self.evaluator.take(server, message, now)
            case t.Anchored():
                self.anchoring.take(server, message)
            case t.Report():
                if self.plan.admitting:
                    self._weighting.count(message.sketches)
                self.placement.take_report(server, message, now)

    def _note_time(self, now: float) -> None:
        self.now = now
        self.measures.note_time(now)

    def _take_ready(self, server: str, can_offer: bool) -> None:
        self._unready.remove(server)
        if not can_offer:
            self.request("regroup")
        if not self._unready and self._hands_on:
            self.finished = True
            self.log("finish", ending="regroup")
            self.emit(HandOn())

    def _take_tally(self, server: str, tally: t.Tally) -> None:
        self.batching.note_tally(server, tally)
        self.measures.crew.take(tally.work)
        self.unheard.update(tally.unheard)

    def _take_closed(self, server: str, closed: t.Closed) -> None:
        tally = closed.tally
        if self.open is not None and self.open.version == self.version:
            self.open.note_closed(tally)
            self._work_at_barrier += tally.results + tally.folded
            self._folded_at_barrier += tally.folded
        self._note_accounts(server, closed.accounts)
        self._take_tally(server, tally)
        self.batching.note_closed(server)
        if merged := self._merge_ledger.closed(server, closed):
            self._broadcast(merged)

    def _take_release(self, server: str, release: t.Release) -> None:
        client = release.client
        self._note_accounts(server, {client: release.account})
        self._merge_ledger.note(server, {client: release.account})
        waited = release.silent_seconds if self.evaluator.is_stopping else 0
        self.evaluator.note_release(client, self.now - waited)
        if self.plan.is_overdue and self.evaluator.is_stopping:  # its server may have hung up
            self.evaluator.note_moves([client])
        self.anchoring.note_release(client)
        self.directory.release(release, self.now)

    def _take_copied(self, checkpoint: OpenCheckpoint, server: str, digest: str) -> None:
        checkpoint.note_copied(server, digest)
        if len(checkpoint.digests) == len(self.servers):
            self.evaluator.note_doubt(checkpoint.accounts)
            record = checkpoint.assemble(self.generation, self.measures, self.history)
            digests, keep = set(checkpoint.digests.values()), self.evaluator.fallbacks
            self.emit(Persist(record, digests, keep, checkpoint.is_salvage))

    def set_roster(self, clients: frozenset[str], dismissed: Collection[str] = ()) -> None:
        self.measures.attendance.dismiss(dismissed)
        if clients != self.measures.roster:
            for client in self.measures.roster.union(self.directory.accounts) - clients:
                self.anchoring.withdraw(client)
            self.evaluator.note_roster(clients)
            self.measures.set_roster(clients)

    def note_gathered(self, clients: Collection[str]) -> None:
        self._gathered = frozenset(clients)

    def excuse_absence(self, is_excused: bool) -> None:
        self._excuses_absence = is_excused

    def put_off_regrouping(self, is_put_off: bool) -> None:
        self.puts_off_regrouping = is_put_off and not self._late_scoring

    def note_deadline(self) -> None:
        self._has_deadline = True

    def request(self, what: Request) -> None:
        self._requests.add(what)
        if what == "stopped":
            self.evaluator.note_stop()

    def note_stopped(self, scoring: LateScoring) -> None:
        self._late_scoring = scoring
        if scoring == "under way":  # the servers may have been off for long
            self._patience = LAST_RETURN_SECONDS
        self.evaluator.open_list()
        self.request("stopped")

    def note_resume(self, serial: int) -> None:
        """Each ends the stop before it, though another may have followed since the last look."""
        if serial > self._resume:
            self._resume = serial
            self.lift_stop()

    def lift_stop(self) -> None:
        if self._late_scoring:  # the next generation trains on, as after any stop
            self._requests, self._has_deadline, self.puts_off_regrouping = {"regroup"}, True, False
        elif self._request == "stopped":
            self._requests.remove("stopped")
            self.evaluator.lift_stop()

    @property
    def _request(self) -> Exit | None:
        if "stopped" in self._requests:
            return "stopped"
        return "regroup" if self._requests and not self.puts_off_regrouping else None

    @property
    def _hands_on(self) -> bool:
        """Whether the regrouping needs no checkpoint. Every other way out does."""
        has_other_cause = self.has_diverged or self.measures.ending() or self.rounds.wants_rest
        is_asked = self._requests == {"hand on"} and not self.puts_off_regrouping
        return is_asked and self._has_new_work() and not has_other_cause

    def committed(self, now: float, holds_sum: bool = False) -> None:
        """Enforces *saved*: this is the only place where anyone is told that a step is saved."""
        self._note_time(now)
        checkpoint, self.open = self.open, None
        assert checkpoint is not None and checkpoint.record is not None
        record = checkpoint.record
        self.holds_sum = holds_sum and not checkpoint.is_last
        for client in record.merged:
            self.directory.forgive(client, record.accounts[client])
        by_server: dict[str, dict[str, Account]] = {server: {} for server in self.servers}
        for client, server in self.directory.owners.items():
            if client in record.accounts:
                by_server[server][client] = record.accounts[client]
        for server, theirs in by_server.items():
            self.emit(ToShard(server, t.Committed(record.number, theirs)))
        self.cadence.note_commit(now - checkpoint.barrier_at)
        self.measures.note_commit(record)
        self.evaluator.note_commit(record, now)
        self.rounds.review()
        if checkpoint.is_salvage:  # it is scored as any start is, once the offices are back
            self.log("commit", **commit_fields(record), salvaged=True)
            while self._claims:
                self.directory.claim(*self._claims.pop(0), now)
            return
        self._move_clients()
        is_midway = self.measures.is_in_round  # at a high rate, so its loss says little
        if not (is_midway or self._request or self.measures.ending()):
            self.evaluator.score_if_due(record, now)
        self.log("commit", **commit_fields(record))

    def _note_accounts(self, server: str, accounts: dict[str, Account]) -> None:
        """Records a server's ledgers.

        What a server reports up to its answer to the barrier is in the checkpoint.
        """
        checkpoint = self.open
        in_checkpoint = (
            checkpoint and checkpoint.version == self.version and server in self.batching.closing
        )
        self.directory.note_accounts(accounts)
        if checkpoint and in_checkpoint:
            checkpoint.note_accounts(accounts)

    # Decisions.

    def poll(self, now: float) -> list[Effect]:
        self._note_time(now)
        if self._excuses_absence or self._is_salvaging:
            self.evaluator.note_kept_out(now)
            if self.measures.started_at is None:  # so the wait for the offices begins again
                self._began_at = now
                self.directory.restart_wait(now)
        for client in self.directory.take_rereads():
            self.evaluator.note_reread(client)
            self.anchoring.withdraw(client)
            self.measures.count_work()  # or the job might end without the new text
        if now - self._swept_at >= self.measures.sweep_seconds:
            self._sweep()
        if self.measures.started_at is None:
            self._start_once_gathered()
        if not self._has_results and self.batching.total("results"):
            self._has_results = True
            self._sweep()
        if not (self.finished or self._unready):
            self.evaluator.advance(now)
            self._advance()
            self.evaluator.close_list()
        return self.take_effects()

    def _sweep(self) -> None:
        elapsed, self._swept_at = self.now - self._swept_at, self.now
        given_up = self.directory.given_up(self.now)
        self.measures.attendance.give_up(given_up, self.directory.lost_text)
        paused = max(0, elapsed - self.measures.sweep_seconds - LATEST_SWEEP_SECONDS)
        # A stop or a regrouping can wait long for its save, and nobody may train meanwhile.
        is_halted = self._request and not (self.plan.admitting or self.batching.total("open_trips"))
        may_train = not is_halted and self.measures.are_enough(self.directory.owners)
        self.measures.run_clock(may_train, paused)
        absence = (
            0 if is_halted or self._excuses_absence or self._is_salvaging else elapsed - paused
        )
        self._take_attendance(absence)
        self.rounds.review(absence, self._is_at_rest())
        self._servers_limit = servers_limit(
            self.placement.reports.values(), self.measures, self._servers_limit
        )
        if self.job.train.has_limit:
            before, self.weights = self.weights, self._weighting.weights(self.directory.accounts)
            if self.weights != before:
                self._broadcast(self.weights)
        if self.progress:
            self.evaluator.expect(self.seconds / self.progress)
        self.evaluator.note_time(self.now)
        self._spreading.review(self.now)
        self._offer_lanes(self.broker.review(self.now, self.plan.draining), {})
        if self.job.train.bound:  # with K = 0 all wait for a move, so those follow a commit
            self._move_clients()

    def _is_at_rest(self) -> bool:
        """Tells whether all is saved that the offices which are here may send."""
        is_idle = self.plan.admitting and self.batching.is_idle(admitting=True)
        return is_idle and self.open is None and not self._has_new_work()

    def _has_new_work(self) -> bool:
        work = self.batching.total("results") + self.batching.total("folded")
        return work > self._work_at_barrier or self._has_salvage

    def _offer_lanes(self, borrowers: Collection[str], grants: dict[str, int]) -> None:
        for server in borrowers:
            self.emit(ToShard(server, self.broker.terms(server, grants)))

    def _take_attendance(self, elapsed: float) -> None:
        present = {*self.directory.owners, *self._moving()}
        self.measures.count_absence(present, elapsed)
        self.measures.count_work()

    def _follow_crew(self) -> None:
        """Visits every office. So among thousands, their comings and goings share a visit."""
        self._follow_at = self.now + CREW_GAP_SHARE * (self.measures.sweep_seconds - 1)
        directory, anchoring = self.directory, self.anchoring
        present = {*directory.owners, *self._moving(), *directory.between_parts(self.now)}
        crew, (work, unknown) = self.measures.crew, self.measures.work_in_hand()
        held = anchoring.holders if crew.has_anchors else ()
        gone = {x: own for x, own in self.measures.work_given_up().items() if x in held}
        crew.follow(Roll(work, unknown, present, held, anchoring.recalled, gone))
        if self.plan.admitting:
            anchoring.recall()

    def _move_clients(self) -> None:
        owners, started_at = self.directory.owners, self.measures.started_at
        if started_at is None or self.now - started_at <= FIRST_MOVE_SECONDS:
            return
        # The job would end about as soon as a client had moved, and wait for that one.
        is_ending = self.seconds * (1 - self.progress) < MOVE_SECONDS * self.progress
        if self.plan.admitting and (self._slow_servers() or not is_ending):
            for client, server in self.placement.moves(owners, self.measures.load_of, self.now):
                urgent = self.placement.is_slow(owners[client], self.now)
                self.emit(ToShard(owners[client], t.Move(client, server, urgent)))

    def _start_once_gathered(self) -> None:
        """Starts training once the offices are there.

        A new job's offices have only their layers to load. A resumed job's must gather.
        """
        present = self.directory.answered
        if not present:
            return
        has_waited = self.now - self.directory.newcomer_at >= self._gather_seconds
        lacks_some = not self._expected() <= present
        if self._is_resumed and lacks_some:
            self._keep_time_gathered(has_waited)
        gathers = self._is_new or self.rounds.pupils
        if gathers and lacks_some and not has_waited:
            return
        self.measures.note_start()
        self.cadence.count_from(self.version, self.now)
        self._sweep()
        self.evaluator.note_start(self.now)

    def _expected(self) -> set[str]:
        if self.rounds.pupils:
            return set(self.rounds.pupils)
        awaited = (
            self.measures.unfinished | self.rounds.wanting() | self._hoping()
        ) & self.measures.remaining(())
        return ((awaited & self._gathered) or awaited) - self.directory.suspects.keys()

    def _hoping(self) -> set[str]:
        """A resume may be for the rounds that an office's terms now allow."""
        return self.rounds.hoping() if self._is_resumed else set()

    def _keep_time_gathered(self, is_over: bool) -> None:
        """Commits it at growing gaps, or each restart of a server would begin the wait again."""
        seconds = self._gathered_before + self.now - self.directory.newcomer_at
        kept = self.gathered_seconds - self._gathered_before
        gap = max(FIRST_NOTE_SECONDS, min(self.job.clients.gather_seconds / 10, kept))
        if is_over or seconds - self.gathered_seconds >= gap:
            self.gathered_seconds = seconds
            self.emit(KeepScores())

    def _advance(self) -> None:
        request = self._request_in_force()
        self._asked_at = min(self._asked_at, self.now) if request else inf
        ending, started = self._ending(request), self.measures.started_at is not None
        if self.evaluator.is_owed and started and ending in (None, "diverged"):
            self._score_start(self._has_work_to_save(ending), hurry=ending == "diverged")
        if ending == "diverged" and self._can_save(ending):
            self._finish(ending)
            return
        admitting = started and not (ending or self.measures.reaches_limit())
        if self.measures.crew.is_outdated and self.now >= self._follow_at:
            self._follow_crew()
        if self.batching.closing:
            self._send_plan(admitting, collecting=False)
            return
        if self.open and self.open.may_score_ahead and self.evaluator.scoring is None:
            self._score_ahead(self.open, ending)
        if self.batching.total("folded") <= self._folded_at_barrier:
            self._all_saved_at = self.now
        situation = self._situation(ending, admitting, is_asked=request is not None)
        self._do(decide(situation), situation, ending)
        is_stopping = request == "stopped" and ending != "diverged"  # though the job may be over
        if is_stopping and situation.is_at_rest and not self.finished:
            self._halt_if_overdue()

    def _halt_if_overdue(self) -> None:
        if self._late_scoring and self.evaluator.scoring:
            self._halt("under way")
        is_overdue = self.now - self._asked_at >= STOP_SECONDS and self.measures.record.trained
        if is_overdue and self.is_current and self.open is None and not self._late_scoring:
            self.evaluator.note_halt()
            self.log("finish", ending="stopped")
            self._halt("under way")

    def _halt(self, scoring: LateScoring) -> None:
        if scoring == "awaits offices":
            self.evaluator.open_list()
        if scoring != self._late_scoring:
            self._late_scoring = scoring
            self.emit(Halt(scoring))

    def _ending(self, request: Exit | None) -> Exit | None:
        """Returns that toward which this generation is going, if it is to take no more work."""
        if self.has_diverged:
            return "diverged"
        return self.measures.ending() or request or self._for_rounds()

    def _request_in_force(self) -> Exit | None:
        """Training goes on while a regrouping could not yet begin its own checkpoint."""
        awaits_commit = self.open is not None and self.plan.admitting and not self._has_deadline
        return None if self._request == "regroup" and awaits_commit else self._request

    def _has_work_to_save(self, ending: Exit | None) -> bool:
        if self._has_new_work():
            return True
        if self._late_scoring:  # its last checkpoint stands, and offices tell a reread again
            return False
        return self.open is None and bool(self._owes_step(ending) or self.measures.reread)

    def _owes_step(self, ending: Exit | None) -> bool:
        """Tells whether the job is over, though more text was expected at the last barrier."""
        return self.holds_sum and ending in ("complete", "limit", "incomplete")

    def _can_save(self, ending: Exit | None) -> bool:
        if ending == "diverged":
            return self.open is None and not self.evaluator.scoring
        return self.open is None

    def _situation(self, ending: Exit | None, admitting: bool, is_asked: bool) -> Situation:
        batching, train, now = self.batching, self.job.train, self.now
        started, slow = self.measures.started_at is not None, self._not_awaited()
        can_save, has_work = self._can_save(ending), self._has_work_to_save(ending)
        is_overdue = started and can_save and has_work and self.cadence.is_overdue(now)
        is_full = batching.is_full(self.batch, slow)
        return Situation(
            bound=train.bound,
            is_admitting=admitting,
            is_ending=ending is not None,
            is_asked_to_end=is_asked,
            awaits_scores=bool(self.evaluator.scoring) and not self._leaves_scoring(ending),
            is_full=is_full,
            is_idle=self._is_idle(admitting),
            has_gradients=batching.total("done") > 0,
            awaits_link=batching.awaits_a_link(slow) and not is_asked,
            is_merge_due=self.version + 1 - self._merged_at >= (train.merge_every or 1),
            is_merge_ready=is_full and batching.is_merge_ready(),
            has_uncollected=batching.total("uncollected") > 0,
            oldest=batching.oldest_unmerged(),
            can_save=can_save,
            has_work=has_work,
            has_absences=self.measures.attendance.needs_saving,
            # A regrouping's own barrier is near, and would wait for this one.
            is_save_due=started and ending != "regroup" and self._is_barrier_due(has_work),
            is_overdue=is_overdue,
            may_close_short=is_overdue and batching.is_full(0, slow),
            is_late=train.bound > 0 and not self.cadence.can_wait(now),
            has_old_steps=now - self._all_saved_at > LONGEST_DELAY_SECONDS,
        )

    def _leaves_scoring(self, ending: Exit | None) -> bool:
        """Tells whether a scoring under way is left to the next generation.

        A job that is about to end has no use for a newcomer, but must let a server go. A stop
        ends first, by its own deadline. One that has ended may wait for days, so it lets all pass.
        """
        if not (self.evaluator.scoring or self._late_scoring) or self.puts_off_regrouping:
            return False
        if "regroup" in self._requests and (self._has_deadline or self._late_scoring):
            return self._request != "stopped" or bool(self._late_scoring)
        return ending == self._request == "regroup" and not self.rounds.wants_rest

    def _is_idle(self, admitting: bool) -> bool:
        awaits_mover = admitting and self.placement.is_moving(self.now)
        return not awaits_mover and self.batching.is_idle(admitting)

    def _do(self, action: Action, situation: Situation, ending: Exit | None) -> None:
        only_waits = situation.is_at_rest and not (situation.has_unsaved or ending)
        if only_waits and self.measures.attendance.take_note():
            self.emit(KeepScores())
        self._send_plan(situation.is_admitting, situation.is_collecting)
        if situation.is_at_rest and self.measures.ending() and not self.rounds.may_follow:
            self.evaluator.note_ending()
        if situation.is_at_rest and action is not Action.COLLECT:
            self._score_at_rest(ending)
        match action:
            case Action.SAVE if ending and situation.is_idle and self._hands_on:
                self._unready = set(self.servers)
                self._close(merge=True)
            case Action.SAVE:
                self._close(merge=True, barrier=True)
                assert self.open is not None
                self.open.may_score_ahead = self.is_current and situation.saves_all
            case Action.MERGE:
                self._close(merge=True)
            case Action.STEP:
                self._close(merge=False)
            case Action.WRAP_UP:
                assert ending is not None
                self._wrap_up(ending)
            case Action.GRANT:
                self._grant(hurry=situation.is_overdue and situation.may_save)

    def _grant(self, hurry: bool) -> None:
        grants = self.batching.grant(self.batch, self._not_awaited(), self.broker.paces, hurry)
        self._offer_lanes([server for server in grants if server in self.broker.reach], grants)
        for server, count in grants.items():
            self.emit(ToShard(server, t.Slots(count)))

    def _score_at_rest(self, ending: Exit | None) -> None:
        """Perhaps the model is ruined, and no later checkpoint will come to show it.

        And only a score from the end of an office's turn can show what it later loses.
        """
        is_unsure = self.directory.suspects or self.history.may_have_diverged
        has_ended_turn = not ending and self._is_a_turn()
        if self.measures.started_at is None or self._request:
            return
        if is_unsure or has_ended_turn:
            self.evaluator.score(self.measures.record, self.now)

    def _score_ahead(self, checkpoint: OpenCheckpoint, ending: Exit | None) -> None:
        """Begins the scoring or the check with which `_wrap_up` would follow the commit."""
        if ending == "diverged" or self.measures.started_at is None or self._awaits_offices():
            return
        record, rounds = checkpoint.outline(), self.rounds
        if record.work == self.measures.record.work:
            checkpoint.may_score_ahead = False
            return
        may_end = checkpoint.is_last and not rounds.lacks_work(record)
        if ending == "stopped" or (may_end and not rounds.may_follow):
            self.evaluator.score_last(record, self.now)
            return
        checkpoint.may_score_ahead = False
        is_pause = checkpoint.is_last or rounds.wants_rest or rounds.pupils
        if is_pause and rounds.may_follow and not rounds.lacks_work(record):
            self.evaluator.check(record, self.now)

    def _is_a_turn(self) -> bool:
        """Tells whether others are yet to train on weights that have no score."""
        measures = self.measures
        is_unscored = max(0, self.history.latest_checkpoint) < measures.record.weights_from
        return measures.crew.turns.are_taken or (is_unscored and bool(measures.attendance.awaited))

    def _for_rounds(self) -> Literal["regroup"] | None:
        return "regroup" if self.rounds.wants_rest and not self.puts_off_regrouping else None

    def _is_barrier_due(self, has_work: bool) -> bool:
        if self._has_salvage:
            return True
        for_a_score = self.evaluator.wants_checkpoint()
        return self.cadence.is_due(self.version + 1, has_work, self.now, for_a_score)

    def _score_start(self, has_work: bool, hurry: bool) -> None:
        """Scores the starting checkpoint once offices are back, or before the next replaces it."""
        due = self._is_barrier_due(has_work)
        barrier_is_near = has_work and (due or self.batching.is_idle(self.plan.admitting))
        is_time = hurry or barrier_is_near or self._is_new or not self._awaits_offices()
        if is_time and self.evaluator.scoring is None and self.open is None:
            self.evaluator.score_start(self.measures.record, self.now)

    def _awaits_offices(self) -> bool:
        """Tells whether offices may still return after a restart, to score the last checkpoint."""
        # A job that is resumed with nothing to do can only be waiting for text that they added.
        is_void = not self._has_results and self.measures.ending() == "complete"
        patience = self._gather_seconds if is_void else self._patience
        # An office that was told of the ending asks only now and then.
        longest = max(patience, LAST_RETURN_SECONDS) if is_void else patience
        waited = self.now - self._began_at
        if waited >= longest:
            return False
        away = self.measures.roster - self.directory.owners.keys() - self.directory.suspects.keys()
        if away & self._hoping():
            return True
        return waited < patience and bool(away and away - self.evaluator.owing_nothing())

    def _send_plan(self, admitting: bool, collecting: bool) -> None:
        gap, measures, now = PLAN_GAP_SECONDS * len(self.servers), self.measures, self.now
        unchanged = (admitting, collecting) == (self.plan.admitting, self.plan.collecting)
        if unchanged and now < self._plan_at + gap:
            return
        shut, between = self._servers_to_shut(), self.directory.between_parts(now)
        tallies = [tally for server, tally in self.batching.tallies.items() if server not in shut]
        plan = t.Plan(
            admitting,
            collecting,
            self._clock(tallies, between),
            measures.progress,
            self.batch,
            self.batching.total("active_clients"),
            measures.crew.keep,
            self._servers_limit,
            self._most_credit(),
            max([0, *(tally.most_work for tally in tallies), *map(measures.work_left, between)]),
            draining=not admitting and measures.started_at is not None,
            waiting=measures.crew.waiting,
            is_at_limit=self._is_at_limit(),
            is_exact=bool(self.rounds.pupils) and not self.batching.max_lag,
            calmest=self.placement.calmest,
            is_overdue=now - self._asked_at >= DRAIN_SECONDS,
        )
        self._plan_at = now
        renews = admitting and plan.most_credit  # each plan does
        if plan != self.plan or renews or shut != self._shut:
            self.plan, self._shut = plan, shut
            for server in self.servers:
                self.emit(ToShard(server, replace(plan, most_credit=0) if server in shut else plan))

    def _servers_to_shut(self) -> set[str]:
        """A slow server takes on nothing more, and the data plan does not wait for its clients."""
        slow = self._slow_servers()
        if self.job.train.bound:  # each trip that it accepts now is to be finished at that speed
            suspects = self.placement.suspects
            slow |= {each for each in suspects if self._seconds_in_hand(each) > SUSPECT_SECONDS}
        return slow if len(slow) < len(self.servers) else set()

    def _clock(self, tallies: list[t.Tally], between: list[str]) -> float:
        """Returns the data plan's clock: the share of its work that the last office has left."""
        measures = self.measures
        lefts = [tally.most_left for tally in tallies if tally.most_left is not None]
        # One that moves is in no server's tally. Among hundreds some small one always does, and
        # can catch up, so the clock waits only for a large one.
        away = self._moving() + between
        if any(measures.work_left(x) >= LARGE_SHARE * self.plan.most_work for x in away):
            lefts = []
        left = min(self.plan.left, max(lefts, default=1))
        if self.rounds.pupils:
            return left
        if measures.limit_left_at_start:
            left = min(left, measures.limit_left(measures.tokens) / measures.limit_left_at_start)
        return min(left, measures.believed_left)

    def _is_at_limit(self) -> bool:
        """With K = 0 no trip is lost to its age, so none is made up for."""
        is_cut_off = self._request or self.has_diverged
        return bool(self.job.train.bound) and self.measures.reaches_limit() and not is_cut_off

    def _moving(self) -> list[str]:
        """Lists the clients that are between two servers."""
        if not self.placement.is_moving(self.now):
            return []
        owners, answered = self.directory.owners, self.directory.answered
        return [x for x in self.placement.leaving if x in answered and x not in owners]

    def _not_awaited(self) -> set[str]:
        """Returns the servers that versions do not wait for. With K = 0 they wait for all."""
        return self._slow_servers() | self.placement.suspects if self.job.train.bound else set()

    def _slow_servers(self) -> set[str]:
        if not self.job.train.bound:
            return set()
        return {server for server in self.servers if self.placement.is_slow(server, self.now)}

    def _seconds_in_hand(self, server: str) -> float:
        pace = self.placement.reports[server].load.seconds_per_micro_batch
        return pace * self.batching.tallies[server].open_trips

    def _most_credit(self) -> int | None:
        """Limits each server's credit near `max_tokens`.

        Else one trip short of the limit would open every office's whole window.
        """
        train, measures = self.job.train, self.measures
        if not (train.max_tokens and train.bound):
            return None
        trips = (train.max_tokens - measures.tokens) / measures.tokens_a_trip
        return max(1, ceil((trips - self.batching.total("open_trips")) / len(self.servers)))

    def _close(self, merge: bool, barrier: bool = False) -> None:
        self._follow_crew()
        self.version += 1
        if merge:
            self.merges, self._merged_at = self.merges + 1, self.version
        self.cadence.note_close(self.now)
        number = self._next_checkpoint if barrier else None
        is_last = barrier and self._is_last_merge()
        self._send_close(merge, number)
        self.batching.close(self.batch)
        if merge:
            self._merge_ledger.close(self._merged(barrier), self.directory.accounts)
        if barrier:
            self._open_checkpoint(is_last=is_last)
            self.evaluator.note_barrier(self.now)

    def _open_checkpoint(self, is_salvage: bool = False, is_last: bool = False) -> None:
        self.open = OpenCheckpoint(
            self._next_checkpoint,
            self.version,
            self.merges,
            self.now,
            dict(self.directory.accounts),
            self.measures.tokens_before,
            dict(self.measures.crew.turns.by_office),
            is_salvage=is_salvage,
            is_last=is_last,
            steps_held_sum=self.holds_sum and (is_last or self.fills_sums),
        )
        self._next_checkpoint, self._all_saved_at = self._next_checkpoint + 1, self.now
        self._work_at_barrier = self._folded_at_barrier = 0
        self._has_salvage = False
        self.cadence.count_from(self.version, self.now)

    def _send_close(self, merge: bool, barrier: int | None) -> None:
        crew, trips = self.measures.crew, self.batching.total("done")
        if trips:
            self.anchoring.note_step()
        batch = self.batch
        progress = crew.progress_within(self.progress, self.measures.limit_left(self.tokens))
        earlier, self._pace = self._pace, t.Pace(batch, progress)
        if batch < min(trips, earlier.batch):  # a larger crew began this version
            batch, progress = earlier.batch, earlier.progress
        # Or a run that saves at every version would not repeat, by the speed of its disks.
        is_for_saving = barrier is not None or self.cadence.falls_at(self.version)
        close = t.Close(
            batch,
            progress,
            merge,
            barrier,
            trips=trips,
            settles=self.broker.close_version(),
            beside_merge=self.batching.is_merging(),
            merge_pace=crew.merge_pace(self._whole_batch, self.progress),
            pupils=crew.pupils,
            versions_to_come=self._versions_to_come(),
            steps_all=self.fills_sums and merge and is_for_saving,
        )
        if merge:
            is_idle = self.batching.is_idle(self.plan.admitting)
            close = replace(close, holding=self.batching.holding(is_idle, self._is_last_merge()))
        for server, own in self.anchoring.orders(close, self.batch, self.batching.tallies):
            self.emit(ToShard(server, own))
        self.batching.anchors = self.anchoring.dealt

    def _versions_to_come(self) -> int:
        """Servers of release 0.4.0 count on none, and all must gather at the same merges."""
        if not (self.progress and self._upgraded):
            return 0
        versions = min(self.version, self.measures.trained / self._whole_batch)  # with no round's
        return int(versions * (1 - self.progress) / self.progress)

    def _is_last_merge(self) -> bool:
        """Tells whether the job has had all the text that it will get."""
        is_idle = self.batching.is_idle(self.plan.admitting)
        return is_idle and (self.progress >= 1 or self.measures.ending() is not None)

    def _merged(self, is_barrier: bool) -> t.Merged:
        """Describes the merge that is closing, but for what the servers have yet to report."""
        measures = self.measures
        return t.Merged(
            self.version,
            self.merges,
            measures.tokens_before,
            measures.seconds,
            is_barrier,
            not self.has_diverged,
            turns=dict(measures.crew.turns.by_office),
            last_of=tuple(self.servers) if self._unready else (),
        )

    def _wrap_up(self, ending: Exit) -> None:
        if self._leaves_scoring(ending):
            self._finish("regroup")
            return
        record, then = self.measures.record, self._after_rest(ending)
        if then is Next.CHECK:
            return
        if then is Next.ROUND:
            if self.measures.started_at is None and not self._request:
                return  # or the first offices to gather would have it alone
            is_first = not self.rounds.pupils and ending != "regroup"
            if is_first and not self._request and self.evaluator.score(record, self.now):
                return  # so that this can be the best, if the rounds do only harm
            ending = self._request or "regroup"
        if ending != "regroup":
            if self._awaits_offices():
                return
            if self._late_scoring and not self.evaluator.has_most_of_list():
                self._halt("awaits offices")
                return
            if self.evaluator.score_last(record, self.now):
                return
            if then is Next.WAIT or (
                ending != "stopped" and self.evaluator.awaits_turn(record, self.now)
            ):
                if self.evaluator.scoring or not self._request:
                    return
                ending = self._request
        if self._late_scoring and self.handover.is_unscored:
            self._halt("awaits offices")  # or their next call would begin another generation
            return
        if ending == "complete" and self.rounds.lacks_a_pupil:
            ending = "incomplete"
        is_ruin = self.handover.is_ruin and not self.rounds.came_after(self.handover.number)
        if is_ruin and ending not in ("regroup", "stopped"):
            self.evaluator.note_ruin()
            ending = "diverged"
        self._finish(ending)

    def _after_rest(self, ending: Exit) -> Next:
        if ending == "stopped" or (ending == "regroup" and not self.rounds.wants_rest):
            return Next.NOTHING
        if not self._has_results and self._awaits_offices():  # or the first back would be alone
            return Next.CHECK
        return self.rounds.next(is_ending=ending != "regroup")

    def _finish(self, ending: Exit) -> None:
        self.finished, self._has_ended_job = True, ending != "regroup"
        self.log("finish", ending=ending)
        last, model = self.measures.record, self.handover
        scored = last.trained if model.number == last.number or model.stands_in else model.number
        self.evaluator.note_doubt(last.accounts, scored)
        self.rounds.finish(has_diverged=ending == "diverged")
        history = self.history
        model, start = last.handover(history, ending == "diverged"), last.number
        if ending != "regroup":
            history, model = history.handing_over(model.number, last.candidate), model.at_ending()
            history = replace(history.without_subject(), due_seconds=0, listed=0)
        if ending not in ("regroup", "stopped"):
            history = replace(history, ended_at=last.steps)
        if ending == "diverged":
            history, start = history.back_at_best(), model.number
        doubts = model.is_doubted, model.is_unscored
        self.emit(Finish(ending, history, start, model.number, *doubts))

    def _broadcast(self, message: Message) -> None:
        for server in self.servers:
            self.emit(ToShard(server, message))
