"""The cooperative's own job on CPU servers: a slice of it, and the days that this projects.

It needs separate machines: `python -m benchmarks.apart prepare quillmark --seconds 500`. The job is
not told of that end, so it gets the settings of a whole one. The model is random, and only timed.
"""

from collections.abc import Iterator

from benchmarks.bench import Bench
from benchmarks.corpora import equal_data, use_random_weights_if_asked
from benchmarks.quality import release_run, timed_run
from benchmarks.results import Measure, ratio
from benchmarks.runs import endure
from benchmarks.scenarios.full_size import DAY, SERVERS, TOKENS
from benchmarks.stages import batch_tokens
from splitlap.lab.faults.plan import Fault, FaultPlan

SEEDS = (1,)
TURNS, TURN_SECONDS = 10, 30


def measure(bench: Bench) -> Iterator[Measure]:
    bench.use(equal_data(bench))
    use_random_weights_if_asked(bench)
    local = bench.job.local
    naps = tuple(
        Fault(
            kind="pause",
            target=f"client-{number}",
            at=1 + (number + TURNS // 2) % TURNS * TURN_SECONDS,
            every=TURNS * TURN_SECONDS,
            seconds=TURN_SECONDS,
        )
        for number in range(local.clients or 0)
    )
    runs = {
        "async": bench.arm("async", endure, faults=FaultPlan(fault=naps)),
        "release": release_run(bench, "release", timed_run),
    }
    lead = ratio(runs["async"]["late_trips_a_second"], runs["release"]["late_trips_a_second"])
    yield Measure("a whole epoch's pace, over the release", lead, "x", 2.5)
    for name, run in runs.items():
        speed = run["late_trips_a_second"] * batch_tokens(bench.job)
        yield Measure(f"{name}: throughput", speed, "tokens/s")
        days = ratio(TOKENS, speed * SERVERS / local.servers) / DAY
        # The largest office has only one server, so it may take longer: `splitlap plan` tells.
        yield Measure(f"{name}: a billion tokens, if {SERVERS} servers are the limit", days, "days")
        yield Measure(f"{name}: slowest 1% of steps", run["trip_p99_seconds"], "s")
