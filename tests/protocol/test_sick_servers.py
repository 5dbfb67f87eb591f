"""One server's trouble stops nobody, and a standstill is always said. Time is virtual."""

from dataclasses import replace
from unittest.mock import Mock

import pytest
from test_failover import JOB, longest_gap, members, run, times, world_of

from simulator import tier
from simulator.scenario import TOKENS, OfficeSpec, Scenario, make_job
from simulator.world import World, simulate
from splitlap.job import Checkpoint, Train
from splitlap.protocol import failover_messages as f
from splitlap.protocol.generation import Failover
from splitlap.protocol.outage import Outage
from splitlap.protocol.shard.core import Shard
from splitlap.protocol.shard.pipeline import Pipeline
from splitlap.protocol.standstill import Standstill
from splitlap.protocol.status import Status


def elected(holder, servers):
    view = f.View(servers, frozenset(), frozenset(), servers, 0, "", JOB, False, False, 0)
    rules = Failover("a", "model", view, 0)
    rules.poll(0)
    rules.elected(holder, 0)
    return rules


@pytest.mark.parametrize(("loading", "leads"), [("defg", True), ("", False)])
def test_servers_that_still_load_the_model_do_not_outnumber_a_leader(loading, leads):
    rules = elected("a", "abcdefg")
    rules.still_loading(loading)
    for name in "bc":
        rules.joined(name, f.Join("model", True), 0)
    rules.view = replace(rules.view, seen_at=30)
    assert (f.Prepare() in rules.poll(30)) == leads


def test_servers_that_finish_loading_one_after_another_cost_one_regrouping(monkeypatch):
    specs = tuple(OfficeSpec(f"client-{n}", 10**4, 0, rtt=0.5) for n in range(4))
    world = World(Scenario(JOB, specs, 16))
    late, gather = world.tier.servers[-3:], Failover._gather

    def knowing(rules):
        rules.still_loading(late)
        gather(rules)

    monkeypatch.setattr(Failover, "_gather", knowing)
    for server, seconds in zip(late, (25, 32, 39), strict=True):
        world.tier.crash(server, seconds)
    run(world, 70)
    assert (world.tier.generation.number, len(members(world))) == (2, 16)


@pytest.mark.parametrize(("unreached", "makes_way"), [("bc", True), ("b", False)])
def test_a_leader_without_the_checkpoint_that_can_dial_nobody_makes_way(unreached, makes_way):
    rules = elected("a", "abc")
    for name in "bc":
        rules.joined(name, f.Join("model", True), 0)
    assert f.Prepare() in rules.poll(0)
    rules.could_not_fetch(unreached, 1)
    assert (f.Release("a") in rules.poll(1)) == makes_way


def test_failed_meetings_earn_one_term_out_and_each_later_failure_another():
    def complaint(now):
        rules.poll(now)
        rules.elected("b", now)
        (follow,) = (each for each in rules.poll(now) if isinstance(each, f.Follow))
        rules.leader_heartbeat(f.LeaderHeartbeat(False, False, {}), now)
        return follow.join.could_not_meet

    rules = elected("b", "abc")
    rules.could_not_meet("first", 0)
    assert not complaint(1)
    rules.could_not_meet("second", 1)
    assert complaint(2) == "second"
    rules.end("", 40)
    assert not complaint(41)
    rules.could_not_meet("third", 41)
    assert complaint(42) == "third"


def test_a_server_that_returns_while_a_needed_disk_hangs_does_not_stop_training():
    world = run(world_of(3), 20)
    _, hung, lost = members(world)
    world.tier.busy_disk(hung, 1000)
    world.tier.crash(lost, 40)
    assert longest_gap(run(world, 120), "apply", since=50) < 15


