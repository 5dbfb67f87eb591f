"""Backs up a running job, and rebuilds a registry from servers' folders or from a backup."""

import asyncio
import logging
import secrets
import shutil
import time
from collections.abc import Callable, Mapping, Sequence
from contextlib import ExitStack
from pathlib import Path

from msgspec.structs import replace

from splitlap.errors import UserError
from splitlap.job import job_number
from splitlap.operator.checkpoints import fetch_copy
from splitlap.operator.cluster import RESTART_SECONDS, Cluster, reaching_registry, writing
from splitlap.operator.folders import Folders
from splitlap.operator.lineage import Submitted, note_job, noted_jobs
from splitlap.operator.opening import open_cluster, require_current
from splitlap.operator.serials import next_serial
from splitlap.protocol.lifecycle import backups
from splitlap.protocol.lifecycle.choice import choose
from splitlap.protocol.lifecycle.recovery import Evidence, NoServerHas, plan_recovery
from splitlap.server import peers
from splitlap.storage import commit as keys
from splitlap.storage.checkpoints import RECORD_FILE, CheckpointStore, Reference
from splitlap.storage.commit import (
    Commit,
    Kept,
    read_commit,
    read_job,
)
from splitlap.storage.files import locked, make_folder
from splitlap.storage.jobs import (
    JOBS,
    JobRegistry,
    other_jobs,
)
from splitlap.storage.migration import read_record
from splitlap.storage.ownership import backup_strays, copy_paths, store_of
from splitlap.storage.rebuilding import read_evidence, rebuild, restore_declines, restore_rollout
from splitlap.storage.registry import RegistryUnavailable
from splitlap.storage.registry_copy import REGISTRY_FILE, RegistryCopy, write_copy
from splitlap.storage.rollout import read_rollout
from splitlap.storage.roster import Roster

BACKUP_TRIES = 5
INCOMING = (
    ".incoming"  # in a backup: a copy that its record does not list would pass for the newest
)
FORGOTTEN = (
    "The job has trained with %s, which no copy of the roster lists. Invite them again before it "
    "goes on, or it ends without the rest of their text."
)
UNREAD = (
    "The old registry is left out, because %s. Repeat any command that you gave while all servers "
    "were down, and never start it again."
)
LOST = "No server has a good copy of checkpoint %d of job %d, so the backup lacks it."

_log = logging.getLogger(__name__)


def back_up(folder: Path, out: Path) -> Commit:
    """Writes what `recover` and `export` need, laid out as a server's folder. Training goes on.

    An earlier backup in `out` stays whole until the new one is.
    """
    with open_cluster(folder) as cluster, writing(out), ExitStack() as held:
        require_current(cluster)
        make_folder(out)
        held.enter_context(locked(out))  # or each of two would prune what the other has written
        earlier = _earlier_backup(out, cluster)
        _drop_outdated(out, cluster.commits())
        _outwait_restart(cluster, folder, out)
        for _ in range(BACKUP_TRIES):  # a checkpoint may be pruned before it is asked for
            commit = read_commit(cluster.shared)[0]
            others = other_jobs(cluster.shared, commit.job)
            if earlier and backups.is_newer(earlier.jobs, commit, others):
                raise UserError(f"the backup in {out} is newer than the registry. {keys.RECOVER}")
            if not others:
                choose(commit.checkpoints, None, str(folder))
            whole, commit = commit, _with_copies(folder, out, commit, earlier)
            if not _missing(out, whole, backups.wanted):
                break
        backups.require_start(commit, _missing(out, commit), _unreached(cluster, out, commit))
        registry = JobRegistry(cluster.shared, commit.job)
        copy = RegistryCopy(
            cluster=cluster.id,
            commit=commit,
            job=read_job(registry),
            members=cluster.refresh().members,
            rollout=read_rollout(cluster.shared),
            other_jobs=tuple(
                replace(each, commit=_with_copies(folder, out, each.commit, earlier))
                for each in others
            ),
            all_kept={
                each.job: tuple(kept.number for kept in each.checkpoints)
                for each in (*(other.commit for other in others), whole)
            },
        )
        copy = replace(copy, strays=backup_strays(out, earlier, copy))
        for job in copy.jobs:
            for kept in job.commit.checkpoints:
                _store(out, job.commit).take(kept.reference, _store(out / INCOMING, job.commit))
        write_copy(out, copy)
        shutil.rmtree(out / INCOMING, ignore_errors=True)
        for job in copy.jobs:
            _store(out, job.commit).prune(backups.holding(job.commit, copy.strays))
        commits = [whole, *(other.commit for other in others)]
        unreached = [(each, _unreached(cluster, out, each, backups.wanted)) for each in commits]
        backups.require_whole(unreached, str(out))
        for each in commits:
            for reference in _missing(out, each, backups.wanted):
                _log.warning(LOST, reference.number, job_number(each.job))
    return commit


