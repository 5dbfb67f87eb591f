"""Models that read images, cap their logits or mix experts, against stock transformers."""

from functools import cache

import numpy as np
import pytest
import torch
from current_families import TEXT_ONLY, WITH_IMAGES, write_current
from peft import PeftModel
from tiny_models import Unsplit, job_for, moved_weights, random_batch, relative_error
from transformers import AutoModelForCausalLM, AutoModelForImageTextToText

from splitlap.errors import UserError
from splitlap.job import with_settings
from splitlap.learning.blocks import ClientBlock, ServerBlock
from splitlap.learning.capped_head import CappedHead
from splitlap.learning.export import export
from splitlap.learning.model import check_split, describe
from splitlap.learning.score import Scorer
from splitlap.learning.screening import TripScreen
from splitlap.server.worker import Item, Task, Worker

each_family = pytest.mark.parametrize("family", [*WITH_IMAGES, *TEXT_ONLY])


@pytest.fixture(scope="module")
def published(tmp_path_factory):
    return cache(lambda family: write_current(tmp_path_factory.mktemp(family), family))


def loader_of(family):
    return AutoModelForImageTextToText if family in WITH_IMAGES else AutoModelForCausalLM


def unsplit(folder, job, family):
    shape = describe(folder, job)
    targets = {name.partition(".lora_")[0] for name in shape.client.names + shape.server.names}
    return Unsplit(folder, job, loader_of(family), "|".join(targets))


@each_family
def test_a_refreshed_trip_has_the_loss_and_gradients_of_transformers(published, family):
    job, (input_ids, labels) = job_for(folder := published(family)), random_batch(0)
    check_split(folder, job)
    below, above = moved_weights(folder, job)
    client, server = ClientBlock(folder, job), ServerBlock(folder, job)
    activation, tape = client.forward(below, input_ids)
    sent, _ = server.forward(above / 2, activation)
    stale = client.loss(sent, labels)[1]
    got, returned = server.backward(above, activation, stale, labels >= 0, server.expected(sent))
    loss, *true = unsplit(folder, job, family).loss_and_gradients(below, above, input_ids, labels)
    assert max(map(relative_error, (client.backward(tape, returned), got), true)) < 1e-4
    assert client.loss(server.forward(above, activation)[0], labels)[0] == pytest.approx(loss, 1e-5)
    (scorer := Scorer(folder, job)).use(below, above)
    assert float(scorer.sums(input_ids, labels, input_ids < 0).sum()) == pytest.approx(loss, 1e-5)


@each_family
@pytest.mark.parametrize("merged", [False, True])
def test_an_export_computes_in_transformers_what_was_trained(published, family, merged, tmp_path):
    job, (input_ids, labels) = job_for(folder := published(family)), random_batch(0)
    weights, trained = moved_weights(folder, job), unsplit(folder, job, family)
    trained.loss_and_gradients(*weights, input_ids, labels)
    export(folder, job, *weights, tmp_path, merged)
    models = [loader_of(family).from_pretrained(tmp_path, dtype=torch.float32)]
    if not merged:
        base = loader_of(family).from_pretrained(folder, dtype=torch.float32)
        models.append(PeftModel.from_pretrained(base, tmp_path))
    for model in models:
        assert (
            relative_error(model(input_ids).logits.data, trained.model(input_ids).logits.data)
            < 1e-4
        )


@pytest.mark.parametrize("family", ["qwen3_moe", "qwen2_moe"])
def test_experts_and_routers_stay_frozen(published, family):
    shape = describe(folder := published(family), job_for(folder))
    names = [name for name in shape.server.names if name.startswith("model.layers.2.")]
    assert names and all(".self_attn." in name for name in names)
    with pytest.raises(UserError, match=r'Set model\.adapter to "lora"'):
        describe(folder, job_for(folder, adapter="full"))


@pytest.mark.parametrize(
    "setting", ["train.mode=sync", "train.correction=none", "train.mode=async"]
)
def test_a_server_puts_in_the_caps_slopes_for_a_fresh_trip_too(published, setting, monkeypatch):
    monkeypatch.setattr("splitlap.learning.head.DRAFT_ROWS", 128)
    job = with_settings(job_for(folder := published("gemma2")), ["wire.codec=fp32", setting])
    client, worker = ClientBlock(folder, job), Worker(ServerBlock(folder, job), job, "cpu")
    (below, above), (input_ids, labels) = moved_weights(folder, job), random_batch(0, rows=1)
    item = Item(worker.codec.encode(1, client.run(below, input_ids))[0])
    (sent,) = worker.run(Task("forward", [item]), above).outcomes
    answer = client.answer(worker.codec.decode(2, [sent.payload]), labels, sent.draft)
    item.output, item.gradient = sent.payload, worker.codec.encode(3, answer)[0]
    item.mask = np.packbits((labels >= 0).numpy()).tobytes()
    got = worker.run(Task("backward", [item], draft=sent.draft), above).gradient
    true = Unsplit(folder, job).loss_and_gradients(below, above, input_ids, labels)[2]
    assert relative_error(got, true) < 1e-4


def test_a_capped_head_pulls_towards_a_teacher_exactly_and_is_screened_as_any_other():
    torch.manual_seed(0)
    weight, (hidden, taught) = torch.randn(300, 32) + 1, torch.randn(2, 200, 32)
    head = CappedHead(weight, 5, torch.device("cpu"))

    def divergence(student):
        ours, theirs = (5 * (each @ weight.T / 5).tanh() for each in (student, taught))
        return -(theirs.softmax(1) * ours.log_softmax(1)).sum()

    drift = head.drift(hidden, head.target(taught))
    assert relative_error(drift, torch.func.grad(divergence)(hidden)) < 1e-4
    sent, mean = head.gradient(hidden, torch.randint(300, [200])), head.expected(hidden)[0]
    for check in (screen := TripScreen(head, 0.01)).fits, screen.each_fits:
        assert check(sent, mean) and not check(-sent, mean)
