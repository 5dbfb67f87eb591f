"""Forms generations, one after another: elects a leader, gathers the servers, loads the checkpoint.

The holder of the lease leads, and the others dial it. Whoever has dialled in time is a member, so
membership follows what can be reached. Any broken link between members ends the generation.
"""

import asyncio
import logging
import time
from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager, closing, suppress
from functools import partial
from typing import NoReturn

from msgspec.structs import replace

from splitlap.job import Job
from splitlap.protocol.messages import Message
from splitlap.protocol.status import Status
from splitlap.server import peers
from splitlap.server.collective import Collective, CollectiveError, Rendezvous
from splitlap.server.copies import Copies
from splitlap.server.engine import Engine
from splitlap.server.leadership import Leadership
from splitlap.server.member import Member
from splitlap.server.peers import Begin, Join, Peer
from splitlap.server.poller import first_of
from splitlap.server.watch import LEASE_SECONDS, GenerationOver, Watch
from splitlap.storage.contents import Saved
from splitlap.storage.events import EventLog
from splitlap.storage.head import STATUS_FILE, Head
from splitlap.storage.registry import RegistryUnavailable
from splitlap.text import printable
from splitlap.wire.channel import Channel, ChannelClosed
from splitlap.wire.connect import dial
from splitlap.wire.sockets import split_address

DIAL_SECONDS = 2.0
WARM_GATHER_SECONDS = 1.0
COLD_GATHER_SECONDS = 20.0
REGISTRY_SILENCE_SECONDS = 12.0
BENCH_SECONDS = 60.0
LONELY_SECONDS = 6.0
NOTICE_GAP_SECONDS = 15.0
COLLECTIVE_SECONDS = peers.SILENCE_SECONDS
SLOWEST_TIER_BYTES_A_SECOND = 5e6

_log = logging.getLogger(__name__)


