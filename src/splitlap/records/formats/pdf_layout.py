"""Turns the words on a PDF's pages into paragraphs in reading order.

Line numbers go first, then running headers, since both would bridge the gap between columns.
"""

import math
import re
from collections import Counter, defaultdict
from collections.abc import Container, Iterator
from itertools import groupby, islice, pairwise, starmap
from statistics import median
from typing import NamedTuple

from splitlap.records.document import CUT, Table, Text, table_of
from splitlap.records.formats.english import RAREST, dictionary, may_be_name
from splitlap.records.formats.found import CHECK
from splitlap.records.formats.pdf_columns import (
    CLOSED,
    GUTTER,
    TALLEST_CELL,
    Row,
    Rule,
    Word,
    cells,
    columns,
    mend_split_rows,
    rows,
)
from splitlap.records.formats.pdf_ligatures import UNMENDED, mended, unmended
from splitlap.records.formats.pdf_tables import gridded, unwrapped

MARGIN = 0.125  # of a page's height, at the top and at the bottom
APART = 1.5  # of the letters' size, between the parts of a footer
PAGES_A_SHEET = (1, 2, 4)
TRANSCRIPT_LINES = range(21, 29)
PAGE_NUMBER = re.compile(
    r"[-\u2013\u2014\[( ]*(page |p\. ?)?(\d{1,4}|[ivx]+)( ?(of|/) ?\d+)?\W*", re.I
)
# A court's filing stamp, or a Bates number.
STAMP = re.compile(r"Case:? .*\b(Filed|Entered)\b.*\bPage:? \d+|[A-Z]{2,12}[-_ ]?0\d{4,}$")
ITEM = re.compile(r"(\(\w{1,4}\)|\w[.)]|\d{1,3}\.|\d+(\.\d+)+\.?|[•●▪◦*☐☒-])\s")
LEADER = re.compile(r"(?:\. ?){5}[$£€(]{0,2}\d[\d,.]*\)?$")  # dots that lead to a sum or a page
LETTERS = r"[^\W\d_]+"
MONTH = (
    r"(?:jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)(?:r?uary|ch|il|e|y|ust|t|\w{1,3}ber)?\b"
)
DAY, YEAR = r"(?:[0-2]?\d|3[01])(?:st|nd|rd|th)?", r"(?:19|20)\d\d"
DATED = re.compile(
    rf"\b(?:\d\d?[/.-]\d\d?[/.-]\d{{2,4}}|{YEAR}(?:[/.-]\d\d?){{2}}|{YEAR}"
    rf"|{DAY}(?: day)?(?: of)?[ /.-]*{MONTH}(?:[ /.-]+\d\d\b)?|{MONTH}\.? {DAY})\b",
    re.I,
)
SUM_OR_DATE = re.compile(
    rf"[-($£€]*(?:\d{{1,3}}(?:,\d{{3}})+(?:\.\d\d)?|\d+\.\d\d)\)?|(?:\d\d?[/.-]){{2}}{YEAR}"
)
ADDRESS = re.compile(r"[\w.+-]+@[\w.-]+\.(?:[a-z]{2}|com|org|net|edu|gov|mil|biz|law|info|legal)")
# Courts number the pages of a bundle, an appendix or a record after its name or initials.
PAGED = re.compile(
    rf"\b(?:page|pg?\.) ?\d+"
    rf"|\b(?:bundle|folio|appx\.?|app\.)[ -]?\d+\b(?! {MONTH})"
    r"|(?:^|bundle )(?-i:J\.?A\.?|S?ER|[CR]T|ROA\.?)[ -]?\d+$",
    re.I,
)
CAPTION = re.compile(
    r"^((?i:v\.|vs\.?|versus|- ?against ?-|in re:?|in the matter of:?)"
    r"|[A-Z][A-Z .,&'-]+,( \).*)?\n(Plaintiff|Defendant|Petitioner|Respondent|Debtor)s?[,.])"
    r"( [)|§:].*)?$",
    re.M,
)
NUMBERED = "has a column of numbers that seem to count its lines, which are left out"
RUNNING = "has lines that seem to be headers, footers or stamps, which are left out"
LISTED = f"has numbers that may count its lines, and are kept as a list's{CHECK}"
DAILY = f"has a line that may be a header or footer, and is kept since its date changes{CHECK}"

