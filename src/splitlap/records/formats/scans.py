"""Compares the text that a scan was once recognised to have with what its picture shows now."""

import re
import unicodedata
from collections.abc import Iterator
from difflib import SequenceMatcher
from itertools import combinations, compress, pairwise
from typing import Any, NamedTuple

import numpy as np

from splitlap.records.formats import programs

SURE = 90  # of 100; with less confidence, Tesseract may have misread a letter
LIKENESS = 0.75
SHEET = 16_000, 1_500  # pixels, for the words that are tried again
LOOKALIKES = str.maketrans("l1|!0", "iiiio")
SUM = re.compile(r"[$£€]|\d[.,]\d\d")
SHORTEST_LEADER = 2  # of the letters' size
SHORTEST_STROKE = 0.7  # of the letters' size; journal/rendered-pages.md has the rates of each


class Placed(NamedTuple):
    """A word, and where it should be in a picture, in pixels."""

    text: str
    left: float
    right: float
    baseline: float
    size: float

    def cut_from(self, grey: Any, above: float, below: float, beside: float) -> Any:
        """With these margins from its baseline and its ends, as shares of its size."""
        sides = self.baseline, self.baseline, self.left, self.right
        margins = np.array([-above, below, -beside, beside]) * self.size
        top, bottom, left, right = (margins + sides).round().clip(0).astype(int)
        return grey[top:bottom, left:right]


def shown(grey: Any, words: list[Placed]) -> list[bool]:
    """Whether the picture shows each word, with no stroke through it."""
    whole = [word for word in words if not _is_struck(grey, word)]
    grey = _without_leaders(grey, words)
    found = set(compress(whole, _are_read(grey, whole, SURE)))
    # A box or a blot hides its neighbours from Tesseract, so those are tried again by themselves.
    missed = [word for word in whole if word not in found]
    sheet, moved, y = np.full(SHEET, np.median(grey[::9, ::9]), np.uint8), [], 0
    for word in missed:
        room = sheet[y:]
        cutting = word.cut_from(grey, 0.85, 0.25, 0.05)[: len(room), : SHEET[1]]
        room[: len(cutting), : cutting.shape[1]] = cutting
        moved.append(Placed(word.text, 0, cutting.shape[1], y + 0.85 * word.size, word.size))
        y += round(1.5 * word.size) + 1
    found.update(compress(missed, _are_read(sheet[:y], moved, sure=0)))
    found -= set(_unlabelled(words, found))
    return [word in found for word in words]


def _unlabelled(words: list[Placed], found: set[Placed]) -> Iterator[Placed]:
    """The sums and forms' values that have lost every word since the figure or margin before."""
    label: list[Placed] = []
    for before, word in pairwise([*words[:1], *words]):
        if abs(word.baseline - before.baseline) > word.size / 2:
            label = []
        if any(map(str.isdigit, word.text)):
            is_value = (
                SUM.search(word.text) or word.left - before.right > SHORTEST_LEADER * word.size
            )
            if is_value and label and found.isdisjoint(label):
                yield word
            label = []
        elif letters(word.text):
            label.append(word)


def _without_leaders(grey: Any, words: list[Placed]) -> Any:
    """Tesseract takes a row of dots for small letters, and then misreads the rest of its line."""
    grey, paper = grey.copy(), np.median(grey[::9, ::9])
    for word, following in pairwise([*words, *words[-1:]]):
        is_level = abs(following.baseline - word.baseline) < word.size / 2
        reach = word._replace(right=max(word.right, following.left if is_level else 0))
        low, high = reach.cut_from(grey, 0.25, 0.15, 0), reach.cut_from(grey, 0.7, -0.25, 0)
        is_clear = np.pad((high > 0.75 * paper).all(0), 1)
        for start, end in np.flatnonzero(np.diff(is_clear)).reshape(-1, 2):
            if end - start > SHORTEST_LEADER * word.size:
                serif = round(word.size / 8)
                low[:, start + serif : end - serif] = paper
    return grey


def _are_read(grey: Any, words: list[Placed], sure: int) -> Iterator[bool]:
    seen = programs.recognised(grey) if words else []
    x, y, width, height = np.array([box for *_, box in seen]).reshape(-1, 4).T
    for word in words:
        is_level = (y < word.baseline) & (y + height > word.baseline - word.size / 2)
        near = np.flatnonzero(is_level & (x < word.right) & (x + width > word.left))
        yield _is_read(word.text, [seen[at][:2] for at in near], sure)


def letters(word: str) -> str:
    """Without its accents, capitals and punctuation."""
    return "".join(filter(str.isalnum, unicodedata.normalize("NFKD", word))).lower()


def _is_read(text: str, near: list[tuple[str, float]], sure: int) -> bool:
    """Two readings may differ in their spaces and punctuation, but in no digit."""
    if not (word := letters(text).translate(LOOKALIKES)):
        return True
    for start, end in combinations(range(len(near) + 1), 2):
        read = letters("".join(said for said, _ in near[start:end]).lower().translate(LOOKALIKES))
        is_sure = min(confidence for _, confidence in near[start:end]) >= sure
        is_like = word in read or SequenceMatcher(None, word, read).ratio() >= LIKENESS
        if word == read or (is_like and not is_sure and not any(map(str.isdigit, text))):
            return True
    return False


def _is_struck(grey: Any, word: Placed) -> bool:
    """Whether unbroken, nearly level ink runs through its small letters from end to end."""
    area = word.cut_from(grey, 0.5, -0.1, -0.1)
    if (
        not (area.size and letters(word.text)[1:])
        or word.right - word.left < SHORTEST_STROKE * word.size
    ):
        return False
    ink = area < (int(area.min()) + int(area.max())) / 2
    reached = np.ones(len(ink), bool)
    for at in range(0, ink.shape[1], 4):
        reached = np.convolve(reached, np.ones(3, bool))[1:-1] & ink[:, at : at + 4].all(1)
    return bool(reached.any())
