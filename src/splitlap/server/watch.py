"""A server's view of the registry, and the only place where it writes the commit record."""

import asyncio
import logging
import math
import socket
import threading
import time
from collections.abc import Iterator, Sequence
from concurrent.futures import Executor, Future, ThreadPoolExecutor, wait
from contextlib import contextmanager, suppress
from pathlib import Path

import msgspec
from msgspec.structs import replace

from splitlap.errors import RunError, UserError
from splitlap.job import Job
from splitlap.protocol.generation import LEASE_SECONDS
from splitlap.protocol.lifecycle.commands import Lead, Step, Superseded
from splitlap.protocol.lifecycle.witness import have_changed, must_restart, word
from splitlap.protocol.status import Status
from splitlap.selection import included
from splitlap.server.enrol import ServerIdentity
from splitlap.server.peers import TellKnown
from splitlap.storage import commit as keys
from splitlap.storage.changes import change
from splitlap.storage.checkpoints import Reference
from splitlap.storage.commit import (
    AHEAD_LEASES,
    RECOVER,
    STATUS_FILE,
    UNWRITABLE,
    Ahead,
    Commit,
    RegistryLost,
    read_job,
)
from splitlap.storage.declines import read_declines
from splitlap.storage.files import encode_sealed, write_file
from splitlap.storage.jobs import (
    JobRegistry,
    KeptJob,
    Outdated,
    job_folder,
    other_jobs,
    read_followed,
)
from splitlap.storage.ownership import (
    copy_names,
    require_known,
    require_unused,
    server_strays,
    strays_left,
)
from splitlap.storage.profiles import is_resolved
from splitlap.storage.registry import RegistryUnavailable
from splitlap.storage.registry_copy import (
    REGISTRY_FILE,
    RegistryCopy,
    cluster_id,
    read_copy,
    write_copy,
)
from splitlap.storage.rollout import require_level
from splitlap.storage.roster import RosterView
from splitlap.storage.sightings import Expiries
from splitlap.text import printable

AHEAD_SECONDS = 6.0
LEARN_SECONDS = 3.0
AWAY_SECONDS = 4.0  # between two looks, in which the registry may have been restored

_log = logging.getLogger(__name__)

ALIVE_SECONDS = 6.0
RETRY_SECONDS = 0.5

NOTICE_GAP_SECONDS = 15.0


class JobChanged(Exception):
    """The cluster has moved to another job, or taken this one back. A process serves only one."""


