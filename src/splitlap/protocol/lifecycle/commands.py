"""Every change to a job's state but a recovery: the operator's commands and the leader's steps.

1. A leader's step counts only if nobody but the operator has changed the record since its last.
2. An ending counts only if no command has overruled it. `resume` stores its settings and then
   rewrites the record, so either it finds the ending and clears it, or the ending sees them.
3. A checkpoint counts only if all its holders are still in the roster.
4. The cluster moves on only from a job that has ended, or was asked to stop and has no leader.
"""

from collections.abc import Collection

from msgspec import Struct
from msgspec.structs import replace

from splitlap.errors import UserError
from splitlap.job import Job, job_number
from splitlap.protocol.evaluation import History
from splitlap.protocol.lifecycle.state import Commit, Kept, Reference, Verdict
from splitlap.protocol.status import Status

MARKS_KEPT = 16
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
    dismissed: frozenset[str] = frozenset()
    stop_asked_at: float | None = None
    approved: Reference | None = None


# The operator's commands.


class Stop(Struct, frozen=True):
    at: float


class Resume(Struct, frozen=True):
    """Follows the storing of the new settings. A stop that came after `asked_at` stands."""

    before: Job
    at: float
    asked_at: float


class Dismiss(Struct, frozen=True):
    offices: tuple[str, ...]


class Approve(Struct, frozen=True):
    model: Reference


class MoveOn(Struct, frozen=True):
    """Makes a new or an earlier job the current one."""

    to: Commit
    at: float


# The leader's steps.


class Open(Struct, frozen=True):
    """Begins a generation, after which no earlier leader can commit."""

    members: tuple[str, ...]  # the leader first
    model: str
    shape: tuple[int, int]
    has_same_settings: bool  # as the checkpoint that it starts from
    mark: int  # random
    at: float


class Save(Struct, frozen=True):
    """Commits a checkpoint, and lets go of the old ones that are not pinned."""

    kept: Kept
    keep: int  # how many of the newest stay
    pinned: frozenset[int]  # older ones that stay
    best: int
    spared: frozenset[int]  # those that a later verdict may hand over
    has_work: bool


class Score(Struct, frozen=True):
    """Stores scores that no checkpoint is coming to hold."""

    history: History
    checkpoint: int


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
    score_in_seconds: float = 0
    lost: tuple[Reference, ...] = ()
    end: End | None = None


Step = Open | Save | Score | Arrive | End | Close


class Lead(Struct, frozen=True):
    base: Commit  # as this leader last read or wrote it
    step: Step


Command = Stop | Resume | Dismiss | Approve | MoveOn | Lead


def apply(state: State, command: Command) -> State:
    """Returns the state after the command. Raises `UserError`, or for a leader `Superseded`."""
    commit = state.commit
    match command:
        case Stop(at):
            return replace(state, stop_asked_at=at)
        case Resume(before, at, asked_at):
            if (state.stop_asked_at or 0) < asked_at:
                state = replace(state, stop_asked_at=None)
            if commit.is_incomplete and state.job.train.epochs <= before.train.epochs:
                state = replace(state, dismissed=frozenset())  # only they have anything left to do
            commit = commit.resumed(at) if state.is_current else commit
            return replace(state, commit=commit.asked_to_resume(min(at, asked_at)))
        case Dismiss(offices):
            for name in (name for name in offices if name not in state.offices):
                raise UserError(
                    f"this job has no office named {name!r}. `splitlap status --all` lists them."
                )
            return replace(state, dismissed=state.dismissed.union(offices))
        case Approve(model):
            return replace(state, approved=model)
        case MoveOn(to, at):
            turn, recovered_at = ended(state).turn + 1, commit.recovered_at
            to = replace(to.resumed(at), turn=turn, recovered_at=recovered_at, resumed_at=at)
            return replace(state, commit=to)
        case Lead(base, step):
            base = replace(base, resume_asked_at=commit.resume_asked_at)
            stepped = _step(replace(state, commit=base), step).after(base)
            if commit not in (base, stepped):  # the answer to its own write may have been lost
                raise Superseded("another server has become the leader")
            return replace(state, commit=stepped)


def ended(state: State) -> Commit:
    """Returns the last commit of a job that the cluster is to move on from."""
    if state.commit.final is not None:
        return state.commit
    if state.stop_asked_at is not None:  # as when no server could load its model
        return state.commit.stopped(state.job)
    number = job_number(state.commit.job)
    raise UserError(f"job {number} has not ended. Wait for it, or use `splitlap stop`.")


def _step(state: State, step: Step) -> Commit:
    commit = state.commit
    match step:
        case Open():
            _require_in_roster(state, step.members)
            is_unbroken = step.has_same_settings and not commit.running
            return replace(
                commit,
                generation=commit.generation + 1,
                marks=(*commit.marks, step.mark)[-MARKS_KEPT:],
                leader=step.members[0],
                model=step.model,
                shape=step.shape,
                rollbacks=commit.rollbacks + commit.running,
                running=True,
                began_at=commit.began_at if commit.has_begun else step.at,
                score_in_seconds=commit.score_in_seconds if is_unbroken else 0,
            )
        case Save():
            # `revoke` moves only what was committed before it.
            _require_in_roster(state, step.kept.holders)
            return _saved(commit, step)
        case Score(history, number):
            verdict = Verdict(commit.newest, history.best_checkpoint, number, number, history)
            return replace(commit, verdict=verdict)
        case Arrive(reference):
            return commit.awaiting({*commit.awaited} - {reference})
        case Close(history, start, preferred, score_in_seconds, lost, end):
            commit = commit.without(lost)
            verdict = Verdict(commit.newest, history.best_checkpoint, start, preferred, history)
            commit = replace(
                commit, verdict=verdict, running=False, score_in_seconds=score_in_seconds
            )
            return _step(replace(state, commit=commit), end) if end else commit
        case End(final):
            if _is_overruled(state, step):
                return commit
            counts = final.ending != "failed"  # which a recovery clears anyway
            return replace(commit, final=final, endings=commit.endings + counts)


def _saved(commit: Commit, save: Save) -> Commit:
    kept, reference = (*commit.checkpoints, save.kept), save.kept.reference
    older, newer, number = kept[: -save.keep], kept[-save.keep :], reference.number
    return replace(
        commit,
        checkpoints=(*(each for each in older if each.number in save.pinned), *newer),
        verdict=Verdict(reference, save.best, number, number, spared=tuple(sorted(save.spared))),
        next_checkpoint=number + 1,
        gathers=commit.gathers and not save.has_work,
        renews_grace=False,
    ).awaiting(commit.awaited)


def _is_overruled(state: State, end: End) -> bool:
    ending = end.final.ending
    has_newcomers = ending in ("complete", "incomplete") and bool(state.offices - end.offices)
    is_withdrawn = ending == "stopped" and state.stop_asked_at is None
    return state.job != end.job or has_newcomers or is_withdrawn


def _require_in_roster(state: State, servers: Collection[str]) -> None:
    if not all(name in state.servers for name in servers):
        raise Superseded("a server has been revoked")
