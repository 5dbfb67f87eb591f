"""Invites, enrolment, renewal and revocation, with two real servers and one registry."""

import asyncio
import errno
import json
import shutil
import tempfile
from collections import Counter
from contextlib import asynccontextmanager

import pytest
from ports import reserved_address
from wire_helpers import HOST, NOTE, Note, Proxy, credentials_for, on_uvloop, shift_clock

from splitlap.cli.main import main
from splitlap.client import enrol as client_module
from splitlap.client.dialler import OfficeOptions
from splitlap.client.enrol import enrol, remember_servers, renew_if_due
from splitlap.client.requests import open_dialler
from splitlap.errors import UserError
from splitlap.job import Job, Model
from splitlap.learning.builtin import write_builtin_model
from splitlap.operator.cluster import Cluster, init_cluster
from splitlap.server.enrol import open_server, serve
from splitlap.storage.registry import RegistrySettings, RegistryUnavailable
from splitlap.storage.sightings import read_sightings
from splitlap.wire.channel import ChannelClosed
from splitlap.wire.connect import dial
from splitlap.wire.credentials import Credentials
from splitlap.wire.invite import read_invite
from splitlap.wire.sockets import split_address

OFFICE = "Müller & <b>Söhne<b>"


@pytest.fixture
def cluster(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    settings = RegistrySettings(path=str(tmp_path / "cluster/registry.sqlite"))
    cluster = init_cluster(tmp_path / "cluster", Job(model=Model(name="m")), settings)
    for name in "s0", "s1":
        cluster.invite_server(name, reserved_address(), tmp_path / name)
    cluster.invite_client(OFFICE, tmp_path / "invite")
    return cluster


@asynccontextmanager
async def running(folder, names=("s0", "s1")):
    async def greet(channel):
        channel.send(Note(channel.peer.name.encode()))

    servers = [open_server(folder / name) for name in names]
    listeners = [await serve(s, *split_address(s.address), greet, lambda _: 10) for s in servers]
    try:
        yield servers
    finally:
        for listener in listeners:
            listener.close()


async def greeting(server, credentials):
    channel = await dial(server.address, credentials, silence=10)
    try:
        return (await channel.receive(NOTE)).data.decode()
    finally:
        channel.close()


async def refusal(server, credentials):
    with pytest.raises(ChannelClosed) as closed:
        await greeting(server, credentials)
    assert closed.value.refused
    return closed.value.reason


@on_uvloop
async def test_an_office_joins_every_server_with_a_key_of_its_own(cluster, tmp_path):
    async with running(tmp_path) as servers, Proxy() as proxy:
        for server in servers:
            server.roster.read()  # a view from before the enrolment must not refuse it
        credentials, addresses = await enrol(tmp_path / "invite", tmp_path / "node", proxy.url)
        assert [await greeting(server, credentials) for server in servers] == [OFFICE, OFFICE]
        assert await greeting(servers[0], servers[1].credentials) == "s1"
        assert await greeting(servers[0], cluster.credentials) == "operator"
    invite = read_invite(tmp_path / "invite")
    assert proxy.requests and addresses == invite.servers and credentials.key != invite.key
    for secret in ("invite", "s0", "node", "node/credentials.json", "cluster/cluster.json"):
        assert (tmp_path / secret).stat().st_mode & 0o077 == 0
    assert [path.name for path in (tmp_path / "node").iterdir()] == ["credentials.json"]

    (tmp_path / "invite").unlink()
    remember_servers(tmp_path / "node", ["new:1", addresses[1]])
    again, remembered = await enrol(tmp_path / "invite", tmp_path / "node")  # no server is up
    assert again.identity == credentials.identity and remembered == [*addresses, "new:1"]


@on_uvloop
async def test_an_invite_works_once_across_servers(cluster, tmp_path, monkeypatch):
    invite = read_invite(tmp_path / "invite")
    orders = iter([invite.servers, invite.servers[::-1]] * 4)
    monkeypatch.setattr(
        client_module, "read_invite", lambda *_: client_module.replace(invite, servers=next(orders))
    )
    async with running(tmp_path):
        racers = [enrol(tmp_path / "invite", tmp_path / f"node-{n}") for n in range(8)]
        results = await asyncio.gather(*racers, return_exceptions=True)
    losers = [result for result in results if isinstance(result, UserError)]
    assert len(losers) == 7 and all("already used" in str(loser) for loser in losers)


@on_uvloop
async def test_a_crash_after_the_invite_is_spent_costs_only_a_retry(cluster, tmp_path, monkeypatch):
    async with running(tmp_path) as servers:
        with monkeypatch.context() as patch, pytest.raises(ZeroDivisionError):
            patch.setattr(client_module, "_with_servers", lambda *_: 1 / 0)
            await enrol(tmp_path / "invite", tmp_path / "node")
        with pytest.raises(UserError, match="already used"):
            await enrol(tmp_path / "invite", tmp_path / "elsewhere")
        credentials, _ = await enrol(tmp_path / "invite", tmp_path / "node")
        assert await greeting(servers[1], credentials) == OFFICE


@on_uvloop
async def test_enrolment_waits_for_any_server(cluster, tmp_path):
    joining = asyncio.create_task(enrol(tmp_path / "invite", tmp_path / "node"))
    await asyncio.sleep(0.2)
    assert not joining.done()
    async with running(tmp_path, ["s1"]):
        assert (await joining)[0].identity.name == OFFICE


@on_uvloop
async def test_an_invite_is_good_for_nothing_but_enrolment(cluster, tmp_path, monkeypatch):
    invite = read_invite(tmp_path / "invite")
    bootstrap = Credentials(invite.root, invite.key, invite.chain)
    async with running(tmp_path) as (server, _):
        channel = await dial(server.address, bootstrap, silence=10)
        channel.send(Note())
        with pytest.raises(ChannelClosed, match="malformed"):
            await channel.receive(NOTE)
        shift_clock(monkeypatch, -31)
        cluster.invite_client("late", tmp_path / "old")
        with pytest.raises(UserError, match="expired"):
            await enrol(tmp_path / "old", tmp_path / "node")


@on_uvloop
async def test_a_certificate_for_another_key_is_not_the_office(cluster, tmp_path):
    async with running(tmp_path) as (server, other):
        credentials, _ = await enrol(tmp_path / "invite", tmp_path / "node")
        server.roster.read()
        twin = credentials_for(credentials.identity, other.credentials.authority, cluster._root)
        assert "did not enrol with this key" in await refusal(server, twin)


@pytest.mark.parametrize(("end", "words"), [("revoke", "was revoked"), ("leave", "has left")])
@on_uvloop
async def test_an_ended_office_is_out_until_it_is_invited_again(cluster, tmp_path, end, words):
    cluster.invite_client("other", tmp_path / "other")
    async with running(tmp_path) as servers:
        old, _ = await enrol(tmp_path / "invite", tmp_path / "node")
        other, _ = await enrol(tmp_path / "other", tmp_path / "other-node")
        assert all(server.roster.read().allows(old.identity) for server in servers)
        getattr(cluster.roster, end)(OFFICE)
        for server in servers:
            view = server.roster.read()
            assert not view.allows(old.identity) and view.clients == {"other"}
            assert words in await refusal(server, old)
            assert await greeting(server, other) == "other"

        cluster.invite_client(OFFICE, tmp_path / "second")
        new, _ = await enrol(tmp_path / "second", tmp_path / "node")
        assert new.key != old.key and await greeting(servers[0], new) == OFFICE
        assert "invited again" in await refusal(servers[0], old)
        for wrong, message in (("invite", "invited again"), ("other", "belongs to")):
            with pytest.raises(UserError, match=message):
                await enrol(tmp_path / wrong, tmp_path / "node")
        assert (await enrol(tmp_path / "second", tmp_path / "node"))[0].key == new.key


@on_uvloop
async def test_a_revoked_server_neither_joins_nor_answers(cluster, tmp_path):
    async with running(tmp_path) as (revoked, kept):
        cluster.revoke("s0")
        kept.roster.read()
        office = await open_dialler(OfficeOptions(tmp_path / "invite", tmp_path / "node"))
        assert office.servers == [kept.address]
        credentials = office.credentials
        credentials.revoked.clear()  # as in an office that has yet to hear
        assert "revoked" in await refusal(kept, revoked.credentials)
        with pytest.raises(ChannelClosed, match="no longer part") as closed:
            await greeting(revoked, credentials)
        assert not closed.value.refused
    with pytest.raises(UserError, match="revoked"):
        open_server(tmp_path / "s0")


@on_uvloop
async def test_a_certificate_renews_when_due_and_not_before(cluster, tmp_path, monkeypatch):
    async with running(tmp_path):
        shift_clock(monkeypatch, -100)
        credentials, _ = await enrol(tmp_path / "invite", tmp_path / "node")
        first, identity = credentials.chain, credentials.identity
        await renew_if_due(credentials, tmp_path / "node")
        assert credentials.chain == first
    shift_clock(monkeypatch, 0)
    await renew_if_due(credentials, tmp_path / "node")  # no server is up
    assert credentials.chain == first and credentials.due
    async with running(tmp_path, ["s1"]) as (server,):
        await renew_if_due(credentials, tmp_path / "node")
        assert not credentials.due and credentials.identity == identity
        assert await greeting(server, credentials) == OFFICE
    assert (await enrol(tmp_path / "invite", tmp_path / "node"))[0].chain == credentials.chain


@on_uvloop
async def test_a_renewal_on_a_full_disk_does_not_lock_the_office_out(
    cluster, tmp_path, monkeypatch
):
    def full(*_, **__):
        raise OSError(errno.ENOSPC, "No space left on device")

    async with running(tmp_path) as (server, _):
        shift_clock(monkeypatch, -100)
        first, _ = await enrol(tmp_path / "invite", tmp_path / "node")
        shift_clock(monkeypatch, 0)
        monkeypatch.setattr(client_module, "write_file", full)
        monkeypatch.setattr(tempfile, "tempdir", str(tmp_path / "no room here either"))
        renewed, _ = await enrol(tmp_path / "invite", tmp_path / "node")
        assert renewed.chain != first.chain and await greeting(server, renewed) == OFFICE


@on_uvloop
async def test_an_invite_that_is_only_used_to_ask_shows_as_used(cluster, tmp_path):
    async with running(tmp_path) as servers:
        await open_dialler(OfficeOptions(tmp_path / "invite", tmp_path / "node"))  # as `fetch` does
    for server in servers:
        server.sightings.write()
    assert cluster.in_use([OFFICE]) == [OFFICE]
    assert read_sightings(cluster.shared)[OFFICE].enrolled_from == HOST


@on_uvloop
async def test_without_the_registry_known_peers_get_in_and_nobody_is_refused(
    cluster, tmp_path, monkeypatch
):
    def unavailable(key):
        raise RegistryUnavailable

    async with running(tmp_path) as (informed, uninformed):
        credentials, _ = await enrol(tmp_path / "invite", tmp_path / "node")
        informed.roster.read()
        for server in (informed, uninformed):
            monkeypatch.setattr(server.registry, "get", unavailable)
        assert await greeting(informed, credentials) == OFFICE
        with pytest.raises(ChannelClosed, match="registry") as closed:
            await greeting(uninformed, credentials)
        assert not closed.value.refused


@pytest.mark.parametrize(
    "file", ["cluster/cluster.json", "cluster/roster.json", "node/credentials.json"]
)
@on_uvloop
async def test_a_damaged_file_is_refused_by_name(cluster, tmp_path, file):
    async with running(tmp_path):
        await enrol(tmp_path / "invite", tmp_path / "node")
    text = (tmp_path / file).read_text()
    (tmp_path / file).write_text(text.replace(HOST, "127.0.0.3").replace("splitlap/", "splitlaq/"))
    with pytest.raises(UserError, match=f"{file}.*checksum"):
        Cluster.open(tmp_path / "cluster")
        await enrol(tmp_path / "invite", tmp_path / "node")


def test_an_unchanged_roster_is_not_scanned(cluster, monkeypatch):
    view = cluster.roster.read()
    monkeypatch.setattr(cluster.registry, "scan", pytest.fail)
    assert cluster.roster.read() is view
    assert view.clients == {OFFICE} and list(view.servers) == ["s0", "s1"]


def test_offices_start_evenly_spread(cluster, tmp_path):
    names = [f"office {n}" for n in range(10)]
    assert main(["invite", "cluster", *names]) == 0
    firsts = Counter(read_invite(tmp_path / f"{name}.invite").servers[0] for name in names)
    assert list(firsts.values()) == [5, 5]


def test_a_copied_folder_has_its_own_registry(cluster, tmp_path):
    shutil.copytree(tmp_path / "cluster", tmp_path / "copy")
    Cluster.open(tmp_path / "copy").revoke(OFFICE)
    assert cluster.roster.read().clients == {OFFICE}


def test_the_operators_commands(tmp_path, monkeypatch, capsys):
    monkeypatch.chdir(tmp_path)
    write_builtin_model(tmp_path / "model", layers=2, width=32)
    (tmp_path / "job.toml").write_text('[model]\nname = "model"\n')
    assert main(["init", "job.toml", "--out", "c", "--set", "seed=7"]) == 0
    assert main(["invite", "c", "early"]) == 2
    assert "--server HOST:PORT" in capsys.readouterr().err
    assert main(["invite", "c", "s", "--server", f"{HOST}:443"]) == 0
    assert main(["invite", "c", "a; b"]) == main(["invite", "c", "a; b"]) == 0
    assert "splitlap client 'a; b.invite'" in capsys.readouterr().out
    assert main(["revoke", "c", "a; b"]) == 0
    cluster = Cluster.open(tmp_path / "c")
    assert json.loads(cluster.registry.get("job").value)["seed"] == 7
    assert cluster.roster.read().clients == set()


@pytest.mark.parametrize(
    ("words", "message"),
    [
        (["init", "job.toml", "--out", "cluster"], "already holds"),
        (["init", "job.toml", "--out", "job.toml"], "cannot write"),
        (["init", "job.toml", "--out", "new", "--etcd-ca", "job.toml"], "need --etcd"),
        (["invite", "nowhere", "x"], "splitlap init"),
        (["invite", "cluster", "../x"], "cannot name"),
        (["invite", "cluster", "x\x1b[2J"], "cannot name"),
        (["invite", "cluster", "\udcff"], "cannot name"),
        (["invite", "cluster", "x" * 256], "cannot name"),
        (["invite", "cluster", "s0"], "name of a server"),
        (["invite", "cluster", "x", "--server", "nowhere"], "HOST:PORT"),
        (["invite", "cluster", "x", "--out", "cluster/cluster.json"], "exists"),
        (["invite", "cluster", OFFICE, "--out", "job.toml/x"], "cannot write"),
        (["invite", "cluster", "x", "y", "--out", "z"], "one NAME"),
        (["revoke", "cluster", "nobody"], "nobody named"),
    ],
)
def test_a_mistake_is_named_and_changes_nothing(cluster, tmp_path, capsys, words, message):
    (tmp_path / "job.toml").write_text('[model]\nname = "some/model"\n')
    before = cluster.roster.read()
    assert main(words) == 2
    assert message in capsys.readouterr().err
    assert Cluster.open(tmp_path / "cluster").roster.read() == before
