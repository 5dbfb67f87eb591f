"""An office and a server that was revoked, but never heard of it or will not say."""

import asyncio
from contextlib import ExitStack, asynccontextmanager
from unittest.mock import AsyncMock, Mock

import msgspec
import pytest
from msgspec.structs import replace
from ports import reserved_address

from splitlap.client import dialler, node, requests
from splitlap.client.dialler import FROM_SERVER, Dialler
from splitlap.client.session import Office
from splitlap.protocol import messages as m
from splitlap.server.enrol import open_server, serve
from splitlap.storage.registry import RegistrySettings, open_registry
from splitlap.storage.roster import Roster
from splitlap.wire.channel import ChannelClosed
from splitlap.wire.credentials import Authority
from splitlap.wire.revocation import Challenge, Revocation, Voucher
from splitlap.wire.sockets import split_address


@pytest.fixture(autouse=True)
def _patient(monkeypatch):
    monkeypatch.setattr(dialler, "GREETING_SECONDS", 60)


def read_server(site, name):
    server = open_server(site.folder / f"{name}.invite")
    server.roster.read()
    return server


@asynccontextmanager
async def listening(site, *servers):
    """Each goes by the roster as it last read it."""
    with ExitStack() as cleanup:
        for server in servers:

            async def greet(channel, server=server):
                listed = list(server.roster.last_read().servers.values())
                channel.send(m.Settings(site.job, "", listed))
                await channel.receive(FROM_SERVER)

            listener = await serve(server, *split_address(server.address), greet, lambda _: 60)
            cleanup.callback(listener.close)
        async with asyncio.timeout(120):
            yield


def story(test):
    """The office has enrolled, and dials `stale` first."""

    async def run(site, monkeypatch):
        servers = [read_server(site, f"server-{n}") for n in range(2)]
        async with listening(site, *servers):
            home = (await Dialler.open(site.options)).home
        for server in servers:
            server.roster.read()
        stale, honest = sorted(servers, key=lambda server: server.address != home)
        await test(site, monkeypatch, stale, honest)

    def blocking(site, monkeypatch):
        asyncio.run(run(site, monkeypatch))

    return blocking


def end(site, how, name):
    if how == "revoke":
        site.cluster.revoke(name)
    else:
        site.cluster.invite_server(name, reserved_address(), site.folder / "again.invite")


@pytest.mark.parametrize("how", ["revoke", "invite again"])
def test_an_office_that_starts_refuses_a_revoked_server_for_good(site, monkeypatch, how):
    async def test(site, _, stale, honest):
        end(site, how, stale.name)
        honest.roster.read()
        async with listening(site, stale, honest):
            channel, _ = await (await Dialler.open(site.options)).connect()
            assert channel.peer.name == honest.name
        async with listening(site, stale):
            restarted = await Dialler.open(site.options)
            assert stale.address not in restarted.servers
            with pytest.raises(ChannelClosed, match="has been revoked"):
                await restarted.greet(stale.address)

    story(test)(site, monkeypatch)


@story
async def test_an_office_leaves_a_server_that_is_revoked_under_it(site, monkeypatch, stale, honest):
    monkeypatch.setattr(dialler, "ASK_SECONDS", 0.05)
    async with listening(site, stale, honest):
        channel, _ = await (await Dialler.open(site.options)).connect()
        assert channel.peer.name == stale.name
        site.cluster.revoke(stale.name)
        honest.roster.read()
        with pytest.raises(ChannelClosed, match="has been revoked"):
            await channel.receive(FROM_SERVER)


@story
async def test_a_revoked_server_cannot_turn_an_office_away(site, monkeypatch, stale, honest):
    site.cluster.revoke(stale.name)
    honest.roster.read()
    monkeypatch.setattr(stale.roster, "vouches_for", lambda peer: peer.role == "server")
    monkeypatch.setattr(stale.roster, "objection", lambda _: "go away")
    async with listening(site, stale, honest):
        channel, _ = await (await Dialler.open(site.options)).connect()
        assert channel.peer.name == honest.name


@story
async def test_no_server_can_take_another_off_an_offices_list(site, _, stale, honest):
    site.cluster.invite_server("new", added := reserved_address(), site.folder / "new.invite")
    honest.roster.read()
    async with listening(site, honest):
        assert added in (await requests.open_dialler(site.options)).servers
    target = honest.credentials.identity.serial
    forged = Revocation.signed(stale.credentials.authority, target, honest.address)
    stale.roster.last_read().revocations.append(forged)
    async with listening(site, stale):
        office = await Dialler.open(site.options)
        await office.connect()
    for each in office, await Dialler.open(site.options):
        assert {added, honest.address} <= set(each.servers) and not each.credentials.revoked


def test_a_revoked_server_cannot_write_its_invite_back_into_the_roster(site):
    active = site.cluster.refresh().members["server-0"]
    site.cluster.revoke("server-0")
    witness = read_server(site, "server-1").roster
    for forged in replace(active, serial="0" * 32), active:
        Roster(site.cluster.shared).add([forged])
        view = witness.read()
    assert list(view.servers) == ["server-1"]


def test_a_server_that_the_first_release_revoked_is_signed_off_too(site):
    settings = RegistrySettings(path=site.cluster.settings.path)
    Roster(open_registry(settings)).revoke("server-0")
    site.cluster.refresh()
    (revocation,) = read_server(site, "server-1").roster.read().revocations
    assert revocation.address == site.addresses[0]


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="of two servers, a lone survivor must serve"
)
@story
async def test_an_office_that_reaches_no_other_server_refuses_it_too(site, _, stale, honest):
    site.cluster.revoke(stale.name)
    async with listening(site, stale):
        office = await requests.open_dialler(site.options)
        assert stale.credentials.identity.serial in office.credentials.revoked


