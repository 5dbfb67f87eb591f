"""One server's part in one generation: carries out what its shard decides."""

import asyncio
import itertools
import time
from collections import deque
from collections.abc import Awaitable, Callable
from concurrent.futures import Executor, Future
from contextlib import nullcontext
from dataclasses import dataclass
from functools import cache, partial
from statistics import fmean
from typing import Any, NamedTuple, cast

import msgspec
import torch
from msgspec.structs import replace
from torch import Tensor

from splitlap import parts
from splitlap.learning.kernels.buffers import empty_beside
from splitlap.learning.layout import Learnt
from splitlap.learning.screening import RECENT_TRIPS, Calmest, ContributionScreen
from splitlap.learning.threads import executor
from splitlap.protocol import messages as m
from splitlap.protocol import tier_messages as t
from splitlap.protocol.effects import Effect, Log, Send
from splitlap.protocol.ledger import chat_epoch, is_round
from splitlap.protocol.loans import Answer, Settlement
from splitlap.protocol.salvage import Gatherings, Keeping, Unsaved
from splitlap.protocol.shard import effects as s
from splitlap.protocol.shard.borrowing import ToLender
from splitlap.protocol.shard.conduct import OVERFLOW, WRONG_ANSWER
from splitlap.protocol.shard.core import Shard
from splitlap.protocol.shard.kept import Kept
from splitlap.protocol.shard.lending import GuestPass, ToHome
from splitlap.protocol.shard.pipeline import Pass
from splitlap.protocol.status import ServerLoad
from splitlap.protocol.waits import Waits
from splitlap.server.checksums import Term, change, checksum, step_event
from splitlap.server.defects import guard
from splitlap.server.lanes import Lanes
from splitlap.server.loans import LoanLinks, exchange, read_receipt, task_of, write_receipt
from splitlap.server.log_heads import LogHeads
from splitlap.server.older_leader import exchange_as_they_do, pays_for_salvage_until
from splitlap.server.peers import Begin
from splitlap.server.poller import Poller
from splitlap.server.reference import Reference
from splitlap.server.release import Release
from splitlap.server.replica import Replica
from splitlap.server.round_replica import RoundReplica
from splitlap.server.salvaging import (
    AtMerge,
    Salvaged,
    States,
    may_outdate,
    origin_of,
    packed_lines,
    weights_digest,
)
from splitlap.server.scored_weights import ScoredWeights, Unfinished
from splitlap.server.shared_block import Folded, PartialMerge, SharedBlock
from splitlap.server.worker import Done, Item, Sizes, Task, added
from splitlap.storage.contents import Contents
from splitlap.storage.events import EventLog
from splitlap.storage.room import Room
from splitlap.storage.tensor_files import in_room
from splitlap.wire.channel import Channel, ChannelClosed
from splitlap.wire.codec import CodecError, first_layers
from splitlap.wire.credentials import Credentials
from splitlap.wire.spliced import Spliced

FROM_CLIENT: msgspec.msgpack.Decoder[m.Message] = msgspec.msgpack.Decoder(m.FromClient)
LEDGER_BYTES = 2**20  # the ranges in a contribution
MOST_EDGES = 10_000  # of those ranges; an honest office has a few windows' worth
STEP_LULL_SECONDS = 0.08  # a step that takes longer is bound by its arithmetic
MALFORMED = "it sent a tensor of the wrong size, or one that is not finite"


class Taken(NamedTuple):
    """The server block, as one step left it."""

    weights: Tensor
    unstepped: dict[str, Tensor]
    moments: dict[str, Tensor]  # if they are to be gathered


@dataclass(frozen=True)
class AtBarrier:
    """All its tensors are in the room."""

    optimizer: dict[str, Tensor]
    client_optimizer: dict[str, Tensor]
    blocks: dict[str, Tensor]
    digest: str
    rounding: str  # a digest of `client`, which processors may round differently

    @property
    def weights(self) -> Tensor:
        return self.blocks["server"]

    @property
    def client(self) -> Tensor:
        return self.blocks["client"]


