"""Clients that take 0.3 s for a micro-batch and little processor, so that 25 fit beside one GPU.

Only the block is a stand-in. The codec, optimizer, protocol and connection are the real client's,
and each step then sleeps for the rest of its time. The tensors are noise: this measures speed only.
"""

import os
import time
from collections.abc import Iterator
from contextlib import AbstractContextManager, contextmanager
from pathlib import Path
from typing import Any
from unittest.mock import patch

import torch
from torch import Tensor

from splitlap.cli.main import main
from splitlap.client import preparation
from splitlap.client.learner import Learner
from splitlap.job import Job
from splitlap.lab import run
from splitlap.lab.faults import nonsense
from splitlap.lab.forkserver import Launch
from splitlap.lab.local_cluster import LocalCluster
from splitlap.learning.model import describe
from splitlap.protocol import client as c
from splitlap.protocol.messages import Message

SECONDS = 0.3
SHARES = {c.Forward: 0.17, c.Loss: 0.6, c.Backward: 0.2, c.Update: 0.03}


class NoiseBlock:
    def __init__(self, folder: Path, job: Job) -> None:
        shape = describe(folder, job)
        self.layout, self.width = shape.client, shape.width
        self.known_answer = b""
        self._activation = torch.randn(job.train.micro_batch, job.train.length, self.width)
        self._output_gradient = self._activation * 1e-3
        self._gradient = torch.randn(self.layout.size)

    def renew_known_answer(self) -> bytes:
        return b""

    def forward(self, weights: Tensor, input_ids: Tensor, opens: Tensor) -> tuple[Tensor, None]:
        return self._activation, None

    def run(self, weights: Tensor, input_ids: Tensor, opens: Tensor) -> Tensor:
        return self._activation

    def answer(self, output: Tensor, labels: Tensor, draft: bool) -> Tensor:
        return self._output_gradient

    def backward(self, tape: None, gradient: Tensor) -> Tensor:
        return self._gradient.clone()


class PacedLearner(Learner):
    def _carry_out(self, work: Any) -> Message | None:
        due = time.monotonic() + SECONDS * SHARES.get(type(work), 0)
        message = super()._carry_out(work)
        time.sleep(max(0, due - time.monotonic()))
        return message


def node(arguments: list[str]) -> int:
    with (
        patch.multiple(preparation, ClientBlock=NoiseBlock, Learner=PacedLearner),
        nonsense.unscreened(),
    ):
        return main(arguments)


def paced_clients() -> AbstractContextManager[None]:
    return started_by(f"{__name__}:{node.__name__}")


@contextmanager
def started_by(entry: str) -> Iterator[None]:
    """Gives this entry point to the nodes of runs that start within it."""

    class _PacedCluster(LocalCluster):
        def _launch(self, *arguments: Any) -> Launch:
            launch = super()._launch(*arguments)
            launch.entry = entry
            return launch

    paths = [str(Path(__file__).parents[1]), *filter(None, [os.environ.get("PYTHONPATH")])]
    with (
        patch.object(run, "LocalCluster", _PacedCluster),
        patch.dict(os.environ, PYTHONPATH=os.pathsep.join(paths)),
    ):
        yield
