"""A job's status in words and rounded figures, the same in the terminal and on the live page."""

import math
import time
from collections import Counter
from collections.abc import Callable
from typing import Any

from splitlap import text
from splitlap.job.choices import describe_choices
from splitlap.protocol.answers import Standing
from splitlap.protocol.status import ClientStatus, ServerStatus, Stage, Status
from splitlap.text import printable

NOTHING = "–"  # noqa: RUF001
SILENT_SECONDS, JUST_NOW_SECONDS = 30, 1
OUT_OF_THE_JOB = ("revoked", "left", "removed", "excluded")
NO_STATUS = "No server has reported yet. The servers are starting, regrouping or down."
REGROUPING = "The servers are regrouping. These figures are from just before."

ADVICE: dict[Stage, str] = {
    "client compute": "Offices wait for their own processors. Give them more cores.",
    "upload": "Offices wait for their uplinks. Fewer wire.bits, or faster links, would help.",
    "download": "Offices wait for their downlinks. Fewer wire.bits, or faster links, would help.",
    "round trips": "Offices wait for answers. Use async mode, or a larger train.window.",
    "servers": "Offices wait for the servers. Add servers, cores or a GPU.",
    "versions": (
        "Servers have work, but wait for each batch's last micro-batches. Use async mode, or a "
        "larger train.max_lag or train.batch."
    ),
    "room for graphs": "Servers lack memory to keep their forward passes. Raise server.memory_mib.",
    "exchange between servers": (
        "Servers wait while they exchange and apply each step. Give them faster links to each "
        "other, or use a larger train.batch."
    ),
    "data plan": "Small offices are paced so that their text lasts. The largest sets the length.",
}

# Those that most need attention come first.
_STATES = (
    "refused", "failed", "expired", "paused", "declined", "absent", "departed", "invited",
    "revoked", "left", "removed", "sleeping", "preparing", "standby", "waiting", "ready",
    "training", "done", "excluded",
)  # fmt: skip

ORDERS: dict[str, Callable[[ClientStatus], Any]] = {
    "attention": lambda office: (
        _STATES.index(office.state),
        not _is_mostly_wrong(office),
        share_saved(office),
        office.name,
    ),
    "name": lambda office: office.name.casefold(),
    "progress": lambda office: share_saved(office),
    "loss": lambda office: (office.loss_before or 0) - (office.loss_after or math.inf),
    "size": lambda office: -office.micro_batches,
    "round trip": lambda office: -office.load.rtt_seconds,
    "upload": lambda office: -office.load.upload_seconds,
    "compute": lambda office: -office.load.compute_seconds,
}

OFFICE_COLUMNS = (
    "Saved", "Answers", "Loss", "Server", "Round trip", "Upload", "Download", "Compute",
)  # fmt: skip
SERVER_COLUMNS = ("Offices", "Busy", "Held/budget", "RSS", "Refused", "Stale", "Abandoned")


def duration(seconds: float | None) -> str:
    return NOTHING if seconds is None else text.duration(seconds)


def figure(value: float | None, style: str, unit: str = "") -> str:
    return NOTHING if value is None else format(value, style) + unit


def date(unix_seconds: float) -> str:
    return time.strftime("%a %Y-%m-%d %H:%M %Z", time.localtime(unix_seconds))


def about(status: Status) -> str:
    parts = [
        status.model,
        text.counted(sum(each.state not in OUT_OF_THE_JOB for each in status.clients), "office"),
        status.micro_batches and f"{status.micro_batches:,} micro-batches",
        status.data and f"from {status.data}",
        status.began_at and f"began {date(status.began_at)}",
    ]
    return printable(", ".join(part for part in parts if part))


def box(node: ClientStatus | ServerStatus) -> str:
    """What is known of its machine."""
    parts = []
    if seen := node.seen:
        ago = time.time() - seen.at
        when = "here now" if ago < JUST_NOW_SECONDS else f"last seen {duration(ago)} ago"
        parts += [f"release {seen.release}", f"{when} at {seen.address}"]
        if seen.enrolled_at:
            parts.append(f"enrolled {date(seen.enrolled_at)} from {seen.enrolled_from}")
    if isinstance(node, ClientStatus) and node.grace_seconds_left:
        parts.append(f"{duration(node.grace_seconds_left)} of grace left")
    elif isinstance(node, ClientStatus) and node.grace_seconds_left == 0:
        parts.append("not waited for")
    return printable("; ".join(parts))


def share_saved(office: ClientStatus) -> float:
    return office.saved / office.micro_batches if office.micro_batches else 0


def ages(status: Status) -> dict[int, int]:
    """How many updates the whole tier applied at each age, youngest first."""
    total = sum((Counter(server.load.ages) for server in status.servers), Counter[int]())
    return {age: total[age] for age in range(min(total, default=0), max(total, default=-1) + 1)}


