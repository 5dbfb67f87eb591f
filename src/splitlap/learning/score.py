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


class Scorer:
    def __init__(self, folder: Path, job: Job) -> None:
        self._base = Base(folder, job)
        self._model = load_unsplit(self._base)

    @torch.no_grad()
    def loss(
        self, client_flat: Tensor, server_flat: Tensor, batches: Iterable[tuple[Tensor, Tensor]]
    ) -> float:
        """Nats for each labelled token; NaN if there is none."""
        set_weights(self._base, self._model, client_flat, server_flat)
        total, tokens = 0.0, 0
        for batch in batches:
            input_ids, labels = map(torch.as_tensor, batch)
            total += float(loss_sum(self._model, input_ids, labels))
            tokens += int((labels != NO_LOSS).sum())
        return total / tokens if tokens else nan
