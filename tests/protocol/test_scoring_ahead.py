"""A checkpoint whose scores all would wait for is scored while it is saved. Time is virtual."""

import dataclasses

import pytest
from test_protocol_scenarios import events
from test_rounds import rounds_of, scenario, states

from simulator.rounds import run_with_rounds
from simulator.scenario import TOKENS, OfficeSpec, Scenario, make_job
from simulator.world import World
from splitlap.job import Train
from splitlap.protocol import tier_messages as t
from splitlap.protocol.leader.core import Leader

COPY_SECONDS, STOP_AT, OFFICES = 8, 60, 8


def stopping(copy_seconds=COPY_SECONDS):
    offices = tuple(OfficeSpec(f"client-{n}", 1000, 4, rtt=2) for n in range(OFFICES))
    job = make_job(Train(sequence_length=TOKENS, batch=8), every_seconds=30)
    world = World(Scenario(job, offices, servers=3, copy_seconds=copy_seconds))
    world.tier.process.after(STOP_AT, world.tier.stop_for_good)
    return world


def until(world, condition):
    while not condition():
        assert world.clock.now < 1000
        world.clock.step()
    return world.clock.now


def scores(world):
    return {each.name: each.loss_after for each in world.tier.final.clients}


def with_early_scores():
    """Returns a job in which some offices have scored the checkpoint that a stop is saving."""
    world = stopping(copy_seconds=15)
    until(world, lambda: world.clock.now > STOP_AT)
    leader = world.tier.generation.leader
    until(world, lambda: leader.evaluator._set_aside)
    return world, leader


def test_a_stop_scores_the_same_beside_its_save_as_after_it(monkeypatch):
    ahead = stopping()
    seconds = until(ahead, lambda: ahead.tier.final)
    monkeypatch.setattr(Leader, "_score_ahead", lambda *_: None)
    after = stopping()
    assert until(after, lambda: after.tier.final) > seconds + 0.9 * COPY_SECONDS
    assert scores(ahead) == scores(after) and None not in scores(ahead).values()


def test_a_rounds_check_runs_beside_its_save_too(monkeypatch):
    def run():
        slow = scenario("slow", "slow")
        offices = tuple(dataclasses.replace(x, held_out=4, rtt=1) for x in slow.offices)
        job = make_job(slow.job.train, every_seconds=1000)
        world = World(dataclasses.replace(slow, job=job, offices=offices, copy_seconds=4))
        return run_with_rounds(world), world.clock.now

    ahead, seconds = run()
    monkeypatch.setattr(Leader, "_score_ahead", lambda *_: None)
    after, seconds_after = run()
    assert rounds_of(ahead) == rounds_of(after) and states(ahead) == ["learnt"] * 2
    assert seconds_after > seconds + 3 * len(events(ahead, "round")) / 2


@pytest.mark.parametrize("victim", range(3))
def test_no_score_counts_before_its_checkpoint_is_committed(victim):
    world, leader = with_early_scores()
    number = leader.open.number
    assert not leader.history.gathered_for(number) and number not in leader.history.marks
    world.tier.crash(world.tier.servers[victim], 5)
    until(world, lambda: world.tier.final)
    final = world.tier.final
    assert final.losses[-1].checkpoint == final.checkpoint == world.referee.newest.record.number
    assert set(scores(world).values()) == {1 / (1 + world.referee.newest.merges) / TOKENS}


def test_the_scores_of_a_checkpoint_that_blew_up_are_dropped():
    world, leader = with_early_scores()
    number = leader.open.number
    leader.from_shard(leader.servers[0], t.BlownUp(), world.clock.now)
    until(world, lambda: leader.finished)
    assert leader.history.latest_checkpoint < number and not leader.history.gathered_for(number)


def test_the_others_help_a_server_that_slows_down_during_a_stops_scoring():
    def seconds(slowdown):
        offices = tuple(OfficeSpec(f"client-{n}", 1000, 4) for n in range(24))
        job = make_job(Train(sequence_length=TOKENS, batch=8), every_seconds=1000)
        world = World(Scenario(job, offices, servers=4, server_compute=0.2))
        world.tier.process.after(30, world.tier.stop_for_good)
        until(world, lambda: world.clock.now > 30 and world.tier.generation.leader.open)
        began = until(world, lambda: world.tier.generation.leader.evaluator.scoring)
        world.tier.slow_down(world.tier.servers[-1], slowdown)
        return until(world, lambda: world.tier.final) - began

    assert seconds(3) < 1.5 * seconds(1)
