"""A phase fixes its list and its deadline as it begins. Time is virtual."""

import dataclasses

import pytest
from msgspec.structs import replace
from test_failover import members, run, times
from test_holding_up import job
from test_scoring_waits import amid_a_scoring, slow_to_score, until
from test_sick_servers import under_dying_leaders
from test_verdicts import leader_with, scored

from simulator import tier
from simulator.office import Learner
from simulator.referee import Violation
from simulator.scenario import TOKENS, Fault, OfficeSpec, Scenario, make_job
from simulator.world import World
from splitlap.job import Train
from splitlap.protocol import messages as m
from splitlap.protocol import tier_messages as t
from splitlap.protocol.evaluation import Candidate, History
from splitlap.protocol.leader.core import DRAIN_SECONDS, STOP_SECONDS, Leader
from splitlap.protocol.leader.effects import ToShard


def test_a_job_ends_though_no_leader_outlives_one_offices_score():
    assert under_dying_leaders(200, compute=2) == "complete"
    assert under_dying_leaders(12, compute=2) == "complete"


def test_a_stop_ends_no_later_for_offices_that_keep_returning(monkeypatch):
    def stopped_at(first_return):
        specs = tuple(OfficeSpec(f"client-{n}", 10**4, 8, compute=0.3) for n in range(16))
        away = [Fault("crash", 20, first_return + 3 * n, n + 4) for n in range(12)]
        world = World(Scenario(job(batch=4, window=2), specs, 1, (*away, Fault("stop", 30))))
        while not world.tier.registry.commit.ended:  # with its verdict
            world.clock.step()
        return world.clock.now

    monkeypatch.setattr(tier, "LONGEST_DRAIN_SECONDS", 600)
    assert stopped_at(13) < stopped_at(10**4) + 15


def orders_given(monkeypatch):
    """Returns a list to which each office's name is added when it is asked for a score."""
    asked, carry_out = [], Learner.carry_out

    def noting(learner, work):
        if isinstance(work, m.Evaluate):
            asked.append(learner.spec.name)
        return carry_out(learner, work)

    monkeypatch.setattr(Learner, "carry_out", noting)
    return asked


@pytest.mark.parametrize("victims", [1, 4])
def test_no_death_or_return_begins_a_scoring(victims, monkeypatch):
    world = slow_to_score()
    asked, began = orders_given(monkeypatch), world.clock.now
    world.tier.generation.leader.evaluator.due_at = began + 1000
    until(world, lambda: times(world, "commit")[-1] > began + 5)
    for server in members(world)[:victims]:
        world.tier.crash(server, 20)
    run(world, world.clock.now + 60)
    assert len(members(world)) == 4 and world.tier.failures == 1 and not asked


@pytest.mark.parametrize("fault", ["crash", "restart"])
def test_the_next_generation_asks_only_those_whose_scores_are_missing(fault, monkeypatch):
    world = amid_a_scoring()
    leader = world.tier.generation.leader
    number = leader.evaluator.scoring.number
    until(world, lambda: (kept := world.tier.registry.commit.history) and kept.gathered.scores)
    heard = set(world.tier.registry.commit.history.gathered.scores)
    asked = orders_given(monkeypatch)
    getattr(world.tier, fault)(members(world)[0], 1000)
    until(world, lambda: times(world, "evaluate", checkpoint=number))
    history = world.tier.generation.leader.history
    assert asked and heard.isdisjoint(asked) and len(history.row(number).scores) == 32
    assert world.referee.newest.record.number > number
    merges = world.referee.committed[number].merges
    assert {each.loss for each in history.row(number).scores.values()} == {1 / (1 + merges)}


