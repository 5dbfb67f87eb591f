"""Courts, statutes, reported cases and terms of art. They stay, or the model would invent law.

A case counts only with a law report's citation. Without one it is likely the office's own.
"""

import logging
import re
from collections.abc import Callable, Iterator

from eyecite import get_citations
from eyecite.models import CaseCitation, FullLawCitation, ResourceCitation, ShortCaseCitation

from splitlap.records.pseudonyms import words
from splitlap.records.pseudonyms.patterns import MONTH

logging.getLogger("eyecite").setLevel(logging.CRITICAL)  # its warnings quote the parties

PARTY_CHARACTERS = 160
NOT_A_PARTY = "|".join(word.title() for word in sorted(words.TITLES | {"see", "in", "under"}))
CAPITAL = rf"(?!(?:{NOT_A_PARTY})\b)[A-Z](?>[\w'\u2019-]{{5,30}}|[\w'\u2019.-]{{0,8}})"
LINK = r"\s(?:(?:of|the|&|ex\srel\.|de)\s){0,2}"
FORM = r",?\s(?:Inc|Ltd|Co|LLC|plc)\b\.?"
FIRST_PARTY = rf"{CAPITAL}(?:{FORM}|{LINK}{CAPITAL}){{0,6}}"
SECOND_PARTY = rf"{CAPITAL}(?:{FORM}|,?{LINK}{CAPITAL}){{0,9}}"
VERSUS = rf"{FIRST_PARTY}\svs?\.?\s{SECOND_PARTY}"
CASE_NAME = re.compile(
    rf"""\b(?:{VERSUS}|(?:In\sre|Ex\sparte|Re)\s{FIRST_PARTY}|{CAPITAL}(?=,))
    [*_]?,?\s?(?:\(\d{{4}}\),?\s)?$""",
    re.VERBOSE,
)
# After a report's first page come any others, and in brackets any court, and the year.
DECIDED = re.compile(
    rf"""(?:,\s?\d{{1,5}}(?:[-\u2013]\d{{1,5}}|\s[A-Z][\w.]{{0,8}}\s\d{{1,4}})?){{0,5}}\s?
    [(\[](?!(?i:{MONTH}))(?:(?:[^()\n]{{0,30}}\.|(?:\w{{1,4}}\s){{0,2}}[A-Z]\w{{1,3}})\s)?
    \d{{4}}[)\]]""",
    re.VERBOSE,
)
# A reporter that eyecite does not know has a word in it, unlike a case type, or a year follows.
UNKNOWN_REPORT = re.compile(
    rf"""\b{VERSUS},\s(?P<report>\d{{1,3}}\s(?!(?i:{MONTH}|ci?v|cr|mag\b|[ap]\.?m\b))
    (?:[A-Z][a-z]{{0,14}}\.?\s?){{1,4}},?\s\d{{1,4}})\b(?![-/])""",
    re.VERBOSE,
)
LIKE_STREET = re.compile(
    r"\b\d{1,3}\s[A-Z][A-Za-z.\s]{1,20}[SC]t\.?\s?(?:\dd\s)?(?:at\s)?\d{1,4}\b(?!-\d{3}-)"
)
# State courts number their cases by year, type and serial, as in 22 P 341.
YEAR_AND_TYPE = re.compile(r"(?:19|20)?\d\d\s(?!US\b)[A-Z]{1,4}")
NUMBER_SIGN = re.compile(r"(?:\b(?:nos?\.?|number|docket)|#)[:\s]*\Z", re.IGNORECASE)
# The words around a case's short name, where no person could stand.
LEADS_TO_CASE = re.compile(
    r"""(?:\b(?:in|under|cf\.|accord|citing|quoting|applying|applied|overrul(?:ed|ing)
    |distinguish(?:ed|ing)?|see\ also|but\ see|rel(?:y|ies|ied|iance)\ on)\s
    |[*_]|\b(?:pre|post)-)\Z""",
    re.VERBOSE | re.IGNORECASE,
)
FOLLOWS_CASE = re.compile(
    r""",?\s(?:supra|ante)\b|,?\sat\s\d{3,4}[-\u2013.;)]
    |(?:['\u2019]s(?:\s[a-z-]+)?|\s[a-z]+-[a-z]+)?\s(?:standard|framework|prong|progeny|holding)s?\b
    |\s(?:[Cc]ourt|majority|plurality|dissent|decision|opinion|rule|test|factors|doctrine|analysis
    |criteria|principles
    |(?:holds?|held)\sthat|requires?|applies|governs?|controls?|teach(?:es)?|overruled
    |stands\sfor|and\s(?:its|their)\sprogeny|does\snot\s(?:apply|require|control)
    |(?:is|was)\s(?:decided|overruled|distinguishable|controlling|binding|(?:still\s)?good\slaw))\b""",
    re.VERBOSE,
)
FOLLOWS_PERSON = re.compile(r"(?:\s[a-z]+){1,4}?\s(?:he|she|him|his|her)\b")
# As notes write it. Only one word on each side, since nothing shows where a name begins.
SHORT_CASE_NAME = re.compile(r"\b\w+\svs?\.?\s\w+(?:\s\w+){0,2},?\s$")
# eyecite knows American reporters, and only with their capitals.
OTHER_REPORTS = re.compile(
    r"""[\[(]\d{4}[\])]\s(?:\d{1,3}\s)?(?:UK[A-Z]{2,3}|EW[A-Z]{2,3}(?:\s(?:Civ|Crim))?|AC|QB|KB|Ch
        |Fam|WLR|All\sER|I?RLR|ICR|FLR|EHRR|SCR|SCC|HCA|CLR|Exch?|Cr\sApp\sR)\s\d+
    |\b\d{1,3}\s(?:u\.?s\.?|s\.?\s?ct\.?|f\.?\s?[234](?:d|th))\s\d{1,4}\b""",
    re.VERBOSE | re.IGNORECASE,
)
MAY_CITE = re.compile(r"\d\s[A-Z][^\n\d]{0,25}\d|§")
COURT = r"""(?:County|Crown|District|Superior|Supreme|Circuit|Family|High|Regional|Assize|Security
    |Administrative|Criminal|Civil|Probate|Municipal|Magistrates?['\u2019]?s?)\sCourt"""
