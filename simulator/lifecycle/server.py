"""A server that follows the registry, prunes, and leads. Training is only a loss that changes."""

from collections import Counter
from contextlib import suppress
from random import Random

import msgspec
from msgspec.structs import replace

from simulator.lifecycle.referee import BASE_LOSS, Referee
from simulator.lifecycle.stores import Checkpoint, Folder, MemoryRegistry
from splitlap.protocol.evaluation import Candidate, History, Sums
from splitlap.protocol.ledger import Account, Record
from splitlap.protocol.lifecycle import endings, retention
from splitlap.protocol.lifecycle.commands import (
    Arrive,
    Close,
    End,
    Lead,
    Open,
    Save,
    Score,
    Step,
    Superseded,
)
from splitlap.protocol.lifecycle.state import JOB_FILE, TIMELINE_FILE, Commit, Kept, Reference
from splitlap.protocol.lifecycle.witness import report_of
from splitlap.protocol.ranges import Ranges
from splitlap.protocol.status import Ending, Status
from splitlap.storage.changes import change, read_state
from splitlap.storage.commit import AHEAD_LEASES, CommitReader, RegistryLost, read_commit
from splitlap.storage.jobs import JobRegistry, Outdated, read_followed
from splitlap.storage.rebuilding import stored_jobs
from splitlap.storage.registry import RegistryUnavailable
from splitlap.storage.roster import Member, RosterView

SERVERS, OFFICES = ("s0", "s1", "s2", "s3"), ("a", "b", "c")
ROSTER = RosterView(
    {x: Member(role="server", name=x, serial=x, address=x) for x in SERVERS}
    | {x: Member(role="client", name=x, serial=x) for x in OFFICES}
)
TOKENS = 10_000


def check_orders(registry: MemoryRegistry, referee: Referee) -> None:
    current = read_commit(registry)[0]
    jobs = [each.commit.job for each in stored_jobs(registry, current)]
    # A job that the operator has given up takes its orders with it.
    registry.knows = frozenset(x for x in registry.knows if referee.orders[x].job in jobs)
    for job in jobs:
        state = read_state(JobRegistry(registry, job, job == current.job), lambda: ROSTER)[0]
        referee.check_orders(state, registry.knows)


