"""Runs a range of seeds: python -m simulator FIRST STOP [OPTIONS]."""

import argparse
from collections import Counter
from functools import partial
from multiprocessing import Pool

from simulator.absences import simulate_absences
from simulator.deaths import simulate_deaths
from simulator.membership import simulate_membership
from simulator.rounds import simulate_rounds
from simulator.scenario import draw, draw_with_lag, draw_with_loans
from simulator.world import simulate


def try_seed(
    seed: int,
    clients: int | None,
    membership: bool,
    lag: bool,
    loans: bool,
    deaths: bool,
    absences: bool,
    rounds: bool,
) -> Counter[str]:
    drawn = draw_with_loans if loans else draw_with_lag if lag else draw
    own = simulate_deaths if deaths else simulate_membership if membership else None
    own = simulate_rounds if rounds else simulate_absences if absences else own
    try:
        result = own(seed) if own else simulate(drawn(seed, clients))
    except Exception as error:  # a core that raises has failed as well
        print(f"seed {seed}: {type(error).__name__}: {str(error)[:200]}", flush=True)
        return Counter(failed=1)
    return result.referee.counts + Counter([f"ended {result.status.ending}"])


def main() -> int:
    parser = argparse.ArgumentParser(prog="python -m simulator")
    parser.add_argument("first", type=int, help="the first seed")
    parser.add_argument("stop", type=int, help="one more than the last seed")
    parser.add_argument("--clients", type=int, help="default: drawn from each seed")
    parser.add_argument(
        "--membership", action="store_true", help="restarts, sick servers, sites and outages"
    )
    parser.add_argument("--lag", action="store_true", help="jobs with a train.max_lag")
    parser.add_argument("--loans", action="store_true", help="jobs whose passes are lent")
    parser.add_argument("--deaths", action="store_true", help="survivors that keep their work")
    parser.add_argument("--absences", action="store_true", help="offices that keep hours")
    parser.add_argument("--rounds", action="store_true", help="offices that teach chats again")
    parser.add_argument("--cores", type=int, default=1)
    options = parser.parse_args()
    seeds = range(options.first, options.stop)
    with Pool(options.cores) as pool:
        counts = pool.imap_unordered(
            partial(
                try_seed,
                clients=options.clients,
                membership=options.membership,
                lag=options.lag,
                loans=options.loans,
                deaths=options.deaths,
                absences=options.absences,
                rounds=options.rounds,
            ),
            seeds,
        )
        totals = sum(counts, Counter[str]())
    print(f"{totals['failed']} of {len(seeds)} seeds failed.", dict(sorted(totals.items())))
    return int(totals["failed"] > 0)


if __name__ == "__main__":
    raise SystemExit(main())
