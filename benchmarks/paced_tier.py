"""How busy the lanes of a real tier are, when a tiny model's passes sleep as long as phi-1_5's.

python -m benchmarks.paced_tier DIR train.max_lag=3 local.servers=8

The nodes, their links and the audit are real. Each step sleeps for as long as phi-1_5's takes at
1 Gbit/s between the servers. Servers differ in speed by up to `SPREAD` either way.
"""

import random
import sys
import time
from pathlib import Path
from statistics import fmean
from typing import Any
from unittest.mock import patch

from msgspec.structs import replace
from torch import Tensor

from benchmarks.paced import started_by
from benchmarks.runs import events
from splitlap.cli.main import main
from splitlap.job import Job, Model, with_settings
from splitlap.lab.notes import write_case_notes
from splitlap.lab.run import run_job
from splitlap.learning.builtin import write_builtin_model
from splitlap.learning.sharing import CoreShares
from splitlap.operator.audit.folder import audit_folder
from splitlap.server import lanes, worker
from splitlap.server.member import Member

LANES, PASS_SECONDS, STEP_SECONDS = 2, 1.42, 0.6
SPREAD, JITTER = 0.2, 0.15
WARM_UP_SECONDS, SECONDS = 40, 60
SETTINGS = [
    *("local.servers=16", "local.clients=48", "local.pseudonymise=false", "train.batch=32"),
    *("train.sequence_length=64", "train.epochs=100", "train.held_out_batches=0", "train.window=6"),
    f"train.max_seconds={WARM_UP_SECONDS + SECONDS + 5}",
]


def node(arguments: list[str]) -> int:
    slowness = 1 + SPREAD * (int(arguments[arguments.index("--dir") + 1].split("-")[-1]) % 3 - 1)
    run, step = worker.Worker.run, Member._step_server

    def paced_run(self: worker.Worker, task: worker.Task, weights: Tensor) -> worker.Done:
        refreshes = task.kind == "backward" and task.items[0].graph is None
        seconds = PASS_SECONDS * (1 + refreshes) * slowness * random.uniform(1 - JITTER, 1 + JITTER)
        due, done = time.monotonic() + seconds, run(self, task, weights)
        time.sleep(max(0, due - time.monotonic()))
        return replace(done, seconds=seconds)

    def paced_step(*given: Any) -> Tensor:
        time.sleep(STEP_SECONDS)
        return step(*given)

    def choose(self: lanes.Lanes, *given: Any) -> None:
        self._cores, self._forked = LANES, [lanes.ForkedLane([])]
        with patch.multiple(lanes, count_lanes=lambda *_: LANES, NARROW_VALUES=0):
            real_choose(self, *given)
        self._shares = CoreShares(LANES, one_each=True)  # a sleep is no quicker on more cores

    real_choose = lanes.Lanes._choose
    with (
        patch.object(worker.Worker, "run", paced_run),
        patch.object(Member, "_step_server", paced_step),
        patch.object(lanes.Lanes, "_choose", choose),
        patch.dict(worker.LARGEST_PASS, cpu=1),
    ):
        return main(arguments)


def measure(folder: Path, settings: list[str]) -> str:
    write_builtin_model(folder / "model", layers=2, width=32)
    job = Job(model=Model(name=str(folder / "model")))
    job = with_settings(job, [f"local.data={folder / 'offices'}", *SETTINGS, *settings])
    write_case_notes(folder / "offices", job.local.clients or 1, 6, seed=1)
    with started_by("benchmarks.paced_tier:node"):
        run_job(job, folder / "run", progress=False)
    applied = [each for each in events(folder / "run", "server-*") if each["event"] == "apply"]
    first = min(each["time"] for each in applied) + WARM_UP_SECONDS
    timed = [each for each in applied if first <= each["time"] < first + SECONDS]
    speed = sum(1 / (1 + SPREAD * (number % 3 - 1)) for number in range(job.local.servers))
    return (
        f"{len(timed) / SECONDS:.2f} trips/s, "
        f"{len(timed) / SECONDS / (speed * LANES / 2 / PASS_SECONDS):.0%} of capacity, "
        f"batch {len(timed) / (len({each['applied_at'] for each in timed}) - 1):.0f}, "
        f"mean lag {fmean(each['lag'] for each in timed):.1f}, "
        f"{len(audit_folder(folder / 'run').violations)} violations"
    )


if __name__ == "__main__":
    print(sys.argv[2:], measure(Path(sys.argv[1]).resolve(), sys.argv[2:]))
