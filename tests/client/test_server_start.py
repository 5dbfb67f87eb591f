"""What the operator is told of a server that cannot start."""

import asyncio
import gc
import socket
from unittest.mock import AsyncMock

import pytest
import uvloop

from splitlap.client.node import run_client
from splitlap.server import watch
from splitlap.server.lanes import Lanes
from splitlap.server.node import ServerOptions, run_server
from splitlap.server.poller import first_of
from splitlap.storage.registry import RegistryUnavailable
from splitlap.storage.sightings import read_sightings
from splitlap.wire.connect import NoAddressYet


async def serve(site, name):
    invite, own = site.folder / f"{name}.invite", site.folder / name
    await run_server(ServerOptions(invite, own, None, site.options.model, Lanes("cpu", 1), "cpu"))


def test_a_server_that_cannot_listen_says_why_it_left(site, monkeypatch):
    class NoResolver(uvloop.Loop):
        create_server = AsyncMock(side_effect=socket.gaierror(socket.EAI_AGAIN, "later"))

    try:
        with pytest.raises(NoAddressYet):
            uvloop.run(serve(site, "server-0"), loop_factory=NoResolver)
    finally:
        gc.unfreeze()
    seen = read_sightings(site.cluster.shared)["server-0"]
    assert seen.event == "left" and "cannot listen" in seen.reason


def test_a_leader_that_cannot_open_a_generation_says_why(site, monkeypatch):
    notices, publish = [], watch.Notices.publish

    def full(*_):
        raise RegistryUnavailable("database space exceeded")

    def record(self, status):
        notices.append(status.notice)
        publish(self, status)

    async def until_it_is_told():
        async with asyncio.timeout(120):
            while not any("space exceeded" in each for each in notices):
                await asyncio.sleep(0.05)

    monkeypatch.setattr("splitlap.storage.changes.swap_commit", full)
    monkeypatch.setattr(watch.Notices, "publish", record)
    servers = (serve(site, name) for name in ("server-0", "server-1"))
    try:
        uvloop.run(first_of(until_it_is_told(), run_client(site.options), *servers))
    finally:
        gc.unfreeze()
    assert watch.UNWRITABLE.format("database space exceeded") in notices
