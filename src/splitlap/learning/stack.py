"""A run of the model's own layers, as a function of one flat vector of trainable weights."""

from contextlib import nullcontext
from copy import deepcopy
from dataclasses import dataclass
from typing import Any

import torch
from torch import Tensor, nn
from transformers.activations import FastGELUActivation, NewGELUActivation
from transformers.pytorch_utils import Conv1D

from splitlap.learning import attention, narrow
from splitlap.learning.base import Base, projections
from splitlap.learning.layout import Layout
from splitlap.learning.projection import Projection

Call = tuple[tuple[Any, ...], dict[str, Any]]


class Recorder(nn.Module):
    """Takes a layer's place, to learn what the model passes it besides the hidden state."""

    call: Call

    def forward(self, hidden: Tensor, *args: Any, **kwargs: Any) -> Tensor:
        self.call = (args, kwargs)
        return hidden


class Stem:
    """The model with its layers taken out: embeddings, positions and masks."""

    def __init__(self, base: Base) -> None:
        self._backbone = base.backbone
        self._recorders = [Recorder() for _ in base.layers]
        setattr(self._backbone, base.layers_key, nn.ModuleList(self._recorders))
        setattr(self._backbone, base.norm_key, nn.Identity())
        for module in self._backbone.modules():
            for name, _ in list(module.named_parameters(recurse=False)):
                stored = base.stored(module, name)
                # An embedding stays mapped: only the rows in use are read, and nodes share them.
                _set(module, name, stored if isinstance(module, nn.Embedding) else stored.float())
            if isinstance(module, nn.Embedding):
                module.register_forward_hook(lambda _module, _ids, rows: rows.float())
        # Most models only look rows up here. Their masks and positions are the same every time.
        lookup, probe = self._backbone.get_input_embeddings(), torch.arange(2).view(1, -1)
        self._embed = lookup if torch.equal(lookup(probe), self._run(probe)) else self._run

    def embed(self, input_ids: Tensor) -> Tensor:
        hidden: Tensor = self._embed(input_ids)
        return hidden

    @torch.no_grad()
    def _run(self, input_ids: Tensor) -> Tensor:
        hidden: Tensor = self._backbone(input_ids=input_ids, use_cache=False).last_hidden_state
        return hidden

    def calls(self, length: int, device: torch.device) -> list[Call]:
        """Each layer's masks and positions for one sequence; they broadcast over a batch."""

        def moved(value: Any) -> Any:
            if isinstance(value, tuple):
                return tuple(map(moved, value))
            return value.to(device) if isinstance(value, Tensor) else value

        self._run(torch.ones(1, length, dtype=torch.long))
        calls = [recorder.call for recorder in self._recorders]
        return [(moved(args), {k: moved(v) for k, v in kwargs.items()}) for args, kwargs in calls]


@dataclass(slots=True)
class Graph:
    """One forward pass, ready to be back-propagated once through the weights that it used."""

    inputs: Tensor
    outputs: Tensor
    leaves: list[Tensor]
    nbytes: int

    def backward(self, gradient: Tensor, need_weights: bool) -> tuple[Tensor | None, Tensor | None]:
        """The flat gradient of the weights, and the gradient of the inputs if they want one."""
        leaves = self.leaves if need_weights else []
        inputs = [self.inputs] if self.inputs.requires_grad else []
        found = torch.autograd.grad(self.outputs, leaves + inputs, gradient)
        parts = [part.reshape(-1) for part in found[: len(leaves)]]
        return torch.cat(parts).float() if parts else None, found[-1] if inputs else None


