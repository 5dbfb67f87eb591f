"""Runs the passes that the shard asks for: payloads in, payloads and one summed gradient out.

`Worker._learn` is a micro-batch's whole way back through the server.
"""

import math
import time
from bisect import bisect_left
from collections.abc import Callable

import torch
from msgspec import Struct
from msgspec.structs import replace
from torch import Tensor

from splitlap.errors import UserError
from splitlap.job import Job
from splitlap.learning.answer_weights import answer_weights, prominence
from splitlap.learning.blocks import ServerBlock
from splitlap.learning.first_ranks import FirstRanks
from splitlap.learning.model import Shape
from splitlap.learning.objective import CrossEntropy, Divergence, Objective, Ratings
from splitlap.learning.rehearsal import Rehearsal
from splitlap.planning.lengths import trip_scale
from splitlap.protocol.shard.admission import Budget, Costs
from splitlap.protocol.shard.anchors import most_room
from splitlap.protocol.shard.conduct import OVERFLOW
from splitlap.protocol.shard.pipeline import Outcome
from splitlap.server.batch import Batch
from splitlap.server.checksums import checksum
from splitlap.server.objections import Objections
from splitlap.server.tasks import Done, Item, Task
from splitlap.text import counted
from splitlap.wire.codec import Codec, held_out_codec, output_kind

__all__ = [
    "Done",
    "Item",
    "Sizes",
    "Task",
    "Worker",
    "added",
    "require_room",
    "require_room_for_anchors",
]

