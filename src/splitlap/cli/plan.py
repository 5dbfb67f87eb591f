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
from splitlap.client.hours import Hours
from splitlap.job import Job, load_job
from splitlap.job.choices import in_words
from splitlap.lab.plan.forecasts import plan_job
from splitlap.lab.plan.results import Forecast, Plan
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
        "--chats",
        type=_share,
        default=0,
        metavar="SHARE",
        help="of those tokens that are in chats, such as 0.03 or 3%%",
    )
    parser.add_argument(
        "--away",
        type=_share_away,
        default=0,
        metavar="SHARE",
        help="of the offices that are off at any time, in turns",
    )
    parser.add_argument(
        "--server-speed",
        type=_token_count,
        metavar="N",
        help="plan for servers with a GPU, which each train N tokens a second",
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
    plan = plan_job(
        job,
        arguments.tokens,
        arguments.office_cores,
        hours,
        chats=arguments.chats,
        away=arguments.away,
        server_speed=arguments.server_speed,
    )
    if arguments.json:
        print(json.dumps(msgspec.to_builtins(plan), indent=2))
        return 0
    console = Console(markup=False, emoji=False, highlight=False)
    console.print(_modes(plan, job), _needs(plan.forecasts[1]), _offices(plan.forecasts[1]))
    if plan.forecasts[1].deadlines:
        console.print(_deadlines(plan.forecasts[1]))
    lockstep, overlapped = (each.tokens_per_second for each in plan.forecasts)
    if lockstep:
        console.print(f"Overlap is {overlapped / lockstep:.1f} times as fast as lockstep.")
    console.print(f"When overlapped: {ADVICE[plan.forecasts[1].bottleneck]}")
    if plan.most_rounds and plan.round_micro_batches:
        console.print(
            "Offices whose answers are still wrong then teach those again, up to "
            f"{counted(plan.most_rounds, 'time')}. If all are wrong, the first round adds "
            f"{plan.round_micro_batches:,} micro-batches and about {duration(plan.round_seconds)}."
        )
        if job.train.has_limit:
            console.print("Rounds stay within the job's limit, and take up to its last tenth.")
    elif plan.most_rounds and (arguments.tokens or not job.local.data):
        console.print("The text is taken for prose. If some is chats, give --chats.")
    if plan.pseudonym_seconds:
        console.print(
            f"The largest office needs about {duration(plan.pseudonym_seconds)} for its "
            "pseudonyms. It trains meanwhile, or can do that ahead with `splitlap prepare`."
        )
    server = f"a server: {plan.timed_server_cores} ({job.local.device}), and for "
    if arguments.server_speed:
        server = ""
        console.print("The servers' speed is as stated, and their optimizer's time is left out.")
    when = "in those hours" if arguments.hours else "all day"
    if arguments.away:
        when += f", less the {arguments.away:.0%} of the time that it is away"
    console.print(
        f"Measured on this machine, with cores for {server}an office: {plan.timed_office_cores}. "
        f"Each office is taken to have a box of its own, and to be on {when}."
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


def _share(text: str) -> float:
    with suppress(ValueError):
        share = float(text[:-1]) / 100 if text.endswith("%") else float(text)
        if 0 <= share <= 1:
            return share
    raise argparse.ArgumentTypeError("give a share from 0 to 1, such as 0.25 or 25%")


def _share_away(text: str) -> float:
    if (share := _share(text)) == 1:
        raise argparse.ArgumentTypeError("some offices must be on: give a share under 1")
    return share


def _modes(plan: Plan, job: Job) -> Table:
    table = Table("", "lockstep (sync)", "overlapped (async)", box=box.SIMPLE_HEAD)
    columns = [_figures(plan, job, each) for each in plan.forecasts]
    for label in columns[0]:
        table.add_row(label, *(column[label] for column in columns))
    table.add_section()
    settings = [in_words(each.chosen | each.by_office, each.mode) for each in plan.forecasts]
    for label in settings[0] | settings[1]:
        table.add_row(label.capitalize(), *(each.get(label, "usual") for each in settings))
    return table


def _figures(plan: Plan, job: Job, forecast: Forecast) -> dict[str, str]:
    office = (
        f" at {printable(forecast.slowest_office)}" if forecast.bottleneck in AT_AN_OFFICE else ""
    )
    traffic = sum(each.bytes_up + each.bytes_down for each in forecast.offices)
    is_scaled = plan.server_cores > plan.timed_server_cores
    figures = {"Training time" + (", at best" if is_scaled else ""): duration(forecast.seconds)}
    if plan.round_seconds and not job.train.has_limit:
        for rounds in sorted({1, plan.most_rounds}):
            label = f"With {counted(rounds, 'round')} of answers"
            figures[label] = duration(forecast.seconds + rounds * plan.round_seconds)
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


def _needs(forecast: Forecast) -> Table:
    table = Table("Needs, overlapped", box=box.SIMPLE_HEAD)
    for heading in ("Memory", "Disk", "Sends", "Receives"):
        table.add_column(heading, justify="right")
    machines = {"Each server": forecast.server, "An office, at most": forecast.largest_office}
    for label, needs in machines.items():
        if needs:
            table.add_row(label, *map(decimal, msgspec.structs.astuple(needs)))
    return table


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
