"""Whose text a model may hold, and so which models an office's removal withdraws.

A removal goes by the office's name, and lasts. That name is never invited again, so any model whose
lineage has it is withdrawn, whenever it was trained. See journal/removal.md.
"""

from collections.abc import Collection

from msgspec import UNSET

from splitlap.job import UNNAMED, Job
from splitlap.protocol.ledger import Record
from splitlap.protocol.status import Status

WITHDRAWN = "this model is withdrawn, since an office that taught it has had its text removed."


def inherited(job: Job) -> set[str]:
    """Names the offices that taught the model which the job starts from, or its ancestors."""
    model = job.model
    names = {*(model.start_offices or ()), *(each.client for each in model.start_taught or ())}
    is_silent = model.start_is_export is True and model.start_taught is UNSET
    return names | {UNNAMED} if is_silent else names


def teachers(job: Job, record: Record) -> set[str]:
    """Names all who may have taught that checkpoint. A step that is only half saved counts."""
    own = (x for x, account in record.accounts.items() if account.per_epoch or account.size(1))
    return inherited(job).union(own)


def teachers_by_status(job: Job, status: Status | None) -> set[str]:
    """The same for all of a job's checkpoints, as far as its figures tell."""
    offices = status.clients if status else ()
    return inherited(job).union(each.name for each in offices if each.micro_batches)


def among(removed: Collection[str], names: Collection[str]) -> list[str]:
    """Lists the removed offices that are, or may be, among those teachers."""
    return sorted(each for each in removed if each in names or UNNAMED in names)
