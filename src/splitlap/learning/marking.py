"""Adds up a scoring pass by document: the loss of prose and of chats, and the exact answers.

Greedy decoding gives an answer exactly if each of its tokens, the stop too, is the likeliest after
the right ones before it. So the pass that gives the loss can tell, and nothing is generated.
"""

import math
from collections import Counter, defaultdict
from collections.abc import Sequence

import torch
from torch import Tensor

from splitlap.learning.blocks import NO_LOSS
from splitlap.learning.head import Head
from splitlap.protocol.marks import Marks, Totals
from splitlap.protocol.scores import ABSURD_NATS

SURELY_FIRST = math.log(2)  # with a lower loss, a token has most of the odds
NEAR_TOKENS = 6  # a fee or a label fits, and hardly a sentence; see journal/right-answers.md


class Marker:
    def __init__(self, head: Head, digest: str = "") -> None:
        self._head, self._digest = head, digest
        self._prose, self._chats, self._exact = _ByDocument(), _ByDocument(), _ByDocument()
        self.loss, self.tokens, self._near_misses = 0.0, 0, 0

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
        if chat.any():
            answers = chat.nonzero()[:, 0].tensor_split(begins[chat].nonzero()[1:, 0])
            spans = self._wrong_spans(hidden, labels, losses, answers)
            self._exact.add(owners[chat & begins].tolist(), [not each for each in spans])
            self._near_misses += sum(0 < each <= NEAR_TOKENS for each in spans)

    def marks(self) -> Marks | None:
        """None if nothing was scored, or the numbers overflowed."""
        if not self.loss < ABSURD_NATS * self.tokens:
            return None
        totals = self._prose.totals(), self._chats.totals(), self._exact.totals()
        return Marks(*totals, self._near_misses, self._digest)

    def _wrong_spans(
        self, hidden: Tensor, labels: Tensor, losses: Tensor, answers: Sequence[Tensor]
    ) -> list[int]:
        """Measures each answer from its first wrong token to its last, until that is not near.

        Only doubtful tokens go through the head again, and first each answer's worst few.
        """
        doubtful = [each[losses[each] >= SURELY_FIRST] for each in answers]
        worst_first = [each[losses[each].argsort(descending=True)] for each in doubtful]
        wrong, spans = torch.zeros(len(labels), dtype=torch.bool), [0] * len(answers)
        for part in slice(NEAR_TOKENS), slice(NEAR_TOKENS, None):
            asked = torch.zeros_like(wrong)
            for places, span in zip(worst_first, spans, strict=True):
                asked[places[part]] = span <= NEAR_TOKENS
            wrong[asked] = ~self._head.ranks_first(hidden[asked], labels[asked])
            missed = (each[wrong[each]].tolist() for each in answers)
            spans = [each[-1] + 1 - each[0] if each else 0 for each in missed]
        return spans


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
