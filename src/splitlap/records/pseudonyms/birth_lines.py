"""Dates of birth in a table whose cells only spaces part, so that its columns must be guessed."""

import re
from collections.abc import Iterator
from itertools import pairwise

from splitlap.records.pseudonyms.births import ANY_DATE, is_name
from splitlap.records.pseudonyms.cells import BORDER, LINE, Layout
from splitlap.records.pseudonyms.patterns import DASHES, Kind, Span, compiled
from splitlap.records.pseudonyms.tables import Reading, along_rows

# Among other headings, with only spaces between them.
SPACED_HEADING = re.compile(
    r"(?P<before>[A-Z][^\d\t|:,?!]{0,80}\ )?"
    r"(?:Date\ [Oo]f\ [Bb]irth|DATE\ OF\ BIRTH|Birth\ ?[Dd]ate|Born"
    r"|D\.?[Oo]\.?B\.?)(?:\ (?!(?i:unknown|not|n/a|tbc|redacted|withheld)\b)"
    r"(?:(?P<loose>(?i:of|to|during)\b)|(?P<after>[A-Z(]))[^\d\t|:,?!]{0,80})?"
)
ENDS_ROWS = compiled(r"\A\s*\Z|[.?!]\Z|:|\A\D*\bdate\b\D*\Z")
LEADS_TO_EVENT = re.compile(r"\D*\b(?:on|for|until|by|from|since|of) ")
# Prose too may stand under "Children Born Of The Marriage".
OPENS_WITH_NAME = re.compile(r"\W*(?:\w{1,2}[.)]\s+)?(?!(?:On|In|By|From|Since|Until) )[A-Z]")
FULL_NAME = re.compile(r"[A-Z][\w'\u2019.-]*,?(?: [A-Z][\w'\u2019.-]*){1,4} ")
SECOND_HEADING = compiled(r"(?:\w+\ )?name\ date(?:\ age|\ sex)*")
HEADINGS = re.compile(
    r"(?!.*\b(?i:of birth|birth (?:mother|father|parent|center|centre)))(?:[A-Z][^\W\d]*+ ?)+"
)


def without_cells(layout: Layout) -> Iterator[Span]:
    text = layout.text.translate(DASHES)
    for lines in dict.fromkeys([text, _unstacked(text)]):
        yield from spaced_columns(lines)
    yield from _above_labels(text)
    if layout.has_cells:
        spaced = Reading(text, along_rows(layout))
        # A line with no cells has no columns, even below headings that have them.
        for span in spaced.restored(spaced_columns(spaced.text)):
            line = LINE.match(text, text.rfind("\n", 0, span.start) + 1)
            if line and not BORDER.search(line[0]):
                yield span


def spaced_columns(text: str) -> Iterator[Span]:
    """In a PDF's table nothing shows where a cell ends, so a row's earliest date is the birth."""
    spare = 0  # lines that may still pass without a date, as a wrapped cell's does
    may_open = False  # a row; otherwise a line that a date opens is a chronology's
    is_loose = False
    for line in LINE.finditer(text):
        dates = list(ANY_DATE.finditer(line[0])) if spare else []
        opens = len(dates) == 1 and not dates[0].start()
        is_no_row = opens and (dates[0][0] == line[0] or (spare == 2 and not may_open))
        if heading := SPACED_HEADING.fullmatch(line[0]):
            spare, may_open = 2, not heading["before"] or bool(heading["after"])
            is_loose = bool(heading["loose"])
        elif is_loose and spare == 2 and SECOND_HEADING.fullmatch(line[0]):
            spare = 1
        elif not spare or is_no_row or ENDS_ROWS.search(line[0]):
            spare = 0
        else:
            dates = dates if not is_loose or OPENS_WITH_NAME.match(line[0]) else []
            spare = 2 if dates else spare - 1
            if dates and LEADS_TO_EVENT.fullmatch(line[0], 0, dates[0].start()):
                del dates[0]
            for date in earliest(dates):
                yield Span(line.start() + date.start(), line.start() + date.end(), Kind.BIRTH)


def _above_labels(text: str) -> Iterator[Span]:
    """A form may print "Name" and "Date of birth" under the line that is filled in."""
    for line, labels in pairwise(LINE.finditer(text)):
        heading = SPACED_HEADING.fullmatch(labels[0])
        is_named = heading and (heading["before"] or "").lower().endswith("name ")
        if is_named and (date := ANY_DATE.search(text, *line.span())):
            name = FULL_NAME.fullmatch(text, line.start(), date.start())
            if name and is_name(name[0]):
                yield Span(*date.span(), Kind.BIRTH)


def earliest(dates: list[re.Match[str]]) -> list[re.Match[str]]:
    """With every date whose year has two digits, since its century is a guess."""
    years = [int(max(re.findall(r"\d+", date[0])[::-1], key=len)) for date in dates]
    first = min((y if y > 99 else y + (1900 if y >= 50 else 2000) for y in years), default=0)
    return [date for date, year in zip(dates, years, strict=True) if year <= first]


def _unstacked(text: str) -> str:
    """Has "Born", which is as long, for a heading's "Date" that stands under its "Birth"."""
    lines = text.split("\n")
    for at, pair in enumerate(pairwise(lines.copy()), 1):
        if "birth" not in pair[0].lower() or not all(map(HEADINGS.fullmatch, pair)):
            continue
        upper, lower = (line.lower().split(" ") for line in pair)
        # Otherwise the upper line may be a title, such as "Birth Records".
        is_heading = len(upper) == len(lower) or lower.count("date") > 1
        if is_heading and "name" in lower and "birth" in upper:
            column = upper.index("birth") + len(lower) - len(upper)
            if column >= 0 and lower[column] == "date":
                words = pair[1].split(" ")
                lines[at] = " ".join([*words[:column], "Born", *words[column + 1 :]])
    return "\n".join(lines)