Problems = list[tuple[str | None, str]]  # each with its place


class Page(NamedTuple):
    words: list[Word]
    bottom: float
    top: float
    rules: list[Rule]
    place: str

    def in_margin(self, y: float) -> bool:
        return not MARGIN < (y - self.bottom) / (self.top - self.bottom) < 1 - MARGIN


class Line(NamedTuple):
    text: str
    size: float
    indent: float  # from its column's left edge
    room: float  # left over at its column's right edge
    width: float  # of its column
    first_word: float  # that word's width
    drop: float | None  # from the line above; None at the top of a column
    tabular: bool
    place: str = ""


def text(whole: list[Page], problems: Problems, on_pages: dict[str, list[str]]) -> Text:
    """Places alone are never proof, so all that they drop is reported, but a page's own number.

    Fills `on_pages` with the passages that each page has a part in.
    """
    pages = _without_line_numbers(whole, problems)
    if pages != whole:
        problems.append((None, NUMBERED))
    sizes = Counter(round(word.size) for page in pages for word in page.words)
    usual = max(sizes, key=sizes.__getitem__, default=0)
    body: list[Line] = []
    notes: list[Line] = []
    in_body: list[Row] = []
    blocks: list[range] = []  # the lines of each column or cell that is read by itself
    bodies = _without_running_lines(pages, problems)
    laid = list(zip(bodies, (page.rules for page in pages), strict=True))
    mend_split_rows(laid)
    for page, content in zip(pages, laid, strict=True):
        in_rows = unwrapped(*content, framed := list[str]())
        problems += [(page.place, why) for why in framed]
        for column in columns(in_rows, page.rules):
            lines = [line._replace(place=page.place) for line in _lines(column)]
            # Footnotes go last, so that they do not break a sentence that crosses pages.
            end = len(lines)
            while end and lines[end - 1].size < 0.92 * usual:
                end -= 1
            if not (0 < end < len(lines) and re.match(r"[\d⁰¹²³⁴-⁹*†]", lines[end].text)):
                end = len(lines)
            blocks.append(range(len(body), len(body) + end))
            body += lines[:end]
            notes += lines[end:]
            in_body += column[:end]
    doubts, in_tables = list[tuple[int, str]](), dict[int, list[Row]]()
    for at, placed in list(gridded(in_body, doubts, in_tables)):
        body[at] = body[at]._replace(text="\t".join(map(_said, placed)), tabular=True)
        in_tables[at] = placed
    in_tables |= dict(_side_by_side(blocks, in_body, body, set(in_tables)))
    problems += [(body[at].place, why) for at, why in doubts]
    body = [line for line in body if line.text]  # some have joined a cell above
    seen = set(re.findall(rf"{LETTERS}(?:-{LETTERS})*", " ".join(x.text for x in body).lower()))
    paragraphs = [*_paragraphs(body, seen), *_paragraphs(notes, seen)]
    said = mended("\n".join(each for each, _ in paragraphs), dictionary())
    on_pages |= _passages(said, paragraphs)
    for page in pages:
        if unmended("\n".join(on_pages.get(page.place, ())), dictionary()):
            problems.append((page.place, UNMENDED))
    return Text(said, tuple(_tables(in_tables)))


def _side_by_side(
    blocks: list[range], words: list[Row], lines: list[Line], placed: set[int]
) -> Iterator[tuple[int, list[Row]]]:
    """Short blocks that start level are a row's cells, though they are read one after another."""

    def cell(block: range) -> Iterator[Word]:
        for at in block:
            *others, last = words[at]
            is_wrapped = at + 1 in block and _continues(lines[at], lines[at + 1])
            yield from (*others, last._replace(ends_paragraph=not is_wrapped))

    def top(block: range) -> tuple[str, int]:
        return lines[block[0]].place, round(words[block[0]][0].y)

    for _, level in groupby(blocks, top):
        row = list(level)
        is_free = all(len(x) <= TALLEST_CELL and placed.isdisjoint(x) for x in row)
        if len(row) > 1 and is_free:
            yield from ((at, []) for block in row for at in block)
            yield row[0][0], [list(cell(block)) for block in row]


