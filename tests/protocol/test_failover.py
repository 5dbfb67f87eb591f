"""Who leads, who sits out, and how long a fault of the servers stops the job. Time is virtual."""

from dataclasses import replace
from itertools import pairwise

import pytest

from simulator import links, tier
from simulator.referee import Violation
from simulator.scenario import TOKENS, Fault, OfficeSpec, Scenario, draw, make_job
from simulator.world import World
from splitlap.job import Train
from splitlap.protocol import failover_messages as f
from splitlap.protocol import replication
from splitlap.protocol.generation import Failover
from splitlap.protocol.leader.placement import Placement
from splitlap.protocol.lineup import Lineup, left_out
from splitlap.protocol.status import ServerLoad
from splitlap.protocol.tier_messages import Report

JOB = make_job(Train(sequence_length=TOKENS, window=2), every_seconds=5)


def world_of(servers, *faults, offices=4, **more):
    """A job that outlasts any test."""
    specs = tuple(OfficeSpec(f"client-{n}", 10**4, 0, rtt=0.5) for n in range(offices))
    world = World(Scenario(JOB, specs, servers, faults, **more))
    return run(world, 3)


def run(world, until):
    while world.clock.now < until:
        world.clock.step()
    return world


def times(world, event, **fields):
    logs = (log for node, log in world.referee.events.items() if node.startswith("server"))
    found = (e for log in logs for e in log if e["event"] == event and e.items() >= fields.items())
    return sorted(each["time"] for each in found)


def longest_gap(world, event, since=0):
    moments = [since, *(time for time in times(world, event) if time > since), world.clock.now]
    return max(later - earlier for earlier, later in pairwise(moments))


def members(world):
    return list(world.tier.generation.servers)


def notice(world):
    return world.tier.generation.host.rules.notice


@pytest.mark.parametrize(
    ("fault", "rank", "seconds"),
    [("crash", 0, 1), ("crash", 1, 2), ("lose_power", 0, 7), ("pause", 0, 7), ("pause", 1, 7)],
)
def test_updates_resume_soon_after_a_servers_loss(fault, rank, seconds):
    world = run(world_of(5), 20)
    getattr(world.tier, fault)(members(world)[rank], 100)
    assert longest_gap(run(world, 50), "apply", since=20) < 10
    assert times(world, "resume", generation=2)[-1] < 20 + seconds


def test_one_followers_crash_costs_sixteen_servers_one_regrouping_and_no_download():
    world = run(world_of(16, block_bytes=144 * 2**20), 40)
    assert times(world, "commit")
    world.tier.crash(members(world)[5], 100)
    assert longest_gap(run(world, 70), "apply", since=40) < 10
    assert (world.tier.generation.number, len(members(world))) == (2, 15)
    assert world.tier.network.checkpoint_bytes_sent == 0


def test_a_server_that_returns_catches_up_and_joins_however_slow_the_whole_tier_is():
    world = run(world_of(4, block_bytes=2**22, tier_rate=2**20), 60)
    lost = members(world)[-1]
    world.tier.machines[lost].disk.clear()
    world.tier.crash(lost, 20)
    run(world, 200)
    assert (world.tier.generation.number, len(members(world))) == (3, 4)
    assert world.tier.network.checkpoint_bytes_sent == 2 * world.scenario.checkpoint_bytes


def test_a_server_with_a_slow_link_catches_up_while_the_others_train():
    world = run(world_of(5, block_bytes=2**23), 20)
    lost = members(world)[-1]
    world.tier.machines[lost].download_slowdown = 200  # 40 s for a checkpoint
    world.tier.crash(lost, 20)
    assert f"{lost} sits out: it is still fetching" in notice(run(world, 60))
    assert f"{lost} sits out: it took" in notice(run(world, 100))
    assert run(world, 200).tier.generation.number == 2
    assert longest_gap(world, "apply", since=25) < 3
    world.tier.machines[lost].download_slowdown = 1
    assert lost in members(run(world, 280))


def test_a_link_that_slows_just_as_its_server_joins_costs_a_short_wait():
    world = run(world_of(5, block_bytes=2**23), 20)
    lost = members(world)[-1]
    world.tier.crash(lost, 20)
    while not world.tier.machines[lost].memory:
        world.clock.step()
    world.tier.machines[lost].download_slowdown = 1000
    assert longest_gap(run(world, 150), "apply", since=25) < 15
    assert (world.tier.generation.number, len(members(world))) == (3, 4)


