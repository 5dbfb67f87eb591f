"""Seeded jobs for the rules of membership, each with a limit on what its faults may cost.

Seeds take turns at four kinds: faults that must undo nothing, a sick server, a lost site, and all
of those on top of an ordinary seed's faults. `tier.py` has the checks that hold in any job.
"""

from dataclasses import replace
from math import log2
from random import Random

from simulator.referee import require
from simulator.scenario import TOKENS, Fault, OfficeSpec, Scenario, draw, make_job
from simulator.world import Result, World
from splitlap.job import Train

LONGEST_RIDDEN_SECONDS = 280
SETTLE_SECONDS = 45


def simulate_membership(seed: int) -> Result:
    """Raises `Violation` as soon as a promise or a limit is broken."""
    kind = (_harmless, _sick_server, _lost_site, _storm)[seed % 4]
    return kind(seed, Random(f"membership {seed}"))


def _harmless(seed: int, rng: Random) -> Result:
    """Planned stops, outages of the registry, and followers that lose it."""
    world = _endless_job(seed, rng, rng.choice([1, 2, 3, 5, 8]), rng.choice([0, 2]))
    tier = world.tier
    for kind in rng.choices(["restart", "restart", "outage", "cut off"], k=rng.randint(1, 3)):
        followers = [x for x in tier.servers if x != tier.registry.commit.leader]
        seconds = rng.choice([1, 5, 20, 60])
        if kind == "restart":
            for server in rng.sample(tier.servers, rng.choice([1, 1, len(tier.servers)])):
                tier.restart(server, seconds)
        elif kind == "outage":
            seconds = rng.choice([seconds] * 4 + [LONGEST_RIDDEN_SECONDS])
            if len(followers) > 2 and rng.random() < 0.8:  # a rival for the lapsed lease
                leave = rng.choice([tier.lose_registry, tier.restart, tier.restart])
                leave(rng.choice(followers), 30 + seconds - rng.choice([0, 3, 10]))
                run_for(world, 30)
            tier.stop_registry(seconds)
            _require_training(world)
            run_for(world, seconds)
            _require_training(world)
            seconds = 0
        elif followers:
            tier.lose_registry(rng.choice(followers), seconds)
        run_for(world, seconds + 5)
        await_all(world)
        require(not tier.failures, "cost", "the {} undid work", kind)
    return end(world)


def _require_training(world: World) -> None:
    applied = world.referee.counts["apply"]
    run_for(world, 10)
    require(world.referee.counts["apply"] > applied, "cost", "an outage stopped the job")


def _sick_server(seed: int, rng: Random) -> Result:
    """One server, leader or not, fails again and again."""
    world = _endless_job(seed, rng, rng.choice([4, 5, 8]), 0)
    tier, clock = world.tier, world.clock
    sick = rng.choice([tier.registry.commit.leader, *tier.servers[:2]])
    fault, seconds, gap = rng.choice(
        [(tier.crash, 3, 5), (tier.pause, 4, 7), (tier.pause, 8, 30), (tier.partition, 4, 7)]
    )
    lasts, hits, was_named = rng.choice([100, 100, 450]), 0, False
    until, changes_leader = clock.now + lasts, rng.random() < 0.3
    while clock.now < until:
        is_member = tier.processes[sick].member is not None
        if is_member:
            fault(sick, seconds)
            hits += 1
        run_for(world, gap if is_member else 2)
        assert tier.generation
        if f"{sick} sits out: it keeps" in tier.generation.host.rules.notice:
            was_named = True
            if changes_leader and tier.generation.is_running and rng.random() < 0.1:
                tier.restart(tier.generation.name, 1)
        blamed = {
            x for each in tier.processes.values() for x in each.rules.probation.out(clock.now)
        }
        require(blamed <= {sick}, "cost", "{} sat out for the faults of {}", blamed, sick)
    require(was_named, "cost", "the status never named {}", sick)
    tries = 1 + int(
        log2(1 + lasts / 60)
    )  # if the first term is a minute, and each is twice as long
    most = 3 * tries + 1 if seconds == 4 else tries + 2
    require(hits <= most, "cost", "{} failed {} times as a member in {} s", sick, hits, lasts)
    run_for(world, 10)
    while not ((led := tier.generation) and sick in {led.name, *led.host.rules.lineup.linked}):
        clock.step()
    tier.restart(sick, 1)  # the operator has mended it
    run_for(world, 5)
    await_all(world)
    return end(world)


