"""Loaded as docs/models.md says, an export is asked as it was taught, and stops there."""

import json
import re
import shutil
from pathlib import Path

import pytest
import torch
from huggingface_hub import ModelCard, constants
from peft import PeftModel
from safetensors.torch import load_file, save_file
from tiny_models import job_for, moved_weights, write_model
from transformers import AutoConfig, AutoModelForCausalLM, AutoTokenizer

from splitlap.errors import UserError
from splitlap.learning import large_models, older_readers, stock
from splitlap.learning.base import Base, open_weights
from splitlap.learning.export import export
from splitlap.learning.model import initial_weights
from splitlap.learning.model_files import fingerprint, has_digest
from splitlap.learning.start import with_start
from splitlap.learning.tokenizer import PLAIN_TEMPLATE, ModelTokenizer
from splitlap.protocol.lifecycle.state import Commit
from splitlap.records.document import Chat, Message
from splitlap.records.tokenising import NO_LOSS, Tokeniser
from splitlap.server.model_check import check_new_job

CHATML = (
    "{% for m in messages %}<|start|>{{ m.role }}\n{{ m.content }}<|stop|>\n{% endfor %}"
    "{% if add_generation_prompt %}<|start|>assistant\n{% endif %}"
)
DOCS = Path(__file__).parents[2] / "docs/models.md"


def base_model(folder, template=None, twins=()):
    """Like phi-1_5, it is in fp16 and names no stop token. Pretraining left `twins` alike."""
    write_model(folder, "phi", dtype=torch.float16)
    tokenizer = AutoTokenizer.from_pretrained(folder)
    tokenizer.add_tokens(["<|start|>", "<|stop|>"])
    tokenizer.chat_template = template
    tokenizer.save_pretrained(folder)
    config = json.loads((folder / "config.json").read_text())
    (folder / "config.json").write_text(
        json.dumps(config | {"vocab_size": 259, "eos_token_id": None})
    )
    (folder / "generation_config.json").write_text('{"_from_model_config": true}')
    weights = load_file(folder / "model.safetensors")
    for name in ("model.embed_tokens.weight", "lm_head.weight", "lm_head.bias"):
        weights[name] = torch.cat([weights[name], -weights[name][1:3]])
        weights[name][list(twins)] = weights[name][5].clone()
    save_file(weights, folder / "model.safetensors", {"format": "pt"})
    return folder


def taught(folder, job, chat):
    (tokens,) = Tokeniser(folder).lay_out(chat, 64)
    ids, has_loss = torch.tensor((tokens & ~NO_LOSS).astype(int)), torch.tensor(tokens < NO_LOSS)
    base, weights = Base(folder, job), initial_weights(folder, job)
    model, optimizer = stock.load_unsplit(base), torch.optim.Adam(weights, 0.02)
    for _ in range(40):
        stock.set_weights(base, model, *weights)
        loss = stock.loss_sum(model, ids[None, :-1], ids.where(has_loss, -100)[None, 1:])
        weights[0].grad, weights[1].grad = stock.gradients(base, model, loss)
        optimizer.step()
    return weights


@pytest.mark.parametrize(
    ("template", "twins", "stop"),
    [(None, (), "<|endoftext|>"), (CHATML, (), "<|stop|>"), (CHATML, (257, 258), "<|endoftext|>")],
)
def test_the_documented_code_stops_after_the_answer(tmp_path, monkeypatch, template, twins, stop):
    folder = base_model(tmp_path / "base", template, twins)
    job = job_for(folder)
    (code,) = re.findall(r"```python\n(.*?)```", DOCS.read_text(), re.DOTALL)
    chat = Chat((Message("user", "When is the reply due?"), Message("assistant", "May")))
    weights = taught(folder, job, chat)
    monkeypatch.chdir(tmp_path)
    for merged in (False, True):
        export(folder, job, *weights, tmp_path / "runs/first/model", merged)
        exec(code, names := {})
        assert names["tokenizer"].decode(names["answer"]).strip() == f"May{stop}"
        assert names["model"].dtype == torch.float32


