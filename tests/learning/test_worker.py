"""Payloads through a server's passes, with the office's answers between them."""

from types import SimpleNamespace
from unittest.mock import Mock

import numpy as np
import pytest
import torch
from msgspec.structs import replace
from tiny_models import (
    FAMILIES,
    Unsplit,
    job_for,
    moved_weights,
    random_batch,
    relative_error,
    write_model,
)

from splitlap.client.learner import Learner
from splitlap.client.scoring import WORST_LOSS
from splitlap.job import with_settings
from splitlap.learning import head
from splitlap.learning.blocks import NO_LOSS, ClientBlock, ServerBlock
from splitlap.protocol.client import Adopt, Forward, Loss
from splitlap.protocol.messages import Block, Evaluate, HeldOutActivation, Score
from splitlap.server.worker import PASS_VALUES, Item, Sizes, Task, Worker
from splitlap.wire.codec import output_kind

DEVICES = ["cpu", "cuda"] if torch.cuda.is_available() else ["cpu"]


@pytest.fixture(autouse=True)
def drafts_with_half_the_vocabulary(monkeypatch):
    monkeypatch.setattr(head, "DRAFT_ROWS", 128)


@pytest.mark.parametrize("device", DEVICES)
@pytest.mark.parametrize(("precision", "tolerance"), [("fp32", 1e-4), ("bf16", 0.05)])
@pytest.mark.parametrize("adapter", ["lora", "full"])
@pytest.mark.parametrize("family", FAMILIES)
def test_passes_give_autograds_gradient_at_the_current_weights(
    tmp_path, family, adapter, precision, tolerance, device
):
    write_model(tmp_path, family)
    job = with_settings(job_for(tmp_path, adapter=adapter), ["wire.codec=fp32"])
    client, unsplit = ClientBlock(tmp_path, job), Unsplit(tmp_path, job)
    job = with_settings(job, [f"model.precision={precision}"])
    worker = Worker(ServerBlock(tmp_path, job, device), job, device)
    codec = worker.codec
    client_weights, old = moved_weights(tmp_path, job)
    gradients = []
    for seed, rows in enumerate([3, 1, 3]):  # a pass size that comes again, on other weights
        new = old + 0.02 * torch.randn_like(old)
        input_ids, labels = random_batch(seed, rows)
        activations, tape = client.forward(client_weights, input_ids)
        items = [Item(payload) for payload in codec.encode(1, activations)]
        outputs = worker.run(Task("forward", items), old.to(device)).outcomes
        assert all(output.draft for output in outputs)
        for item, output, row in zip(items, outputs, labels.split(1), strict=True):
            stale = client.answer(codec.decode(2, [output.payload]), row, output.draft)
            item.output, item.gradient = output.payload, codec.encode(3, stale)[0]
            item.mask = np.packbits((row != NO_LOSS).numpy()).tobytes()
        done = worker.run(Task("backward", items, aged=True, draft=True), new.to(device))

        _, *true = unsplit.loss_and_gradients(client_weights, new, input_ids, labels)
        returned = codec.decode(4, [outcome.payload for outcome in done.outcomes])
        assert relative_error(client.backward(tape, returned), true[0]) < tolerance
        gradients.append((done.gradient, true[1]))
        old = new
    for got, true in gradients:  # only now: a later pass must not have written over one
        assert relative_error(got.cpu(), true) < tolerance


@pytest.mark.parametrize(
    ("setting", "keeps", "aged", "drafts"),
    [
        ("train.correction=refresh", False, False, True),
        ("train.correction=refresh", False, True, True),
        ("train.correction=refresh", True, False, False),
        ("train.correction=refresh", True, True, False),  # the graph went with its version
        ("train.correction=precondition", False, False, False),
        ("train.max_staleness=0", False, False, False),
        ("train.mode=sync", False, False, False),
    ],
)
def test_a_draft_is_asked_for_only_where_a_refresh_undoes_it(
    tmp_path, setting, keeps, aged, drafts
):
    write_model(tmp_path, "llama")
    job = with_settings(job_for(tmp_path), [setting, "wire.codec=fp32"])
    client, worker = ClientBlock(tmp_path, job), Worker(ServerBlock(tmp_path, job), job, "cpu")
    worker.pass_size, codec = 1, worker.codec
    (client_weights, old), (input_ids, labels) = moved_weights(tmp_path, job), random_batch(0, 1)
    item = Item(*codec.encode(1, client.forward(client_weights, input_ids)[0]))
    (output,) = worker.run(Task("forward", [item], 2**30 if keeps else 0), old).outcomes
    assert (output.draft, output.graph is not None) == (drafts, keeps)

    received = codec.decode(output_kind(output.draft), [output.payload])
    answer = client.answer(received, labels, output.draft)
    assert (relative_error(answer, client.loss(received, labels)[1]) > 0.01) == drafts
    item.output, (item.gradient,) = output.payload, codec.encode(3, answer)
    item.mask = np.packbits((labels != NO_LOSS).numpy()).tobytes()
    item.graph, new = (None, old + 0.02 * torch.randn_like(old)) if aged else (output.graph, old)
    done = worker.run(Task("backward", [item], aged=aged, draft=output.draft), new)
    true = Unsplit(tmp_path, job).loss_and_gradients(client_weights, new, input_ids, labels)[2]
    assert relative_error(done.gradient, true) < 1e-4


