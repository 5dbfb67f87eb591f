"""Reads an export as stock transformers and peft do, and compares it with what was trained."""

import gc
from pathlib import Path
from typing import Any

import torch
from peft import PeftModel
from torch import Tensor, nn
from transformers import AutoConfig, GenerationConfig

from splitlap.learning import stock
from splitlap.learning.base import Base
from splitlap.learning.large_models import is_large, load_with_adapter
from splitlap.learning.model import PROBE_TOKENS, TOLERANCE
from splitlap.learning.older_readers import understood
from splitlap.learning.start_text import probe_ids
from splitlap.learning.tokenizer import ModelTokenizer


class Unloadable(Exception):
    """What was written would not be read back as the trained model."""


def check_text(folder: Path, taught: ModelTokenizer) -> None:
    GenerationConfig.from_pretrained(folder)
    ours, theirs = (
        (each.stock.get_vocab(), probe_ids(each), each.end_of_text)
        for each in (taught, ModelTokenizer(folder))
    )
    if ours != theirs:
        raise Unloadable("its tokenizer is read back as another")


def check_config(folder: Path, base: Base) -> None:
    """A few tokens' logits would not show a setting that only long inputs feel."""
    ours, theirs = (
        understood(AutoConfig.from_pretrained(each, trust_remote_code=False))
        for each in (base.folder, folder)
    )
    if changed := [key for key, value in ours.items() if theirs.get(key) != value]:
        raise Unloadable(f"its {changed[0]} is read back as another")


def check_adapter(folder: Path, base: Base, client: Tensor, server: Tensor) -> None:
    """Loads it in both libraries' ways. No base weight is read: an office may have little room."""
    trained, direct = stock.named_weights(base, client, server), _hollow(base)
    direct.load_adapter(str(folder))
    for model in direct, PeftModel.from_pretrained(_hollow(base), folder, torch_device="cpu"):
        found = {
            name.removeprefix(stock.PEFT_PREFIX).replace(".default.", "."): tensor
            for name, tensor in model.named_parameters()
            if ".lora_" in name
        }
        if strays := found.keys() ^ trained.keys():
            raise Unloadable(f"other matrices are adapted than were trained ({min(strays)})")
        for name, tensor in trained.items():
            if not torch.allclose(found[name], tensor, 0, 0, equal_nan=True):
                raise Unloadable(f"its {name} is read back as another")


def _hollow(like: Base) -> Any:
    """The stock model, in which one zero stands for each whole tensor."""
    base = Base(like.folder, like.job)
    for module in base.names:
        for name, empty in list(module.named_parameters(recurse=False)):
            setattr(module, name, nn.Parameter(torch.zeros(()).expand(empty.shape), False))
    return base.model


def check_model(folder: Path, base: Base, client: Tensor, server: Tensor) -> None:
    """Holds one model in memory at a time."""
    trained = load_with_adapter(base) if is_large(base) else stock.load_unsplit(base)
    stock.set_weights(base, trained, client, server)
    true = _logits(trained, base)
    del trained
    gc.collect()
    written = Base(folder, base.job)
    got = _logits(stock.load_lazily(written, 0) if is_large(base) else stock.load(written), base)
    error = float((got - true).norm() / true.norm())
    if true.isfinite().all() and not error <= TOLERANCE:
        raise Unloadable(f"its logits differ by {error:.0%} from the trained model's")


@torch.no_grad()
def _logits(model: Any, base: Base) -> Tensor:
    shape = (1, min(PROBE_TOKENS, base.job.train.length))
    ids = torch.randint(base.head.out_features, shape, generator=torch.Generator().manual_seed(0))
    logits: Tensor = model(input_ids=ids, use_cache=False).logits
    return logits - logits.mean(-1, keepdim=True)