class Witness:
    """Remembers what the registry has said, and does not follow it back in time.

    A registry that was restored from a snapshot would undo saved steps, have their copies pruned,
    and let revoked members in. So the roster is merged with the remembered one, and an older commit
    is treated as no answer at all, until `splitlap recover` has put it right.
    """

    def __init__(self, server: ServerIdentity, folder: Path, disk: Executor) -> None:
        self._server, self._folder, self._disk = server, folder, disk
        self._reader = keys.CommitReader(server.registry)
        self._cluster = cluster_id(server.credentials.root)
        self._invite = server.credentials.identity.serial
        copy = _load(folder)
        if copy and copy.cluster != self._cluster:
            require_unused(folder)
            copy = None
        self._written = self._latest = copy
        self.record: RegistryCopy | None = None  # the latest with its strays, written or not
        self.newest = Commit()
        self._kept_at = self._recorded_at = -math.inf  # of `_latest`, and of `record`
        self._revision, self._noted_at = 0, -math.inf
        self._endpoints: tuple[str, ...] = ()
        if copy:
            self.newest = copy.commit
            self._endpoints = copy.endpoints if copy.invite == self._invite else ()
            server.roster.remember(copy.members.values())
        self._learnt_at = -LEARN_SECONDS
        self.told_endpoints: Sequence[str] = ()  # by others, while none of its own answers
        self._noting = threading.Lock()
        self.learn_endpoints()
        if self._endpoints and not keys.has_cluster(server.registry):  # all may have been replaced
            told = asyncio.run(server.ask_endpoints())
            self._endpoints = server.registry.learn_endpoints([*told, *self._endpoints])
        require_level(server.registry)
        commit = self._read_any_commit(copy.jobs if copy else ())[0]
        if copy is None:
            require_known(folder, commit)
        self.registry = JobRegistry(server.registry, commit.job)
        self._began, self._resumed_at = commit, commit.resumed_at
        self._was_resolved = False
        with _unless_lost():
            self.other_jobs = other_jobs(server.registry, self.registry.job)

    def learn_endpoints(self) -> None:
        if time.monotonic() > self._learnt_at + LEARN_SECONDS:
            self._learnt_at = math.inf  # one look at a time
            told, self.told_endpoints = self.told_endpoints, ()
            self._endpoints = self._server.registry.learn_endpoints([*told, *self._endpoints])
            self._learnt_at = time.monotonic()

    def read_job(self) -> Job:
        with _unless_lost():
            try:
                return read_job(self.registry)
            except RegistryLost:  # before the first generation, nothing else shows the loss
                self._give_word(self.newest)
                raise

    def read_commit(self) -> tuple[Commit, int]:
        asked_at, was_resolved = time.monotonic(), self._was_resolved
        commit, revision = self._read_any_commit()
        has_settings = commit.has_begun or is_resolved(self.registry)
        if must_restart(self._began, commit, lost_settings=was_resolved and not has_settings):
            raise JobChanged
        if has_settings:
            self._was_resolved = True
        if commit.resumed_at != self._resumed_at:  # as after every recovery
            if have_changed(self.other_jobs, other_jobs(self._server.registry, commit.job)):
                raise JobChanged
            self._resumed_at = commit.resumed_at
        self.note_commit(commit, revision, asked_at)
        return commit, revision

    def _read_any_commit(self, jobs: Sequence[KeptJob] = ()) -> tuple[Commit, int]:
        """Reads the commit. Raises `RegistryUnavailable` if this server has seen a newer one."""
        registry = self._server.registry
        if (owner := registry.get(keys.OWNER_KEY)) and owner.value.decode() != self._cluster:
            raise RegistryUnavailable("it now belongs to another cluster")
        # It insists only on the orders that it has kept with their settings, and so can tell.
        seen = replace(
            self.newest, orders=(self._latest.commit if self._latest else Commit()).orders
        )
        try:
            return read_followed(self._reader, seen, jobs)
        except Outdated as outdated:
            if ending := self._server.roster.ending(self._server.credentials.identity):
                raise UserError(ending) from None  # its later work is given up
            self._give_word(outdated.seen, outdated.is_earlier)
            raise

    def _give_word(self, seen: Commit, is_earlier: bool = False) -> None:
        jobs = self._latest.jobs if self._latest else ()
        give_word(self._server, self._folder, seen, jobs, is_earlier)

    def note_commit(self, commit: Commit, revision: int, asked_at: float) -> None:
        """Keeps the newest. Revisions order only overlapping calls: a new registry has others."""
        with self._noting:
            is_overtaken = asked_at <= self._noted_at and revision < self._revision
            if commit.position >= self.newest.position and not is_overtaken:
                self.newest, self._revision, self._noted_at = commit, revision, time.monotonic()

    def keep(self, commit: Commit, job: Job, roster: RosterView) -> None:
        """Starts writing the folder's copy of the registry, and returns at once."""
        self._kept_at = time.monotonic()
        self._latest = RegistryCopy(
            cluster=self._cluster,
            commit=commit,
            job=job,
            members=roster.members,
            other_jobs=self.other_jobs,
            endpoints=self._endpoints,
            invite=self._invite,
        )
        self._disk.submit(self._write)

    def strays_left(self) -> list[Reference]:
        with suppress(OSError):
            return strays_left(self._folder, self.record)
        return []

    def _write(self) -> None:
        old, new = self.record or self._written, self._latest
        assert new is not None
        kept_at = self._kept_at
        was_away = kept_at > self._recorded_at + AWAY_SECONDS
        with suppress(OSError):  # the next look tries again
            strays = server_strays(self._folder, old, new, was_away)
            self._recorded_at = kept_at
            self.record = new = replace(new, strays=strays)
            if new != self._written:
                write_copy(self._folder, new)
                self._written = new


def give_word(
    server: ServerIdentity,
    folder: Path,
    seen: Commit,
    jobs: Sequence[KeptJob],
    is_earlier: bool = False,
) -> None:
    """Publishes, under a short lease, the newest commit that a server has seen, and its copies."""
    ahead = word(seen, jobs, copy_names(folder), is_earlier)
    text = msgspec.json.encode(ahead, order="deterministic").decode()
    key = AHEAD_LEASES + server.name
    held = server.registry.hold(key, text, AHEAD_SECONDS)  # only the same text renews it
    said = msgspec.json.decode(held, type=Ahead)
    if said.copies != ahead.copies and replace(said, copies=ahead.copies) == ahead:
        server.registry.release(key, held)
        server.registry.hold(key, text, AHEAD_SECONDS)


@contextmanager
def _unless_lost() -> Iterator[None]:
    try:
        yield
    except RegistryLost as error:
        raise RegistryUnavailable(f"it has lost its data. {RECOVER}") from error


