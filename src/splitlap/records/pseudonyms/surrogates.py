"""Draws what stands in for one document's identifiers.

A draw depends on a secret seed and on how many draws came before it, never on the name. So it keeps
no initial, length, sex or origin, and guessing names confirms nothing. For the same reason a draw
does not avoid the real name: a surname that an office never used would be its client's. Numbers
keep their shape, and a birth fits what `ages` allows it.
"""

import calendar
import hmac
import re
import string
from bisect import bisect_left
from collections.abc import Sequence
from functools import cache
from itertools import product
from typing import TypeVar

from splitlap.records.pseudonyms import words
from splitlap.records.pseudonyms.ages import UNDATED, Life, lives_in
from splitlap.records.pseudonyms.births import has_bound
from splitlap.records.pseudonyms.dates import (
    DATE_PART,
    YEAR_MARK,
    Date,
    ages,
    date_part,
    parts_of,
    readings,
)
from splitlap.records.pseudonyms.patterns import Kind, Span
from splitlap.records.pseudonyms.words import fold, word_before

T = TypeVar("T")

# Wide, so that a model learns to copy a name and not to recall it. Repeats are weights.
ENGLISH = ("en_US", "en_US", "en_US", "en_GB", "en_GB", "en_IE", "en_NZ", "en_IN", "en_KE")
LOCALES = (*ENGLISH, "es_MX", "it_IT", "de_DE", "fr_FR", "nl_NL")
TOWN_ENDINGS = ("ton", "ville", "field", "ford", "bury", "wood", "dale", "port")
DOMAINS = ("com", "net", "org")
PART = re.compile(rf"{words.WORD.pattern}(?:[-'\u2019]{words.WORD.pattern})*")
SPELT = re.compile(rf"\w({words.SPELLING_GAP.pattern})\w(?:\1\w)*")
PRONOUN = re.compile(r"\b(?:(he|him|his)|she|her)\b", re.IGNORECASE)
PRONOUN_CHARACTERS = 200
COUNTRY = r"\d{1,3}\b|[17]|(?:2[1-689]|3[578]|42|5[09]|6[7-9]|8[0357-9]|9[679])\d|\d\d"  # E.164
DIALLING = re.compile(rf"(?:\+|(?<=\+)|00(?=\d{{1,3}} ))(?:{COUNTRY})(?: ?\(0\))?|\(?0|1\b")
PHONE_DIGITS = 9  # at its end, which are the same from wherever it is dialled
LOCAL_DIGITS = 7  # without its area code
MOST_DRAWS = 500  # of births, in search of those that keep their order
CASE_TYPES = ("cv", "cr", "civ")
MALE, FEMALE, SURNAME = "first_names_male", "first_names_female", "last_names"


