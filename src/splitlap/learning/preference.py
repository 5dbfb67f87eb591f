"""The losses of feedback, as an office computes them: DPO for a pair, and KTO for a single rating.

The gradient of either is each answer's cross-entropy gradient times one signed number. So the
office sends its usual tensor 3 and those numbers, and the server refreshes and screens the tensor
as ever before it multiplies. Each loss is scaled so that an answer starts with the weight of a
plain one. KTO's reference point is 0.

Either loss says only which way the odds should move, and the cheapest way to move them harms all
else that the model writes. So the server also holds each rated answer's places to the starting
model's predictions, by their divergence. See journal/feedback.md.
"""

from dataclasses import dataclass
from typing import NamedTuple

import torch
from torch import Tensor

from splitlap.learning.head import Head
from splitlap.protocol.marks import Preferences

MOST_WEIGHT = 2  # that of a pair which the model has quite the wrong way round

Weights = tuple[float | None, ...]  # for each chat of a trip, in order. None for a plain one


@dataclass(frozen=True)
class RatedAnswers:
    """Those of one micro-batch. Each tensor has an entry for each place."""

    labels: Tensor
    signs: Tensor  # 1 in a good answer, -1 in a bad one, and otherwise 0
    is_paired: Tensor
    opens: Tensor

    @torch.no_grad()
    def rewards(self, head: Head, outputs: Tensor, reference: Tensor) -> "Rewards":
        """Takes the model's outputs, and those of the job's starting model."""
        at, count = self.signs != 0, int(self.opens.sum())
        now, then = (head.loss(each[at], self.labels[at])[0] for each in (outputs, reference))
        chats = _chat_numbers(self.opens)[at] - 1

        def by_chat(values: Tensor) -> Tensor:
            return torch.zeros(count).index_add_(0, chats, values.float())

        signs, is_paired = by_chat(self.signs[at]).sign(), by_chat(self.is_paired[at]) > 0
        return Rewards(by_chat(then - now).nan_to_num(0, 0, 0), signs, is_paired, -by_chat(now))


@dataclass(frozen=True)
class Rewards:
    """Each tensor has an entry for each chat. A pair's good answer is just before its bad one."""

    nats: Tensor  # by which its answer is likelier than under the starting model
    signs: Tensor
    is_paired: Tensor
    likelihoods: Tensor  # of its answer under the model itself, in nats

    @property
    def margins(self) -> Tensor:
        """How far each has moved the right way."""
        return self._signed(self.nats)

    def _signed(self, nats: Tensor) -> Tensor:
        """The two of a pair have one sum."""
        own = self.signs * nats
        partners = own.roll(-1).where(self.signs > 0, own.roll(1))
        return own + partners.where(self.is_paired, 0)

    def weights(self, beta: float) -> Weights:
        wrong = torch.sigmoid(-beta * self.margins)
        sizes = (MOST_WEIGHT * wrong).where(self.is_paired, 4 * wrong * (1 - wrong))
        both = zip(self.signs.tolist(), sizes.tolist(), strict=True)
        return tuple(sign * size if sign else None for sign, size in both)

    def counts(self) -> Preferences:
        is_good, is_bad, is_right = self.signs > 0, self.signs < 0, self.margins > 0
        pairs, is_single = is_good & self.is_paired, ~self.is_paired
        good, bad = is_good & is_single, is_bad & is_single
        preferred = pairs & (self._signed(self.likelihoods) > 0)
        kinds = pairs, preferred, good, good & is_right, bad, bad & is_right, pairs & is_right
        return Preferences(*(int(each.sum()) for each in kinds))


def are_bounded(weights: Weights, opens: Tensor) -> bool:
    """Whether an honest office could have sent these for a trip whose chats open there."""
    is_whole = len(weights) in (0, int(opens.sum()))
    return is_whole and all(abs(each) <= MOST_WEIGHT for each in weights if each is not None)


class Places(NamedTuple):
    """What a trip's weights say of each of its places."""

    weights: Tensor
    is_rated: Tensor


def by_place(weights: Weights, opens: Tensor) -> Places:
    given = weights if weights and are_bounded(weights, opens) else (None,) * int(opens.sum())
    each = torch.tensor([torch.nan if x is None else x for x in (None, *given)])
    chats = _chat_numbers(opens)
    return Places(each.nan_to_num(1)[chats], ~each.isnan()[chats])


def _chat_numbers(opens: Tensor) -> Tensor:
    """Numbers each place's chat from 1. Prose has 0."""
    return opens.flatten().cumsum(0).view_as(opens).where(opens.cumsum(1) > 0, 0)
