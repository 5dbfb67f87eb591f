"""A real job whose largest office comes late."""

from splitlap.cli.main import main
from splitlap.lab.faults.plan import Fault, FaultPlan
from splitlap.lab.notes import write_case_notes
from splitlap.operator.checkpoints import load_checkpoint
from splitlap.protocol.leader.measures import Measures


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
