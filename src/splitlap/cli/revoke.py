"""`splitlap revoke`: removes one office or server, and leaves the others alone."""

import argparse
from pathlib import Path

from splitlap.lab.operator import Cluster


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("cluster", type=Path, metavar="CLUSTER", help="the folder that init made")
    parser.add_argument("name", metavar="NAME", help="the office or server")


def run(arguments: argparse.Namespace) -> int:
    Cluster.open(arguments.cluster).revoke(arguments.name)
    print(f"Revoked {arguments.name!r}. The servers end its connections within seconds.")
    return 0
