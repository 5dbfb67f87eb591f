"""Runs the passes that the shard asks for: payloads in, payloads and one summed gradient out."""

import math
import time

import numpy as np
import torch
from torch import Tensor

from splitlap.job import Job
from splitlap.learning.blocks import ServerBlock
from splitlap.protocol.admission import Costs
from splitlap.protocol.pipeline import Outcome, Pass
from splitlap.protocol.session import Trip
from splitlap.wire.codec import Codec, pack, unpack

FRAMING_BYTES = 1024
PASS_VALUES = {"cpu": 2**18, "cuda": 2**23}  # tokens times width: past this, batching gains nothing
OUTLIER_FACTOR = 100
PACE_SECONDS = 2.0


class Worker:
    """Use it from one thread."""

    def __init__(self, block: ServerBlock, job: Job, device: str, client_size: int) -> None:
        self.block, self.job, self.device = block, job, device
        self.codec = Codec(job, block.width)
        train = job.train
        self.shape = (train.micro_batch, train.sequence_length, block.width)
        self.mask_bytes = math.ceil(train.micro_batch * train.sequence_length / 8)
        self.refreshes = train.correction == "refresh" and (
            train.bound > 0 or self.codec.cancels_output_error
        )
        values = math.prod(self.shape)
        self.costs = Costs(
            trip_bytes=sum(map(self.codec.size, (1, 2))) + self._second_half() + FRAMING_BYTES,
            evaluation_bytes=2 * 4 * values + FRAMING_BYTES,
            gradient_bytes=self.codec.size(3),
            contribution_bytes=len(self.codec.encode_change(torch.zeros(client_size))),
            pass_size=max(1, PASS_VALUES[torch.device(device).type] // values),
            prepared_bytes=4 * values if self.refreshes else 0,
        )
        self.busy_seconds = 0.0
        self._recent_seconds = self._recent_trips = 0.0
        self._usual_norm = math.inf

    @property
    def seconds_per_micro_batch(self) -> float:
        return self._recent_seconds / self._recent_trips if self._recent_trips >= 1 else 0

    def run(self, task: Pass, weights: Tensor) -> tuple[list[Outcome], Tensor | None]:
        began, gradient = time.monotonic(), None
        if task.kind == "forward":
            outcomes = self._forward(task, weights)
        elif task.kind == "prepare":
            size = self.costs.prepared_bytes
            outcomes = [Outcome(kept=each, kept_bytes=size) for each in self._expect(task.trips)]
        else:
            outcomes, gradient = self._backward(task.trips, weights, task.version)
        seconds = time.monotonic() - began
        fade = math.exp(-seconds / PACE_SECONDS)
        self.busy_seconds += seconds
        self._recent_seconds = fade * self._recent_seconds + seconds
        self._recent_trips = fade * self._recent_trips + len(task.trips) * (task.kind == "backward")
        return outcomes, gradient

    def evaluate(self, payloads: list[bytes], weights: Tensor) -> list[Outcome]:
        activations = torch.cat([unpack(payload, self.shape) for payload in payloads])
        outputs, _ = self.block.forward(weights, activations)
        return [Outcome(pack(each.nan_to_num(0, 0, 0))) for each in self._each(outputs)]

    def _second_half(self) -> int:
        return max(self.codec.size(3), self.codec.size(4)) + self.mask_bytes

    def _each(self, tensor: Tensor) -> Tensor:
        return tensor.view(-1, *self.shape)

    def _forward(self, task: Pass, weights: Tensor) -> list[Outcome]:
        activations = self.codec.decode(1, [trip.activation for trip in task.trips], self.device)
        # A graph serves a whole pass at once, and the gradients of a pass return one by one.
        keep = self.costs.pass_size == 1 and task.spare_bytes > 0
        outputs, graph = self.block.forward(weights, activations, keep)
        payloads = self.codec.encode(2, outputs)
        outcomes = [Outcome(payload, self.codec.check(2, payload)) for payload in payloads]
        if graph is not None and graph.nbytes <= task.spare_bytes:
            outcomes[0].kept, outcomes[0].kept_bytes = graph, graph.nbytes
        return outcomes

    def _expect(self, trips: list[Trip]) -> list[Tensor]:
        """m(ĥ), from tensor 2 exactly as the client decoded it."""
        if not trips:
            return []
        sent = self.codec.decode(2, [trip.output for trip in trips], self.device)
        return [each.clone() for each in self._each(self.block.expected(sent))]

    def _backward(
        self, trips: list[Trip], weights: Tensor, version: int
    ) -> tuple[list[Outcome], Tensor | None]:
        gradients = self.codec.decode(3, [trip.gradient or b"" for trip in trips], self.device)
        largest = self._each(gradients).norm(dim=-1).flatten(1).amax(1).tolist()
        sound = [norm <= 2 * self.block.gradient_limit for norm in largest]  # room for the codec
        if not all(sound):
            return [Outcome(sound=each) for each in sound], None
        packed = np.frombuffer(b"".join(trip.mask for trip in trips), np.uint8)
        bits = np.unpackbits(
            packed.reshape(len(trips), -1), axis=1, count=math.prod(self.shape[:2])
        )
        mask = torch.from_numpy(bits).bool().view(-1, self.shape[1])
        first = trips[0]
        graph, first.kept = (first.kept, None) if first.kept_is_graph else (None, first.kept)
        gradient, returned = self.block.backward(
            weights,
            self.codec.decode(1, [trip.activation for trip in trips], self.device),
            gradients,
            mask,
            self._expected_sent(trips, version),
            graph,
            need_weights=not first.replay,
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
        if len(trips) > 1:  # find the culprit, so that its neighbours come to no harm
            singly = [self._backward([trip], weights, version) for trip in trips]
            parts = [part for _, part in singly if part is not None]
            return [each[0] for each, _ in singly], sum(parts, torch.zeros_like(gradient))
        if not math.isfinite(norm):
            return [Outcome(sound=False)], None
        shrunk = gradient * (self._usual_norm / norm)
        self._usual_norm *= 1.1  # in case it is the model that has changed
        return outcomes, shrunk

    def _expected_sent(self, trips: list[Trip], version: int) -> Tensor | None:
        aged = any(trip.computed_at != version for trip in trips)
        if not self.refreshes or not (aged or self.codec.cancels_output_error):
            return None
        prepared = {t: t.kept for t in trips if isinstance(t.kept, Tensor)}
        missing = [trip for trip in trips if trip not in prepared]
        prepared.update(zip(missing, self._expect(missing), strict=True))
        return torch.cat([prepared[trip] for trip in trips])