class Member:
    loans: LoanLinks

    def __init__(
        self,
        begin: Begin,
        start: Contents,
        sizes: Sizes,
        replica: Replica,
        lanes: Lanes,
        anchors: Kept,
        log: EventLog,
        to_leader: Callable[[m.Message], None],
        earlier: Callable[[int], Awaitable[Contents | None]],
        room: Room,
        salvaged: tuple[Contents, Salvaged] | None = None,
    ) -> None:
        """`salvaged` has the newest checkpoint, if `start` is a merge since."""
        self.generation, self.job, self._marks = begin.generation, begin.job, begin.marks
        self.sizes, self.replica, self.lanes = sizes, replica, lanes
        self._learnt = Learnt(start.layouts[0], begin.job)
        self._learnt_size, self._cut_of = self._learnt.layout.size, cache(begin.job.cut_of)
        saved = len(start.client) + len(start.server)
        self.costs = lanes.fitted(sizes.costs(self._learnt_size, lanes.count, saved))
        self._sum = lanes.open_sum(len(replica.weights), begin.job)
        self._ranks = replica.ranks.ranks if isinstance(replica, RoundReplica) else 0
        self.log, self.to_leader, self._earlier, self._room = log, to_leader, earlier, room
        block = self._whole_block(start)
        self.shard = Shard(
            begin.job, self.costs, begin.generation, start.record, block, begin.members, anchors
        )
        self.shard.set_pace(lanes.seconds_per_micro_batch)
        self._trip_costs = deque([1.0], RECENT_TRIPS)  # in whole micro-batches, as lanes count
        self.poller = Poller(self._poll)
        self.at_barrier: asyncio.Future[AtBarrier] | None = None
        self._weights = {start.record.version: self._for_passes(start.client, self._server_block())}
        base, since = salvaged or (start, None)
        self.salvage = since.record if since else None
        if since:
            saved_block = m.Block(base.record.block, self._whole_block(base), True, keep=True)
            is_same = since.at.job == begin.job and since.record.block == start.record.block
            self.shard.feed.go_on(saved_block, since.at.news if is_same else {})
        self.scored = ScoredWeights(base.client, base.server, self._copy_for_passes)
        self._reference = Reference(self._starting_model)
        self._lacking_start: set[int] = set()  # the links of offices with feedback that need it
        self._decoding = asyncio.Lock()
        self._begin, self.log_heads = begin, LogHeads(log, begin)
        first, at = (since.record, since.at) if since else (start.record, None)
        self.unsaved = Unsaved[AtMerge](origin_of(begin), len(begin.members), first, at)
        tier = len(begin.members), pays_for_salvage_until(begin, saved), begin.upgraded
        self._gatherings = Gatherings(begin.job.train, start.record, *tier)
        self._gathered: States = start.optimizer, start.client_optimizer
        self._lines = log.copy = deque[bytes]()  # of the log, since the last merge
        self._done: Done | None = None  # the last pass
        firsts = {"server": start.record.version, "client": start.record.merges + 1}
        self._steps = {side: itertools.count(first) for side, first in firsts.items()}
        self._beside_step: Future[Tensor | None] | None = None  # a part of the open version's sum
        self._version_terms: list[Term] = []
        self._merge_terms: list[Term] = []  # for the thread that folds
        self._merge = PartialMerge.empty(self._learnt_size, begin.job)
        self._contribution: tuple[Tensor, int | None] | None = None  # and its epoch
        self._calmest, self._most_excess = Calmest(), 0
        self._screen = ContributionScreen(sizes.codec_errors()[1])
        self._channels: dict[int, Channel] = {}
        self._carried: dict[int, int] = {}  # bytes on each link, at the last report
        self._hang_ups: dict[int, s.HangUp] = {}
        self._releases: dict[Channel, Release] = {}
        self._ends: dict[int, asyncio.Timeout] = {}
        self._links = itertools.count()
        # Apart from compute, so that a slow pass does not hold up the other servers.
        self._tier = executor("tier", 1)
        self._merger = executor("merge", 1)
        self._folder = executor("fold", 1)
        self._saver = executor("save", 1)
        self._shared = self._merger.submit(
            SharedBlock, begin.job, start, replica._collective.twin, sizes.shape[2], begin.current
        )
        # The shared block after the last merge that has closed, and the one that passes run on.
        self._newest_shared = self._served = self._merger.submit(self._held)
        # How many merges that one trails by, in this version and in each before it.
        self._served_ages = [0] * (1 + self.job.train.bound)
        self._measured_at = (time.monotonic(), lanes.busy_seconds)
        self._waits: Waits = {}

    def save_start(self, start: Contents, at: AtMerge) -> None:
        """Takes a salvage for a barrier. It needs no step, and its moments have been gathered."""

        def copy() -> AtBarrier:
            blocks = self._in_room({"client": start.client, "server": start.server})
            self._gathered = self._in_room(start.optimizer), self._in_room(start.client_optimizer)
            return AtBarrier(*self._gathered, blocks, *at.digests)

        self.log_heads.before_barrier()
        self.log.write("cut", self.generation, checkpoint=self._begin.next_checkpoint)
        self.at_barrier = self._run(self._merger, None, copy)
        self.poller.spawn(self._report_copied(self.at_barrier))

    def link_to_others(self, credentials: Credentials, job: str) -> None:
        self.loans = LoanLinks(self.shard, self.poller, credentials, job, self._answered)

    async def serve(self, channel: Channel, hello: m.Hello) -> s.HangUp | Release | None:
        """Returns why, if it was this server that ended the session.

        It returns as the generation ends, lest one slow office keep all its tensors in memory.
        """
        link = next(self._links)
        self._channels[link] = channel
        self._set_limit(link)
        try:
            async with asyncio.timeout(None) as end:
                self._ends[link] = end
                with guard(self.poller.fail):
                    await self._take_messages(link, channel, hello)
        except ChannelClosed:
            pass
        except TimeoutError:
            if not end.expired():
                raise
        finally:
            del self._ends[link]
            self._lacking_start.discard(link)
            self._channels.pop(link, None)
            with guard(self.poller.fail):
                self.shard.disconnected(link)
            self.poller.soon()
        return self._releases.pop(channel, None) or self._hang_ups.pop(link, None)

    async def _take_messages(self, link: int, channel: Channel, message: m.Message) -> None:
        name = channel.peer.name
        while link in self._channels:
            if isinstance(message, m.Contribution):
                await self._take_contribution(link, name, message)
                self._set_limit(link)
            elif isinstance(message, m.Hello):
                message = await self._with_reference(link, channel, message)
                right = self.lanes.known_answer.accepts(
                    message.known_answer, self._cut_of(name).layers
                )
                refusal = "" if right else WRONG_ANSWER
                message = replace(message, known_answer=b"")
                self.shard.from_client(link, name, message, time.monotonic(), refusal)
            elif self._is_well_formed(link, message):
                refusal = "" if self._is_finite(message) else OVERFLOW
                self.shard.from_client(link, name, message, time.monotonic(), refusal)
            else:
                self.shard.expel(link, MALFORMED)
            # A tensor can wait for the end of a pass, which a poll would only slow down.
            busy = len(self.shard.running) == self.shard.desk.workload.lanes
            if not (busy and isinstance(message, m.Activation | m.Gradient)):
                self.poller.soon()
            del message  # its bytes are no longer in the budget
            message = await channel.receive(FROM_CLIENT)

    async def _with_reference(self, link: int, channel: Channel, hello: m.Hello) -> m.Hello:
        """Loads the starting model for an office's feedback, if that can be learnt here."""
        if not (hello.has_feedback and self._begin.upgraded):
            return replace(hello, has_feedback=False)
        if not await self._reference.load():
            channel.close(m.NOT_READY)
        if link not in self._channels or not self._reference.block:
            raise ChannelClosed(m.NOT_READY)
        if not hello.has_start:
            self._lacking_start.add(link)
        return hello

    async def _starting_model(self) -> tuple[bytes, Tensor] | None:
        if (start := await self._earlier(0)) is None:
            return None
        return self._whole_block(start), self._copy_for_passes(start.client, start.server)

    def from_leader(self, message: m.Message) -> None:
        if isinstance(message, t.Merged):
            self._confirm(self.unsaved.told(message))
            return
        if isinstance(message, t.Committed):
            self.unsaved.committed()
            assert self.at_barrier is not None
            saved, self.at_barrier = self.at_barrier.result(), None
            self.scored.note_commit(saved.client, saved.weights)
        elif isinstance(message, t.StartEvaluation) and message.latecomers:
            self.poller.spawn(self._score_earlier(message))
            return
        elif isinstance(message, t.StartEvaluation):
            self.scored.begin(message.is_ahead)
            if not message.is_ahead:
                checkpoint = self.job, self._begin.restore, self.shard.checkpoint
                self.scored.keep_until_end(checkpoint, self.shard.feed.saved.payload)
        elif isinstance(message, t.Close) and message.barrier is not None:
            self.log_heads.before_barrier()
        self.shard.from_leader(cast(t.ToShardMessage, message), time.monotonic())
        self.poller.soon()

    @property
    def rounding_at_barrier(self) -> str:
        assert self.at_barrier is not None
        return self.at_barrier.result().rounding

    def _keep(self, keeping: Keeping, at: AtMerge | None) -> None:
        self._confirm(self.unsaved.stepped(at, keeping.missed_versions))

    def _confirm(self, ready: t.Ready | None) -> None:
        if ready:
            self.to_leader(ready)

    def _whole_block(self, saved: Contents) -> bytes:
        codec, is_trained = self.sizes.codec, saved.record.number or saved.record.version
        return (codec.encode_block if is_trained else codec.encode_untrained)(saved.client)

    async def _score_earlier(self, order: t.StartEvaluation) -> None:
        is_needed = any(x.client in order.latecomers for x in self.shard.sessions.values())
        if not (is_needed and (earlier := await self._to_score(order.kept))):
            self.scored.end()
            self.to_leader(t.Scored())
            return
        self.scored.begin_earlier(earlier)
        self.shard.start_scoring(order, earlier.whole_block)
        self.poller.soon()

    async def _to_score(self, number: int) -> Unfinished | None:
        checkpoint = self.job, self._begin.restore, number
        if self.scored.unfinished and self.scored.unfinished.checkpoint == checkpoint:
            return self.scored.unfinished
        if (saved := await self._earlier(number)) is None:
            return None
        blocks = saved.client, saved.server
        return Unfinished(checkpoint, self._whole_block(saved), lambda: blocks)

    def report(self, wire_bytes: int, rss_bytes: int) -> ServerLoad:
        now, busy = time.monotonic(), self.lanes.busy_seconds
        (then, busy_then), self._measured_at = self._measured_at, (now, busy)
        measured = ServerLoad(
            rss_bytes=rss_bytes,
            wire_bytes=wire_bytes,
            busy_share=min(1, (busy - busy_then) / max(now - then, 1e-3)),
            seconds_per_micro_batch=self.lanes.seconds_per_micro_batch,
        )
        before = self._carried
        self._carried = {link: x.bytes_delivered for link, x in self._channels.items()}
        for link, total in self._carried.items():
            self.shard.carried(link, (total - before.get(link, 0)) / max(now - then, 1e-3), now)
        if (excess := self._room.excess) > self._most_excess:
            self._most_excess = excess
            self.log.write("excess", self.generation, bytes=excess)
        self.shard.budget.excess = excess + self._reference.nbytes
        report = self.shard.report(measured)
        self.to_leader(replace(report, calmest=self._calmest.surprise))
        self._waits = report.waits
        return report.load

    def timings(self) -> dict[str, float]:
        """Returns the `load` event's fields on what the lanes and the steps spend their time."""
        fields = {f"waits_{x.split()[0]}": round(share, 3) for x, share in self._waits.items()}
        fields |= self.replica.stopwatch.fields("step")
        if self._shared.done() and not (self._shared.cancelled() or self._shared.exception()):
            fields |= self._shared.result().replica.stopwatch.fields("merge")
        return fields

    def release_offices(self) -> list[Channel]:
        """Hands over the admitted offices' connections, which then outlive the generation.

        The others may have text that the ending lacks. They ask again, as after a regrouping.
        """
        return [self._channels.pop(x) for x in self.shard.sessions if x in self._channels]

    def close(self) -> None:
        self.poller.stop()
        self.lanes.discount_running()
        self.replica._collective.close()  # before any work for a step is cancelled
        self.log.copy = None
        for effect in self.shard.shut_down():
            if isinstance(effect, Log):
                self._carry_out(effect)
        self.log.flush()
        for link, channel in self._channels.items():
            self._releases[channel] = Release(channel)
            self._ends[link].reschedule(0)
        self._channels.clear()
        self.loans.close()
        self._tier.shutdown(wait=False, cancel_futures=True)
        self._merger.shutdown(wait=False, cancel_futures=True)
        self._folder.shutdown(wait=False)
        self._saver.shutdown(wait=False, cancel_futures=True)
        self.scored.close()

    def _set_limit(self, link: int) -> None:
        """A message as large as a contribution is read only while it has credit."""
        session, costs = self.shard.sessions.get(link), self.costs
        owed = costs.contribution_bytes if session and session.asked else 0
        if link in self._channels:
            with_reference = costs.input_bytes + costs.evaluation_bytes // 2
            tensor = costs.most_scale * max(costs.evaluation_bytes, with_reference)
            self._channels[link].limit = LEDGER_BYTES + max(tensor, owed)

    def _is_well_formed(self, link: int, message: m.Message) -> bool:
        sizes, session = self.sizes, self.shard.sessions.get(link)
        scale = session.scale // session.bulk if session else self.costs.most_scale
        reserved = sizes.shape[1] * scale

        def fits(reference: bytes, length: int) -> bool:
            is_allowed = not session or session.bulk > 1
            is_as_long = sizes.held_out_codec.length_of(1, reference) == length
            return not reference or (is_allowed and is_as_long)

        match message:
            case m.Activation(_, payload, reference):
                length = sizes.codec.length_of(1, payload)
                return 0 < length <= reserved and fits(reference, length)
            case m.Gradient(seq, mask, payload):
                length = sizes.codec.length_of(3, payload)
                trip = session.trips.get(seq) if session else None
                fits_trip = not trip or length == sizes.codec.length_of(1, trip.activation)
                fits_trip &= not (trip and message.weights and not trip.reference)
                return bool(length) and fits_trip and sizes.codec.is_mask(mask, length)
            case m.Recalled(_, mask, payload, vouched) if mask or payload:
                length = sizes.codec.length_of(1, payload)
                is_sound = 0 < length <= reserved and sizes.codec.is_mask(mask, length)
                return is_sound and len(vouched) in (0, len(mask))
            case m.HeldOutActivation(payload, _, reference):
                codec = sizes.held_out_codec
                length = codec.length_of(1, payload)
                are_finite = all(codec.check(1, x) for x in (payload, reference or payload))
                return length <= reserved and fits(reference, length) and are_finite
        return True

    def _is_finite(self, message: m.Message) -> bool:
        match message:
            case m.Activation(_, payload, reference) if reference:
                is_finite = self.sizes.held_out_codec.check(1, reference)
                return is_finite and self.sizes.codec.check(1, payload)
            case m.Activation(_, payload) | m.Recalled(_, _, payload) if payload:
                return self.sizes.codec.check(1, payload)
            case m.Gradient(_, _, payload):
                return self.sizes.codec.check(3, payload)
        return True

    def _epoch_of(self, link: int, offer: m.Contribution) -> int | None:
        per_epoch, edges = self.shard.sessions[link].account.per_epoch, offer.seqs.edges
        passes = self.job.train.chat_epochs
        epochs = {chat_epoch(per_epoch, passes, edge - at % 2) for at, edge in enumerate(edges)}
        return epochs.pop() if len(epochs) == 1 else None

    async def _take_contribution(self, link: int, name: str, offer: m.Contribution) -> None:
        cut = self._cut_of(name).layers

        def decode(epoch: int | None) -> tuple[Tensor | None, str]:
            if len(offer.seqs.edges) > MOST_EDGES:
                return None, ""
            size = self._learnt_size * self._learning_at(name) // self.job.model.learning_layers
            try:
                gradient = self.sizes.codec.decode_change(offer.payload, size)
            except CodecError:
                return None, ""
            if offer.known_answer and not self.lanes.known_answer.accepts(offer.known_answer, cut):
                return gradient, WRONG_ANSWER
            return gradient, self._screen.refusal(name, gradient, epoch, len(offer.seqs))

        if not offer.seqs.edges:
            self.shard.from_client(link, name, offer, time.monotonic())
            return
        # One at a time, on the thread that folds them: decoded, each is eight times as large.
        async with self._decoding:
            if link not in self.shard.sessions or link not in self._channels:
                return
            epoch = self._epoch_of(link, offer)
            gradient, refusal = await asyncio.wrap_future(self._folder.submit(decode, epoch))
            if gradient is None:
                self.shard.expel(link, MALFORMED)
            else:
                self._contribution = gradient, epoch
                self.shard.from_client(link, name, offer, time.monotonic(), refusal)
            self.poller.now()  # a Fold refers to this contribution
            self._contribution = None

    def _poll(self, now: float) -> float | None:
        for effect in self.shard.poll(now):
            self._carry_out(effect)
        self.log.flush()
        return self.shard.wake_at

    def _carry_out(self, effect: Effect) -> None:
        match effect:
            case Log(event, fields):
                self.log.write(event, self.generation, **fields)
            case s.ToClient(link) if link in self._channels:
                self._to_office(effect)
            case Send(t.Closed(is_merge=True) as closed):
                lines = b"".join(self._lines.popleft() for _ in range(len(self._lines)))
                self.to_leader(replace(closed, lines=packed_lines(lines)))
            case Send(t.Scored(scores, marks) as part):
                if not (scores or marks):
                    self.scored.end()
                self.to_leader(part)
            case Send(message):
                self.to_leader(message)
            case Pass():
                running = self._pass(self._task(effect), self._weights[effect.version])
                self.poller.watch(running, partial(self._pass_finished, effect))
            case ToLender(lender, loan, work):
                self.loans.send(lender, loan, self._task(work))
            case GuestPass(_, loan):
                running = self._pass(task_of(effect), self._weights[loan.version])
                self.poller.watch(running, partial(self._guest_finished, effect))
            case ToHome(home, answer):
                self.loans.answer(home, answer)
            case s.Accumulate():
                self._join(effect)
            case s.TargetPass() | s.AnchorPass():
                self._start_anchor(effect)
            case s.JoinAnchor():
                self._join_anchor(effect)
            case s.Step():
                self._step(effect)
            case s.HeldOutPass():
                self._start_held_out(effect)
            case s.Fold(client):
                assert self._contribution is not None
                folded_in = partial(self._folded, client)
                merge = self._merge, self._merge_terms
                self._run(self._folder, folded_in, self._fold, *merge, effect, *self._contribution)
            case s.HangUp(link) if link in self._channels:
                self._hang_up(effect)

    def _to_office(self, sending: s.ToClient) -> None:
        link, message, channel = sending.link, sending.message, self._channels[sending.link]
        match message:
            case m.Block() | m.Evaluate():
                payload = self._own_layers(message, channel.peer.name)
                channel.send(Spliced(message, payload) if payload else message)
                return
            case m.Welcome():
                message = replace(message, marks=self._marks)
                if link in self._lacking_start:
                    channel.send(Spliced(message, self._start_for(channel.peer.name), "start"))
                    return
            case m.Collect():
                self._set_limit(link)
        channel.send(message, partial(self._flushed, link) if sending.report_flush else None)

    def _hang_up(self, ending: s.HangUp) -> None:
        channel, self._hang_ups[ending.link] = self._channels.pop(ending.link), ending
        if ending.last_words is None:
            channel.close(ending.reason)
        else:
            channel.send(ending.last_words)
            self.poller.spawn(channel.finish())

    # A pass, from its task to the version that its gradient joins.

    def _task(self, work: Pass) -> Task:
        trips = work.trips
        items = [self._item(trip.session.client, trip.activation) for trip in trips]
        if work.kind == "forward":
            for item, trip in zip(items, trips, strict=True):
                item.reference = trip.reference
                item.wants_draft = trip.session.client in (self.job.wire.drafted or ())
            return Task("forward", items, work.spare_bytes)
        for item, trip in zip(items, trips, strict=True):
            item.output, item.gradient, item.mask = trip.output, trip.gradient, trip.mask
            item.graph, item.examine = trip.graph, trip.examine
            item.stops, item.weights = trip.session.stops, trip.weights
            item.starting_output = trip.starting_output
        return Task("backward", items, replay=trips[0].replay, aged=work.aged, draft=trips[0].draft)

    def _item(self, client: str, activation: bytes, held_out: bool = False) -> Item:
        own, weights = self._cut_of(client), self.shard.weights
        weight = weights.raised.get(client, weights.others)
        codec = self.sizes.held_out_codec if held_out else self.sizes.codec
        cost = own.cost * self.sizes.cost_of(codec.length_of(1, activation))
        return Item(activation, cut=own.layers, cost=cost, weight=weight)

    def _pass(self, task: Task, weights: Tensor) -> "asyncio.Future[Done]":
        task = replace(task, calmest=self.shard.desk.plan.calmest, ranks=self._ranks)
        if any(item.reference for item in task.items):
            return asyncio.ensure_future(self._reference.beside(self.lanes.run, task, weights))
        return self.lanes.run(task, weights)

    def _pass_finished(self, effect: Pass | s.HeldOutPass, done: Done) -> None:
        self._calmest.note([done.calmest])
        if isinstance(effect, Pass) and done.gradient is not None:
            done = self._corrected(done, effect.version)
            self._note_length(done, effect)
        self._done = done
        if isinstance(effect, Pass) and effect.kind == "forward":
            lengths = (self.sizes.codec.length_of(1, trip.activation) for trip in effect.trips)
            self._trip_costs += map(self.sizes.cost_of, lengths)
        self._note_pace()
        self.shard.pass_finished(effect, done.outcomes, time.monotonic())
        self.poller.now()  # an Accumulate refers to this gradient

    def _corrected(self, done: Done, version: int) -> Done:
        newest, correction = self.shard.pipeline.weights_version, self.job.train.correction
        if self.job.train.refreshes or version not in self._weights:  # that one is too old to apply
            return done
        then, now = (self._weights[each][-len(done.gradient) :] for each in (version, newest))
        lower = len(done.gradient) - len(self.replica.weights)
        before = checksum(done.gradient[lower:])
        gradient = parts.correction(correction).correct(done.gradient, then, now, newest - version)
        done.checksum += change(before, checksum(gradient[lower:]))
        return done.with_gradient(gradient)

    def _join(self, joined: s.Accumulate) -> None:
        done, self._done = self._done, None
        assert done is not None
        self._version_terms.append(Term(done.checksum, joined.count))
        self._merge.spare += joined.spare
        if (self.job.model.cuts or self.job.model.rehearsal) and not joined.is_round:
            self._merge.ages.append(self._served_ages[joined.lag])
        if joined.is_lent:
            return  # its lender adds it, in `_settle`
        self._add(done)
        self._run(self._tier, None, self._count, joined)
        if self._has_shared_part(done) and not joined.is_round:
            merge = self._merge, self._merge_terms
            self._run(self._folder, None, self._fold_own, *merge, done, joined)

    def _add(self, done: Done, weight: float = 1) -> None:
        """Sums those that come during a step apart, or each would wait for it in memory."""
        pipeline = self.shard.pipeline
        if self.lanes.apart or pipeline.version == pipeline.weights_version:
            self._run(self._tier, None, self._accumulate, done, weight)
        else:
            self._beside_step = self._folder.submit(
                self._sum_apart, self._beside_step, done, weight
            )

    def _accumulate(self, done: Done, weight: float = 1) -> None:
        self.replica.accumulate(self._sum.add(done, weight), 0, 0)

    def _sum_apart(
        self, so_far: "Future[Tensor | None] | None", done: Done, weight: float
    ) -> Tensor | None:
        return added(so_far.result() if so_far else None, self._sum.add(done, weight))

    def _count(self, joined: s.Accumulate) -> None:
        counts = joined.tokens, joined.count, joined.count * joined.lag
        self.replica.accumulate(None, *counts, padding=joined.padding, spare=joined.spare)

    # Passes that are no trip's.

    def _start_held_out(self, work: s.HeldOutPass) -> None:
        items = [self._item(x.client, payload, held_out=True) for x, payload in work.requests]
        for item, (session, _) in zip(items, work.requests, strict=True):
            item.reference = session.reference
        task, making = Task("held out", items), self.scored.weights()

        async def run() -> Done:
            if work.of_base and self.job.model.adapter == "full":  # which starts from the base
                return await self._reference.run(self.lanes.run, task)
            weights = await making
            return await self._pass(task, torch.zeros_like(weights) if work.of_base else weights)

        self.poller.watch(asyncio.create_task(run()), partial(self._pass_finished, work))

    def _start_anchor(self, work: s.TargetPass | s.AnchorPass) -> None:
        anchor, item = work.anchor, self._item(work.office, work.anchor.activation)
        cut = self.job.model.frozen_layers or item.cut
        item = replace(item, mask=anchor.mask, output=anchor.target, weight=1, cut=cut)
        task = Task("target", [item])
        if isinstance(work, s.AnchorPass):
            task = Task("anchor", [replace(item, firm=work.firm)])
        running = self._pass(task, self._weights[work.version])
        self.poller.watch(running, partial(self._anchor_finished, work))

    def _anchor_finished(self, work: s.TargetPass | s.AnchorPass, done: Done) -> None:
        if isinstance(work, s.TargetPass):
            self.shard.target_finished(work, done.outcomes[0].payload)
        else:
            self._done = done
            self.shard.anchor_finished(work, None if done.gradient is None else done.length)
        self.poller.now()  # a JoinAnchor refers to this gradient

    def _join_anchor(self, joined: s.JoinAnchor) -> None:
        done, self._done = self._done, None
        assert done is not None
        self._version_terms.append(Term(joined.weight * done.checksum, anchors=1))

        def add_below(merge: PartialMerge, terms: list[Term]) -> None:
            self._fold_served(merge, terms, joined.weight_in_merge * self._sum.below(done), [])

        self._add(done, joined.weight)
        if self._has_shared_part(done) and joined.weight_in_merge:
            self._merge.ages.append(self._served_ages[joined.lag])
            self._run(self._folder, None, add_below, self._merge, self._merge_terms)

    def _has_shared_part(self, done: Done) -> bool:
        return len(self._sum.below(done)) > 0 or done.rehearsed is not None

    # A version's step, and its merge.

    def _settle(
        self, ours: dict[str, Settlement], merge: PartialMerge, terms: list[Term]
    ) -> dict[str, Settlement]:
        """Adds the gradients that their homes took to this server's part of the closed version."""
        with self.replica.stopwatch.timing("loans"):
            theirs = exchange(self.replica._collective, ours)
        for done, joined in self.shard.lending.gradients(theirs):
            self._accumulate(done)
            self._count(joined)
            if self._has_shared_part(done) and not joined.is_round:
                self._folder.submit(self._fold_own, merge, terms, done, joined).result()
        return theirs

    def _step(self, step: s.Step) -> None:
        """Steps the server block on one thread, and merges the shared block on another."""
        close, train, model = step.close, self.job.train, self.job.model
        if apart := self._beside_step:
            self._beside_step = None
            self._run(self._tier, None, lambda: self.replica.accumulate(apart.result(), 0, 0))
        if step.settlements:
            merge, settled = (self._merge, self._merge_terms), self.shard.lending.settled
            self._run(self._tier, settled, self._settle, step.settlements, *merge)
        # By the Close alone, so that a version has the same weights at every server.
        if close.merge or not close.beside_merge:
            self._served = self._newest_shared
        if close.merge:
            self._start_merge(step)
        terms, self._version_terms = self._version_terms, []
        before = self._tier.submit(self._or_leave, self._step_server, terms, close)
        # Passes may trail by one merge where K leaves room for that beyond their lag. Exact ones
        # wait for a merge that trips may run on, or one so large that it would stall them.
        if model.serves_shared_block or model.cut > 1:
            is_light = model.learning_layers == 1 and not (model.cuts or model.rehearsal)
            if train.lag_bound == train.bound or not (train.lag_bound or is_light):
                self._served = self._newest_shared
            self._tier.submit(self._served.result)
        earlier = (age + close.merge for age in self._served_ages[:-1])
        self._served_ages = [int(self._served is not self._newest_shared), *earlier]
        self._run(self._tier, self._stepped, self._next_for_passes, before, self._served)
        if keeping := self._gatherings.close(close):
            above = self._tier.submit(self._or_leave, self._server_at_merge, keeping)
            below = self._merger.submit(self._shared_weights)
            if keeping.awaits_moments:
                self._run(self._merger, None, self._gather, above)
            self._run(self._merger, partial(self._keep, keeping), self._at_merge, above, keeping)
            if keeping.gathers and not keeping.awaits_moments:
                self._run(self._merger, None, self._gather, above)
        if close.barrier is not None:
            self.scored.note_barrier(self._newest_shared, self._tier.submit(self._server_block))
            blocks = self._saver.submit(self._copy_blocks, above, below)  # while the moments cross
            self.at_barrier = self._run(self._merger, None, self._with_moments, blocks)
            self.poller.spawn(self._report_copied(self.at_barrier))

    def _start_merge(self, step: s.Step) -> None:
        part, self._merge = self._merge, PartialMerge.empty(self._learnt_size, self.job)
        terms, self._merge_terms = self._merge_terms, []
        adding = [self._folder, self._tier] if step.settlements else [self._folder]
        for thread in adding:  # the merge waits for all that they have been given so far
            self._merger.submit(thread.submit(lambda: None).result)
        self._run(self._merger, self._merged, self._merge_shared, part, terms, step)
        self._newest_shared = self._merger.submit(self._held)

    def _held(self) -> Tensor:
        return self._shared.result().held

    def _server_block(self) -> Tensor:
        weights = self.replica.weights
        if isinstance(self.replica, RoundReplica):
            return self.replica.whole(weights, weights[:0])
        return weights

    def _step_server(self, terms: list[Term], close: t.Close) -> Tensor:
        """Steps the server block, and returns the weights that it stepped from."""
        before = self.replica.weights
        self.replica.accumulate(self._sum.take(), 0, 0)
        exchange_as_they_do(close, self.replica.sum_over_tier)
        # Every backward pass waits for this step, and the step for nothing but the GIL.
        is_urgent = len(self._begin.members) == 1 and not self.shard.pipeline.max_lag
        with (
            self.poller.held(STEP_LULL_SECONDS)
            if is_urgent and self.costs.is_queued
            else nullcontext()
        ):
            self.replica.step(close.batch, close.progress)
        self._log_step("server", terms, self.replica, close)
        return before

    def _next_for_passes(self, stepped_from: Future[Tensor], shared: Future[Tensor]) -> Tensor:
        """Returns the new weights, and adds the last step once more if their gradients may lag."""
        before, weights = stepped_from.result(), self.replica.weights
        client = shared.result() if self.job.model.serves_shared_block else weights[:0]
        if isinstance(self.replica, RoundReplica):
            ahead = before.lerp(weights, 2) if self.shard.pipeline.max_lag else weights
            return self.replica.whole(ahead, client)
        if not self.shard.pipeline.max_lag:
            return self._for_passes(client, weights)
        both = empty_beside(weights, len(client) + len(weights))
        both[: len(client)] = client
        torch.lerp(before, weights, 2, out=both[len(client) :])
        return both

    def _log_step(self, side: str, terms: list[Term], replica: Replica, close: t.Close) -> None:
        fields = step_event(
            self._begin.secret, side, next(self._steps[side]), terms, replica.summed
        )
        fields |= replica.made._asdict() | replica.factors.logged() | replica.stopwatch.lap()
        if close.barrier is not None and self._begin.fills_sums:
            fields["saves_sum"] = replica.owes_step
        self.log.write("step", self.generation, servers=len(self._begin.members), **fields)

    def _for_passes(self, client: Tensor, server: Tensor) -> Tensor:
        if not self.job.model.serves_shared_block:
            return server
        both = empty_beside(server, len(client) + len(server))
        return torch.cat([client.to(server.device), server], out=both)

    def _copy_for_passes(self, client: Tensor, server: Tensor) -> Tensor:
        """A checkpoint's own tensors must leave its room with it."""
        is_copied = not self.job.model.serves_shared_block
        return self._for_passes(client, server.to(self.replica.weights, copy=is_copied))

    def _learning_at(self, client: str) -> int:
        """Counts that office's layers that learn."""
        return self._cut_of(client).layers - self.job.model.frozen_layers

    def _own_layers(self, order: m.Block | m.Evaluate, client: str) -> memoryview:
        """Returns that office's part of a block. News has no frozen layer."""
        payload, model = memoryview(order.payload), self.job.model
        if isinstance(order, m.Block) and not order.whole:
            return first_layers(payload, self._learning_at(client), model.learning_layers)
        return first_layers(payload, self._cut_of(client).layers, model.cut)

    def _start_for(self, client: str) -> memoryview:
        block = memoryview(self._reference.block)
        return first_layers(block, self._cut_of(client).layers, self.job.model.cut)

    def _run(
        self,
        threads: Executor,
        then: Callable[[Any], None] | None,
        work: Callable[..., Any],
        *arguments: Any,
    ) -> asyncio.Future[Any]:
        running = threads.submit(self._or_leave, work, *arguments)
        return self.poller.watch(asyncio.wrap_future(running), then)

    def _or_leave(self, work: Callable[..., Any], *arguments: Any) -> Any:
        """Runs it, or cuts the others off, lest they keep a merge that lacks its gradient."""
        try:
            return work(*arguments)
        except Exception:
            self.replica._collective.close()
            raise

    def _guest_finished(self, guest: GuestPass, done: Done) -> None:
        self._note_pace()
        if done.gradient is not None:
            done = self._corrected(done, guest.loan.version)
        if done.gradient is None:
            self.shard.guest_finished(guest, done.outcomes, None)
        else:
            kept = replace(done, outcomes=[])
            self.shard.guest_finished(guest, done.outcomes, kept, write_receipt(done))
        self.poller.now()

    def _answered(self, answer: Answer) -> None:
        done = self._done = read_receipt(answer.receipt) if answer.receipt else None
        if (work := self.shard.answered(answer, time.monotonic())) and done:
            self._note_length(done, work)
        self.poller.now()  # an Accumulate refers to this checksum

    def _note_length(self, done: Done, work: Pass) -> None:
        to_come = (trip for trip in work.trips if not is_round(trip.seq))  # in contributions
        self._screen.note_pass(done.length, ((x.session.client, x.seq) for x in to_come))

    def _note_pace(self) -> None:
        self.shard.set_pace(self.lanes.seconds_per_micro_batch * fmean(self._trip_costs))

    def _stepped(self, weights: Tensor) -> None:
        self.shard.stepped()
        self._weights[self.shard.pipeline.weights_version] = weights
        self.poller.now()
        for version in self._weights.keys() - self.shard.versions_in_use():
            del self._weights[version]

    def _flushed(self, link: int) -> None:
        with guard(self.poller.fail):
            self.shard.flushed(link)
        self.poller.soon()

    def _fold(
        self,
        merge: PartialMerge,
        terms: list[Term],
        fold: s.Fold,
        gradient: Tensor,
        epoch: int | None,
    ) -> bool:
        """Returns whether it had to be shortened."""
        seqs, cut = fold.contribution.seqs, self._learning_at(fold.client)
        sizes = cut * len(seqs), cut * fold.tokens
        share = self._screen.take(fold.client, gradient, epoch, *sizes, seqs)
        gradient = gradient if share == 1 else share * gradient
        terms.append(Term(checksum(gradient), len(seqs)))
        merge.add(gradient, fold.tokens, len(seqs), fold.padding)
        merge.prose_padding += fold.prose_padding
        merge.ages.append(fold.age)
        padding = fold.padding + fold.prose_padding
        merge.folds.append(Folded(fold.client, len(seqs), padding, fold.distinct))
        return share < 1

    def _fold_own(
        self, merge: PartialMerge, terms: list[Term], done: Done, joined: s.Accumulate
    ) -> None:
        """For the layers of the shared block that this server ran."""
        trips = [(self._learning_at(client), tokens) for client, tokens in joined.trips]
        self._fold_served(merge, terms, self._sum.below(done), trips)
        if done.rehearsed is not None:
            merge.rehearsed += self._learnt.evened(done.rehearsed)

    def _fold_served(
        self, merge: PartialMerge, terms: list[Term], gradient: Tensor, trips: list[tuple[int, int]]
    ) -> None:
        evened = self._learnt.take(gradient)
        terms.append(Term(checksum(evened, self._learnt_size - len(evened))))
        merge.add_served(evened, trips)

    def _folded(self, client: str, shortened: bool) -> None:
        if shortened:
            self.log.write("shorten", self.generation, client=client)

    def _merge_shared(
        self, part: PartialMerge, terms: list[Term], step: s.Step
    ) -> tuple[bytes, bytes]:
        shared = self._shared.result()
        coded = shared.merge(part, step.ages, step.close)
        self._log_step("client", terms, shared.replica, step.close)
        return coded

    def _merged(self, coded: tuple[bytes, bytes]) -> None:
        if self._shared.result().has_blown_up:
            self.unsaved.is_doubted = True
            self.to_leader(t.BlownUp())
        self.shard.merged(*coded)
        self.poller.now()

    def _server_at_merge(self, keeping: Keeping) -> Taken:
        """Takes the server block as it is now. Steps replace it, so it is not copied."""
        server, moments = self.replica, {}
        if keeping.gathers:
            moments = server.own_part() if self._gathers_beside else self._state(server)
        unstepped = {} if keeping.awaits_moments else server.unstepped_state()
        return Taken(self._server_block(), unstepped, moments)

    @property
    def _gathers_beside(self) -> bool:
        """Whether steps go on while the moments cross. Release 0.4.0 gathers them between steps."""
        return self._begin.upgraded and len(self._begin.members) > 1

    def _gather(self, server: Future[Taken]) -> None:
        above = server.result().moments
        if self._gathers_beside:
            above = self.replica.gathered_beside(above, self._room)
        self._gathered = above, self._state(self._shared.result().replica)

    def _at_merge(self, server: Future[Taken], keeping: Keeping) -> AtMerge | None:
        taken, shared, unstepped = server.result(), self._shared.result(), None
        if not keeping.awaits_moments:
            if shared.replica.holds_sums and not keeping.may_exchange:
                return None
            unstepped = taken.unstepped, shared.replica.unstepped_state()
            if not may_outdate(self._gathered[0]):
                return None
        blocks = taken.weights, shared.held, shared.replica.weights
        return AtMerge(self.job, *blocks, self._gathered, unstepped, self.shard.feed.news)

    def _shared_weights(self) -> tuple[Tensor, Tensor]:
        """Returns the shared block as offices hold it, and unrounded."""
        return self._held(), self._shared.result().replica.weights

    def _copy_blocks(
        self, server: Future[Taken], shared: Future[tuple[Tensor, Tensor]]
    ) -> AtBarrier:
        weights, (held, unrounded) = server.result().weights, shared.result()
        blocks = self._in_room({"client": held, "server": weights})
        return AtBarrier({}, {}, blocks, weights_digest(weights, unrounded), weights_digest(held))

    def _with_moments(self, copied: Future[AtBarrier]) -> AtBarrier:
        own = copied.result()
        return AtBarrier(*self._gathered, own.blocks, own.digest, own.rounding)  # by this merge

    def _state(self, replica: Replica) -> dict[str, Tensor]:
        if len(self._begin.members) == 1:  # so nothing is gathered
            return self._in_room(replica.optimizer_state())
        return replica.optimizer_state(self._room)

    def _in_room(self, tensors: dict[str, Tensor]) -> dict[str, Tensor]:
        return in_room(tensors, self._room)

    async def _report_copied(self, at_barrier: asyncio.Future[AtBarrier]) -> None:
        digest = (await at_barrier).digest
        self.log.write("reached", self.generation, point="copy")
        await asyncio.to_thread(self.log.sync)  # so that the audit can account for what commits
        self.to_leader(t.Copied(digest))
