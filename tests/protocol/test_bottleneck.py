"""Which stage the status blames."""

import pytest

from splitlap.job import Job, Model, Train
from splitlap.protocol.leader.core import Leader
from splitlap.protocol.leader.overview import overview
from splitlap.protocol.ledger import Account, Record
from splitlap.protocol.status import ClientLoad, ServerLoad
from splitlap.protocol.tier_messages import Report


@pytest.mark.parametrize(
    ("max_tokens", "its_work", "stage"),
    [(None, 100, "upload"), (None, 10, "client compute"), (1000, 100, "client compute")],
)
def test_one_slow_link_is_blamed_only_if_the_job_waits_for_it(max_tokens, its_work, stage):
    accounts = {"a": Account("", 100), "b": Account("", 100), "far": Account("", its_work)}
    job = Job(Model("any"), train=Train(max_tokens=max_tokens))
    leader = Leader(job, 1, Record(accounts=accounts), 1, ["server"], "", 0)
    loads = dict.fromkeys(accounts, ClientLoad(0.05)) | {"far": ClientLoad(0.05, 0.2)}
    leader.from_shard("server", Report(ServerLoad(busy_share=0.5), loads), 1)
    assert overview(leader, 0, 0).bottleneck == stage


@pytest.mark.parametrize(("trip_seconds", "stage"), [(0.06, "client compute"), (1, "servers")])
def test_an_office_that_mostly_waits_is_not_blamed(trip_seconds, stage):
    leader = Leader(Job(Model("any")), 1, Record(accounts={"a": Account("", 100)}), 1, ["s"], "", 0)
    loads = {"a": ClientLoad(0.05, trip_seconds=trip_seconds)}
    leader.from_shard("s", Report(ServerLoad(busy_share=0.5), loads), 1)
    assert overview(leader, 0, 0).bottleneck == stage


def test_idle_servers_are_not_blamed_for_an_office_that_may_use_them_all():
    leader = Leader(Job(Model("any")), 1, Record(accounts={"a": Account("", 100)}), 1, ["s"], "", 0)
    leader.directory.owners["a"], leader.broker.reach["s"], leader.batching.max_lag = "s", 3, 2
    loads = {"a": ClientLoad(0.05, trip_seconds=1)}
    leader.from_shard("s", Report(ServerLoad(busy_share=0.5), loads), 1)
    assert overview(leader, 0, 0).bottleneck == "round trips"


@pytest.mark.parametrize(
    ("busy", "waits", "trip_seconds", "stage"),
    [
        (0.5, {"versions": 0.4, "offices": 0.1}, 1, "versions"),
        (0.5, {"versions": 0.1, "exchange between servers": 0.3}, 1, "exchange between servers"),
        (0.5, {"room for graphs": 0.5}, 1, "room for graphs"),
        (0.5, {"versions": 0.5}, 0.06, "client compute"),
        (1, {"repeats": 0.2}, 1, "room for graphs"),
        (1, {"versions": 0.2}, 1, "servers"),  # the other lanes have the idle ones' cores
    ],
)
def test_lanes_that_wait_with_work_in_hand_are_named(busy, waits, trip_seconds, stage):
    leader = Leader(Job(Model("any")), 1, Record(accounts={"a": Account("", 100)}), 1, ["s"], "", 0)
    loads = {"a": ClientLoad(0.05, trip_seconds=trip_seconds)}
    leader.from_shard("s", Report(ServerLoad(busy_share=busy), loads, waits=waits), 1)
    assert overview(leader, 0, 0).bottleneck == stage
