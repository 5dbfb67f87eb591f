"""Servers whose passes are slow enough that they reserve slots for the graphs that they keep."""

from dataclasses import replace
from itertools import pairwise

import pytest

from simulator.scenario import (
    TOKENS,
    TRIP_BYTES,
    Fault,
    OfficeSpec,
    Scenario,
    draw,
    make_job,
)
from simulator.world import simulate
from splitlap.job import Train
from splitlap.protocol.shard.admission import Costs
from splitlap.protocol.shard.core import FEWEST_PROVIDED_FOR
from splitlap.protocol.shard.pipeline import Pipeline

COSTS = Costs(TRIP_BYTES, TRIP_BYTES, TRIP_BYTES // 4, TRIP_BYTES // 4, pass_size=1)
OFFICES, GRAPH_TRIPS = 12, 3


@pytest.fixture
def backward_passes(monkeypatch):
    """For each, whether it had its graph."""
    kept, start = [], Pipeline._backward

    def noting(self, *given):
        if task := start(self, *given):
            kept.append(task.trips[0].graph is not None)
        return task

    monkeypatch.setattr(Pipeline, "_backward", noting)
    return kept


def scenario(rtt, faults=()):
    """One server, with room for three graphs and a second's work in each trip."""
    room = FEWEST_PROVIDED_FOR + 3 * GRAPH_TRIPS + 1
    job = make_job(Train(sequence_length=TOKENS), room)
    offices = tuple(OfficeSpec(f"client-{n}", 20, 0, rtt) for n in range(OFFICES))
    return Scenario(job, offices, 1, faults, COSTS, drafts=True, server_compute=0.5)


def test_no_forward_pass_runs_twice_while_three_graphs_cover_the_wait(backward_passes):
    """An office that took longer than one trip's compute had a third of its trips drafted."""
    simulate(scenario(rtt=1.4))
    assert sum(backward_passes) > 0.95 * len(backward_passes)


def test_a_server_drafts_if_its_graphs_cannot_cover_the_wait(backward_passes):
    simulate(scenario(rtt=4))
    assert sum(backward_passes) < 0.7 * len(backward_passes)


def test_an_office_that_falls_silent_loses_its_slots_and_graphs():
    result = simulate(scenario(0.3, (Fault("pause", 40, 25, 0),)))
    times = [e["time"] for e in result.events["server-0"] if e["event"] == "apply"]
    assert max(b - a for a, b in pairwise(times)) < 5


def test_a_slow_server_that_is_offered_no_slots_still_ends_its_trips():
    job = make_job(Train(sequence_length=TOKENS, batch=12))
    offices = tuple(OfficeSpec(f"client-{n}", 250, 0, 0.15) for n in range(18))
    slowed = (Fault("slow_server", 20, 200, 2),)
    result = simulate(Scenario(job, offices, 6, slowed, COSTS, drafts=True, server_compute=0.1))
    accepted = {}
    for event in result.events["server-2"]:
        trip = event.get("client"), event.get("index")
        if event["event"] == "accept":
            accepted[trip] = event["time"]
        elif event["event"] in ("apply", "replay", "drop"):
            assert event["time"] - accepted[trip] < 60


@pytest.mark.parametrize("seeds", [range(40), range(40, 80), range(80, 160)])
def test_every_promise_holds_under_random_faults(seeds, monkeypatch):
    reserved, reserve = [], Pipeline._reserve
    monkeypatch.setattr(
        Pipeline,
        "_reserve",
        lambda self, *rest: reserved.extend(self._reserved) or reserve(self, *rest),
    )
    for seed in seeds:
        drawn = draw(seed)
        costs = replace(drawn.costs, pass_size=1, lanes=1)
        simulate(replace(drawn, costs=costs, server_compute=0.2))
    assert len(set(reserved)) > 100


def test_an_office_that_hangs_on_unused_credit_does_not_hold_up_a_checkpoint():
    """An office on its way between servers waited 29 s for that checkpoint."""
    drawn = draw(1821)
    simulate(replace(drawn, costs=replace(drawn.costs, pass_size=1, lanes=1), server_compute=0.5))


def test_a_server_with_near_offices_does_not_keep_the_others_waiting_for_its_reserved_trips():
    def virtual_seconds(rtt_of_one_servers):
        rtts = [rtt_of_one_servers, 1, 1, 1] * 8
        offices = tuple(OfficeSpec(f"client-{n}", 40, 0, rtt) for n, rtt in enumerate(rtts))
        job = make_job(Train(sequence_length=TOKENS, batch=20))
        result = simulate(Scenario(job, offices, 4, (), COSTS, drafts=True, server_compute=0.05))
        return max(e["time"] for e in result.events["server-0"] if e["event"] == "apply")

    assert virtual_seconds(0.3) < 1.1 * virtual_seconds(1)
