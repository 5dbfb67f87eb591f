"""Carries out the client's decisions on its tensors. Nothing else makes a payload to send.

That enforces *private*: the only things coded here are the block's output, the gradient at the
server's output, and the block's summed updates. Token ids and labels stay in this object.
"""

import time
from contextlib import suppress
from dataclasses import dataclass, field
from pathlib import Path

import numpy as np
import safetensors.torch
import torch
from msgspec.structs import replace
from safetensors import SafetensorError
from torch import Tensor

from splitlap.client.snapshot import Snapshot
from splitlap.job import Job
from splitlap.learning.blocks import NO_LOSS, ClientBlock
from splitlap.learning.optimizer import Optimizer, client_keeps_momentum, client_rate
from splitlap.learning.stack import Graph
from splitlap.protocol import client as c
from splitlap.protocol import messages as m
from splitlap.protocol.effects import Effect
from splitlap.storage.files import write_file
from splitlap.wire.codec import Codec, output_slot, pack, unpack
from splitlap.wire.quantiser import LARGEST

MOMENTS_KEPT = 3
WORST_LOSS = 1e15


@dataclass(slots=True)
class Held:
    tape: Graph
    labels: Tensor
    mask: bytes
    tokens: int


@dataclass(slots=True)
class Change:
    """Summed updates, and the tokens behind them."""

    delta: Tensor
    tokens: int = 0


@dataclass(slots=True)
class Scoring:
    shared: Tensor  # stays, though newer checkpoints may come meanwhile
    index: int = 0
    loss: float = 0
    tokens: int = 0
    labels: Tensor = field(default_factory=torch.Tensor)