def _passages(said: str, paragraphs: list[tuple[str, set[str]]]) -> dict[str, list[str]]:
    """By page: each run of the paragraphs that have a line on it."""
    lines, found = iter(said.split("\n")), defaultdict[str, list[list[str]]](list)
    before: set[str] = set()
    for paragraph, places in paragraphs:
        own = list(islice(lines, 1 + paragraph.count("\n")))
        for place in places:
            if place not in before:
                found[place].append([])
            found[place][-1] += own
        before = places
    return {place: list(map("\n".join, runs)) for place, runs in found.items()}


def _tables(lines: dict[int, list[Row]]) -> Iterator[Table]:
    """Nothing in a PDF marks a table's end, so each run of its lines is one."""
    for _, run in groupby(enumerate(sorted(lines)), lambda pair: pair[1] - pair[0]):
        yield table_of(map(_cell, lines[at]) for _, at in run if lines[at])


def _cell(words: Row) -> str:
    def after(word: Word) -> str:
        if word.ends_paragraph:
            return "\n"
        return CUT if word.ends_line and word.fills_line else " "

    return "".join(word.text + after(word) for word in words)


def without_holes(words: list[Word]) -> list[Word]:
    """Gives the place of each concealed word, which has no text, to its neighbour.

    Otherwise the hole would look like the gap between two columns or cells.
    """
    kept = []
    for cell in (cell for row in rows(words) for cell in cells(row, GUTTER)):
        shown = [word for word in cell if word.text]
        if len(shown) < len(cell) and shown:
            ends = [word.left - word.size / 4 for word in shown[1:]]
            ends.append(max(word.right for word in cell))
            shown = [
                w._replace(right=max(w.right, end)) for w, end in zip(shown, ends, strict=True)
            ]
            shown[0] = shown[0]._replace(left=cell[0].left)
        kept += shown
    return kept


def _without_line_numbers(pages: list[Page], problems: Problems) -> list[Page]:
    edges = [list(_numbers_at_edge(page.words)) for page in pages]
    # A last page may have too few numbers to tell by itself.
    places = {
        (word.text, round(word.right))
        for page, runs in zip(pages, edges, strict=True)
        for run in runs
        if not _number_clauses(run, page.words)
        for word in run
    }
    kept = []
    for page, at_edge in zip(pages, edges, strict=True):
        runs = list(_transcript_numbers(page.words))
        gone = {word for run in runs if not _number_clauses(run, page.words) for word in run}
        gone |= {word for word in page.words if (word.text, round(word.right)) in places}
        # An item of several lines shows a list. A number on every line may be either.
        if any(not gone >= set(run) and _count_all(run, page.words) for run in runs + at_edge):
            problems.append((page.place, LISTED))
        kept.append(page._replace(words=[word for word in page.words if word not in gone]))
    return kept


def _count_all(run: list[Word], words: list[Word]) -> bool:
    """A word processor gives a table's lines no numbers."""
    counted = lines = 1
    for above, below in pairwise(run):
        beside = _beside([above, below], words)
        if not any(row[0].walls or len(cells(row, 2)) > 1 for row in beside[1:-1]):
            counted += int(below.text) - int(above.text)
            lines += len(beside) - 1
    return counted >= max(0.9 * lines, len(run) / 2)


def _beside(run: list[Word], words: list[Word]) -> list[Row]:
    return rows([word for word in words if run[-1].y - 2 < word.y < run[0].y + 2])


def _lone_numbers(words: list[Word]) -> list[Word]:
    """A number that only a space parts from its neighbour is a day or an amount."""
    alone = (cell[0] for row in rows(words) for cell in cells(row, 0.4) if len(cell) == 1)
    return [word for word in alone if word.text.isdecimal() and len(word.text) < 6]


def _transcript_numbers(words: list[Word]) -> Iterator[list[Word]]:
    """A condensed transcript has several numbered pages on each sheet."""
    places = defaultdict(list)
    for word in _lone_numbers(words):
        places[word.text].append(word)
    for first in places["1"]:
        run = [first]
        while below := [
            word
            for word in places[str(len(run) + 1)]
            if min(abs(word.right - run[-1].right), abs(word.left - first.left)) < first.size / 3
            and 0 < run[-1].y - word.y < 3 * first.size
        ]:
            run.append(below[0])
        if len(run) in TRANSCRIPT_LINES:
            yield run


