"""A server that waits says why."""

import asyncio
from unittest.mock import AsyncMock, Mock

import pytest

from splitlap.server import node
from splitlap.storage.registry import RegistryUnavailable


@pytest.fixture(autouse=True)
def no_waits(monkeypatch):
    monkeypatch.setattr(asyncio, "sleep", AsyncMock())
    monkeypatch.setattr("splitlap.server.reasons.REPEAT_SECONDS", 600)


def said(caplog):
    """Without what asyncio logs when it collects an earlier test's tasks."""
    return [each.message for each in caplog.records if each.name == "splitlap.server.reasons"]


def test_a_starting_server_logs_each_new_reason(tmp_path, monkeypatch, caplog):
    looks = [*map(RegistryUnavailable, ["it is down", "it is down", "it is empty"]), "a watch"]
    monkeypatch.setattr(node, "Watch", Mock(side_effect=looks))
    monkeypatch.setattr(node, "overhear", AsyncMock())
    monkeypatch.setattr(node, "ask_peers", AsyncMock())
    asyncio.run(node._first_look(Mock(), tmp_path))
    assert [each.partition(": ")[2] for each in said(caplog)] == ["it is down", "it is empty"]


def test_a_running_server_logs_the_same_reason_when_it_returns(caplog):
    server, obstacles = Mock(_channels={}), ["lost", "lost", "", "lost"]
    server.watch.obstacle = ""

    async def look():
        server.watch.obstacle = obstacles.pop(0)
        if server.watch.obstacle:
            raise RegistryUnavailable

    server.watch.look = look
    with pytest.raises(IndexError):
        asyncio.run(node.Node._follow_registry(server))
    assert said(caplog) == ["lost", "lost"]
