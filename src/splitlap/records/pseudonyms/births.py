"""Dates of birth that only their place gives away: in an answer, a list or a table's column."""

import re
from collections.abc import Iterator
from itertools import pairwise

from splitlap.records.pseudonyms.patterns import BORN, DATE, YEAR, Kind, Span, compiled
from splitlap.records.pseudonyms.tables import BORDER, CELL, LINE, Reading, along_rows
from splitlap.records.pseudonyms.words import is_common, is_known_name, keys_of

ANY_DATE = compiled(DATE)
ONLY_YEAR = compiled(rf"\W*(?:in\ )?({YEAR})(?![-/.]?\d)")
BIRTH_HEADING = compiled(rf"""(?<![a-z])(?:{BORN})(?:\ on)?\W{{0,9}}(?:[(/].{{0,30}})?\Z
    |\A(?:\S+\ )?(?:date\ of\ birth|birth\ ?date|d\.?o\.?b\.?)[,;:]?
        \ (?:(?:if|and|or|mm?|dd?|yyyy|month|day)\b|&).{{0,30}}\Z""")
NAMES_BIRTH = compiled(rf"(?<![a-z])(?:{BORN})(?![a-z])")
ASKS_BIRTH = compiled(r"""
    (?:(?:\b(?:what|give|state|confirm|enter|tell|provide|know|list|identify
        |(?:can|could|may)\ (?:i|we)\ (?:\w+\ )?(?:have|get|take|ask))\b[^.?!\d]{0,160}
    |\A(?:\S+\s){0,2}
    |(?:\bQ\W+(?:\w+[.,]\ ){0,2}(?:and\ )?|\bwhen(?:\ is|\ was|'s)\ )
        # Any few words, but for those that make an occasion of a birthday.
        (?:(?!(?:next|last|(?:was|were|did|a|at|on|before|after)(?:\ \S+){0,2})\ birthday)
            \S+\s){0,3}
        (?!birthday\ (?:part|dinner|celebration|cake|card|gift|present
            |trip|lunch|barbecue|weekend)))
    \b(?:dates?\ (?:and\ place\ )?of\ (?:\w+\ )?birth|birth\s?(?:date|day)s?|d[./]?o[./]?b)\b
        (?:[^.?!\d]{0,40}|(?:[,;]|\ and|\ of)\ [^.?!\d]{0,160})
    |(?:when|what\ (?:date|day|year))\ (?:and\ where\ )?(?:was|were)\b
        (?:[^.?!\d]{0,60}\bborn|(?:(?!before|after)[^.?!\d]){0,60}\bborn,(?:(?!when)[^?!\d]){0,40}))
    \W*\Z""")
UNSPOKEN = compiled(r"\d\d?:\d\d:\d\d(?:\ ?[ap]m\b)?|(?<=\b[md][rsx])\.|(?<=\bmrs)\.")
QUESTION = re.compile(r"^[\W\d]*Q\b|\?\W*\Z")
# A transcript's answer, or that to an interrogatory, up to the next question.
ANSWER = re.compile(
    r"""(?:^[ \t]*|(?<=\?)\ +|(?<=\.)\ +(?=A[.:]|THE))(?:A[.:\s]|THE\ \w+:
        |(?i:answer|response|reply)(?i:\ to\ [a-z ]{1,30})?(?i:\ ?no\.\ ?\d+)?\s?[.:\n])
    (?=(?P<said>(?:(?!^\s*(?:Q\b|(?i:question|interrogatory|request)\b)|\sQ[.:]).){0,400}))""",
    re.VERBOSE | re.MULTILINE | re.DOTALL,
)
LONGEST_QUESTION, LONGEST_COLLOQUY = 400, 2000  # characters
SPEAKER = r"(?:(?:BY )?(?:M[RSX]|MRS|MISS|DR|ATTORNEY|JUDGE)\.?|THE)(?: [A-Z][\w'\u2019-]*){1,3}:"
TURN = re.compile(rf"(?<!\S){SPEAKER}|^[ \t]*[QA][.:\s]", re.M)
OFFICER = "COURT|REPORTER|CLERK|VIDEOGRAPHER"
ASIDE = re.compile(
    rf"(?!THE (?!{OFFICER}|INTERPRETER)){SPEAKER}|\s*Q\b(?i:.*\b(?:answer|go\s+ahead)\b)", re.S
)
WITNESS = re.compile(rf"\s*(?:A\b|THE (?!{OFFICER}))")
ASKS_OF_EVENT = compiled(r"""\b(?:when|(?:what|which)\ (?:is\ the\ )?(?:date|day|year)|how\ long
    |did|was|were|happened|ha(?:ve|d)\ you)\b(?:(?!question|objection)[^.?!]){0,200}\?
    |\bdate\ of\ (?:(?!birth|born)[^.?!]){1,60}\?|\btell\ \w+\ what\ (?:you\ did|happened)\b""")
