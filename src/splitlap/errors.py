"""The errors that are shown to people without a traceback."""

import errno


class UserError(Exception):
    """A mistake that the user can cure. The message names the cause and the cure."""


class RunError(Exception):
    """The run cannot go on, through no mistake of the user's."""


class Outage(RunError):
    """What is needed cannot be had now, and may be later."""


def is_disk_full(error: BaseException) -> bool:
    numbers = (getattr(each, "errno", None) for each in (error, error.__cause__))
    return any(number in (errno.ENOSPC, errno.EDQUOT) for number in numbers)
