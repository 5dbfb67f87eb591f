"""One server and its offices, which hand each other their coded messages directly."""

from collections import deque
from pathlib import Path
from typing import Any

import torch
from torch import Tensor

from splitlap.client.learner import Learner
from splitlap.job import Job
from splitlap.learning.blocks import ClientBlock, ServerBlock
from splitlap.learning.model import initial_weights
from splitlap.protocol import client as c
from splitlap.protocol import messages as m
from splitlap.protocol.ledger import Record
from splitlap.protocol.ranges import Ranges
from splitlap.protocol.tier_messages import Close
from splitlap.records.snapshot import Snapshot
from splitlap.server.collective import Collective
from splitlap.server.replica import Replica
from splitlap.server.shared_block import PartialMerge, SharedBlock
from splitlap.server.worker import Item, Task, Worker
from splitlap.storage.contents import Contents


class Training:
    """Every server pass is `lag` versions old. Offices take no provisional steps."""

    def __init__(self, job: Job, model: Path, snapshots: dict[str, Snapshot], lag: int) -> None:
        below, above = ClientBlock(model, job), ServerBlock(model, job)
        self.job, self.worker = job, Worker(above, job, "cpu")
        self.offices = {name: Learner(job, below, each) for name, each in snapshots.items()}
        client, server = initial_weights(model, job)
        start = Contents(Record(), job, client, server, {}, (below.layout, above.layout))
        self.server = Replica(above.layout, job, Collective.alone("cpu"), server, None)
        self.shared = SharedBlock(job, start, Collective.alone("cpu"), above.width)
        self.version = 0
        self._merge = self._empty_merge()
        self._ages = 0  # of the open merge's trips, in versions
        self._block = m.Block((1, 0), self.worker.codec.encode_block(client), True, False)
        self._adopted: dict[str, m.Block] = {}
        self._passes = deque([self._for_passes(server)], lag + 1)  # their weights, oldest first

    def trip(self, name: str, seq: int) -> None:
        """Adds one micro-batch's gradients to the open version and the open merge."""
        office, weights = self.offices[name], self._passes[0]
        carry_out: Any = office.carry_out
        if self._adopted.get(name) is not self._block:
            self._adopted[name] = self._block
            carry_out(c.Adopt(self._block, ()))
        item = Item(carry_out(c.Forward(seq)).payload, stops=office.snapshot.manifest.stops)
        (there,) = self.worker.run(Task("forward", [item], 2**40), weights).outcomes
        answer = carry_out(c.Loss(seq, there.payload, there.draft))
        item.output, item.graph = there.payload, there.graph
        item.gradient, item.mask = answer.payload, answer.mask
        done = self.worker.run(Task("backward", [item], draft=there.draft), weights)
        (back,) = done.outcomes
        if back.refusal:
            raise RuntimeError(f"trip {seq} of {name} was refused: {back.refusal}")
        padding = 0 if back.is_prose else back.padding
        own, lag = done.gradient[-len(self.server.weights) :], len(self._passes) - 1
        self.server.accumulate(own, answer.tokens, 1, lag, padding=padding)

        carry_out(c.Backward(seq, back.payload))
        carry_out(c.Update(1, 0, steps=False))
        offer = carry_out(c.Contribute(m.Contribution(1, Ranges((seq, seq + 1)))))
        carry_out(c.Undo([1]))
        gradient = self.worker.codec.decode_change(offer.payload, len(self._merge.gradient))
        self._merge.add(gradient, answer.tokens, 1, padding)
        self._merge.prose_padding += back.padding - padding
        if done.rehearsed is not None:
            self._merge.rehearsed += self.worker.block.learnt.evened(done.rehearsed)

    def step(self, progress: float, is_last: bool) -> None:
        """Closes the open version, and the open merge if that is due."""
        train, before = self.job.train, self.server.weights
        after = self.server.step(train.batch or 1, progress)
        self.version += 1
        if is_last or self.version % (train.merge_every or 1) == 0:
            holding: Any = "last" if is_last else "usual"
            close = Close(train.batch or 1, progress, True, None, holding=holding)
            whole, _ = self.shared.merge(self._merge, self._ages, close)
            self._block = m.Block((1, self.version), whole, True, False)
            self._merge, self._ages = self._empty_merge(), 0
        self._ages += self._merge.count
        self._passes.append(self._for_passes(before.lerp(after, 2) if train.lag_bound else after))

    def _for_passes(self, server: Tensor) -> Tensor:
        has_both = self.job.model.serves_shared_block
        return torch.cat([self.shared.held, server]) if has_both else server

    def _empty_merge(self) -> PartialMerge:
        return PartialMerge.empty(len(self.shared.replica.weights), self.job)
