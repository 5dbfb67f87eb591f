"""A server's view of the registry, and the only place where it writes the commit record."""

import asyncio
import logging
import math
import socket
import threading
import time
from collections.abc import Iterator
from concurrent.futures import Future, ThreadPoolExecutor, wait
from contextlib import contextmanager, suppress
from pathlib import Path

import msgspec

from splitlap.errors import RunError, UserError
from splitlap.job.selection import included
from splitlap.protocol.generation import LEASE_SECONDS
from splitlap.protocol.lifecycle.commands import CallForScores, Lead, Step, Superseded
from splitlap.protocol.standstill import Standstill
from splitlap.protocol.status import Status
from splitlap.protocol.terms import undecided
from splitlap.server.enrol import ServerIdentity
from splitlap.server.peers import PADDING, PROBE_SECONDS, TellKnown, none_can_write
from splitlap.server.revocations import RevocationFile, learn_certificates
from splitlap.server.witness import JobChanged, Witness, unless_lost
from splitlap.storage import commit as keys
from splitlap.storage.changes import change
from splitlap.storage.checkpoints import Reference
from splitlap.storage.commit import (
    STATUS_FILE,
    UNWRITABLE,
    Commit,
)
from splitlap.storage.declines import objections
from splitlap.storage.etcd_reads import Ahead, read_ahead, together
from splitlap.storage.files import encode_sealed, write_file
from splitlap.storage.interface import RegistryFull
from splitlap.storage.jobs import KeptJob, job_folder
from splitlap.storage.registry import RegistryUnavailable
from splitlap.storage.registry_copy import (
    RegistryCopy,
)
from splitlap.storage.sqlite import boot_id
from splitlap.text import printable

_log = logging.getLogger(__name__)

ALIVE_SECONDS = 6.0
RETRY_SECONDS, INQUIRY_GAP_SECONDS = 0.5, 2.0

NOTICE_GAP_SECONDS = 15.0


class NameTaken(RunError):
    """Another process has this server's name. They would push each other out for ever."""


def _place(folder: Path) -> str:
    """Names this server's folder and machine. The folder is locked, so the name is unique."""
    boot = boot_id()[:8]
    return printable(f"{folder.resolve()} on {socket.gethostname()} (boot {boot})")


class GenerationOver(Exception):
    """This generation cannot go on. The next starts from the newest committed checkpoint."""


