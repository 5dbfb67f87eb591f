"""Gain: the base model's held-out loss minus the trained model's, by stock transformers in fp32."""

from pathlib import Path
from typing import Any

from benchmarks.runs import train
from splitlap.job import Job
from splitlap.lab.compare.comparison import HELD_OUT_TOKENS
from splitlap.lab.compare.history import read_history
from splitlap.lab.compare.scoring import Judge, held_out_sample
from splitlap.lab.faults.plan import FaultPlan
from splitlap.learning.model_files import resolve_model
from splitlap.operator.checkpoints import load_checkpoint


def train_and_score(job: Job, folder: Path, faults: FaultPlan | None = None) -> dict[str, Any]:
    """The curve has tokens and gain for each kept checkpoint, and `gain` is its last."""
    figures = train(job, folder, faults)
    job = load_checkpoint(folder).job  # with the rank and cut that the run chose
    sample = held_out_sample(job, folder, HELD_OUT_TOKENS)
    judge = Judge(resolve_model(job.model.name), job, sample, folder)
    curve = [
        (point.tokens, judge.base.loss - point.loss)
        for point in judge.points(folder, read_history(folder).commits)
        if judge.base.loss is not None and point.loss is not None
    ]
    return figures | {"curve": curve, "gain": curve[-1][1] if curve else None}
