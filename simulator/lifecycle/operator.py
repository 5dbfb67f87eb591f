"""An operator who gives commands, backs up and recovers, and runs again whatever is cut short."""

from collections.abc import Callable, Sequence
from contextlib import suppress
from random import Random
from typing import TypeVar

import msgspec
from msgspec.structs import replace

from simulator.lifecycle.referee import Order, Referee
from simulator.lifecycle.server import OFFICES, ROSTER, SERVERS, Server, check_orders
from simulator.lifecycle.stores import Folder, MemoryRegistry, MemorySources
from splitlap.errors import UserError
from splitlap.job import Job, Model
from splitlap.protocol.lifecycle import backups, commands, retention
from splitlap.protocol.lifecycle.commands import (
    Approve,
    Dismiss,
    MoveOn,
    Resume,
    State,
    Stop,
    ended,
)
from splitlap.protocol.lifecycle.orders import serial_after
from splitlap.protocol.lifecycle.recovery import plan_recovery
from splitlap.protocol.lifecycle.state import Commit, copy_name
from splitlap.storage.changes import change, newest_serial, read_state
from splitlap.storage.commit import JOB_KEY, read_ahead, read_commit
from splitlap.storage.jobs import JobRegistry, add_job
from splitlap.storage.rebuilding import read_evidence, rebuild, stored_jobs
from splitlap.storage.registry import RegistryUnavailable

JOB = Job(Model("m"))
T = TypeVar("T")


def _again_if_cut(work: Callable[[], T]) -> T:
    while True:
        with suppress(RegistryUnavailable):
            return work()


