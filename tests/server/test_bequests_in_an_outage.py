"""A server passes its anchors on before it loses the registry, since it may not afterwards."""

import asyncio
import time
from unittest.mock import AsyncMock, Mock

from splitlap.protocol.shard.kept import Kept, Sample
from splitlap.server import bequests
from splitlap.server.poller import first_of


def test_a_peer_has_them_by_then_and_gets_nothing_more(monkeypatch):
    def send(message):
        if isinstance(message, bequests.Bequest):
            given.append((message.office, reach.call_args.args[1]))
            has_come.set()

    given, has_come, answer = [], asyncio.Event(), bequests.Inherited(True, ("pilot",))
    channel = Mock(send=send, receive=AsyncMock(return_value=answer))
    monkeypatch.setattr(bequests.peers, "reach", reach := AsyncMock(return_value=channel))
    monkeypatch.setattr(bequests, "LOOK_SECONDS", 0)
    kept = Kept({"pilot": Sample(("text", 0))}, frozenset({"pilot"}))
    watch = Mock(seen_at=time.monotonic() + 600, alive_names={"b", "c"})
    watch.server.name, watch.roster.sites = "a", {"a": "here", "b": "here", "c": "there"}
    watch.roster.servers = dict.fromkeys("abc", "127.0.0.1:1")
    asyncio.run(first_of(bequests.keep_spares(kept, watch, lambda: True, set), has_come.wait()))
    assert set(given) == {("pilot", "c")}
    assert asyncio.run(bequests.bequeath(kept, watch)) == {"pilot"}
    watch.seen_at -= 1200
    assert not asyncio.run(bequests.bequeath(kept, watch))
