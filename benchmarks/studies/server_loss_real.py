"""What lost servers cost real processes, counted from their logs: server_loss_real.py OUT SEED."""

import json
import sys
from collections import Counter
from pathlib import Path

from splitlap.job import Job, Model, with_settings
from splitlap.lab.audit_folder import audit_folder
from splitlap.lab.fault_plan import Fault, FaultPlan
from splitlap.lab.notes import write_case_notes
from splitlap.lab.run import run_job
from splitlap.learning.builtin import write_builtin_model
from splitlap.storage.events import read_events

SETTINGS = [
    *("train.sequence_length=64", "checkpoint.every_seconds=10", "local.servers=4"),
    *("local.rtt_ms=150", "local.loss_percent=0", "train.window=2"),
]


def main(out: Path, seed: int) -> None:
    write_builtin_model(out / "model", layers=2, width=32)
    write_case_notes(out / "offices", 6, 50, seed=1)
    job = Job(model=Model(name=str(out / "model")))
    job = with_settings(job, [f"local.data={out / 'offices'}", *SETTINGS])
    kills = tuple(
        Fault(kind="kill", target=target, on="apply", nth=nth + 70 * seed, seconds=5)
        for target, nth in (("server", 200), ("leader", 900), ("server", 1600))
    )
    summary = run_job(job, out / "run", faults=FaultPlan(seed=seed, fault=kills), progress=False)
    events = [event for node in out.glob("run/nodes/server-*") for event in read_events(node)]
    counts = Counter(event["event"] for event in events)
    stepped = {(e["generation"], e["applied_at"]) for e in events if e["event"] == "apply"}
    figures = {
        "ending": summary.ending,
        "saved": summary.saved,
        "losses": summary.rollbacks,
        "salvages": sum("salvaged" in event for event in events),
        "trips_redone": counts["apply"] + counts["replay"] - summary.saved,
        "versions_lost": len(stepped) - len({version for _, version in stepped}),
        "loss_after": summary.loss_after,
        "seconds": summary.seconds,
        "violations": len(audit_folder(out / "run").violations),
    }
    print(json.dumps(figures))


if __name__ == "__main__":
    main(Path(sys.argv[1]).resolve(), int(sys.argv[2]))
