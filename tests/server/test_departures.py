"""An office that dies while no job runs is not shown as connected once one does."""

import asyncio
from contextlib import suppress
from types import SimpleNamespace
from unittest.mock import Mock

from splitlap.protocol import messages as m
from splitlap.server import node


def test_an_office_that_left_a_stopped_job_is_noted_as_gone_at_the_resume(monkeypatch):
    server = node.Node.__new__(node.Node)
    server.watch, server._sightings = Mock(), Mock()
    server._arrived, server._left_between_jobs = {}, set()
    monkeypatch.setattr(node, "asdict", lambda _: {})

    async def end_the_turn(_):
        raise InterruptedError

    def gone():
        with suppress(InterruptedError):
            asyncio.run(server.keep_noting())
        calls = server._sightings.note.call_args_list
        return [each.args[0] for each in calls if each.kwargs.get("event") == "left"]

    monkeypatch.setattr(node, "_write_sightings", end_the_turn)
    for name, leaves in ("dead", True), ("alive", True), ("alive", False):
        channel = Mock(peer=SimpleNamespace(name=name))
        server._note_arrival(channel, Mock(m.Arrive))
        if leaves:
            server._note_departure(channel)
    assert gone() == []
    server.watch.commit.ending = None
    assert gone() == ["dead"]
