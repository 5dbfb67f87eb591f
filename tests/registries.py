"""Commands that tests give to a registry, with no cluster folder or model."""

import time

from splitlap.protocol.lifecycle.commands import MoveOn, Stop
from splitlap.storage.changes import change
from splitlap.storage.commit import Commit, read_commit
from splitlap.storage.jobs import JobRegistry, add_job
from splitlap.storage.roster import RosterView


def submit(shared, job, **fields):
    """Stops the current job if it runs, and returns the id of the next."""
    last = read_commit(shared)[0]
    to = Commit(job=add_job(shared, last, job).job, **fields)
    for command in [Stop()] * (last.final is None) + [MoveOn(to, time.time())]:
        change(JobRegistry(shared, last.job), lambda: RosterView({}), command)
    return to.job
