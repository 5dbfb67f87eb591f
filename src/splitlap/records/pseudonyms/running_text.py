"""Reads a text without its layout: a form's blanks, a transcript's line numbers, and wrapping."""

import re
from collections.abc import Iterator
from itertools import pairwise

from splitlap.records.pseudonyms.cells import BORDER, LINE
from splitlap.records.pseudonyms.tables import Lead

LINE_NUMBER = re.compile(r"[ >]*(?:(\d{1,2})(?:[ \t]+|$))?", re.MULTILINE)
# Words with single spaces, up to a blank or a row of dots.
LETTER = r"(?:[^\s_….]|(?<!\.)(?<!\.\ )\.(?!\ ?\.))"
STRETCH = re.compile(rf"{LETTER}+(?:\ {LETTER}+)*|\t")
JOINS = "/-"
ENDED = re.compile(r"(?:[?!:]|(?<!\b[A-Z])(?<!\b[A-Z][a-z])\.)[\"'\u201d)]?\s*\Z")
OPENS_ENTRY = re.compile(r"[QA][.:]|[QA]\s\s|[A-Z][\w .]{0,30}:|\(?\w{1,2}[.)]\s|[-•*]\s")
# A line of a bill or of a table of contents. Its figure is a sum or a page.
ITEM_AND_FIGURE = re.compile(
    r"""\b(?:claim|invoice|loan|on\ account|title|index|application|the\ case|public\ policy)
    [ .…]{3,200}\d{1,4}\s*\Z""",
    re.VERBOSE | re.IGNORECASE,
)
SHORTEST_WRAPPED = 30  # characters, with the word that did not fit


def running(text: str) -> Iterator[Lead]:
    """Each stretch of words, after what parts it from the one before."""
    lines = list(LINE.finditer(text))
    margins = [LINE_NUMBER.match(text, *line.span()) for line in lines]
    numbers = [int(margin[1]) for margin in margins if margin and margin[1]]
    counted = {x for pair in pairwise(numbers) if pair[0] + 1 == pair[1] for x in pair}
    above, last, breaks = "", "", ""
    for line, margin in zip(lines, margins, strict=True):
        is_margin = margin and (not margin[1] or int(margin[1]) in counted)
        start = margin.end() if margin and is_margin else line.start()
        said = text[start : line.end()]
        is_item = ITEM_AND_FIGURE.search(said)
        for stretch in STRETCH.finditer(text, start, line.end()):
            is_joined = last in JOINS or stretch[0][0] in JOINS
            goes_on = not breaks or (breaks == "\n" and _wraps(above, said))
            yield ("" if is_joined else " ") if goes_on else breaks, stretch.span()
            last, breaks = stretch[0][-1], ";" if is_item else ""
        if line[0].strip() or not counted:  # a transcript may be double-spaced
            above, breaks = said, breaks + "\n"


def _wraps(above: str, line: str) -> bool:
    is_full = len(above) + len(line.split(" ", 1)[0]) >= SHORTEST_WRAPPED
    is_apart = ENDED.search(above[-8:]) or OPENS_ENTRY.match(line) or BORDER.search(above + line)
    return is_full and not is_apart