FOLLOW_UP = compiled(r"""\s*Q\W+(?:and|(?:what|how)\ about)\ (?:\w+\ ){0,2}
    (?:\w+['\u2019]s|yours|his|hers)\?[\W\d]*""")
LEADS_TO_LIST = compiled(rf"(?<![a-z])(?:{BORN})s?\b(?:[^\d.:?!]{{0,120}}:|\)?\t)")
NAMED_DATE = compiled(rf"""[\s,;.)]{{0,20}}(?:and\s)?(?:[-•*]\s+|\(?\w{{1,2}}[.)]\s+)?
    (?P<name>(?:(?-i:[A-Z])[^\W\d]{{0,30}}+[.'\u2019-]?\ ?){{1,6}}?)(?<!\ )
    (?:,?\ \(?(?:aged?\ \d\d?|(?:a\ )?(?:son|daughter|(?:fe)?male|boy|girl))\)?){{0,2}}
    [\s,:(\u2014-]{{1,8}}(?P<BIRTH>{DATE})(?:,?\ \(?aged?\ \d\d?)?""")
# It may open an entry of its own, but a lost date is better than a birth that stays.
NEXT_DATE = compiled(rf"""(?:\ \([^()\d]{{1,30}}\))?
    (?:(?:\s(?:in|at)(?:\s[^\W\d][\w'\u2019-]{{0,30}}){{1,4}}?)?,?\s(?:and|&)\s|[,;]\ |\t\ *)
    (?P<BIRTH>{DATE})(?!\ (?:is|was)\ the\ (?:\w+\ )?(?:date|day)\b)""")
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
# Not one of prose, or of a quoted sum.
BARE_COMMA = re.compile(r',(?!\W?\s|\d{3}(?:,\d{3}){0,3}(?:\.\d\d)?")')
LEADS_TO_BOUND = compiled(r"""\bborn\s(?:[io]n\sor\s)?
    (?:before|after|between|since|prior\sto)\W{1,4}(?:the\s)?\Z""")
OTHER_LABEL = compiled(r"""(?!.*\b(?:birth|born)\b)(?:date\ of\ [a-z ]+
    |date\ (?:signed|filed|issued|received|served|hired|married|separated|divorced)
    |[a-z ]*\b(?:deadline|expires)
    |(?:accident|arrest|closing|court|effective|end|expiration|expiry|filing|hearing|hire|incident
        |injury|issue|marriage|separation|start|termination|today['\u2019]?s|trial)\ date)
    (?:\ \([mdy/.-]+\))?:?""")
IN_THREE_CELLS = compiled(rf"\ *(\d\d?[ \t|]{{1,3}}\d\d?[ \t|]{{1,3}}{YEAR})\b")
FULL_NAME = re.compile(r"[A-Z][\w'\u2019.-]*,?(?: [A-Z][\w'\u2019.-]*){1,4} ")
SECOND_HEADING = compiled(r"(?:\w+\ )?name\ date(?:\ age|\ sex)*")
# A merged "Birth" above "Date" and "Place". The other headings may lie between their lines.
UNDER_BIRTH = re.compile(
    # Not a section's title above a chronology.
    r"^(?!birth\ndate\t.*\b(?:event|description|treatment|summary|finding)s?\b)"
    r"(\t*birth\t*\n(?:[a-z \t]{1,200}\n)?(?=.*\t)(?:[a-z ]*\t)*?)date(?=\t|$)",
    re.M | re.I,
)
HEADINGS = re.compile(
    r"(?!.*\b(?i:of birth|birth (?:mother|father|parent|center|centre)))(?:[A-Z][^\W\d]*+ ?)+"
)


