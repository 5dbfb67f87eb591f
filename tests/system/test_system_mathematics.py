"""Real servers and clients compute what unsplit peft training computes."""

from collections import defaultdict

import pytest
import torch
from tiny_models import FAMILIES, RANK, Unsplit, relative_error, write_model

from splitlap.client.snapshot import Snapshot
from splitlap.lab.control import load_checkpoint
from splitlap.learning.model import initial_weights

EXACT = [
    "train.mode=sync",
    "wire.codec=fp32",
    "checkpoint.every_versions=1",
    f"model.lora_rank={RANK}",
]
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


class Reference:
    """The same job in one process, with no split, no wire and one server."""

    def __init__(self, lab, job):
        self.model, self.batch = Unsplit(lab.model, job), job.train.batch
        self.snapshots = {n.name: Snapshot.load(n) for n in lab.out.glob("nodes/client-*")}
        self.shared, server = initial_weights(lab.model, job)
        self.server = Adam(server, job.train.learning_rate)
        self.clients = {name: Adam(self.shared, job.train.learning_rate) for name in self.snapshots}
        self.unmerged = defaultdict(list)  # the tokens of each of a client's steps

    def pass_over(self, client_weights, batch):
        input_ids, labels = map(torch.tensor, batch)
        weights = client_weights, self.server.weights
        return *self.model.loss_and_gradients(*weights, input_ids, labels), (labels >= 0).sum()

    def version(self, micro_batches):
        passes = defaultdict(list)
        for name, index in micro_batches:
            batch = self.snapshots[name].batch(0, index)
            passes[name].append(self.pass_over(self.clients[name].weights, batch))
        server_gradient = all_tokens = 0
        for name, each in passes.items():
            _, client_gradient, server_part, tokens = map(sum, zip(*each, strict=True))
            self.clients[name].step(client_gradient / tokens)
            self.unmerged[name].append(int(tokens))
            server_gradient, all_tokens = server_gradient + server_part, all_tokens + tokens
        self.server.step(server_gradient / all_tokens, len(micro_batches) / self.batch)

    def merge(self):
        total = sum(map(sum, self.unmerged.values()))
        steps = direction = 0
        for name, tokens in self.unmerged.items():
            share = sum(tokens) / total
            steps += share * len(tokens)
            direction += share * (self.clients[name].weights - self.shared) / len(tokens)
        self.shared = self.shared + steps * direction
        self.unmerged.clear()
        for client in self.clients.values():
            client.weights.copy_(self.shared)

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
    cuts = {line["version"] for line in lab.events("server-*", "commit")}
    for version in range(summary.version):
        if version in versions:
            reference.version(versions[version])
        if version + 1 in cuts:
            reference.merge()
    assert summary.loss_after == pytest.approx(reference.held_out_loss(), abs=1e-4)
    saved, (client, server) = load_checkpoint(lab.out), initial_weights(lab.model, job)
    assert relative_error(saved.client - client, reference.shared - client) < TOLERANCE
    assert relative_error(saved.server - server, reference.server.weights - server) < TOLERANCE


@pytest.mark.parametrize("family", FAMILIES)
def test_one_client_in_lockstep_is_unsplit_training(lab, family):
    lab.model = write_model(lab.folder / family, family)
    lab.write_notes(offices=1, notes=9)
    job = lab.job(*EXACT, "local.servers=1", "train.batch=1")
    summary = lab.complete(job)
    assert summary.saved >= 50
    assert list(versions_of(lab).values()) == [[("client-0", i)] for i in range(summary.saved)]
    assert_equals_unsplit_training(lab, job, summary)


@pytest.mark.parametrize(("servers", "window"), [(1, 1), (2, 1), (2, 3)])
def test_two_servers_give_the_result_of_one_and_sync_drops_nothing(lab, servers, window):
    lab.write_notes(offices=3, notes=6)
    sizes = [f"local.servers={servers}", f"train.window={window}", f"train.batch={3 * window}"]
    job = lab.job(*EXACT, *sizes)
    summary = lab.complete(job)
    assert all(lab.events(f"server-{index}", "apply") for index in range(servers))
    assert [lab.events("*", event) for event in ("drop", "discard", "reject")] == [[], [], []]
    assert len(lab.events("server-*", "accept")) == summary.micro_batches
    assert summary.max_age_applied == 0
    assert_equals_unsplit_training(lab, job, summary)
