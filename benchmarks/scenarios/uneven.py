"""What uneven shares and kinds of text cost, against training on the pooled text."""

from collections import Counter
from collections.abc import Iterator
from functools import partial
from pathlib import Path
from typing import Any

import torch
from peft import PeftModel
from transformers import AutoModelForCausalLM

from benchmarks.bench import LOCKSTEP, Bench, Figures, path_setting
from benchmarks.corpora import made
from benchmarks.kinds import KINDS, shares, write_kinds
from benchmarks.pooled import train_pooled
from benchmarks.results import Measure, ratio
from benchmarks.runs import train
from splitlap.client.snapshot import open_snapshot
from splitlap.job import Job
from splitlap.learning.model_files import resolve_model
from splitlap.learning.stock import loss_sum, quiet

SEEDS = (1, 2, 3)


def measure(bench: Bench) -> Iterator[Measure]:
    job = bench.job
    name = f"text-{job.local.clients}-{job.local.skew:g}"
    text = made(bench.request.out / name, partial(write_kinds, job, bench.request.corpus))
    bench.use(path_setting("local.data", text / "offices"))
    test = str(text / "test")
    pooled = bench.arm("pooled", _pooled, test=test)
    runs = {
        "async": bench.arm("async", _split, test=test),
        "lockstep": bench.arm("sync", _split, *LOCKSTEP, test=test),
    }
    weights: Counter[str] = Counter()
    for kind, share in shares(job):
        weights.update({kind: share})

    def overall(run: Figures) -> float:
        return float(sum(weights[kind] * run[kind] for kind in KINDS))

    for mode, run in runs.items():
        yield Measure(
            f"{mode}: of the pooled gain", ratio(overall(run), overall(pooled)), "%", 0.95
        )
        for kind in KINDS:
            label = f"{mode}: on {kind}, {weights[kind]:.0%} of the text"
            yield Measure(label, ratio(run[kind], pooled[kind]), "%", 0.8)
        yield Measure(f"{mode}: time", run["seconds"], "s")
        yield Measure(f"{mode}: versions", run["version"])
    yield Measure("pooled gain", overall(pooled), "nats")
    for kind in KINDS:
        yield Measure(f"pooled gain on {kind}", pooled[kind], "nats")


def _pooled(job: Job, folder: Path, test: str) -> dict[str, Any]:
    return {"tokens_saved": train_pooled(job, folder)} | _gains(job, folder, Path(test))


def _split(job: Job, folder: Path, test: str) -> dict[str, Any]:
    return train(job, folder) | _gains(job, folder, Path(test))


@torch.no_grad()
def _gains(job: Job, folder: Path, test: Path) -> dict[str, float]:
    """Of the exported adapter, on each kind of text."""
    source = resolve_model(job.model.name)
    with quiet():
        base = AutoModelForCausalLM.from_pretrained(source, dtype=torch.float32)
    model, gains = PeftModel.from_pretrained(base, folder / "model").eval(), {}
    for kind in KINDS:
        text = open_snapshot(test / f"{kind}.jsonl", folder / "test" / kind, source, job)
        batches = [[*map(torch.tensor, text.batch(0, index))] for index in range(text.per_epoch)]
        with model.disable_adapter():
            before = sum(float(loss_sum(model, *batch)) for batch in batches)
        after = sum(float(loss_sum(model, *batch)) for batch in batches)
        gains[kind] = (before - after) / text.tokens
    return gains
