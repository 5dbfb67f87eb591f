"""What an office's commands find out, as values. The office's page listens, and nothing else.

Some of it has real names, so it is never logged.
"""

from collections.abc import Callable, Iterable
from typing import Literal

from msgspec import Struct

from splitlap.client.state import State
from splitlap.protocol.messages import Settings
from splitlap.protocol.status import Activity
from splitlap.records.documents import Report

Verdict = Literal["ok", "note", "STALE", "FAILED"]


class Finding(Struct, frozen=True, tag=True):
    verdict: Verdict
    subject: str
    text: str
    details: str = ""


class Read(Struct, frozen=True, tag=True):
    report: Report
    replaced: list[tuple[str, str, int]] = []  # kind, original and count; only for a new snapshot
    altered: dict[str, list[str]] = {}  # likewise: those of each plain chat, by its place


class Passage(Struct, frozen=True, tag=True):
    text: str
    held_out: bool


class Announced(Struct, frozen=True, tag=True):
    settings: Settings


class Withdrawn(Struct, frozen=True, tag=True):
    job: int  # whose model a removal has withdrawn


class Reread(Struct, frozen=True, tag=True):
    """The servers have accepted the reread that the client was started with."""


class Busy(Struct, frozen=True, tag=True):
    activity: Activity | None


class Progress(Struct, frozen=True, tag=True):
    saved: int
    total: int
    of_job: float | None


class Scored(Struct, frozen=True, tag=True):
    loss: float | None  # on held-out text
    loss_before: float | None
    right: int
    fixed: int  # all of its chats. Pages have stored this name


News = Finding | Read | Passage | Announced | Withdrawn | State | Reread | Busy | Progress | Scored

listeners: list[Callable[[News], None]] = []


def tell(news: News) -> None:
    for listener in listeners:
        listener(news)


def tell_each(items: Iterable[News]) -> None:
    """Leaves them unmade if nobody listens."""
    if listeners:
        for news in items:
            tell(news)