def test_a_poor_link_costs_only_its_own_office_and_is_not_cut_off_while_bytes_flow(monkeypatch):
    """At 0.2 Mbit/s the whole client block takes twice as long as an office may stay silent."""
    monkeypatch.setattr(tier, "LONGEST_TRIP_SECONDS", 200)  # a trip may wait behind that block
    good = [OfficeSpec(f"client-{n}", 10**4, 1, rtt=1) for n in range(16)]
    poor = [OfficeSpec(f"poor-{n}", 10**4, 1, 0.6, 25_000 * 2**n) for n in range(4)]
    costs = replace(Scenario(JOB, ()).costs, contribution_bytes=2**19)
    worlds = [run(World(Scenario(JOB, x, 2, costs=costs)), 200) for x in (good, good + poor)]
    alone, mixed = (len(times(world, "apply", client="client-0")) for world in worlds)
    assert mixed > 0.9 * alone
    assert longest_gap(worlds[1], "commit") < 40
    assert not times(worlds[1], "expel")
    assert all(times(worlds[1], "apply", client=office.name) for office in poor)


@pytest.mark.parametrize("fault", ["busy_disk", "fill_disk"])
def test_any_three_disks_will_do(fault):
    world = run(world_of(5), 20)
    for name in members(world)[:2]:
        getattr(world.tier, fault)(name, 300)
    assert longest_gap(run(world, 60), "commit", since=20) < 10
    assert world.tier.generation.number == 1


def test_the_referee_notices_a_save_that_waits_for_one_disk(monkeypatch):
    monkeypatch.setattr(replication, "LEAST_PATIENCE_SECONDS", 1000)
    with pytest.raises(Violation, match="a save took"):
        test_any_three_disks_will_do("busy_disk")


@pytest.mark.parametrize("faults", [[], [Fault("slow_server", 4, 0.5, 0)]])
def test_the_referee_notices_a_trip_that_never_ends(faults):
    world = run(world_of(3, *faults, server_compute=0.04), 20)
    world.tier.processes["server-1"].member.shard._next_pass = lambda _: None
    with pytest.raises(Violation, match="a trip took"):
        run(world, 60)


def test_an_offices_last_trip_is_not_passed_over_for_long():
    World(draw(9865)).run()


def test_the_referee_notices_a_drain_that_never_ends():
    world = run(world_of(3), 20)
    world.tier.generation.leader._wrap_up = lambda _: None
    world.tier.regroup()
    with pytest.raises(Violation, match="a drain took"):
        run(world, 60)


def notices_until(world, seconds):
    said = set()
    while world.clock.now < seconds:
        world.clock.step()
        said.add(world.tier.generation.host.rules.notice)
    return " ".join(said)


def test_no_disk_is_blamed_for_the_time_that_its_server_was_down():
    said = notices_until(run(world_of(3, Fault("crash_server", 10, 40, 1)), 5), 70)
    assert "Nothing is being saved" in said and "Check the disks" not in said


def test_no_disk_is_blamed_for_a_large_checkpoints_usual_time(monkeypatch):
    monkeypatch.setattr(links, "DISK_BYTES_A_SECOND", 6e7)
    world = run(large_job(), 100)
    assert "Check the disks" not in notices_until(world, 200) and times(world, "commit")


def test_the_status_says_when_a_save_is_late_and_training_goes_on():
    world = world_of(3, Fault("busy_disk", 10, 60, 1))
    assert "Saving is late" in notice(run(world, 40))
    assert "server-1" in notice(world)
    assert not notice(run(world, 80))
    assert longest_gap(world, "apply") < 3


def test_a_server_that_returns_while_nothing_can_be_saved_stops_no_training():
    full = [Fault("fill_disk", 20, 100, number) for number in range(3)]
    world = run(world_of(5, Fault("crash_server", 10, 30, 4), *full), 100)
    assert "Nothing is being saved" in notice(world)
    assert longest_gap(world, "apply", since=20) < 3
    assert len(members(run(world, 140))) == 5


