"""The benchmarks' count of exact answers."""

import json
from importlib import import_module

import pytest
from peft import LoraConfig, get_peft_model
from transformers import AutoModelForCausalLM, AutoTokenizer

from splitlap.learning import answering


@pytest.mark.parametrize("gap", ["", " "])
def test_the_space_after_a_prompt_is_no_part_of_the_answer(
    gap, model_folder, tmp_path, monkeypatch, pytestconfig
):
    base = model_folder("llama")
    model = AutoModelForCausalLM.from_pretrained(base)
    get_peft_model(model, LoraConfig()).save_pretrained(tmp_path)
    tokenizer = AutoTokenizer.from_pretrained(base, chat_template="{{ messages[0].content }}")
    tokenizer.save_pretrained(tmp_path)
    test = tmp_path / "test.json"
    test.write_text(json.dumps([[kind, "Signed?", "yes"] for kind in ("right", "longer")]))

    def write(model, prompts, most, stops):
        return [(tokenizer.encode(gap + text) + stops)[:most] for text in ("yes", "yesterday")]

    monkeypatch.setattr(answering, "continuations", write)
    monkeypatch.syspath_prepend(pytestconfig.rootpath)
    shares = import_module("benchmarks.exact_tasks").exact_shares(base, tmp_path, test)
    assert shares == {"right": 1, "longer": 0, "all": 0.5}
