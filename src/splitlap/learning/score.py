"""Held-out loss by stock transformers and peft in fp32, independent of the split's kernels."""

from collections.abc import Iterable
from math import nan
from pathlib import Path

import torch
from torch import Tensor

from splitlap.job import Job
from splitlap.learning.base import Base
from splitlap.learning.blocks import NO_LOSS
from splitlap.learning.stock import load_unsplit, loss_sum, set_weights
from splitlap.learning.threads import executor, use_cores

MOST_AT_ONCE = 32  # each holds its batch's logits


class Scorer:
    def __init__(self, folder: Path, job: Job) -> None:
        self._base = Base(folder, job)
        self._model = load_unsplit(self._base)

    def loss(
        self, client_flat: Tensor, server_flat: Tensor, batches: Iterable[tuple[Tensor, Tensor]]
    ) -> float:
        """Nats for each labelled token; NaN if there is none."""
        set_weights(self._base, self._model, client_flat, server_flat)
        # A batch on each core: threads inside one pass spend their time waiting for each other.
        cores = torch.get_num_threads()
        threads = min(cores, MOST_AT_ONCE)
        with executor("score", cores // threads, threads) as pool:
            sums = list(pool.map(self._sums, batches))
        use_cores(cores)
        tokens = sum(count for _, count in sums)
        return sum(loss for loss, _ in sums) / tokens if tokens else nan

    @torch.no_grad()
    def _sums(self, batch: tuple[Tensor, Tensor]) -> tuple[float, int]:
        input_ids, labels = map(torch.as_tensor, batch)
        return float(loss_sum(self._model, input_ids, labels)), int((labels != NO_LOSS).sum())
