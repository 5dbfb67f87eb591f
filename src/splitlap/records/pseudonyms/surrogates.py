"""Draws what stands in for one document's identifiers.

A draw depends on a secret seed and on how many draws came before it, never on the name. So it keeps
no initial, length, sex or origin, and guessing names confirms nothing. For the same reason a draw
does not avoid the real name: a surname that an office never used would be its client's. Numbers
keep their shape.
"""

import calendar
import hmac
import re
import string
from collections.abc import Sequence
from functools import cache
from typing import TypeVar

from splitlap.records.pseudonyms import patterns, words
from splitlap.records.pseudonyms.patterns import Kind, Span
from splitlap.records.pseudonyms.words import fold

T = TypeVar("T")

# Wide, so that a model learns to copy a name and not to recall it. Repeats are weights.
ENGLISH = ("en_US", "en_US", "en_US", "en_GB", "en_GB", "en_IE", "en_NZ", "en_IN", "en_KE")
LOCALES = (*ENGLISH, "es_MX", "it_IT", "de_DE", "fr_FR", "nl_NL")
TOWN_ENDINGS = ("ton", "ville", "field", "ford", "bury", "wood", "dale", "port")
DOMAINS = ("com", "net", "org")
PART = re.compile(rf"{words.WORD.pattern}(?:[-'\u2019]{words.WORD.pattern})*")
TITLE = re.compile(r"(\w+)\.?\s$")
PRONOUN = re.compile(r"\b(?:(he|him|his)|she|her)\b", re.IGNORECASE)
PRONOUN_CHARACTERS = 200
DATE_PART = patterns.compiled(
    rf"(?P<month>{patterns.MONTH}|(?:{patterns.MONTHS})(?=\d))|(?P<number>\d+)(?:st|nd|rd|th)?"
)
MONTH_STARTS, YEAR_MARK = "jan feb mar apr may jun jul aug sep oct nov dec", "'"
CASE_TYPES = ("cv", "cr", "civ")
MALE, FEMALE, SURNAME = "first_names_male", "first_names_female", "last_names"


class Surrogates:
    def __init__(self, seed: bytes, texts: list[str], spans: list[list[Span]]) -> None:
        self._seed, self._draws = seed, 0
        self._names: dict[str, str] = {}
        self._others: dict[tuple[Kind, str], str] = {}
        self._used: set[str] = set()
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
            case Kind.PERSON:
                return self._person(text, span)
            case Kind.NUMBER:
                return self._number(original)
            case Kind.BIRTH:
                return self._birth(original)
            case Kind.EMAIL | Kind.WEB:
                return self._others.setdefault((span.kind, original.lower()), self._site(span.kind))
        ending = self._choose(TOWN_ENDINGS) if span.kind is Kind.TOWN else ""
        return _cased(self._name(original, SURNAME, ending), original)

    def _person(self, text: str, span: Span) -> str:
        parts = _parts(text[span.start : span.end])
        alone = len(parts) == 1 and _title(text, span) not in words.TITLES
        if (
            alone
            and len(parts[0]) == 2
            and parts[0].isupper()
            and fold(parts[0]) not in self._names
        ):
            return "".join(map(self._initial, parts[0]))
        if alone and _title(text, span) == "the" and fold(parts[0]) not in self._names:
            for name in filter(None, map(self._names.get, words.singulars(fold(parts[0])))):
                return _cased(name + ("es" if name.endswith("s") else "s"), parts[0])
        familiar = alone and (_title(text, span) in words.ROLES or self._choose((True, False)))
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
        title = _title(text, span)
        if title in words.MEN | words.WOMEN:
            return MALE if title in words.MEN else FEMALE
        if pronoun := PRONOUN.search(text, span.end, span.end + PRONOUN_CHARACTERS):
            return MALE if pronoun[1] else FEMALE
        return self._choose((MALE, FEMALE))

    def _number(self, original: str) -> str:
        def letters(match: re.Match[str]) -> str:  # a long run may be a name, so its length goes
            drawn = "".join(self._choose(string.ascii_uppercase) for _ in match[0][:3])
            drawn = self._others.setdefault((Kind.NUMBER, match[0].lower()), drawn)
            return match[0] if match[0].lower() in CASE_TYPES else _cased(drawn, match[0])

        digits = "".join(re.findall(r"\d", original))
        drawn = "".join(self._choose(string.digits[not at :]) for at in range(len(digits)))
        drawn = self._others.setdefault((Kind.NUMBER, digits), drawn)
        self._others.setdefault((Kind.NUMBER, digits[-4:]), drawn[-4:])  # "the last four digits"
        new = iter(drawn)
        return re.sub(r"\d", lambda _: next(new), words.WORD.sub(letters, original))

    def _birth(self, original: str) -> str:
        """In the same layout. Day and month are at most 12, so either may come first."""
        is_padded = re.fullmatch(r"\d\d+[-/.]\d\d[-/.]\d\d+", original)

        def part(match: re.Match[str]) -> str:
            key = date_part(match)
            is_year = key.startswith(YEAR_MARK)
            drawn = str(self._choose(range(1940, 2006) if is_year else range(1, 13)))
            drawn = self._others.setdefault((Kind.BIRTH, key), drawn)
            if match["month"]:
                return _cased(calendar.month_name[int(drawn)], match[0])
            return drawn[-len(match["number"]) :] if is_year else drawn.zfill(2 * bool(is_padded))

        return DATE_PART.sub(part, original)

    def _site(self, kind: Kind) -> str:
        given, surname, firm = (self._choose(_pool("en_US", p)) for p in (MALE, SURNAME, SURNAME))
        site = f"{firm}.{self._choose(DOMAINS)}"
        return (f"{given[0]}{surname}@{site}" if kind is Kind.EMAIL else site).lower()

    def _choose(self, options: Sequence[T]) -> T:
        self._draws += 1
        drawn = hmac.digest(self._seed, self._draws.to_bytes(8), "sha256")
        return options[int.from_bytes(drawn) % len(options)]


def date_part(match: re.Match[str]) -> str:
    """The same however it is written: May and 05 are 5, and 1980 and 80 are '80."""
    if match["month"]:
        return str(1 + MONTH_STARTS.find(match["month"][:3].casefold()) // 4)
    date, number = match.string, match["number"]
    is_last = match.end() == len(date) and len(DATE_PART.findall(date)) == 3
    is_year = len(number) == 4 or (is_last and not re.search(r"\d{4}", date))
    return YEAR_MARK + number[-2:] if is_year else number.lstrip("0")


def _parts(name: str) -> list[str]:
    """Smith-Jones is one part, and so is van der Berg."""
    parts: list[str] = []
    for part in PART.findall(name):
        leads = parts and len(parts[-1]) > 1 and fold(parts[-1].split()[-1]) in words.PARTICLES
        parts.append(f"{parts.pop()} {part}" if leads else part)
    return parts


def _title(text: str, span: Span) -> str:
    match = TITLE.search(text, max(0, span.start - 12), span.start)
    return fold(match[1]) if match else ""


def _cased(surrogate: str, original: str) -> str:
    if original.islower():
        return surrogate.lower()
    return surrogate.upper() if original.isupper() else surrogate


@cache
def _pool(locale: str, kind: str) -> list[str]:
    names = words.names_in(locale, kind)
    return [n for n in names if re.fullmatch("[A-Z][a-z]{2,}", n) and not words.is_common(fold(n))]