def test_a_drain_whose_checkpoint_cannot_be_saved_is_given_up():
    full = [Fault("fill_disk", 30, 200, number) for number in range(3)]
    world = run(world_of(5, Fault("crash_server", 10, 20, 4), *full), 100)
    assert longest_gap(world, "apply", since=20) < 10
    assert (len(members(run(world, 260))), world.tier.failures) == (5, 1)  # the crash


@pytest.mark.parametrize("rank", [0, 1])
def test_a_slow_server_stays_out_while_slow_and_has_its_share_soon_after(rank):
    world = run(world_of(3, offices=9, server_compute=0.06), 10)
    slow = members(world)[rank]
    world.tier.slow_down(slow, 20)
    run(world, 310)
    assert (world.tier.generation.number, len(members(world))) == (2, 2)
    assert f"{slow} sits out" in notice(world)
    world.tier.slow_down(slow, 1)
    owners = run(world, 370).tier.generation.leader.directory.owners
    assert list(owners.values()).count(slow) >= 2


@pytest.mark.parametrize("max_lag", [0, 2])
@pytest.mark.parametrize("rank", [0, 1])
def test_a_server_whose_steps_are_slow_too_costs_only_its_share_of_long_versions(rank, max_lag):
    train = Train(sequence_length=TOKENS, window=2, batch=32, max_lag=max_lag)
    offices = tuple(OfficeSpec(f"client-{n}", 10**4, 0, rtt=0.2) for n in range(12))
    scenario = Scenario(make_job(train), offices, 3, server_compute=0.3, step_compute=1)
    world = run(World(scenario), 220)
    world.tier.slow_down(members(world)[rank], 10)
    applied = times(run(world, 520), "apply")
    before, after = (sum(at < x <= at + 200 for x in applied) for at in (20, 320))
    assert len(members(world)) == 2 and not world.tier.rollbacks
    assert after > 0.95 * 2 / 3 * before


def large_job(step_compute=0):
    """A checkpoint of 1.2 GB, and versions of about 6 s."""
    train = Train(sequence_length=TOKENS, window=2, batch=40, max_lag=2)
    offices = tuple(OfficeSpec(f"client-{n}", 10**4, 0, rtt=0.2) for n in range(16))
    sizes = {"block_bytes": 4 * 10**8, "step_compute": step_compute}
    return World(Scenario(make_job(train), offices, 4, server_compute=0.3, **sizes))


@pytest.mark.parametrize("step_compute", [0, 2])
def test_a_large_job_leaves_a_slow_server_out_with_no_checkpoint_in_the_way(step_compute):
    world = run(large_job(step_compute), 120)
    world.tier.slow_down(members(world)[1], 10)
    assert len(members(run(world, 220))) == 3
    applied = times(run(world, 520), "apply")
    before, after = (sum(at < x <= at + 100 for x in applied) for at in (20, 320))
    assert len(members(world)) == 3 and not world.tier.failures
    assert world.referee.counts["hand on"] == 1 and after > 0.95 * 3 / 4 * before


def test_large_checkpoints_are_far_apart_from_the_first_and_no_drain_waits_for_one():
    world = run(large_job(), 20)
    leader = world.tier.generation.leader
    while leader.open is None:
        world.clock.step()
    assert world.clock.now > 120
    world.tier.regroup()
    while leader.open is not None:
        assert leader.plan.admitting
        world.clock.step()
    assert run(world, world.clock.now + 60).tier.generation.number == 2


def test_a_start_does_not_wait_long_for_a_loading_server_since_joining_is_cheap():
    view = f.View("abc", frozenset(), frozenset(), "abc", 0, "", JOB, False, False, seen_at=99)
    rules = Failover("a", "model", view, 0)
    rules.checkpoint_bytes = 15 * 10**8
    rules.poll(0), rules.still_loading("c"), rules.elected("a", 0)
    rules.joined("b", f.Join("model", False), 0)
    assert f.Prepare() not in rules.poll(19) and f.Prepare() in rules.poll(20)


def test_servers_that_stand_down_in_turn_meet_once_the_network_heals():
    """Each rested after standing down, so the next found itself alone and stood down too."""
    cuts = [Fault("partition", 10, 20, number) for number in range(3)]
    world = run(world_of(3, *cuts), 45)
    assert times(world, "resign")
    assert world.tier.generation.is_running and len(members(world)) == 3


