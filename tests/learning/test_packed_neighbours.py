"""A chat is asked alone once the job is over, so that is how it must be learnt and scored."""

import json
from itertools import pairwise

import numpy as np
import pytest
import torch
from msgspec.structs import replace
from snapshots import open_snapshot
from tiny_models import (
    FAMILIES,
    GROUPED,
    RELATIVES,
    Unsplit,
    job_for,
    moved_weights,
    random_batch,
    relative_error,
    write_model,
)
from transformers.models.gemma.modeling_gemma import GemmaMLP

from splitlap.client.learner import Learner
from splitlap.job import OwnCut, with_settings
from splitlap.learning import head, stack
from splitlap.learning.apart import MOST_PADDING, apart
from splitlap.learning.blocks import ClientBlock, ServerBlock
from splitlap.learning.kernels import wide
from splitlap.learning.layout import Learnt
from splitlap.learning.score import Scorer
from splitlap.learning.tokenizer import ModelTokenizer
from splitlap.operator.evaluate import evaluation
from splitlap.protocol import client as c
from splitlap.protocol import messages as m
from splitlap.records import packing
from splitlap.records.pseudonyms.options import KEEP_NAMES
from splitlap.server.worker import Item, Task, Worker

LENGTH = 128
PAIRS = [{"prompt": f"{n % 18}" + "?" * (n % 7) ** 2, "completion": "tax"} for n in range(120)]


@pytest.fixture(autouse=True)
def drafts_with_half_the_vocabulary(monkeypatch):
    monkeypatch.setattr(head, "DRAFT_ROWS", 128)


@pytest.fixture(autouse=True)
def packed_as_tightly_as_many_chats_are(monkeypatch):
    monkeypatch.setattr(packing, "FEWEST_MICRO_BATCHES", 1)


class Office:
    """With a server, and stock peft to compare with."""

    def __init__(self, tmp_path, family="llama", device="cpu", **sizes):
        self.folder = folder = write_model(tmp_path / "model", family, **sizes)
        settings = "wire.codec=fp32", "train.micro_batch=2", "train.held_out_batches=1"
        self.job = job = with_settings(job_for(folder, LENGTH, client_layers=2), settings)
        (data := tmp_path / "data").mkdir()
        (data / "pairs.jsonl").write_text("\n".join(map(json.dumps, PAIRS)))
        self.text = open_snapshot(data, tmp_path / "node", folder, job, 1, privacy=KEEP_NAMES)
        self.learner = Learner(job, ClientBlock(folder, job), self.text)
        self.worker = Worker(ServerBlock(folder, job, device), job, device)
        self.learner.shared, upper = moved_weights(folder, job)
        self.upper = upper.to(device)

    def alone(self, batch, upper):
        """The summed loss and gradients. Chats are found by their text, and not by their marks."""
        unsplit, each = Unsplit(self.folder, self.job), []
        opening = ModelTokenizer(self.folder).asking("?")[:5]
        for ids, labels in zip(*map(torch.tensor, batch), strict=True):
            firsts = [at for at in range(LENGTH) if ids[at : at + 5].tolist() == opening]
            for first, end in pairwise([*firsts, LENGTH]):
                chat = ids[None, first:end], labels[None, first:end]
                each.append(unsplit.loss_and_gradients(self.learner.shared, upper, *chat))
        assert len(each) > 2 * len(batch[0])
        return [sum(part) for part in zip(*each, strict=True)]

    def check_a_trip(self, keeps=False):
        learner, worker = self.learner, self.worker
        item = Item(learner.carry_out(c.Forward(5)).payload)
        (output,) = worker.run(Task("forward", [item], keeps * 2**30), self.upper).outcomes
        assert output.draft != keeps
        answer = learner.carry_out(c.Loss(5, output.payload, output.draft))
        item = Item(item.activation, output.payload, answer.payload, answer.mask, output.graph)
        new = self.upper if keeps else self.upper + 0.02 * torch.randn_like(self.upper)
        done = worker.run(Task("backward", [item], aged=not keeps, draft=output.draft), new)
        learner.carry_out(c.Backward(5, done.outcomes[0].payload))

        _, lower, upper = self.alone(self.text.batch(0, 5), new.cpu())
        evened = Learnt(learner.block.layout, self.job).evened(lower)
        assert relative_error(done.gradient.cpu(), upper) < 1e-3
        assert relative_error(learner._next_update.total, evened) < 1e-3


