"""Offices that predict the rows of their uploads train beside one that does not."""

from splitlap.lab.faults.plan import Fault, FaultPlan
from splitlap.learning.builtin import write_builtin_model


def test_they_learn_through_a_rollback_and_none_is_doubted(lab):
    lab.model = lab.folder / "wide"
    write_builtin_model(lab.model, layers=2, width=256)
    lab.write_notes(offices=3, notes=10)
    job = lab.job('wire.predicted=["client-0","client-1"]', "train.batch=3")
    kill = Fault(kind="kill", target="leader", on="commit")
    summary = lab.complete(job, FaultPlan(fault=(kill,)))
    assert summary.loss_after < summary.loss_before - 0.5
    assert not lab.events("server-*", "expel") + lab.events("server-*", "pause")
