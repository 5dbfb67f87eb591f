"""`splitlap server`: run one server."""

import argparse

from splitlap.cli.node import add_node_arguments, node_cores, node_folder, run_node
from splitlap.learning.threads import share_one_heap
from splitlap.server.lanes import Lanes
from splitlap.server.node import ServerOptions, run_server


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add_node_arguments(parser)
    parser.add_argument("--listen", metavar="HOST:PORT", help="default: the invite's address")
    parser.add_argument("--device", choices=["cpu", "cuda"], default="cpu", help="default: cpu")


def run(arguments: argparse.Namespace) -> int:
    share_one_heap()
    options = ServerOptions(
        arguments.invite,
        node_folder(arguments),
        arguments.listen,
        arguments.model,
        Lanes(arguments.device, node_cores(arguments)),
        arguments.device,
    )
    run_node(run_server(options))
    return 0
