"""An eighth of `assistant`'s tier, on one machine of 32 cores. It compares passes.

Two servers do not show a version's waits: `assistant-paced` does. To time the release, put its
`src` on PYTHONPATH. For 12 cores, add `--set local.servers=1 --set local.clients=8`.
"""

from collections.abc import Iterator
from pathlib import Path
from typing import Any

from benchmarks.bench import Bench
from benchmarks.corpora import use_random_weights_if_asked
from benchmarks.results import Measure
from benchmarks.runs import train
from benchmarks.scenarios.assistant import measures, run_arms, use_offices
from benchmarks.slices import Slice
from splitlap.job import Job
from splitlap.lab.faults.plan import FaultPlan

SEEDS = (1,)


def measure(bench: Bench) -> Iterator[Measure]:
    use_offices(bench)
    use_random_weights_if_asked(bench)
    yield from measures(run_arms(bench, _run, (bench.job.train.max_seconds or 0) / 2))


def _run(job: Job, folder: Path, faults: FaultPlan) -> dict[str, Any]:
    return train(job, folder, faults) | Slice(folder).figures()
