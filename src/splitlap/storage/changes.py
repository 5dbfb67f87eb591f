"""The one loop by which a job's state changes: read it, apply a command, and swap it."""

from collections.abc import Callable

import msgspec

from splitlap.errors import UserError
from splitlap.protocol.lifecycle.commands import (
    JOB_CHANGED,
    Command,
    Lead,
    MoveOn,
    State,
    apply,
    ended,
)
from splitlap.protocol.lifecycle.state import Commit, Reference
from splitlap.storage import commit as keys
from splitlap.storage.commit import read_commit, read_job, swap_commit
from splitlap.storage.jobs import JobRegistry, keep_ended
from splitlap.storage.roster import RosterView


def read_state(registry: JobRegistry, roster: Callable[[], RosterView]) -> tuple[State, int]:
    """Returns it with the commit's revision, which is read first and so guards all the rest."""
    commit, revision = read_commit(registry)
    job, view, approved = read_job(registry), roster(), registry.get(keys.APPROVED_KEY)
    return State(
        commit,
        job,
        view.servers,
        view.clients,
        registry.current,
        keys.read_dismissed(registry),
        keys.stop_asked_at(registry) if registry.get(keys.STOP_KEY) else None,
        msgspec.json.decode(approved.value, type=Reference) if approved else None,
    ), revision


def change(
    registry: JobRegistry, roster: Callable[[], RosterView], command: Command
) -> tuple[Commit, int]:
    """Returns the commit afterwards, with its revision. Safe to repeat after a timeout."""
    while True:
        state, revision = read_state(registry, roster)
        if state.commit.job != registry.job and not isinstance(command, Lead):
            raise UserError(JOB_CHANGED)
        new = apply(state, command)
        if new.stop_asked_at is None and state.stop_asked_at is not None:
            registry.delete(keys.STOP_KEY)
        elif new.stop_asked_at and new.stop_asked_at != state.stop_asked_at:
            keys.ask_to_stop(registry, new.stop_asked_at)
        if state.dismissed - new.dismissed:
            keys.clear_dismissed(registry, but=new.dismissed)
        keys.add_dismissed(registry, new.dismissed - state.dismissed)
        if new.approved != state.approved:
            registry.put(keys.APPROVED_KEY, msgspec.json.encode(new.approved))
        if isinstance(command, MoveOn):
            keep_ended(registry.shared, ended(state))
        if new.commit == state.commit:
            return new.commit, revision
        if swapped := swap_commit(registry, revision, new.commit):
            return new.commit, swapped
