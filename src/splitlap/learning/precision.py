"""What `model.precision = "auto"` comes to for one block of one model on one device."""

from functools import cached_property
from itertools import pairwise

import torch
from torch import Tensor

from splitlap.job import Job
from splitlap.learning import wide
from splitlap.learning.base import Base, projections
from splitlap.learning.layout import Layout
from splitlap.learning.stack import Stack, Stem

NARROWEST_FOR_16_BITS = 512  # in a narrower layer the casts cost what the products save
# bf16 changes a layer's result by under 0.01 in models that it suits, and by over 0.1 in small
# Pythias, whose gradients it ruins.
LARGEST_LAYER_ERROR = 0.03
# In nats. int8 shifts predictions by 0.001 in models that it suits, and by 0.02 or more in SmolLM2,
# which it costs 3% of its gain. No single layer's error tells the two kinds apart.
LARGEST_DIVERGENCE = 0.003
PROBE_TOKENS, COMMON_TOKENS = 32, 2000


def allows_bf16(job: Job, device: torch.device) -> bool:
    if job.model.precision != "auto":
        return job.model.precision == "bf16"
    if job.wire.codec == "fp32":
        return False
    if device.type == "cuda":
        return bool(torch.cuda.is_bf16_supported(including_emulation=False))
    return bool(torch.cpu._is_avx512_bf16_supported())


def allows_integers(base: Base, device: torch.device, dtype: torch.dtype) -> bool:
    model = base.job.model
    if model.precision != "auto" or base.job.wire.codec == "fp32" or model.adapter != "lora":
        return False
    if device.type != "cpu" or torch.cpu._is_amx_tile_supported():  # which is made for bf16
        return False
    shapes = (shape for layer in base.layers for shape in projections(layer).values())
    return wide.suits(shapes, dtype)


def layer_dtype(base: Base, stem: Stem, depth: int, device: torch.device) -> torch.dtype:
    """For a block whose last layer is number `depth`, counted from 1."""
    if base.job.model.precision == "bf16":
        return torch.bfloat16
    if base.width < NARROWEST_FOR_16_BITS:
        return torch.float32

    probe = _Probe(base, stem, depth, device)
    int16, bf16 = allows_integers(base, device, torch.int16), allows_bf16(base.job, device)
    # int16 ruins small Pythias' gradients too, but only bf16's coarser rounding shows them up.
    if not (int16 or bf16) or not probe.spares_layers(torch.bfloat16):
        return torch.float32
    if allows_integers(base, device, torch.int8) and probe.spares_predictions(torch.int8):
        return torch.int8
    if int16 and probe.spares_layers(torch.int16):
        return torch.int16
    return torch.bfloat16 if bf16 else torch.float32


class _Probe:
    """Runs a few tokens through the base model's first layers, holding one layer at a time."""

    def __init__(self, base: Base, stem: Stem, depth: int, device: torch.device) -> None:
        self._base, self._stem, self._depth, self._device = base, stem, depth, device
        size = (1, min(PROBE_TOKENS, base.job.train.sequence_length))
        vocabulary = min(COMMON_TOKENS, base.head.out_features)
        tokens = torch.randint(vocabulary, size, generator=torch.Generator().manual_seed(0))
        self._inputs = stem.embed(tokens).to(device)

    @cached_property
    def _exact(self) -> list[Tensor]:
        return self._states(torch.float32)

    def spares_layers(self, dtype: torch.dtype) -> bool:
        for index, (inputs, outputs) in enumerate(pairwise(self._exact)):
            error = self._run(range(index, index + 1), dtype, inputs) - outputs
            # The median, because one token often carries activations a thousand times the others'.
            typical = (error.norm(dim=-1) / (outputs - inputs).norm(dim=-1)).median()
            if not typical <= LARGEST_LAYER_ERROR:
                return False
        return True

    def spares_predictions(self, dtype: torch.dtype) -> bool:
        """Only a server can tell, because it takes all the layers."""
        if self._depth < len(self._base.layers):
            return False
        exact, rounded = self._predict(self._exact[-1]), self._predict(self._states(dtype)[-1])
        return bool((exact.exp() * (exact - rounded)).sum(-1).mean() <= LARGEST_DIVERGENCE)

    def _predict(self, hidden: Tensor) -> Tensor:
        """Log-probabilities among the common tokens."""
        base, outputs = self._base, self._run(range(0), torch.float32, hidden, final_norm=True)
        logits = outputs @ base.stored(base.head, "weight")[:COMMON_TOKENS].float().T
        if base.head.bias is not None:
            logits += base.stored(base.head, "bias")[:COMMON_TOKENS]
        return logits.log_softmax(-1)

    def _states(self, dtype: torch.dtype) -> list[Tensor]:
        states = [self._inputs]
        for index in range(self._depth):
            states.append(self._run(range(index, index + 1), dtype, states[-1]))
        return states

    def _run(
        self, span: range, dtype: torch.dtype, hidden: Tensor, final_norm: bool = False
    ) -> Tensor:
        stack = Stack(self._base, self._stem, span, Layout((), ()), dtype, self._device, final_norm)
        return stack.run(torch.empty(0), hidden)
