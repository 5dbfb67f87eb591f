"""The two sides of the split. Each is used from one thread at a time.

`opens` says of each place in a sequence whether a chat begins there. See `apart`.
"""

from collections.abc import Callable
from copy import copy
from functools import cached_property, partial
from pathlib import Path

import torch
from torch import Tensor

from splitlap.job import Job
from splitlap.learning.base import Base
from splitlap.learning.capped_head import CappedHead
from splitlap.learning.head import Head, allows_16_bits
from splitlap.learning.known_answer import Answerer
from splitlap.learning.layout import Learnt
from splitlap.learning.model_files import Unwritten
from splitlap.learning.precision import layer_precision
from splitlap.learning.stack import Graph, Stack, Stem
from splitlap.learning.threads import on_one_core

NO_LOSS = -100


def _load(base: Base, server: bool, device: torch.device) -> tuple[Stem, Stack, Head]:
    cut = base.job.model.cut
    span = range(cut, len(base.layers)) if server else range(cut)
    stem = Stem(base)
    base.forget_read_pages()  # the stem keeps its mapping, which must stay untouched
    dtype, in_int16 = layer_precision(base, stem, span.stop, device)
    layout, learns_a = base.layouts()[server], server or bool(base.job.model.learns_a)
    stack = Stack(base, stem, span, layout, dtype, device, server, learns_a, in_int16)
    bias = None if base.head.bias is None else base.stored(base.head, "bias")
    weight, rounded = base.stored(base.head, "weight"), allows_16_bits(base.job, device)
    cap = base.logit_cap
    with on_one_core():
        head = CappedHead(weight, cap, device) if cap else Head(weight, bias, device, rounded)
    base.forget_read_pages()
    return stem, stack, head


@torch.no_grad()
def _loss(head: Head, output: Tensor, labels: Tensor) -> tuple[Tensor, Tensor]:
    labels = torch.as_tensor(labels)
    labelled = labels != NO_LOSS
    losses, rows = head.loss(output[labelled], labels[labelled])
    return losses, torch.zeros_like(output).index_put_((labelled,), rows)


class ClientBlock:
    """The embedding, the bottom layers and the frozen head."""

    def __init__(self, folder: Path, job: Job, *, depth: int | None = None) -> None:
        self._files, base = Unwritten(folder), Base(folder, job, depth)
        self.layout, self.width = base.layouts()[0], base.width
        self.vocabulary: int = base.head.out_features
        self._stem, self._stack, self.head = _load(base, False, torch.device("cpu"))
        self.dtype, self._draft_head = self._stack.dtype, self.head.draft()
        self._answerer = Answerer(base, self._stem, self._stack, self.layout)
        self.known_answer = self._answerer.answer
        self._open_base = partial(Base, folder, job, depth)

    @cached_property
    def base_weights(self) -> Tensor:
        """With which it computes the base model."""
        return self._open_base().untrained(self.layout)

    def renew_known_answer(self) -> bytes:
        self.known_answer = self._answerer.answer_afresh()
        return self.known_answer

    def forward(
        self, weights: Tensor, input_ids: Tensor, opens: Tensor | None = None
    ) -> tuple[Tensor, Graph]:
        inputs = self._stem.embed(torch.as_tensor(input_ids), opens)
        tape = self._stack.trace(weights, inputs, kept=True, opens=opens)
        self._files.require()
        return tape.outputs.detach(), tape

    def retrace(self, weights: Tensor, input_ids: Tensor, opens: Tensor) -> Graph:
        """For a backward pass that follows at once, in the memory of one layer's graph."""
        return self._stack.trace_by_layer(weights, self._stem.embed(input_ids, opens), opens)

    def run(
        self,
        weights: Tensor,
        input_ids: Tensor,
        opens: Tensor | None = None,
        layers: int | None = None,
    ) -> Tensor:
        """Runs all layers, or the first few. It keeps no graph: a full window leaves no room."""
        inputs = self._stem.embed(torch.as_tensor(input_ids), opens)
        outputs = self._stack.run(weights, inputs, opens, layers)
        self._files.require()
        return outputs

    def backward(self, tape: Graph, gradient: Tensor) -> Tensor:
        """The flat gradient, through the weights of the tape's own forward pass."""
        flat, _ = tape.backward(gradient, need_weights=True)
        assert flat is not None
        self._files.require()
        return flat

    def loss(self, output: Tensor, labels: Tensor) -> tuple[float, Tensor]:
        """The sum of the token losses, and its gradient g = m(h) - W[label]."""
        losses, gradient = _loss(self.head, output, labels)
        return float(losses.sum()), gradient

    def answer(
        self,
        output: Tensor,
        labels: Tensor,
        draft: bool,
        seen: Callable[[Tensor], None] | None = None,
    ) -> Tensor:
        """Tensor 3. A refresh will take a draft's m(h) out again, so a cheap one does as well.

        `seen` is given each label's loss.
        """
        head = self._draft_head if draft else self.head
        if labels.min() != NO_LOSS and not seen:
            return head.gradient(output.flatten(0, 1), labels.flatten()).view_as(output)
        losses, gradient = _loss(head, output, labels)
        if seen:
            seen(losses)
        return gradient


