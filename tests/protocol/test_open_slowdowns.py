"""What a slow server still costs. It has its line in the known issues. Time is virtual."""

from test_failover import members, run, times, world_of
from test_open_limits import expect, fails


@fails("every step waits for it until it sits out")
def test_one_of_four_servers_that_slows_tenfold_costs_no_more_than_a_quarter():
    world = run(world_of(4, offices=16, server_compute=0.05), 20)
    world.tier.slow_down(members(world)[1], 10)
    applied = times(run(world, 30), "apply")
    before, after = (sum(start <= at < start + 10 for at in applied) for start in (10, 20))
    assert before and after
    expect(after >= 0.75 * before)
