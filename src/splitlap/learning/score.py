"""Held-out loss by stock transformers and peft in fp32, independent of the split's kernels."""

from collections.abc import Iterable
from math import nan
from pathlib import Path

import torch
from torch import Tensor

from splitlap.job import Job
from splitlap.learning.base import Base
from splitlap.learning.blocks import NO_LOSS
from splitlap.learning.projection import linear
from splitlap.learning.stock import load_unsplit, set_weights
from splitlap.learning.threads import executor, use_cores

MOST_AT_ONCE = 16  # each holds its batch's hidden states
ROWS_A_PIECE = 512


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
        outputs = self._model(
            input_ids=input_ids, use_cache=False, output_hidden_states=True, logits_to_keep=1
        )
        labelled = labels != NO_LOSS
        hidden, labels = outputs.hidden_states[-1][labelled], labels[labelled]
        head = self._model.get_output_embeddings()
        bias = torch.zeros(len(head.weight)) if head.bias is None else head.bias
        # The head in pieces that stay in the cache: whole logits made memory the bottleneck.
        pieces = zip(head.weight.split(ROWS_A_PIECE), bias.split(ROWS_A_PIECE), strict=True)
        totals = torch.stack([linear(hidden, *piece).logsumexp(1) for piece in pieces])
        chosen = (hidden * head.weight[labels]).sum(1) + bias[labels]
        return float((totals.logsumexp(0) - chosen).sum()), len(labels)
