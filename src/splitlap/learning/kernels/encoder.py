"""Runs a BERT in eight bits, with results that do not depend on the processor.

Products of integers are exact. All else differs between processors in its last bit, which rounding
to eight bits would magnify. In double precision that bit is rounded off first.

encoder.c gives the same as torch does. It is optional: it needs a C compiler and AVX2.
"""

import ctypes
import warnings
from collections.abc import Callable
from ctypes import c_double, c_int64, c_void_p
from typing import Any

import torch
from torch import Tensor, nn

from splitlap.learning.kernels.builds import WINOGRAD
from splitlap.learning.kernels.fused_head import instruction_sets
from splitlap.learning.kernels.loader import addresses, compiled

ROWS, DEEP, STRIP_BYTES, HEAD, KEYS, LARGEST = 6, 64, 448, 64, 32, 127  # as in encoder.c


def builds() -> list[tuple[str, ...]]:
    """Lists those that this processor can run, fastest last."""
    return [flags for flags in instruction_sets() if flags != WINOGRAD]


def quantise(bert: Any, flags: tuple[str, ...] | None) -> Callable[[Tensor, range], Tensor]:
    """Uses up the layers of a `BertModel`. No `flags` means torch.

    Returns what runs some layers on [tokens, width]. That gives its input, and each one's output.
    """
    config = bert.config
    for module in bert.modules():
        if isinstance(module, nn.LayerNorm):
            module.double().register_forward_pre_hook(lambda _, given: given[0].double())
    suits = config.hidden_size == HEAD * config.num_attention_heads
    suits &= config.intermediate_size % DEEP == 0 and config.hidden_act == "gelu"
    if flags and suits and (kernels := compiled("encoder", *flags)):
        return _Encoder(bert, kernels)
    if builds():
        _use_torch(bert)
    else:  # without AVX2, torch's eight-bit engine is another, which rounds otherwise
        for name, module in [*bert.named_modules()]:
            if isinstance(module, nn.Linear):
                bert.set_submodule(name, _PlainLinear(module))

    def run(given: Tensor, layers: range) -> Tensor:
        states = [given[None]]
        for layer in layers:
            states.append(bert.encoder.layer[layer](states[-1]))
        return torch.cat(states)

    return run


def _counts_and_units(weight: Tensor) -> tuple[Tensor, Tensor]:
    units = (weight.abs().amax(1) / 127.5).clamp(min=torch.finfo(torch.float32).eps)
    return (weight * (1 / units)[:, None]).round_().clamp_(-128, 127), units


class _PlainLinear(nn.Module):
    """`project` of encoder.c. Doubles hold its sums exactly, and stand in for its fused steps."""

    def __init__(self, linear: nn.Linear) -> None:
        super().__init__()
        counts, self._units = _counts_and_units(linear.weight.detach())
        self._counts, self._bias = counts.char(), linear.bias.detach()

    def forward(self, x: Tensor) -> Tensor:
        x = x.float().double()
        low, high = x.min().clamp(max=0), x.max().clamp(min=0)
        unit = torch.where(high > low, (high - low) / LARGEST, 0.1)
        zero, unit = (-low / unit).round(), unit.float()
        counts = (x * (1 / unit) + zero).float().round().clamp(min=0).double() - zero
        sums = (counts @ self._counts.double().T).float().double()
        return (sums * (unit * self._units) + self._bias).float().double()


def _use_torch(bert: Any) -> None:
    from torch.ao.nn.quantized.dynamic import Linear as Quantised
    from torch.ao.quantization import per_channel_dynamic_qconfig, quantize_dynamic

    with warnings.catch_warnings(action="ignore"):  # torch means to move this to another package
        quantize_dynamic(bert, {nn.Linear: per_channel_dynamic_qconfig}, inplace=True)
    for module in bert.modules():
        if isinstance(module, Quantised):
            module.register_forward_pre_hook(lambda _, given: given[0].float())
            module.register_forward_hook(lambda _, __, made: made.double())


class _Linear(ctypes.Structure):
    _fields_ = (("buffers", c_void_p * 6), ("sizes", c_int64 * 2))


class _Norm(ctypes.Structure):
    _fields_ = (("buffers", c_void_p * 2), ("epsilon", c_double))


class _Layer(ctypes.Structure):
    _fields_ = (("linears", _Linear * 4), ("norms", _Norm * 2))


class _Encoder:
    """Runs many layers in one call, so that a thread seldom waits for the interpreter."""

    def __init__(self, bert: Any, kernels: ctypes.CDLL) -> None:
        kernels.encode.argtypes = [c_void_p] + [c_int64] * 2 + [c_void_p] * 5
        self._kernels, self._kept = kernels, list[Tensor]()
        self._widest = max(3 * bert.config.hidden_size, bert.config.intermediate_size)
        self._layers = (_Layer * len(bert.encoder.layer))()
        for at, layer in enumerate(bert.encoder.layer):
            own, mixed = layer.attention.self, layer.attention.output
            linears = [self._linear(own.query, own.key, own.value)]
            linears += (self._linear(x.dense) for x in (mixed, layer.intermediate, layer.output))
            norms = (self._norm(each.LayerNorm) for each in (mixed, layer.output))
            self._layers[at] = _Layer(tuple(linears), tuple(norms))
            del layer.attention, layer.intermediate, layer.output

    def _keep(self, *tensors: Tensor) -> tuple[int | None, ...]:
        own = [each.detach().clone(memory_format=torch.contiguous_format) for each in tensors]
        self._kept += own
        return addresses(*own)

    def _norm(self, norm: nn.LayerNorm) -> _Norm:
        return _Norm(self._keep(norm.weight, norm.bias), norm.eps)

    def _linear(self, *linears: nn.Linear) -> _Linear:
        """Joins layers that have one input."""
        weight = torch.cat([each.weight.detach() for each in linears])
        bias = torch.cat([each.bias.detach() for each in linears])
        (outputs, inputs), panel = weight.shape, self._kernels.panel()
        counts, units = _counts_and_units(weight)
        tiles = counts.view(-1, panel, inputs // DEEP, DEEP // 4, 2, 2).permute(0, 2, 3, 1, 4, 5)
        squares, halves = tiles.square().sum(2).sum(-1).amax((2, 3)), tiles.sum(2).sum(-1).short()
        fields = tiles.char(), squares, halves, counts.sum(1).int(), units, bias
        return _Linear(self._keep(*fields), (inputs, outputs))

    def __call__(self, given: Tensor, layers: range) -> Tensor:
        tokens, width = given.shape
        states = given.new_empty(len(layers) + 1, tokens, width)
        states[0] = given
        strip_bytes = -(-tokens // ROWS) * self._widest // DEEP * STRIP_BYTES
        strips = torch.empty(strip_bytes, dtype=torch.uint8)
        products = (torch.empty(tokens, x, dtype=torch.float32) for x in (self._widest, width))
        buffers = states, strips, *products, states.new_empty(2 * HEAD * (tokens + KEYS))
        first = ctypes.byref(self._layers[layers.start])
        self._kernels.encode(first, len(layers), tokens, *addresses(*buffers))
        return states