KIND_OF_COURT = re.compile(rf"(?<=;\ ){COURT}\b", re.VERBOSE)  # the detector runs a name on into it
# A line may end with a client's name. Only "the" shows that a word there leads on to the next.
INSTITUTION = re.compile(
    rf"""\b(?:{CAPITAL}\ ){{1,4}}
        (?:Act|Code|Convention|Regulations|Rules|Amendment|Treaty|Tribunal|{COURT}
        |Court(?=\sof\s[A-Z]))\b
    |(?<=\bthe\ ){CAPITAL}(?<![.s])\n{COURT}\b""",
    re.VERBOSE,
)
# Codes and rules in their short forms, such as Fed. R. Civ. P., 755 ILCS 5/18 or Tex. Fam. Code §.
SHORT_LAW = re.compile(
    r"""\b(?:[A-Z][a-z]{0,5}\.\ ?){1,3}(?:R\.\ ?(?:[A-Z][a-z]{1,4}\.\ ?P|Evid)\.|Code\b|Stat\.|§)
    |\b\d{1,3}\ (?:ILCS|NYCRR|CCR|TAC|DCMR)\b|\b[A-Z]{3,5}\ ?§
    |\b(?:(?:DC\ |Fed\ )?Cir|Ct\ App|Dept)(?=\.?\ \d{4}[)\]])""",
    re.VERBOSE,
)
# Most eponyms are also someone's name, so each counts only in its own phrase.
TERMS = re.compile(
    r"""\b(?:alford\ plea|allen\ charge|anders\ brief|anton\ piller|batson\ challenge
    |brady\ (?:material|violation|motion|disclosure|request|order)s?|chevron\ deference
    |(?:bivens|calderbank|daubert|faretta|jencks|mareva|pitchess|ponzi|wednesbury)
        \ (?:act|action|challenge|claim|hearing|injunction|letter|material|motion|offer|order
            |principle|remedy|scheme|standard|test|unreasonable(?:ness)?|waiver)s?
    |erie\ doctrine|franks\ hearing|frye\ (?:hearing|test|standard)|giglio\ material
    |markman\ hearing|marsden\ (?:motion|hearing)|mckenzie\ friend|mirandi[sz]ed
    |miranda\ (?:warning|right|waiver|violation)s?|monell\ (?:claim|liability)|newton\ hearing
    |norwich\ pharmacal|roth\ ira|scott\ schedule|terry\ (?:stop|frisk)
    |tomlin\ order|totten\ trust|(?:john|jane)\ doe|(?:king|queen)['\u2019]s\ bench
    |(?:inter|et)\salia|inter\svivos|contra\sproferentem|forma\spauperis|pro\sforma|res\sipsa
    |nolle\sprosequi|duces\stecum|nunc\spro\stunc
    |(?-i:born)|birthdates?|lloyd['\u2019]s\ rep
    |(?:best|kind(?:est)?|warm(?:est)?)\ (?:regards|wishes)(?=[,.!]?\ *(?m:$)))\b""",
    re.VERBOSE | re.IGNORECASE,
)
EPONYM = """(?:Batson|Bivens|Brady|Calderbank|Chevron|Daubert|Erie|Faretta|Frye|Giglio|Jencks|Mareva
    |Miranda|Monell|Pitchess|Tomlin|Wednesbury)"""
