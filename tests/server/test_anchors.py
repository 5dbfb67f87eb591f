"""What stands in for an idle office: which trips are kept, their weight, and their gradient."""

import asyncio
from concurrent.futures import Future
from copy import deepcopy
from random import Random
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import numpy as np
import pytest
import torch
from splitlap.server.stand_ins import StandIns

from splitlap.job import Job, Model, with_settings
from splitlap.learning.blocks import ServerBlock
from splitlap.learning.builtin import write_builtin_model
from splitlap.learning.model import initial_weights
from splitlap.protocol.effects import Core
from splitlap.protocol.ledger import Account, Rereads
from splitlap.protocol.messages import Recalled
from splitlap.protocol.shard.admission import Budget, Costs
from splitlap.protocol.shard.anchors import ENOUGH, MOST, Anchors
from splitlap.protocol.shard.effects import Anchor, StandIn
from splitlap.protocol.shard.kept import Kept, Sample
from splitlap.protocol.shard.pipeline import Outcome
from splitlap.protocol.tier_messages import Close
from splitlap.server.bequests import Bequest, inherit
from splitlap.server.worker import Done, Item, Task, Worker
from splitlap.wire.channel import ChannelClosed

JOB = Job(model=Model(name="any"))


def anchors_within(total=2**20):
    """Each takes one byte."""
    return Anchors(Core(), Budget(total), Costs(1, 1, 1, 1, 1), JOB, Kept())


def version(anchors, trips, idle="", withdrawn=(), at=0):
    for office, text in trips:
        session = SimpleNamespace(client=office, account=Account("text", 9), server_set=())
        anchors.note(SimpleNamespace(session=session, activation=bytes([text]), mask=b""))
        total, needed = anchors.budget.total, ENOUGH * len(anchors.kept.samples)
        assert len(anchors.kept) <= anchors.budget.held <= min(total / 4, max(total / 16, needed))
    close = Close(8, 0, False, None, trips=8, withdrawn=withdrawn, anchored=dict.fromkeys(idle, 1))
    return [anchor for each in anchors.close_version(close, at) for anchor in each.anchors]


def texts(anchors):
    return [each.activation[0] for each in anchors]


@pytest.mark.parametrize("elsewhere", [0, 90])
@pytest.mark.parametrize("seed", range(8))
def test_anchors_weigh_what_idle_offices_would_have_sent_and_follow_the_drift(seed, elsewhere):
    def sum_over_tier(own):
        """Nothing has drifted at the other servers."""
        return np.add(own, [elsewhere * weight, 0, elsewhere]).tolist()

    def submit(task, weights):
        office, running = task.items[0].activation[0], Future()
        done = Done([Outcome(b"target")], torch.eye(30)[office], length=9 * (office == seed))
        running.set_result(done)
        return running

    lanes, weight = SimpleNamespace(count=2, submit=submit), Random(seed).uniform(0.05, 1)
    stand_ins = StandIns(lanes, lambda _, activation: Item(activation), seed, sum_over_tier)
    idle = [StandIn(str(n), weight, (Anchor(bytes([n]), b""),)) for n in range(30)]
    close = Close(1, 0, False, None, probes=True, pools_anchors=True)
    pulls = torch.stack([sum(stand_ins.gradients(idle, None, close)) for _ in range(20)])
    assert pulls.sum(1).tolist() == pytest.approx([(30 + 0.9 * elsewhere) * weight] * 20)
    assert pulls[1:, seed].min() > pulls[0].sum() / 2


