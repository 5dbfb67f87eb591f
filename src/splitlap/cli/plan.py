"""`splitlap plan`: a job's expected days, bottleneck and traffic."""

import argparse
import json
from contextlib import suppress

import msgspec
from rich import box
from rich.console import Console
from rich.filesize import decimal
from rich.table import Table

from splitlap.choices import in_words
from splitlap.cli.common import add_job_arguments, positive_count
from splitlap.client.hours import Hours
from splitlap.job import load_job
from splitlap.lab.plan.forecasts import Forecast, Plan, plan_job
from splitlap.operator.monitoring.words import ADVICE, duration
from splitlap.text import counted, printable

OFFICES_SHOWN = 12
AT_AN_OFFICE = ("client compute", "upload", "download", "round trips")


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
    parser.add_argument("--hours", help="those that the offices give `client`, such as 19:00-07:00")
    parser.add_argument("--json", action="store_true", help="print JSON, with every office")


def run(arguments: argparse.Namespace) -> int:
    job = load_job(arguments.job, arguments.set)
    hours = Hours.parse(arguments.hours) if arguments.hours else None
    plan = plan_job(job, arguments.tokens, arguments.office_cores, hours)
    if arguments.json:
        print(json.dumps(msgspec.to_builtins(plan), indent=2))
        return 0
    console = Console(markup=False, emoji=False, highlight=False)
    console.print(_modes(plan), _offices(plan.forecasts[1]))
    if plan.forecasts[1].deadlines:
        console.print(_deadlines(plan.forecasts[1]))
    lockstep, overlapped = (each.tokens_per_second for each in plan.forecasts)
    if lockstep:
        console.print(f"Overlap is {overlapped / lockstep:.1f} times as fast as lockstep.")
    console.print(f"When overlapped: {ADVICE[plan.forecasts[1].bottleneck]}")
    if plan.most_rounds and plan.round_micro_batches:
        console.print(
            "Offices whose answers are still wrong then teach their chats again, up to "
            f"{counted(plan.most_rounds, 'time')}. If all need it, each round adds "
            f"{plan.round_micro_batches:,} micro-batches and about {duration(plan.round_seconds)}."
        )
    elif plan.most_rounds and (arguments.tokens or not job.local.data):
        console.print("The text is taken for prose. Chats may add rounds of answers.")
    if plan.pseudonym_seconds:
        console.print(
            f"The largest office needs about {duration(plan.pseudonym_seconds)} for its "
            "pseudonyms. It trains meanwhile, or can do that ahead with `splitlap prepare`."
        )
    console.print(
        f"Measured on this machine, with cores for a server: {plan.timed_server_cores} "
        f"({job.local.device}), and for an office: {plan.timed_office_cores}. Each office is taken "
        "to have a box of its own, and to be on "
        f"{'in those hours' if arguments.hours else 'all day'}."
    )
    for node, wanted, timed in (
        ("A server", plan.server_cores, plan.timed_server_cores),
        ("An office", plan.office_cores, plan.timed_office_cores),
    ):
        if wanted > timed:
            console.print(
                f"{node}'s times are scaled from {timed} to {wanted} cores, as if its pace "
                "followed its cores. That is the best case: rented machines have taken twice as "
                "long. Plan on such a machine for a closer figure."
            )
    return 0


def _token_count(text: str) -> int:
    with suppress(ValueError):
        if 1 <= float(text) <= 1e15:
            return int(float(text))
    raise argparse.ArgumentTypeError("give a number from 1 to 1e15, such as 1e9")


def _modes(plan: Plan) -> Table:
    table = Table("", "lockstep (sync)", "overlapped (async)", box=box.SIMPLE_HEAD)
    columns = [_figures(plan, each) for each in plan.forecasts]
    for label in columns[0]:
        table.add_row(label, *(column[label] for column in columns))
    table.add_section()
    settings = [in_words(each.chosen | each.by_office, each.mode) for each in plan.forecasts]
    for label in settings[0] | settings[1]:
        table.add_row(label.capitalize(), *(each.get(label, "usual") for each in settings))
    return table


def _figures(plan: Plan, forecast: Forecast) -> dict[str, str]:
    office = f" at {printable(forecast.slowest_office)}" * (forecast.bottleneck in AT_AN_OFFICE)
    traffic = sum(each.bytes_up + each.bytes_down for each in forecast.offices)
    is_scaled = plan.server_cores > plan.timed_server_cores
    figures = {"Training time" + ", at best" * is_scaled: duration(forecast.seconds)}
    if forecast.calendar_seconds:
        figures["In those hours, begun now"] = duration(forecast.calendar_seconds)
    if plan.pseudonym_seconds:
        figures["With pseudonyms, at most"] = duration(
            (forecast.calendar_seconds or forecast.seconds) + plan.pseudonym_seconds
        )
    figures["Tokens"] = f"{forecast.tokens:,}"
    if not forecast.deadlines:
        figures["Share of the text"] = f"{forecast.share:.0%}"
        figures["Offices cut short"] = f"{forecast.offices_cut_short:,}"
    return figures | {
        "Tokens a second": f"{forecast.tokens_per_second:,.0f}",
        "Bottleneck": forecast.bottleneck + office,
        "Servers busy": f"{forecast.server_busy_share:.0%}",
        "A micro-batch on a server": duration(forecast.server_seconds),
        "A micro-batch at an office": duration(forecast.client_seconds),
        "Traffic of all offices": decimal(traffic),
        "Of that, for merges": decimal(forecast.merge_bytes),
    }


def _deadlines(forecast: Forecast) -> Table:
    table = Table("Overlapped, ending after", box=box.SIMPLE_HEAD)
    for heading in ("train.max_seconds", "Share of the text", "Offices cut short"):
        table.add_column(heading, justify="right")
    for each in forecast.deadlines:
        table.add_row(
            duration(each.seconds),
            f"{max(1, each.seconds):.0f}",
            f"{each.share:.0%}",
            f"{each.offices_cut_short:,} of {len(forecast.offices):,}",
        )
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
