"""`splitlap status`: look at a job in the terminal, in a browser or in TensorBoard."""

import argparse
import json
import sys
import time
from contextlib import ExitStack, closing, suppress
from functools import partial
from pathlib import Path

import msgspec
from rich.console import Console

from splitlap.cli.common import add_folder_argument
from splitlap.lab.control import read_status
from splitlap.lab.monitoring.curves import Curves
from splitlap.lab.monitoring.live_page import parse_address, serve
from splitlap.lab.monitoring.terminal import render
from splitlap.lab.monitoring.words import NO_STATUS
from splitlap.protocol.status import Status

CURVE_SECONDS = 10


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add_folder_argument(parser)
    view = parser.add_mutually_exclusive_group()
    view.add_argument("--all", action="store_true", help="list every office")
    view.add_argument("--json", action="store_true", help="print the whole status as JSON")
    view.add_argument(
        "--serve",
        metavar="[HOST:]PORT",
        help="serve a live page and Prometheus metrics, on loopback unless HOST is given",
    )
    parser.add_argument(
        "--tensorboard",
        metavar="FOLDER",
        type=Path,
        help="write the curves for TensorBoard; with --serve, keep them up to date",
    )


def run(arguments: argparse.Namespace) -> int:
    status = read_status(arguments.dir)
    with ExitStack() as stack:
        curves = None
        if arguments.tensorboard:
            curves = stack.enter_context(closing(Curves(arguments.tensorboard)))
        if arguments.serve is not None:
            return _serve(arguments.dir, arguments.serve, curves)
        if status is None:
            print(NO_STATUS, file=sys.stderr)
            return 1
        if curves:
            curves.add(status)
    _print(status, arguments)
    return 0


def _print(status: Status, arguments: argparse.Namespace) -> None:
    if arguments.json:
        # json escapes all that is not ASCII, so a name cannot steer the terminal.
        print(json.dumps(json.loads(msgspec.json.encode(status)), indent=2))
    else:
        Console().print(render(status, every_office=arguments.all))


def _serve(folder: Path, address: str, curves: Curves | None) -> int:
    read = partial(read_status, folder)
    with serve(read, *parse_address(address)) as url, suppress(KeyboardInterrupt):
        print(f"Live page: {url}\nMetrics:   {url}metrics\nCtrl-C ends this.", flush=True)
        while True:
            if curves and (status := read()):
                curves.add(status)
            time.sleep(CURVE_SECONDS)
    return 0
