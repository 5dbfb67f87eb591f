"""Real servers and clients compute what unsplit peft training computes."""

from collections import defaultdict
from unittest.mock import patch

import pytest
import torch
from altered_nodes import known_noise
from tiny_models import FAMILIES, RANK, Unsplit, relative_error, write_model

from splitlap.job import with_settings
from splitlap.learning.layout import Learnt
from splitlap.learning.model import describe, initial_weights
from splitlap.operator.checkpoints import load_checkpoint
from splitlap.records.snapshot import Snapshot
from splitlap.server.collective import Collective
from splitlap.server.replica import Merging, Replica

EXACT = [
    "train.mode=sync",
    "wire.codec=fp32",
    "train.merge_every=1",
    "train.held_out_batches=8",
    "train.optimizer=adam",
    "train.schedule=constant",
    "train.learning_rate=5e-4",
    f"model.lora_rank={RANK}",
]
RATES = {"sgd": ["train.learning_rate=0.1"]}
TOLERANCE = 1e-3  # of the whole change that training made


class Adam:
    """torch's own, with the clipping and the warm-up that the manual describes."""

    def __init__(self, weights, rate):
        self.weights, self.rate, self.steps = weights.clone(), rate, 0
        self.optimizer = torch.optim.Adam([self.weights])

    def step(self, gradient, fill=1.0):
        self.steps += 1
        self.weights.grad = gradient.clone()
        torch.nn.utils.clip_grad_norm_([self.weights], 1.0)
        self.optimizer.param_groups[0]["lr"] = self.rate * min(1, self.steps / 10) * fill
        self.optimizer.step()

    def take(self, gradient, tokens, count, batch):
        self.step(gradient / tokens, count / batch)


class PlainSum:
    def __init__(self, weights, rate):
        self.weights, self.rate = weights, rate

    def take(self, gradient, tokens, count, batch):
        self.weights = self.weights - self.rate * gradient / tokens * count / batch


class Soap:
    """The product's own rule, on one server. test_optimizer.py checks its arithmetic."""

    merging = None

    def __init__(self, layout, job, weights, shared_width=None):
        self.weights = weights
        alone = Collective.alone("cpu")
        self.replica = Replica(layout, job, alone, weights, None, shared_width=shared_width)

    def take(self, gradient, tokens, count, batch):
        self.replica.accumulate(gradient, tokens, count)
        self.weights = self.replica.step(batch, 0, merging=self.merging)


class Reference:
    """The same job in one process, with no split, no wire and one server."""

    def __init__(self, lab, job):
        job = with_settings(job, [f"model.cover={load_checkpoint(lab.out).job.model.cover}"])
        self.model, self.batch = Unsplit(lab.model, job), job.train.batch
        self.snapshots = {n.name: Snapshot.load(n) for n in lab.out.glob("nodes/client-*")}
        self.shared, server = initial_weights(lab.model, job)
        shape = describe(lab.model, job)
        self.learnt = Learnt(shape.client, job)
        learnt = self.learnt.take(self.shared)
        if job.train.optimizer == "sgd":
            self.server, self.merger = PlainSum(server, job.rate), PlainSum(learnt, job.rate)
        else:
            self.merger = Soap(self.learnt.layout, job, learnt, shape.width)
            is_adam = job.train.optimizer == "adam"
            self.server = Adam(server, job.rate) if is_adam else Soap(shape.server, job, server)

    def pass_over(self, client_weights, batch):
        input_ids, labels = map(torch.tensor, batch)
        weights = client_weights, self.server.weights
        return *self.model.loss_and_gradients(*weights, input_ids, labels), (labels >= 0).sum()

    def version(self, micro_batches, is_saved):
        self.merger.merging = Merging(steps_all=True) if is_saved else None
        if micro_batches:
            self._learn(micro_batches)
        elif is_saved and isinstance(self.merger, Soap):
            self.merger.take(None, 0, 0, self.batch)
        self.shared = self.learnt.put(self.shared, self.merger.weights)

    def _learn(self, micro_batches):
        batches = [self.snapshots[name].batch(0, index) for name, index in micro_batches]
        passes = [self.pass_over(self.shared, batch) for batch in batches]
        _, _, server, tokens = map(sum, zip(*passes, strict=True))
        sizes = int(tokens), len(micro_batches), self.batch
        self.server.take(server, *sizes)
        if isinstance(self.merger, Soap):  # a merge waits for enough text, and padding is none
            padding = sum((labels < 0).mean() for _, labels in batches)
            self.merger.replica.accumulate(torch.zeros(1), 0, 0, prose_padding=padding)
        self.merger.take(sum(self.learnt.evened(each[1]) for each in passes), *sizes)

    def held_out_loss(self):
        passes = [
            self.pass_over(self.shared, snapshot.held_out_batch(index))
            for snapshot in self.snapshots.values()
            for index in range(min(8, snapshot.held_out))
        ]
        return float(sum(each[0] for each in passes) / sum(each[3] for each in passes))


