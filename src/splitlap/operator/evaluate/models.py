"""Finds and loads the two models that `evaluate` compares."""

from collections.abc import Callable
from dataclasses import dataclass
from functools import cached_property
from pathlib import Path
from typing import Any

import torch
from peft import PeftConfig, PeftModel
from safetensors import safe_open
from transformers import AutoConfig

from splitlap.errors import RunError, UserError
from splitlap.job import Job, Model
from splitlap.learning.base import Base, auto_class
from splitlap.learning.card import Provenance, read_provenance
from splitlap.learning.large_models import has_large_files, load_widening
from splitlap.learning.model_files import is_model, require_whole, resolve_model
from splitlap.learning.tokenizer import ModelTokenizer, is_assistant


@dataclass(frozen=True)
class Compared:
    """An export, or a base model."""

    folder: Path
    weights: Path  # the whole model: that folder, or an adapter's base
    facts: Provenance | None
    words: Path  # the tokenizer's folder

    @cached_property
    def tokenizer(self) -> ModelTokenizer:
        return ModelTokenizer(self.words)

    @property
    def longest(self) -> int:
        config = _config(self.weights).get_text_config()
        return int(getattr(config, "max_position_embeddings", None) or 2**17)

    def load(self, device: str = "cpu") -> Any:
        options: dict[str, Any] = {"dtype": torch.float32, "trust_remote_code": False}
        options |= {"use_safetensors": True, "local_files_only": True}
        loader, folder = auto_class(_config(self.weights)), self.folder
        is_large = device == "cpu" and has_large_files(self.weights)
        if is_large:
            model = whole = load_widening(Base(self.weights, Job(Model(str(self.weights)))))
        else:
            model = whole = _reading(
                self.weights, lambda: loader.from_pretrained(self.weights, **options)
            )
        if folder != self.weights:
            adapted = _adapted(whole, folder)
            # A merge into 16 bits would round the adapter away.
            model = whole if is_large else _reading(folder, adapted.merge_and_unload)
        # They serve a training loss, which fails on a padded batch of prompts.
        model.config.get_text_config().output_router_logits = False
        try:
            return model.eval().to(device)
        except torch.OutOfMemoryError as error:
            raise RunError(f"{folder} does not fit the GPU in fp32. Use --device cpu.") from error


def _adapted(whole: Any, folder: Path) -> Any:
    """peft passes over tensors that fit no layer, and only `load_adapter` says which."""
    adapted = _reading(folder, lambda: PeftModel.from_pretrained(whole, folder))
    loaded = _reading(folder, lambda: adapted.load_adapter(folder, adapted.active_adapter))
    if strays := [*loaded.unexpected_keys, *loaded.missing_keys]:
        raise UserError(
            f"the adapter in {folder} does not fit its base model as {type(whole).__name__} "
            f"loads it: only one of them has {strays[0]!r}. Check --base, or merge the adapter "
            "in the program that made it and evaluate that model."
        )
    return adapted


def open_export(folder: Path, given_base: Path | None) -> tuple[Compared, Compared, str]:
    """Returns the export, its base model, and that one's name."""
    is_adapter, facts = _is_adapter(folder), read_provenance(folder)
    name, base = _base_of(folder, given_base, is_adapter, facts)
    # An export of release 0.1.0 may lack its base model's template.
    words = folder if facts or is_assistant(folder) else base
    export = Compared(folder, base if is_adapter else folder, facts, words)
    return export, Compared(base, base, None, words), name


def open_rival(folder: Path, export: Compared, base: Compared, is_base_given: bool) -> Compared:
    """Opens the model of `--against`. Losses compare only over the same tokens."""
    is_adapter, facts = _is_adapter(folder), read_provenance(folder)
    if is_adapter:
        shares_base = is_model(facts.fingerprint, base.folder) if facts else is_base_given
        rival = open_export(folder, base.folder if shares_base else None)[0]
    else:
        require_whole(folder)
        rival = Compared(folder, folder, facts, folder)
    ours, theirs = (
        (x.tokenizer.stock.get_vocab(), x.tokenizer.asking("?")) for x in (export, rival)
    )
    if ours != theirs:
        raise UserError(
            f"--against {folder} has another tokenizer or chat template than {export.folder}, so "
            "their losses do not compare. Evaluate each by itself."
        )
    return rival


def _is_adapter(model: Path) -> bool:
    if not any((model / file).is_file() for file in ("adapter_config.json", "config.json")):
        raise UserError(f"{model} holds no model. Give the folder that `export` or `fetch` wrote.")
    if is_adapter := (model / "adapter_config.json").is_file():
        if not (weights := model / "adapter_model.safetensors").is_file():  # peft would ask the hub
            raise UserError(f"{model} has no {weights.name}. Copy the whole export again.")
        _reading(model, lambda: safe_open(weights, "pt"))
    return is_adapter


def _base_of(
    model: Path, given: Path | None, is_adapter: bool, facts: Provenance | None
) -> tuple[str, Path]:
    if given:
        name, revision = str(given), None
    elif facts:
        name, revision = facts.base_model, facts.revision
    elif is_adapter:
        config = _reading(model, lambda: PeftConfig.from_pretrained(str(model)))
        name, revision = config.base_model_name_or_path, config.revision
    else:
        name = ""
    if not name or ((given or Path(name).is_absolute()) and not Path(name).is_dir()):
        raise UserError(
            f"the base model of {model} is {f'not at {name}' if name else 'not named'}. "
            "Give its folder with --base."
        )
    folder = resolve_model(name, revision)
    require_whole(folder)
    if facts and not is_model(facts.fingerprint, folder):
        raise UserError(
            f"{name} is not the model that {model} was trained from. Give that with --base."
        )
    return name, folder


def _config(folder: Path) -> Any:
    return _reading(folder, lambda: AutoConfig.from_pretrained(folder, trust_remote_code=False))


def _reading(folder: Path, load: Callable[[], Any]) -> Any:
    try:
        return load()
    except Exception as error:  # several libraries, each with its own ways to fail
        cause = " ".join(str(error).split())[:200]
        raise UserError(
            f"cannot load the model in {folder}: {cause}. Copy it again, or check --base."
        ) from error
