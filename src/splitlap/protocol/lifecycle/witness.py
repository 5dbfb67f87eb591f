"""When a server must not follow the registry, and the word by which it says so.

A registry that was restored from a snapshot would undo saved steps, and have their copies pruned.
So a server that has seen more publishes that, and all wait until a recovery has put it right.
"""

from collections.abc import Iterable, Mapping, Sequence

from msgspec import Struct

from splitlap.job import FIRST_JOB, Job, JobId
from splitlap.protocol.lifecycle.state import Commit, Kept, KeptJob, Position, is_held


class Ahead(Struct, frozen=True):
    """A server's word that it has seen a newer commit than the registry has."""

    position: Position
    newest: tuple[Kept, ...]  # its last checkpoint, if any
    job: JobId = FIRST_JOB
    settings: Job | None = None
    dismissed: frozenset[str] = frozenset()
    is_earlier: bool = False  # the registry has moved on from that job
    positions: dict[str, Position] = {}  # of every job that it knows
    held: frozenset[str] = frozenset()  # the jobs whose models need approval
    resume_asked_at: float = 0
    is_stopped: bool = False
    copies: frozenset[str] | None = None  # in its folder, since it may not listen yet


def word(
    seen: Commit, jobs: Sequence[KeptJob], copies: frozenset[str], is_earlier: bool = False
) -> Ahead:
    """Builds the word of a server that has seen this commit, and keeps these jobs and copies."""
    own = next((each for each in jobs if each.commit.job == seen.job), None)
    return Ahead(
        seen.position,
        seen.checkpoints[-1:],
        seen.job,
        settings=own.job if own else None,
        dismissed=own.dismissed if own else frozenset(),
        is_earlier=is_earlier,
        positions={each.commit.job: each.commit.position for each in jobs},
        held=frozenset(each.commit.job for each in jobs if is_held(each.job)),
        resume_asked_at=seen.resume_asked_at,
        is_stopped=seen.is_stopped,
        copies=copies,
    )


def is_behind(commit: Commit, seen: Commit | Ahead) -> bool:
    """Whether the registry's record is older. A `resume` moves no position by itself."""
    if (commit.job, commit.position) == (seen.job, seen.position):
        return commit.resume_asked_at < seen.resume_asked_at
    return commit.position < seen.position


def lacking_work(others: Iterable[KeptJob], seen: Iterable[KeptJob]) -> list[KeptJob]:
    """Finds the jobs in `seen` of which the registry has moved on from less than was saved."""
    ended = {each.commit.job: each.commit.position for each in others}
    return [x for x in seen if x.commit.position > ended.get(x.commit.job, x.commit.position)]


def still_ahead(
    words: Mapping[str, Ahead], commit: Commit, ended: Mapping[str, Commit]
) -> dict[str, Ahead]:
    """Keeps the words that still hold. A lease outlives the recovery that it asked for."""
    return {
        name: ahead
        for name, ahead in words.items()
        if is_behind(ended.get(ahead.job, commit) if ahead.is_earlier else commit, ahead)
    }
