"""An eighth of the main job's tier on one machine of 32 cores, with phi-1_5's real weights.

It compares versions: run it with the python of each one's environment, from 0.2 on. All train for
the same time, so the export's gain shows what speed and staleness come to together. For 12 cores,
add `--set local.servers=1 --set local.clients=6`. The arms after the first run only if named.
"""

from collections.abc import Iterator
from pathlib import Path
from typing import Any

from benchmarks.bench import Bench
from benchmarks.corpora import use_random_weights_if_asked
from benchmarks.quality import hold_out, scored_run
from benchmarks.results import Measure
from benchmarks.slices import Slice, slice_measures
from splitlap.job import Job

SEEDS = (1,)
TRIPS_A_SERVER = 2  # in a version, as with a batch of 32 on 16 servers


def measure(bench: Bench) -> Iterator[Measure]:
    bench.use(hold_out(bench))
    use_random_weights_if_asked(bench)
    batch = f"train.batch={TRIPS_A_SERVER * bench.job.local.servers}"
    arms = {"async": (batch,), "derived": (), "lockstep": (batch, "train.mode=sync")}
    for name, settings in arms.items():
        if run := bench.arm(name, _run, *settings, optional=name != "async"):
            yield from slice_measures(name, run)
            yield Measure(f"{name}: whole command", run["seconds"], "s")
            yield Measure(f"{name}: trips saved", run["saved"])
            yield Measure(f"{name}: export's gain", run["gain"], "nats")


def _run(job: Job, folder: Path) -> dict[str, Any]:
    return scored_run(job, folder) | Slice(folder).figures()
