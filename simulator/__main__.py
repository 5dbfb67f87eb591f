"""Runs a range of seeds: python -m simulator FIRST STOP [OPTIONS]."""

import argparse
from collections import Counter
from functools import partial
from multiprocessing import Pool

from simulator.absences import simulate_absences
from simulator.deaths import simulate_deaths
from simulator.membership import simulate_membership
from simulator.mixed import simulate_mixed
from simulator.rounds import simulate_rounds
from simulator.scenario import draw, draw_with_lag, draw_with_loans
from simulator.world import simulate

DRAWS = {
    "lag": (draw_with_lag, "jobs with a train.max_lag"),
    "loans": (draw_with_loans, "jobs whose passes are lent"),
}
FAMILIES = {
    "membership": (simulate_membership, "restarts, sick servers, sites and outages"),
    "deaths": (simulate_deaths, "survivors that keep their work"),
    "absences": (simulate_absences, "offices that keep hours"),
    "rounds": (simulate_rounds, "offices that teach chats again"),
    "mixed": (simulate_mixed, "any of those together, with dismissals and changed settings"),
}


def try_seed(seed: int, kind: str | None, clients: int | None) -> Counter[str]:
    drawn = DRAWS[kind][0] if kind in DRAWS else draw
    try:
        result = FAMILIES[kind][0](seed) if kind in FAMILIES else simulate(drawn(seed, clients))
    except Exception as error:  # a core that raises has failed as well
        print(f"seed {seed}: {type(error).__name__}: {str(error)[:200]}", flush=True)
        return Counter(failed=1)
    return result.referee.counts + Counter([f"ended {result.status.ending}"])


def main() -> int:
    parser = argparse.ArgumentParser(prog="python -m simulator")
    parser.add_argument("first", type=int, help="the first seed")
    parser.add_argument("stop", type=int, help="one more than the last seed")
    parser.add_argument("--clients", type=int, help="default: drawn from each seed")
    kinds = parser.add_mutually_exclusive_group()
    for kind, (_, text) in (*DRAWS.items(), *FAMILIES.items()):
        kinds.add_argument(f"--{kind}", dest="kind", action="store_const", const=kind, help=text)
    parser.add_argument("--cores", type=int, default=1)
    options = parser.parse_args()
    seeds = range(options.first, options.stop)
    with Pool(options.cores) as pool:
        trying = partial(try_seed, kind=options.kind, clients=options.clients)
        totals = sum(pool.imap_unordered(trying, seeds), Counter[str]())
    print(f"{totals['failed']} of {len(seeds)} seeds failed.", dict(sorted(totals.items())))
    return int(totals["failed"] > 0)


if __name__ == "__main__":
    raise SystemExit(main())
