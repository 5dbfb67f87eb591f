"""At defaults a job learns long chats, and keeps its length when it is run again."""

import json

import pytest
from msgspec.structs import replace

from splitlap.lab.faults.plan import Fault, FaultPlan
from splitlap.learning.builtin import write_builtin_model
from splitlap.operator.checkpoints import load_checkpoint
from splitlap.records.snapshot import Snapshot


def test_long_chats_are_learnt_however_few_they_are(lab):
    lab.write_notes(1, 4)
    for office, sizes in {"north": range(600, 900, 50), "south": [5, 700, 1500]}.items():
        (lab.data / office).mkdir()
        rows = ({"prompt": f"{n}" + "?" * n, "completion": "Upheld."} for n in sizes)
        (lab.data / office / "rows.jsonl").write_text("\n".join(map(json.dumps, rows)))
    job = lab.job("train.chat_epochs=2", "train.rounds=0")
    job = replace(job, train=replace(job.train, sequence_length=None))
    first = lab.complete(job)

    train = load_checkpoint(lab.out).job.train
    assert (train.sequence_length, train.length) == (8192, 512)
    north, south = (Snapshot.load(lab.out / "nodes" / name) for name in ("north", "south"))
    assert (north.report.too_long.chats, south.report.too_long.chats) == (0, 0)
    assert north.per_epoch == 2 * (6 - north.held_out) and not lab.events("server*", "decline")
    assert lab.complete(replace(job, train=replace(job.train, epochs=2))).saved == 2 * first.saved


@pytest.mark.parametrize("cut", [1, 2])
def test_a_late_offices_long_chats_are_learnt(lab, cut):
    lab.model = lab.folder / "deep"
    write_builtin_model(lab.model, layers=3, width=32)
    lab.write_notes(1, 4)
    (lab.data / "late").mkdir()
    rows = ({"prompt": f"{n}" + "?" * n, "completion": "Upheld."} for n in range(600, 900, 50))
    (lab.data / "late" / "rows.jsonl").write_text("\n".join(map(json.dumps, rows)))
    job = lab.job("clients.gather_seconds=1", f"model.client_layers={cut}")
    job = replace(job, train=replace(job.train, sequence_length=None))
    summary = lab.complete(job, FaultPlan(fault=(Fault(kind="absent", target="late"),)))
    assert summary.offices["late"].saved
    assert not Snapshot.load(lab.out / "nodes" / "late").report.too_long.chats
