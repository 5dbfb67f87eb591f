"""Servers pass anchors on from memory to memory, since an office that has gone cannot resend them.

Each keeps spares of its idle offices' at the next server. One that stops or sits out hands over
all that it has.
"""

import asyncio
import secrets
import time
from collections.abc import Callable, Collection
from contextlib import closing, suppress
from typing import NoReturn

import msgspec

from splitlap.job import Wire
from splitlap.protocol.messages import Message
from splitlap.protocol.outage import knows_roster
from splitlap.protocol.shard.anchors import MOST_OF_MEMORY
from splitlap.protocol.shard.kept import Kept, Sample, Stamp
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
    giver: str = ""  # if it is a spare


class Offer(Message, frozen=True):
    giver: str
    stamps: dict[str, Stamp]


class Inherited(Message, frozen=True):
    is_member: bool
    wanted: tuple[str, ...] = ()  # of an offer


_GIVEN, _INHERITED = msgspec.msgpack.Decoder(Bequest | Offer), msgspec.msgpack.Decoder(Inherited)


async def keep_spares(
    kept: Kept, watch: Watch, is_member: Callable[[], bool], at_work: Callable[[], Collection[str]]
) -> NoReturn:
    """Keeps the first server that answers up to date, at another site if there is one."""
    giver, name, has_given = secrets.token_hex(8), watch.server.name, False
    while True:
        await asyncio.sleep(LOOK_SECONDS)
        offer, sites = Offer(giver, kept.offer(at_work())), watch.roster.sites
        if (offer.stamps or has_given) and not _is_out(watch, is_member):
            for heir in sorted(
                _heirs(watch), key=lambda x: (sites[x] == sites.get(name), x < name, x)
            ):
                with suppress(ChannelClosed):
                    await _give_spares(kept, watch, offer, heir)
                    has_given = bool(offer.stamps)
                    break


async def _give_spares(kept: Kept, watch: Watch, offer: Offer, heir: str) -> None:
    with closing(await _reach(watch, heir)) as channel:
        channel.send(offer)
        for office in (await channel.receive(_INHERITED)).wanted:
            if office in kept.offices and heir in _heirs(watch):
                channel.send(_bequest(kept, watch, office, kept.samples[office], offer.giver))
                await channel.receive(_INHERITED)


def _heirs(watch: Watch) -> set[str]:
    """Without the registry there are none, since any might have been revoked."""
    others = (watch.roster.servers.keys() - {watch.server.name}).intersection(watch.alive_names)
    return others if knows_roster(watch.seen_at, time.monotonic()) else set()


async def _reach(watch: Watch, heir: str) -> Channel:
    if heir not in _heirs(watch):
        raise ChannelClosed(f"{heir} may have left")
    address = watch.roster.servers[heir]
    return await peers.reach(address, heir, watch.server.credentials, ANCHORS_PATH)


def _bequest(kept: Kept, watch: Watch, office: str, sample: Sample, giver: str = "") -> Bequest:
    return Bequest(watch.commit.job, kept.generation, kept.wire, office, sample, giver)


def _is_out(watch: Watch, is_member: Callable[[], bool]) -> bool:
    return bool(watch.commit.running) and not is_member()


async def keep_bequeathing(kept: Kept, watch: Watch, is_member: Callable[[], bool]) -> NoReturn:
    """Gives up the anchors while others train without this server, as it hears of no withdrawal."""
    was_out = False
    while True:
        await asyncio.sleep(LOOK_SECONDS)
        is_out = _is_out(watch, is_member)
        if was_out and is_out:
            with_members = await bequeath(kept, watch, to_members=True)
            kept.drop(() if is_member() else with_members)
        was_out = is_out


async def bequeath(kept: Kept, watch: Watch, to_members: bool = False) -> set[str]:
    """Each server that answers takes one office after another. Returns those that were taken."""
    taken: set[str] = set()
    left = [_bequest(kept, watch, x, kept.samples[x]) for x in sorted(kept.offices)]
    spares = ((x, each) for x, each in kept.spares.items() if x not in kept.offices)
    left += [_bequest(kept, watch, x, each.sample, each.giver) for x, each in spares]

    async def give(heir: str) -> None:
        with suppress(ChannelClosed), closing(await _reach(watch, heir)) as channel:
            while left:
                left.append(bequest := left.pop(0))  # for another, should this one hang
                channel.send(bequest)
                if not (await channel.receive(_INHERITED)).is_member and to_members:
                    return
                taken.add(bequest.office)
                left[:] = [each for each in left if each is not bequest]

    if left:
        with suppress(TimeoutError):
            async with asyncio.timeout(LONGEST_SECONDS):
                await asyncio.gather(*map(give, _heirs(watch)))
    return taken


async def inherit(
    channel: Channel, kept: Kept, watch: Watch, is_member: Callable[[], bool]
) -> None:
    """Raises `ChannelClosed` once the other has no more."""
    channel.limit = peers.LARGEST_MESSAGE
    while True:
        given = await channel.receive(_GIVEN)
        if isinstance(given, Offer):
            if _is_out(watch, is_member):
                return
            channel.send(Inherited(is_member(), tuple(kept.answer(given.giver, given.stamps))))
            continue
        if given.job != watch.commit.job or kept.wire not in (None, given.wire):
            return
        kept.wire = given.wire
        # A generation checks all anchors as it begins, and tells its members of changes.
        is_behind = is_member() and given.generation < kept.generation
        is_current = not is_behind or kept.texts.get(given.office) == given.sample.text
        if is_behind:
            given.sample.step_back(kept.version)
        if is_current and given.office in watch.offices:
            room = int(MOST_OF_MEMORY * watch.job.server.memory_mib * 2**20)
            if given.giver:
                kept.take_spare(given.giver, given.office, given.sample, room)
            else:
                kept.inherit(given.office, given.sample, room)
        channel.send(Inherited(is_member()))
