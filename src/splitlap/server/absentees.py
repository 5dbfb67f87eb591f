"""Tells a server where etcd is, if all the members and servers that it knew have been replaced.

It can call nobody then, but the others have its address. So they call, and it listens.
The same call tells a server that trains without etcd when its generation has been replaced.
"""

import asyncio
import time
from contextlib import closing, suppress
from pathlib import Path
from typing import NoReturn

from msgspec.structs import replace

from splitlap.errors import RunError, UserError
from splitlap.server import peers
from splitlap.server.enrol import NO_REGISTRY, ServerIdentity
from splitlap.server.revocations import trade_with
from splitlap.server.watch import Watch
from splitlap.server.witness import publish_report
from splitlap.storage.commit import JOB_KEY, OWNER_KEY, has_cluster
from splitlap.storage.declines import kept_declines
from splitlap.storage.ownership import copy_names
from splitlap.storage.registry import RegistryUnavailable
from splitlap.storage.registry_copy import RegistryCopy, cluster_id, read_copy
from splitlap.wire.channel import Channel, ChannelClosed
from splitlap.wire.connect import listen
from splitlap.wire.credentials import Identity
from splitlap.wire.sockets import split_address

TELL_SECONDS = 5.0
LISTEN_SECONDS = 12.0  # for every server to call, since only another shows that one was revoked


async def keep_telling(watch: Watch) -> NoReturn:
    while True:
        await asyncio.sleep(TELL_SECONDS)
        heard = watch.server.heard_revocations()
        if watch.record and watch.record.endpoints and not watch.obstacle:
            roster, commit = watch.roster, watch.commit
            absent = [at for name, at in roster.servers.items() if name not in watch.alive_names]
            servers = [each for each in roster.members.values() if each.role == "server"]
            news = peers.TellKnown(
                servers, watch.record.endpoints, job=commit.job, generation=commit.generation
            )
            await asyncio.gather(
                peers.tell(absent, watch.server.credentials, replace(news, revocations=heard)),
                # One that follows another etcd may not know this server's invite.
                trade_with(watch.server, absent, peers.CENSUS_SECONDS),
            )
        if watch.server.roster.has_unstored:  # so no other server can read it in the registry
            others = {*watch.roster.servers.values()} - {watch.server.address}
            news = peers.TellKnown([], (), revocations=heard)
            await peers.tell(others, watch.server.credentials, news)


async def overhear(server: ServerIdentity, address: str) -> None:
    """Listens for a while, unless the registry answers and is not empty."""

    async def admit(peer: Identity, _: str, path: str) -> None:
        if (peer.role, path) != ("server", peers.NEWS_PATH):
            raise ChannelClosed(NO_REGISTRY)

    async def hear(channel: Channel) -> None:
        if isinstance(news := await channel.receive(peers.DECODER), peers.TellKnown):
            server.take_revocations(news.all_revocations)
            if news.members or news.endpoints:
                server.overheard[channel.peer.serial] = news

    if await _answers(server):
        return
    with suppress(UserError, RunError):  # a failure to listen is reported once the registry answers
        (host, port), until = split_address(address), time.monotonic() + LISTEN_SECONDS
        silence = peers.SILENCE_SECONDS
        with closing(await listen(host, port, server.credentials, hear, lambda _: silence, admit)):
            while time.monotonic() < until and not await _answers(server):
                await asyncio.sleep(1)


async def _answers(server: ServerIdentity) -> bool:
    return await asyncio.to_thread(has_cluster, server.registry)


async def keep_reporting_commit(server: ServerIdentity, folder: Path) -> None:
    """Publishes this server's commit on an empty etcd, so that `recover` does not miss it."""
    copy, registry = None, server.registry
    with suppress(OSError, ValueError):
        copy = await asyncio.to_thread(read_copy, folder)

    def if_empty(copy: RegistryCopy) -> None:
        with suppress(RegistryUnavailable):
            if not (registry.get(OWNER_KEY) or registry.get(JOB_KEY)):
                copies, declines = copy_names(folder), kept_declines(folder, copy)
                publish_report(server, copies, copy.commit, copy.jobs, declines=declines)

    while copy and copy.cluster == cluster_id(server.credentials.root):
        await asyncio.to_thread(if_empty, copy)
        await asyncio.sleep(1)
