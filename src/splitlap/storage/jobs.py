"""Many jobs on one cluster: each has its own keys in the registry, and its own folder on a node.

The commit record names the current job, so one compare-and-swap moves the cluster to another, and
no leader of the last can commit after it. All that is written before that swap is either the other
job's own or a copy, so a crash on the way changes nothing.
"""

import secrets
import time
from collections.abc import Iterable, Sequence
from pathlib import Path

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from splitlap.errors import UserError
from splitlap.job import FIRST_JOB, Job, job_number
from splitlap.storage.commit import (
    ENDED_KEYS,
    HEAD_KEY,
    JOB_KEY,
    Commit,
    read_dismissed,
    read_job,
    swap_commit,
)
from splitlap.storage.registry import Entry, Registry

JOBS = "jobs"  # in the registry, and in a node's folder


class KeptJob(Struct, frozen=True):
    commit: Commit
    job: Job
    dismissed: frozenset[str] = frozenset()


class JobRegistry:
    """The registry as one job sees it. The commit record and the leases are the cluster's."""

    def __init__(self, shared: Registry, job: str, current: bool = True) -> None:
        self._shared, self.job, self.current = shared, job, current
        self._prefix = "" if job == FIRST_JOB else f"{JOBS}/{job}/"

    def get(self, key: str) -> Entry | None:
        return self._shared.get(self._key(key))

    def scan(self, prefix: str) -> dict[str, Entry]:
        found = self._shared.scan(self._prefix + prefix)
        return {key.removeprefix(self._prefix): entry for key, entry in found.items()}

    def put(self, key: str, value: bytes) -> None:
        self._shared.put(self._key(key), value)

    def delete(self, key: str) -> None:
        self._shared.delete(self._key(key))

    def swap(self, key: str, revision: int, value: bytes) -> int | None:
        return self._shared.swap(self._key(key), revision, value)

    def hold(self, key: str, holder: str, ttl: float) -> str:
        return self._shared.hold(key, holder, ttl)

    def holders(self, prefix: str) -> dict[str, str]:
        return self._shared.holders(prefix)

    def release(self, key: str, holder: str) -> None:
        self._shared.release(key, holder)

    def learn_endpoints(self, known: Sequence[str] = ()) -> tuple[str, ...]:
        return self._shared.learn_endpoints(known)

    def _key(self, key: str) -> str:
        if key == HEAD_KEY:
            return key if self.current else ENDED_KEYS + self.job
        return self._prefix + key


def job_folder(node: Path, job: str) -> Path:
    """The first job's is the node's own, as it was when a cluster had only one."""
    return node if job == FIRST_JOB else node / JOBS / job


def job_path(number: int | None) -> str:
    """What an office dials for that job's model. Any other path means the current job."""
    return f"/{JOBS}/{number}" if number else "/"


def job_folders(node: Path) -> dict[str, Path]:
    return {FIRST_JOB: node} | {each.name: each for each in sorted((node / JOBS).glob("*-*"))}


def other_jobs(shared: Registry, current: str) -> tuple[KeptJob, ...]:
    """In the order of their numbers."""
    commits = [msgspec.json.decode(x.value, type=Commit) for x in shared.scan(ENDED_KEYS).values()]
    return tuple(
        KeptJob(commit, read_job(own := JobRegistry(shared, commit.job)), read_dismissed(own))
        for commit in sorted(commits, key=lambda commit: job_number(commit.job))
        if commit.job != current
    )


def lacking_work(others: Iterable[KeptJob], seen: Iterable[KeptJob]) -> list[KeptJob]:
    """Those of `seen`. A `submit` to an outdated registry moves on from less than was saved."""
    ended = {each.commit.job: each.commit.position for each in others}
    return [x for x in seen if x.commit.position > ended.get(x.commit.job, x.commit.position)]


def numbered(commits: Iterable[Commit], number: int) -> Commit:
    by_number = {job_number(commit.job): commit for commit in commits}
    if number not in by_number:
        raise UserError(
            f"there is no job {number}. Jobs: {', '.join(map(str, sorted(by_number)))}."
        )
    return by_number[number]


def add_job(shared: Registry, current: Commit, job: Job) -> JobRegistry:
    """Nothing reads it until `move_on` names it.

    Its id is never used again, even where a restored backup has made its number free.
    """
    ids = [current.job, *(each.commit.job for each in other_jobs(shared, current.job))]
    registry = JobRegistry(shared, f"{max(map(job_number, ids)) + 1}-{secrets.token_hex(3)}")
    registry.put(JOB_KEY, msgspec.json.encode(job))
    return registry


def keep_ended(shared: Registry, commit: Commit) -> None:
    """A slow writer does not undo a later ending of the same job."""
    key, value = ENDED_KEYS + commit.job, msgspec.json.encode(commit)
    while True:
        entry = shared.get(key)
        if entry and msgspec.json.decode(entry.value, type=Commit).recency > commit.recency:
            return
        if shared.swap(key, entry.revision if entry else 0, value):
            return


def move_on(shared: Registry, ended: Commit, revision: int, to: Commit) -> None:
    """Makes `to` the current job, if the commit record is still at `revision`."""
    keep_ended(shared, ended)
    turn, recovered_at = ended.turn + 1, ended.recovered_at
    to = replace(to, turn=turn, recovered_at=recovered_at, final=None, resumed_at=time.time())
    if swap_commit(shared, revision, to) is None:
        raise UserError("another command has just changed the job. See `splitlap status`.")
