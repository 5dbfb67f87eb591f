"""Makes one document's mentions of a number agree, so that an answer still fits its question.

A pattern sees each mention alone, and only one may have the label or the sign that tells its kind.
"""

import re
from collections.abc import Iterator
from itertools import chain

from splitlap.records.pseudonyms import authorities, patterns
from splitlap.records.pseudonyms.cells import Layout
from splitlap.records.pseudonyms.dates import DATE_PART, date_part, parts_of
from splitlap.records.pseudonyms.patterns import (
    BORN,
    DATE,
    NUMBERED,
    PART_OF_DATE,
    YEAR,
    Kind,
    Span,
    compiled,
)

QUESTION_CHARACTERS = 1000
DIGITS, LONG_NUMBER = re.compile(r"\d+(?:,\d{3})*"), re.compile(r"\d{5,}")
MENTION = compiled(rf"""(?<![\w$£€/-])(?<!\d[.,:])
    (?:(?P<date>{DATE})|(?P<part>{PART_OF_DATE})(?![-/]\w)
        |\d\d\ \d\d\ \d\d|{patterns.CODE})
    (?![\w%/-]|[.,:]\d)""")
UNLIKELY_BY_CHANCE = compiled(rf"""(?!{YEAR}\Z)\d{{4,}}(?<!00)|(?=(?:\D?\d){{4}})\d+(?:[-/ ]\d+)+
    |(?=.*[a-z]).{{3,}}""")
ENDS_ANSWER = re.compile(r"[ \t]*(?:[.,;)\"}\n]|\Z)")
COUNTS = compiled(r"\ (?:(?:a|per)\ (?:week|month|year)|(?:hour|day|week|month|year)s)\b")
PAPER = compiled("form|exhibit")  # whose number may be its matter's
# Options, counts and clauses have numbers as short as a flat's, so such a one needs its noun.
SHORT = 2  # digits
WHOSE = rf"""(?:{NUMBERED}|flat|house|street|door|apt|apartment|unit|suite|box|card|telephone|mobile
    |order|client|patient|customer)(?:['\u2019]s)?[ _]?|(?<=")"""
LABELS = {  # by kind, and whether the value is short
    (kind, is_short): label
    for is_short, whose in ((True, WHOSE), (False, ""))
    for kind, label in {
        Kind.NUMBER: rf"""(?:(?:{whose})(?:number|no(?=[.?:"]))|id|ref|reference)(?!\ of)
            |which\ (?:{NUMBERED}|flat|house)""",
        Kind.BIRTH: BORN,
    }.items()
}
# In the last sentence of the message before, or as the key of a field.
ASKS = {key: compiled(rf"\b(?:{x})\b[^.?!\d]*\W*\Z") for key, x in LABELS.items()}
NAMES = {key: compiled(rf"(?<![a-z])(?:{x})(?:_\w+)?\"?:\ ?\"?\Z") for key, x in LABELS.items()}
ASKS_YEAR = compiled(r"\b(?:what|which|the)\ year\b[^.?!\d]*\W*\Z")
ASKS_COUNT = compiled(r"\bhow\ (?:many|much)\b[^?]*\?[^?]*\Z")  # in its last question
LAST_DIGITS = compiled(r"\blast\ (?:four|4)\b")


def agreeing(layouts: list[Layout], spans: list[list[Span]]) -> list[list[Span]]:
    """The identifiers in each of a document's strings, in order and apart."""
    texts = [each.text.translate(patterns.DASHES) for each in layouts]
    asked = [each.previous[-QUESTION_CHARACTERS:].translate(patterns.DASHES) for each in layouts]
    spans = _without_sums(texts, spans)
    pairs = zip(texts, spans, strict=True)
    found = [(x.kind, text[x.start : x.end].lower()) for text, own in pairs for x in own]
    numbers = {value for kind, value in found if kind is Kind.NUMBER}
    births = [value for kind, value in found if kind is Kind.BIRTH]
    if not (numbers or births):
        return spans
    values = Values(numbers, births)
    return [
        sorted([*own, *_unclaimed(text, own, list(values.mentions(text, question)))])
        for text, own, question in zip(texts, spans, asked, strict=True)
    ]


