"""`splitlap compare`: run a job in both modes and write a report."""

import argparse
from pathlib import Path

from rich.console import Console

from splitlap.job import load_job
from splitlap.lab.compare import HELD_OUT_TOKENS, compare_modes
from splitlap.lab.compare_measures import Comparison
from splitlap.lab.report import as_text


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("job", metavar="JOB", type=Path, help="the job file")
    parser.add_argument(
        "--out", metavar="DIR", type=Path, required=True, help="where both runs and the report go"
    )
    for option, meaning in (
        ("--set", "change a key of the job file, such as train.epochs=2"),
        ("--set-sync", "the same for sync alone, such as train.window=6"),
        ("--set-async", "the same for async alone, such as train.learning_rate=1e-3"),
    ):
        parser.add_argument(option, metavar="KEY=VALUE", action="append", default=[], help=meaning)
    parser.add_argument(
        "--held-out-tokens",
        metavar="N",
        type=int,
        default=HELD_OUT_TOKENS,
        help="how much held-out text scores each checkpoint (default: %(default)s)",
    )


def run(arguments: argparse.Namespace) -> int:
    result = compare_modes(
        load_job(arguments.job, arguments.set),
        arguments.out,
        set_sync=arguments.set_sync,
        set_async=arguments.set_async,
        held_out_tokens=arguments.held_out_tokens,
    )
    return show(result, arguments.out)


def show(result: Comparison, out: Path) -> int:
    Console(highlight=False).print(as_text(result))
    print(f"\nReport: {out / 'report.html'}\nPlot:   {out / 'compare.png'}")
    return 0 if result.sync.succeeded and result.async_.succeeded else 1
