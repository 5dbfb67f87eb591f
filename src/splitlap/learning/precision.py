"""What `model.precision` comes to for one block of one model on one device."""

import logging
from collections.abc import Callable, Collection
from functools import cached_property, lru_cache
from itertools import pairwise
from pathlib import Path
from typing import NamedTuple

import torch
from torch import Tensor

from splitlap.job import Job
from splitlap.learning.base import Base, projections
from splitlap.learning.catalogue import kept_catalogue
from splitlap.learning.kernels import wide
from splitlap.learning.layout import Layout
from splitlap.learning.model_files import Unwritten
from splitlap.learning.stack import Stack, Stem

NARROWEST_FOR_16_BITS = 512  # in a narrower layer the casts cost what the products save
# bf16 changes a layer's result by under 0.01 in models that it suits, and by over 0.1 in small
# Pythias, whose gradients it ruins.
LARGEST_LAYER_ERROR = 0.03
# In nats. int8 shifts predictions by 0.001 in models that it suits, and by 0.02 or more in SmolLM2,
# which it costs 3% of its gain. No single layer's error tells the two kinds apart.
LARGEST_DIVERGENCE = 0.003
# In most models that fail, a few layers make or cancel one token's huge values, and nearly all the
# harm is theirs. A server keeps those in int16. See journal/an-assistants-passes.md.
LOUD = 2  # a layer's largest change to a token, over the length of a typical token
MIXED_ALLOWANCE = 3  # times the divergence: about a point of gain, for a third off each trip
PROBE_TOKENS, COMMON_TOKENS = 32, 2000
PROBED_CUTS = 5  # about. They only choose a cut: each block then probes its own

Interrupt = Callable[[], None] | None  # is called before each layer of a probe, and may raise

_log = logging.getLogger(__name__)


class Precision(NamedTuple):
    dtype: torch.dtype
    in_int16: frozenset[int] = frozenset()  # layers, among those in int8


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
    if device.type != "cpu" or torch.cpu._init_amx():  # made for bf16, if the kernel allows it
        return False
    return _has_kernel(base, dtype)


def _has_kernel(base: Base, dtype: torch.dtype) -> bool:
    shapes = (shape for layer in base.layers for shape in projections(layer).values())
    return wide.suits(shapes, dtype)


def layer_precision(base: Base, stem: Stem, depth: int, device: torch.device) -> Precision:
    """For the block whose last layer is number `depth`, counted from 1."""
    asks_bf16 = base.job.model.precision == "bf16"
    if base.width < NARROWEST_FOR_16_BITS and not asks_bf16:
        return Precision(torch.float32)

    lowest_cut = base.job.model.lowest_served
    probe = _Probe(base, stem, range(lowest_cut if depth == len(base.layers) else 0, depth), device)
    int16, bf16 = allows_integers(base, device, torch.int16), allows_bf16(base.job, device)
    # int16 ruins small Pythias' gradients too, but only bf16's coarser rounding shows them up.
    if not (int16 or bf16) or not probe.spares_layers(torch.bfloat16):
        if asks_bf16:
            _log.warning("bf16 would ruin this model's gradients, so its layers stay in fp32.")
        return Precision(torch.float32)
    # With one layer that learns, an office would not win back the time to run all the others.
    int8 = depth > 1 + base.job.model.frozen_layers and allows_integers(base, device, torch.int8)
    # Without VNNI, an office's known answer would be near the error at which it is refused.
    int8 = int8 and (depth == len(base.layers) or wide.has_vnni())
    told = kept_catalogue(base.folder, depth)  # if it lacks the layers above its own
    if int8 and (told.int8 if told else probe.spares_predictions(torch.int8)):
        return Precision(torch.int8)
    if not (int16 and probe.spares_layers(torch.int16)):
        return Precision(torch.bfloat16 if bf16 else torch.float32)
    loud = probe.loud_layers() if int8 and depth == len(base.layers) else frozenset()
    if loud and probe.spares_predictions(torch.int8, in_int16=loud):
        return Precision(torch.int8, loud)
    return Precision(torch.int16)


def int8_spares_office(
    base: Base, layers: int, fewest: int | None = None, interrupt: Interrupt = None
) -> bool:
    """Runs the int8 probe for an office with that many layers. No, if this machine cannot.

    With `fewest`, it must pass at a spread of cuts from that one up.
    """
    is_shallow = layers <= 1 + base.job.model.frozen_layers
    if is_shallow or base.width < NARROWEST_FOR_16_BITS or not _has_kernel(base, torch.int8):
        return False
    probe = _Probe(base, Stem(base), range(layers), torch.device("cpu"), interrupt)
    return probe.spares_predictions(torch.int8, fewest)


def is_delicate(folder: Path, job: Job, interrupt: Interrupt = None) -> bool:
    """Whether some layer's attention is so sharp that noise in tensor 1 biases its gradient."""
    base = Base(folder, job)
    if base.width < NARROWEST_FOR_16_BITS:
        return False
    probe = _Probe(base, Stem(base), range(len(base.layers)), torch.device("cpu"), interrupt)
    return not probe.spares_layers(torch.bfloat16)


