"""Logs can lie, so under faults the weights themselves are counted too."""

import json
from collections import Counter

import pytest
import torch
from altered_nodes import FAULTS_DUE, KILLED_AT, NEVER_FULL, weight_of

from splitlap.lab.faults.injector import Injector
from splitlap.lab.faults.plan import Draw, Fault, FaultPlan
from splitlap.learning.layout import Learnt
from splitlap.learning.model import initial_weights
from splitlap.operator.audit.folder import audit_folder
from splitlap.operator.checkpoints import load_checkpoint

# The round trip keeps many trips in flight when a fault comes.
LINKS = ["local.shaper=stream", "local.rtt_ms=60", "local.loss_percent=0"]
COUNTABLE = [
    *LINKS,
    "train.optimizer=sgd",
    f"train.learning_rate={NEVER_FULL}",
    "train.held_out_batches=0",
    "wire.codec=fp32",
    "checkpoint.keep=1000",
]


def faults_suffered(lab):
    lines = map(json.loads, (lab.out / "faults.jsonl").read_text().splitlines())
    return Counter(line["event"] for line in lines)


def times_counted(lab, job):
    """How often the final weights hold each micro-batch: on the client's side, and the server's."""
    final, (client, server) = load_checkpoint(lab.out), initial_weights(lab.model, job)
    due = torch.zeros_like(server)
    for name, account in final.record.accounts.items():
        due[[weight_of(name, seq) for seq in range(account.per_epoch * job.train.epochs)]] = 1
    merged = Learnt(final.layouts[0], job).take(client - final.client)
    return due, torch.constant_pad_nd(merged, (0, len(due) - len(merged))), server - final.server


def hit_servers_only_while_they_train(lab, monkeypatch, servers):
    """Holds a server's fault back while a regrouping, which has nothing to lose, is due."""
    hit = set()

    def attempt(self, planned, now, status, real=Injector._try):
        if planned.fault.target != "client":
            resumes = [line["generation"] for line in lab.events("server-*", "resume")]
            settled = resumes.count(status.generation) + status.notice.count("sits out: it keeps")
            if settled < servers or max(resumes) > status.generation or status.generation in hit:
                return
        real(self, planned, now, status)
        if planned.fault.target != "client" and planned not in self._planned:
            hit.add(status.generation)

    monkeypatch.setattr(Injector, "_try", attempt)


@pytest.mark.parametrize("when", ["while_training", "at_any_time"])
def test_each_micro_batch_is_in_each_block_once_whatever_fails(lab, monkeypatch, when):
    if when == "while_training":
        hit_servers_only_while_they_train(lab, monkeypatch, 3)
    lab.write_notes(offices=3, notes=30)
    faults = (
        Fault(kind="kill", target="client", at=0.3),
        Fault(kind="reconnect", at=0.8),
        Fault(kind="twin", at=1.0, seconds=1.5),
        Fault(kind="restore", target="client", at=1.0, seconds=1.5),
        Fault(kind="kill", target="leader", on="commit", nth=3, at=0.25),
        Fault(kind="wipe", target="client", on="commit", nth=5, at=0.25),
        Fault(kind="wipe", target="server-2", on="commit", nth=6, at=0.25),
        Fault(kind="pause", target="leader", on="commit", nth=8, at=0.25, seconds=6),
    )
    job = lab.job(*COUNTABLE, "local.servers=3", "train.epochs=2")
    (lab.folder / FAULTS_DUE).write_text(str(len(faults)))
    entry = "altered_nodes:with_known_gradients_outlasting_faults"
    summary = lab.complete(job, FaultPlan(fault=faults), entry)
    assert faults_suffered(lab)["begin"] == len(faults)
    if when == "while_training":  # a fault in a regrouping has no work to undo
        assert lab.failures(summary) >= 2
    assert lab.events("server-*", "replay")
    due, client, server = times_counted(lab, job)
    assert due.sum() == summary.saved
    torch.testing.assert_close(server, due, rtol=0, atol=1e-4)
    torch.testing.assert_close(client, due, rtol=0, atol=1e-4)


def test_no_half_is_lost_when_the_office_that_came_first_restarts(lab):
    lab.write_notes(offices=3, notes=30)
    job = lab.job(*COUNTABLE, "local.servers=1", "train.epochs=2", "clients.gather_seconds=0")
    assert not lab.failures(lab.complete(job, entry="altered_nodes:with_a_head_start_and_a_crash"))
    assert (lab.out / "nodes/client-0" / KILLED_AT).exists()
    due, client, server = times_counted(lab, job)
    torch.testing.assert_close(server, due, rtol=0, atol=1e-4)
    torch.testing.assert_close(client, due, rtol=0, atol=1e-4)


def test_the_weights_and_the_audit_both_show_a_broken_ledger(lab):
    lab.write_notes(offices=2, notes=12)
    job = lab.job(*COUNTABLE, "local.servers=1", "checkpoint.every_seconds=30")
    assert lab.run(job, entry="altered_nodes:with_once_broken").ending == "complete"
    repeated = weight_of("client-0", int((lab.out / "nodes/client-0" / KILLED_AT).read_text()))
    counted = times_counted(lab, job)[2]
    assert [counted[repeated], counted.max()] == pytest.approx([2, 2], abs=1e-4)
    assert audit_folder(lab.out).broken == {"once"}


def test_one_of_two_followers_that_are_cut_apart_sits_out_until_their_link_heals(lab):
    lab.write_notes(offices=3, notes=14)
    job = lab.job(*LINKS, "local.servers=3", "train.window=2")
    summary = lab.complete(job, entry="altered_nodes:with_followers_cut_apart")
    sizes = {line["generation"]: len(line["members"]) for line in lab.events("server-*", "resume")}
    assert sizes == {1: 2, 2: 3}
    assert lab.failures(summary) == 0


def test_a_slow_leader_hands_over_and_sits_out_with_nothing_undone(lab):
    lab.write_notes(offices=4, notes=10)
    job = lab.job(*LINKS, "local.servers=2", "train.epochs=1000", "train.max_seconds=120")
    summary = lab.run(job, entry="altered_nodes:with_a_slow_first_leader")
    assert (summary.ending, lab.failures(summary)) == ("stopped", 0)
    members = {line["generation"]: line["members"] for line in lab.events("server-*", "resume")}
    assert members == {1: members[1], 2: members[1][1:]}
    assert audit_folder(lab.out).violations == []


def test_a_seeded_plan_of_faults_with_etcd_costs_no_promise(lab):
    lab.write_notes(offices=3, notes=40)
    faults = FaultPlan(
        seed=1,
        fault=(
            Fault(kind="kill", target="etcd", at=0.5),
            Fault(kind="kill", target="leader", at=1),
        ),
        random=Draw(count=6, seconds=3, longest=2),
    )
    (lab.folder / FAULTS_DUE).write_text("5")
    job = lab.job(*LINKS, "local.servers=3", "local.registry=etcd")
    summary = lab.complete(job, faults, "altered_nodes:outlasting_faults")
    assert faults_suffered(lab)["begin"] >= 5
    assert lab.failures(summary) > 0
    assert summary.loss_after < summary.loss_before - 1
