"""A base model's folder: its modules without weights, and its weights mapped but not read."""

import math
import threading
from copy import deepcopy
from functools import cached_property
from itertools import chain
from pathlib import Path
from typing import Any
from unittest.mock import patch

import torch
from accelerate import init_empty_weights  # type: ignore[import-untyped]
from safetensors import SafetensorError, safe_open
from torch import Tensor, nn
from transformers import AutoConfig, AutoModelForCausalLM, AutoModelForImageTextToText
from transformers.conversion_mapping import get_model_conversion_mapping
from transformers.core_model_loading import (
    WeightConverter,
    WeightRenaming,
    dot_natural_key,
    rename_source_key,
)
from transformers.initialization import no_init_weights
from transformers.pytorch_utils import Conv1D

from splitlap.errors import UserError
from splitlap.job import Job
from splitlap.learning.layout import Layout
from splitlap.learning.model_files import weight_files

OTHERS = "docs/models.md lists the families that work"
FINAL_NORMS = ("norm", "final_layer_norm", "final_layernorm", "ln_f")
HUGE_LOGIT = 2.0**20  # a soft cap turns it into the cap itself
INEXACT_SETTINGS = {
    "quantization_config": "is quantised",
    "is_encoder_decoder": "is an encoder-decoder",
}


def open_weights(folder: Path) -> dict[str, Any]:
    """The memory-mapped file that holds each tensor. A page is read only when it is touched."""
    files: dict[str, Any] = {}
    for path in weight_files(folder):
        try:
            file = safe_open(path, "pt")
        except (OSError, SafetensorError) as error:
            raise UserError(f"cannot read {path}: {error}. Download or copy it again.") from error
        files |= dict.fromkeys(file.keys(), file)
    return files


def reads_images(config: Any) -> bool:
    return getattr(config, "vision_config", None) is not None


def auto_class(config: Any) -> Any:
    """The class that loads the model whole, so that an export keeps the part that reads images."""
    return AutoModelForImageTextToText if reads_images(config) else AutoModelForCausalLM


def backbone_of(model: Any) -> Any:
    """The module that holds the embedding, the layers and the final norm."""
    inner = "language_model" if reads_images(model.config) else "decoder"
    return getattr(model.base_model, inner, model.base_model)


def projections(layer: nn.Module) -> dict[str, tuple[int, int]]:
    """The name, output width and input width of each matrix that LoRA can adapt.

    That leaves out a block of experts, with its router and any shared expert.
    """
    mixtures = tuple(f"{name}." for name, x in layer.named_modules() if hasattr(x, "experts"))
    found = {}
    for name, module in layer.named_modules():
        if name.startswith(mixtures):
            continue
        if isinstance(module, nn.Linear):
            found[name] = (module.out_features, module.in_features)
        elif isinstance(module, Conv1D):
            found[name] = (module.weight.shape[1], module.weight.shape[0])
    return found


def _is_plain(tensor: Tensor) -> bool:
    """Integers and narrower floats are weights only together with their scales."""
    return tensor.is_floating_point() and tensor.itemsize >= 2


def _is_called(name: str, target: str) -> bool:
    return f".{name}".endswith(f".{target}")


class _Hidden(tuple[Tensor]):
    """Stands for the output of any model's backbone."""

    def __getattr__(self, name: str) -> Tensor | None:
        return self[0] if name == "last_hidden_state" else None


# `init_empty_weights` patches torch for the whole process. Two at once would leave it patched.
_BUILDING = threading.Lock()


