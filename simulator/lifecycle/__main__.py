"""Runs a range of seeds: python -m simulator.lifecycle FIRST STOP."""

import sys
from collections import Counter

from simulator.lifecycle.referee import Broken
from simulator.lifecycle.world import simulate


def main(seeds: range) -> int:
    totals: Counter[str] = Counter()
    for seed in seeds:
        try:
            totals += simulate(seed) + simulate(seed, has_one_clock=True)
        except Broken as error:
            print(f"seed {seed}: {error}", flush=True)
            totals["failed"] += 1
    print(f"{totals['failed']} of {len(seeds)} seeds failed.", dict(sorted(totals.items())))
    return int(totals["failed"] > 0)


if __name__ == "__main__":
    is_understood = len(sys.argv) == 3 and all(map(str.isdecimal, sys.argv[1:]))
    raise SystemExit(main(range(*map(int, sys.argv[1:]))) if is_understood else __doc__)