class Watch:
    def __init__(self, server: ServerIdentity, folder: Path) -> None:
        """Blocks, and raises `RegistryUnavailable`."""
        self.server, self.registry, self.folder = server, server.registry, folder
        self._place = _place(folder)
        self.obstacle = ""
        self.is_loading = True  # the model, so it cannot yet dial a leader
        self._has_loading_lease = True
        self.unwritten = ""  # why a commit waits, though the registry may still be read
        self.unwritten_since: float | None = None
        self.is_full = False  # or for another cause takes no server's writes
        self.own_commit = Commit()  # as this server last read it to change it
        self._threads = ThreadPoolExecutor(3, "registry")
        self._looks = ThreadPoolExecutor(1, "registry-look")  # so that none undoes a later one
        self._looked_from = -math.inf  # when the last one that succeeded began
        self._showing = threading.Lock()
        self._disk = ThreadPoolExecutor(1, "registry-copy")  # a slow disk delays nothing else
        self._unpublished: dict[str, bytes] = {}
        self._published: dict[str, bytes] = {}
        self._publishing = threading.Lock()
        self._hold: Future[str] | None = None
        self._reads = Ahead()
        self._first_look()

    async def look(self) -> None:
        """Polls the registry. Afterwards the view is at least as new as this call."""
        asked_at = time.monotonic()

        def unless_done_since() -> None:
            if self._looked_from <= asked_at:
                self._look()

        await asyncio.wrap_future(self._looks.submit(unless_done_since))

    async def confirmed_commit(self) -> Commit:
        """Reads the commit now, and makes `job` at least as new as its orders.

        Raises `RegistryUnavailable`, also if another job is current.
        """
        try:
            commit, _ = await asyncio.to_thread(self._witness.read_commit)
            if commit.orders != self._orders:
                await self.look()
            return commit
        except JobChanged as error:
            raise RegistryUnavailable("the cluster has moved to another job") from error

    @property
    def other_jobs(self) -> tuple[KeptJob, ...]:
        return self._witness.other_jobs

    @property
    def record(self) -> RegistryCopy | None:
        """Returns the copy of the registry that this server may prune by."""
        return self._witness.record

    async def settled_record(self) -> RegistryCopy | None:
        """Returns `record` once the last poll has reached it."""
        return await asyncio.wrap_future(self._disk.submit(lambda: self.record))

    @contextmanager
    def committing(self, reference: Reference) -> Iterator[None]:
        """Covers a leader's checkpoint up to its commit. If that is cut short, it was not saved."""
        self._witness.unannounced |= {reference}
        yield
        self._witness.unannounced -= {reference}

    async def strays(self) -> tuple[Reference, ...]:
        if not (self.record and self.record.strays):
            return ()
        return tuple(await asyncio.wrap_future(self._disk.submit(self._witness.strays_left)))

    async def campaign(self) -> str:
        """Takes or renews the leader's lease if it is to be had, and returns who has it."""
        self._hold = self._threads.submit(
            self.registry.hold, keys.LEADER_LEASE, self.server.name, LEASE_SECONDS
        )
        return await asyncio.wrap_future(self._hold)

    async def resign(self, holder: str = "") -> None:
        """Frees the lease, if this server has it, or else `holder`."""
        if self._hold:  # or a renewal that is under way would take the lease again
            await asyncio.to_thread(wait, [self._hold])
        with suppress(RegistryUnavailable):
            await asyncio.to_thread(
                self.registry.release, keys.LEADER_LEASE, holder or self.server.name
            )

    def hear(self, serial: str, news: TellKnown) -> None:
        """Takes revocations and etcd's members from another server, or from the operator."""
        # Its registry may have refused them, or be a copy. No look succeeds until they are stored.
        self.server.take_revocations(news.all_revocations)
        # All of etcd's members may have changed while this one was paused.
        if self.obstacle and (news.members or news.endpoints):
            self.server.overheard[serial] = news
            self._witness.told_endpoints = self.server.heard_endpoints()

    async def keep_revocations(self) -> None:
        """Returns once they are in this server's folder, unless its disk is slow or full."""
        keeping = asyncio.wrap_future(self._disk.submit(self._revocations.keep))
        await asyncio.wait([keeping], timeout=PROBE_SECONDS)

    async def yield_name(self) -> None:
        """Gives up its name to a machine at the invite's address, unless that leads here too."""
        name, claims = self.server.name, self.registry.holders
        with suppress(RegistryUnavailable):
            key = keys.CLAIM_LEASES + name
            claim = (await asyncio.to_thread(claims, key)).get(key, self.server.sightings.process)
            if claim != self.server.sightings.process and not await self.server.has_its_address():
                await asyncio.to_thread(
                    self.registry.release, keys.ALIVE_LEASES + name, self._place
                )
                raise NameTaken(f"{name!r} also runs at {self.server.address}. Stop this one.")

    async def note_unreached(self, leader: str) -> None:
        key = f"{keys.UNREACHED_LEASES}{leader}/{self.server.name}"
        with suppress(RegistryUnavailable):
            await asyncio.to_thread(self.registry.hold, key, "unreached", ALIVE_SECONDS)

    async def unreached_by(self) -> set[str]:
        """Names the servers that have just failed to reach this one as their leader."""
        prefix = f"{keys.UNREACHED_LEASES}{self.server.name}/"
        leases = await asyncio.to_thread(self.registry.holders, prefix)
        return {key.removeprefix(prefix) for key in leases}

    async def loading(self) -> set[str]:
        """Names the servers that are up, and have yet to get or load the model."""
        leases = await asyncio.to_thread(self.registry.holders, keys.LOADING_LEASES)
        return {key.removeprefix(keys.LOADING_LEASES) for key in leases} & self.alive_names

    async def take_commit(self) -> Commit:
        """Reads the record afresh, as the base of the next `apply`."""
        self.own_commit, _ = await asyncio.to_thread(self._witness.read_commit)
        return self.own_commit

    async def apply(self, step: Step) -> None:
        """Commits a leader's step, however long the registry takes to answer.

        Raises `GenerationOver` if another server has changed the record since this one last did.
        """
        command, asked_at = Lead(self.own_commit, step), time.monotonic()
        inquiry: asyncio.Task[None] | None = None
        try:
            while True:
                try:
                    changing = self._threads.submit(self._change, command)
                    commit, revision = await asyncio.wrap_future(changing)
                    break
                except RegistryUnavailable as error:
                    self.unwritten = UNWRITABLE.format(error)
                    self.is_full |= isinstance(error, RegistryFull)
                    self.unwritten_since = self.unwritten_since or time.monotonic()
                    inquiry = inquiry or asyncio.create_task(self._ask_who_can_write())
                    await asyncio.sleep(RETRY_SECONDS)
        finally:
            if inquiry:
                inquiry.cancel()
            self.unwritten, self.unwritten_since, self.is_full = "", None, False
        self.own_commit = commit
        self._witness.note_commit(commit, revision, asked_at)
        self._show_commit()
        self.publish(keys.HEAD_FILE, commit)

    async def call_for_scores(self) -> None:
        """Raises `RegistryUnavailable`."""
        given = self._witness.registry, self.server.roster.read, CallForScores()
        with suppress(UserError, JobChanged):  # another job is current
            await asyncio.to_thread(change, *given)
        await self.look()

    async def _ask_who_can_write(self) -> None:
        """To make way costs the unsaved work, and is of use only if another server could commit."""
        if self.is_full:  # as etcd itself has said
            return
        while True:
            await asyncio.sleep(INQUIRY_GAP_SECONDS)
            others = {x: at for x, at in self.roster.servers.items() if x != self.server.name}
            if not self.obstacle:
                self.is_full = await none_can_write(others, self.server.credentials)

    async def is_refused_writes(self) -> bool:
        registry, key = self.server.registry, f"probe/{self.server.name}"
        try:
            await asyncio.wrap_future(self.server.door.submit(registry.put, key, PADDING))
            await asyncio.wrap_future(self.server.door.submit(registry.delete, key))
        except RegistryUnavailable:
            return True
        return False

    def _change(self, command: Lead) -> tuple[Commit, int]:
        try:
            with unless_lost():
                return change(self._witness.registry, self.server.roster.read, command)
        except Superseded as error:
            raise GenerationOver(str(error)) from error

    def publish(self, name: str, value: msgspec.Struct) -> None:
        """Returns at once. Of values that are still waiting for the disk, the last one wins."""
        with self._publishing:
            self._unpublished[name] = encode_sealed(value)
        self._disk.submit(self._write_published)

    def _write_published(self) -> None:
        with self._publishing:
            files, self._unpublished = self._unpublished, {}
        # The status comes last, so that no ending is seen before the commit that goes with it.
        for name in sorted(files, key=lambda name: name == keys.STATUS_FILE):
            path = self.folder / name
            with suppress(OSError):  # only a convenience, and the disk may be full
                if files[name] != self._published.get(name) or not path.exists():
                    write_file(path, files[name], sync=False)
                    self._published[name] = files[name]

    def _first_look(self) -> None:
        self._revocations = RevocationFile(self.server, self.folder)
        self._witness = witness = Witness(self.server, self.folder, self._disk)
        # From here on, the keys and the folder are those of the job that is current now.
        self.registry = witness.registry
        self.folder = job_folder(self.folder, witness.registry.job)
        try:
            self._look()
        except NameTaken as error:  # a dead process's lease ends within seconds
            if objection := self.server.roster.objection(self.server.credentials.identity):
                raise UserError(objection) from error
            raise RegistryUnavailable(str(error)) from error
        identity = self.server.credentials.identity
        if not self.roster.allows(identity):
            raise UserError(self.server.roster.objection(identity))

    def _look(self) -> None:
        if self.obstacle:  # its members may have changed
            self._witness.learn_endpoints()
        together(self._read_all, self._witness.learn_endpoints)

    def _read_all(self) -> None:
        try:
            with read_ahead(self._reads):
                self._take_view()
        finally:
            self._disk.submit(self._revocations.keep)

    def _take_view(self) -> None:
        began = self._witness.asked_at = time.monotonic()
        try:
            commit = self._witness.read_commit()[0]  # first, lest it write to another's registry
            name = self.server.name
            place = self.registry.hold(keys.ALIVE_LEASES + name, self._place, ALIVE_SECONDS)
            if place != self._place:
                raise NameTaken(f"{name!r} also runs in {printable(place)}. Stop one of the two.")
            if self.is_loading:
                self.registry.hold(keys.LOADING_LEASES + name, "loading", ALIVE_SECONDS)
            elif self._has_loading_lease:  # or a leader would go on without this server
                self.registry.release(keys.LOADING_LEASES + name, "loading")
                self._has_loading_lease = False
            self.job, self.roster = self._witness.read_job(), self.server.roster.read()
            self.offices = included(self.job, self.roster.clients)
            self._orders, self.dismissed = commit.orders, commit.orders.dismissed
            self._witness.follow_rollout()
            learn_certificates(self.server)
            self._witness.follow_sizing()
            self.declines = objections(self._witness.read_declines(), self.job)
            refusing = self.declines.keys() - undecided(self.declines)
            self.not_awaited = self.dismissed | refusing
            self.server.sightings.offices = len(self.roster.clients)
            self.stop_requested = commit.is_stopping or bool(commit.late_scoring)
            leases = self.registry.holders(keys.ALIVE_LEASES)
            self.alive_names = {key.removeprefix(keys.ALIVE_LEASES) for key in leases}
            self.alive = len(leases)
        except RegistryUnavailable as error:
            self.obstacle = f"Nothing is being saved: the registry cannot be used ({error})."
            raise
        self._show_commit()
        self.obstacle, self.seen_at, self._looked_from = "", time.monotonic(), began

    def _show_commit(self) -> None:
        """Publishes the newest commit, which need not be the one that the caller has."""
        with self._showing:
            self.commit = self._witness.newest
            if self.commit.orders.settings <= self._orders.settings:  # or it misdates these ones
                self._witness.keep(self.commit, self.job, self.roster)


class Notices:
    """What the operator is told: the status while leading, and a line when that has news."""

    def __init__(self, watch: Watch) -> None:
        self.watch = watch
        self.status: Status | None = None  # only while leading
        self.barrier_gap_seconds = 0.0
        self._notice, self._said_at = "", float("-inf")
        self._standstill = Standstill()

    def publish(self, status: Status) -> None:
        status.time = time.time()
        self.say(status.notice)
        due, gap = self.watch.job.checkpoint, self.barrier_gap_seconds
        still = self._standstill.notice(status, due, time.monotonic(), gap)
        status.notice = " ".join(filter(None, [still, status.notice]))
        self.status = status
        self.watch.publish(STATUS_FILE, status)

    def say(self, notice: str) -> None:
        if notice != self._notice and time.monotonic() > self._said_at + NOTICE_GAP_SECONDS:
            self._notice, self._said_at = notice, time.monotonic()
            _log.info("%s", printable(notice) or "All is well.")
