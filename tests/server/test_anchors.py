"""What stands in for the absent shift: which trips are kept, their weight, and their gradient."""

from random import Random

import numpy as np
import pytest
import torch

from splitlap.job import Job, Model, with_settings
from splitlap.learning.blocks import ServerBlock
from splitlap.learning.builtin import write_builtin_model
from splitlap.learning.model import initial_weights
from splitlap.protocol.tier_messages import Close
from splitlap.server.anchors import Anchors
from splitlap.server.worker import Item, Task, Worker

JOB = Job(model=Model(name="any"))


def close(shift, absent, *withdrawn):
    return Close(8, 0, False, None, shift=shift, absent=absent, withdrawn=withdrawn)


@pytest.mark.parametrize("seed", range(8))
def test_each_servers_anchors_weigh_what_its_absent_offices_would_have_sent(seed):
    draws, versions = Random(seed), 4000
    own, batch, absent = draws.randint(1, 4), draws.randint(4, 40), 2 ** draws.uniform(-3, 3)
    anchors = Anchors(JOB, 1)
    for _ in range(100):
        assert not anchors.for_version(close(1, 0), [("a", Item(b"day"))] * own, batch)
    trips = [("b", Item(b"night"))] * draws.randint(0, 4)
    drawn = [
        x for _ in range(versions) for x in anchors.for_version(close(0, absent), trips, batch)
    ]
    assert {each.activation for each in drawn} == {b"day"}
    assert sum(each.weight for each in drawn) / versions == pytest.approx(own * absent, rel=0.15)


def test_anchors_stay_within_their_memory_and_go_once_withdrawn_or_not_needed():
    anchors = Anchors(with_settings(JOB, ["server.memory_mib=96"]), 2**20)
    anchors.for_version(close(1, 0), [(str(n), Item(bytes([n]))) for n in range(100)], 100)
    assert {x.activation[0] for x in anchors.for_version(close(0, 1), [], 100)} == {97, 98, 99}
    assert {x.activation[0] for x in anchors.for_version(close(0, 1, "98"), [], 100)} == {97, 99}
    anchors.for_version(close(None, None), [], 100)
    assert not anchors.for_version(close(0, 1), [], 100)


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
    anchors = Anchors(JOB, 1)
    for absent, text in (0, b"old"), (1, b"early"), (1, b"late"):
        anchors.for_version(close(1, absent), [("a", Item(text))] * 500, 500)
    kept = [each.activation for each in anchors.for_version(close(0, 1), [], 256)]
    assert set(kept) == {b"early", b"late"} and 20 < kept.count(b"early") < 44