class ServerBlock:
    """The other layers, the final norm, and the frozen head for refreshing gradients.

    For anchors, to rehearse, or for an office with a lower cut, it also runs shared layers. Its
    weights are then the client block's followed by its own. A gradient has only the layers that
    its pass ran, so it lines up with the end of the weights.
    """

    def __init__(
        self, folder: Path, job: Job, device: str = "cpu", *, depth: int | None = None
    ) -> None:
        base = Base(folder, job, depth)
        self.layout, self.width = base.layouts()[1], base.width
        self.model_layers = len(base.layers)
        self.learnt = Learnt(base.layouts()[0], job)  # of the client block
        self._device = torch.device(device)
        stem, self._stack, self.head = _load(base, True, self._device)
        self.dtype, self._draft_head = self._stack.dtype, self.head.draft()
        if not self.dtype.is_floating_point and not self.head.cap:
            self.head.prepare_estimates()
        self._cut, self._lower = job.model.cut, {}
        self.folder, self.embed = folder, stem.embed
        for index in range(job.model.lowest_served, self._cut):
            span, layout = range(index, index + 1), base.layer_layout(index)
            self._lower[index] = Stack(
                base,
                stem,
                span,
                layout,
                self.dtype,
                self._device,
                learns_a=bool(job.model.learns_a),
                in_int16=self._stack.in_int16,
            )
        layers = range(self._cut if job.model.serves_shared_block else 0)
        self._sizes = [*(base.layer_layout(index).size for index in layers), self.layout.size]
        self._weights, self._pieces = torch.empty(0), (torch.empty(0),)

    def twin(self) -> "ServerBlock":
        """Returns a block for another thread, which shares this one's frozen weights."""
        twin = copy(self)
        twin._stack = self._stack.twin()
        twin._lower = {index: stack.twin() for index, stack in self._lower.items()}
        return twin

    def allow_padding(self, tokens: int) -> None:
        for stack in self._stack, *self._lower.values():
            stack.free_padding = tokens

    def forward(
        self,
        weights: Tensor,
        activations: Tensor,
        keep: bool = False,
        cut: int | None = None,
        opens: Tensor | None = None,
    ) -> tuple[Tensor, Graph | None]:
        if keep:
            graph = self.trace(weights, activations, cut, kept=True, opens=opens)
            return graph.outputs.detach(), graph
        hidden = activations.to(self._device)
        for stack, piece in self._above(cut, weights):
            hidden = stack.run(piece, hidden, opens)
        return hidden, None

    @torch.no_grad()
    def expected(self, outputs: Tensor, draft: bool = False) -> Tensor:
        """m(h), less the head's mean row: a constant, which cancels in a refresh."""
        head = self._draft_head if draft else self.head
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
        witness: Callable[[Tensor], None] | None = None,
        only: Callable[[Tensor], Tensor] | None = None,
    ) -> tuple[Tensor | None, Tensor]:
        """The summed flat gradient and the gradients of the activations.

        With `expected_sent`, m of the outputs as the client decoded them, `gradients` is first
        refreshed to what the client would have returned for this pass's own outputs.
        `witness` is shown the gradient as autograd gave it, before anything is done with it.
        `only` first takes from it the part that is being trained.
        """
        graph = graph or self.trace(weights, activations)
        gradients = self.refresh(graph.outputs.detach(), gradients, mask, expected_sent)
        flat, returned = graph.backward(gradients, need_weights)
        assert returned is not None
        if only and flat is not None:
            flat = only(flat)
        if witness and flat is not None:
            witness(flat)
        return flat, returned

    @torch.no_grad()
    def refresh(
        self, outputs: Tensor, gradients: Tensor, mask: Tensor, expected_sent: Tensor | None
    ) -> Tensor:
        """g + m(h') - m(h), or g itself if there is no m(h). It is 0 outside the mask.

        Under a capped head, an office's g is the loss's gradient only once it has been refreshed.
        """
        gradients, mask = gradients.to(self._device), mask.to(self._device)
        whole = outputs.is_cpu and bool(mask.all())
        if expected_sent is not None and isinstance(self.head, CappedHead):
            label_rows = (expected_sent.to(self._device) - gradients)[mask]
            true = self.head.true_gradient(outputs[mask], label_rows)
            return torch.zeros_like(outputs).index_put_((mask,), true)
        if expected_sent is not None:
            if whole or outputs.is_cuda:  # picking rows would wait for the GPU
                now = self.head.estimate(outputs.flatten(0, -2)).view(outputs.shape)
            else:
                now = torch.zeros_like(outputs)
                now[mask] = self.head.estimate(outputs[mask])
            gradients = now.sub_(expected_sent.to(self._device)).add_(gradients)
        return gradients if whole else gradients * mask.unsqueeze(-1)

    def trace(
        self,
        weights: Tensor,
        activations: Tensor,
        cut: int | None = None,
        kept: bool = False,
        opens: Tensor | None = None,
    ) -> Graph:
        inputs = activations.detach().to(self._device).requires_grad_()
        whole = Graph(inputs, inputs, [], 0)
        for stack, piece in self._above(cut, weights):
            part = stack.trace(piece, whole.outputs, kept, opens)
            whole = Graph(
                inputs, part.outputs, whole.leaves + part.leaves, whole.nbytes + part.nbytes
            )
        return whole

    def _above(self, cut: int | None, weights: Tensor) -> list[tuple[Stack, Tensor]]:
        if weights is not self._weights:  # a stack knows its weights by their identity
            self._weights, self._pieces = weights, weights.split(self._sizes)
        span = range(self._cut if cut is None else cut, self._cut)
        lower = [(self._lower[i], self._pieces[i]) for i in span]
        return [*lower, (self._stack, self._pieces[-1])]
