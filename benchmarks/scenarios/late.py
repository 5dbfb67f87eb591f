"""What offices that come late, or sleep, cost the model, against a job with all present."""

import math
from collections import Counter
from collections.abc import Callable, Iterator
from functools import partial
from pathlib import Path
from typing import Any

from benchmarks.bench import Bench, Figures, path_setting
from benchmarks.corpora import made
from benchmarks.kinds import gains, shares, write_kinds
from benchmarks.lone_answer import right_answers, write_offices
from benchmarks.results import Measure, ratio
from benchmarks.runs import events, train
from splitlap.job import Job
from splitlap.lab.faults.plan import Fault, FaultPlan
from splitlap.operator.checkpoints import export_checkpoint

SEEDS = (1, 2, 3)
NEVER = 1e9
Shares = list[tuple[str, float]]


def measure(bench: Bench) -> Iterator[Measure]:
    job = bench.job
    sizes = [share for _, share in shares(job)]
    for name, share in (("tenth", 0.1), ("third", 1 / 3)):
        prose = [("prose", size * (1 - share) / sum(sizes[:-1])) for size in sizes[:-1]]
        yield from _case(bench, name, [*prose, ("code", share)], _last_comes_late, 0.97)
    yield from _case(bench, "largest", shares(job), _largest_sleeps, 0.97)
    groups = [(("prose", "german")[number % 2], 1 / len(sizes)) for number in range(len(sizes))]
    yield from _case(bench, "groups", groups, _groups_take_turns, 0.9)
    yield from _lone_office(bench)
    yield from _tenth_asleep(bench)


def _last_comes_late(offices: int, seconds: float) -> list[Fault]:
    return [Fault(kind="absent", target=f"client-{offices - 1}", at=1.2 * seconds)]


def _largest_sleeps(_: int, seconds: float) -> list[Fault]:
    return [Fault(kind="kill", target="client-0", every=seconds / 2, seconds=seconds / 3)]


def _groups_take_turns(offices: int, seconds: float) -> list[Fault]:
    """A turn would be enough for all of a group's text."""
    return _taking_turns([number % 2 == 0 for number in range(offices)], 0.7 * seconds)


def _taking_turns(goes_first: list[bool], turn: float) -> list[Fault]:
    faults = []
    for number, is_first in enumerate(goes_first):
        office, bedtime = f"client-{number}", turn if is_first else 2 * turn
        faults.append(Fault(kind="kill", target=office, at=bedtime, every=2 * turn, seconds=turn))
        if not is_first:
            faults.append(Fault(kind="absent", target=office, at=turn))
    return faults


def _lone_office(bench: Bench) -> Iterator[Measure]:
    """One office works by day and three by night, and each teaches its own answer."""
    data = path_setting("local.data", made(bench.request.out / "lone", write_offices))
    settings = data, "local.clients=4", "train.sequence_length=16", "train.batch=8"
    present = bench.arm("lone-present", _answer, *settings)
    for first in "day", "night":
        goes_first = [(number == 0) == (first == "day") for number in range(4)]
        faults = _taking_turns(goes_first, 0.7 * present["training_seconds"])
        run = bench.arm(f"lone-{first}-first", partial(_answer, faults=faults), *settings)
        yield Measure(f"lone, {first} first: its right answers", run["lone"], "%", 0.9)
        yield Measure(f"lone, {first} first: the others' fewest", run["others"], "%", 0.9)


def _answer(job: Job, folder: Path, faults: list[Fault] | None = None) -> dict[str, Any]:
    figures = train(job, folder, FaultPlan(fault=tuple(faults or ())))
    lone, *others = right_answers(folder / "model")
    return figures | {"lone": lone, "others": min(others)}


def _case(
    bench: Bench, name: str, held: Shares, away: Callable[[int, float], list[Fault]], least: float
) -> Iterator[Measure]:
    text = made(
        bench.request.out / name, partial(write_kinds, bench.job, bench.request.corpus, held=held)
    )
    data, test = path_setting("local.data", text / "offices"), str(text / "test")
    present = bench.arm(f"{name}-present", _train, data, test=test)
    faults = away(len(held), present["training_seconds"])
    late = bench.arm(f"{name}-late", partial(_train, faults=faults), data, test=test)
    weights: Counter[str] = Counter()
    for kind, share in held:
        weights.update({kind: share})

    def overall(run: Figures) -> float:
        return float(sum(weight * run[kind] for kind, weight in weights.items()))

    yield Measure(
        f"{name}: of the gain with all present", ratio(overall(late), overall(present)), "%", least
    )
    for kind in weights:
        most = max(0.02, present[kind] / 10) if least > 0.9 else None
        yield Measure(f"{name}: lost on {kind}", present[kind] - late[kind], "nats", most=most)
        yield Measure(f"{name}: gain on {kind}, all present", present[kind], "nats")


def _tenth_asleep(bench: Bench) -> Iterator[Measure]:
    crowd = ("local.clients=100", "local.skew=0.7")
    held = [("prose", share) for _, share in shares(bench.job_for("asleep", *crowd))]
    text = made(
        bench.request.out / "asleep",
        partial(write_kinds, bench.job, bench.request.corpus, held=held),
    )
    settings, test = (*crowd, path_setting("local.data", text / "offices")), str(text / "test")
    present = bench.arm("asleep-present", _train, *settings, test=test)
    seconds = present["training_seconds"]
    faults = [Fault(kind="absent", target="client-99", at=NEVER)]
    for number in range(99):
        turn = seconds / 10
        first = number % 10 * turn
        faults.append(
            Fault(kind="kill", target=f"client-{number}", at=first, every=seconds, seconds=turn)
        )
    # The job would wait a week for the last. This limit comes long after the quality is reached.
    limit = f"clients.grace_seconds={3 * seconds if math.isfinite(seconds) else 1:.0f}"
    target = 0.99 * present["prose"]
    late = bench.arm("asleep-late", partial(_train, faults=faults), *settings, limit, test=test)
    times = [_time_to(run, target) for run in (present, late)]
    yield Measure(
        "asleep: time to quality, over that with all present", ratio(*times[::-1]), "x", most=1.2
    )
    yield Measure(
        "asleep: of the gain with all present", ratio(late["prose"], present["prose"]), "%"
    )


def _time_to(run: Figures, target: float) -> float:
    return min((at for at, gain in run.get("curve", ()) if gain >= target), default=math.nan)


def _train(job: Job, folder: Path, test: str, faults: list[Fault] | None = None) -> dict[str, Any]:
    figures = train(job, folder, FaultPlan(fault=tuple(faults or ())))
    figures |= gains(job, Path(test), folder / "model")
    if job.local.clients == 100:
        figures["curve"] = list(_last_gains(job, folder, Path(test), figures))
    return figures


def _last_gains(
    job: Job, folder: Path, test: Path, figures: dict[str, Any]
) -> Iterator[tuple[float, float]]:
    """Seconds since the start command, and gain, for checkpoints in the text's last fifth."""
    commits = [each for each in events(folder, "server-*") if each["event"] == "commit"]
    for commit in commits:
        if commit["merged"] and commit["saved"] > 0.8 * figures["saved"]:
            export_checkpoint(folder, folder / "earlier", commit["checkpoint"])
            gain = gains(job, test, folder / "earlier", ("prose",))["prose"]
            yield commit["time"] - figures["started"], gain
