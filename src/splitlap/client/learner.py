"""Carries out the client's decisions on its tensors. Nothing else makes a payload to send.

That enforces *private*: the only things coded here are the block's or its first layer's output, the
gradient at the server's output, and the block's summed gradient. Token ids and labels stay here.
Where chats begin and which places have a loss go with the first two. A trip of feedback also has
the starting block's output, and one signed number for each rated answer.
"""

import time
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from typing import Any

import numpy as np
import torch
from msgspec.structs import replace
from numpy.typing import NDArray
from torch import Tensor

from splitlap.client.answer_check import AnswerCheck
from splitlap.client.lessons import Lessons
from splitlap.client.recital_check import RecitalCheck
from splitlap.client.scoring import Scoring
from splitlap.job import Job
from splitlap.learning.blocks import NO_LOSS, ClientBlock
from splitlap.learning.layout import Learnt
from splitlap.learning.marking import SURELY_FIRST, Marker, answers_in, doubts_of
from splitlap.learning.optimizer import OwnSteps
from splitlap.learning.preference import RatedAnswers, Rewards, Weights
from splitlap.learning.speed import made_up_tokens
from splitlap.learning.stack import Graph
from splitlap.planning.lengths import trip_length
from splitlap.protocol import client as c
from splitlap.protocol import messages as m
from splitlap.protocol.effects import Effect
from splitlap.protocol.ledger import ROUND_EPOCHS, BlockId, is_round, place, unsent
from splitlap.protocol.ranges import Ranges
from splitlap.records.dataset import NOBODY, Batch, Feedback, FixedText, Scored, Snapshot, chats_of
from splitlap.wire.codec import (
    Codec,
    CodecError,
    decode_news,
    encode_news,
    held_out_codec,
    office_codec,
    output_kind,
)
from splitlap.wire.quantiser import LARGEST

ANSWER_EVERY = 16  # contributions
LONGEST_GRADIENT = LARGEST / 1e3  # so that a sum of many can still be coded

Work = Effect | m.Welcome | m.Evaluate | m.HeldOutOutput


@dataclass(slots=True)
class Held:
    tape: Graph | None
    retrace: Callable[[], Graph]
    labels: Tensor
    mask: bytes
    tokens: int
    note_losses: Callable[[Tensor], None] | None  # if it has chats
    rated: RatedAnswers | None = None


@dataclass(slots=True)
class Gradients:
    """A sum over micro-batches, for the part of the block that learns."""

    total: Tensor
    tokens: int