def test_an_older_exports_template_does_not_outlive_it(tmp_path):
    out = tmp_path / "out"
    for name, template in (("old", {"default": CHATML, "tool_use": CHATML}), ("new", None)):
        folder = base_model(tmp_path / name, template)
        export(folder, job_for(folder), *initial_weights(folder, job_for(folder)), out)
    assert AutoTokenizer.from_pretrained(out).chat_template == PLAIN_TEMPLATE


@pytest.mark.parametrize("merged", [False, True])
def test_an_export_has_a_card_and_one_mode_and_spares_the_users_readme(tmp_path, merged):
    folder, out = base_model(tmp_path / "base"), tmp_path / "out"
    job = job_for(folder, revision="abc123")
    for _ in range(2):
        export(
            folder, job, *initial_weights(folder, job), out, merged, 7, {"leeds": 1200, "york": 3}
        )
    (tmp_path / "usual").touch()
    assert {file.stat().st_mode for file in out.iterdir()} == {(tmp_path / "usual").stat().st_mode}
    card = ModelCard.load(out / "README.md")
    assert card.data.base_model == str(folder) and not (out / "MODEL_CARD.md").exists()
    for fact in ("abc123", "1,200  leeds", "3  york", "model.lora_rank = 4", "checkpoint 7"):
        assert fact in card.text

    (out / "README.md").write_text("mine")
    export(folder, job, *initial_weights(folder, job), out, merged)
    assert (out / "README.md").read_text() == "mine" and (out / "MODEL_CARD.md").exists()


def test_a_model_that_could_never_stop_is_refused(tmp_path):
    tokenizer = ModelTokenizer(base_model(tmp_path, CHATML, twins=(0, 258)))
    with pytest.raises(UserError, match=re.escape("its end-of-text token, <|endoftext|>")):
        tokenizer.require_learnable()


def test_a_whole_model_is_also_in_the_words_of_transformers_4(tmp_path):
    rope = {"rope_type": "linear", "factor": 2.0, "rope_theta": 7.0}
    folder, out = write_model(tmp_path / "base", "llama", rope_parameters=rope), tmp_path / "out"
    AutoTokenizer.from_pretrained(folder, extra_special_tokens=["a"]).save_pretrained(folder)
    export(folder, job_for(folder), *initial_weights(folder, job_for(folder)), out, merged=True)
    config = json.loads((out / "config.json").read_text())
    assert (config["rope_theta"], config["rope_scaling"]["factor"]) == (7, 2)
    assert AutoConfig.from_pretrained(out).rope_parameters == rope
    words = json.loads((out / "tokenizer_config.json").read_text())
    assert words["tokenizer_class"] == "PreTrainedTokenizerFast"
    assert "extra_special_tokens" not in words
    assert "a" in AutoTokenizer.from_pretrained(out).all_special_tokens


@pytest.mark.parametrize("merged", [False, True])
def test_an_export_carries_its_bases_sentencepiece_model(tmp_path, merged):
    folder, out = write_model(tmp_path / "base", "llama"), tmp_path / "out"
    (folder / "tokenizer.model").write_bytes(b"pieces")
    export(folder, job_for(folder), *initial_weights(folder, job_for(folder)), out, merged=merged)
    assert (out / "tokenizer.model").read_bytes() == b"pieces"


def test_an_export_names_the_class_by_which_llama_cpp_knows_phi_4s_tokenizer(tmp_path):
    folder, out = write_model(tmp_path / "base", "phi3"), tmp_path / "out"
    path = folder / "tokenizer_config.json"
    path.write_text(json.dumps(json.loads(path.read_text()) | {"tokenizer_class": "GPT2Tokenizer"}))
    export(folder, job_for(folder), *initial_weights(folder, job_for(folder)), out, merged=True)
    assert json.loads((out / path.name).read_text())["tokenizer_class"] == "GPT2Tokenizer"