class Base:
    """The parts of one model that the split needs. `depth` keeps only the first layers."""

    def __init__(self, folder: Path, job: Job, depth: int | None = None) -> None:
        self.folder, self.job = folder, job
        self.config = self._read_config()
        try:
            with _BUILDING, init_empty_weights(include_buffers=False), no_init_weights():
                self.model: Any = auto_class(self.config).from_config(
                    self.config, dtype=torch.float32, trust_remote_code=False
                )
        except Exception as error:  # each family's code fails in its own way
            raise self.refusal(f"has a config that transformers fails on ({error!r})") from error
        self.model.eval().requires_grad_(False)
        self.backbone = backbone_of(self.model)
        self.text_config = self.backbone.config
        self.names = {module: name for name, module in self.model.named_modules()}
        self._state = dict.fromkeys(self.model.state_dict(), True)
        self._rules = get_model_conversion_mapping(self.model)
        self._converters: list[Any] = [x for x in self._rules if isinstance(x, WeightConverter)]
        children = dict(self.backbone.named_children())
        lists = [name for name, child in children.items() if isinstance(child, nn.ModuleList)]
        norms = [name for name in FINAL_NORMS if name in children]
        self.head = self.model.get_output_embeddings()
        if len(lists) != 1 or not isinstance(self.head, nn.Linear):
            raise self.refusal("is not one stack of layers under a linear head")
        if len(norms) != 1:
            raise self.refusal("has no final norm that splitlap knows of")
        self.layers_key, self.norm_key = lists[0], norms[0]
        self.layers: list[nn.Module] = list(children[self.layers_key])[:depth]
        self.norm: nn.Module = children[self.norm_key]
        self.width: int = self.head.in_features
        if getattr(self.backbone, "project_out", None):
            raise self.refusal("projects its last layer to another width, under its head")
        self._check_experts()
        self.logit_scale, self.logit_cap = self._measure_logits()
        if depth is None:
            self._check_job()
        self._files: dict[str, Any] = {}

    def refusal(self, reason: str) -> UserError:
        return UserError(
            f"{self.job.model.name} ({self.config.model_type}) cannot be trained: it {reason}. "
            f"Choose another: {OTHERS}."
        )

    def stored(self, module: nn.Module, parameter: str) -> Tensor:
        """One parameter or buffer as the file has it, in its own dtype. Never write to it."""
        name, wanted = f"{self.names[module]}.{parameter}", getattr(module, parameter)
        tensor = self._assembled(name) if name in self._keys else None
        fits = tensor is not None and tensor.shape == wanted.shape
        if tensor is not None and fits and (_is_plain(tensor) or tensor.dtype == wanted.dtype):
            return tensor
        beside = (keys for x, keys in self._keys.items() if x.startswith(f"{self.names[module]}."))
        for key in chain.from_iterable(beside):
            if not _is_plain(other := self._tensor(key)):
                raise self.refusal(f"is quantised ({key} is stored as {other.dtype})")
        if any(self._keys.get(name, {}).values()):
            raise self.refusal(f"stores {name} in a form that transformers converts as it loads")
        raise UserError(
            f"the weights in {self.folder} have no {name} of the shape that config.json "
            f"({self.config.model_type}) calls for. Copy the whole model again."
        )

    def stored_buffers(self, module: nn.Module) -> dict[str, Tensor]:
        """Copies of the module's own buffers that the file has, such as a layer's fixed scale."""
        return {
            name: self.stored(module, name).to(buffer.dtype, copy=True)
            for name, buffer in module.named_buffers(recurse=False)
            if f"{self.names[module]}.{name}" in self._keys.keys() & self._state.keys()
        }

    def office_keys(self, layers: int) -> set[str]:
        """The keys, in the files, of all that an office with that many layers reads."""
        above = tuple(f"{self.names[layer]}." for layer in self.layers[layers:])
        own = (f"{self.names[self.backbone]}.", f"{self.names[self.head]}.")
        return {
            key
            for name, keys in self._keys.items()
            if name in self._state and name.startswith(own) and not name.startswith(above)
            for key in keys
        }

    @property
    def is_converted(self) -> bool:
        """Whether transformers makes some tensor out of others as it loads the model."""
        return any(any(keys.values()) for keys in self._keys.values())

    def _assembled(self, name: str) -> Tensor | None:
        """The mapped tensor, or a copy that transformers joins from several, as of experts."""
        (key, pattern), *_ = sources = self._keys[name].items()
        if pattern is None:
            return self._tensor(key)
        rule = deepcopy(next(each for each in self._converters if pattern in each.source_patterns))
        for key, pattern in sources:
            rule.add_tensor(name, key, pattern, self._tensor(key))
        made: dict[str, Tensor] = rule.convert(name, model=self.model, config=self.config)
        return made[name] if made.keys() == {name} else None

    def _tensor(self, key: str) -> Tensor:
        self._files = self._files or open_weights(self.folder)
        tensor: Tensor = self._files[key].get_tensor(key)
        return tensor

    @cached_property
    def _keys(self) -> dict[str, dict[str, str | None]]:
        """Each tensor's keys in the files, with the pattern by which transformers converts each."""
        renamings = [each for each in self._rules if isinstance(each, WeightRenaming)]
        keys: dict[str, dict[str, str | None]] = {}
        scope = self.model.base_model_prefix, self._state
        for key in sorted(open_weights(self.folder), key=dot_natural_key):
            name, converted = rename_source_key(key, renamings, self._converters, *scope)
            if name not in self._state and key in self._state:
                name, converted = key, None
            keys[name] = (keys.get(name, {}) if converted else {}) | {key: converted}
        for tied in self.model.all_tied_weights_keys.items():
            for name, other in (tied, tied[::-1]):
                if other in keys:
                    keys.setdefault(name, keys[other])
        return keys

    def forget_read_pages(self) -> None:
        """Drops the mapping, so that what has been copied out no longer counts as resident."""
        self._files = {}

    def untrained(self, layout: Layout) -> Tensor:
        """Returns the flat weights with which a block computes this model."""
        flat = torch.zeros(layout.size)
        for name, view in layout.views(flat).items() if self.job.model.adapter == "full" else ():
            module, _, parameter = name.rpartition(".")
            view.copy_(self.stored(self.model.get_submodule(module), parameter))
        return flat

    def layouts(self) -> tuple[Layout, Layout]:
        """The client's and the server's. Names are those of transformers and peft."""
        cut = self.job.model.cut
        return self._layout(self.layers[:cut]), self._layout([*self.layers[cut:], self.norm])

    def layer_layout(self, index: int) -> Layout:
        return self._layout([self.layers[index]])

    def targets(self, layer: nn.Module) -> dict[str, tuple[int, int]]:
        """The projections that the job adapts. As in peft, a target is the end of a name."""
        wanted = self.job.model.lora_targets
        return {
            name: shape
            for name, shape in projections(layer).items()
            if wanted is None or any(_is_called(name, each) for each in wanted)
        }

    def _layout(self, modules: list[nn.Module]) -> Layout:
        rank = self.job.model.rank
        shapes: dict[str, tuple[int, ...]] = {}
        for module in modules:
            prefix = self.names[module]
            if self.job.model.adapter == "full":
                shapes |= {name: tuple(p.shape) for name, p in module.named_parameters(prefix)}
                continue
            for name, (outputs, inputs) in self.targets(module).items():
                shapes[f"{prefix}.{name}.lora_A.weight"] = (rank, inputs)
                shapes[f"{prefix}.{name}.lora_B.weight"] = (outputs, rank)
        return Layout(tuple(shapes), tuple(shapes.values()))

    def _measure_logits(self) -> tuple[float, float]:
        """The logits' scale, and their soft cap or 0. Configs differ, so the model is asked."""
        hidden = torch.tensor([1.0, HUGE_LOGIT])[None, :, None].expand(1, 2, self.width)
        below = self.model.base_model if reads_images(self.config) else self.backbone
        try:
            with (
                patch.object(below, "forward", lambda *_, **__: _Hidden([hidden])),
                patch.object(self.head, "forward", lambda rows: rows),
            ):
                logits = self.model(input_ids=torch.ones(1, 2, dtype=torch.long)).logits
            small, large = (logits[0, :, 0] / hidden[0, :, 0]).tolist()
        except Exception as error:  # weights that are not loaded can fail in any way
            raise self.refusal("has more than a linear head above its layers") from error
        if math.isclose(small, large, rel_tol=1e-5):
            return small, 0
        cap = large * HUGE_LOGIT
        if self.head.bias is not None or not 0 < small < cap:
            raise self.refusal("bends its logits in a way that no refresh would follow")
        return cap * math.atanh(small / cap), cap

    def _read_config(self) -> Any:
        try:
            self.config = config = AutoConfig.from_pretrained(self.folder, trust_remote_code=False)
        except Exception as error:  # a config can fail in any of several libraries' ways
            raise UserError(
                f"cannot use {self.job.model.name}: {str(error).splitlines()[0]} Code that comes "
                f"with a model is never run, and {OTHERS}."
            ) from error
        for setting, reason in INEXACT_SETTINGS.items():
            if getattr(config, setting, None):
                raise self.refusal(reason)
        if type(config) not in auto_class(config)._model_mapping:
            raise self.refusal("is not a causal language model in transformers")
        return config

    def _check_experts(self) -> None:
        """Experts and their routers stay frozen, so they must be a block apart from the rest."""
        for layer in self.layers:
            names = [name for name, p in layer.named_parameters() if "expert" in name and p.numel()]
            adapted = " ".join(projections(layer))
            if names and (not adapted or "expert" in adapted or "router" in adapted):
                raise self.refusal("is a mixture of experts that are not a block of their own")
            if names and self.job.model.adapter == "full":
                raise UserError(
                    f"{self.job.model.name} is a mixture of experts, whose experts and routers "
                    'stay frozen. Set model.adapter to "lora".'
                )

    def _check_job(self) -> None:
        model, length = self.job.model, self.job.train.longest
        if model.cut >= len(self.layers):
            raise UserError(
                f"model.client_layers is {model.cut}, but {model.name} has "
                f"{len(self.layers)} layers and the server needs one. Lower model.client_layers."
            )
        names = sorted({name for layer in self.layers for name in projections(layer)})
        for target in model.lora_targets or ():
            if not any(_is_called(name, target) for name in names):
                raise UserError(
                    f"model.lora_targets has {target!r}, but the layers of {model.name} have "
                    f"{', '.join(names)}. Choose among those."
                )
        longest = getattr(self.text_config, "max_position_embeddings", None) or length
        if length > longest:
            raise UserError(
                f"train.sequence_length is {length}, but {model.name} reads at most {longest} "
                f"tokens. Set it to {longest} or less."
            )
