"""When a server must not follow the registry, and the report by which it says so.

A registry that was restored from a snapshot would undo commands and saved steps.
So a server that has seen more publishes that, and all wait until a recovery has put it right.
"""

from collections.abc import Iterable, Mapping, Sequence

from msgspec import Struct

from splitlap.job import FIRST_JOB, Job, JobId
from splitlap.protocol.lifecycle.orders import Orders
from splitlap.protocol.lifecycle.state import Commit, Kept, KeptJob, Position
from splitlap.protocol.terms import Decline


class Seen(Struct, frozen=True):
    """One copy of a job, without its checkpoints."""

    position: Position
    orders: Orders
    settings: Job

    @classmethod
    def of(cls, kept: KeptJob) -> "Seen":
        return cls(kept.commit.position, kept.commit.orders, kept.job)


class Ahead(Struct, frozen=True):
    """A server's report that it has seen more than the registry has."""

    position: Position
    newest: tuple[Kept, ...]  # its last checkpoint, if any
    job: JobId = FIRST_JOB
    is_earlier: bool = False  # the registry has moved on from that job
    is_stopped: bool = False
    jobs: dict[str, Seen] = {}  # all that it knows
    copies: frozenset[str] | None = None  # in its folder, since it may not listen yet
    declines: dict[str, Decline] = {}  # as this very process last read them

    @property
    def orders(self) -> Orders:
        return self.jobs[self.job].orders if self.job in self.jobs else Orders()


def report_of(
    seen: Commit, jobs: Sequence[KeptJob], copies: frozenset[str] | None, is_earlier: bool = False
) -> Ahead:
    """Builds the report of a server that has seen this commit, and keeps these jobs and copies."""
    known, newest = {each.commit.job: Seen.of(each) for each in jobs}, seen.checkpoints[-1:]
    return Ahead(seen.position, newest, seen.job, is_earlier, seen.is_stopped, known, copies)


def is_behind(commit: Commit, seen: Commit | Ahead) -> bool:
    """Tells whether the registry's record lacks work or an order that a server has seen."""
    lacks_order = commit.job == seen.job and commit.orders.lacks(seen.orders)
    return lacks_order or commit.position < seen.position


def lacking(commits: Iterable[Commit], seen: Iterable[KeptJob]) -> list[Commit]:
    """Finds the jobs in `seen` that the registry has too, but has less of."""
    stored = {each.job: each for each in commits}
    return [x.commit for x in seen if is_behind(stored.get(x.commit.job, x.commit), x.commit)]


def must_restart(began: Commit, commit: Commit, lost_settings: bool) -> bool:
    """Tells whether a server's process, which loads one job's layers once, is out of date.

    To move to another job and back counts too. After a step back, or if the registry has lost the
    derived settings, they may be derived anew.
    """
    then, now = ((each.job, each.turn, each.recovered_at) for each in (began, commit))
    return then != now or lost_settings


def have_changed(then: Sequence[KeptJob], now: Sequence[KeptJob]) -> bool:
    """Tells whether the earlier jobs differ by more than new orders, as after a recovery."""
    before, after = ([(x.commit.position, x.job) for x in jobs] for jobs in (then, now))
    return before != after or bool(lacking((each.commit for each in now), then))


def still_ahead(
    reports: Mapping[str, Ahead], commit: Commit, ended: Mapping[str, Commit]
) -> dict[str, Ahead]:
    """Keeps the reports that still hold. A lease outlives the recovery that it asked for."""
    stored = {**ended, commit.job: commit}
    return {
        name: ahead
        for name, ahead in reports.items()
        if is_behind(stored.get(ahead.job, commit) if ahead.is_earlier else commit, ahead)
    }
