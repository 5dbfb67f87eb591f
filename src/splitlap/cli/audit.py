"""`splitlap audit`: check a job's event logs against each promise."""

import argparse
from pathlib import Path

from splitlap.cli.common import add_job_number_argument
from splitlap.operator.audit.folder import audit_folder


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "dir",
        metavar="DIR",
        type=Path,
        help="a run's folder, or a cluster's with each node's logs copied into DIR/nodes/NAME",
    )
    add_job_number_argument(parser)


def run(arguments: argparse.Namespace) -> int:
    report = audit_folder(arguments.dir, arguments.job)
    print(report.describe())
    return 1 if report.violations else 0
