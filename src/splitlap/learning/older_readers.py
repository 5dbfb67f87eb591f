"""Says in transformers 4's words, too, what version 5 has renamed. Serving tools still pin 4.57."""

import json
from contextlib import suppress
from copy import deepcopy
from pathlib import Path
from typing import Any

from splitlap.learning.tokenizer import ModelTokenizer

Settings = dict[str, Any]
CHANGED_BY_EXPORT = ("_name_or_path", "auto_map", "dtype", "torch_dtype", "eos_token_id")


def rewrite_tokenizer_config(folder: Path, trained: ModelTokenizer) -> None:
    """Names the base's tokenizer class if that encodes as in training, and else the general one.

    llama.cpp knows some tokenizers by their class, but a class may amend tokenizer.json. Version 5
    is asked. In version 4, a class rebuilds the start tokens, and any tokenizer not of bytes.
    """
    path = folder / "tokenizer_config.json"
    config = json.loads(path.read_bytes())
    config["model_input_names"] = ["input_ids", "attention_mask"]  # `generate` refuses any other
    if isinstance(config.get("extra_special_tokens"), list):
        config["additional_special_tokens"] = config.pop("extra_special_tokens")
    pipeline = json.loads((folder / "tokenizer.json").read_bytes())
    splitter, decoder = pipeline["pre_tokenizer"] or {}, pipeline["decoder"] or {}
    if "add_prefix_space" in splitter:
        config["add_prefix_space"] = splitter["add_prefix_space"]

    def name_class(name: str) -> None:
        path.write_text(json.dumps(config | {"tokenizer_class": name}, indent=2, sort_keys=True))

    is_in_both = trained.named_class not in ("", "TokenizersBackend")
    if is_in_both and decoder.get("type") == "ByteLevel" and not trained.start:
        name_class(trained.named_class)
        if trained.encodes_like(folder):
            return
    name_class("PreTrainedTokenizerFast")


def understood(config: Any) -> Settings:
    """What transformers makes of a config, but for the settings that an export changes."""

    def kept(settings: Settings) -> Settings:
        return {
            key: kept(value) if isinstance(value, dict) else value
            for key, value in settings.items()
            if key not in CHANGED_BY_EXPORT
        }

    return kept(config.to_dict())


def rotary_settings(config: Settings) -> Settings:
    """Version 4 passes over `rope_parameters` in silence, and takes its defaults.

    Its names are given only where version 5 still reads the same. Version 4 has none of the
    families in which it would not.
    """
    from transformers import AutoConfig  # which takes seconds

    def read(settings: Settings) -> Settings:
        return understood(AutoConfig.for_model(**deepcopy(settings)))

    with suppress(Exception):  # each family's config fails in its own way
        if (older := _in_older_names(config)) and (
            read(config).items() <= read(config | older).items()
        ):
            return older
    return {}


def _in_older_names(config: Settings) -> Settings:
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
