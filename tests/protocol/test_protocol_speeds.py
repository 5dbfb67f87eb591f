"""Servers of different speeds get slots and offices to match."""

from collections import Counter

import pytest

from splitlap.job import Job, Model, Train
from splitlap.protocol.leader.batching import Batching
from splitlap.protocol.leader.core import Leader
from splitlap.protocol.leader.effects import ToShard
from splitlap.protocol.leader.placement import COOL_OFF_SECONDS, Placement
from splitlap.protocol.ledger import Record
from splitlap.protocol.shard.admission import Costs
from splitlap.protocol.shard.core import Shard
from splitlap.protocol.status import ClientLoad, ServerLoad
from splitlap.protocol.tier_messages import Plan, Report, Tally


def batching_with(**wanted: int) -> Batching:
    batching = Batching(list(wanted))
    batching.tallies = {server: Tally(slots_wanted=count) for server, count in wanted.items()}
    return batching


def test_slots_follow_speed_and_not_the_backlog() -> None:
    batching = batching_with(quick=40, tardy=400)
    assert batching.grant(30, (), {"quick": 1, "tardy": 2}) == {"quick": 20, "tardy": 10}
    assert not batching.grant(30, (), {"quick": 1, "tardy": 2})


def test_in_lockstep_the_first_server_out_of_a_merge_does_not_take_every_slot() -> None:
    batching, paces = batching_with(first=12, second=0), {"first": 1, "second": 1}
    batching.tallies["second"] = Tally(merging=True)
    assert not batching.grant(12, (), paces)
    batching.tallies["second"] = Tally(slots_wanted=12)
    assert batching.grant(12, (), paces) == {"first": 6, "second": 6}


def test_slots_that_a_quick_server_cannot_fill_go_to_another() -> None:
    batching = batching_with(quick=3, tardy=400)
    assert batching.grant(30, (), {"quick": 1, "tardy": 2}) == {"quick": 3, "tardy": 27}


@pytest.mark.parametrize(
    ("pace", "lanes", "asked"), [(0.01, 1, 12), (0.01, 4, 48), (0.001, 1, 50), (0.0001, 1, 100)]
)
def test_a_server_asks_only_for_slots_that_it_will_soon_use(pace, lanes, asked) -> None:
    job, costs = Job(model=Model(name="unused")), Costs(1, 1, 1, 1, pass_size=8, lanes=lanes)
    shard = Shard(job, costs, 1, Record(), b"", {"server": "address"})
    shard.set_pace(pace)
    shard.tallying.send(slots_wanted=100, expiring=0, waiting=0, now=0)
    assert shard.tallying.last.slots_wanted == asked


