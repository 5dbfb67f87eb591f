"""The base model on this server, loaded once and used by every generation."""

import asyncio
import logging
import time
from collections.abc import Awaitable, Callable
from pathlib import Path

import torch

from splitlap.errors import UserError
from splitlap.job import Job, keeping_replay, require_resumable, with_rank
from splitlap.learning.first_ranks import FirstRanks, ranks_of_round
from splitlap.learning.layout import Layout, Learnt
from splitlap.learning.model import Shape, describe, initial_weights
from splitlap.learning.model_files import has_digest
from splitlap.protocol.ledger import Record
from splitlap.protocol.messages import Message
from splitlap.protocol.salvage import salvage_fields
from splitlap.protocol.shard.admission import Budget
from splitlap.protocol.shard.kept import Kept
from splitlap.server.collective import Collective
from splitlap.server.lanes import Lanes
from splitlap.server.member import Member
from splitlap.server.peers import Begin
from splitlap.server.remains import Remains
from splitlap.server.replica import Replica
from splitlap.server.round_replica import RoundReplica
from splitlap.server.salvaging import Salvaged, fit_to_save
from splitlap.server.widening import widened
from splitlap.server.worker import Item, Sizes, Task
from splitlap.storage.commit import Commit
from splitlap.storage.contents import Contents
from splitlap.storage.events import EventLog
from splitlap.storage.room import Room
from splitlap.text import counted

TIMING_SECONDS = 1.0

_log = logging.getLogger(__name__)


