"""Held-out loss by stock transformers and peft in fp32, independent of the split's kernels."""

import math
from pathlib import Path

import torch
from torch import Tensor

from splitlap.job import Job
from splitlap.learning.apart import apart
from splitlap.learning.base import Base, backbone_of
from splitlap.learning.blocks import NO_LOSS
from splitlap.learning.capped_head import capped
from splitlap.learning.large_models import is_large, load_with_adapter
from splitlap.learning.projection import linear
from splitlap.learning.stock import load_unsplit, set_weights
from splitlap.learning.threads import executor, use_cores

MOST_AT_ONCE = 4  # more would queue for the interpreter
WIDTH_A_CORE = 64  # in one pass, more cores than this allows only wait for each other
TOKENS_A_PASS = 512  # enough to hide a call's overhead
ROWS_A_PIECE = 2048


class Scorer:
    def __init__(self, folder: Path, job: Job) -> None:
        self._base = Base(folder, job)
        self._model = (load_with_adapter if is_large(self._base) else load_unsplit)(self._base)
        whole = self._model.get_base_model() if job.model.adapter == "lora" else self._model
        self._backbone, head = backbone_of(whole), whole.get_output_embeddings()
        self._head = head.weight, torch.zeros(len(head.weight)) if head.bias is None else head.bias

    def use(self, client_flat: Tensor, server_flat: Tensor) -> None:
        set_weights(self._base, self._model, client_flat, server_flat)

    def sums(self, input_ids: Tensor, labels: Tensor, opens: Tensor) -> Tensor:
        """Each sequence's loss in nats, summed over its labelled tokens."""
        rows = math.ceil(TOKENS_A_PASS / input_ids.shape[1])
        batches = input_ids.split(rows), labels.split(rows), opens.split(rows)
        cores = torch.get_num_threads()
        threads = min(cores, MOST_AT_ONCE, len(batches[0]))
        cores_a_pass = min(cores // threads, math.ceil(self._base.width / WIDTH_A_CORE))
        with executor("score", cores_a_pass, threads) as pool:
            sums = torch.cat(list(pool.map(self._sums, *batches)))
        use_cores(cores)
        return sums

    @torch.no_grad()
    def _sums(self, input_ids: Tensor, labels: Tensor, opens: Tensor) -> Tensor:
        used = max((labels != NO_LOSS).nonzero()[:, 1].tolist(), default=0) + 1
        input_ids, labels, opens = input_ids[:, :used], labels[:, :used], opens[:, :used]
        labelled, losses = labels != NO_LOSS, torch.zeros(labels.shape, dtype=torch.float64)
        hidden = apart(self._hidden, input_ids, opens)[labelled]
        hidden *= self._base.logit_scale
        (weight, bias), cap = self._head, self._base.logit_cap
        chosen = (hidden * weight[labels[labelled]]).sum(1) + bias[labels[labelled]]
        losses[labelled] = (_log_totals(hidden, weight, bias, cap) - capped(chosen, cap)).double()
        return losses.sum(1)

    def _hidden(self, input_ids: Tensor) -> Tensor:
        hidden: Tensor = self._backbone(input_ids=input_ids, use_cache=False).last_hidden_state
        return hidden


def _log_totals(hidden: Tensor, weight: Tensor, bias: Tensor, cap: float) -> Tensor:
    """The logits' logsumexp, in pieces that stay in the cache: whole, they wait for memory."""
    totals = []
    for piece in zip(weight.split(ROWS_A_PIECE), bias.split(ROWS_A_PIECE), strict=True):
        logits = capped(linear(hidden, *piece), cap)
        top = logits.amax(1, keepdim=True)
        odds = logits.sub_(top).mul_(math.log2(math.e)).exp2_()  # exp_ takes three times as long
        totals.append(odds.sum(1).log_() + top[:, 0])
    return torch.stack(totals).logsumexp(0)
