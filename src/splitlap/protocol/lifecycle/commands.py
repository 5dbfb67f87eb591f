"""Every change to a job's state but a recovery: the operator's commands and the leader's steps.

1. A leader's step counts only if nobody but the operator has changed the record since its last.
2. An ending counts only if no command has overruled it. `resume` stores its settings and then
   rewrites the record, so either it finds the ending and clears it, or the ending sees them.
3. A checkpoint counts only if all its holders are still in the roster.
4. A job that has stopped may have generations in which offices score it, and nobody trains.
5. The cluster moves on only from a job that has ended, or was asked to stop and has no leader.
"""

from collections.abc import Collection

from msgspec import Struct
from msgspec.structs import replace

from splitlap.errors import UserError
from splitlap.job import Job, job_number
from splitlap.protocol.evaluation import History
from splitlap.protocol.failover_messages import Offer
from splitlap.protocol.handover import Handover
from splitlap.protocol.lifecycle.orders import Orders, merged
from splitlap.protocol.lifecycle.state import (
    AWAITS_SCORERS,
    Commit,
    Kept,
    Reference,
    Verdict,
    copy_name,
    is_held,
)
from splitlap.protocol.recital import Findings
from splitlap.protocol.status import Status

MARKS_KEPT = SUPERSEDED_KEPT = 16
JOB_CHANGED = "another command has just changed the job. See `splitlap status`."


class Superseded(Exception):
    """This leader may commit nothing more."""


class State(Struct, frozen=True):
    """What the registry holds of one job, and who is in the roster."""

    commit: Commit
    job: Job
    servers: Collection[str] = ()
    offices: frozenset[str] = frozenset()
    is_current: bool = True  # an earlier job stays ended until `MoveOn`


# The operator's commands.


class Order(Struct, frozen=True, kw_only=True):
    serial: int = 0  # at least, since the operator may know of later orders than the registry


class Stop(Order, frozen=True):
    pass


class Resume(Order, frozen=True):
    """Follows the storing of the new settings."""

    before: Job
    at: float
    keeps_stop: bool = False  # one came while this command was under way


class Dismiss(Order, frozen=True):
    offices: tuple[str, ...]


class Approve(Order, frozen=True):
    """Releases the model that the job has ended with, and no later one."""


class Trace(Order, frozen=True):
    """Notes what an earlier release did not: who taught its base, and an ancestor's recital."""

    offices: tuple[str, ...]
    recited: int


class MoveOn(Order, frozen=True):
    """Makes a new or an earlier job the current one."""

    to: Commit
    at: float


# The leader's steps.


class Open(Struct, frozen=True):
    """Begins a generation, after which no earlier leader can commit."""

    members: tuple[str, ...]  # the leader first
    model: str
    shape: tuple[int, int]
    mark: int  # random
    at: float
    salvage: Offer | None = None  # the last generation's unsaved work, from which this one goes on
    follows_defect: bool = False


class Save(Struct, frozen=True):
    """Commits a checkpoint, and lets go of the old ones that are not pinned."""

    kept: Kept
    keep: int  # how many of the newest stay
    pinned: frozenset[int]  # older ones that stay
    best: int
    spared: frozenset[int]  # those that a later verdict may hand over
    has_work: bool
    model: Handover | None = None  # by default this one
    is_salvage: bool = False
    teachers: frozenset[str] = frozenset()  # by its ledger
    recitals: Findings = {}
    size: tuple[int, int] = (0, 0)  # its saved steps and tokens
    supersedes: tuple[Reference, ...] = ()  # an open checkpoint, whose work this salvage has


class Score(Struct, frozen=True):
    """Stores scores, and the time waited for offices, that no checkpoint is coming to hold."""

    history: History
    checkpoint: int
    absent_seconds: dict[str, float] | None = None
    gathered_seconds: float = 0
    model: Handover | None = None  # by default that checkpoint


class Arrive(Struct, frozen=True):
    """A server has a good copy of a checkpoint that was awaited."""

    reference: Reference


class End(Struct, frozen=True):
    """Ends the job, unless it has other settings or more offices than the leader went by."""

    final: Status
    job: Job
    offices: frozenset[str] = frozenset()


class Close(Struct, frozen=True):
    """Ends a generation that has saved all its work, and with `end` the job."""

    history: History
    start: int
    preferred: int
    lost: tuple[Reference, ...] = ()
    end: End | None = None
    absent_seconds: dict[str, float] | None = None
    is_doubted: bool = False
    is_unscored: bool = False
    found: tuple[Reference, ...] = ()  # lost ones, of which a good copy has turned up


