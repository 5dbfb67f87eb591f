"""Who may fetch a job's model."""

from splitlap.job import Job
from splitlap.job.selection import NOT_INCLUDED, includes
from splitlap.protocol.lifecycle.state import Commit

UNFINISHED = "the job has no finished model yet. Try again when it has ended."
BEING_SCORED = "the job has stopped, and the offices have yet to score its model. Try again later."
DIVERGED = "the job diverged, and no checkpoint beat the base model."
UNAPPROVED = "the operator has yet to approve this model. Try again later."


def refusal(job: Job, commit: Commit, office: str) -> str:
    """Says why the office may not have `commit.preferred`, or nothing if it may."""
    if not includes(job, office):
        return NOT_INCLUDED
    if commit.final is None or not commit.checkpoints:
        return UNFINISHED
    if commit.late_scoring and not commit.is_approved:
        return BEING_SCORED
    if commit.preferred is None:
        return DIVERGED
    return UNAPPROVED if commit.awaits_approval(job) else ""
