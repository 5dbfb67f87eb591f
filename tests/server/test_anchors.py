"""What stands in for the absent shift: which trips are kept, their weight, and their gradient."""

from random import Random
from types import SimpleNamespace

import numpy as np
import pytest
import torch

from splitlap.job import Job, Model, with_settings
from splitlap.learning.blocks import ServerBlock
from splitlap.learning.builtin import write_builtin_model
from splitlap.learning.model import initial_weights
from splitlap.protocol.effects import Core
from splitlap.protocol.shard.admission import Budget, Costs
from splitlap.protocol.shard.anchors import Anchors, Kept
from splitlap.protocol.tier_messages import Close
from splitlap.server.worker import Item, Task, Worker

JOB = Job(model=Model(name="any"))


def anchors_within(total=2**20):
    """Each takes one byte."""
    anchors = Anchors(Core(), Budget(total), Costs(1, 1, 1, 1, 1), JOB, Kept())
    version(anchors, 1, 0, [], 0)
    return anchors


def version(anchors, shift, absent, trips, tier_trips, *withdrawn):
    for office, text in trips:
        anchors.advance(0)
        session = SimpleNamespace(client=office)
        anchors.note(SimpleNamespace(session=session, activation=text, mask=b""))
        assert len(anchors) <= anchors.budget.held <= anchors.budget.total / 16
    close = Close(8, 0, False, None, 1, shift, None, absent, withdrawn, tier_trips)
    return anchors.close_version(close)


@pytest.mark.parametrize("seed", range(8))
def test_each_servers_anchors_weigh_what_its_absent_offices_would_have_sent(seed):
    draws, versions = Random(seed), 4000
    own, batch, absent = draws.randint(1, 4), draws.randint(4, 40), 2 ** draws.uniform(-3, 3)
    anchors = anchors_within()
    for _ in range(100):
        assert not version(anchors, 1, 0, [("a", b"day")] * own, batch)
    trips = [("b", b"night")] * draws.randint(0, 4)
    drawn = [x for _ in range(versions) for x in version(anchors, 0, absent, trips, batch)]
    assert {each.activation for each in drawn} == {b"day"}
    assert sum(each.weight for each in drawn) / versions == pytest.approx(own * absent, rel=0.15)


def test_anchors_stay_within_the_budget_and_go_once_withdrawn_or_not_needed():
    anchors = anchors_within(128)
    for n in range(100):
        version(anchors, 1, 0, [(str(n), bytes([n]))], 1)
    assert {x.activation[0] for x in version(anchors, 0, 1, [], 100)} == {97, 98, 99}
    assert {x.activation[0] for x in version(anchors, 0, 1, [], 100, "98")} == {97, 99}
    version(anchors, None, None, [], 100)
    anchors.advance(0)
    assert not anchors.budget.held and not version(anchors, 0, 1, [], 100)


def test_an_anchors_gradient_is_that_of_the_divergence_from_the_turns_first_weights(tmp_path):
    write_builtin_model(tmp_path, layers=2, width=32)
    settings = ["model.client_layers=1", "train.sequence_length=16", "wire.codec=fp32"]
    job = with_settings(Job(model=Model(name=str(tmp_path))), settings)
    block, (_, start) = ServerBlock(tmp_path, job), initial_weights(tmp_path, job)
    worker = Worker(block, job, "cpu")
    torch.manual_seed(0)
    teacher, weights = (start + 0.05 * torch.randn_like(start) for _ in range(2))
    inputs, mask = torch.randn(worker.shape), torch.rand(worker.shape[:2]) < 0.5
    anchor = Item(*worker.codec.encode(1, inputs), mask=np.packbits(mask).tobytes(), weight=3)

    found = worker.run(Task("anchor", [anchor], teacher=teacher), weights).gradient

    graph, head = block.trace(weights, inputs), block.head.rows(range(257))
    outputs = graph.outputs.detach().requires_grad_()
    odds = (block.forward(teacher, inputs)[0][mask] @ head.T).softmax(1)
    loss = 3 * torch.nn.functional.cross_entropy(outputs[mask] @ head.T, odds, reduction="sum")
    expected, _ = graph.backward(*torch.autograd.grad(loss, outputs), True)
    assert (found - expected).norm() < 1e-3 * expected.norm()


def test_a_later_turn_is_sampled_whole_and_replaces_the_outputs_of_an_older_shared_block():
    anchors = anchors_within()
    for absent, text in [(0, b"old")] * 10 + [(1, b"early")] * 10 + [(1, b"late")] * 10:
        version(anchors, 1, absent, [("a", text)] * 50, 50)
    kept = [each.activation for each in version(anchors, 0, 1, [], 256)]
    assert set(kept) == {b"early", b"late"} and 20 < kept.count(b"early") < 44
