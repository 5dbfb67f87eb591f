"""What stands in for an idle office: which trips are kept, their weight, and their gradient."""

import asyncio
from copy import deepcopy
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import numpy as np
import pytest
import torch

from splitlap.errors import UserError
from splitlap.job import Job, Model, Train, with_settings
from splitlap.learning.blocks import ClientBlock, ServerBlock
from splitlap.learning.builtin import write_builtin_model
from splitlap.learning.layout import Layout
from splitlap.learning.model import Shape, initial_weights
from splitlap.protocol.effects import Core, Log
from splitlap.protocol.ledger import ROUNDS_FROM, Account, Record, Rereads
from splitlap.protocol.messages import Recalled
from splitlap.protocol.ranges import Ranges
from splitlap.protocol.shard.admission import Budget, Costs
from splitlap.protocol.shard.anchors import MOST, Anchors
from splitlap.protocol.shard.effects import Anchor, AnchorPass, JoinAnchor, TargetPass
from splitlap.protocol.shard.feed import Feed
from splitlap.protocol.shard.kept import Kept, Sample
from splitlap.protocol.shard.pipeline import Pipeline
from splitlap.protocol.shard.session import Session
from splitlap.protocol.shard.stand_ins import StandIns
from splitlap.protocol.tier_messages import Close
from splitlap.server.bequests import Bequest, inherit
from splitlap.server.worker import Item, Task, Worker, require_room_for_anchors
from splitlap.wire.channel import ChannelClosed

JOB = Job(Model("any", client_layers=2, freezes_first=True))
UNFROZEN = Job(Model("any", client_layers=1), train=Train(max_staleness=3))
COSTS = Costs(1, 1, 1, 1, 1)  # an anchor takes one byte