@story
async def test_of_three_servers_one_is_trusted_only_on_anothers_word(
    site, monkeypatch, stale, honest
):
    site.cluster.invite_server("third", reserved_address(), site.folder / "third.invite")
    stale.roster.read()
    office = await Dialler.open(site.options)
    async with listening(site, stale):
        channel, _ = await office.connect()
        assert not office.trusts(channel)
        async with listening(site, honest):
            await office.ask_around()
        assert office.trusts(channel)
        monkeypatch.setattr(dialler, "WITNESS_SECONDS", 0)
        assert not office.trusts(channel)


async def behind_a_firewall(site, reached):
    """An office that knows of three servers, and can dial only one."""
    site.cluster.invite_server("third", reserved_address(), site.folder / "third.invite")
    reached.roster.read()
    office = await Dialler.open(site.options)
    dial, nowhere = office._dial, reserved_address()
    office._dial = lambda at, path: dial(at if at == reached.address else nowhere, path)
    return office


@story
async def test_an_only_server_is_trusted_while_another_vouches_for_it(site, _, stale, honest):
    office = await behind_a_firewall(site, stale)
    async with listening(site, stale, honest):
        channel, _ = await office.connect()
        assert office.trusts(channel)
        site.cluster.revoke(stale.name)  # which neither server has read yet
        office._vouched_at.clear()
        await office.ask_around()
        assert not office.trusts(channel)


@pytest.mark.parametrize(
    "word", ["its own", "old", "a stranger's", "a revoked one's", "for another"]
)
def test_no_voucher_counts_but_a_fresh_one_by_another_server(site, monkeypatch, word):
    async def test(site, _, stale, honest):
        async def fetch_voucher(channel, *_):
            challenge = await channel.receive(msgspec.msgpack.Decoder(Challenge))
            signers = {"its own": stale.credentials.authority}
            signers["a stranger's"] = Authority.create().delegate(honest.credentials.identity)
            signer = signers.get(word, honest.credentials.authority)
            serial = "0" * 32 if word == "for another" else stale.credentials.identity.serial
            sent.append(
                Voucher.signed(signer, serial, Challenge(b"") if word == "old" else challenge)
            )
            channel.send(sent[-1])

        office, sent = await behind_a_firewall(site, stale), []
        monkeypatch.setattr("splitlap.server.enrol.fetch_voucher", fetch_voucher)
        if word == "a revoked one's":
            office.credentials.revoked.add(honest.credentials.identity.serial)
        async with listening(site, stale):
            channel, _ = await office.connect()
            assert sent and not office.trusts(channel)

    story(test)(site, monkeypatch)


@pytest.mark.parametrize("ending", [None, "complete"])
def test_an_untrusted_server_gets_a_hello_only_to_tell_the_ending(site, monkeypatch, ending):
    async def test(site, _, stale, honest):
        caller = await behind_a_firewall(site, stale)
        office = Mock(catch_up=AsyncMock(), session=AsyncMock(side_effect=EOFError))
        monkeypatch.setattr(node, "_set_up", AsyncMock(return_value=office))
        async with listening(site, stale):
            channel, settings = await caller.connect()
            greetings = [(channel, replace(settings, ending=ending)), EOFError]
            monkeypatch.setattr(node, "_connect", AsyncMock(side_effect=greetings))
            with pytest.raises(EOFError):
                await node._train(caller, None, None)
            assert office.session.called == bool(ending) != channel.closed

    story(test)(site, monkeypatch)


@pytest.mark.parametrize("kind", [m.Welcome, m.Credit, m.Collect, m.Evaluate])
def test_an_office_does_no_work_for_a_server_that_it_cannot_trust(kind):
    office = Mock(**{"dialler.trusts.return_value": False})
    channel = Mock(receive=AsyncMock(side_effect=[Mock(spec=kind)]))
    with pytest.raises(ChannelClosed, match="may have been revoked"):
        asyncio.run(Office._listen(office, channel))


@pytest.mark.parametrize("ended", ["server", "office", "office's first invite"])
def test_an_office_brings_back_a_revocation_that_every_roster_has_lost(site, monkeypatch, ended):
    async def test(site, _, stale, honest):
        site.cluster.invite_client("gone", site.folder / "gone.invite")
        backup = site.cluster.shared.scan("roster/")
        name = stale.name if ended == "server" else "gone"
        if ended == "office's first invite":
            site.cluster.invite_client(name, site.folder / "again.invite")
        else:
            site.cluster.revoke(name)
        honest.roster.read()
        async with listening(site, honest):
            await requests.open_dialler(site.options)
        for key, entry in backup.items():
            site.cluster.shared.put(key, entry.value)
        restored = read_server(site, honest.name)
        serial = restored.roster.read().members[name].serial
        forged = Revocation.signed(stale.credentials.authority, serial, "")
        restored.roster.take_revocations([forged], restored.credentials.root)
        assert restored.roster.read().members[name].state == "active"
        async with listening(site, restored):
            await requests.open_dialler(site.options)
        restored.roster.read()
        assert Roster(site.cluster.shared).read().members[name].state == "revoked"

    story(test)(site, monkeypatch)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="one witness is enough")
@story
async def test_two_revoked_servers_cannot_vouch_for_each_other(site, _, one, other):
    site.cluster.invite_server("third", reserved_address(), site.folder / "third.invite")
    for server in one, other:
        server.roster.read()
    for server in one, other:
        site.cluster.revoke(server.name)
    async with listening(site, one, other):
        office = await Dialler.open(site.options)
        channel, _ = await office.connect()
        if len(office.servers) != 3:
            pytest.fail("an office that knows of two servers asks for no witness")
        assert not office.trusts(channel)
