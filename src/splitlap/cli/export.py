"""`splitlap export`: write a saved step as a model."""

import argparse
from pathlib import Path

from splitlap.cli.common import add_export_arguments, add_job_number_argument, clean_up_on_sigterm
from splitlap.cli.main import import_quickly
from splitlap.operator.checkpoints import export_checkpoint


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "dir", type=Path, metavar="DIR", help="a run's, cluster's or server's folder, or a backup"
    )
    add_export_arguments(parser)
    add_job_number_argument(parser)
    parser.add_argument(
        "--checkpoint",
        metavar="N|best|last",
        type=checkpoint,
        help="a kept checkpoint (default: the last, unless a scored one is clearly better)",
    )
    parser.add_argument(
        "--model", metavar="FOLDER", type=Path, help="the base model, if not where the job says"
    )
    parser.add_argument(
        "--despite-removal",
        action="store_true",
        help="export it even if an office that taught it has had its text removed",
    )


def checkpoint(text: str) -> int | str:
    return text if text in ("best", "last") else int(text)


def run(arguments: argparse.Namespace) -> int:
    clean_up_on_sigterm()
    import_quickly("splitlap.learning.export")
    number = export_checkpoint(
        arguments.dir,
        arguments.out,
        arguments.checkpoint,
        arguments.merged,
        arguments.model,
        arguments.job,
        arguments.despite_removal,
    )
    print(f"Wrote checkpoint {number} to {arguments.out}.")
    return 0