@pytest.mark.parametrize(
    ("version", "checkpoint", "due", "said"),
    [
        (1, 1, Checkpoint(), []),
        (0, 0, Checkpoint(), ["learnt"]),
        (1, 0, Checkpoint(), ["saved"]),
        (1, 0, Checkpoint(every_seconds=600), []),
        (1, 0, Checkpoint(every_versions=500), []),
        (1, 0, Checkpoint(every_versions=5), ["saved"]),
    ],
)
def test_a_count_that_stands_still_is_said(version, checkpoint, due, said):
    standstill = Standstill()
    for now in range(100):
        status = Status(mode="async", version=version * now, checkpoint=checkpoint * now // 30)
        notice = standstill.notice(status, due, now)
    assert [word for word in ("learnt", "saved") if word in notice] == said


def test_a_disk_that_hangs_just_as_the_tier_drains_does_not_stop_training():
    world = run(world_of(3), 20)
    _, hung, lost = members(world)
    world.tier.busy_disk(hung, 1000)
    world.tier.crash(lost, 8)
    assert times(run(world, 120), "apply")[-1] > 100


def test_a_resume_lifts_a_stop_that_cannot_be_saved():
    world = run(world_of(3), 20)
    world.tier.crash(members(world)[-1], 1000)
    run(world, 30).tier.stop_requested = True
    run(world, 40).tier.stop_requested = False
    assert times(run(world, 90), "apply")[-1] > 60


def test_an_outage_is_ridden_out_for_five_minutes():
    view = replace(elected("a", "abc").view, seen_at=20, obstacle="the registry does not answer")
    assert [Outage().may_ride(view, 3, 20 + seconds) for seconds in (299, 300)] == [True, False]


def test_training_goes_on_while_the_registry_is_full_and_nothing_is_undone(monkeypatch):
    monkeypatch.setattr(tier, "LONGEST_SAVE_SECONDS", 100)  # for which it is full
    world = run(world_of(4), 20)
    host, view, waiting = world.tier.generation.host, world.tier.view, []
    world.tier.view = lambda: replace(view(), unwritten_since=20, is_full=True)
    host.swap = lambda then, **changes: waiting.append((then, changes))
    run(world, 40).tier.regroup()
    assert longest_gap(run(world, 100), "apply", since=20) < 5 and waiting
    del world.tier.view, host.swap
    for then, changes in waiting:
        host.swap(then, **changes)
    assert (run(world, 130).tier.generation.number, world.tier.failures) == (2, 0)


def test_a_server_whose_disk_proves_full_only_after_its_return_undoes_nothing():
    world = run(world_of(3), 20)
    world.tier.crash(third := members(world)[-1], 8)
    world.tier.busy_disk(third, 16)
    world.tier.fill_disk(third, 100)
    assert longest_gap(run(world, 120), "apply", since=30) < 20
    assert (len(members(run(world, 160))), world.tier.failures) == (3, 1)  # the crash


def test_a_server_that_sits_out_stays_for_the_last_save_if_that_needs_it():
    world = world_of(3)
    sick = members(world)[-1]
    for moment in 10, 20:
        run(world, moment).tier.crash(sick, 1)
    assert len(members(run(world, 42))) == 2
    failures = world.tier.failures
    for server in world.tier.servers:
        world.tier.restart(server, 30)
    assert times(run(world, 120), "commit")[-1] > 100 and world.tier.failures == failures


def test_without_the_refresh_no_weights_are_kept_that_no_trip_needs():
    pipeline = Pipeline(Train(correction="precondition", max_staleness=500), Mock(), 1000)
    assert not pipeline.old_weights()


def test_without_the_refresh_one_slow_trip_keeps_few_copies_of_the_weights():
    pipeline = Pipeline(Train(correction="precondition", max_staleness=500), Mock(), 1000)
    pipeline.forwarded[Mock(computed_at=600, weights_at=None)] = None
    others = {"lending.versions": set(), "stand_ins.versions_in_use": set}
    shard = Mock(pipeline=pipeline, running=[], **others)
    assert len(Shard.versions_in_use(shard)) < 10


@pytest.mark.parametrize("share", [2, 0.2, 0.1])
def test_without_the_refresh_old_weights_stay_within_the_budget(monkeypatch, share):
    train = Train(sequence_length=TOKENS, batch=1, max_staleness=200, correction="precondition")
    offices = [OfficeSpec(f"client-{n}", 20, 0, rtt=0.1 * (n + 1)) for n in range(10)]
    scenario = Scenario(job := make_job(train), offices, 1)
    size, in_use, held = int(share * job.server.memory_mib * 2**20), Shard.versions_in_use, []

    def watched(shard):
        beyond_a_pass = len(in_use(shard)) - 2  # which has the newest weights and its own
        held.append((shard.budget.held + beyond_a_pass * size) / shard.budget.limit)
        return in_use(shard)

    monkeypatch.setattr(Shard, "versions_in_use", watched)
    result = simulate(replace(scenario, costs=replace(scenario.costs, weights_bytes=size)))
    assert result.status.ending == "complete" and max(held) <= 1


@pytest.mark.parametrize("bound", [1, 2, 3])
def test_a_poor_link_does_not_hold_up_saves_under_a_tight_bound(monkeypatch, bound):
    monkeypatch.setattr(tier, "LONGEST_TRIP_SECONDS", 1000)
    job = make_job(Train(sequence_length=TOKENS, window=2, max_staleness=bound), every_seconds=5)
    offices = [OfficeSpec(f"client-{n}", 10**4, 0, rtt=1) for n in range(2)]
    offices.append(OfficeSpec("poor-2", 10**4, 0, 0.6, 12_000))
    costs = replace(Scenario(job, ()).costs, contribution_bytes=2**19)
    world = run(World(Scenario(job, offices, 1, costs=costs)), 400)
    assert longest_gap(world, "commit") < 40


def under_dying_leaders(every, away=0, compute=0.01):
    """Kills each leader in turn from the last save on, and returns how the job ends."""
    offices = [OfficeSpec(f"client-{n}", 2, 8, compute=compute) for n in range(3)]
    world = World(Scenario(JOB, offices, 5))
    while sum(world.referee.newest.record.steps.values()) < 6:
        world.clock.step()
    for (office,) in list(world.processes.values())[:away]:
        office.kill()
    for _ in range(10):
        world.tier.crash(members(world)[0], 2)
        until = world.clock.now + every
        while world.clock.now < until:
            world.clock.step()
            if world.tier.final:
                return world.tier.final.ending
    return None


@pytest.mark.parametrize("every", [25, 50])
def test_leaders_that_keep_dying_share_one_wait_for_the_last_scores(every):
    assert under_dying_leaders(every, away=2) == "complete"
