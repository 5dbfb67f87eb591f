"""Throughput while clients and servers keep dying, and how soon updates resume."""

from collections.abc import Iterator

from benchmarks.bench import Bench
from benchmarks.corpora import builtin_model, equal_data
from benchmarks.results import Measure, ratio
from benchmarks.runs import endure, train
from splitlap.lab.faults.plan import Fault, FaultPlan

SEEDS = (1,)
CHURN = (
    Fault(kind="kill", target="client", share=0.01, at=15, every=30),
    Fault(kind="kill", target="server", at=90, every=180),
)
# The leader is the worst server to lose, and each fault outlasts the time allowed for it.
STALLS = (
    Fault(kind="pause", target="leader", at=15, seconds=30),
    Fault(kind="cut", target="leader", at=75, seconds=30),
    Fault(kind="kill", target="leader", at=135, seconds=15),
)
STALLS_SECONDS = 170
# The first comes before the first save.
LEADER_KILLS = tuple(Fault(kind="kill", target="leader", at=at, seconds=15) for at in (3, 53, 103))


def measure(bench: Bench) -> Iterator[Measure]:
    bench.use(builtin_model(bench), equal_data(bench))
    clean = bench.arm("clean", train)
    run = bench.arm("churn", endure, faults=FaultPlan(seed=bench.seed, fault=CHURN))
    shorter = f"train.max_seconds={STALLS_SECONDS}"
    stalls = bench.arm("stalls", endure, shorter, faults=FaultPlan(seed=bench.seed, fault=STALLS))
    kills = FaultPlan(seed=bench.seed, fault=LEADER_KILLS)
    large = bench.arm("2mib", endure, shorter, "train.micro_batch=64", faults=kills)

    kept = ratio(run["tokens_per_second"], clean["tokens_per_second"])
    yield Measure("of the clean throughput", kept, "%", 0.8)
    yield Measure("updates resume after a server's kill", run["kill"], "s", most=10)
    for kind, most in ("kill", 10), ("pause", 20), ("cut", 20):
        yield Measure(f"updates resume after the leader's {kind}", stalls[kind], "s", most=most)
    yield Measure("the same after its kill, with 2 MiB tensors", large["kill"], "s", most=10)
    broken = sum(each["violations"] for each in (run, stalls, large))
    yield Measure("promises broken, by the audit", broken, most=0)
    for name, each in ("clean", clean), ("churn", run):
        yield Measure(f"{name}: throughput", each["tokens_per_second"], "tokens/s")
        yield Measure(
            f"{name}: median step, first accepted to applied", each["trip_median_seconds"], "s"
        )
        yield Measure(f"{name}: the slowest 1% of steps take over", each["trip_p99_seconds"], "s")
