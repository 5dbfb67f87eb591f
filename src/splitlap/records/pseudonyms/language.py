"""Finds text that is not English, in which the detector would miss names."""

import re
from functools import cache, lru_cache
from typing import Any

from splitlap.records.pseudonyms import words

# A sentence ends at a full stop, or with its line unless that is only wrapped.
SENTENCE = re.compile(r"(?s).+?(?:(?<=\w{3})[.?!]\s+|(?<![a-z,])\n|\n(?![a-z])|\Z)")
PARAGRAPH = re.compile(r"(?s).+?(?:\n\n|\Z)")
GONE = "\0"  # which tidy text never has
NOT_WORDS = re.compile(r"\S{0,64}[\d/@_]\S{0,200}")
FEWEST_WORDS = 4
FEWEST_STRANGE = 3
MOST_COMMON = 0.55  # of its words; shorthand is hard to identify, but has more English ones
MARGIN = 8  # nats by which another language must beat English
FEWEST_OTHER_LETTERS = 8  # more than a name in another script has


def english_lines(lines: list[str]) -> list[str]:
    """What is left of each line of one text. One that keeps any words keeps its end too.

    Whole paragraphs are judged as well, since short sentences say too little.
    """

    def blanked(match: re.Match[str]) -> str:
        return GONE * len(match[0]) if _is_foreign(match[0].replace(GONE, "")) else match[0]

    text, kept, end = PARAGRAPH.sub(blanked, SENTENCE.sub(blanked, "".join(lines))), [], 0
    for line in lines:
        start, end = end, end + len(line)
        left = line if text[start:end] == line else text[start:end].replace(GONE, "")
        if left != line:
            left = left.rstrip() + line[len(line.rstrip()) :] if left.strip() else ""
        kept.append(left)
    return kept


@lru_cache(maxsize=2**16)
def _weighed(piece: str) -> tuple[int, int, int, int, list[str]]:
    """Counts what stands between two spaces.

    That is its letters, those of other scripts, its telling words and the common ones of those.
    Last come its words that are no names, since names say nothing of the language around them.
    """
    found = words.WORD.findall(NOT_WORDS.sub(" ", piece))
    other = sum(len(word) for word in found if not words.is_latin(words.fold(word)))
    plain = [word.lower() for word in found if not word.istitle()]
    telling = [word for word in plain if len(word) > 2 and not words.is_known_name(word)]
    common = sum(word.isascii() and words.is_common(word) for word in telling)
    return sum(map(len, found)), other, len(telling), common, plain


def _is_foreign(sentence: str) -> bool:
    *counts, pieces = zip(*map(_weighed, ["", *sentence.split()]), strict=True)
    letters, other, telling, common = map(sum, counts)
    if other >= FEWEST_OTHER_LETTERS and 2 * other > letters:
        return True
    if telling - common < FEWEST_STRANGE or common >= MOST_COMMON * telling:
        return False
    if len(plain := [word for piece in pieces for word in piece]) < FEWEST_WORDS:
        return False
    ranked = dict(_identifier().rank(" ".join(plain)))
    return bool(max(ranked.values()) > max(ranked["en"] + MARGIN, ranked["la"]))  # or a maxim


@cache
def _identifier() -> Any:
    from py3langid.langid import MODEL_FILE, LanguageIdentifier

    return LanguageIdentifier.from_model_file(MODEL_FILE)
