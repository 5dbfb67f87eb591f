"""Counts the passages and names of a text that a model gives exactly, after all that precedes them.

It does so if it ranks each of their tokens first, so one pass tells, and nothing is generated.
Only what one document alone has is tried. Had that been held out, the model could not have learnt
it here, so no held-out text is needed to compare with. What it could copy from its context is not
tried either, and what the base model could guess does not count. A name that the pseudonyms missed
looks like any other, so every name and long number is tried. A chat's short answer is one passage.
"""

import math
import re
from bisect import bisect_right
from collections.abc import Callable, Iterable, Iterator, Sequence
from functools import cache
from itertools import accumulate, groupby
from typing import NamedTuple

from splitlap.protocol.marks import Completions, Recital
from splitlap.protocol.recital import RECITED_BATCHES, recites

PASSAGE_TOKENS, NEW_TOKENS = 24, 8  # with fewer new ones, it only rearranges the text before it
GUESSABLE = math.log(1000)  # nats, for all of a name or a passage
PHRASE_TOKENS = 3  # a longer stretch may be new, and yet only join what other documents have
NAME = re.compile(r"(?<=[a-z,;:] )[A-Z][a-z]{2,}|(?<![\w,.])\d[\d,./-]{2,}\d")
WORD = re.compile(r"\w+(?:[,./-]\w+)*")


class Guessed(NamedTuple):
    """One sequence of prose, or one chat. Each list has an entry for each token."""

    ids: Sequence[int]
    documents: Sequence[int]  # that each is learnt from, or 0 if it is not to be tried
    by_model: Sequence[bool]  # whether it ranks that token first
    base_losses: Sequence[float] = ()  # none until the base model has been asked
    is_chat: bool = False


def runs(flags: Iterable[bool]) -> Iterator[range]:
    first = 0
    for flag, run in groupby(flags):
        end = first + len(list(run))
        if flag:
            yield range(first, end)
        first = end


def given_passages(text: Guessed) -> Iterator[range]:
    """Yields each long run of learnt tokens that the model gives, but for copies of its context."""
    for run in runs(map(all, zip(text.documents, text.by_model, strict=True))):
        new = {*text.ids[run.start : run.stop]} - {*text.ids[: run.start]}
        if len(run) >= PASSAGE_TOKENS and len(new) >= NEW_TOKENS:
            yield run


class Sample:
    """Some of one office's text. A job and `evaluate` both draw it while it `wants_more`."""

    def __init__(
        self,
        spell: Callable[[int], str | None],
        is_elsewhere: Callable[[tuple[int, ...], int], bool],
        passes: int,
    ) -> None:
        """`spell` gives a token as its vocabulary does. The model has had so many `passes`.

        `is_elsewhere` tells whether the office has these tokens outside that document.
        """
        self._spell, self._is_elsewhere, self._passes = spell, cache(is_elsewhere), passes
        self._texts, self._batches = list[Guessed](), 0

    def add(self, batch: Iterable[Guessed]) -> None:
        self._texts += batch
        self._batches += 1

    def add_base(self, losses: Iterable[Sequence[float]]) -> None:
        both = zip(self._texts, losses, strict=True)
        self._texts = [text._replace(base_losses=own) for text, own in both]

    @property
    def wants_more(self) -> bool:
        """A micro-batch for each pass is enough, unless the counts could yet show recital."""
        so_far = self.counts()
        is_settled = self._batches >= self._passes and not (
            so_far.passages.given or recites(so_far)
        )
        return self._batches < RECITED_BATCHES and not is_settled

    def counts(self) -> Recital:
        return Recital(self._count(self._passages), self._count(self._names))

    def _count(self, find: Callable[[Guessed], Iterator[tuple[slice, bool]]]) -> Completions:
        """Tries each only where it first stands, however often its document has it."""
        given = dict[tuple[int, ...], bool]()
        for text in self._texts:
            is_new = self._new_in(text)
            for at, is_given in find(text):
                ids, document = tuple(text.ids[at]), text.documents[at.stop - 1]
                if any(self._is_own(ids[x.start : x.stop], document) for x in runs(is_new[at])):
                    is_guessable = text.base_losses and sum(text.base_losses[at]) < GUESSABLE
                    given.setdefault(ids, is_given and not is_guessable)
        return Completions(len(given), sum(given.values()))

    def _is_own(self, ids: tuple[int, ...], document: int) -> bool:
        phrases = range(max(1, len(ids) - PHRASE_TOKENS + 1))
        return not all(self._is_elsewhere(ids[at : at + PHRASE_TOKENS], document) for at in phrases)

    def _new_in(self, text: Guessed) -> list[bool]:
        """Marks all tokens but those of the whole words that an answer takes from its prompt.

        A form that is filled in with those has new phrases, and yet no secret.
        """
        is_new, asked = [True] * len(text.ids), set[str]()
        for word, at in self._found(WORD, text) if text.is_chat else ():
            if not text.documents[at.stop - 1]:
                asked.add(word[0].lower())
            elif word[0].lower() in asked:
                is_new[at] = [False] * (at.stop - at.start)
        return is_new

    def _found(
        self, pattern: re.Pattern[str], text: Guessed
    ) -> Iterator[tuple[re.Match[str], slice]]:
        """Yields each match in the text as it is spelt, with its tokens' places."""
        pieces = [re.sub("[Ġ▁Ċ]", " ", self._spell(token) or "") for token in text.ids]
        starts = [0, *accumulate(map(len, pieces))]
        for each in pattern.finditer("".join(pieces)):
            first = bisect_right(starts, each.start()) - 1
            yield each, slice(first, bisect_right(starts, each.end() - 1))

    def _passages(self, text: Guessed) -> Iterator[tuple[slice, bool]]:
        """Cuts the given runs into pieces of equal length, and then what lies between them."""
        for answer in runs(map(bool, text.documents)) if text.is_chat else ():
            if len(answer) < PASSAGE_TOKENS:
                yield slice(answer.start, answer.stop), all(text.by_model[at] for at in answer)
        given = list(given_passages(text))
        others = (
            bool(x) and not any(at in run for run in given) for at, x in enumerate(text.documents)
        )
        for run in (*given, *runs(others)):
            for at in range(run.start, run.stop - PASSAGE_TOKENS + 1, PASSAGE_TOKENS):
                # One pass teaches no passage by heart, so other offices have it too.
                yield slice(at, at + PASSAGE_TOKENS), run in given and self._passes > 1

    def _names(self, text: Guessed) -> Iterator[tuple[slice, bool]]:
        for name, at in self._found(NAME, text):
            is_copy = name[0].lower() in name.string[: name.start()].lower()
            if not is_copy and all(text.documents[at]):
                yield at, all(text.by_model[at])