def test_a_drain_does_not_wait_for_the_targets_of_anchors_that_no_step_needs():
    kinds = []

    def submit(task, weights):
        kinds.append(task.kind)
        running = Future()
        running.set_result(Done([Outcome(b"target")], torch.ones(1), length=1))
        return running

    lanes, drains_from = SimpleNamespace(count=2, submit=submit), [5]
    stand_ins = StandIns(lanes, lambda _, x: Item(x), 0, list, lambda: len(kinds) >= drains_from[0])
    idle = [StandIn(str(n), 1, tuple(Anchor(b"a", b"") for _ in range(MOST))) for n in range(25)]
    close = Close(1, 0, False, None, probes=True)
    assert sum(stand_ins.gradients(idle, None, close)) == pytest.approx(25)
    assert kinds == ["target"] * (5 + 3) + ["anchor"] * 3
    drains_from[0] = 10_000
    assert sum(stand_ins.gradients(idle, None, close)) == pytest.approx(25)
    assert kinds.count("target") == 25 * MOST


def test_anchors_stay_within_the_budget_and_go_once_withdrawn():
    anchors = anchors_within(17)
    version(anchors, [("a", 0), *(("b", n) for n in range(100))])
    assert texts(version(anchors, [], "ab")) == [0, 97, 98, 99]
    assert texts(version(anchors, [], "ab", withdrawn=("b",))) == [0]
    anchors.kept.keep_only({"b"})
    anchors.advance(0)
    assert not anchors.budget.held and not version(anchors, [], "ab")


def test_renewed_anchors_keep_their_targets_until_their_office_teaches_again():
    anchors = anchors_within()
    session = Mock(client="a", account=Account("text", 9), window=MOST, scale=1)
    session.server_set, session.recalls = range(200), set()

    def recalled(layers):
        anchors.recall(session)
        anchors.advance(0)
        for seq in sorted(session.recalls):
            anchors.take(session, Recalled(seq, b"\1", bytes([seq, layers])), True, 0)
        anchors.advance(0)
        return version(anchors, [], "a")

    for anchor in recalled(0):
        anchor.target = anchor.activation[:1]
    renewed = recalled(1)
    assert len(renewed) == MOST and all(x.activation == x.target + b"\1" for x in renewed)
    for anchor in version(anchors, [("a", 0)], "a"):
        anchor.target = b"from old layers"
    assert not any(each.target for each in recalled(2))


def test_anchors_take_only_a_sixteenth_where_that_is_enough():
    anchors = anchors_within(16 * 20)
    assert len(version(anchors, [(office, 0) for office in "ab" * 100], "ab")) == 20


def test_every_office_has_an_equal_share_where_a_sixteenth_would_leave_some_out():
    anchors = anchors_within(321)
    version(anchors, [(str(office), 0) for office in range(40) for _ in range(MOST)])
    assert [len(each.anchors) for each in anchors.kept.samples.values()] == [2] * 40


def test_inherited_anchors_keep_their_targets_and_stay_within_the_budget():
    heir = anchors_within(17)
    version(heir, [("a", 1)] * 4)
    for office in "ab":
        given = [Anchor(b"\2", b"", b"target") for _ in range(MOST)]
        heir.kept.inherit(office, Sample(("text", 0), given, MOST, True), 50)
    assert len(heir.kept) == 10
    heir.advance(0)
    held = version(heir, [], "ab")
    assert texts(held) == [1, 1, 2, 2] and held[-1].target == b"target"


def test_a_server_that_sat_out_a_reread_drops_that_offices_anchors():
    anchors = anchors_within()
    version(anchors, [("a", 1), ("b", 2)])
    anchors.kept.follow({"a": Account("text", 9), "b": Account("text", 9, rereads=Rereads(("x",)))})
    assert texts(version(anchors, [], "ab")) == [1]


