"""`splitlap stop`: end a job at a checkpoint."""

import argparse

from splitlap.cli.common import add_folder_argument, add_job_number_argument
from splitlap.operator.control import confirm, request_stop
from splitlap.operator.opening import is_run
from splitlap.operator.runs import is_in_use
from splitlap.operator.status import read_status
from splitlap.storage.etcd_reads import read_in_bursts


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add_folder_argument(parser)
    add_job_number_argument(parser)


@read_in_bursts()
def run(arguments: argparse.Namespace) -> int:
    status = read_status(arguments.dir, arguments.job)
    if status and status.ending and not is_in_use(arguments.dir):  # or a run is resuming it
        if not is_run(arguments.dir):  # a restored registry may have missed a resume
            request_stop(arguments.dir, arguments.job)
        confirm(arguments.dir)
        print(f"The job has already ended, at checkpoint {status.checkpoint}.")
        return 0
    request_stop(arguments.dir, arguments.job)
    confirm(arguments.dir)
    print("The job ends at its next checkpoint. `splitlap status` shows when it has.")
    return 0
