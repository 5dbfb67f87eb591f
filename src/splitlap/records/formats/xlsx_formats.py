"""What an Excel cell shows: 0.08 as 8%, and a sum with the currency that only its format has."""

import datetime
import operator
import re
from decimal import MAX_PREC, ROUND_HALF_UP, Context, Decimal
from fractions import Fraction
from functools import lru_cache
from typing import Any

from openpyxl.utils.escape import unescape

from splitlap.records.formats import xlsx_dates

TOKEN = re.compile(r'"[^"]*"|\[[^]]*\]|[\\_*].|General|[#0?,]*\.?[#0?]+,*|.', re.I | re.S)
DIGITS = re.compile(r"([#0?,]*?)(?:\.([#0?]+))?(,*)")
CONDITION = re.compile(r"\[(<[=>]?|>=?|=)(-?\d+(?:\.\d+)?)]")
TESTS = {"<": operator.lt, "=": operator.eq, ">": operator.gt}
FRACTION = re.compile(r'(?P<whole>[#0?,]+(?:\\? |" "))?[#0?]+/(?P<under>[1-9]\d*|[#0?]+)')
GENERAL = ("general", "@")
# Excel shows the first two in the order of its reader's country. Exports default to the third.
UNCHOSEN_DATES = ("mm-dd-yy", "m/d/yy h:mm", "yyyy-mm-dd h:mm:ss")


def shown(value: Any, number_format: str) -> str:
    """A format that is not worked out, such as a scientific one, gives the plain value."""
    sections = _sections(number_format)
    if type(value) in (int, float):
        return _number(value, sections)
    is_time = isinstance(value, datetime.date | datetime.time | datetime.timedelta)
    if is_time and number_format.lower() not in (*GENERAL, *UNCHOSEN_DATES):
        if isinstance(value, datetime.timedelta) and value.days < 0:
            signed = ["".join(each) for each in sections[:2] if "@" not in each] or [""]
            above, below = (xlsx_dates.shown(-value, signed[at], _literal) for at in (0, -1))
            return ("-" if above == below else "") + below
        return xlsx_dates.shown(value, "".join(sections[0]), _literal)
    if isinstance(value, datetime.datetime) and value.time() == datetime.time():
        return value.date().isoformat()
    text = str(unescape(str(value)))
    if len(sections) > 3 and not any(map(_is_value, sections[3])):
        return _frame(sections[3])
    return text


@lru_cache(maxsize=256)
def _sections(number_format: str) -> list[list[str]]:
    """For numbers above, below and at zero, and for text."""
    sections: list[list[str]] = [[]]
    for token in TOKEN.findall(number_format[:255]):  # Excel's own limit
        if token == ";":
            sections.append([])
        else:
            sections[-1].append(token)
    return sections


def _number(value: float, sections: list[list[str]]) -> str:
    plain = f"{value:.15g}" if isinstance(value, float) else str(value)
    if any(CONDITION.match(token) for section in sections for token in section):
        chosen = next((each for each in sections[:3] if _applies(each, value)), ["General"])
        sections = (
            [["General"], chosen] if value < 0 and {*"-("} & {*_frame(chosen)[:2]} else [chosen]
        )
    at = 1 if value < 0 else 2 if value == 0 else 0
    has_own = at < len(sections) and "@" not in sections[at]
    section = sections[at if has_own else 0]
    size = Decimal(plain.lstrip("-")) * 100 ** section.count("%")
    places = list(filter(_is_value, section))
    if "/" in section and (fraction := FRACTION.search("".join(section))):
        text = _fraction(size, fraction)
    elif len(places) < 2:
        text = "".join(_digits(size, x) if _is_value(x) else _literal(x) for x in section).strip()
    elif re.fullmatch("[#0?]+", "".join(places)) and not {"E", "e"} & {*section}:
        text = _in_groups(_digits(size, "".join(places)), section)
    else:
        return plain
    # A section that is only red keeps its sign, since the colour is not learnt.
    is_marked = has_own and _frame(section) != _frame(sections[0])
    return ("-" if value < 0 and not is_marked and text else "") + text


def _applies(section: list[str], value: float) -> bool:
    conditions = filter(None, map(CONDITION.match, section))
    return all(any(TESTS[sign](value, float(x[2])) for sign in x[1]) for x in conditions)


def _fraction(size: Decimal, shape: re.Match[str]) -> str:
    if shape["under"][0] in "#0?":
        under = Fraction(size).limit_denominator(10 ** len(shape["under"]) - 1).denominator
    else:
        under = int(shape["under"])
    over = int((size * under).to_integral_value(ROUND_HALF_UP))
    whole, rest = divmod(over, under)
    said = f"{over}/{under}"
    # A reference's format, such as 0000/000, is a fraction's by mistake.
    if (shape["whole"] and (whole or not rest)) or (under == 1 and shape["under"][0] == "0"):
        said = f"{whole}" + (f" {rest}/{under}" if rest else "")
    around = shape.string[: shape.start()], shape.string[shape.end() :]
    return said.join("".join(map(_literal, TOKEN.findall(each))) for each in around).strip()


def _in_groups(digits: str, section: list[str]) -> str:
    """As a phone's format fills its places: from the right, with all the rest in the first."""
    first, text = [*map(_is_value, section)].index(True), ""
    for at, token in reversed([*enumerate(section)]):
        if _is_value(token):
            cut = 0 if at == first else -len(token)
            digits, text = digits[:cut], digits[cut:] + text
        else:
            text = _literal(token) + text
    return text.strip()


def _is_value(token: str) -> bool:
    return token.lower() in GENERAL or (token not in ",." and bool(DIGITS.fullmatch(token)))


def _digits(size: Decimal, token: str) -> str:
    if not (shape := DIGITS.fullmatch(token)):
        return f"{size:f}"
    whole, places, thousands = shape.groups("")
    size = size.scaleb(-3 * len(thousands))
    size = size.quantize(Decimal(1).scaleb(-len(places)), ROUND_HALF_UP, Context(MAX_PREC))
    before, _, after = (f"{size:,f}" if "," in whole else f"{size:f}").partition(".")
    after = after.rstrip("0").ljust(places.count("0"), "0")
    return before.lstrip("0").zfill(whole.count("0")) + (f".{after}" if after else "")


def _frame(section: list[str]) -> str:
    return "".join(map(_literal, section)).strip()


def _literal(token: str) -> str:
    if token[0] == "[":
        return token[2:-1].partition("-")[0] if token.startswith("[$") else ""
    if len(token) > 1 and token[0] in '"\\':
        return token[1:].removesuffix('"') if token[0] == '"' else token[1]
    return "" if _is_value(token) or token[0] in "_*" else token