def _load(folder: Path) -> RegistryCopy | None:
    try:
        return read_copy(folder)
    except (OSError, ValueError) as error:
        _log.warning("%s is damaged (%s), and will be written anew.", folder / REGISTRY_FILE, error)
        return None


class NameTaken(RunError):
    """Another process has this server's name. They would push each other out for ever."""


def _place(folder: Path) -> str:
    """Names this server's folder and machine. The folder is locked, so the name is unique."""
    boot = Path("/proc/sys/kernel/random/boot_id").read_text()[:8]
    return printable(f"{folder.resolve()} on {socket.gethostname()} (boot {boot})")


class GenerationOver(Exception):
    """This generation cannot go on. The next starts from the newest committed checkpoint."""


class Watch:
    def __init__(self, server: ServerIdentity, folder: Path) -> None:
        """Blocks, and raises `RegistryUnavailable`."""
        self.server, self.registry, self.folder = server, server.registry, folder
        self._place = _place(folder)
        self.obstacle = ""
        self.unwritten = ""  # why a commit waits, though the registry may still be read
        self.unwritten_since: float | None = None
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
        self._expiries = Expiries(server.registry)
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
    def record(self) -> RegistryCopy | None:
        """Returns the copy of the registry that this server may prune by."""
        return self._witness.record

    async def settled_record(self) -> RegistryCopy | None:
        """Returns `record` once the last poll has reached it."""
        return await asyncio.wrap_future(self._disk.submit(lambda: self.record))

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
        name, credentials = self.server.name, self.server.credentials
        # Its own registry may be a copy that the operator cannot write to.
        signed = tuple(
            each
            for member in news.members
            for each in member.revocations
            if each.serial == credentials.identity.serial and each.is_signed_by(credentials.root)
        )
        if signed:
            self.server.roster.remember([replace(self.roster.members[name], revocations=signed)])
        if self.obstacle:  # all of etcd's members may have changed while this one was paused
            self.server.overheard[serial] = news
            self._witness.told_endpoints = self.server.heard_endpoints()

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

    async def take_commit(self) -> Commit:
        """Reads the record afresh, as the base of the next `apply`."""
        self.own_commit, _ = await asyncio.to_thread(self._witness.read_commit)
        return self.own_commit

    async def apply(self, step: Step) -> None:
        """Commits a leader's step, however long the registry takes to answer.

        Raises `GenerationOver` if another server has changed the record since this one last did.
        """
        command, asked_at = Lead(self.own_commit, step), time.monotonic()
        try:
            while True:
                try:
                    changing = self._threads.submit(self._change, command)
                    commit, revision = await asyncio.wrap_future(changing)
                    break
                except RegistryUnavailable as error:
                    self.unwritten = UNWRITABLE.format(error)
                    self.unwritten_since = self.unwritten_since or time.monotonic()
                    await asyncio.sleep(RETRY_SECONDS)
        finally:
            self.unwritten, self.unwritten_since = "", None
        self.own_commit = commit
        self._witness.note_commit(commit, revision, asked_at)
        self._show_commit()
        self.publish(keys.HEAD_FILE, commit)

    def _change(self, command: Lead) -> tuple[Commit, int]:
        try:
            with _unless_lost():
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
        self._witness = witness = Witness(self.server, self.folder, self._disk)
        # From here on, the keys and the folder are those of the job that is current now.
        self.registry, self.other_jobs = witness.registry, witness.other_jobs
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
        began = time.monotonic()
        try:
            self._witness.learn_endpoints()
            commit = self._witness.read_commit()[0]  # first, lest it write to another's registry
            name = self.server.name
            place = self.registry.hold(keys.ALIVE_LEASES + name, self._place, ALIVE_SECONDS)
            if place != self._place:
                raise NameTaken(f"{name!r} also runs in {printable(place)}. Stop one of the two.")
            self.job, self.roster = self._witness.read_job(), self.server.roster.read()
            self.offices = included(self.job, self.roster.clients)
            self._orders, self.dismissed = commit.orders, commit.orders.dismissed
            self.declines = read_declines(self.registry, self.job)
            self.not_awaited = self.dismissed.union(self._expiries.read(self.roster), self.declines)
            self.server.sightings.offices = len(self.roster.clients)
            self.stop_requested = commit.is_stopping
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
        self._notice, self._said_at = "", float("-inf")

    def publish(self, status: Status) -> None:
        status.time = time.time()
        self.say(status.notice)
        self.status = status
        self.watch.publish(STATUS_FILE, status)

    def say(self, notice: str) -> None:
        if notice != self._notice and time.monotonic() > self._said_at + NOTICE_GAP_SECONDS:
            self._notice, self._said_at = notice, time.monotonic()
            _log.info("%s", printable(notice) or "All is well.")
