"""Word prints comments and tracked changes as balloons, in a pane to the right of the page."""

import re
from statistics import median

from splitlap.records.formats.pdf_columns import Word, rows

FIRST_WORDS = ("Comment", "Commented", "Deleted:", "Formatted", "Formatted:", "Moved")
LABEL = re.compile(r"(?:Comment(?:ed)?|Moved \S+) \[[^]]{1,20}]|Deleted:|Formatted(?::| Table)")


def without_balloons(words: list[Word]) -> list[Word]:
    """The pane opens with a balloon's label, has smaller letters, and no word reaches into it."""
    for edge in sorted({word.left - word.size for word in words if word.text in FIRST_WORDS}):
        page = [word for word in words if word.right < edge]
        pane = [word for word in words if word.left > edge]
        if (
            page
            and len(page) + len(pane) == len(words)
            and LABEL.match(" ".join(word.text for word in rows(pane)[0]))
            and median(word.size for word in pane) < median(word.size for word in page)
        ):
            return page
    return words
