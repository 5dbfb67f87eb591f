"""A base model's folder: its modules without weights, and its weights mapped but not read."""

import threading
from pathlib import Path
from typing import Any

import torch
from accelerate import init_empty_weights  # type: ignore[import-untyped]
from safetensors import SafetensorError, safe_open
from torch import Tensor, nn
from transformers import AutoConfig, AutoModelForCausalLM
from transformers.initialization import no_init_weights
from transformers.pytorch_utils import Conv1D

from splitlap.errors import UserError
from splitlap.job import Job
from splitlap.learning.layout import Layout
from splitlap.learning.model_files import weight_files

FAMILIES = "GPT-NeoX, Llama, GPT-2, Phi or Qwen2"
FINAL_NORMS = ("norm", "final_layer_norm", "final_layernorm", "ln_f")
STORED_HEADS = ("lm_head", "embed_out")
INEXACT_SETTINGS = {
    "final_logit_softcapping": "soft-caps its logits",
    "logits_soft_cap": "soft-caps its logits",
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


def projections(layer: nn.Module) -> dict[str, tuple[int, int]]:
    """The name, output width and input width of each matrix that LoRA adapts."""
    found = {}
    for name, module in layer.named_modules():
        if isinstance(module, nn.Linear):
            found[name] = (module.out_features, module.in_features)
        elif isinstance(module, Conv1D):
            found[name] = (module.weight.shape[1], module.weight.shape[0])
    return found


# `init_empty_weights` patches torch for the whole process. Two at once would leave it patched.
_BUILDING = threading.Lock()


class Base:
    """The parts of one model that the split needs. `depth` keeps only the first layers."""

    def __init__(self, folder: Path, job: Job, depth: int | None = None) -> None:
        self.folder, self.job = folder, job
        self.config = self._read_config(depth)
        try:
            with _BUILDING, init_empty_weights(include_buffers=False), no_init_weights():
                self.model: Any = AutoModelForCausalLM.from_config(
                    self.config, dtype=torch.float32, trust_remote_code=False
                )
        except ValueError as error:
            raise self.refusal("is not a causal language model in transformers") from error
        self.model.eval().requires_grad_(False)
        self.backbone = self.model.base_model
        self.names = {module: name for name, module in self.model.named_modules()}
        children = dict(self.backbone.named_children())
        lists = [name for name, child in children.items() if isinstance(child, nn.ModuleList)]
        norms = [name for name in FINAL_NORMS if name in children]
        self.head = self.model.get_output_embeddings()
        if len(lists) != 1 or len(norms) != 1 or not isinstance(self.head, nn.Linear):
            raise self.refusal("is not one stack of layers under a final norm and a linear head")
        self.layers_key, self.norm_key = lists[0], norms[0]
        self.layers: list[nn.Module] = list(children[self.layers_key])
        self.norm: nn.Module = children[self.norm_key]
        self.width: int = self.head.in_features
        self._check_job()
        self._files: dict[str, Any] = {}

    def refusal(self, reason: str) -> UserError:
        return UserError(
            f"{self.job.model.name} ({self.config.model_type}) {reason}, so it cannot be split "
            f"and refreshed exactly. Choose a model of the {FAMILIES} family."
        )

    def stored(self, module: nn.Module, parameter: str) -> Tensor:
        """One parameter as the file has it, in the file's own dtype. Never write to it."""
        self._files = self._files or open_weights(self.folder)
        name = f"{self.names[module]}.{parameter}"
        keys = [name, name.removeprefix(f"{self.model.base_model_prefix}.")]
        if module is self.head:
            keys += [f"{head}.{parameter}" for head in STORED_HEADS]
        found = (self._files[key].get_tensor(key) for key in keys if key in self._files)
        tensor: Tensor | None = next(found, None)
        if tensor is None and module is self.head and self.config.tie_word_embeddings:
            return self.stored(self.model.get_input_embeddings(), parameter)
        if tensor is None or tensor.shape != getattr(module, parameter).shape:
            raise UserError(
                f"the weights in {self.folder} have no {name} of the shape that config.json "
                f"({self.config.model_type}) calls for. Copy the whole model again, or choose "
                f"one of the {FAMILIES} family."
            )
        return tensor

    def forget_read_pages(self) -> None:
        """Drops the mapping, so that what has been copied out no longer counts as resident."""
        self._files = {}

    def layouts(self) -> tuple[Layout, Layout]:
        """The client's and the server's. Names are those of transformers and peft."""
        cut = self.job.model.client_layers
        return self._layout(self.layers[:cut]), self._layout([*self.layers[cut:], self.norm])

    def _layout(self, modules: list[nn.Module]) -> Layout:
        rank = self.job.model.lora_rank
        shapes: dict[str, tuple[int, ...]] = {}
        for module in modules:
            prefix = self.names[module]
            if self.job.model.adapter == "full":
                shapes |= {name: tuple(p.shape) for name, p in module.named_parameters(prefix)}
                continue
            for name, (outputs, inputs) in projections(module).items():
                shapes[f"{prefix}.{name}.lora_A.weight"] = (rank, inputs)
                shapes[f"{prefix}.{name}.lora_B.weight"] = (outputs, rank)
        return Layout(tuple(shapes), tuple(shapes.values()))

    def _read_config(self, depth: int | None) -> Any:
        try:
            self.config = config = AutoConfig.from_pretrained(self.folder, trust_remote_code=False)
        except Exception as error:  # a config can fail in any of several libraries' ways
            raise UserError(
                f"cannot use {self.job.model.name}: {str(error).splitlines()[0]} Choose a model "
                f"of the {FAMILIES} family; code that comes with a model is never run."
            ) from error
        for setting, reason in INEXACT_SETTINGS.items():
            if getattr(config, setting, None):
                raise self.refusal(reason)
        if depth is not None:
            config.num_hidden_layers = depth
            if getattr(config, "layer_types", None):
                config.layer_types = config.layer_types[:depth]
        return config

    def _check_job(self) -> None:
        model, length = self.job.model, self.job.train.sequence_length
        if model.client_layers >= len(self.layers):
            raise UserError(
                f"model.client_layers is {model.client_layers}, but {model.name} has "
                f"{len(self.layers)} layers and the server needs one. Lower model.client_layers."
            )
        longest = getattr(self.config, "max_position_embeddings", None) or length
        if length > longest:
            raise UserError(
                f"train.sequence_length is {length}, but {model.name} reads at most {longest} "
                f"tokens. Set it to {longest} or less."
            )