class Tier:
    def __init__(
        self,
        watch: Watch,
        copies: Copies,
        log: EventLog,
        track: Callable[[Channel], None],
        changed: Callable[[], None],
    ) -> None:
        self.watch, self.copies, self.log = watch, copies, log
        self.server, self.name = watch.server, watch.server.name
        self.member: Member | None = None
        self.status: Status | None = None  # only while leading
        self.links: dict[str, Peer] = {}  # the leader's to all the others, or the one to the leader
        self._track, self._changed = track, changed
        self._leading = self._was_member = self._in_generation = False
        self._warm_since: float | None = None
        self._benched: dict[str, float] = {}
        self._failed_meetings = 0
        self._rest_until = 0.0
        self._notice, self._said_at = "", float("-inf")

    async def run(self, engine: Engine) -> NoReturn:
        self.engine = engine
        while True:
            pause = 0.1
            try:
                await self.watch.look()
                if (final := self.watch.head.final) is not None:
                    self._changed()
                    self.watch.publish(STATUS_FILE, final)
                    pause = 1
                elif (leader := await self.watch.campaign()) == self.name:
                    await first_of(self._lead(), self._keep_lease())
                else:
                    await self._follow(leader)
            except (GenerationOver, CollectiveError, ChannelClosed, RegistryUnavailable) as error:
                if self._in_generation:
                    self.log.write("regroup", self.watch.head.generation, reason=str(error))
                    _log.info("The generation is over: %s.", str(error).rstrip("."))
                elif self.watch.obstacle:
                    self._say(self.watch.obstacle)
            finally:
                self._leading = self._in_generation = False
                self.status = None
                for peer in self.links.values():
                    peer.channel.close("the generation is over")
                self.links.clear()
            await asyncio.sleep(max(pause, self._rest_until - time.monotonic()))

    async def welcome(self, channel: Channel, join: Join) -> None:
        """Serves another server that has dialled this one as its leader."""
        name = channel.peer.name
        if not self._leading or join.model != self.engine.fingerprint:
            return
        if name in self.links:
            self.links[name].channel.close("the server connected again")

        async def serve(request: peers.Get | peers.Store) -> peers.Answer:
            return await self.copies.serve(
                request, [p for p in self.links.values() if p is not peer]
            )

        peer = self.links[name] = Peer(channel, serve)
        if join.was_member and self._warm_since is None:
            self._warm_since = time.monotonic()
        try:
            await peer.reader
        finally:
            if self.links.get(name) is peer:
                del self.links[name]

    # Following.

    async def _follow(self, leader: str) -> None:
        self.engine.require_model(self.watch.head)
        address = self.watch.roster.servers.get(leader, "")
        try:
            async with asyncio.timeout(DIAL_SECONDS):
                if not address:
                    return
                channel = await dial(
                    address, self.server.credentials, silence=peers.SILENCE_SECONDS
                )
        except TimeoutError:
            return
        self._track(channel)
        peer = self.links[leader] = Peer(channel, self.copies.serve)
        channel.send(Join(self.engine.fingerprint, self._was_member))
        await first_of(peer.lost(), self._serve_under(peer), self._replaced(leader))

    async def _replaced(self, leader: str) -> None:
        """Raises once the registry shows a generation under another leader."""
        generation = self.watch.head.generation
        while self.watch.head.generation == generation or self.watch.head.leader == leader:
            await asyncio.sleep(0.5)
        raise GenerationOver("another server has become the leader")

    async def _serve_under(self, leader: Peer) -> None:
        begin = await leader.inbox.get()
        assert isinstance(begin, Begin)
        files = begin.start and await self.copies.obtain(begin.start, [leader])
        if begin.start and not files:
            raise GenerationOver(f"no good copy of checkpoint {begin.start.number} arrived")
        start = await self.engine.starting_point(begin.job, files or None)
        del files  # three times the block, and this frame lasts the whole generation
        async with self._membership(begin, start, leader.channel.send) as member:
            leader.deliver_to(member.from_leader)
            leader.channel.send(peers.Ready())
            await member.poller.failure()

    # Leading.

    async def _keep_lease(self) -> None:
        while True:
            await asyncio.sleep(LEASE_SECONDS / 4)
            with suppress(RegistryUnavailable):
                if await self.watch.campaign() != self.name:
                    raise GenerationOver("another server has become the leader")
            # Perhaps only this server has lost the registry, and another could save.
            if (
                self.watch.obstacle
                and time.monotonic() - self.watch.seen_at > REGISTRY_SILENCE_SECONDS
            ):
                raise GenerationOver(self.watch.obstacle)

    async def _lead(self) -> None:
        self._leading = True
        await self._gather()
        head, job = await self.watch.take_head(), self.watch.job
        self.engine.require_model(head)
        if head.final is not None:
            return
        start = await self._find_start(head, job)
        members = {name: peer for name, peer in sorted(self.links.items()) if self._may_join(name)}
        roster = self.watch.roster.servers
        addresses = {self.name: self.server.address} | {name: roster[name] for name in members}
        await self.watch.swap(
            replace(
                head,
                generation=head.generation + 1,
                leader=self.name,
                model=self.engine.fingerprint,
                rollbacks=head.rollbacks + head.running,
                running=True,
            )
        )
        with closing(Rendezvous(split_address(self.server.address)[0])) as rendezvous:
            reference = head.checkpoints[-1].reference if head.checkpoints else None
            begin = Begin(
                head.generation + 1, job, addresses, reference, head.running, rendezvous.port
            )
            began = time.monotonic()
            for peer in members.values():
                peer.channel.send(begin)
            try:
                losses = [peer.lost() for peer in members.values()]
                await first_of(self._preside(begin, start, members), *losses)
            finally:
                self._note_meeting(members, time.monotonic() - began)

    async def _gather(self) -> None:
        began = time.monotonic()
        self._warm_since = began if self._was_member else None
        while self.watch.roster.servers.keys() - {self.name, *self.links}:
            now = time.monotonic()
            if now - began > COLD_GATHER_SECONDS:
                break
            if self._warm_since is not None and now - self._warm_since > WARM_GATHER_SECONDS:
                break
            await asyncio.sleep(0.02)
        if 2 * (1 + len(self.links)) < self.watch.alive:
            await self._stand_down("most servers are up but cannot reach this one")

    async def _stand_down(self, reason: str) -> NoReturn:
        self._leading = False
        self.log.write("resign", self.watch.head.generation, reason=reason)
        self._rest_until = time.monotonic() + 2 * LEASE_SECONDS
        await self.watch.resign()
        raise GenerationOver(reason)

    async def _find_start(self, head: Head, job: Job) -> Saved:
        """The newest committed checkpoint, and never an older one: that would lose saved steps."""
        if not head.checkpoints:
            return await self.engine.starting_point(job, None)
        reference = head.checkpoints[-1].reference
        while True:
            asked = list(self.links.values())
            if files := await self.copies.obtain(reference, asked):
                return await self.engine.starting_point(job, files)
            answered = {self.name, *(peer.name for peer in asked if not peer.channel.closed)}
            absent = sorted(self.watch.roster.servers.keys() - answered)
            notice = f"No server that is up has a good copy of checkpoint {reference.number}. "
            status = Status(
                mode=job.train.mode,
                notice=notice + f"Waiting for {', '.join(absent)}.",
                generation=head.generation,
                rollbacks=head.rollbacks,
                checkpoint=reference.number,
            )
            if not absent:
                status.ending = "failed"
                status.notice = (
                    notice + "Restore a server's folder and resume, or export an older one."
                )
                await self.watch.swap(replace(head, final=status))
                raise GenerationOver(status.notice)
            self._publish(status)
            await asyncio.sleep(1)

    async def _preside(self, begin: Begin, start: Saved, members: dict[str, Peer]) -> None:
        def to_leader(message: Message) -> None:
            leadership.from_shard(self.name, message)

        async with self._membership(begin, start, to_leader) as member:
            leadership = Leadership(
                begin, start, member, self.watch, self.copies, members, self.links
            )
            for name, peer in members.items():
                peer.deliver_to(partial(leadership.from_shard, name))
            try:
                await first_of(
                    leadership.finished.wait(),
                    leadership.poller.failure(),
                    member.poller.failure(),
                    self._steer(leadership, begin),
                )
            finally:
                leadership.poller.stop()
        if (final := self.watch.own_head.final) is not None:
            self._publish(final)

    async def _steer(self, leadership: Leadership, begin: Begin) -> None:
        """Passes on what the registry and the other servers ask for, and publishes the status."""
        leader, accompanied_at = leadership.leader, time.monotonic()
        while True:
            leader.set_roster(self.watch.roster.clients)
            if self.watch.stop_requested:
                leader.request("stopped")
            waiting = [name for name in self.links if name not in begin.members]
            if any(map(self._may_join, waiting)) or self.watch.job != begin.job:
                leader.request("regroup")
            if self.links or leader.directory.owners or self.watch.alive == 1:
                accompanied_at = time.monotonic()
            elif time.monotonic() - accompanied_at > LONELY_SECONDS:
                await self._stand_down("no server or office can reach this one")
            self._publish(leadership.status())
            await asyncio.sleep(1)

    def _may_join(self, name: str) -> bool:
        return name in self.watch.roster.servers and time.monotonic() > self._benched.get(name, 0)

    def _note_meeting(self, members: dict[str, Peer], seconds: float) -> None:
        """If two servers reach the leader but not each other, one of them has to sit out."""
        missing = [name for name, peer in members.items() if not peer.ready.is_set()]
        if missing and seconds >= COLLECTIVE_SECONDS:  # a server that died ends it sooner
            self._failed_meetings += 1
            suspect = missing[self._failed_meetings % len(missing)]
            self._benched[suspect] = time.monotonic() + BENCH_SECONDS
            _log.warning("%s could not meet the others, and sits out for a minute.", suspect)

    def _publish(self, status: Status) -> None:
        status.time = time.time()
        self._say(status.notice)
        self.status = status
        self.watch.publish(STATUS_FILE, status)

    def _say(self, notice: str) -> None:
        if notice != self._notice and time.monotonic() > self._said_at + NOTICE_GAP_SECONDS:
            self._notice, self._said_at = notice, time.monotonic()
            _log.info("%s", printable(notice) or "All is well.")

    # Both.

    @asynccontextmanager
    async def _membership(
        self, begin: Begin, start: Saved, to_leader: Callable[[Message], None]
    ) -> AsyncIterator[Member]:
        hosts = [split_address(address)[0] for address in begin.members.values()]
        self._in_generation = True
        rank = list(begin.members).index(self.name)
        sizes = await self.engine.load(begin.job)
        timeout = COLLECTIVE_SECONDS + start.server.nbytes / SLOWEST_TIER_BYTES_A_SECOND
        place = (rank, len(hosts), hosts[rank], hosts[0], begin.rendezvous_port)
        meeting = asyncio.create_task(
            asyncio.to_thread(Collective, *place, self.engine.device, timeout)
        )
        try:
            collective = await asyncio.shield(meeting)
        except asyncio.CancelledError:
            meeting.add_done_callback(_close_if_met)
            raise
        with closing(collective):
            replica = await asyncio.to_thread(self.engine.replica, begin.job, collective, start)
            member = Member(begin, start, sizes, replica, self.engine.lanes, self.log, to_leader)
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
                self.member, self._was_member = member, True
                self._changed()
                try:
                    yield member
                finally:
                    self.member = None


def _close_if_met(meeting: asyncio.Task[Collective]) -> None:
    if not meeting.cancelled() and meeting.exception() is None:
        meeting.result().close()
