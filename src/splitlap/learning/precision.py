"""What `model.precision = "auto"` comes to for one block of one model on one device."""

from collections.abc import Iterator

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
PROBE_TOKENS, COMMON_TOKENS = 32, 2000


def allows_bf16(job: Job, device: torch.device) -> bool:
    if job.model.precision != "auto":
        return job.model.precision == "bf16"
    if job.wire.codec == "fp32":
        return False
    if device.type == "cuda":
        return bool(torch.cuda.is_bf16_supported(including_emulation=False))
    return bool(torch.cpu._is_avx512_bf16_supported())


def allows_int16(base: Base, device: torch.device) -> bool:
    model = base.job.model
    if model.precision != "auto" or base.job.wire.codec == "fp32" or model.adapter != "lora":
        return False
    if device.type != "cpu" or torch.cpu._is_amx_tile_supported():  # which is made for bf16
        return False
    return wide.suits(shape for layer in base.layers for shape in projections(layer).values())


def layer_dtype(base: Base, stem: Stem, depth: int, device: torch.device) -> torch.dtype:
    """For a block whose last layer is number `depth`, counted from 1."""
    if base.job.model.precision == "bf16":
        return torch.bfloat16
    if base.width < NARROWEST_FOR_16_BITS:
        return torch.float32

    def harmless(dtype: torch.dtype) -> bool:
        errors = _layer_errors(base, stem, depth, device, dtype)
        return all(error <= LARGEST_LAYER_ERROR for error in errors)

    int16, bf16 = allows_int16(base, device), allows_bf16(base.job, device)
    # int16 ruins small Pythias' gradients too, but only bf16's coarser rounding shows them up.
    if not (int16 or bf16) or not harmless(torch.bfloat16):
        return torch.float32
    if int16 and harmless(torch.int16):
        return torch.int16
    return torch.bfloat16 if bf16 else torch.float32


def _layer_errors(
    base: Base, stem: Stem, depth: int, device: torch.device, rounded: torch.dtype
) -> Iterator[float]:
    """Runs the base model's layers in both precisions, holding one layer at a time."""

    def run(index: int, dtype: torch.dtype, hidden: Tensor) -> Tensor:
        stack = Stack(base, stem, range(index, index + 1), Layout((), ()), dtype, device)
        return stack.run(torch.empty(0), hidden)

    size = (1, min(PROBE_TOKENS, base.job.train.sequence_length))
    vocabulary = min(COMMON_TOKENS, base.head.out_features)
    hidden = stem.embed(torch.randint(vocabulary, size, generator=torch.Generator().manual_seed(0)))
    hidden = hidden.to(device)
    for index in range(depth):
        outputs = run(index, torch.float32, hidden)
        error = run(index, rounded, hidden) - outputs
        # The median, because one token often carries activations a thousand times the others'.
        yield float((error.norm(dim=-1) / (outputs - hidden).norm(dim=-1)).median())
        hidden = outputs
