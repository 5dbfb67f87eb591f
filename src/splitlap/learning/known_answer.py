"""What the base model's first layers make of a few fixed public tokens.

An office gives its own answer when it joins, and now and then with a contribution. Nothing else
shows slightly damaged weights or a wrong kernel: their tensor 1 looks like that of unusual text.
"""

from pathlib import Path

import numpy as np
import torch
from torch import Tensor

from splitlap.job import Job
from splitlap.learning.base import Base
from splitlap.learning.layout import Layout
from splitlap.learning.stack import Stack, Stem

TOKENS, COLUMNS = 16, 64
TOLERANCE = 0.05


class Answerer:
    """An office's. It uses the very layers that train, with an adapter that changes nothing."""

    def __init__(self, base: Base, stem: Stem, stack: Stack, layout: Layout) -> None:
        self._stack, self._size, self._question = stack, layout.size, _question(base, stem)
        self._is_lora, weights = base.job.model.adapter == "lora", torch.zeros(layout.size)
        if not self._is_lora:
            modules = {name: module for module, name in base.names.items()}
            for name, view in layout.views(weights).items():
                module, _, parameter = name.rpartition(".")
                view.copy_(base.stored(modules[module], parameter))
        self.answer = self._work_out(weights)

    def answer_afresh(self) -> bytes:
        """Frozen weights may rot in memory. Whole layers that learn have none."""
        if self._is_lora:
            self.answer = self._work_out(torch.zeros(self._size))
        return self.answer

    def _work_out(self, weights: Tensor) -> bytes:
        return _sample(self._stack.run(weights, self._question)).numpy().astype("<f4").tobytes()


class KnownAnswer:
    """A server's. It holds one layer at a time while it works the answer out."""

    def __init__(self, folder: Path, job: Job) -> None:
        base = Base(folder, job)
        stem, cpu = Stem(base), torch.device("cpu")
        hidden, self._cut, self._exact = _question(base, stem), job.model.cut, dict[int, Tensor]()
        for index in range(self._cut):
            layer = Stack(base, stem, range(index, index + 1), Layout((), ()), torch.float32, cpu)
            hidden = layer.run(torch.empty(0), hidden)
            self._exact[index + 1] = _sample(hidden)

    def accepts(self, answer: bytes, cut: int | None = None) -> bool:
        exact = self._exact[cut or self._cut]
        if len(answer) != exact.nbytes:
            return False
        given = torch.tensor(np.frombuffer(answer, "<f4")).view_as(exact)
        return _error(given, exact) <= TOLERANCE


def _error(given: Tensor, exact: Tensor) -> float:
    """The median, because one token may be a thousand times longer than the others."""
    return float(((given - exact).norm(dim=1) / exact.norm(dim=1)).median())


def _question(base: Base, stem: Stem) -> Tensor:
    count = min(TOKENS, base.job.train.length)
    return stem.embed((torch.arange(1, count + 1) * 113 % base.head.out_features).view(1, -1))


def _sample(hidden: Tensor) -> Tensor:
    return hidden[0, :, :: -(-hidden.shape[2] // COLUMNS)].float()
