"""Plain unsplit training on all the clients' text, shuffled, in stock transformers and peft."""

import random
from pathlib import Path

import torch

from splitlap.client.snapshot import open_snapshot
from splitlap.job import Job
from splitlap.lab.deal import prepare_offices
from splitlap.learning.base import Base
from splitlap.learning.blocks import NO_LOSS
from splitlap.learning.model import initial_weights
from splitlap.learning.model_files import resolve_model
from splitlap.learning.optimizer import CLIP_NORM, WARM_UP_STEPS
from splitlap.learning.stock import load_unsplit, loss_sum, set_weights


def train_pooled(job: Job, folder: Path) -> int:
    """One epoch from the job's first weights, at its batch and rate, into `folder`/model.

    Returns the number of tokens.
    """
    source, offices = resolve_model(job.model.name), prepare_offices(job, folder)
    snapshots = [open_snapshot(data, folder / name, source, job) for name, data in offices.items()]
    batches = [each.batch(0, index) for each in snapshots for index in range(each.per_epoch)]
    random.Random(job.seed).shuffle(batches)

    base = Base(source, job)
    model = load_unsplit(base)
    model.set_attn_implementation("eager")  # the fused kernel's gradients are wrong on pythia-14m
    set_weights(base, model, *initial_weights(source, job))
    weights = [each for each in model.parameters() if each.requires_grad]
    optimizer = torch.optim.Adam(weights, job.train.learning_rate)
    warm_up = torch.optim.lr_scheduler.LambdaLR(
        optimizer, lambda n: min(1, (n + 1) / WARM_UP_STEPS)
    )
    size = job.train.batch or len(offices)
    for start in range(0, len(batches), size):
        batch = [tuple(map(torch.from_numpy, each)) for each in batches[start : start + size]]
        tokens = sum(int((labels != NO_LOSS).sum()) for _, labels in batch)
        for input_ids, labels in batch:
            (loss_sum(model, input_ids, labels) / tokens).backward()
        torch.nn.utils.clip_grad_norm_(weights, CLIP_NORM)
        optimizer.step()
        optimizer.zero_grad()
        warm_up.step()
    model.save_pretrained(folder / "model")
    return sum(each.tokens for each in snapshots)