def test_a_server_that_was_often_slow_is_tried_again_as_soon_as_the_first_time():
    placement = Placement(["a", "b", "c"])
    for now in range(480):
        for server, pace in {"a": 1, "b": 1, "c": 4}.items():
            load = ServerLoad(busy_share=1, seconds_per_micro_batch=pace)
            placement.take_report(server, Report(load, {}), now)
    assert placement.is_slow("c", 479) and not placement.is_slow("c", 540)


def test_a_leader_that_loses_the_registry_is_replaced():
    world = run(world_of(4), 20)
    world.tier.lose_registry(old := members(world)[0], 100)
    assert longest_gap(run(world, 70), "commit", since=20) < 25
    assert members(world)[0] != old


@pytest.mark.parametrize("has_others", [True, False])
def test_a_leader_that_can_renew_its_lease_but_not_commit_makes_way(has_others):
    view = f.View("ab", frozenset(), frozenset(), "a", 1, "a", JOB, False, False, seen_at=0)
    rules = Failover("a", "", view, 0)
    rules.poll(0), rules.elected("a", 0)
    if has_others:
        rules.joined("b", f.Join("", True), 0)
    for now in 12, 14:
        rules.view = replace(view, seen_at=now, unwritten_since=1)
        assert (f.Release("a") in rules.poll(now)) == (has_others and now == 14)


@pytest.mark.parametrize("seen_at", [0, 12])
def test_a_leader_whose_look_at_the_registry_hangs_leads_no_more(seen_at):
    """Such a look never fails, so the view names no obstacle."""
    view = f.View("ab", frozenset(), frozenset(), "ab", 1, "a", JOB, False, False, seen_at=0)
    rules = Failover("a", "", view, 0)
    rules.poll(0), rules.elected("a", 0)
    rules.view = replace(view, seen_at=seen_at)
    rules.poll(13)
    assert (rules.phase == "resting") == (seen_at == 0)


def test_a_follower_that_loses_the_registry_leaves_until_it_is_back():
    world = run(world_of(4), 20)
    world.tier.lose_registry(cut_off := members(world)[1], 60)
    assert cut_off not in members(run(world, 45))
    assert longest_gap(run(world, 70), "commit", since=20) < 25
    assert cut_off in members(run(world, 110))


@pytest.mark.parametrize("rank", [1, 2])
def test_three_servers_save_when_only_one_of_them_reaches_both_others(rank):
    world = run(world_of(3), 20)
    first = members(world)
    world.tier.cut_link(first[0], first[rank], 1000)
    assert longest_gap(run(world, 200), "commit", since=20) < 60
    assert members(world)[0] == first[3 - rank]
    assert len(times(world, "resign")) <= 2


def test_a_leader_does_not_give_up_unsaved_work_for_a_server_that_is_down():
    world = run(world_of(3), 20)
    world.tier.crash(members(world)[1], 1000)
    assert not times(run(world, 200), "resign")


def test_leaders_seldom_give_way_for_a_server_that_none_can_reach():
    world = run(world_of(3), 20)
    world.tier.partition(alone := members(world)[1], 2000)
    run(world, 600)
    assert f"{alone} cannot reach" in notice(world)
    assert world.tier.generation.number <= 10


def test_one_of_two_servers_that_keeps_falling_silent_sits_out():
    world = run(world_of(2), 20)
    flapping = members(world)[1]
    for moment in 40, 60:
        world.tier.pause(flapping, 8)
        run(world, moment)
    assert f"{flapping} sits out: it keeps falling silent" in notice(world)
    assert times(run(world, 80), "commit")[-1] > 60


def waits(arrived: str, predecessor: str) -> bool:
    """Server "a" has taken the lease, and "bcde" are up."""
    view = f.View("abcde", frozenset(), frozenset(), "abcde", 0, "", JOB, False, False, 0)
    rules = Failover("a", "model", view, 0)
    for now, holder in enumerate((predecessor or None, "a")):
        rules.end("it does not answer", now - 0.5)
        rules.poll(now)
        rules.elected(holder, now)
    for name in arrived:
        rules.joined(name, f.Join("model", False), 1)
    return f.Prepare() not in rules.poll(1)


