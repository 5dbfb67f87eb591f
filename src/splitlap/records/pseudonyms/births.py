"""Dates of birth that only their place gives away: in an answer or a list."""

import re
from collections.abc import Iterator
from itertools import pairwise

from splitlap.records.pseudonyms.patterns import BORN, DATE, YEAR, Kind, Span, compiled
from splitlap.records.pseudonyms.words import is_common, is_known_name, keys_of

ANY_DATE = compiled(DATE)
ONLY_YEAR = compiled(rf"\W*(?:in\ )?({YEAR})(?![-/.]?\d)")
ASKS_BIRTH = compiled(r"""
    (?:(?:\b(?:what|give|state|confirm|enter|tell|provide|know|list|identify
        |(?:can|could|may)\ (?:i|we)\ (?:\w+\ )?(?:have|get|take|ask))\b[^.?!\d]{0,160}
    |\A(?:\S+\s){0,2}
    |(?:\bQ\W+(?:\w+[.,]\ ){0,2}(?:and\ )?|\bwhen(?:\ is|\ was|'s)\ )
        # Any few words, but for those that make an occasion of a birthday.
        (?:(?!(?:next|last|(?:was|were|did|a|at|on|before|after)(?:\ \S+){0,2})\ birthday)
            \S+\s){0,3}
        (?!birthday\ (?:part|dinner|celebration|cake|card|gift|present
            |trip|lunch|barbecue|weekend)))
    \b(?:dates?\ (?:and\ place\ )?of\ (?:\w+\ )?birth|birth\s?(?:date|day)s?|d[./]?o[./]?b)\b
        (?:[^.?!\d]{0,40}|(?:[,;]|\ and|\ of)\ [^.?!\d]{0,160})
    |(?:when|what\ (?:date|day|year))\ (?:and\ where\ )?(?:was|were)\b
        (?:[^.?!\d]{0,60}\bborn|(?:(?!before|after)[^.?!\d]){0,60}\bborn,(?:(?!when)[^?!\d]){0,40}))
    \W*\Z""")
UNSPOKEN = compiled(r"\d\d?:\d\d:\d\d(?:\ ?[ap]m\b)?|(?<=\b[md][rsx])\.|(?<=\bmrs)\.")
QUESTION = re.compile(r"^[\W\d]*Q\b|\?\W*\Z")
# A transcript's answer, or that to an interrogatory, up to the next question.
ANSWER = re.compile(
    r"""(?:^[ \t]*|(?<=\?)\ +|(?<=\.)\ +(?=A[.:]|THE))(?:A[.:\s]|THE\ \w+:
        |(?i:answer|response|reply)(?i:\ to\ [a-z ]{1,30})?(?i:\ ?no\.\ ?\d+)?\s?[.:\n])
    (?=(?P<said>(?:(?!^\s*(?:Q\b|(?i:question|interrogatory|request)\b)|\sQ[.:]).){0,400}))""",
    re.VERBOSE | re.MULTILINE | re.DOTALL,
)
LONGEST_QUESTION, LONGEST_COLLOQUY = 400, 2000  # characters
SPEAKER = r"(?:(?:BY )?(?:M[RSX]|MRS|MISS|DR|ATTORNEY|JUDGE)\.?|THE)(?: [A-Z][\w'\u2019-]*){1,3}:"
TURN = re.compile(rf"(?<!\S){SPEAKER}|^[ \t]*[QA][.:\s]", re.M)
OFFICER = "COURT|REPORTER|CLERK|VIDEOGRAPHER"
ASIDE = re.compile(
    rf"(?!THE (?!{OFFICER}|INTERPRETER)){SPEAKER}|\s*Q\b(?i:.*\b(?:answer|go\s+ahead)\b)", re.S
)
WITNESS = re.compile(rf"\s*(?:A\b|THE (?!{OFFICER}))")
ASKS_OF_EVENT = compiled(r"""\b(?:when|(?:what|which)\ (?:is\ the\ )?(?:date|day|year)|how\ long
    |did|was|were|happened|ha(?:ve|d)\ you)\b(?:(?!question|objection)[^.?!]){0,200}\?
    |\bdate\ of\ (?:(?!birth|born)[^.?!]){1,60}\?|\btell\ \w+\ what\ (?:you\ did|happened)\b""")
FOLLOW_UP = compiled(r"""\s*Q\W+(?:and|(?:what|how)\ about)\ (?:\w+\ ){0,2}
    (?:\w+['\u2019]s|yours|his|hers)\?[\W\d]*""")
