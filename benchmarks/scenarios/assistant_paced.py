"""`assistant`'s whole tier on a few cores, with passes that sleep. It shows a version's waits.

See `benchmarks/paced_tier.py`. The job is stopped after PACED_SECONDS of training, and is not told
of that end. To time the release, put its `src` on PYTHONPATH: its defaults are the arm `no-lag`.
"""

import math
import os
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any
from unittest.mock import patch

from benchmarks import paced_tier
from benchmarks.bench import Bench
from benchmarks.corpora import use_random_weights_if_asked
from benchmarks.paced import started_by
from benchmarks.results import Measure
from benchmarks.runs import run_figures
from benchmarks.scenarios.assistant import measures, run_arms, use_offices
from benchmarks.slices import Slice
from splitlap.job import Job
from splitlap.lab import run
from splitlap.lab.faults.injector import Injector
from splitlap.lab.faults.plan import FaultPlan
from splitlap.operator.control import request_stop
from splitlap.protocol.status import Status

SEEDS = (1,)
SECONDS = float(os.environ.get("PACED_SECONDS", "120"))
PIECE_CHARACTERS = 250  # two micro-batches, as in `assistant`
PIECES = 10_000  # so few that those who leave have taught enough for their anchors to weigh in full


def measure(bench: Bench) -> Iterator[Measure]:
    use_offices(bench, PIECE_CHARACTERS, PIECES)
    use_random_weights_if_asked(bench)
    runs = run_arms(bench, _run, SECONDS / 2)
    yield Measure("the tier's capacity", paced_tier.capacity(bench.job.local.servers), "trips/s")
    yield from measures(runs)


def _run(job: Job, folder: Path, faults: FaultPlan) -> dict[str, Any]:
    began = stopped = math.inf

    class _Timed(Injector):
        """Counts from the first scoring, as on separate machines."""

        def tick(self, now: float, status: Status | None) -> None:
            nonlocal began, stopped
            if status and status.losses and status.version:
                began = min(began, now)
            if now >= began:
                super().tick(now, status)
            if now > began + SECONDS and stopped == math.inf:
                stopped = time.time()
                request_stop(folder)

    with started_by(paced_tier.ENTRY), patch.object(run, "Injector", _Timed):
        summary = run.run_job(job, folder, faults=faults, progress=False)
    if stopped == math.inf and summary.ending == "stopped":
        raise KeyboardInterrupt
    return run_figures(summary, folder) | Slice(folder, stopped).figures()
