"""Runs and saves a stock model in fp32, without ever holding all of its matrices in fp32."""

import json
import shutil
from collections import defaultdict
from pathlib import Path
from typing import Any

from safetensors import safe_open
from torch import Tensor, nn
from transformers import GenerationConfig

from splitlap.learning import stock
from splitlap.learning.base import Base
from splitlap.learning.model_files import INDEX, require_whole, weight_files

LARGEST_WHOLE_BYTES = 8 * 2**30  # in fp32
SHARD_BYTES = 2 * 2**30


def is_large(base: Base) -> bool:
    size: int = sum(each.nbytes for each in base.model.parameters())
    return base.job.model.adapter == "lora" and size > LARGEST_WHOLE_BYTES


def has_large_files(folder: Path) -> bool:
    return 2 * sum(each.stat().st_size for each in weight_files(folder)) > LARGEST_WHOLE_BYTES


class _Widening(nn.Linear):
    """Keeps its weight as the file has it, and computes in fp32."""

    def forward(self, inputs: Tensor) -> Tensor:
        return nn.functional.linear(inputs, self.weight.float(), self.bias)


def load_widening(like: Base) -> Any:
    """Loads the base model, and leaves its layers' matrices mapped in their files."""
    require_whole(like.folder)
    base = Base(like.folder, like.job)
    mapped = {x for layer in base.layers for x in layer.modules() if type(x) is nn.Linear}
    for module in base.names:
        for name, _ in list(module.named_parameters(recurse=False)):
            stored = base.stored(module, name)
            tensor = stored if module in mapped and name == "weight" else stored.float()
            setattr(module, name, nn.Parameter(tensor, requires_grad=False))
        module._buffers.update(base.stored_buffers(module))
    for module in mapped:
        module.__class__ = _Widening
    base.model.tie_weights()
    return base.model


def load_with_adapter(base: Base) -> Any:
    return stock.trainable(base, load_widening(base))


def save_merged(base: Base, client: Tensor, server: Tensor, out: Path) -> None:
    """Saves the model with its adapter merged, a few whole layers at a time."""
    model, pairs = load_widening(base), stock.named_weights(base, client, server)
    model.generation_config = GenerationConfig()
    modules = dict(model.named_modules())
    state: dict[str, Tensor] = model.state_dict()

    def merged(name: str) -> Tensor:
        owner = name.removesuffix(".weight")
        if f"{owner}.lora_A.weight" not in pairs:
            return state[name].float() if state[name].is_floating_point() else state[name]
        change: Tensor = pairs[f"{owner}.lora_B.weight"] @ pairs[f"{owner}.lora_A.weight"]
        change = change if isinstance(modules[owner], nn.Linear) else change.T.contiguous()
        return change.add_(state[name])

    shards, files, size = _shards(base, state), dict[str, str](), 0
    for number, names in enumerate(shards, 1):
        model.save_pretrained(out / "shard", state_dict={name: merged(name) for name in names})
        file = out / f"model-{number:05}-of-{len(shards):05}.safetensors"
        (out / "shard" / "model.safetensors").rename(file)
        with safe_open(file, "pt") as saved:
            files |= dict.fromkeys(saved.keys(), file.name)
        size += sum(4 * state[name].numel() for name in names)
    shutil.rmtree(out / "shard")
    (out / INDEX).write_text(json.dumps({"metadata": {"total_size": size}, "weight_map": files}))


def _shards(base: Base, state: dict[str, Tensor]) -> list[list[str]]:
    """A layer stays in one, and so does all the rest, since tensors may be tied or converted."""
    prefixes, groups = [f"{base.names[layer]}." for layer in base.layers], defaultdict(list)
    for name in state:
        groups[next(filter(name.startswith, prefixes), "")].append(name)
    shards: list[list[str]] = []
    for names in groups.values():
        if not shards or sum(4 * state[x].numel() for x in shards[-1] + names) > SHARD_BYTES:
            shards.append([])
        shards[-1] += names
    return shards
