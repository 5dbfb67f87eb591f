"""Reads servers' folders and backups, for a recovery or an export."""

import logging
from collections.abc import Iterator, Sequence
from contextlib import contextmanager, suppress
from pathlib import Path

from splitlap.errors import UserError
from splitlap.job import job_number
from splitlap.protocol.lifecycle.sources import Source, Sources
from splitlap.storage.checkpoints import BadCopy, CheckpointStore, Reference
from splitlap.storage.commit import CHECKPOINTS_FOLDER, HEAD_FILE, Commit
from splitlap.storage.files import read_sealed
from splitlap.storage.jobs import job_folder, job_folders
from splitlap.storage.migration import from_fields
from splitlap.storage.ownership import store_of
from splitlap.storage.registry_copy import REGISTRY_FILE, RegistryCopy, read_copy

_log = logging.getLogger(__name__)


def is_server_folder(folder: Path) -> bool:
    return (folder / CHECKPOINTS_FOLDER).is_dir() or (folder / REGISTRY_FILE).is_file()


class Folders(Sources):
    def __init__(self, folders: Sequence[Path]) -> None:
        self.copies: dict[Path, RegistryCopy] = {}
        self._stores: list[CheckpointStore] = []
        try:
            super().__init__([self._read(folder) for folder in folders])
        except OSError as error:
            raise UserError(
                f"cannot read {error.filename}: {error.strerror}. Run this as its owner."
            ) from error

    def files(self, reference: Reference) -> dict[str, bytes] | None:
        for store in self._stores:
            with suppress(BadCopy):
                return store.read(reference)
        return None

    def _read(self, folder: Path) -> Source:
        if not is_server_folder(folder):
            raise UserError(
                f"{folder} is neither a server's folder nor a backup. Give the one that has "
                f"{CHECKPOINTS_FOLDER}/ in it."
            )
        stores = {job: store_of(folder, job) for job in job_folders(folder)}
        self._stores += stores.values()
        with _unless_damaged(folder / REGISTRY_FILE):
            if copy := read_copy(folder):
                self.copies[folder] = copy
        found = {job: store.references() for job, store in stores.items()}
        if copy := self.copies.get(folder):
            own = (x for x, each in copy.members.items() if copy.invite == each.serial)
            kept = copy.strays, copy.all_kept
            return Source(found, copy.jobs, (), *kept, not copy.invite, server=next(own, ""))
        heads = [_head(folder, job) for job in stores]
        is_damaged = (folder / REGISTRY_FILE).exists()
        return Source(found, heads=heads, is_damaged=is_damaged, server=folder.name)


def read_head(path: Path) -> Commit:
    return from_fields(read_sealed(path, dict))


def _head(folder: Path, job: str) -> Commit:
    """All that the first release kept. Without that too, the last job is current."""
    path = job_folder(folder, job) / HEAD_FILE
    with _unless_damaged(path), suppress(FileNotFoundError):
        return read_head(path)
    return Commit(job=job, turn=job_number(job) - 1)


@contextmanager
def _unless_damaged(path: Path) -> Iterator[None]:
    try:
        yield
    except ValueError as error:
        _log.warning("%s is damaged (%s), and is left out.", path, error)
