"""The 1.3B model on real link rates, and what it projects for the main job.

The `gpu-*` arms run only if named. `--set model.name=random` times random weights of that shape.
"""

import math
import threading
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path
from typing import Any

import psutil

from benchmarks import paced
from benchmarks.bench import DRAFTS, LOCKSTEP, TEXTBOOK, Bench, Figures
from benchmarks.capacity import measure_capacity
from benchmarks.corpora import equal_data, use_random_weights_if_asked
from benchmarks.results import Measure, ratio
from benchmarks.runs import train
from benchmarks.stages import batch_tokens, measure_stages, slowest_stages
from splitlap.job import Job

SEEDS = (1,)
GPU = ("local.device=cuda", "local.servers=1", "local.server_cores=4", "local.clients=25")
GPU_SECONDS = 60
TOKENS, SERVERS, OFFICES, SKEW = 1e9, 16, 400, 0.7
DAY = 24 * 3600


def measure(bench: Bench) -> Iterator[Measure]:
    bench.use(equal_data(bench))
    use_random_weights_if_asked(bench)
    yield from _on_cpus(bench)
    yield from _on_a_gpu(bench)


def _on_cpus(bench: Bench) -> Iterator[Measure]:
    stages = bench.arm("cpu-stages", measure_stages)
    capacity = bench.arm("cpu-capacity", measure_capacity)
    run = bench.arm("cpu-async", _train_watching_memory)
    lockstep = bench.arm("cpu-sync", train, *LOCKSTEP)
    yield Measure("CPU: largest client", run["peak_client_rss_mib"], "MiB", most=2048)
    yield Measure("CPU: client compute", stages["compute"], "s")
    speed_up = ratio(run["tokens_per_second"], lockstep["tokens_per_second"])
    yield Measure("CPU: over lockstep", speed_up, "x")
    yield from _against_bounds("CPU", bench.job_for("cpu-async"), run, stages, capacity)


def _on_a_gpu(bench: Bench) -> Iterator[Measure]:
    settings = (*GPU, f"train.max_seconds={GPU_SECONDS}")
    stages = bench.arm("gpu-stages", _paced_stages, *settings, optional=True)
    capacity = bench.arm("gpu-capacity", measure_capacity, *settings, optional=True)
    run = bench.arm("gpu-async", _train_paced, *settings, optional=True)
    for arm, mode, least in ("sync", (*LOCKSTEP, DRAFTS), 4), ("textbook", TEXTBOOK, 10):
        rival = bench.arm(f"gpu-{arm}", _train_paced, *settings, *mode, optional=True)
        speed_up = ratio(run["tokens_per_second"], rival["tokens_per_second"])
        yield Measure(f"GPU: over {arm}", speed_up, "x", least)
    yield from _against_bounds("GPU", bench.job_for("gpu-async", *settings), run, stages, capacity)


def _against_bounds(
    label: str, job: Job, run: Figures, stages: Figures, capacity: Figures
) -> Iterator[Measure]:
    speed, tier = run["tokens_per_second"], capacity["tokens_per_second"]
    ceiling = sum(batch_tokens(job) / s for s in slowest_stages(job, stages, capacity).values())
    yield Measure(f"{label}: of the slowest stage's ceiling", ratio(speed, ceiling), "%", 0.85)
    yield Measure(f"{label}: throughput", speed, "tokens/s")
    yield Measure(f"{label}: capacity", tier, "tokens/s")
    stock = capacity["stock_tokens_per_second"]
    yield Measure(f"{label}: capacity over stock transformers and peft", ratio(tier, stock), "x", 1)

    projection = f"{label}, projection for a billion tokens"
    days = ratio(TOKENS, SERVERS * tier / job.local.servers) / DAY
    yield Measure(f"{projection}: by {SERVERS} servers' capacity", days, "days")
    largest = TOKENS / sum(rank**-SKEW for rank in range(1, OFFICES + 1))
    step = max(stages["compute"], *stages["upload"].values()) if stages else math.nan
    days = largest / batch_tokens(job) * step / DAY
    yield Measure(f"{projection}: by the largest office on the slowest link", days, "days")


def _paced_stages(job: Job, folder: Path) -> dict[str, Any]:
    return measure_stages(job, folder) | {"compute": paced.SECONDS}


def _train_paced(job: Job, folder: Path) -> dict[str, Any]:
    with paced.paced_clients():
        return train(job, folder)


def _train_watching_memory(job: Job, folder: Path) -> dict[str, Any]:
    sizes, ended = [0], threading.Event()

    def watch() -> None:
        while not ended.wait(0.1):
            for file in folder.glob("nodes/client-*/pid"):
                with suppress(OSError, ValueError, psutil.Error):  # it is starting, or has ended
                    sizes.append(psutil.Process(int(file.read_text())).memory_info().rss)

    threading.Thread(target=watch, daemon=True).start()
    try:
        return train(job, folder) | {"peak_client_rss_mib": max(sizes) / 2**20}
    finally:
        ended.set()
