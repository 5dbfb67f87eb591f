"""Runs a job, and reads from its logs what its summary does not say."""

import math
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import msgspec
import numpy as np

from splitlap.job import Job
from splitlap.lab.faults.plan import FaultPlan
from splitlap.lab.run import run_job
from splitlap.lab.summary import Summary
from splitlap.operator.audit.folder import audit_folder
from splitlap.operator.status import read_status
from splitlap.storage.events import read_events

# A client's step is timed without the pipeline's filling and draining.
STEADY = (0.1, 0.9)


def train(job: Job, folder: Path, faults: FaultPlan | None = None) -> dict[str, Any]:
    summary = run_job(job, folder, faults=faults)
    if summary.ending == "stopped":
        raise KeyboardInterrupt
    return run_figures(summary, folder)


def endure(job: Job, folder: Path, faults: FaultPlan) -> dict[str, Any]:
    return train(job, folder, faults) | fault_figures(folder)


def fault_figures(folder: Path) -> dict[str, float]:
    return _seconds_to_resume(folder) | {"rss_growth": _server_rss_growth(folder)}


def run_figures(summary: Summary, folder: Path) -> dict[str, Any]:
    """The summary, and more. Every run is audited, since a fast run may be a wrong one."""
    violations = audit_folder(folder).violations
    notes = [f"the audit found: {each.message}" for each in violations[:3]]
    if not summary.succeeded:
        notes.append(summary.describe().splitlines()[0])
    if missed := {fault["kind"] for fault in fault_events(folder) if fault["event"] == "missed"}:
        notes.append(f"the job ended before these faults: {', '.join(sorted(missed))}")
    status = read_status(folder)
    clients = status.clients if status else []
    return {
        **msgspec.to_builtins(summary),
        **from_logs(folder),
        "client_saved": {client.name: client.saved for client in clients},
        "bottleneck": status.bottleneck if status else None,
        "violations": len(violations),
        "notes": notes,
    }


def events(folder: Path, nodes: str = "*") -> Iterator[dict[str, Any]]:
    for node in folder.glob(f"nodes/{nodes}"):
        yield from read_events(node)


def fault_events(folder: Path) -> list[dict[str, Any]]:
    file = folder / "faults.jsonl"
    return msgspec.json.Decoder().decode_lines(file.read_bytes()) if file.exists() else []


def from_logs(folder: Path) -> dict[str, Any]:
    accepted: dict[tuple[str, int, int], float] = {}
    finished: dict[tuple[str, int, int], float] = {}
    ages: dict[str, list[int]] = defaultdict(list)
    for event in events(folder):
        if event["event"] in ("accept", "apply"):
            step, at = (event["client"], event["epoch"], event["index"]), event["time"]
            if event["event"] == "accept":
                accepted[step] = min(at, accepted.get(step, at))
                continue
            ages[event["side"]].append(event["applied_at"] - event["computed_at"])
            if event["side"] == "client":
                finished[step] = at
    if not finished:
        return {}
    trips = [at - accepted[step] for step, at in finished.items() if step in accepted]
    return {
        "accepted": len(accepted),
        "training_seconds": max(finished.values()) - min(accepted.values()),
        "step_seconds": _step_seconds(finished),
        "trip_median_seconds": float(np.median(trips)),
        "trip_p99_seconds": float(np.quantile(trips, 0.99)),
        **{f"{side}_median_age": float(np.median(ages[side])) for side in ages},
        **{f"{side}_mean_age": float(np.mean(ages[side])) for side in ages},
    }


def _step_seconds(finished: dict[tuple[str, int, int], float]) -> dict[str, float]:
    begin, end = np.quantile(list(finished.values()), STEADY)
    times = defaultdict(list)
    for (client, _, _), at in finished.items():
        if begin <= at <= end:
            times[client].append(at)
    return {name: (max(at) - min(at)) / (len(at) - 1) for name, at in times.items() if len(at) > 1}


def _seconds_to_resume(folder: Path) -> dict[str, float]:
    """For each kind of fault on a server, the longest wait for the next generation's updates."""
    began: dict[int, float] = {}
    for event in events(folder, "server-*"):
        if event["event"] == "apply":
            began[event["generation"]] = min(
                event["time"], began.get(event["generation"], math.inf)
            )
    ended = max(event["time"] for event in events(folder, "server-*"))
    longest: dict[str, float] = {}
    for fault in fault_events(folder):
        if fault["event"] == "begin" and fault["nodes"][0].startswith("server"):
            resumed = min((at for at in began.values() if at > fault["time"]), default=ended)
            longest[fault["kind"]] = max(resumed - fault["time"], longest.get(fault["kind"], 0))
    return longest


def _server_rss_growth(folder: Path) -> float:
    """The worst server's peak in the run's last third, over its peak in the third before."""
    growths = []
    for server in folder.glob("nodes/server-*"):
        sizes = [event["rss_bytes"] for event in read_events(server) if event["event"] == "load"]
        _, middle, last = np.array_split(sizes, 3)
        growths.append(float(last.max() / middle.max() - 1))
    return max(growths)
