"""Tells a remark on an answer from a better answer: its words speak of the answer, not the matter.

See journal/bugs/remarks-and-verdicts-in-other-words.md.
"""

import re
from functools import cache
from pathlib import Path

WEIGHTS = Path(__file__).with_name("remark_words.txt")


def is_remark(text: str, answer: str) -> bool:
    """An edit of the answer is none, whatever its words."""
    new, old = _spelling(text), _spelling(answer)
    if 2 * len(new & old) > max(len(new), len(old)):
        return False
    words = words_of(text)
    return not words or sum(_weights().get(word, 0) for word in words) > 0


def words_of(text: str) -> list[str]:
    return re.findall(r"[^\W\d_]+|0", re.sub(r"\d+", "0", text.lower()))


def _spelling(text: str) -> set[str]:
    return {text[at : at + 3] for at in range(len(text) - 2)}


@cache
def _weights() -> dict[str, int]:
    lines = (x.split() for x in WEIGHTS.read_text("utf-8").splitlines() if not x.startswith("#"))
    return {word: int(weight) for weight, *words in lines for word in words}
