"""Tells an exception of the protocol's rules, which is a bug of theirs, from any other.

Such rules are left half changed, so their generation ends, and its unsaved work is not kept. The
process stays up, or the same state would kill each leader in turn. The next leader counts the
defect in the commit record, and `protocol/lifecycle/endings.py` says when that ends the job.
"""

from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from traceback import walk_tb

from splitlap import protocol
from splitlap.errors import UserError

RULES = Path(protocol.__file__).parent


def defect_of(error: BaseException) -> str:
    """Names its type and place, if it came from the rules. Its text may be private."""
    frames = ((Path(x.f_code.co_filename), line) for x, line in walk_tb(error.__traceback__))
    places = [f"{x.relative_to(RULES)}:{line}" for x, line in frames if x.is_relative_to(RULES)]
    if not places or isinstance(error, MemoryError | UserError):
        return ""
    return f"{type(error).__name__} at {places[-1]}"


@contextmanager
def guard(fail: Callable[[BaseException], None]) -> Iterator[None]:
    """For calls into the rules whose exception no poller would see, as in a peer's handler."""
    try:
        yield
    except Exception as error:
        if not defect_of(error):
            raise
        fail(error)
