"""A tier whose servers are threads, with real TLS between them."""

import asyncio
import secrets
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import asynccontextmanager, closing

import uvloop

from splitlap.server.collective import Meeting
from splitlap.wire.connect import listen
from splitlap.wire.credentials import Authority, Identity, SelfIssuedCredentials

HOST = "127.0.0.1"
FOR_EVER = 3600  # a test that had to wait for this timeout would fail by its own
ROOT = Authority.create()


def credentials_of(name, root=ROOT):
    return SelfIssuedCredentials(root.text, root, Identity("server", name, secrets.token_hex(16)))


@asynccontextmanager
async def doors(size):
    """Yields each server's `Meeting`, and the addresses by name."""
    meetings, members, listeners = [], {}, []
    for rank in range(size):
        credentials = credentials_of(f"server-{rank}")
        meetings.append(Meeting(credentials))

        async def admit(channel, meeting=meetings[-1]):
            meeting.admit(channel)

        listeners.append(await listen(HOST, 0, credentials, admit, lambda _: 30))
        members[f"server-{rank}"] = f"{HOST}:{listeners[-1].port}"
    try:
        yield meetings, members
    finally:
        for listener, meeting in zip(listeners, meetings, strict=True):
            listener.close()
            meeting.clear()


def on_tier(size, work, timeout=FOR_EVER):
    """Runs `work(collective)` on each of `size` servers, and returns their results."""

    async def meet():
        async with doors(size) as (meetings, members):
            return await asyncio.gather(*(x.meet(1, members, "cpu", timeout) for x in meetings))

    def serve(collective):
        with closing(collective):
            result = work(collective)
            done.wait()
        return result

    done = threading.Barrier(size, timeout=60)
    with ThreadPoolExecutor(size) as pool:
        return list(pool.map(serve, uvloop.run(meet())))
