"""What a whole epoch learns under twenty random faults, against a clean one."""

from collections.abc import Iterator
from functools import partial
from itertools import islice

from benchmarks.bench import Bench, path_setting
from benchmarks.corpora import made, texts, write_texts
from benchmarks.gains import train_and_score
from benchmarks.results import Measure, ratio
from splitlap.lab.faults.plan import Draw, FaultPlan

SEEDS = (1, 2, 3)
DOCUMENTS = 250
FAULTS = Draw(count=20, seconds=90)


def measure(bench: Bench) -> Iterator[Measure]:
    documents = islice(texts(bench.request.corpus), DOCUMENTS)
    data = made(bench.request.out / "documents.jsonl", lambda draft: write_texts(draft, documents))
    bench.use(path_setting("local.data", data))
    clean = bench.arm("clean", train_and_score)
    plan = FaultPlan(seed=bench.seed, random=FAULTS)
    run = bench.arm("faults", partial(train_and_score, faults=plan))
    yield Measure("of the clean run's gain", ratio(run["gain"], clean["gain"]), "%", 0.98)
    yield Measure("saved, of the micro-batches", ratio(run["saved"], run["micro_batches"]), "%", 1)
    yield Measure("promises broken, by the audit", run["violations"], most=0)
    yield Measure("rollbacks", run["rollbacks"])
    yield Measure("clean gain", clean["gain"], "nats")
    yield Measure("time, over the clean run's", ratio(run["seconds"], clean["seconds"]), "x")
