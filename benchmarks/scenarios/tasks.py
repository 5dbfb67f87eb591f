"""Exact answers after one epoch of short chats, against TRL on the pooled chats."""

from collections.abc import Iterator
from functools import partial
from pathlib import Path
from typing import Any

from benchmarks import sft
from benchmarks.bench import LOCKSTEP, Bench, path_setting
from benchmarks.corpora import made
from benchmarks.exact_tasks import exact_shares, write_tasks
from benchmarks.results import Measure, ratio
from benchmarks.runs import train
from splitlap.job import Job
from splitlap.learning.model_files import resolve_model

SEEDS = (1, 2, 3)
# The chats of each task, and the numbers of offices that they are dealt to.
SETS = {
    "three": ({"outcome": 400, "date": 400, "citation": 400}, (8, 32, 100)),
    "small": ({"outcome": 90, "date": 90, "fee": 100}, (2, 8)),
}


def measure(bench: Bench) -> Iterator[Measure]:
    for name, (counts, crowds) in SETS.items():
        folders = {
            offices: made(
                bench.request.out / f"{name}-{offices}-{bench.job.local.skew:g}",
                partial(write_tasks, bench.request.corpus, counts, offices, bench.job.local.skew),
            )
            for offices in crowds
        }
        pooled = bench.arm(f"{name}-trl", _pooled, text=str(folders[crowds[0]]))
        yield Measure(f"{name}: TRL's exact answers", pooled["all"], "%")
        for offices, text in folders.items():
            arm, data = f"{name}-{offices}", path_setting("local.data", text / "offices")
            run = bench.arm(f"{arm}-async", _split, data, text=str(text))
            lockstep = bench.arm(f"{arm}-sync", _split, data, *LOCKSTEP, text=str(text))
            yield Measure(f"{arm}: exact answers", run["all"], "%")
            yield Measure(f"{arm}: less TRL's", run["all"] - pooled["all"], "%", -0.02)
            yield Measure(f"{arm}: the worst kind", run["worst"], "%", 0.7 * (name == "three"))
            yield Measure(f"{arm}: lockstep's exact answers", lockstep["all"], "%")
            sooner = ratio(lockstep["seconds"], run["seconds"])
            yield Measure(f"{arm}: sooner than lockstep", sooner, "x", 1)


def _split(job: Job, folder: Path, text: str) -> dict[str, Any]:
    return train(job, folder) | _scores(job, folder, Path(text))


def _pooled(job: Job, folder: Path, text: str) -> dict[str, Any]:
    sft.run_trl(folder, "SFT", resolve_model(job.model.name), Path(text) / "pooled.jsonl", job.seed)
    return _scores(job, folder, Path(text))


def _scores(job: Job, folder: Path, text: Path) -> dict[str, Any]:
    shares = exact_shares(resolve_model(job.model.name), folder / "model", text / "test.json")
    return {"kinds": shares, "all": shares["all"], "worst": min(shares.values())}
