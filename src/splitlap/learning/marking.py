"""Adds up a scoring pass by document: the loss of prose and of chats, and the exact answers.

Greedy decoding gives an answer exactly if each of its tokens, the stop too, is the likeliest after
the right ones before it. So the pass that gives the loss can tell, and nothing is generated.
"""

import math
import re
from collections import Counter, defaultdict
from collections.abc import Container, Mapping, Sequence

import torch
from torch import Tensor

from splitlap.learning.blocks import NO_LOSS
from splitlap.learning.head import Head
from splitlap.protocol.marks import Marks, Totals
from splitlap.protocol.scores import ABSURD_NATS

SURELY_FIRST = math.log(2)  # with a lower loss, a token has most of the odds
NEAR_TOKENS = 6  # a fee or a label fits, and hardly a sentence; see journal/verdict-by-office.md
PLAIN_MISSES = 8  # in a row: of answers of which half are fixed, one sample in 256 begins so
NEAR_SHARE = 1 / 3  # of its tokens: a free-form answer has about half wrong


def figure_tokens(vocabulary: Mapping[str, int]) -> frozenset[int]:
    return frozenset(token for name, token in vocabulary.items() if re.search(r"[0-9]\Z", name))


def is_near(wrong: Sequence[bool], is_figure: Sequence[bool]) -> bool:
    """Tells whether a wrong answer has the wording of the right one, as a fixed answer does.

    A number counts as one token, since many tokenizers give each digit its own.
    """
    words: list[bool] = []
    for at, is_wrong in enumerate(wrong):
        if at and is_figure[at] and is_figure[at - 1]:
            words[-1] |= is_wrong
        else:
            words.append(is_wrong)
    places = [at for at, is_wrong in enumerate(words) if is_wrong]
    return places[-1] - places[0] < NEAR_TOKENS or len(places) <= NEAR_SHARE * len(words)


class Marker:
    of_base = False  # whether its micro-batches are to go through the base model

    def __init__(
        self,
        head: Head,
        digest: str = "",
        figures: Container[int] = (),
        repeated: Container[tuple[int, ...]] = (),
    ) -> None:
        """`figures` are the tokens of numbers. The `repeated` answers are known to be fixed."""
        self._head, self._digest, self._figures, self._repeated = head, digest, figures, repeated
        self._prose, self._chats, self._exact = _ByDocument(), _ByDocument(), _ByDocument()
        self.loss, self.tokens, self._near_misses, self._repeats_missed = 0.0, 0, 0, 0

    @torch.no_grad()
    def add(self, output: Tensor, labels: Tensor, opens: Tensor, owners: Tensor) -> None:
        """Takes one micro-batch. `owners` numbers the document of each label."""
        labelled = labels != NO_LOSS
        begins = (labelled & ~torch.constant_pad_nd(labelled, (1, -1)))[labelled]
        hidden, labels, owners = output[labelled], labels[labelled], owners[labelled]
        losses, chat = self._head.loss(hidden, labels)[0], (opens.cumsum(1) > 0)[labelled]
        self.loss, self.tokens = self.loss + float(losses.sum()), self.tokens + len(labels)
        self._prose.add(owners[~chat].tolist(), losses[~chat].tolist())
        self._chats.add(owners[chat].tolist(), losses[chat].tolist())
        if not chat.any():
            return
        wrong = chat & (losses >= SURELY_FIRST)  # only these go through the head again
        if wrong.any():
            wrong[wrong.clone()] = ~self._head.ranks_first(hidden[wrong], labels[wrong])
        answers = chat.nonzero()[:, 0].tensor_split(begins[chat].nonzero()[1:, 0])
        self._exact.add(owners[chat & begins].tolist(), [not wrong[x].any() for x in answers])
        for places in (each for each in answers if wrong[each].any()):
            tokens = tuple(labels[places].tolist())
            if tokens in self._repeated:
                self._repeats_missed += 1
            elif is_near(wrong[places].tolist(), [each in self._figures for each in tokens]):
                self._near_misses += 1

    @property
    def shows_free_form(self) -> bool:
        """Tells whether so many answers are neither right nor near that more would add nothing."""
        exact = self._exact.totals()
        has_fixed = self._near_misses or self._repeats_missed
        return bool(exact and exact.n >= PLAIN_MISSES and not (exact.x or has_fixed))

    def marks(self) -> Marks | None:
        """None if nothing was scored, or the numbers overflowed."""
        if not self.loss < ABSURD_NATS * self.tokens:
            return None
        totals = self._prose.totals(), self._chats.totals(), self._exact.totals()
        return Marks(*totals, self._near_misses, self._digest, self._repeats_missed)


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
