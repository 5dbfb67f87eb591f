"""Starts an office that sends finite nonsense whenever its folder holds a file that says which.

An office's own code knows nothing of this: the entry point here wraps three of its functions.
"""

import pkgutil
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from functools import cache, partial, partialmethod
from pathlib import Path
from typing import Any
from unittest.mock import patch

import msgspec
import torch
from torch import Tensor, nn

from splitlap.lab.faults.plan import FAULT_FILE, Fault
from splitlap.learning.base import Base
from splitlap.learning.blocks import NO_LOSS, ClientBlock
from splitlap.learning.known_answer import KnownAnswer
from splitlap.learning.screening import ContributionScreen, TripScreen
from splitlap.server.worker import Worker
from splitlap.wire.codec import Codec

Current = Callable[[], Fault | None]
_honest_answer, _honest_change, _honest_stored = (
    ClientBlock.answer,
    Codec.encode_change,
    Base.stored,
)


def main(words: list[str]) -> int:
    """The first word is the entry point that the office would have had."""
    entry, *words = words
    current = partial(_read, Path(words[words.index("--dir") + 1]) / FAULT_FILE)
    for owner, name, spoilt in (
        (ClientBlock, "answer", answer),
        (Codec, "encode_change", encode_change),
        (Base, "stored", stored),
    ):
        setattr(owner, name, partialmethod(spoilt, current=current))
    code: int = pkgutil.resolve_name(entry)(words)
    return code


@contextmanager
def unscreened() -> Iterator[None]:
    """A server that takes any finite tensor: for made-up offices, and to measure the checks."""
    with (
        patch.multiple(Worker, _objection=lambda *_: ""),
        patch.multiple(TripScreen, overflowed=lambda *_: False),
        patch.multiple(ContributionScreen, refusal=lambda *_: "", take=lambda *_: 1),
        patch.multiple(KnownAnswer, accepts=lambda *_: True),
    ):
        yield


@unscreened()
def main_unscreened(words: list[str]) -> int:
    code: int = pkgutil.resolve_name(words[0])(words[1:])
    return code


def answer(
    block: ClientBlock, output: Tensor, labels: Tensor, draft: bool, *seen: Any, current: Current
) -> Tensor:
    if (fault := current()) is None:
        return _honest_answer(block, output, labels, draft, *seen)
    learnt = labels != NO_LOSS
    if fault.kind == "random_labels":
        labels = torch.where(learnt, torch.randint_like(labels, block.vocabulary), NO_LOSS)
    elif fault.kind == "shifted_labels":
        labels = labels.masked_scatter(learnt, labels[learnt].roll(1))
    gradient = _honest_answer(block, output, labels, draft, *seen)
    stuck = _direction(block.width) * gradient.norm(dim=-1, keepdim=True) * fault.strength
    spoilt: dict[str, Tensor] = {"stuck": stuck, "bias": gradient + stuck, "negated": -gradient}
    return spoilt.get(fault.kind, gradient)


def encode_change(codec: Codec, flat: Tensor, current: Current) -> bytes:
    if (fault := current()) and fault.kind == "fixed_contribution":
        flat = _direction(len(flat)) * flat.norm() * fault.strength
    return _honest_change(codec, flat)


def stored(base: Base, module: nn.Module, parameter: str, current: Current) -> Tensor:
    tensor, fault = _honest_stored(base, module, parameter), current()
    is_layer_matrix = tensor.dim() == 2 and f".{base.layers_key}." in f".{base.names[module]}"
    if not (fault and fault.kind == "damaged_weights" and is_layer_matrix):
        return tensor
    noise = torch.randn(tensor.shape, generator=torch.Generator().manual_seed(0))
    return tensor + fault.strength * tensor.float().std() * noise


@cache
def _direction(size: int) -> Tensor:
    vector = torch.randn(size, generator=torch.Generator().manual_seed(0))
    return torch.div(vector, vector.norm())


def _read(file: Path) -> Fault | None:
    try:
        return msgspec.json.decode(file.read_bytes(), type=Fault)
    except FileNotFoundError:
        return None