def versions_of(lab):
    versions = defaultdict(list)
    for line in lab.events("server-*", "apply"):
        versions[line["applied_at"]].append((line["client"], line["index"]))
    return dict(sorted(versions.items()))


def assert_equals_unsplit_training(lab, job, summary):
    reference, versions = Reference(lab, job), versions_of(lab)
    assert summary.loss_before == pytest.approx(reference.held_out_loss(), abs=1e-4)
    saved_at = {line["version"] for line in lab.events("server-*", "commit")}
    with patch("splitlap.learning.filling._white", known_noise):
        for number in range(max(saved_at)):
            reference.version(versions.get(number), number + 1 in saved_at)
    assert summary.loss_after == pytest.approx(reference.held_out_loss(), abs=1e-4)
    saved, (client, server) = load_checkpoint(lab.out), initial_weights(lab.model, job)
    assert relative_error(saved.client - client, reference.shared - client) < TOLERANCE
    assert relative_error(saved.server - server, reference.server.weights - server) < TOLERANCE


@pytest.mark.parametrize("family", FAMILIES)
def test_one_client_in_lockstep_is_unsplit_training(lab, family):
    lab.model = write_model(lab.folder / family, family)
    lab.write_notes(offices=1, notes=9)
    job = lab.job(*EXACT, "local.servers=1", "train.batch=1")
    summary = lab.complete(job, entry="altered_nodes:as_the_reference")
    assert summary.saved >= 50
    assert list(versions_of(lab).values()) == [[("client-0", i)] for i in range(summary.saved)]
    assert_equals_unsplit_training(lab, load_checkpoint(lab.out).job, summary)


@pytest.mark.parametrize(
    ("servers", "window", "optimizer"),
    [(1, 1, "adam"), (2, 1, "adam"), (2, 3, "adam"), (2, 1, "soap"), (2, 1, "sgd")],
)
def test_two_servers_give_the_result_of_one_and_sync_drops_nothing(lab, servers, window, optimizer):
    lab.write_notes(offices=3, notes=6)
    sizes = [f"local.servers={servers}", f"train.window={window}", f"train.batch={3 * window}"]
    job = lab.job(*EXACT, *sizes, f"train.optimizer={optimizer}", *RATES.get(optimizer, []))
    entry = "with_no_cover" if optimizer == "sgd" else "as_the_reference"
    summary = lab.complete(job, entry=f"altered_nodes:{entry}")
    assert all(lab.events(f"server-{index}", "apply") for index in range(servers))
    assert [lab.events("*", event) for event in ("drop", "discard", "reject")] == [[], [], []]
    assert len(lab.events("server-*", "accept")) == summary.micro_batches
    assert summary.max_age_applied == summary.max_merge_age == 0
    assert_equals_unsplit_training(lab, job, summary)
