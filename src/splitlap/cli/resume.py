"""`splitlap resume`"""

import argparse
from pathlib import Path

from splitlap.job import with_settings
from splitlap.lab import control


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("cluster", type=Path, metavar="CLUSTER", help="the folder from `init`")
    parser.add_argument(
        "--set", action="append", default=[], metavar="KEY=VALUE", help="change the job"
    )


def run(arguments: argparse.Namespace) -> int:
    job = with_settings(control.current_job(arguments.cluster), arguments.set)
    control.resume(arguments.cluster, job)
    print("The servers that are up continue from the newest checkpoint.")
    return 0
