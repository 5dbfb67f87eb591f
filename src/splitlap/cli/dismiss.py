"""`splitlap dismiss`: stops waiting for offices in this job. They stay enrolled."""

import argparse

from splitlap.cli.common import add_cluster_argument
from splitlap.operator.control import confirm_if_in_doubt, dismiss
from splitlap.storage.etcd_reads import read_in_bursts


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add_cluster_argument(parser)
    parser.add_argument("names", nargs="+", metavar="NAME", help="the offices")


@read_in_bursts()
def run(arguments: argparse.Namespace) -> int:
    dismiss(arguments.cluster, arguments.names)
    confirm_if_in_doubt(arguments.cluster)
    names = ", ".join(map(repr, arguments.names))
    print(f"The job no longer waits for {names}. An office that comes in time still trains.")
    return 0
