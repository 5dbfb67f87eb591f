"""Backs up a running job, and rebuilds a registry from servers' folders or from a backup."""

import logging
import time
from collections.abc import Sequence
from pathlib import Path

import msgspec
from msgspec.structs import replace

from splitlap.errors import UserError
from splitlap.job import Job, job_number
from splitlap.operator.cluster import Cluster, reaching_registry, writing
from splitlap.operator.control import fetch_copy, open_cluster, require_current
from splitlap.operator.folders import Folders, choose, listed
from splitlap.storage import commit as keys
from splitlap.storage.checkpoints import JOB_FILE, CheckpointStore
from splitlap.storage.commit import Commit, Kept, read_ahead, read_commit, read_job, swap_commit
from splitlap.storage.jobs import JOBS, JobRegistry, job_folder, keep_ended, other_jobs
from splitlap.storage.ownership import strays
from splitlap.storage.registry import Registry
from splitlap.storage.registry_copy import REGISTRY_FILE, RegistryCopy, write_copy

BACKUP_TRIES = 5

_log = logging.getLogger(__name__)


def back_up(folder: Path, out: Path) -> Commit:
    """Writes what `recover` and `export` need, laid out as a server's folder. Training goes on.

    An earlier backup in `out` stays whole until the new one is.
    """
    with open_cluster(folder) as cluster, writing(out):
        require_current(cluster)
        earlier = _earlier_backup(out, cluster)
        for _ in range(BACKUP_TRIES):  # a checkpoint may be pruned before it is asked for
            commit = read_commit(cluster.shared)[0]
            if earlier and commit.position < earlier.commit.position:
                raise UserError(f"the backup in {out} is newer than the registry. {keys.RECOVER}")
            registry = JobRegistry(cluster.shared, commit.job)
            others = other_jobs(cluster.shared, commit.job)
            if commit.checkpoints or not others:
                newest = choose(commit.checkpoints, None, folder)
                if not _fetch(folder, newest, _store(out, commit)):
                    continue
            # In a job of release 0.1.0, the oldest may be the best.
            commit = _with_copies(folder, out, commit, (0, -1))
            others = tuple(
                replace(each, commit=_with_copies(folder, out, each.commit, (-1,)))
                for each in others
            )
            copy = RegistryCopy(
                cluster=cluster.id,
                commit=commit,
                job=read_job(registry),
                members=cluster.refresh().members,
                dismissed=keys.read_dismissed(registry),
                other_jobs=others,
            )
            copy = replace(copy, strays=strays(out, earlier, copy))
            write_copy(out, copy)
            for each in (commit, *(each.commit for each in others)):
                _store(out, each).prune((x.reference for x in each.checkpoints), 0, copy.strays)
            return commit
    raise UserError(
        f"no good copy of checkpoint {newest.reference.number} can be reached. Start the servers "
        "that hold it, and run this again."
    )


def _store(out: Path, commit: Commit) -> CheckpointStore:
    return CheckpointStore(job_folder(out, commit.job) / keys.CHECKPOINTS_FOLDER)


def _with_copies(folder: Path, out: Path, commit: Commit, places: Sequence[int]) -> Commit:
    """Copies the best checkpoint, and those at these places. The job's own stay listed anyway."""
    placed = [commit.checkpoints[at] for at in places if commit.checkpoints]
    wanted = [x for x in commit.checkpoints if x in placed or x.reference.number == commit.best]
    had = [each for each in wanted if _fetch(folder, each, _store(out, commit))]
    needed = commit.newest, commit.start, commit.preferred
    if missing := [x for x in commit.checkpoints if x.reference in needed and x not in had]:
        _log.warning("No copy of job %d's model can be reached.", job_number(commit.job))
    return replace(commit, checkpoints=tuple(x for x in commit.checkpoints if x in had + missing))


