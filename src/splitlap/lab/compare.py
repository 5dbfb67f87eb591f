"""Runs a job in both modes, scores every checkpoint afterwards, and writes the comparison."""

from collections.abc import Iterable
from pathlib import Path

import msgspec
from rich.console import Console

from splitlap.errors import UserError
from splitlap.job import Job
from splitlap.lab.compare_history import read_history
from splitlap.lab.compare_jobs import at_equal_tokens, at_twice_the_tokens, mode_jobs
from splitlap.lab.compare_measures import (
    Comparison,
    Curves,
    Point,
    measure,
    reaches,
    seconds_to,
    target_loss,
)
from splitlap.lab.compare_runs import Runs
from splitlap.lab.compare_scoring import Judge
from splitlap.lab.report import write_report
from splitlap.learning.model import resolve_model

HELD_OUT_TOKENS = 32_768
EXTENDED = "async-extended"


def compare_modes(
    job: Job,
    out: Path,
    *,
    set_sync: Iterable[str] = (),
    set_async: Iterable[str] = (),
    held_out_tokens: int = HELD_OUT_TOKENS,
    progress: bool = True,
) -> Comparison:
    say = Console(stderr=True, quiet=not progress, markup=False, highlight=False).print
    if held_out_tokens < 1:
        raise UserError(f"cannot score on {held_out_tokens} held-out tokens. Ask for at least 1.")
    jobs = mode_jobs(job, set_sync, set_async)
    model = resolve_model(jobs["sync"].model.name)  # so that neither mode pays for a download
    runs = Runs(out, progress=progress)
    if job.train.max_seconds is None:  # otherwise async's length is not known yet
        runs.require_same("async", jobs["async"])

    say("Running sync.")
    summaries = {"sync": runs.finish("sync", jobs["sync"])}
    tokens = summaries["sync"].tokens_saved
    judge = Judge(model, jobs["sync"], out / "sync", held_out_tokens)
    say("Running async.")
    jobs["async"] = at_equal_tokens(jobs["async"], tokens)
    summaries["async"] = runs.finish("async", jobs["async"])

    histories = {mode: read_history(out / mode) for mode in jobs}
    count = sum(len(history.commits) for history in histories.values())
    say(f"Scoring {count} checkpoints on {judge.tokens:,} held-out tokens.")
    sync, async_ = (
        [judge.base, *judge.points(out / mode, histories[mode].commits, runs[mode].starts)]
        for mode in ("sync", "async")
    )
    curves = Curves(sync=sync, async_=async_)
    target = target_loss(sync)
    if target is not None and seconds_to(target, async_) is None and summaries["async"].succeeded:
        say("Async is short of sync's quality. Resuming a copy of it, to twice the tokens.")
        longer = at_twice_the_tokens(jobs["async"], tokens)
        runs.branch("async", EXTENDED, longer)
        runs.finish(EXTENDED, longer)
        commits = read_history(out / EXTENDED).commits
        later = judge.points(out / EXTENDED, commits, runs[EXTENDED].starts, async_[-1].checkpoint)
        curves.extension = _until_reached(later, target)

    comparison = measure(jobs, summaries, curves, judge.tokens)
    (out / "compare.json").write_bytes(msgspec.json.format(msgspec.json.encode(comparison)))
    write_report(comparison, jobs, histories, out)
    return comparison


def _until_reached(points: Iterable[Point], target: float) -> list[Point]:
    taken = []
    for point in points:
        taken.append(point)
        if reaches(point, target):
            break
    return taken
