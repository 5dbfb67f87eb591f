"""Dates of birth in tables and forms. A date goes if any of its labels speaks of birth.

Its labels are its column's heading, the cell before it, its table's caption, a form's caption under
it, and its event in a chronology.
"""

import re
from collections.abc import Iterator, Sequence
from itertools import pairwise

from splitlap.records.formats.threads import QUOTE_MARK
from splitlap.records.pseudonyms.birth_lines import (
    FULL_NAME,
    SPACED_HEADING,
    earliest,
    without_cells,
)
from splitlap.records.pseudonyms.births import ANY_DATE, asks_birth, is_name
from splitlap.records.pseudonyms.cells import Cell, Layout, Row, paired
from splitlap.records.pseudonyms.patterns import (
    BORN,
    DASHES,
    DATE,
    MONTH,
    YEAR,
    Kind,
    Span,
    compiled,
)
from splitlap.records.pseudonyms.words import keys_of, word_set

BIRTH_HEADING = compiled(rf"""(?<![a-z])(?:{BORN})s?(?:\ (?:on|year|month))?
        \W{{0,9}}(?:[(/].{{0,30}})?\Z
    |\A(?:\S+\ )?(?:date\ of\ birth|birth\ ?date|d\.?o\.?b\.?)[,;:]?
        \ (?:(?:if|and|or|mm?|dd?|yyyy|month|day)\b|&).{{0,30}}\Z""")
NAMES_BIRTH = compiled(rf"(?<![a-z])(?:{BORN})s?(?![a-z])")
BIRTH_FIELD = compiled(rf"""[\W\d]*(?:\w+['\u2019]s\ )?
    (?:(?:dates?\ of\ birth|birth\ ?date|d[./]?o[./]?b)s?\b|(?:{BORN})\W*\Z)""")
NAMES_BIRTHS = compiled(rf"(?<![a-z])(?:dates\ of\ birth|(?:{BORN})['\u2019]?s)\b")
# Not "Birth Mother", or "Visits since birth".
TITLE_OF_BIRTHS = compiled(rf"""\A(?!.*\b(?:before|after|since|until|from)\b).*?(?<![a-z])
    (?:(?:born|of\ birth|birth\ ?date|d[./]?o[./]?b)s?\b|(?:{BORN})s?\W*\Z)""")
LABEL_AND_DATE = compiled(rf"(?<![a-z])(?:{BORN})(?![a-z])\D{{0,40}}{DATE}\Z")
NO_VALUE = compiled(r"\W*(?:unknown|not\ \w+|n/?a|none|tb[cd]|redacted|withheld)?\W*")
BARE_DATE = compiled(r"date:?")
CHRONOLOGY = compiled(r"\b(?:event|description|treatment|summary|finding)s?\b")
LONGEST_CAPTION = 80  # characters
OTHER_LABEL = compiled(r"""(?!.*\b(?:birth|born)\b)(?:date\ of\ [a-z ]+
    |date\ (?:signed|filed|issued|received|served|hired|married|separated|divorced)
    |[a-z ]*\b(?:deadline|expires)
    |(?:accident|arrest|closing|court|effective|end|expiration|expiry|filing|hearing|hire|incident
        |injury|issue|marriage|separation|start|termination|today['\u2019]?s|trial)\ date)
    (?:\ \([mdy/.-]+\))?:?""")
# A year alone, or a date with a cell for each of its parts.
IN_PARTS = compiled(rf"(?:(?:\d\d?|{MONTH})[\s|]{{1,20}}){{2}}{YEAR}\b|{YEAR}(?=\ *(?:[\t|\n]|\Z))")
TELLS_OF_BIRTH = compiled(r"\bborn\b(?!\ (?:before|after))|\bbirth\ of\b")
# Not "Birth certificate".
MAY_LABEL_BIRTH = compiled(
    r"(?<![a-z])(?:born|of\ birth|birth(?!\ (?!date|day|of\b)\w)|d[./]?o[./]?b)"
)
REQUEST = compiled(r"""(?:(?:(?!\b(?:thanks?|not|never)\b|n't)[\s\S])*?
        \b(?:send|need|let\ \w+\ have)\b[^.?!]{0,60}|>[\W\d]*(?:\w+\ )?)
    \b(?:dates?\ of\ birth|d\.?o\.?b)\b(?!\ (?:is|was)\b)""")
