"""What a deadline costs the offices that it cuts short, against pacing all by the largest."""

from collections import Counter
from collections.abc import Iterator
from functools import partial
from pathlib import Path
from typing import Any

from benchmarks.bench import Bench, path_setting
from benchmarks.corpora import made
from benchmarks.kinds import gains, shares, write_kinds
from benchmarks.results import Measure
from benchmarks.runs import train
from splitlap.job import Job
from splitlap.operator.status import read_status

SEEDS = (1, 2, 3)
LIMIT = "train.max_seconds=90"  # about a quarter of the epoch


def measure(bench: Bench) -> Iterator[Measure]:
    sizes = [share for _, share in shares(bench.job)]
    kinds = ["german", "code", "code", *["prose"] * (len(sizes) - 3)]
    yield from _case(bench, "kinds", list(zip(kinds, sizes, strict=True)))
    yield from _case(bench, "alike", [("prose", size) for size in sizes])


def _case(bench: Bench, name: str, held: list[tuple[str, float]]) -> Iterator[Measure]:
    limited = _arm(bench, f"{name}-limit", held, 1, LIMIT)
    covered = round(limited.get("covered", 1), 2)
    paced = _arm(bench, f"{name}-paced", held, covered)
    weights: Counter[str] = Counter()
    for kind, share in held:
        weights.update({kind: share})
    yield Measure(f"{name}: of the slowest office's text", limited["covered"], "%")
    for kind in weights:
        yield Measure(f"{name}: gain on {kind}", limited[kind], "nats")
        yield Measure("  over that when paced", limited[kind] - paced[kind], "nats", 0)
    overall = sum(weight * limited[kind] for kind, weight in weights.items())
    yield Measure(f"{name}: gain, weighted by text", overall, "nats")


def _arm(
    bench: Bench, name: str, held: list[tuple[str, float]], part: float, *settings: str
) -> dict[str, Any]:
    """Each office has `part` of its text."""
    held = [(kind, part * share) for kind, share in held]
    write = partial(write_kinds, bench.job, bench.request.corpus, held=held)
    text = made(bench.request.out / f"{name}-{part}", write)
    data = path_setting("local.data", text / "offices")
    return bench.arm(name, _train, data, *settings, test=str(text / "test"))


def _train(job: Job, folder: Path, test: str) -> dict[str, Any]:
    figures = train(job, folder) | gains(job, Path(test), folder / "model")
    status = read_status(folder)
    assert status is not None
    return figures | {"covered": min(each.saved / each.micro_batches for each in status.clients)}