def test_an_anchors_gradient_is_that_of_the_divergence_from_its_target(tmp_path):
    write_builtin_model(tmp_path, layers=2, width=32)
    settings = ["model.client_layers=1", "train.sequence_length=16", "wire.codec=fp32"]
    job = with_settings(Job(model=Model(name=str(tmp_path))), settings)
    block, (_, start) = ServerBlock(tmp_path, job), initial_weights(tmp_path, job)
    worker = Worker(block, job, "cpu")
    torch.manual_seed(0)
    teacher, weights = (start + 0.05 * torch.randn_like(start) for _ in range(2))
    inputs, mask = torch.randn(worker.shape), torch.rand(worker.shape[:2]) < 0.5
    anchor = Item(*worker.codec.encode(1, inputs), mask=np.packbits(mask).tobytes(), weight=3)

    anchor.output = worker.run(Task("target", [anchor]), teacher).outcomes[0].payload
    found = worker.run(Task("anchor", [anchor]), weights).gradient

    graph, head = block.trace(weights, inputs), block.head.rows(range(257))
    outputs = graph.outputs.detach().requires_grad_()
    odds = (block.forward(teacher, inputs)[0][mask] @ head.T).softmax(1)
    loss = 3 * torch.nn.functional.cross_entropy(outputs[mask] @ head.T, odds, reduction="sum")
    expected, _ = graph.backward(*torch.autograd.grad(loss, outputs), True)
    assert (found - expected).norm() < 1e-3 * expected.norm()


def test_an_office_keeps_its_targets_until_it_teaches_again():
    anchors = anchors_within()
    for each in version(anchors, [("a", n) for n in range(50)], "a"):
        each.target = b"then"
    assert [each.target for each in version(anchors, [("b", 0)], "a")] == [b"then"] * MOST
    again = version(anchors, [("a", 50)], "a")
    assert texts(again) == [*range(51 - MOST, 51)] and not any(each.target for each in again)


@pytest.mark.parametrize("generation", [1, 2])
def test_a_member_takes_anchors_of_text_unknown_to_it_only_from_its_own_generation(generation):
    sample, kept = Sample(("text", 0), [Anchor(b"1", b"")]), Kept(generation=2)
    said = [Bequest("1", generation, None, "a", sample), ChannelClosed("done")]
    watch = SimpleNamespace(commit=SimpleNamespace(job="1"), offices={"a"}, job=JOB)
    with pytest.raises(ChannelClosed):
        asyncio.run(inherit(Mock(receive=AsyncMock(side_effect=said)), kept, watch, lambda: True))
    assert ("a" in kept.offices) == (generation == 2)


@pytest.mark.parametrize(("start", "due"), [(4, b""), (5, b"then")])
def test_targets_outlive_a_step_back_only_if_their_weights_do(start, due):
    anchors = anchors_within()
    version(anchors, [("a", 0)], "a", at=5)[0].target = b"then"
    version(anchors, [], "a", at=9)
    kept, offer = anchors.kept, anchors.kept.offer(())
    kept.take_spare("giver", "a", deepcopy(kept.samples["a"]), 99)
    kept.begin_at(start)
    assert version(anchors, [], "a")[0].target == kept.spares["a"].sample.anchors[0].target == due
    assert kept.answer("giver", offer) == ([] if due else ["a"])


@pytest.mark.parametrize(("generation", "due"), [(1, b""), (2, b"then")])
def test_nor_do_they_come_back_from_a_server_that_missed_it(generation, due):
    sample = Sample(("text", 0), [Anchor(b"1", b"", b"then")], version=5)
    kept = Kept(generation=2, version=4, texts={"a": sample.text})
    said = [Bequest("1", generation, None, "a", sample), ChannelClosed("done")]
    watch = SimpleNamespace(commit=SimpleNamespace(job="1"), offices={"a"}, job=JOB)
    with pytest.raises(ChannelClosed):
        asyncio.run(inherit(Mock(receive=AsyncMock(side_effect=said)), kept, watch, lambda: True))
    assert kept.samples["a"].anchors[0].target == due


NO_ROOM = pytest.mark.xfail(strict=True, raises=AssertionError, reason="they get only a quarter")


@pytest.mark.parametrize("budget", [48, pytest.param(32, marks=NO_ROOM)])
def test_each_of_ten_idle_offices_keeps_an_anchor(budget):
    offices = "abcdefghij"
    held = version(anchors_within(budget), zip(offices, range(10), strict=True), offices)
    assert sorted(texts(held)) == list(range(10))
