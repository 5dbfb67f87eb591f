"""The cooperative's own job: an assistant, notes and chats, and offices that leave.

It needs separate machines: `python -m benchmarks.apart prepare assistant --seconds 260`. The job is
not told of that end, so it gets the settings of a whole one. Each office has a few chats among its
notes, and every twentieth has only chats. Half-way through the slice, a quarter of the offices are
switched off. The model is random, and only timed. The arms after the second run only if named.

`whole` has every phase of a job. A server is killed and comes back, the offices that left return,
and after `stop` the job is resumed with a limit, so that it has a round, a verdict and an export.
"""

import random
from collections.abc import Callable, Iterator
from functools import partial
from pathlib import Path
from typing import Any

import msgspec

from benchmarks.bench import Bench, Figures, path_setting
from benchmarks.corpora import PIECE_CHARACTERS, made, texts
from benchmarks.results import Measure, ratio
from benchmarks.runs import endure
from benchmarks.slices import slice_measures
from splitlap.errors import UserError
from splitlap.lab.faults.plan import Fault, FaultPlan
from splitlap.storage.files import write_file

SEEDS = (1,)
CHAT_SHARE, ONLY_CHATS_EVERY, LEAVING_EVERY = 0.03, 20, 4
QUESTION_SHARE, ANSWER_SHARE = 0.14, 0.06  # of the piece of text that a chat is made from
FACTS_EVERY, FACTS = 50, 12  # offices, of which one has so many short answers that want a round
DEATH_AT, LEAVING_AT, AWAY = 0.3, 0.6, 0.2  # of `whole`'s slice
ARMS = {
    "async": (),
    "lockstep": ("train.mode=sync",),
    "lag": ("train.max_lag=2",),
    "no-lag": ("train.max_lag=0",),
}


def measure(bench: Bench) -> Iterator[Measure]:
    if not bench.request.seconds:
        raise UserError(
            "assistant is a slice. Use `benchmarks.apart prepare` with --seconds. "
            "On one machine, run assistant-corner or assistant-paced."
        )
    use_offices(bench)
    runs = run_arms(bench, endure, bench.request.seconds / 2)
    if "whole" in bench.request.only:  # release 0.4.0 cannot read its job
        use_offices(bench, facts=True)
        inputs = {"faults": _faults_of_whole(bench, bench.request.seconds), "to_its_end": True}
        if whole := bench.arm("whole", endure, "train.rounds=1", optional=True, **inputs):
            yield from slice_measures("whole", whole)
    yield from (Measure(f"{name}: stop", run["stop_seconds"], "s") for name, run in runs.items())
    yield from measures(runs)


def use_offices(
    bench: Bench, characters: int = PIECE_CHARACTERS, most: int | None = None, facts: bool = False
) -> None:
    local, corpus = bench.job.local, bench.request.corpus
    deal = partial(_deal, corpus, characters, most, local.clients or 1, local.skew, facts)
    folder = bench.request.out / f"offices-{local.clients}-{local.skew}{'-facts' * facts}"
    bench.use(path_setting("local.data", made(folder, deal)))


def run_arms(
    bench: Bench, work: Callable[..., dict[str, Any]], leaves_at: float
) -> dict[str, Figures]:
    faults, runs = FaultPlan(fault=quarter_leaves(bench, leaves_at, 1e6)), {}
    for name, settings in ARMS.items():
        optional = name not in ("async", "lockstep")
        if run := bench.arm(name, work, *settings, optional=optional, faults=faults):
            runs[name] = run
    return runs


def quarter_leaves(bench: Bench, at: float, seconds: float) -> tuple[Fault, ...]:
    leaving = range(LEAVING_EVERY - 1, bench.job.local.clients or 0, LEAVING_EVERY)
    return tuple(Fault(kind="kill", target=f"client-{n}", at=at, seconds=seconds) for n in leaving)


def _faults_of_whole(bench: Bench, seconds: float) -> FaultPlan:
    victim = f"server-{bench.job.local.servers - 1}"
    death = Fault(kind="kill", target=victim, at=DEATH_AT * seconds, seconds=1)
    return FaultPlan(fault=(death, *quarter_leaves(bench, LEAVING_AT * seconds, AWAY * seconds)))


def measures(runs: dict[str, Figures]) -> Iterator[Measure]:
    present = {}
    for name, run in runs.items():
        before, after = (Figures(run.get(half, {})) for half in ("before", "after"))
        present[name], away = before["trips_a_second"], after["trips_a_second"]
        yield from slice_measures(name, run)
        yield Measure(f"{name}: all present", present[name], "trips/s")
        yield Measure(f"{name}: lanes busy then", before["lanes_busy"] or 0, "%", 0.95)
        yield Measure(f"{name}: a quarter away", away, "trips/s")
        yield Measure(f"{name}: lanes busy with them away", after["lanes_busy"] or 0, "%", 0.95)
        yield Measure(f"{name}: pace that remains", ratio(away, present[name]), "%", 0.9)
        yield Measure(f"{name}: longest without a trip", after["longest_gap"], "s", most=5)
    if {"async", "lockstep"} <= present.keys():
        yield Measure("pace over lockstep", ratio(present["async"], present["lockstep"]), "x", 1.6)
    for name, run in reversed(runs.items()):
        yield Measure(f"{name}: whole slice", run["trips_a_second"], "trips/s", is_headline=True)


def _deal(
    corpus: Path,
    characters: int,
    most: int | None,
    offices: int,
    skew: float,
    facts: bool,
    out: Path,
) -> None:
    pieces = [
        text[start : start + characters]
        for text in texts(corpus)
        for start in range(0, len(text), characters)
    ]
    draws = random.Random(1)
    draws.shuffle(pieces)
    pieces = pieces[:most]
    weights = [rank**-skew for rank in range(1, offices + 1)]
    counts = [int(len(pieces) * weight / sum(weights)) for weight in weights]
    for number, count in enumerate(counts):
        share = CHAT_SHARE if (number + 1) % ONLY_CHATS_EVERY else 1
        own = [pieces.pop() for _ in range(count)]
        # A text's short last piece would give a short answer, which would be taken for a fact.
        rows = [
            _chat(x) if draws.random() < share and len(x) == characters else {"text": x}
            for x in own
        ]
        if facts and number % FACTS_EVERY == FACTS_EVERY // 2:
            rows += (
                one_turn(f"Where is file {number}-{n} kept?", "In room 7.") for n in range(FACTS)
            )
        (folder := out / f"client-{number}").mkdir(parents=True)
        write_file(folder / "notes.jsonl", msgspec.json.Encoder().encode_lines(rows))


def _chat(piece: str) -> dict[str, Any]:
    asked = round(QUESTION_SHARE * len(piece))
    answer = piece[asked : asked + round(ANSWER_SHARE * len(piece))]
    return one_turn(f"What follows? {piece[:asked]}", answer)


def one_turn(question: str, answer: str) -> dict[str, Any]:
    turns = ("user", question), ("assistant", answer)
    return {"messages": [{"role": role, "content": content} for role, content in turns]}
