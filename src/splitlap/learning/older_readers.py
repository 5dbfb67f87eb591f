"""Says in transformers 4's words, too, what version 5 has renamed. Serving tools still pin 4.57."""

import json
from pathlib import Path
from typing import Any

Settings = dict[str, Any]


def rewrite_tokenizer_config(folder: Path) -> None:
    """Both versions then take tokenizer.json as it is, where a model's own class would amend it."""
    path = folder / "tokenizer_config.json"
    config = json.loads(path.read_bytes())
    config["tokenizer_class"] = "PreTrainedTokenizerFast"
    config["model_input_names"] = ["input_ids", "attention_mask"]  # `generate` refuses any other
    if isinstance(config.get("extra_special_tokens"), list):
        config["additional_special_tokens"] = config.pop("extra_special_tokens")
    splitter = json.loads((folder / "tokenizer.json").read_bytes())["pre_tokenizer"] or {}
    if "add_prefix_space" in splitter:
        config["add_prefix_space"] = splitter["add_prefix_space"]
    path.write_text(json.dumps(config, indent=2, sort_keys=True))


def rotary_settings(config: Settings) -> Settings:
    """Version 4 passes over `rope_parameters` in silence, and takes its defaults."""
    rope, older = config.get("rope_parameters") or {}, {}
    if "sliding_attention" in rope:
        older["rope_local_base_freq"] = rope["sliding_attention"]["rope_theta"]
    rope = rope.get("full_attention") or rope
    names = {"rope_theta": "rotary_emb_base", "partial_rotary_factor": "rotary_pct"}
    for name in names.keys() & rope.keys():
        older[names[name] if config["model_type"] == "gpt_neox" else name] = rope[name]
    if rope.get("rope_type", "default") != "default":
        older["rope_scaling"] = rope  # version 5 prefers this key, so it must be whole
    return older
