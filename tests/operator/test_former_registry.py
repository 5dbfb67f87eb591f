"""A recovery that moves the cluster takes the registry that it leaves as evidence."""

import asyncio
import shutil
from contextlib import closing, suppress
from pathlib import Path
from unittest.mock import Mock, patch

import pytest
from msgspec.structs import replace
from ports import reserved_address
from test_recovery import JOB, S0, S1, cluster, commit, look, lose, recovered, write  # noqa: F401

from simulator.lifecycle import operator
from simulator.lifecycle.world import simulate
from splitlap.errors import UserError
from splitlap.lab.etcd import LocalEtcd
from splitlap.operator import control
from splitlap.operator.cluster import Cluster, init_cluster
from splitlap.operator.recovery import recover
from splitlap.protocol.lifecycle.recovery import NoServerHas, plan_recovery
from splitlap.protocol.lifecycle.state import Commit
from splitlap.server import absentees, peers
from splitlap.server.enrol import open_server, serve
from splitlap.server.revocations import ask_peers
from splitlap.server.watch import Watch
from splitlap.storage import etcd_gateway
from splitlap.storage.commit import OWNER_KEY
from splitlap.storage.registry import RegistrySettings, RegistryUnavailable
from splitlap.wire.sockets import split_address

CLUSTER, NEW = Path("cluster"), RegistrySettings(path="new.sqlite")


def moved(*folders, number=None):
    return recover(Cluster.open(CLUSTER, NEW), folders, number)


def test_a_move_plans_what_a_recovery_in_place_would_in_any_story(monkeypatch):
    def outcome(evidence):
        try:
            return plan_recovery(evidence)
        except UserError as error:
            return str(error)
        except NoServerHas as lack:
            return lack.commits

    def compared(evidence):
        empty = replace(evidence, current=Commit(), stored=[], ended={}, pending=None, reports={})
        for new in empty, evidence:  # the second is the same etcd, by another way in
            assert outcome(replace(new, former=evidence)) == outcome(evidence)
        assert outcome(replace(evidence, former=empty)) == outcome(evidence)
        return plan_recovery(evidence)

    monkeypatch.setattr(operator, "plan_recovery", compared)
    assert sum(simulate(seed)["steps back"] for seed in range(150)) > 100


def test_a_move_keeps_a_step_back_and_a_stop_that_no_server_has_seen(cluster):  # noqa: F811
    commit(cluster, first := write(S0, 1), write(S0, 2)), look(S0)
    recovered(S0, number=1)
    control.request_stop(CLUSTER)
    before = cluster.shared.scan("")
    after = moved(S0)
    assert after.checkpoints == (first,) and after.orders.is_stopping
    assert cluster.shared.scan("") | {OWNER_KEY: None} == before | {OWNER_KEY: None}


def test_no_server_or_command_uses_the_registry_that_a_move_has_left(cluster):  # noqa: F811
    commit(cluster, first := write(S0, 1)), look(S0)
    assert moved(S0).checkpoints == moved(S0).checkpoints == (first,)
    with pytest.raises(RegistryUnavailable, match="Invite this server again"):
        look(S1)
    with pytest.raises(UserError, match="has moved"):
        control.request_stop(CLUSTER)
    assert recovered(S0) == (first,) and look(S1).commit.checkpoints == (first,)


def moved_while_down(folder=CLUSTER):
    new = RegistrySettings(path=str(Path("new.sqlite").resolve()))
    with patch.object(Cluster, "former_registry", side_effect=RegistryUnavailable("down")):
        recover(there := Cluster.open(folder, new), [S0])
    there.keep_settings()
    return there


def while_serving(server, call):
    async def hear(channel):
        server.take_revocations((await channel.receive(peers.DECODER)).all_revocations)

    async def serving():
        with closing(await serve(server, *split_address(server.address), hear, lambda _: 60)):
            await asyncio.to_thread(call)

    server.roster.read()
    asyncio.run(serving())


