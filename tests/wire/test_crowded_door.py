"""No crowd of callers uses up a server's files, or the threads on which it saves."""

import asyncio
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import pytest
from test_enrolment import cluster  # noqa: F401
from wire_helpers import on_uvloop, until

from splitlap.server import guests
from splitlap.server.enrol import open_server, serve
from splitlap.wire.channel import ChannelClosed
from splitlap.wire.connect import dial
from splitlap.wire.credentials import Credentials
from splitlap.wire.invite import ENROL_PATH, read_invite
from splitlap.wire.sockets import split_address

# ruff: noqa: F811 (the fixture is imported)


async def door(server):
    async def hold(channel):
        await asyncio.wait([channel.ended])

    return closing(await serve(server, *split_address(server.address), hold, lambda _: 600))


def invited(cluster, name):
    cluster.invite_client(name, path := cluster.folder / name)
    invite = read_invite(path)
    return Credentials(invite.root, invite.key, invite.chain)


@on_uvloop
async def test_an_offices_idle_connections_to_enrol_push_out_only_its_own(cluster, tmp_path):
    eager, other = invited(cluster, "eager"), invited(cluster, "other")
    with await door(server := open_server(tmp_path / "s0")):
        callers = [other, *[server.credentials] * 6, *[eager] * 6]
        paths = ["/" if each is server.credentials else ENROL_PATH for each in callers]
        links = [
            await dial(server.address, caller, silence=600, path=path)
            for caller, path in zip(callers, paths, strict=True)
        ]
        await until(lambda: links[7].closed and links[8].closed)
        assert [at for at, link in enumerate(links) if link.closed] == [7, 8]


@on_uvloop
async def test_a_full_server_sends_offices_on_until_one_leaves(cluster, tmp_path, monkeypatch):
    monkeypatch.setattr(guests, "allow_most_open_files", lambda: 4)
    *first, last = (invited(cluster, name) for name in "abc")
    with await door(server := open_server(tmp_path / "s0")):
        links = [await dial(server.address, x, silence=600, path=ENROL_PATH) for x in first]
        with pytest.raises(ChannelClosed, match="open files") as closed:
            await dial(server.address, last, silence=600, path=ENROL_PATH)
        assert not closed.value.refused  # at which an office would give up
        await dial(server.address, cluster.credentials, silence=600)
        await links[0].finish()
        await dial(server.address, last, silence=600, path=ENROL_PATH)


@on_uvloop
async def test_a_caller_who_waits_for_the_registry_holds_up_nothing_else(cluster, tmp_path):
    asyncio.get_running_loop().set_default_executor(ThreadPoolExecutor(1))
    office, server = invited(cluster, "new"), open_server(tmp_path / "s0")
    asked, answers = threading.Event(), threading.Event()
    server.roster.objection = lambda _: asked.set() or (None if answers.wait(30) else "too late")
    with await door(server):
        calling = asyncio.create_task(dial(server.address, office, silence=600, path=ENROL_PATH))
        await until(asked.is_set)
        await asyncio.to_thread(answers.set)
        assert not (await calling).closed