class Operator:
    def __init__(
        self, tier: Sequence[Server], registry: MemoryRegistry, referee: Referee, rng: Random
    ) -> None:
        self.backup, self.tick = Folder(), 0
        self._serial = self._other_serial = 0  # in each copy of the operator's folder
        self._tier, self._registry, self._referee, self._rng = tier, registry, referee, rng
        self._skew = rng.choice([0, 3600])  # between the machines that commands come from

    @property
    def time(self) -> float:
        return 1e6 + 10 * self.tick

    def change_folder(self) -> None:
        """Goes on from another copy of the folder."""
        self._serial, self._other_serial = self._other_serial, self._serial

    def stop(self) -> None:
        job = read_commit(self._registry)[0].job
        self._give(JobRegistry(self._registry, job), Stop(), course="stopped")

    def dismiss(self) -> None:
        office = self._rng.choice(OFFICES)
        self._give(self._current(), Dismiss((office,)), **{office: True})

    def approve(self) -> None:
        commit = self._give(registry := self._any_job(), Approve())
        self._referee.check_approval(commit)
        self._registry.knows |= self._note(registry.job, approval=commit.orders.approval[1])

    def resume(self) -> None:
        current, registry, rng = self._current(), self._any_job(), self._rng
        if not registry.current:
            ended(self._state(current))
        job = before = self._state(registry).job
        sets: dict[str, object] = {}
        if rng.random() < 0.4:
            sets["hold"] = is_held = job.clients.fetch != "approved"
            fetch = "approved" if is_held else JOB.clients.fetch
            job = replace(job, clients=replace(job.clients, fetch=fetch))
        if rng.random() < 0.4:
            job = replace(job, train=replace(job.train, epochs=1 + self.tick))
        if job != before:
            sets["epochs"] = job.train.epochs
        noted = self._note(registry.job, course="running", **sets)
        if job.train.epochs == before.train.epochs:  # an incomplete job awaits them all again
            self._note(registry.job, **dict.fromkeys(OFFICES, False))
        _again_if_cut(lambda: registry.put(JOB_KEY, msgspec.json.encode(job)))
        commit = self._give(registry, Resume(before, self._now()))
        if not registry.current:
            self._give(current, MoveOn(commit, self._now()))
        self._registry.knows |= noted

    def submit(self) -> None:
        last = ended(self._state(current := self._current()))
        token = self._rng.randbytes(3).hex()
        job = _again_if_cut(lambda: add_job(self._registry, last, JOB, token).job)
        self._give(current, MoveOn(Commit(job=job, model="m"), self._now()))
        self._registry.knows |= self._note(job, course="running")

    def back_up(self) -> None:
        old = folder = self.backup
        *others, current = jobs = stored_jobs(self._registry, self._state(self._current()).commit)
        if old.jobs and backups.is_newer(old.jobs, current.commit, others):
            return
        sources, listed = [old, *(x.folder for x in self._tier if x.is_listening)], []
        for job in jobs:
            fetched = [x for x in backups.wanted(job.commit) if any(y.has(x) for y in sources)]
            if job is current:
                missing = [x for x in backups.needed(job.commit) if x not in fetched]
                backups.require_start(job.commit, missing, missing)
            for each in fetched:
                folder = folder.with_copy(job.commit.job, each)
            listed.append(replace(job, commit=backups.listing(job.commit, fetched, old.jobs)))
        left = retention.left_in_backup(folder.copies, old.jobs, listed)
        strays = retention.strays_after(old.strays, left, listed)
        for commit in (each.commit for each in listed):
            for copy in folder.copies.get(commit.job, ()):
                if retention.may_delete(backups.holding(commit, strays), copy):
                    self._referee.check_deletion(copy, [commit])
                    folder = folder.without(copy)
        all_kept = {x.commit.job: tuple(y.number for y in x.commit.checkpoints) for x in jobs}
        self.backup = Folder(folder.copies, tuple(listed), strays, all_kept, self._registry.knows)
        self._referee.check_backup(current.commit, folder)

    def recover(self, folders: Sequence[Folder], number: int | None) -> None:
        _again_if_cut(lambda: self._recover(folders, number))

    def _recover(self, folders: Sequence[Folder], number: int | None) -> None:
        registry, referee = self._registry, self._referee
        sources = MemorySources(folders, referee.written)
        sources.servers = {each.name for each in self._tier if each.folder in folders}
        evidence, revision = read_evidence(registry, sources, number)
        census = {each.name: each.folder.names for each in self._tier if each.is_listening}
        heard = [*folders, *(each.folder for each in self._tier if each.name in evidence.reports)]
        evidence = replace(
            evidence, servers=SERVERS, census=census, now=self._now(), mark=self.tick
        )
        evidence = replace(evidence, serial=self._next_serial())
        rebuild(registry, evidence, revision, plan := plan_recovery(evidence))
        referee.counts["recoveries" if number is None else "steps back"] += 1
        registry.knows = registry.knows.union(*(each.knows for each in heard))
        check_orders(registry, referee)
        commit = plan.current.commit
        for folder in folders if number is None else ():
            referee.check_kept(folder.jobs[-1].commit, commit)
        given = [
            job.commit for each in (*(x.jobs for x in folders), evidence.stored) for job in each
        ]
        for job in plan.current, *plan.others:
            referee.check_recovered_model(job.commit, given)
        listed = {each.reference for each in commit.checkpoints}
        referee.saved |= listed
        names = [x.copies or () for x in evidence.reports.values()] + [
            x.folder.names for x in self._tier
        ]
        missing = (x for x in listed if not any(copy_name(x) in each for each in names))
        referee.brought = set(filter(sources.has, missing))

    def _next_serial(self) -> int:
        known = max(self._serial, newest_serial(self._registry))
        self._serial = serial_after(known, self._registry.now())
        return self._serial

    def _now(self) -> float:
        return self.time + self._rng.choice([0, self._skew])

    def _current(self) -> JobRegistry:
        commit = read_commit(self._registry)[0]
        if read_ahead(self._registry, commit):
            raise UserError("the registry is outdated")
        return JobRegistry(self._registry, commit.job)

    def _any_job(self) -> JobRegistry:
        current = self._state(self._current()).commit
        jobs = [each.commit.job for each in stored_jobs(self._registry, current)]
        job = self._rng.choice(jobs) if self._rng.random() < 0.3 else current.job
        return JobRegistry(self._registry, job, job == current.job)

    def _state(self, registry: JobRegistry) -> State:
        return read_state(registry, lambda: ROSTER)[0]

    def _note(self, job: str, **sets: object) -> set[int]:
        return {self._referee.note(Order(job, *each, self.tick)) for each in sets.items()}

    def _give(self, registry: JobRegistry, command: commands.Order, **sets: object) -> Commit:
        command = replace(command, serial=self._next_serial())
        commit = _again_if_cut(lambda: change(registry, lambda: ROSTER, command)[0])
        self._serial = max(self._serial, commit.orders.serial)
        self._registry.knows |= self._note(registry.job, **sets)
        self._referee.counts[type(command).__name__.lower()] += 1
        return commit