# With names, these are all that may stand before a date that is itself the answer.
LEADS_TO_ANSWER = word_set("it is was s on the and my mine his her hers wife husband son daughter")


def in_tables(layout: Layout) -> Iterator[Span]:
    text = layout.text.translate(DASHES)
    for label, value in layout.fields:
        if label.startswith(QUOTE_MARK):
            yield from _in_reply(label, text, value)
        elif _is_label(Cell(0, 0, label)):
            yield from _values_in(text, value)
    if not NAMES_BIRTH.search(text):
        return
    for each in layout, layout.by_commas:
        rows, own = each.rows, each.text.translate(DASHES)
        yield from _under_headings(own, rows)
        for value in (*_after_labels(rows), *_above_captions(rows), *_before_events(rows)):
            yield from _dates_in(own, value)
    yield from without_cells(layout)


def _in_reply(question: str, text: str, reply: Cell) -> Iterator[Span]:
    """The earliest date that no word makes an event's, or all of them if several are asked for."""
    if not (asks_birth(question) or REQUEST.match(question)):
        return
    dates = []
    for date in ANY_DATE.finditer(text, reply.start, reply.end):
        before = text[max(reply.start, date.start() - LONGEST_CAPTION) : date.start()]
        lead = keys_of(re.split(r"[\d.,;!?\n]", before)[-1])
        if all(key in LEADS_TO_ANSWER or is_name(key) for key in lead):
            dates.append(date)
    for date in dates if NAMES_BIRTHS.search(question) else earliest(dates):
        yield Span(*date.span(), Kind.BIRTH)


def other_events(layout: Layout, births: Sequence[Span]) -> set[tuple[int, int]]:
    """The cells of one date that no label makes a birth, though a word of birth is just before.

    Each is under another event's heading, or follows a birth in a chronology.
    """
    found = set[tuple[int, int]]()
    if not (layout.has_cells and NAMES_BIRTH.search(layout.text)):
        return found
    rows, headings = layout.rows, dict[int, str]()
    for at, row in enumerate(rows):
        if not row.is_tabular or _opens(rows, at):
            headings = _said(rows, at) if row.is_tabular else {}
        elif not MAY_LABEL_BIRTH.search("\t".join(_said(rows, at).values())):
            follows_birth = any(_before_events([rows[at - 1]]))
            for column, cell in row.cells.items():
                is_other = follows_birth or OTHER_LABEL.fullmatch(headings.get(column, "")[:40])
                is_labelled = MAY_LABEL_BIRTH.search(_said(rows, at - 1).get(column, ""))
                if is_other and not is_labelled and ANY_DATE.fullmatch(cell.text):
                    found.add(cell[:2])
    return found - {span[:2] for span in births}


def _dates_in(text: str, cell: Cell) -> Iterator[Span]:
    return (Span(*x.span(), Kind.BIRTH) for x in ANY_DATE.finditer(text, cell.start, cell.end))


def _values_in(text: str, cell: Cell) -> Iterator[Span]:
    yield from _dates_in(text, cell)
    if parts := IN_PARTS.match(text, cell.start):
        yield Span(*parts.span(), Kind.BIRTH)


def _has_date(*cells: Cell) -> bool:
    return any(ANY_DATE.search(cell.text.translate(DASHES)) for cell in cells)


def _has_digit(row: Row) -> bool:
    return any(map(str.isdigit, "".join(cell.text for cell in row.cells.values())))


def _opens(rows: Sequence[Row], at: int) -> bool:
    return rows[at].opens or at == 0 or not rows[at - 1].is_tabular


def _said(rows: Sequence[Row], at: int) -> dict[int, str]:
    cells = rows[at].cells if 0 <= at < len(rows) else {}
    return {column: cell.text for column, cell in cells.items()}


def _under_headings(text: str, rows: Sequence[Row]) -> Iterator[Span]:
    """In a table of births, a date stays only under another heading.

    A line with one cell may be a cell's second paragraph, so it does not end the table.
    """
    others: set[int] | None = None  # the columns with other headings, within such a table
    caption = ""  # one that speaks of birth, until its table's first figure
    for at, row in enumerate(rows):
        if not row.cells:
            others = None
            continue
        if not row.is_tabular:
            caption = _caption(row.cells[0])
            continue
        has_date = _has_date(*row.cells.values())
        if has_date and _opens(rows, at) and NAMES_BIRTHS.search(caption):
            others = set()
        if others is not None:
            for column in sorted(row.cells.keys() - others - _relabelled(rows, at)):
                yield from _values_in(text, row.cells[column])
        if not has_date and (headed := _birth_columns(_said(rows, at), caption)):
            others = row.cells.keys() - headed
        elif _opens(rows, at) and not _has_digit(row):
            others = None
        caption = "" if _has_digit(row) else caption


