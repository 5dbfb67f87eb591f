"""Gain: the base model's held-out loss minus the trained model's, by stock transformers in fp32."""

from pathlib import Path
from typing import Any

from benchmarks.runs import train
from splitlap.job import Job
from splitlap.lab.compare import HELD_OUT_TOKENS
from splitlap.lab.compare_history import read_history
from splitlap.lab.compare_scoring import Judge
from splitlap.learning.model import resolve_model


def train_and_score(job: Job, folder: Path) -> dict[str, Any]:
    """A run that diverged is scored at its last checkpoint."""
    figures = train(job, folder)
    judge = Judge(resolve_model(job.model.name), job, folder, HELD_OUT_TOKENS)
    before = figures["checkpoint"] - 1
    for last in judge.points(folder, read_history(folder).commits, after=before):
        if judge.base.loss is not None and last.loss is not None:
            figures["gain"] = judge.base.loss - last.loss
    return figures
