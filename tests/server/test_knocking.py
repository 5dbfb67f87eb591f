"""Only the other side's refusal shows that a server's process is gone."""

import asyncio
import socket
from unittest.mock import AsyncMock, Mock

import pytest

from splitlap.server import peers
from splitlap.wire.channel import ChannelClosed


@pytest.mark.parametrize(
    ("cause", "is_shut"),
    [
        (ConnectionRefusedError(), True),
        (None, True),
        (socket.gaierror(), False),
        (OSError(), False),
    ],
)
def test_a_fault_on_this_side_takes_no_server_for_dead(cause, is_shut, monkeypatch):
    (closed := ChannelClosed("cannot reach it")).__cause__ = cause
    monkeypatch.setattr(peers, "dial", AsyncMock(side_effect=closed))
    assert asyncio.run(peers.is_shut("address", "name", Mock())) == is_shut