@pytest.mark.parametrize("family", [*FAMILIES, *RELATIVES])
def test_a_refreshed_trip_teaches_each_chat_as_if_it_were_alone(tmp_path, family, device):
    sizes = GROUPED | RELATIVES[family] if family in RELATIVES else {}
    Office(tmp_path, family, device, **sizes).check_a_trip()


@pytest.mark.parametrize("keeps", [True, False])
def test_so_does_a_kept_graph_and_one_in_pieces_through_the_native_kernels(tmp_path, keeps):
    office = Office(tmp_path, hidden_size=64, intermediate_size=64)
    office.worker.pass_size = office.worker._rows_a_piece = 1
    office.check_a_trip(keeps)


def test_a_draft_adds_nothing_to_a_chats_tensor_3_though_prose_shares_its_pass(tmp_path):
    """What it added would be rounded, and that noise stays when the answer has been learnt."""
    office = Office(tmp_path)
    learner, worker, block = office.learner, office.worker, office.learner.block
    (ids, labels), codec = random_batch(0, 2, LENGTH), worker.codec
    prose = Item(*codec.encode(1, block.run(learner.shared, ids)))
    chats = Item(learner.carry_out(c.Forward(5)).payload)
    outputs = worker.run(Task("forward", [prose, chats]), office.upper).outcomes
    prose.output, chats.output = (each.payload for each in outputs)
    (prose.gradient,) = codec.encode(3, block.answer(codec.decode(2, [prose.output]), labels, True))
    prose.mask = np.packbits((labels >= 0).numpy()).tobytes()
    answer = learner.carry_out(c.Loss(5, chats.output, draft=True))
    chats.gradient, chats.mask = answer.payload, answer.mask

    exact = block.loss(codec.decode(2, [chats.output]), office.text.batch(0, 5)[1])[1]
    assert relative_error(codec.decode(3, [answer.payload]), exact) < 1e-4
    both, *each = (
        worker.run(Task("backward", items, draft=True), office.upper).gradient
        for items in ([prose, chats], [prose], [chats])
    )
    assert relative_error(both, sum(each)) < 1e-4


def test_a_server_knows_how_much_of_a_trip_of_chats_is_padding(tmp_path, monkeypatch):
    monkeypatch.setattr(packing, "FEWEST_MICRO_BATCHES", len(PAIRS))
    office = Office(tmp_path)
    learner, worker, (_, labels) = office.learner, office.worker, office.text.batch(0, 5)
    item = Item(learner.carry_out(c.Forward(5)).payload)
    (output,) = worker.run(Task("forward", [item]), office.upper).outcomes
    answer = learner.carry_out(c.Loss(5, output.payload, output.draft))
    item = Item(item.activation, output.payload, answer.payload, answer.mask)
    (outcome,) = worker.run(Task("backward", [item], draft=output.draft), office.upper).outcomes
    used = sum(np.flatnonzero(row >= 0).max() + 1 for row in labels)
    assert outcome.padding == 1 - used / labels.size > 0.25


def test_chats_are_apart_in_the_layers_that_a_server_runs_for_a_lower_cut(tmp_path):
    office = Office(tmp_path)
    cuts = OwnCut("low", 1, 4), OwnCut("", 2, 4)
    job = replace(office.job, model=replace(office.job.model, cuts=cuts))
    low = ClientBlock(office.folder, with_settings(office.job, ["model.client_layers=1"]))
    weights = torch.cat([office.learner.shared, office.upper])
    (ids, labels), opens = office.text.batch(0, 5), torch.tensor(office.text.opens(0, 5))
    activation = low.run(weights[: low.layout.size], ids, opens)
    for keep in (False, True):
        output, _ = ServerBlock(office.folder, job).forward(weights, activation, keep, 1, opens)
        alone = office.alone((ids, labels), office.upper)[0]
        assert low.loss(output, labels)[0] == pytest.approx(alone, rel=1e-5)