class Stack:
    """Layers `span` of the model, and its final norm if asked for. For one thread at a time."""

    def __init__(
        self,
        base: Base,
        stem: Stem,
        span: range,
        layout: Layout,
        dtype: torch.dtype,
        device: torch.device,
        final_norm: bool = False,
    ) -> None:
        self.dtype, self._device = dtype, device
        self._stem, self._span, self._layout = stem, span, layout
        self._slots: dict[str, tuple[nn.Module, str]] = {}
        self._resident: set[int] = set()
        self._narrow = narrow.suits(base.width, dtype, device)
        self._config = deepcopy(base.config)
        if self._config._attn_implementation == "sdpa":
            self._config._attn_implementation = attention.NAME
        self._layers = [self._load(base, base.layers[index]) for index in span]
        self._norm = self._load(base, base.norm) if final_norm else nn.Identity()
        self._bound: Tensor | None = None
        self._leaves: list[Tensor] = []
        self._calls: dict[int, list[Call]] = {}
        self._graph_bytes: dict[torch.Size, int] = {}

    @torch.no_grad()
    def run(self, weights: Tensor, inputs: Tensor) -> Tensor:
        self._bind(weights)
        return self._forward(inputs)

    @torch.enable_grad()
    def trace(self, weights: Tensor, inputs: Tensor) -> Graph:
        self._bind(weights)
        if inputs.shape in self._graph_bytes:
            outputs = self._forward(inputs)
        else:
            outputs = self._forward_and_weigh(inputs)
        return Graph(inputs, outputs, self._leaves, self._graph_bytes[inputs.shape])

    def _forward(self, hidden: Tensor) -> Tensor:
        length = hidden.shape[1]
        if length not in self._calls:
            self._calls[length] = self._stem.calls(length, self._device)
        calls = self._calls[length][self._span.start : self._span.stop]
        # Only the matrix products are bf16: the residual stream and the norms stay fp32.
        mixed = hidden.is_cuda and self.dtype == torch.bfloat16
        with torch.autocast("cuda", torch.bfloat16) if mixed else nullcontext():
            for layer, (args, kwargs) in zip(self._layers, calls, strict=True):
                hidden = layer(hidden, *args, **kwargs)
        outputs: Tensor = self._norm(hidden)
        return outputs

    def _forward_and_weigh(self, inputs: Tensor) -> Tensor:
        held: dict[int, int] = {}

        def note(tensor: Tensor) -> Tensor:
            held[_address(tensor)] = tensor.untyped_storage().nbytes()
            return tensor.detach()

        with torch.autograd.graph.saved_tensors_hooks(note, lambda tensor: tensor):
            outputs = self._forward(inputs)
        shared = self._resident | {_address(tensor) for tensor in [inputs, *self._leaves]}
        saved = sum(size for address, size in held.items() if address not in shared)
        self._graph_bytes[inputs.shape] = saved + inputs.nbytes + outputs.nbytes
        return outputs

    def _bind(self, weights: Tensor) -> None:
        """Points the modules at a version. Earlier graphs keep the leaves of their own."""
        if weights is self._bound:
            return
        self._leaves = []
        for key, view in self._layout.views(weights.detach().contiguous().to(self._device)).items():
            module, name = self._slots[key]
            leaf = view.to(self._dtype_for(module)).detach().requires_grad_()
            _set(module, name, leaf)
            self._leaves.append(leaf)
        self._bound = weights

    def _dtype_for(self, module: nn.Module) -> torch.dtype:
        in_bf16 = isinstance(module, Projection) and self.dtype == torch.bfloat16
        return torch.bfloat16 if in_bf16 else torch.float32

    def _load(self, base: Base, weightless: nn.Module) -> nn.Module:
        """A copy of the module with its frozen weights, and slots for the trainable ones."""
        root = deepcopy(weightless, memo={id(base.model.config): self._config})
        adapted = projections(root)
        for path, original in weightless.named_modules():
            module = root.get_submodule(path)
            if path in adapted:
                # A processor's attention kernel is slower in bf16 than in fp32.
                widen = self._device.type == "cpu" and not path.startswith("mlp.")
                module = Projection(isinstance(original, Conv1D), widen)
                self._slots[f"{base.names[original]}.lora_A.weight"] = (module, "down")
                self._slots[f"{base.names[original]}.lora_B.weight"] = (module, "up")
            elif isinstance(original, NewGELUActivation | FastGELUActivation):
                module = nn.GELU("tanh")  # the same function in one kernel, with one saved tensor
            for name, _ in list(original.named_parameters(recurse=False)):
                key = f"{base.names[original]}.{name}"
                self._slots[key] = (module, name)
                if key not in self._layout.names:
                    frozen = base.stored(original, name).to(self._device, self._dtype_for(module))
                    _set(module, name, frozen)
            if isinstance(module, Projection) and self._narrow and base.job.model.adapter == "lora":
                module.use_narrow_kernel()
            if isinstance(module, Projection) and not self.dtype.is_floating_point:
                module.use_wide_kernel(self.dtype)
            self._resident |= {_address(x) for x in vars(module).values() if isinstance(x, Tensor)}
            if path:
                root.set_submodule(path, module)
        base.forget_read_pages()
        return root


def _set(module: nn.Module, name: str, tensor: Tensor) -> None:
    # A plain attribute: nn.Module's own assignment is slow and insists on a Parameter.
    module._parameters.pop(name, None)
    vars(module)[name] = tensor


def _address(tensor: Tensor) -> int:
    return tensor.untyped_storage().data_ptr()
