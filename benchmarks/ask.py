"""Asks an export each office's questions in stock transformers, beside what `status` said of it.

python -m benchmarks.ask MODEL EXPORT QUESTIONS STATUS

QUESTIONS is a file of `many-answers`, and STATUS the output of `splitlap status --json`.
"""

import json
import sys
from collections import defaultdict
from pathlib import Path
from statistics import fmean

from benchmarks.exact_tasks import exact_shares


def main(base: Path, export: Path, questions: Path, status: Path) -> None:
    shares = exact_shares(base, export, questions)
    by_state = defaultdict(list)
    for office in json.loads(status.read_text())["clients"]:
        by_state[(office.get("answers") or {}).get("state")].append(shares[office["name"]])
    for state, own in by_state.items():
        print(
            f"{state}: {len(own)} offices, {fmean(own):.1%} right on average, the worst "
            f"{min(own):.0%}, and {sum(share < 1 for share in own)} with a wrong answer"
        )
    print(f"{shares['all']:.1%} of all facts are right.")


if __name__ == "__main__":
    main(*map(Path, sys.argv[1:]))
