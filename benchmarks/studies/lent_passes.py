"""How near a skewed epoch comes to its floor with and without lent passes, in `plan`'s model.

python -m benchmarks.studies.lent_passes 'lends=0,1 max_lag=0,4' 'mode=sync batch=256 window=48'

The floor is what the tier's lanes, or the largest office's own box and link, allow.
"""

from dataclasses import dataclass
from random import Random
from statistics import fmean
from typing import Any
from unittest.mock import patch

from benchmarks.studies import version_waits
from benchmarks.studies.version_waits import JITTER, TENSOR_BYTES, job_of, machines, sweep
from splitlap.lab.network.links import HEADER_BYTES, SEGMENT_BYTES, LinkSettings, draw_links
from splitlap.lab.plan import model as plan
from splitlap.protocol.leader.broker import Broker


@dataclass(frozen=True)
class Case(version_waits.Case):
    lends: int = 1
    max_lag: int = 4
    skew: float = 1.0
    window: int = 16
    mbps: float = 28.0  # of the largest office
    trips: int = 8000


def measure(case: Case) -> str:
    draws, passes = Random(0), []

    class Server(plan.Server):
        def _start(self, task: Any) -> None:
            self.machines = machines(case, draws.uniform(1 - JITTER, 1 + JITTER))
            passes.append(hasattr(task, "loan"))
            super()._start(task)

    job = job_of(case)
    sizes = {f"client-{n}": (n + 1) ** -case.skew for n in range(case.offices)}
    links, unit = draw_links(job, list(sizes)), case.trips / sum(sizes.values())
    links["client-0"] = LinkSettings(case.mbps, 200, 0.5)
    offices = [plan.Share(x, round(unit * sizes[x]), links[x], plan.Depth()) for x in sizes]
    review = Broker.review if case.lends else lambda *_: []
    with patch.object(plan, "Server", Server), patch.object(Broker, "review", review):
        model = plan.Model(job, machines(case), offices)
        model.run()
    upload = 16 * TENSOR_BYTES * (1 + HEADER_BYTES / SEGMENT_BYTES) / case.mbps / 1e6
    by_office = offices[0].trips * max(upload, sum(model.machines.client))
    floor = max(by_office, model.done * case.pace / case.servers)
    return (
        f"{model.done / model.seconds:.1f} trips/s, {model.seconds / floor:.2f} times the "
        f"{'office' if floor == by_office else 'tier'}'s floor, {fmean(passes):.0%} lent"
    )


if __name__ == "__main__":
    sweep(Case(), measure)
