"""A run of the model's own layers, as a function of one flat vector of trainable weights."""

import threading
from collections.abc import Callable, Container
from contextlib import nullcontext, suppress
from copy import copy, deepcopy
from dataclasses import dataclass
from functools import cached_property, lru_cache, partial
from statistics import fmean
from typing import Any

import torch
from torch import Tensor, nn
from torch._utils import _flatten_dense_tensors
from torch.utils.checkpoint import checkpoint
from torch.utils.weak import WeakTensorKeyDictionary
from transformers.activations import FastGELUActivation, NewGELUActivation
from transformers.pytorch_utils import Conv1D

from splitlap.activity import advance
from splitlap.learning import attention
from splitlap.learning.apart import apart, chats_in, is_by_place, restarted
from splitlap.learning.base import Base, projections
from splitlap.learning.early_layers import laid_out
from splitlap.learning.fusion import fused, fusing
from splitlap.learning.kernels import narrow, wide
from splitlap.learning.kernels.buffers import empty
from splitlap.learning.layout import Layout, frozen_names
from splitlap.learning.projection import Projection
from splitlap.learning.rounding import rounded
from splitlap.learning.sharing import between_layers

Call = tuple[tuple[Any, ...], dict[str, Any]]
_flattened: Callable[[list[Tensor]], Tensor] = _flatten_dense_tensors  # in one call
LEAST_HALVED_BYTES = 2**20  # smaller tensors cost more time than they save memory
FEWEST_POOLED = 2**23  # weights. The heap keeps the pages of a smaller gradient
LENGTHS_KEPT = 32  # with their masks and positions: chats have every length
SHORT_CHAT = 8  # tokens. Many shorter ones are quicker in a batch than each in a call of its own


class Recorder(nn.Module):
    """Takes a layer's place, to learn what the model passes it besides the hidden state."""

    call: Call

    def forward(self, hidden: Tensor, *args: Any, **kwargs: Any) -> Tensor:
        self.call = (args, kwargs)
        return hidden


class Stem:
    """The model with its layers taken out: embeddings, positions and masks. For any thread."""

    def __init__(self, base: Base) -> None:
        self._backbone, self._running = base.backbone, threading.RLock()
        self._recorders = [Recorder() for _ in base.layers]
        setattr(self._backbone, base.layers_key, nn.ModuleList(self._recorders))
        setattr(self._backbone, base.norm_key, nn.Identity())
        for module in self._backbone.modules():
            for name, _ in list(module.named_parameters(recurse=False)):
                stored = base.stored(module, name)
                # An embedding stays mapped: only the rows in use are read, and nodes share them.
                _set(module, name, stored if isinstance(module, nn.Embedding) else stored.float())
            module._buffers.update(base.stored_buffers(module))
            if isinstance(module, nn.Embedding):
                _look_up_in_fp32(module)
        # Most models only look rows up here. Their masks and positions are the same every time.
        lookup, probe = self._backbone.get_input_embeddings(), torch.arange(2).view(1, -1)
        self._embed = lookup if torch.equal(lookup(probe), self._run(probe)) else self._run
        self.calls = lru_cache(LENGTHS_KEPT)(self._calls)

    def embed(self, input_ids: Tensor, opens: Tensor | None = None) -> Tensor:
        return apart(self._embed, input_ids, opens)

    @torch.no_grad()
    def _run(self, input_ids: Tensor) -> Tensor:
        with self._running:
            hidden: Tensor = self._backbone(input_ids=input_ids, use_cache=False).last_hidden_state
        return hidden

    def _calls(self, length: int, device: torch.device) -> list[Call]:
        """Each layer's masks and positions for one sequence; they broadcast over a batch."""

        def moved(value: Any) -> Any:
            if isinstance(value, tuple):
                return tuple(map(moved, value))
            return value.to(device) if isinstance(value, Tensor) else value

        with self._running:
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
        wanted = [leaf for leaf in leaves if leaf.requires_grad]
        size = sum(leaf.numel() for leaf in leaves)
        if gradient.is_cpu and size >= FEWEST_POOLED:
            return self._backward_into(empty(size), gradient, wanted + inputs)
        found = iter(torch.autograd.grad(self.outputs, wanted + inputs, gradient))
        parts = [next(found) if x.requires_grad else torch.zeros_like(x) for x in leaves]
        return _flattened(parts).float() if parts else None, next(found, None)

    def _backward_into(
        self, flat: Tensor, gradient: Tensor, wanted: list[Tensor]
    ) -> tuple[Tensor, Tensor | None]:
        """Integer layers write their parts in place. Fresh pages for them cost 5% of a trip."""
        pieces = flat.split([leaf.numel() for leaf in self.leaves])
        rooms = [(x, piece.view(x.shape)) for x, piece in zip(self.leaves, pieces, strict=True)]
        with wide.writing_into(rooms):
            found = iter(torch.autograd.grad(self.outputs, wanted, gradient))
        for leaf, room in rooms:
            if not leaf.requires_grad:
                room.zero_()
            elif (part := next(found)).data_ptr() != room.data_ptr():
                room.copy_(part)
        return flat, next(found, None)


