"""What a GPU's passes and steps cost its host: every call to torch, with next to no arithmetic.

The product's own worker and optimizer run on a model with phi-1_5's 24 layers, but 32 channels and
8 tokens. The C kernels are off, since a GPU has none of them.
"""

from pathlib import Path
from typing import Any
from unittest.mock import patch

import torch
from msgspec.structs import replace
from torch import Tensor

from splitlap.job import Job, Model, Train
from splitlap.learning import optimizer
from splitlap.learning.blocks import ClientBlock, ServerBlock
from splitlap.learning.kernels import causal, narrow
from splitlap.learning.model import describe, initial_weights
from splitlap.server.worker import Item, Task, Worker
from splitlap.wire import quantiser
from splitlap.wire.codec import output_kind

TOKENS, RANK = 8, 2
SHRINKAGE = 2048 // 32 * 16 // RANK  # of an adapter's matrix
_run, _change = Worker.run, optimizer.BlockOptimizer.change


def _job(folder: Path) -> Job:
    model = Model(name=str(folder), client_layers=1, precision="fp32", lora_rank=RANK)
    return Job(model=model, train=Train(sequence_length=TOKENS, batch=128, optimizer="soap"))


def honest_trip(worker: Worker, folder: Path, weights: Tensor) -> Item:
    """Of random tokens, with all that its backward pass needs."""
    job, codec = worker.job, worker.codec
    office, own = ClientBlock(folder, job), initial_weights(folder, job)[0]
    ids = torch.randint(office.vocabulary, (1, job.train.length + 1), generator=torch.Generator())
    (activation,) = codec.encode(1, office.run(own, ids[:, :-1]))
    item = Item(activation, mask=b"\xff" * codec.mask_bytes)
    output = _run(worker, Task("forward", [item]), weights).outcomes[0].payload
    answer = office.answer(codec.decode(output_kind(True), [output]), ids[:, 1:], True)
    return replace(item, output=output, gradient=codec.encode(3, answer)[0])


class Passes:
    def __init__(self, folder: Path) -> None:
        job = _job(folder)
        narrow.suits = causal.suits = lambda *_: False
        with patch.object(quantiser, "compiled", lambda *_: None):
            self._worker = Worker(ServerBlock(folder, job), job, "cpu")
        self._weights = initial_weights(folder, job)[1]
        self._version: Tensor | None = None
        self._item = honest_trip(self._worker, folder, self._weights)

    def run(self, kind: str, task: Task, version: Tensor) -> None:
        """Makes the calls of a forward or a backward pass with as many trips."""
        if version is not self._version:
            self._version, self._weights = version, self._weights.clone()
        items = [replace(self._item, examine=each.examine) for each in task.items]
        done = _run(self._worker, Task(kind, items, draft=True), self._weights)
        assert not any(each.refusal for each in done.outcomes), "it would take another path"


class Steps:
    def __init__(self, folder: Path, is_shared: bool) -> None:
        job = _job(folder)
        shape = describe(folder, job)
        layout = shape.client if is_shared else shape.server
        with patch.object(optimizer, "STACKED_WEIGHTS", optimizer.STACKED_WEIGHTS // SHRINKAGE):
            self._optimizer = optimizer.BlockOptimizer(layout, job, is_shared)

    def run(self, step: Any) -> None:
        _change(self._optimizer, torch.randn(self._optimizer.layout.size), step)
