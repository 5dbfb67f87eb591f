"""How long one office, one server or one checkpoint can hold up the rest. Time is virtual."""

from itertools import pairwise

import pytest

from simulator.scenario import (
    TOKENS,
    TRIP_BYTES,
    Fault,
    OfficeSpec,
    Scenario,
    make_job,
)
from simulator.world import World
from splitlap.job import Checkpoint, Train
from splitlap.protocol.leader.checkpointing import Cadence
from splitlap.protocol.shard.admission import Budget, Costs

LARGE_BLOCK = Costs(TRIP_BYTES, TRIP_BYTES, TRIP_BYTES // 4, 2 * TRIP_BYTES, 4)


def job(budget_trips=2**14, **keys):
    return make_job(Train(sequence_length=TOKENS, **keys), budget_trips, every_seconds=5)


def offices(*sizes, rtt=0.5):
    return tuple(OfficeSpec(f"client-{n}", size, rtt=rtt) for n, size in enumerate(sizes))


def run(world, until):
    while world.clock.now < until:
        world.clock.step()
    return world


def updates(world, **fields):
    logs = (log for node, log in world.referee.events.items() if node.startswith("server"))
    wanted = {"event": "apply", **fields}.items()
    return sorted(each["time"] for log in logs for each in log if each.items() >= wanted)


def longest_wait(world, since, **fields):
    moments = [since, *(at for at in updates(world, **fields) if at > since), world.clock.now]
    return max(later - earlier for earlier, later in pairwise(moments))


@pytest.mark.parametrize(
    ("settings", "at"),
    [
        pytest.param(job(mode="sync"), 6.3, id="in lockstep"),
        pytest.param(job(4, batch=4), 5, id="with a small budget"),
        pytest.param(job(mode="sync"), 1.5, id="before its first result"),
    ],
)
def test_all_wait_about_ten_seconds_for_an_office_that_hangs(settings, at):
    hang = (Fault("hoard", at, 100),)
    world = World(Scenario(settings, offices(*[9999] * 4), 1, hang, LARGE_BLOCK))
    assert longest_wait(run(world, at + 35), at) < 14


def test_a_slow_boxs_first_trip_is_not_taken_for_a_hang():
    slow = OfficeSpec("client-2", 9999, held_out=0, compute=20)
    world = run(World(Scenario(job(mode="sync"), (*offices(9999, 9999), slow), 1)), 70)
    assert updates(world, client="client-2")
    assert not updates(world, event="expel")


def test_a_large_offices_pause_does_not_stop_the_small_ones():
    pause = (Fault("pause", 10, 9),)
    world = World(Scenario(job(batch=4), offices(20_000, *[2000] * 5), 2, pause))
    assert longest_wait(run(world, 25), 10) < 5


def test_one_slow_checkpoint_does_not_put_off_the_next():
    cadence = Cadence(Checkpoint(), 0, 0, 0, 0)
    for seconds in 1, 60:
        cadence.note_commit(seconds)
    assert cadence.is_due(1, True, 61, False)
    cadence.note_commit(60)
    assert not cadence.is_due(1, True, 599, False)


def test_an_office_that_overstates_its_text_does_not_hold_the_others_back():
    world = run(World(Scenario(job(batch=4, window=2), offices(2**30, 200, 200))), 30)
    assert len(updates(world, client="client-1")) > len(updates(world, client="client-0")) / 10


@pytest.mark.parametrize("large", [300, 1000])
def test_a_small_office_lasts_as_long_as_one_that_really_is_large(large):
    world = World(Scenario(job(batch=4, window=2), offices(large, 50, rtt=0.05)))
    assert world.run().status.ending == "complete"
    times, last = updates(world), updates(world, client="client-1")[-1]
    assert last > times[int(0.9 * len(times))]


def test_a_limit_bounds_what_an_overstated_text_costs_the_others():
    world = World(Scenario(job(batch=4, window=2, max_seconds=40), offices(2**30, 40, 40)))
    assert world.run().status.ending == "limit"
    assert len(updates(world, client="client-1")) == 40


def test_offices_train_within_a_minute_of_their_server_slowing_to_a_twentieth():
    scenario = Scenario(job(batch=16), offices(*[9999] * 24, rtt=2), 3, server_compute=0.35)
    for at in 40, 43:  # the wait depends on how many trips it has just accepted
        world = run(World(scenario), at)
        owners = world.tier.generation.leader.directory.owners
        trapped = [office for office, server in owners.items() if server == "server-1"]
        world.tier.slow_down("server-1", 20)
        owners = run(world, at + 60).tier.generation.leader.directory.owners
        assert [office for office in trapped if owners.get(office) == "server-1"] == []


def test_a_servers_budget_covers_the_checkpoint_that_it_holds():
    world = run(World(Scenario(job(batch=4), offices(9999, 9999), 1, block_bytes=2**22)), 15)
    server = world.tier.processes["server-0"]
    assert server.machine.memory
    assert server.member.shard.budget.peak >= world.scenario.checkpoint_bytes


@pytest.mark.parametrize(("limit", "room"), [(900, 600), (300, 129), (9, 9)])
def test_checkpoints_leave_a_small_budget_room_to_train(limit, room):
    budget = Budget(limit, Costs(1, 1, 1, 1, 1, checkpoint_bytes=100))
    assert budget.reserve(room) and not budget.reserve(1)
    assert (budget.peak, budget.checkpoints) == (limit, limit - room)
