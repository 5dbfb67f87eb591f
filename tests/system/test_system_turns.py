"""Offices that take turns on the built-in model, which needs no download."""

import pytest
import torch

from splitlap.learning.builtin import write_builtin_model
from splitlap.operator.audit.folder import audit_folder
from splitlap.operator.checkpoints import load_checkpoint

QUICK = "train.batch=1", "train.held_out_batches=0"  # no ending waits for the other shift's scores
ONE_LAYER = "model.client_layers=1", "train.max_staleness=2", "train.merge_every=1"


def job_of_turns(lab, *settings):
    write_builtin_model(model := lab.folder / "model", layers=4, width=32)
    lab.write_notes(offices=3, notes=8)
    usual = f"model.name={model}", "local.servers=2", "clients.gather_seconds=1"
    return lab.job(*usual, *settings)


def test_an_idle_office_is_anchored_while_the_others_train(lab):
    job = job_of_turns(lab, "train.batch=4")
    assert lab.complete(job, entry="taking_turns:start_and_forget").succeeded
    assert any(each["generation"] > 1 for each in lab.events("server-*", "anchor"))


@pytest.mark.parametrize("setting", ["train.max_lag=0", "train.max_lag=2", "train.mode=sync"])
def test_anchors_hold_every_layer_that_learns_and_none_is_slowed(lab, setting):
    lab.complete(job_of_turns(lab, *QUICK, setting), entry="taking_turns:start")
    steps = lab.events("server-*", "step")
    assert {each["share"] for each in steps} == {1}
    assert sum(each["anchors"] for each in steps) > 20 < audit_folder(lab.out).counts["anchor"]
    saved = load_checkpoint(lab.out)
    matrices = saved.layouts[0].views(saved.client).items()
    learnt = {name.split(".")[2] for name, x in matrices if "lora_B" in name and torch.any(x)}
    assert (saved.job.model.cut, learnt) == (2, {"1"})


def test_where_the_first_layer_learns_anchors_that_pass_k_are_dropped(lab):
    lab.complete(job_of_turns(lab, *QUICK, *ONE_LAYER), entry="taking_turns:start")
    ages = {each["merge"] - 1 - each["base"] for each in lab.events("server-*", "anchor")}
    assert ages and ages <= {0, 1, 2} and lab.events("server-*", "drop_anchors")


def test_the_audit_fails_if_an_old_anchors_gradient_is_put_back(lab):
    job = job_of_turns(lab, *QUICK, *ONE_LAYER)
    lab.run(job, entry="taking_turns:start_with_old_anchors")
    report = audit_folder(lab.out)
    assert report.broken == {"fresh"} and "applied an anchor" in report.describe()
