"""Tells the operator what kind of thing stopped this office. The details stay on the box."""

import asyncio
from collections.abc import Iterator
from contextlib import contextmanager, suppress

from splitlap.client.dialler import Dialler, Refusal
from splitlap.client.policy import JobDeclined
from splitlap.errors import UserError, is_disk_full
from splitlap.protocol import messages as m
from splitlap.records.report import NoUsableText, Report
from splitlap.wire.channel import ChannelClosed

CALL_SECONDS = 10.0


@contextmanager
def blaming(kind: m.TroubleKind) -> Iterator[None]:
    """Marks an error that passes through, unless a step inside has done so."""
    try:
        yield
    except Exception as error:
        vars(error).setdefault("trouble", kind)
        raise


def kind_of(error: Exception) -> m.TroubleKind:
    if is_disk_full(error):
        return "disk"
    # torch's allocator raises a plain RuntimeError.
    if isinstance(error, MemoryError) or "can't allocate memory" in str(error):
        return "memory"
    kind: m.TroubleKind = vars(error).get("trouble", "other")
    return kind


async def report(dialler: Dialler, error: Exception) -> None:
    """One try, on a new connection, since the error may have outlasted the old one."""
    if isinstance(error, Refusal | JobDeclined):  # the servers know
        return
    skipped = error.report if isinstance(error, NoUsableText) else Report()
    with suppress(ChannelClosed, UserError, TimeoutError):
        async with asyncio.timeout(CALL_SECONDS):
            channel, _ = await dialler.greet(dialler.address)
            channel.send(m.Trouble(kind_of(error), too_long=skipped.too_long))
            await channel.finish()
