"""An office whose every trip outlasts K versions, in a job with a limit. Time is virtual."""

from dataclasses import replace
from itertools import pairwise

import pytest
from test_failover import run, times

from simulator import tier
from simulator.referee import Referee
from simulator.scenario import TOKENS, Fault, OfficeSpec, Scenario, make_job
from simulator.world import World
from splitlap.job import Train
from splitlap.protocol.messages import Gradient
from splitlap.protocol.shard.session import Stage

QUICK = tuple(OfficeSpec(f"good-{n}", 10**4, 0) for n in range(3))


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


def with_trips_of_minutes(bytes_a_second=25_000):
    train = Train(sequence_length=TOKENS, window=2, batch=2, max_seconds=900)
    job = make_job(train, budget_trips=10**5)
    offices = [OfficeSpec(f"good-{n}", 10**4, 0, rtt=1) for n in range(4)]
    offices.append(OfficeSpec("poor-0", 10**4, 0, 0.3, bytes_a_second))
    sizes = {"gradient_bytes": 2**19, "trip_bytes": 2**21, "contribution_bytes": 2**19}
    world = World(Scenario(job, tuple(offices), 1, (), replace(Scenario(job, ()).costs, **sizes)))
    world.run()
    return world


@pytest.mark.parametrize("bytes_a_second", [25_000, 8_000])
def test_it_delays_no_checkpoint_by_much_over_30_seconds(bytes_a_second):
    world = with_trips_of_minutes(bytes_a_second)
    work = times(world, "apply") + times(world, "fold")
    for before, after in pairwise([0, *times(world, "commit"), world.clock.now]):
        first = min((at for at in work if at > before), default=after)  # none is due without any
        assert after - max(before + 30, first) < 35


@pytest.mark.parametrize("bound", [1, 2, 3])
@pytest.mark.parametrize("limit", [None, 200])
def test_it_is_learnt_though_its_trips_outlast_k_checkpoints(monkeypatch, bound, limit):
    monkeypatch.setattr(Referee, "_note_training", lambda *_: None)  # the others may finish first
    train = Train(sequence_length=TOKENS, window=2, max_staleness=bound, max_seconds=limit)
    job = make_job(train, every_seconds=5)
    offices = [OfficeSpec(f"good-{n}", 10**4 if limit else 100, 0, rtt=1) for n in range(2)]
    offices += [OfficeSpec(f"poor-{n}", 6, 0, 0.6, 12_000) for n in range(2)]
    costs = replace(Scenario(job, ()).costs, contribution_bytes=2**19)
    final = World(Scenario(job, tuple(offices), 1, costs=costs)).run().status
    assert final.ending == ("limit" if limit else "complete")
    assert all(office.saved for office in final.clients)


def test_nobody_waits_long_for_a_quick_office_whose_link_has_just_faltered():
    world = World(Scenario(make_job(Train(sequence_length=TOKENS, window=4, batch=1)), QUICK, 1))
    shard = run(world, 5).tier.generation.members["server-0"].shard
    session = next(x for x in shard.sessions.values() if x.awaited_gradients)
    trip = next(x for x in session.trips.values() if x.stage is Stage.AT_OFFICE)
    shard.trips.take_gradient(trip, Gradient(trip.seq, b"", b"\1"), now := world.clock.now + 3)
    shard.carried(session.link, 10**6, now)
    assert not session.is_prompt and not session.needs_longer(now)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only K steps fit in one trip")
def test_the_others_never_stand_idle_for_it():
    steps = times(with_trips_of_minutes(), "apply", client="good-0")
    assert max(b - a for a, b in pairwise(steps)) < 15


def test_its_half_is_lost_only_once_if_a_trip_outlasts_several_checkpoints():
    world = with_trips_of_minutes()
    assert len(times(world, "reject", client="poor-0")) <= 1
    assert world.tier.final.clients[-1].saved


def test_the_others_go_on_if_it_falls_silent_in_a_trip():
    world = ended(60, Fault("pause", at=15, seconds=40))
    assert any(35 < at < 50 for at in times(world, "apply"))


@pytest.mark.parametrize("seconds", [3, 10, 20])
def test_a_short_limit_waits_for_its_first_step_and_says_how_little_that_is(seconds):
    final = ended(seconds).tier.final
    assert final.ending == "limit" and final.clients[-1].saved
    assert "taught little: poor-0." in final.notice


def test_an_ending_names_an_office_that_was_there_and_taught_nothing(monkeypatch):
    monkeypatch.setattr("splitlap.protocol.shard.session.Session.needs_longer", lambda *_: False)
    monkeypatch.setattr("splitlap.protocol.shard.session.Session.is_owed_a_trip", False)
    final = ended(30).tier.final
    assert final.ending == "limit" and not final.clients[-1].saved
    assert "was learnt: poor-0." in final.notice


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="open trips are waited for")
def test_its_last_trips_do_not_take_a_job_past_its_limit():
    steps = times(ended(90), "apply")
    assert steps[-1] - steps[0] < 90 + 3  # the others' last trips take less


@pytest.mark.parametrize("bytes_a_second", [3e6, 25_000])
def test_a_stop_ends_soon_after_its_work_is_saved(bytes_a_second):
    job = make_job(Train(sequence_length=TOKENS, window=2, batch=2), budget_trips=10**5)
    offices = OfficeSpec("good-0", 10**4, rtt=1), OfficeSpec("poor-0", 10**4, 8, 1, bytes_a_second)
    sizes = {"gradient_bytes": 2**19, "trip_bytes": 2**21, "evaluation_bytes": 2**20}
    costs = replace(Scenario(job, ()).costs, **sizes)
    world = World(Scenario(job, offices, 1, (Fault("stop", 60),), costs))
    while not (stopped := times(world, "finish", ending="stopped")):
        run(world, world.clock.now + 1)
    saved = max(at for at in times(world, "commit") if at < stopped[0])
    assert stopped[0] - saved < 60
