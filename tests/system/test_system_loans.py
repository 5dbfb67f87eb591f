"""Real jobs in which each server's passes run on the others."""

import pytest
import torch
from lenders import FAULTS
from test_system_faults import COUNTABLE, times_counted
from test_system_mathematics import EXACT, assert_equals_unsplit_training
from test_system_own_cuts import CUTS

from splitlap.learning.builtin import write_builtin_model
from splitlap.operator.audit.folder import audit_folder


def lent(lab):
    return [line for line in lab.events("server-*", "apply") if "lender" in line]


@pytest.mark.parametrize("entry", ["start_with_failing_lenders", "start_with_a_failing_leader"])
def test_each_micro_batch_counts_once_while_lenders_are_paused_cut_off_and_killed(lab, entry):
    lab.write_notes(offices=2, notes=50)
    job = lab.job(*COUNTABLE, "local.servers=3", "train.batch=4", "train.max_lag=2")
    summary = lab.complete(job, entry=f"lenders:{entry}")
    assert all((lab.out / fault).exists() for fault in FAULTS.values())
    assert lab.failures(summary) == 1  # the death's
    assert len(lent(lab)) >= 10
    due, client, server = times_counted(lab, job)
    torch.testing.assert_close(server, due, rtol=0, atol=1e-4)
    torch.testing.assert_close(client, due, rtol=0, atol=1e-4)


def test_lockstep_with_lent_passes_and_own_cuts_equals_unsplit_training(lab):
    lab.model = lab.folder / "deep"
    write_builtin_model(lab.model, layers=4, width=32)
    lab.write_notes(offices=3, notes=6)
    job = lab.job(*EXACT, *CUTS, "train.batch=3", "local.servers=2")
    summary = lab.complete(job, entry="lenders:start_exactly")
    assert any(line["client"] == "client-0" for line in lent(lab))
    assert_equals_unsplit_training(lab, job, summary)


def test_the_audit_notices_a_lender_that_leaves_a_gradient_out(lab):
    lab.write_notes(offices=1, notes=6)
    lab.run(lab.job("local.servers=2"), entry="lenders:start_with_forgetful_lenders")
    assert audit_folder(lab.out).broken == {"once"}
