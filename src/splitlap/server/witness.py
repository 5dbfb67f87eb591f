"""What a server remembers of the registry. `protocol/lifecycle/witness.py` has the rules."""

import asyncio
import logging
import math
import threading
import time
from collections.abc import Iterator, Sequence
from concurrent.futures import Executor, Future
from contextlib import contextmanager, suppress
from pathlib import Path

import msgspec
from msgspec.structs import replace

from splitlap.errors import UserError
from splitlap.job import Job
from splitlap.protocol.lifecycle.witness import have_changed, must_restart, report_of
from splitlap.protocol.outage import REGISTRY_SILENCE_SECONDS
from splitlap.protocol.rollout import Rollout
from splitlap.protocol.terms import Decline
from splitlap.server.enrol import ServerIdentity
from splitlap.server.peers import PROBE_SECONDS
from splitlap.server.revocations import ask_members
from splitlap.storage import commit as keys
from splitlap.storage.checkpoints import Reference
from splitlap.storage.commit import (
    AHEAD_LEASES,
    RECOVER,
    Ahead,
    Commit,
    RegistryLost,
    read_job,
)
from splitlap.storage.declines import keep_declines, kept_declines, stored_declines
from splitlap.storage.jobs import (
    JobRegistry,
    KeptJob,
    Outdated,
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
from splitlap.storage.profiles import is_resolved, restore_sizing
from splitlap.storage.registry import RegistryUnavailable
from splitlap.storage.registry_copy import (
    REGISTRY_FILE,
    RegistryCopy,
    cluster_id,
    read_copy,
    write_copy,
)
from splitlap.storage.rollout import read_rollout, require_level
from splitlap.storage.roster import RosterView

AHEAD_SECONDS = 6.0
LEARN_SECONDS = 3.0
AWAY_SECONDS = 4.0  # between two looks, in which the registry may have been restored

_log = logging.getLogger(__name__)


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
        self.unannounced: frozenset[Reference] = frozenset()  # see `left_on_server`
        self.newest = Commit()
        self._kept_at = self._recorded_at = -math.inf  # of `_latest`, and of `record`
        self.asked_at = math.inf  # when the latest look began
        self._revision, self._noted_at = 0, -math.inf
        self._endpoints: tuple[str, ...] = ()
        if copy:
            self.newest = copy.commit
            self._endpoints = copy.endpoints if copy.invite == self._invite else ()
            server.roster.remember(copy.members.values())
            server.registry.barred(copy.barred)
        self._learnt_at = -LEARN_SECONDS
        self.told_endpoints: Sequence[str] = ()  # by others, while none of its own answers
        self._noting = threading.Lock()
        self._listing: Future[frozenset[str]] | None = None
        try:
            ask_members(server, self._endpoints)
        except RegistryUnavailable:  # all may have been replaced
            self._endpoints = *asyncio.run(server.ask_endpoints()), *self._endpoints
            ask_members(server, self._endpoints)
        self.learn_endpoints()
        if self._endpoints and not keys.has_cluster(server.registry):  # all may have been replaced
            told = asyncio.run(server.ask_endpoints())
            self._endpoints = server.registry.learn_endpoints([*told, *self._endpoints])
        require_level(server.registry)
        self._rollout = copy.rollout if copy else Rollout()
        self._declines = self._kept_declines = kept_declines(folder, copy)
        self._declines_stamp = copy.declines_stamp if copy else 0
        commit = self._read_any_commit(copy.jobs if copy else ())[0]
        if copy is None:
            require_known(folder, commit)
        elif copy.commit.job != commit.job:
            self._declines = {}
        self._sizing = copy.sizing if copy and copy.commit.job == commit.job else None
        self.registry = JobRegistry(server.registry, commit.job)
        self._began, self._resumed_at = commit, commit.resumed_at
        self._was_resolved, self._ended_revision = False, 0
        with unless_lost():
            self.other_jobs = other_jobs(server.registry, self.registry.job)

    def learn_endpoints(self) -> None:
        if time.monotonic() > self._learnt_at + LEARN_SECONDS:
            self._learnt_at = math.inf  # one look at a time
            told, self.told_endpoints = self.told_endpoints, ()
            self._endpoints = self._server.registry.learn_endpoints([*told, *self._endpoints])
            self._learnt_at = time.monotonic()

    def read_job(self) -> Job:
        with unless_lost():
            try:
                return read_job(self.registry)
            except RegistryLost:  # before the first generation, nothing else shows the loss
                self._publish_report(self.newest)
                raise

    def read_declines(self) -> dict[str, Decline]:
        self._declines = stored_declines(self.registry)
        return self._declines

    def follow_rollout(self) -> None:
        stored = read_rollout(self._server.registry)
        self._rollout = max(stored, self._rollout, key=lambda each: each.recency)
        if self._rollout.is_upgraded:
            self._server.upgraded.set()
        if self._rollout.is_current:
            self._server.current.set()

    def follow_sizing(self) -> None:
        """A job that has not begun may yet be resolved again, and then for other offices."""
        kept = self._sizing if self.newest.has_begun else None
        self._sizing = restore_sizing(self.registry, kept)

    def read_commit(self) -> tuple[Commit, int]:
        asked_at, was_resolved = time.monotonic(), self._was_resolved
        commit, revision = self._read_any_commit()
        has_settings = commit.has_begun or is_resolved(self.registry)
        if must_restart(self._began, commit, lost_settings=was_resolved and not has_settings):
            raise JobChanged
        if has_settings:
            self._was_resolved = True
        self._follow_other_jobs(commit)
        self.note_commit(commit, revision, asked_at)
        return commit, revision

    def _follow_other_jobs(self, commit: Commit) -> None:
        """Takes up an approval of an earlier job. After a recovery, revisions say nothing."""
        registry, since = self._server.registry, self._ended_revision + 1
        has_news = self.other_jobs and registry.scan(keys.ENDED_KEYS, since)
        if not has_news and commit.resumed_at == self._resumed_at:
            return
        revisions = [each.revision for each in registry.scan(keys.ENDED_KEYS).values()]
        with unless_lost():
            jobs = other_jobs(registry, commit.job)
        if have_changed(self.other_jobs, jobs):
            raise JobChanged
        self.other_jobs, self._resumed_at = jobs, commit.resumed_at
        self._ended_revision = max(revisions, default=0)

    def _read_any_commit(self, jobs: Sequence[KeptJob] = ()) -> tuple[Commit, int]:
        """Reads the commit. Raises `RegistryUnavailable` if this server has seen a newer one."""
        registry = self._server.registry
        # It insists only on the orders that it has kept with their settings, and so can tell.
        seen = replace(
            self.newest, orders=(self._latest.commit if self._latest else Commit()).orders
        )
        # Only now: the first read may bring the commit too, which a later `seen` could overtake.
        if (owner := registry.get(keys.OWNER_KEY)) and owner.value.decode() != self._cluster:
            if owner.value == keys.left_by(self._cluster):
                raise RegistryUnavailable("the cluster has left it. Invite this server again")
            raise RegistryUnavailable("it now belongs to another cluster")
        try:
            return read_followed(self._reader, seen, jobs)
        except Outdated as outdated:
            if ending := self._server.roster.ending(self._server.credentials.identity):
                raise UserError(ending) from None  # its later work is given up
            self._publish_report(outdated.seen, outdated.is_earlier)
            raise

    def _publish_report(self, seen: Commit, is_earlier: bool = False) -> None:
        jobs = self._latest.jobs if self._latest else ()
        publish_report(self._server, self._copies(), seen, jobs, is_earlier, self._declines)

    def _copies(self) -> frozenset[str] | None:
        """Lists the folder, unless its disk is late: no look at the registry may hang on that."""
        if self._listing is None or self._listing.done():
            self._listing = self._disk.submit(copy_names, self._folder)
        with suppress(TimeoutError):
            return self._listing.result(PROBE_SECONDS)
        return None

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
            barred=self._server.registry.barred(),
            rollout=self._rollout,
            sizing=self._sizing,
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
        # The time that a slow registry takes over one look is no absence, but a long pause is.
        was_away = self.asked_at > self._recorded_at + AWAY_SECONDS
        was_away |= kept_at > self._recorded_at + REGISTRY_SILENCE_SECONDS
        with suppress(OSError):
            if (declines := self._declines) != self._kept_declines:
                self._declines_stamp = keep_declines(self._folder, declines)
                self._kept_declines = declines
        with suppress(OSError):  # the next look tries again
            strays = server_strays(self._folder, old, new, was_away, self.unannounced)
            self._recorded_at = kept_at
            self.record = new = replace(new, strays=strays, declines_stamp=self._declines_stamp)
            if new != self._written:
                write_copy(self._folder, new)
                self._written = new


def publish_report(
    server: ServerIdentity,
    copies: frozenset[str] | None,
    seen: Commit,
    jobs: Sequence[KeptJob],
    is_earlier: bool = False,
    declines: dict[str, Decline] | None = None,
) -> None:
    """Publishes, under a short lease, the newest commit that a server has seen, and its copies."""
    ahead = replace(report_of(seen, jobs, copies, is_earlier), declines=declines or {})
    text = msgspec.json.encode(ahead, order="deterministic").decode()
    key = AHEAD_LEASES + server.name
    held = server.registry.hold(key, text, AHEAD_SECONDS)  # only the same text renews it
    said = msgspec.json.decode(held, type=Ahead)
    if said.copies != ahead.copies and replace(said, copies=ahead.copies) == ahead:
        server.registry.release(key, held)
        server.registry.hold(key, text, AHEAD_SECONDS)


@contextmanager
def unless_lost() -> Iterator[None]:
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
