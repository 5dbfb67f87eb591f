"""Seeded jobs in which servers die while enough survive to save the work since the last checkpoint.

A quarter have one death at a time, and a limit on what it may cost. A quarter have many, at the
worst moments, while offices come and go. The rest add such deaths to an ordinary seed's faults.
"""

from dataclasses import replace
from random import Random
from typing import Literal

from msgspec import structs

from simulator.membership import await_all, end, run_for
from simulator.referee import require
from simulator.scenario import (
    TOKENS,
    Fault,
    OfficeSpec,
    Scenario,
    draw,
    draw_with_lag,
    draw_with_loans,
    make_job,
)
from simulator.world import Result, World
from splitlap.job import Checkpoint, Train

CHURN_SECONDS = 40
MODES: list[Literal["async", "sync"]] = ["async", "sync"]
DEATHS = ("crash_server", "crash_in_step", "crash_in_step", "crash_in_commit", "lose_power")
TROUBLES = ("crash_in_salvage", "pause_in_salvage", "busy_disk", "fill_disk", "crash")


def simulate_deaths(seed: int) -> Result:
    """Raises `Violation` as soon as a promise or a limit is broken."""
    return (_one_at_a_time, _churn, _storm, _storm)[seed % 4](seed, Random(f"deaths {seed}"))


def _one_at_a_time(seed: int, rng: Random) -> Result:
    size, seconds = rng.choice([(10**5, 30), (120, 1000)])  # a short job must gather between cuts
    offices = [OfficeSpec(f"client-{n}", size, rng.choice([0, 1]), rtt=0.6) for n in range(3)]
    mode, every = rng.choice(MODES), rng.choice([1, 2])
    train = Train(mode=mode, sequence_length=TOKENS, window=1, merge_every=every)
    job = make_job(train, every_seconds=seconds)
    faults = (Fault("lose_connection", 1),)  # with none, no work could be sent again
    scenario = Scenario(job, tuple(offices), rng.choice([4, 5, 8]), faults, seed=seed)
    world = World(replace(scenario, block_bytes=rng.choice([2**16, 2**23, 2**26])))
    tier = world.tier
    while not world.referee.counts["apply"]:
        run_for(world, 1)
    for server in rng.sample(tier.servers, 2):
        await_all(world)
        run_for(world, rng.uniform(12, 30))
        lost, rollbacks, failures = tier.generation, tier.rollbacks, tier.failures
        assert lost
        rng.choice([tier.crash, tier.crash, tier.lose_power, tier.pause])(server, 20)
        while tier.generation is lost or tier.failures == failures:
            world.clock.step()
        undone = max(lost.replicas.shared) - world.referee.newest.merges
        how = "rolled back" if tier.rollbacks > rollbacks else "undid"
        require(undone <= 1, "cost", "the loss of {} {} {} merges", server, how, undone)
    return end(world)


def _churn(seed: int, rng: Random) -> Result:
    offices = tuple(OfficeSpec(f"client-{n}", 10**5, 0, rtt=0.1) for n in range(5))
    job = make_job(Train(sequence_length=TOKENS, window=2, batch=2, max_lag=rng.choice([0, 2])))
    kinds = ["crash"] * 60 + rng.choices([*DEATHS, *TROUBLES[:2], *["crash_in_step"] * 6], k=8)
    faults = [
        Fault(kind, rng.uniform(2, CHURN_SECONDS), rng.choice([0.1, 1]), rng.randrange(10**6))
        for kind in kinds
    ]
    faults.append(Fault("pause_in_step", rng.uniform(2, CHURN_SECONDS - 10), 7))
    if rng.random() < 0.5:  # two that miss a generation, and come back with an older one's merge
        at = rng.uniform(4, 10)
        faults += [Fault("pause_server", at, 12, target) for target in (0, 1)]
        faults.append(Fault("crash_server", at + 12, 5, 2))
    scenario = Scenario(
        job, offices, rng.choice([4, 6]), tuple(faults), tier_delay=0.005, seed=seed
    )
    scenario = replace(scenario, ledger_delay=rng.choice([0, 0, 0.5]))
    world = World(_of_any_size(scenario, rng))
    run_for(world, CHURN_SECONDS)
    return end(world)


def _storm(seed: int, rng: Random) -> Result:
    scenario = (draw, draw_with_lag, draw_with_loans)[seed % 3](seed // 3)
    kinds = rng.choices(DEATHS, k=rng.choice([1, 3, 5])) + rng.choices(TROUBLES, k=rng.randrange(6))
    faults = (
        Fault(kind, rng.uniform(2, 20), rng.choice([0.1, 3, 15, 60]), rng.randrange(10**6))
        for kind in kinds
    )
    job = rng.choice([scenario.job, structs.replace(scenario.job, checkpoint=Checkpoint())])
    servers, all_faults = rng.choice([3, 4, 4, 5, 6]), (*faults, *scenario.faults)
    scenario = replace(scenario, job=job, servers=servers, faults=all_faults)
    scenario = replace(scenario, ledger_delay=rng.choice([0, 0.3]))
    return World(_of_any_size(scenario, rng)).run()


def _of_any_size(scenario: Scenario, rng: Random) -> Scenario:
    """A large job takes a server back without a checkpoint."""
    return rng.choice([scenario, replace(scenario, block_bytes=2**26, tier_rate=5e9)])
