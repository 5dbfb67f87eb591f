"""Servers pass anchors on from memory to memory, since an office that has gone cannot resend them.

Each keeps spares of its idle offices' at one other server, its *heir*. One that stops or sits out
hands over all that it has.
"""

import asyncio
import secrets
import time
from collections import deque
from collections.abc import Callable, Collection, Mapping
from contextlib import closing, suppress
from functools import partial
from typing import NoReturn

import msgspec

from splitlap.job import Wire
from splitlap.protocol.messages import Message
from splitlap.protocol.outage import knows_roster
from splitlap.protocol.shard.anchors import MOST_OF_MEMORY
from splitlap.protocol.shard.kept import Kept, Sample, Stamp
from splitlap.server import peers
from splitlap.server.poller import first_of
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
    elsewhere: dict[str, Stamp] = msgspec.field(default_factory=dict)  # its heir has these spares


class Inherited(Message, frozen=True):
    is_member: bool
    wanted: tuple[str, ...] = ()  # of an offer


_GIVEN, _INHERITED = msgspec.msgpack.Decoder(Bequest | Offer), msgspec.msgpack.Decoder(Inherited)


async def keep_spares(
    kept: Kept, watch: Watch, is_member: Callable[[], bool], at_work: Callable[[], Collection[str]]
) -> NoReturn:
    """Keeps the first server that answers up to date.

    Once that has taken any, the rest drop theirs: a third copy would take other offices' room.
    """
    giver, name, has_given = secrets.token_hex(8), watch.server.name, False
    while True:
        await asyncio.sleep(LOOK_SECONDS)
        kept.look_for_orphans(not watch.commit.running and bool(_heirs(watch)))
        offer = Offer(giver, kept.offer(at_work()))
        if not (offer.stamps or has_given) or _is_out(watch, is_member):
            continue
        sites = {x: watch.roster.sites.get(x, "") for x in (name, *_heirs(watch))}
        for heir in line_of_heirs(name, sites):
            with suppress(ChannelClosed):
                if await _give_spares(kept, watch, offer, heir):
                    notice, rest = Offer(giver, {}, offer.stamps), sites.keys() - {name, heir}
                    await asyncio.gather(*(_tell(watch, notice, each) for each in rest))
                has_given = bool(offer.stamps)
                break


def line_of_heirs(name: str, sites: Mapping[str, str]) -> list[str]:
    """Orders the other servers, with other sites first, and so that few have the same heir."""
    ring = sorted(sites, key=lambda server: (sites[server], server))
    at_site = [server for server in ring if sites[server] == sites[name]]
    first, rank = ring.index(at_site[0]), at_site.index(name)
    beyond = deque(ring[first + len(at_site) :] + ring[:first])
    beyond.rotate(-rank)
    return [*beyond, *at_site[rank + 1 :], *at_site[:rank]]


async def _give_spares(kept: Kept, watch: Watch, offer: Offer, heir: str) -> bool:
    """Tells whether it lacked any."""
    with closing(await _reach(watch, heir)) as channel:
        channel.send(offer)
        wanted = (await channel.receive(_INHERITED)).wanted
        for office in wanted:
            if office in kept.offices and heir in _heirs(watch):
                channel.send(_bequest(kept, watch, office, kept.samples[office], offer.giver))
                await channel.receive(_INHERITED)
    return bool(wanted)


async def _tell(watch: Watch, notice: Offer, server: str) -> None:
    with suppress(ChannelClosed), closing(await _reach(watch, server)) as channel:
        channel.send(notice)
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
    """Each server that answers takes one office after another. Returns those that were taken.

    An office goes to a second only once the first has failed, or has had half of the time.
    """
    taken: set[str] = set()
    left = [_bequest(kept, watch, x, kept.samples[x]) for x in sorted(kept.offices)]
    spares = ((x, each) for x, each in kept.spares.items() if x not in kept.offices)
    left += [_bequest(kept, watch, x, each.sample, each.giver) for x, each in spares]

    queue, are_all_taken = asyncio.Queue[Bequest](), asyncio.Event()
    for bequest in left:
        queue.put_nowait(bequest)

    async def give(heir: str) -> None:
        with suppress(ChannelClosed), closing(await _reach(watch, heir)) as channel:
            while True:
                if (bequest := await queue.get()).office in taken:
                    continue
                again = partial(queue.put_nowait, bequest)
                timer = asyncio.get_running_loop().call_later(LONGEST_SECONDS / 2, again)
                try:
                    channel.send(bequest)
                    if not (await channel.receive(_INHERITED)).is_member and to_members:
                        return
                    taken.add(bequest.office)
                finally:
                    timer.cancel()
                    if bequest.office not in taken:
                        again()
                if len(taken) == len(left):
                    are_all_taken.set()

    async def give_to_all() -> None:
        await asyncio.gather(*map(give, _heirs(watch)))

    if left:
        await first_of(give_to_all(), are_all_taken.wait(), asyncio.sleep(LONGEST_SECONDS))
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
            kept.release(given.elsewhere)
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