FRAMING_BYTES = 1024
SAVED_BYTES, EXACT_SAVED_BYTES = 12, 36  # at most, for a weight with its optimizer's state
LARGEST_OUTPUT = 1e6  # of a ruined model, which must still be scored
PASS_OVERHEAD = 32  # tokens that take as long as reading the weights
SKETCH_CHANNELS = 16
CHANGE_SAMPLE = 2**16
PASS_VALUES = {"cpu": 2**18, "cuda": 2**23}  # tokens times width: past this, batching gains nothing
LARGEST_PASS = {"cpu": 8, "cuda": 32}  # micro-batches: other servers wait for a longer one's end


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
        trip = first + second + max(back) + self.mask_bytes + FRAMING_BYTES
        for_feedback = self.held_out_codec.size(1) + 2 * self.held_out_codec.size(2)
        return Costs(
            trip_bytes=trip,
            feedback_scale=1 + math.ceil(for_feedback / trip),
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


def require_room_for_anchors(job: Job, shape: Shape, offices: int, servers: int) -> None:
    """Refuses a budget in which the servers could not keep each office an anchor and a spare."""
    if offices < 2 or not job.train.has_anchors:
        return
    saved = shape.client.size + shape.server.size
    costs = Sizes(job, shape.width, "cpu").costs(shape.client.size, 1, saved)
    copies, budget = min(2, servers), job.server.memory_mib
    needed = copies * math.ceil(offices / servers) * costs.anchor_bytes

    def has_room(mib: float) -> bool:
        return most_room(Budget(int(mib * 2**20), costs), costs) >= needed

    if not has_room(budget):
        enough = bisect_left(range(2**30), True, lo=int(budget), key=has_room)
        raise UserError(
            f"server.memory_mib is {budget:g}, too little for {counted(servers, 'server')} to keep "
            f"anchors for each of {offices:,} offices, so the model could forget those that are "
            f"away. Add servers, or raise it to at least {enough}."
        )


class Backward(Struct, frozen=True):
    """What a backward pass made of a batch."""

    outputs: Tensor  # at the pass's own weights
    gradients: Tensor  # the objective's, at those outputs
    rated: Tensor  # the same, as feedback has changed them
    returned: Tensor  # tensor 4
    gradient: Tensor | None  # of the weights. A replay has none
    checksums: list[Tensor]  # of that gradient's parts, as autograd gave them


class Worker(Sizes):
    """Computes one lane's passes. Use it from one thread."""

    _pads = False

    def __init__(self, block: ServerBlock, job: Job, device: str) -> None:
        super().__init__(job, block.width, device)
        self.block, self.job, self.device = block, job, device
        self._objections = Objections(block, job, self.codec_errors()[0])
        self._graph_bytes = 0.0  # for each token of a trip's length
        self._checksums: list[tuple[Outcome, Tensor]] = []  # each with one of its trips' outcomes
        # Many sequences go back a few at a time: large graphs would leave large holes in the heap.
        share = PASS_VALUES[torch.device(device).type] / self.values
        self._rows_a_piece = math.ceil(share * job.train.micro_batch)
        self._rehearsal = Rehearsal(block, job) if job.model.rehearsal else None

    def pad_freely(self) -> None:
        """Runs trips and chats of unlike lengths together, where a run costs more than padding."""
        self._pads = True
        self.block.allow_padding(PASS_VALUES["cuda"] // self.block.width)

    def run(self, task: Task, weights: Tensor) -> Done:
        began, outcomes, gradient = time.monotonic(), dict[int, Outcome](), None
        screen = self._objections.screen
        screen.tiers_calmest = task.calmest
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
            if due := self._rehearsal.due(weights, len(taken), tokens, taken[0].activation[:256]):
                done.rehearsed, own = due
                own = only(own) if (only := self._taker(task)) else own
                done.checksum += checksum(own)
                self._own(gradient).add_(own)
        done = done.with_gradient(gradient)  # last: it waits for a GPU
        return replace(done, seconds=time.monotonic() - began, calmest=screen.calmest.surprise)

    def _alike(self, task: Task) -> list[dict[int, Item]]:
        """Groups the items, with their places, by cut and length. Each long chat runs alone."""
        codec = self._codec_of(task)
        groups: dict[object, dict[int, Item]] = {}
        for at, item in enumerate(task.items):
            length = codec.length_of(1, item.activation)
            kind = item.cut, self.shape[1] if self._pads else length
            groups.setdefault(at if length > self.shape[1] else kind, {})[at] = item
        return [*groups.values()]

    def _codec_of(self, task: Task) -> Codec:
        return self.held_out_codec if task.kind == "held out" else self.codec

    def _own(self, gradient: Tensor) -> Tensor:
        """Returns the server block's part of a gradient."""
        return gradient[max(0, len(gradient) - self.block.layout.size) :]

    def _taker(self, task: Task) -> Callable[[Tensor], Tensor] | None:
        """Returns what cuts a gradient down to the ranks that are being trained, if not all."""
        return FirstRanks(self.block.layout, task.ranks).take if task.ranks else None

    def _run_at_one_cut(self, task: Task, weights: Tensor) -> tuple[list[Outcome], Tensor | None]:
        match task.kind:
            case "forward":
                return self._forward(task, weights), None
            case "backward":
                return self._learn_or_refuse(task, weights)
            case "anchor":
                return self._distil(task, weights)
            case "held out" | "target":
                return self._evaluate(task, weights), None

    def _forward(self, task: Task, weights: Tensor) -> list[Outcome]:
        batch = self._decode(task)
        activations, cut = batch.activations, batch.cut
        rows, length = self.shape[0], activations.shape[1]
        if not self._graph_bytes and rows > self._rows_a_piece:  # a whole one may have no room
            one = self.block.trace(weights, activations[:1], cut)
            self._graph_bytes = rows * one.nbytes / length
        has_room = task.spare_bytes > self._graph_bytes * length
        outputs, graph = self.block.forward(
            weights, activations, self.keeps_graphs and has_room, cut, batch.opens
        )
        draft = self.sends_drafts(has_room) or any(item.wants_draft for item in task.items)
        kind = output_kind(draft)
        payloads = batch.encode(self.codec, kind, outputs)
        outcomes = [
            Outcome(each, "" if self.codec.check(kind, each) else OVERFLOW, draft)
            for each in payloads
        ]
        for item, outcome, own in zip(task.items, outcomes, batch.each(outputs), strict=True):
            if item.reference and not outcome.refusal:
                unpadded = own[:, : self.codec.length_of(1, item.activation)]
                (outcome.fine,) = self.held_out_codec.encode(2, unpadded)
        if graph is not None:
            self._graph_bytes = graph.nbytes / length
            outcomes[0].graph, outcomes[0].graph_bytes = graph, graph.nbytes
        return outcomes

    def _evaluate(self, task: Task, weights: Tensor) -> list[Outcome]:
        batch = self._decode(task)
        outputs, _ = self.block.forward(weights, batch.activations, False, batch.cut, batch.opens)
        finite = outputs.nan_to_num(0, 0, 0).clamp_(-LARGEST_OUTPUT, LARGEST_OUTPUT)
        return [Outcome(each) for each in batch.encode(self.held_out_codec, 2, finite)]

    def _distil(self, task: Task, weights: Tensor) -> tuple[list[Outcome], Tensor | None]:
        """Returns the gradient of the divergence from the targets, on the tokens with a loss."""
        batch = self._decode(task)
        targets = batch.decode(self.held_out_codec, 2, [item.output for item in task.items])
        objective = Divergence(self.block.head, targets, batch.mask, batch.firm)
        backward, outcomes = self._backward(batch, objective, weights), [Outcome()] * batch.trips
        self._checksums += [(outcomes[0], each) for each in backward.checksums]
        return outcomes, backward.gradient

    def _learn_or_refuse(self, task: Task, weights: Tensor) -> tuple[list[Outcome], Tensor | None]:
        """The gradient is the sum for those that are not refused.

        In shared layers each micro-batch's is evened before it is summed, as its office would.
        """
        items = task.items
        if len(items) == 1 or not self._runs_shared_layers(items[0].cut):
            found = self._learn(task, weights)
            if not isinstance(found, str):
                return found
            if len(items) == 1:
                return [Outcome(refusal=found)], None
        singly = [self._learn_or_refuse(replace(task, items=[item]), weights) for item in items]
        parts = [part for _, part in singly if part is not None]
        return [each[0] for each, _ in singly], torch.stack(parts).sum(0) if parts else None

    def _learn(self, task: Task, weights: Tensor) -> tuple[list[Outcome], Tensor | None] | str:
        """Runs one backward pass for all these trips, or returns why one must be refused.

        Screening follows the pass. It needs the outputs of all the pieces, whose graphs would not
        fit together, and a GPU would wait in the middle of its pass for each number that it reads.
        """
        batch = self._decode(task)
        objective = self._objective(batch)
        backward = self._backward(batch, objective, weights)
        if refusal := self._screen(batch, objective, backward, weights):
            return refusal
        return self._encode(batch, backward)

    def _decode(self, task: Task) -> Batch:
        return Batch(task, self._codec_of(task), self.device)

    def _objective(self, batch: Batch) -> CrossEntropy:
        task = batch.task
        refreshes = task.draft or (task.aged and self.refreshes) or self.codec.cancels_output_error
        expected = self._expected(batch) if refreshes or self.block.head.cap else None
        return CrossEntropy(self.block, batch.gradients, batch.mask, expected)

    def _expected(self, batch: Batch) -> Tensor:
        """Computes m(h) as the office did: for chats with the whole head, even of a draft.

        Most of their answers soon become certain. A draft's head would leave those a long tensor 3,
        whose rounding drowns the few answers that are still to be learnt.
        """
        expected = self.block.expected(batch.outputs, batch.task.draft)
        if batch.task.draft and batch.opens.any():
            has_chats = batch.opens.view(batch.trips, -1).any(1).repeat_interleave(self.shape[0])
            at = batch.mask & has_chats[:, None].to(self.device)
            expected[at] = self.block.expected(batch.outputs[at])
        return expected

    def _backward(self, batch: Batch, objective: Objective, weights: Tensor) -> Backward:
        """Answers' weights reach the server block alone."""
        emphasis, rows = self._answer_weights(batch), self._rows_at_once(batch)
        backward = self._differentiate(batch, objective, weights, emphasis, rows)
        if emphasis is not None:  # a short chat that stood out in a merge would show its words
            backward = replace(backward, returned=backward.returned / emphasis)
        if backward.gradient is not None and not batch.task.ranks:
            shared = backward.gradient[: -self.block.layout.size]
            if emphasis is not None:
                shared /= emphasis.max()
            if self._runs_shared_layers(batch.cut):
                self.block.learnt.even_in_place(shared)
        return backward

    def _answer_weights(self, batch: Batch) -> Tensor | None:
        """Returns each place's weight in the server block's gradient, or None if all are 1."""
        tokens = self.job.train.answer_tokens
        if not (tokens and batch.opens.any()):
            return None
        more = prominence(self.job, self.block.model_layers)
        each = zip(batch.each(batch.host_mask), batch.each(batch.opens), strict=True)
        weights = torch.cat([answer_weights(mask, opens, tokens, more) for mask, opens in each])
        if batch.feedback:  # or the two answers of a pair would weigh differently
            weights = weights.masked_fill(batch.feedback.is_rated, 1)
        return weights.unsqueeze(2).to(self.device)

    def _rows_at_once(self, batch: Batch) -> int:
        sequences, length = batch.mask.shape
        if batch.graph:
            return sequences
        if length > self.shape[1]:
            return 1
        return sequences if self.pass_size > 1 else self._rows_a_piece

    def _differentiate(
        self,
        batch: Batch,
        objective: Objective,
        weights: Tensor,
        emphasis: Tensor | None,
        rows: int,
    ) -> Backward:
        """Takes the objective's gradient back through the layers, `rows` sequences at a time."""
        gradient, pieces, checksums, ratings = None, [], [], self._ratings(batch)

        def note(part: Tensor) -> None:
            checksums.append(checksum(self._own(part)))

        for first in range(0, len(batch.mask), rows):
            at = slice(first, first + rows)
            inputs, opens = batch.activations[at], batch.opens[at]
            graph = batch.graph or self.block.trace(weights, inputs, batch.cut, opens=opens)
            outputs = graph.outputs.detach()
            gradients = objective.gradient(outputs, at)
            rated = ratings.gradient(gradients, outputs, at) if ratings else gradients
            weighted = batch.weighted(rated, at)
            if emphasis is not None:
                weighted = weighted * emphasis[at]
            wanted = not batch.task.replay, note, self._taker(batch.task)
            part, returned = self.block.backward(
                weights, inputs, weighted, batch.mask[at], None, graph, *wanted
            )
            gradient = added(gradient, part)
            pieces.append((outputs, gradients, returned, rated))
        *plain, rated_pieces = zip(*pieces, strict=True)
        outputs, gradients, returned = map(_joined, plain)
        rated = _joined(rated_pieces) if ratings else gradients
        return Backward(outputs, gradients, rated, returned, gradient, checksums)

    def _ratings(self, batch: Batch) -> Ratings | None:
        if not batch.feedback:
            return None
        is_held = (batch.host_mask & batch.feedback.is_rated).to(self.device)
        hold = Divergence(self.block.head, batch.starting_outputs(self.held_out_codec), is_held)
        return Ratings(batch.feedback.weights.unsqueeze(2).to(self.device), hold)

    def _runs_shared_layers(self, cut: int | None) -> bool:
        return (cut or math.inf) < self.job.model.cut

    def _screen(
        self, batch: Batch, objective: CrossEntropy, backward: Backward, weights: Tensor
    ) -> str:
        """Returns why one of the trips must be refused, or nothing."""
        if not batch.task.screened:
            return ""
        if refusal := self._objection(batch, objective, backward, weights):
            return refusal
        grew = self._objections.overflowed(batch, backward.rated, backward.returned)
        # A checksum is finite only if its values are, which spares reading them all again.
        parts = [*backward.checksums]
        if backward.gradient is not None:
            parts.append(backward.gradient[: -self.block.layout.size])
        is_finite = not parts or math.isfinite(torch.cat(parts).norm())
        return OVERFLOW if grew or not is_finite else ""

    def _objection(
        self, batch: Batch, objective: CrossEntropy, backward: Backward, weights: Tensor
    ) -> str:
        return self._objections.to(batch, objective, backward.outputs, backward.gradients, weights)

    def _encode(
        self, batch: Batch, backward: Backward
    ) -> tuple[list[Outcome], Tensor | None] | str:
        payloads = batch.encode(self.codec, 4, backward.returned)
        if batch.task.screened and not all(self.codec.check(4, each) for each in payloads):
            return OVERFLOW
        paddings = batch.paddings(self.shape[1])
        outcomes = [
            Outcome(payload, padding=padding, is_prose=is_prose)
            for payload, (padding, is_prose) in zip(payloads, paddings, strict=True)
        ]
        if self.job.train.has_limit:
            for outcome, sketch in zip(outcomes, _sketches(batch, backward.outputs), strict=True):
                outcome.sketch = tuple(sketch)
        self._checksums += [(outcomes[0], each) for each in backward.checksums]
        return outcomes, backward.gradient


def added(first: Tensor | None, second: Tensor | None) -> Tensor | None:
    """Adds two gradients in place. That of a deeper cut lacks the first layers."""
    if first is None or second is None:
        return second if first is None else first
    shorter, longer = sorted((second, first), key=len)
    longer[len(longer) - len(shorter) :].add_(shorter)
    return longer


def _sketches(batch: Batch, outputs: Tensor) -> list[list[float]]:
    """Returns each trip's mean of a few channels, over its tokens with a loss."""
    counted = batch.mask.view(batch.trips, -1, 1)
    channels = outputs[..., :SKETCH_CHANNELS].float().reshape(*counted.shape[:2], -1)
    return (channels.where(counted, 0).sum(1) / counted.sum(1).clamp_min(1)).tolist()


def _joined(pieces: tuple[Tensor, ...]) -> Tensor:
    return pieces[0] if len(pieces) == 1 else torch.cat(pieces)
