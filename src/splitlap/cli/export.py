"""`splitlap export`: write a saved step as a model."""

import argparse
from pathlib import Path

from splitlap.lab.control import export_checkpoint


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("dir", metavar="DIR", type=Path, help="a run's or a cluster's folder")
    parser.add_argument(
        "--out", metavar="FOLDER", type=Path, required=True, help="where the model goes"
    )
    parser.add_argument(
        "--checkpoint", metavar="N", type=int, help="a kept checkpoint (default: the newest)"
    )
    parser.add_argument(
        "--merged", action="store_true", help="write a whole model instead of an adapter"
    )
    parser.add_argument(
        "--model", metavar="FOLDER", type=Path, help="the base model, if not where the job says"
    )


def run(arguments: argparse.Namespace) -> int:
    number = export_checkpoint(
        arguments.dir, arguments.out, arguments.checkpoint, arguments.merged, arguments.model
    )
    print(f"Wrote checkpoint {number} to {arguments.out}.")
    return 0
