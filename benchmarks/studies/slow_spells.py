"""What a spell of slowness costs the simulated tier, at the main job's times.

python -m benchmarks.studies.slow_spells. See journal/slow-for-a-while.md.
"""

from dataclasses import replace
from statistics import fmean

from simulator.scenario import TOKENS, TRIP_BYTES, OfficeSpec, Scenario, make_job
from simulator.world import World
from splitlap.job import Train
from splitlap.protocol.shard.admission import Costs

SERVERS, OFFICES, LANES, PASS_SECONDS = 8, 200, 4, 2
BEGINS, ENDS = 60, 300  # seconds
SEEDS = range(3)


def calm_world(seed: int) -> World:
    train = Train(sequence_length=TOKENS, batch=8 * SERVERS, max_lag=3, max_staleness=15)
    offices = tuple(OfficeSpec(f"client-{n}", 1000, 0, 0.2, compute=0.2) for n in range(OFFICES))
    costs = Costs(TRIP_BYTES, 2 * TRIP_BYTES, TRIP_BYTES // 4, TRIP_BYTES, 1, LANES)
    timing = {"server_compute": PASS_SECONDS, "drafts": True, "seed": seed}
    world = World(Scenario(make_job(train), offices, SERVERS, (), costs, **timing))
    run_until(world, BEGINS)
    return world


def run_until(world: World, at: float) -> int:
    """Returns the most trips that the servers held at once."""
    most, counted_at = 0, 0.0
    while world.clock.now < at:
        world.clock.step()
        if (generation := world.tier.generation) and world.clock.now > counted_at + 0.5:
            sessions = (x for y in generation.members.values() for x in y.shard.sessions.values())
            most, counted_at = max(most, sum(len(x.trips) for x in sessions)), world.clock.now
    return most


def trips_since(world: World, at: float) -> int:
    lines = (line for each in world.referee.events.values() for line in each)
    return sum(x["event"] == "apply" and x["side"] == "server" and x["time"] > at for x in lines)


def slow_server(seed: int, times: float, seconds: float) -> int:
    world = calm_world(seed)
    world.tier.slow_down("server-3", times)
    run_until(world, min(ENDS, BEGINS + seconds))
    world.tier.slow_down("server-3", 1)
    run_until(world, ENDS)
    return trips_since(world, BEGINS)


def slow_offices(seed: int, pass_seconds: float, seconds: float) -> tuple[int, int]:
    """Returns the most trips that were held at once, and the trips made."""
    world, most = calm_world(seed), 0
    for compute, until in (pass_seconds, BEGINS + seconds), (0.2, BEGINS + seconds + 60):
        for (office,) in world.processes.values():
            office.spec = replace(office.spec, compute=compute)
        most = max(most, run_until(world, until))
    return most, trips_since(world, BEGINS)


def main() -> None:
    for times, seconds in (1, 0), (4, 10), (4, 40), (4, ENDS):
        trips = [slow_server(seed, times, seconds) for seed in SEEDS]
        print(f"a server {times} times as slow for {seconds} s: {fmean(trips):.0f} of {trips}")
    for each, seconds in (0.2, 20), (4, 20), (5, 40), (9, 9):
        runs = [slow_offices(seed, each, seconds) for seed in SEEDS]
        print(f"offices' passes of {each} s for {seconds} s, most held and trips: {runs}")


if __name__ == "__main__":
    main()
