"""Whose the checkpoints in a server's folder are. A server removes only what its cluster wrote.

`registry.json` names the cluster. Release 0.1.0 wrote none, and a backup may have left it out, so
such a folder is adopted: what the registry does not list stays there, as strays.
"""

import logging
from collections.abc import Collection, Iterable
from pathlib import Path

from msgspec.structs import replace

from splitlap.errors import UserError
from splitlap.storage.checkpoints import CheckpointStore, Reference, copy_name
from splitlap.storage.commit import CHECKPOINTS_FOLDER, Commit, Kept
from splitlap.storage.jobs import job_folder, job_folders
from splitlap.storage.registry_copy import RegistryCopy

STRAYS = (
    "The registry does not list checkpoints %s in %s, which may be another cluster's, or saved "
    "work that a recovery or an outdated registry left behind. They stay until you remove them."
)
AWAITED = (
    "No server that answers has {}. Start one that has, or copy from the folder that `recover` was "
    "given to the same place in a server's."
)

_log = logging.getLogger(__name__)


def store_of(folder: Path, job: str) -> CheckpointStore:
    return CheckpointStore(job_folder(folder, job) / CHECKPOINTS_FOLDER)


def copy_names(folder: Path) -> frozenset[str]:
    """Lists the copies of all jobs in a server's folder, without reading any."""
    return frozenset(name for job in job_folders(folder) for name in store_of(folder, job).names())


def copy_paths(commits: Iterable[Commit]) -> str:
    """Names the awaited checkpoints by their place in a backup or a server's folder."""
    paths = (store_of(Path(), x.job).path(each) for x in commits for each in x.awaited)
    return " and ".join(map(str, paths))


def awaited_notice(commits: Iterable[Commit]) -> str:
    """Tells the operator how to bring the awaited checkpoints, if there are any."""
    return (paths := copy_paths(commits)) and AWAITED.format(paths)


def require_unused(folder: Path) -> None:
    """For a folder that names another cluster."""
    if _found(folder):
        raise UserError(
            f"{folder} holds the checkpoints of another cluster. Move it away, or choose another "
            "folder with --dir."
        )


def require_known(folder: Path, commit: Commit) -> None:
    """For a folder that names no cluster. Going on could undo saved steps in silence."""
    for each in store_of(folder, commit.job).references():
        if each.number > commit.next_checkpoint or each.generation > commit.generation:
            raise UserError(
                f"{folder} holds checkpoint {each.number}, which is newer than the registry. If "
                f"that was lost or restored, run `splitlap recover CLUSTER --from {folder}`. If "
                "the folder served another cluster, move it away, or choose another with --dir."
            )


def server_strays(
    folder: Path, old: RegistryCopy | None, new: RegistryCopy, has_restarted: bool
) -> tuple[Reference, ...]:
    """Those of `new`, which takes the place of `old` in this folder."""
    if old is None or old.commit.recovered_at != new.commit.recovered_at:
        return _strays(folder, old, new, {*_found(folder)})
    dropped = set()
    for seen, commit in _then_and_now(old, new):
        store, descends = store_of(folder, seen.job), commit.descends_from(seen)
        # Only a new checkpoint pushes out an old one. A recovery from a backup lists fewer without.
        if commit.next_checkpoint == seen.next_checkpoint or not descends:
            dropped |= {kept.reference for kept in seen.checkpoints}
        if not descends:  # servers that knew no better have saved past it, on an outdated registry
            dropped |= {x for x in store.references() if x.number <= seen.next_checkpoint}
        if has_restarted:
            dropped |= {x for x in store.references() if _may_be_lost(x, seen, commit)}
    return _strays(folder, old, new, dropped)


def backup_strays(
    folder: Path, old: RegistryCopy | None, new: RegistryCopy
) -> tuple[Reference, ...]:
    """A backup gives up a checkpoint only for one that came by way of it."""
    if old is None:
        return _strays(folder, old, new, {*_found(folder)})
    dropped = {
        kept.reference
        for seen, commit in _then_and_now(old, new)
        for kept in seen.checkpoints
        if not commit.descends_from(seen, kept.reference)
    }
    return _strays(folder, old, new, dropped)


def _may_be_lost(copy: Reference, seen: Commit, commit: Commit) -> bool:
    """A server may have died just after a commit, which a restored registry then forgot.

    Nothing tells that from a copy that was never committed.
    """
    if copy.number < seen.next_checkpoint or copy.generation < seen.generation:
        return False
    return not commit.descends_from(replace(seen, checkpoints=(Kept(copy, ()),)).after(seen))


def _then_and_now(old: RegistryCopy, new: RegistryCopy) -> list[tuple[Commit, Commit]]:
    now = {job.commit.job: job.commit for job in new.jobs}
    return [(job.commit, now.get(job.commit.job, Commit())) for job in old.jobs]


def _strays(
    folder: Path, old: RegistryCopy | None, new: RegistryCopy, dropped: set[Reference]
) -> tuple[Reference, ...]:
    listed = [kept.reference for job in new.jobs for kept in job.commit.checkpoints]
    strays = tuple(_without(old.strays if old else (), listed))
    # Part of a damaged copy may be of use, and a backup or a returning disk may have a whole one.
    for seen, commit in _then_and_now(old, new) if old else ():
        dropped = dropped | {*commit.lost} - {*seen.lost}
    if not (more := _without(dropped, [*listed, *strays])):
        return strays
    found = _found(folder)
    if numbers := sorted(each.number for each in among(found, more)):
        _log.warning(STRAYS, numbers, folder)
    return tuple(among(found, [*more, *strays]))


def strays_left(folder: Path, copy: RegistryCopy | None) -> list[Reference]:
    """Those that the operator has not removed."""
    return among(_found(folder), copy.strays) if copy and copy.strays else []


def among(copies: Iterable[Reference], others: Iterable[Reference]) -> list[Reference]:
    """By name, which is all that is known of a copy that cannot be read."""
    names = set(map(copy_name, others))
    return [each for each in copies if copy_name(each) in names]


def _without(copies: Collection[Reference], others: Iterable[Reference]) -> list[Reference]:
    same = among(copies, others)
    return [each for each in copies if each not in same]


def _found(folder: Path) -> list[Reference]:
    return [each for job in job_folders(folder) for each in store_of(folder, job).references()]
