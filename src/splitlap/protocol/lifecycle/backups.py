"""Which checkpoints a backup holds and lists, and when it is refused."""

from collections.abc import Collection, Sequence

from msgspec.structs import replace

from splitlap.errors import UserError
from splitlap.job import job_number
from splitlap.protocol.lifecycle.retention import Holding
from splitlap.protocol.lifecycle.state import Commit, KeptJob, Reference
from splitlap.protocol.lifecycle.witness import is_behind, lacking


def needed(commit: Commit) -> list[Reference]:
    """Lists the checkpoints without which the job can neither go on nor be exported."""
    return [each for each in (commit.start, commit.preferred, commit.newest) if each]


def wanted(commit: Commit) -> list[Reference]:
    """Adds those that a verdict may hand over. In a job of release 0.1.0, the oldest may be one."""
    kept = [each.reference for each in commit.checkpoints]
    if commit.is_unjudged:
        return kept
    return [*kept[:1], *(each for each in kept if each.number in commit.spared), *needed(commit)]


def is_newer(backup: Sequence[KeptJob], commit: Commit, others: Sequence[KeptJob]) -> bool:
    """Tells whether writing the registry's jobs over this backup would lose work or an order."""
    stored = [*(each.commit for each in others), commit]
    return is_behind(commit, backup[-1].commit) or bool(lacking(stored, backup))


def require_start(
    commit: Commit, missing: Sequence[Reference], unreached: Sequence[Reference]
) -> None:
    """Refuses to write a backup that lacks the newest checkpoint, or a needed one that exists."""
    if commit.newest in missing or unreached:
        raise UserError(
            f"no good copy of checkpoint {missing[-1].number} can be reached. Start the "
            "servers that hold it, and run this again."
        )


def require_whole(jobs: Sequence[tuple[Commit, Sequence[Reference]]], out: str) -> None:
    """Fails a backup that is written, if any job has wanted checkpoints that were out of reach."""
    for commit in (each for each, unreached in reversed(jobs) if {*needed(each)} & {*unreached}):
        raise UserError(
            f"no good copy of job {job_number(commit.job)}'s model can be reached. {out} has "
            "all else, and what it had of that job. Start the servers, and run this again."
        )
    for commit, unreached in (each for each in jobs if each[1]):
        raise UserError(
            f"no good copy of checkpoint {unreached[0].number} of job {job_number(commit.job)} "
            f"can be reached. {out} has the job's model, and the older checkpoints that it "
            "had. Start the servers, and run this again."
        )


def holding(commit: Commit, strays: Collection[Reference]) -> Holding:
    """Returns what a backup prunes by.

    It prunes even after an ending, and keeps every copy that is newer than it lists.
    """
    return Holding(replace(commit, generation=0, restores=()), strays, needs_room=True)


def listing(commit: Commit, fetched: Collection[Reference], earlier: Sequence[KeptJob]) -> Commit:
    """Returns the commit as a backup lists it.

    The needed ones stay listed even if they could not be had. If any wanted one could not, so does
    all that the `earlier` backup listed.
    """
    own = [each for each in commit.checkpoints if each.reference in needed(commit)]
    kept = [each for each in commit.checkpoints if each.reference in fetched]
    if own and len(kept) < len({*wanted(commit)}):
        kept += [
            each
            for old in (x.commit for x in earlier if x.commit.job == commit.job)
            for each in old.checkpoints
            if each.number < own[-1].number and commit.descends_from(old, each.reference)
        ]
    by_number = {each.number: each for each in (*kept, *own)}
    return replace(commit, checkpoints=tuple(by_number[number] for number in sorted(by_number)))
