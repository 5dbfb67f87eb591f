import json
import shutil
from concurrent.futures import ThreadPoolExecutor

import pytest
import torch
from peft import PeftModel
from safetensors.torch import load_file, save_file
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
from transformers import AutoModelForCausalLM, AutoTokenizer

from splitlap.errors import UserError
from splitlap.job import Job, Model, with_settings
from splitlap.learning.blocks import ClientBlock, ServerBlock
from splitlap.learning.builtin import write_builtin_model
from splitlap.learning.export import export
from splitlap.learning.model import check_split, describe, initial_weights
from splitlap.learning.model_files import fingerprint, resolve_model
from splitlap.learning.score import Scorer


@pytest.fixture
def copy(model_folder, tmp_path):
    return shutil.copytree(model_folder("gpt2"), tmp_path / "copy")


@pytest.mark.parametrize("family", FAMILIES)
def test_each_family_passes_the_check(model_folder, family):
    assert check_split(model_folder(family), job_for(model_folder(family))) is None


@pytest.mark.parametrize("family", RELATIVES)
def test_relatives_pass_too_from_shards_in_bf16(tmp_path, family):
    settings = GROUPED | RELATIVES[family]
    write_model(tmp_path, family, shard_size="50KB", dtype=torch.bfloat16, **settings)
    assert len(list(tmp_path.glob("*.safetensors"))) > 1
    job, (input_ids, labels) = job_for(tmp_path), random_batch(0)
    check_split(tmp_path, job)

    # That covers two layers. Some families have another kind higher up.
    weights = moved_weights(tmp_path, job)
    client, server = ClientBlock(tmp_path, job), ServerBlock(tmp_path, job)
    activation, _ = client.forward(weights[0], input_ids)
    _, gradient = client.loss(server.forward(weights[1], activation)[0], labels)
    got, _ = server.backward(weights[1], activation, gradient, labels >= 0, None)
    true = Unsplit(tmp_path, job).loss_and_gradients(*weights, input_ids, labels)[2]
    assert relative_error(got, true) < 1e-4


@pytest.mark.parametrize(
    ("family", "settings", "reason"),
    [
        ("jetmoe", {"kv_channels": 8, **GROUPED}, "mixture of experts"),
        ("opt", {"do_layer_norm_before": False}, "no final norm"),
        ("opt", {"word_embed_proj_dim": 16}, "projects"),
    ],
)
def test_an_inexact_model_is_refused_by_name(tmp_path, family, settings, reason):
    write_model(tmp_path, family, **settings)
    with pytest.raises(UserError, match=rf"\({family}\).*{reason}"):
        check_split(tmp_path, job_for(tmp_path))


def test_a_model_with_arithmetic_that_the_split_misses_is_refused(model_folder, monkeypatch):
    monkeypatch.setattr("splitlap.learning.base.Base._measure_logits", lambda _: (1, 0))
    with pytest.raises(UserError, match=r"\(granite\).*differ by"):
        check_split(folder := model_folder("granite"), job_for(folder))


@pytest.mark.parametrize("setting", ["model.client_layers=3", "train.sequence_length=1025"])
def test_a_job_that_the_model_cannot_do_names_its_key(copy, setting):
    with pytest.raises(UserError, match=setting.replace("=", " is ")):
        describe(copy, with_settings(job_for(copy), [setting]))


def test_damaged_weights_are_named(copy):
    file = copy / "model.safetensors"
    tensors = {name: tensor.clone() for name, tensor in load_file(file).items()}
    del tensors["transformer.h.2.ln_1.bias"]
    save_file(tensors, file)
    with pytest.raises(UserError, match=r"h\.2\.ln_1\.bias"):
        check_split(copy, job_for(copy))
    assert ClientBlock(copy, job_for(copy)).width == 32  # a client reads only its own tensors
    file.write_bytes(file.read_bytes()[:5000])
    with pytest.raises(UserError, match=r"cannot read .*model\.safetensors"):
        check_split(copy, job_for(copy))
    file.rename(copy / "pytorch_model.bin")
    with pytest.raises(UserError, match=r"no model\.safetensors"):
        check_split(copy, job_for(copy))


def test_a_models_own_code_is_not_run(copy):
    config = {"model_type": "homemade", "auto_map": {"AutoConfig": "homemade.Config"}}
    (copy / "config.json").write_text(json.dumps(config))
    (copy / "homemade.py").write_text("raise SystemExit")
    with pytest.raises(UserError, match="never run"):
        describe(copy, job_for(copy))


def test_a_folder_resolves_to_itself_and_a_missing_one_is_named(copy):
    assert resolve_model(str(copy)) == copy
    with pytest.raises(UserError, match="missing' is not a folder"):
        resolve_model(str(copy / "missing"))


