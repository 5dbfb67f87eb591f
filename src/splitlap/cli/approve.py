"""`splitlap approve`: lets the offices fetch a model that the job holds back."""

import argparse

from splitlap.cli.common import add_cluster_argument, add_job_number_argument
from splitlap.operator.control import approve, confirm_if_in_doubt
from splitlap.storage.etcd_reads import read_in_bursts


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add_cluster_argument(parser)
    add_job_number_argument(parser)


@read_in_bursts()
def run(arguments: argparse.Namespace) -> int:
    number = approve(arguments.cluster, arguments.job)
    confirm_if_in_doubt(arguments.cluster)
    print(f"The offices may now fetch checkpoint {number}.")
    return 0
