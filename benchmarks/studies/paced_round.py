"""Times a round's steps on sixteen real servers, whose passes sleep as long as phi-1_5's take.

    python -m benchmarks.studies.paced_round CORPUS OUT [--pupils 48] [--step 0.6]

It checks `round_pace.py` on real nodes and links. The model is tiny, and only a round is paced.
"""

import argparse
import json
import os
import random
import time
from collections import Counter
from pathlib import Path
from statistics import fmean
from typing import Any
from unittest.mock import patch

from msgspec.structs import replace

from benchmarks import paced_tier
from benchmarks.paced import started_by
from benchmarks.random_models import write_random_model
from splitlap.job import Job, Model, with_settings
from splitlap.lab import run
from splitlap.lab.faults.injector import Injector
from splitlap.lab.faults.plan import FaultPlan
from splitlap.lab.notes import write_case_notes
from splitlap.operator.audit.folder import audit_folder
from splitlap.operator.control import request_stop
from splitlap.protocol.status import Status
from splitlap.protocol.tier_messages import Plan
from splitlap.server.member import Member
from splitlap.server.worker import Done, Task
from splitlap.storage.events import read_events

OFFICES, FIRST_TIMED, TIMED = 64, 5, 20
SETTINGS = (
    *("train.sequence_length=128", "train.held_out_batches=1", "train.batch=128", "train.rounds=1"),
    *("train.max_lag=3", "checkpoint.every_seconds=600", "local.pseudonymise=false"),
    *("local.servers=16", "local.server_cores=1", "local.rtt_ms=[400,700]", "local.mbps=[20,50]"),
)


def node(arguments: list[str]) -> int:
    cost, hear, seconds = paced_tier.cost, Member.from_leader, float(os.environ["ROUND_STEP"])
    paced_tier.COSTS["anchor"], paced_tier.STEP_SECONDS = 0.95, 0

    def paced_cost(task: Task, done: Done) -> float:
        return cost(task, replace(done, rehearsed=None)) if paced_tier.STEP_SECONDS else 0

    def note_round(member: Member, message: Any) -> None:
        if isinstance(message, Plan):
            paced_tier.STEP_SECONDS = seconds if message.is_exact else 0
        hear(member, message)

    with (
        patch.object(paced_tier, "cost", paced_cost),
        patch.object(Member, "from_leader", note_round),
    ):
        return paced_tier.node(arguments)


def write_offices(folder: Path, pupils: int) -> None:
    write_case_notes(folder, OFFICES, 1, seed=1)
    draws = random.Random(1)
    for office in range(pupils):
        facts = [(f"Fee {office}-{number}", f"${draws.randrange(999)}") for number in range(3)]
        rows = ({"prompt": f"{x}{mark}", "completion": y} for x, y in facts for mark in "?.")
        (folder / f"client-{office}/fees.jsonl").write_text("\n".join(map(json.dumps, rows)))


def events_of_round(out: Path) -> list[dict[str, Any]]:
    events = [x for node in out.glob("nodes/server-*") for x in read_events(node)]
    first = min((x["generation"] for x in events if x["event"] == "round"), default=None)
    return [x for x in events if x["generation"] == first]


def steps_of(events: list[dict[str, Any]]) -> dict[int, float]:
    steps = (x for x in events if x["event"] == "step" and x["side"] == "server")
    return dict(sorted({x["number"]: x["time"] for x in steps}.items()))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("corpus", type=Path)
    parser.add_argument("out", type=Path)
    parser.add_argument("--pupils", type=int, default=48)
    parser.add_argument("--step", default="0.6", help="seconds")
    given = parser.parse_args()
    os.environ["ROUND_STEP"], out = given.step, given.out / "run"
    write_random_model("random-tiny-assistant", given.corpus, given.out / "model")
    write_offices(given.out / "offices", given.pupils)
    settings = [*SETTINGS, f"local.data={given.out / 'offices'}"]
    look_at = 0.0

    class Stopping(Injector):
        def tick(self, now: float, status: Status | None) -> None:
            nonlocal look_at
            if time.monotonic() > look_at:
                look_at = time.monotonic() + 5
                if len(steps_of(events_of_round(out))) > FIRST_TIMED + TIMED:
                    look_at = float("inf")
                    request_stop(out)

    with started_by("benchmarks.studies.paced_round:node"), patch.object(run, "Injector", Stopping):
        job = with_settings(Job(Model(str(given.out / "model"))), settings)
        run.run_job(job, out, faults=FaultPlan(), progress=False)
    steps = steps_of(events := events_of_round(out))
    timed = [*steps][FIRST_TIMED : FIRST_TIMED + TIMED]
    joined = Counter(x["event"] for x in events if x.get("applied_at") in timed)
    print(
        f"{fmean(steps[x] - steps[x - 1] for x in timed):.2f} s a step of "
        f"{joined['apply'] / TIMED:.1f} trips and {joined['anchor'] / TIMED:.1f} anchors. "
        f"The audit found {len(audit_folder(out).violations)} violations."
    )


if __name__ == "__main__":
    main()
