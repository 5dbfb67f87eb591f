"""Mends ligatures that a PDF's font names as some other sign, as in "informaƟon" and "no>ce".

Which sign stands for which letters differs from file to file, so a dictionary decides.
"""

import re
from collections import defaultdict

from spellchecker import SpellChecker

from splitlap.records.formats.found import CHECK

LIGATURES = ("fi", "ti", "ff", "fl", "tt", "ft", "tf", "ffi", "ffl", "tti")  # the first wins a tie
# Accented letters are left alone: "naïve" is not "native".
FOREIGN = r"[\u014c\u0180-\u01cc\u4e00-\u9fff]+"
FAMILIAR = r"[!-&(-+0-@A-Z\[-`{-~]"
INSIDE = rf"\b([A-Z]?[a-z]{{1,20}})({FAMILIAR})([a-z]+)\b"
UNMENDED = f"has a sign inside a word that may be a misnamed ligature, and is kept{CHECK}"
FEWEST_WORDS = 3  # that show a familiar sign to be a ligature


def unmended(text: str, dictionary: SpellChecker) -> bool:
    """Whether a mended text has a sign that too few words show to be a ligature."""
    return bool(_meanings(INSIDE, text, dictionary, 1))


def mended(text: str, dictionary: SpellChecker) -> str:
    foreign = _meanings(rf"([A-Za-z]{{0,20}})({FOREIGN})([a-z]*)", text, dictionary, 1)
    text = re.sub(FOREIGN, lambda sign: foreign.get(sign[0], sign[0]), text)
    familiar = _meanings(INSIDE, text, dictionary, FEWEST_WORDS)

    def word(found: re.Match[str]) -> str:
        """A familiar sign may also be itself, so it goes only where that makes a word."""
        new = "".join(familiar.get(sign, sign) for sign in found[0])
        is_better = found[0].lower() not in dictionary and new.lower() in dictionary
        return new if is_better and len(new) > 3 else found[0]

    return re.sub(rf"[A-Za-z{re.escape(''.join(familiar))}]+", word, text) if familiar else text


def _meanings(pattern: str, text: str, dictionary: SpellChecker, fewest: int) -> dict[str, str]:
    """A sign is a ligature if that makes English of half of the words that it stands in."""
    around, meanings = defaultdict(set), {}
    for before, sign, after in re.findall(pattern, text):
        if before or after:
            around[sign].add((before.lower(), after))
    for sign, words in around.items():
        votes = {x: sum(a + x + b in dictionary for a, b in words) for x in LIGATURES}
        best = max(LIGATURES, key=votes.__getitem__)
        if votes[best] >= max(fewest, len(words) / 2):
            meanings[sign] = best
    return meanings
