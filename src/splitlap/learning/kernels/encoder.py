"""Runs a BERT in eight bits, with results that do not depend on the processor.

Products of integers are exact. All else differs between processors in its last bit, which rounding
to eight bits would magnify. In double precision that bit is rounded off first.

encoder.c gives the same as torch does. It is optional: it needs a C compiler and AVX2.
"""

import ctypes
import warnings
from ctypes import c_double, c_int64, c_void_p
from typing import Any

import torch
from torch import Tensor, nn

from splitlap.learning.kernels.builds import WINOGRAD
from splitlap.learning.kernels.fused_head import instruction_sets
from splitlap.learning.kernels.loader import compiled

ROWS, DEEP, STRIP_BYTES, HEAD, KEYS, LARGEST = 6, 64, 448, 64, 32, 127  # as in encoder.c


def builds() -> list[tuple[str, ...]]:
    """Lists those that this processor can run, fastest last."""
    return [flags for flags in instruction_sets() if flags != WINOGRAD]


def quantise(bert: Any, flags: tuple[str, ...] | None) -> None:
    """Changes a `BertModel` in place, to take one sequence at a time. No `flags` means torch."""
    config = bert.config
    for module in bert.modules():
        if isinstance(module, nn.LayerNorm):
            module.double().register_forward_pre_hook(lambda _, given: given[0].double())
    suits = config.hidden_size == HEAD * config.num_attention_heads
    suits &= config.intermediate_size % DEEP == 0 and config.hidden_act == "gelu"
    if flags and suits and (kernels := compiled("encoder", *flags)):
        _use_kernels(bert, kernels)
    elif builds():
        _use_torch(bert)
    else:  # without AVX2, torch's eight-bit engine is another, which rounds otherwise
        for name, module in [*bert.named_modules()]:
            if isinstance(module, nn.Linear):
                bert.set_submodule(name, _PlainLinear(module))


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


def _use_kernels(bert: Any, kernels: ctypes.CDLL) -> None:
    kernels.project.argtypes = [c_void_p] * 2 + [c_int64] * 2 + [c_void_p] * 2
    kernels.attend.argtypes = [c_void_p] + [c_int64] * 2 + [c_void_p] * 2
    kernels.normalise.argtypes = [c_void_p] * 4 + [c_double, c_int64, c_int64, c_void_p]
    for layer in bert.encoder.layer:
        layer.forward = _Layer(kernels, layer)
        del layer.attention, layer.intermediate, layer.output


class _Linear:
    def __init__(self, kernels: ctypes.CDLL, *linears: nn.Linear) -> None:
        """Joins layers that have one input."""
        self._kernels, panel = kernels, kernels.panel()
        weight = torch.cat([each.weight.detach() for each in linears])
        bias = torch.cat([each.bias.detach() for each in linears])
        self._outputs, inputs = weight.shape
        counts, units = _counts_and_units(weight)
        tiles = counts.view(-1, panel, inputs // DEEP, DEEP // 4, 2, 2).permute(0, 2, 3, 1, 4, 5)
        squares, halves = tiles.square().sum(2).sum(-1).amax((2, 3)), tiles.sum(2).sum(-1).short()
        fields = tiles.char(), squares, halves, counts.sum(1).int(), units, bias
        self._kept = [each.clone(memory_format=torch.contiguous_format) for each in fields]
        self._fields = (c_int64 * 8)(*(x.data_ptr() for x in self._kept), inputs, self._outputs)

    def __call__(self, x: Tensor) -> Tensor:
        """Takes doubles, or floats that are yet to pass through GELU. Returns floats."""
        _, tokens, inputs = x.shape
        strips = torch.empty(-(-tokens // ROWS) * inputs // DEEP * STRIP_BYTES, dtype=torch.uint8)
        y, activated = torch.empty(1, tokens, self._outputs, dtype=torch.float32), x.itemsize == 4
        self._kernels.project(
            self._fields, x.data_ptr(), activated, tokens, strips.data_ptr(), y.data_ptr()
        )
        return y


class _Layer:
    """Calls the kernels in turn. Going through the layer's own modules took a fifth of the time."""

    def __init__(self, kernels: ctypes.CDLL, layer: Any) -> None:
        own, mixed = layer.attention.self, layer.attention.output
        self._kernels, self._norms = kernels, (mixed.LayerNorm, layer.output.LayerNorm)
        self._spread = _Linear(kernels, own.query, own.key, own.value)
        self._mix, self._up, self._down = (
            _Linear(kernels, each.dense) for each in (mixed, layer.intermediate, layer.output)
        )

    def __call__(self, x: Tensor, *_masks: object, **_more: object) -> Tensor:
        _, tokens, width = x.shape
        spread, y = self._spread(x), torch.empty_like(x)
        scratch = x.new_empty(2 * HEAD * (tokens + KEYS))
        self._kernels.attend(spread.data_ptr(), tokens, width, scratch.data_ptr(), y.data_ptr())
        del spread, scratch  # so that the next tensors are in the cache
        self._normalise(self._norms[0], self._mix(y), x, y)
        self._normalise(self._norms[1], self._down(self._up(y)), y, y)
        return y

    def _normalise(self, norm: nn.LayerNorm, change: Tensor, before: Tensor, y: Tensor) -> None:
        given = map(Tensor.data_ptr, (change, before, norm.weight, norm.bias))
        self._kernels.normalise(*given, norm.eps, *y.shape[1:], y.data_ptr())
