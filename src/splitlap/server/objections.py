"""Which of the checks in `learning/screening.py` a batch's trips must pass, and in what order."""

from dataclasses import replace

from torch import Tensor

from splitlap.job import Job
from splitlap.learning.blocks import ServerBlock
from splitlap.learning.model import base_weights
from splitlap.learning.objective import CrossEntropy
from splitlap.learning.preference import are_bounded
from splitlap.learning.screening import (
    FEWEST_TO_FOLLOW,
    SURPRISE,
    TripScreen,
    ends_of_answers,
    follows_text,
    longest_tokens,
    tokens_to_fit,
)
from splitlap.protocol.shard.conduct import MISFIT
from splitlap.server.batch import Batch, has_prompts

Places = tuple[Tensor, ...]


class _Trip:
    """One of a batch's, as its office sent it."""

    def __init__(self, batch: Batch, objective: CrossEntropy, index: int) -> None:
        self._batch, self._objective, self._index = batch, objective, index
        self.item = batch.items[index]
        self.sent, self.learnt = self._own(objective.sent), self._own(batch.mask)

    def _own(self, tensor: Tensor) -> Tensor:
        return self._batch.each(tensor)[self._index]

    def picked(self, at: Places) -> tuple[Tensor, Tensor]:
        """Returns tensor 3 at these tokens, and m(h) as the office had it."""
        block, expected = self._objective.block, self._objective.expected
        if expected is None:
            return self.sent[at], block.expected(self._own(self._batch.outputs)[at])
        return self.sent[at], self._own(expected)[at]

    def stops(self) -> Places:
        """Finds the tokens that must be stops: the ends of its chats' answers, not of a form's."""
        has_chats = self._own(self._batch.opens).any(1, keepdim=True)
        return ends_of_answers(self.learnt & has_chats.to(self.learnt.device))

    def follows_text(self) -> bool:
        at = tokens_to_fit(self.learnt)
        gradient, mean = self.picked(at)
        return follows_text(mean - gradient, self._own(self._batch.activations), at)


class Objections:
    """For one lane."""

    def __init__(self, block: ServerBlock, job: Job, codec_error: float) -> None:
        self._block, self._job = block, job
        self.screen = TripScreen(block.head, codec_error, bool(job.wire.predicted))

    def to(
        self,
        batch: Batch,
        objective: CrossEntropy,
        outputs: Tensor,
        gradients: Tensor,
        weights: Tensor,
    ) -> str:
        """Returns why some trip's tensor 3 is no honest one, or nothing.

        `outputs` are those of a pass at `weights`, and `gradients` the objective's at them.
        """
        screen = self.screen
        if screen.too_long(objective.sent):
            return MISFIT
        if not all(map(are_bounded, (x.weights for x in batch.items), batch.each(batch.opens))):
            return MISFIT
        trips = [_Trip(batch, objective, index) for index in range(batch.trips)]
        could_harm = screen.could_harm(batch.each(gradients), batch.each(batch.mask))
        brief = set()  # answers that end as they should, and are too few tokens to judge further
        for index, trip in enumerate(trips):
            is_examined = could_harm[index] or trip.item.examine
            if is_examined and not screen.fits(*trip.picked(tokens_to_fit(trip.learnt))):
                return MISFIT
            if not has_prompts(batch.each(batch.host_mask)[index]):
                continue
            if not screen.each_fits(*trip.picked(longest_tokens(trip.sent, trip.learnt))):
                return MISFIT
            stops = trip.stops()
            if trip.item.stops and len(stops[0]):
                if not screen.ends_in(trip.item.stops, *trip.picked(stops)):
                    return SURPRISE
                if trip.learnt.sum() < FEWEST_TO_FOLLOW:
                    brief.add(index)
        surprising = self._surprising(batch, objective, outputs, gradients) - brief
        doubted = {index for index in surprising if not trips[index].follows_text()}
        if doubted and doubted & self._surprising_untrained(batch, objective, weights):
            return SURPRISE
        return ""

    def overflowed(self, batch: Batch, gradients: Tensor, returned: Tensor) -> bool:
        return self.screen.overflowed(batch.each(batch.weighted(gradients)), batch.each(returned))

    def _surprising(
        self, batch: Batch, objective: CrossEntropy, outputs: Tensor, gradients: Tensor
    ) -> set[int]:
        label_rows = None
        if self._block.head.cap and objective.expected is not None:
            label_rows = batch.each(objective.expected - objective.sent)
        gradients, outputs, mask = map(batch.each, (gradients, outputs, batch.mask))
        return self.screen.surprised(gradients, outputs, mask, label_rows)

    def _surprising_untrained(
        self, batch: Batch, objective: CrossEntropy, weights: Tensor
    ) -> set[int]:
        """Asks the base model, which no training has made sure of the common answers."""
        block = self._block
        base = base_weights(block.folder, self._job, weights)
        outputs, _ = block.forward(base, batch.activations, False, batch.cut, batch.opens)
        if objective.expected is None:  # then tensor 2 was no draft
            objective = replace(objective, expected=block.expected(batch.outputs))
        return self._surprising(batch, objective, outputs, objective.gradient(outputs))
