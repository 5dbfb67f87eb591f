"""The one loop by which a job's state changes: read it, apply a command, and swap it."""

from collections.abc import Callable

from splitlap.errors import UserError
from splitlap.job.selection import included
from splitlap.protocol.lifecycle.commands import (
    JOB_CHANGED,
    Command,
    Lead,
    MoveOn,
    State,
    apply,
    ended,
)
from splitlap.protocol.lifecycle.state import Commit
from splitlap.storage import commit as keys
from splitlap.storage.commit import read_commit, read_job, swap_commit
from splitlap.storage.jobs import JobRegistry, keep_ended
from splitlap.storage.registry import Registry
from splitlap.storage.roster import RosterView


def read_state(registry: JobRegistry, roster: Callable[[], RosterView]) -> tuple[State, int]:
    """Returns it with the commit's revision, which is read first and so guards all the rest."""
    commit, revision = read_commit(registry)
    job, view = read_job(registry), roster()
    return State(commit, job, view.servers, included(job, view.clients), registry.current), revision


def newest_serial(shared: Registry) -> int:
    """Finds the highest serial number of any job's orders, in the registry or a server's report."""
    orders = [each.orders for each in (read_commit(shared)[0], *keys.read_ended(shared).values())]
    orders += [
        x.orders for report in keys.read_reports(shared).values() for x in report.jobs.values()
    ]
    return max(each.serial for each in orders)


def change(
    registry: JobRegistry, roster: Callable[[], RosterView], command: Command
) -> tuple[Commit, int]:
    """Returns the commit afterwards, with its revision. Safe to repeat after a timeout."""
    while True:
        state, revision = read_state(registry, roster)
        if state.commit.job != registry.job and not isinstance(command, Lead):
            raise UserError(JOB_CHANGED)
        new = apply(state, command)
        if isinstance(command, MoveOn):
            keep_ended(registry.shared, ended(state))
        if new == state.commit:
            return new, revision
        if swapped := swap_commit(registry, revision, new):
            return new, swapped