def is_known(status: Status) -> bool:
    """Or else no leader has reported, and it only lists the boxes."""
    return bool(status.time or status.ending or status.losses)


def is_running(status: Status) -> bool:
    """A run that is killed leaves its last status behind, with no ending."""
    return not status.ending and time.time() - status.time < SILENT_SECONDS


def state(status: Status) -> str:
    if status.ending:
        return "reached its limit" if status.ending == "limit" else status.ending
    if not is_known(status) and any(each.state == "starting" for each in status.servers):
        return "starting"
    return "running" if is_running(status) else "not reporting"


def notice(status: Status) -> str:
    if status.ending or is_running(status) or not is_known(status):
        return printable(status.notice)
    return f"The leader last reported {duration(time.time() - status.time)} ago. Is it running?"


def settings(status: Status) -> str:
    chosen = describe_choices(status.chosen, status.mode)
    return printable(f"Settings: {chosen}.") if chosen else ""


def attendance(status: Status) -> str:
    counts = Counter(office.state for office in status.clients)
    return ", ".join(f"{count:,} {name}" for name, count in counts.most_common()) or "none yet"


def facts(status: Status) -> list[tuple[str, str, str]]:
    """The headline figures: label, value and detail."""
    if not is_known(status):
        return []
    loads = [server.load for server in status.servers]
    counts = ages(status)
    applied = sum(counts.values())
    mean_age = sum(age * count for age, count in counts.items()) / applied if applied else None
    first, loss = status.loss_span
    scored = status.losses[-1].checkpoint if status.losses else status.checkpoint
    is_older = loss is not None and not status.ending and scored != status.checkpoint
    of = f", at checkpoint {scored:,}" if is_older else ""
    left = status.seconds_left if is_running(status) else None
    return [
        ("Held-out loss", figure(loss, ".4f"), f"from {figure(first, '.4f')}{of}"),
        (
            "Saved checkpoint",
            f"{status.checkpoint:,}",
            f"{status.saved:,} of {status.micro_batches:,} micro-batches",
        ),
        ("Time left", duration(left), f"{duration(status.seconds)} so far"),
        ("Tokens a second", f"{status.tokens_per_second:,.0f}", f"{status.tokens_saved:,} saved"),
        ("Mean age", figure(mean_age, ".1f"), f"oldest {max(counts, default=NOTHING)}"),
        (
            "Dropped as stale",
            f"{sum(load.dropped_stale for load in loads):,}",
            f"{sum(load.refused for load in loads):,} refused",
        ),
        (
            "Rollbacks",
            f"{status.rollbacks:,}",
            f"{text.counted(status.salvages, 'salvage')}, version {status.version:,}",
        ),
    ]


def answers(own: Standing | None) -> str:
    if own is None:
        return NOTHING
    return f"{own.state} {own.right:,}/{own.chats:,}" if own.chats else own.state


def learning(status: Status) -> str:
    """Counts the offices that teach chats, by how far their answers are learnt."""
    counts = Counter(office.answers.state for office in status.clients if office.answers)
    each = ", ".join(f"{count:,} {name}" for name, count in counts.most_common())
    return f"Answers, by office: {each}." if counts else ""


def _is_mostly_wrong(office: ClientStatus) -> bool:
    return office.answers is not None and office.answers.is_mostly_wrong


def office_cells(office: ClientStatus) -> list[str]:
    load, losses = office.load, (office.loss_before, office.loss_after)
    stages = (load.rtt_seconds, load.upload_seconds, load.download_seconds, load.compute_seconds)
    return [
        f"{office.saved:,}/{office.micro_batches:,}" if office.micro_batches else NOTHING,
        answers(office.answers),
        " to ".join(figure(loss, ".3f") for loss in losses[: 1 + bool(office.loss_after)]),
        printable(office.server or NOTHING),
        *(duration(seconds or None) for seconds in stages),
    ]


def servers(status: Status) -> list[ServerStatus]:
    """In a steady order, with server-2 before server-10."""
    return sorted(status.servers, key=lambda server: (len(server.name), server.name))


def server_name(server: ServerStatus, status: Status) -> str:
    roles = (["leader"] if server.name == status.leader else []) + (["slow"] if server.slow else [])
    roles = roles if server.state == "serving" else [server.state]
    return printable(server.name) + (f" ({', '.join(roles)})" if roles else "")


def server_cells(server: ServerStatus) -> list[str]:
    load = server.load
    return [
        f"{server.clients:,}",
        f"{load.busy_share:.0%}",
        f"{load.held_bytes / 2**20:,.1f}/{load.budget_bytes / 2**20:,.0f} MiB",
        f"{load.rss_bytes / 2**20:,.0f} MiB",
        *(f"{count:,}" for count in (load.refused, load.dropped_stale, load.abandoned)),
    ]