Step = Open | Save | Score | Arrive | End | Close


class Lead(Struct, frozen=True):
    base: Commit  # as this leader last read or wrote it
    step: Step


class CallForScores(Struct, frozen=True):
    """An office has come to a job that stopped with none to score it. Any server may say so."""


Command = Order | Lead | CallForScores


def apply(state: State, command: Command) -> Commit:
    """Returns the commit after the command. Raises `UserError`, or for a leader `Superseded`."""
    if isinstance(command, CallForScores):
        return _awaiting_scorers(state.commit)
    return _led(state, command) if isinstance(command, Lead) else _ordered(state, command)


def _awaiting_scorers(commit: Commit) -> Commit:
    if not (commit.final and commit.lacks_scores):
        return commit
    notice = f"{commit.final.notice} {AWAITS_SCORERS}"
    return replace(commit, final=replace(commit.final, scoring="awaits offices", notice=notice))


def ended(state: State) -> Commit:
    """Returns the last commit of a job that the cluster is to move on from."""
    if state.commit.final is not None:
        return state.commit.without_late_scoring()
    if state.commit.orders.is_stopping:  # as when no server could load its model
        return state.commit.stopped(state.job)
    number = job_number(state.commit.job)
    raise UserError(f"job {number} has not ended. Wait for it, or use `splitlap stop`.")


def _ordered(state: State, order: Order) -> Commit:
    commit, orders = state.commit, state.commit.orders
    serial = max(order.serial, orders.serial + 1)
    match order:
        case Stop():
            orders = replace(orders, stop=serial)
        case Resume(at=at):
            orders = _resumed(state, order, serial)
            commit = commit.resumed(at) if state.is_current else commit
        case Dismiss(offices):
            for name in (name for name in offices if name not in state.offices):
                raise UserError(
                    f"this job has no office named {name!r}. `splitlap status --all` lists them."
                )
            orders = replace(orders, dismissals=orders.dismissals | dict.fromkeys(offices, serial))
        case Approve():
            if commit.final is None or not commit.checkpoints:
                raise UserError("the job has no finished model yet. Approve it when it has ended.")
            if commit.late_scoring == "under way":
                raise UserError("the offices have yet to score the model. Approve it after that.")
            if (model := commit.preferred) is None:
                raise UserError("no checkpoint beat the base model. See `splitlap status`.")
            orders = replace(orders, approval=(serial, model.digest))
        case Trace(offices, recited):
            orders = merged([orders, Orders(base_offices=offices, base_recited=recited)])
        case MoveOn(to, at):
            turn, recovered_at = ended(state).turn + 1, commit.recovered_at
            commit = replace(to.resumed(at), turn=turn, recovered_at=recovered_at, resumed_at=at)
            orders = replace(to.orders, resume=max(serial, to.orders.serial + 1))
    return replace(commit, orders=orders)


def _resumed(state: State, resume: Resume, serial: int) -> Orders:
    old, job, before = state.commit.orders, state.job, resume.before
    # The orders count too, since a `resume` that was cut short has stored its settings already.
    is_turned = is_held(job) != is_held(before) or is_held(job) != old.is_holding
    # Without more epochs, only the dismissed offices have anything left to do.
    recalls = state.commit.is_incomplete and job.train.epochs <= before.train.epochs
    new = Orders(
        stop=serial if resume.keeps_stop and old.is_stopping else 0,
        resume=serial,
        settings=serial if job != before else 0,
        hold=serial if is_turned and is_held(job) else 0,
        lift=serial if is_turned and not is_held(job) else 0,
        recall=serial if recalls else 0,
    )
    return merged([old, new])


def _led(state: State, lead: Lead) -> Commit:
    commit = state.commit
    if commit.job == lead.base.job and commit.orders.lacks(lead.base.orders):
        raise Superseded("the registry has lost a command")
    base = replace(lead.base, orders=commit.orders)
    if base.late_scoring and commit.resumed_at != base.resumed_at:
        base = base.resumed(commit.resumed_at)
    stepped = _step(replace(state, commit=base), lead.step).after(base)
    if commit not in (base, stepped):  # the answer to its own write may have been lost
        raise Superseded("another server has become the leader")
    return stepped


