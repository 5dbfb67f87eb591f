"""The two sides of the split. Each is used from one thread at a time."""

from pathlib import Path

import torch
from torch import Tensor

from splitlap.job import Job
from splitlap.learning.base import Base
from splitlap.learning.head import Head, allows_16_bits
from splitlap.learning.precision import layer_dtype
from splitlap.learning.stack import Graph, Stack, Stem

NO_LOSS = -100


def _load(base: Base, server: bool, device: torch.device) -> tuple[Stem, Stack, Head]:
    cut = base.job.model.client_layers
    span = range(cut, len(base.layers)) if server else range(cut)
    stem = Stem(base)
    base.forget_read_pages()  # the stem keeps its mapping, which must stay untouched
    dtype = layer_dtype(base, stem, span.stop, device)
    stack = Stack(base, stem, span, base.layouts()[server], dtype, device, final_norm=server)
    bias = None if base.head.bias is None else base.stored(base.head, "bias")
    head = Head(base.stored(base.head, "weight"), bias, device, allows_16_bits(base.job, device))
    base.forget_read_pages()
    return stem, stack, head


@torch.no_grad()
def _loss(head: Head, output: Tensor, labels: Tensor) -> tuple[float, Tensor]:
    labels = torch.as_tensor(labels)
    labelled = labels != NO_LOSS
    losses, rows = head.loss(output[labelled], labels[labelled])
    return float(losses.sum()), torch.zeros_like(output).index_put_((labelled,), rows)


class ClientBlock:
    """The embedding, the bottom layers and the frozen head."""

    def __init__(self, folder: Path, job: Job, *, depth: int | None = None) -> None:
        base = Base(folder, job, depth)
        self.layout, self.width = base.layouts()[0], base.width
        self._stem, self._stack, self._head = _load(base, False, torch.device("cpu"))
        self.dtype, self._draft_head = self._stack.dtype, self._head.draft()

    def forward(self, weights: Tensor, input_ids: Tensor) -> tuple[Tensor, Graph]:
        tape = self._stack.trace(weights, self._stem.embed(torch.as_tensor(input_ids)))
        return tape.outputs.detach(), tape

    def backward(self, tape: Graph, gradient: Tensor) -> Tensor:
        """The flat gradient, through the weights of the tape's own forward pass."""
        flat, _ = tape.backward(gradient, need_weights=True)
        assert flat is not None
        return flat

    def loss(self, output: Tensor, labels: Tensor) -> tuple[float, Tensor]:
        """The sum of the token losses, and its gradient g = m(h) - W[label]."""
        return _loss(self._head, output, labels)

    def answer(self, output: Tensor, labels: Tensor, draft: bool) -> Tensor:
        """Tensor 3. A refresh will take a draft's m(h) out again, so a cheap one does as well."""
        head = self._draft_head if draft else self._head
        if labels.min() == NO_LOSS:
            return _loss(head, output, labels)[1]
        return head.gradient(output.flatten(0, 1), labels.flatten()).view_as(output)


class ServerBlock:
    """The other layers, the final norm, and the frozen head for refreshing gradients."""

    def __init__(
        self, folder: Path, job: Job, device: str = "cpu", *, depth: int | None = None
    ) -> None:
        base = Base(folder, job, depth)
        self.layout, self.width = base.layouts()[1], base.width
        self._device = torch.device(device)
        _, self._stack, self._head = _load(base, True, self._device)
        self.dtype, self.gradient_limit = self._stack.dtype, self._head.gradient_limit
        self._draft_head = self._head.draft()

    def forward(
        self, weights: Tensor, activations: Tensor, keep: bool = False
    ) -> tuple[Tensor, Graph | None]:
        if keep:
            graph = self._trace(weights, activations)
            return graph.outputs.detach(), graph
        return self._stack.run(weights, activations.to(self._device)), None

    @torch.no_grad()
    def expected(self, outputs: Tensor, draft: bool = False) -> Tensor:
        """m(h), less the head's mean row: a constant, which cancels in a refresh."""
        head = self._draft_head if draft else self._head
        return head.expected(outputs.to(self._device).flatten(0, -2))[0].view(outputs.shape)

    def backward(
        self,
        weights: Tensor,
        activations: Tensor,
        gradients: Tensor,
        mask: Tensor,
        expected_sent: Tensor | None,
        graph: Graph | None = None,
        need_weights: bool = True,
    ) -> tuple[Tensor | None, Tensor]:
        """The summed flat gradient and the gradients of the activations.

        With `expected_sent`, m of the outputs as the client decoded them, `gradients` is first
        refreshed to what the client would have returned for this pass's own outputs.
        """
        graph = graph or self._trace(weights, activations)
        outputs, mask = graph.outputs.detach(), mask.to(self._device)
        gradients = gradients.to(self._device)
        whole = outputs.is_cpu and bool(mask.all())
        if expected_sent is not None:
            if whole or outputs.is_cuda:  # picking rows would wait for the GPU
                now = self.expected(outputs)
            else:
                now = torch.zeros_like(outputs).index_put_((mask,), self.expected(outputs[mask]))
            gradients = now.sub_(expected_sent.to(self._device)).add_(gradients)
        if not whole:
            gradients = gradients * mask.unsqueeze(-1)
        flat, returned = graph.backward(gradients, need_weights)
        assert returned is not None
        return flat, returned

    def _trace(self, weights: Tensor, activations: Tensor) -> Graph:
        return self._stack.trace(weights, activations.detach().to(self._device).requires_grad_())
