"""What a lost server costs, in the simulator's virtual time: server_loss.py SHAPE LOSSES SEED.

It uses nothing that only one design has, so it runs on either one's source.
"""

import json
import sys
from collections import Counter
from dataclasses import replace
from random import Random

from splitlap.job import Train
from splitlap.lab.simulator.scenario import TOKENS, Fault, OfficeSpec, Scenario, make_job
from splitlap.lab.simulator.world import World

OFFICES, SERVERS, LOSS_GAP_SECONDS, DOWN_SECONDS = 400, 16, 180, 10
# Micro-batches an office, and seconds: between checkpoints, of a server's pass, of an office's.
SHAPES = {
    "churn": (100, 10, 0.04, 0.01),
    "churn-long": (200, 10, 0.04, 0.01),
    "quillmark": (36, 60, 0.15, 0.1),
    "quillmark-long": (108, 60, 0.15, 0.1),
}


def scenario(shape: str, losses: int, seed: int) -> Scenario:
    work, interval, server_pass, office_pass = SHAPES[shape]
    rng = Random(seed)
    offices = tuple(
        OfficeSpec(f"client-{n}", work, 1, rng.uniform(0.08, 0.3), rng.uniform(20, 50) * 1e6 / 8)
        for n in range(OFFICES)
    )
    offices = tuple(replace(office, compute=office_pass) for office in offices)
    # Even a run with no loss has a fault, so that the referee judges all runs alike.
    faults = [Fault("lose_connection", 1)]
    if shape.startswith("churn"):
        kills = [at for at in range(30, 2 * work, 30) for _ in range(OFFICES // 100)]
        faults += [Fault("crash", at, 1, rng.randrange(OFFICES)) for at in kills]
    first = 70 + interval * (seed % 4 + 0.5) / 4  # four seeds cover a checkpoint's interval
    for at in range(losses):
        when = first + at * LOSS_GAP_SECONDS
        faults.append(Fault("crash_server", when, DOWN_SECONDS, rng.randrange(SERVERS)))
    job = make_job(Train(sequence_length=TOKENS), every_seconds=interval)
    plain = Scenario(job, offices, SERVERS, tuple(faults), server_compute=server_pass, seed=seed)
    if shape.startswith("churn"):
        return plain
    return replace(
        plain, costs=replace(plain.costs, gradient_bytes=400_000, contribution_bytes=1_200_000)
    )


def main(shape: str, losses: int, seed: int) -> None:
    world = World(scenario(shape, losses, seed))
    result = world.run()
    events = [event for log in result.events.values() for event in log]
    counts = Counter((event["event"], event.get("side")) for event in events)
    applies = [e for e in events if e["event"] == "apply" and e["side"] == "server"]
    stepped = {(event["generation"], event["applied_at"]) for event in applies}
    saved = result.status.saved
    figures = {
        "seconds": round(max(event["time"] for event in applies), 1),
        "saved": saved,
        "trips_redone": len(applies) + counts["replay", "server"] - saved,
        "trips_cut_short": counts["accept", None] - len(applies) - counts["replay", "server"],
        "versions_lost": len(stepped) - len({version for _, version in stepped}),
    }
    print(json.dumps({"shape": shape, "losses": losses, "seed": seed} | figures))


if __name__ == "__main__":
    main(sys.argv[1], int(sys.argv[2]), int(sys.argv[3]))
