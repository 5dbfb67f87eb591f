"""Says how far the boxes have got while a job starts, so that it does not read like an outage."""

from collections.abc import Sequence

from msgspec.structs import replace

from splitlap.operator.monitoring.words import NO_STATUS
from splitlap.protocol.status import Activity, ClientStatus, ServerStatus, Status, Step
from splitlap.text import counted, duration

STEPS: dict[Step, str] = {
    "model": "getting the model",
    "check": "checking the model",
    "text": "preparing its text",
    "layers": "loading its layers",
}


def in_words(activity: Activity) -> str:
    parts = [STEPS[activity.step]]
    if activity.percent is not None:
        parts.append(f"{activity.percent}% done")
    if activity.seconds_left:
        parts.append(f"about {duration(activity.seconds_left)} left")
    return ", ".join(parts)


def with_readiness(status: Status) -> Status:
    """Adds to the notice how many boxes are getting ready, and which has longest to go."""
    if status.ending:
        return status
    servers = _summary([x for x in status.servers if x.state == "starting"], "server")
    offices = _summary([x for x in status.clients if x.state == "preparing"], "office")
    notice = "" if servers and status.notice == NO_STATUS else status.notice
    return replace(status, notice=" ".join(filter(None, [notice, servers, offices])))


def _summary(boxes: Sequence[ClientStatus | ServerStatus], role: str) -> str:
    busy = {x.name: x.seen.activity for x in boxes if x.seen and x.seen.activity}
    if not busy:
        return ""
    last = max(busy, key=lambda name: busy[name].seconds_left or 0)
    return f"{counted(len(busy), role)} getting ready: {last} is {in_words(busy[last])}."
