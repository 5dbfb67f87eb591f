"""400 clients and 16 servers: how much of the tier's capacity becomes saved tokens."""

from collections.abc import Iterator

from benchmarks.bench import PIPELINED, Bench
from benchmarks.capacity import measure_capacity
from benchmarks.corpora import builtin_model, equal_data
from benchmarks.results import Measure, ratio
from benchmarks.runs import train

SEEDS = (1,)
SCALING = 13 / 16


def measure(bench: Bench) -> Iterator[Measure]:
    bench.use(builtin_model(bench), equal_data(bench))
    tier = bench.arm("capacity", measure_capacity)
    capacity = tier["tokens_per_second"]
    run = bench.arm("async", train)
    speed = run["tokens_per_second"]
    pipelined = bench.arm("pipelined", train, *PIPELINED)["tokens_per_second"]
    alone = bench.arm("one-server", train, "local.servers=1")["tokens_per_second"]
    thousand = bench.arm("thousand", train, "local.clients=1000")["tokens_per_second"]

    yield Measure("of the tier's capacity", ratio(speed, capacity), "%", 0.85)
    yield Measure("over one server", ratio(speed, alone), "x", SCALING * bench.job.local.servers)
    yield Measure("over pipelined sync", ratio(speed, pipelined), "x", 0.95)
    yield Measure("1,000 clients, of the tier's capacity", ratio(thousand, capacity), "%", 0.85)
    stock = tier["stock_tokens_per_second"]
    yield Measure("capacity over stock transformers and peft", ratio(capacity, stock), "x", 1)
    yield Measure("capacity", capacity, "tokens/s")
    yield Measure("capacity with no refresh", tier["unrefreshed_tokens_per_second"], "tokens/s")
    yield Measure("throughput", speed, "tokens/s")
    yield Measure("stale drops", ratio(run["dropped_stale"], run["accepted"]), "%")
    yield Measure("largest server", run["peak_server_rss_mib"], "MiB")
