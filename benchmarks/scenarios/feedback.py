"""Pairs and single ratings at eight uneven offices, against TRL on the pooled rows."""

from collections.abc import Iterator
from functools import partial
from pathlib import Path
from typing import Any

from benchmarks import sft
from benchmarks.bench import Bench, path_setting
from benchmarks.corpora import made
from benchmarks.preferences.rows import write_feedback
from benchmarks.preferences.scores import scores
from benchmarks.results import Measure, ratio
from benchmarks.runs import train
from splitlap.job import Job
from splitlap.learning.model_files import resolve_model

SEEDS = (1, 2, 3)


def measure(bench: Bench) -> Iterator[Measure]:
    skew = bench.job.local.skew
    text = made(bench.request.out / "text", partial(write_feedback, bench.request.corpus, skew))

    def split(kind: str) -> dict[str, Any]:
        data = path_setting("local.data", text / kind / "offices")
        return bench.arm(kind, _split, data, text=str(text))

    for loss in "dpo", "kto":
        pooled = bench.arm(f"{loss}-trl", _pooled, text=str(text), loss=loss)
        run = split(loss)
        yield Measure(f"{loss}: TRL's preference accuracy", pooled["accuracy"], "%")
        yield Measure(f"{loss}: preference accuracy", run["accuracy"], "%")
        yield Measure(f"{loss}: less TRL's", run["accuracy"] - pooled["accuracy"], "%", -0.03)
        yield Measure(f"{loss}: bad answers made less likely", run["bad_less_likely"], "%", 0.5)
        yield Measure(
            f"{loss}: instructions followed, less before",
            run["followed"] - run["followed_before"],
            "%",
        )
    mixed, prose = split("mixed"), split("prose")
    yield Measure("mixed: preference accuracy", mixed["accuracy"], "%")
    yield Measure(
        "mixed: prose's gain kept", ratio(mixed["prose_gain"], prose["prose_gain"]), "%", 0.9
    )


def _split(job: Job, folder: Path, text: str) -> dict[str, Any]:
    return train(job, folder) | scores(resolve_model(job.model.name), folder / "model", Path(text))


def _pooled(job: Job, folder: Path, text: str, loss: str) -> dict[str, Any]:
    base = resolve_model(job.model.name)
    sft.run_trl(folder, loss.upper(), base, Path(text) / loss / "pooled.jsonl", job.seed)
    return scores(base, folder / "model", Path(text))
