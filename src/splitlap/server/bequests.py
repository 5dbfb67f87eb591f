"""A server that stops or sits out hands its anchors to the others, from memory to memory.

An office that has finished and gone could not send them again.
"""

import asyncio
import time
from collections.abc import Callable
from contextlib import closing, suppress
from typing import NoReturn

import msgspec

from splitlap.job import Wire
from splitlap.protocol.messages import Message
from splitlap.protocol.outage import knows_roster
from splitlap.protocol.shard.anchors import MOST_OF_MEMORY, Kept, Sample
from splitlap.server import peers
from splitlap.server.watch import Watch
from splitlap.wire.channel import Channel, ChannelClosed

ANCHORS_PATH = "/anchors"
LONGEST_SECONDS = 8.0
LOOK_SECONDS = 5.0


class Bequest(Message, frozen=True):
    job: str
    generation: int
    wire: Wire | None
    office: str
    sample: Sample


class Inherited(Message, frozen=True):
    is_member: bool


_BEQUEST, _INHERITED = msgspec.msgpack.Decoder(Bequest), msgspec.msgpack.Decoder(Inherited)


async def keep_bequeathing(kept: Kept, watch: Watch, is_member: Callable[[], bool]) -> NoReturn:
    """Gives up the anchors while others train without this server, as it hears of no withdrawal."""
    was_out = False
    while True:
        await asyncio.sleep(LOOK_SECONDS)
        is_out = bool(watch.commit.running) and not is_member()
        if was_out and is_out:
            with_members = await bequeath(kept, watch, to_members=True)
            kept.drop(() if is_member() else with_members)
        was_out = is_out


async def bequeath(kept: Kept, watch: Watch, to_members: bool = False) -> set[str]:
    """Each server that answers takes one office after another. Returns those that were taken."""
    taken: set[str] = set()
    source = watch.commit.job, kept.generation, kept.wire
    left = [Bequest(*source, x, kept.samples[x]) for x in sorted(kept.offices)]

    async def give(heir: str, address: str) -> None:
        with suppress(ChannelClosed):
            channel = await peers.reach(address, heir, watch.server.credentials, ANCHORS_PATH)
            with closing(channel):
                while left:
                    left.append(bequest := left.pop(0))  # for another, should this one hang
                    channel.send(bequest)
                    if not (await channel.receive(_INHERITED)).is_member and to_members:
                        return
                    taken.add(bequest.office)
                    left[:] = [each for each in left if each is not bequest]

    if left and knows_roster(watch.seen_at, time.monotonic()):
        servers = watch.roster.servers
        heirs = (servers.keys() - {watch.server.name}).intersection(watch.alive_names)
        with suppress(TimeoutError):
            async with asyncio.timeout(LONGEST_SECONDS):
                await asyncio.gather(*(give(heir, servers[heir]) for heir in heirs))
    return taken


async def inherit(
    channel: Channel, kept: Kept, watch: Watch, is_member: Callable[[], bool]
) -> None:
    """Raises `ChannelClosed` once the other has no more."""
    channel.limit = peers.LARGEST_MESSAGE
    while True:
        given = await channel.receive(_BEQUEST)
        if given.job != watch.commit.job or kept.wire not in (None, given.wire):
            return
        kept.wire = given.wire
        # A generation checks all anchors as it begins, and tells its members of changes.
        is_behind = is_member() and given.generation < kept.generation
        is_current = not is_behind or kept.texts.get(given.office) == given.sample.text
        if is_current and given.office in watch.offices:
            room = int(MOST_OF_MEMORY * watch.job.server.memory_mib * 2**20)
            kept.inherit(given.office, given.sample, room)
        channel.send(Inherited(is_member()))
