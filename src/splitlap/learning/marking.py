"""Adds up a scoring pass by document: the loss of prose and of chats, and the exact answers.

Greedy decoding gives an answer exactly if each of its tokens, the stop too, is the likeliest after
the right ones before it. So the pass that gives the loss can tell, and nothing is generated.
"""

import math
import re
from collections import Counter, defaultdict
from collections.abc import Callable, Container, Iterable, Iterator, Mapping, Sequence
from functools import partial
from itertools import pairwise
from typing import Literal, NamedTuple

import torch
from torch import Tensor

from splitlap.learning.blocks import NO_LOSS
from splitlap.learning.head import Head
from splitlap.protocol.marks import Marks, Totals
from splitlap.protocol.scores import ABSURD_NATS

SURELY_FIRST = math.log(2)  # with a lower loss, a token has most of the odds
NEAR_TOKENS = 6  # a fee or a label fits, and hardly a sentence; see journal/verdict-by-office.md
PLAIN_MISSES = 8  # in a row: of answers of which half are fixed, one sample in 256 begins so
LONG_TOKENS = 32  # of an answer. A few facts may lie among any number of shorter ones
NEAR_SHARE = 1 / 3  # of its tokens: a free-form answer has about half wrong
FREE_FORM = -1.0  # in place of the doubt of a chat that has no fixed answer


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


class Answer(NamedTuple):
    owner: int
    tokens: tuple[int, ...]
    state: Literal["right", "missed", "near", "reworded", "free-form"]
    doubt: float  # the odds that the model fails to give it: 1 only if it is wrong


class Key(NamedTuple):
    """What tells an office's fixed answers from free-form ones."""

    figures: Container[int] = ()  # the tokens of numbers
    fixed: Container[tuple[int, ...]] = ()  # the answers that are known to be
    free_form: Container[int] = ()  # likewise, by their hashes
    # Of an owner's answer and its wrong tokens: whether those are only a choice of words.
    is_reworded: Callable[[int, tuple[int, ...], list[bool]], bool] | None = None

    def answers(
        self, labels: Tensor, owners: Tensor, losses: Tensor, wrong: Tensor
    ) -> Iterator[Answer]:
        """Judges a micro-batch's answers. The last two have an entry for each label."""
        labelled = labels != NO_LOSS
        begins = (labelled & ~torch.constant_pad_nd(labelled, (1, -1)))[labelled]
        edges = [*begins.nonzero()[:, 0].tolist(), len(begins)]
        columns = [x.tolist() for x in (labels[labelled], owners[labelled], losses, wrong)]
        for start, end in pairwise(edges):
            tokens, (owner, *_), nats, misses = (each[start:end] for each in columns)
            answer = partial(Answer, owner, said := tuple(tokens))
            if hash(said) in self.free_form:
                yield answer("free-form", FREE_FORM)
            elif not any(misses):
                yield answer("right", min(0.99, 1 - math.exp(-max(0, sum(nats)))))
            elif said in self.fixed:
                yield answer("missed", 1)
            elif not is_near(misses, [each in self.figures for each in said]):
                yield answer("free-form", FREE_FORM)
            elif self.is_reworded and self.is_reworded(owner, said, misses):
                yield answer("reworded", FREE_FORM)
            else:
                yield answer("near", 1)


def settled(answers: Sequence[Answer]) -> list[Answer]:
    """Decides on reworded answers, by whether the office's own wording can be foreseen.

    If the model has it for most answers of such length, the word is likelier a label than a choice.
    """
    shortest = min((len(x.tokens) for x in answers if x.state == "reworded"), default=0)
    states = Counter(each.state for each in answers if len(each.tokens) >= shortest)
    if states["reworded"] > states["right"]:
        return [x._replace(state="free-form") if x.state == "reworded" else x for x in answers]
    return [x._replace(state="near", doubt=1) if x.state == "reworded" else x for x in answers]


def doubts_of(answers: Iterable[Answer]) -> dict[int, float]:
    """Gives each owner the doubt of its worst fixed answer."""
    return {each.owner: each.doubt for each in sorted(answers, key=lambda each: each.doubt)}


class Marker:
    of_base = False  # whether its micro-batches are to go through the base model

    def __init__(self, head: Head, digest: str = "", key: Key | None = None) -> None:
        self._head, self._digest, self._key = head, digest, key or Key()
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
        wrong = chat & (losses >= SURELY_FIRST)  # only these go through the head again
        if wrong.any():
            wrong[wrong.clone()] = ~self._head.ranks_first(hidden[wrong], tokens[wrong])
        of_chats = labels.where(in_chat, NO_LOSS)
        self.answers += self._key.answers(of_chats, owners, losses[chat], wrong[chat])

    @property
    def shows_free_form(self) -> bool:
        """Tells whether so many long answers are free-form that longer ones would add nothing."""
        last = self.answers[-PLAIN_MISSES:]
        return (
            sum(x.state == "free-form" and len(x.tokens) > LONG_TOKENS for x in last)
            == PLAIN_MISSES
        )

    def marks(self) -> Marks | None:
        """None if nothing was scored, or the numbers overflowed."""
        if not self.loss < ABSURD_NATS * self.tokens:
            return None
        exact, states = _ByDocument(), Counter(each.state for each in settled(self.answers))
        exact.add([x.owner for x in self.answers], [x.state == "right" for x in self.answers])
        totals = self._prose.totals(), self._chats.totals(), exact.totals()
        return Marks(*totals, states["near"], self._digest, states["missed"])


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
