"""`splitlap compare`: run a job in both modes and write a report."""

import argparse
from collections.abc import Sequence
from pathlib import Path

from rich.console import Console

from splitlap.cli.common import (
    add_job_arguments,
    add_settings_argument,
    clean_up_on_sigterm,
    positive_count,
)
from splitlap.job import Job, load_job
from splitlap.lab.compare import study_report
from splitlap.lab.compare.comparison import HELD_OUT_TOKENS, compare_modes
from splitlap.lab.compare.report import as_text
from splitlap.lab.compare.study import study_modes


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add_job_arguments(parser)
    parser.add_argument(
        "--out", metavar="DIR", type=Path, required=True, help="where both runs and the report go"
    )
    add_settings_argument(parser, "--set-sync", "the same for sync alone, such as train.window=6")
    add_settings_argument(parser, "--set-async", "the same for async alone")
    parser.add_argument(
        "--held-out-tokens",
        metavar="N",
        type=int,
        default=HELD_OUT_TOKENS,
        help="how much held-out text scores each checkpoint (default: %(default)s)",
    )
    parser.add_argument(
        "--seeds", metavar="N", type=positive_count, help="repeat with N seeds, and show the range"
    )
    parser.add_argument(
        "--sweep",
        nargs="+",
        metavar=("KEY", "VALUE"),
        help="compare each value of a key, such as train.max_staleness 1 4 16",
    )


def run(arguments: argparse.Namespace) -> int:
    job, out = load_job(arguments.job, arguments.set), arguments.out
    if not (arguments.seeds or arguments.sweep):
        return compare_and_show(
            job, out, arguments.held_out_tokens, arguments.set_sync, arguments.set_async
        )
    clean_up_on_sigterm()
    key, *values = arguments.sweep or [""]
    study = study_modes(
        job,
        out,
        seeds=arguments.seeds or 1,
        key=key,
        values=values,
        set_sync=arguments.set_sync,
        set_async=arguments.set_async,
        held_out_tokens=arguments.held_out_tokens,
    )
    Console(highlight=False).print(study_report.as_text(study))
    print(f"\nReport: {out / 'report.html'}\nPlot:   {out / 'study.png'}")
    return 0 if study.succeeded else 1


def compare_and_show(
    job: Job,
    out: Path,
    held_out_tokens: int,
    set_sync: Sequence[str] = (),
    set_async: Sequence[str] = (),
) -> int:
    clean_up_on_sigterm()
    result = compare_modes(
        job, out, set_sync=set_sync, set_async=set_async, held_out_tokens=held_out_tokens
    )
    Console(highlight=False).print(as_text(result))
    print(f"\nReport: {out / 'report.html'}\nPlot:   {out / 'compare.png'}")
    return 0 if result.succeeded else 1
