"""Many jobs on one cluster: each has its own keys in the registry, and its own folder on a node.

The commit record names the current job, so one compare-and-swap moves the cluster to another, and
no leader of the last can commit after it. All that is written before that swap is either the other
job's own or a copy, so a crash on the way changes nothing.
"""

import secrets
from collections.abc import Iterable, Sequence
from pathlib import Path

import msgspec

from splitlap.errors import UserError
from splitlap.job import FIRST_JOB, Job, job_number
from splitlap.protocol.lifecycle.state import KeptJob as KeptJob
from splitlap.protocol.lifecycle.witness import is_behind, lacking_work
from splitlap.storage.commit import (
    ENDED_KEYS,
    HEAD_KEY,
    JOB_KEY,
    RECOVER,
    Commit,
    read_ahead,
    read_commit,
    read_dismissed,
    read_ended,
    read_job,
)
from splitlap.storage.registry import Entry, Registry, RegistryUnavailable

JOBS = "jobs"  # in the registry, and in a node's folder


class Outdated(RegistryUnavailable):
    """The registry lacks what this server has seen of a job, so the server must give its word."""

    def __init__(self, seen: Commit, is_earlier: bool) -> None:
        older, lacks = (
            "is older than this server's copy of it",
            "lacks the last work of an earlier job",
        )
        super().__init__(f"it {lacks if is_earlier else older}. {RECOVER}")
        self.seen, self.is_earlier = seen, is_earlier


class JobRegistry:
    """The registry as one job sees it. The commit record and the leases are the cluster's."""

    def __init__(self, shared: Registry, job: str, current: bool = True) -> None:
        self.shared, self.job, self.current = shared, job, current
        self._prefix = "" if job == FIRST_JOB else f"{JOBS}/{job}/"

    def get(self, key: str) -> Entry | None:
        return self.shared.get(self._key(key))

    def scan(self, prefix: str) -> dict[str, Entry]:
        found = self.shared.scan(self._prefix + prefix)
        return {key.removeprefix(self._prefix): entry for key, entry in found.items()}

    def put(self, key: str, value: bytes) -> None:
        self.shared.put(self._key(key), value)

    def delete(self, key: str) -> None:
        self.shared.delete(self._key(key))

    def swap(self, key: str, revision: int, value: bytes) -> int | None:
        return self.shared.swap(self._key(key), revision, value)

    def hold(self, key: str, holder: str, ttl: float) -> str:
        return self.shared.hold(key, holder, ttl)

    def holders(self, prefix: str) -> dict[str, str]:
        return self.shared.holders(prefix)

    def release(self, key: str, holder: str) -> None:
        self.shared.release(key, holder)

    def learn_endpoints(self, known: Sequence[str] = ()) -> tuple[str, ...]:
        return self.shared.learn_endpoints(known)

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
    commits = read_ended(shared).values()
    return tuple(
        KeptJob(commit, read_job(own := JobRegistry(shared, commit.job)), read_dismissed(own))
        for commit in sorted(commits, key=lambda commit: job_number(commit.job))
        if commit.job != current
    )


def read_followed(shared: Registry, seen: Commit, jobs: Sequence[KeptJob]) -> tuple[Commit, int]:
    """Reads the commit record for a server that has seen this commit, and these jobs.

    Raises `RegistryUnavailable` if that server or another has seen more than the registry has.
    """
    commit, revision = read_commit(shared)
    if is_behind(commit, seen):
        raise Outdated(seen, is_earlier=False)
    for each in lacking_work(other_jobs(shared, commit.job) if jobs else (), jobs):
        raise Outdated(each.commit, is_earlier=True)
    for name in read_ahead(shared, commit):  # this one's folder may be just as old
        raise RegistryUnavailable(f"it is older than what {name!r} has seen of it. {RECOVER}")
    return commit, revision


def numbered(commits: Iterable[Commit], number: int) -> Commit:
    by_number = {job_number(commit.job): commit for commit in commits}
    if number not in by_number:
        raise UserError(
            f"there is no job {number}. Jobs: {', '.join(map(str, sorted(by_number)))}."
        )
    return by_number[number]


def add_job(shared: Registry, current: Commit, job: Job, token: str = "") -> JobRegistry:
    """Nothing reads it until `MoveOn` names it.

    Its id is never used again, even where a restored backup has made its number free.
    """
    ids = [current.job, *(each.commit.job for each in other_jobs(shared, current.job))]
    number = max(map(job_number, ids)) + 1
    registry = JobRegistry(shared, f"{number}-{token or secrets.token_hex(3)}")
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
