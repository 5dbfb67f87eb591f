"""Takes written dates apart. It reads no clock, so that a snapshot can be made again."""

import re
from typing import NamedTuple

from splitlap.records.pseudonyms.patterns import MONTH, MONTHS, compiled

DATE_PART = compiled(rf"(?P<month>{MONTH}|(?:{MONTHS})(?=\d))|(?P<number>\d+)(?:st|nd|rd|th)?")
MONTH_STARTS, YEAR_MARK = "jan feb mar apr may jun jul aug sep oct nov dec", "'"


class Date(NamedTuple):
    year: int
    month: int = 0  # if it is not given
    day: int = 0


def date_part(match: re.Match[str]) -> str:
    """The same however it is written: May and 05 are 5, and 1980 and 80 are '80."""
    if match["month"]:
        return str(1 + MONTH_STARTS.find(match["month"][:3].casefold()) // 4)
    date, number = match.string, match["number"]
    is_last = match.end() == len(date) and len(DATE_PART.findall(date)) == 3
    is_year = len(number) == 4 or (is_last and not re.search(r"\d{4}", date))
    return YEAR_MARK + number[-2:] if is_year else str(int(number))


def parts_of(date: str) -> tuple[str, ...]:
    """In no order, since either the day or the month may come first."""
    return tuple(sorted(date_part(match) for match in DATE_PART.finditer(date)))


def readings(date: str, latest: int) -> list[Date]:
    """What it means with the day first, and with the month first. Nothing if it has no year.

    A year of two digits is in the century up to `latest`.
    """
    parts = [(date_part(match), match) for match in DATE_PART.finditer(date)]
    written = next((match for key, match in parts if key.startswith(YEAR_MARK)), None)
    if not written:
        return []
    year = int(written["number"])
    year = year if year > 99 else latest - (latest - year) % 100
    rest = [(not match["month"], int(key)) for key, match in parts if match is not written]
    # A word is the month, and so is the only number that can be. After the year it comes first.
    orders = (rest[::-1] if written.start() else rest), rest
    ranked = (sorted(order, key=lambda part: (part[0], part[1] > 12)) for order in orders)
    return [Date(year, *(value for _, value in order[:2])) for order in ranked]


def ages(born: Date, on: Date) -> set[int]:
    """How old someone is on a date. It may be one of two ages if a month or day is missing."""
    years = on.year - born.year
    for own, then in zip(born[1:], on[1:], strict=True):
        if not (own and then):
            return {years, years - 1}
        if own != then:
            return {years - (then < own)}
    return {years}
