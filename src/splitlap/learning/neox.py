"""Calls neox.c: a block of narrow GPT-NeoX layers in one call, where narrow.py's kernels can run.

In so small a layer, Python and torch's many small operations cost as much as the products. With a
cold cache, as at an office, they cost several times as much.
"""

import ctypes
from ctypes import c_float, c_long, c_void_p
from dataclasses import dataclass
from functools import cache
from itertools import accumulate
from math import prod
from pathlib import Path
from typing import Any

import torch
from torch import Tensor, nn

from splitlap.learning import narrow
from splitlap.learning.base import Base
from splitlap.learning.layout import Layout
from splitlap.learning.native import compiled

SOURCE = Path(__file__).with_name("neox.c")
NORMS = ("input_layernorm", "post_attention_layernorm")  # these two in neox.c's order
PROJECTIONS = (
    "attention.query_key_value",
    "attention.dense",
    "mlp.dense_h_to_4h",
    "mlp.dense_4h_to_h",
)


class _Projection(ctypes.Structure):
    _fields_ = (("frozen", c_void_p * 3), ("offsets", c_long * 2), ("sizes", c_long * 2))


class _Layer(ctypes.Structure):
    _fields_ = (("norms", c_void_p * 2 * 2), ("projections", _Projection * 4))


class _Model(ctypes.Structure):
    _fields_ = (
        ("layers", c_void_p),
        ("last_norm", c_void_p * 2),
        ("angles", c_void_p * 2),
        ("sizes", c_long * 7),
        ("epsilon", c_float),
    )


@cache
def library() -> Any:
    if kernels := narrow.library() and compiled(SOURCE, "-fno-math-errno"):
        kernels.forward.argtypes = [c_void_p] * 6 + [c_long] * 2
        kernels.backward.argtypes = [c_void_p] * 7 + [c_long] * 2
        kernels.tape_floats.restype = kernels.scratch_floats.restype = c_long
    return kernels


def suits(base: Base) -> bool:
    config, model, length = base.config, base.job.model, base.job.train.sequence_length
    if config.model_type != "gpt_neox" or model.adapter != "lora" or length > narrow.LONGEST:
        return False
    sizes = base.width // config.num_attention_heads, config.intermediate_size, model.lora_rank
    plain = config.use_parallel_residual and config.hidden_act == "gelu"
    return plain and narrow.whole_lanes(length, *sizes) and bool(library())


class Layers:
    """For one thread at a time. `layers` have their frozen weights, and `call` is what they get."""

    def __init__(
        self,
        base: Base,
        layers: dict[str, nn.Module],
        last_norm: nn.Module,
        layout: Layout,
        call: dict[str, Any],
    ) -> None:
        self._size, self._held = layout.size, list[Tensor]()
        starts = accumulate(map(prod, layout.shapes), initial=0)
        self._offsets = dict(zip(layout.names, starts, strict=False))
        self._layers = (_Layer * len(layers))(*(self._describe(*each) for each in layers.items()))
        config, (cos, sin) = base.config, call["position_embeddings"]
        length, rotated = cos.shape[1:]
        self._shape = (length, base.width)
        sizes = config.intermediate_size, config.num_attention_heads, rotated
        model = _Model(
            ctypes.addressof(self._layers),
            self._norm(last_norm),
            self._hold(cos, sin),
            (len(layers), *self._shape, *sizes, base.job.model.lora_rank),
            config.layer_norm_eps,
        )
        self._model = ctypes.pointer(model)
        self._tape_floats: int = library().tape_floats(self._model)
        self._scratch = torch.empty(library().scratch_floats(self._model))

    def takes(self, inputs: Tensor) -> bool:
        return inputs.shape[1:] == self._shape and torch.get_num_threads() == 1

    def run(self, weights: Tensor, inputs: Tensor) -> Tensor:
        return self._forward(weights, inputs, keeps=False).outputs

    def trace(self, weights: Tensor, inputs: Tensor) -> "Tape":
        return self._forward(weights, inputs, keeps=True)

    def backward(self, tape: "Tape", gradient: Tensor) -> tuple[Tensor, Tensor]:
        assert gradient.shape == tape.outputs.shape
        d_y = _plain(gradient)
        d_x, d_weights = torch.empty(d_y.shape), torch.zeros(self._size)
        buffers = _addresses(tape.weights, d_y, d_x, self._scratch, d_weights)
        library().backward(self._model, *buffers, _addresses(*tape.kept), len(d_y), tape.to_inputs)
        return d_weights, d_x

    def _forward(self, weights: Tensor, inputs: Tensor, keeps: bool) -> "Tape":
        assert weights.shape == (self._size,)
        weights, x = _plain(weights), _plain(inputs)
        # Apart, since malloc maps a large allocation afresh each time, and every page would fault.
        kept = [torch.empty(self._tape_floats) for _ in range(len(x) if keeps else 1)]
        y = torch.empty(x.shape)
        buffers = _addresses(weights, x, y, self._scratch)
        library().forward(self._model, *buffers, _addresses(*kept), len(x), keeps)
        nbytes = y.nbytes + sum(each.nbytes for each in kept)
        return Tape(self, weights, kept, inputs.requires_grad, y, nbytes)

    def _describe(self, name: str, layer: nn.Module) -> _Layer:
        projections = []
        for path in PROJECTIONS:
            module: Any = layer.get_submodule(path)
            pair = tuple(self._offsets[f"{name}.{path}.lora_{half}.weight"] for half in "AB")
            frozen = self._hold(*module.narrow_weights)
            projections.append((frozen, pair, tuple(reversed(module.weight.shape))))
        norms = tuple(self._norm(layer.get_submodule(path)) for path in NORMS)
        return _Layer(norms, tuple(projections))

    def _norm(self, norm: nn.Module) -> tuple[int | None, ...]:
        return self._hold(norm.weight, norm.bias) if isinstance(norm, nn.LayerNorm) else ()

    def _hold(self, *tensors: Tensor | None) -> tuple[int | None, ...]:
        """Addresses that last as long as this object."""
        plain = [None if each is None else _plain(each) for each in tensors]
        self._held += [each for each in plain if each is not None]
        return tuple(None if each is None else each.data_ptr() for each in plain)


@dataclass(slots=True)
class Tape:
    """A `Graph` of stack.py."""

    layers: Layers
    weights: Tensor
    kept: list[Tensor]
    to_inputs: bool
    outputs: Tensor
    nbytes: int

    def backward(self, gradient: Tensor, need_weights: bool) -> tuple[Tensor | None, Tensor | None]:
        d_weights, d_inputs = self.layers.backward(self, gradient)
        return d_weights if need_weights else None, d_inputs if self.to_inputs else None


def _addresses(*tensors: Tensor) -> "ctypes.Array[c_void_p]":
    return (c_void_p * len(tensors))(*map(Tensor.data_ptr, tensors))


def _plain(tensor: Tensor) -> Tensor:
    assert tensor.is_cpu and tensor.dtype == torch.float32
    return tensor.contiguous()
