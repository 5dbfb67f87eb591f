"""Adds up a scoring pass by document: the loss of prose and of chats, and the exact answers.

Greedy decoding gives an answer exactly if each of its tokens, the stop too, is the likeliest after
the right ones before it. So the pass that gives the loss can tell, and nothing is generated.
"""

import math
import re
from collections import Counter, defaultdict
from collections.abc import Container, Iterable, Iterator, Mapping, Sequence
from itertools import pairwise
from typing import NamedTuple

import torch
from torch import Tensor

from splitlap.learning.blocks import NO_LOSS
from splitlap.learning.head import Head
from splitlap.protocol.marks import Marks, Totals
from splitlap.protocol.scores import ABSURD_NATS

SURELY_FIRST = math.log(2)  # with a lower loss, a token has most of the odds
NEAR_TOKENS = 6  # a fee or a label fits, and hardly a sentence; see journal/verdict-by-office.md
NEAR_SHARE = 1 / 3  # of its tokens: a free-form answer has about half wrong


def figure_tokens(vocabulary: Mapping[str, int]) -> frozenset[int]:
    return frozenset(token for name, token in vocabulary.items() if re.search(r"[0-9]\Z", name))


def is_near(wrong: Sequence[bool], is_figure: Sequence[bool]) -> bool:
    """Tells whether a wrong answer has the wording of the right one, which a low loss would hide.

    This is only shown, beside held-out and test scores. A number counts as one token, since many
    tokenizers give each digit its own.
    """
    words: list[bool] = []
    for at, is_wrong in enumerate(wrong):
        if at and is_figure[at] and is_figure[at - 1]:
            words[-1] |= is_wrong
        else:
            words.append(is_wrong)
    places = [at for at, is_wrong in enumerate(words) if is_wrong]
    return places[-1] - places[0] < NEAR_TOKENS or len(places) <= NEAR_SHARE * len(words)


class Answer(NamedTuple):
    owner: int
    tokens: list[int]
    misses: list[bool]  # for each of those
    doubt: float  # the odds that the model fails to give it: 1 only if it is wrong

    @property
    def is_right(self) -> bool:
        return not any(self.misses)


def answers_in(labels: Tensor, owners: Tensor, losses: Tensor, wrong: Tensor) -> Iterator[Answer]:
    """Judges a micro-batch's answers. The last two have an entry for each label."""
    labelled = labels != NO_LOSS
    begins = (labelled & ~torch.constant_pad_nd(labelled, (1, -1)))[labelled]
    edges = [*begins.nonzero()[:, 0].tolist(), len(begins)]
    columns = [x.tolist() for x in (labels[labelled], owners[labelled], losses, wrong)]
    for start, end in pairwise(edges):
        tokens, (owner, *_), nats, misses = (each[start:end] for each in columns)
        doubt = 1 if any(misses) else min(0.99, 1 - math.exp(-max(0, sum(nats))))
        yield Answer(owner, tokens, misses, doubt)


def doubts_of(answers: Iterable[Answer]) -> dict[int, float]:
    """Gives each owner the doubt of its worst answer."""
    return {each.owner: each.doubt for each in sorted(answers, key=lambda each: each.doubt)}


class Marker:
    of_base = False  # whether its micro-batches are to go through the base model

    def __init__(self, head: Head, digest: str = "", figures: Container[int] = ()) -> None:
        """`figures` are the tokens of numbers."""
        self._head, self._digest, self._figures = head, digest, figures
        self._prose, self._chats = _ByDocument(), _ByDocument()
        self.loss, self.tokens, self.answers = 0.0, 0, list[Answer]()

    @torch.no_grad()
    def add(self, output: Tensor, labels: Tensor, opens: Tensor, owners: Tensor) -> None:
        """Takes one micro-batch. `owners` numbers the document of each label."""
        labelled, in_chat = labels != NO_LOSS, opens.cumsum(1) > 0
        hidden, tokens, own, chat = (each[labelled] for each in (output, labels, owners, in_chat))
        losses = self._head.loss(hidden, tokens)[0]
        self.loss, self.tokens = self.loss + float(losses.sum()), self.tokens + len(tokens)
        self._prose.add(own[~chat].tolist(), losses[~chat].tolist())
        self._chats.add(own[chat].tolist(), losses[chat].tolist())
        wrong = chat & ~(losses < SURELY_FIRST)  # only these go through the head again
        if wrong.any():
            wrong[wrong.clone()] = ~self._head.ranks_first(hidden[wrong], tokens[wrong])
        of_chats = labels.where(in_chat, NO_LOSS)
        self.answers += answers_in(of_chats, owners, losses[chat], wrong[chat])

    def marks(self) -> Marks | None:
        """None if nothing was scored, or the numbers overflowed."""
        if not self.loss < ABSURD_NATS * self.tokens:
            return None
        exact, wrong = _ByDocument(), (each for each in self.answers if not each.is_right)
        exact.add([x.owner for x in self.answers], [x.is_right for x in self.answers])
        near = sum(is_near(x.misses, [y in self._figures for y in x.tokens]) for x in wrong)
        return Marks(self._prose.totals(), self._chats.totals(), exact.totals(), near, self._digest)


class _ByDocument:
    def __init__(self) -> None:
        self._amounts: dict[int, float] = defaultdict(float)
        self._counts = Counter[int]()

    def add(self, documents: list[int], amounts: Sequence[float]) -> None:
        self._counts.update(documents)
        for document, amount in zip(documents, amounts, strict=True):
            self._amounts[document] += amount

    def totals(self) -> Totals | None:
        # The loss of a certain answer can round below 0.
        pairs = [(max(0.0, self._amounts[each]), n) for each, n in self._counts.items()]
        if not pairs:
            return None
        return Totals(
            _short(sum(x for x, _ in pairs)),
            sum(n for _, n in pairs),
            _short(sum(x * x for x, _ in pairs)),
            _short(sum(x * n for x, n in pairs)),
            sum(n * n for _, n in pairs),
        )


def _short(value: float) -> float:
    """Rounds to the digits that fp32 has, since the servers store it as text."""
    return float(f"{value:.7g}")
