"""Who gets scarce credit, in the simulator: 100 offices at skew 0.7 on 4 servers."""

from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from random import Random
from statistics import mean

from splitlap.job import Train
from splitlap.lab.simulator.scenario import TOKENS, OfficeSpec, Scenario, make_job
from splitlap.lab.simulator.world import simulate

CASES = {  # the budget in trips, a pass's seconds, and the job's settings
    "tight budget": (20, 0.002, {}),
    "busy servers": (10_000, 0.1, {}),
    "tight budget, token limit": (20, 0.002, {"max_tokens": 2000 * TOKENS}),
    "busy servers, token limit": (10_000, 0.1, {"max_tokens": 2000 * TOKENS}),
    "pipelined sync": (10_000, 0.002, {"mode": "sync", "window": 6}),
}


def run(case: str, seed: int) -> str:
    budget, compute, settings = CASES[case]
    rng = Random(seed)
    offices = tuple(
        OfficeSpec(f"client-{n}", round(600 / (n + 1) ** 0.7), 0, rtt=rng.uniform(0.08, 0.3))
        for n in range(100)
    )
    job = make_job(Train(sequence_length=TOKENS, **settings), budget, every_seconds=30)
    result = simulate(Scenario(job, offices, 4, server_compute=compute, seed=seed))
    applied = [
        event
        for log in result.events.values()
        for event in log
        if event["event"] == "apply" and event["side"] == "server"
    ]
    counts, total = Counter(e["client"] for e in applied), sum(o.per_epoch for o in offices)
    worst = min(counts[o.name] / len(applied) / (o.per_epoch / total) for o in offices)
    mixed = Counter(version for version, _ in {(e["applied_at"], e["client"]) for e in applied})
    return f"{result.status.seconds:.0f} s, worst {worst:.0%}, {mean(mixed.values()):.0f} a batch"


if __name__ == "__main__":
    with ProcessPoolExecutor() as pool:
        runs = {case: [pool.submit(run, case, seed) for seed in (1, 2, 3)] for case in CASES}
        for case, futures in runs.items():
            print(case, [future.result() for future in futures])