class Engine:
    sizes: Sizes  # for the job that was loaded last

    def __init__(
        self,
        folder: Path,
        fingerprint: str,
        job: Job,
        device: str,
        lanes: Lanes,
        start: Callable[[bool], Awaitable[Path | None]],
    ) -> None:
        self.folder, self.fingerprint, self.device = folder, fingerprint, device
        self.lanes, self._start = lanes, start
        self._shapes: dict[int, Shape] = {}  # by rank
        self.shape = self.shape_of(job)
        self._loaded_for = job
        self.anchors, self.remains = Kept(), Remains()

    def require_model(self, commit: Commit) -> None:
        if commit.model not in ("", self.fingerprint):
            raise UserError(
                f"{self.folder} is not the base model that this job began with. "
                "Give that one with --model."
            )

    def shape_of(self, job: Job) -> Shape:
        if job.model.rank not in self._shapes:
            self._shapes[job.model.rank] = describe(self.folder, job)
        return self._shapes[job.model.rank]

    def layouts(self, job: Job) -> tuple[Layout, Layout]:
        return self.shape_of(job).client, self.shape_of(job).server

    def size_room(self, room: Room, job: Job) -> None:
        """Gives checkpoints their share of this job's budget."""
        self.shape = self.shape_of(job)
        client, server = self.shape.client, self.shape.server
        costs = self.sizes.costs(Learnt(client, job).layout.size, 1, client.size + server.size)
        room.limit = Budget.of(job, costs).checkpoints
        room.checkpoint_bytes = costs.checkpoint_bytes
        room.disk_to_spare = 2 * costs.checkpoint_bytes

    async def starting_point(
        self, job: Job, saved: Contents | None, patient: bool = True
    ) -> Contents:
        """A checkpoint comes as it was saved, and may have to be `fitted`."""
        # During an upgrade, the leader may have filled in its own release's default.
        loaded = keeping_replay(job, self._loaded_for)
        require_resumable(with_rank(loaded, job.model.lora_rank), job)
        if saved is not None:
            at_its_rank = with_rank(job, saved.job.model.rank)
            saved.require_layouts(*await asyncio.to_thread(self.layouts, at_its_rank))
            return saved
        while True:
            start, digest = await self._start(patient), job.model.start_digest
            client, server = await asyncio.to_thread(initial_weights, self.folder, job, start)
            if not (start and digest) or await asyncio.to_thread(has_digest, digest, start):
                return Contents(Record(), job, client, server, {}, self.layouts(job))

    async def fitted(self, saved: Contents, job: Job) -> Contents:
        """At the job's rank, if that has grown."""
        if saved.job.model.rank == job.model.rank:
            return saved
        blocks = await asyncio.to_thread(initial_weights, self.folder, job)
        fresh = Contents(Record(), job, *blocks, {}, self.layouts(job))
        return await asyncio.to_thread(widened, saved, fresh)

    async def load(self, job: Job) -> None:
        sizes = self.sizes = await asyncio.to_thread(Sizes, job, self.shape.width, self.device)
        shared = self.shape.client.size if job.model.serves_shared_block else 0
        self._pass_weights = shared + self.shape.server.size
        await self.lanes.load(self.folder, job, sizes)

    async def member(
        self,
        begin: Begin,
        base: Contents,
        salvaged: Salvaged | None,
        collective: Collective,
        log: EventLog,
        to_leader: Callable[[Message], None],
        earlier: Callable[[int], Awaitable[Contents | None]],
        room: Room,
    ) -> Member:
        """Builds this server's part in a generation.

        `earlier` loads a kept checkpoint, by its number.
        """
        job, record = begin.job, base.record
        start = salvaged.after(base) if salvaged else base
        to_save = (
            salvaged.at if salvaged and begin.salvage and not begin.salvage.is_planned else None
        )
        if to_save and begin.fills_sums:
            given = start, to_save, begin, collective.twin, self.sizes.shape[2]
            start, to_save = await asyncio.to_thread(fit_to_save, *given)
        self.lanes.forget_pace()  # a pause or a drain's last passes may have set it
        self.remains.free()
        replica = await asyncio.to_thread(self._replica, begin, start, collective)
        replica.haste = begin.haste
        self.anchors.code_by(job.wire)
        self.anchors.generation = begin.generation
        parts = self.sizes, replica, self.lanes, self.anchors
        since = (base, salvaged) if salvaged else None
        member = Member(begin, start, *parts, log, to_leader, earlier, room, since)
        log.write(
            "resume",
            begin.generation,
            checkpoint=record.number,
            version=record.version,
            merges=record.merges,
            rollback=begin.rollback,
            restore=begin.restore,
            members=list(begin.members),
            bound=job.train.bound,
            frozen_layers=job.model.frozen_layers,
            logs_cuts=True,
            budget_bytes=member.shard.budget.limit,
            **(
                salvage_fields(salvaged.record, begin.salvage) if salvaged and begin.salvage else {}
            ),
        )
        if to_save:
            member.save_start(start, to_save)
        _log.info(
            "Generation %d begins at checkpoint %d%s with %s, led by %s.",
            begin.generation,
            record.number,
            " and the work since," if salvaged else "",
            counted(len(begin.members), "server"),
            next(iter(begin.members)),
        )
        return member

    def _replica(self, begin: Begin, start: Contents, collective: Collective) -> Replica:
        layout, block = self.shape.server, (begin.job, collective, start.server, start.optimizer)
        if begin.is_round and begin.current and (ranks := ranks_of_round(begin.job, layout)):
            return RoundReplica(FirstRanks(layout, ranks), *block, self.shape.width)
        return Replica(layout, *block, upgraded=begin.upgraded, current=begin.current)

    def at_barrier(self, member: Member, record: Record) -> Contents:
        assert member.at_barrier is not None
        barrier, layouts = member.at_barrier.result(), self.layouts(member.job)
        return Contents(
            record,
            member.job,
            barrier.client,
            barrier.weights,
            barrier.optimizer,
            layouts,
            barrier.client_optimizer,
            barrier.blocks,
        )

    async def seconds_a_micro_batch(self) -> float:
        """Times made-up passes on every lane, as a measure for a server that has no offices."""
        sizes, weights = self.sizes, torch.zeros(self._pass_weights, device=self.device)
        (payload,) = sizes.held_out_codec.encode(1, torch.randn(sizes.shape))
        task = Task("held out", [Item(payload)] * sizes.pass_size)
        began, trips = time.monotonic(), 0.0
        while not trips or time.monotonic() - began < TIMING_SECONDS:
            await asyncio.gather(*(self.lanes.run(task, weights) for _ in range(self.lanes.count)))
            trips += self.lanes.count * sizes.pass_size * self.lanes.share_of_trip(task.kind)
        return (time.monotonic() - began) / trips
