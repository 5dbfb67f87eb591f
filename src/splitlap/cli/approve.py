"""`splitlap approve`: lets the offices fetch a model that the job holds back."""

import argparse

from splitlap.cli.common import add_cluster_argument, add_job_number_argument
from splitlap.operator.control import approve


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add_cluster_argument(parser)
    add_job_number_argument(parser)


def run(arguments: argparse.Namespace) -> int:
    print(f"The offices may now fetch checkpoint {approve(arguments.cluster, arguments.job)}.")
    return 0