class Surrogates:
    def __init__(self, seed: bytes, texts: list[str], spans: list[list[Span]]) -> None:
        self._seed, self._draws = seed, 0
        self._names: dict[str, str] = {}
        self._others: dict[tuple[Kind, str], str] = {}
        self._used: set[str] = set()
        self._years: dict[tuple[str, ...], str] = {}  # by a birth's parts
        self._draw_births(texts, spans)
        # Full names first, since only they show which word is the given name.
        for text, found in zip(texts, spans, strict=True):
            for span in found:
                parts = _parts(text[span.start : span.end]) if span.kind is Kind.PERSON else []
                if len(parts) > 1:
                    self._name(parts[0], self._given_names(text, span))
                    self._name(parts[-1], SURNAME)

    def of(self, text: str, span: Span) -> str:
        original = text[span.start : span.end]
        match span.kind:
            case Kind.PERSON if spelt := SPELT.fullmatch(original):
                return spelt[1].join(_cased(self._name(original, SURNAME), original))
            case Kind.PERSON:
                return self._person(text, span)
            case Kind.NUMBER:
                return self._number(text, span)
            case Kind.BIRTH:
                return self._birth(original)
            case Kind.EMAIL | Kind.WEB:
                return self._others.setdefault((span.kind, original.lower()), self._site(span.kind))
        ending = self._choose(TOWN_ENDINGS) if span.kind is Kind.TOWN else ""
        return _cased(self._name(original, SURNAME, ending), original)

    def _person(self, text: str, span: Span) -> str:
        parts = _parts(text[span.start : span.end])
        alone = len(parts) == 1 and word_before(text, span.start) not in words.TITLES
        if (
            alone
            and len(parts[0]) == 2
            and parts[0].isupper()
            and fold(parts[0]) not in self._names
        ):
            return "".join(map(self._initial, parts[0]))
        if alone and word_before(text, span.start) == "the" and fold(parts[0]) not in self._names:
            for name in filter(None, map(self._names.get, words.singulars(fold(parts[0])))):
                return _cased(name + ("es" if name.endswith("s") else "s"), parts[0])
        familiar = alone and (
            word_before(text, span.start) in words.ROLES or self._choose((True, False))
        )
        pool = self._given_names(text, span) if familiar else SURNAME
        last = self._name(parts[-1], pool)
        # A middle name goes, unless it is known by itself: then two people may stand side by side.
        middle = [part for part in parts[1:-1] if len(part) > 1 and fold(part) in self._names]
        for part in parts[1:-1]:
            self._names.setdefault(fold(part), last)
        shown = [parts[0], *middle, parts[-1]] if len(parts) > 1 else parts
        dot = "." if "." in text[span.start : span.end] else ""
        written = (
            self._initial(part) + dot if len(part) == 1 else _cased(self._names[fold(part)], part)
            for part in shown
        )
        return " ".join(written).removesuffix(".")

    def _name(self, original: str, pool: str, ending: str = "") -> str:
        """One word for all of `original`, and from now on for each word in it too."""
        key = fold(original)
        if key not in self._names:
            for _ in range(20):  # two people must not merge, unless a list of thousands forces it
                drawn = self._choose(_pool(self._choose(LOCALES), pool)) + ending
                if drawn not in self._used:
                    break
            self._used.add(drawn)
            self._names[key] = drawn
        for word in words.WORD.findall(original):
            if len(word) > 1:
                self._names.setdefault(fold(word), self._names[key])
        return self._names[key]

    def _initial(self, letter: str) -> str:
        """That of the surrogate of a name with this initial, so that J. Smith is still John."""
        full = (name for key, name in self._names.items() if key[1:] and key[0] == fold(letter))
        initial = (next(full, None) or self._name(letter, MALE))[0]
        return initial if letter.isupper() else initial.lower()

    def _given_names(self, text: str, span: Span) -> str:
        """Sex comes from the words around the name, which stay in any case."""
        title = word_before(text, span.start)
        if title in words.MEN | words.WOMEN:
            return MALE if title in words.MEN else FEMALE
        if pronoun := PRONOUN.search(text, span.end, span.end + PRONOUN_CHARACTERS):
            return MALE if pronoun[1] else FEMALE
        return self._choose((MALE, FEMALE))

    def _number(self, text: str, span: Span) -> str:
        def letters(match: re.Match[str]) -> str:  # a long run may be a name, so its length goes
            drawn = "".join(self._choose(string.ascii_uppercase) for _ in match[0][:3])
            drawn = self._others.setdefault((Kind.NUMBER, match[0].lower()), drawn)
            return match[0] if match[0].lower() in CASE_TYPES else _cased(drawn, match[0])

        original = text[span.start : span.end]
        prefix = DIALLING.match(text, span.start, span.end)
        is_phone = prefix and sum(map(str.isdigit, text[prefix.end() : span.end])) >= PHONE_DIGITS
        kept = prefix[0] if prefix and is_phone else ""
        digits = "".join(re.findall(r"\d", original := original.removeprefix(kept)))
        drawn = "".join(self._choose(string.digits[not at :]) for at in range(len(digits)))
        # A phone's tenth digit from the end may be its own too.
        for length in LOCAL_DIGITS, PHONE_DIGITS, PHONE_DIGITS + 1, len(digits):
            ending = self._others.setdefault((Kind.NUMBER, digits[-length:]), drawn[-length:])
            drawn = drawn[:-length] + ending
        self._others.setdefault((Kind.NUMBER, digits[-4:]), drawn[-4:])  # "the last four digits"
        new = iter(drawn)
        return kept + re.sub(r"\d", lambda _: next(new), words.WORD.sub(letters, original))

    def _draw_births(self, texts: list[str], spans: list[list[Span]]) -> None:
        """Where one follows "born before" or the like, draws until they keep their order."""
        lives = lives_in(texts, spans)
        pairs = zip(texts, spans, strict=True) if has_bound(texts, spans) else ()
        real = sorted({x[a:b] for x, found in pairs for a, b, kind in found if kind is Kind.BIRTH})
        for _ in range(1 + MOST_DRAWS // (1 + len(real))):
            self._others.clear()
            for birth in sorted(lives, key=lambda each: (not lives[each].stated, -len(each))):
                self._draw_birth(birth, lives[birth])
            if _ranks(list(map(self._birth, real))) == _ranks(real):
                break

    def _draw_birth(self, birth: tuple[str, ...], life: Life) -> None:
        """Draws among the dates that fit the most stated ages. Twins keep one year if they can."""
        real_year, *keys = birth
        known = [self._others.get((Kind.BIRTH, key)) for key in birth]
        options = [life.years, *([int(each)] if each else range(1, 13) for each in known[1:])]
        if not life.stated:
            options = [[int(x or self._choose(y))] for x, y in zip(known, options, strict=True)]

        def merit(drawn: tuple[int, ...]) -> tuple[int, bool]:
            new = dict(zip(map(int, keys), drawn[1:], strict=True)).get
            fitting = sum(
                age in ages(Date(drawn[0], new(born.month, 0), new(born.day, 0)), on)
                for born, on, age in life.stated
            )
            return fitting, str(drawn[0]) == known[0]

        merits = {drawn: merit(drawn) for drawn in product(*options)}
        best = max(merits.values())
        year, *rest = map(str, self._choose([drawn for drawn in merits if merits[drawn] == best]))
        self._years[birth] = year
        self._others.setdefault((Kind.BIRTH, real_year), year)
        self._others |= {(Kind.BIRTH, key): each for key, each in zip(keys, rest, strict=True)}

    def _birth(self, original: str) -> str:
        """In the same layout. Day and month are at most 12, so either may come first."""
        is_padded = re.fullmatch(r"\d\d+[-/.]\d\d[-/.]\d\d+", original)

        def part(match: re.Match[str]) -> str:
            key = date_part(match)
            if key.startswith(YEAR_MARK):
                year = self._years.get(parts_of(original), self._others[Kind.BIRTH, key])
                return year[-len(match["number"]) :]
            drawn = self._others.setdefault((Kind.BIRTH, key), str(self._choose(range(1, 13))))
            if match["month"]:
                return _cased(calendar.month_name[int(drawn)], match[0])
            return drawn.zfill(2 if is_padded else 0)

        return DATE_PART.sub(part, original)

    def _site(self, kind: Kind) -> str:
        given, surname, firm = (self._choose(_pool("en_US", p)) for p in (MALE, SURNAME, SURNAME))
        site = f"{firm}.{self._choose(DOMAINS)}"
        return (f"{given[0]}{surname}@{site}" if kind is Kind.EMAIL else site).lower()

    def _choose(self, options: Sequence[T]) -> T:
        self._draws += 1
        drawn = hmac.digest(self._seed, self._draws.to_bytes(8), "sha256")
        return options[int.from_bytes(drawn) % len(options)]


def _ranks(written: list[str]) -> list[int]:
    """How many of the dates come before each."""
    dates = [readings(each, UNDATED.year) for each in written]
    ordered = sorted(dates)
    return [bisect_left(ordered, date) for date in dates]


def _parts(name: str) -> list[str]:
    """Smith-Jones is one part, and so is van der Berg."""
    parts: list[str] = []
    for part in PART.findall(name):
        leads = parts and len(parts[-1]) > 1 and fold(parts[-1].split()[-1]) in words.PARTICLES
        parts.append(f"{parts.pop()} {part}" if leads else part)
    return parts


def _cased(surrogate: str, original: str) -> str:
    if original.islower():
        return surrogate.lower()
    return surrogate.upper() if original.isupper() else surrogate


@cache
def _pool(locale: str, kind: str) -> list[str]:
    names = words.names_in(locale, kind)
    return [n for n in names if re.fullmatch("[A-Z][a-z]{2,}", n) and not words.is_common(fold(n))]
