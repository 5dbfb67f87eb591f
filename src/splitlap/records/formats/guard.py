"""Lets one part of a file end its worker, and the rest be read by the next.

Native code cannot be interrupted, so a part that takes too long ends the process, as a crash does.
"""

from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import NamedTuple

from splitlap import host
from splitlap.records.document import Unusable

PART_SECONDS = 20  # of processor time
TOO_HARD = "crashed its reader, or needs too much time or memory; save it again or split it"


class Attempt(NamedTuple):
    note: Path | None = None  # names the part in hand, for whoever outlives the worker
    fatal: tuple[str, ...] = ()  # parts that have ended one


attempt: Attempt | None = None  # set only in a worker


@contextmanager
def part(place: str) -> Iterator[None]:
    if attempt is None:
        yield
        return
    if place in attempt.fatal:
        raise Unusable(TOO_HARD)
    _begin(attempt.note, place, PART_SECONDS)
    try:
        yield
    finally:
        _begin(attempt.note, "", 0)


def _begin(note: Path | None, place: str, seconds: int) -> None:
    host.allow_time("part", seconds)
    if note:
        with suppress(OSError):
            note.write_text(place, "utf-8")
