"""The cooperative's own job on CPU servers, with default checkpoints and evaluations.

It needs separate machines: `python -m benchmarks.apart`.
"""

from collections.abc import Iterator

from benchmarks.bench import LOCKSTEP, TEXTBOOK, Bench
from benchmarks.capacity import measure_capacity
from benchmarks.corpora import equal_data, use_random_weights_if_asked
from benchmarks.results import Measure, ratio
from benchmarks.runs import train
from benchmarks.scenarios.full_size import DAY, TOKENS

SEEDS = (1,)


def measure(bench: Bench) -> Iterator[Measure]:
    bench.use(equal_data(bench))
    use_random_weights_if_asked(bench)
    capacity = bench.arm("capacity", measure_capacity)["tokens_per_second"]
    run = bench.arm("async", train)
    speed = run["tokens_per_second"]
    yield Measure("throughput", speed, "tokens/s")
    yield Measure("of the tier's capacity", ratio(speed, capacity), "%", 0.85)
    for arm, mode in ("sync", LOCKSTEP), ("textbook", TEXTBOOK):
        rival = bench.arm(arm, train, *mode)["tokens_per_second"]
        yield Measure(f"over {arm}", ratio(speed, rival), "x")
    yield Measure("a billion tokens at this rate", ratio(TOKENS, speed) / DAY, "days")
    yield Measure("largest server", run["peak_server_rss_mib"], "MiB")
