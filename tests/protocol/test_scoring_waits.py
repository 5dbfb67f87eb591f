"""What a scoring may hold up, and for how long. Time is virtual."""

from dataclasses import replace

from test_failover import JOB, members, run, times

from simulator.scenario import TOKENS, OfficeSpec, Scenario, draw, make_job
from simulator.world import World
from splitlap.job import Train


def until(world, condition):
    """Returns the seconds that it took."""
    began = world.clock.now
    while not condition():
        assert world.clock.now < began + 1000
        run(world, world.clock.now + 1)
    return world.clock.now - began


def slow_to_score(servers=4, rtt=0.1):
    """Returns a job whose scorings take a minute or two, once the first has ended."""
    specs = tuple(OfficeSpec(f"client-{n}", 10**4, 8, rtt=rtt) for n in range(32))
    costs = replace(Scenario(JOB, specs).costs, pass_size=1)
    job = make_job(Train(sequence_length=TOKENS, window=1, batch=16), every_seconds=30)
    world = run(World(Scenario(job, specs, servers, costs=costs, server_compute=0.8)), 20)
    until(world, lambda: times(world, "evaluate"))
    return world


def amid_a_scoring(**given):
    world = slow_to_score(**given)
    evaluator = world.tier.generation.leader.evaluator
    evaluator.due_at = world.clock.now
    until(world, lambda: evaluator.scoring)
    return world


def test_a_restarted_server_does_not_wait_for_the_scoring_and_the_scores_still_come():
    world = amid_a_scoring()
    tier, scored = world.tier, len(times(world, "evaluate"))
    tier.crash(members(world)[1], 20)
    run(world, world.clock.now + 20)
    assert len(members(world)) == 3 and tier.generation.leader.evaluator.scoring
    assert until(world, lambda: len(members(world)) == 4) < 45
    until(world, lambda: len(times(world, "evaluate")) > scored)
    assert (len(tier.generation.leader.history.latest), tier.failures) == (32, 1)


def test_servers_that_keep_joining_cannot_cut_every_scoring_short():
    world = amid_a_scoring(servers=16, rtt=6)
    tier, scored = world.tier, len(times(world, "evaluate"))
    for turn, server in enumerate(members(world)[3:]):
        tier.crash(server, 40 + 40 * turn)
    until(world, lambda: len(times(world, "evaluate")) > scored)
    assert 6 < len(members(world)) < 15


def test_a_generation_scores_nothing_before_its_first_office_is_back():
    """That would mark its start as scored, and the real scoring would then hold up every save."""
    world = slow_to_score(servers=16, rtt=6)
    for server in members(world)[3:]:
        world.tier.crash(server, 1000)
    leader = run(world, world.clock.now + 10).tier.generation.leader
    assert leader.generation == 2 and not leader.directory.answered
    assert leader.history.latest_checkpoint < leader.measures.record.number


def test_a_stop_gives_a_hung_office_three_rounds_in_all():
    """It had three for the base model, one to catch up and three for the last checkpoint."""
    World(draw(965)).run()