def _numbers_at_edge(words: list[Word]) -> Iterator[list[Word]]:
    """Numbers that count the lines, in a column outside the text."""
    others = [word for word in words if not word.text.isdecimal()]
    numbers = _lone_numbers(words)
    stray = len(others) // 20  # a header may reach into the margin
    left = sorted(word.left for word in others)[stray] if others else float("inf")
    right = sorted(word.right for word in others)[-1 - stray] if others else float("inf")
    for side in [n for n in numbers if n.right < left], [n for n in numbers if n.left > right]:
        if not side:
            continue
        x = median(number.right for number in side)
        column = sorted((n for n in side if abs(n.right - x) < 1.5 * n.size), key=lambda n: -n.y)
        pairs = [(a, b) for a, b in pairwise(column) if int(b.text) - int(a.text) in (1, 5)]
        run = list(dict.fromkeys(number for pair in pairs for number in pair))
        if not pairs or len(run) < len(column) - 2:
            continue
        drops = [a.y - b.y for a, b in pairs]
        table = sum(len(cells(row, 2)) > 1 for row in _beside(run, others)) > 0.8 * len(run)
        counts_lines = max(drops) < 1.15 * min(drops) or _count_all(run, others)
        if counts_lines and len(run) >= (20 if table else 3 if run[0].text == "5" else 8):
            yield run


def _number_clauses(run: list[Word], words: list[Word]) -> bool:
    """Whether nearly each of these numbers starts a sentence or an item, which no one speaks."""
    others, starts, lines = [word for word in words if word not in run], 0, []
    speaker = "[QA]" if any(re.fullmatch("Q[.:]?", word.text) for word in others) else "Q"
    for row in rows(others):
        number = next((each for each in run if abs(each.y - row[0].y) < 2), None)
        lines.append(said := " ".join(w.text for w in row if number and w.left > number.left))
        is_spoken = re.match(rf"{speaker}[.:]? |[A-Z. ]+:", said)
        starts += bool(said.lstrip("\"'\u201c\u2018(")[:1].isupper() and not is_spoken)
    # A caption's lines could be no items.
    return starts > 0.8 * len(run) and not CAPTION.search("\n".join(lines))


def _without_running_lines(pages: list[Page], problems: Problems) -> list[list[Row]]:
    """Drops page numbers, and margin lines that recur at that height, but for a count of pages."""
    laid = [rows(page.words) for page in pages]
    heights, in_margins, in_body = defaultdict(list), Counter[str](), set()
    for place, (page, lines) in enumerate(zip(pages, laid, strict=True)):
        for row in lines:
            if page.in_margin(row[0].y):
                heights[_shape(row)].append((row[0].y, place, _figures(row, page)))
                in_margins[_pattern(row)] += 1
            else:
                in_body.add(_pattern(row))
    enough = 2 if len(pages) < 6 else 3

    def runs(row: Row, place: int, dated: bool) -> bool:
        said = _said(row)
        if PAGE_NUMBER.fullmatch(said) or STAMP.match(said):
            return True
        own = _figures(row, pages[place])
        alike = (
            abs(y - row[0].y) < 3
            and all(
                a == b
                or ((dated or may or too) and b - a in (n * (at - place) for n in PAGES_A_SHEET))
                for (a, may), (b, too) in zip(own, figures, strict=False)
            )
            for y, at, figures in heights[_shape(row)]
        )
        return len(list(islice(filter(None, alike), enough))) == enough

    def margin(place: int, lines: list[Row], dated: bool = False) -> int:
        """How many of the first lines run. Rows of a table recur too, but also in the body."""
        drops = [abs(a[0].y - b[0].y) for a, b in pairwise(lines)]
        count = 0
        for at, row in enumerate(lines[:6]):
            if not (pages[place].in_margin(row[0].y) and runs(row, place, dated)) or any(
                word.field for word in row
            ):
                break
            pattern = _pattern(row)
            # In a double-spaced transcript, "A. Yes." often starts or ends a page.
            wide = math.inf if pattern in in_body else 2 * row[0].size
            apart = at == len(drops) or drops[at] > min(1.25 * median(drops), wide)
            only_there = pattern not in in_body and in_margins[pattern] > len(pages) / 3
            if apart or only_there or PAGE_NUMBER.fullmatch(_said(row)):
                count = at + 1
        return count

    bodies = [
        lines[margin(place, lines) : len(lines) - margin(place, lines[::-1])]
        for place, lines in enumerate(laid)
    ]
    for place, (lines, body) in enumerate(zip(laid, bodies, strict=True)):
        dated = sum(margin(place, each, True) for each in (lines, lines[::-1]))
        if body and dated > len(lines) - len(body):
            problems.append((pages[place].place, DAILY))
    if not any(bodies):
        return laid
    for number, (lines, body) in enumerate(zip(laid, bodies, strict=True), 1):
        for row in (row for row in lines[:6] + lines[-6:] if row not in body):
            if not (PAGE_NUMBER.fullmatch(_said(row)) and _numbers(row)[:1] == [number]):
                problems.append((None, RUNNING))
    return bodies


