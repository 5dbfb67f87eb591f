"""`splitlap backup`: copies a job's newest checkpoint and its registry, while it runs."""

import argparse
from pathlib import Path

from splitlap.cli.common import add_folder_argument
from splitlap.operator.recovery import back_up


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add_folder_argument(parser)
    parser.add_argument(
        "--out", type=Path, required=True, metavar="FOLDER", help="new, or an earlier backup"
    )


def run(arguments: argparse.Namespace) -> int:
    kept = back_up(arguments.dir, arguments.out).checkpoints
    saved = f"checkpoint {kept[-1].reference.number}" if kept else "the earlier jobs"
    print(f"Wrote {saved}, the job and the roster to {arguments.out}.")
    return 0