def _drop_outdated(out: Path, commits: Sequence[Commit]) -> None:
    """A backup that failed keeps what it had fetched, but only for as long as that is wanted."""
    for commit in commits:
        store = _store(out / INCOMING, commit)
        for each in {*store.references()}.difference(backups.wanted(commit)):
            shutil.rmtree(store.path(each), ignore_errors=True)


def _outwait_restart(cluster: Cluster, folder: Path, out: Path) -> None:
    """Just after a `submit` or a recovery, a server that does not answer may be starting again."""
    since = max(0, time.time() - read_commit(cluster.shared)[0].resumed_at)
    until = time.monotonic() + RESTART_SECONDS - since
    while time.monotonic() < until:
        if all(
            _fetch(folder, out, x, each) for x in cluster.commits() for each in backups.wanted(x)
        ):
            return
        time.sleep(1)


def _store(out: Path, commit: Commit) -> CheckpointStore:
    return store_of(out, commit.job)


def _with_copies(folder: Path, out: Path, commit: Commit, earlier: RegistryCopy | None) -> Commit:
    """Copies the wanted checkpoints, the oldest first, since it is the next to be pruned."""
    wanted = [x.reference for x in commit.checkpoints if x.reference in backups.wanted(commit)]
    fetched = [each for each in wanted if _fetch(folder, out, commit, each)]
    return backups.listing(commit, fetched, earlier.jobs if earlier else ())


def _missing(
    out: Path, commit: Commit, among: Callable[[Commit], list[Reference]] = backups.needed
) -> list[Reference]:
    return [each for each in dict.fromkeys(among(commit)) if not _has(out, commit, each)]


def _unreached(
    cluster: Cluster,
    out: Path,
    commit: Commit,
    among: Callable[[Commit], list[Reference]] = backups.needed,
) -> list[Reference]:
    """Those that are missing, but for any that no later backup could get either."""

    def is_lost(kept: Kept) -> bool:
        servers, seconds = cluster.roster.servers(), peers.READING_SECONDS
        lack = asyncio.run(peers.all_lack(servers, cluster.credentials, kept, seconds))
        was_pruned = not any(kept in each.checkpoints for each in cluster.commits())
        return bool(servers) and lack and not was_pruned

    missing = _missing(out, commit, among)
    return [x.reference for x in commit.checkpoints if x.reference in missing and not is_lost(x)]


def _has(out: Path, commit: Commit, reference: Reference) -> bool:
    return any(_store(each, commit).has(reference) for each in (out, out / INCOMING))