LEADS_TO_LIST = compiled(rf"(?<![a-z])(?:{BORN})s?\b(?:[^\d.:?!]{{0,120}}:|\)?\t)")
NAMED_DATE = compiled(rf"""[\s,;.)]{{0,20}}(?:and\s)?(?:[-•*]\s+|\(?\w{{1,2}}[.)]\s+)?
    (?P<name>(?:(?-i:[A-Z])[^\W\d]{{0,30}}+[.'\u2019-]?\ ?){{1,6}}?)(?<!\ )
    (?:,?\ \(?(?:aged?\ \d\d?|(?:a\ )?(?:son|daughter|(?:fe)?male|boy|girl))\)?){{0,2}}
    [\s,:(\u2014-]{{1,8}}(?P<BIRTH>{DATE})(?:,?\ \(?aged?\ \d\d?)?""")
# It may open an entry of its own, but a lost date is better than a birth that stays.
NEXT_DATE = compiled(rf"""(?:\ \([^()\d]{{1,30}}\))?
    (?:(?:\s(?:in|at)(?:\s[^\W\d][\w'\u2019-]{{0,30}}){{1,4}}?)?,?\s(?:and|&)\s|[,;]\ )
    (?P<BIRTH>{DATE})(?!\ (?:is|was)\ the\ (?:\w+\ )?(?:date|day)\b)""")
LEADS_TO_BOUND = compiled(r"""\bborn\s(?:[io]n\sor\s)?
    (?:before|after|between|since|prior\sto)\W{1,4}(?:the\s)?\Z""")


def has_bound(texts: list[str], spans: list[list[Span]]) -> bool:
    """Whether a date that is taken for a birth only bounds one, as a rule's date does."""
    return any(
        kind is Kind.BIRTH and LEADS_TO_BOUND.search(text, max(0, start - 40), start)
        for text, found in zip(texts, spans, strict=True)
        for start, _, kind in found
    )


def birth_answer(question: str, text: str) -> Iterator[Span]:
    """The first date of a message, if the one before asks when someone was born."""
    if (date := _first_date(text)) and asks_birth(question):
        yield Span(*date.span(date.lastindex or 0), Kind.BIRTH)


def asks_birth(text: str) -> bool:
    return bool(ASKS_BIRTH.search(" ".join(UNSPOKEN.sub("", text[-LONGEST_QUESTION:]).split())))


def _first_date(text: str) -> re.Match[str] | None:
    return ONLY_YEAR.match(text) or ANY_DATE.search(text)


def birth_answers(text: str) -> Iterator[Span]:
    """The same for the lines of a transcript, and for an answer that is marked as one."""
    for answer in (x for x in ANSWER.finditer(text) if _first_date(x["said"])):
        for asked in _questions(text, answer.start()):
            for start, end, kind in birth_answer(asked, answer["said"]):
                yield Span(answer.end() + start, answer.end() + end, kind)
    for question, line in pairwise(re.finditer(r"\S.*", text)):
        if QUESTION.search(question[0][-200:]):
            for start, end, kind in birth_answer(question[0], line[0][:200]):
                yield Span(line.start() + start, line.start() + end, kind)


def _questions(text: str, end: int) -> Iterator[str]:
    """What stands before an answer, and before each objection, ruling or "And hers?" above it."""
    is_follow_up = False
    yield text[max(0, end - LONGEST_QUESTION) : end]
    turns = TURN.finditer(text, max(0, end - LONGEST_COLLOQUY), end)
    for at, turn in enumerate(reversed([*turns]) if WITNESS.match(text, end) else ()):
        said = text[turn.start() : end]
        asks_more = not at and ASKS_OF_EVENT.search(UNSPOKEN.sub("", said)) and "answer" not in said
        is_aside = ASIDE.match(said) and not (asks_more or ANY_DATE.search(said))
        if not (is_aside or is_follow_up or FOLLOW_UP.fullmatch(text, turn.start(), end)):
            return
        is_follow_up, end = bool(FOLLOW_UP.fullmatch(text, turn.start(), end)), turn.start()
        yield text[max(0, end - LONGEST_QUESTION) : end]


def listed_births(text: str) -> Iterator[Span]:
    """Each date after a name, in a list that words such as "were born:" lead up to."""
    for lead in LEADS_TO_LIST.finditer(text):
        end = lead.end()
        while (entry := NAMED_DATE.match(text, end)) and is_name(entry["name"]):
            yield Span(*entry.span("BIRTH"), Kind.BIRTH)
            end = entry.end()


def is_name(words: str) -> bool:
    return any(is_known_name(key) or not is_common(key) for key in keys_of(words))


def further_births(text: str, found: list[Span]) -> Iterator[Span]:
    """The rest of each list whose first date is one of birth."""
    for end in [span.end for span in found if span.kind is Kind.BIRTH]:
        while date := NEXT_DATE.match(text, end):
            yield Span(date.start("BIRTH"), end := date.end(), Kind.BIRTH)
