"""Tells passing trouble from a mistake, and waits it out.

A path that is missing or empty may be mistyped, or on a share that is down. It is no mistake if
this office's client has started with it before.
"""

import errno
import logging
import os
import sqlite3
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import suppress
from pathlib import Path
from typing import TypeVar

from msgspec import Struct

from splitlap.client.release import note_life
from splitlap.errors import Outage, RunError, UserError
from splitlap.storage.files import encode_sealed, is_away, read_sealed, write_file

T = TypeVar("T")

REACHED = "reached.json"
FIRST_SECONDS, LONGEST_SECONDS = 2.0, 600.0
WILL_RETRY = "This may pass, so the client will try again: %s"
# What a full or failing disk gives, or a share whose server is away.
PASSING = {
    *(errno.ENOSPC, errno.EDQUOT, errno.EIO, errno.ESTALE, errno.ENODEV, errno.ETIMEDOUT),
    *(errno.EHOSTDOWN, errno.EHOSTUNREACH, errno.ENETDOWN, errno.ENETUNREACH, errno.ENOTCONN),
    errno.ECONNABORTED,
}

_log = logging.getLogger(__name__)


class _Reached(Struct):
    paths: list[bytes]


def _causes(error: BaseException | None) -> Iterator[BaseException]:
    """Yields an error, and each that was being handled when it arose."""
    while error is not None:
        yield error
        error = error.__context__


def _may_pass(error: BaseException) -> bool:
    """Tells whether the same thing may work later, with nothing changed by the user."""
    return any(
        isinstance(each, Outage)
        or (isinstance(each, OSError) and each.errno in PASSING)
        or getattr(each, "sqlite_errorcode", 0) & 0xFF
        in (sqlite3.SQLITE_FULL, sqlite3.SQLITE_IOERR)
        for each in _causes(error)
    )


def pauses() -> Iterator[float]:
    """Yields the seconds to wait before each further try."""
    pause = FIRST_SECONDS
    while True:
        yield pause
        pause = min(1.5 * pause, LONGEST_SECONDS)


def is_passing(error: Exception, reached: Sequence[Path]) -> bool:
    """`reached` has the office's paths that are known not to be mistyped."""
    unread = {str(each.filename) for each in _causes(error) if isinstance(each, FileNotFoundError)}
    # A mistake in one file is still a mistake while another is away.
    named = (each for each in reached if str(each) in str(error))
    return _may_pass(error) or any(str(each) in unread or is_away(each) for each in named)


def start_patiently(start: Callable[[list[Path]], T], node: Path, given: Sequence[Path]) -> T:
    """Calls `start`, with those of the `given` paths that are away, until it works or cannot."""
    known, reached, waits = _read_reached(node), reached_among(given, node), pauses()
    while True:
        try:
            started = start([*filter(is_away, reached)])
            break
        except (UserError, RunError, OSError) as error:
            if not is_passing(error, reached):
                raise
            _log.warning(WILL_RETRY, error)
            note_life(node)
            time.sleep(next(waits))
    if new := {_key(each) for each in given if each not in reached and os.path.exists(each)}:
        with suppress(OSError):  # the next start notes them
            write_file(node / REACHED, encode_sealed(_Reached(sorted(known | new))))
    return started


def reached_among(given: Sequence[Path], node: Path) -> tuple[Path, ...]:
    known = _read_reached(node)
    return tuple(each for each in given if _key(each) in known)


def _key(path: Path) -> bytes:
    return os.fsencode(os.path.abspath(path))


def _read_reached(node: Path) -> set[bytes]:
    try:
        return set(read_sealed(node / REACHED, _Reached).paths)
    except (OSError, ValueError):
        return set()
