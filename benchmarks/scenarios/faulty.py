"""What one office that sends finite nonsense costs the others, and who is blamed."""

import random
from collections.abc import Iterator
from contextlib import nullcontext
from functools import partial
from pathlib import Path
from typing import Any
from unittest.mock import patch

import msgspec

from benchmarks.bench import LOCKSTEP, Bench, path_setting
from benchmarks.corpora import made, texts
from benchmarks.kinds import gains, shares, write_kinds
from benchmarks.results import Measure, ratio
from benchmarks.runs import events, train
from splitlap.job import Job
from splitlap.lab.faults import nonsense
from splitlap.lab.faults.plan import NONSENSE, Fault, FaultPlan, Kind
from splitlap.lab.forkserver import Launch
from splitlap.lab.launcher import Launcher, Process
from splitlap.storage.files import write_file

SEEDS = (1, 2, 3)
QUESTIONS_AN_OFFICE = 400
HONEST_WAYS = {"async": (), "lockstep": LOCKSTEP, "two-bits": ("wire.bits=[2,2,2,2]",)}


def measure(bench: Bench) -> Iterator[Measure]:
    count = bench.job.local.clients or 1
    yield from _case(bench, "even", 1 / count)
    yield from _case(bench, "fifth", 0.2)
    yield from _honest(bench)


def _case(bench: Bench, name: str, share: float) -> Iterator[Measure]:
    """The faulty office is the last, so the others have the same text when it is absent."""
    sizes = [size for _, size in shares(bench.job)][:-1]
    text = 0.5 if len(sizes) < 100 else 1
    held = [("prose", text * size * (1 - share) / sum(sizes)) for size in sizes]
    others = _text(bench, f"{name}-{len(held)}", held)
    everyone = _text(bench, f"{name}-{len(held) + 1}", [*held, ("prose", text * share)])
    test, office = str(others / "test"), f"client-{len(held)}"
    data = path_setting("local.data", everyone / "offices")
    absent = bench.arm(
        f"{name}-absent",
        _train,
        path_setting("local.data", others / "offices"),
        f"local.clients={len(held)}",
        test=test,
    )
    yield Measure(f"{name}: gain with that office absent", absent["prose"], "nats")
    for kind in NONSENSE:
        given = {"test": test, "kind": kind, "office": office}
        run = bench.arm(f"{name}-{kind}", _train, data, **given)
        bare = bench.arm(f"bare-{name}-{kind}", _train, data, optional=True, bare=True, **given)
        yield Measure(f"{name}, {kind}: of it", ratio(run["prose"], absent["prose"]), "%", 0.97)
        yield Measure("  with no checks", ratio(bare["prose"], absent["prose"]), "%")
        yield Measure("  named", run["named"], "%", 1)
        yield Measure("  honest offices blamed", run["blamed"], most=0)


def _honest(bench: Bench) -> Iterator[Measure]:
    uneven = ("local.clients=16", "local.skew=1.2")
    mixed = shares(bench.job_for("uneven", *uneven))
    folders = {
        "uneven": _text(bench, "uneven", mixed),
        "answers": made(bench.request.out / "answers", partial(_write_answers, bench, mixed)),
    }
    for name, folder in folders.items():
        for way, settings in HONEST_WAYS.items():
            data = path_setting("local.data", folder / "offices")
            run = bench.arm(f"{name}-{way}", _train, *uneven, data, *settings)
            yield Measure(f"{name}, {way}: offices blamed", run["blamed"], most=0)
            for figure in ("saved", "declined", "shortened"):
                yield Measure(f"  {figure}", run[figure])


def _text(bench: Bench, name: str, held: list[tuple[str, float]]) -> Path:
    write = partial(write_kinds, bench.job, bench.request.corpus, held=held)
    return made(bench.request.out / name, write)


def _write_answers(bench: Bench, mixed: list[tuple[str, float]], out: Path) -> None:
    """Half the offices have `uneven`'s text, and half only questions with one-word answers."""
    write_kinds(bench.job, bench.request.corpus, out, [(k, s / 4) for k, s in mixed[::2]])
    draws, opinions = random.Random(0), texts(bench.request.corpus)
    for number in range(len(mixed) // 2):
        opinion, length, chats = next(opinions), draws.choice([20, 80, 300]), []
        for _ in range(QUESTIONS_AN_OFFICE):
            question = opinion[draws.randrange(len(opinion)) :][:length] + "\nAffirmed?"
            answer = draws.choice(["Yes", "No"] if number % 2 else ["Yes"])
            turns = [("user", question), ("assistant", answer)]
            chats.append({"messages": [{"role": role, "content": said} for role, said in turns]})
        file = out / "offices" / f"answers-{number}" / "chats.jsonl"
        write_file(file, msgspec.json.Encoder().encode_lines(chats))


def _train(
    job: Job,
    folder: Path,
    test: str = "",
    kind: Kind | None = None,
    office: str = "",
    bare: bool = False,
) -> dict[str, Any]:
    plan = FaultPlan(fault=(Fault(kind=kind, target=office),) if kind else ())
    with patch.object(Launcher, "start", _start_unscreened) if bare else nullcontext():
        figures = train(job, folder, plan)
    log = [each for each in events(folder, "server-*") if each.get("client") != office]
    figures |= {
        "named": float(bool(office) and f"{office} (" in figures["notice"]),
        "blamed": len({x["client"] for x in log if x["event"] in ("pause", "retire")}),
        "declined": sum(map(_is_refusal, log)),
        "shortened": sum(each["event"] == "shorten" for each in log),
    }
    if not (test and figures["checkpoint"]):  # a job that diverges at once keeps the base model
        return figures | {"prose": 0}
    return figures | gains(job, Path(test), folder / "model", ["prose"])


def _is_refusal(event: dict[str, Any]) -> bool:
    return event["event"] in ("decline", "reject") and event["reason"] != "stale"


def _start_unscreened(launcher: Launcher, launch: Launch, start: Any = Launcher.start) -> Process:
    if launch.arguments[:1] == ["server"]:
        entry, words = f"{nonsense.__name__}:main_unscreened", [launch.entry, *launch.arguments]
        launch = msgspec.structs.replace(launch, entry=entry, arguments=words)
    process: Process = start(launcher, launch)
    return process