def test_a_job_compare_and_evaluate_score_each_chat_as_if_it_were_alone(tmp_path):
    office = Office(tmp_path, "gpt2")
    learner, text, batch = office.learner, office.text, office.text.held_out_batch(0)
    alone = pytest.approx(office.alone(batch, office.upper)[0], rel=1e-5)

    sent = learner.carry_out(m.Evaluate((0, 0), learner.codec.encode_block(learner.shared)))
    (output,) = office.worker.run(Task("held out", [Item(sent.payload)]), office.upper).outcomes
    assert learner.carry_out(m.HeldOutOutput(output.payload)).loss == alone

    scorer = Scorer(office.folder, office.job)
    scorer.use(learner.shared, office.upper)
    assert float(scorer.sums(*map(torch.tensor, (*batch, text.held_out_opens(0)))).sum()) == alone

    job = with_settings(office.job, ["train.micro_batch=1"])
    text = open_snapshot(tmp_path / "data", tmp_path / "n", office.folder, job, privacy=KEEP_NAMES)
    asked = evaluation._sample(text, 2**20, ModelTokenizer(office.folder), True)
    assert [each.text.count("tax") for each in asked] == [1] * len(PAIRS)


@pytest.mark.parametrize("share", [0.01, 0.1, 0.5, 1])
def test_any_marks_that_an_office_sends_cost_a_server_little_padding(share):
    opens, sizes = torch.rand(4, 512, generator=torch.Generator().manual_seed(0)) < share, []
    counted = apart(lambda x: sizes.append(x.numel()) or x.cumsum(1), torch.ones(4, 512), opens)
    assert torch.equal(counted[:, 1:], 1 + counted[:, :-1] * ~opens[:, 1:])
    assert sum(sizes) <= (1 + MOST_PADDING) * opens.numel()


@pytest.mark.parametrize("family", [*FAMILIES, *RELATIVES, "gemma"])
def test_integer_layers_run_chats_in_one_row_only_where_that_changes_nothing(
    tmp_path, family, monkeypatch
):
    if wide.library(torch.int16) is None:
        pytest.skip("needs a C compiler and AVX2")
    monkeypatch.setattr("splitlap.learning.blocks.layer_precision", lambda *_: (torch.int16, ()))
    sizes = GROUPED | RELATIVES.get(family, {}) if family not in FAMILIES else {}
    sizes |= {"hidden_size": 64, "intermediate_size": 96, "ffn_dim": 96, "head_dim": 16}
    if family == "gemma":  # made to stand for a hybrid, whose convolution mixes tokens too
        real = GemmaMLP.forward
        monkeypatch.setattr(GemmaMLP, "forward", lambda own, x: real(own, x.cumsum(1) / 8))
    job = job_for(folder := write_model(tmp_path, family, **sizes), 48)
    block, weights = ServerBlock(folder, job), moved_weights(folder, job)[1]
    inputs, opens = torch.randn(2, 48, 64), torch.zeros(2, 48, dtype=torch.bool)
    opens[0, 9] = opens[0, 40] = opens[1, 30] = True

    def trip():
        graph = block.trace(weights, inputs, kept=True, opens=opens)
        return graph.outputs.detach(), *graph.backward(inputs, True)

    found, has_groups = trip(), []
    monkeypatch.setattr(stack, "apart", lambda *x: has_groups.append(True) or apart(*x))
    trip()
    assert bool(has_groups) == (family in ("qwen2", "gemma3_text", "cohere2", "gemma"))
    block._stack._keeps_chats_apart = False
    assert max(map(relative_error, found, trip())) < 1e-3


@pytest.mark.parametrize("dtype", [torch.int16, torch.float32], ids=str)
@pytest.mark.parametrize("family", ["llama", "qwen2"])  # whose chats run in one row, and apart
def test_a_gradient_that_is_written_in_place_is_the_same(tmp_path, family, dtype, monkeypatch):
    if wide.library(torch.int16) is None:
        pytest.skip("needs a C compiler and AVX2")
    monkeypatch.setattr("splitlap.learning.blocks.layer_precision", lambda *_: (dtype, ()))
    folder = write_model(tmp_path, family, hidden_size=64, intermediate_size=96)
    job = job_for(folder, 48, client_layers=2, freezes_first=True)
    block, weights = ServerBlock(folder, job), torch.cat(moved_weights(folder, job))
    inputs, opens = torch.randn(1, 48, 64), torch.arange(48)[None] == 9
    usual = block.trace(weights, inputs, 1, opens=opens).backward(inputs, True)
    monkeypatch.setattr(stack, "FEWEST_POOLED", 1)
    monkeypatch.setattr(stack, "empty", lambda size: torch.full((size,), torch.nan))
    in_place = block.trace(weights, inputs, 1, opens=opens).backward(inputs, True)
    assert all(map(torch.equal, usual, in_place))