class Server:
    def __init__(
        self,
        name: str,
        tier: list["Server"],
        registry: MemoryRegistry,
        referee: Referee,
        rng: Random,
    ) -> None:
        self.name, self.folder, self.is_up = name, Folder(), True
        self.is_listening = False  # it has followed the registry since it started
        self.was_away = True  # from the registry, since it last followed it
        self.own: Commit | None = None  # while it leads
        self._tier, self._registry, self._referee, self._rng = tier, registry, referee, rng

    def go_down(self) -> None:
        self.is_up, self.is_listening, self.own = False, False, None
        self.was_away = True
        self._registry.leases.pop(AHEAD_LEASES + self.name, None)

    def look(self) -> bool:
        """Follows the registry, and repairs and prunes by it. Returns whether it could."""
        registry, old = self._registry, self.folder
        seen = old.jobs[-1].commit if old.jobs else Commit()
        registry.leases.pop(AHEAD_LEASES + self.name, None)
        try:
            commit = read_followed(CommitReader(registry), seen, old.jobs)[0]
            self._view = read_state(JobRegistry(registry, commit.job), lambda: ROSTER)[0]
        except Outdated as outdated:
            return self._wait(outdated.seen, outdated.is_earlier)
        except RegistryLost:
            return self._wait(seen, is_earlier=False)
        except RegistryUnavailable:
            return False
        jobs = tuple(stored_jobs(registry, commit))
        registry.knows |= old.knows  # its own copy is about to be overwritten
        check_orders(registry, self._referee)
        for was in old.jobs:
            for now in jobs if seen.recovered_at == commit.recovered_at else ():
                self._referee.check_kept(was.commit, now.commit)
        left = retention.left_on_server(old.copies, old.jobs, jobs, self.was_away)
        self.was_away = False
        strays = retention.strays_after(old.strays, left, jobs)
        self.folder, self.is_listening = Folder(old.copies, jobs, strays, {}, registry.knows), True
        for kept in commit.checkpoints:
            if self._can_get(kept.reference) and self._rng.random() < 0.3:
                self.folder = self.folder.with_copy(commit.job, kept.reference)
        self._prune(commit, needs_room=self._rng.random() < 0.1)
        return True

    def lead(self, tick: int) -> None:
        """Takes one step as the leader, by what it last saw. Another may lead too."""
        try:
            if self.own is None:
                self._open(tick)
            elif (
                self._history.diverged or self._view.commit.is_stopping or self._rng.random() < 0.1
            ):
                self._close(self.own, tick)
            else:
                self._save(self.own)
        except (Superseded, RegistryLost):
            self.own = None

    def _wait(self, seen: Commit, is_earlier: bool) -> bool:
        said = msgspec.json.encode(report_of(seen, self.folder.jobs, self.folder.names, is_earlier))
        self._registry.hold(AHEAD_LEASES + self.name, said.decode(), 0)
        return False

    def _can_get(self, reference: Reference) -> bool:
        return any(each.is_listening and each.folder.has(reference) for each in self._tier)

    def _prune(self, commit: Commit, needs_room: bool) -> None:
        has = self._can_get if needs_room else self.folder.has
        has_newest = commit.newest is not None and has(commit.newest)
        holding = retention.Holding(commit, self.folder.strays, has_newest, needs_room)
        for copy in self.folder.copies.get(commit.job, ()):
            if retention.may_delete(holding, copy):
                self._referee.check_deletion(copy, [commit])
                self.folder = self.folder.without(copy)

    def _apply(self, base: Commit, step: Step) -> Commit:
        registry = JobRegistry(self._registry, base.job)
        while True:
            with suppress(RegistryUnavailable):
                self.own = change(registry, lambda: ROSTER, Lead(base, step))[0]
                self._referee.counts[type(step).__name__.lower()] += 1
                self._referee.note_start(self.own)
                if isinstance(step, Save):
                    self._referee.saved.add(step.kept.reference)
                self.look()
                return self.own

    def _open(self, tick: int) -> None:
        if not self.look() or (commit := self._view.commit).final:
            return
        self._job, start = self._view.job, commit.start
        if start and not self._can_get(start):
            return
        history = History().with_batches(1).with_scores(self._scores(None), len(OFFICES))
        if start:
            history = self._referee.written[start].history
        if commit.verdict and commit.verdict.newest == commit.newest:
            history = commit.verdict.history or history
        kept = (each.number for each in commit.checkpoints)
        self._history = history.among(kept, self._record(start).candidate)
        self._referee.check_pins(commit, self._history.to_keep)
        for each in (x.reference for x in commit.checkpoints if x.number in self._history.held):
            if self._can_get(each) and not self._history.row(each.number).scores:
                self._history = self._history.with_kept(each.number, self._scores(each).scores)
        self._score(start)
        commit = self._apply(commit, Open((self.name,), "m", (1, 1), tick, tick))
        for each in filter(self._can_get, commit.awaited):
            commit = self._apply(commit, Arrive(each))
            self._referee.brought.discard(each)

    def _save(self, commit: Commit) -> None:
        rng, referee, history = self._rng, self._referee, self._history
        new = Reference(commit.next_checkpoint, commit.generation, rng.randbytes(32).hex())
        before = referee.written[commit.start].loss if commit.start else referee.first_loss
        loss = before * rng.choice([0.9, 0.9, 1.02, 1.2]) - rng.random() / 1000
        steps = Counter(self._record(commit.start).steps)
        steps.update(referee.newcomers if referee.newcomers and commit.start else OFFICES)
        files = {JOB_FILE: self._job, TIMELINE_FILE: commit.timeline}
        encoded = {name: msgspec.json.encode(each) for name, each in files.items()}
        referee.written[new] = Checkpoint(commit.start, encoded, history, loss, steps)
        # Members have followed the registry into this generation.
        members = [x for x in self._tier if x is not self and x.is_listening and x._is_in(commit)]
        holders = [self, *rng.sample(members, min(2, len(members)))]
        for each in holders:
            each.folder = each.folder.with_copy(commit.job, new)
        kept, pins = Kept(new, tuple(each.name for each in holders)), frozenset(history.to_keep)
        stored = read_commit(self._registry)[0]
        model = self._record(new).handover(history)
        commit = self._apply(
            commit, Save(kept, 2, pins, history.best_checkpoint, pins, True, model)
        )
        referee.check_save(new, stored)
        self._score(new)
        if rng.random() < 0.3:
            model = self._record(new).handover(self._history)
            self._apply(commit, Score(self._history, new.number, model=model))

    def _is_in(self, commit: Commit) -> bool:
        return self.look() and self._view.commit.marks == commit.marks

    def _close(self, commit: Commit, tick: int) -> None:
        history, last = self._history, commit.start.number if commit.start else 0
        doubted = retention.may_give_up(commit, history.to_keep - {last})
        lost = tuple(each.reference for each in doubted if not self._can_get(each.reference))
        found = {x: self._record(x) for x in retention.may_take_back(commit) if self._can_get(x)}
        record = self._record(commit.start)
        if lost and all(each.is_listening for each in self._tier):
            close = endings.after_losing(commit, lost, history, record)
        elif found:
            close = endings.after_finding(found, history, record)
        else:
            ending: Ending = self._rng.choice(["complete", "incomplete"])
            ending = "stopped" if self._view.commit.is_stopping else ending
            is_ruin = history.diverged or (record.handover(history).is_ruin and ending != "stopped")
            start, model = last, record.handover(history, is_ruin)
            history = history.handing_over(model.number, record.candidate)
            if is_ruin:
                ending, start, history = "diverged", model.number, history.back_at_best()
            end = End(Status(mode="async", ending=ending, time=tick), self._job, ROSTER.clients)
            close = Close(history, start, model.number, end=end, is_doubted=model.is_doubted)
        if (closed := self._apply(commit, close)).final:
            state = read_state(JobRegistry(self._registry, commit.job), lambda: ROSTER)[0]
            self._referee.check_ending(state, self._job)
            self._referee.check_model(closed, commit.start, self._can_get)
        if close.lost:  # only now, since a leader that a recovery has replaced commits nothing
            self._referee.check_loss(close.lost)
        self._referee.counts["finds"] += len(close.found)
        self.own = None

    def _record(self, reference: Reference | None) -> Record:
        steps = self._referee.written[reference].steps if reference else {}
        accounts = {x: Account("", 1, Ranges.below(n), Ranges.below(n)) for x, n in steps.items()}
        return Record(number=reference.number if reference else 0, accounts=accounts)

    def _score(self, reference: Reference | None) -> None:
        if reference:
            self._referee.scored.add(reference)
            self._history = self._history.with_scores(self._scores(reference), len(OFFICES))

    def _scores(self, reference: Reference | None) -> Candidate:
        loss = self._referee.written[reference].loss if reference else BASE_LOSS
        scores = dict.fromkeys(OFFICES, Sums(loss * TOKENS, TOKENS))
        return replace(self._record(reference).candidate, scores=scores)
