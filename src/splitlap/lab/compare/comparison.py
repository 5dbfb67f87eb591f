"""Runs a job in both modes, scores every checkpoint afterwards, and writes the comparison."""

import sys
from collections.abc import Iterable, Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

import msgspec
from rich.console import Console

from splitlap.errors import UserError
from splitlap.job import Job, filled
from splitlap.job.choices import with_choices
from splitlap.lab.compare.history import read_history
from splitlap.lab.compare.jobs import (
    at_equal_tokens,
    at_twice_the_tokens,
    chosen_for_both,
    mode_jobs,
)
from splitlap.lab.compare.measures import Comparison, Curves, Point, measure, reaches, seconds_to
from splitlap.lab.compare.runs import (
    chosen,
    clear_unless_same_job,
    finish,
    offices,
    require_equal_snapshots,
    require_same_job,
    require_same_model,
    require_unchanged_text,
)
from splitlap.lab.forked_steps import check_model
from splitlap.lab.outputs import require_apart
from splitlap.operator.checkpoints import export_checkpoint, last_commit
from splitlap.operator.pages import require_own_report
from splitlap.storage.files import write_file

HELD_OUT_TOKENS = 32_768
PAST_ITS_BEST = (
    "The {mode} run trained past its best checkpoint. Its figures and its model/ are the last "
    "one's, at equal tokens. `export --checkpoint {best}` gives the best."
)


@contextmanager
def _in_fp32() -> Iterator[None]:
    """The caller may have set another default, and the kernels write fp32 into new tensors."""
    with ExitStack() as restore:
        if torch := sys.modules.get("torch"):
            restore.callback(torch.set_default_dtype, torch.get_default_dtype())
            torch.set_default_dtype(torch.float32)
        yield


@_in_fp32()
def compare_modes(
    job: Job,
    out: Path,
    *,
    set_sync: Iterable[str] = (),
    set_async: Iterable[str] = (),
    held_out_tokens: int = HELD_OUT_TOKENS,
    progress: bool = True,
    baseline: Path | None = None,
) -> Comparison:
    """Each run imports what it needs in a new interpreter, so both modes pay the same start-up.

    `baseline` is the folder of a sync run that several comparisons share.
    """
    runs = {"sync": baseline or out / "sync", "async": out / "async"}
    if held_out_tokens < 1:
        raise UserError(f"cannot score on {held_out_tokens} held-out tokens. Ask for at least 1.")
    require_own_report(out / "compare.json", "gain_kept", "report.html", "compare.png")
    require_apart(job.local.data, out)
    jobs = mode_jobs(job, set_sync, set_async)
    shared = chosen_for_both(jobs.values(), chosen(runs["sync"]) or chosen(runs["async"]))
    require_same_job(jobs["sync"], runs["sync"], shared)
    if job.train.max_seconds is None:  # otherwise async's length is not known yet
        require_same_job(jobs["async"], runs["async"], shared)
    require_unchanged_text(job, runs["async"], runs["sync"])

    # These take seconds to import, which a mistake above should not wait for.
    import torch

    from splitlap.lab.compare.report import write_report
    from splitlap.lab.compare.scoring import Judge, held_out_sample

    say = Console(stderr=True, quiet=not progress, markup=False, highlight=False).print
    # Otherwise the first mode alone would pay for the download and for compiling the kernels.
    with torch.inference_mode(False), torch.enable_grad():  # whatever the caller has set
        model = Path(check_model(msgspec.json.encode(filled(jobs["async"], shared))).folder)
    summaries = {"sync": finish(filled(jobs["sync"], shared), runs["sync"], progress=progress)}
    require_same_model(job, model, runs["sync"])
    shared = chosen_for_both(jobs.values(), chosen(runs["sync"]))
    tokens = summaries["sync"].tokens_saved
    sample = held_out_sample(job, runs["sync"], held_out_tokens)
    jobs["async"] = filled(at_equal_tokens(jobs["async"], tokens), shared)
    require_same_job(jobs["async"], runs["async"], shared)
    require_unchanged_text(job, runs["sync"], runs["async"])
    summaries["async"] = finish(jobs["async"], runs["async"], progress=progress)
    require_equal_snapshots(runs["sync"], runs["async"])
    for run in runs.values():
        require_same_model(job, model, run)
    jobs = {mode: with_choices(each, chosen(runs[mode])) for mode, each in jobs.items()}

    histories = {mode: read_history(runs[mode]) for mode in jobs}
    # A run that diverged ends at the checkpoint that it went back to, as its tokens do.
    commits = {
        mode: {n: x for n, x in histories[mode].commits.items() if n <= summaries[mode].checkpoint}
        for mode in jobs
    }
    say(f"Scoring {sum(map(len, commits.values()))} checkpoints.")
    judge = Judge(model, jobs["sync"], sample, runs["sync"], summaries["sync"].checkpoint)
    sync, async_ = (
        [judge.base, *judge.points(runs[mode], commits[mode], progress=progress)] for mode in jobs
    )
    curves, target = Curves(sync=sync, async_=async_), judge.target
    if target is not None and seconds_to(target, async_) is None and summaries["async"].succeeded:
        # From the start, since a resumed run would be charged a second start-up.
        say("Async is short of sync's quality, so it runs again, to twice the tokens.")
        longer, run = at_twice_the_tokens(jobs["async"], tokens), out / "async-extended"
        clear_unless_same_job(longer, run)
        finish(longer, run, progress=progress)
        require_equal_snapshots(runs["sync"], run)
        require_same_model(job, model, run)
        # Earlier checkpoints have had their chance, and sync gets no second one.
        later = judge.points(run, read_history(run).commits, async_[-1].tokens, progress)
        curves.extension = _until_reached(later, target)

    comparison = measure(jobs, summaries, curves, judge.tokens, len(offices(runs["sync"])))
    for mode, run in runs.items():
        if best := _leave_last(run, summaries[mode].checkpoint, model):
            comparison.notes.append(PAST_ITS_BEST.format(mode=mode, best=best))
    write_file(out / "compare.json", msgspec.json.format(msgspec.json.encode(comparison)) + b"\n")
    write_report(comparison, jobs, histories, out)
    return comparison


def _leave_last(run: Path, last: int, base: Path) -> int | None:
    """Exports the checkpoint that is compared, if the run chose another. Returns that other."""
    commit = last_commit(run)
    if commit.is_doubted or commit.preferred is None or not commit.preferred.number < last:
        return None
    export_checkpoint(run, run / "model", last, model=base)
    return commit.preferred.number


def _until_reached(points: Iterable[Point], target: float) -> list[Point]:
    taken = []
    for point in points:
        taken.append(point)
        if reaches(point, target):
            break
    return taken
