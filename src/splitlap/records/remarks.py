"""Tells a remark on an answer from a better answer: its words speak of the answer, not the matter.

See journal/bugs/remarks-and-verdicts-in-other-words.md.
"""

import re
from functools import cache
from pathlib import Path

WEIGHTS = Path(__file__).with_name("remark_words.txt")
# The grammar of a remark's opening. The weights miss these where a word of the law follows.
PART = (
    r"(?:answer|response|reply|advice|tone|wording|sentence|paragraph|line|bit|citation|caveat"
    r"|disclaimer|example|detail|jargon|english|point|opening|ending)s?\b"
)
IT = rf"(?:(?:this|that|it|(?:\w+ ){{,2}}{PART})(?:'s| is| was| seems)?(?:n't)? )?"
VERY = (
    r"(?:(?:not|a bit|a little|way|far|much|very|quite|mostly|partly|half|overly|rather|totally"
    r"|completely|slightly|factually|just|still|sounds|looks|seems) )*"
)
JUDGED = (
    r"(?:wrong|(?:in)?correct|(?:in)?accurate|(?:in)?complete|(?:ir)?relevant|(?:un)?helpful"
    r"|misleading|out.?(?:of.)?dated?|(?:un)?clear|vague|confusing|wordy|verbose|rude|blunt|harsh"
    r"|curt|robotic|condescending|(?:in)?formal|(?:un)?sure|nonsense|made.up|perfect|great|nice"
    r"|excellent|spot on|fine|good|right|poor|bad|dangerous|off|cautious|confident)"
)
SAY = (
    r"(?:say|mention|cite|quote|explain|answer|address|ask|warn|refer|read|promise|advise|state"
    r"|give (?:\w+ )?advice)"
)
EDIT = r"(?:add|remove|delete|drop|cut|fix|change|update|avoid|skip|needs?|lacks?)"
FORMS = (
    rf"{IT}{VERY}{JUDGED}(?:\W*$|: *\W|,? but | (?:for|about|since \w+ \d|{PART}))",
    rf"{IT}{VERY}too (?!late|early|soon|few|many|old|young)\w+",
    r"(?:wrong|incorrect|outdated|made.up)(?: (?!is|are)\w+){1,2}(?:\W*$|[,;:])",
    rf"{IT}(?:forg[eo]ts?|miss(?:e[sd]|ing) the|omit(?:s|ted)|ignore[sd]|le(?:ft|aves) out) ",
    rf"{IT}(?:should|ought to|needs to|do(?:es)?|did|fail(?:s|ed) to)(?:n't| not)? (?:have )?{SAY}",
    r"(?:should|could)(?:n't)? (?!(?:your?|s?he|they|we|it|the|there|an?|any|\w+ be)\b)",
    r"(?:cites|quotes|says|lacks|reads) (?!(?:are|is|must|for|of)\b)",
    rf"(?:please )?(?:never {SAY}|{EDIT} (?:\w+ ){{,2}}{PART}|(?:mention|fix) the\b)",
    r"(?:please )?(?:be (?:more|less)|(?:make|keep) it \w+er)\b",
    r"(?:please )?(?:re(?:phrase|word|write|do)|shorten|soften|simplify|clarify)\b",
    r"hallucinat|typos?\b|spelling (?:mistake|error)|the (?:ai|(?:chat)?bot|llm) (?!act\b)",
    r"(?:i|we) (?:would )?(?:not|never) say this",
)
OPENING = re.compile("|".join(FORMS))


def is_remark(text: str, answer: str) -> bool:
    """Takes both in lower case. An edit is none, but what stands around the whole answer may be."""
    new, old, whole = _spelling(text), _spelling(answer), answer.rstrip(".")
    is_edit = 2 * len(new & old) > max(len(new), len(old))
    if OPENING.match(text.replace("\u2019", "'")) and not (is_edit and OPENING.match(answer)):
        return True
    around = text.replace(whole, "").lstrip(". ") if " " in whole and whole in text else ""
    if OPENING.match(around):
        return True
    if re.search(r'["\u201c\[<]', around):  # it is quoted, or has a note beside it
        words = words_of(around)
    elif is_edit:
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
