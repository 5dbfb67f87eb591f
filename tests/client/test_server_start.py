"""What the operator is told of a server that cannot start."""

import gc
import socket
from unittest.mock import AsyncMock

import pytest
import uvloop

from splitlap.server.lanes import Lanes
from splitlap.server.node import ServerOptions, run_server
from splitlap.storage.sightings import read_sightings
from splitlap.wire.connect import NoAddressYet


def test_a_server_that_cannot_listen_says_why_it_left(site, monkeypatch):
    class NoResolver(uvloop.Loop):
        create_server = AsyncMock(side_effect=socket.gaierror(socket.EAI_AGAIN, "later"))

    invite, own = site.folder / "server-0.invite", site.folder / "server-0"
    options = ServerOptions(invite, own, None, site.options.model, Lanes("cpu", 1), "cpu")
    try:
        with pytest.raises(NoAddressYet):
            uvloop.run(run_server(options), loop_factory=NoResolver)
    finally:
        gc.unfreeze()
    seen = read_sightings(site.cluster.shared)["server-0"]
    assert seen.event == "left" and "cannot listen" in seen.reason