class Learner:
    """Use it from one thread."""

    def __init__(self, job: Job, block: ClientBlock, snapshot: Snapshot, folder: Path) -> None:
        self.job, self.block, self.snapshot = job, block, snapshot
        self.codec = Codec(job, block.width)
        self.size = block.layout.size
        self.busy_seconds = 0.0
        self.shared = self.weights = torch.zeros(self.size)
        self._moments = folder / "moments"
        self._optimizer = Optimizer(block.layout, job)
        self._unmerged = Change(torch.zeros(self.size))
        self._offered: Change | None = None
        self._gradient: Change | None = None
        self._held: dict[int, Held] = {}
        self._scoring = Scoring(torch.empty(0))

    def carry_out(self, work: Effect | m.Evaluate | m.HeldOutOutput) -> m.Message | None:
        began = time.monotonic()
        try:
            return self._carry_out(work)
        finally:
            if isinstance(work, Effect):
                self.busy_seconds += time.monotonic() - began

    def _carry_out(self, work: Effect | m.Evaluate | m.HeldOutOutput) -> m.Message | None:
        match work:
            case c.Forward(seq):
                return self._forward(seq)
            case c.Loss(seq, payload, draft):
                return self._loss(seq, payload, draft)
            case c.Backward(seq, payload):
                self._backward(seq, payload)
            case c.Update(delay, progress):
                self._update(progress, delay)
            case c.Forget(seq):
                del self._held[seq]
            case c.SetAside(steps_saved_if_merged):
                self._offered, self._unmerged = self._unmerged, Change(torch.zeros(self.size))
                self._keep_moments(steps_saved_if_merged)
            case c.Contribute(message):
                assert self._offered is not None
                payload = self.codec.encode_change(self._offered.delta)
                return replace(message, tokens=self._offered.tokens, payload=payload)
            case c.Settle(merged):
                offered, self._offered = self._offered, None
                if offered is not None and not merged:
                    self._unmerged.delta += offered.delta
                    self._unmerged.tokens += offered.tokens
            case c.Adopt(block, whole):
                if whole:
                    self.shared = self.codec.decode_block(block, self.size)
                else:
                    self.shared = self.codec.decode_news(self.shared, block)
                self.weights = self.shared + self._unmerged.delta
            case c.Discard(steps_saved):
                self._unmerged, self._offered = Change(torch.zeros(self.size)), None
                self.weights = self.shared
                self._restore_moments(steps_saved)
            case m.Evaluate():
                self._scoring = Scoring(self.shared)
                return self._score_next()
            case m.HeldOutOutput(payload):
                scoring = self._scoring
                output = unpack(payload, (*scoring.labels.shape, self.block.width))
                scoring.loss += self.block.loss(output, scoring.labels)[0]
                scoring.tokens += int((scoring.labels != NO_LOSS).sum())
                return self._score_next()
        return None

    def _forward(self, seq: int) -> m.Activation:
        input_ids, labels = self.snapshot.batch(*divmod(seq, self.snapshot.per_epoch))
        activation, tape = self.block.forward(self.weights, torch.from_numpy(input_ids))
        mask = np.packbits(labels != NO_LOSS).tobytes()
        tokens = int.from_bytes(mask).bit_count()
        self._held[seq] = Held(tape, torch.from_numpy(labels), mask, tokens)
        return m.Activation(seq, self.codec.encode(1, activation)[0])

    def _loss(self, seq: int, payload: bytes, draft: bool) -> m.Gradient:
        held, output = self._held[seq], self.codec.decode(output_slot(draft), [payload])
        gradient = self.block.answer(output, held.labels, draft)
        return m.Gradient(seq, held.mask, self.codec.encode(3, gradient)[0])

    def _backward(self, seq: int, payload: bytes) -> None:
        held = self._held.pop(seq)
        gradient = self.block.backward(held.tape, self.codec.decode(4, [payload]))
        if self._gradient is None:
            self._gradient = Change(gradient, held.tokens)
        else:
            self._gradient.delta += gradient
            self._gradient.tokens += held.tokens

    def _update(self, progress: float, delay: int) -> None:
        gradient, self._gradient = self._gradient, None
        if gradient is not None and gradient.tokens:
            change = self._optimizer.change(
                gradient.delta.div_(gradient.tokens),
                client_rate(self.job.train, progress, delay),
                momentum=client_keeps_momentum(self.job.train, delay),
            )
            self._unmerged.delta += change
            self.weights = change.add_(self.weights)  # new, since trips in flight hold the old
            self._unmerged.tokens += gradient.tokens

    def _score_next(self) -> m.HeldOutActivation | m.Score:
        scoring = self._scoring
        if scoring.index < min(self.snapshot.held_out, self.job.train.held_out_batches):
            batch = self.snapshot.held_out_batch(scoring.index)
            input_ids, scoring.labels = map(torch.tensor, batch)
            scoring.index += 1
            activation = self.block.forward(scoring.shared, input_ids)[0]
            if activation.abs().max() <= LARGEST:
                return m.HeldOutActivation(pack(activation))
            # The shared block is ruined. A server would expel us for this tensor, and hear nothing.
            scoring.loss, scoring.tokens = WORST_LOSS, max(1, scoring.tokens)
        self._scoring = Scoring(torch.empty(0))
        return m.Score(min(WORST_LOSS, scoring.loss), scoring.tokens)  # in this order, for a NaN

    def _keep_moments(self, steps_saved: int) -> None:
        """Under the number of saved steps that they go with. Losing them costs only a warm-up."""
        with suppress(OSError):
            state = safetensors.torch.save(self._optimizer.state())
            write_file(self._moments / str(steps_saved), state, sync=False)
            by_age = sorted(self._moments.iterdir(), key=lambda path: path.stat().st_mtime)
            for path in by_age[:-MOMENTS_KEPT]:
                path.unlink()

    def _restore_moments(self, steps_saved: int) -> None:
        self._optimizer = Optimizer(self.block.layout, self.job)
        with suppress(OSError, SafetensorError):
            state = safetensors.torch.load((self._moments / str(steps_saved)).read_bytes())
            if len(state["momentum"]) == self.size and (state["variance"] >= 0).all():
                self._optimizer.load(state)
