"""Throughput where a tensor takes as long as 2 MiB does in the main job.

The small model understates client compute, which at full size is a stage of its own.
"""

import math
import os
import statistics
from collections.abc import Iterator

from msgspec.structs import replace

from benchmarks.bench import DRAFTS, LOCKSTEP, PIPELINED, TEXTBOOK, Bench
from benchmarks.capacity import measure_capacity
from benchmarks.corpora import equal_data
from benchmarks.peer.launch import PYTHON, run_hivemind
from benchmarks.results import Measure, ratio
from benchmarks.runs import train
from benchmarks.stages import measure_stages, slowest_stages

SEEDS = (1,)
EPOCH_CHARACTERS = 60_000  # for each client: about 100 micro-batches
MODES = {"async": (), "sync": (*LOCKSTEP, DRAFTS), "textbook": TEXTBOOK}
# hivemind's codec, and its concurrent calls a client. The first is fastest; the rest run if named.
HIVEMIND = (
    ("UNIFORM_8BIT", 6),
    *(("BLOCKWISE_8BIT", calls) for calls in (1, 2, 3, 6, 12)),
    *((codec, 6) for codec in ("QUANTILE_8BIT", "FLOAT16", "NONE")),
)


def measure(bench: Bench) -> Iterator[Measure]:
    bench.use(equal_data(bench))
    # A window does nothing for sync unless a version has room for it.
    full_windows = f"train.batch={6 * (bench.job.local.clients or 1)}"
    modes = MODES | {
        "pipelined": (*PIPELINED, DRAFTS),
        "pipelined-large": (*PIPELINED, DRAFTS, full_windows),
        "async-bf16": ("wire.codec=bf16",),
    }
    runs = {name: bench.arm(name, train, *settings) for name, settings in modes.items()}
    speed = {name: run["tokens_per_second"] for name, run in runs.items()}
    stages, capacity = bench.arm("stages", measure_stages), bench.arm("capacity", measure_capacity)

    steps = runs["async"].get("step_seconds")
    slowest = slowest_stages(bench.job, stages, capacity) if steps else {}
    excess = [steps.get(name, math.inf) / stage for name, stage in slowest.items()] or [math.nan]
    yield Measure(
        "step over slowest stage, median client", statistics.median(excess), "x", most=1.15
    )
    yield Measure("step over slowest stage, worst client", max(excess), "x", most=1.15)
    yield Measure("over lockstep", ratio(speed["async"], speed["sync"]), "x", 4)
    yield Measure("over textbook", ratio(speed["async"], speed["textbook"]), "x", 10)
    peers = _hivemind(bench)
    best = max(filter(math.isfinite, peers.values()), default=math.nan)
    yield Measure("over hivemind at its best", ratio(speed["async"], best), "x", 2)
    yield Measure("over pipelined sync", ratio(speed["async"], speed["pipelined"]), "x")
    large = ratio(speed["async"], speed["pipelined-large"])
    yield Measure("over pipelined sync with six times the batch", large, "x")
    yield Measure("overlap alone, in bf16", ratio(speed["async-bf16"], speed["textbook"]), "x")
    yield Measure("compression alone, in lockstep", ratio(speed["sync"], speed["textbook"]), "x")
    for name, rate in (speed | peers).items():
        yield Measure(f"{name}: throughput", rate, "tokens/s")
    yield from _whole_epoch(bench)


def _hivemind(bench: Bench) -> dict[str, float]:
    speeds = {}
    for trial, (codec, calls) in enumerate(HIVEMIND):
        name = f"hivemind-{codec.lower()}-{calls}"
        optional = trial > 0 or PYTHON not in os.environ
        run = bench.arm(name, run_hivemind, optional=optional, codec=codec, calls=calls)
        speeds[name] = run["tokens_per_second"]
    return speeds


def _whole_epoch(bench: Bench) -> Iterator[Measure]:
    """Every client must finish the same amount of text, so the slowest link decides."""
    bench.job = replace(bench.job, train=replace(bench.job.train, max_seconds=None, epochs=1))
    data = equal_data(bench, EPOCH_CHARACTERS * (bench.job.local.clients or 1))
    speed = {
        name: bench.arm(f"epoch-{name}", train, data, *settings)["tokens_per_second"]
        for name, settings in MODES.items()
    }
    yield Measure("a whole epoch, over lockstep", ratio(speed["async"], speed["sync"]), "x")
    yield Measure("a whole epoch, over textbook", ratio(speed["async"], speed["textbook"]), "x")
