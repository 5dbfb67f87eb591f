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
from splitlap.protocol.lifecycle.state import furthest
from splitlap.protocol.lifecycle.witness import is_behind, lacking
from splitlap.storage.commit import (
    JOB_KEY,
    RECOVER,
    Commit,
    CommitReader,
    read_ahead,
    read_commit,
    read_ended,
    read_job,
    swap_commit,
)
from splitlap.storage.commit import JOBS as JOBS
from splitlap.storage.commit import JobRegistry as JobRegistry
from splitlap.storage.registry import Registry, RegistryUnavailable


class Outdated(RegistryUnavailable):
    """The registry lacks what this server has seen of a job, so the server must report that."""

    def __init__(self, seen: Commit, is_earlier: bool) -> None:
        older, lacks = (
            "is older than this server's copy of it",
            "lacks the last work or command of an earlier job",
        )
        super().__init__(f"it {lacks if is_earlier else older}. {RECOVER}")
        self.seen, self.is_earlier = seen, is_earlier


def job_folder(node: Path, job: str) -> Path:
    """Returns a job's folder on a node. The first job's is the node's own."""
    return node if job == FIRST_JOB else node / JOBS / job


def job_path(number: int | None) -> str:
    """Returns the path that an office dials for that job's model. Any other means the current."""
    return f"/{JOBS}/{number}" if number else "/"


def job_folders(node: Path) -> dict[str, Path]:
    return {FIRST_JOB: node} | {each.name: each for each in sorted((node / JOBS).glob("*-*"))}


def other_jobs(shared: Registry, current: str) -> tuple[KeptJob, ...]:
    """Reads all jobs but the current one, in the order of their numbers."""
    commits = read_ended(shared).values()
    return tuple(
        KeptJob(commit, read_job(JobRegistry(shared, commit.job)))
        for commit in sorted(commits, key=lambda commit: job_number(commit.job))
        if commit.job != current
    )


def all_jobs(shared: Registry) -> tuple[KeptJob, ...]:
    """Reads every job, the current one last."""
    commit = read_commit(shared)[0]
    current = KeptJob(commit, read_job(JobRegistry(shared, commit.job)))
    return *other_jobs(shared, commit.job), current


def supplies_of(jobs: Iterable[KeptJob]) -> dict[str, str]:
    """Names, by digest, the files without which those jobs' checkpoints are of no use."""
    return {
        key: f"the {what} of job {job_number(each.commit.job)}"
        for each in jobs
        for key, what in (
            (each.job.model.start_digest, "starting adapter"),
            (each.commit.model, "base model"),
        )
        if key and each.commit.checkpoints
    }


def read_followed(
    reader: CommitReader, seen: Commit, jobs: Sequence[KeptJob]
) -> tuple[Commit, int]:
    """Reads the commit record for a server that has seen this commit, and these jobs.

    Raises `RegistryUnavailable` if that server or another has seen more than the registry has.
    """
    shared, (commit, revision) = reader.registry, reader.read()
    if is_behind(commit, seen):
        raise Outdated(seen, is_earlier=False)
    for each in lacking([*read_ended(shared).values(), commit] if jobs else (), jobs):
        raise Outdated(each, is_earlier=True)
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


def add_job(
    shared: Registry, current: Commit, job: Job, token: str = "", taken: Iterable[str] = ()
) -> JobRegistry:
    """Stores a new job, which nothing reads until `MoveOn` names it.

    Its number is above those of the ids `taken`, which a restored registry may lack. Its id is
    never used again, even if those are lost too.
    """
    ids = [*taken, current.job, *(each.commit.job for each in other_jobs(shared, current.job))]
    number = max(map(job_number, ids)) + 1
    registry = JobRegistry(shared, f"{number}-{token or secrets.token_hex(3)}")
    registry.put(JOB_KEY, msgspec.json.encode(job))
    return registry


def keep_ended(shared: Registry, commit: Commit) -> None:
    """Stores a job's last commit. A slow writer undoes no later ending, and no order."""
    ended = JobRegistry(shared, commit.job, current=False)
    while True:
        stored, revision = read_commit(ended)
        new = furthest(stored, commit) if revision else commit
        if new == stored or swap_commit(ended, revision, new):
            return
