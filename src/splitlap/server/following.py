"""A server's side of a generation that another one leads."""

import asyncio
from collections.abc import Callable

from splitlap.server import peers
from splitlap.server.copies import Copies
from splitlap.server.engine import Engine
from splitlap.server.membership import Membership
from splitlap.server.peers import Begin, Join, Peer
from splitlap.server.poller import first_of
from splitlap.server.watch import GenerationOver, Watch
from splitlap.wire.channel import Channel
from splitlap.wire.connect import dial

DIAL_SECONDS = 2.0


class Following:
    def __init__(
        self,
        watch: Watch,
        engine: Engine,
        copies: Copies,
        membership: Membership,
        links: dict[str, Peer],
        track: Callable[[Channel], None],
    ) -> None:
        self.watch, self.engine, self.copies = watch, engine, copies
        self.membership, self.links, self._track = membership, links, track

    async def run(self, leader: str) -> None:
        self.engine.require_model(self.watch.head)
        address = self.watch.roster.servers.get(leader, "")
        try:
            async with asyncio.timeout(DIAL_SECONDS):
                if not address:
                    return
                channel = await dial(
                    address, self.watch.server.credentials, silence=peers.SILENCE_SECONDS
                )
        except TimeoutError:
            return
        self._track(channel)
        peer = self.links[leader] = Peer(channel, self.copies.serve)
        sits_out = self.membership.bench.seconds_left(self.membership.name)
        channel.send(Join(self.engine.fingerprint, self.membership.was_member, sits_out))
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
        self.membership.invited_to = begin.generation
        files = begin.start and await self.copies.obtain(begin.start, [leader])
        if begin.start and not files:
            raise GenerationOver(f"no good copy of checkpoint {begin.start.number} arrived")
        start = await self.engine.starting_point(begin.job, files or None)
        del files  # three times the block, and this frame lasts the whole generation
        async with self.membership.take_part(
            self.engine, begin, start, leader.channel.send
        ) as member:
            leader.deliver_to(member.from_leader)
            leader.channel.send(peers.Ready())
            await member.poller.failure()