class Learner:
    """Use it from one thread."""

    test = FixedText()
    texts = m.Texts()  # for its Hello
    figures = frozenset[int]()  # the tokens of numbers
    spell: Callable[[int], str | None]  # a token, as its vocabulary does
    start: Tensor | None = None  # the block that the job started from, if it has feedback
    public: Scored | None = None  # prose that shows what that feedback costs
    takes_feedback = False  # the server of this session
    _check: AnswerCheck | None = None  # the newest
    # A marker with the labels, opens and owners to give it, and any feedback among them.
    _awaited: tuple[Marker, Tensor, Tensor, Tensor, RatedAnswers | None]

    def __init__(self, job: Job, block: ClientBlock, snapshot: Snapshot) -> None:
        self.job, self.block, self.snapshot = job, block, snapshot
        self.codec = office_codec(job, block.width)
        self._held_out_codec = held_out_codec(job, block.width)
        self.size = block.layout.size
        self.busy_seconds = 0.0
        self.trip_seconds = 0.0  # with each kind of work as long as it last took
        self._last_seconds: dict[type, float] = {}
        self.shared = torch.zeros(self.size)
        self._kept: dict[BlockId, Tensor] = {}
        self._learnt = Learnt(block.layout, job)
        self._only_b = Learnt(block.layout, job, with_a=False)
        self._layers = job.model.learning_layers
        nothing = self._only_b.take(self.shared)
        self._bytes_of_b = len(encode_news(self.codec, nothing, nothing, self._layers)[0])
        self._b_of_gradient = Learnt(self._learnt.layout, job, with_a=False).take
        self._optimizer = OwnSteps(job, len(nothing))
        self._own_steps: dict[int, Tensor] = {}  # by contribution
        self._weights: Tensor | None = None
        self._next_update: Gradients | None = None
        self._contribution = torch.empty(0)  # the summed gradient of the newest
        self._overflowed = Ranges()  # since the last contribution
        self._held: dict[int, Held] = {}
        self._scoring: Scoring | None = None
        self.lessons = Lessons()
        self._untaught = Ranges()  # of the main pass

    @property
    def weights(self) -> Tensor:
        """A new tensor after each change, since trips in flight hold the old."""
        if self._weights is None:
            own = sum(self._own_steps.values(), self._only_b.take(self.shared))
            self._weights = self._only_b.put(self.shared, own)
        return self._weights

    def carry_out(self, work: Work) -> m.Message | None:
        began = time.monotonic()
        try:
            return self._carry_out(work)
        finally:
            seconds = self._note_time(type(work), began)
            if isinstance(work, Effect):
                self.busy_seconds += seconds

    def time_a_trip(self) -> None:
        """On made-up tokens, so that even the first real one has a usual time."""
        tokens, began = made_up_tokens(self.job, self.block), time.monotonic()
        activation, tape = self.block.forward(self.weights, tokens, torch.zeros_like(tokens).bool())
        began += self._note_time(c.Forward, began)
        self.block.answer(activation, tokens, False)
        began += self._note_time(c.Loss, began)
        self.block.backward(tape, activation)
        self._note_time(c.Backward, began)

    def _note_time(self, kind: type, began: float) -> float:
        self._last_seconds[kind] = time.monotonic() - began
        self.trip_seconds = sum(self._last_seconds.values())
        return self._last_seconds[kind]

    def _carry_out(self, work: Work) -> m.Message | None:
        match work:
            case c.Forward(seq):
                return self._forward(seq)
            case c.Recall(seq):
                return self._recall(seq)
            case c.Loss():
                return self._loss(work)
            case c.Backward(seq, payload):
                self._backward(seq, payload)
            case c.Update(number, progress, steps):
                self._update(number, progress, steps)
            case c.Forget(seq):
                del self._held[seq]
            case c.Contribute(message):
                return self._contribute(message)
            case c.Undo(numbers):
                for number in numbers:
                    del self._own_steps[number]
                self._weights = None
            case c.Adopt(block, kept):
                self._adopt(block, kept)
            case c.GoBack(earlier):
                self.shared, self._weights = self._kept[earlier], None
            case m.Welcome(start=start):
                self.takes_feedback = work.takes_feedback
                self._untaught = unsent(work.account, self.job.train.epochs)
                if start:
                    self.start = self.codec.decode_whole(start, self.block.layout)
                if work.round:
                    self._begin_round(work.round, work.account.server_set)
            case m.Evaluate():
                return self._evaluate(work)
            case m.HeldOutOutput() if self._scoring and self._scoring.result:
                return replace(self._scoring.result, number=self._scoring.order.number)
            case m.HeldOutOutput():
                self._mark(work)
                return self._score_next()
        return None

    def _begin_round(self, numbers: Ranges, sent: Ranges) -> None:
        round_ = place(0, numbers.edges[0])[0] - ROUND_EPOCHS
        self.lessons.begin(chats_of(self.snapshot), round_, bool(numbers & sent))

    def _text(self, seq: int) -> Scored:
        """Its owners number the examples of `chats_of`."""
        snapshot, at = self.snapshot, place(self.snapshot.per_epoch, seq)
        if is_round(seq):
            return self.lessons.batch(chats_of(snapshot), at[1])
        opens = snapshot.opens(*at)
        owners = np.full(opens.shape, NOBODY)
        if opens.any():
            owners = chats_of(snapshot).owners(*at, opens.shape[1])
        return Scored(snapshot.batch(*at), opens, owners, snapshot.feedback(*at))

    def _forward(self, seq: int) -> m.Activation:
        batch, marks, examples, feedback = self._text(seq)
        if not is_round(seq):
            self._untaught = self._untaught.minus(seq)
        if feedback and not self.takes_feedback:  # as release 0.4.0 taught it
            batch, feedback = (
                (batch[0], np.where(feedback.signs > 0, feedback.labels, batch[1])),
                None,
            )
        input_ids, labels, opens, owners = self._trimmed(_with(batch, feedback), marks, examples)
        given = self.weights, input_ids, opens
        if is_round(seq) or self._is_long(labels):  # a round has no backward pass here
            activation, tape = self.block.run(*given), None
        else:
            activation, tape = self.block.forward(*given)
        mask = np.packbits(labels.numpy() != NO_LOSS).tobytes()
        tokens = int.from_bytes(mask).bit_count()
        retrace = partial(self.block.retrace, *given)
        rated = feedback and _rated(feedback, opens)
        note = partial(self._note_losses, self.snapshot, labels, owners) if opens.any() else None
        self._held[seq] = Held(tape, retrace, labels, mask, tokens, note, rated)
        reference = self._reference(input_ids, opens) if rated else b""
        return m.Activation(seq, self.codec.encode(1, activation, opens)[0], reference)

    def _note_losses(self, text: Snapshot, labels: Tensor, owners: Tensor, losses: Tensor) -> None:
        """A token that is not surely right counts as wrong, to spare the head another pass."""
        answers = answers_in(labels, owners, losses, ~(losses < SURELY_FIRST))
        self.lessons.note(chats_of(text), doubts_of(x for x in answers if x.owner != NOBODY))

    def _reference(self, input_ids: Tensor, opens: Tensor) -> bytes:
        assert self.start is not None
        activation = self.block.run(self.start, input_ids, opens)
        return self._held_out_codec.encode(1, activation, opens)[0]

    def _recall(self, seq: int) -> m.Recalled:
        """Makes an anchor: the frozen layer's output, or with no such layer tensor 1."""
        chats = chats_of(self.snapshot)
        index = place(self.snapshot.per_epoch, seq)[1]
        examples = None if is_round(seq) else chats.anchors.get(index)
        if examples == []:
            return m.Recalled(seq)
        text = chats.packed(examples) if examples else self._text(seq)
        has_chats = not is_round(seq) and (text.owners != NOBODY).any()
        if has_chats and index not in self.snapshot.manifest.first_chats:
            return m.Recalled(seq)  # servers would take it for prose, and not bound its weight
        is_vouched = np.isin(text.owners, np.flatnonzero(chats.is_vouched))
        if self.lessons.passes.are_bounded:  # a marked answer is learnt further, with no count
            is_vouched[:] = False
        batch = _with(text.batch, text.feedback)
        input_ids, labels, opens, vouched = self._trimmed(batch, text.opens, is_vouched)
        output = self.block.run(self.shared, input_ids, opens, self.job.model.frozen_layers or None)
        has_loss = labels.numpy() != NO_LOSS
        mask, firm = (np.packbits(x).tobytes() for x in (has_loss, has_loss & vouched.numpy()))
        payload = self.codec.encode(1, output, opens)[0]
        return m.Recalled(seq, mask, payload, firm if any(firm) else b"")

    def _trimmed(self, batch: Batch, *others: NDArray[Any]) -> list[Tensor]:
        """Returns inputs, labels and `others` at the shortest trip length that has every label."""
        used = int(np.flatnonzero((batch[1] != NO_LOSS).any(0)).max(initial=0)) + 1
        more = trip_length(self.job.train, used) - batch[1].shape[1]
        pairs = [(batch[0], 0), (batch[1], NO_LOSS), *((each, 0) for each in others)]
        return [torch.constant_pad_nd(torch.tensor(each), (0, more), fill) for each, fill in pairs]

    def _is_long(self, labels: Tensor) -> bool:
        """A long chat's graph is made when it is needed, so the window need not shrink for it."""
        return labels.shape[1] > self.job.train.length

    def _loss(self, work: c.Loss) -> m.Gradient:
        held, weights = self._held[work.seq], Weights()
        output = _decoded(self.codec, output_kind(work.draft), work.payload, held.labels)
        is_draft = work.draft and not held.note_losses
        gradient = self.block.answer(output, held.labels, is_draft, held.note_losses)
        if held.rated:
            weights = self._rewards(held.rated, work.fine, work.reference).weights(
                self.job.train.beta
            )
        (payload,) = self.codec.encode(3, gradient, outputs=output)
        return m.Gradient(work.seq, held.mask, payload, weights)

    def _rewards(self, rated: RatedAnswers, output: bytes, reference: bytes) -> Rewards:
        both = (_decoded(self._held_out_codec, 2, x, rated.labels) for x in (output, reference))
        return rated.rewards(self.block.head, *both)

    def _backward(self, seq: int, payload: bytes) -> None:
        held = self._held.pop(seq)
        if self._is_long(held.labels) and self._layers > 1:  # whose window fills the memory
            for other in self._held.values():
                other.tape = None
        tape = held.tape or held.retrace()
        whole = self.block.backward(tape, _decoded(self.codec, 4, payload, held.labels))
        self._overflowed = self._overflowed.minus(seq)
        if not whole.norm() <= LONGEST_GRADIENT:
            self._overflowed, whole = self._overflowed.plus(seq), torch.zeros_like(whole)
        if self._next_update is None:
            self._next_update = Gradients(self._learnt.evened(whole), held.tokens)
        else:
            self._next_update.total += self._learnt.evened(whole)
            self._next_update.tokens += held.tokens

    def _update(self, number: int, progress: float, steps: bool) -> None:
        gradients, self._next_update = self._next_update, None
        assert gradients is not None
        if number in self._own_steps:
            self._contribution += gradients.total
        else:
            self._own_steps[number] = torch.zeros(self._only_b.layout.size)
            self._contribution = gradients.total
        if steps:
            mean = self._b_of_gradient(gradients.total).div_(max(1, gradients.tokens))
            self._own_steps[number] += self._optimizer.change(mean, progress)
            self._weights = None

    def _contribute(self, offer: m.Contribution) -> m.Contribution:
        payload, answer = self.codec.encode_change(self._contribution), b""
        overflowed, self._overflowed = self._overflowed & offer.seqs, Ranges()
        if offer.number % ANSWER_EVERY == 0:
            answer = self.block.renew_known_answer()
        return replace(offer, payload=payload, overflowed=overflowed, known_answer=answer)

    def _adopt(self, block: m.Block, kept: tuple[BlockId, ...]) -> None:
        if block.whole:
            self.shared = self.codec.decode_whole(block.payload, self.block.layout)
        elif block.payload:
            told = self._only_b if len(block.payload) == self._bytes_of_b else self._learnt
            part = decode_news(self.codec, told.take(self.shared), block.payload, self._layers)
            self.shared = told.put(self.shared, part)
        self._kept[block.id], self._weights = self.shared, None
        self._kept = {each: self._kept[each] for each in (*kept, block.id)}

    def _evaluate(self, order: m.Evaluate) -> m.HeldOutActivation | m.Score:
        scoring, rates = self._scoring, self.takes_feedback and order.with_answers
        if scoring and scoring.sent and scoring.goes_on(order, self.snapshot, self.texts, rates):
            scoring.order = order
            return replace(scoring.sent, number=order.number)
        payload, head = order.payload, self.block.head
        whole = self.codec.decode_whole(payload, self.block.layout) if payload else None
        whole = self._kept[order.block] if whole is None else whole
        whole = torch.zeros_like(whole) if order.of_base else whole
        text = self.snapshot, self.test, self.texts, self.figures, self.public
        scoring = self._scoring = Scoring(order, whole, head, self.job.train, *text)
        scoring.rates, scoring.has_taught_all = rates, not self._untaught.edges
        if order.with_answers:
            if not (self._check and self._check.serves(order, self.snapshot)):
                self._check = AnswerCheck(order, self.snapshot, head, self.lessons)
            scoring.check = self._check
        if order.passes and self.texts.checks_recital:
            check = RecitalCheck(head, self.snapshot, self.spell, order.passes, self.lessons)
            scoring.recital = check
        return self._score_next()

    def _mark(self, answer: m.HeldOutOutput) -> None:
        assert self._scoring is not None
        marker, labels, opens, owners, rated = self._awaited
        marker.add(_decoded(self._held_out_codec, 2, answer.payload, labels), labels, opens, owners)
        if rated:
            self._scoring.feedback += self._rewards(
                rated, answer.payload, answer.reference
            ).counts()

    def _score_next(self) -> m.HeldOutActivation | m.Score:
        scoring = self._scoring
        assert scoring is not None
        if not (following := next(scoring.batches, None)):
            scoring.result, scoring.shared = scoring.score(), torch.empty(0)
            return scoring.result
        marker, text = following
        feedback = text.feedback if scoring.rates else None
        batch = _with(text.batch, feedback)
        input_ids, labels, opens, owners = self._trimmed(batch, text.opens, text.owners)
        shared = self.block.base_weights if marker.of_base else scoring.shared
        activation = self.block.run(shared, input_ids, opens)
        (payload,) = self._held_out_codec.encode(1, activation, opens)
        if self._held_out_codec.check(1, payload):
            rated = feedback and _rated(feedback, opens)
            labels = labels.where(rated.signs == 0, NO_LOSS) if rated else labels
            self._awaited = marker, labels, opens, owners, rated
            reference = self._reference(input_ids, opens) if rated else b""
            number, index = scoring.order.number, scoring.sent.index + 1 if scoring.sent else 0
            scoring.sent = m.HeldOutActivation(payload, number, reference, marker.of_base, index)
            return scoring.sent
        # The shared block is ruined. A server would expel us for this tensor, and hear nothing.
        self._scoring = None
        return scoring.overflowed(marker)


def _with(batch: Batch, feedback: Feedback | None) -> Batch:
    """Gives its rated answers their labels."""
    return (batch[0], np.where(feedback.signs, feedback.labels, batch[1])) if feedback else batch


def _rated(feedback: Feedback, opens: Tensor) -> RatedAnswers:
    """At the length of the trip that has these opens."""
    more = opens.shape[1] - feedback.signs.shape[1]
    labels, signs, is_paired = (torch.constant_pad_nd(torch.tensor(x), (0, more)) for x in feedback)
    return RatedAnswers(labels, signs, is_paired, opens)


def _decoded(codec: Codec, kind: int, payload: bytes, labels: Tensor) -> Tensor:
    """Decodes a server's answer to the trip with these labels."""
    if (tensor := codec.decode(kind, [payload])).shape[:2] != labels.shape:
        raise CodecError("a tensor is not as long as its trip")
    return tensor
