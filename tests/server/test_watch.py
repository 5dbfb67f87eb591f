"""A leader that stands down leaves the lease free."""

import asyncio
import threading
from types import SimpleNamespace

from splitlap.server.watch import Watch


def test_a_renewal_under_way_does_not_undo_a_resignation(tmp_path, monkeypatch):
    calls, released = [], threading.Event()

    def hold(_key, holder, _ttl):
        released.wait(0.2)  # a slow server's thread, which a release could overtake
        calls.append("hold")
        return holder

    def release(*_):
        calls.append("release")
        released.set()

    monkeypatch.setattr(Watch, "_first_look", lambda _: None)
    registry = SimpleNamespace(hold=hold, release=release)
    watch = Watch(SimpleNamespace(name="server-0", registry=registry), tmp_path)

    async def stand_down():
        await asyncio.gather(watch.campaign(), watch.resign())

    asyncio.run(stand_down())
    assert calls == ["hold", "release"]