def _numbers(row: Row) -> list[int]:
    return [int(number) for number in re.findall(r"\d{1,18}", _said(row))]


def _figures(row: Row, page: Page) -> list[tuple[int, bool]]:
    """Each number, and whether it may count pages. Days and years also go up by one.

    A heading's date may be set out in any way, so only a footer's must be written as one.
    """
    is_footer, found = row[0].y < (page.bottom + page.top) / 2, []
    is_marked = all(word.artifact for word in row)
    for said in map(_said, cells(row, APART) if is_footer else [row]):
        dates = [] if is_marked else [date.span() for date in _dates(said)]
        for number in re.finditer(r"\d{1,18}", said):
            found.append((int(number[0]), not any(a <= number.start() < b for a, b in dates)))
    return found


def _dates(said: str) -> Iterator[re.Match[str]]:
    return DATED.finditer(PAGED.sub(lambda page: "#" * len(page[0]), said))


def _shape(row: Row) -> str:
    return re.sub(r"\d+|\b[ivx]+\b", "#", _said(row))


def _pattern(row: Row) -> str:
    return _shape(row) + "".join(date[0] for date in _dates(_said(row)))


def _said(row: Row) -> str:
    words = list(_uncut(row))
    joined = starmap(_followed, pairwise(words))
    said = "".join([*joined, *(word.text for word in words[-1:])])
    # A hyphen that breaks a word may be drawn by itself, a little way off.
    if len(row) > 1 and row[-1].text == "-" and row[-1].left - row[-2].right < row[-1].size / 5:
        return f"{said[:-2]}-"
    return said


def _uncut(row: Row) -> Iterator[Word]:
    """Joins the pieces of each name or e-mail address that is too wide for its cell."""
    at = 0
    while at < len(row):
        end = at + 1
        while end < len(row) and row[end - 1].ends_line and row[end - 1].fills_line:
            end += 1
        while end > at + 1 and not _are_one([word.text for word in row[at:end]]):
            end -= 1
        yield row[end - 1]._replace(text="".join(word.text for word in row[at:end]))
        at = end


def _are_one(pieces: list[str]) -> bool:
    first, *rest = (piece.rstrip(",.;:)") for piece in pieces)
    if ADDRESS.fullmatch(whole := "".join(pieces).rstrip(",.;:)")):
        return not first.istitle() or may_be_name(first)
    is_name = whole.isalpha() and whole.istitle()
    return is_name and all(dictionary()[x] <= RAREST for x in rest) and may_be_name(first)


def _followed(word: Word, following: Word) -> str:
    if not word.ends_line:
        return f"{word.text} "
    is_at_slash = re.match(r"\d/\d", word.text[-1:] + following.text)
    if is_at_slash or (word.fills_line and _is_cut(word.text, following.text)):
        return word.text
    return _joined(word.text, f"{following.text} ")


