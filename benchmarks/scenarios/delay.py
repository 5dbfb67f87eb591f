"""What each correction keeps of sync's gain when gradients come back ten or more versions late."""

from collections.abc import Iterator

from benchmarks.bench import LOCKSTEP, Bench
from benchmarks.gains import train_and_score
from benchmarks.results import Measure, ratio

SEEDS = (1, 2, 3)
CORRECTIONS = {
    "refresh": (),
    "precondition": ("train.correction=precondition",),
    "none": ("train.correction=none",),
    "unbounded": ("train.correction=none", "train.max_staleness=10000"),
}
# A frozen client block would hide behind the server's gain.
BLOCKS = {"both": (), "client": ("train.server_learning_rate=0",)}
# On these links lockstep would take hours. Without them it would get a deep cut, and learn less.
UNLINKED = ("local.shaper=none", "model.client_layers=1")


def measure(bench: Bench) -> Iterator[Measure]:
    for blocks, training in BLOCKS.items():
        sync = bench.arm(f"{blocks}-sync", train_and_score, *training, *LOCKSTEP, *UNLINKED)
        yield Measure(f"{blocks}: sync's gain", sync["gain"], "nats")
        for name, settings in CORRECTIONS.items():
            run = bench.arm(f"{blocks}-{name}", train_and_score, *training, *settings)
            judged = name == "refresh"
            kept = ratio(run["gain"], sync["gain"])
            yield Measure(f"{blocks}: gain kept, {name}", kept, "%", 0.98 if judged else None)
            for side in ("server", "client"):
                age = run[f"{side}_median_age"]
                yield Measure(f"  median age at the {side}", age, least=10)