@pytest.mark.parametrize(
    ("arrived", "predecessor", "expected"),
    [("bcd", "", True), ("bcd", "e", False), ("bc", "e", True), ("bcde", "", False)],
)
def test_a_new_leader_waits_for_all_but_the_last_one(arrived, predecessor, expected):
    assert waits(arrived, predecessor) == expected


def excluded_after(*generations):
    """Each generation is the seconds since its followers were last heard, when it ended."""
    lineup = Lineup()
    for silences in generations:
        lineup.note_silence({name: -seconds for name, seconds in silences.items()}, 0)
    return set(lineup.excluded(0))


def test_a_server_sits_out_after_its_second_silence():
    assert excluded_after({"a": 6, "b": 0}) == set()
    assert excluded_after({"a": 6, "b": 0}, {"a": 0, "b": 6}) == set()
    assert excluded_after({"a": 6, "b": 0}, {"a": 6, "b": 0}) == {"a"}


def test_a_leader_that_hears_nobody_blames_nobody():
    assert excluded_after({"a": 6, "b": 6}, {"a": 6, "b": 6}) == set()
    assert excluded_after({"a": 6}, {"a": 6}) == set()


@pytest.mark.parametrize(
    ("unreached", "out"),
    [
        ({"a": [], "b": []}, {}),
        ({"a": ["b"], "b": [], "c": []}, {"b": ["a"]}),
        ({"a": ["b", "c"], "b": ["a"], "c": ["a"]}, {"a": ["b", "c"]}),
        ({"a": ["b"], "b": [], "c": [], "d": ["c"]}, {"c": ["d"], "b": ["a"]}),
    ],
)
def test_few_sit_out_and_no_broken_link_remains(unreached, out):
    assert left_out(unreached) == out


def test_a_server_that_waits_at_a_silent_door_is_not_said_to_be_fetching():
    lineup = Lineup()
    lineup.expect_probes(["a"], 0)
    assert not lineup.notices(f.SILENCE_SECONDS + 1)
    assert lineup.notices(9) == ["a is fetching a checkpoint."]


def test_a_newcomer_sits_out_rather_than_a_member():
    assert left_out({"a": ["b"], "b": ["a"]}, members=["b"]) == {"a": ["b"]}


@pytest.mark.parametrize(("unreached", "former"), [((), ""), ((), "ab"), (("b",), "b")])
def test_a_regrouping_gives_no_healthy_servers_place_to_one_that_cannot_be_reached(
    unreached, former
):
    lineup = Lineup()
    for name in "ab":
        lineup.add(name, f.Join("model", name in former), 0)
    lineup.expect_probes(["a", "b"], 0)
    lineup.probed("a", f.Probed(unreached), False, 0)
    lineup.probed("b", f.Probed(("a",)), False, 0)
    assert lineup.able_to_meet(0) == ["b"]


def test_a_leader_keeps_gathering_while_most_live_servers_are_missing():
    view = f.View("abcde", frozenset(), frozenset(), "abcde", 0, "", JOB, False, False, 0)
    rules = Failover("a", "model", view, 0)
    rules.poll(0)
    rules.elected("a", 0)
    rules.muster.give_up("cde")  # they are not awaited, yet the registry counts them as alive
    rules.joined("b", f.Join("model", False), 1)
    rules.poll(1)
    assert rules.phase == "gathering"


@pytest.mark.parametrize("kill", [False, True])
def test_scoring_the_base_model_stops_neither_training_nor_the_first_save(kill):
    """Each server has 40 s of held-out passes, and a rollback to the base model repeats them."""
    specs = tuple(OfficeSpec(f"client-{n}", 10**4, 1, rtt=0.1) for n in range(400))
    costs = replace(Scenario(JOB, specs).costs, pass_size=1)
    job = make_job(Train(sequence_length=TOKENS, window=2, batch=16), every_seconds=5)
    world = run(World(Scenario(job, specs, 4, costs=costs, server_compute=0.4)), 8)
    assert times(world, "apply") and not times(world, "commit")
    if kill:
        world.tier.crash(members(world)[0], 100)
    assert longest_gap(run(world, 55), "apply", since=8) < 10
    assert times(world, "commit")
