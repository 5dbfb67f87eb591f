"""Passes that run on other servers' lanes, on a virtual clock."""

from collections import Counter
from dataclasses import replace
from itertools import cycle
from statistics import fmean

import pytest
from msgspec import structs
from test_protocol_graphs import COSTS

from simulator.referee import Violation
from simulator.scenario import TOKENS, OfficeSpec, Scenario, draw_with_loans, make_job
from simulator.world import World, simulate
from splitlap.job import Train
from splitlap.protocol.leader.broker import Broker
from splitlap.protocol.shard.borrowing import Borrowing
from splitlap.protocol.shard.effects import Accumulate
from splitlap.protocol.shard.lending import Lending
from splitlap.protocol.shard.trips import Trips

SERVERS, TRIP_SECONDS = 4, 1
FOUR_LANES = replace(COSTS, lanes=4)


def scenario(*sizes, budget_trips=2**14, **keys):
    job = make_job(Train(sequence_length=TOKENS, window=12, **keys), budget_trips)
    offices = tuple(OfficeSpec(f"client-{n}", size, 0) for n, size in enumerate(sizes))
    return Scenario(
        job,
        offices,
        SERVERS,
        (),
        replace(COSTS, lanes=1),
        drafts=True,
        server_compute=TRIP_SECONDS / 2,
    )


@pytest.mark.parametrize(
    ("keys", "gain"), [({"max_lag": 3}, 2.5), ({"max_lag": 0}, 1.8), ({"mode": "sync"}, 1.8)]
)
def test_a_large_office_outruns_one_server(keys, gain):
    result = simulate(scenario(600, 40, 40, 40, batch=12, **keys))
    assert result.status.seconds < 600 * TRIP_SECONDS / gain


def test_a_borrower_leaves_the_lenders_own_offices_their_share(monkeypatch):
    accepted, accept = Counter(), Trips.accept

    def counting(trips, session, *trip):
        accepted[session.client] += 1
        accept(trips, session, *trip)

    monkeypatch.setattr(Trips, "accept", counting)
    sizes = 40_000, 20_000, 20_000, 20_000
    job = scenario(*sizes, batch=48, max_lag=3, max_staleness=32)
    train = structs.replace(job.job.train, window=23)
    world = World(replace(job, job=structs.replace(job.job, train=train), costs=FOUR_LANES))
    while world.referee.counts["accept"] < 2000:
        world.clock.step()
    sent = [accepted[office.name] / size for office, size in zip(job.offices, sizes, strict=True)]
    assert world.referee.counts["loan"] and sent[0] == pytest.approx(fmean(sent[1:]), rel=0.1)


def test_nothing_is_lent_or_settled_where_moves_can_even_the_load(monkeypatch):
    monkeypatch.setattr(Borrowing, "settle", None)
    world = World(scenario(*[9999] * 24, batch=12, max_lag=3))
    while world.referee.counts["accept"] < 200:
        world.clock.step()
    assert not world.referee.counts["loan"]


@pytest.mark.parametrize("mode", ["async", "sync"])
@pytest.mark.parametrize("astray", [0.2, 1])
def test_late_and_lost_answers_cost_no_trip_and_no_generation(mode, astray):
    result = simulate(replace(scenario(200, 20, batch=8, mode=mode), loans_astray=astray))
    assert result.referee.counts["loan"] and not result.referee.counts["drop"]
    assert (result.status.ending, result.status.generation) == ("complete", 1)


def test_a_lender_with_no_room_refuses_and_the_pass_runs_at_home():
    result = simulate(scenario(100, batch=4, budget_trips=3))
    assert result.referee.counts["loan"] and not result.referee.counts["drop"]
    assert not any("lender" in line for each in result.events.values() for line in each)


def test_lenders_hold_nothing_for_loans_that_have_ended():
    world = World(replace(scenario(9999, batch=4, max_lag=2), loans_astray=0.1))
    while world.referee.counts["loan"] < 500:
        world.clock.step()
    members = world.tier.generation.members.values()
    a_trip = 4 * COSTS.trip_bytes + world.scenario.block_bytes  # with its graph and its gradient
    assert sum(each.shard.lending.held_bytes for each in members) <= 12 * a_trip


@pytest.mark.parametrize("seeds", [range(12), range(12, 24), range(24, 36)])
def test_every_promise_holds_under_random_faults(seeds):
    counts = sum((simulate(draw_with_loans(seed)).referee.counts for seed in seeds), Counter())
    assert counts["loan"] > 200


@pytest.mark.parametrize("seed", range(8))
def test_every_promise_holds_where_borrowers_also_lend(seed, monkeypatch):
    monkeypatch.setattr(Broker, "_evens_out", property(lambda _: True, lambda *_: None), False)
    simulate(draw_with_loans(seed))


def a_taken_gradient_is_never_named(patch):
    patch.setattr(Borrowing, "note_joined", lambda *_: None)


def a_lender_adds_what_nobody_took(patch):
    gradients = Lending.gradients

    def with_the_ended(self, settlements):
        yield from gradients(self, settlements)
        for (home, number), guest in self._finished.items():
            theirs = settlements[home]
            if guest.gradient and theirs.ends(number) and number not in theirs.taken:
                yield guest.gradient, Accumulate(0, len(guest.gradient), [], 0)

    patch.setattr(Lending, "gradients", with_the_ended)


def only_some_steps_settle(patch):
    close, turns = Broker.close_version, cycle([False, False, True])
    patch.setattr(Broker, "close_version", lambda self: close(self) and next(turns))


def a_lender_forgets_the_weights_of_a_waiting_loan(patch):
    patch.setattr(Lending, "versions", set())


def a_backward_pass_takes_any_graph(patch):
    take = Lending.take

    def with_the_first(self, home, loan):
        graphs = [n for (of, n), each in self._finished.items() if of == home and each.graph]
        take(self, home, structs.replace(loan, graph=graphs[0]) if loan.graph and graphs else loan)

    patch.setattr(Lending, "take", with_the_first)


def a_lender_never_frees_its_budget(patch):
    patch.setattr(Lending, "settled", lambda *_: None)


@pytest.mark.parametrize(
    ("mutate", "promises"),
    [
        (a_taken_gradient_is_never_named, {"saved"}),
        (a_lender_adds_what_nobody_took, {"once", "fresh", "saved"}),
        (only_some_steps_settle, {"fresh", "saved"}),
        (a_lender_forgets_the_weights_of_a_waiting_loan, {"fresh"}),
        (a_backward_pass_takes_any_graph, {"fresh"}),
        (a_lender_never_frees_its_budget, {"accepted"}),
    ],
)
def test_the_simulator_notices(mutate, promises, monkeypatch):
    mutate(monkeypatch)
    with pytest.raises(Violation) as noticed:
        for seed in range(36):
            simulate(draw_with_loans(seed))
    assert noticed.value.promise in promises


def seconds_to_stop(slowdown, at=60):
    """One server slows just before, though too little to count as slow."""
    usual = scenario(*[9999] * 24, batch=48, max_lag=3)
    world = World(replace(usual, costs=FOUR_LANES, server_compute=2))
    world.tier.process.after(at - 10, world.tier.slow_down, "server-2", slowdown)
    world.tier.process.after(at, world.tier.stop_for_good)
    while world.tier.final is None:
        world.clock.step()
    return world.clock.now - at


def test_a_drain_does_not_wait_for_one_servers_backlog(monkeypatch):
    lending = seconds_to_stop(2.5)
    monkeypatch.setattr(Broker, "_backlogs", lambda _: {})
    assert lending < 0.9 * seconds_to_stop(2.5)
