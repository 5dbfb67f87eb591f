"""A skewed epoch on a real tier whose passes sleep as long as phi-1_5's, with or without lending.

python -m benchmarks.paced_loans DIR lends|alone [KEY=VALUE ...]

The largest of 40 offices has 15% of the text, as the largest of 400 has at a skew of 1.0.
"""

import sys
from collections import Counter
from pathlib import Path
from unittest.mock import patch

from benchmarks import paced_tier
from benchmarks.paced import started_by
from benchmarks.runs import events
from splitlap.job import Job, Model, with_settings
from splitlap.lab.notes import write_case_notes
from splitlap.lab.run import run_job
from splitlap.learning.builtin import write_builtin_model
from splitlap.operator.audit.folder import audit_folder
from splitlap.protocol.leader.broker import Broker

NOTES = 280
SETTINGS = [
    *("local.servers=16", "local.clients=40", "local.skew=0.75", "local.pseudonymise=false"),
    *("train.sequence_length=64", "train.epochs=1", "train.held_out_batches=0"),
    *("train.batch=32", "train.window=16", "train.max_lag=4"),
]
ENTRIES = {"lends": paced_tier.ENTRY, "alone": "benchmarks.paced_loans:alone"}


def alone(arguments: list[str]) -> int:
    with patch.object(Broker, "review", lambda *_: []):
        return paced_tier.node(arguments)


def measure(folder: Path, entry: str, settings: list[str]) -> str:
    write_builtin_model(folder / "model", layers=2, width=32)
    write_case_notes(folder, 1, NOTES, seed=1)
    data = f"local.data={folder / 'client-0/notes.jsonl'}"
    job = with_settings(Job(model=Model(name=str(folder / "model"))), [data, *SETTINGS, *settings])
    with started_by(entry):
        summary = run_job(job, folder / "run", progress=False)
    applied = [each for each in events(folder / "run", "server-*") if each["event"] == "apply"]
    times = [each["time"] for each in applied]
    rate = len(applied) / (max(times) - min(times))
    capacity = paced_tier.capacity(job.local.servers)
    largest = max(Counter(each["client"] for each in applied).values())
    return (
        f"{len(applied)} trips, {largest / len(applied):.1%} of them one office's, "
        f"{rate:.2f} trips/s, {capacity / rate:.2f} times the floor, "
        f"{sum('lender' in each for each in applied) / len(applied):.1%} lent, "
        f"{summary.rollbacks} rollbacks, {len(audit_folder(folder / 'run').violations)} violations"
    )


if __name__ == "__main__":
    print(sys.argv[2:], measure(Path(sys.argv[1]).resolve(), ENTRIES[sys.argv[2]], sys.argv[3:]))
