"""Spares the words and phrases that an office has listed as naming nobody."""

import re
from collections.abc import Iterable

from splitlap.records.pseudonyms.finding import Known
from splitlap.records.pseudonyms.patterns import Span
from splitlap.records.pseudonyms.words import TITLES, fold, word_before

TOKEN = re.compile(r"(?:[^\W_][\u0300-\u036f]*)+")


class KeptWords:
    """Where the office's two lists disagree, the safe one wins: a listed name is replaced."""

    def __init__(self, lines: Iterable[str], listed: Known) -> None:
        names = {*listed.words, *listed.seldom, *listed.codes}
        phrases = (tuple(map(fold, TOKEN.findall(line))) for line in lines)
        self._phrases = {each for each in phrases if each and names.isdisjoint(each)}
        self._lengths = {len(each) for each in self._phrases}

    def without(self, text: str, spans: list[Span]) -> list[Span]:
        """A span stays only if all of it is listed, so "Price" spares no "Ann Price"."""
        if not (self._phrases and spans):
            return spans
        tokens, is_other = list(TOKEN.finditer(text)), bytearray(len(text))
        keys, kept = [fold(token[0]) for token in tokens], set[int]()
        for length in self._lengths:
            for at, token in enumerate(tokens):
                is_listed = tuple(keys[at : at + length]) in self._phrases
                if is_listed and word_before(text, token.start()) not in TITLES:
                    kept.update(range(at, at + length))
        for token in (token for at, token in enumerate(tokens) if at not in kept):
            is_other[token.start() : token.end()] = b"\1" * len(token[0])
        return [span for span in spans if any(is_other[span.start : span.end])]
