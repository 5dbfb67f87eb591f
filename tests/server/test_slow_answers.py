"""An answer of the registry that comes late does not replace what a server has learnt since."""

import asyncio
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import msgspec
import pytest
from msgspec.structs import replace
from ports import reserved_address

from splitlap.job import Job, Model
from splitlap.operator.cluster import init_cluster
from splitlap.protocol.lifecycle.commands import End, Open
from splitlap.protocol.status import Status
from splitlap.server.enrol import open_server
from splitlap.server.watch import Watch
from splitlap.storage.commit import AHEAD_LEASES, HEAD_KEY, JOB_KEY, OWNER_KEY, Commit, read_commit
from splitlap.storage.registry import RegistrySettings, RegistryUnavailable
from splitlap.wire.credentials import Identity

JOB, ENDED = Job(Model("m")), Status(mode="async", ending="complete")
OFFICES = frozenset({"office"})


@pytest.fixture
def cluster(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    cluster = init_cluster(Path("cluster"), JOB, RegistrySettings(path="cluster/registry.sqlite"))
    cluster.invite_server("s0", reserved_address(), Path("s0.invite"))
    cluster.invite_client("office", Path("office.invite"))
    cluster.registry.put(HEAD_KEY, msgspec.json.encode(Commit(generation=1)))
    return cluster


@pytest.fixture
def watch(cluster):
    return Watch(open_server(Path("s0.invite")), Path("s0").absolute())


@pytest.fixture
def hold(watch, monkeypatch):
    """Holds back the next answer about a key. Returns two events: it is held, and let it go."""
    held, go = threading.Event(), threading.Event()

    def next_answer(method, key):
        call = getattr(watch.server.registry, method)

        def slowly(asked, *more):
            answer = call(asked, *more)
            if asked == key and not held.is_set():
                held.set()
                go.wait()
            return answer

        monkeypatch.setattr(watch.server.registry, method, slowly)
        return held, go

    yield next_answer
    go.set()


def overtake(slow, events, meanwhile):
    async def race():
        held, go = events
        task = asyncio.create_task(slow)
        await asyncio.to_thread(held.wait)
        await meanwhile()
        go.set()
        await task

    asyncio.run(race())


def test_a_slow_look_does_not_bring_back_the_job_from_before_it_was_resolved(cluster, watch, hold):
    resolved, events = replace(JOB, model=Model("m", lora_rank=3)), hold("get", JOB_KEY)

    async def two_looks():
        first = asyncio.create_task(watch.look())
        await asyncio.to_thread(events[0].wait)
        cluster.registry.put(JOB_KEY, msgspec.json.encode(resolved))
        second = asyncio.create_task(watch.look())
        await asyncio.wait([second], timeout=0.5)  # its chance to overtake, if looks can
        events[1].set()
        await asyncio.gather(first, second)

    asyncio.run(two_looks())
    assert watch.job == resolved


@pytest.mark.parametrize(
    "step",
    [Open(("s0",), "m", (1, 1), 0, 0), End(ENDED, JOB, OFFICES)],
    ids=["begins", "ends"],
)
def test_a_slow_look_does_not_undo_the_servers_own_commit(cluster, watch, hold, step):
    before = asyncio.run(watch.take_commit())
    overtake(watch.look(), hold("get", HEAD_KEY), lambda: watch.apply(step))
    commit = read_commit(cluster.registry)[0]
    assert watch.commit == asyncio.run(watch.settled_record()).commit == commit != before


def test_a_slow_commit_does_not_undo_the_resume_that_followed_it(cluster, watch, hold):
    ended = replace(asyncio.run(watch.take_commit()), final=ENDED, endings=1)

    async def resume():
        assert read_commit(cluster.registry)[0] == ended
        cluster.registry.put(HEAD_KEY, msgspec.json.encode(ended.resumed(1.0)))
        await watch.look()

    overtake(watch.apply(End(ENDED, JOB, OFFICES)), hold("swap", HEAD_KEY), resume)
    assert watch.commit == asyncio.run(watch.settled_record()).commit == ended.resumed(1.0)


@pytest.fixture
def office(cluster, watch):
    identity = Identity("invite", "office", cluster.roster.read().members["office"].serial)
    assert watch.server.roster.vouches_for(identity)
    return identity


def test_a_slow_read_of_the_roster_does_not_let_a_revoked_office_back_in(
    cluster, watch, hold, office
):
    roster = watch.server.roster
    cluster.invite_client("other", Path("other.invite"))
    roster.read()
    cluster.invite_client("third", Path("third.invite"))
    cluster.shared.delete("roster/clients/other")  # so that the read has something to write back
    held, go = hold("swap", "roster/clients/other")
    with ThreadPoolExecutor() as threads:
        slow = threads.submit(roster.read)
        held.wait()
        cluster.revoke("office")
        roster.read()
        go.set()
        assert not slow.result().allows(office)
    assert not roster.vouches_for(office)


def test_a_read_from_before_a_revocation_does_not_dispel_the_news_of_it(
    cluster, watch, hold, office
):
    async def revoke():
        cluster.revoke("office")
        assert watch.server.roster.doubt(cluster.refresh().members.values()) == {"office"}

    overtake(watch.look(), hold("get", "roster/changes"), revoke)
    assert not watch.server.roster.vouches_for(office)


def test_a_commit_that_overtakes_a_look_does_not_make_the_registry_outdated(cluster, watch):
    """etcd's first answer of a look has the commit too. A report would wait for a hung disk."""
    registry = watch.server.registry
    get, ahead = registry.get, {}

    def reading_ahead(key):
        if key == OWNER_KEY and not ahead:
            ahead[HEAD_KEY], newer = get(HEAD_KEY), Commit(generation=2)
            cluster.registry.put(HEAD_KEY, msgspec.json.encode(newer))
            watch._witness.note_commit(newer, get(HEAD_KEY).revision, time.monotonic())
        return ahead.get(key) or get(key)

    registry.get = reading_ahead
    asyncio.run(watch.look())
    assert ahead and not watch.obstacle and watch.commit.generation == 2
    assert not cluster.shared.holders(AHEAD_LEASES)


def test_a_hung_disk_does_not_hold_up_the_report_of_an_outdated_registry(
    cluster, watch, monkeypatch
):
    mended = threading.Event()
    monkeypatch.setattr("splitlap.server.witness.copy_names", lambda _: mended.wait())
    cluster.registry.put(HEAD_KEY, msgspec.json.encode(Commit()))
    try:
        with pytest.raises(RegistryUnavailable):
            asyncio.run(asyncio.wait_for(watch.look(), 60))
    finally:
        mended.set()
    assert cluster.shared.holders(AHEAD_LEASES)
