"""A server between generations: what it lets go of, and where it sends the offices that wait."""

import asyncio
import gc
import threading
from contextlib import suppress

import psutil
import uvloop
from msgspec.structs import replace

from splitlap.client.dialler import FROM_SERVER, Dialler
from splitlap.operator import control
from splitlap.protocol import messages as m
from splitlap.server.lanes import Lanes
from splitlap.server.member import Member
from splitlap.server.node import ServerOptions, run_server
from splitlap.storage.commit import read_job
from splitlap.storage.events import read_events
from splitlap.storage.profiles import store_resolved
from splitlap.wire.channel import ChannelClosed

POOLS = ("tasks", "registry", "disk", "door")  # they grow on demand, up to a fixed size


async def serve(site, name):
    store_resolved(site.cluster.registry, *[read_job(site.cluster.registry)] * 2)  # no gathering
    invite, model = site.folder / f"{name}.invite", site.options.model
    await run_server(ServerOptions(invite, site.folder / name, None, model, Lanes("cpu", 1), "cpu"))


def holdings():
    members = sum(type(each) is Member for each in gc.get_objects())
    threads = sum(not each.name.startswith(POOLS) for each in threading.enumerate())
    return members, threads, len(psutil.Process().net_connections()), len(asyncio.all_tasks())


def test_generations_leak_no_members_threads_sockets_or_tasks(site):
    names = ["server-0", "server-1"]

    async def until_generation(number):
        for name in names:
            begun = ("resume", number)
            while not any(
                (e["event"], e["generation"]) == begun for e in read_events(site.folder / name)
            ):
                await asyncio.sleep(0.05)

    async def regroup():
        await until_generation(1)
        first = holdings()
        gc.disable()  # as good as off, in a server that makes few objects
        for generation in range(2, 5):
            train = replace(site.job.train, epochs=generation)
            changed = replace(site.job, train=train)  # it asks the servers, which need this loop
            await asyncio.to_thread(control.resume, site.folder / "cluster", changed)
            await until_generation(generation)
        # Threads and connections end a moment after their generation.
        for _ in range(50):
            growth = [now - then for now, then in zip(holdings(), first, strict=True)]
            if max(growth) <= 0:
                break
            await asyncio.sleep(0.1)
        return growth

    async def together():
        tasks = [
            asyncio.create_task(each) for each in (regroup(), *(serve(site, x) for x in names))
        ]
        done, _ = await asyncio.wait([*tasks], return_when=asyncio.FIRST_COMPLETED)
        return done.pop().result()

    try:
        growth = uvloop.run(together())
    finally:
        gc.enable()
        gc.unfreeze()
    assert max(growth) <= 0, growth


def test_an_office_that_waited_at_another_server_is_sent_home(site):
    async def greet(dialler):
        while True:
            with suppress(ChannelClosed):
                channel, settings = await dialler.greet(site.addresses[0])
                if settings.resolved:
                    return channel, settings
                channel.close()
            await asyncio.sleep(0.05)

    async def answers():
        servers = [asyncio.create_task(serve(site, "server-0"))]
        dialler, answered = await Dialler.open(site.options), []
        for _ in range(2):  # before the generation, and during it, when home may be out of reach
            channel, settings = await greet(dialler)
            channel.limit = 2**24
            channel.send(m.Hello(0, None, (), "", 1, 0, settings.model, site.addresses[1]))
            if len(servers) == 1:
                servers.append(asyncio.create_task(serve(site, "server-1")))
            answered.append(await channel.receive(FROM_SERVER))
        return answered

    try:
        early, late = uvloop.run(answers())
    finally:
        gc.unfreeze()
    assert early == m.Redirect(site.addresses[1])
    assert not isinstance(late, m.Redirect | m.Refused)
