"""`splitlap plan`: a job's expected days, bottleneck and traffic."""

import argparse
import json
from contextlib import suppress

import msgspec
from rich import box
from rich.console import Console
from rich.filesize import decimal
from rich.table import Table

from splitlap.cli.common import add_job_arguments, positive_count
from splitlap.job import load_job
from splitlap.lab.monitoring.words import duration
from splitlap.lab.plan.forecasts import Forecast, Plan, plan_job
from splitlap.text import printable

OFFICES_SHOWN = 12


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add_job_arguments(parser)
    parser.add_argument(
        "--tokens",
        type=_token_count,
        metavar="N",
        help="in place of the data: its size, such as 1e9, dealt by local.clients and local.skew",
    )
    parser.add_argument(
        "--office-cores",
        type=positive_count,
        metavar="N",
        help="of one office's box (default: the share that `run` gives it)",
    )
    parser.add_argument("--json", action="store_true", help="print JSON, with every office")


def run(arguments: argparse.Namespace) -> int:
    job = load_job(arguments.job, arguments.set)
    plan = plan_job(job, arguments.tokens, arguments.office_cores)
    if arguments.json:
        print(json.dumps(msgspec.to_builtins(plan), indent=2))
        return 0
    console = Console(markup=False, emoji=False, highlight=False)
    console.print(_modes(plan), _offices(plan.forecasts[1]))
    lockstep, overlapped = (each.tokens_per_second for each in plan.forecasts)
    if lockstep:
        console.print(f"Overlap is {overlapped / lockstep:.1f} times as fast as lockstep.")
    console.print(
        f"Measured on this machine, with cores for a server: {plan.server_cores} "
        f"({job.local.device}), and for an office: {plan.office_cores}. Each office is taken to "
        "have a box of its own, and to be on all day."
    )
    return 0


def _token_count(text: str) -> int:
    with suppress(ValueError):
        if 1 <= float(text) <= 1e15:
            return int(float(text))
    raise argparse.ArgumentTypeError("give a number from 1 to 1e15, such as 1e9")


def _modes(plan: Plan) -> Table:
    table = Table("", "lockstep (sync)", "overlapped (async)", box=box.SIMPLE_HEAD)
    columns = [
        {
            "Training time": duration(each.seconds),
            "Tokens": f"{each.tokens:,}",
            "Tokens a second": f"{each.tokens_per_second:,.0f}",
            "Bottleneck": each.bottleneck
            + ("" if each.bottleneck == "servers" else f" at {printable(each.slowest_office)}"),
            "Servers busy": f"{each.server_busy_share:.0%}",
            "A micro-batch on a server": duration(each.server_seconds),
            "A micro-batch at an office": duration(each.client_seconds),
            "Traffic of all offices": decimal(sum(x.bytes_up + x.bytes_down for x in each.offices)),
        }
        for each in plan.forecasts
    ]
    for label in columns[0]:
        table.add_row(label, *(column[label] for column in columns))
    return table


def _offices(forecast: Forecast) -> Table:
    table = Table("Office, overlapped", box=box.SIMPLE_HEAD)
    for heading in ("Mbit/s", "ms", "Tokens", "Sends", "Receives"):
        table.add_column(heading, justify="right")
    offices = sorted(forecast.offices, key=lambda office: -office.bytes_up)
    if len(offices) > OFFICES_SHOWN:
        table.caption = f"The largest, median and smallest of {len(offices):,}. --json has all."
        offices = [*offices[:5], offices[len(offices) // 2], offices[-1]]
    for office in offices:
        table.add_row(
            printable(office.name),
            f"{office.link.mbps:.1f}",
            f"{office.link.rtt_ms:.0f}",
            f"{office.tokens:,}",
            decimal(office.bytes_up),
            decimal(office.bytes_down),
        )
    return table
