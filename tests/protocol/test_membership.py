"""Planned stops, sick servers, sites and outages: quick seeds, and each rule broken in turn."""

from itertools import product
from math import inf
from random import Random

import pytest
from msgspec.structs import replace
from test_failover import JOB, members, notice, run, times, world_of
from test_holding_up import job, offices

from simulator import server as simulated
from simulator.membership import simulate_membership
from simulator.referee import Violation
from simulator.scenario import Fault, OfficeSpec, Scenario
from simulator.world import World
from splitlap.job import Checkpoint
from splitlap.protocol import generation, outage, probation, replication
from splitlap.protocol.generation import Failover
from splitlap.protocol.outage import Outage
from splitlap.protocol.probation import Probation, Stalls
from splitlap.protocol.replication import COPIES, next_holders, sites_of, spread

HARMLESS, SICK, SITES, STORM = (range(kind, 800, 4) for kind in range(4))


def nothing(*_):
    return {}


MUTATIONS = {
    "a stop does not wait": (generation, "LEAVE_SECONDS", 0, HARMLESS, "restart undid work"),
    "a stop waits for ever": (generation, "LEAVE_SECONDS", 1e9, STORM, "outlasted its time"),
    "no newcomer joins": (Failover, "_is_worth_regrouping", nothing, HARMLESS, "was kept out"),
    "crashes are not counted": (Probation, "note_process", nothing, SICK, "never named"),
    "stalls are not counted": (Stalls, "ended", nothing, SICK, "never named"),
    "terms do not grow": (probation, "MOST_DOUBLINGS", 0, SICK, "times as a member"),
    "a new leader forgets": (Probation, "merge", nothing, SICK, "times as a member"),
    "a restart is a crash": (Probation, "excuse", nothing, SICK, "was kept out"),
    "sites are ignored": (replication, "elsewhere", nothing, SITES, "are at one site"),
    "no outage is ridden out": (Outage, "may_ride", nothing, HARMLESS, "outage undid work"),
    "an old roster will do": (simulated, "knows_roster", lambda *_: True, HARMLESS, "kept offices"),
    "no drain when cut off": (generation, "CUT_OFF_DRAIN_SECONDS", 0, HARMLESS, "undid work"),
    "an outage has no limit": (outage, "OUTAGE_SECONDS", inf, STORM, "an outage for too long"),
}


@pytest.mark.parametrize("first", [0, 8])
def test_no_fault_costs_more_than_its_limit(first):
    for seed in range(first, first + 8):
        assert simulate_membership(seed).status.ending


@pytest.mark.parametrize("mutation", MUTATIONS)
def test_the_simulator_notices(mutation, monkeypatch):
    *change, seeds, evidence = MUTATIONS[mutation]
    monkeypatch.setattr(*change)

    def violation(seed):
        try:
            simulate_membership(seed)
        except Violation as error:
            return str(error)
        return ""

    assert any(evidence in violation(seed) for seed in seeds)


def test_a_long_outage_undoes_nothing_though_a_newcomer_is_first_to_the_lease():
    world = run(world_of(4, offices=1), 20)
    world.tier.restart(newcomer := members(world)[-1], 380)
    for server in members(run(world, 130)):
        world.tier.lose_registry(server, 280)
    assert run(world, 409).tier.registry.holder == newcomer
    assert (len(members(run(world, 450))), world.tier.failures) == (4, 0)


def test_that_outage_notices_what_few_seeds_do(monkeypatch):
    monkeypatch.setattr(generation, "RIVAL_SECONDS", 0)
    with pytest.raises(AssertionError, match=r"\(4, 1\)"):
        test_a_long_outage_undoes_nothing_though_a_newcomer_is_first_to_the_lease()


def test_a_rolling_restart_regroups_once_for_each_server():
    world = world_of(8)
    for turn, server in enumerate(world.tier.servers):
        run(world, 20 + 15 * turn).tier.restart(server, 5)
    run(world, 170)
    assert (world.tier.generation.number, world.tier.failures, len(members(world))) == (10, 0, 8)


def test_a_planned_stop_does_not_wait_for_a_long_scoring():
    world = run(world_of(4), 20)
    leader = world.tier.generation.leader
    leader.evaluator.scoring, leader.evaluator.advance = leader.measures.record, nothing
    world.tier.restart(members(world)[1], 1000)
    assert (len(members(run(world, 120))), world.tier.failures) == (3, 0)


def test_a_planned_stop_does_not_wait_for_a_save_that_cannot_come():
    world = run(world_of(3), 20)
    _, first, second = members(world)
    world.tier.restart(first, 1000)
    run(world, 30).tier.restart(second, 1000)
    assert not run(world, 50).tier.machines[second].process.alive


