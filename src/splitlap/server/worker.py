"""Runs the passes that the shard asks for: payloads in, payloads and one summed gradient out."""

import math
import time
from typing import Any, Literal

import numpy as np
import torch
from msgspec import Struct
from torch import Tensor

from splitlap.job import Job
from splitlap.learning.blocks import ServerBlock
from splitlap.protocol.admission import Costs
from splitlap.protocol.pipeline import Outcome
from splitlap.wire.codec import Codec, output_slot, pack, unpack

FRAMING_BYTES = 1024
PASS_VALUES = {"cpu": 2**18, "cuda": 2**23}  # tokens times width: past this, batching gains nothing
LARGEST_PASS = {"cpu": 8, "cuda": 32}  # micro-batches: other servers wait for a longer one's end
OUTLIER_FACTOR = 100


class Item(Struct, array_like=True):
    """As much of one micro-batch as a pass needs."""

    activation: bytes
    output: bytes = b""
    gradient: bytes = b""
    mask: bytes = b""
    graph: Any = None


class Task(Struct, array_like=True):
    kind: Literal["forward", "backward", "held out"]
    items: list[Item]
    spare_bytes: int = 0
    replay: bool = False
    aged: bool = False  # the weights have changed since a forward pass
    draft: bool = False


class Done(Struct, array_like=True):
    outcomes: list[Outcome]
    gradient: Any = None
    seconds: float = 0


class Sizes:
    """What follows from the job and the model's width, with no model loaded."""

    def __init__(self, job: Job, width: int, device: str) -> None:
        train = job.train
        self.codec = Codec(job, width)
        self.shape = (train.micro_batch, train.sequence_length, width)
        self.values = math.prod(self.shape)
        self.mask_bytes = math.ceil(train.micro_batch * train.sequence_length / 8)
        kind = torch.device(device).type
        self.pass_size = min(max(1, PASS_VALUES[kind] // self.values), LARGEST_PASS[kind])
        may_age = train.correction == "refresh" and train.bound > 0
        self.refreshes = may_age or self.codec.cancels_output_error

    @property
    def keeps_graphs(self) -> bool:
        """A graph serves a whole pass at once, and the gradients of a pass return one by one."""
        return self.pass_size == 1

    def sends_drafts(self, has_room_for_graph: bool = True) -> bool:
        return self.refreshes and not (self.keeps_graphs and has_room_for_graph)

    def costs(self, client_size: int, lanes: int) -> Costs:
        size = self.codec.size
        return Costs(
            trip_bytes=size(1) + size(2) + max(size(3), size(4)) + self.mask_bytes + FRAMING_BYTES,
            evaluation_bytes=2 * 4 * self.values + FRAMING_BYTES,
            gradient_bytes=size(3),
            contribution_bytes=len(self.codec.encode_change(torch.zeros(client_size))),
            pass_size=self.pass_size,
            lanes=lanes,
        )


class Worker(Sizes):
    """Use it from one thread."""

    def __init__(self, block: ServerBlock, job: Job, device: str) -> None:
        super().__init__(job, block.width, device)
        self.block, self.job, self.device = block, job, device
        self._usual_norm = math.inf
        self._graph_bytes = 0

    def run(self, task: Task, weights: Tensor) -> Done:
        began, gradient = time.monotonic(), None
        if task.kind == "forward":
            outcomes = self._forward(task, weights)
        elif task.kind == "backward":
            outcomes, gradient = self._backward(task, task.items, weights)
        else:
            outcomes = self._evaluate([item.activation for item in task.items], weights)
        return Done(outcomes, gradient, time.monotonic() - began)

    def _evaluate(self, payloads: list[bytes], weights: Tensor) -> list[Outcome]:
        activations = torch.cat([unpack(payload, self.shape) for payload in payloads])
        outputs, _ = self.block.forward(weights, activations)
        return [Outcome(pack(each.nan_to_num(0, 0, 0))) for each in self._each(outputs)]

    def _each(self, tensor: Tensor) -> Tensor:
        return tensor.view(-1, *self.shape)

    def _forward(self, task: Task, weights: Tensor) -> list[Outcome]:
        activations = self.codec.decode(1, [item.activation for item in task.items], self.device)
        has_room = task.spare_bytes > self._graph_bytes
        outputs, graph = self.block.forward(weights, activations, self.keeps_graphs and has_room)
        draft = self.sends_drafts(has_room)
        slot = output_slot(draft)
        payloads = self.codec.encode(slot, outputs)
        outcomes = [Outcome(each, self.codec.check(slot, each), draft) for each in payloads]
        if graph is not None:
            self._graph_bytes = graph.nbytes
            outcomes[0].graph, outcomes[0].graph_bytes = graph, graph.nbytes
        return outcomes

    def _expected_sent(self, task: Task, items: list[Item]) -> Tensor | None:
        """m(ĥ), from tensor 2 exactly as the client decoded it, if there is to be a refresh."""
        if not (task.draft or (task.aged and self.refreshes) or self.codec.cancels_output_error):
            return None
        outputs = [item.output for item in items]
        sent = self.codec.decode(output_slot(task.draft), outputs, self.device)
        return self.block.expected(sent, task.draft)

    def _backward(
        self, task: Task, items: list[Item], weights: Tensor
    ) -> tuple[list[Outcome], Tensor | None]:
        gradients = self.codec.decode(3, [item.gradient for item in items], self.device)
        largest = self._each(gradients).norm(dim=-1).flatten(1).amax(1).tolist()
        sound = [norm <= 2 * self.block.gradient_limit for norm in largest]  # room for the codec
        if not all(sound):
            return [Outcome(sound=each) for each in sound], None
        packed = np.frombuffer(b"".join(item.mask for item in items), np.uint8)
        bits = np.unpackbits(
            packed.reshape(len(items), -1), axis=1, count=math.prod(self.shape[:2])
        )
        mask = torch.from_numpy(bits).bool().view(-1, self.shape[1])
        gradient, returned = self.block.backward(
            weights,
            self.codec.decode(1, [item.activation for item in items], self.device),
            gradients,
            mask,
            self._expected_sent(task, items),
            items[0].graph,
            need_weights=not task.replay,
        )
        payloads = self.codec.encode(4, returned)
        outcomes = [Outcome(payload, self.codec.check(4, payload)) for payload in payloads]
        if gradient is None or not mask.any():
            return outcomes, gradient
        norm = float(gradient.norm()) / math.sqrt(float(mask.sum()))
        if norm < OUTLIER_FACTOR * self._usual_norm or self.job.train.optimizer == "sgd":
            usual = norm if math.isinf(self._usual_norm) else self._usual_norm
            self._usual_norm = (0.9 * usual + 0.1 * norm) or math.inf
            return outcomes, gradient
        if len(items) > 1:  # find the culprit, so that its neighbours come to no harm
            singly = [self._backward(task, [item], weights) for item in items]
            parts = [part for _, part in singly if part is not None]
            return [each[0] for each, _ in singly], sum(parts, torch.zeros_like(gradient))
        if not math.isfinite(norm):
            return [Outcome(sound=False)], None
        shrunk = gradient * (self._usual_norm / norm)
        self._usual_norm *= 1.1  # in case it is the model that has changed
        return outcomes, shrunk
