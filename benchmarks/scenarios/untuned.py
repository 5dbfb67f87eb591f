"""Each office's answers to kinds of task that nothing was tuned on, against TRL on all the text."""

from collections.abc import Iterator
from functools import partial
from pathlib import Path
from typing import Any

from benchmarks import sft
from benchmarks.bench import Bench, path_setting
from benchmarks.corpora import made
from benchmarks.exact_tasks import exact_shares
from benchmarks.results import Measure
from benchmarks.runs import train
from benchmarks.untuned_tasks import TASKS, TEAMS, in_one_wording, write_task
from splitlap.job import Job
from splitlap.learning.model_files import resolve_model

SEEDS = (1, 2, 3)


def measure(bench: Bench) -> Iterator[Measure]:
    base = resolve_model(bench.job.model.name)
    for task in TASKS:
        text = made(bench.request.out / task, partial(write_task, task, bench.request.corpus, base))
        pooled = bench.arm(f"{task}-trl", _pooled, text=str(text))
        run = bench.arm(task, _split, path_setting("local.data", text / "offices"), text=str(text))
        yield Measure(f"{task}: TRL's right answers", pooled["all"], "%")
        yield Measure(f"{task}: right answers", run["all"], "%")
        yield Measure(f"{task}: the worst office", min(run[team] for team in TEAMS), "%")
        behind = min(run[team] - pooled[team] for team in TEAMS)
        yield Measure(f"{task}: less TRL's, at the office furthest behind", behind, "%", -0.05)


def _split(job: Job, folder: Path, text: str) -> dict[str, Any]:
    return train(job, folder) | _scores(job, folder, Path(text))


def _pooled(job: Job, folder: Path, text: str) -> dict[str, Any]:
    sft.run_trl(folder, "SFT", resolve_model(job.model.name), Path(text) / "pooled.jsonl", job.seed)
    return _scores(job, folder, Path(text))


def _scores(job: Job, folder: Path, text: Path) -> dict[str, float]:
    base = resolve_model(job.model.name)
    return exact_shares(base, folder / "model", text / "test.json", in_one_wording)