class Server:
    """A shard's anchors, and offices that answer at once. An anchor's payload is its number."""

    def __init__(self, total=2**20, job=JOB, chats=()):
        self.core, self.merges, self.chats = Core(), SimpleNamespace(merges=0), Ranges.of(chats)
        self.feed, self.pipeline = Feed(self.core, 1, Record(), b""), Pipeline(job.train, COSTS, 0)
        self.anchors = Anchors(self.core, Budget(total), COSTS, job, self.feed, Kept())
        self.stand_ins = StandIns(self.core, self.anchors, self.pipeline, self.merges)
        self.kept, self.sessions = self.anchors.kept, {}

    def teach(self, office, *seqs):
        new = Session(office, 0, 0, Account("text", 255), Ranges(), Ranges(), 0, 4, 0, None)
        session = self.sessions.setdefault(office, new)
        session.chats = self.chats
        for seq in seqs:
            self.anchors.note(SimpleNamespace(session=session, seq=seq))
            session.server_set = session.server_set.plus(seq)
            self.answer()

    def answer(self):
        self.anchors.advance(0)
        while owing := [each for each in self.sessions.values() if each.recalls]:
            seq = min(owing[0].recalls)
            self.anchors.take(owing[0], Recalled(seq, b"\1", bytes([seq])), True, 0)
            self.anchors.advance(0)
        budget = self.anchors.budget
        assert len(self.kept) <= budget.held <= budget.total / 4

    def close(self, idle="", anchors=0, **fields):
        """Each idle office stands for one trip."""
        self.pipeline.version += 1
        held = dict.fromkeys(idle, 1)
        fields = {"looks": anchors // 3} | fields
        close = Close(8, 0, False, None, held=held, anchors=anchors, pull=len(held), **fields)
        self.stand_ins.follow(close, self.sessions.values())
        self.pipeline.weights_version += 1

    def merge(self):
        self.merges.merges += 1
        self.feed.add(b"", b"", self.pipeline.version, barrier=False)

    def run(self, length_of=lambda _: 1, is_training=True, has_time=True):
        """Runs all passes, and returns them. A target names the version that gave it."""
        passes = []
        while task := self.stand_ins.next_pass(is_training, has_time):
            passes.append(task)
            if isinstance(task, TargetPass):
                self.stand_ins.finish_target(task, b"%d" % task.version)
            else:
                self.stand_ins.finish(task, length_of(task.office))
        return passes

    def held(self, office):
        sample = self.kept.samples.get(office)
        return sorted(each.seq for each in sample.anchors) if sample else []

    def targets(self, office, is_chat=False):
        return {x.target for x in self.kept.samples[office].anchors if x.is_chat == is_chat}

    def outcomes(self):
        """Names what has been logged and joined since the last call."""
        found = (x for x in self.core.take_effects() if isinstance(x, Log | JoinAnchor))
        names = (x.event if isinstance(x, Log) else "joined" for x in found)
        return [name for name in names if name != "share"]


def test_an_office_is_held_on_all_of_its_chats_and_on_some_of_its_prose():
    server = Server(chats=range(100, 200))
    server.teach("a", *range(200))
    assert server.held("a") == [*range(MOST), *range(100, 200)] and server.kept.offices == {"a"}


def test_a_budget_is_shared_equally_between_offices_and_then_between_kinds():
    server = Server(8 * 20, chats=range(100, 200))
    for office in "ab":
        server.teach(office, *range(200))
    for office in "ab":
        assert sorted(seq >= 100 for seq in server.held(office)) == [False] * 5 + [True] * 5


def test_every_office_has_an_equal_share_where_an_eighth_would_leave_some_out():
    server = Server(321)
    for office in range(40):
        server.teach(str(office), *range(MOST))
    assert [len(each.anchors) for each in server.kept.samples.values()] == [2] * 40


@pytest.mark.parametrize(("chats", "in_merge"), [((), 4), (range(9), 1)])
def test_a_chats_anchor_weighs_no_more_than_a_trip_in_a_merge(chats, in_merge):
    server = Server(chats=chats)
    for office in "abcd":
        server.teach(office, 0)
    server.close("abcd", anchors=1)
    server.run()
    (joined,) = (x for x in server.core.take_effects() if isinstance(x, JoinAnchor))
    assert (joined.weight, joined.weight_in_merge) == pytest.approx((4, in_merge))


def test_anchors_go_once_withdrawn_and_a_pass_that_was_under_way_joins_nothing():
    server = Server()
    server.teach("a", 0)
    server.close("a")
    server.run()
    server.close("a", anchors=1)
    task = server.stand_ins.next_pass(True)
    server.close("a", withdrawn=("a",))
    server.stand_ins.finish(task, 1)
    server.answer()
    assert not (server.anchors.budget.held or server.outcomes())


def test_some_of_an_offices_anchors_stand_for_it_if_it_leaves_before_the_rest_have_come():
    server = Server()
    server.teach("a")
    (session := server.sessions["a"]).server_set = Ranges.below(50)
    server.anchors.recall(session)
    server.anchors.advance(0)
    server.anchors.take(session, Recalled(0, b"\1", b"0"), True, 0)
    assert not server.kept.offices
    server.anchors.stop(session)
    assert server.kept.offices == server.kept.inherited == {"a"} and server.anchors.budget.held == 1


@pytest.mark.parametrize("seed", range(4))
def test_anchors_weigh_what_idle_offices_would_have_sent_and_follow_the_drift(seed):
    server, idle, pulls = Server(), "abcdefghijkl", []
    for office in idle:
        server.teach(office, 0, 1)
    for _ in range(20):
        server.close(idle, anchors=6)
        passes = server.run(lambda office: 9 * (office == idle[seed]))
        pulls.append([each for each in passes if isinstance(each, AnchorPass)])
    assert all(len(x) == 6 and sum(y.weight for y in x) == pytest.approx(12) for x in pulls)
    assert all(sum(y.weight for y in x if y.office == idle[seed]) > 6 for x in pulls[7:])
    assert {each.office for version in pulls[-6:] for each in version} == set(idle)


def test_a_drain_runs_only_the_passes_that_a_version_needs():
    server = Server()
    server.teach("a", *range(MOST))
    server.close("a", anchors=1)
    assert [*map(type, server.run(is_training=False))] == [TargetPass, AnchorPass]
    assert len(server.run()) == MOST - 1


@pytest.mark.parametrize("lag", [0, 2])
def test_a_version_waits_for_its_anchors_and_one_that_misses_it_is_dropped(lag):
    server = Server(job=with_settings(JOB, [f"train.max_lag={lag}"]))
    server.teach("a", 0)
    server.close("a")
    server.run()
    for late, outcomes in (lag, ["joined", "anchor"]), (lag + 1, ["drop_anchors"]):
        server.close("a", anchors=1)
        task = server.stand_ins.next_pass(True)
        for waited in range(late):
            assert server.stand_ins.due() == (waited == lag)
            server.close("a")
        assert server.stand_ins.due() == (late == lag)
        server.stand_ins.finish(task, 1)
        assert server.outcomes() == outcomes


def test_targets_are_from_when_the_office_fell_idle_and_last_until_it_teaches_again():
    server = Server()
    server.teach("a", 0, 1)
    for _ in range(3):
        server.close("a")
    assert server.stand_ins.versions_in_use() == {0}
    server.run()
    server.close("ab")
    server.run()
    assert server.targets("a") == {b"0"}
    server.teach("a", 2)
    server.close("ab")
    server.run()
    assert server.targets("a") == {b"4"}


def test_a_busy_server_makes_one_target_for_each_anchor_and_those_of_chats_first():
    server = Server(chats=range(20, 24))
    server.teach("a", *range(24))
    made = []
    for _ in range(12):
        server.close("a", anchors=2)
        targets = [x.anchor for x in server.run(has_time=False) if isinstance(x, TargetPass)]
        assert 0 < len(targets) <= 2
        made += [each.seq for each in targets]
        if len(made) == 24:
            break
    assert len(set(made)) == len(made) > 20 and {20, 21, 22, 23} < set(made[:12])


def test_later_departures_change_no_target_of_the_first_and_keep_two_copies_of_the_weights():
    server = Server()
    for office in "abcd":
        server.teach(office, 0, 1)
    for idle in "a", "ab", "abc":
        server.close(idle)
    assert server.stand_ins.versions_in_use() == {0, 2}
    assert [each.office for each in server.run()[:2]] == ["a", "a"]
    assert [server.targets(x) for x in "abc"] == [{b"0"}, {b"2"}, {b"2"}]
    server.close("abcd")
    assert server.stand_ins.versions_in_use() == {3}


def test_a_pupil_is_held_on_its_prose_alone_and_to_what_it_was_before_its_rounds():
    server = Server(chats=[2, 3])
    server.teach("a", *range(4))
    server.close("a")
    server.run()
    server.teach("a", ROUNDS_FROM + 2)
    server.close("a", anchors=9, pupils=frozenset("a"))
    assert {each.anchor.is_chat for each in server.run()} == {False}
    assert (server.targets("a"), server.targets("a", is_chat=True)) == ({b"0"}, {b""})


@pytest.mark.parametrize(("learnt", "teacher"), [("a", b"0"), ("", b"2")])
def test_a_pupil_that_goes_in_mid_round_is_held_to_the_answers_that_it_had_right(learnt, teacher):
    server = Server(chats=[2, 3])
    server.teach("a", *range(4))
    for pupils in "ab", "ab", "b":
        server.close("a", pupils=frozenset(pupils), learnt=frozenset(learnt))
        server.run()
    assert server.targets("a", is_chat=True) == {teacher}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only its prose gives it a teacher")
def test_so_is_one_that_has_only_chats():
    server = Server(chats=range(4))
    server.teach("a", *range(4))
    for held, pupils in ("", "ab"), ("", "ab"), ("a", "b"):
        server.close(held, pupils=frozenset(pupils), learnt=frozenset(held))
        server.run()
    assert server.targets("a", is_chat=True) == {b"0"}


def test_a_round_looks_mostly_at_idle_offices_answers_and_at_each_in_turn():
    server, idle, pupils = Server(chats=[3]), "abcd", frozenset("efghijklmnop")
    for office in *idle, *pupils:
        server.teach(office, *range(4))
        next(x for x in server.kept.samples[office].anchors if x.is_chat).vouched = b"\1"
    looks = []
    for _ in range(80):
        server.close([*idle, *pupils], anchors=1, looks=1, pupils=pupils)
        looks += (x for x in server.run() if isinstance(x, AnchorPass))
    at_answers = [each.office for each in looks if each.anchor.vouched]
    assert min(map(at_answers.count, idle)) >= 12 and {x.office for x in looks} >= pupils


def test_vouched_answers_are_held_to_the_first_choice_only_if_their_office_found_them_right():
    server = Server(chats=[0, 1])
    for office in "ab":
        server.teach(office, 0, 1)
        server.kept.samples[office].anchors[0].vouched = b"\1"
    server.close("ab", anchors=40, learnt=frozenset("a"))
    passes = {(x.office, x.anchor.seq, x.firm) for x in server.run() if isinstance(x, AnchorPass)}
    assert passes == {("a", 0, b"\1"), ("a", 1, b""), ("b", 0, b""), ("b", 1, b"")}


def test_vouched_answers_are_the_last_chats_to_give_way():
    marks = b"\1", b"", b"\1", b""
    sample = Sample(("text", 0), [Anchor(b"", b"", is_chat=True, vouched=x) for x in marks])
    assert [sample.evict().vouched for _ in marks] == sorted(marks)


@pytest.mark.parametrize("is_here", [True, False])
def test_where_the_first_layer_learns_an_anchor_past_k_is_dropped_and_asked_for_again(is_here):
    server = Server(job=UNFROZEN)
    server.teach("a", 0, 1)
    assert not server.held("a")
    server.anchors.recall(server.sessions["a"])
    server.answer()
    assert server.outcomes() == ["recall"]
    if not is_here:
        server.sessions.clear()
    for age in range(1, 5):
        server.merge()
        server.close("a", anchors=1)
        server.run()
        assert server.outcomes() == (["joined", "anchor"] if age <= 3 else ["drop_anchors"])
    server.answer()
    server.close("a", anchors=1)
    server.run()
    assert server.outcomes() == ["joined", "anchor"] * is_here
    assert server.targets("a") == {b"0"} if is_here else not server.held("a")


def test_inherited_anchors_keep_their_targets_and_stay_within_the_budget():
    heir = Server(17)
    heir.teach("a", *range(4))
    for office in "ab":
        given = [Anchor(b"\2", b"", b"target", 9) for _ in range(MOST)]
        heir.kept.inherit(office, Sample(("text", 0), given, MOST, True), 50)
    assert len(heir.kept) == 10
    heir.answer()
    assert (heir.held("a"), heir.held("b"), heir.targets("b")) == ([2, 3], [9, 9], {b"target"})


def test_a_server_that_sat_out_a_reread_drops_that_offices_anchors():
    server = Server()
    server.teach("a", 1)
    server.teach("b", 2)
    server.kept.follow({"a": Account("text", 9), "b": Account("text", 9, rereads=Rereads(("x",)))})
    assert (server.held("a"), server.held("b")) == ([1], [])


def test_an_anchor_is_the_same_whatever_the_job_has_learnt_and_moves_every_layer_that_learns(
    tmp_path,
):
    write_builtin_model(tmp_path, layers=4, width=32)
    settings = ["model.client_layers=3", "model.freezes_first=true", "train.sequence_length=16"]
    job = with_settings(Job(Model(str(tmp_path))), [*settings, "wire.codec=fp32"])
    office, worker = ClientBlock(tmp_path, job), Worker(ServerBlock(tmp_path, job), job, "cpu")
    (start, server), learnt = initial_weights(tmp_path, job), worker.block.learnt
    torch.manual_seed(0)
    later = learnt.put(start, 0.1 * torch.randn(learnt.layout.size))
    tokens, mask = torch.randint(257, worker.shape[:2]), np.packbits([True] * 16).tobytes()
    output = office.run(start, tokens, layers=1)
    assert output.equal(office.run(later, tokens, layers=1))

    anchor = Item(*worker.codec.encode(1, output), mask=mask, cut=1)
    (target,) = worker.run(Task("target", [anchor]), torch.cat([later, server])).outcomes
    whole, _ = worker.block.forward(torch.cat([later, server]), office.run(later, tokens))
    assert torch.allclose(worker.codec.decode(2, [target.payload]), whole, atol=1e-5)
    anchor.output = target.payload
    gradient = worker.run(Task("anchor", [anchor]), torch.cat([start, server])).gradient
    shared = learnt.layout.views(learnt.take(gradient[: -len(server)]))
    assert {name.split(".")[2] for name, each in shared.items() if each.any()} == {"1", "2"}


@pytest.mark.parametrize("firm_share", [0, 0.5, 1])
def test_an_anchors_gradient_is_that_of_the_divergence_from_its_target(tmp_path, firm_share):
    write_builtin_model(tmp_path, layers=2, width=32)
    settings = ["model.client_layers=1", "train.sequence_length=16", "wire.codec=fp32"]
    job = with_settings(Job(model=Model(name=str(tmp_path))), settings)
    block, (_, start) = ServerBlock(tmp_path, job), initial_weights(tmp_path, job)
    worker = Worker(block, job, "cpu")
    torch.manual_seed(0)
    teacher, weights = (start + 0.05 * torch.randn_like(start) for _ in range(2))
    inputs, mask = torch.randn(worker.shape), torch.rand(worker.shape[:2]) < 0.5
    anchor = Item(*worker.codec.encode(1, inputs), mask=np.packbits(mask).tobytes(), weight=3)
    firm = torch.rand(mask.shape) < firm_share
    anchor.firm = np.packbits(firm).tobytes() if firm_share else b""

    anchor.output = worker.run(Task("target", [anchor]), teacher).outcomes[0].payload
    found = worker.run(Task("anchor", [anchor]), weights).gradient

    graph, head = block.trace(weights, inputs), block.head.rows(range(257))
    outputs = graph.outputs.detach().requires_grad_()
    odds = (block.forward(teacher, inputs)[0][mask] @ head.T).softmax(1)
    odds = torch.where(firm[mask, None], (odds == odds.amax(1, keepdim=True)).float(), odds)
    loss = 3 * torch.nn.functional.cross_entropy(outputs[mask] @ head.T, odds, reduction="sum")
    expected, _ = graph.backward(*torch.autograd.grad(loss, outputs), True)
    assert (found - expected).norm() < 1e-3 * expected.norm()


@pytest.mark.parametrize("generation", [1, 2])
def test_a_member_takes_anchors_of_text_unknown_to_it_only_from_its_own_generation(generation):
    sample, kept = Sample(("text", 0), [Anchor(b"1", b"")]), Kept(generation=2)
    said = [Bequest("1", generation, None, "a", sample), ChannelClosed("done")]
    watch = SimpleNamespace(commit=SimpleNamespace(job="1"), offices={"a"}, job=JOB)
    with pytest.raises(ChannelClosed):
        asyncio.run(inherit(Mock(receive=AsyncMock(side_effect=said)), kept, watch, lambda: True))
    assert ("a" in kept.offices) == (generation == 2)


@pytest.mark.parametrize(("start", "due"), [(4, b""), (5, b"5")])
def test_targets_outlive_a_step_back_only_if_their_weights_do(start, due):
    server = Server()
    server.teach("a", 0)
    for idle in *[""] * 5, *"aaaa":
        server.close(idle)
    server.run()
    kept, offer = server.kept, server.kept.offer(())
    kept.take_spare("giver", "a", deepcopy(kept.samples["a"]), 99)
    kept.begin_at(start)
    assert server.targets("a") == {kept.spares["a"].sample.anchors[0].target} == {due}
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


def test_each_of_ten_idle_offices_keeps_an_anchor():
    server = Server(48)
    for office in "abcdefghij":
        server.teach(office, *range(5))
    assert all(map(server.held, "abcdefghij"))


def test_a_budget_with_under_one_anchor_an_office_is_refused_with_one_that_would_do():
    def require(budget):
        job = with_settings(JOB, [f"server.memory_mib={budget}"])
        shape = Shape(2048, Layout(("a",), ((10**6,),)), Layout(("b",), ((10**7,),)))
        require_room_for_anchors(job, shape, offices=400, servers=2)

    with pytest.raises(UserError, match="400 offices") as refusal:
        require(1024)
    enough = int(str(refusal.value).split()[-1].rstrip("."))
    require(enough)
    with pytest.raises(UserError):
        require(0.9 * enough)


def test_so_is_one_with_no_room_for_spares():
    job = with_settings(JOB, ["server.memory_mib=2048"])
    shape = Shape(2048, Layout(("a",), ((10**6,),)), Layout(("b",), ((10**7,),)))
    require_room_for_anchors(job, shape, offices=200, servers=1)
    with pytest.raises(UserError, match="400 offices"):
        require_room_for_anchors(job, shape, offices=400, servers=2)