# Or where no person could stand. One may work under Daubert, but nothing is admissible under her.
BARE_TERMS = re.compile(
    rf"""\b(?:(?:(?:in)?admissible|excluded|suppressed|discoverable|disclosable|unreliable)\sunder
        |(?:sent|made|served|sought|granted|obtained)\san?)\s{EPONYM}
        (?=[.,;:)]|\s*\Z|\s(?:and|or|but|as|because|since|on|in|to|for|against)\b)
    |\b[Ii]n\sthe\s{EPONYM}\ssense\b""",
    re.VERBOSE,
)


def reports_like_streets(text: str) -> Iterator[tuple[int, int]]:
    """Such as 127 S. Ct. 1955 and 43 Ohio St. 171."""
    return (match.span() for match in LIKE_STREET.finditer(text) if get_citations(match[0]))


def cited_cases(
    text: str, is_taken: Callable[[int, int], bool] = lambda *_: False
) -> Iterator[tuple[int, int]]:
    """Citations, each with the name of its case. What is taken, as by an address, is none."""
    for match in UNKNOWN_REPORT.finditer(text):
        is_report = not match["report"].isupper() or DECIDED.match(text, match.end())
        if is_report and not is_taken(*match.span("report")):
            yield match.span()
    reports = [match.span() for match in OTHER_REPORTS.finditer(text)]
    for start, end in _passages(text):
        for citation in get_citations(text[start:end]):
            first, last = (start + at for at in citation.span())  # type: ignore[no-untyped-call]
            if isinstance(citation, CaseCitation):
                if not (is_taken(first, last) or _may_be_docket(citation, text, first, last)):
                    reports.append((first, last))
            elif isinstance(citation, ResourceCitation) and not _may_be_docket(
                citation, text, first, last
            ):
                yield first, last
    for start, end in reports:
        before = max(0, start - PARTY_CHARACTERS), start
        names = [form.search(text, *before) for form in (CASE_NAME, SHORT_CASE_NAME)]
        yield min((name.start() for name in names if name), default=start), end


def _may_be_docket(citation: ResourceCitation, text: str, start: int, end: int) -> bool:
    """What reads as a year and a type needs a year of decision, or a form that has no stops."""
    if NUMBER_SIGN.search(text, max(0, start - 12), start):
        return True
    kinds = {edition.reporter.cite_type for edition in citation.exact_editions}
    is_neutral = len(citation.groups.get("volume") or "") == 4 and kinds & {
        "neutral",
        "specialty_west",
    }
    is_short = isinstance(citation, ShortCaseCitation)
    is_law = isinstance(citation, FullLawCitation) and not CASE_NAME.search(
        text, max(0, start - PARTY_CHARACTERS), start
    )
    opening = f"{citation.groups.get('volume')} {citation.groups.get('reporter')}"
    is_report = is_neutral or is_short or is_law or DECIDED.match(text, end)
    return bool(YEAR_AND_TYPE.fullmatch(opening) and not is_report)


def names_case(text: str, start: int, end: int) -> bool:
    """Whether the words around a cited party's name show that it stands for the case."""
    is_led = LEADS_TO_CASE.search(text, max(0, start - 20), start)
    owns = text.startswith(("'", "\u2019"), end)
    return bool((is_led and not owns) or FOLLOWS_CASE.match(text, end) or " v" in text[start:end])


def names_person(text: str, end: int) -> bool:
    """Whether the words after a name show that it is a person's."""
    return bool(FOLLOWS_PERSON.match(text, end))


def institutions(text: str) -> Iterator[tuple[int, int]]:
    """With the words that lead up to each, which may be someone's name after all."""
    return (match.span() for match in INSTITUTION.finditer(text))


def laws_and_terms(text: str) -> Iterator[tuple[int, int]]:
    for pattern in (SHORT_LAW, KIND_OF_COURT, TERMS, BARE_TERMS):
        yield from (match.span() for match in pattern.finditer(text))


def _passages(text: str) -> Iterator[tuple[int, int]]:
    """eyecite is slow, and slower still on long text, so it sees only what might be a citation."""
    for match in MAY_CITE.finditer(text):
        yield max(0, match.start() - 30), match.end() + 20
