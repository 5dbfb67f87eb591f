"""`splitlap upgrade`: moves a cluster to a new release while its job trains."""

import argparse

from splitlap.cli.common import add_cluster_argument
from splitlap.operator.upgrade import finish, start
from splitlap.storage.etcd_reads import read_in_bursts
from splitlap.text import printable


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add_cluster_argument(parser)
    step = parser.add_mutually_exclusive_group(required=True)
    step.add_argument("--to", metavar="VERSION", help="the release that the offices are to install")
    step.add_argument("--finish", action="store_true", help="let the cluster use its formats")


@read_in_bursts()
def run(arguments: argparse.Namespace) -> int:
    cluster = arguments.cluster
    print(printable(finish(cluster) if arguments.finish else start(cluster, arguments.to)))
    return 0