class _Found(NamedTuple):
    """By layer."""

    outputs: dict[int, Tensor]  # in fp32
    errors: dict[tuple[int, torch.dtype], float]


@lru_cache(maxsize=1)
def _found_in(*_model_and_probe: object) -> _Found:
    """A server probes while it waits for the offices, and need not again while they wait for it."""
    return _Found({}, {})


class _Probe:
    """Runs a few tokens through the base model, one layer at a time, and rounds those in `span`."""

    def __init__(
        self, base: Base, stem: Stem, span: range, device: torch.device, interrupt: Interrupt = None
    ) -> None:
        self._interrupt = interrupt
        self._base, self._stem, self._span, self._device = base, stem, span, device
        size = (1, min(PROBE_TOKENS, base.job.train.length))
        vocabulary = min(COMMON_TOKENS, base.head.out_features)
        tokens = torch.randint(vocabulary, size, generator=torch.Generator().manual_seed(0))
        self._inputs = stem.embed(tokens).to(device)
        self._found = _found_in(frozenset(Unwritten(base.folder).stamps.items()), size, device)

    @cached_property
    def _exact(self) -> list[Tensor]:
        states = [self._inputs]
        for index in range(self._span.stop):
            if index not in self._found.outputs:
                layer = range(index, index + 1)
                self._found.outputs[index] = self._run(layer, torch.float32, states[-1])
            states.append(self._found.outputs[index])
        return states

    def spares_layers(self, dtype: torch.dtype) -> bool:
        """Those below the span too: made-up tokens show up only some of a model's sharp layers."""
        errors = (self._error(index, dtype) for index in range(self._span.stop))
        return all(each <= LARGEST_LAYER_ERROR for each in errors)

    def _error(self, index: int, dtype: torch.dtype) -> float:
        if (index, dtype) not in self._found.errors:
            inputs, outputs = self._exact[index : index + 2]
            error = self._run(range(index, index + 1), dtype, inputs) - outputs
            # The median, because one token often carries activations a thousand times the others'.
            typical = (error.norm(dim=-1) / (outputs - inputs).norm(dim=-1)).median()
            self._found.errors[index, dtype] = float(typical)
        return self._found.errors[index, dtype]

    def loud_layers(self) -> frozenset[int]:
        def is_loud(inputs: Tensor, outputs: Tensor) -> bool:
            return bool(
                (outputs - inputs).norm(dim=-1).max() > LOUD * outputs.norm(dim=-1).median()
            )

        return frozenset(x for x in self._span if is_loud(*self._exact[x : x + 2]))

    def spares_predictions(
        self, dtype: torch.dtype, fewest: int | None = None, in_int16: Collection[int] = ()
    ) -> bool:
        """Rounds the span's layers, and with `fewest` also starts of it that have so many.

        The two blocks share the allowance, by their layers.
        """
        layers, start = len(self._base.layers), self._span.start
        most = len(self._span)
        counts = [*range(fewest or most, most, max(1, most // PROBED_CUTS)), most]
        states = self._states(self._span, dtype, self._exact[start], in_int16)
        hidden = self._exact[start + counts[0]]
        for count, stop in pairwise([*counts, layers - start]):
            above = range(start + count, start + stop)
            hidden = self._states(above, torch.float32, torch.cat([hidden, states[count]]))[-1]
        exact, rounded = self._predict(hidden).tensor_split([1])
        divergences = (exact.exp() * (exact - rounded)).sum(-1).mean(1).cpu()
        allowed = LARGEST_DIVERGENCE * (MIXED_ALLOWANCE if in_int16 else 1)
        return bool((divergences <= allowed * torch.tensor(counts) / layers).all())

    def _predict(self, hidden: Tensor) -> Tensor:
        """Log-probabilities among the common tokens."""
        base, outputs = self._base, self._run(range(0), torch.float32, hidden, final_norm=True)
        logits = outputs @ base.stored(base.head, "weight")[:COMMON_TOKENS].float().T
        if base.head.bias is not None:
            logits += base.stored(base.head, "bias")[:COMMON_TOKENS]
        return logits.log_softmax(-1)

    def _states(
        self, span: range, dtype: torch.dtype, hidden: Tensor, in_int16: Collection[int] = ()
    ) -> list[Tensor]:
        states = [hidden]
        for index in span:
            own = torch.int16 if index in in_int16 else dtype
            states.append(self._run(range(index, index + 1), own, states[-1]))
        return states

    def _run(
        self, span: range, dtype: torch.dtype, hidden: Tensor, final_norm: bool = False
    ) -> Tensor:
        if self._interrupt:
            self._interrupt()
        stack = Stack(self._base, self._stem, span, Layout((), ()), dtype, self._device, final_norm)
        return stack.run(torch.empty(0), hidden)
