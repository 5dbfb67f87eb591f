"""`splitlap server`: run one server."""

import argparse
import logging
import os
import sys
from contextlib import suppress
from typing import NoReturn

import psutil

from splitlap.cli.node import add_node_arguments, node_cores, node_folder, run_node
from splitlap.learning.threads import share_one_heap
from splitlap.protocol.generation import LEASE_SECONDS, LEAVE_SECONDS
from splitlap.server.lane_process import LaneLost
from splitlap.server.lanes import Lanes, wants_lane_process
from splitlap.server.node import ServerOptions, run_server
from splitlap.server.witness import JobChanged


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
        Lanes(arguments.device, node_cores(arguments), wants_lane_process()),
        arguments.device,
        node_cores(arguments),
        drains=True,
    )
    try:
        run_node(run_server(options), stop_seconds=LEAVE_SECONDS + 2 * LEASE_SECONDS)
    except JobChanged:
        _start_again(arguments.words, "The cluster has moved to another job, or taken one back.")
    except LaneLost as error:
        _start_again(arguments.words, f"Starting again, since {error}. Check this machine.")
    return 0


def _start_again(words: list[str], why: str) -> NoReturn:
    """In the same process. Lanes must fork before any thread, and a model leaves memory behind."""
    logging.getLogger(__name__).info(why)
    for child in psutil.Process().children():  # the new program would never reap them
        with suppress(psutil.NoSuchProcess):
            child.kill()
            child.wait()
    os.execv(sys.executable, [sys.executable, "-P", "-m", "splitlap", *words])