@pytest.mark.parametrize(("correction", "drafts"), [("refresh", True), ("none", False)])
@pytest.mark.parametrize("bits", [[], ["wire.bits=[4,2,4,2]"]])
def test_lockstep_drafts_if_its_output_is_too_coarse_to_use_as_it_is(correction, drafts, bits):
    settings = ["train.mode=sync", *bits, f"train.correction={correction}"]
    assert Sizes(with_settings(job_for("unused"), settings), 32, "cpu").sends_drafts() == drafts


def test_an_office_and_a_server_agree_on_a_drafts_head_and_bits(tmp_path):
    write_model(tmp_path, "llama")
    job = with_settings(job_for(tmp_path), ["wire.bits=[8,2,8,8]"])
    input_ids, labels = random_batch(0, 1)
    text = SimpleNamespace(per_epoch=1, batch=lambda *_: (input_ids.numpy(), labels.numpy()))
    text.opens, text.feedback = lambda *_: np.zeros(input_ids.shape, bool), lambda *_: None
    office = Learner(job, ClientBlock(tmp_path, job), text)
    worker = Worker(ServerBlock(tmp_path, job), job, "cpu")
    office.shared, weights = moved_weights(tmp_path, job)
    item = Item(office.carry_out(Forward(0)).payload)
    (output,) = worker.run(Task("forward", [item]), weights).outcomes
    assert len(output.payload) < len(item.activation)

    answer = office.carry_out(Loss(0, output.payload, output.draft))
    received = worker.codec.decode(output_kind(True), [output.payload])
    exact = office.block.loss(received, labels)[1]
    whole_head = worker.block.expected(received) - worker.block.expected(received, draft=True)
    undone = worker.codec.decode(3, [answer.payload]) + whole_head * (labels >= 0).unsqueeze(-1)
    assert relative_error(undone, exact) < 0.02  # the codec's noise


def office_that_is_scoring(tmp_path):
    write_model(tmp_path, "llama")
    job, batch = job_for(tmp_path), [each.numpy() for each in random_batch(0, 1)]
    text = SimpleNamespace(held_out=1, held_out_feedback=0, held_out_batch=lambda _: batch)
    text.held_out_opens = lambda _: np.zeros(batch[0].shape, bool)
    text.manifest = SimpleNamespace(spans=b"")
    office = Learner(job, ClientBlock(tmp_path, job), text)
    office.carry_out(
        Adopt(Block((0, 0), office.codec.encode_block(office.shared), True, True), ((0, 0),))
    )
    assert isinstance(office.carry_out(Evaluate((0, 0))), HeldOutActivation)
    return office


def test_a_held_out_loss_that_rounds_below_zero_is_sent_as_zero(tmp_path):
    office = office_that_is_scoring(tmp_path)
    office._awaited[0].loss, office._awaited[0].tokens = -1e-6, 3
    assert office._score_next() == Score(0, 3)


def test_an_office_scores_a_ruined_block_as_the_worst_and_sends_no_tensor(tmp_path):
    office = office_that_is_scoring(tmp_path)
    office.shared.fill_(1e20)
    assert office.carry_out(Evaluate((0, 0))) == Score(WORST_LOSS, 1)


