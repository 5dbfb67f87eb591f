"""Finds the uncommon words that are names throughout an office's text.

A client who is missed in one note of a hundred would still be learnt. So a word is a name
everywhere if the detector takes it for a person's in a third of its uses.

A part of a large folder is replaced before the rest is searched. Its words are looked up in the
rest: in every window that has them, or in a sample of many. In a sample, a lower share is enough.
"""

from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Iterator
from heapq import nsmallest
from zlib import crc32

from splitlap.records.pseudonyms.detector import Detector, windows
from splitlap.records.pseudonyms.finding import LIKELY, NO_TAG
from splitlap.records.pseudonyms.words import WORD, fold, is_common

USES_A_NAME, SAMPLED_USES_A_NAME = 3, 24
SAMPLE = 16  # windows

Texts = Callable[[], Iterable[str]]


def uncommon_words(texts: Iterable[str]) -> set[str]:
    written = set[str]()
    for text in texts:
        written.update(WORD.findall(text))
    return {key for key in map(fold, written) if len(key) > 2 and not is_common(key)}


class Recurring:
    def __init__(self, detector: Detector) -> None:
        self._detector = detector
        self._uses = Counter[tuple[str, bool]]()  # by word, and whether it was taken for a name

    def count(self, texts: Iterable[str]) -> set[str]:
        """Takes each tagged text once, and returns their uncommon words."""
        self._uses.update(uses := self._uses_in(texts))
        return {key for key, _ in uses}

    def among(self, keys: set[str], rest: Texts, tag: Callable[[Iterable[str]], None]) -> set[str]:
        """Finds the names among these words. `rest` gives the texts that are not yet counted."""

        def marked() -> Iterator[tuple[int, str]]:
            return ((crc32(each.encode()), each) for text in rest() for _, each in windows(text))

        places = defaultdict(list)
        for mark, window in marked():
            for key in keys.intersection(map(fold, WORD.findall(window))):
                places[key].append(mark)
        drawn = {mark for marks in places.values() for mark in nsmallest(SAMPLE, set(marks))}
        tag(sample := [window for mark, window in marked() if mark in drawn])
        uses = self._uses + self._uses_in(sample)

        def is_name(key: str) -> bool:
            most = USES_A_NAME if drawn.issuperset(places.get(key, ())) else SAMPLED_USES_A_NAME
            return most * uses[key, True] >= uses[key, True] + uses[key, False] > 0

        return set(filter(is_name, keys))

    def _uses_in(self, texts: Iterable[str]) -> Counter[tuple[str, bool]]:
        uses = Counter[tuple[str, bool]]()
        for text in texts:
            tags, keys = self._detector.tags(text), uncommon_words([text])
            for word in WORD.finditer(text):
                if (key := fold(word[0])) in keys:
                    uses[key, tags.get(word.start(), NO_TAG).person >= LIKELY] += 1
        return uses
