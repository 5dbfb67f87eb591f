"""A server that is slow to dial is not taken for gone, and none leaves with unsaved work."""

from dataclasses import replace

import pytest
from test_failover import JOB, members, notice, run, times
from test_salvage import large_job, with_unsaved_work

from simulator.scenario import Fault, OfficeSpec, Scenario
from simulator.world import World
from splitlap.protocol import failover_messages as f
from splitlap.protocol.generation import Failover

DELAYS = [0, 0.15]  # one way


def at_sites(sites, delay, scenario=None):
    """The registry is at the first site."""
    offices = tuple(OfficeSpec(f"client-{n}", 10**4, 0, rtt=0.5) for n in range(4))
    scenario = scenario or Scenario(JOB, offices)
    faults = (Fault("lose_connection", 1),)
    places = {"servers": len(sites), "sites": tuple(sites), "site_delay": delay}
    return World(replace(scenario, faults=faults, **places))


def until_handed_on(world):
    while not world.tier.generation.has_handed_on:
        world.clock.step()
    handing = world.tier.generation
    while handing.serving:
        world.clock.step()
    return handing


def with_a_newcomer(sites, delay, is_large=True):
    """The last server is down for the job's first minute."""
    world = at_sites(sites, delay, large_job().scenario if is_large else None)
    world.tier.crash(world.tier.servers[-1], 60)
    return run(world, 59)


@pytest.mark.parametrize("delay", DELAYS)
@pytest.mark.parametrize("rank", [0, 1])
def test_a_salvage_is_saved_at_both_sites(delay, rank):
    world = with_unsaved_work(at_sites("aaaab", delay))
    number = world.referee.newest.record.number + 1
    world.tier.crash([x for x in members(world) if x != "server-4"][rank], 100)
    while number not in world.referee.committed:
        world.clock.step()
    assert (number, 2) in world.tier.machines["server-4"].disk
    assert times(run(world, 60), "commit", salvaged=True) and not world.tier.rollbacks
    assert (world.tier.generation.number, len(members(world))) == (2, 4)


def test_a_salvage_waits_for_a_site_whose_server_only_dials_out():
    world = at_sites("aaaab", 0.15)
    world.tier.machines["server-4"].refuses_calls = True
    assert "server-4" not in members(with_unsaved_work(world))
    number = world.referee.newest.record.number + 1
    world.tier.crash(members(world)[1], 100)
    while number not in world.referee.committed:
        world.clock.step()
    assert (number, 2) in world.tier.machines["server-4"].disk and not world.tier.rollbacks


def test_a_salvage_outlasts_the_wait_for_a_site_that_has_died():
    world = with_unsaved_work(at_sites("aaaab", 0))
    world.tier.crash("server-4", 100)
    assert times(run(world, world.clock.now + 8), "commit", salvaged=True)
    assert not world.tier.rollbacks


def test_a_save_waits_for_the_other_sites_server_while_that_dials_again():
    world = at_sites("aaaab", 0.15)
    for moment in 10, 20:
        run(world, moment).tier.crash("server-4", 1)
    leader = run(world, 40).tier.generation.leader
    assert "server-4 sits out" in notice(world)
    while leader.open is None:
        world.clock.step()
    number, spare = world.referee.newest.record.number + 1, world.tier.processes["server-4"]
    spare.tell_rules(spare.rules.end, "its connection was reset")
    while number not in world.referee.committed:
        world.clock.step()
    assert (number, leader.generation) in world.tier.machines["server-4"].disk


@pytest.mark.parametrize("delay", DELAYS)
@pytest.mark.parametrize("sites", ["aaab", "abba", "abbb"])
@pytest.mark.parametrize("is_large", [False, True])
def test_one_regrouping_takes_a_newcomer_in_and_undoes_nothing(sites, delay, is_large):
    world = run(with_a_newcomer(sites, delay, is_large), 120)
    assert (world.tier.generation.number, len(members(world)), world.tier.failures) == (2, 4, 0)


@pytest.mark.parametrize("seconds", [2, 5])
def test_members_that_stand_still_for_less_than_a_death_are_awaited(seconds):
    world = with_a_newcomer("aaaa", 0)
    for server in until_handed_on(world).servers[1:]:
        world.tier.pause(server, seconds)
    run(world, 150)
    assert (world.tier.generation.number, len(members(world)), world.tier.failures) == (2, 4, 0)


def test_a_newcomer_that_misses_its_regrouping_sits_out_for_ever_longer_and_is_named():
    world = with_a_newcomer("aaab", 0.6)
    assert "server-3 sits out: it took over 6 s" in notice(run(world, 100))
    assert run(world, 500).tier.generation.number <= 5 and not world.tier.failures


@pytest.mark.parametrize("stopped", [slice(1), slice(1, 2), slice(None)])
@pytest.mark.parametrize("sites", ["aaaa", "abab"])
def test_a_stop_between_two_generations_undoes_nothing(stopped, sites):
    world = with_a_newcomer(sites, 0.15)
    handing = until_handed_on(world)
    for server in [*handing.servers, "server-3"][stopped]:
        world.tier.restart(server, 30)
    run(world, 200)
    assert not world.tier.rollbacks and len(members(world)) == 4
    assert world.referee.committed[1].record.version >= handing.leader.version


@pytest.mark.parametrize(
    ("was_member", "ended", "stays"),
    [(True, False, True), (True, True, False), (False, False, False)],
)
def test_only_a_server_that_may_hold_work_for_the_next_generation_stays(was_member, ended, stays):
    view = f.View("ab", frozenset(), frozenset(), "ab", 0, "b", JOB, False, False, 0)
    rules = Failover("a", "model", view, 0)
    rules.poll(0), rules.elected("b", 0)
    if was_member:
        rules.invited()
    rules.end("the generation is over", 1)
    rules.view = replace(view, generation=1, is_unsaved=True, ended=ended)
    rules.poll(2), rules.elected("b", 2)
    rules.leader_heartbeat(f.LeaderHeartbeat(False, False, {}, has_yet_to_begin=True), 2)
    rules.leave(2)
    assert (f.Left() not in rules.poll(2)) == stays


@pytest.mark.parametrize("delay", DELAYS)
@pytest.mark.parametrize("sites", ["aaabb", "abbbb"])
def test_planned_stops_and_a_crash_leave_no_live_server_out(sites, delay):
    world = run(at_sites(sites, delay), 20)
    for turn, server in enumerate(world.tier.servers):
        before = world.tier.generation.number
        (world.tier.restart if turn else world.tier.crash)(server, 20)
        assert len(members(run(world, 39 + 60 * turn))) == 4
        assert len(members(run(world, 80 + 60 * turn))) == 5
        assert world.tier.generation.number == before + 2
    assert not world.tier.rollbacks


def test_a_late_answer_about_a_salvage_is_no_copy_of_the_checkpoint_that_took_its_number():
    world = with_unsaved_work(at_sites("aaaa", 0))
    number, slow = world.referee.newest.record.number + 1, members(world)[2]
    world.tier.busy_disk(slow, 100)
    world.tier.crash(members(world)[1], 100)
    while not (world.tier.rollbacks and world.tier.generation.host.rules.replication.holders):
        world.clock.step()
    rules = world.tier.generation.host.rules
    assert rules.replication.checkpoint == number
    rules.heard(slow, f.Stored(number, generation=2), world.clock.now)
    assert slow not in rules.replication.holders
