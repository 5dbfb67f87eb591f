"""`splitlap resume`: continue a stopped or finished job."""

import argparse

from splitlap.cli.common import add_cluster_argument, add_settings_argument
from splitlap.job import with_settings
from splitlap.lab import control


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add_cluster_argument(parser)
    add_settings_argument(parser)


def run(arguments: argparse.Namespace) -> int:
    job = with_settings(control.current_job(arguments.cluster), arguments.set)
    control.resume(arguments.cluster, job)
    print("The servers that are up continue from the newest checkpoint.")
    return 0