def test_offices_that_keep_returning_hold_up_neither_scores_nor_a_server():
    specs = tuple(OfficeSpec(f"client-{n}", 10**4, 8, compute=0.7, chats=4) for n in range(21))
    away = [Fault("crash", 20 + 3 * n, 21, n) for n in range(200)]
    settings = job(batch=4, window=1)
    settings = replace(settings, checkpoint=replace(settings.checkpoint, every_seconds=10))
    world = World(Scenario(settings, specs, 4, tuple(away)))
    evaluator = run(world, 100).tier.generation.leader.evaluator
    evaluator.due_at = 100
    assert times(run(world, 150), "evaluate")[-1] > 100
    world.tier.restart(members(world)[1], 30)
    assert len(members(run(world, 175))) == 3
    assert len(members(run(world, 230))) == 4 and not world.tier.failures


@pytest.mark.parametrize("order", ["restart", "stop"])
def test_a_drain_ends_at_its_deadline_and_its_open_trips_are_sent_again(order):
    """All servers slow down, so the work that they have accepted would take a minute."""
    specs = tuple(OfficeSpec(f"client-{n}", 30, 0) for n in range(24))
    settings = make_job(Train(sequence_length=TOKENS, window=4, batch=16))
    world = run(World(Scenario(settings, specs, 4, server_compute=0.1)), 10)
    for server in members(world):
        world.tier.slow_down(server, 60)
    world.hit(Fault(order, 0, 1000, target=2))
    assert until(world, lambda: times(world, "finish")) < DRAIN_SECONDS + 5
    assert times(world, "drop", reason="abandoned")
    for server in world.tier.servers:
        world.tier.slow_down(server, 1)
    assert world.run().status.ending == "complete" and not world.tier.failures


def test_an_office_whose_trips_a_stop_abandons_still_scores_the_model():
    specs = tuple(OfficeSpec(f"client-{n}", 10**4, rtt=1 if n else 5) for n in range(24))
    world = run(World(Scenario(make_job(Train(sequence_length=TOKENS, window=1)), specs, 1)), 60)
    (office,) = world.processes["client-0"]
    until(world, lambda: office.core.flights)
    world.tier.stop_for_good()
    until(world, lambda: world.tier.generation.leader.evaluator.is_stopping)
    world.tier.generation.leader._asked_at -= DRAIN_SECONDS
    until(world, lambda: world.tier.final)
    assert times(world, "drop", client="client-0", reason="abandoned")
    assert all(each.loss_after for each in world.tier.final.clients)


def test_a_server_that_must_go_lets_a_stop_end_first_and_waits_for_no_more():
    world = slow_to_score(rtt=6)
    world.tier.stop_for_good()
    world.tier.restart(leaver := members(world)[1], 1000)
    assert until(world, lambda: not world.tier.machines[leaver].process.alive) < STOP_SECONDS + 10
    assert times(world, "finish", ending="stopped") and not world.tier.failures


def test_no_save_waits_for_the_scoring_of_a_resumed_jobs_start():
    world = slow_to_score()
    world.hit(Fault("stop", 0))
    until(world, lambda: world.tier.generation.number == 2)
    evaluator = run(world, world.clock.now + 1).tier.generation.leader.evaluator
    evaluator.history, evaluator.is_owed = evaluator.history.with_row(Candidate(0)), True
    for spec in world.scenario.offices:
        evaluator.history = evaluator.history.without(spec.name)
    until(world, lambda: evaluator.scoring)
    assert evaluator.is_at_scored_start
    start = evaluator.scoring.number
    until(world, lambda: world.referee.newest.record.number > start)
    assert evaluator.scoring.number == start
    until(world, lambda: len(evaluator.history.row(start).scores) == 32)


def test_a_job_that_ends_while_its_last_checkpoint_is_scored_on_the_way_scores_it_once():
    leader = leader_with(scored(History(), 0, 1, a=3), 1, "a", max_seconds=9)
    leader.directory.owners, leader.directory.scorers = {"a": "server"}, {"a"}
    leader.evaluator.score(leader.measures.record, 0)
    leader.measures.ending = lambda: "limit"
    assert ToShard("server", t.EndEvaluation()) in leader.poll(1)
    leader.from_shard("server", t.Scored(), 1)
    orders = (x.message for x in leader.poll(100) if isinstance(x, ToShard))
    assert [x.last for x in orders if isinstance(x, t.StartEvaluation)] == [True]


