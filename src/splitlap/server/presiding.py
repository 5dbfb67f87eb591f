"""The leader's side of a generation: gathers the servers, finds the checkpoint, and steers."""

import asyncio
import time
from contextlib import closing, suppress
from functools import partial
from typing import NoReturn

from msgspec.structs import replace

from splitlap.job import Job
from splitlap.protocol.messages import Message
from splitlap.protocol.status import Status
from splitlap.server import peers
from splitlap.server.collective import Rendezvous
from splitlap.server.copies import Copies
from splitlap.server.engine import Engine
from splitlap.server.leadership import Leadership
from splitlap.server.lineup import Lineup
from splitlap.server.membership import Membership
from splitlap.server.notices import Notices
from splitlap.server.peers import Begin, Join, Peer
from splitlap.server.poller import first_of
from splitlap.server.watch import LEASE_SECONDS, GenerationOver, Watch
from splitlap.storage.contents import Saved
from splitlap.storage.head import Head
from splitlap.storage.registry import RegistryUnavailable
from splitlap.wire.channel import Channel
from splitlap.wire.sockets import split_address

WARM_GATHER_SECONDS = 1.0  # since the last arrival
COLD_GATHER_SECONDS = 20.0
REGISTRY_SILENCE_SECONDS = 12.0
SLOW_BENCH_SECONDS = 120.0
LONELY_SECONDS = 6.0
TOO_SLOW = "it is so slow that every step waited for it"


class Presiding:
    def __init__(
        self,
        watch: Watch,
        engine: Engine,
        copies: Copies,
        membership: Membership,
        links: dict[str, Peer],
        notices: Notices,
    ) -> None:
        self.watch, self.engine, self.copies = watch, engine, copies
        self.membership, self.links, self.notices = membership, links, notices
        self.server, self.name = watch.server, watch.server.name
        self.rest_until = 0.0  # after standing down, so that another server takes the lease
        self._leading = False
        self._warm_since: float | None = None
        self._bench = membership.bench
        self._lineup = Lineup(watch, links, self._bench)

    async def run(self, predecessor: str) -> None:
        """One generation. `predecessor` has just lost the lease, or given it up."""
        self._leading = True
        try:
            await first_of(self._lead(predecessor), self._keep_lease())
        finally:
            self._leading = False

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
        if join.sits_out_seconds:
            self._bench.add(name, TOO_SLOW, join.sits_out_seconds)
        if join.was_member:  # each notices a silent server at its own time
            self._warm_since = time.monotonic()
        try:
            await peer.reader
        finally:
            if self.links.get(name) is peer:
                del self.links[name]

    async def _keep_lease(self) -> None:
        while True:
            await asyncio.sleep(LEASE_SECONDS / 4)
            with suppress(RegistryUnavailable):
                if self._leading and await self.watch.campaign() != self.name:
                    raise GenerationOver("another server has become the leader")
            # Perhaps only this server has lost the registry, and another could save.
            if (
                self.watch.obstacle
                and time.monotonic() - self.watch.seen_at > REGISTRY_SILENCE_SECONDS
            ):
                raise GenerationOver(self.watch.obstacle)

    async def _lead(self, predecessor: str) -> None:
        await self._gather({self.name, predecessor, *self._bench.reasons()})
        head, job = await self.watch.take_head(), self.watch.job
        self.engine.require_model(head)
        if head.final is not None:
            return
        start = await self._find_start(head, job)
        others = await self._lineup.able_to_meet()
        members = {name: self.links[name] for name in others}
        addresses = {self.name: self.server.address} | others
        self.membership.invited_to = head.generation + 1
        unbroken = not head.running and job == start.job
        await self.watch.swap(
            replace(
                head,
                generation=head.generation + 1,
                leader=self.name,
                model=self.engine.fingerprint,
                rollbacks=head.rollbacks + head.running,
                running=True,
                score_in_seconds=head.score_in_seconds if unbroken else 0,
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
                self._lineup.note_meeting(members, time.monotonic() - began)
                self._lineup.note_silence(members)

    async def _gather(self, excused: set[str]) -> None:
        began = time.monotonic()
        self._warm_since = began if self.membership.was_member else None
        while self._is_outnumbered() or self.watch.roster.servers.keys() - {*excused, *self.links}:
            now = time.monotonic()
            if now - began > COLD_GATHER_SECONDS:
                break
            if self._warm_since is not None and now - self._warm_since > WARM_GATHER_SECONDS:
                break
            await asyncio.sleep(0.02)
        if self._is_outnumbered():
            await self._stand_down("most servers are up but cannot reach this one")

    def _is_outnumbered(self) -> bool:
        return 2 * (1 + len(self.links)) < self.watch.alive

    async def _stand_down(self, reason: str) -> NoReturn:
        self._leading = False
        self.membership.log.write("resign", self.watch.head.generation, reason=reason)
        self.rest_until = time.monotonic() + 2 * LEASE_SECONDS
        await self.watch.resign()
        # Now, and not after the all-reduce is taken down: that takes a slow server seconds.
        for peer in self.links.values():
            peer.channel.close("it has stood down")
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
            self.notices.publish(status)
            await asyncio.sleep(1)

    async def _preside(self, begin: Begin, start: Saved, members: dict[str, Peer]) -> None:
        def to_leader(message: Message) -> None:
            leadership.from_shard(self.name, message)

        async with self.membership.take_part(self.engine, begin, start, to_leader) as member:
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
                    self._let_in(leadership, begin),
                )
            finally:
                leadership.poller.stop()
            final = self.watch.own_head.final
            if final is None and self._bench.seconds_left(self.name) and members:
                await self._stand_down(TOO_SLOW)
        if final is not None:
            self.notices.publish(final)

    async def _steer(self, leadership: Leadership, begin: Begin) -> None:
        """Passes on what the registry asks for, and publishes the status."""
        leader, accompanied_at = leadership.leader, time.monotonic()
        while True:
            leader.set_roster(self.watch.roster.clients)
            if self.watch.stop_requested:
                leader.request("stopped")
            for name in (laggards := leader.laggards):
                self._bench.add(name, TOO_SLOW, SLOW_BENCH_SECONDS)
            if laggards or self.watch.job != begin.job:
                leader.request("regroup")
            if self.links or leader.directory.owners or self.watch.alive == 1:
                accompanied_at = time.monotonic()
            elif time.monotonic() - accompanied_at > LONELY_SECONDS:
                await self._stand_down("no server or office can reach this one")
            status = leadership.status()
            status.notice = " ".join(filter(None, [*self._lineup.who_sits_out(), status.notice]))
            self.notices.publish(status)
            await asyncio.sleep(1)

    async def _let_in(self, leadership: Leadership, begin: Begin) -> None:
        """Regroups once that would make the tier larger."""
        while True:
            await asyncio.sleep(1)
            if await self._lineup.could_grow(begin.members.keys()):
                leadership.leader.request("regroup")
