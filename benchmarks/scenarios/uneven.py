"""What uneven shares and kinds of text cost, against training on the pooled text."""

from collections import Counter
from collections.abc import Iterator
from functools import partial
from pathlib import Path
from typing import Any

from benchmarks.bench import LOCKSTEP, Bench, Figures, path_setting
from benchmarks.corpora import made
from benchmarks.kinds import KINDS, gains, shares, write_kinds
from benchmarks.pooled import recipe_of, train_pooled
from benchmarks.results import Measure, ratio
from benchmarks.runs import train
from splitlap.job import Job

SEEDS = (1, 2, 3)


def measure(bench: Bench) -> Iterator[Measure]:
    job = bench.job
    name = f"text-{job.local.clients}-{job.local.skew:g}"
    text = made(bench.request.out / name, partial(write_kinds, job, bench.request.corpus))
    bench.use(path_setting("local.data", text / "offices"))
    test = str(text / "test")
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
        recipe = run.get("recipe")
        pooled = bench.arm(f"{mode}-pooled", _pooled, optional=not recipe, test=test, recipe=recipe)
        yield Measure(
            f"{mode}: of the pooled gain", ratio(overall(run), overall(pooled)), "%", 0.95
        )
        for kind in KINDS:
            label = f"{mode}: on {kind}, {weights[kind]:.0%} of the text"
            yield Measure(label, ratio(run[kind], pooled[kind]), "%", 0.8)
        yield Measure(f"{mode}: time", run["seconds"], "s")
        yield Measure(f"{mode}: versions", run["version"])
        yield Measure(f"{mode}: pooled gain", overall(pooled), "nats")


def _pooled(job: Job, folder: Path, test: str, recipe: dict[str, Any]) -> dict[str, Any]:
    return {"tokens_saved": train_pooled(job, folder, recipe)} | gains(
        job, Path(test), folder / "model"
    )


def _split(job: Job, folder: Path, test: str) -> dict[str, Any]:
    figures = train(job, folder) | gains(job, Path(test), folder / "model")
    return figures | {"recipe": recipe_of(folder)}
