"""Jobs that draw each feature by itself, so that any two meet: the other families keep them apart.

Some faults come at a time, and some wait for a phase of the leader's. The referee's promises hold
in all of them, and so do the tier's limits on time.
"""

from collections.abc import Callable
from dataclasses import replace
from random import Random

from simulator.absences import DAY, OfficeHours, draw_absences
from simulator.deaths import DEATHS, TROUBLES
from simulator.rounds import check_trips, with_chats
from simulator.scenario import (
    MEMBERSHIP_FAULTS,
    ORDERS,
    Fault,
    Scenario,
    draw,
    draw_with_loans,
)
from simulator.world import Result, World
from splitlap.job import with_settings
from splitlap.protocol.leader.core import Leader

PHASES: dict[str, Callable[[Leader], object]] = {
    "round": lambda leader: leader.measures.is_in_round,
    "drain": lambda leader: leader.plan.draining,
    "scoring": lambda leader: leader.evaluator.scoring,
    "save": lambda leader: leader.open,
}
IN_A_PHASE = ("crash", "crash", "lose_connection", "crash_server", "restart", "stop", *ORDERS)
ARRIVALS = tuple(Fault("crash", at, 3, at // 2) for at in range(2, 120, 2))
WATCH_SECONDS = 0.2


def simulate_mixed(seed: int) -> Result:
    """Raises `Violation` as soon as a promise is broken."""
    rng = Random(f"mixed {seed}")
    has_hours = rng.random() < 0.4
    drawn = draw_absences(seed) if has_hours else rng.choice([draw, draw, draw_with_loans])(seed)
    scenario = _with_faults(_with_servers(_with_text(drawn, rng), rng), rng, has_hours)
    arrivals = ARRIVALS if rng.random() < 0.2 else ()
    scenario = replace(scenario, faults=(*scenario.faults, *arrivals))
    world = OfficeHours(scenario) if has_hours else World(scenario)
    world.tier.arrivals_until = max((each.at + each.seconds for each in arrivals), default=0)
    for _ in range(rng.choice([0, 2, 6])):
        _hit_in(world, PHASES[rng.choice([*PHASES, "round"])], _fault(rng, IN_A_PHASE, 2))
    result = World.run(world)  # a model may be withheld here, since servers die
    check_trips(scenario, result)
    return result


def _with_text(scenario: Scenario, rng: Random) -> Scenario:
    offices, job = scenario.offices, scenario.job
    if rng.random() < 0.6:
        offices = tuple(with_chats(each, rng) for each in offices)
    if rng.random() < 0.3:
        offices = tuple(replace(each, has_feedback=rng.random() < 0.6) for each in offices)
    if rng.random() < 0.5:
        job = with_settings(job, [f"train.max_lag={rng.choice([1, 3])}"])
    return replace(scenario, offices=offices, job=job)


def _with_servers(scenario: Scenario, rng: Random) -> Scenario:
    if rng.random() < 0.5:
        scenario = replace(scenario, servers=rng.randint(3, 6))
    if rng.random() < 0.4:
        sites = tuple(rng.choices("aab", k=scenario.servers))
        scenario = replace(scenario, sites=sites, site_delay=rng.choice([0, 0.05, 0.15]))
    if rng.random() < 0.3:
        scenario = replace(scenario, block_bytes=2**26, tier_rate=5e9)
    return replace(scenario, registry_delay=rng.choice([0, 0, 0.02, 0.2]))


def _with_faults(scenario: Scenario, rng: Random, has_hours: bool) -> Scenario:
    horizon = DAY if has_hours else 20
    faults = [*scenario.faults, Fault("lose_connection", 1)]  # so that work may be sent again
    for kinds in (*DEATHS, *TROUBLES), MEMBERSHIP_FAULTS, ("dismiss",), ("change_settings",):
        if rng.random() < 0.4:
            faults += [_fault(rng, kinds, horizon) for _ in range(rng.choice([1, 3]))]
    return replace(scenario, faults=tuple(faults))


def _fault(rng: Random, kinds: tuple[str, ...], within: float) -> Fault:
    seconds = rng.choice([0.1, 2, 2, 15])
    return Fault(rng.choice(kinds), rng.uniform(0, within), seconds, rng.randrange(10**6))


def _hit_in(world: World, is_in_phase: Callable[[Leader], object], fault: Fault) -> None:
    """The fault's time counts from when a leader is first seen in that phase."""
    tier = world.tier
    if tier.generation and (leader := tier.generation.host.rules.leader) and is_in_phase(leader):
        tier.process.after(fault.at, world.hit, fault)
    else:
        tier.process.after(WATCH_SECONDS, _hit_in, world, is_in_phase, fault)
