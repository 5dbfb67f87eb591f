"""One server's part in one generation: carries out what its shard decides."""

import asyncio
import hashlib
import itertools
import time
from collections.abc import Callable
from concurrent.futures import Executor
from dataclasses import dataclass
from functools import partial
from typing import Any, cast

import msgspec
from msgspec.structs import replace
from torch import Tensor

from splitlap.learning.merge import Merge, plausible_change
from splitlap.learning.threads import executor
from splitlap.protocol import messages as m
from splitlap.protocol import shard_effects as s
from splitlap.protocol import tier_messages as t
from splitlap.protocol.effects import Effect, Log, Send
from splitlap.protocol.pipeline import Pass
from splitlap.protocol.shard import Shard
from splitlap.protocol.status import ServerLoad
from splitlap.server.lanes import Lanes
from splitlap.server.peers import Begin
from splitlap.server.poller import Poller
from splitlap.server.replica import Replica
from splitlap.server.worker import Done, Item, Sizes, Task
from splitlap.storage.contents import Saved
from splitlap.storage.events import EventLog
from splitlap.wire.channel import Channel, ChannelClosed
from splitlap.wire.codec import CodecError, unpack

FROM_CLIENT: msgspec.msgpack.Decoder[m.Message] = msgspec.msgpack.Decoder(m.FromClient)
LEDGER_BYTES = 2**20  # the ranges in a contribution
MOST_EDGES = 10_000  # of those ranges; an honest office has a few windows' worth
MALFORMED = "it sent a tensor of the wrong size, or one that is not finite"


@dataclass(frozen=True)
class AtCut:
    weights: Tensor
    optimizer: dict[str, Tensor]
    digest: str