def test_a_weight_scales_both_halves_of_a_refreshed_gradient(tmp_path):
    write_model(tmp_path, "llama")
    job = with_settings(job_for(tmp_path), ["wire.codec=fp32"])
    client, worker = ClientBlock(tmp_path, job), Worker(ServerBlock(tmp_path, job), job, "cpu")
    (client_weights, old), (input_ids, labels) = moved_weights(tmp_path, job), random_batch(0, 1)
    codec, new = worker.codec, old + 0.02 * torch.randn_like(old)
    item = Item(*codec.encode(1, client.forward(client_weights, input_ids)[0]))
    item.output = worker.run(Task("forward", [item]), old).outcomes[0].payload
    (item.gradient,) = codec.encode(3, client.answer(codec.decode(2, [item.output]), labels, True))
    item.mask = np.packbits((labels != NO_LOSS).numpy()).tobytes()
    plain = worker.run(Task("backward", [item], aged=True, draft=True), new)
    done = worker.run(Task("backward", [item, replace(item, weight=3)], aged=True, draft=True), new)
    assert relative_error(done.gradient, 4 * plain.gradient) < 1e-4
    once, thrice = (codec.decode(4, [each.payload]) for each in done.outcomes)
    assert relative_error(thrice, 3 * once) < 1e-4


def test_a_large_micro_batch_goes_back_in_pieces_with_the_same_result(tmp_path, monkeypatch):
    write_model(tmp_path, "llama")
    job = with_settings(job_for(tmp_path), ["wire.codec=fp32", "train.micro_batch=5"])
    client, whole = ClientBlock(tmp_path, job), Worker(ServerBlock(tmp_path, job), job, "cpu")
    (client_weights, old), (input_ids, labels) = moved_weights(tmp_path, job), random_batch(0, 5)
    codec, new = whole.codec, old + 0.02 * torch.randn_like(old)
    item = Item(*codec.encode(1, client.forward(client_weights, input_ids)[0]), weight=2)
    item.output = whole.run(Task("forward", [item]), old).outcomes[0].payload
    (item.gradient,) = codec.encode(3, client.answer(codec.decode(2, [item.output]), labels, True))
    item.mask = np.packbits((labels != NO_LOSS).numpy()).tobytes()
    task = Task("backward", [item], aged=True, draft=True)
    expected = whole.run(task, new)

    monkeypatch.setitem(PASS_VALUES, "cpu", whole.values // 3)
    block, real_trace, rows = whole.block, whole.block.trace, []
    block.trace = lambda w, x, cut, **more: rows.append(len(x)) or real_trace(w, x, cut, **more)
    worker = Worker(block, job, "cpu")
    done = worker.run(task, new)
    assert rows == [2, 2, 1]
    assert worker.run(Task("forward", [item], spare_bytes=1), new).outcomes[0].graph is None
    assert rows[3:] == [1]  # it learns that there is no room from one sequence
    assert relative_error(done.gradient, expected.gradient) < 1e-4
    assert (
        relative_error(*(codec.decode(4, [x.outcomes[0].payload]) for x in (done, expected))) < 1e-4
    )


@pytest.mark.parametrize("wants_draft", [False, True])
def test_a_kept_graph_needs_the_servers_head_only_for_an_office_that_wants_drafts(
    tmp_path, wants_draft, monkeypatch
):
    wire = "wire.bits=[8,6,8,8]", 'wire.drafted=["large"]'
    job = with_settings(job_for(write_model(tmp_path, "llama")), wire)
    client, worker = ClientBlock(tmp_path, job), Worker(ServerBlock(tmp_path, job), job, "cpu")
    (below, above), (ids, labels) = moved_weights(tmp_path, job), random_batch(0, 1)
    codec, worker.pass_size, estimate = worker.codec, 1, Mock(wraps=worker.block.head.estimate)
    monkeypatch.setattr(worker.block.head, "estimate", estimate)
    item = Item(*codec.encode(1, client.run(below, ids)), wants_draft=wants_draft)
    (output,) = worker.run(Task("forward", [item], 2**30), above).outcomes
    assert output.draft == wants_draft == (len(output.payload) < codec.size(2))

    received = codec.decode(output_kind(output.draft), [output.payload])
    (item.gradient,) = codec.encode(3, client.answer(received, labels, output.draft))
    item.output, item.graph = output.payload, output.graph
    item.mask = np.packbits((labels != NO_LOSS).numpy()).tobytes()
    done = worker.run(Task("backward", [item], draft=output.draft), above)
    true = Unsplit(tmp_path, job).loss_and_gradients(below, above, ids, labels)[2]
    assert relative_error(done.gradient, true) < 0.05 and estimate.called == wants_draft