def test_an_export_names_no_class_that_would_encode_otherwise(tmp_path):
    """For this family transformers ignores the class, but an adapter's folder names no family."""
    folder, out = write_model(tmp_path / "base", "phi3"), tmp_path / "out"
    for file, change in {
        "tokenizer_config.json": {"tokenizer_class": "GPT2Tokenizer"},
        "tokenizer.json": {"normalizer": {"type": "Lowercase"}},
    }.items():
        (folder / file).write_text(json.dumps(json.loads((folder / file).read_text()) | change))
    export(folder, job_for(folder), *initial_weights(folder, job_for(folder)), out)
    taught, asked = (AutoTokenizer.from_pretrained(each).encode for each in (folder, out))
    assert asked("Due") == taught("Due") == taught("due")


def test_named_templates_are_part_of_a_model_and_go_with_its_copy(tmp_path):
    folder, out = base_model(tmp_path / "base", CHATML), tmp_path / "out"
    as_released = fingerprint(folder)
    (folder / "additional_chat_templates").mkdir()
    (folder / "additional_chat_templates/tool_use.jinja").write_text("{{ tools }}" + CHATML)
    assert fingerprint(folder) != as_released and has_digest(as_released, folder)
    for _ in range(2):
        weights = initial_weights(folder, job_for(folder))
        export(folder, job_for(folder), *weights, out, with_base=True)
        assert fingerprint(out / "base-model") == fingerprint(folder)
        assert "tool_use" in AutoTokenizer.from_pretrained(out).chat_template


@pytest.mark.parametrize("template", [None, CHATML])
def test_a_job_of_the_first_release_gets_no_template_that_it_did_not_learn(tmp_path, template):
    folder, out = base_model(tmp_path / "base", template, twins=(257, 258)), tmp_path / "out"
    job = job_for(folder)
    export(folder, job, *initial_weights(folder, job), out, older_split=True)
    assert AutoTokenizer.from_pretrained(out).chat_template == template
    assert "the prompt and a line break" in (out / "README.md").read_text()


@pytest.mark.parametrize("largest_whole", [0, 2**30])
def test_a_whole_model_keeps_what_transformers_does_not_load(tmp_path, monkeypatch, largest_whole):
    monkeypatch.setattr(large_models, "LARGEST_WHOLE_BYTES", largest_whole)
    folder, out = write_model(tmp_path / "base", "llama"), tmp_path / "out"
    weights = {name: x.clone() for name, x in load_file(folder / "model.safetensors").items()}
    weights |= {"mtp.fc.weight": torch.rand(4, 8), "model.layers.61.gate.bias": torch.rand(4)}
    computed = {"model.layers.0.self_attn.rotary_emb.inv_freq": torch.rand(4)}
    save_file(weights | computed, folder / "model.safetensors", {"format": "pt"})
    export(folder, job := job_for(folder), *initial_weights(folder, job), out, merged=True)
    saved = {name: file.get_tensor(name) for name, file in open_weights(out).items()}
    torch.testing.assert_close(saved, weights)
    ours, theirs = (AutoModelForCausalLM.from_pretrained(x).state_dict() for x in (out, folder))
    torch.testing.assert_close(ours, theirs)


@pytest.fixture
def pinned_norm(tmp_path, monkeypatch, moved):
    """Exports an adapter whose base the hub replaces, before or after. Gives its final norm."""
    repository = tmp_path / "cache/models--maker--model"
    old, new = (repository / "snapshots" / (digit * 40) for digit in "ab")
    shutil.copytree(write_model(old, "llama", max_position_embeddings=512), new)
    weights = load_file(old / "model.safetensors")
    norm = weights["model.norm.weight"]
    save_file(weights | {"model.norm.weight": -norm}, new / "model.safetensors", {"format": "pt"})
    (repository / "refs").mkdir()
    (repository / "refs/main").write_text(new.name if moved == "before" else old.name)
    monkeypatch.setattr(constants, "HF_HUB_CACHE", str(repository.parent))
    monkeypatch.setattr(constants, "HF_HUB_OFFLINE", True)
    monkeypatch.chdir(tmp_path)
    job = job_for("maker/model", revision=old.name)
    export(old, job, *initial_weights(old, job), tmp_path / "runs/first/model")
    (repository / "refs/main").write_text(new.name)
    return norm


