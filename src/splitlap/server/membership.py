"""This server's place in a generation: meets the other members, and holds its `Member`."""

import asyncio
import logging
from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager, closing

from splitlap.protocol.messages import Message
from splitlap.server import peers
from splitlap.server.bench import Bench
from splitlap.server.collective import Collective
from splitlap.server.engine import Engine
from splitlap.server.member import Member
from splitlap.server.peers import Begin
from splitlap.server.watch import Watch
from splitlap.storage.contents import Saved
from splitlap.storage.events import EventLog
from splitlap.wire.sockets import split_address

COLLECTIVE_SECONDS = peers.SILENCE_SECONDS
SLOWEST_TIER_BYTES_A_SECOND = 5e6

_log = logging.getLogger(__name__)


class Membership:
    def __init__(self, watch: Watch, log: EventLog) -> None:
        self.watch, self.name, self.log = watch, watch.server.name, log
        self.invited_to = watch.head.generation  # at first, the one that it came too late for
        self.member: Member | None = None
        self.other_addresses: set[str] = set()  # of its fellow members
        self.begun = False  # a meeting, since the last generation was cleared away
        self.was_member = False
        self.bench = Bench()  # as far as this server has judged, while it led
        self._last_generation = 0
        self._change = asyncio.Event()

    async def wait(self) -> None:
        """Until this server is a member, the job has ended, or the others have begun without it."""
        while (
            self.member is None
            and self.watch.head.final is None
            and self.watch.head.generation <= self.invited_to
        ):
            await self._change.wait()

    def announce(self) -> None:
        self._change.set()
        self._change = asyncio.Event()

    @asynccontextmanager
    async def take_part(
        self, engine: Engine, begin: Begin, start: Saved, to_leader: Callable[[Message], None]
    ) -> AsyncIterator[Member]:
        hosts = [split_address(address)[0] for address in begin.members.values()]
        self.begun = True
        if begin.generation != self._last_generation + 1:
            engine.lanes.forget_pace()  # it was paused or slow then, and may not be now
        self._last_generation = begin.generation
        rank = list(begin.members).index(self.name)
        sizes = await engine.load(begin.job)
        timeout = COLLECTIVE_SECONDS + start.server.nbytes / SLOWEST_TIER_BYTES_A_SECOND
        place = (rank, len(hosts), hosts[rank], hosts[0], begin.rendezvous_port)
        meeting = asyncio.create_task(asyncio.to_thread(Collective, *place, engine.device, timeout))
        try:
            collective = await asyncio.shield(meeting)
        except asyncio.CancelledError:
            meeting.add_done_callback(_close_if_met)
            raise
        with closing(collective):
            replica = await asyncio.to_thread(engine.replica, begin.job, collective, start)
            member = Member(begin, start, sizes, replica, engine.lanes, self.log, to_leader)
            self.log.write(
                "resume",
                begin.generation,
                checkpoint=start.record.number,
                version=start.record.version,
                rollback=begin.rollback,
                members=list(begin.members),
                bound=begin.job.train.bound,
                budget_bytes=member.shard.budget.total,
            )
            _log.info(
                "Generation %d begins at checkpoint %d with %d servers, led by %s.",
                begin.generation,
                start.record.number,
                len(hosts),
                next(iter(begin.members)),
            )
            with closing(member):
                self.member, self.was_member = member, True
                self.other_addresses = {*begin.members.values()} - {begin.members[self.name]}
                self.announce()
                try:
                    yield member
                finally:
                    self.member = None


def _close_if_met(meeting: asyncio.Task[Collective]) -> None:
    if not meeting.cancelled() and meeting.exception() is None:
        meeting.result().close()
