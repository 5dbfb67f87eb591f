"""Which of two machines with one server's invite gets the name."""

import asyncio
from asyncio import FIRST_COMPLETED
from contextlib import closing, nullcontext
from dataclasses import replace
from pathlib import Path

import pytest
import uvloop
from ports import reserved_address

from splitlap.errors import UserError
from splitlap.job import Job, Model
from splitlap.operator.cluster import Cluster, init_cluster
from splitlap.server import node, peers, watch
from splitlap.server.enrol import open_server, serve
from splitlap.storage.commit import ALIVE_LEASES, CLAIM_LEASES
from splitlap.storage.registry import RegistrySettings
from splitlap.wire import sockets

LEASE, OTHER = ALIVE_LEASES + "a", "another machine"


@pytest.fixture
def server(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    monkeypatch.setattr(sockets, "OWN_ADDRESS_SECONDS", 600)
    registry = RegistrySettings(path="cluster/registry.sqlite")
    cluster = init_cluster(Path("cluster"), Job(Model("m")), registry)
    cluster.invite_server("a", reserved_address(), Path("a.invite"))
    return open_server(Path("a.invite"))


async def takes_the_name(server, listen, monkeypatch):
    """The other's lease ends at the first wait. False: it has waited three times."""
    waits, gave_way = [], asyncio.Event()

    async def wait(_):
        waits.append(server.registry.release(LEASE, OTHER))
        if len(waits) == 3:
            gave_way.set()
            await asyncio.Future()

    monkeypatch.setattr(asyncio, "sleep", wait)
    looking = asyncio.create_task(node._first_look(server, Path("a"), listen))
    waiting = asyncio.create_task(gave_way.wait())
    await asyncio.wait([looking, waiting], return_when=FIRST_COMPLETED)
    if looking.done():
        await looking.result().settled_record()
    return looking.done()


@pytest.mark.parametrize("has_address", [True, False])
def test_a_waiting_twin_takes_a_free_name_only_if_it_has_the_address(
    server, monkeypatch, has_address
):
    server.registry.hold(LEASE, OTHER, 600)
    listen = None if has_address else reserved_address()
    assert uvloop.run(takes_the_name(server, listen, monkeypatch)) == has_address


def test_a_server_that_cannot_call_itself_does_not_give_way_for_ever(server, monkeypatch):
    server.registry.hold(LEASE, OTHER, 600)
    monkeypatch.setattr(node, "GIVE_WAY_SECONDS", 0)
    assert uvloop.run(takes_the_name(server, reserved_address(), monkeypatch))


def test_a_machine_whose_invite_has_ended_does_not_wait_for_the_name(server, monkeypatch):
    server.registry.hold(LEASE, "its successor", 600)
    Cluster.open(Path("cluster")).invite_server("a", server.address, Path("new.invite"))
    with pytest.raises(UserError, match="was invited again"):
        uvloop.run(takes_the_name(server, None, monkeypatch))


@pytest.mark.parametrize("twin_reaches_itself", [False, True])
def test_the_machine_at_the_address_gets_its_name_back_from_a_twin(
    server, monkeypatch, twin_reaches_itself
):
    """Two machines with one host name may each reach themselves, and then the first stays."""
    monkeypatch.setattr(watch, "ALIVE_SECONDS", 600)
    monkeypatch.setattr(node, "ALIVE_SECONDS", 600)
    for deadline in "CENSUS_SECONDS", "SILENCE_SECONDS":
        monkeypatch.setattr(peers, deadline, 600)
    other = replace(open_server(Path("a.invite")), address=reserved_address())
    other.sightings.process, twin = "twin", watch.Watch(other, Path("twin"))

    async def story():
        listen = other.address if twin_reaches_itself else reserved_address()
        with closing(await serve(other, *sockets.split_address(listen), pytest.fail, lambda _: 60)):
            await twin.yield_name()  # nobody claims it yet
            looking = asyncio.create_task(node._first_look(server, Path("a")))
            while not server.registry.holders(CLAIM_LEASES):
                assert not looking.done()
                await asyncio.sleep(0.05)
            with nullcontext() if twin_reaches_itself else pytest.raises(watch.NameTaken):
                await twin.yield_name()
            holder = twin if twin_reaches_itself else await looking
            await holder.look()
            await holder.settled_record()

    uvloop.run(story())