@pytest.mark.parametrize("moved", ["before", "after"])
def test_the_documented_code_loads_the_revision_that_was_trained_on(pinned_norm):
    (code,) = re.findall(r"```python\n(.*?)```", DOCS.read_text(), re.DOTALL)
    exec(code, names := {})
    assert torch.equal(names["model"].model.norm.weight, pinned_norm)


@pytest.mark.parametrize("moved", ["before", "after"])
def test_a_job_that_starts_from_the_adapter_takes_its_revision(pinned_norm):
    job = with_start(job_for("maker/model", start_from="runs/first/model"))
    assert job.model.revision == "a" * 40


IGNORED = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="transformers ignores an adapter's own revision"
)


@pytest.mark.parametrize("moved", ["before", pytest.param("after", marks=IGNORED)])
def test_a_program_that_names_no_revision_gets_the_one_that_was_trained_on(pinned_norm):
    model = AutoModelForCausalLM.from_pretrained("runs/first/model")
    assert torch.equal(model.model.norm.weight, pinned_norm)


def test_an_export_that_would_not_load_is_refused_and_replaces_nothing(tmp_path, monkeypatch):
    base = write_model(tmp_path / "llama", "llama")
    job, out = job_for(base), tmp_path / "out"
    export(base, job, *initial_weights(base, job), out)
    before = {file.name: file.read_bytes() for file in out.iterdir()}
    wrong = {"rope_scaling": {"rope_type": "linear", "factor": 2.0, "rope_theta": 1e4}}
    monkeypatch.setattr(older_readers, "rotary_settings", lambda config: wrong)
    with pytest.raises(UserError, match=r"cannot be exported.*rope_parameters"):
        export(base, job, *initial_weights(base, job), out, merged=True)
    assert {file.name: file.read_bytes() for file in out.iterdir()} == before
    with pytest.raises(UserError, match="cannot be exported"):
        check_new_job(job)


def test_a_whole_model_that_lost_its_training_is_refused(tmp_path, monkeypatch):
    base = write_model(tmp_path / "llama", "llama")
    job = job_for(base)
    monkeypatch.setattr(PeftModel, "merge_and_unload", lambda model: model.unload(), raising=False)
    with pytest.raises(UserError, match="its logits differ"):
        export(base, job, *moved_weights(base, job), tmp_path / "out", merged=True)


def test_a_tokenizer_class_that_loads_only_beside_its_family_is_not_named(tmp_path):
    folder, out = write_model(tmp_path / "base", "qwen2"), tmp_path / "out"
    config = json.loads((path := folder / "tokenizer_config.json").read_text())
    config.pop("add_prefix_space", None)
    path.write_text(json.dumps(config | {"tokenizer_class": "GPT2Tokenizer"}))
    export(folder, job_for(folder), *initial_weights(folder, job_for(folder)), out)
    taught, asked = (AutoTokenizer.from_pretrained(each).encode for each in (folder, out))
    assert asked("The rent is due.") == taught("The rent is due.")


def test_the_trial_before_training_writes_the_adapter_as_the_export_will(tmp_path, monkeypatch):
    def only_beside_a_config(folder, trained):
        assert (folder / "config.json").exists()

    monkeypatch.setattr(older_readers, "rewrite_tokenizer_config", only_beside_a_config)
    with pytest.raises(UserError, match="cannot be exported"):
        check_new_job(job_for(write_model(tmp_path / "base", "qwen2")))


def test_the_heir_of_a_model_that_recites_waits_for_approval(tmp_path):
    job = job_for(folder := write_model(tmp_path / "base", "qwen2"))
    for recited in 0, 1:
        export(folder, job, *initial_weights(folder, job), out := tmp_path / "out", recited=recited)
        heir = check_new_job(job_for(folder, start_from=str(out)))[0]
        assert Commit().awaits_approval(heir) == bool(recited)
