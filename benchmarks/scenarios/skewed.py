"""Time to the release's quality on small models, with links slowed to match their small tensors."""

from collections.abc import Iterator

from benchmarks.bench import Bench
from benchmarks.quality import against_release, hold_out, release_run, scored_run
from benchmarks.results import Measure

SEEDS = (1, 2, 3)
SMOL = (
    "model.name=HuggingFaceTB/SmolLM2-135M",
    "local.clients=4",
    "local.servers=1",
    "local.server_cores=4",
    f"local.mbps=[{20 / 14}, {50 / 14}]",
)
# Each model's settings, the deadlines that are tried, and the target.
MODELS = {
    "pythia": ((), (60, 80, 90, 100, 125, 150, 200, 300), 5),
    "smol": (SMOL, (150, 220, 270, 320, 400), 2.5),
}


def measure(bench: Bench) -> Iterator[Measure]:
    bench.use(hold_out(bench))
    for model, (settings, deadlines, target) in MODELS.items():
        baseline = release_run(bench, f"{model}-release", scored_run, *settings)
        limits = {f"{model}-{seconds}s": f"train.max_seconds={seconds}" for seconds in deadlines}
        runs = {name: bench.arm(name, scored_run, *settings, limits[name]) for name in limits}
        yield from against_release(model, runs, baseline, target)