def recover(cluster: Cluster, sources: Sequence[Path], number: int | None = None) -> Commit:
    """Goes on from checkpoint `number`, by default the newest. The servers may be up."""
    folders, shared = Folders(sources), cluster.shared
    for folder, copy in folders.copies.items():
        if copy.cluster != cluster.id:
            raise UserError(f"{folder} belongs to another cluster. Leave it out.")
    with reaching_registry():
        _require_no_strangers(cluster, folders)
        cluster.require_own_registry(may_return=True)
        invited_since = cluster.invited_since_move() if cluster.is_moving else set()
        for copy in folders.copies.values():
            cluster.roster.remember(copy.members.values())
        former = _former_evidence(cluster, folders, number) if cluster.is_moving else None
        evidence, revision = read_evidence(shared, folders, number)
        servers = cluster.known_servers()
        census = asyncio.run(peers.census(servers, cluster.credentials))
        now, mark = time.time(), 1 + secrets.randbits(48)
        evidence = replace(
            evidence, former=former, servers=servers, census=census, now=now, mark=mark
        )
        if number is not None:
            evidence = replace(evidence, serial=next_serial(cluster.folder, shared))
        try:
            plan = plan_recovery(evidence)
        except NoServerHas as lack:
            first = "Leave the servers waiting" if lack.is_waiting else "Stop the job"
            raise UserError(
                f"no server has all that this goes back to. {first}, copy "
                f"{copy_paths(lack.commits)} to the same place in a server's folder, and run this "
                "again."
            ) from None
        # First, since the new one may be the same, by another way in.
        is_marked = former is not None and _leave_former(cluster)
        cluster.require_own_registry(claim=True, may_return=True)
        cluster.refresh()
        restore_rollout(shared, evidence, folders.copies.values())
        restore_declines(shared, plan.current.commit.job, evidence)
        rebuild(shared, evidence, revision, plan)
        if cluster.is_moving and not is_marked:  # it may come back, and they lead to it
            cluster.end_servers_invites(but=invited_since)
    commit = plan.current.commit
    _name_forgotten_offices(
        cluster, (folders.files(commit.newest) if commit.newest else None) or {}
    )
    for name in (*plan.given_up, *(each.job for each in plan.rivals)):
        note_job(cluster.folder, Submitted(name))
    newest = max(job_number(each.commit.job) for each in (plan.current, *plan.others))
    later = {x.id for x in noted_jobs(cluster.folder) if job_number(x.id) > newest}
    for number in sorted(map(job_number, later.union(plan.given_up))):
        _log.warning("The cluster had gone on to job %d, which is given up.", number)
    return commit


def _former_evidence(cluster: Cluster, folders: Folders, number: int | None) -> Evidence | None:
    """Reads the registry that a move leaves, and takes in its roster. It writes nothing there."""
    try:
        former = cluster.former_registry()
        owner = former.get(keys.OWNER_KEY)
        if owner and owner.value not in (cluster.id.encode(), keys.left_by(cluster.id)):
            raise RegistryUnavailable("it serves another cluster")
        cluster.roster.remember(Roster(former).read().members.values())
        return read_evidence(former, folders, number)[0]
    except RegistryUnavailable as error:
        _log.warning(UNREAD, error)
        return None


def _leave_former(cluster: Cluster) -> bool:
    """Or a server that starts with its old invite would train on there, with a job of its own."""
    try:
        cluster.former_registry().put(keys.OWNER_KEY, keys.left_by(cluster.id))
    except RegistryUnavailable as error:
        _log.warning("The old registry takes no writes (%s). Stop it for good.", error)
        return False
    return True


def _name_forgotten_offices(cluster: Cluster, files: Mapping[str, bytes]) -> None:
    if RECORD_FILE in files:
        trained = read_record(files[RECORD_FILE]).accounts
        if names := sorted(trained.keys() - cluster.roster.last_read().members.keys()):
            _log.warning(FORGOTTEN, ", ".join(map(repr, names)))


def _require_no_strangers(cluster: Cluster, folders: Folders) -> None:
    """A registry of release 0.1.0 names no owner, so one that a cluster moves to must know it."""
    if cluster.is_moving and not cluster.shared.get(keys.OWNER_KEY):
        theirs = {each.serial for each in Roster(cluster.shared).read().members.values()}
        ours = {each.serial for copy in folders.copies.values() for each in copy.members.values()}
        # That release's folders have no roster.
        saved = (each.reference for each in read_commit(cluster.shared)[0].checkpoints)
        is_ours = theirs & ours or any(map(folders.know_of, saved)) or cluster.is_at_first_place
        if theirs and not is_ours:
            raise UserError(
                f"{cluster.settings} already serves another cluster. Choose another --etcd-prefix."
            )


def _earlier_backup(out: Path, cluster: Cluster) -> RegistryCopy | None:
    names = {each.name for each in out.glob("[!.]*")}
    if names - {keys.CHECKPOINTS_FOLDER, REGISTRY_FILE, JOBS}:
        raise UserError(f"{out} holds other files than a backup. Choose another --out.")
    copy = Folders([out]).copies.get(out) if names else None
    if copy and copy.cluster != cluster.id:
        raise UserError(f"{out} is the backup of another cluster. Choose another --out.")
    return copy


def _fetch(folder: Path, out: Path, commit: Commit, reference: Reference) -> bool:
    if _has(out, commit, reference):
        return True
    if files := fetch_copy(folder, reference):
        _store(out / INCOMING, commit).write(reference, files)
    return bool(files)