def _lost_site(seed: int, rng: Random) -> Result:
    """A power cut of all servers, after which one site stays down for a while."""
    sites = rng.choice([2, 2, 3])
    world = _endless_job(seed, rng, rng.choice([6, 7, 9]), sites)
    tier, referee = world.tier, world.referee
    for _ in range(2):
        saved = referee.newest
        while referee.newest is saved:
            run_for(world, rng.uniform(0, 10))
        lost, saved = str(rng.randrange(sites)), referee.newest
        left = [x for x in tier.servers if tier.sites[x] != lost]
        for server in tier.servers:
            tier.lose_power(server, 1 if server in left else SETTLE_SECONDS)
        run_for(world, SETTLE_SECONDS - 1)
        assert tier.generation
        goes_on = referee.newest is not saved if len(left) >= 3 else tier.generation.is_running
        require(goes_on, "saved", "the job did not outlive site {}", lost)
        is_said = "Only site" in tier.generation.host.rules.notice
        require(is_said == (sites == 2), "cost", "the status is wrong about the sites")
        await_all(world)
    return end(world)


def _storm(seed: int, rng: Random) -> Result:
    scenario, servers = draw(seed // 4), rng.randint(1, 6)
    faults = [
        Fault(kind, rng.uniform(0, 20), rng.choice([0.1, 3, 15, 40, 400]), rng.randrange(10**6))
        for kind in rng.choices(["restart", "restart", "stop_registry"], k=rng.choice([1, 3, 6]))
    ]
    sites = tuple(rng.choices(["", "a", "b"][: rng.randint(1, 3)], k=servers))
    faults += scenario.faults
    return World(replace(scenario, servers=servers, sites=sites, faults=tuple(faults))).run()


def _endless_job(seed: int, rng: Random, servers: int, sites: int) -> World:
    """Returns it once it is training. Each site has a server, and the first may have most."""
    offices = [OfficeSpec(f"client-{n}", 10**5, rng.choice([0, 1]), rtt=0.6) for n in range(2)]
    train = Train(mode=rng.choice(["async", "sync"]), sequence_length=TOKENS, window=1)
    places = [*range(sites), *rng.choices([0, *range(sites)], k=servers - sites)]
    rng.shuffle(places)
    job, named = make_job(train, every_seconds=rng.choice([5, 10])), tuple(map(str, places))
    faults = (Fault("regroup", 2),)  # with none, the referee would allow no work to be sent again
    world = World(
        Scenario(job, tuple(offices), servers, faults, sites=named if sites else (), seed=seed)
    )
    while not (world.tier.generation and world.tier.generation.number > 1):
        world.clock.step()
    run_for(world, rng.uniform(5, 20))
    return world


def run_for(world: World, seconds: float) -> None:
    until = world.clock.now + seconds
    while world.clock.now < until:
        world.clock.step()


def await_all(world: World) -> None:
    tier, until = world.tier, world.clock.now + SETTLE_SECONDS
    while not (tier.generation and len(tier.generation.serving) == len(tier.servers)):
        require(world.clock.now < until, "progress", "a healthy server was kept out")
        run_for(world, 1)


def end(world: World) -> Result:
    world.tier.stop_for_good()
    while world.tier.final is None:
        world.clock.step()
    return Result(world.tier.final, world.referee)
