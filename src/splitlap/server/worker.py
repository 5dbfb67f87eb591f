"""Runs the passes that the shard asks for: payloads in, payloads and one summed gradient out."""

import math
import time
from typing import Any, Literal

import torch
from msgspec import Struct
from msgspec.structs import replace
from torch import Tensor

from splitlap.errors import UserError
from splitlap.job import Job
from splitlap.learning.answer_weights import answer_weights, prominence
from splitlap.learning.blocks import ServerBlock
from splitlap.learning.model import base_weights
from splitlap.learning.rehearsal import Rehearsal
from splitlap.learning.screening import (
    FEWEST_TO_FOLLOW,
    SURPRISE,
    TripScreen,
    ends_of_answers,
    follows_text,
    longest_tokens,
    tokens_to_fit,
)
from splitlap.lengths import trip_scale
from splitlap.protocol.shard.admission import Costs
from splitlap.protocol.shard.conduct import MISFIT, OVERFLOW
from splitlap.protocol.shard.pipeline import Outcome
from splitlap.server.checksums import change, checksum
from splitlap.wire.codec import Codec, held_out_codec, output_kind

FRAMING_BYTES = 1024
SAVED_BYTES, EXACT_SAVED_BYTES = 12, 36  # at most, for a weight with its optimizer's state
LARGEST_OUTPUT = 1e6  # of a ruined model, which must still be scored
PASS_OVERHEAD = 32  # tokens that take as long as reading the weights
SKETCH_CHANNELS = 16
CHANGE_SAMPLE = 2**16
PASS_VALUES = {"cpu": 2**18, "cuda": 2**23}  # tokens times width: past this, batching gains nothing
LARGEST_PASS = {"cpu": 8, "cuda": 32}  # micro-batches: other servers wait for a longer one's end


class Item(Struct, array_like=True):
    """As much of one micro-batch as a pass needs."""

    activation: bytes
    output: bytes = b""
    gradient: bytes = b""
    mask: bytes = b""
    graph: Any = None
    examine: bool = False  # whether its gradient must be shown to fit, however harmless it looks
    cut: int | None = None  # its office's, if offices have their own
    cost: float = 1
    weight: float = 1  # of its gradient, and so of tensor 4 and the office's half too
    stops: tuple[int, ...] = ()  # the tokens that end its office's answers
    is_late: bool = False  # its office has few steps left to teach them in


class Task(Struct, array_like=True):
    kind: Literal["forward", "backward", "held out", "anchor", "target"]
    items: list[Item]
    spare_bytes: int = 0
    replay: bool = False
    aged: bool = False  # the weights have changed since a forward pass
    draft: bool = False
    screened: bool = True  # all but the made-up tensors of a timing


class Done(Struct, array_like=True):
    outcomes: list[Outcome]
    gradient: Any = None
    seconds: float = 0
    length: float = 0  # of the gradient
    rehearsed: Any = None  # a rehearsal's gradient for the client block
    checksum: Any = None  # of what the gradient should be, from where its parts were made

    def with_gradient(self, gradient: Tensor | None) -> "Done":
        """Attaches the pass's gradient, or refuses its trips if that has overflowed."""
        if gradient is self.gradient:
            return self
        length = 0 if gradient is None else float(gradient.norm())
        if math.isfinite(length) and (self.rehearsed is None or self.rehearsed.norm().isfinite()):
            return replace(self, gradient=gradient, length=length)
        return Done([Outcome(refusal=OVERFLOW) for _ in self.outcomes], seconds=self.seconds)


