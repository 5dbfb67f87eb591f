"""Clients whose block takes 0.3 s and no processor, so that 25 of them fit beside one GPU.

Everything else is the real client: its codec, optimizer, protocol and connection. The tensors are
noise, so such a run measures speed only.
"""

import os
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any
from unittest.mock import patch

import torch
from torch import Tensor

from splitlap.cli.main import main
from splitlap.client import preparation
from splitlap.job import Job
from splitlap.lab import run
from splitlap.lab.forkserver import Launch
from splitlap.lab.local_cluster import LocalCluster
from splitlap.learning.model import describe

FORWARD_SECONDS, LOSS_SECONDS, BACKWARD_SECONDS = 0.05, 0.18, 0.07
SECONDS = FORWARD_SECONDS + LOSS_SECONDS + BACKWARD_SECONDS


class PacedBlock:
    def __init__(self, folder: Path, job: Job) -> None:
        shape = describe(folder, job)
        self.layout, self.width = shape.client, shape.width
        self._activation = torch.randn(job.train.micro_batch, job.train.sequence_length, self.width)
        self._output_gradient = self._activation * 1e-3
        self._gradient = torch.randn(self.layout.size)

    def forward(self, weights: Tensor, input_ids: Tensor) -> tuple[Tensor, None]:
        time.sleep(FORWARD_SECONDS)
        return self._activation, None

    def loss(self, output: Tensor, labels: Tensor) -> tuple[float, Tensor]:
        time.sleep(LOSS_SECONDS)
        return 0.0, self._output_gradient

    def backward(self, tape: None, gradient: Tensor) -> Tensor:
        time.sleep(BACKWARD_SECONDS)
        return self._gradient.clone()


def node(arguments: list[str]) -> int:
    with patch.object(preparation, "ClientBlock", PacedBlock):
        return main(arguments)


class _PacedCluster(LocalCluster):
    def _launch(self, *arguments: Any) -> Launch:
        launch = super()._launch(*arguments)
        launch.entry = f"{__name__}:{node.__name__}"
        return launch


@contextmanager
def paced_clients() -> Iterator[None]:
    """For runs that start within it."""
    paths = [str(Path(__file__).parents[1]), *filter(None, [os.environ.get("PYTHONPATH")])]
    with (
        patch.object(run, "LocalCluster", _PacedCluster),
        patch.dict(os.environ, PYTHONPATH=os.pathsep.join(paths)),
    ):
        yield
