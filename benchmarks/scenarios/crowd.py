"""What many offices with late contributions cost, against training on the pooled text."""

from collections.abc import Iterator
from functools import partial
from operator import itemgetter
from pathlib import Path
from statistics import fmean
from typing import Any

from benchmarks.bench import LOCKSTEP, Bench, path_setting
from benchmarks.corpora import builtin_model, made
from benchmarks.kinds import gains, shares, write_kinds
from benchmarks.pooled import recipe_of, train_pooled
from benchmarks.quality import release_run, timed_run
from benchmarks.results import Measure, ratio
from benchmarks.runs import events, train
from splitlap.job import Job
from splitlap.protocol.ranges import Ranges

SEEDS = (1, 2, 3)
MODES = {"async": (), "sync": LOCKSTEP}
MORE_PROSE = 112_000  # test tokens: with the usual 16,000, a share of the gain is a point off

# `quillmark`'s 5, 9 and 20 layers of 24, in a model of 6.
QUILLMARK_CUTS = (
    "model.client_layers=5",
    "train.merge_every=1",
    'model.cuts=[{client="client-0", layers=1, window=6}, {client="client-1", layers=2, window=4},'
    ' {client="", layers=5, window=2}]',
)


def measure(bench: Bench) -> Iterator[Measure]:
    cases = {
        "16": (16, (), 0.97),
        "100": (100, (), 0.97),
        "400": (400, (), 0.95),
        "100-frozen": (100, ("train.server_learning_rate=0",), 0.9),
        "100-cuts": (100, QUILLMARK_CUTS, None),
        "100-random": (100, (builtin_model(bench),), 0.9),
    }
    for case, (offices, changes, least) in cases.items():
        settings = [f"local.clients={offices}", *changes]
        job = bench.job_for(case, *settings)
        held = [("prose", share) for _, share in shares(job)]
        write = partial(write_kinds, job, bench.request.corpus, held=held, more_prose=MORE_PROSE)
        text = made(bench.request.out / f"text-{case.removesuffix('-frozen')}", write)
        settings.append(path_setting("local.data", text / "offices"))
        for mode, own in MODES.items():
            name, test = f"{mode}-{case}", str(text / "test")
            run = bench.arm(name, _split, *settings, *own, test=test)
            if "recipe" not in run:
                continue
            recipe = run["recipe"]  # both modes share this arm, unless their batches differ
            arm = f"pooled-{case}-at-{recipe['train.batch']}"
            pooled = bench.arm(arm, _pooled, *settings, test=test, recipe=recipe)
            kept = ratio(run["prose"], pooled["prose"])
            yield Measure(f"{name}: of the pooled gain", kept, "%", least)
            yield Measure(f"{name}: pooled gain", pooled["prose"], "nats")
            if name == "async-100-cuts":
                usual = settings[0], "model.client_layers=auto", settings[-1]
                old = release_run(bench, "release-100", _whole_command, *usual, test=test)
                yield Measure(
                    f"{name}: of the release's gain", ratio(run["prose"], old["prose"]), "%", 1
                )
            yield Measure(f"{name}: versions", run["version"], least=100)
            yield Measure(f"{name}: mean age of a contribution, in versions", run["lateness"])


def _pooled(job: Job, folder: Path, test: str, recipe: dict[str, Any]) -> dict[str, Any]:
    return {"tokens_saved": train_pooled(job, folder, recipe)} | _gain(job, folder, test)


def _split(job: Job, folder: Path, test: str) -> dict[str, Any]:
    figures = train(job, folder) | _gain(job, folder, test)
    return figures | {"recipe": recipe_of(folder), "lateness": _lateness(folder)}


def _whole_command(job: Job, folder: Path, test: str, release: bool) -> dict[str, Any]:
    return timed_run(job, folder, release) | _gain(job, folder, test)


def _gain(job: Job, folder: Path, test: str) -> dict[str, float]:
    return gains(job, Path(test), folder / "model", ["prose"])


def _lateness(folder: Path) -> float:
    """The mean of the versions from a micro-batch's pass at a server to its merge.

    The office's copy of the shared block was older still, by the time that it took to download.
    """
    log = sorted(events(folder, "server-*"), key=itemgetter("time"))
    version, passes, folded, ages = 0, {}, [], []
    for event in log:
        if event["event"] == "apply":
            version = max(version, event["applied_at"])
            passes[event["client"], event["index"]] = event["computed_at"]
        elif event["event"] == "fold":
            folded += [passes[event["client"], seq] for seq in Ranges(tuple(event["seqs"]))]
        elif event["event"] == "share":
            ages += [version - each for each in folded]
            folded = []
    return fmean(ages)
