"""An office whose every trip outlasts K versions, in a job with a limit. Time is virtual."""

from dataclasses import replace

import pytest
from test_failover import longest_gap, times

from splitlap.job import Train
from splitlap.lab.simulator import tier
from splitlap.lab.simulator.scenario import TOKENS, Fault, OfficeSpec, Scenario, make_job
from splitlap.lab.simulator.world import World


@pytest.fixture(autouse=True)
def long_trips(monkeypatch):
    monkeypatch.setattr(tier, "LONGEST_TRIP_SECONDS", 1000)
    monkeypatch.setattr(tier, "LONGEST_DRAIN_SECONDS", 1000)


def ended(seconds, *faults):
    """A tensor takes the poor office 8 s, and the others close K versions in less."""
    job = make_job(Train(sequence_length=TOKENS, window=2, batch=1, max_seconds=seconds))
    offices = [OfficeSpec("poor-0", 10**4, 0, 0.3, 2**13)]
    offices += [OfficeSpec(f"good-{n}", 10**4, 0, rtt=0.5) for n in range(2)]
    costs = replace(Scenario(job, ()).costs, gradient_bytes=2**16)
    world = World(Scenario(job, tuple(offices), 1, faults, costs))
    world.run()
    return world


def test_its_trips_are_waited_for_while_their_bytes_flow():
    world = ended(150)
    assert not times(world, "drop", reason="stale")
    assert all(office.saved >= 2 for office in world.tier.final.clients)
    assert "poor" not in world.tier.final.notice


def with_trips_of_minutes():
    train = Train(sequence_length=TOKENS, window=2, batch=2, max_seconds=900)
    job = make_job(train, budget_trips=10**5)
    offices = [OfficeSpec(f"good-{n}", 10**4, 0, rtt=1) for n in range(4)]
    offices.append(OfficeSpec("poor-0", 10**4, 0, 0.3, 25_000))
    sizes = {"gradient_bytes": 2**19, "trip_bytes": 2**21, "contribution_bytes": 2**19}
    world = World(Scenario(job, tuple(offices), 1, (), replace(Scenario(job, ()).costs, **sizes)))
    world.run()
    return world


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no cut comes while a version waits")
def test_it_delays_no_checkpoint_by_much_over_30_seconds():
    assert longest_gap(with_trips_of_minutes(), "commit") < 65


def test_its_half_is_lost_only_once_if_a_trip_outlasts_several_checkpoints():
    world = with_trips_of_minutes()
    assert len(times(world, "reject", client="poor-0")) <= 1
    assert world.tier.final.clients[-1].saved


def test_the_others_go_on_if_it_falls_silent_in_a_trip():
    world = ended(60, Fault("pause", at=15, seconds=40))
    assert any(35 < at < 50 for at in times(world, "apply"))


def test_an_ending_names_an_office_that_was_there_and_taught_nothing(monkeypatch):
    monkeypatch.setattr("splitlap.protocol.shard.session.Session.needs_longer", lambda *_: False)
    final = ended(30).tier.final
    assert final.ending == "limit" and not final.clients[-1].saved
    assert "was learnt: poor-0." in final.notice
