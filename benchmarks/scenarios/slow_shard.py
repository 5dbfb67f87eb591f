"""Backpressure: one server at a tenth of its speed, then all the clients reconnecting at once."""

import math
import statistics
from collections.abc import Iterator

from benchmarks.bench import Bench
from benchmarks.corpora import builtin_model, equal_data
from benchmarks.results import Measure, ratio
from benchmarks.runs import endure, train
from splitlap.job import Job
from splitlap.lab.faults.plan import Fault, FaultPlan
from splitlap.learning.model import describe
from splitlap.learning.model_files import resolve_model
from splitlap.wire.codec import Codec

SEEDS = (1,)
SIZES = {"small": (), "2mib": ("train.micro_batch=64",)}  # 64 x 128 x 128 values in bf16
FLAT_RSS = 0.1


def measure(bench: Bench) -> Iterator[Measure]:
    bench.use(builtin_model(bench), equal_data(bench))
    for size, shape in SIZES.items():
        job = bench.job_for(f"{size}-slow", *shape)
        budget = _offered_bytes(job) / 4
        settings = (*shape, f"server.memory_mib={budget / 2**20}")
        clean = bench.arm(f"{size}-clean", train, *settings)
        run = bench.arm(f"{size}-slow", endure, *settings, faults=_faults(job))
        kept = ratio(run["tokens_per_second"], clean["tokens_per_second"])
        yield Measure(f"{size}: refused", run["refused"], least=1)
        held = run["peak_held_bytes"] / budget
        yield Measure(f"{size}: most held, of the budget", held, "%", most=1)
        yield Measure(f"{size}: growth of RSS", run["rss_growth"], "%", most=FLAT_RSS)
        yield Measure(f"{size}: promises broken, by the audit", run["violations"], most=0)
        yield Measure(f"{size}: of the clean throughput", kept, "%", 0.85)
        # Throughput alone would reward a tier that served only its nearest offices.
        saved = [*run.get("client_saved", {}).values()] or [math.nan]
        least = ratio(min(saved), statistics.median(saved))
        yield Measure(f"{size}: least saved by an office, of the median", least, "%")
        yield Measure(f"{size}: clean throughput", clean["tokens_per_second"], "tokens/s")
        yield Measure(f"{size}: largest server", run["peak_server_rss_mib"], "MiB")


def _offered_bytes(job: Job) -> float:
    """The coded tensors of full windows from one server's clients."""
    codec = Codec(job, describe(resolve_model(job.model.name), job).width)
    in_flight = (job.local.clients or 1) / job.local.servers * job.train.most_in_flight
    return in_flight * sum(map(codec.size, (1, 2, 3, 4)))


def _faults(job: Job) -> FaultPlan:
    seconds = job.train.max_seconds or 0
    slow = Fault(kind="slow", target="server", at=seconds / 10, seconds=10 * seconds)
    return FaultPlan(seed=job.seed, fault=(slow, Fault(kind="reconnect", at=seconds / 2)))
