"""What every server keeps of the registry, beside its checkpoints, and what a backup holds.

With it a server can tell that the registry has gone back in time, and `recover` can rebuild it.
"""

import hashlib
from pathlib import Path

import msgspec
from msgspec import Struct

from splitlap.job import Job
from splitlap.planning.sizing import Sizing
from splitlap.protocol.rollout import Rollout
from splitlap.storage.checkpoints import Reference
from splitlap.storage.commit import Commit
from splitlap.storage.files import encode_sealed, read_sealed, write_file
from splitlap.storage.jobs import KeptJob
from splitlap.storage.migration import from_copy
from splitlap.storage.roster import Member

REGISTRY_FILE = "registry.json"


class RegistryCopy(Struct, frozen=True, kw_only=True):
    cluster: str
    commit: Commit
    job: Job
    members: dict[str, Member]
    other_jobs: tuple[KeptJob, ...] = ()
    # In this folder, but of unknown origin or left behind by a recovery. Never used or removed.
    strays: tuple[Reference, ...] = ()
    endpoints: tuple[str, ...] = ()  # etcd's members
    invite: str = ""  # the serial of the invite from which they were learnt
    barred: tuple[str, ...] = ()  # see `Registry.barred`
    all_kept: dict[str, tuple[int, ...]] = {}  # by job, since a backup's commits list only some
    rollout: Rollout = Rollout()
    declines_stamp: int = 0  # see declines.py
    sizing: Sizing | None = None  # of `job`

    @property
    def jobs(self) -> tuple[KeptJob, ...]:
        return *self.other_jobs, KeptJob(self.commit, self.job)


def cluster_id(root: str) -> str:
    return hashlib.sha256(root.encode()).hexdigest()


def read_copy(folder: Path) -> RegistryCopy | None:
    """Reads a folder's copy of the registry. Raises `OSError`, or `ValueError` for damage."""
    try:
        fields = read_sealed(folder / REGISTRY_FILE, dict)
    except FileNotFoundError:
        return None
    return msgspec.convert(from_copy(fields), RegistryCopy, str_keys=True)


def write_copy(folder: Path, copy: RegistryCopy) -> None:
    write_file(folder / REGISTRY_FILE, encode_sealed(copy))
