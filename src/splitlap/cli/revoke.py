"""`splitlap revoke`: removes one office or server, and leaves the others alone."""

import argparse

from splitlap.cli.common import add_cluster_argument
from splitlap.lab.operator import Cluster


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add_cluster_argument(parser)
    parser.add_argument("name", metavar="NAME", help="the office or server")


def run(arguments: argparse.Namespace) -> int:
    Cluster.open(arguments.cluster).revoke(arguments.name)
    print(f"Revoked {arguments.name!r}. The servers end its connections within seconds.")
    return 0
