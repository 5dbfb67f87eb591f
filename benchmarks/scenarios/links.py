"""Time to quality on the main job's links, against lockstep at its own best learning rate."""

import math
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import msgspec

from benchmarks.bench import DRAFTS, LOCKSTEP, PIPELINED, TEXTBOOK, Bench, Figures
from benchmarks.gains import train_and_score
from benchmarks.results import Measure, ratio
from benchmarks.runs import train
from benchmarks.stages import client_names, measure_stages
from splitlap.job import Job
from splitlap.lab.compare.comparison import compare_modes
from splitlap.lab.compare.jobs import KEEP_ALL
from splitlap.lab.network import draw_links
from splitlap.records.snapshot import Snapshot

SEEDS = (1, 2, 3)
RATES = (2.5e-4, 5e-4, 1e-3, 2e-3)


def measure(bench: Bench) -> Iterator[Measure]:
    bench.use(f"checkpoint.keep={KEEP_ALL}")
    at_its_best = (*LOCKSTEP, DRAFTS)
    overlapped = bench.arm("async", _train_and_count)
    lockstep = bench.arm("sync", train, *at_its_best)
    quality = Figures()
    bench.arms["quality"] = None
    if overlapped and lockstep:
        quality = bench.arm(
            "quality",
            _compare,
            set_sync=[*at_its_best, *bench.settings_for("sync")],
            set_async=bench.settings_for("async"),
            starts=[overlapped["started"], lockstep["started"]],
        )
    stages = bench.arm("stages", measure_stages)
    pipelined = bench.arm("pipelined", train, *PIPELINED, DRAFTS, optional=True)
    textbook = bench.arm("textbook", train, *TEXTBOOK, optional=True)

    speed = overlapped["tokens_per_second"]
    yield Measure("time to quality, over lockstep", quality["time_to_quality_speedup"], "x", 5)
    yield Measure("gain kept", quality["gain_kept"], "%", 0.98)
    stale = ratio(overlapped["dropped_stale"], overlapped["accepted"])
    yield Measure("stale drops", stale, "%", most=0.01)
    least = _least_served(bench.job_for("async"), overlapped, stages)
    yield Measure("worst client, of its data share or its link", least, "%", 0.5)
    yield Measure("async: time to quality", quality["async_seconds_to_quality"], "s")
    yield Measure("lockstep: time to quality", quality["sync_seconds_to_quality"], "s")
    yield Measure("lockstep: gain", quality["sync_gain"], "nats", 0.1)
    yield Measure("lockstep: versions", lockstep["version"], least=100)
    yield Measure("async: throughput", speed, "tokens/s")
    for name, rival in (
        ("lockstep", lockstep),
        ("pipelined sync", pipelined),
        ("textbook", textbook),
    ):
        yield Measure(f"throughput over {name}", ratio(speed, rival["tokens_per_second"]), "x")
    for rate in RATES:  # links do not change what lockstep learns
        settings = (*LOCKSTEP, "local.shaper=none", f"train.learning_rate={rate}")
        trial = bench.arm(f"rate-{rate:g}", train_and_score, *settings, optional=True)
        yield Measure(f"lockstep: gain at a rate of {rate:g}", trial["gain"], "nats")
    for rate in RATES:
        setting = f"train.learning_rate={rate}"
        trial = bench.arm(f"async-rate-{rate:g}", train_and_score, setting, optional=True)
        yield Measure(f"async: gain at a rate of {rate:g}", trial["gain"], "nats")


def _train_and_count(job: Job, folder: Path) -> dict[str, Any]:
    figures = train(job, folder)
    sizes = {name: Snapshot.load(folder / "nodes" / name).per_epoch for name in client_names(job)}
    return figures | {"client_data": sizes}


def _compare(
    job: Job, folder: Path, set_sync: list[str], set_async: list[str], starts: list[float]
) -> dict[str, Any]:
    """Scores the two finished runs beside `folder`. `starts` ties the result to those runs."""
    comparison = compare_modes(job, folder.parent, set_sync=set_sync, set_async=set_async)
    return dict(msgspec.to_builtins(comparison))


def _least_served(job: Job, run: Figures, stages: Figures) -> float:
    if not run or not stages:
        return math.nan
    total, served = sum(run["client_data"].values()), []
    for name, link in draw_links(job, client_names(job)).items():
        up, down = stages["upload"][name], stages["download"][name]
        round_trips = (2 * link.rtt_ms / 1000 + up + down) / job.train.most_in_flight
        link_allows = run["training_seconds"] / max(up, down, round_trips)
        data_share = run["saved"] * run["client_data"][name] / total
        served.append(run["client_saved"][name] / min(data_share, link_allows))
    return float(min(served))
