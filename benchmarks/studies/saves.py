"""Times a large adapter's exchange, its checkpoint and its leader's death, on a real tier.

    python -m benchmarks.studies.saves DIR --layers 24 --width 1024 --rank 256 --cores 5 \\
        --offices 24 --batch 32 --versions 5

That is the main job's 100M weights on a smaller model, for a machine of 32 cores and 64 GiB. The
servers' lanes run real passes for `many_offices`' light offices, and the links are not shaped.
"""

import argparse
import time
from collections.abc import Sequence
from contextlib import ExitStack
from pathlib import Path
from statistics import median
from typing import Any

import psutil

from benchmarks import many_offices
from benchmarks.apart.phases import step_seconds
from benchmarks.many_offices import Tier
from splitlap.storage.commit import read_commit
from splitlap.storage.events import read_events

Event = dict[str, Any]
LONGEST_WAIT_SECONDS = 300
MERGE_EVERY = 2  # as in `many_offices`


class WholeServers(Tier):
    def __init__(self, cleanup: ExitStack, given: argparse.Namespace) -> None:
        self._each = given.cores
        super().__init__(cleanup, given)

    def _start_server(self, name: str) -> psutil.Popen:
        first, taken = self.names.index(name) * self._each, len(self.names) * self._each
        own: Sequence[int] = self.cores
        if taken < len(self.cores):
            own, self.spare_cores = self.cores[first : first + self._each], self.cores[taken:]
        words = self.home / "invites" / name, f"--cores={self._each}", f"--dir={self.home / name}"
        return self._start(name, "splitlap", "server", *words, cores=own)

    def events(self, kind: str, since: float = 0) -> list[Event]:
        found = (x for name in self.names for x in read_events(self.home / name))
        own = (x for x in found if kind in (x["event"], x.get("point")) and x["time"] > since)
        return sorted(own, key=lambda each: each["time"])

    def first(self, kind: str, since: float = 0) -> Event:
        until = time.time() + LONGEST_WAIT_SECONDS
        while not (found := self.events(kind, since)):
            if time.time() > until:
                raise TimeoutError(f"no {kind} was logged")
            time.sleep(0.5)
        return found[0]


def time_checkpoint(tier: WholeServers) -> None:
    commit = tier.first("commit")
    began = tier.first("cut")["time"]
    steps = [x for x in tier.events("step") if x["side"] == "server" and x["number"]]
    parts = {x: median(step.get(f"{x}_seconds", 0) for step in steps) for x in ("reduce", "gather")}
    span = commit["time"] - steps[0]["time"]
    trips = sum(x["time"] < commit["time"] for x in tier.events("apply", steps[0]["time"]))
    print(
        f"{trips / span:.1f} trips/s;",
        f"step {median(map(step_seconds, steps)):.2f} s (reduce {parts['reduce']:.2f}, gather "
        f"{parts['gather']:.2f}); checkpoint {commit['time'] - began:.1f} s (gathered "
        f"{tier.events('copy')[-1]['time'] - began:.1f})",
        flush=True,
    )


def time_death(tier: WholeServers) -> None:
    """Kills it a version after a merge that no checkpoint has."""
    due = tier.first("commit")["version"] + MERGE_EVERY
    while max(x["number"] for x in tier.events("step") if x["side"] == "server") < due:
        time.sleep(0.2)
    began = time.time()
    tier.servers[read_commit(tier.cluster.shared)[0].leader].kill()
    start = tier.first("resume", began)
    trip = tier.first("apply", start["time"])
    points = {x: tier.events(x, began) for x in ("checkpoint", "resume", "commit")}
    points["accept"] = tier.events("accept", start["time"])
    moments = {x: found[0]["time"] - began for x, found in points.items() if found}
    version = start.get("salvaged_version", start["version"])
    applied = [x for x in tier.events("apply") if x["generation"] < start["generation"]]
    print(
        f"death {trip['time'] - began:.1f} s",
        f"({', '.join(f'{what} {seconds:.1f}' for what, seconds in moments.items())});",
        f"{sum(x['applied_at'] >= version for x in applied)} trips undone",
    )


def main() -> None:
    parser = argparse.ArgumentParser("python -m benchmarks.studies.saves", description=__doc__)
    parser.add_argument("out", type=Path, metavar="DIR")
    sizes = {"servers": 4, "cores": 1, "offices": 8, "layers": 13, "width": 512, "rank": 128}
    for name, default in (sizes | {"batch": 16, "versions": 5}).items():
        parser.add_argument(f"--{name}", type=int, default=default)
    given = parser.parse_args()
    given.paces, given.set = [1], [  # a pace keeps `Tier` from giving each server one core
        *(f"model.lora_rank={given.rank}", "model.learns_a=true", "server.memory_mib=8192"),
        *("train.sequence_length=256", "train.window=4", "train.max_lag=3", "train.epochs=2000"),
        *(f"train.batch={given.batch}", f"checkpoint.every_versions={given.versions}"),
    ]  # fmt: skip
    many_offices.OFFICES_A_PROCESS = 2  # these have a wide layer to compute
    given.out.mkdir(parents=True)
    with ExitStack() as cleanup:
        tier = WholeServers(cleanup, given)
        tier.grow(given.offices)
        time_checkpoint(tier)
        time_death(tier)


if __name__ == "__main__":
    main()
