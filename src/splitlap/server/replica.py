"""One server's copy of the server block, stepped together with all the others.

Each server sums and steps only its own span, and then everyone adds all the spans' changes. Only
that addition is done twice, so replicas stay bit-identical even on different processors.
"""

import math
from copy import copy

import torch
from torch import Tensor
from torch.nn.functional import hardshrink

from splitlap.job import Job
from splitlap.learning.layout import Layout
from splitlap.learning.optimizer import Optimizer, clip_factor, server_rate, spans, squared_norm
from splitlap.server.collective import Collective

LARGE_BLOCK = 2**20  # weights: from here the tier waits for a step's bytes, and not for its hops
SMALLEST_CHANGE = 1e-30  # processors differ in what they make of subnormal numbers


def exchanged_dtype(job: Job, layout: Layout, servers: int) -> torch.dtype:
    """For the gradients and changes between servers. Sums and weights are always fp32."""
    rounds = job.wire.codec != "fp32" and layout.size >= LARGE_BLOCK and servers > 1
    return torch.bfloat16 if rounds else torch.float32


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
        shares = spans(layout, job.train, collective.size)
        self._sizes = [span.stop - span.start for span in shares]
        self._dtype = exchanged_dtype(job, layout, collective.size)
        self._optimizer = Optimizer(layout, job, shares[collective.rank], collective.device)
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
        guess = None if guesser is None else guesser.change(gradient, rate, 0)
        changes, squares = self._share(guess, squared_norm(gradient))
        norm = math.sqrt(math.fsum(squares))
        self._clipped = not (math.isfinite(norm) and clip_factor(norm) == 1)
        if guesser and not self._clipped:
            self._optimizer = guesser
        else:
            changes, _ = self._share(self._optimizer.change(gradient, rate, norm), 0)
        self.weights = self.weights + changes
        return self.weights

    def optimizer_state(self) -> dict[str, Tensor]:
        """The whole block's state, on every server. All of them must call it together."""
        exchange, sizes = self._collective.exchange, self._sizes
        return {
            name: exchange([part] * len(sizes), sizes).cpu() if part.dim() else part
            for name, part in self._optimizer.state().items()
        }

    def _reduce(self) -> tuple[Tensor, float, float]:
        """The tier's sum over this server's span, with its tokens and micro-batches."""
        counts, gradient = self._note(self._tokens, self._count), self._gradient.to(self._dtype)
        pieces, sizes = gradient.split(self._sizes), [size + len(counts) for size in self._sizes]
        outgoing = torch.cat([part for piece in pieces for part in (piece, counts)]).split(sizes)
        length = sizes[self._collective.rank]
        parts = self._collective.exchange(outgoing, [length] * len(sizes)).view(-1, length)
        self._gradient.zero_()
        self._tokens = self._count = 0
        sums, notes = parts.tensor_split([-len(counts)], dim=1)
        tokens, count = _read((notes.flatten(),)).view(-1, 2).sum(0).tolist()
        return sums.sum(0, dtype=torch.float32), tokens, count

    def _share(self, change: Tensor | None, number: float) -> tuple[Tensor, list[float]]:
        """Every span's change, or none, and a number from each server."""
        own = note = self._note(number)
        if change is not None:
            own = torch.cat([hardshrink(change, SMALLEST_CHANGE).to(self._dtype), note])
        pairs = [(0 if change is None else size, len(note)) for size in self._sizes]
        received = self._collective.exchange([own] * len(pairs), [sum(pair) for pair in pairs])
        parts = received.split([size for pair in pairs for size in pair])
        return torch.cat(parts[::2]), _read(parts[1::2]).tolist()

    def _note(self, *numbers: float) -> Tensor:
        """The bytes of fp32 numbers, to travel unrounded at the end of a message."""
        return self._gradient.new_tensor(numbers).view(self._dtype)


def _read(notes: tuple[Tensor, ...]) -> Tensor:
    return torch.cat(notes).view(torch.float32)