def has_bound(texts: list[str], spans: list[list[Span]]) -> bool:
    """Whether a date that is taken for a birth only bounds one, as a rule's date does."""
    return any(
        kind is Kind.BIRTH and LEADS_TO_BOUND.search(text, max(0, start - 40), start)
        for text, found in zip(texts, spans, strict=True)
        for start, _, kind in found
    )


def birth_answer(question: str, text: str) -> Iterator[Span]:
    """The first date of a message, if the one before asks when someone was born."""
    if (date := _first_date(text)) and ASKS_BIRTH.search(
        " ".join(UNSPOKEN.sub("", question[-LONGEST_QUESTION:]).split())
    ):
        yield Span(*date.span(date.lastindex or 0), Kind.BIRTH)


def _first_date(text: str) -> re.Match[str] | None:
    return ONLY_YEAR.match(text) or ANY_DATE.search(text)


def birth_answers(text: str) -> Iterator[Span]:
    """The same for the lines of a transcript, and for an answer that is marked as one."""
    for answer in (x for x in ANSWER.finditer(text) if _first_date(x["said"])):
        for asked in _questions(text, answer.start()):
            for start, end, kind in birth_answer(asked, answer["said"]):
                yield Span(answer.end() + start, answer.end() + end, kind)
    for question, line in pairwise(re.finditer(r"\S.*", text)):
        if QUESTION.search(question[0][-200:]):
            for start, end, kind in birth_answer(question[0], line[0][:200]):
                yield Span(line.start() + start, line.start() + end, kind)


def _questions(text: str, end: int) -> Iterator[str]:
    """What stands before an answer, and before each objection, ruling or "And hers?" above it."""
    is_follow_up = False
    yield text[max(0, end - LONGEST_QUESTION) : end]
    turns = TURN.finditer(text, max(0, end - LONGEST_COLLOQUY), end)
    for at, turn in enumerate(reversed([*turns]) if WITNESS.match(text, end) else ()):
        said = text[turn.start() : end]
        asks_more = not at and ASKS_OF_EVENT.search(UNSPOKEN.sub("", said)) and "answer" not in said
        is_aside = ASIDE.match(said) and not (asks_more or ANY_DATE.search(said))
        if not (is_aside or is_follow_up or FOLLOW_UP.fullmatch(text, turn.start(), end)):
            return
        is_follow_up, end = bool(FOLLOW_UP.fullmatch(text, turn.start(), end)), turn.start()
        yield text[max(0, end - LONGEST_QUESTION) : end]


def listed_births(text: str) -> Iterator[Span]:
    """Each date after a name, in a list that words such as "were born:" lead up to."""
    for lead in LEADS_TO_LIST.finditer(text):
        end = lead.end()
        while (entry := NAMED_DATE.match(text, end)) and _is_name(entry["name"]):
            yield Span(*entry.span("BIRTH"), Kind.BIRTH)
            end = entry.end()


def _is_name(words: str) -> bool:
    return any(is_known_name(key) or not is_common(key) for key in keys_of(words))


def further_births(text: str, found: list[Span]) -> Iterator[Span]:
    """The rest of each list whose first date is one of birth."""
    for end in [span.end for span in found if span.kind is Kind.BIRTH]:
        while date := NEXT_DATE.match(text, end):
            yield Span(date.start("BIRTH"), end := date.end(), Kind.BIRTH)


def spaced_birth_columns(text: str) -> Iterator[Span]:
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
            for date in _earliest(dates):
                yield Span(line.start() + date.start(), line.start() + date.end(), Kind.BIRTH)


