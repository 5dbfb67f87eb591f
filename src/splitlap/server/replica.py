"""One server's copy of the server block, stepped together with all the others.

Each server sums and steps only its own span, and then everyone copies the new spans. No number is
computed twice, so replicas stay bit-identical even on different processors.
"""

import math
from copy import copy

import torch
from torch import Tensor

from splitlap.job import Job
from splitlap.learning.layout import Layout
from splitlap.learning.optimizer import Optimizer, clip_factor, server_rate, spans, squared_norm
from splitlap.server.collective import Collective


class Replica:
    """Use it from one thread. After a `CollectiveError`, build a new one from a checkpoint."""

    def __init__(
        self,
        layout: Layout,
        job: Job,
        collective: Collective,
        weights: Tensor,
        optimizer_state: dict[str, Tensor] | None,
    ) -> None:
        self._train, self._collective = job.train, collective
        self._spans = spans(layout, job.train, collective.size)
        self._sizes = [span.stop - span.start for span in self._spans]
        self._own = self._spans[collective.rank]
        self._optimizer = Optimizer(layout, job, self._own, collective.device)
        if optimizer_state:
            self._optimizer.load(optimizer_state)
        self.weights = weights.to(collective.device)
        self._gradient = torch.zeros_like(self.weights)
        self._tokens = self._count = 0
        self._clipped = False

    def accumulate(self, gradient_sum: Tensor, tokens: int, count: int) -> None:
        """Adds the summed gradient of `count` micro-batches with `tokens` labelled tokens."""
        self._gradient += gradient_sum.to(self._gradient.device)
        self._tokens += tokens
        self._count += count

    def step(self, batch: int, progress: float) -> Tensor:
        """Closes a version on every server, and returns the new weights as a new tensor."""
        gradient, tokens, count = self._reduce()
        if not tokens:
            return self.weights
        gradient /= tokens
        rate = server_rate(self._train, progress, min(1.0, count / batch))
        # Clipping needs the whole norm, but is rare: a guess that it is not needed saves a hop.
        guesser = None if self._clipped else copy(self._optimizer)
        guess = gradient[:0] if guesser is None else self._stepped(guesser, gradient, rate, 0)
        own = torch.cat([guess, gradient.new_tensor([squared_norm(gradient)])])
        sizes = [1 + (size if guesser else 0) for size in self._sizes]
        parts = self._collective.exchange([own] * len(sizes), sizes)
        norm = math.sqrt(math.fsum(torch.cat([part[-1:] for part in parts]).tolist()))
        self._clipped = not (math.isfinite(norm) and clip_factor(norm) == 1)
        if guesser and not self._clipped:
            self._optimizer, self.weights = guesser, torch.cat([part[:-1] for part in parts])
        else:
            own = self._stepped(self._optimizer, gradient, rate, norm)
            self.weights = self._gather(own, self._sizes)
        return self.weights

    def optimizer_state(self) -> dict[str, Tensor]:
        """The whole block's state, on every server. All of them must call it together."""
        return {
            name: self._gather(part, self._sizes).cpu() if part.dim() else part
            for name, part in self._optimizer.state().items()
        }

    def _stepped(self, optimizer: Optimizer, gradient: Tensor, rate: float, norm: float) -> Tensor:
        return optimizer.change(gradient, rate, norm).add_(self.weights[self._own])

    def _reduce(self) -> tuple[Tensor, float, float]:
        """The tier's sum over this server's span, with its tokens and micro-batches."""
        counts = self._gradient.new_tensor([self._tokens, self._count])
        outgoing = [torch.cat([self._gradient[span], counts]) for span in self._spans]
        length = len(outgoing[self._collective.rank])
        total, *others = self._collective.exchange(outgoing, [length] * len(outgoing))
        for part in others:
            total += part
        self._gradient.zero_()
        self._tokens = self._count = 0
        tokens, count = total[-2:].tolist()
        return total[:-2], tokens, count

    def _gather(self, own: Tensor, sizes: list[int]) -> Tensor:
        return torch.cat(self._collective.exchange([own] * len(sizes), sizes))
