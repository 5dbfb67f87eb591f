"""Whose text a model may hold, and so which models an office's removal withdraws.

A removal goes by the office's name, and lasts. That name is never invited again, so any model whose
lineage has it is withdrawn, whenever it was trained. Every way out of a cluster asks `teachers`,
and where nothing tells, anybody may have taught. See journal/removal.md.
"""

from collections.abc import Collection

from msgspec import UNSET

from splitlap.job import UNNAMED, Job
from splitlap.protocol.ledger import Record
from splitlap.protocol.lifecycle.state import Commit
from splitlap.protocol.status import Status

WITHDRAWN = "this model is withdrawn, since an office that taught it has had its text removed."


def teachers(job: Job, commit: Commit, witness: Record | Status | None = None) -> set[str]:
    """Names all who may have taught any model of the job, or an ancestor."""
    return inherited(job, commit) | own_teachers(commit, witness)


def known_teachers(job: Job, commit: Commit) -> set[str]:
    """For a notice, which lets nothing out, and so need not assume the worst of an old record."""
    return inherited(job, commit) | (own_teachers(commit) - {UNNAMED})


def inherited(job: Job, commit: Commit | None = None) -> set[str]:
    """Names the offices that taught the model which the job starts from, or its ancestors."""
    model = job.model
    names = {*(model.start_offices or ()), *(each.client for each in model.start_taught or ())}
    names.update(commit.orders.base_offices if commit else ())
    is_silent = model.start_is_export is True and model.start_taught is UNSET
    return names | {UNNAMED} if is_silent else names


def own_teachers(commit: Commit, witness: Record | Status | None = None) -> set[str]:
    """Names those of the job itself.

    A `witness` adds those whose work is unsaved, or whom a record from before 0.6.0 leaves out.
    """
    if (seen := _seen_by(witness)) is None:
        seen = _seen_by(commit.final)
    if commit.teachers is None and commit.checkpoints and seen is None:
        return {UNNAMED}
    return {*(commit.teachers or ()), *(seen or ())}


def _seen_by(witness: Record | Status | None) -> set[str] | None:
    if isinstance(witness, Record):
        return in_ledger(witness)
    if witness and witness.clients:
        return {each.name for each in witness.clients if each.micro_batches}
    return None


def in_ledger(record: Record) -> set[str]:
    """A step that is only half saved counts, so every office with text does."""
    return {x for x, account in record.accounts.items() if account.per_epoch or account.size(1)}


def among(removed: Collection[str], names: Collection[str]) -> list[str]:
    """Lists the removed offices that are, or may be, among those teachers."""
    return sorted(each for each in removed if each in names or UNNAMED in names)
