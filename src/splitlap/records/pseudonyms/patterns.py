"""Identifiers that their shape gives away: numbers, addresses and dates of birth."""

import re
from collections.abc import Iterator
from enum import StrEnum
from typing import NamedTuple

from faker.providers.address.en_US import Provider as Addresses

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
    |\d\d?\ /\ \d\d?\ /\ (?:{YEAR}|\d\d)
    |{MONTH}\s(?:the\s)?{DAY},?\s(?:(?:of\s)?{YEAR}|['\u2019]\d\d)
    |\b\d\d?(?:{MONTHS})(?:{YEAR}|\d\d)(?![/:.-]?\w)
    |{DAY}[\s-]*(?:(?:day\s)?of\s)?{MONTH},?[\s-]*(?:{YEAR}|['\u2019]?\d\d\b))(?!\d)"""
PART_OF_DATE = rf"(?:{DAY}\s(?:of\s)?{MONTH}|{MONTH}\s(?:{YEAR}|{DAY})|{YEAR})\b"
# Other words may run into it, as in ClientDOB.
BORN = r"""(?:(?-i:[A-Za-z][a-z]{1,12}(?=[A-Z])){1,3}|dateof)?
    (?:born|birth\s?(?:date|day|dt\b)?|d[./]?o[./]?b)"""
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
# The US Postal Service's Publication 28: a number, any direction, a name and a suffix.
SHORT_SUFFIXES = """aly av bnd br brg byp cir crk cres cswy ctr cv cyn expy ext fwy gln grv hbr hl
    holw hts jct lk lndg mdw mdws mnr mtn pk plz pt rdg spg sta ter terr tpke tr trce trl vly vw wy
    xing"""
SUFFIX = "|".join(
    sorted(
        {*Addresses.street_suffixes, *f"{STREETS} {ALSO_WORDS} {SHORT_SUFFIXES} bend bluff".split()}
    )
)
# A count of points, or a clause's small number and its heading where nothing leads to an address.
TERM_LIKE_STREET = r"""(?:\d+\ (?:basis|key|percentage)\ points
    |(?<!\b(?:at|is|to|of)\ )(?<!:\ )\d\d?\ (?:(?:real|trust|residuary|personal)\ estate
        |safe\ harbor|ordinary\ course|trade\ union|adjoining\ land))\b"""
DIRECTION = r"(?:(?:north|south)(?:east|west)?|east|west|(?-i:[NS]\.?[EW]|[NSEW]))\b\.?"
NAME_IN_STREET = rf"""(?:(?:st|mt|ft|dr|jr)\.|\d{{1,3}}(?:st|nd|rd|th)
    |(?={CAPITALISED}){STREET_WORD}(?<!\.))"""
ROUTE = r"""(?:(?:old|state|county|township|ranch|farm|u\.?s\.?|(?-i:[A-Z]{2}))\ ){0,2}
    (?=(?-i:[A-Z]))(?:route|rte|rt|highway|hwy|road|rd|(?-i:FM|SR))\.?"""
# Not a year, a day or a part of a document, to judge by the word before.
LEADS_TO_OTHER = """in since until during the a an section rule article chapter exhibit page form
    paragraph para clause count"""
NO_OTHER = "".join(rf"(?<!\b{word}\ )" for word in [*LEADS_TO_OTHER.split(), *sorted(words.MONTHS)])
HOUSE = rf"""(?=\d)(?<![\w$£€.,/-])(?<!\d:){NO_OTHER}
    (?P<NUMBER>\d{{1,6}}[a-z]?(?:-\d{{1,4}}|-[a-z])?)(?:\ 1/2|\ ?½)?\ """
# A small number that opens a line is more likely the line's, or an item's.
IS_HOUSE = r"(?:(?=\d{3})|(?<=[a-z:,]\ )|(?=[^\n,]{1,40}(?:,|(?m:$))))"
TIME = r"\d\d?(?:[:.]\d\d\b|(?:[:.]\d\d)?\ ?[ap]\.?m\b)"
PLACE_OF_BIRTH = rf"""(?:,?\s(?>(?:at|in|to|of|the|and|home|[ap]\.?m|st\.
    |{TIME}|{CAPITALISED})(?![\w'\u2019-]))
    (?:(?<=\.m)\.)?)"""
# What shows that the next date after a word of birth is of something else.
OTHER_EVENT = r"""[ :]{1,3}(?:unknown|not\ (?:known|given|stated)|withheld|redacted|n/a)[.;]\s
        (?:\w+\ )?(?:hearing|trial|court|filing|issue|due|start|end|review|return|completion|closing
            |arrest|offen[cs]e|accident|incident|admission|release|service|effective)\ date\b
    |\ certificates?\ (?:was|were)\ (?:ordered|requested|sent|disclosed)\ on\b
    |\ [^\d.:\n]{2,40}\ and\ (?:came|moved|emigrated|married|died)
        \ (?:(?!same|that|later|birth)\w+\ ){0,3}on\b"""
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
    VAC VSA WAC IRC UCC USCS"""
CODES_OF_LAW = "|".join(map(r"\.?".join, CODES.split()))
LAW_NUMBER = r"\d{1,5}[a-z]{0,2}(?:[-/:.]\d{1,5}[a-z]{0,2}){0,4}(?![/:.-]?\w)(?:\(\w{1,4}\)){0,4}"
BETWEEN_GROUPS = r"(?:[ .]|\ ?[-•·]\s?)"
IN_FIELD = r"(?:(?!(?<=\w{3})[.?!]\s)[^\n\t:;])"  # which a sentence's end also ends
# A firm's phone may be as round, but it has no unit, and no area code starts with 1.
ROUND_FIGURES = r"(?=1|.{16}\ (?:units|dollars|pounds|euros)\b)\d\d0\ \W\ \d\d0\ \W\ \d{3}0"
PAGES_AND_YEAR = rf"(?:(?<=pages\ )|(?<=pp\.\ ))\d{{3}}\ -\ \d{{3}}\ {YEAR}"
# A short date or a share has the same shape, so the whole street must have its capitals.
FLAT_IN_HOUSE = rf"""(?<!\bon\ )\d{{1,5}}/\d{{1,4}}
    (?=,?(?:\ {CAPITALISED}){{1,3}}\ (?={CAPITALISED})(?:{STREET})\b)"""
PART_OF_HOUSE = "flat|apt|apartment|unit|suite|ste|box"
DASHES = str.maketrans(dict.fromkeys("\u2010\u2011\u2012\u2013\u2212", "-"))  # as typeset


def compiled(pattern: str) -> re.Pattern[str]:
    return re.compile(pattern, re.IGNORECASE | re.VERBOSE)


# A group's name says what it is. Where two matches overlap, the earlier pattern has it. These
# first ones come before citations, which "12 Mason Court" resembles.
CERTAIN = [
    compiled(pattern)
    for pattern in (
        r"(?<![\w.+'-])(?P<EMAIL>[\w.+-][\w.+'-]{0,63}@[\w-]{1,63}(?:\.[\w-]{1,63}){0,8})",
        r"""(?<![\w.+-])(?P<EMAIL>[\w.+-]{1,64}\ ?[(\[]at[)\]]\ ?[\w-]{1,63}
            (?:(?:\.|\ ?[(\[]dot[)\]]\ ?|\ dot\ )[\w-]{1,63}){1,8})""",
        r"""\b(?:https?://|(?=www\.))(?![\w.-]{1,99}\.gov(?:\.uk)?(?![\w.-]*\w))
            (?P<WEB>[^\s<>"')\]]*[\w/])""",
        r"(?<![\w@.-])(?P<WEB>[\w-]{2,63}\.(?:com|net|org|co\.uk|org\.uk))\b",
        r"(?<![\w@])@(?P<WEB>[a-z_]\w{2,30})",
        rf"""(?<![a-z])(?:{BORN}|b(?=\.\ ?\d))(?![a-z]|{OTHER_EVENT})
            (?:[^\d\n]{{0,40}}?|(?:\ (?:is|was))?[ :*]*
                (?:\n?[(\[][^\d\n]{{1,40}}[)\]][ :*]*)?\n\s{{0,20}}
            |(?<=born)(?:[^\d.:]{{0,40}}?|{PLACE_OF_BIRTH}{{1,20}},?\son\s(?:\w+day,?\s|the\s)?))
            (?P<BIRTH>{DATE})""",
        # A form's field, whatever else its label and its value say.
        rf"""(?<![a-z])(?:date\ (?:and\ place\ )?of\ birth|birth\s?date|d[./]?o[./]?b)
            (?![a-z]|{OTHER_EVENT})(?:(?!{DATE}){IN_FIELD}){{0,60}}[:\t]
            \s?(?:(?!\b(?:signed|sworn|dated)\b){IN_FIELD}){{0,120}}?(?P<BIRTH>(?<!\d){DATE})""",
        rf"""\b(?P<BIRTH>{DATE})
            \ (?:\((?:date\ of\ )?(?:{BORN})\)
            |(?:is|was)\ \S+\ (?:date\ of\ birth|birth\ ?date|dob)\b)""",
        rf"(?:(?<=\()|(?<=[a-z,]\ ))(?-i:b)\.\ ?(?P<BIRTH>{YEAR})\b",
        # A life's span.
        rf"""\b(?:deceased|decedent|testat(?:or|rix)|the\ late(?:\ {CAPITALISED}){{1,4}}),?
            \ \((?P<BIRTH>{DATE})\ ?(?:to|[-\u2014])\ ?{DATE}\)""",
        rf"\b(?:baby|twins)\ (?:arrived|(?:was|were)\ delivered)\ on\s(?P<BIRTH>{DATE})",
        # The first date is a bound, so the birth itself may follow.
        rf"""\bborn\s(?:on\sor\s)?(?:before|after|between)\s{DATE}
            [^\d.]{{0,20}}?(?P<BIRTH>{DATE})""",
        rf"""(?<![a-z])(?:{BORN})\W{{1,4}}(?:(?:on|in|is|(?:[io]n\sor\s)?(?:before|after))\s)?
            (?P<BIRTH>{PART_OF_DATE})""",
        rf"{HOUSE}(?:{DIRECTION}\ )?{ROUTE}[ -](?P<NUMBER_2>\d{{1,4}}[a-z]?|(?-i:[A-Z]{{1,2}}))\b",
        rf"""{HOUSE}{DIRECTION}\ (?P<NUMBER_2>\d{{1,5}})
            \ (?=(?-i:[A-Z]))(?:(?:{STREET}|{MAYBE_STREET})\b|{DIRECTION})""",
        rf"""{HOUSE}(?:{DIRECTION}\ )?(?={CAPITALISED})(?:avenue|avenida|calle|camino|paseo|rue|via)
            (?:\ (?:of|the|de|del|des|du|la|las|los)){{0,2}}
            \ (?!\w*\d)(?P<STREET>{CAPITALISED}(?:\ (?!\w*\d){CAPITALISED})?|(?-i:[A-Z])\b)""",
        rf"""(?<![\w$£€.,/-])(?P<NUMBER>\d{{1,5}}[a-z]?(?:-\d{{1,4}})?|{FLAT_IN_HOUSE}),?\ 
            (?P<STREET>{STREET_WORD}(?:\ {STREET_WORD}){{0,2}}?)\ (?:{STREET})\b""",
        # A flat and its house, which only the word before tells from a short date.
        rf"""\b(?:at|address:?)\ (?P<NUMBER>\d{{1,4}}/\d{{1,5}})
            \ (?P<STREET>{CAPITALISED}(?:\ {CAPITALISED})?)\ (?={CAPITALISED})(?:{SUFFIX})\b""",
        rf"""(?<![\w$£€.,/-])(?<!\d:)(?!{YEAR})(?P<NUMBER>\d{{1,5}}[a-z]?),?\ 
            (?P<STREET>{STREET_WORD}(?:\ (?={CAPITALISED}){STREET_WORD})??)
            \ (?:{MAYBE_STREET})\b""",
        rf"""(?<![\w$£€.,/-])(?!{YEAR})(?P<NUMBER>\d{{1,5}})
            \ (?!(?:rail|high|sub|motor|free|gate)way)(?P<STREET>(?-i:[A-Z][a-z]{{3,}}way))\b""",
        rf"""(?<![\w$£€.,/-])(?!{YEAR})(?P<NUMBER>\d{{1,5}}[a-z]?),?\ (?P<STREET>{CAPITALISED})
            \ (?={CAPITALISED})(?:{STREET}|(?<=the\ )(?!court|dr\b)(?:{MAYBE_STREET}))\b""",
        # Many suffixes are surnames too, and a person may follow a date, which is passed over.
        rf"""\b(?:{MONTH}\s(?:{DAY},?\s)?|(?:by|before|after)\ ){YEAR}\b
            |(?=\d){IS_HOUSE}(?!{TERM_LIKE_STREET}(?!\ (?:{SUFFIX})\b|,\s{CAPITALISED})){HOUSE}
            (?:{DIRECTION}\ )?
            (?P<STREET>{NAME_IN_STREET}(?:\ {NAME_IN_STREET}){{0,3}})
            \ (?={CAPITALISED})(?:{SUFFIX})\b(?!\.\ \d)""",
        # A postcode shows an address, whatever its street is called.
        rf"""{HOUSE}(?:the\ )?(?P<STREET>{CAPITALISED}(?:\ {CAPITALISED}){{0,2}})(?:,\s|\n)
            (?:(?P<TOWN>{CAPITALISED}(?:\ (?!\w*\d){CAPITALISED}){{0,2}}),?\s)?
            (?=(?:{CAPITALISED},?\s){{0,4}}(?:{POSTCODE}|(?-i:[A-Z]{{2}})\ \d{{5}}\b))""",
        rf"""\b(?={CAPITALISED})(?P<STREET>{STREET_WORD})
            \ (?={CAPITALISED})(?:{STREET})\b(?!\.?\ {CAPITALISED})""",
        rf"""\b(?=\w+\.?,)(?:{SUFFIX})\.?,\s(?P<TOWN>{CAPITALISED}(?:\ {CAPITALISED})?)
            (?=,?\s(?:{POSTCODE}|(?-i:[A-Z]{{2}})\ \d{{5}}))""",
        rf"""\b(?:(?:{PART_OF_HOUSE}|p\.?\ ?o\.?\ drawer)\.?\ (?:\#\ ?|no\.\ )?|(?:apt|ste)\.
            |(?=\w+\.?,?\ \#)(?:{STREET}|{MAYBE_STREET})\.?,?\ \#\ ?)
            (?!\d+/\d+/\d)(?P<NUMBER>(?:(?:ph|[a-z])-?)?\d{{1,5}}(?:-?[a-z]|/\d\d?)?)\b""",
        r"\bapt\.?\ \#?(?P<NUMBER>(?-i:[A-HJ-Z]))(?![\w-])",
        # An Irish postcode.
        r"\b(?P<NUMBER>(?-i:[AC-FHKNPRTV-Y]\d[\dW]\ (?=\d*[A-Z])[\dAC-FHKNPRTV-Y]{4}))\b",
        rf"\b(?P<NUMBER>{POSTCODE}|(?-i:[A-Z]\d[A-Z]\ \d[A-Z]\d)\b)",
        r"""\b(?P<NUMBER>[a-z]{2}\d\d\ [a-z\d]{4}(?:\ \d[a-z\d]{3}){2,6}
            (?:\ \d{1,3})?)\b""",  # IBAN
        rf"""(?<![\w$£€.,/-])(?!{ROUND_FIGURES}|{PAGES_AND_YEAR})
            (?P<NUMBER>(?:\+\d{{1,3}}[ .-]?)?
            \(?\d{{3}}\)?{BETWEEN_GROUPS}?\d{{3}}{BETWEEN_GROUPS}\d{{4}}
            |\d{{3}}{BETWEEN_GROUPS}\d\d(?:\ [-•·]\s?|[-•·]\s)\d{{4}}"""
        r"""|(?:\+\d{1,3}\ ?(?:\(0\))?|\(?0)\d{1,5}\)?(?:[ -]\d{2,8}){1,4}(?<=\d{3})
            |(?:\+\d{1,3}\ |0)\d{1,2}(?:\ \d\d){3,4})(?![\w/-])""",
        r"\b(?P<NUMBER>[a-z]{2}(?:\ \d\d){3}\ [a-d]|\d{3}\ \d\d\ \d{4})\b",  # insurance numbers
        rf"\b(?!(?:{YEAR}\ ){{2}})(?P<NUMBER>\d{{4}}(?:\ \d{{3,6}}){{2,6}})\b",  # cards
        r"\b(?:plate|reg|tag)\W{1,3}(?P<NUMBER>[a-z]{2,3}\ \d{3,4})\b",
        r"\bsort\ ?code\W{1,3}(?P<NUMBER>\d\d[ -]?\d\d[ -]?\d\d)",
    )
]
UNIT = rf"""(?:dollars|pounds|euros|miles|acres|shares|words|{CURRENCY}|in\ (?:{MONEY})s?
    |(?<!\d{{4}}\ )(?:hours|days|weeks|months|years|percent))\b"""
# Markdown's headings and emphasis have the same characters.
MASK = r"""(?:(?:[*x•\#]{2,12}[ -]){2,4}|[*x•\#]{2,12}-|(?:[*x]{4,12}|•{2,12})\ |[x•\#]{2,16}
    |\*{4,16}|\*{2,3}(?![^*\n]{0,200}[^\s*]\*\*))"""
# Its label makes it an identifier, though it looks like a sum or a range.
LABELLED = [
    # The end of a number whose rest is masked or unsaid.
    compiled(rf"""(?:(?<![\w*]){MASK}|\b(?:{NUMBERED}|card|number|no)[.:\ ]{{1,3}}[*x\#]{{2,12}}\ )
        (?P<NUMBER>\d{{4}})(?!\w)"""),
    compiled(rf"""\b(?:(?:card|account(?!\ ended)|number|ssn)\ end(?:s|ing|ed)(?:\ in|\ with)?\s
        |(?:end(?:s|ing)\ (?:in|with)|ended\ in|account\ ended\ with)\s(?!{YEAR})
        |(?:last|final)\ (?:(?:\w+\ (?:digits|numbers)
            |(?:four|4)\ of\ (?:\w+\ ){{0,3}}(?:{NUMBERED}|card|number|social
                |visa|mastercard|amex))\b[^\d$£€]{{1,80}}
            |(?:four|4)\ (?:are|is|were)\W{{1,3}}))
        (?P<NUMBER>\d{{3,6}})\b(?![,.]\d|\ (?!in\ arrears){UNIT})"""),
    compiled(rf"""\b(?:(?:{NUMBERED}|card|security|routing)\ (?:number|no\.|code)
            (?!\ \w+\s{YEAR}\s)|pin|ssn|passcode|cvv)
        \ (?:is|was)\s(?!{DATE})(?=(?:[a-z/:.-]{{0,9}}\d){{3}})
        (?P<NUMBER>(?>{CODE}))(?![, ]?\d|\ {UNIT})"""),
    # A form's label, with its value in the next cell or line. A bare "Invoice" may be a sum's.
    compiled(rf"""(?<![^\n\t])(?:(?:{NUMBERED})(?=\.?\ ?[:\#])|{PART_OF_HOUSE}
            |pin|badge|inmate|ext|ssn|mrn|id|vin|plate|member|docket|ref|case|file|matter)
        [.:\ \#]{{0,3}}[\n\t]
        (?!{DATE}|{YEAR}\b|\d+\.\d\d\b)(?P<NUMBER>{CODE})(?![^\n\t])"""),
    # One digit to a box.
    compiled(rf"""\b(?:{NUMBERED}|{BORN}|number|no|code|zip|card|mobile)\b[\s.:\#\[]{{1,6}}
        (?!1\ 2\ 3\ 4\b)(?P<NUMBER>\d(?:[][ /-]{{1,5}}\d\b){{3,24}})"""),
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
        # A court's number: the year, the type of case and a serial.
        r"\b(?P<NUMBER>\d{2,4}\ (?:cv|cr|civ)\.?\ \d{2,6})\b",
        rf"""(?<![\w$£€.,/-])(?P<NUMBER>(?:{YEAR}|\d\d)[ -]
            (?!(?:{CODES_OF_LAW}|{CURRENCY}|[ap]m|and|at|by|for|in|of|on|or|to|x
                |[ahs]b|irs|q[1-4])\b)  # nor a bill, a tax form or a quarter
            (?-i:[A-Z]{{1,4}}\d?)\ ?\d{{2,7}})\b(?![,.]\d)""",
        rf"""\bnos?\.\ (?!{DATE})
            (?P<NUMBER>\d{{2,4}}\ (?!and|of|or|to|in|on)[a-z.]{{1,5}}\ \d{{1,7}})\b""",
        r"""\b(?:tel|(?:tele)?phone|cell|mobile|fax|call|ring|number|on|at)\b[\s.:]{1,3}(?:is\s)?
            (?P<NUMBER>[2-9]\d\d\ \d{4})(?![.,/-]?\w)""",
        AFTER_LABEL.pattern,
        rf"(?<![^\W_])(?=(?:[a-z/:.-]{{0,9}}\d){{5}})(?P<NUMBER>{CODE})",
        r"\b(?P<NUMBER>[a-z]{1,4}[-/]?\d{4}[a-z]{0,3}|(?-i:[A-Z]{2}\d\d\ [A-Z]{3}))\b",
    )
]


def matches(patterns: list[re.Pattern[str]], text: str) -> Iterator[Span]:
    for pattern in patterns:
        for match in pattern.finditer(text):
            for name in filter(match.group, pattern.groupindex):
                yield Span(*match.span(name), Kind[name.removesuffix("_2")])
