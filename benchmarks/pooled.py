"""Plain unsplit training on all the clients' text, shuffled, in stock transformers and peft."""

import random
from operator import attrgetter
from pathlib import Path
from typing import Any

import numpy as np
import torch
from msgspec import UNSET
from msgspec.structs import replace

from splitlap.job import DERIVED, Job, filled
from splitlap.lab.deal import prepare_offices
from splitlap.learning.base import Base
from splitlap.learning.blocks import NO_LOSS
from splitlap.learning.head import Head
from splitlap.learning.layout import Layout
from splitlap.learning.model import initial_weights
from splitlap.learning.model_files import resolve_model
from splitlap.learning.optimizer import BlockOptimizer, server_step
from splitlap.learning.stock import gradients, load_unsplit, set_weights
from splitlap.operator.checkpoints import load_checkpoint
from splitlap.records.pseudonyms.options import KEEP_NAMES
from splitlap.records.snapshot import Options, open_snapshot

PASS = 8  # micro-batches
OF_THE_LINKS = ("wire.bits", "train.window", "train.max_staleness", "train.merge_every")


def recipe_of(run: Path) -> dict[str, Any]:
    """What a run chose for the keys that its job left unset, and that pooled training has too."""
    job = load_checkpoint(run).job
    chosen = {key: attrgetter(key)(job) for key in DERIVED if key not in OF_THE_LINKS}
    return {key: value for key, value in chosen.items() if value is not UNSET}


def train_pooled(job: Job, folder: Path, recipe: dict[str, Any] | None = None) -> int:
    """One epoch from the job's first weights, into `folder`/model. Returns the number of tokens.

    Both LoRA factors of every layer take the servers' rule, at the full rate. A server rate of 0
    freezes the servers' layers here too.
    """
    job = filled(job, recipe or {})
    source, offices = resolve_model(job.model.name), prepare_offices(job, folder)
    snapshots = [
        open_snapshot(data, folder / name, source, job, Options(privacy=KEEP_NAMES))
        for name, data in offices.items()
    ]
    batches = [each.batch(0, index) for each in snapshots for index in range(each.per_epoch)]
    random.Random(job.seed).shuffle(batches)

    base = Base(source, job)
    model = load_unsplit(base)
    model.set_attn_implementation("eager")  # the fused kernel's gradients are wrong on pythia-14m
    # The frozen head's gradient, in fp32: with whole logits, pythia-14m takes thrice the time.
    bias = None if base.head.bias is None else base.stored(base.head, "bias")
    head = Head(base.stored(base.head, "weight"), bias, torch.device("cpu"), False)
    backbone = model.get_base_model().base_model
    blocks, (client, server) = initial_weights(source, job), base.layouts()
    whole = Layout(client.names + server.names, client.shapes + server.shapes)
    learning = client if job.train.server_learning_rate == 0 else whole
    job = replace(job, train=replace(job.train, server_learning_rate=None))
    weights, optimizer = torch.cat(blocks), BlockOptimizer(learning, job)
    size = job.train.batch or len(offices)
    for start in range(0, len(batches), size):
        set_weights(base, model, *weights.split([client.size, server.size]))
        batch, total, tokens = batches[start : start + size], torch.zeros_like(weights), 0
        for first in range(0, len(batch), PASS):
            parts = zip(*batch[first : first + PASS], strict=True)
            input_ids, labels = (torch.from_numpy(np.concatenate(each)) for each in parts)
            counted = labels != NO_LOSS
            outputs = backbone(input_ids=input_ids, use_cache=False).last_hidden_state[counted]
            slope = head.gradient(outputs.detach(), labels[counted])
            total += torch.cat(gradients(base, model, (outputs * slope).sum()))
            tokens += len(outputs)
        step = server_step(job, start / len(batches), tokens, len(batch) / size)
        weights[: learning.size] += optimizer.change(total[: learning.size], step)
    set_weights(base, model, *weights.split([client.size, server.size]))
    model.save_pretrained(folder / "model")
    return sum(each.tokens for each in snapshots)