@pytest.mark.parametrize(
    "told_by",
    [
        "a server that has moved",
        "a server that has moved, and calls later",
        "an office",
        "the move",
        pytest.param("nobody", marks=pytest.mark.xfail(strict=True, raises=pytest.fail.Exception)),
    ],
)
def test_nor_one_that_was_down_during_the_move(cluster, monkeypatch, told_by):  # noqa: F811
    commit(cluster, write(S0, 1)), look(S0)
    left = open_server(Path("s1.invite"))
    if told_by == "the move":
        while_serving(left, moved_while_down)
    else:
        there = moved_while_down()
        there.invite_server("s0", there.roster.read().servers["s0"], Path("s0.invite"))
        new = look(S0)
        assert new.roster.servers.keys() == {"s0", "s1"}
    if told_by == "a server that has moved":
        while_serving(new.server, lambda: asyncio.run(ask_peers(left, S1)))
    if told_by == "a server that has moved, and calls later":
        monkeypatch.setattr(absentees, "TELL_SECONDS", 0)
        monkeypatch.setattr(Watch, "record", Mock(endpoints=("https://new",)))

        async def tell_until_heard():
            telling = asyncio.create_task(absentees.keep_telling(new))
            while not left.roster.heard:
                await asyncio.sleep(0.05)
            telling.cancel()

        while_serving(left, lambda: asyncio.run(asyncio.wait_for(tell_until_heard(), 60)))
    if told_by == "an office":  # which keeps what any server tells it
        left.take_revocations(new.roster.revocations)
    with pytest.raises(UserError, match="new invite"):
        Watch(left, S1.resolve())  # whose disk thread may outlive the test's folder


def test_a_second_folder_that_follows_such_a_move_ends_no_new_invite(cluster):  # noqa: F811
    commit(cluster, write(S0, 1)), look(S0)
    shutil.copytree(CLUSTER, "second")
    moved_while_down().invite_server("s0", reserved_address(), Path("s0.invite"))
    look(S0)
    moved_while_down(Path("second"))
    assert look(S0).commit.newest.number == 1


@pytest.mark.parametrize("known_to", ["the registry", "a waiting server"])
def test_a_move_gives_up_no_saved_work_unasked(cluster, monkeypatch, known_to):  # noqa: F811
    monkeypatch.setattr("splitlap.server.witness.AHEAD_SECONDS", 600)
    commit(cluster, first := write(S0, 1)), look(S0)
    commit(cluster, first, write(S1, 2)), look(S1)
    if known_to == "a waiting server":
        lose(cluster)
        with suppress(RegistryUnavailable):
            look(S1)
    with pytest.raises(UserError, match="checkpoint 2 was saved"):
        moved(S0)
    assert moved(S0, number=1).checkpoints == (first,)


def test_a_registry_that_another_cluster_has_taken_is_no_evidence(cluster, caplog):  # noqa: F811
    commit(cluster, write(S0, 1)), look(S0)
    control.request_stop(CLUSTER)
    cluster.shared.put(OWNER_KEY, b"another")
    assert not moved(S0).orders.is_stopping and "it serves another cluster" in caplog.text


@pytest.mark.parametrize("answers", [True, False])
def test_the_only_roster_is_taken_from_an_etcd_without_tls(
    tmp_path, monkeypatch, request, caplog, answers
):
    monkeypatch.chdir(tmp_path)
    etcd = LocalEtcd(tmp_path / "etcd", ["127.0.0.1"])
    etcd.settings = RegistrySettings(endpoints=(f"http://{reserved_address()}",))
    request.addfinalizer(etcd.stop)
    etcd.start()
    old = init_cluster(CLUSTER, JOB, etcd.settings)
    old.invite_server("s0", reserved_address(), Path("s0.invite"))
    old.invite_clients({name: Path(name) for name in ("office", "revoked")})
    old.revoke("revoked")
    commit(old, write(S0, 1))
    old.shared.delete(OWNER_KEY), (CLUSTER / "roster.json").unlink()  # 0.1.0 wrote neither
    (CLUSTER / "roster.spare.json").unlink()
    monkeypatch.setattr(etcd_gateway, "_is_loopback", lambda _: False)
    with pytest.raises(UserError, match="has no TLS"):
        Cluster.open(CLUSTER)
    if not answers:
        etcd.stop()
    assert moved(S0).newest.number == 1
    assert Cluster.open(CLUSTER, NEW).roster.read().clients == ({"office"} if answers else set())
    assert ("Repeat any command" in caplog.text) != answers
