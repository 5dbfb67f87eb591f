"""The errors that are shown to people without a traceback."""

import errno
import sqlite3
from collections.abc import Iterator

# What a full or failing disk gives, or a share whose server is away.
PASSING = {
    *(errno.ENOSPC, errno.EDQUOT, errno.EIO, errno.ESTALE, errno.ENODEV, errno.ETIMEDOUT),
    *(errno.EHOSTDOWN, errno.EHOSTUNREACH, errno.ENETDOWN, errno.ENETUNREACH, errno.ENOTCONN),
    errno.ECONNABORTED,
}


class UserError(Exception):
    """A mistake that the user can cure. The message names the cause and the cure."""


class RunError(Exception):
    """The run cannot go on, through no mistake of the user's."""


class Outage(RunError):
    """What is needed cannot be had now, and may be later."""


def causes(error: BaseException | None) -> Iterator[BaseException]:
    """Yields an error, and each that was being handled when it arose."""
    while error is not None:
        yield error
        error = error.__context__


def may_pass(error: BaseException) -> bool:
    """Tells whether the same thing may work later, with nothing changed by the user."""
    return any(
        isinstance(each, Outage)
        or (isinstance(each, OSError) and each.errno in PASSING)
        or getattr(each, "sqlite_errorcode", 0) & 0xFF
        in (sqlite3.SQLITE_FULL, sqlite3.SQLITE_IOERR)
        for each in causes(error)
    )


def is_disk_full(error: BaseException) -> bool:
    numbers = (getattr(each, "errno", None) for each in (error, error.__cause__))
    return any(number in (errno.ENOSPC, errno.EDQUOT) for number in numbers)
