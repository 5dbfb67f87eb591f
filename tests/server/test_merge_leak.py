"""An office has the public model and every merge. Can it tell which rare tokens another had?

It scores each rare token by how that token's input to a projection stands out in the change.
"""

import pytest
import torch
from transformers import AutoConfig, AutoModelForCausalLM

from splitlap.job import Job, Model, Train, with_settings
from splitlap.learning.blocks import ClientBlock, ServerBlock
from splitlap.learning.layout import Learnt, is_a
from splitlap.learning.model import initial_weights
from splitlap.server.collective import Collective
from splitlap.server.replica import Merging, Replica

COMMON, VOCABULARY, LENGTH, RANK, LAYERS = 400, 2000, 32, 32, 4
RARE_IN_A_MICRO_BATCH, VICTIMS = 8, 8
CHANCE = 0.5 + 3 * (12 * RARE_IN_A_MICRO_BATCH * VICTIMS) ** -0.5  # a mean percentile, and 3 sigma


@pytest.fixture(scope="module")
def model(tmp_path_factory):
    torch.manual_seed(0)
    sizes = {"hidden_size": 64, "intermediate_size": 256, "num_attention_heads": 2}
    config = AutoConfig.for_model(
        "gpt_neox", vocab_size=VOCABULARY, num_hidden_layers=LAYERS, **sizes
    )
    model, folder = AutoModelForCausalLM.from_config(config).eval(), tmp_path_factory.mktemp("leak")
    torch.nn.init.normal_(model.get_input_embeddings().weight, std=0.5)
    model.save_pretrained(folder)
    return model, folder


class Cooperative:
    merging = None

    def __init__(self, model, folder, cut, a_learns=False, settings=()):
        torch.manual_seed(cut)
        job = Job(
            model=Model(name=str(folder), client_layers=cut, lora_rank=RANK, precision="fp32"),
            train=Train(sequence_length=LENGTH),
        )
        self.job = job = with_settings(job, [*settings, *["model.learns_a=true"] * a_learns])
        self.client, self.server = ClientBlock(folder, job), ServerBlock(folder, job)
        self.weights, self.learnt = initial_weights(folder, job), Learnt(self.client.layout, job)
        self.inputs = inputs_of_rare_tokens(model)
        self.begin(4)

    def begin(self, merges):
        layout, part = self.learnt.layout, self.learnt.take(self.weights[0])
        self.merger = Replica(
            layout, self.job, Collective.alone("cpu"), part, None, shared_width=self.client.width
        )
        for _ in range(merges):
            self.merge(self.text(64))

    def text(self, count):
        ids = torch.randint(COMMON, (count, LENGTH + 1))
        for row in ids:
            places = torch.randperm(LENGTH)[:RARE_IN_A_MICRO_BATCH]
            row[places] = torch.randint(COMMON, VOCABULARY, places.shape)
        return ids

    def merge(self, ids):
        """Returns the change that is broadcast."""
        old = self.merger.weights
        weights = self.learnt.put(self.weights[0], old)
        forward = [self.client.forward(weights, row[None, :-1]) for row in ids]
        activations = torch.cat([activation for activation, _ in forward])
        output, graph = self.server.forward(self.weights[1], activations, keep=True)
        _, back = graph.backward(self.client.loss(output, ids[:, 1:])[1], need_weights=False)
        for (_, tape), own in zip(forward, back.split(1), strict=True):
            self.merger.accumulate(self.learnt.evened(self.client.backward(tape, own)), LENGTH, 1)
        return self.merger.step(batch=64, progress=0, merging=self.merging) - old

    def scores(self, change, of_a):
        """Of each rare token, by the second and by the fourth moment of its trace."""
        public, total = self.client.layout.views(self.weights[0]), 0
        for name, matrix in self.learnt.layout.views(change).items():
            is_attacked = matrix.any() and is_a(name) == of_a
            if matrix.dim() == 1 or not is_attacked:
                continue
            inputs = self.inputs[name.removesuffix(".weight").partition(".lora_")[0]]
            if "lora_B" in name:
                inputs = inputs @ public[name.replace("lora_B", "lora_A")].T
            values, axes = torch.linalg.eigh(inputs.T @ inputs)
            whitened = inputs @ (axes * (values + 1e-4 * values.mean()).rsqrt()) @ axes.T
            traces = torch.nn.functional.normalize(whitened) @ matrix.T
            second = traces.square().sum(1)
            both = torch.stack([second, traces.pow(4).sum(1) / second.square()])
            # A moment that is the same for all tokens but for rounding counts for nothing.
            total += (both - both.mean(1, True)) / (both.std(1, keepdim=True) + 1e-3 * both[:, :1])
        return total

    def best_attack(self, merged, after=None, of_a=False):
        """The mean percentile of a victim's rare tokens, in merges of `merged` micro-batches."""
        found = []
        for _ in range(VICTIMS):
            if after is not None:
                self.begin(after)
            ids = self.text(merged)
            scores = self.scores(self.merge(ids), of_a)
            places = scores.argsort(1).argsort(1) / (VOCABULARY - COMMON)
            victim = ids[0, :-1]
            found.append(places[:, victim[victim >= COMMON] - COMMON])
        return float(torch.cat(found, 1).mean(1).max())