def _above_labels(text: str) -> Iterator[Span]:
    """A form may print "Name" and "Date of birth" under the line that is filled in."""
    for line, labels in pairwise(LINE.finditer(text)):
        heading = SPACED_HEADING.fullmatch(labels[0])
        is_named = heading and (heading["before"] or "").lower().endswith("name ")
        if is_named and (date := ANY_DATE.search(text, *line.span())):
            name = FULL_NAME.fullmatch(text, line.start(), date.start())
            if name and _is_name(name[0]):
                yield Span(*date.span(), Kind.BIRTH)


def _earliest(dates: list[re.Match[str]]) -> list[re.Match[str]]:
    """With every date whose year has two digits, since its century is a guess."""
    years = [int(max(re.findall(r"\d+", date[0])[::-1], key=len)) for date in dates]
    first = min((y if y > 99 else y + (1900 if y >= 50 else 2000) for y in years), default=0)
    return [date for date, year in zip(dates, years, strict=True) if year <= first]


def _unstacked(text: str) -> str:
    """Has "Born", which is as long, for a heading's "Date" that stands under its "Birth"."""
    lines = UNDER_BIRTH.sub(r"\1Born", text).split("\n")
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


def in_tables(text: str) -> Iterator[Span]:
    """The dates below a heading such as Date of birth, however the cells are parted."""
    if (unstacked := _unstacked(text)) != text:
        yield from _birth_columns(unstacked)
        yield from spaced_birth_columns(unstacked)
    yield from _birth_columns(text)
    yield from _birth_columns(BARE_COMMA.sub("\t", BORDER.sub(" ", text)))
    yield from spaced_birth_columns(text)
    yield from _above_labels(text)
    if BORDER.search(text) and NAMES_BIRTH.search(text):
        spaced = Reading(along_rows(text))
        # A line with no borders has no columns, even below headings that have them.
        for span in spaced.restored(spaced_birth_columns(spaced.text)):
            line = LINE.match(text, text.rfind("\n", 0, span.start) + 1)
            if line and not BORDER.search(line[0]):
                yield span


def _birth_columns(text: str) -> Iterator[Span]:
    """In a table of births, a date stays only under another heading.

    A line with one cell may be a cell's second paragraph, so it does not end the table.
    """
    others: set[int] | None = None  # the columns with other headings, within such a table
    follows_prose, labelled = False, set[int]()  # a form has a label above each value
    follows_date = False  # otherwise a bare "Date" may be the rest of the heading
    bare = set[int]()  # a "Date" may belong to the row above, so it spares no person's row below
    for line in LINE.finditer(text):
        cells = list(CELL.finditer(line[0]))
        if bare and not _is_name(ANY_DATE.sub("", line[0])):
            below = LINE.match(text, line.end() + 1)
            labelled |= set() if below and NAMES_BIRTH.search(below[0]) else bare
        for at, cell in enumerate(cells):
            is_birth = others is not None and at not in others | labelled and len(cells) > 1
            for date in ANY_DATE.finditer(line[0], *cell.span()) if is_birth else ():
                yield Span(line.start() + date.start(), line.start() + date.end(), Kind.BIRTH)
            if is_birth and (parts := IN_THREE_CELLS.match(line[0], cell.start())):
                yield Span(line.start() + parts.start(1), line.start() + parts.end(), Kind.BIRTH)
        said = {at: cell[0].strip() for at, cell in enumerate(cells) if cell[0].strip()}
        labelled = {at for at in said if OTHER_LABEL.fullmatch(said[at][:40])}
        bare = {at for at in said if follows_date and said[at].lower() in ("date", "date:")}
        has_date = len(cells) > 1 and bool(ANY_DATE.search(line[0]))
        if not line[0].strip():
            others = None
        elif len(cells) > 1 and not has_date:
            headed = {at for at in said if BIRTH_HEADING.search(said[at])}
            if not headed and SPACED_HEADING.fullmatch(" ".join(said.values())):
                headed = {at for at in said if NAMES_BIRTH.search(said[at])}
            if headed:
                others = said.keys() - headed
            elif follows_prose and not any(map(str.isdigit, line[0])):
                others = None
        follows_prose, follows_date = len(cells) == 1, has_date
