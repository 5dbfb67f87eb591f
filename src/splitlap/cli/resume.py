"""`splitlap resume`: continue a stopped or finished job."""

import argparse

from msgspec.structs import replace

from splitlap.cli.common import add_cluster_argument, add_job_number_argument, add_settings_argument
from splitlap.job import with_settings
from splitlap.operator import control


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add_cluster_argument(parser)
    add_job_number_argument(parser)
    add_settings_argument(parser)


def run(arguments: argparse.Namespace) -> int:
    saved = control.current_job(arguments.cluster, arguments.job)
    if with_settings(saved, arguments.set).train.mode != saved.train.mode:
        saved = replace(saved, train=replace(saved.train, window=None))  # it was the other mode's
    job = with_settings(saved, arguments.set)
    control.resume(arguments.cluster, job, arguments.job)
    print("The servers that are up continue from the newest checkpoint.")
    return 0
