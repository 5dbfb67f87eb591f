"""A server that has lost the registry should still hand its anchors on."""

import asyncio
import time
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest

from splitlap.server import bequests

UNSURE = pytest.mark.xfail(strict=True, raises=AssertionError, reason="its heir may be revoked")


@pytest.mark.parametrize("silence", [-600, pytest.param(600, marks=UNSURE)])
def test_a_peer_that_answers_gets_them(monkeypatch, silence):
    monkeypatch.setattr(bequests.peers, "reach", AsyncMock(return_value=Mock(receive=AsyncMock())))
    kept = SimpleNamespace(generation=1, wire=None, offices={"pilot"}, samples={"pilot": None})
    watch = Mock(seen_at=time.monotonic() - silence, alive_names={"heir"})
    watch.roster.servers = {"heir": "127.0.0.1:1"}
    assert asyncio.run(bequests.bequeath(kept, watch)) == {"pilot"}
