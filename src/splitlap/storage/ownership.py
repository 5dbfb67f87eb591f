"""Whose the checkpoints in a server's folder are. A server removes only what its cluster wrote.

`registry.json` names the cluster. Release 0.1.0 wrote none, and a backup may have left it out, so
such a folder is adopted: what the registry does not list stays there, as strays.
"""

import logging
from collections.abc import Collection, Iterable, Iterator, Mapping
from pathlib import Path

from splitlap.errors import UserError
from splitlap.protocol.lifecycle.retention import (
    among,
    is_newer,
    left_in_backup,
    left_on_server,
    strays_after,
    without,
)
from splitlap.storage.checkpoints import CheckpointStore, Reference
from splitlap.storage.commit import CHECKPOINTS_FOLDER, Commit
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
    """Refuses a folder that names another cluster, if it has any checkpoint."""
    if _found(folder):
        raise UserError(
            f"{folder} holds the checkpoints of another cluster. Move it away, or choose another "
            "folder with --dir."
        )


def require_known(folder: Path, commit: Commit) -> None:
    """Refuses a folder that names no cluster, if it has saved steps that the registry lacks."""
    for each in store_of(folder, commit.job).references():
        if is_newer(each, commit):
            raise UserError(
                f"{folder} holds checkpoint {each.number}, which is newer than the registry. If "
                f"that was lost or restored, run `splitlap recover CLUSTER --from {folder}`. If "
                "the folder served another cluster, move it away, or choose another with --dir."
            )


class _Found(Mapping[str, list[Reference]]):
    """The copies in a folder, by job. It reads only when asked, which most records never do."""

    def __init__(self, folder: Path) -> None:
        self._folder = folder

    def __getitem__(self, job: str) -> list[Reference]:
        return store_of(self._folder, job).references()

    def __iter__(self) -> Iterator[str]:
        return iter(job_folders(self._folder))

    def __len__(self) -> int:
        return len(job_folders(self._folder))


def server_strays(
    folder: Path,
    old: RegistryCopy | None,
    new: RegistryCopy,
    was_away: bool,
    unannounced: Collection[Reference] = (),
) -> tuple[Reference, ...]:
    """Finds the strays of `new`, which takes the place of `old` in this folder."""
    left = left_on_server(_Found(folder), old.jobs if old else (), new.jobs, was_away, unannounced)
    return _strays(folder, old, new, left)


def backup_strays(
    folder: Path, old: RegistryCopy | None, new: RegistryCopy
) -> tuple[Reference, ...]:
    left = left_in_backup(_Found(folder), old.jobs if old else (), new.jobs)
    return _strays(folder, old, new, left)


def _strays(
    folder: Path, old: RegistryCopy | None, new: RegistryCopy, left: set[Reference]
) -> tuple[Reference, ...]:
    before = old.strays if old else ()
    strays = strays_after(before, left, new.jobs)
    more = without(strays, before)
    if more and (numbers := sorted(each.number for each in among(_found(folder), more))):
        _log.warning(STRAYS, numbers, folder)
    return strays


def strays_left(folder: Path, copy: RegistryCopy | None) -> list[Reference]:
    """Lists the strays that the operator has not removed."""
    return among(_found(folder), copy.strays) if copy and copy.strays else []


def _found(folder: Path) -> list[Reference]:
    return [each for job in job_folders(folder) for each in store_of(folder, job).references()]
