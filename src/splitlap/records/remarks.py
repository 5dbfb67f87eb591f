"""Tells a remark on an answer from a better answer: its words speak of the answer, not the matter.

See journal/bugs/remarks-and-verdicts-in-other-words.md.
"""

import re
from functools import cache
from pathlib import Path

WEIGHTS = Path(__file__).with_name("remark_words.txt")
SAY = "(?:say|mention|cite|quote|explain|answer|address|ask|warn|refer|promise|advise|state)"
# What the answer did or should do. The weights miss these where a word of the law follows.
OPENING = re.compile(
    r"\W*(?:(?:this|that|it)(?:'s| is| was)? )?(?:(?:a bit|way|far|much) )?(?:"
    r"too (?!late|early|soon|few|many|old|young)|(?:forg[eo]ts?|omit(?:s|ted)|le(?:ft|aves) out) "
    r"|miss(?:e[sd]|ing) the |(?:cites|quotes|says|lacks) (?!(?:are|is|must|for|of)\b)"
    rf"|(?:should|ought to|needs to|do(?:es)?|did|fail(?:s|ed) to)(?:n't| not)? (?:have )?{SAY}"
    r"|(?:should|could)(?:n't)? (?!(?:your?|s?he|they|we|it|the|there|an?|any|\w+ be)\b)"
    r"|never say (?!any)|(?:mention|fix) the |out.of.date\b|hallucinat"
    r"|(?:wrong|incorrect): *[\"\u201c])"
)


def is_remark(text: str, answer: str) -> bool:
    """Takes both in lower case. An edit is none, but what stands around the whole answer may be."""
    if OPENING.match(text.replace("\u2019", "'")) and not OPENING.match(answer):
        return True
    new, old, whole = _spelling(text), _spelling(answer), answer.rstrip(".")
    if " " in whole and whole in text and (around := words_of(text.replace(whole, " "))):
        words = around
    elif 2 * len(new & old) > max(len(new), len(old)):
        return False
    else:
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
