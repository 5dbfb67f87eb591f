"""Time to the release's quality on phi-1_5, where one small server is the bottleneck."""

import math
import os
from collections.abc import Iterator

from benchmarks.bench import Bench
from benchmarks.corpora import use_random_weights_if_asked
from benchmarks.federated.launch import PYTHON, run_flower
from benchmarks.quality import (
    against_release,
    gains_and_times,
    hold_out,
    release_run,
    scored_run,
    time_to_quality,
)
from benchmarks.results import Measure, ratio

SEEDS = (1,)
THOUSANDS_OF_TOKENS = (140, 160, 180, 200, 250, 300)
SOAP = {"outer": "soap", "steps": 1, "rate": 4e-3, "momentum": 0.6, "stiffness": 50, "rank": 16}
ADAM = SOAP | {"outer": "mean", "steps": 2}
# Federated LoRA's recipes. The first was the best in federated/simulate.py; the rest run if named.
FLOWER = {
    "soap": SOAP,
    "soap-2": SOAP | {"steps": 2, "rate": 6e-3},
    "soap-rank-8": SOAP | {"rank": 8, "rate": 6e-3},
    "mean": ADAM | {"momentum": 0, "rate": 5e-3},
    "nesterov": ADAM | {"rate": 2e-3},
}


def measure(bench: Bench) -> Iterator[Measure]:
    bench.use(hold_out(bench))
    use_random_weights_if_asked(bench)
    baseline = release_run(bench, "release", scored_run)
    limits = {f"{n}k": f"train.max_tokens={1000 * n}" for n in THOUSANDS_OF_TOKENS}
    runs = {name: bench.arm(name, scored_run, limit) for name, limit in limits.items()}
    yield from against_release("busy", runs, baseline, 3)
    peaks = [run["peak_office_mib"] for run in runs.values() if run]
    yield Measure("an office's peak memory", max(peaks, default=math.nan), "MiB")
    peers = {}
    for trial, (recipe, inputs) in enumerate(FLOWER.items()):
        for size, limit in limits.items():
            name, optional = f"flower-{recipe}-{size}", trial > 0 or PYTHON not in os.environ
            peers[name] = bench.arm(name, run_flower, limit, optional=optional, **inputs)
    times = (time_to_quality(each.values(), baseline) for each in (peers, runs))
    yield Measure("time to quality, over federated LoRA", ratio(*times), "x", 2)
    yield from gains_and_times({name: run for name, run in peers.items() if run})
