"""A server that is slow for a while costs the tier little more than that while."""

from unittest.mock import patch

import pytest

from simulator.scenario import TOKENS, OfficeSpec, Scenario, make_job
from simulator.world import World
from splitlap.job import Train
from splitlap.protocol.leader.core import Leader


def run_while(world, condition):
    while condition():
        world.clock.step()
        assert world.clock.now < 2000


@pytest.mark.parametrize(("slowdown", "members"), [(1, 4), (10, 3)])
def test_a_server_that_recovers_before_the_tier_has_left_it_out_stays(slowdown, members):
    """The regrouping waits for a checkpoint that is under way, and its return cost a second one."""
    train = Train(sequence_length=TOKENS, window=2, batch=40, max_lag=2)
    offices = tuple(OfficeSpec(f"client-{n}", 10**4, 0, rtt=0.2) for n in range(16))
    world = World(Scenario(make_job(train), offices, 4, server_compute=0.3, block_bytes=4 * 10**8))
    tier = world.tier
    run_while(world, lambda: not (world.clock.now > 20 and tier.generation.leader.open))
    first, (leader, slow, *_) = tier.generation.number, tier.generation.servers
    tier.slow_down(slow, slowdown)
    with patch.object(Leader, "laggards", [slow]):  # as after a slow spell
        run_while(world, lambda: slow not in tier.processes[leader].rules.lineup.slow)
    told_at = world.clock.now
    run_while(world, lambda: world.clock.now < told_at + 200)
    assert (tier.generation.number, len(tier.generation.servers)) == (first + 1, members)