class Sizes:
    """What follows from the job and the model's width, with no model loaded."""

    def __init__(self, job: Job, width: int, device: str) -> None:
        train = job.train
        self.codec, self.held_out_codec = Codec(job, width), held_out_codec(job, width)
        self.shape = (train.micro_batch, train.length, width)
        self._most_scale = trip_scale(train, train.longest)
        self.values = math.prod(self.shape)
        self.mask_bytes = self.codec.mask_bytes
        self._saved_bytes = EXACT_SAVED_BYTES if job.wire.codec == "fp32" else SAVED_BYTES
        kind = torch.device(device).type
        self.pass_size = min(max(1, PASS_VALUES[kind] // self.values), LARGEST_PASS[kind])
        may_age = train.refreshes and train.bound > 0
        self.refreshes = may_age or self.codec.cancels_output_error

    @property
    def keeps_graphs(self) -> bool:
        """Whether a pass is one trip: a graph serves a whole pass, but gradients return singly."""
        return self.pass_size == 1

    def sends_drafts(self, has_room_for_graph: bool = True) -> bool:
        """Tells whether a refresh is sure to follow."""
        keeps = self.keeps_graphs and has_room_for_graph
        return self.codec.cancels_output_error or (self.refreshes and not keeps)

    def cost_of(self, length: int) -> float:
        """Returns the work of a trip of that length, over that of a whole micro-batch of prose."""
        return (length + PASS_OVERHEAD) / (self.shape[1] + PASS_OVERHEAD)

    def codec_errors(self) -> tuple[float, float]:
        """Measures the codec's relative squared error.

        The first is that of tensor 3, and the second lies between two codings of a contribution.
        """
        codec, noise = self.codec, torch.randn(self.shape, generator=torch.Generator())
        flat = torch.randn(CHANGE_SAMPLE, generator=torch.Generator())
        gradient = codec.decode(3, codec.encode(3, noise))
        change, again = (
            codec.decode_change(codec.encode_change(flat * scale), len(flat)) / scale
            for scale in (1, 3)
        )
        return (
            float((gradient - noise).norm() / gradient.norm()) ** 2,
            float((change - again).norm() / change.norm()) ** 2,
        )

    def costs(self, client_size: int, lanes: int, saved: int = 0) -> Costs:
        """Computes the sizes that admission goes by. A checkpoint has `saved` weights."""
        first, second, *back = (self.codec.size(kind) for kind in (1, 2, 3, 4))
        return Costs(
            trip_bytes=first + second + max(back) + self.mask_bytes + FRAMING_BYTES,
            evaluation_bytes=2 * self.held_out_codec.size(1) + FRAMING_BYTES,
            gradient_bytes=self.codec.size(3),
            contribution_bytes=len(self.codec.encode_change(torch.zeros(client_size))),
            pass_size=self.pass_size,
            lanes=lanes,
            checkpoint_bytes=saved * self._saved_bytes,
            anchor_bytes=first + self.mask_bytes + self.held_out_codec.size(2),
            input_bytes=first,
            most_scale=self._most_scale,
            weights_bytes=saved * torch.float32.itemsize,
        )


def require_room(job: Job, width: int, client_size: int) -> None:
    costs = Sizes(job, width, "cpu").costs(client_size, 1)
    needed = costs.largest_message / 2**20
    if needed > job.server.memory_mib:
        raise UserError(
            f"one message needs {needed:.3g} MiB, more than server.memory_mib. Raise it."
        )


class Worker(Sizes):
    """Computes one lane's passes. Use it from one thread."""

    def __init__(self, block: ServerBlock, job: Job, device: str) -> None:
        super().__init__(job, block.width, device)
        self.block, self.job, self.device = block, job, device
        self._screen = TripScreen(block.head, self.codec_errors()[0], bool(job.wire.predicted))
        self._graph_bytes = 0.0  # for each token of a trip's length
        self._checksums: list[tuple[Outcome, Tensor]] = []  # each with one of its trips' outcomes
        # Many sequences go back a few at a time: large graphs would leave large holes in the heap.
        share = PASS_VALUES[torch.device(device).type] / self.values
        self._rows_a_piece = math.ceil(share * job.train.micro_batch)
        self._rehearsal = Rehearsal(block, job) if job.model.rehearsal else None

    def run(self, task: Task, weights: Tensor) -> Done:
        began, outcomes, gradient = time.monotonic(), dict[int, Outcome](), None
        for items in self._alike(task):
            found, part = self._run_at_one_cut(replace(task, items=[*items.values()]), weights)
            outcomes.update(zip(items, found, strict=True))
            gradient = added(gradient, part)
        done = Done([outcomes[at] for at in range(len(task.items))])
        made, self._checksums = self._checksums, []
        if gradient is not None:  # a GPU repeats trips when its memory runs out
            done.checksum = sum(x for of, x in made if any(of is each for each in done.outcomes))
        if self._rehearsal and gradient is not None and task.kind == "backward":
            taken = [item for at, item in enumerate(task.items) if not outcomes[at].refusal]
            tokens = sum(int.from_bytes(item.mask).bit_count() for item in taken)
            seed, before = taken[0].activation[:256], checksum(self._own(gradient))
            done.rehearsed = self._rehearsal.add(gradient, weights, len(taken), tokens, seed)
            if done.rehearsed is not None:
                done.checksum += change(before, checksum(self._own(gradient)))
        done = done.with_gradient(gradient)  # last: it waits for a GPU
        return replace(done, seconds=time.monotonic() - began)

    def _alike(self, task: Task) -> list[dict[int, Item]]:
        """Groups the items, with their places, by cut and length. Each long chat runs alone."""
        codec = self._codec_of(task)
        groups: dict[object, dict[int, Item]] = {}
        for at, item in enumerate(task.items):
            length = codec.length_of(1, item.activation)
            groups.setdefault(at if length > self.shape[1] else (item.cut, length), {})[at] = item
        return [*groups.values()]

    def _codec_of(self, task: Task) -> Codec:
        return self.held_out_codec if task.kind == "held out" else self.codec

    def _own(self, gradient: Tensor) -> Tensor:
        """Returns the server block's part of a gradient."""
        return gradient[len(gradient) - self.block.layout.size :]

    def _run_at_one_cut(self, task: Task, weights: Tensor) -> tuple[list[Outcome], Tensor | None]:
        if task.kind == "backward":
            return self._backward(task, task.items, weights)
        if task.kind == "anchor":
            return [Outcome() for _ in task.items], self._distil(task, weights)
        return (self._forward if task.kind == "forward" else self._evaluate)(task, weights), None

    def _distil(self, task: Task, weights: Tensor) -> Tensor | None:
        """Returns the gradient of the divergence from the targets, on the tokens with a loss."""
        block, items, cut = self.block, task.items, task.items[0].cut
        activations = self.codec.decode(1, [item.activation for item in items], self.device)
        mask, opens = self._mask(items), self._opens(items)
        taught = self.held_out_codec.decode(2, [item.output for item in items], self.device)
        graph = block.trace(weights, activations, cut, opens=opens)
        drift, target = torch.zeros_like(taught), block.head.target(taught[mask])
        drift[mask] = block.head.drift(graph.outputs.detach()[mask], target)
        weighted = self._weighted(drift, items)
        if (raised := self._answer_weights(items)) is not None:
            weighted = weighted * raised
        return block.backward(weights, activations, weighted, mask, None, graph)[0]

    def _evaluate(self, task: Task, weights: Tensor) -> list[Outcome]:
        codec, payloads = self._codec_of(task), [item.activation for item in task.items]
        activations = codec.decode(1, payloads, self.device)
        cut, opens = task.items[0].cut, codec.opens(payloads)
        outputs, _ = self.block.forward(weights, activations, False, cut, opens)
        finite = outputs.nan_to_num(0, 0, 0).clamp_(-LARGEST_OUTPUT, LARGEST_OUTPUT)
        return [Outcome(each) for each in self.held_out_codec.encode(2, finite)]

    def _each(self, tensor: Tensor) -> Tensor:
        return tensor.view(-1, self.shape[0], *tensor.shape[-2:])

    def _forward(self, task: Task, weights: Tensor) -> list[Outcome]:
        activations = self.codec.decode(1, [item.activation for item in task.items], self.device)
        rows, cut, opens = self.shape[0], task.items[0].cut, self._opens(task.items)
        length = activations.shape[1]
        if not self._graph_bytes and rows > self._rows_a_piece:  # a whole one may have no room
            one = self.block.trace(weights, activations[:1], cut)
            self._graph_bytes = rows * one.nbytes / length
        has_room = task.spare_bytes > self._graph_bytes * length
        outputs, graph = self.block.forward(
            weights, activations, self.keeps_graphs and has_room, cut, opens
        )
        draft = self.sends_drafts(has_room)
        kind = output_kind(draft)
        payloads = self.codec.encode(kind, outputs)
        outcomes = [
            Outcome(each, "" if self.codec.check(kind, each) else OVERFLOW, draft)
            for each in payloads
        ]
        if graph is not None:
            self._graph_bytes = graph.nbytes / length
            outcomes[0].graph, outcomes[0].graph_bytes = graph, graph.nbytes
        return outcomes

    def _backward(
        self, task: Task, items: list[Item], weights: Tensor
    ) -> tuple[list[Outcome], Tensor | None]:
        """The gradient is the sum for those that are not refused.

        In shared layers each micro-batch's is evened before it is summed, as its office would.
        """
        if len(items) == 1 or not self._runs_shared_layers(items[0]):
            found = self._backward_together(task, items, weights)
            if not isinstance(found, str):
                return found
            if len(items) == 1:
                return [Outcome(refusal=found)], None
        singly = [self._backward(task, [item], weights) for item in items]
        parts = [part for _, part in singly if part is not None]
        return [each[0] for each, _ in singly], torch.stack(parts).sum(0) if parts else None

    def _runs_shared_layers(self, item: Item) -> bool:
        return (item.cut or math.inf) < self.job.model.cut

    def _backward_together(
        self, task: Task, items: list[Item], weights: Tensor
    ) -> tuple[list[Outcome], Tensor | None] | str:
        """Runs one backward pass for all these trips, or returns why one must be refused."""
        block, decode, mask = self.block, self.codec.decode, self._mask(items)
        activations = decode(1, [item.activation for item in items], self.device)
        sent = decode(3, [item.gradient for item in items], self.device)
        refreshes = task.draft or (task.aged and self.refreshes) or self.codec.cancels_output_error
        expected = self._expected(task, items) if refreshes or block.head.cap else None
        # Before any check, since reading a number would make a GPU wait in the middle of its pass.
        graph, gradient, pieces, opens = items[0].graph, None, [], self._opens(items)
        rows = len(mask) if graph or self.pass_size > 1 else self._rows_a_piece
        if mask.shape[1] > self.shape[1] and not graph:
            rows = 1
        made, raised = list[Tensor](), self._answer_weights(items)

        def note(flat: Tensor) -> None:
            made.append(checksum(self._own(flat)))

        for at in (slice(first, first + rows) for first in range(0, len(mask), rows)):
            traced = graph or block.trace(weights, activations[at], items[0].cut, opens=opens[at])
            outputs = traced.outputs.detach()
            theirs = None if expected is None else expected[at]
            gradients = block.refresh(outputs, sent[at], mask[at], theirs)
            weighted = self._weighted(gradients, items)
            ours = weighted if raised is None else weighted * raised[at]
            part, returned = block.backward(
                weights, activations[at], ours, mask[at], None, traced, not task.replay, note
            )
            gradient = added(gradient, part)
            pieces.append((outputs, gradients, weighted, returned))
        outputs, gradients, weighted, returned = map(_joined, zip(*pieces, strict=True))
        if raised is not None:  # a short chat that stood out in a merge would show its words
            returned = returned / raised
            if gradient is not None:
                gradient[: -block.layout.size] /= raised.max()
        if task.screened:
            each = map(self._each, (activations, sent, gradients, outputs))
            if refusal := self._objection(task, items, weights, mask, expected, *each):
                return refusal
        if gradient is not None and self._runs_shared_layers(items[0]):
            self.block.learnt.even_in_place(gradient[: -block.layout.size])
        payloads = self.codec.encode(4, returned)
        finite = gradient is None or math.isfinite(gradient.norm())
        if task.screened and (
            self._screen.overflowed(self._each(weighted), self._each(returned))
            or not (finite and all(self.codec.check(4, payload) for payload in payloads))
        ):
            return OVERFLOW
        outcomes = [
            Outcome(payload, padding=padding, is_prose=is_prose)
            for payload, (padding, is_prose) in zip(payloads, self._paddings(items), strict=True)
        ]
        if self.job.train.has_limit:
            counted = mask.view(len(items), -1, 1)
            channels = outputs[..., :SKETCH_CHANNELS].float().reshape(*counted.shape[:2], -1)
            means = channels.where(counted, 0).sum(1) / counted.sum(1).clamp_min(1)
            for outcome, sketch in zip(outcomes, means.tolist(), strict=True):
                outcome.sketch = tuple(sketch)
        self._checksums += [(outcomes[0], each) for each in made]
        return outcomes, gradient

    def _weighted(self, gradients: Tensor, items: list[Item]) -> Tensor:
        if all(item.weight == 1 for item in items):
            return gradients
        each = zip(gradients.chunk(len(items)), items, strict=True)
        return torch.cat([gradient * item.weight for gradient, item in each])

    def _answer_weights(self, items: list[Item]) -> Tensor | None:
        """Returns each place's weight in the server block's gradient, or None if all are 1."""
        tokens, opens = self.job.train.answer_tokens, self._opens(items)
        if not (tokens and opens.any()):
            return None
        each = zip(self._host_mask(items).chunk(len(items)), opens.chunk(len(items)), strict=True)
        more = prominence(self.job, self.block.model_layers)
        weights = [
            answer_weights(*x, tokens, y.is_late, more) for x, y in zip(each, items, strict=True)
        ]
        return torch.cat(weights).unsqueeze(2).to(self.device)

    def _objection(
        self,
        task: Task,
        items: list[Item],
        weights: Tensor,
        mask: Tensor,
        expected: Tensor | None,
        activations: Tensor,
        sent: Tensor,
        gradients: Tensor,
        outputs: Tensor,
    ) -> str:
        screen, mask = self._screen, mask.view(sent.shape[:3])
        if screen.too_long(sent):
            return MISFIT

        def picked(index: int, at: tuple[Tensor, ...]) -> tuple[Tensor, Tensor]:
            """Returns tensor 3 at these tokens of one trip, and m(h) as its office had it."""
            if expected is None:
                return sent[index][at], self.block.expected(self._output(task, [items[index]])[at])
            return sent[index][at], self._each(expected)[index][at]

        def follows(index: int) -> bool:
            at = tokens_to_fit(mask[index])
            gradient, mean = picked(index, at)
            return follows_text(mean - gradient, activations[index], at)

        has_chats = self._opens(items).to(mask.device).view_as(mask).any(2, keepdim=True)
        brief = set()  # answers that end as they should, and are too few tokens to judge further
        for index, could_harm in enumerate(screen.could_harm(gradients, mask)):
            item, learnt = items[index], mask[index]
            examined = could_harm or item.examine
            if examined and not screen.fits(*picked(index, tokens_to_fit(learnt))):
                return MISFIT
            if not _has_prompts(learnt):
                continue
            if not screen.each_fits(*picked(index, longest_tokens(sent[index], learnt))):
                return MISFIT
            ends = ends_of_answers(learnt & has_chats[index])  # a form's answers have no stops
            if item.stops and len(ends[0]):
                if not screen.ends_in(item.stops, *picked(index, ends)):
                    return SURPRISE
                if learnt.sum() < FEWEST_TO_FOLLOW:
                    brief.add(index)
        rows = self._each(expected) - sent if self.block.head.cap and expected is not None else None
        surprised = screen.surprised(gradients, outputs, mask, rows)
        doubted = {x for x in surprised - brief if not follows(x)}
        if not doubted:
            return ""
        untrained = self._at_base_model(task, items, weights, sent.flatten(0, 1))
        gradients, outputs = map(self._each, untrained)
        return SURPRISE if doubted & screen.surprised(gradients, outputs, mask, rows) else ""

    def _at_base_model(
        self, task: Task, items: list[Item], weights: Tensor, sent: Tensor
    ) -> tuple[Tensor, Tensor]:
        """Tensors 3 and 2, had training not made the model sure of the common answers."""
        block, base = self.block, base_weights(self.block.folder, self.job, weights)
        activations = self.codec.decode(1, [item.activation for item in items], self.device)
        outputs, _ = block.forward(base, activations, False, items[0].cut, self._opens(items))
        expected = self._expected(task, items)
        return block.refresh(outputs, sent, self._mask(items), expected), outputs

    def _expected(self, task: Task, items: list[Item]) -> Tensor:
        """Computes m(h) as the office did: for chats with the whole head, even of a draft.

        Most of their answers soon become certain. A draft's head would leave those a long tensor 3,
        whose rounding drowns the few answers that are still to be learnt.
        """
        outputs, opens = self._output(task, items), self._opens(items)
        expected = self.block.expected(outputs, task.draft)
        if task.draft and opens.any():
            has_chats = opens.view(len(items), -1).any(1).repeat_interleave(self.shape[0])
            at = self._mask(items) & has_chats[:, None].to(self.device)
            expected[at] = self.block.expected(outputs[at])
        return expected

    def _output(self, task: Task, items: list[Item]) -> Tensor:
        """Decodes tensor 2, exactly as the office did."""
        payloads = [item.output for item in items]
        return self.codec.decode(output_kind(task.draft), payloads, self.device)

    def _paddings(self, items: list[Item]) -> list[tuple[float, bool]]:
        """Finds for each trip the share of a micro-batch left empty, and if it is plain prose."""
        masks, shares = self._host_mask(items).chunk(len(items)), []
        for mask, opens in zip(masks, self._opens(items).chunk(len(items)), strict=True):
            is_plain = mask.any() and not (opens.any() or _has_prompts(mask))
            used = (mask.flip(1).cumsum(1) > 0).sum(1).clamp_max(self.shape[1])
            shares.append((1 - float(used.double().mean()) / self.shape[1], bool(is_plain)))
        return shares

    def _mask(self, items: list[Item]) -> Tensor:
        return self._host_mask(items).to(self.device)

    def _host_mask(self, items: list[Item]) -> Tensor:
        length = self.codec.length_of(1, items[0].activation)
        return self.codec.decode_masks([item.mask for item in items], length)

    def _opens(self, items: list[Item]) -> Tensor:
        return self.codec.opens([item.activation for item in items])


def added(first: Tensor | None, second: Tensor | None) -> Tensor | None:
    """Adds two gradients in place. That of a deeper cut lacks the first layers."""
    if first is None or second is None:
        return second if first is None else first
    shorter, longer = sorted((second, first), key=len)
    longer[len(longer) - len(shorter) :].add_(shorter)
    return longer


def _has_prompts(mask: Tensor) -> bool:
    return not mask.all() and len(ends_of_answers(mask)[0]) > 0


def _joined(pieces: tuple[Tensor, ...]) -> Tensor:
    return pieces[0] if len(pieces) == 1 else torch.cat(pieces)
