"""The leader's part in one generation: carries out what the leader's rules decide."""

import asyncio
import time
from collections import deque
from collections.abc import Callable
from typing import cast

from msgspec.structs import replace

from splitlap.learning.merge import Merge
from splitlap.protocol import tier_messages as t
from splitlap.protocol.effects import Log
from splitlap.protocol.leader import Leader
from splitlap.protocol.leader_effects import Finish, Persist, ToShard
from splitlap.protocol.ledger import Record
from splitlap.protocol.messages import Message
from splitlap.protocol.overview import overview
from splitlap.protocol.status import Status
from splitlap.server.copies import COPIES, Copies
from splitlap.server.member import AtCut, Member
from splitlap.server.peers import Begin, Peer
from splitlap.server.poller import Poller
from splitlap.server.watch import GenerationOver, Watch
from splitlap.storage.checkpoints import Reference, seal
from splitlap.storage.contents import Saved
from splitlap.storage.head import Kept

RETRY_SECONDS = 1.0
RATE_SECONDS = 20


class Leadership:
    def __init__(
        self,
        begin: Begin,
        start: Saved,
        member: Member,
        watch: Watch,
        copies: Copies,
        members: dict[str, Peer],
        joined: dict[str, Peer],
    ) -> None:
        """`joined` is live, and also has the servers that wait for the next generation."""
        self.job, self.member, self.watch, self.copies = begin.job, member, watch, copies
        self.joined, self._layouts = joined, start.layouts
        self._shared = self._unrounded = start.client
        self.leader = Leader(
            begin.job,
            begin.generation,
            start.record,
            watch.own_head.next_checkpoint,
            list(begin.members),
            watch.own_head.model,
            time.monotonic(),
            watch.own_head.score_in_seconds,
        )
        self.leader.set_roster(watch.roster.clients)
        self.poller = Poller(self._poll)
        self.finished = asyncio.Event()
        self.obstacle = ""
        self._samples: deque[tuple[float, int, float]] = deque(maxlen=RATE_SECONDS)
        self._send: dict[str, Callable[[Message], None]] = {copies.name: member.from_leader}
        self._send |= {name: peer.channel.send for name, peer in members.items()}

    def from_shard(self, server: str, message: Message) -> None:
        self.leader.from_shard(server, cast(t.ToLeaderMessage, message), time.monotonic())
        self.poller.soon()

    def status(self) -> Status:
        leader = self.leader
        now = (leader.seconds, leader.tokens, leader.progress)
        self._samples.append(now)
        seconds, tokens, progress = (a - b for a, b in zip(now, self._samples[0], strict=True))
        status = overview(leader, tokens / (seconds or 1), progress / (seconds or 1))
        status.time, status.rollbacks = time.time(), self.watch.own_head.rollbacks
        status.notice = self.obstacle or self.watch.obstacle or status.notice
        return status

    def _poll(self, now: float) -> None:
        for effect in self.leader.poll(now):
            match effect:
                case ToShard(server, message):
                    self._send[server](message)
                case Log(event, fields):
                    self.member.log.write(event, self.leader.generation, **fields)
                    self.member.log.flush()
                case Persist():
                    self.poller.spawn(self._persist(effect))
                case Finish():
                    self.poller.spawn(self._finish(effect))

    async def _persist(self, effect: Persist) -> None:
        if len({part.weights_digest for part in effect.parts}) != 1:
            raise GenerationOver("the servers' copies of the weights differ")
        assert self.member.at_cut is not None
        state = self.member.at_cut.result()
        block, news = await asyncio.to_thread(self._merge, effect)
        reference, files = await asyncio.to_thread(self._seal, effect.record, state)
        holders = await self._store(reference, files)
        head = self.watch.own_head
        kept = (*head.checkpoints, Kept(reference, holders))
        older, newer = kept[: -self.job.checkpoint.keep], kept[-self.job.checkpoint.keep :]
        kept = (*(each for each in older if each.reference.number in effect.keep), *newer)
        await self.watch.swap(replace(head, checkpoints=kept, next_checkpoint=reference.number + 1))
        self.leader.committed(block, news, time.monotonic())
        self.poller.now()

    def _merge(self, effect: Persist) -> tuple[bytes | None, bytes | None]:
        """Moves the shared block, and codes it whole and as news. A failed commit ends its use."""
        if not effect.record.merged:
            return None, None
        merge, codec = Merge(len(self._shared)), self.member.sizes.codec
        for part in effect.parts:
            merge.absorb(part.partial_merge)
        self._unrounded = merge.apply(self._unrounded)
        # A checkpoint has the block that the offices get. The rounding joins the next merge.
        news, self._shared = codec.encode_news(self._shared, self._unrounded)
        return codec.encode_block(self._shared), news

    def _seal(self, record: Record, state: AtCut) -> tuple[Reference, dict[str, bytes]]:
        saved = Saved(record, self.job, self._shared, state.weights, state.optimizer, self._layouts)
        return seal(record.number, record.generation, saved.to_files())

    async def _store(self, reference: Reference, files: dict[str, bytes]) -> tuple[str, ...]:
        while True:
            needed = min(COPIES, len(self.watch.roster.servers))
            peers = sorted(self.joined.values(), key=self._preference)
            problems = await self.copies.spread(reference, files, peers, needed)
            holders = tuple(name for name, problem in problems.items() if not problem)
            if len(holders) >= needed:
                self.obstacle = ""
                return holders
            causes = [f"{name}: {problem}" for name, problem in problems.items() if problem]
            self.obstacle = (
                f"Nothing is being saved: checkpoint {reference.number} has {len(holders)} of "
                f"{needed} copies ({'; '.join(causes) or 'too few servers are up'})."
            )
            await asyncio.sleep(RETRY_SECONDS)

    def _preference(self, peer: Peer) -> tuple[bool, bool, str]:
        is_member = peer.name in self._send
        slow = is_member and self.leader.placement.is_slow(peer.name, self.leader.now)
        return not is_member, slow, peer.name

    async def _finish(self, effect: Finish) -> None:
        head = replace(self.watch.own_head, running=False, score_in_seconds=effect.score_in_seconds)
        if effect.ending != "regroup":
            final = self.status()
            final.ending, final.seconds_left, final.bottleneck = effect.ending, None, None
            final.tokens_per_second = final.tokens_saved / (final.seconds or 1)
            if effect.ending in ("complete", "limit"):
                final.progress = 1
            head = replace(head, final=final)
        if effect.ending == "diverged":
            best = self.leader.history.best_checkpoint
            good = tuple(each for each in head.checkpoints if each.reference.number <= best)
            # Checkpoint 0 is the base model. Any other stays, lest the job start afresh in silence.
            head = replace(head, checkpoints=good or head.checkpoints[: min(best, 1)])
        await self.watch.swap(head)
        self.finished.set()
