"""`splitlap status`: look at a job in the terminal, in a browser or in TensorBoard."""

import argparse
import json
import sys
import time
from collections.abc import Callable
from contextlib import ExitStack, closing, suppress
from functools import partial
from pathlib import Path

import msgspec
from rich.console import Console

from splitlap.cli.common import add_folder_argument, add_job_number_argument
from splitlap.errors import UserError
from splitlap.job import job_number
from splitlap.operator.checkpoints import removed_offices
from splitlap.operator.control import list_jobs, supply_servers
from splitlap.operator.monitoring.curves import Curves
from splitlap.operator.monitoring.fleet import with_fleet
from splitlap.operator.monitoring.live_page import Complete, parse_address, serve
from splitlap.operator.monitoring.scorecards import in_brief
from splitlap.operator.monitoring.terminal import render
from splitlap.operator.monitoring.words import NO_STATUS, state
from splitlap.operator.opening import one_look
from splitlap.operator.status import read_status
from splitlap.protocol.removal import among, known_teachers
from splitlap.protocol.status import Status
from splitlap.text import printable

CURVE_SECONDS = 10


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add_folder_argument(parser)
    add_job_number_argument(parser)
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
    read = partial(read_status, arguments.dir, arguments.job)
    complete = partial(with_fleet, arguments.dir, arguments.job)
    with ExitStack() as stack, ExitStack() as looking:
        looking.enter_context(one_look())
        status = read()
        if lacking := supply_servers(arguments.dir):
            print(printable(lacking), file=sys.stderr)
        curves = None
        if arguments.tensorboard:
            curves = stack.enter_context(closing(Curves(arguments.tensorboard)))
        if arguments.serve is not None:
            looking.close()
            return _serve(read, complete, arguments.serve, curves)
        if not arguments.json:
            _print_jobs(arguments.dir)
        whole = complete(status)
        if status is None:
            if whole and arguments.json:  # otherwise it is printed below
                print(printable(whole.notice), file=sys.stderr)
            elif not whole or state(whole) != "starting":
                print(NO_STATUS, file=sys.stderr)
        elif curves:
            curves.add(status)
    if (status or not arguments.json) and whole:
        _print(whole, arguments)
    return 0 if status else 1


def _print_jobs(folder: Path) -> None:
    jobs = list_jobs(folder)
    removed = removed_offices(folder) if jobs[1:] else set()
    for each in sorted(jobs, key=lambda each: job_number(each.commit.job)) if jobs[1:] else ():
        commit, final = each.commit, each.commit.final
        words = [f"Job {job_number(commit.job)}: {printable(each.job.model.name)}"]
        if final:
            words.append(f"{final.ending} at checkpoint {final.checkpoint}")
        if final and final.loss_before and final.loss_after:
            words.append(f"held-out loss {final.loss_before:.3f} to {final.loss_after:.3f}")
        words += in_brief(final.scores) if final else []
        if offices := among(removed, known_teachers(each.job, commit)):
            words.append(f"withdrawn by the removal of {printable(', '.join(offices))}")
        print(", ".join(words) + (" (current)" if each is jobs[-1] else ""))


def _print(status: Status, arguments: argparse.Namespace) -> None:
    if arguments.json:
        # json escapes all that is not ASCII, so a name cannot steer the terminal.
        print(json.dumps(json.loads(msgspec.json.encode(status)), indent=2))
    else:
        Console().print(render(status, every_office=arguments.all))


def _unless_away(read: Callable[[], Status | None]) -> Status | None:
    with suppress(UserError):  # the page says what is wrong with the registry
        return read()
    return None


def _serve(
    read: Callable[[], Status | None], complete: Complete, address: str, curves: Curves | None
) -> int:
    with serve(read, *parse_address(address), complete) as url, suppress(KeyboardInterrupt):
        print(f"Live page: {url}\nMetrics:   {url}metrics\nCtrl-C ends this.", flush=True)
        while True:
            if curves and (status := _unless_away(read)):
                curves.add(status)
            time.sleep(CURVE_SECONDS)
    return 0
