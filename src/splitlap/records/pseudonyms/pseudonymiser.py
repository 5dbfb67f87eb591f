"""Replaces the identifiers in the documents of one segment of an office's text.

It reads them twice. The first reading finds the names that recur. The second replaces them,
afresh in each document.
"""

import hmac
import re
from bisect import bisect_left, bisect_right
from collections import Counter
from collections.abc import Callable, Iterable, Iterator, Sequence
from dataclasses import replace
from functools import partial

from splitlap.records.pseudonyms import words
from splitlap.records.pseudonyms.births import has_bound
from splitlap.records.pseudonyms.cells import Layout
from splitlap.records.pseudonyms.detector import Detector
from splitlap.records.pseudonyms.finding import MOSTLY_WORDS, Known, find, is_distinctive
from splitlap.records.pseudonyms.kept_words import KeptWords
from splitlap.records.pseudonyms.labels import Chats, find_labels, is_label
from splitlap.records.pseudonyms.patterns import Kind, Span
from splitlap.records.pseudonyms.recurring import Recurring, Texts, uncommon_words
from splitlap.records.pseudonyms.repeated import agreeing
from splitlap.records.pseudonyms.shapes import Claims
from splitlap.records.pseudonyms.surrogates import Surrogates
from splitlap.records.pseudonyms.tables import may_be_sums

SUFFIXES = words.word_set("esq jr sr qc kc et al")
BOUND = "has a date that may be a rule's or a birth's, and is replaced as a birth's; check it"
FIGURE = (
    "has a table's figure that may be a sum, and is replaced as a reference; give sums their "
    "currency; check it"
)


class Pseudonymiser:
    def __init__(
        self, detector: Detector, listed: Known, key: bytes, kept: Iterable[str] = ()
    ) -> None:
        self._kept = KeptWords(kept, listed)
        self._detector, self._key = detector, key
        self._known, self._listed, self._recurring = listed, listed.words, Recurring(detector)
        self._labels: dict[bytes, set[str]] = {}  # the words that stay, by their chat's digest
        self.replaced: Counter[tuple[str, str]] = Counter()
        self.doubts: list[str] = []  # what to report of the document that was replaced last
        self.words: list[str] = []  # that were replaced in it

    def study(
        self, texts: Texts, cores: int, advance: Callable[[int], object], rest: Texts = tuple
    ) -> None:
        """Searches the strings that are to be replaced next. `rest` gives those of later parts."""
        self._detector.study(texts(), cores, advance)
        self._rest = rest
        self._tag = partial(self._detector.study, cores=cores, advance=lambda _: advance(0))
        self._settle(self._recurring.count(texts()))

    def keep_labels(self, chats: Chats, texts: Texts) -> dict[bytes, str]:
        """Spares closed sets of answers. Returns what to report of a chat, by its digest."""

        def study(some: Texts) -> None:
            self._tag(Layout(text).text for text in some())
            self._settle(uncommon_words(some()))

        listed = self._listed.keys() | self._known.seldom
        self._labels, told = find_labels(chats, texts, self.spans, study, self._detector, listed)
        return told

    def _settle(self, keys: set[str]) -> None:
        """Decides which of these words are names wherever they stand."""
        names = self._known.words.keys() - keys | self._recurring.among(keys, self._rest, self._tag)
        self._known = replace(self._known, words=dict.fromkeys(names, Kind.PERSON) | self._listed)

    def spans(self, texts: list[str]) -> list[list[Span]]:
        return self.spans_in([Layout(x, (), y) for x, y in zip(texts, ["", *texts], strict=False)])

    def spans_in(
        self, layouts: list[Layout], claims: list[Claims] | None = None
    ) -> list[list[Span]]:
        """It is their `punctuated` text that must have been studied."""
        tags = [self._detector.tags(layout.punctuated) for layout in layouts]
        texts = [layout.text for layout in layouts]
        found = map(self._kept.without, texts, find(layouts, tags, self._known, claims))
        return list(map(self._kept.without, texts, agreeing(layouts, list(found))))

    def replace(
        self,
        layouts: list[Layout],
        shown: list[Sequence[tuple[int, int]]],
        document: bytes,
        claims: list[Claims] | None = None,
    ) -> list[str]:
        """`layouts` are all the strings of one document, and `document` is its digest.

        Of each, only the stretches that are `shown` are returned. The rest is context.
        Their `claims` may have been found ahead.
        """
        labels = self._labels.get(document, set())
        texts = [layout.text for layout in layouts]
        spans = [
            [span for span in found if not is_label(text, span, labels)]
            for text, found in zip(texts, self.spans_in(layouts, claims), strict=True)
        ]
        surrogates = Surrogates(hmac.digest(self._key, document, "sha256"), texts, spans)
        has_figure = any(
            {span[:2] for span in found}.intersection(may_be_sums(layout))
            for layout, found in zip(layouts, spans, strict=True)
        )
        self.doubts = [BOUND] * has_bound(texts, spans) + [FIGURE] * has_figure
        each = zip(texts, spans, strict=True)
        self.words = sorted({text[x.start : x.end] for text, found in each for x in found})

        def pieces(
            read: Layout, own: Sequence[tuple[int, int]], found: list[Span]
        ) -> Iterator[str]:
            text, written, ends = read.text, read.written, [span.end for span in found]
            for done, end in own:
                for span in found[bisect_right(ends, done) : bisect_left(found, (end,))]:
                    span = span._replace(start=max(done, span.start), end=min(end, span.end))
                    self.replaced[span.kind.value, text[span.start : span.end]] += 1
                    yield written[done : span.start] + surrogates.of(text, span)
                    done = span.end
                yield written[done:end]

        return ["".join(pieces(*each)) for each in zip(layouts, shown, spans, strict=True)]


def known_names(lines: Iterable[str]) -> Known:
    """From the office's own list. Each name counts whole, and so does each word of it."""
    known = Known()
    for line in lines:
        keys = words.keys_of(line)
        known.codes.update(map(words.fold, words.CODE.findall(line)))
        firm = len(keys) > 1 and keys[-1] in words.TRADES
        kind = Kind.ORGANISATION if firm else Kind.PERSON
        own = [key for key in keys if len(key) > 1 and is_distinctive(key, kind)]
        known.words |= {key: known.words.get(key, kind) for key in own}
        # The words of Acme Home Services or Kent County Council are mostly not theirs alone.
        person = kind is Kind.PERSON and words.PUBLIC_BODIES.isdisjoint(keys)
        known.listed.update(
            key for key in own if person or not (words.is_common(key) or key in words.regions())
        )
        if person:
            is_titled = bool(keys) and keys[0] in words.TITLES and "," not in line
            own = [key for key in keys[is_titled and len(keys) > 1 :] if key[1:]]
            known.seldom |= (words.NEVER | MOSTLY_WORDS).intersection(own)
            first = words.keys_of(re.split("[,(]", line)[0])
            known.surnames.update([key for key in first if key not in SUFFIXES][-1:])
        if keys:
            known.phrases[keys] = kind
    return known
