"""A real job whose largest office comes late."""

import json

from splitlap.cli.main import main
from splitlap.lab.faults.plan import Fault, FaultPlan
from splitlap.lab.notes import write_case_notes
from splitlap.learning.builtin import write_builtin_model
from splitlap.operator.checkpoints import kept_checkpoints, load_checkpoint
from splitlap.protocol.leader.measures import Measures
from splitlap.storage.registry_copy import read_copy


def unhurried(words):
    """A job of seconds might end before it is sized again, so it waits for that half way."""
    Measures.reaches_limit = lambda own: own.job.train.batch < 4 and own.saved > 200
    return main(words)


def test_it_goes_on_with_a_larger_batch_and_keeps_that(lab):
    lab.write_notes(1, 4)
    write_case_notes(lab.folder / "more", 1, 40, seed=2)
    next((lab.folder / "more").iterdir()).rename(lab.data / "late")
    job = lab.job("clients.gather_seconds=1", "train.epochs=2")
    faults = FaultPlan(fault=(Fault(kind="absent", target="late"),))
    summary = lab.complete(job, faults, entry="test_system_resizing:unhurried")
    assert not any(each.get("client") == "late" for each in lab.events("server*", "profile"))
    assert load_checkpoint(lab.out).job.train.batch >= summary.saved / 128 > 3
    assert lab.run(job).chosen == summary.chosen


def test_it_goes_on_from_its_checkpoint_at_a_larger_rank(lab):
    write_builtin_model(model := lab.folder / "wider", layers=2, width=64)
    lab.write_notes(1, 4)
    write_case_notes(lab.folder / "more", 1, 40, seed=2)
    next((lab.folder / "more").iterdir()).rename(lab.data / "late")
    settings = "clients.gather_seconds=1", "train.epochs=2", "checkpoint.keep=100"
    job = lab.job(f"model.name={model}", *settings)
    faults = FaultPlan(fault=(Fault(kind="absent", target="late"),))
    summary = lab.complete(job, faults, entry="test_system_resizing:unhurried")
    saved = [load_checkpoint(lab.out, number) for number in sorted(kept_checkpoints(lab.out))]
    assert (saved[0].job.model.rank, saved[-1].job.model.rank) == (16, 32)
    learnt = saved[-1].layouts[1].views(saved[-1].server)
    assert all(each[:, 16:].any() for name, each in learnt.items() if "lora_B" in name)
    assert json.loads((lab.out / "model/adapter_config.json").read_bytes())["r"] == 32
    assert summary.loss_after < summary.loss_before
    copies = [read_copy(each) for each in lab.out.glob("nodes/server-*")]
    assert {each.sizing.derived["lora_rank"] for each in copies} == {32}