def _is_cut(start: str, rest: str) -> bool:
    """A word that is too wide for its cell goes on below, with no hyphen."""
    if SUM_OR_DATE.fullmatch(start + rest):
        return not (start.lstrip("$£€").isdecimal() and SUM_OR_DATE.fullmatch(rest))
    known = [len(x) > 1 and x.lower() in dictionary() for x in (start, rest, start + rest)]
    is_stray = len(rest) == 1 and rest not in "avx"
    return start.isalpha() and rest.islower() and (is_stray or (known[2] and not all(known)))


def _lines(column: list[Row]) -> Iterator[Line]:
    left, right = min(row[0].left for row in column), max(row[-1].right for row in column)
    above = None
    for row in column:
        main = sorted(row, key=lambda word: word.size)[len(row) // 2]
        said = _said(row)
        parts = cells(row[1:] if ITEM.match(said) and len(row) > 1 else row, 2.5)
        yield Line(
            said,
            main.size,
            row[0].left - left,
            right - row[-1].right,
            right - left,
            row[0].right - row[0].left,
            None if above is None else above - main.y,
            len(parts) > 1 or any(word.field for word in row) or bool(LEADER.search(said)),
        )
        above = main.y


def _paragraphs(lines: list[Line], seen: set[str]) -> Iterator[tuple[str, set[str]]]:
    """Each with the pages that it is on."""
    parts, places = [line.text for line in lines[:1]], {line.place for line in lines[:1]}
    for above, line in pairwise(lines):
        if not _continues(above, line):
            yield "".join(parts), places
            parts, places = [], set()
        else:
            parts[-1] = _joined(above.text, line.text, seen)
        parts.append(line.text)
        places.add(line.place)
    if parts:
        yield "".join(parts), places


def _joined(above: str, below: str, seen: Container[str] = ()) -> str:
    """A wrapped line, as it ends once the next is put after it."""
    if broken := re.search(r"(\w[\w-]*)[-\xad\u2010]$", above[-80:]):
        if above.endswith("\xad") or _is_one_word(broken[1], below, seen):
            return above[:-1]
        return above + (" " if re.match(r"(and|or|to) ", below) else "")  # "pre- and post-trial"
    return above + ("" if re.search(r"\S[\u2013\u2014/]$", above[-2:]) else " ")


def _continues(above: Line, line: Line) -> bool:
    """Whether a line only wraps the one above."""
    if line.drop is not None and line.drop > 2.7 * line.size:
        return False
    if re.search(r"[^\W\d][-\xad\u2010]$", above.text[-2:]) and not line.tabular:
        return True
    if above.tabular or line.tabular or abs(above.size - line.size) > 0.15 * line.size:
        return False
    closed = CLOSED.search(above.text[-8:])
    wider = bool(above.drop and line.drop and line.drop > 1.25 * above.drop)
    # The next word would not have fitted, give or take the care of whoever broke the line.
    full = above.room < line.first_word + 2 * line.size and above.width > 12 * line.size
    if ITEM.match(line.text) and (closed or wider or not full or ITEM.match(above.text)):
        return False
    if re.search(r"(;|; and|; or)$", above.text[-6:]) and ITEM.match(line.text):
        return False
    if line.text[0].islower():
        return above.room < above.width * (0.3 if closed else 0.7) and not (closed and wider)
    if line.drop is None and abs(line.width - above.width) > 0.15 * above.width:
        return False  # a title above columns
    indented = line.indent > above.indent + line.size and not ITEM.match(above.text)
    if closed:
        return full and not wider and not indented and above.room < line.first_word + line.size / 2
    return not wider and above.text.count(" ") >= 2 and (full or above.room < above.width / 6)


def _is_one_word(start: str, rest: str, seen: Container[str]) -> bool:
    """Whether a hyphen at the end of a line was put there only to break a word."""
    end = re.match(LETTERS, rest)
    first = start.rpartition("-")[2]
    if not end or not first.isalpha() or (end[0][0].isupper() and not first.isupper()):
        return False
    first, second = first.lower(), end[0].lower()
    if f"{start.lower()}-{second}" in seen:
        return False
    if first + second in seen or first + second in dictionary():
        return True
    if len(first) < 3 and first not in ("co", "ex"):
        return True
    return first not in dictionary() or second not in dictionary()
