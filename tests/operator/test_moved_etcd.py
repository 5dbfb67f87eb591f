"""The addresses of etcd that a node knows lead nowhere, or to another etcd."""

import asyncio
import shutil
import threading
import time
from contextlib import closing
from dataclasses import replace as replace_field
from pathlib import Path

import msgspec
import pytest
from msgspec.structs import replace
from ports import reserved_address

from splitlap.errors import UserError
from splitlap.job import Job, Model
from splitlap.lab.etcd import LocalEtcd
from splitlap.lab.network.base import loopback_hosts
from splitlap.operator import control
from splitlap.operator.cluster import Cluster, init_cluster
from splitlap.operator.recovery import recover
from splitlap.operator.status import read_status
from splitlap.server import absentees, node, peers
from splitlap.server.enrol import ServerIdentity, open_server, serve
from splitlap.server.watch import Watch
from splitlap.storage import etcd_gateway
from splitlap.storage.commit import HEAD_KEY, JOB_KEY, Ahead, Commit
from splitlap.storage.registry import RegistryUnavailable, open_registry
from splitlap.storage.roster import Roster
from splitlap.wire.sockets import split_address

JOB, CLUSTER = Job(Model("m")), Path("cluster")


@pytest.fixture(autouse=True)
def in_own_folder(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


@pytest.fixture(autouse=True)
def patience(monkeypatch):
    """A busy machine's delay is not taken for a member or a server that has gone."""
    monkeypatch.setattr(etcd_gateway, "MEMBER_SECONDS", 60)
    for deadline in "CENSUS_SECONDS", "SILENCE_SECONDS":
        monkeypatch.setattr(peers, deadline, 60)


def until(call):
    while True:
        try:
            if result := call():
                return result
        except RegistryUnavailable:
            pass
        time.sleep(0.05)


def change_flags(etcd, member, *flags):
    """Of two flags with one name, etcd takes the last."""
    command = etcd.command
    etcd.command = lambda each: [*command(each), *(flags if each == member else ())]


def alone(etcd):
    change_flags(etcd, 0, "--initial-cluster=member-0=unix://peer:0")


def grow(etcd):
    """From member 0 alone. The others join one by one, so the id is that of the first."""
    alone(etcd)
    etcd.start(0)
    etcd.wait_until_ready()
    gateway = etcd_gateway.Gateway(etcd.settings)
    for member in 1, 2:
        request = {"peerURLs": [f"unix://peer:{member}"]}
        until(lambda request=request: gateway.call("cluster/member/add", request, dict))
        members = ",".join(f"member-{each}=unix://peer:{each}" for each in range(member + 1))
        flags = f"--initial-cluster={members}", "--initial-cluster-state=existing"
        change_flags(etcd, member, *flags)
        etcd.start(member)
        until(lambda member=member: not at(etcd, member).get("any"))


def at(etcd, member):
    return open_registry(replace(etcd.settings, endpoints=(etcd.settings.endpoints[member],)))


@pytest.mark.parametrize("was_founder", [False, True])
def test_a_member_that_returns_as_an_empty_etcd_of_its_own_is_passed_over(
    tmp_path, monkeypatch, request, was_founder
):
    monkeypatch.setattr(etcd_gateway, "UNRIVALLED_SECONDS", 0.2)
    etcd = LocalEtcd(tmp_path / "etcd", list(loopback_hosts("abc").values()))
    request.addfinalizer(etcd.stop)
    for member in range(3):  # or it waits 5 s before each addition
        change_flags(etcd, member, "--strict-reconfig-check=false")
    grow(etcd) if was_founder else etcd.start()
    init_cluster(CLUSTER, JOB, etcd.settings)
    running = at(etcd, 0)
    until(lambda: len(running.learn_endpoints()) == 3)
    etcd.stop(0)
    shutil.rmtree(etcd.folder / "member-0")
    alone(etcd)
    change_flags(etcd, 0, "--listen-peer-urls=unix://apart:0")
    etcd.start(0)
    until(lambda: not at(etcd, 0).get(JOB_KEY) and at(etcd, 1).get(JOB_KEY))

    assert running.get(JOB_KEY) and control.current_job(CLUSTER) == JOB
    etcd.stop(2)
    monkeypatch.setattr(etcd_gateway, "MEMBER_SECONDS", 3)
    with pytest.raises(RegistryUnavailable, match="another etcd"):  # and no quorum is left
        running.get(JOB_KEY)
    etcd.stop(1)
    assert running.get(JOB_KEY) is None  # as when a recovery begins
    assert {*running.learn_endpoints()} == {*etcd.settings.endpoints}
    etcd.start(1)
    etcd.start(2)
    until(lambda: running.get(JOB_KEY))


@pytest.mark.parametrize("is_revoked", [False, True])
def test_the_operator_learns_from_a_server_where_etcd_has_gone(tmp_path, is_revoked):
    with LocalEtcd(tmp_path / "etcd", list(loopback_hosts("a").values())) as etcd:
        cluster = init_cluster(CLUSTER, JOB, etcd.settings)
        cluster.invite_server("s0", reserved_address(), Path("s0"))
        server = open_server(Path("s0"))
        server.roster.read()
        if is_revoked:
            cluster.revoke("s0")
        etcd.stop()
        moved = (f"{etcd.settings.endpoints[0].rpartition(':')[0]}:23799",)
        etcd.settings = replace(etcd.settings, endpoints=moved)
        etcd.start()
        server.registry.learn_endpoints(moved)

        async def beside_the_server():
            host, port = split_address(server.address)
            with closing(await serve(server, host, port, pytest.fail, lambda _: 60)):
                await asyncio.to_thread(read_status, CLUSTER)

        if is_revoked:
            with pytest.raises(UserError, match="did not answer"):
                asyncio.run(beside_the_server())
        else:
            asyncio.run(beside_the_server())
            assert control.current_job(CLUSTER) == JOB  # with the server gone


@pytest.fixture
def two_etcds(tmp_path, monkeypatch, request):
    """Of one member each, with one authority."""
    monkeypatch.setattr(etcd_gateway, "UNRIVALLED_SECONDS", 600)
    etcd = LocalEtcd(tmp_path / "etcd", list(loopback_hosts("ab").values()))
    request.addfinalizer(etcd.stop)
    for member in 0, 1:
        change_flags(etcd, member, f"--initial-cluster=member-{member}=unix://peer:{member}")
        etcd.start(member)
        until(lambda member=member: not at(etcd, member).get("any"))
    return etcd, *(replace(etcd.settings, endpoints=(x,)) for x in etcd.settings.endpoints)


def beside(server, call):
    async def serving():
        host, port = split_address(server.address)
        with closing(await serve(server, host, port, pytest.fail, lambda _: 60)):
            return await asyncio.to_thread(call)

    server.roster.read()
    return asyncio.run(serving())


@pytest.mark.parametrize("is_invited_again", [False, True])
def test_a_server_that_a_move_left_behind_leads_no_command_back(two_etcds, is_invited_again):
    etcd, old, new = two_etcds
    init_cluster(CLUSTER, JOB, old).invite_server("s0", reserved_address(), Path("s0"))
    left = open_server(Path("s0"))
    Watch(left, Path("state"))._disk.shutdown()
    recover(moved := Cluster.open(CLUSTER, new), [Path("state")])
    moved.keep_settings()
    if is_invited_again:
        moved.invite_server("s0", left.address, Path("s0"))
    etcd.stop(1)
    with pytest.raises(UserError, match="did not answer"):
        beside(left, lambda: read_status(CLUSTER))


def test_a_server_does_not_believe_an_invite_that_was_replaced_at_its_address(two_etcds):
    cluster = init_cluster(CLUSTER, JOB, two_etcds[1])
    for name in "s0", "s1":
        cluster.invite_server(name, reserved_address(), Path(name))
    ended, asker = open_server(Path("s0")), open_server(Path("s1"))

    def ask():
        assert asyncio.run(asker.ask_endpoints())
        cluster.invite_server("s0", ended.address, Path("s0"))
        asker.roster.read()
        return asyncio.run(asker.ask_endpoints())

    assert not beside(ended, ask)


@pytest.mark.parametrize("who", ["operator", "server"])
def test_whoever_knows_only_an_empty_etcd_asks_the_servers(two_etcds, who):
    etcd, old, new = two_etcds
    cluster = init_cluster(CLUSTER, JOB, old)
    for name in "s0", "s1":
        cluster.invite_server(name, reserved_address(), Path(name))
    for key, entry in cluster.shared.scan("").items():
        at(etcd, 1).put(key, entry.value)
        cluster.shared.delete(key)
    running = replace_field(open_server(Path("s0")), registry=open_registry(new))
    running = replace_field(running, roster=Roster(running.registry))
    if who == "operator":
        assert beside(running, lambda: control.current_job(CLUSTER)) == JOB
    else:
        assert beside(running, lambda: Watch(open_server(Path("s1")), Path("state")).job) == JOB


def test_a_server_believes_a_new_invite_at_a_revoked_ones_address(two_etcds):
    cluster, address = init_cluster(CLUSTER, JOB, two_etcds[1]), reserved_address()
    cluster.invite_server("old", address, Path("old"))
    cluster.revoke("old")
    cluster.invite_server("s0", address, Path("s0"))
    cluster.invite_server("s1", reserved_address(), Path("s1"))
    asker = open_server(Path("s1"))
    assert beside(open_server(Path("s0")), lambda: asyncio.run(asker.ask_endpoints()))


def test_a_server_that_a_move_left_behind_leads_no_new_invite_back(two_etcds):
    _, old, new = two_etcds
    cluster = init_cluster(CLUSTER, JOB, old)
    for name in "s0", "s1":
        cluster.invite_server(name, reserved_address(), Path(name))
    left = Watch(open_server(Path("s0")), Path("state"))
    left._disk.shutdown()
    recover(moved := Cluster.open(CLUSTER, new), [Path("state")])
    moved.keep_settings()
    moved.invite_server("s1", left.roster.servers["s1"], Path("s1"))
    called, news = open_server(Path("s1")), [*left.roster.members.values()]
    called.overheard[left.roster.members["s0"].serial] = peers.TellKnown(news, old.endpoints)
    assert not asyncio.run(called.ask_endpoints())


def test_a_server_keeps_its_word_on_an_empty_etcd_while_it_asks_for_another(two_etcds, monkeypatch):
    cluster = init_cluster(CLUSTER, JOB, two_etcds[1])
    cluster.invite_server("s0", reserved_address(), Path("s0"))
    cluster.shared.put(HEAD_KEY, msgspec.json.encode(seen := Commit(generation=3)))
    Watch(server := open_server(Path("s0")), Path("state"))._disk.shutdown()
    for key in cluster.shared.scan(""):
        cluster.shared.delete(key)
    words, renewed = [], threading.Event()

    def hold(key, word, _):
        words.append((key, word))
        if len(words) == 2:
            renewed.set()
        return word

    async def silent_peers(_):
        await asyncio.to_thread(renewed.wait, 60)
        raise UserError("enough")

    monkeypatch.setattr(server.registry, "hold", hold)
    monkeypatch.setattr(ServerIdentity, "ask_endpoints", silent_peers)
    with pytest.raises(UserError, match="enough"):
        asyncio.run(node._first_look(server, Path("state")))
    (key, word), again = words[:2]
    assert again == (key, word)  # only the same text renews a lease
    assert (key, msgspec.json.decode(word, type=Ahead).position) == ("ahead/s0", seen.position)
    assert not asyncio.run(absentees._answers(server))  # so it listens
