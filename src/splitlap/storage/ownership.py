"""Whose the checkpoints in a server's folder are. A server removes only what its cluster wrote.

`registry.json` names the cluster. Release 0.1.0 wrote none, and a backup may have left it out, so
such a folder is adopted: what the registry does not list stays there, as strays.
"""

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
    if old and old.commit.recovered_at == new.commit.recovered_at:
        return old.strays
    listed = {kept.reference for job in new.jobs for kept in job.commit.checkpoints}
    return tuple(
        each
        for each in _found(folder)
        if each not in listed
        and (old is None or each in old.strays or each.number > new.commit.recovered_from)
    )


def _found(folder: Path) -> list[Reference]:
    return [each for job in job_folders(folder) for each in store_of(folder, job).references()]