def _step(state: State, step: Step) -> Commit:
    commit = state.commit
    match step:
        case Open():
            _require_in_roster(state, step.members)
            salvage, has_failed = step.salvage, commit.running
            return replace(
                commit,
                generation=commit.generation + 1,
                marks=(*commit.marks, step.mark)[-MARKS_KEPT:],
                leader=step.members[0],
                model=step.model,
                shape=step.shape,
                rollbacks=commit.rollbacks + (has_failed and not salvage),
                defects=commit.defects + step.follows_defect,
                running=commit.final is None,
                began_at=commit.began_at if commit.has_begun else step.at,
            )
        case Save():
            # `revoke` moves only what was committed before it.
            _require_in_roster(state, step.kept.holders)
            return _saved(commit, step)
        case Score(history, number):
            verdict = _verdict(commit, history, number, step.model or Handover(number))
            verdict = replace(verdict, absent_seconds=step.absent_seconds)
            commit = commit.finding(history.recital_counts)
            return replace(commit, verdict=verdict, gathered_seconds=step.gathered_seconds)
        case Arrive(reference):
            return commit.awaiting({*commit.awaited} - {reference})
        case Close(history, start, preferred, lost, end):
            commit = commit.without(lost).with_found(step.found).finding(history.recital_counts)
            model = Handover(preferred, step.is_doubted, is_unscored=step.is_unscored)
            model = model._replace(is_unlearnt=bool(history.mendable(preferred)))
            verdict = _verdict(commit, history, start, model)
            if not end:  # a job that is resumed goes by its checkpoint's
                verdict = replace(verdict, absent_seconds=step.absent_seconds)
            commit = replace(commit, verdict=verdict, running=False)
            return _step(replace(state, commit=commit), end) if end else commit
        case End(final):
            if _is_overruled(state, step):
                return commit
            counts = final.ending != "failed"  # which a recovery clears anyway
            return replace(commit, final=final, endings=commit.endings + counts)


def _verdict(commit: Commit, history: History, start: int, model: Handover) -> Verdict:
    verdict = Verdict(commit.newest, history.best_checkpoint, start, model.number, history)
    return _with_doubt(verdict, model, commit.verdict)


def _with_doubt(verdict: Verdict, model: Handover, before: Verdict | None) -> Verdict:
    """Keeps an ending's doubt of an unscored model through a resume, until one is scored."""
    if before and before.is_doubted and before.is_unscored:
        model = model.at_ending()
    verdict = replace(verdict, is_doubted=model.is_doubted, is_unscored=model.is_unscored)
    return replace(verdict, is_unlearnt=model.is_unlearnt)


def _saved(commit: Commit, save: Save) -> Commit:
    kept, reference = (*commit.checkpoints, save.kept), save.kept.reference
    older, newer, number = kept[: -save.keep], kept[-save.keep :], reference.number
    model, spared = save.model or Handover(number), tuple(sorted(save.spared))
    verdict = Verdict(reference, save.best, number, model.number, spared=spared)
    pinned = {*save.pinned, model.number}
    kept = (*(each for each in older if each.number in pinned), *newer)
    sizes = commit.sizes | {copy_name(reference): save.size}
    names = {copy_name(each.reference) for each in kept}
    return replace(
        commit.finding(save.recitals),
        teachers=tuple(sorted(save.teachers.union(commit.teachers or ()))),
        checkpoints=kept,
        sizes={name: size for name, size in sizes.items() if name in names},
        verdict=_with_doubt(verdict, model, commit.verdict),
        next_checkpoint=number + 1,
        salvages=commit.salvages + save.is_salvage,
        superseded=(*commit.superseded, *save.supersedes)[-SUPERSEDED_KEPT:],
        defects=0 if save.has_work else commit.defects,
        gathers=commit.gathers and not save.has_work,
        renews_grace=False,
    ).awaiting(commit.awaited)


def _is_overruled(state: State, end: End) -> bool:
    ending = end.final.ending
    has_newcomers = ending in ("complete", "incomplete") and bool(state.offices - end.offices)
    is_stopping = state.commit.orders.is_stopping or state.commit.late_scoring
    is_withdrawn = ending == "stopped" and not is_stopping
    return state.job != end.job or has_newcomers or is_withdrawn


def _require_in_roster(state: State, servers: Collection[str]) -> None:
    if not all(name in state.servers for name in servers):
        raise Superseded("a server has been revoked")