def _caption(line: Cell) -> str:
    """The line, if it is a title that speaks of birth."""
    is_title = len(line.text) <= LONGEST_CAPTION and not _has_date(line)
    return line.text if is_title and TITLE_OF_BIRTHS.search(line.text) else ""


def _birth_columns(said: dict[int, str], caption: str) -> set[int]:
    whole = " ".join(said.values())
    if headed := {column for column in said if BIRTH_HEADING.search(said[column])}:
        return headed
    if SPACED_HEADING.fullmatch(whole):
        return {column for column in said if NAMES_BIRTH.search(said[column])}
    if caption and not CHRONOLOGY.search(whole):
        return {column for column in said if BARE_DATE.fullmatch(said[column])}
    return set()


def _relabelled(rows: Sequence[Row], at: int) -> set[int]:
    """The columns of a row that have a form's label of another event just above them.

    A bare "Date" may be the rest of a heading, or the caption of the row above it. So it counts
    only after a dated row, and spares no person's row.
    """
    before, above, own, below = (_said(rows, at + offset) for offset in range(-2, 2))
    labelled = {column for column in above if OTHER_LABEL.fullmatch(above[column][:40])}
    if bare := {column for column in above if BARE_DATE.fullmatch(above[column])}:
        follows_date = len(before) > 1 and any(map(ANY_DATE.search, before.values()))
        is_persons = is_name(ANY_DATE.sub("", " ".join(own.values())))
        if follows_date and not is_persons and not any(map(NAMES_BIRTH.search, below.values())):
            labelled |= bare
    return labelled


def _after_labels(rows: Sequence[Row]) -> Iterator[Cell]:
    """The values of each label of birth, up to the next label in its row."""
    for row in rows:
        label = None
        for cell in row.cells.values():
            has_date = _has_date(cell)
            if label and has_date:
                yield from (value for own, value in paired(label, cell) if _labels_next(own))
            if NAMES_BIRTH.search(cell.text):
                label = cell if not has_date or LABEL_AND_DATE.search(cell.text) else label
            elif not (has_date or NO_VALUE.fullmatch(cell.text) or _is_person(cell)):
                label = None


def _is_person(cell: Cell) -> bool:
    return bool(FULL_NAME.fullmatch(f"{cell.text} ")) and is_name(cell.text)


def _before_events(rows: Sequence[Row]) -> Iterator[Cell]:
    """A chronology has the date first, and then what happened."""
    for date, *rest in (row.cells.values() for row in rows if row.cells):
        is_born = any(
            len(x.text) <= LONGEST_CAPTION and TELLS_OF_BIRTH.search(x.text) for x in rest
        )
        if is_born and ANY_DATE.fullmatch(date.text) and not _has_date(*rest):
            yield date


def _labels_next(cell: Cell) -> bool:
    """A label with its first value, as in "DOB: 4 May 1980", may have a second one."""
    return _is_label(cell) or bool(LABEL_AND_DATE.search(cell.text))


def _is_label(cell: Cell) -> bool:
    is_short = len(cell.text) <= LONGEST_CAPTION
    return is_short and bool(BIRTH_HEADING.search(cell.text) or BIRTH_FIELD.match(cell.text))


def _above_captions(rows: Sequence[Row]) -> Iterator[Cell]:
    """A form may print a label under its value, in the same cell or in the next row.

    It does so if it opens with that value, or if no date follows the label.
    """
    for at, (row, below) in enumerate(pairwise([*rows, Row({}, False)])):
        has_labels = below.is_tabular and not _opens([row, below], 1)
        labels = below.cells if has_labels and not _has_date(*below.cells.values()) else {}
        for column, cell in row.cells.items():
            *values, last = cell.paragraphs
            if values and _is_field(last):
                yield values[-1]
            is_taken = ANY_DATE.search(_said(rows, at + 2).get(column, "")) and not _opens(rows, at)
            if column in labels and _is_field(labels[column]) and not is_taken:
                yield cell


def _is_field(cell: Cell) -> bool:
    return bool(BIRTH_FIELD.match(cell.text)) and _is_label(cell) and not _has_date(cell)