def test_one_crash_or_one_long_pause_of_the_whole_tier_puts_nobody_out():
    world = run(world_of(4), 20)
    world.tier.lose_power(members(world)[1], 10)
    for server in members(run(world, 70)):
        world.tier.pause(server, 30)
    assert (len(members(run(world, 110))), notice(world)) == (4, "")


@pytest.mark.parametrize("rank", [0, 1])
def test_no_leader_resigns_while_the_survivors_are_busy_for_a_few_seconds(rank):
    world = run(world_of(8), 20)
    survivors = members(world)
    world.tier.crash(survivors.pop(rank), 100)
    for turn, server in enumerate(survivors[1:]):
        world.tier.pause(server, 1.5 * (1 + turn // 2))
    assert (times(run(world, 40), "resign"), world.tier.generation.number) == ([], 2)
    assert len(members(world)) == 7


def test_at_most_half_of_the_servers_sit_out():
    world = world_of(5)
    followers = members(world)[1:]
    for moment in 10, 20:
        for server in followers:
            run(world, moment).tier.crash(server, 1)
    assert len(members(run(world, 50))) == 3


def test_nothing_is_called_saved_in_an_outage_and_training_ends_at_its_limit():
    world = run(world_of(3, offices=1), 20)
    world.tier.stop_registry(1000)
    assert "Unsaved work is kept without the registry" in notice(run(world, 60))
    assert run(world, 310).tier.generation.is_running
    assert not run(world, 335).tier.generation.serving
    assert 28 < times(run(world, 400), "apply")[-1] < 35
    assert times(world, "commit")[-1] < 21


def test_servers_that_are_cut_from_etcd_and_from_the_others_give_up_their_offices():
    unsaved = replace(job(), checkpoint=Checkpoint(every_seconds=1000))
    world = run(World(Scenario(unsaved, offices(9999), 7)), 3)
    cut_off, others = members(world)[:4], members(world)[4:]
    for server in others:
        world.tier.pause(server, 30)
    assert members(run(world, 30)) == cut_off
    for server, other in product(cut_off, others):
        world.tier.lose_registry(server, 1000)
        world.tier.cut_link(server, other, 1000)
    assert sorted(members(run(world, 100))) == sorted(others)
    assert times(world, "apply", generation=world.tier.generation.number)


def test_an_outage_during_the_last_save_does_not_cost_its_score():
    scorers = tuple(OfficeSpec(f"client-{n}", 10**4, 1, rtt=0.5) for n in range(2))
    world = run(World(Scenario(JOB, scorers, 1, (Fault("regroup", 2),))), 20)
    world.tier.stop_for_good()
    while world.tier.generation.leader.plan.admitting:
        world.clock.step()
    world.tier.stop_registry(100)
    while not world.tier.final:
        world.clock.step()
    history = world.tier.generation.leader.history
    assert (history.latest_checkpoint, len(history.latest)) == (world.tier.final.checkpoint, 2)


def test_an_outage_uses_up_no_offices_grace():
    world = run(world_of(3), 20)
    world.tier.stop_registry(200)
    away = run(world, 210).tier.generation.leader.measures.attendance.away_seconds
    assert max(away.values(), default=0) < 5
    assert times(run(world, 260), "commit")[-1] > 230 and not world.tier.failures


def test_saving_goes_on_when_the_other_sites_disks_are_full_or_hang():
    for fault in "fill_disk", "busy_disk":
        world = run(world_of(4, sites=("a", "a", "a", "b"), offices=1), 10)
        getattr(world.tier, fault)("server-3", 1000)
        assert times(run(world, 90), "commit")[-1] > 60
        assert "Only site 'a' can store" in notice(world)


@pytest.mark.parametrize("count", [5, 6, 8, 16, 64])
def test_without_sites_no_half_of_the_tier_by_name_has_every_copy(count):
    servers = [f"server-{number:02}" for number in range(count)]
    halves = [set((2 * servers)[at : at + count // 2]) for at in range(count)]
    holders = [set(spread(servers, {}, checkpoint)[:COPIES]) for checkpoint in range(count)]
    assert not any(each <= half for each in holders for half in halves)
    assert set().union(*holders) == set(servers)


def test_one_round_of_repair_restores_the_count_and_the_sites_with_no_copy_to_spare():
    for rng in map(Random, range(5000)):
        sites = {f"server-{n}": rng.choice(["", "a", "a", "b"]) for n in range(rng.randint(1, 9))}
        having = set(rng.sample(sorted(sites), rng.randint(1, min(4, len(sites)))))
        takers = next_holders(str(rng.random()), having, sites.keys() - having, sites, 1)
        wanted = min(2, len(set(sites.values())))
        assert len(sites_of({*having, *takers}, sites)) >= wanted
        short = min(COPIES, len(sites)) - len(having), wanted - len(sites_of(having, sites))
        assert len(takers) == max(0, *short)
