"""What crosses to a lane's process and back, and what stays there."""

import gc
import os
import random
import signal
from types import SimpleNamespace

import pytest
import torch

from splitlap.errors import UserError
from splitlap.learning.stack import Graph
from splitlap.protocol.shard.pipeline import Outcome
from splitlap.server import lane_process
from splitlap.server.lane_process import LaneLost, LaneProcess
from splitlap.server.lanes import OpenSum
from splitlap.server.tasks import Done, Item, Task

WEIGHTS = torch.arange(5.0)


class Echo:
    """Its gradient is the weights times the item's weight, and its length counts live graphs."""

    def run(self, task, weights):
        first = task.items[0]
        if first.mask:
            raise {b"user": UserError, b"bug": KeyError}[first.mask]("as asked")
        outcomes = [Outcome(each.activation[::-1]) for each in task.items]
        if task.spare_bytes:
            outcomes[0].graph = Graph(weights, weights, [], task.spare_bytes)
        graphs = sum(type(each) is Graph for each in gc.get_objects()) if task.replay else 0
        seconds = first.graph.nbytes if first.graph else 0
        return Done(outcomes, first.weight * weights, seconds, graphs, rehearsed=-weights[:2])


@pytest.fixture
def process():
    made = LaneProcess(Echo, "cpu", 2, [])
    yield made
    made.close()
    made.process.join()


def run(process, weights=WEIGHTS, held_size=0, task=(), **item):
    return process.run(0, Task("backward", [Item(b"", **item)], *task), weights, held_size)


def test_payloads_and_tensors_of_any_size_cross_both_ways(process):
    least = lane_process.LEAST_BULK_BYTES
    for sizes in [3_000_000, 0, least - 1, least], [least] * 1100, [5]:
        items = [Item(random.Random(at).randbytes(size)) for at, size in enumerate(sizes)]
        weights = torch.randn(len(sizes) + 2)
        done = process.run(1, Task("forward", items), weights)
        assert [x.payload for x in done.outcomes] == [x.activation[::-1] for x in items]
        assert torch.equal(done.gradient, weights)
        assert torch.equal(done.rehearsed, -weights[:2])


def test_each_pass_runs_on_the_version_that_it_names(process):
    versions, draws = [WEIGHTS + each for each in range(4)], random.Random(0)
    for weights in draws.choices(versions, k=40):
        assert torch.equal(run(process, weights).gradient, weights)


def test_a_sum_has_only_the_gradients_that_were_added_since_it_was_taken(process):
    lanes = SimpleNamespace(apart=process, fetch=lambda total: process.take(1, total))
    ours, abandoned = OpenSum(lanes, 3), OpenSum(lanes, 3)
    dones = [run(process, held_size=3, weight=10**power) for power in range(5)]
    assert torch.equal(ours.below(dones[1]), 10 * WEIGHTS[:2])
    assert [abandoned.add(dones[0]), ours.add(dones[1], 0.5), ours.add(dones[3])] == [None] * 3
    last = dones[4]
    del dones
    assert torch.equal(ours.take(), 1005 * WEIGHTS[2:])
    assert ours.take() is None
    ours.add(last)
    assert torch.equal(ours.take(), 10_000 * WEIGHTS[2:])


def test_a_graph_stays_until_the_server_lets_it_go(process):
    before = run(process, task=(0, True)).length
    graph = run(process, task=(77,)).outcomes[0].graph
    done = run(process, task=(0, True), graph=graph)
    assert (done.seconds, done.length) == (77, before + 1)
    del graph
    assert run(process, task=(0, True)).length == before


def test_an_error_reaches_the_server_and_a_death_is_named(process):
    with pytest.raises(UserError, match="as asked"):
        run(process, mask=b"user")
    with pytest.raises(RuntimeError, match="KeyError: 'as asked'"):
        run(process, mask=b"bug")
    os.kill(process.process.pid, signal.SIGKILL)
    for _ in range(2):
        with pytest.raises(LaneLost, match="has died"):
            run(process)
