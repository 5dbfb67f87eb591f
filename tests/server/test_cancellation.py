"""SIGTERM cancels a node's tasks once, so none may miss it."""

import asyncio
import math
from types import SimpleNamespace

from splitlap.server.node import Node
from splitlap.server.tier import Tier


def test_a_server_that_holds_an_office_does_not_miss_a_cancellation_as_the_wait_ends():
    async def is_cancelled():
        async def wait():
            task.cancel()

        watch = SimpleNamespace(commit=SimpleNamespace(ending=None), seen_at=math.inf)
        node = SimpleNamespace(tier=SimpleNamespace(member=None, wait=wait), watch=watch)
        channel = SimpleNamespace(closed=True)
        task = asyncio.create_task(Node._await_generation(node, channel, False))
        await asyncio.wait([task])
        return task.cancelled()

    assert asyncio.run(is_cancelled())


def test_a_loop_that_closes_during_a_generations_task_logs_no_error(caplog):
    async def leave_one_running():
        Tier._spawn(tier, asyncio.Event().wait())
        await asyncio.sleep(0)

    tier = SimpleNamespace(_tasks=set())
    asyncio.run(leave_one_running())
    assert not [record for record in caplog.records if "_spawn" in record.getMessage()]
