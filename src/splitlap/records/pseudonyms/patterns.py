"""Identifiers that their shape gives away: numbers, addresses and dates of birth."""

import re
from collections.abc import Iterator
from enum import StrEnum
from typing import NamedTuple

from splitlap.records.pseudonyms import words


class Kind(StrEnum):
    PERSON = "people"
    ORGANISATION = "organisations"
    STREET = "streets"
    TOWN = "towns"
    EMAIL = "e-mail addresses"
    WEB = "web addresses"
    BIRTH = "dates of birth"
    NUMBER = "numbers"


class Span(NamedTuple):
    start: int
    end: int
    kind: Kind


MONTHS = "|".join(sorted(words.MONTHS, key=lambda month: (-len(month), month)))
MONTH = rf"(?:{MONTHS})\b\.?"
DAY = r"\d{1,2}(?:st|nd|rd|th)?"
YEAR = r"(?:1[6-9]|20)\d\d"
DATE = rf"""(?:{YEAR}[-/.]\d\d?[-/.]\d\d?|\d\d?[-/.]\d\d?[-/.](?:{YEAR}|\d\d)
    |\d\d?\ /\ \d\d?\ /\ (?:{YEAR}|\d\d)|{MONTH}\s(?:the\s)?{DAY},?\s(?:{YEAR}|['\u2019]\d\d)
    |\b\d\d?(?:{MONTHS})(?:{YEAR}|\d\d)(?![/:.-]?\w)
    |{DAY}[\s-]*(?:(?:day\s)?of\s)?{MONTH},?[\s-]*(?:{YEAR}|['\u2019]?\d\d\b))(?!\d)"""
PART_OF_DATE = rf"(?:{DAY}\s(?:of\s)?{MONTH}|{MONTH}\s(?:{YEAR}|{DAY})|{YEAR})\b"
BORN = r"born|birth\s?(?:date|day)?|d[./]?o[./]?b"
STREETS = """street st road rd avenue ave lane ln boulevard blvd terrace crescent highway hwy
    parkway pkwy mews gardens"""
ALSO_WORDS = """drive dr close court ct way place pl square sq row grove hill park circle trail walk
    green rise view parade plaza wharf quay loop pike alley"""
STREET, MAYBE_STREET = ("|".join(names.split()) for names in (STREETS, ALSO_WORDS))
NOT_IN_STREET = "|".join(
    sorted(words.DETERMINERS | words.PLACE_WORDS | words.MONTHS | words.PUBLIC_BODIES)
)
STREET_WORD = rf"""(?!(?:{NOT_IN_STREET}|and|or|on|for|by|with|is|was|am|pm|days?|hours?|miles?)\b)
    (?:[^\W\d_][\w'\u2019-]{{0,30}}\.?|\d+(?:st|nd|rd|th))"""
CAPITALISED = r"(?-i:[A-Z][\w'\u2019-]{1,30})"
POSTCODE = r"[a-z]{1,2}\d[a-z\d]?\ ?\d(?!st|nd|rd|th|am|pm)[abd-hjlnp-uw-z]{2}\b"
CODE = r"(?=[\w/:.-]{0,20}\d)[a-z\d]+(?:[-/:.][a-z\d]+){0,8}"
NUMBERED = """case|matter|file|claim|docket|account|acct|a/c|policy|ref|reference|invoice|inv|loan
    |passport|licen[cs]e|plate|reg|vin|ssn|mrn|id|badge|booking|inmate|member|pin|ending(?:\\ in)?
    |ext|tel|phone|cell|application|cause|index|title|plot|last\\ (?:four|4)"""
CURRENCY = "usd|gbp|eur|chf|cad|aud|nzd|jpy|cny|inr|zar|sek|nok|dkk"
MONEY = """offer|sum|award|damages|compensation|arrears|rent|salary|wage|fee|cost|settlement|balance
    |debt|payment|total|amount|deposit|value|price|fine|income|interest|tax"""
