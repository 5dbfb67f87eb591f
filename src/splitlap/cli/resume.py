"""`splitlap resume`: continue a stopped or finished job."""

import argparse

from msgspec.structs import replace

from splitlap.cli.common import add_cluster_argument, add_job_number_argument, add_settings_argument
from splitlap.job import Job, with_settings
from splitlap.operator import control
from splitlap.storage.etcd_reads import read_in_bursts


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add_cluster_argument(parser)
    add_job_number_argument(parser)
    add_settings_argument(parser)


@read_in_bursts()
def run(arguments: argparse.Namespace) -> int:
    def changed(saved: Job) -> Job:
        if with_settings(saved, arguments.set).train.mode != saved.train.mode:
            saved = replace(saved, train=replace(saved.train, window=None))  # the other mode's
        return with_settings(saved, arguments.set)

    control.resume(arguments.cluster, changed, arguments.job)
    control.confirm_if_in_doubt(arguments.cluster)
    print("The servers that are up continue the job.")
    return 0
