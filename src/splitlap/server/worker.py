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
from splitlap.learning.stack import Graph
from splitlap.protocol.admission import Costs
from splitlap.protocol.pipeline import Outcome
from splitlap.wire.codec import Codec, pack, unpack

FRAMING_BYTES = 1024
PASS_VALUES = {"cpu": 2**18, "cuda": 2**23}  # tokens times width: past this, batching gains nothing
LARGEST_CPU_PASS = 8  # micro-batches: the other servers wait for the end of a longer one
OUTLIER_FACTOR = 100


class Item(Struct, array_like=True, eq=False):
    """As much of one micro-batch as a pass needs."""

    activation: bytes = b""
    output: bytes = b""
    gradient: bytes = b""
    mask: bytes = b""
    kept: Any = None  # its graph, or m(ĥ)


class Task(Struct, array_like=True):
    kind: Literal["forward", "prepare", "backward", "held out"]
    items: list[Item]
    spare_bytes: int = 0
    replay: bool = False
    aged: bool = False  # the weights have changed since a forward pass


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
        self.pass_size = max(1, PASS_VALUES[torch.device(device).type] // self.values)
        if torch.device(device).type == "cpu":
            self.pass_size = min(self.pass_size, LARGEST_CPU_PASS)
        self.refreshes = train.correction == "refresh" and (
            train.bound > 0 or self.codec.cancels_output_error
        )

    def costs(self, client_size: int, lanes: int) -> Costs:
        size = self.codec.size
        return Costs(
            trip_bytes=size(1) + size(2) + max(size(3), size(4)) + self.mask_bytes + FRAMING_BYTES,
            evaluation_bytes=2 * 4 * self.values + FRAMING_BYTES,
            gradient_bytes=size(3),
            contribution_bytes=len(self.codec.encode_change(torch.zeros(client_size))),
            pass_size=self.pass_size,
            prepared_bytes=4 * self.values if self.refreshes else 0,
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
        elif task.kind == "prepare":
            outcomes = [Outcome(kept=m, kept_bytes=m.nbytes) for m in self._expect(task.items)]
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
        # A graph serves a whole pass at once, and the gradients of a pass return one by one.
        keep = self.pass_size == 1 and task.spare_bytes > self._graph_bytes
        outputs, graph = self.block.forward(weights, activations, keep)
        payloads = self.codec.encode(2, outputs)
        outcomes = [Outcome(payload, self.codec.check(2, payload)) for payload in payloads]
        if graph is not None:
            self._graph_bytes = graph.nbytes
            outcomes[0].kept, outcomes[0].kept_bytes = graph, graph.nbytes
        return outcomes

    def _expect(self, items: list[Item]) -> list[Tensor]:
        """m(ĥ), from tensor 2 exactly as the client decoded it."""
        if not items:
            return []
        sent = self.codec.decode(2, [item.output for item in items], self.device)
        return [each.clone() for each in self._each(self.block.expected(sent))]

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
        refresh = self.refreshes and (task.aged or self.codec.cancels_output_error)
        gradient, returned = self.block.backward(
            weights,
            self.codec.decode(1, [item.activation for item in items], self.device),
            gradients,
            mask,
            self._expected_sent(items) if refresh else None,
            items[0].kept if isinstance(items[0].kept, Graph) else None,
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

    def _expected_sent(self, items: list[Item]) -> Tensor:
        missing = [item for item in items if not isinstance(item.kept, Tensor)]
        computed = dict(zip(missing, self._expect(missing), strict=True))
        return torch.cat([computed.get(item, item.kept).view(self.shape) for item in items])
