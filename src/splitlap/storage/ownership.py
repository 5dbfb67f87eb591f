"""Whose the checkpoints in a server's folder are. A server removes only what its cluster wrote.

`registry.json` names the cluster. Release 0.1.0 wrote none, and a backup may have left it out, so
such a folder is adopted: what the registry does not list stays there, as strays.
"""

from math import inf
from pathlib import Path

from splitlap.errors import UserError
from splitlap.storage.checkpoints import CheckpointStore, Reference
from splitlap.storage.commit import CHECKPOINTS_FOLDER, Commit
from splitlap.storage.jobs import job_folder, job_folders
from splitlap.storage.registry_copy import RegistryCopy


def store_of(folder: Path, job: str) -> CheckpointStore:
    return CheckpointStore(job_folder(folder, job) / CHECKPOINTS_FOLDER)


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


def strays(folder: Path, old: RegistryCopy | None, new: RegistryCopy) -> tuple[Reference, ...]:
    """Those of `new`, which takes the place of `old` in this folder."""
    listed = {kept.reference for job in new.jobs for kept in job.commit.checkpoints}
    if old is None:
        return tuple(each for each in _found(folder) if each not in listed)
    # Only a new checkpoint pushes out an old one. A recovery from a backup lists fewer without.
    after = {job.commit.job: job.commit.next_checkpoint for job in new.jobs}
    unmoved = [x.commit for x in old.jobs if after.get(x.commit.job) == x.commit.next_checkpoint]
    dropped = {kept.reference for commit in unmoved for kept in commit.checkpoints} - listed
    # Servers that knew no better may have saved past this work, on an outdated registry.
    commits = {job.commit.job: job.commit for job in new.jobs}
    for seen in (job.commit for job in old.jobs):
        if not commits.get(seen.job, Commit()).descends_from(seen):
            found = store_of(folder, seen.job).references()
            dropped |= {each for each in found if each.number <= seen.next_checkpoint}
            dropped |= {kept.reference for kept in seen.checkpoints}
    went_back = old.commit.recovered_at != new.commit.recovered_at
    if not (dropped or went_back):
        return old.strays
    given_up = new.commit.recovered_from if went_back else inf
    return tuple(
        each
        for each in _found(folder)
        if each not in listed and (each in dropped or each in old.strays or each.number > given_up)
    )


def strays_left(folder: Path, copy: RegistryCopy | None) -> list[Reference]:
    """Those that the operator has not removed."""
    return [each for each in _found(folder) if each in copy.strays] if copy and copy.strays else []


def _found(folder: Path) -> list[Reference]:
    return [each for job in job_folders(folder) for each in store_of(folder, job).references()]