class Stack:
    """Layers `span` of the model, and its final norm if asked for. For one thread at a time.

    With an empty layout it only runs forward, and loads as little as it can.
    """

    free_padding = 0  # see `apart`

    def __init__(
        self,
        base: Base,
        stem: Stem,
        span: range,
        layout: Layout,
        dtype: torch.dtype,
        device: torch.device,
        final_norm: bool = False,
        learns_a: bool = True,
        in_int16: Container[int] = (),
    ) -> None:
        """Without `learns_a`, integer layers keep no inputs, and A's gradient is left at 0.

        The layers `in_int16` are exceptions among those in int8.
        """
        self.dtype, self.in_int16, self._device = dtype, in_int16, device
        self._skipped = "" if learns_a or dtype.is_floating_point else "down"
        self._stem, self._span, self._layout = stem, span, layout
        self._frozen = frozen_names(layout, base.job)
        self._slots: dict[str, tuple[nn.Module, str]] = {}
        self._resident: set[int] = set()
        self._narrow = narrow.suits(base.width, dtype, device)
        self._config = deepcopy(base.text_config)
        if self._config._attn_implementation == "sdpa":
            name = attention.ROUNDED_NAME if dtype == torch.int8 else attention.NAME
            self._config._attn_implementation = name
        self._layers: list[nn.Module] = []
        for index in span:
            advance("layers", len(self._layers), len(span))
            own = torch.int16 if index in in_int16 else dtype
            self._layers.append(self._load(base, base.layers[index], own))
        self._norm = self._load(base, base.norm, dtype) if final_norm else nn.Identity()
        self._slots = {key: self._slots[key] for key in layout.names}
        # Scaled here, h gives the model's logits with a plain head, and the refresh stays exact.
        self._scale = base.logit_scale if final_norm else 1
        self._bound: Tensor | None = None
        self._leaves: list[Tensor] = []
        self._graph_bytes: dict[torch.Size, int] = {}

    def twin(self) -> "Stack":
        """Returns a stack for another thread, which shares this one's frozen weights."""
        twin, made = copy(self), dict[nn.Module, nn.Module]()
        twin._layers = [_mirrored(layer, made) for layer in self._layers]
        twin._norm, twin._bound = _mirrored(self._norm, made), None
        twin._slots = {key: (made[module], name) for key, (module, name) in self._slots.items()}
        return twin

    @torch.no_grad()
    def run(
        self, weights: Tensor, inputs: Tensor, opens: Tensor | None = None, most: int | None = None
    ) -> Tensor:
        """Stops after the `most` first layers."""
        self._bind(weights)
        return self._forward_apart(inputs, opens, most=most)

    @torch.enable_grad()
    def trace(
        self, weights: Tensor, inputs: Tensor, kept: bool = False, opens: Tensor | None = None
    ) -> Graph:
        """A graph that is `kept` for a while holds integer layers' activations in bf16."""
        self._bind(weights)
        lean = kept and not self.dtype.is_floating_point
        has_own_size = lean or (kept and opens is not None and bool(opens.any()))
        if not has_own_size and inputs.shape in self._graph_bytes:
            outputs = self._forward_apart(inputs, opens)
            return Graph(inputs, outputs, self._leaves, self._graph_bytes[inputs.shape])
        saved = _Saved(self._resident | set(map(_address, [inputs, *self._leaves])), lean)
        with torch.autograd.graph.saved_tensors_hooks(saved.pack, _unpack):
            outputs = self._forward_apart(inputs, opens)
        nbytes = sum(saved.sizes.values()) + inputs.nbytes + outputs.nbytes
        if not has_own_size:
            self._graph_bytes[inputs.shape] = nbytes
        return Graph(inputs, outputs, self._leaves, nbytes)

    @torch.enable_grad()
    def trace_by_layer(self, weights: Tensor, inputs: Tensor, opens: Tensor) -> Graph:
        """Keeps only each layer's input. Back-propagate it before other weights are used."""
        self._bind(weights)
        outputs = self._forward_apart(inputs, opens, by_layer=len(self._layers) > 1)
        return Graph(inputs, outputs, self._leaves, len(self._layers) * inputs.nbytes)

    def _forward_apart(self, hidden: Tensor, opens: Tensor | None, **how: Any) -> Tensor:
        """Chats in one row read the weights once, and make one gradient of them."""
        if opens is not None and opens[:, 1:].any() and self._keeps_chats_apart:
            lengths = chats_in(opens)[1].tolist()
            if fmean(lengths) >= SHORT_CHAT and (calls := self._calls_for_chats(lengths)):
                return self._forward(hidden.flatten(0, 1)[None], calls, **how).view_as(hidden)
        return apart(partial(self._forward, **how), hidden, opens, self.free_padding)

    @cached_property
    def _keeps_chats_apart(self) -> bool:
        """Tells whether a chat's copy, after it in one row, comes out just the same."""
        is_ours = self._config._attn_implementation in (attention.NAME, attention.ROUNDED_NAME)
        if self.dtype.is_floating_point or not is_ours:
            return False
        if not (calls := self._calls_for_chats([SHORT_CHAT] * 2)):
            return False
        chat = self._stem.embed(torch.arange(SHORT_CHAT)[None])
        with torch.no_grad(), suppress(TypeError, RuntimeError):  # a layer takes no such row
            return torch.equal(*self._forward(chat.repeat(1, 2, 1), calls).chunk(2, 1))
        return False

    def _calls_for_chats(self, lengths: list[int]) -> list[Call] | None:
        """None if a layer is given a mask, as where a chat is longer than its window."""
        calls = self._calls(max(lengths))
        given = {id(x): x for args, kwargs in calls for x in (*args, *kwargs.values())}
        if not all(is_by_place(each, max(lengths)) for each in given.values()):
            return None
        made = {key: restarted(each, lengths) for key, each in given.items()}
        return [
            (
                tuple(made[id(x)] for x in args),
                {name: made[id(x)] for name, x in kwargs.items()} | {"chat_lengths": lengths},
            )
            for args, kwargs in calls
        ]

    def _calls(self, length: int) -> list[Call]:
        return self._stem.calls(length, self._device)[self._span.start : self._span.stop]

    def _forward(
        self,
        hidden: Tensor,
        calls: list[Call] | None = None,
        by_layer: bool = False,
        most: int | None = None,
    ) -> Tensor:
        calls = calls or self._calls(hidden.shape[1])
        # Only the matrix products are bf16: the residual stream and the norms stay fp32.
        mixed = hidden.is_cuda and self.dtype == torch.bfloat16
        plain = nullcontext if self.dtype.is_floating_point else fusing
        again = partial(
            checkpoint, use_reentrant=False, context_fn=lambda: (nullcontext(), plain())
        )
        with torch.autocast("cuda", torch.bfloat16) if mixed else plain():
            for layer, (args, kwargs) in zip(self._layers[:most], calls[:most], strict=True):
                hidden = (partial(again, layer) if by_layer else layer)(hidden, *args, **kwargs)
                between_layers(hidden)
        outputs: Tensor = self._norm(hidden)
        return outputs if self._scale == 1 else outputs * self._scale

    def _bind(self, weights: Tensor) -> None:
        """Points the modules at a version. Earlier graphs keep the leaves of their own."""
        if weights is self._bound:
            return
        self._leaves = []
        for key, view in self._layout.views(weights.detach().contiguous().to(self._device)).items():
            module, name = self._slots[key]
            leaf = rounded(view, self._dtype_for(module)).detach()
            leaf.requires_grad_(name != self._skipped and key not in self._frozen)
            _set(module, name, leaf)
            self._leaves.append(leaf)
        self._bound = weights

    def _dtype_for(self, module: nn.Module) -> torch.dtype:
        in_bf16 = isinstance(module, Projection) and self.dtype == torch.bfloat16
        return torch.bfloat16 if in_bf16 else torch.float32

    def _load(self, base: Base, weightless: nn.Module, dtype: torch.dtype) -> nn.Module:
        """A copy of the module with its frozen weights, and slots for the trainable ones."""
        root = deepcopy(weightless, memo={id(base.text_config): self._config})
        adapted, trains = projections(root), bool(self._layout.names)
        in_integers = not self.dtype.is_floating_point
        for path, original in weightless.named_modules():
            module = root.get_submodule(path)
            if path in adapted:
                # A processor's attention kernel is slower in bf16 than in fp32.
                widen = self._device.type == "cpu" and not path.startswith("mlp.")
                module = Projection(isinstance(original, Conv1D), widen)
                self._slots[f"{base.names[original]}.lora_A.weight"] = (module, "down")
                self._slots[f"{base.names[original]}.lora_B.weight"] = (module, "up")
            elif isinstance(original, NewGELUActivation | FastGELUActivation) and not in_integers:
                module = nn.GELU("tanh")  # the same function in one kernel, with one saved tensor
            for name, _ in list(original.named_parameters(recurse=False)):
                key = f"{base.names[original]}.{name}"
                self._slots[key] = (module, name)
                if key not in self._layout.names:
                    frozen = base.stored(original, name)
                    # An integer kernel, or a single pass, converts a matrix piece by piece.
                    if path not in adapted or name != "weight" or (trains and not in_integers):
                        frozen = frozen.to(self._device, self._dtype_for(module))
                    _set(module, name, frozen)
            for name, buffer in base.stored_buffers(original).items():
                module._buffers[name] = buffer.to(self._device)
            if isinstance(module, Projection):
                if in_integers:
                    module.use_wide_kernel(partial(laid_out, base, original, dtype))
                elif not trains:
                    module.leave_mapped(self.dtype)
                elif self._narrow and base.job.model.adapter == "lora":
                    module.use_narrow_kernel()
            elif in_integers:
                module = fused(module)
            self._resident |= {_address(x) for x in vars(module).values() if isinstance(x, Tensor)}
            if path:
                root.set_submodule(path, module)
            else:
                root = module
        base.forget_read_pages()
        return root


