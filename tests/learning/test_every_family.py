"""Every family in transformers is refused in words, or goes from a plan to exports that load."""

import pytest
import torch
from msgspec.structs import replace
from peft import LoraConfig, PeftModel, get_peft_model
from shrunken import FAMILIES, write_shrunken
from tiny_models import FAMILIES as USUAL
from tiny_models import RELATIVES, job_for, relative_error
from transformers import AutoConfig

from splitlap.client import trial
from splitlap.errors import UserError
from splitlap.job import with_settings
from splitlap.lab.plan import forecasts, timing
from splitlap.learning import stock
from splitlap.learning.base import OTHERS, Base, auto_class
from splitlap.learning.export import export
from splitlap.learning.model import initial_weights
from splitlap.learning.start import with_start

# Their settings depend on each other in ways of their own. `run` tries each export all the same.
UNSHRINKABLE = """apertus1p5 cohere2_vision dory dots3_note gemma4_assistant glm5_next inkling2
inkling2_loop inkling2_loop_text inkling2_text janus kolibri1_1 llama4 mistral_large4 molmo2 molmo3
muse_glimmer muse_spark shieldgemma2 step3p7 unlimited_ocr"""
UNEXPORTABLE = {"glm4v_moe", "qwen3_omni_moe_thinker"}  # peft would adapt other matrices too
DOCUMENTED = {*USUAL, *RELATIVES, "gemma2", "gemma3", "qwen3_5", "mistral3", "qwen3_moe", "mixtral"}
TEMPLATE = "{% for m in messages %}{{ m.content }}{{ eos_token }}{% endfor %}"
IDS = torch.arange(1, 13).view(1, -1)
pytestmark = pytest.mark.filterwarnings("ignore")


@pytest.fixture(autouse=True)
def hastily(monkeypatch):
    monkeypatch.setattr(timing, "TIMING_SECONDS", 0)
    monkeypatch.setattr(timing, "LEAST_TIMINGS", 1)
    monkeypatch.setattr(timing, "LARGEST_TIMED_PASS", 1)
    monkeypatch.setattr(timing, "YOUNG_STEPS", 0)
    monkeypatch.setattr(trial, "MOST_TIMINGS", 1)
    monkeypatch.setattr(forecasts, "_both_modes", lambda job: [job])
    threads = torch.get_num_threads()
    yield
    torch.set_num_threads(threads)


@torch.no_grad()
def logits(model):
    return model.eval()(input_ids=IDS, use_cache=False).logits


def write_start(base, start):
    """By stock peft, at another rank and scale than the job's. Returns what it computes."""
    usual = stock.lora_config(base)
    same = {key: getattr(usual, key) for key in ("target_modules", "fan_in_fan_out")}
    model = auto_class(base.config).from_pretrained(base.folder)
    torch.manual_seed(0)
    model = get_peft_model(model, LoraConfig(r=2, lora_alpha=3, init_lora_weights=False, **same))
    model.save_pretrained(start, save_embedding_layers=False)
    return logits(model)


@pytest.mark.parametrize("family", [x for x in FAMILIES if x not in UNSHRINKABLE.split()])
def test_it_is_refused_or_else_planned_started_from_an_adapter_and_exported(tmp_path, family):
    folder, start, job = tmp_path / "base", tmp_path / "start", job_for(tmp_path / "base")
    try:
        write_shrunken(folder, family)
    except Exception:  # which is harmless only if its own defaults are refused
        AutoConfig.for_model(family).save_pretrained(folder)
        with pytest.raises(UserError):
            Base(folder, job)
        return
    (folder / "chat_template.jinja").write_text(TEMPLATE)
    job = with_settings(job, ["local.server_cores=1", "local.clients=1", "local.servers=1"])
    try:
        plan = forecasts.plan_job(job, tokens=100, office_cores=1)
    except UserError as refusal:
        assert family not in DOCUMENTED and OTHERS in str(refusal)
        assert ("cannot be exported" in str(refusal)) == (family in UNEXPORTABLE)
        return
    assert plan.forecasts[0].seconds > 0

    true = write_start(base := Base(folder, job), start)
    job = with_start(replace(job, model=replace(job.model, start_from=str(start))))
    weights, load = initial_weights(folder, job, start), auto_class(base.config).from_pretrained
    export(folder, job, *weights, tmp_path / "adapter")
    export(folder, job, *weights, tmp_path / "merged", merged=True)
    through_peft = PeftModel.from_pretrained(load(folder), tmp_path / "adapter")
    for model in load(tmp_path / "adapter"), through_peft, load(tmp_path / "merged"):
        assert relative_error(logits(model), true) < 1e-3