@pytest.mark.parametrize("file", ["config.json", "tokenizer.json", "model.safetensors"])
def test_the_fingerprint_follows_content_and_not_place(model_folder, copy, file):
    assert fingerprint(copy) == fingerprint(model_folder("gpt2"))
    content = bytearray((copy / file).read_bytes())
    content[len(content) // 2] ^= 1
    (copy / file).write_bytes(content)
    assert fingerprint(copy) != fingerprint(model_folder("gpt2"))


def scored_loss(folder, job, weights, input_ids, labels):
    scorer = Scorer(folder, job)
    scorer.use(*weights)
    return float(scorer.sums(input_ids, labels, input_ids < 0).sum() / (labels >= 0).sum())


@pytest.mark.parametrize("adapter", ["lora", "full"])
def test_initial_weights_compute_the_base_model(copy, adapter):
    job, (input_ids, labels) = job_for(copy, adapter=adapter), random_batch(0)
    with torch.no_grad():
        logits = AutoModelForCausalLM.from_pretrained(copy)(input_ids).logits
    true = torch.nn.functional.cross_entropy(logits.flatten(0, 1), labels.flatten())
    loss = scored_loss(copy, job, initial_weights(copy, job), input_ids, labels)
    assert loss == pytest.approx(float(true), rel=1e-5)


def test_the_seed_sets_the_adapter_and_it_covers_every_linear_layer(copy):
    job = job_for(copy)
    first, again = (torch.cat(initial_weights(copy, job)) for _ in range(2))
    assert torch.equal(first, again)
    assert not torch.equal(first, torch.cat(initial_weights(copy, with_settings(job, ["seed=2"]))))
    trainable = [p for p in Unsplit(copy, job).model.parameters() if p.requires_grad]
    assert len(first) == sum(p.numel() for p in trainable)


@pytest.mark.parametrize("form", ["lora", "merged", "full"])
@pytest.mark.parametrize("family", [*FAMILIES, "opt"])
def test_the_export_gives_the_split_logits_in_stock_libraries(model_folder, tmp_path, family, form):
    folder = model_folder(family)
    job = job_for(folder, adapter="full" if form == "full" else "lora")
    weights, (input_ids, labels) = moved_weights(folder, job), random_batch(0)
    export(folder, job, *weights, tmp_path, merged=form == "merged")

    base = AutoModelForCausalLM.from_pretrained(folder).requires_grad_(False)
    activation, _ = ClientBlock(folder, job).forward(weights[0], input_ids)
    logits = base.get_output_embeddings()(
        ServerBlock(folder, job).forward(weights[1], activation)[0]
    )
    loaded = [AutoModelForCausalLM.from_pretrained(tmp_path)]
    if form == "lora":
        loaded.append(PeftModel.from_pretrained(base, tmp_path))
    for model in loaded:
        torch.testing.assert_close(model(input_ids).logits, logits, atol=1e-4, rtol=1e-4)
    true = torch.nn.functional.cross_entropy(logits.flatten(0, 1), labels.flatten())
    scored = scored_loss(folder, job, weights, input_ids, labels)
    assert scored == pytest.approx(float(true), rel=1e-5)
    assert AutoTokenizer.from_pretrained(tmp_path).eos_token_id == 0


def test_an_export_replaces_an_earlier_one_and_nothing_else(copy, tmp_path):
    job, out = job_for(copy), tmp_path / "out"
    weights = initial_weights(copy, job)
    export(copy, job, *weights, out)
    (out / "notes.txt").write_text("mine")
    export(copy, job, *weights, out, merged=True)
    assert (out / "notes.txt").read_text() == "mine"
    assert not list(out.glob("adapter*")) and not list(out.glob(".*"))
    with pytest.raises(UserError, match="holds the base model"):
        export(copy, job, *weights, copy)
    with pytest.raises(UserError, match="cannot write"):
        export(copy, job, *weights, out / "notes.txt")


def test_the_builtin_model_is_repeatable_and_reads_any_text(tmp_path):
    for name in "ab":
        write_builtin_model(tmp_path / name, layers=2, width=32)
    assert fingerprint(tmp_path / "a") == fingerprint(tmp_path / "b")
    check_split(tmp_path / "a", job_for(tmp_path / "a"))
    tokenizer, text = AutoTokenizer.from_pretrained(tmp_path / "a"), "Müller v. 李, § 12\n"
    ids = tokenizer(text)["input_ids"]
    assert len(ids) == len(text.encode()) and tokenizer.decode(ids) == text


def test_models_described_in_several_threads_leave_torch_as_it_was(tmp_path):
    write_builtin_model(tmp_path, layers=2, width=32)
    job = Job(Model(str(tmp_path)))
    with ThreadPoolExecutor(4) as threads:
        list(threads.map(lambda _: describe(tmp_path, job), range(24)))
    assert not torch.nn.Linear(1, 1).weight.is_meta
