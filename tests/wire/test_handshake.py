"""Who gets a channel, and what the others are told."""

import asyncio
import errno
import socket
import ssl
from unittest.mock import AsyncMock

import pytest
from websockets.asyncio.client import connect
from websockets.exceptions import InvalidStatus
from wire_helpers import (
    CLIENT,
    HOST,
    NOTE,
    ROOT,
    SERVER,
    Note,
    Proxy,
    credentials_for,
    identity,
    listening,
    on_both_loops,
    on_uvloop,
    pair,
    shift_clock,
)

from splitlap.errors import RunError, UserError
from splitlap.wire import connect as connect_module
from splitlap.wire.channel import ChannelClosed
from splitlap.wire.connect import PROTOCOL_VERSION, dial, listen
from splitlap.wire.credentials import Authority, Identity, SelfIssuedCredentials
from splitlap.wire.sockets import ENVIRONMENT_PROXY, split_address


async def failure(client, server=SERVER, **options):
    async with listening(server) as (address, accepted):
        with pytest.raises(ChannelClosed) as closed:
            await dial(address, client, silence=10, **options)
        assert accepted.empty()
    return closed.value


async def seen_as(client, server=SERVER):
    async with listening(server) as (address, accepted):
        channel = await dial(address, client, silence=10)
        assert channel.peer == server.identity
        channel.close()
        return (await accepted.get()).peer


@on_uvloop
async def test_a_name_arrives_as_the_text_that_it_is():
    for name in ("Müller & Söhne <b>", "CN=x,O=y", "法" * 85, "a.server.splitlap.invalid"):
        peer = await seen_as(credentials_for(identity("client", name)))
        assert (peer.role, peer.name) == ("client", name)


@on_both_loops
async def test_a_certificate_of_another_cluster_is_refused():
    closed = await failure(credentials_for(identity("client"), authority=Authority.create()))
    assert closed.refused and "another cluster" in closed.reason


@on_uvloop
async def test_an_expired_certificate_is_refused(monkeypatch):
    shift_clock(monkeypatch, -731)
    closed = await failure(credentials_for(identity("client")))
    assert closed.refused and "expired" in closed.reason


@on_uvloop
async def test_weeks_of_clock_skew_are_tolerated_and_months_are_named(monkeypatch):
    shift_clock(monkeypatch, 29)
    client, server = credentials_for(identity("client")), credentials_for(identity("server"))
    assert await seen_as(client, server) == client.identity
    shift_clock(monkeypatch, 60)
    closed = await failure(CLIENT, credentials_for(identity("server")))
    assert not closed.refused and "clock" in closed.reason


@on_uvloop
async def test_only_a_server_of_this_cluster_is_accepted_as_one():
    other = Authority.create()
    closed = await failure(CLIENT, credentials_for(identity("server"), other, other))
    assert not closed.refused and "not of this cluster" in closed.reason
    for role in ("client", "invite", "operator"):
        closed = await failure(CLIENT, credentials_for(identity(role)))
        assert not closed.refused and "is not a server" in closed.reason


@on_uvloop
async def test_a_server_can_vouch_for_offices_and_itself_only():
    own = identity("server", "server-1")
    issuer = ROOT.delegate(own)
    for allowed in (own, identity("client")):
        assert (await seen_as(credentials_for(allowed, issuer))).serial == allowed.serial
    for forged in (
        identity("operator"),
        identity("invite"),
        identity("server", own.name),
        Identity("server", "server-2", own.serial),
    ):
        await failure(credentials_for(forged, issuer))
    await failure(credentials_for(identity("client"), issuer.delegate(own)))


@on_uvloop
async def test_a_server_renews_itself_without_closing_anything(monkeypatch):
    own = identity("server")
    shift_clock(monkeypatch, -100)
    server = SelfIssuedCredentials(ROOT.text, ROOT.delegate(own), own)
    async with listening(server) as (address, accepted):
        before, old_end = await dial(address, CLIENT, silence=10), server.expires
        monkeypatch.undo()
        after = await dial(address, CLIENT, silence=10)
        assert server.expires > old_end
        assert after.peer.key != before.peer.key and after.peer.serial == before.peer.serial
        before.send(Note(b"still open"))
        assert await (await accepted.get()).receive(NOTE) == Note(b"still open")


@on_uvloop
async def test_there_is_no_way_in_without_a_certificate_and_tls_1_3():
    anonymous = ssl.create_default_context(cadata=ROOT.text)
    anonymous.check_hostname, anonymous.verify_flags = False, ssl.VERIFY_DEFAULT
    old = credentials_for(identity("client")).context(listening=False)
    old.minimum_version = old.maximum_version = ssl.TLSVersion.TLSv1_2
    async with listening() as (address, accepted):
        for context in (None, anonymous, old):
            try:
                reader, writer = await asyncio.open_connection(*split_address(address), ssl=context)
                writer.write(b"GET / HTTP/1.1\r\n\r\n")
                assert b"HTTP" not in await reader.read(100)
            except OSError:
                assert context is not None
        assert accepted.empty()


@on_uvloop
async def test_a_stock_websocket_client_is_understood_and_another_version_is_named():
    options = {"ssl": CLIENT.context(listening=False), "proxy": None, "close_timeout": 0}
    headers = {"Splitlap-Silence": "30", "Splitlap-Rate": "inf"}
    async with listening() as (address, accepted):
        with pytest.raises(InvalidStatus) as refusal:
            sent = headers | {"Splitlap-Version": "0"}
            await connect(f"wss://{address}", additional_headers=sent, **options)
        assert b"Install the same release" in refusal.value.response.body
        sent = headers | {"Splitlap-Version": str(PROTOCOL_VERSION)}
        async with connect(f"wss://{address}", additional_headers=sent, **options) as stock:
            assert stock.protocol.extensions == []  # it offered compression
            (await accepted.get()).send(Note(bytes(100_000)))
            assert NOTE.decode(await stock.recv()) == Note(bytes(100_000))