class Member:
    def __init__(
        self,
        begin: Begin,
        start: Saved,
        sizes: Sizes,
        replica: Replica,
        lanes: Lanes,
        log: EventLog,
        to_leader: Callable[[m.Message], None],
    ) -> None:
        self.generation, self.job = begin.generation, begin.job
        self.sizes, self.replica, self.lanes = sizes, replica, lanes
        self.costs = sizes.costs(len(start.client), lanes.count)
        self.log, self.to_leader = log, to_leader
        block = sizes.codec.encode_block(start.client)
        self.shard = Shard(
            begin.job, self.costs, begin.generation, start.record, block, begin.members
        )
        self.shard.set_pace(lanes.seconds_per_micro_batch)
        self.poller = Poller(self._poll)
        self.at_cut: asyncio.Future[AtCut] | None = None
        self._client_size = len(start.client)
        self._weights = {start.record.version: replica.weights}
        self._saved_weights = self._scored_weights = replica.weights
        self._encoded: dict[bool, tuple[m.Block, msgspec.Raw]] = {}
        self._decoding = asyncio.Lock()
        self._gradient: Tensor | None = None
        self._merge = Merge(self._client_size)
        self._change: Tensor | None = None
        self._channels: dict[int, Channel] = {}
        self._links = itertools.count()
        # Apart from compute, so that a slow pass does not hold up the other servers.
        self._tier = executor("tier", 1)
        self._merger = executor("merge", 1)
        self._measured_at = (time.monotonic(), lanes.busy_seconds)

    async def serve(self, channel: Channel, hello: m.Hello) -> None:
        link, name, costs = next(self._links), channel.peer.name, self.costs
        self._channels[link] = channel
        self._set_limit(link)
        message: m.Message = hello
        try:
            while link in self._channels:
                if isinstance(message, m.Contribution):
                    await self._take_contribution(link, name, message)
                    self._set_limit(link)
                elif self._is_sound(message):
                    self.shard.from_client(link, name, message, time.monotonic())
                else:
                    self.shard.expel(link, MALFORMED)
                # A tensor can wait for the end of a pass, which a poll would only slow down.
                busy = len(self.shard.running) == costs.lanes
                if not (busy and isinstance(message, m.Activation | m.Gradient)):
                    self.poller.soon()
                del message  # its bytes are no longer in the budget
                message = await channel.receive(FROM_CLIENT)
        except ChannelClosed:
            pass
        finally:
            self._channels.pop(link, None)
            self.shard.disconnected(link)
            self.poller.soon()

    def from_leader(self, message: m.Message) -> None:
        if isinstance(message, t.Committed):
            assert self.at_cut is not None
            self._saved_weights, self.at_cut = self.at_cut.result().weights, None
        elif isinstance(message, t.StartEvaluation):
            self._scored_weights = self._saved_weights
        self.shard.from_leader(cast(t.ToShardMessage, message), time.monotonic())
        self.poller.soon()

    def report(self, wire_bytes: int, rss_bytes: int) -> ServerLoad:
        now, busy = time.monotonic(), self.lanes.busy_seconds
        (then, busy_then), self._measured_at = self._measured_at, (now, busy)
        measured = ServerLoad(
            rss_bytes=rss_bytes,
            wire_bytes=wire_bytes,
            busy_share=min(1, (busy - busy_then) / max(now - then, 1e-3)),
            seconds_per_micro_batch=self.lanes.seconds_per_micro_batch,
        )
        report = self.shard.report(measured)
        self.to_leader(report)
        return report.load

    def close(self) -> None:
        self.poller.stop()
        for effect in self.shard.shut_down():
            if isinstance(effect, Log):
                self._carry_out(effect)
        self.log.flush()
        for channel in self._channels.values():
            channel.close("the servers are regrouping")
        self._channels.clear()
        self._tier.shutdown(wait=False, cancel_futures=True)
        self._merger.shutdown(wait=False)

    def _set_limit(self, link: int) -> None:
        """A message as large as a contribution is read only while it has credit."""
        session, costs = self.shard.sessions.get(link), self.costs
        owed = costs.contribution_bytes if session and session.owes_contribution else 0
        if link in self._channels:
            self._channels[link].limit = LEDGER_BYTES + max(costs.evaluation_bytes, owed)

    def _is_sound(self, message: m.Message) -> bool:
        sizes = self.sizes
        match message:
            case m.Activation(_, payload):
                return sizes.codec.check(1, payload)
            case m.Gradient(_, mask, payload):
                positions = sizes.shape[0] * sizes.shape[1]
                padding = int.from_bytes(mask) % 2 ** (-positions % 8)
                sized = len(mask) == sizes.mask_bytes and not padding
                return sized and sizes.codec.check(3, payload)
            case m.HeldOutActivation(payload):
                try:
                    unpack(payload, sizes.shape)
                except CodecError:
                    return False
        return True

    async def _take_contribution(self, link: int, name: str, offer: m.Contribution) -> None:
        def decode() -> Tensor | None:
            if len(offer.seqs.edges) > MOST_EDGES:
                return None
            try:
                change = self.sizes.codec.decode_change(offer.payload, self._client_size)
            except CodecError:
                return None
            return change if plausible_change(change, offer.steps, self.job.train) else None

        if not offer.seqs.edges:
            self.shard.from_client(link, name, offer, time.monotonic())
            return
        # One at a time, on the thread that folds them: a decoded change is eight times as large.
        async with self._decoding:
            if link not in self._channels:
                return
            self._change = await asyncio.wrap_future(self._merger.submit(decode))
            if self._change is None:
                offence = "its block's change was not finite, or absurdly large"
                self.shard.expel(link, offence, m.Rejected("invalid"))
            else:
                self.shard.from_client(link, name, offer, time.monotonic())
            self.poller.now()  # a Fold refers to this change
            self._change = None

    def _poll(self, now: float) -> float | None:
        for effect in self.shard.poll(now):
            self._carry_out(effect)
        self.log.flush()
        return self.shard.wake_at

    def _carry_out(self, effect: Effect) -> None:
        match effect:
            case Log(event, fields):
                self.log.write(event, self.generation, **fields)
            case s.ToClient(link, m.Block() as block) if link in self._channels:
                self._channels[link].send(self._encode_once(block))
            case s.ToClient(link, message, report_flush) if link in self._channels:
                if isinstance(message, m.Collect):
                    self._set_limit(link)
                flushed = partial(self._flushed, link) if report_flush else None
                self._channels[link].send(message, flushed)
            case Send(message):
                self.to_leader(message)
            case Pass():
                self._start(effect, _task(effect), self._weights[effect.version])
            case s.Accumulate(tokens, count):
                gradient, self._gradient = self._gradient, None
                self._run(self._tier, None, self.replica.accumulate, gradient, tokens, count)
            case s.Step(close):
                self._run(self._tier, self._stepped, self.replica.step, close.batch, close.progress)
                if close.cut is not None:
                    self.at_cut = self._run(self._tier, None, self._copy_state)
            case s.HeldOutPass(requests):
                task = Task("held out", [Item(payload) for _, payload in requests])
                self._start(effect, task, self._scored_weights)
            case s.Fold(offer):
                self._run(
                    self._merger, None, self._merge.add, self._change, offer.steps, offer.tokens
                )
            case s.Deliver(collected):
                merge, self._merge = self._merge, Merge(self._client_size)
                self.poller.spawn(self._deliver(collected, merge))
            case s.HangUp(link, reason, last_words) if link in self._channels:
                channel = self._channels.pop(link)
                if last_words is None:
                    channel.close(reason)
                else:
                    channel.send(last_words)
                    self.poller.spawn(channel.finish())

    def _encode_once(self, block: m.Block) -> msgspec.Raw:
        """So that the offices' queues share one copy."""
        if block.whole not in self._encoded or self._encoded[block.whole][0] is not block:
            self._encoded[block.whole] = (block, msgspec.Raw(msgspec.msgpack.encode(block)))
        return self._encoded[block.whole][1]

    def _run(
        self,
        threads: Executor,
        then: Callable[[Any], None] | None,
        work: Callable[..., Any],
        *arguments: Any,
    ) -> asyncio.Future[Any]:
        return self.poller.watch(asyncio.wrap_future(threads.submit(work, *arguments)), then)

    def _start(self, effect: Pass | s.HeldOutPass, task: Task, weights: Tensor) -> None:
        self.poller.watch(self.lanes.run(task, weights), partial(self._pass_finished, effect))

    def _pass_finished(self, effect: Pass | s.HeldOutPass, done: Done) -> None:
        self._gradient = done.gradient
        self.shard.set_pace(self.lanes.seconds_per_micro_batch)
        self.shard.pass_finished(effect, done.outcomes, time.monotonic())
        self.poller.now()  # an Accumulate refers to this gradient

    def _stepped(self, weights: Tensor) -> None:
        self.shard.stepped()
        pipeline = self.shard.pipeline
        self._weights[pipeline.weights_version] = weights
        stashed = 0 if pipeline.on_current_weights else pipeline.bound
        self.poller.now()
        self._weights.pop(pipeline.weights_version - stashed - 1, None)

    def _flushed(self, link: int) -> None:
        self.shard.flushed(link)
        self.poller.soon()

    def _copy_state(self) -> AtCut:
        weights = self.replica.weights
        digest = hashlib.sha256(weights.cpu().numpy().data).hexdigest()
        return AtCut(weights, self.replica.optimizer_state(), digest)

    async def _deliver(self, collected: t.Collected, merge: Merge) -> None:
        assert self.at_cut is not None
        digest = (await self.at_cut).digest
        partial_merge = await asyncio.wrap_future(self._merger.submit(merge.to_bytes))
        await asyncio.to_thread(self.log.sync)  # so that the audit can account for what commits
        self.to_leader(replace(collected, partial_merge=partial_merge, weights_digest=digest))


def _task(work: Pass) -> Task:
    trips = work.trips
    if work.kind == "forward":
        return Task("forward", [Item(trip.activation) for trip in trips], work.spare_bytes)
    items = [Item(t.activation, t.output, t.gradient or b"", t.mask, t.graph) for t in trips]
    return Task("backward", items, replay=trips[0].replay, aged=work.aged, draft=trips[0].draft)
