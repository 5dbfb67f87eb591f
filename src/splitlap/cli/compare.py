"""`splitlap compare`: run a job in both modes and write a report."""

import argparse
from collections.abc import Sequence
from pathlib import Path

from rich.console import Console

from splitlap.cli.common import add_job_arguments, add_settings_argument, clean_up_on_sigterm
from splitlap.job import Job, load_job
from splitlap.lab.compare import HELD_OUT_TOKENS, compare_modes
from splitlap.lab.report import as_text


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


def run(arguments: argparse.Namespace) -> int:
    return compare_and_show(
        load_job(arguments.job, arguments.set),
        arguments.out,
        arguments.held_out_tokens,
        arguments.set_sync,
        arguments.set_async,
    )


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
    return 0 if result.sync.succeeded and result.async_.succeeded else 1