class Values:
    """Those that are replaced somewhere in a document."""

    def __init__(self, numbers: set[str], births: list[str]) -> None:
        self._numbers = numbers
        self._births: dict[tuple[str, ...], set[str | None]] = {}  # with their months
        for birth in births:
            self._births.setdefault(parts_of(birth), set()).add(_month(birth))
        self._endings = {re.sub(r"\D", "", each)[-4:] for each in numbers}
        self._parts = {x[:at] + x[at + 1 :] for x in self._births for at in range(len(x))}
        self._parts |= {(part,) for each in self._births for part in each} | set(self._births)

    def mentions(self, text: str, question: str) -> Iterator[Span]:
        """A short or round number, or part of a date, may be another unless it is asked for."""
        asked = {key for key, asks in ASKS.items() if asks.search(question)}
        is_count = bool(ASKS_COUNT.search(question))
        for match in MENTION.finditer(text):
            value, (start, end) = match[0].lower(), match.span()
            before, kinds = text[max(0, start - 30) : start], set[Kind]()
            if value in self._numbers and not (len(value) < 6 and COUNTS.match(text, end)):
                kinds.add(Kind.NUMBER)
            if match["part"] and parts_of(value) in self._parts:
                kinds.add(Kind.BIRTH)
            keys = ((kind, is_count or len(value) <= SHORT) for kind in kinds)
            meant = {key[0] for key in keys if key in asked or NAMES[key].search(before)}
            if kinds and ASKS_YEAR.search(question) and question.count(value) == 1:
                meant |= kinds & {Kind.BIRTH}
            if match["date"] and self._is_birth(value):
                yield Span(start, end, Kind.BIRTH)
            elif Kind.NUMBER in kinds and UNLIKELY_BY_CHANCE.fullmatch(value):
                yield Span(start, end, Kind.NUMBER)
            elif meant and ENDS_ANSWER.match(text, end):
                yield Span(start, end, min(meant))
            elif len(value) == 4 and value in self._endings and LAST_DIGITS.search(question):
                yield Span(start, end, Kind.NUMBER)

    def _is_birth(self, date: str) -> bool:
        months, month = self._births.get(parts_of(date), set()), _month(date)
        return bool(months) and (month is None or not months.isdisjoint([month, None]))


def _month(date: str) -> str | None:
    """Only a word tells it from the day."""
    return next((date_part(match) for match in DATE_PART.finditer(date) if match["month"]), None)


def _without_sums(texts: list[str], spans: list[list[Span]]) -> list[list[Span]]:
    """Bare digits that stay elsewhere, as a sum or a law's, are that too unless labelled."""
    pairs = list(zip(texts, spans, strict=True))
    if not any(LONG_NUMBER.fullmatch(text, *span[:2]) for text, own in pairs for span in own):
        return spans
    sums, left = {each for pair in pairs for each in _sums(*pair)}, []
    for text, own in pairs:
        same = {span for span in own if text[span.start : span.end] in sums}
        if same:
            labelled = [*patterns.CERTAIN, *patterns.LABELLED, patterns.AFTER_LABEL]
            same -= set(patterns.matches(labelled, text))
        left.append([span for span in own if span not in same])
    return left


def _sums(text: str, own: list[Span]) -> Iterator[str]:
    taken = _places(own)
    for innocent in patterns.INNOCENT.finditer(text):
        if PAPER.match(innocent[0]):
            continue
        for match in DIGITS.finditer(text, *innocent.span()):
            digits = match[0].replace(",", "")
            if match.start() not in taken and LONG_NUMBER.fullmatch(digits):
                yield digits


def _places(spans: list[Span]) -> set[int]:
    return {at for span in spans for at in range(span.start, span.end)}


def _unclaimed(text: str, own: list[Span], mentions: list[Span]) -> list[Span]:
    """Without those that are replaced already, or are part of a sum, a law or a citation."""
    taken = _places(own)
    mentions = [span for span in mentions if taken.isdisjoint(range(span.start, span.end))]
    if not mentions:
        return []
    alone = {span[:2] for span in mentions}
    innocent = (match.span() for match in patterns.INNOCENT.finditer(text))
    kept = chain(innocent, authorities.cited_cases(text), authorities.laws_and_terms(text))
    taken = {at for each in kept if each not in alone for at in range(*each)}
    return [span for span in mentions if not taken.issuperset(range(span.start, span.end))]