def recover(cluster: Cluster, sources: Sequence[Path], number: int | None = None) -> Commit:
    """Goes on from checkpoint `number`, by default the newest. The servers may be up."""
    folders, shared = Folders(sources), cluster.shared
    for folder, copy in folders.copies.items():
        if copy.cluster != cluster.id:
            raise UserError(f"{folder} belongs to another cluster. Leave it out.")
    with reaching_registry():
        cluster.require_own_registry(claim=True)
        current, revision = read_commit(shared)
        known = folders.newest_commit(current)
        registry = JobRegistry(shared, known.job)
        safe = folders.safe(known)
        # Every source but a server's own word may be as old as the registry.
        ahead = read_ahead(shared, known).values()
        if later := [each.job for each in ahead if each.job != known.job]:
            raise UserError(
                f"a server has gone on to job {job_number(later[0])}, and these folders have not. "
                "Add a new copy of a server's folder."
            )
        told = [kept for each in ahead for kept in each.newest]
        start, files = _start(folders, safe, told, number)
        job_before = read_job(registry) if registry.get(keys.JOB_KEY) else None
        job = _job(registry, folders, current, known, start, files)

        kept = tuple(safe[: safe.index(start) + 1] if start else ())
        seen = [each.reference for each in [*safe, *told]]
        positions = [known.position, *(each.position for each in ahead)]
        ended = known.final and known.final.ending != "failed" and kept == known.checkpoints
        commit = replace(
            known,
            generation=max([known.generation, *(each.generation for each in seen)]),
            next_checkpoint=max([known.next_checkpoint, *(each.number + 1 for each in seen)]),
            checkpoints=kept,
            running=not ended,
            final=known.final if ended else None,
            resumed_at=time.time(),
            recovered_from=start.reference.number if start else 0,
            recovered_at=max(time.time(), *(at + 1 for at, *_ in positions)),
        )
        for copy in folders.copies.values():
            cluster.roster.remember(copy.members.values())
            keys.add_dismissed(JobRegistry(shared, copy.commit.job), copy.dismissed)
        _restore_other_jobs(shared, folders, known.job)
        cluster.refresh()
        # Servers wait until the job is there and the commit is new, so what is wrong comes last.
        if job_before and job != job_before:
            registry.put(keys.JOB_KEY, msgspec.json.encode(job))
        if swap_commit(registry, revision, commit) is None:
            raise UserError("the job has just saved, so its registry works and needs no recovery.")
        registry.delete(keys.STOP_KEY)
        if not job_before:
            registry.put(keys.JOB_KEY, msgspec.json.encode(job))
    return commit


def _restore_other_jobs(shared: Registry, folders: Folders, current: str) -> None:
    for name, kept in folders.jobs().items():
        ended = JobRegistry(shared, name, current=False)
        if name != current and read_commit(ended)[0].recency <= kept.commit.recency:
            ended.put(keys.JOB_KEY, msgspec.json.encode(kept.job))
            keep_ended(shared, kept.commit)


def _start(
    folders: Folders, safe: list[Kept], told: list[Kept], number: int | None
) -> tuple[Kept | None, dict[str, bytes]]:
    """Saved steps are given up only if the operator names an older checkpoint."""
    if not safe and not told and number is None:
        return None, {}
    wanted = choose([*told, *safe], number, "these folders")
    if wanted in safe and (files := folders.files(wanted.reference)):
        return wanted, files
    whole = [each.reference.number for each in safe if folders.files(each.reference)]
    raise UserError(
        f"checkpoint {wanted.reference.number} was saved, but these folders have no good copy of "
        f"it. Add the folder of {' or '.join(wanted.holders) or 'another server'}. If none is "
        f"left, go back with --checkpoint N, and offices do the rest again. Here: {listed(whole)}."
    )


def _job(
    registry: Registry,
    folders: Folders,
    current: Commit,
    known: Commit,
    start: Kept | None,
    files: dict[str, bytes],
) -> Job:
    """As it was last set, which may be after the checkpoint."""
    if start is None or start in known.checkpoints:
        if current.recency == known.recency and registry.get(keys.JOB_KEY):
            return read_job(registry)
        for copy in folders.copies.values():
            if copy.commit == known:
                return copy.job
    if not files:
        raise UserError("these folders hold neither a checkpoint nor a job. Give other servers'.")
    return msgspec.json.decode(files[JOB_FILE], type=Job)


def _earlier_backup(out: Path, cluster: Cluster) -> RegistryCopy | None:
    names = {each.name for each in out.glob("[!.]*")}
    if names - {keys.CHECKPOINTS_FOLDER, REGISTRY_FILE, JOBS}:
        raise UserError(f"{out} holds other files than a backup. Choose another --out.")
    copy = Folders([out]).copies.get(out) if names else None
    if copy and copy.cluster != cluster.id:
        raise UserError(f"{out} is the backup of another cluster. Choose another --out.")
    return copy


def _fetch(folder: Path, kept: Kept, store: CheckpointStore) -> bool:
    if store.has(kept.reference):
        return True
    if files := fetch_copy(folder, kept.reference):
        store.write(kept.reference, files)
    return bool(files)
