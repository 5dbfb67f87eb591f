"""Takes out of a word processor's text the words that a drawn line crosses on its printed pages.

The pages only ever remove words, since LibreOffice prints some that Word conceals.
"""

import re
from difflib import SequenceMatcher
from itertools import pairwise

from splitlap.records.formats import pdf
from splitlap.records.formats.scans import letters

SHORTEST_MATCHES = 16, 8, 4, 4, 2, 2, 1  # words, in each round


def uncrossed(text: str, printed: bytes) -> str:
    """`printed` is the same file as a PDF."""
    laid = [(letters(word), is_crossed) for word, is_crossed in pdf.crossings(printed)]
    crossed = [word for word, is_crossed in laid if is_crossed]
    if not crossed:
        return text
    pieces = re.split(r"(\S+ ?)", text)
    unseen = [at for at, piece in enumerate(pieces) if letters(piece)]
    shown = [word for word, is_crossed in laid if word and not is_crossed]
    for least in SHORTEST_MATCHES:  # notes and boxes are printed in another order, so match later
        matcher = SequenceMatcher(None, [letters(pieces[at]) for at in unseen], shown)
        changes = [
            x for kind, *x in matcher.get_opcodes() if kind != "equal" or x[1] - x[0] < least
        ]
        unseen = [at for start, end, _, _ in changes for at in unseen[start:end]]
        shown = [word for _, _, start, end in changes for word in shown[start:end]]
    broken = {a + b for (a, one), (b, other) in pairwise(laid) if one or other}  # at a line's end
    gone = broken.union(crossed)
    for at in unseen:
        if letters(pieces[at]) in gone:
            pieces[at] = ""
    return "".join(pieces)
