"""A real job whose largest office comes late."""

from splitlap.lab.faults.plan import Fault, FaultPlan
from splitlap.lab.notes import write_case_notes
from splitlap.operator.checkpoints import load_checkpoint


def test_it_goes_on_with_a_larger_batch_and_keeps_that(lab):
    lab.write_notes(1, 4)
    write_case_notes(lab.folder / "more", 1, 40, seed=2)
    next((lab.folder / "more").iterdir()).rename(lab.data / "late")
    job = lab.job("clients.gather_seconds=1", "train.epochs=2")
    summary = lab.complete(job, FaultPlan(fault=(Fault(kind="absent", target="late"),)))
    assert not any(each.get("client") == "late" for each in lab.events("server*", "profile"))
    assert load_checkpoint(lab.out).job.train.batch >= summary.saved / 128 > 3
    assert lab.run(job).chosen == summary.chosen