@on_uvloop
async def test_a_server_that_knows_only_the_offices_protocol_is_refused():
    options = {"ssl": SERVER.context(listening=False), "proxy": None, "close_timeout": 0}
    async with listening() as (address, accepted):
        with pytest.raises(InvalidStatus) as refusal:
            sent = {"Splitlap-Version": str(PROTOCOL_VERSION)}
            await connect(f"wss://{address}", additional_headers=sent, **options)
        assert b"Install the same release" in refusal.value.response.body
        assert accepted.empty()


@on_uvloop
async def test_a_server_of_release_0_3_is_refused_and_its_offices_are_not(monkeypatch):
    monkeypatch.setattr(connect_module, "_release", lambda _: "0.3.0")
    assert "Install the same release" in (await failure(SERVER)).reason
    assert await seen_as(CLIENT) == CLIENT.identity


@on_uvloop
async def test_a_server_follows_none_of_release_0_3(monkeypatch):
    def release(headers):
        return "0.4.0" if "Splitlap-Version" in headers else "0.3.0"

    monkeypatch.setattr(connect_module, "_release", release)
    async with listening() as (address, _):
        with pytest.raises(ChannelClosed, match=r"has release 0\.3\.0"):
            await dial(address, SERVER, silence=10)


@on_both_loops
async def test_a_proxy_gets_its_password_and_nothing_readable():
    async with Proxy() as proxy, pair(proxy=proxy.url.replace("//", "//ann:pw@")) as (near, far):
        near.send(Note(b"canary"))
        far.send(await far.receive(NOTE))
        await near.receive(NOTE)
        assert b"Proxy-Authorization: Basic YW5uOnB3" in proxy.requests[0]
        assert not any(word in proxy.carried for word in (b"canary", b"office", b"Splitlap"))


@on_uvloop
async def test_no_proxy_may_name_a_port(monkeypatch):
    async with Proxy() as proxy, listening() as (address, _):
        monkeypatch.setenv("https_proxy", proxy.url)
        for exempt, asked in (address, 0), (HOST, 0), (f"{HOST}:1", 1):
            monkeypatch.setenv("no_proxy", exempt)
            (await dial(address, CLIENT, silence=60, proxy=ENVIRONMENT_PROXY)).close()
            assert len(proxy.requests) == asked


@pytest.mark.parametrize("alert", [42, 45, 48])  # bad certificate, expired, unknown authority
@on_uvloop
async def test_an_alert_from_a_stranger_is_no_refusal(alert):
    async def firewall(reader, writer):
        await reader.read(1)
        writer.write(bytes([21, 3, 3, 0, 2, 2, alert]))
        await reader.read()
        writer.close()

    async with await asyncio.start_server(firewall, HOST, 0) as server:
        with pytest.raises(ChannelClosed) as closed:
            await dial(f"{HOST}:{server.sockets[0].getsockname()[1]}", CLIENT, silence=60)
    assert not (closed.value.refused or closed.value.by_date) and "alert" in closed.value.reason


@on_uvloop
async def test_trouble_on_the_way_is_named_and_is_no_refusal():
    async with Proxy(status="407 Proxy Authentication Required") as proxy:
        closed = await failure(CLIENT, proxy=proxy.url)
    assert not closed.refused and "407" in closed.reason
    assert "proxy cannot be reached" in (await failure(CLIENT, proxy=proxy.url)).reason
    async with Proxy() as proxy, listening() as (address, _):
        proxy.mute = True
        with pytest.raises(ChannelClosed, match="no answer"):
            await dial(address, CLIENT, silence=0.2, proxy=proxy.url)
        with pytest.raises(UserError, match="http://") as error:
            await dial(address, CLIENT, silence=1, proxy=f"ftp://ann:secret@{HOST}")
        assert "secret" not in str(error.value)
        with pytest.raises(UserError, match="cannot listen"):
            await listen(*split_address(address), SERVER, pytest.fail, lambda _: 1)


@on_both_loops
async def test_idle_strangers_do_not_keep_an_office_out(monkeypatch):
    monkeypatch.setattr(connect_module, "MAX_HANDSHAKES", 3)
    async with listening() as (address, _):
        idle = [await asyncio.open_connection(*split_address(address)) for _ in range(6)]
        (await dial(address, CLIENT, silence=10)).close()
        assert await idle[0][0].read() == b""


@pytest.mark.parametrize(
    "address",
    ["", "host", "host:", ":1", "h:0", "h:70000", "http://h:1", "a b:1", "h\n:1", "a..b:1"],
)
def test_bad_addresses_are_named(address):
    with pytest.raises(UserError, match="HOST:PORT"):
        split_address(address)


def test_good_addresses():
    assert split_address("[::1]:443") == ("::1", 443)
    assert split_address("bücher.example:1") == ("xn--bcher-kva.example", 1)


@pytest.mark.parametrize(
    "error", [socket.gaierror(socket.EAI_AGAIN, "later"), OSError(errno.EADDRNOTAVAIL, "later")]
)
def test_an_address_that_may_yet_come_up_is_no_mistake_of_the_users(error, monkeypatch):
    """A server that exits 2 is not started again."""
    monkeypatch.setattr(asyncio.BaseEventLoop, "create_server", AsyncMock(side_effect=error))
    runner = asyncio.Runner(loop_factory=asyncio.SelectorEventLoop)
    with runner, pytest.raises(RunError, match=r"cannot listen.*later"):
        runner.run(listen(HOST, 0, SERVER, pytest.fail, lambda _: 1))
