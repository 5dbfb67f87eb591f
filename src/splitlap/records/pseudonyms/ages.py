"""Works out what a surrogate date of birth must fit: a stated age, or else childhood or adulthood.

No draw is near the real year as such, since the mean of many documents would give that away.
"""

import re
from bisect import bisect_left
from collections.abc import Iterator
from dataclasses import dataclass, field
from typing import NamedTuple

from splitlap.records.pseudonyms.dates import Date, ages, parts_of, readings
from splitlap.records.pseudonyms.patterns import DASHES, DATE, MONTH, YEAR, Kind, Span, compiled

UNDATED = Date(2026)  # the time of a document that has no date
ADULT, OLDEST = 18, 80
NEIGHBOURS = 8  # the births, and the dates, on each side of an age that it may belong to
DATED = compiled(rf"(?<![\w$£€/-])(?:{DATE}|(?:{MONTH}\s|(?<=\bin\s)){YEAR}\b)")
SMALL = rf"(?<![\w$£€/-])(?<!\d[.,:])1?\d\d?(?![\d%/]|[.,:-]\d|[a-xz]|\s(?:of\s)?{MONTH})"
NUMBER = compiled(SMALL)
AGE = compiled(rf"""\b(?:aged?\b[^\d.\n]{{0,8}}|(?:is|was|am|now|then|turn(?:s|ed)?)\s){SMALL}
        (?!\s(?:minutes?|hours?|days?|weeks?|months?)\b)
    |{SMALL}(?=[\s-]?(?:(?:years?|yrs?)[\s-](?:old|of\sage)|y/?o)\b)|\(\d\d(?=\))""")
SPEAKS_OF_AGE = compiled(r"\b(?:ages?|how\sold)\b")
AGE_HEADING = re.compile(r"(?m)^[^\d\n]{0,200}\b(?:Age|AGE)\b[^\d\n.]{0,200}$")


class Stated(NamedTuple):
    """The text gives this age on this date, for a birth that is read in this way."""

    born: Date
    on: Date
    age: int


@dataclass
class Life:
    band: range  # the years of birth of all children, or of all adults
    stated: list[Stated] = field(default_factory=list)

    @property
    def years(self) -> range:
        if not self.stated:
            return self.band
        _, on, age = self.stated[0]
        return range(on.year - age - 1, on.year - age + 1)


class Mention(NamedTuple):
    at: int
    written: str
    dates: list[Date]


def lives_in(texts: list[str], spans: list[list[Span]]) -> dict[tuple[str, ...], Life]:
    """One for each birth of a document that has a year, by the birth's parts."""
    written, rest, length = [], [], 0
    for text, own in zip(texts, spans, strict=True):
        written += [(length + x.start, text[x.start : x.end]) for x in own if x.kind is Kind.BIRTH]
        rest.append(_without(text, own))
        length += len(text) + 1
    if not written:
        return {}
    others = [
        Mention(match.start(), match[0], dates)
        for match in DATED.finditer("\n".join(rest))
        if (dates := readings(match[0], UNDATED.year + 20))
    ]
    times = sorted(each.dates[0] for each in others)
    latest = max([UNDATED, *times[len(times) // 2 :][:1]]).year
    births = [Mention(at, x, dates) for at, x in written if (dates := readings(x, latest))]
    lives = {parts_of(x.written): Life(_band(x.dates[0], times)) for x in births}
    for at, age in _ages(rest):
        # One date for each age. All that fit it would close in on the real birthday.
        fits = (
            (birth, stated)
            for birth in _nearest(births, at)
            for other in _nearest(others, at)
            if (stated := _fitting(birth.dates, other.dates, age))
        )
        if found := next(fits, None):
            known = lives[parts_of(found[0].written)].stated
            known += [each for each in found[1] if each not in known and len(known) < NEIGHBOURS]
        for birth in [] if others else _nearest(births, at)[:1]:
            life = lives[parts_of(birth.written)]
            if not life.stated and all(UNDATED.year - age - n in life.band for n in (0, 1)):
                life.stated.append(Stated(birth.dates[0], UNDATED, age))
    return lives


def _without(text: str, spans: list[Span]) -> str:
    """With blanks for what is replaced, so that only what stays can steer a draw."""
    pieces, done = [], 0
    for span in spans:
        pieces += [text[done : span.start], " " * (span.end - span.start)]
        done = span.end
    return "".join([*pieces, text[done:]]).translate(DASHES)


def _band(born: Date, times: list[Date]) -> range:
    """A document's time is the middle one of its dates since the birth."""
    first = bisect_left(times, Date(born.year))
    now = times[(first + len(times) - 1) // 2] if first < len(times) else UNDATED
    if min(ages(born, now)) < ADULT:
        return range(now.year - ADULT + 1, now.year)
    return range(now.year - OLDEST, now.year - ADULT)


def _ages(texts: list[str]) -> Iterator[tuple[int, int]]:
    """The place and value of each number that may be an age.

    Any small number may be one in an answer about age, or in a text with such a heading.
    """
    start = 0
    for text, previous in zip(texts, ["", *texts], strict=False):
        marked = {match.end() for match in AGE.finditer(text)}
        is_about_age = SPEAKS_OF_AGE.search(previous) or AGE_HEADING.search(text)
        for match in NUMBER.finditer(text):
            if is_about_age or match.end() in marked:
                yield start + match.start(), int(match[0])
        start += len(text) + 1


def _nearest(mentions: list[Mention], at: int) -> list[Mention]:
    middle = bisect_left(mentions, at, key=lambda each: each.at)
    near = mentions[max(0, middle - NEIGHBOURS) : middle + NEIGHBOURS]
    return sorted(near, key=lambda each: max(each.at - at, at - each.at - len(each.written)))


def _fitting(births: list[Date], dates: list[Date], age: int) -> list[Stated]:
    pairs = zip(births, dates, strict=True)
    return [Stated(born, on, age) for born, on in pairs if age in ages(born, on)]
