"""A job that starts from an adapter computes exactly what stock peft does with that adapter."""

import json
from types import SimpleNamespace

import msgspec
import pytest
import torch
from peft import LoraConfig, PeftModel, get_peft_model
from safetensors.torch import load_file, save_file
from transformers import AutoModelForCausalLM, AutoTokenizer, GenerationConfig

from splitlap.client.preparation import text_model
from splitlap.errors import UserError
from splitlap.job import Job, Model, Train, with_settings
from splitlap.learning.builtin import write_builtin_model
from splitlap.learning.export import export
from splitlap.learning.model import initial_weights
from splitlap.learning.model_files import fingerprint
from splitlap.learning.start_text import text_folder
from splitlap.learning.tokenizer import ModelTokenizer
from splitlap.server.model_check import check_new_job

IDS = torch.arange(20).view(1, -1)
OWN = "{% for m in messages %}# {{ m.role }}: {{ m.content }}{{ eos_token }}{% endfor %}"


@pytest.fixture
def job(tmp_path):
    write_builtin_model(tmp_path / "base", layers=3, width=32)
    torch.manual_seed(0)
    config = LoraConfig(r=20, lora_alpha=7, init_lora_weights=False, target_modules="all-linear")
    base = AutoModelForCausalLM.from_pretrained(tmp_path / "base")
    get_peft_model(base, config).save_pretrained(tmp_path / "start")
    model = Model(str(tmp_path / "base"), start_from=str(tmp_path / "start"))
    return Job(model, train=Train(sequence_length=32))


def logits(base, adapter):
    return PeftModel.from_pretrained(AutoModelForCausalLM.from_pretrained(base), adapter)(
        IDS
    ).logits


@pytest.mark.parametrize("settings", [[], ["model.client_layers=2", "model.lora_rank=24"]])
def test_any_cut_and_a_larger_rank_begin_as_that_adapter(job, tmp_path, settings):
    job, base = check_new_job(with_settings(job, settings))
    assert job.model.rank >= 20
    export(base, job, *initial_weights(base, job, tmp_path / "start"), tmp_path / "out")
    torch.testing.assert_close(logits(base, tmp_path / "out"), logits(base, tmp_path / "start"))


@pytest.mark.parametrize(
    ("setting", "config", "words"),
    [
        ("model.lora_rank=8", {}, "has rank 20"),
        ("model.adapter=full", {}, "merged export"),
        ("model.start_from={}/base", {}, "not a LoRA adapter"),
        ("model.name={}/other", {}, "was trained on"),
        ("model.name={}/other", {"base_model_name_or_path": None}, "does not fit"),
        ("seed=1", {"alpha_pattern": {"dense": 3}}, "not plain"),
    ],
)
def test_an_adapter_that_cannot_be_gone_on_from_is_refused(job, tmp_path, setting, config, words):
    write_builtin_model(tmp_path / "other", layers=3, width=16)
    path = tmp_path / "start/adapter_config.json"
    path.write_text(json.dumps(json.loads(path.read_text()) | config))
    with pytest.raises(UserError, match=words):
        check_new_job(with_settings(job, [setting.format(tmp_path)]))


@pytest.mark.parametrize(
    "settings", [{"use_dora": True}, {"bias": "all"}, {"target_modules": ["embed_in"]}]
)
def test_another_kind_of_adapter_of_the_right_base_is_to_be_merged(job, tmp_path, settings):
    base = AutoModelForCausalLM.from_pretrained(tmp_path / "base")
    get_peft_model(base, LoraConfig(**settings)).save_pretrained(tmp_path / "start")
    with pytest.raises(UserError, match="Merge it"):
        check_new_job(job)


@pytest.mark.parametrize("lost", ["layers.1.", "layers.2.mlp.dense_4h_to_h.lora_B", "lora_"])
def test_an_adapter_that_lacks_what_its_config_promises_is_refused(job, tmp_path, lost):
    file = tmp_path / "start/adapter_model.safetensors"
    save_file({key: x.clone() for key, x in load_file(file).items() if lost not in key}, file)
    with pytest.raises(UserError, match=f"lacks .*{lost}"):
        check_new_job(job)


def test_an_adapter_of_some_layers_is_whole(job, tmp_path):
    base = AutoModelForCausalLM.from_pretrained(tmp_path / "base")
    config = LoraConfig(target_modules=["dense"], layers_to_transform=[1])
    get_peft_model(base, config).save_pretrained(tmp_path / "start")
    assert check_new_job(job)[0].model.start_rank == config.r


def give_text(tmp_path, template=OWN, change=lambda tokenizer: None):
    tokenizer = AutoTokenizer.from_pretrained(tmp_path / "base")
    tokenizer.chat_template = template
    change(tokenizer)
    tokenizer.save_pretrained(tmp_path / "start")


@pytest.mark.parametrize("template", [OWN, {"default": OWN, "tool_use": f"Tools. {OWN}"}])
def test_an_adapters_own_text_is_taught_and_exported_and_passed_on(job, tmp_path, template):
    (tmp_path / "base/chat_template.jinja").write_text(OWN.replace("#", "="))
    give_text(tmp_path, template)
    GenerationConfig(repetition_penalty=1.25).save_pretrained(tmp_path / "start")
    for start, out in ("start", "first"), ("first", "second"):
        taken, base = check_new_job(with_settings(job, [f"model.start_from={tmp_path / start}"]))
        told = msgspec.msgpack.decode(msgspec.msgpack.encode(taken.for_client("a")), type=Job)
        settings = SimpleNamespace(model=fingerprint(base), job=told)
        words = text_model(SimpleNamespace(folder=tmp_path / "office"), settings, base)
        assert ModelTokenizer(words).template == template
        export(base, taken, *initial_weights(base, taken, tmp_path / start), tmp_path / out)
        assert AutoTokenizer.from_pretrained(tmp_path / out).chat_template == template
        assert GenerationConfig.from_pretrained(tmp_path / out).repetition_penalty == 1.25


def test_an_adapters_own_end_of_text_is_taken(job, tmp_path):
    tokenizer = AutoTokenizer.from_pretrained(tmp_path / "base")
    end = tokenizer.convert_tokens_to_ids("~")
    give_text(tmp_path, change=lambda each: setattr(each, "eos_token", "~"))
    job, base = check_new_job(job)
    with text_folder(job, base) as words:
        assert ModelTokenizer(words).end_of_text == end != tokenizer.eos_token_id


def test_an_ordinary_export_adds_nothing_to_the_next_job(job, tmp_path):
    job, base = check_new_job(job)
    export(base, job, *initial_weights(base, job), tmp_path / "start-2")
    following, _ = check_new_job(with_settings(job, [f"model.start_from={tmp_path}/start-2"]))
    assert following.model.start_text is job.model.start_text is msgspec.UNSET


def test_an_adapter_with_tokens_of_its_own_is_refused_unless_they_only_pad(job, tmp_path):
    give_text(tmp_path, change=lambda each: each.add_special_tokens({"pad_token": "[PAD]"}))
    assert check_new_job(job)[0].model.start_text.templates == (("default", OWN),)
    give_text(tmp_path, change=lambda each: each.add_tokens(["easement"]))
    with pytest.raises(UserError, match="easement"):
        check_new_job(job)


def test_a_template_that_fails_is_refused_in_the_adapters_name(job, tmp_path):
    give_text(tmp_path, "{{ raise_exception('no') }}")
    with pytest.raises(UserError, match=f"chat template in {tmp_path}/start cannot"):
        check_new_job(job)