def _mirrored(module: nn.Module, made: dict[nn.Module, nn.Module]) -> nn.Module:
    """Copies a tree of modules, but none of its tensors."""
    made[module] = twin = copy(module)
    twin._parameters = dict(module._parameters)
    twin._modules = {
        name: None if child is None else _mirrored(child, made)
        for name, child in module._modules.items()
    }
    return twin


def _look_up_in_fp32(embedding: nn.Embedding) -> None:
    scale = 1.0
    if isinstance(own := getattr(embedding, "embed_scale", None), Tensor):
        scale = float(own)  # Gemma would apply it in the file's precision
        own.fill_(1)
    embedding.register_forward_hook(lambda _module, _ids, rows: rows.float().mul_(scale))


class _Saved:
    """Weighs what a forward pass saves, apart from the storage that is `shared` with others."""

    def __init__(self, shared: set[int], lean: bool) -> None:
        self._shared, self._lean = shared, lean
        self._halved = WeakTensorKeyDictionary()  # some are saved twice
        self.sizes: dict[int, int] = {}

    def pack(self, tensor: Tensor) -> tuple[Tensor, torch.dtype]:
        # Even a call to torch that changes nothing must queue for the interpreter afterwards.
        held = tensor if tensor.is_leaf else tensor.detach()
        if _address(tensor) in self._shared:
            return held, tensor.dtype
        if self._lean and tensor.dtype == torch.float32 and tensor.nbytes >= LEAST_HALVED_BYTES:
            held = self._halved[tensor] if tensor in self._halved else held.bfloat16()
            self._halved[tensor] = held
        self.sizes[_address(held)] = held.untyped_storage().nbytes()
        return held, tensor.dtype


def _unpack(packed: tuple[Tensor, torch.dtype]) -> Tensor:
    held, dtype = packed
    return held if held.dtype == dtype else held.to(dtype)


def _set(module: nn.Module, name: str, tensor: Tensor) -> None:
    # A plain attribute: nn.Module's own assignment is slow and insists on a Parameter.
    module._parameters.pop(name, None)
    vars(module)[name] = tensor


def _address(tensor: Tensor) -> int:
    return tensor.untyped_storage().data_ptr()