@torch.no_grad()
def inputs_of_rare_tokens(model):
    seen = {}
    hooks = [
        module.register_forward_pre_hook(lambda _, x, name=name: seen.update({name: x[0][:, -1]}))
        for name, module in model.named_modules()
        if isinstance(module, torch.nn.Linear)
    ]
    model.base_model(torch.arange(COMMON, VOCABULARY)[:, None])
    for hook in hooks:
        hook.remove()
    return seen


@pytest.mark.parametrize("cut", range(1, LAYERS))
def test_no_merge_shows_rare_tokens_better_than_chance(model, cut):
    cooperative = Cooperative(*model, cut)
    assert cooperative.best_attack(cooperative.job.fewest_merged) < CHANCE
    assert not cooperative.merge(cooperative.text(1)).any()


@pytest.mark.parametrize("after", [0, 1])
def test_a_jobs_first_merges_show_no_more(model, after):
    cooperative = Cooperative(*model, 2)
    assert cooperative.best_attack(cooperative.job.fewest_merged, after) < CHANCE


def test_where_a_learns_neither_its_steps_nor_the_merges_of_b_show_them(model):
    cooperative = Cooperative(*model, 2, a_learns=True)
    hidden = int(cooperative.job.tokens_to_hide(256) / LENGTH) + 1
    assert cooperative.best_attack(cooperative.job.fewest_merged) < CHANCE
    assert cooperative.best_attack(hidden, of_a=True) < CHANCE


@pytest.mark.parametrize(("after", "of_a"), [(0, False), (1, False), (None, False), (None, True)])
def test_a_lone_micro_batch_that_a_checkpoint_steps_shows_no_more(model, after, of_a):
    cooperative = Cooperative(*model, 2, a_learns=of_a)
    cooperative.merging = Merging(steps_all=True)
    assert cooperative.merge(cooperative.text(1)).any()
    assert cooperative.best_attack(1, after, of_a) < CHANCE


@pytest.mark.parametrize("of_a", [False, True])
def test_it_is_the_noise_that_hides_it(model, monkeypatch, of_a):
    monkeypatch.setattr("splitlap.learning.optimizer.filled", lambda stack, *_: stack)
    cooperative = Cooperative(*model, 2, a_learns=True)
    cooperative.merging = Merging(steps_all=True)
    assert cooperative.best_attack(1, of_a=of_a) > CHANCE


def test_nor_under_plain_sgd_where_it_keeps_its_whole_weight(model, monkeypatch):
    cooperative = Cooperative(*model, 2, settings=["train.optimizer=sgd", "model.cover=1"])
    cooperative.merging = Merging(is_last=True, steps_all=True)
    assert cooperative.best_attack(1) < CHANCE
    lone, before = cooperative.text(1), cooperative.merger.weights
    noisy = cooperative.merge(lone)
    monkeypatch.setattr("splitlap.learning.optimizer.with_noise_added", lambda plain, _: plain)
    cooperative.merger.weights = before
    plain = cooperative.merge(lone)
    assert float(noisy @ plain / (plain @ plain)) == pytest.approx(1, abs=0.3)
    assert cooperative.best_attack(1) > CHANCE


WHOLE = pytest.mark.xfail(strict=True, raises=AssertionError, reason="only LoRA is hidden")


@pytest.mark.parametrize(
    "setting", ["train.optimizer=sgd", pytest.param("model.adapter=full", marks=WHOLE)]
)
def test_plain_sgd_and_whole_layers_show_no_rare_tokens_either(model, setting):
    cooperative = Cooperative(*model, 1, settings=[setting, "model.lora_rank=16", "model.cover=1"])
    assert cooperative.best_attack(cooperative.job.fewest_merged) < CHANCE


@pytest.mark.parametrize("a_learns", [True, False])
def test_the_attack_reads_a_lone_micro_batch_that_is_not_hidden(model, monkeypatch, a_learns):
    monkeypatch.setattr(Job, "fewest_merged", 1)
    monkeypatch.setattr(Job, "tokens_to_hide", lambda *_: 1)
    monkeypatch.setattr(Learnt, "evened", Learnt.take)
    monkeypatch.setattr("splitlap.learning.optimizer.levelled", lambda change: change)
    assert Cooperative(*model, 1 + a_learns, a_learns).best_attack(1, of_a=a_learns) > 0.8
