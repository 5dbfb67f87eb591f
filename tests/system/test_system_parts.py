"""A package's own optimizer and correction, with a model and records that exist only in memory."""

import json
import re
import sys
from pathlib import Path

import pytest
import torch
from peft import AutoPeftModelForCausalLM
from transformers import AutoModelForCausalLM, AutoTokenizer

import splitlap
from splitlap.lab.notes import write_case_notes
from splitlap.operator.audit.folder import audit_folder
from splitlap.operator.checkpoints import load_checkpoint

PAGE = (Path(__file__).parents[2] / "docs" / "extending.md").read_text()
COUNTING = """

class Counting(Compensate):
    def correct(self, gradient, then, now, age):
        with open(__file__ + ".calls", "a") as calls:
            print(age, bool((then != now).any()), file=calls)
        return super().correct(gradient, then, now, age)
"""
ENTRY_POINTS = """\
[splitlap.optimizers]
radam = torch.optim:RAdam
[splitlap.corrections]
compensate = my_parts:Counting
"""


@pytest.fixture
def package(tmp_path, monkeypatch):
    """The manual's example, as pip would leave it."""
    site = tmp_path / "site"
    (info := site / "my_parts-1.dist-info").mkdir(parents=True)
    (info / "METADATA").write_text("Name: my-parts\nVersion: 1\n")
    (info / "entry_points.txt").write_text(ENTRY_POINTS)
    (site / "my_parts.py").write_text(re.search("```python\n(.*?)```", PAGE, re.S)[1] + COUNTING)
    monkeypatch.syspath_prepend(site)
    monkeypatch.setenv("PYTHONPATH", str(site), prepend=":")
    yield site
    sys.modules.pop("my_parts", None)


def test_a_researchers_own_parts_train_and_export(package, builtin_model, tmp_path):
    write_case_notes(tmp_path / "notes", 1, 16, seed=1)
    notes = map(json.loads, (tmp_path / "notes/client-0/notes.jsonl").read_text().splitlines())
    settings = {
        "train.optimizer": "radam",
        "train.correction": "compensate",
        "train.weight_decay": 0.01,
        "train.learning_rate": 1e-2,
        "train.sequence_length": 64,
        "train.batch": 2,
        "model.lora_targets": ["dense", "mlp.dense_4h_to_h"],
        "local.clients": 2,
        "local.shaper": "none",
        "local.pseudonymise": False,
    }
    model = AutoModelForCausalLM.from_pretrained(builtin_model)
    tokenizer, out = AutoTokenizer.from_pretrained(builtin_model), tmp_path / "run"
    summary = splitlap.run(
        None, out, settings=settings, data=notes, model=model, tokenizer=tokenizer
    )
    assert summary.ending == "complete"
    assert summary.loss_after < summary.loss_before - 0.1
    assert audit_folder(out).violations == []

    calls = (package / "my_parts.py.calls").read_text().splitlines()
    assert "1 True" in calls
    assert "0 True" not in calls
    saved = load_checkpoint(out)
    assert any(name.endswith("/torch.exp_avg_sq") for name in saved.optimizer)
    config = json.loads((out / "model" / "adapter_config.json").read_text())
    assert sorted(config["target_modules"]) == ["attention.dense", "mlp.dense_4h_to_h"]
    tuned = AutoPeftModelForCausalLM.from_pretrained(out / "model")
    exported = [each.flatten() for name, each in tuned.named_parameters() if "lora_" in name]
    assert torch.equal(torch.cat(exported), torch.cat([saved.client, saved.server]))
