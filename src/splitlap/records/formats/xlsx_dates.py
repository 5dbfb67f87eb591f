"""A date, a time or a duration as its Excel format shows it (ECMA-376, part 1, 18.8.31)."""

import calendar
import re
from collections.abc import Callable
from datetime import date, datetime, time, timedelta

from openpyxl.utils.datetime import WINDOWS_EPOCH

CODE = r"AM/PM|A/P|\[(?:h+|m+|s+)\]|y+|m+|d+|h+|s+|\.0{1,3}"
TOKEN = re.compile(rf'({CODE})|("[^"]*"|\[[^]]*\]|[\\_*].|.)', re.I | re.S)


def shown(value: date | time | timedelta, section: str, literal: Callable[[str], str]) -> str:
    if isinstance(value, timedelta):
        value = WINDOWS_EPOCH + value
    elif isinstance(value, time):
        value = datetime.combine(WINDOWS_EPOCH, value)
    moment = value if isinstance(value, datetime) else datetime.fromisoformat(str(value))
    tokens = TOKEN.findall(section)
    codes = ["", *(code.lower() for code, _ in tokens if code), ""]
    parts = (_part(moment, codes, at) for at in range(1, len(codes)))
    return "".join(next(parts) if code else literal(other) for code, other in tokens).strip()


def _part(moment: datetime, codes: list[str], at: int) -> str:
    code = codes[at]
    size = len(code.strip("[]"))
    match code[0]:
        case "[":
            unit = timedelta(seconds={"h": 3600, "m": 60, "s": 1}[code[1]])
            number = (moment - WINDOWS_EPOCH) // unit
        case "a":
            return ("AM" if moment.hour < 12 else "PM")[: size // 2]
        case ".":
            return f".{moment.microsecond:06}"[:size]
        case "y":
            return str(moment.year)[-2 if size < 3 else 0 :]
        case "m" if size > 2:
            return calendar.month_name[moment.month][: {3: 3, 5: 1}.get(size)]
        case "m":
            number = moment.minute if "h" in codes[at - 1] or "s" in codes[at + 1] else moment.month
        case "d" if size > 2:
            return calendar.day_name[moment.weekday()][: 3 if size == 3 else None]
        case "d":
            number = moment.day
        case "h":
            number = (moment.hour % 12 or 12) if {"am/pm", "a/p"} & set(codes) else moment.hour
        case _:
            number = moment.second
    return str(number).zfill(size)
