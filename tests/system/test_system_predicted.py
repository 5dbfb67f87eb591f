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


def test_an_office_with_drafts_trains_beside_two_that_sweep_the_head_themselves(lab):
    lab.model = lab.folder / "wide"
    write_builtin_model(lab.model, layers=2, width=512)
    lab.write_notes(offices=3, notes=12)
    wire = "wire.bits=[4,6,4,2]", 'wire.drafted=["client-0"]'
    summary = lab.complete(lab.job(*wire, "train.sequence_length=512", "local.servers=1"))
    assert summary.loss_after < summary.loss_before - 0.5
    assert not lab.events("server-*", "decline")