def offices_after_moves(paces: dict[str, float], busy_share: float) -> Counter[str]:
    placement = Placement(list(paces))
    owners = {f"{server}-{n}": server for server in paces for n in range(50)}
    for now in range(COOL_OFF_SECONDS // 2):
        for server, pace in paces.items():
            load = ServerLoad(busy_share=busy_share, seconds_per_micro_batch=pace)
            theirs = {client: ClientLoad() for client in owners if owners[client] == server}
            placement.take_report(server, Report(load, theirs), now)
    owners.update(placement.moves(owners, lambda _: 1, now))
    return Counter(owners.values())


def test_a_server_at_half_speed_keeps_about_half_as_many_offices() -> None:
    counts = offices_after_moves({"a": 0.01, "b": 0.01, "c": 0.02}, busy_share=1)
    assert 30 <= counts["c"] <= 33


def test_a_server_at_a_tenth_keeps_none() -> None:
    assert offices_after_moves({"a": 0.01, "b": 0.01, "c": 0.1}, 1) == {"a": 75, "b": 75}


def test_idle_servers_are_not_judged() -> None:
    counts = offices_after_moves({"a": 0.01, "b": 0.01, "c": 0.1}, busy_share=0.1)
    assert counts == {"a": 50, "b": 50, "c": 50}


def test_a_slow_server_is_given_no_credit_until_it_has_cooled_off() -> None:
    paces = {"a": 0.01, "b": 0.01, "c": 0.1}
    leader = Leader(Job(model=Model(name="unused")), 1, Record(), 1, list(paces), "model", 0)
    for server, pace in [*paces.items()] * 2:
        load = ServerLoad(busy_share=1, seconds_per_micro_batch=pace)
        leader.from_shard(server, Report(load, {}), 0)

    def credit_at(now: float) -> dict[str, int | None]:
        sent = [each for each in leader.poll(now) if isinstance(each, ToShard)]
        return {x.server: x.message.most_credit for x in sent if isinstance(x.message, Plan)}

    assert credit_at(1) == {"a": None, "b": None, "c": 0}
    assert credit_at(COOL_OFF_SECONDS + 1) == {"a": None, "b": None, "c": None}


def test_a_slow_server_is_tried_again_soon_and_later_if_it_is_still_slow() -> None:
    placement, now = Placement(["a", "b", "c"]), 0

    def cool_off() -> int:
        nonlocal now
        for server, pace in [("a", 1), ("b", 1), ("c", 4), ("c", 4)]:
            load = ServerLoad(busy_share=1, seconds_per_micro_batch=pace)
            placement.take_report(server, Report(load, {}), now)
        began = now
        while placement.is_slow("c", now):
            now += 1
        return now - began

    assert [cool_off() for _ in range(4)] == [15, 30, 60, 60]
    now += COOL_OFF_SECONDS + 1
    assert cool_off() == 15


def test_a_version_stops_waiting_for_a_server_after_one_slow_report() -> None:
    paces = {"a": 0.01, "b": 0.01, "c": 0.1}
    job = Job(model=Model(name="unused"), train=Train(batch=4))
    leader = Leader(job, 1, Record(), 1, list(paces), "model", 0)
    leader.from_shard("a", Tally(done=4), 0)
    leader.from_shard("c", Tally(scheduled=1), 0)
    leader.poll(0)
    assert leader.version == 0
    for server, pace in paces.items():
        load = ServerLoad(busy_share=1, seconds_per_micro_batch=pace)
        leader.from_shard(server, Report(load, {}), 0)
    leader.poll(0)
    assert leader.version == 1
    assert not leader.placement.is_slow("c", 0)


def leader_with(paces: dict[str, float], slow_reports: int, open_trips: int) -> Leader:
    """Each server has one office, of its own name."""
    leader = Leader(Job(model=Model(name="unused")), 1, Record(), 1, list(paces), "model", 0)
    leader.directory.owners = {server: server for server in paces}
    for server in sorted(paces, key=paces.__getitem__) * slow_reports:
        load = ServerLoad(busy_share=1, seconds_per_micro_batch=paces[server])
        leader.from_shard(server, Report(load, {server: ClientLoad()}), 0)
        leader.from_shard(server, Tally(open_trips=open_trips), 0)
    return leader


@pytest.mark.parametrize(("open_trips", "shut"), [(30, {"c"}), (5, set())])
def test_one_slow_report_stops_credit_only_while_the_server_has_work(open_trips, shut) -> None:
    leader = leader_with({"a": 0.01, "b": 0.01, "c": 0.1}, 1, open_trips)
    sent = [each for each in leader.poll(1) if isinstance(each, ToShard)]
    plans = {x.server: x.message for x in sent if isinstance(x.message, Plan)}
    assert {server for server, plan in plans.items() if plan.most_credit == 0} == shut


@pytest.mark.parametrize(("offices", "visits"), [(400, 16), (5000, 2)])
def test_comings_and_goings_share_a_visit_to_thousands_of_offices(offices, visits) -> None:
    leader, count = leader_with({"a": 0.01}, 0, 0), 0
    leader.set_roster(frozenset(map(str, range(offices))))
    for tick in range(16):
        leader.measures.crew.is_outdated = True
        leader.poll(tick / 16)
        count += not leader.measures.crew.is_outdated
    assert count == visits


def test_an_office_that_has_just_moved_to_a_slow_server_moves_on_at_once() -> None:
    placement = leader_with({"a": 0.01, "b": 0.01, "c": 0.1}, 2, 0).placement
    owners = {server: server for server in "abc"}
    assert placement.moves(owners, lambda _: 1, 1)
    assert not placement.moves(owners, lambda _: 1, 2)
    placement.arrived("c")  # it connected again, and to the same server
    assert placement.moves(owners, lambda _: 1, 3)


@pytest.mark.parametrize(
    ("paces", "open_trips", "laggards"),
    [
        ({"a": 0.1, "b": 0.01, "c": 0.01}, 30, ["a"]),
        ({"a": 0.1, "b": 0.01, "c": 0.01}, 300, []),
        ({"a": 0.01, "b": 0.01, "c": 0.1}, 30, []),
        ({"a": 0.04, "b": 0.01, "c": 0.01}, 30, []),
    ],
)
def test_only_a_slow_leader_with_little_work_goes_before_its_offices(paces, open_trips, laggards):
    leader = leader_with(paces, 2, open_trips)
    leader.plan = Plan(admitting=True)
    assert not leader.laggards
    leader.placement.moves(leader.directory.owners, lambda _: 1, 0)
    assert leader.laggards == laggards


def test_small_offices_make_room_for_a_large_one() -> None:
    sizes, placement = {"large": 20} | {f"small-{n}": 1 for n in range(40)}, Placement(["a", "b"])
    placement.take_report("a", Report(ServerLoad(), dict.fromkeys(sizes, ClientLoad())), 0)
    moved = dict(placement.moves(dict.fromkeys(sizes, "a"), sizes.__getitem__, 0))
    assert len(moved) > 25 and "large" not in moved


def test_a_version_waits_for_the_one_ration_that_a_slow_server_gets_at_a_time() -> None:
    batching, paces = Batching(["quick", "slow"]), {"quick": 1, "slow": 30}
    batching.tallies = {server: Tally(slots_wanted=9) for server in paces}
    assert batching.grant(8, {"slow"}, paces) == {"quick": 7, "slow": 1}
    batching.tallies["quick"] = Tally(slots_received=7, done=8)
    assert not batching.grant(99, {"slow"}, paces)
    assert not batching.is_full(8, {"slow"})
    batching.tallies["slow"] = Tally(slots_received=1, done=1, slots_wanted=9)
    assert batching.is_full(8, {"slow"})
    assert not batching.grant(99, {"slow"}, paces, hurry=True)


def test_a_slow_server_gets_a_slot_though_expiring_trips_fill_every_batch() -> None:
    batching, paces = Batching(["quick", "slow"]), {"quick": 1, "slow": 30}
    batching.tallies = {"quick": Tally(done=1), "slow": Tally(slots_wanted=1)}
    assert not batching.grant(1, {"slow"}, paces)
    batching.close(1)
    batching.tallies["quick"] = Tally(scheduled=1, expiring=1)
    assert batching.grant(1, {"slow"}, paces) == {"slow": 1}
    batching.tallies["slow"] = Tally(slots_received=1, done=1, slots_wanted=1)
    assert not batching.grant(1, {"slow"}, paces)
