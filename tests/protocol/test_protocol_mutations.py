"""The checks can fail: each promise's enforcing function is broken in turn."""

from contextlib import suppress

import pytest

from simulator import generation, member, referee
from simulator.referee import Violation
from simulator.scenario import draw
from simulator.world import World
from splitlap.operator.audit import audit_events
from splitlap.protocol import ledger
from splitlap.protocol.leader import measures
from splitlap.protocol.ranges import Ranges
from splitlap.protocol.shard.admission import Budget
from splitlap.protocol.shard.session import Session
from splitlap.protocol.shard.trips import Trips

SEEDS = range(400)
LIKELY_SEED = {"fresh": 150}  # where the search begins, if few seeds break that promise


def nothing_is_a_duplicate(patch):
    patch.setattr(ledger, "is_new", lambda applied, offered: True)


def one_version_too_many_is_fresh(patch):
    patch.setattr(ledger, "is_fresh", lambda then, now, bound: now - then <= bound + 1)


def a_client_half_needs_no_server_half(patch):
    patch.setattr(ledger, "has_server_half", lambda server_set, offered: True)


def saved_is_announced_before_the_commit(patch):
    def announce_only(self, new):
        self._base = new
        self.leader.committed(self.clock.now)

    patch.setattr(generation.Generation, "_swap", announce_only)


def the_budget_never_refuses(patch):
    def reserve(self, size):
        self.held += size
        return True

    patch.setattr(Budget, "reserve", reserve)


def abandoned_work_is_not_reported(patch):
    log = Trips._log

    def quiet(self, event, trip, **fields):
        if fields.get("reason") != "abandoned":
            log(self, event, trip, **fields)

    patch.setattr(Trips, "_log", quiet)


def the_server_half_counts_as_saved(patch):
    def unsent(account, epochs):
        return Ranges.below(account.per_epoch * epochs) - account.server_set

    patch.setattr(ledger, "unsent", unsent)
    patch.setattr(measures, "count_unsent", lambda *given: len(unsent(*given)))


def an_activation_is_logged(patch):
    log = Trips._log

    def indiscreet(self, event, trip, **fields):
        log(self, event, trip, activation=trip.activation, **fields)

    patch.setattr(Trips, "_log", indiscreet)


def the_data_plan_holds_nobody_back(patch):
    patch.setattr(Session, "allowed_by_plan", lambda self, *_: self.window)


MUTATIONS = [
    ("once", nothing_is_a_duplicate),
    ("fresh", one_version_too_many_is_fresh),
    ("saved", a_client_half_needs_no_server_half),
    ("accepted", abandoned_work_is_not_reported),
    ("complete", the_server_half_counts_as_saved),
    ("private", an_activation_is_logged),
]
# These leave no trace in the simulated logs.
UNLOGGED = [
    ("saved", saved_is_announced_before_the_commit),
    ("accepted", the_budget_never_refuses),
    ("progress", the_data_plan_holds_nobody_back),
]


def first_to_break(promise):
    first = LIKELY_SEED.get(promise, 0)
    for seed in (*SEEDS[first:], *SEEDS[:first]):
        try:
            World(draw(seed)).run()
        except Violation as violation:
            if violation.promise == promise:
                yield seed


@pytest.mark.parametrize(("promise", "mutate"), MUTATIONS + UNLOGGED)
def test_the_simulator_notices(promise, mutate, monkeypatch):
    mutate(monkeypatch)
    assert next(first_to_break(promise), None) is not None


@pytest.mark.parametrize(("promise", "mutate"), MUTATIONS)
def test_the_audit_notices(promise, mutate, monkeypatch):
    mutate(monkeypatch)
    assert any(promise in audited(seed, monkeypatch) for seed in first_to_break(promise))


def audited(seed, monkeypatch):
    """Runs on past the violation, so that the logs show what came of it."""
    world = World(draw(seed))
    with monkeypatch.context() as patch, suppress(Violation):
        for module in (referee, member):
            patch.setattr(module, "require", lambda *_: None)
        while world.tier.final is None and world.clock.now < 300:
            world.clock.step()
    records = [checkpoint.record for checkpoint in world.referee.committed.values()]
    ending = world.tier.final and world.tier.final.ending
    job, roster = world.scenario.job, world.tier.roster
    return audit_events(world.referee.events, job, records, ending=ending, roster=roster).broken
