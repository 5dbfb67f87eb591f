"""Tells a remark on an answer from an answer, by its grammar. A remark has no subject of its own.

It judges the answer, says what that did or should do, or tells its writer how to write.
"""

import re

# With no other word, these say only that there is nothing to correct.
EMPTY = re.compile(
    r"\b(?:n\W?a|nil|none|not?|ok(?:ay)?|fine|good|correct(?:ions?)?|right|same|agreed?|approved"
    r"|(?:un)?change[ds]?|errors?|issues?|needed|required|necessary|applicable|tb[acd]|x|lgtm|see"
    r"|above|below|looks|seems|all|answer|the|this|that|it|is|are|as|to|me)\b|\W"
)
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
EDIT = r"(?:add|remove|delete|drop|cut|fix|change|update|include|use|avoid|skip|needs?|lacks?)"
FORMS = (
    rf"{IT}{VERY}{JUDGED}(?:\W*$|[,.;:!]| [-\u2013\u2014]| (?:but|for|about|since|because|{PART}))",
    rf"{IT}{VERY}too (?!late|early|soon|few|many|old|young)\w+",
    r"(?:wrong|incorrect|outdated|made.up)(?: (?!is|are)\w+){1,2}(?:\W*$|[,;:])",
    rf"{IT}(?:forg[eo]ts?|miss(?:e[sd]|ing the)|omit(?:s|ted)|ignore[sd]|le(?:ft|aves) out) ",
    rf"{IT}(?:should|ought to|needs to|do(?:es)?|did|fail(?:s|ed) to)(?:n't| not)? (?:have )?{SAY}",
    r"(?:should|could)(?:n't)? (?!(?:your?|s?he|they|we|it|the|there|an?|any|\w+ be)\b)",
    r"(?:cites|quotes|says|lacks|reads) (?!(?:are|is|must|for|of)\b)",
    rf"(?:please )?(?:never {SAY}|{EDIT} (?:\w+ ){{,2}}{PART}|(?:mention|fix) the\b)",
    r"(?:please )?(?:be (?:more|less)|(?:make|keep) it \w+er)\b",
    r"(?:please )?(?:re(?:phrase|word|write|do)|shorten|soften|simplify|clarify)\b",
    r"hallucinat|typos?\b|spelling (?:mistake|error)|the (?:ai|(?:chat)?bot|llm) (?!act\b)",
    r"(?:i|we) (?:would )?(?:not|never) say this",
    rf"{SAY} .* instead\b",
)
REMARK, JUDGEMENT = re.compile("|".join(FORMS)), re.compile(rf"{IT}{VERY}{JUDGED}\W*")


def is_remark(text: str, answer: str) -> bool:
    """Takes both in lower case. Where the answer is only a judgement, so may the better one be."""
    text, answer = (each.replace("\u2019", "'") for each in (text, answer))
    return not EMPTY.sub("", text) or bool(REMARK.match(text) and not JUDGEMENT.fullmatch(answer))
