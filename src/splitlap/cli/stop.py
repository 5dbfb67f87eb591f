"""`splitlap stop`: end a job at a checkpoint."""

import argparse
from pathlib import Path

from splitlap.lab.control import read_status, request_stop


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("dir", metavar="DIR", type=Path, help="a run's or a cluster's folder")


def run(arguments: argparse.Namespace) -> int:
    status = read_status(arguments.dir)
    if status and status.ending:
        print(f"The job has already ended, at checkpoint {status.checkpoint}.")
        return 0
    request_stop(arguments.dir)
    print("The job ends at its next checkpoint. `splitlap status` shows when it has.")
    return 0