def test_an_office_that_drops_out_of_the_last_scoring_makes_nobody_score_twice(monkeypatch):
    specs = (OfficeSpec(f"client-{n}", 10**4, 8 * (n % 2), rtt=1, chats=2) for n in range(8))
    world = run(World(Scenario(job(batch=4, window=1), tuple(specs))), 40)
    asked = orders_given(monkeypatch)
    world.tier.stop_for_good()
    until(world, lambda: asked)
    world.hit(Fault("lose_connection", 0, target=1))
    until(world, lambda: world.tier.final)
    assert sorted(asked) == sorted([*world.processes, "client-1"])


def test_the_others_take_offices_from_a_server_that_slows_down_in_the_last_scoring():
    def seconds(slowdown):
        world = slow_to_score()
        world.tier.stop_for_good()
        until(world, lambda: world.tier.generation.leader.evaluator.owing)
        world.tier.slow_down(world.tier.servers[-1], slowdown)
        took = until(world, lambda: world.tier.final)
        assert all(each.loss_after for each in world.tier.final.clients)
        return took

    assert seconds(2.5) < 1.6 * seconds(1)


def test_a_stop_keeps_its_deadline_if_it_comes_as_the_text_runs_out():
    specs = tuple(OfficeSpec(f"client-{n}", 2, 8, rtt=6, compute=1) for n in range(3))
    world = World(Scenario(job(batch=2), specs))
    until(world, lambda: sum(world.referee.newest.record.steps.values()) == 6)
    world.tier.stop_for_good()
    assert until(world, lambda: times(world, "finish")) < STOP_SECONDS + 5
    until(world, lambda: world.tier.final)
    assert world.tier.final.ending == "complete"
    assert all(each.loss_after for each in world.tier.final.clients)


def test_the_simulator_sees_a_stop_that_passes_its_deadline(monkeypatch):
    monkeypatch.setattr(Leader, "_halt_if_overdue", lambda _: None)
    with pytest.raises(Violation, match="a stop took"):
        test_a_stop_keeps_its_deadline_if_it_comes_as_the_text_runs_out()


def halted_world(monkeypatch):
    monkeypatch.setattr(tier, "LONGEST_DRAIN_SECONDS", 600)  # its scores are to outlast a stop
    specs = tuple(OfficeSpec(f"client-{n}", 10**4, 8, rtt=6, compute=1) for n in range(3))
    world = World(Scenario(job(batch=2), specs))
    until(world, lambda: world.referee.newest.record.saved)
    world.tier.stop_for_good()
    until(world, lambda: times(world, "finish", ending="stopped"))
    return world


def test_a_halted_job_saves_no_reread(monkeypatch):
    """Another checkpoint would take the place of the one that the operator has approved."""
    world = halted_world(monkeypatch)
    last, began = world.referee.newest.record.number, world.clock.now
    world.hit(Fault("reread", 0, 1))
    until(world, lambda: world.tier.final)
    assert times(world, "reread") and max(times(world, "commit")) < began
    assert (world.tier.final.ending, world.tier.final.checkpoint) == ("stopped", last)


def test_a_halted_job_regroups_for_new_settings(monkeypatch):
    """The record takes no halt that was meant for the old ones."""
    world = halted_world(monkeypatch)
    world.hit(Fault("change_settings", 0, target=7))
    halted = world.tier.generation
    until(world, lambda: world.tier.generation is not halted or world.tier.final)
    assert not world.tier.final


def test_a_stop_that_follows_a_resume_at_once_ends_a_halted_job_again(monkeypatch):
    world = halted_world(monkeypatch)
    halted, view = world.tier.generation, world.tier.view
    world.tier.view = lambda: dataclasses.replace(view(), resume=2)
    until(world, lambda: world.tier.final)
    assert world.tier.generation.number == halted.number + 1
    assert world.tier.final.ending == "stopped" and not world.tier.failures
