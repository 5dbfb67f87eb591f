"""What the protocol does not do yet. Each has its line in the README's known issues."""

import dataclasses

import pytest
from msgspec.structs import replace
from test_failover import members, run, times, world_of
from test_held_checkpoints import stopped_often
from test_holding_up import job, offices

from simulator import tier
from simulator.scenario import Scenario
from simulator.world import World
from splitlap.protocol.lifecycle.retention import left_on_server
from splitlap.protocol.lifecycle.state import Commit, Kept, KeptJob, Reference, Restore


class StillOpen(Exception):
    """Raised for the stated cause alone, so that a scene that has gone wrong fails its test."""


def fails(reason):
    return pytest.mark.xfail(strict=True, raises=StillOpen, reason=reason)


def expect(holds):
    if not holds:
        raise StillOpen


@fails("no server can tell how much text an office has")
def test_the_others_finish_though_an_office_overstates_its_text():
    world = World(Scenario(job(batch=4, window=2), offices(2**30, 10, 10)))
    assert len(times(run(world, 60), "apply")) > 100
    expect(len(times(world, "apply", client="client-1")) == 10)


@fails("a salvage needs three copies")
def test_two_survivors_of_three_keep_their_work():
    world = run(world_of(3), 22)
    world.tier.crash(members(world)[1], 100)
    assert len(members(run(world, 30))) == 2
    expect(not world.tier.rollbacks)


@fails("the members of a generation are fixed, so a death ends it for all")
def test_a_death_undoes_only_the_dead_servers_own_trips():
    world = run(world_of(4, offices=8), 22)
    dead = members(world)[1]
    world.tier.crash(dead, 100)
    assert times(run(world, 30), "commit", salvaged=True)
    logs = (log for x, log in world.referee.events.items() if x.startswith("server") and x != dead)
    expect(not any(each["event"] == "drop" for log in logs for each in log))


@fails("only the registry can open a generation")
def test_training_goes_on_through_an_outage_that_begins_in_a_regrouping():
    world = run(world_of(4), 22)
    world.tier.restart(members(world)[1], 100)
    cuts = world.referee.counts["cut"]
    while world.referee.counts["cut"] == cuts:
        world.clock.step()
    world.tier.stop_registry(100)
    before = run(world, 50).referee.counts["apply"]
    expect(run(world, 60).referee.counts["apply"] > before)


@fails("one that nobody could score may be the best")
def test_stops_hold_few_checkpoints_though_no_server_can_load_them():
    *_, history = stopped_often(lambda *_: 3, lambda _: "abcdefg", can_load=False)
    expect(len(history.held) <= 4)


def scene_of_a_copy_that_was_never_committed():
    own, saved = Reference(1, 1, "a" * 64), Reference(1, 2, "b" * 64)
    seen = Commit(generation=1)
    now = replace(seen, generation=2, checkpoints=(Kept(saved, ()),), next_checkpoint=2).after(seen)
    return {seen.job: [own]}, [KeptJob(seen, job())], [KeptJob(now, job())]


def test_a_leader_that_was_cut_off_keeps_no_copy_that_it_never_called_saved():
    found, old, (new,) = scene_of_a_copy_that_was_never_committed()
    (own,) = found.values()
    assert not left_on_server(found, old, [new], was_away=True, unannounced=own)
    recovered = replace(new, commit=replace(new.commit, restores=(Restore(1, 1, 7),)))
    assert left_on_server(found, old, [recovered], was_away=True, unannounced=own) == {*own}


@fails("a commit that a restore has undone leaves the same traces")
def test_a_followers_copy_that_was_never_committed_is_no_stray_after_an_absence():
    scene = scene_of_a_copy_that_was_never_committed()
    assert not left_on_server(*scene, was_away=False)
    expect(not left_on_server(*scene, was_away=True))


@fails("a full etcd renews a lease, but grants none")
def test_a_leader_that_dies_while_the_registry_is_full_has_a_successor(monkeypatch):
    def trains_on(is_full):
        world = run(world_of(4), 20)
        registry, view = world.tier.registry, world.tier.view
        if is_full:
            hold = registry.hold
            registry.hold = lambda name: registry.holder and hold(name)
            world.tier.view = lambda: dataclasses.replace(view(), unwritten_since=20, is_full=True)
        world.tier.crash(registry.holder, 100)
        return times(run(world, 35), "apply")[-1] > 30

    monkeypatch.setattr(tier, "LONGEST_SAVE_SECONDS", 100)
    assert trains_on(is_full=False)
    expect(trains_on(is_full=True))
