"""Offices with different numbers of layers train the model that one cut for all would."""

import pytest
from test_system_mathematics import EXACT, assert_equals_unsplit_training

from splitlap.lab.faults.plan import Fault, FaultPlan
from splitlap.learning.builtin import write_builtin_model
from splitlap.learning.layout import first_layers_a
from splitlap.learning.model import initial_weights
from splitlap.operator.checkpoints import load_checkpoint

EXACTLY = "altered_nodes:with_known_noise"
CUTS = [
    "model.client_layers=3",
    'model.cuts=[{client="client-0",layers=1,window=4},{client="client-1",layers=2,window=1}]',
]


@pytest.fixture
def deep(lab):
    lab.model = lab.folder / "deep"
    write_builtin_model(lab.model, layers=4, width=32)
    return lab


def test_in_lockstep_they_equal_unsplit_training(deep):
    deep.write_notes(offices=3, notes=6)
    job = deep.job(*EXACT, *CUTS, "train.batch=3")
    assert_equals_unsplit_training(deep, job, deep.complete(job, entry=EXACTLY))


def test_so_they_do_when_a_pass_has_many_micro_batches(deep):
    deep.write_notes(offices=3, notes=6)
    job = deep.job(*EXACT, *CUTS, "train.batch=9", "train.window=4", "local.servers=1")
    summary = deep.complete(job, entry="altered_nodes:as_the_reference")
    assert_equals_unsplit_training(deep, job, summary)


def test_so_they_do_above_a_frozen_layer_of_which_no_office_gets_news(deep):
    deep.write_notes(offices=3, notes=6)
    cuts = 'model.cuts=[{client="client-0",layers=2,window=1}]', "model.freezes_first=true"
    job = deep.job(*EXACT, "model.client_layers=3", *cuts, "train.batch=3")
    assert_equals_unsplit_training(deep, job, deep.complete(job, entry=EXACTLY))
    news = (
        {x["size"] for x in deep.events(f"client-{n}", "adopt") if not x["whole"]} for n in "01"
    )
    one_layer, two_layers = news
    assert two_layers == {2 * size for size in one_layer} != set()


def test_overlapped_and_coded_they_learn_through_a_rollback(deep):
    deep.write_notes(offices=3, notes=14)
    links = ["local.shaper=stream", "local.rtt_ms=15", "local.loss_percent=0"]
    job = deep.job(*CUTS, *links, "train.batch=3", "train.server_learning_rate=0")
    summary = deep.complete(
        job, FaultPlan(fault=(Fault(kind="kill", target="leader", on="commit"),))
    )
    assert summary.rollbacks == 1
    assert summary.loss_after < summary.loss_before - 0.1
    assert not deep.events("server-*", "expel") + deep.events("server-*", "pause")
    sizes = [
        {x["size"] for x in deep.events(f"client-{n}", "adopt") if not x["whole"]} for n in range(3)
    ]
    assert sizes == [{min(sizes[0]) * layers} for layers in (1, 2, 3)]


def test_servers_that_rehearse_run_every_layer_and_the_job_still_learns(deep):
    deep.write_notes(offices=2, notes=10)
    job = deep.job("model.client_layers=2", "model.rehearsal=0.5", "train.batch=3")
    summary = deep.complete(job)
    assert summary.loss_after < summary.loss_before - 0.1
    assert not deep.events("server-*", "expel") + deep.events("server-*", "pause")


def test_a_learns_above_the_first_layer_and_every_office_follows_its_news(deep):
    deep.write_notes(offices=3, notes=14)
    job = deep.job(*CUTS, "model.learns_a=true", "train.batch=8")
    plan = FaultPlan(fault=(Fault(kind="kill", target="leader", on="commit"),))
    deep.complete(job, plan, "altered_nodes:with_no_noise")
    saved = load_checkpoint(deep.out)
    change = saved.layouts[0].views(saved.client - initial_weights(deep.model, job)[0])
    moved = [name for name, view in change.items() if view.abs().max() > 1e-3]
    assert moved == [name for name in change if name not in first_layers_a(saved.layouts[0])]


def test_between_checkpoints_most_news_leave_a_out(deep):
    deep.write_notes(offices=3, notes=14)
    keys = "model.learns_a=true", "train.batch=8", "checkpoint.every_seconds=3600"
    deep.complete(deep.job(*CUTS, *keys, "train.merge_every=1"))
    news = [x["size"] for x in deep.events("client-2", "adopt") if not x["whole"]]
    assert news.count(min(news)) > 2 * news.count(max(news))
