"""When a job ends for want of its checkpoint, and what a leader commits once it has finished."""

from collections.abc import Mapping, Sequence

from msgspec.structs import replace

from splitlap.job import Job
from splitlap.protocol.evaluation import History
from splitlap.protocol.ledger import Record
from splitlap.protocol.lifecycle.commands import Close, End
from splitlap.protocol.lifecycle.state import AWAITS_SCORERS, BEING_SCORED, Commit, Reference
from splitlap.protocol.status import Ending, Status

MOST_DEFECTS = 3
TOO_FEW = "All work is saved. The model is not handed over, since too few offices have scored it."


def without_start(
    commit: Commit, silent: Sequence[str], is_lost: bool, is_stopping: bool
) -> tuple[Ending | None, str]:
    """Ends or keeps waiting a job whose starting checkpoint no server has sent, with a notice.

    It never starts from an older one, which would lose saved steps. So it waits while the operator
    or any server may have a copy. `is_lost` says that every server is sure that it has none.
    """
    assert commit.start is not None
    name = f"checkpoint {commit.start.number}"
    lack = f"No server that is up has a good copy of {name}."
    if commit.start in commit.awaited:
        return ("stopped", "") if is_stopping else (None, f"Waiting for {name}.")
    if silent:
        return None, f"{lack} Waiting for {', '.join(silent)}."
    if is_lost or is_stopping:
        return "failed", f"{lack} Restore a server's folder and resume, or export an older one."
    return None, f"{lack} Waiting for a server that cannot read its copy."


def after_defect(commit: Commit, defect: str) -> str:
    """Returns the notice with which the job fails, if one more generation would be in vain."""
    if not defect or commit.defects + 1 < MOST_DEFECTS:
        return ""
    return (
        f"A bug of splitlap has ended {MOST_DEFECTS} generations in a row ({defect}). All saved "
        "work is kept, and that server's log has the details. Please report it. `splitlap resume` "
        "tries again, and other settings or revoking an office may get around it."
    )


def after_losing(
    commit: Commit, lost: Sequence[Reference], history: History, last: Record
) -> Close:
    """Ends only the generation. The next judges what is left, and ends the job if that is due."""
    left = (each.number for each in commit.without(lost).checkpoints)
    return replace(_regrouping(history.among(left, last.candidate), last), lost=tuple(lost))


def after_finding(found: Mapping[Reference, Record], history: History, last: Record) -> Close:
    """Ends only the generation. The next has the offices score what has turned up."""
    for reference, record in found.items():
        history = history.with_found(replace(record.candidate, number=reference.number))
    return replace(_regrouping(history, last), found=tuple(found))


def _regrouping(history: History, last: Record) -> Close:
    model = last.handover(history)
    close = Close(history, last.number, model.number)
    return replace(close, is_doubted=model.is_doubted, is_unscored=model.is_unscored)


def halting(history: History, last: Record, final: Status, job: Job) -> Close:
    """Stops a job whose scores are yet to come."""
    notice = BEING_SCORED if final.scoring == "under way" else f"{TOO_FEW} {AWAITS_SCORERS}"
    final = replace(final, is_doubted=True, notice=notice)
    close = replace(_regrouping(history, last), is_doubted=True, is_unscored=True)
    return replace(close, end=End(final, job))


def final_status(figures: Status, ending: Ending, tokens: int) -> Status:
    """Turns the last figures of a job that has saved so many tokens into its ending."""
    return replace(
        figures,
        ending=ending,
        seconds_left=None,
        bottleneck=None,
        tokens_per_second=tokens / (figures.seconds or 1),
        progress=1 if ending in ("complete", "limit") else figures.progress,
    )
