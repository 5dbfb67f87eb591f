"""`splitlap stop`: end a job at a checkpoint."""

import argparse

from splitlap.cli.common import add_folder_argument
from splitlap.lab.control import read_status, request_stop


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add_folder_argument(parser)


def run(arguments: argparse.Namespace) -> int:
    status = read_status(arguments.dir)
    if status and status.ending:
        print(f"The job has already ended, at checkpoint {status.checkpoint}.")
        return 0
    request_stop(arguments.dir)
    print("The job ends at its next checkpoint. `splitlap status` shows when it has.")
    return 0
