"""How busy the lanes of the main job's tier are, in `plan`'s model with phi-1_5's pass times.

python -m benchmarks.studies.version_waits 'max_lag=0,2,6 batch=32,128' 'servers=64 max_lag=6'

Each argument is a grid over the fields of `Case`. Unlike `plan`, it varies each pass's time.
"""

import sys
from collections import Counter
from collections.abc import Callable, Collection
from dataclasses import dataclass, replace
from itertools import product
from math import inf
from random import Random
from unittest.mock import patch

from splitlap.job import Job, Model, with_settings
from splitlap.lab.network.links import draw_links
from splitlap.lab.plan import model as plan
from splitlap.protocol.shard.admission import Costs
from splitlap.protocol.shard.lending import GuestPass
from splitlap.protocol.shard.pipeline import Outcome, Pass

TENSOR_BYTES, GRAPH_BYTES, TRIPS = 2**19, 420 * 2**20, 2 * 10**6
JITTER = 0.15  # of a pass's time, either way
WARM_UP_SECONDS = 40


@dataclass(frozen=True)
class Case:
    max_lag: int = 0
    # Two exact rules, which refresh what is late. They gain little: journal/version-waits.md.
    deadline: float = inf  # a version that is half full closes after this many seconds
    quorum: float = inf  # or with this share of its batch
    batch: int = 32
    mode: str = "async"
    servers: int = 16
    lanes: int = 2
    pace: float = 1.42  # a server's seconds for a trip from a kept graph
    alone: float = 1.0  # how many times as quick a pass is while the other lanes are idle
    spread: float = 0.0  # of the servers' speeds, either way
    step: float = 0.6  # seconds, of which 0.4 are the exchange at 1 Gbit/s
    offices: int = 400
    skew: float = 0.7
    window: int = 8
    memory: int = 4096
    seconds: int = 100


def machines(case: Case, slowness: float = 1) -> plan.Machines:
    trip = case.pace * case.lanes * slowness
    costs = Costs(3 * TENSOR_BYTES, 4 * TENSOR_BYTES, TENSOR_BYTES, 2**16, 1, case.lanes)
    passes = plan.PassTime(0, 0.42 * trip), plan.PassTime(0, trip)
    sizes = (TENSOR_BYTES, TENSOR_BYTES // 2) * 2
    graph = GRAPH_BYTES, (0.45 * trip, 0.55 * trip)
    steps = case.step, 0, 5e-4, 0.05
    return plan.Machines(sizes, costs, (0.03, 0.1, 0.04), *passes, *graph, *steps, alone=case.alone)


def job_of(case: Case) -> Job:
    keys = [f"train.{key}={getattr(case, key)}" for key in ("max_lag", "batch", "mode", "window")]
    keys += [f"local.servers={case.servers}", f"server.memory_mib={case.memory}"]
    keys += [f"train.max_staleness={max(10, case.window * 3 // 2)}", "train.merge_every=2"]
    return with_settings(Job(model=Model(name="")), keys)


def measure(case: Case) -> str:
    draws, lags, kept = Random(0), Counter[int](), Counter[bool]()
    speeds = [1 + case.spread * (1 - 2 * n / max(1, case.servers - 1)) for n in range(case.servers)]
    loads = [0.0] * case.servers

    class Server(plan.Server):
        def _start(self, task: Pass) -> None:
            speed = speeds[int(self.name.rpartition("-")[2])]
            self.machines = machines(case, draws.uniform(1 - JITTER, 1 + JITTER) / speed)
            super()._start(task)

        def _finish(self, task: Pass | GuestPass, outcomes: list[Outcome]) -> None:
            if isinstance(task, GuestPass):
                return super()._finish(task, outcomes)
            had_graph, before = task.trips[0].graph is not None, self.shard.trips.results
            super()._finish(task, outcomes)
            if self.shard.trips.results > before and self.model.clock.now > WARM_UP_SECONDS:
                lags[self.shard.pipeline.version - task.version] += 1
                kept[had_graph] += 1

    class Office(plan.Office):
        """Begins where the leader would move it to."""

        def __init__(self, model: plan.Model, number: int, share: plan.Share, _: object) -> None:
            home = min(range(case.servers), key=lambda n: (loads[n] + share.trips) / speeds[n])
            loads[home] += share.trips
            super().__init__(model, number, share, model.servers[f"server-{home}"])

    job = job_of(case)
    sizes = {f"client-{n}": (n + 1) ** -case.skew for n in range(case.offices)}
    links, unit = draw_links(job, list(sizes)), TRIPS / sum(sizes.values())
    offices = [plan.Share(x, round(unit * sizes[x]), links[x], plan.Depth()) for x in sizes]
    with patch.multiple(plan, Server=Server, Office=Office):
        model = plan.Model(job, machines(case), offices)
    leader, is_full = model.leader, model.leader.batching.is_full

    def closes(batch: int, slow: Collection[str]) -> bool:
        is_late = leader.now - leader.cadence.closed_at > case.deadline
        has_enough = leader.batching.total("done") >= (0.5 if is_late else case.quorum) * case.batch
        return is_full(batch, slow) or (has_enough and not leader.batching.total("expiring"))

    leader.batching.is_full = closes  # type: ignore[method-assign]
    counts = []
    for until in WARM_UP_SECONDS, WARM_UP_SECONDS + case.seconds:
        while model.clock.now < until:
            model.clock.step()
        counts.append((model.done, model.lane_seconds, model.leader.version))
    trips, busy, versions = (after - before for before, after in zip(*counts, strict=True))
    return (
        f"{trips / case.seconds:.1f} trips/s, "
        f"{trips * case.pace / case.seconds / case.servers:.0%} of capacity, "
        f"{busy / case.seconds / case.servers / case.lanes:.0%} busy, "
        f"{kept[False] / kept.total():.0%} refreshed, batch {trips / versions:.0f}, "
        f"mean lag {sum(lags.elements()) / lags.total():.1f}"
    )


def sweep(usual: Case, measure: Callable[..., str]) -> None:
    """Measures every case in the grids of the command line."""
    for grid in sys.argv[1:]:
        axes = {key: each.split(",") for key, each in (pair.split("=") for pair in grid.split())}
        for values in product(*axes.values()):
            given = {k: type(getattr(usual, k))(x) for k, x in zip(axes, values, strict=True)}
            print(given, measure(replace(usual, **given)), flush=True)


if __name__ == "__main__":
    sweep(Case(), measure)
