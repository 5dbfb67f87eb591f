"""Tells a server that this office has come to train, and how far it is with getting ready."""

import asyncio
import time
from collections.abc import Iterator
from contextlib import contextmanager

from splitlap import activity
from splitlap.client.hours import Hours
from splitlap.protocol.messages import Arrive
from splitlap.protocol.status import Activity
from splitlap.wire.channel import Channel

FIRST_SECONDS, LONGEST_SECONDS = 2.0, 30.0  # between reports, each a write to the registry


def arrive(channel: Channel, hours: Hours, doing: Activity | None = None) -> None:
    channel.send(Arrive(hours.minutes, time.localtime().tm_gmtoff, doing))


@contextmanager
def telling_progress(channel: Channel, hours: Hours) -> Iterator[None]:
    """Reports each change of this process's activity, ever less often, and at last its end."""
    told = None

    async def keep_telling() -> None:
        nonlocal told
        gap = FIRST_SECONDS
        while True:
            await asyncio.sleep(gap)
            gap = min(1.25 * gap, LONGEST_SECONDS)
            if (doing := activity.current()) != told:
                arrive(channel, hours, told := doing)

    teller = asyncio.create_task(keep_telling())
    try:
        yield
    finally:
        teller.cancel()
        if told:
            arrive(channel, hours)
