"""A job that starts from an adapter computes exactly what stock peft does with that adapter."""

import json

import pytest
import torch
from peft import LoraConfig, PeftModel, get_peft_model
from transformers import AutoModelForCausalLM

from splitlap.errors import UserError
from splitlap.job import Job, Model, Train, with_settings
from splitlap.learning.builtin import write_builtin_model
from splitlap.learning.export import export
from splitlap.learning.model import initial_weights
from splitlap.server.model_check import check_new_job

IDS = torch.arange(20).view(1, -1)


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
