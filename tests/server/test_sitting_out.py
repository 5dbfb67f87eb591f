"""A server that knows that it sits out keeps no office waiting for a generation."""

import asyncio
from types import SimpleNamespace

import pytest

from simulator.scenario import TOKENS, OfficeSpec, Scenario, make_job
from simulator.world import World
from splitlap.job import Train
from splitlap.server.tier import Tier
from splitlap.storage.commit import Commit


def run(world, until):
    while world.clock.now < until:
        world.clock.step()


async def keeps_offices(rules, generation):
    """Asks a process that began in the current generation, and is not a member."""
    watch = SimpleNamespace(commit=Commit(generation=generation))
    own = {"_rules": rules, "_invited_to": generation, "_change": asyncio.Event()}
    waiting = asyncio.create_task(Tier.wait(SimpleNamespace(member=None, watch=watch, **own)))
    await asyncio.sleep(0)
    return not waiting.done()


@pytest.mark.parametrize("crashes", [1, 2])
def test_only_a_restarted_server_that_may_join_lets_offices_wait(crashes):
    job = make_job(Train(sequence_length=TOKENS), every_seconds=5)
    run(world := World(Scenario(job, (OfficeSpec("client-0", 10**4, 0, rtt=0.5),), 4)), 10)
    server = list(world.tier.generation.servers)[-1]
    for _ in range(crashes):
        run(world, world.clock.now + 10)
        world.tier.crash(server, 3)
    run(world, world.clock.now + 5)
    rules = world.tier.processes[server].rules
    assert asyncio.run(keeps_offices(rules, world.tier.generation.number)) == (crashes == 1)