# By name, since "I.D. 4417-2" has the same shape.
CODES = """ARS CCP CCR CFR CGS CPLR CRS DCMR HRS ILCS KAR KRS KSA MCA MCL MCLA MCR MGL MRSA NAC NCGS
    NDCC NJAC NJSA NMSA NRS NYCRR OAC OAR OCGA ORC ORS RC RCW RPAPL RSA RSMo SDCL TAC TCA USC USCA
    VSA WAC"""
CODES_OF_LAW = "|".join(map(r"\.?".join, CODES.split()))
LAW_NUMBER = r"\d{1,5}[a-z]{0,2}(?:[-/:.]\d{1,5}[a-z]{0,2}){0,4}(?![/:.-]?\w)(?:\(\w{1,4}\)){0,4}"
DASHES = str.maketrans(dict.fromkeys("\u2010\u2011\u2012\u2013\u2212", "-"))  # as typeset


def compiled(pattern: str) -> re.Pattern[str]:
    return re.compile(pattern, re.IGNORECASE | re.VERBOSE)


# A group's name says what it is. Where two matches overlap, the earlier pattern has it. These
# first ones come before citations, which "12 Mason Court" resembles.
CERTAIN = [
    compiled(pattern)
    for pattern in (
        r"(?<![\w.+'-])(?P<EMAIL>[\w.+-][\w.+'-]{0,63}@[\w-]{1,63}(?:\.[\w-]{1,63}){0,8})",
        r"""\b(?:https?://|(?=www\.))(?![\w.-]{1,99}\.gov(?:\.uk)?(?![\w.-]*\w))
            (?P<WEB>[^\s<>"')\]]*[\w/])""",
        r"(?<![\w@.-])(?P<WEB>[\w-]{2,63}\.(?:com|net|org|co\.uk|org\.uk))\b",
        r"(?<![\w@])@(?P<WEB>[a-z_]\w{2,30})",
        rf"""(?<![a-z])(?:{BORN}|b(?=\.\ ?\d))(?![a-z])
            (?:[^\d\n]{{0,40}}?|(?:\ (?:is|was))?[ :]*\n\s{{0,20}}|(?<=born)[^\d.:]{{0,40}}?)
            (?P<BIRTH>{DATE})""",
        # The first date is a bound, so the birth itself may follow.
        rf"""\bborn\s(?:on\sor\s)?(?:before|after|between)\s{DATE}
            [^\d.]{{0,20}}?(?P<BIRTH>{DATE})""",
        rf"""(?<![a-z])(?:{BORN})\W{{1,4}}(?:(?:on|in|is|(?:[io]n\sor\s)?(?:before|after))\s)?
            (?P<BIRTH>{PART_OF_DATE})""",
        rf"""(?<![\w$£€.,/-])(?P<NUMBER>\d{{1,5}}[a-z]?(?:-\d{{1,4}})?),?\ 
            (?P<STREET>{STREET_WORD}(?:\ {STREET_WORD}){{0,2}}?)\ (?:{STREET})\b""",
        rf"""(?<![\w$£€.,/-])(?<!\d:)(?!{YEAR})(?P<NUMBER>\d{{1,5}}[a-z]?),?\ 
            (?P<STREET>{STREET_WORD}(?:\ (?={CAPITALISED}){STREET_WORD})??)
            \ (?:{MAYBE_STREET})\b""",
        rf"""(?<![\w$£€.,/-])(?!{YEAR})(?P<NUMBER>\d{{1,5}})
            \ (?!(?:rail|high|sub|motor|free|gate)way)(?P<STREET>(?-i:[A-Z][a-z]{{3,}}way))\b""",
        rf"""(?<![\w$£€.,/-])(?!{YEAR})(?P<NUMBER>\d{{1,5}}[a-z]?),?\ (?P<STREET>{CAPITALISED})
            \ (?={CAPITALISED})(?:{STREET}|(?<=the\ )(?!court|dr\b)(?:{MAYBE_STREET}))\b""",
        rf"""\b(?={CAPITALISED})(?P<STREET>{STREET_WORD})
            \ (?={CAPITALISED})(?:{STREET})\b(?!\.?\ {CAPITALISED})""",
        rf"""\b(?:{STREET}|{MAYBE_STREET})\.?,\s(?P<TOWN>{CAPITALISED}(?:\ {CAPITALISED})?)
            (?=,?\s(?:{POSTCODE}|(?-i:[A-Z]{{2}})\ \d{{5}}))""",
        r"\b(?:flat|apt|apartment|unit|suite|ste|box)\.?\ \#?(?P<NUMBER>\d{1,5}[a-z]?)\b",
        rf"\b(?P<NUMBER>{POSTCODE}|(?-i:[A-Z]\d[A-Z]\ \d[A-Z]\d)\b)",
        r"""\b(?P<NUMBER>[a-z]{2}\d\d\ [a-z\d]{4}(?:\ \d[a-z\d]{3}){2,6}
            (?:\ \d{1,3})?)\b""",  # IBAN
        r"""(?<![\w$£€.,/-])(?P<NUMBER>(?:\+\d{1,3}[ .-]?)?\(?\d{3}\)?[ .-]?\d{3}[ .-]\d{4}
            |(?:\+\d{1,3}\ ?(?:\(0\))?|\(?0)\d{1,5}\)?(?:[ -]\d{2,8}){1,4}(?<=\d{3})
            |(?:\+\d{1,3}\ |0)\d{1,2}(?:\ \d\d){3,4})(?![\w/-])""",
        r"\b(?P<NUMBER>[a-z]{2}(?:\ \d\d){3}\ [a-d]|\d{3}\ \d\d\ \d{4})\b",  # insurance numbers
        rf"\b(?!(?:{YEAR}\ ){{2}})(?P<NUMBER>\d{{4}}(?:\ \d{{3,6}}){{2,6}})\b",  # cards
        r"\b(?:plate|reg|tag)\W{1,3}(?P<NUMBER>[a-z]{2,3}\ \d{3,4})\b",
        r"\bsort\ ?code\W{1,3}(?P<NUMBER>\d\d[ -]?\d\d[ -]?\d\d)",
    )
]
# Its label makes it an identifier, though it looks like a sum or a range.
LABELLED = [
    compiled(rf"""(?<![a-z])(?:(?:{NUMBERED})\.?[ _](?:number|num|no|id)\.?[\s:\#]{{1,4}}
        |(?!(?:account|policy)[:\s]{{1,3}}  # before a sum
            (?:\d{{1,3}}000|\d{{1,6}}(?:\.\d\d|\ (?:pounds|dollars|euros|{CURRENCY})))(?![/:.-]?\w))
        (?:account|acct|a/c|policy|ref|reference)\.?(?:\ ?[:\#]\s?|\ (?=\d{{5}})))
        (?!(?!\d+[a-z]+\d){DATE}|{YEAR}\b(?![-/]))  # but 14JUN2031 may be a reference
        (?=(?:[a-z/:.-]{{0,9}}\d){{3}})(?P<NUMBER>{CODE})(?!,?\d)"""),
    compiled(rf"""(?<![a-z])(?:(?:{NUMBERED})\.?\ (?:number|no)|ref|docket
        |(?:(?<!into\s)account|(?<!public\s)policy)(?!\.))
        [\s.:\#]{{1,4}}(?-i:{CODES_OF_LAW})\.?\ (?P<NUMBER>{CODE})"""),
]
# Numbers that name nobody: dates, times, sums of money, measures, and parts of laws.
INNOCENT = compiled(rf"""
    (?<![\w/:.-])(?:{DATE}(?:T[\d:.]+Z?|-{DATE})?|{YEAR}[-/](?:{YEAR}|\d\d)|\d\d?/\d\d?
        |\d{{1,3}}:\d\d?-\d{{1,3}}(?::\d\d?)?
        |\d\d?[:.]\d\d(?::\d\d)?(?:[ap]m)?(?:-\d\d?[:.]\d\d(?:[ap]m)?)?
        |\d{{1,3}}(?:,\d{{3}})+(?:\.\d+)?|\d+\.\d\d?|\d{{1,3}}-\d{{1,3}}|\d{{1,4}}000)
        (?:/(?:hour|hr|day|week|wk|month|mo|year|yr|annum))?(?![/:.-]?\w)
    |\b{DAY}\ (?:of\ )?{MONTH}|\b{MONTH}\ (?:{YEAR}|{DAY})\b
    |(?:[$£€]|\b(?:usd|gbp|eur))\ ?\d[\d,.]*(?:-[\d,.]+)?
    |\b(?!cad)(?:{CURRENCY})\ ?\d{{1,6}}\b  # CAD also numbers the police's calls
    |\b(?:{MONEY})s?\ of\ \d{{1,6}}\b(?![/:-]\w)
    |(?<![\w/:-])\d{{1,6}}(?:\ ?[£€](?!\ ?\d)|\ ?(?:{CURRENCY})\b|\ in\ (?:{MONEY})s?\b)
    |\bat\ \d{{4}}-\d{{2,4}}\b(?!-)
    |\b\d{{1,9}}\ (?:dollars|pounds|euros|miles|acres|shares|words)\b
    |\b(?-i:{CODES_OF_LAW}|Stats?\.|Code\ Ann)\.?
        \ (?!\d{{5}}|(?<!ILCS\ )\d{{4}}[-/]|\d{{3}}-\d{{4}}){LAW_NUMBER}
    |\b(?-i:\d\d?\ (?:U\.?S\.?C|C\.?C\.?R)|C\.?P\.?L\.?R|O\.?A\.?C(?=\.?\ \d{{4}}-\d\d?\b))\.?
        \ (?=\d{{4}}-){LAW_NUMBER}
    |(?:§§|\bsections)\ ?{LAW_NUMBER}(?:(?:,?\ (?:and|or|to|through)|,)\ {LAW_NUMBER}){{1,20}}
    |(?:§|\b(?:sections?|articles?|rules?|regulations?|directive|forms?|law|act|decree|protocol
        |chapter|paragraphs?|clause|resolution|exhibit|pp?\.|executive\ order
        |order(?!\ ?(?:nos?\.\ ?)?(?:[a-z/:.-]{{0,9}}\d){{5}})))
        \ ?(?:\(E[UC]\)\ )?(?:nos?\.\ ?)?{CODE}
""")
AFTER_LABEL = compiled(rf"""
    (?:(?<![a-z])(?:{NUMBERED})\.?(?:[ _](?:number|num|no|id)\.?)?[ :\#"]{{1,4}}
        (?!{YEAR}\b(?![-/]))|\bnos?\.\ ?|\bnumber\ |\#)
    (?=(?:[a-z/:.-]{{0,9}}\d){{3}})(?P<NUMBER>{CODE})""")
LIKELY = [
    compiled(pattern)
    for pattern in (
        rf"""(?<![\w$£€.,/-])(?!{YEAR}\b)(?=(?:\ ?\d){{8}})
            (?P<NUMBER>\d{{2,6}}(?>(?:\ \d{{3,7}}){{1,6}}))(?<!\ 000)(?![.,/-]?\w)""",  # in groups
        r"\b(?P<NUMBER>\d{2,4}\ (?:cv|cr|civ)\.?\ \d{2,6})\b",
        AFTER_LABEL.pattern,
        rf"(?<![^\W_])(?=(?:[a-z/:.-]{{0,9}}\d){{5}})(?P<NUMBER>{CODE})",
        r"\b(?P<NUMBER>[a-z]{1,4}[-/]?\d{4}[a-z]{0,3}|(?-i:[A-Z]{2}\d\d\ [A-Z]{3}))\b",
    )
]


def matches(patterns: list[re.Pattern[str]], text: str) -> Iterator[Span]:
    for pattern in patterns:
        for match in pattern.finditer(text):
            for name in pattern.groupindex:
                yield Span(*match.span(name), Kind[name])
