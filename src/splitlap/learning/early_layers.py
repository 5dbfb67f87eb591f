"""Keeps the int8 weights that a server's probe lays out, until it has loaded its layers.

They depend on no key of the job. So most of the loading is done while the offices are awaited, and
a slow server does not miss the job's start. See journal/stop-and-start.md.
"""

from collections.abc import Iterator
from contextlib import contextmanager

import torch
from torch import Tensor, nn

from splitlap.learning.base import Base
from splitlap.learning.kernels.wide import Frozen
from splitlap.learning.model_files import Unwritten

_shelves: list[dict[object, Frozen]] = []  # one for each `keeping_layers` that is under way


@contextmanager
def keeping_layers() -> Iterator[None]:
    """Meanwhile, no thread lays out a weight in int8 twice."""
    _shelves.append({})
    try:
        yield
    finally:
        _shelves.pop()


def laid_out(base: Base, module: nn.Module, dtype: torch.dtype, weight: Tensor) -> Frozen:
    """For the weight of one of the model's own modules."""
    if dtype != torch.int8 or not (shelves := _shelves[-1:]):
        return Frozen(weight, dtype)
    (shelf,), key = shelves, (base.names[module], *Unwritten(base.folder).stamps.items())
    if key not in shelf:
        shelf[key] = Frozen(weight, dtype)
    return shelf[key]
