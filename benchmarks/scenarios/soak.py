"""Disconnects and kills for half an hour or more: does any node's memory or disk keep growing?"""

import math
import statistics
from collections.abc import Iterator
from functools import partial
from pathlib import Path
from typing import Any

import msgspec

from benchmarks.bench import Bench
from benchmarks.corpora import builtin_model, equal_data
from benchmarks.footprint import Series, watch_footprint
from benchmarks.results import Measure
from benchmarks.runs import train
from splitlap.job import Job
from splitlap.lab.faults.plan import Fault, FaultPlan

SEEDS = (1,)
# The kills have fixed victims, so that the other nodes live long enough to show growth.
FAULTS = (
    Fault(kind="reconnect", target="client", share=0.25, at=10, every=10),
    Fault(kind="cut", target="client", at=20, every=60, seconds=40),
    Fault(kind="kill", target="client-0", at=15, every=30),
    Fault(kind="kill", target="client-1", at=30, every=30),
)
# Each one ends a generation, and would hide what grows within one. So only one arm has them.
SERVER_KILLS = (Fault(kind="kill", target="server-2", at=120, every=300),)
PARTS = 6  # of the run. The first is warm-up, and the last is compared with the second.
# 64 x 128 x 128 values, and more of them offered than the budget holds.
TWO_MIB = (
    *("train.micro_batch=64", "train.sequence_length=128", "train.window=6"),
    *("server.memory_mib=70", "local.clients=32", "train.max_seconds=3600"),
)


def measure(bench: Bench) -> Iterator[Measure]:
    bench.use(builtin_model(bench), equal_data(bench))
    for arm, faults in ("offices", FAULTS), ("servers", FAULTS + SERVER_KILLS):
        run, name = bench.arm(arm, partial(_soak, faults)), f"faults at {arm}"
        for role in "server", "client":
            yield Measure(f"{name}: most growth of a {role}", run[f"{role}_growth"], "%", most=0.05)
        yield Measure(f"{name}: most growth of a disk, but for its log", run["disk_growth"], "MiB")
        yield Measure(f"{name}: largest event log", run["largest_log"], "MiB")
        yield Measure(f"{name}: promises broken, by the audit", run["violations"], most=0)
        yield Measure(f"{name}: micro-batches saved", run["saved"])
        yield Measure(f"{name}: rollbacks", run["rollbacks"])
    run = bench.arm("2mib", partial(_soak, SERVER_KILLS), *TWO_MIB)
    yield Measure("2 MiB tensors: largest server", run["server_peak"], "MiB", most=850)
    yield Measure("2 MiB tensors: growth after a third", run["peak_growth"], "%", most=0.03)
    yield Measure("2 MiB tensors: most held", run["peak_held_bytes"] / 2**20, "MiB", most=70)
    yield Measure("2 MiB tensors: promises broken, by the audit", run["violations"], most=0)
    yield Measure("2 MiB tensors: rollbacks", run["rollbacks"])


def _soak(faults: tuple[Fault, ...], job: Job, folder: Path) -> dict[str, Any]:
    with watch_footprint(folder) as footprint:
        figures = train(job, folder, FaultPlan(seed=job.seed, fault=faults))
    (folder / "footprint.json").write_bytes(msgspec.json.encode(footprint))
    seconds = figures["seconds"]
    memory = _early_and_late(footprint.memory, seconds)
    for role in "server", "client":
        ratios = [late / early for name, (early, late) in memory.items() if name.startswith(role)]
        figures[f"{role}_growth"] = max(ratios, default=math.nan) - 1
    disks = _early_and_late(footprint.other_files, seconds).values()
    servers = {name: x for name, x in footprint.memory.items() if name.startswith("server")}
    growths = [
        _peak(series, seconds) / _peak(series, seconds / 3) - 1
        for name, series in servers.items()
        if name in memory
    ]
    return figures | {
        "memory_mib": memory,
        "server_peak": max(_peak(series, seconds) for series in servers.values()),
        "peak_growth": max(growths, default=math.nan),
        "disk_growth": max(late - early for early, late in disks),
        "largest_log": max(size for series in footprint.logs.values() for _, size in series),
    }


def _peak(series: Series, until: float) -> float:
    return max((size for at, size in series if at <= until), default=0)


def _early_and_late(sampled: dict[str, Series], seconds: float) -> dict[str, list[float]]:
    """The medians of the second part and of the last, for whatever lived in both."""
    medians = {}
    for name, series in sampled.items():
        parts = [
            [size for at, size in series if int(PARTS * at / seconds) == part]
            for part in (1, PARTS - 1)
        ]
        if all(parts):
            medians[name] = [statistics.median(part) for part in parts]
    return medians
