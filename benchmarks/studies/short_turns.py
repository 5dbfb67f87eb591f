"""What real nodes learn when two shifts' hours end after so many trips.

python -m benchmarks.studies.short_turns DIR TASK FIRST TRIPS [SETTING...]

TASK is `lone`, or a corpus of prose to set against German. FIRST lists the offices of the first
shift, as in 0,2. TRIPS lists each turn's trips. A later turn lasts until it can go no further.
The offices announce the end of their first turn, unless its trips are given as a negative number.
"""

import os
import sys
from pathlib import Path
from unittest.mock import patch

from benchmarks.kinds import gains, write_kinds
from benchmarks.lone_answer import right_answers, write_offices
from benchmarks.paced import started_by
from benchmarks.runs import events
from splitlap.cli.main import main
from splitlap.client.hours import Hours
from splitlap.job import Job, Model, with_settings
from splitlap.lab.run import run_job
from splitlap.operator.checkpoints import export_checkpoint
from splitlap.protocol.effects import Effect
from splitlap.protocol.leader.anchoring import Anchoring
from splitlap.protocol.leader.core import Leader

OFFICES = {f"client-{number}" for number in range(4)}
IDLE_SECONDS = 1.5
SETTINGS = [
    *("local.servers=1", "local.shaper=none", "local.pseudonymise=false", "train.batch=8"),
    *("clients.gather_seconds=5", "checkpoint.every_seconds=4", "checkpoint.keep=200"),
]


def node(words: list[str]) -> int:
    folder = Path(words[words.index("--dir") + 1])
    clock = folder.parents[2] / "clock"  # the newest checkpoint at each dusk and dawn
    first = {f"client-{number}" for number in os.environ["FIRST"].split(",")}
    trips = dict(enumerate(map(int, os.environ["TRIPS"].split(","))))
    poll, busy_at, before, is_closing = Leader.poll, 0.0, 0, False

    def turn() -> tuple[int, set[str]]:
        number, is_between = divmod(len(clock.read_text().split()), 2)
        return number, set() if is_between else OFFICES - first if number % 2 else first

    def watching(leader: Leader, now: float) -> list[Effect]:
        nonlocal busy_at, before, is_closing
        effects, (number, awake) = poll(leader, now), turn()
        is_asking = leader.evaluator.scoring or leader.anchoring.asked
        is_idle = leader.measures.started_at and leader.batching.is_idle(leader.plan.admitting)
        if leader.open or is_asking or not is_idle or leader.directory.owners.keys() != awake:
            busy_at = now
        done = leader.batching.total("results")
        is_over = bool(awake) and number in trips and done - before >= abs(trips[number])
        is_closing = (is_over or not awake) and not number and trips[0] > 0
        if not leader.finished and (is_over > is_closing or now - busy_at > IDLE_SECONDS):
            busy_at, before = now, done
            with clock.open("a") as file:
                print(leader.measures.record.number, file=file)
        return effects

    with (
        patch.object(Leader, "poll", watching),
        patch.object(Anchoring, "_is_closing", lambda *_: is_closing),
        patch.object(Hours, "are_now", lambda _: folder.name in turn()[1]),
    ):
        return main(words)


def measure(folder: Path, task: str, settings: list[str]) -> None:
    data, run, model = folder / "offices", folder / "run", folder / "export"
    length = f"train.sequence_length={16 if task == 'lone' else 128}"
    job = Job(model=Model(name="EleutherAI/pythia-14m"))
    job = with_settings(job, [f"local.data={data}", length, *SETTINGS, *settings])
    if task == "lone":
        write_offices(data)
    else:
        write_kinds(job, Path(task), folder, [("prose", 0.25), ("german", 0.25)] * 2)
    (folder / "clock").touch()
    with started_by("benchmarks.studies.short_turns:node"):
        summary = run_job(job, run, progress=False)
    print(summary.ending, summary.saved, "of", summary.micro_batches, summary.notice)
    logged = list(events(run, "server-*"))
    print("recalled", [each["anchors"] for each in logged if each["event"] == "recall"])
    saved = {each["checkpoint"]: each["saved"] for each in logged if each["event"] == "commit"}
    dawns = map(int, (folder / "clock").read_text().split()[1::2])
    for number in [*sorted({*dawns} - {0})] * (task == "lone") + [max(saved)]:
        export_checkpoint(run, model, number)
        kinds = "prose", "german"
        score = (
            right_answers(model) if task == "lone" else gains(job, folder / "test", model, kinds)
        )
        print(f"checkpoint {number}, {saved[number]} saved:", score)


if __name__ == "__main__":
    os.environ.update(FIRST=sys.argv[3], TRIPS=sys.argv[4])
    measure(Path(sys.argv[1]).resolve(), sys.argv[2], sys.argv[5:])
