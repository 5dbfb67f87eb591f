"""PDF files, through PDFium. This file finds the words that a person sees on each page.

A letter is concealed if the drawn page is blank where it stands, if an opaque shape or picture is
laid over it, or if a line or a redaction mark crosses it. Drawing the page catches white text,
clipping and marker pen on a scan. The shapes and annotations catch a box that has a label on it.
The invisible text of a recognised scan stays where Tesseract reads it in the drawn page.

A line with a letter that its font does not name is left out and reported, never guessed.
"""

import ctypes
import io
import math
import unicodedata
from collections import Counter
from collections.abc import Iterator
from itertools import groupby, pairwise
from statistics import fmean, median, median_high, mode
from typing import IO, Any, NamedTuple

import numpy as np
import pypdfium2 as pdfium
from pypdfium2 import raw

from splitlap.records.document import Unusable
from splitlap.records.formats import guard, pdf_columns, pdf_layout, pdf_marks, pdf_streams, scans
from splitlap.records.formats.colours import LEAST_CONTRAST, is_tiny
from splitlap.records.formats.found import (
    ATTACHED,
    CHECK,
    COMMENTS,
    CONCEALED,
    LOCKED,
    SCANNED,
    TORN,
    UNMAPPED,
    Found,
    damage,
    doubt,
    prose,
    whole,
)
from splitlap.records.formats.numerals import SUPERSCRIPT
from splitlap.records.formats.pdf_balloons import without_balloons
from splitlap.records.formats.pdf_columns import Rule, Word
from splitlap.records.formats.pdf_layout import Page
from splitlap.records.formats.pdf_marks import Box, Marks, Run
from splitlap.records.formats.pdf_tables import walled
from splitlap.records.formats.pdf_ticks import ticks
from splitlap.records.formats.pdf_unruled import implied_lines, redrawn

LONGEST_TEXT = 2**24  # characters
MOST_PAGES = 10_000
PIXELS = 1400  # along the longer side of a drawn page
SCAN_PIXELS = 3300  # and for Tesseract, about 300 an inch
STAMP_WORDS = 30  # a scan may bear this many words, besides those in its margins
WIDEST_SPACING = 3  # between the words of a spaced heading, in letters' sizes
WIDEST_SPACE = 0.65  # of any font, before it is stretched
EVEN = 0.15  # by which the spaces of a justified line may differ
TYPESET = 0.07  # of a letter's size: how far a strike's end may be from the letter's edge
PENNED = f"has a scanned page, where a pen may cross out some of the text that is kept{CHECK}"
UNSHOWN = "has words that its scan does not show, which are left out; run text recognition again"
TURNED = "has text at an angle to the rest of its page, which is left out"
EMPTY = "has a page with nothing on it; if that is not meant to be blank, the file is damaged"
LIGATURES = {code: unicodedata.normalize("NFKC", chr(code)) for code in range(0xFB00, 0xFB07)}
# PDFium follows a font's map of all codes to themselves only up to 255, and then gives the bare
# code. That is the letter in Tesseract's font. These lie beyond any Latin font's glyph numbers.
TESSERACT_FONT = b"GlyphLessFont"
SYMBOL_BULLET = 0xF0B7  # as Word's lists have it
WINGDINGS_BULLETS = {0xF0A7, 0xF0D8, 0xF076}  # those of its lists that are no ticks
OWN_CODES = {*range(0x2002, 0x2027), *range(0x2610, 0x2613), *map(ord, "€™\u2212"), *LIGATURES}


class Letter(NamedTuple):
    text: str  # U+FFFD if the font does not name it
    box: Box  # of its ink
    cell: Box  # from its origin to the next letter's
    origin: tuple[float, float]
    run: Run
    spaces: int = 0  # that the file itself has just before it


def read(file: IO[bytes]) -> Iterator[Found]:
    try:
        document = pdfium.PdfDocument(content := whole(file))
    except pdfium.PdfiumError as error:
        if error.err_code in (raw.FPDF_ERR_PASSWORD, raw.FPDF_ERR_SECURITY):
            raise Unusable(LOCKED) from error
        raise
    with document:
        if len(document) > MOST_PAGES:
            raise Unusable(f"has over {MOST_PAGES:,} pages; split it")
        if document.get_formtype() == raw.FORMTYPE_XFA_FULL:
            raise Unusable("is a dynamic (XFA) form; print it to a new PDF file")
        if document.get_formtype() == raw.FORMTYPE_ACRO_FORM:
            document.init_forms()
        if raw.FPDF_GetSecurityHandlerRevision(document) != -1:
            content = _decrypted(content)
        if not pdf_streams.are_whole(content):
            yield None, Unusable(TORN)
        pages, length, marked = [], 0, pdf_layout.Problems()
        for index in range(len(document)):
            problems: list[str] = []
            try:
                with guard.part(f"page {index + 1}"):
                    pages.append(_page(document, index, problems))
                length += sum(len(word.text) + 1 for word in pages[-1].words)
            except Exception as error:
                problems = [str(damage(error))]
            for why in dict.fromkeys(problems):
                if why.endswith(CHECK):
                    marked.append((f"page {index + 1}", why))
                else:
                    yield f"page {index + 1}", Unusable(why)
            if length > LONGEST_TEXT:
                raise Unusable(f"has over {LONGEST_TEXT:,} characters; split it")
        laid_out = pdf_layout.text(pages, marked, on_pages := dict[str, list[str]]())
        for place, why in dict.fromkeys(marked):
            yield place, doubt(why, on_pages.get(place or "", ()))
        yield from prose(laid_out.text, laid_out.tables)
        for attached in map(document.get_attachment, range(document.count_attachments())):
            yield attached.get_name(), Unusable(ATTACHED)


def crossings(content: bytes) -> Iterator[tuple[str, bool]]:
    """Yields every word in the order of drawing, and whether a line crosses it out."""
    with pdfium.PdfDocument(content) as document:
        for page in document:
            for group in _spelt(page, marks := Marks(page)):
                near = marks.near(pdf_marks.union([x.box for x in group]))
                lines = [mark for mark in near if mark.kind.endswith("line")]
                crossed = sum(pdf_marks.conceals(lines, x.box, x.origin, x.run) for x in group)
                yield "".join(x.text for x in group), 2 * crossed >= len(group)
            page.close()


def _decrypted(content: bytes) -> bytes:
    """PDFium saves the streams as they are packed. It gets a document that no page is read from."""
    with pdfium.PdfDocument(content) as document:
        document.save(copy := io.BytesIO(), flags=raw.FPDF_REMOVE_SECURITY)
    return copy.getvalue()


def _page(document: Any, index: int, problems: list[str]) -> Page:
    page = document[index]
    try:
        page.set_rotation(0)  # the letters tell which way is up
        marks = Marks(page)
        fields = list(pdf_marks.fields(page, document.formenv, marks))
        pdf_marks.make_stamps_of_fields(page)
        drawn = _Drawn(page, marks.is_annotated)
        groups = list(_closed_up(_spelt(page, marks)))
        if not (fields or raw.FPDFPage_CountObjects(page)):
            problems.append(EMPTY)
        frame, uncovered = page.get_bbox(), _uncovered(groups, page, marks)
    finally:
        page.close()
    angles = Counter(letter.run.angle for group in groups for letter in group)
    angle = max(angles, key=angles.__getitem__, default=0)
    written = [pdf_marks.union([x.cell for x in group]) for group in groups if marks.figures]
    fields += ticks(
        marks.figures, written + [box for _, box in fields], drawn.is_blank, drawn.light, problems
    )
    words = [_field(text, _turn_box(box, angle)) for text, box in fields]
    if len(uncovered) < len(groups):
        problems += CONCEALED, UNSHOWN
    groups = list(_unjustified(uncovered))
    turned = 0
    for group in groups:
        if abs((group[0].run.angle - angle + 180) % 360 - 180) > 5:
            turned += 1
            continue
        unstruck = _unstruck(group, marks)
        shown = _shown(unstruck, marks, drawn) if unstruck else []
        lost = "".join(letter.text for letter in group) if len(shown) < len(group) else ""
        if any(map(str.isalnum, lost)) or lost.count("\ufffd") > 1:
            problems.append(CONCEALED if lost.strip("\ufffd") else UNMAPPED)
        word = _word(group, angle)  # what is concealed still takes up its room
        words.append(
            word._replace(text=_word(shown, angle).text if shown else "") if lost else word
        )
    for left, bottom, right, top in (_turn_box(box, angle) for box in marks.of_kind("dark cover")):
        if 5 < top - bottom < 24:  # a redaction, whose words are gone
            words.append(Word("", left, right, bottom + (top - bottom) / 4, top - bottom))
    printed = pdf_layout.without_holes(words)
    words = without_balloons(printed)
    if len(words) < len(printed):
        problems.append(COMMENTS)
    _, bottom, _, top = _turn_box(frame, angle)
    lines_drawn = [_turn_box(box, angle) for box in marks.of_kind("line")]
    words = list(walled(redrawn(words), lines_drawn))
    if implied := list(implied_lines([x for x in words if not x.walls])):
        words = list(walled(words, lines_drawn := lines_drawn + implied))
    rules = [Rule(x0, x1, y0) for x0, y0, x1, y1 in lines_drawn if x1 - x0 > 10 * (y1 - y0)]
    found = Page(words, bottom, top, rules, f"page {index + 1}")
    recognised = any(group[0].run.recognised for group in groups)
    body = sum(not found.in_margin(word.y) for word in words)
    if marks.pictured > 0.5 and body < STAMP_WORDS and not (recognised and body):
        raise Unusable(SCANNED)
    if not body and (
        marks.pictured > 0.1 or marks.outlines > 200 or (marks.pictured and not words)
    ):
        raise Unusable(SCANNED)
    if recognised:
        problems.append(PENNED)
    if turned > STAMP_WORDS:
        problems.append(TURNED)
    lines = [_with_bullet(row) for row in pdf_columns.rows(words)]
    named = [row for row in lines if not any("\ufffd" in word.text for word in row)]
    if len(named) < len(lines):
        problems.append(UNMAPPED)
    return found._replace(words=[word for row in named for word in row])


def _with_bullet(row: list[Word]) -> list[Word]:
    """A lone unnamed sign at the start of a line is a bullet from a symbol font."""
    bullet = len(row) > 1 and row[0].text == "\ufffd"
    return [row[0]._replace(text="•"), *row[1:]] if bullet else row


class _Drawn:
    def __init__(self, page: Any, is_annotated: bool = False) -> None:
        self._frame = page.get_bbox()
        self._scale = PIXELS / max(page.get_size())
        bitmap = page.render(self._scale, may_draw_forms=False, rev_byteorder=True)
        self._pixels = np.array(bitmap.to_numpy()[..., :3].transpose(2, 0, 1), order="C")
        self._annotations = pdf_marks.annotations_mask(page, self._scale) if is_annotated else None

    def is_under_annotation(self, box: Box) -> bool:
        return self._annotations is not None and self._annotations.hides(box)

    def is_blank(self, box: Box) -> bool:
        area = self._area(box)
        # Thin strokes are drawn paler than their ink.
        return not area.size or all(c.max() - c.min() < LEAST_CONTRAST / 2 for c in area)

    def light(self, box: Box) -> float:
        area = self._area(box)
        return float(area.mean()) if area.size else 255

    def is_inked_out(self, box: Box) -> bool:
        """A scanned black box is speckled."""
        return self.is_blank(box) or bool((self._area(box).max(0) < 100).mean() > 0.9)

    def _area(self, box: Box) -> Any:
        left, top = self._frame[0], self._frame[3]
        x0, x1 = (box[0] - left) * self._scale, (box[2] - left) * self._scale
        y0, y1 = (top - box[3]) * self._scale, (top - box[1]) * self._scale
        rows = slice(max(0, int(y0)), max(0, int(y1) + 1))
        return self._pixels[:, rows, max(0, int(x0)) : max(0, int(x1) + 1)]


def _unstruck(group: list[Letter], marks: Marks) -> list[Letter]:
    """Without what a program struck out. Unlike a hand's, its marks end just where letters do."""
    angle, slack = group[0].run.angle, TYPESET * group[0].run.size
    exact = []
    for mark in marks.near(pdf_marks.union([letter.cell for letter in group])):
        left, _, right, _ = _turn_box(mark.box, angle)
        under = [pdf_marks.conceals([mark], x.box, x.origin, x.run) for x in group]
        edges = [
            _turn(*letter.origin, angle)[0] - (left if is_under else right)
            for letter, (was_under, is_under) in zip(group[1:], pairwise(under), strict=True)
            if was_under != is_under
        ]
        if all(abs(edge) < slack for edge in edges):
            exact.append(mark)
    return [x for x in group if not pdf_marks.conceals(exact, x.box, x.origin, x.run)]


def _shown(group: list[Letter], marks: Marks, drawn: _Drawn) -> list[Letter]:
    """A word goes whole if half of it is concealed, since a box's edge may graze a letter."""
    boxes, run = [letter.box for letter in group], group[0].run
    if not run.recognised and (run.unseen or is_tiny(run.size)):
        return []
    near = marks.near(pdf_marks.union(boxes))
    hidden = [
        pdf_marks.conceals(near, x.box, x.origin, x.run)
        or drawn.is_under_annotation(x.box)
        or (x.text.isalnum() and not run.recognised and drawn.is_blank(x.box))
        for x in group
    ]
    if run.recognised and _mostly_blank(group, drawn):
        return []
    solid = [gone for letter, gone in zip(group, hidden, strict=True) if letter.text.isalnum()]
    if not solid:
        return [] if all(hidden) or drawn.is_blank(_around(boxes, run.size / 10)) else group
    if sum(solid) * 2 >= len(solid) and all(hidden[1:-1] or [True]):
        return []
    kept = []
    for gone, part in groupby(zip(hidden, group, strict=True), lambda pair: pair[0]):
        letters = [letter for _, letter in part]
        if not gone or len(letters) == 1:
            kept += letters
    return kept


def _uncovered(groups: list[list[Letter]], page: Any, marks: Marks) -> list[list[Letter]]:
    """Without each word that only a picture could show, and that the drawn page does not."""
    runs = {at: group[0].run for at, group in enumerate(groups) if group[0].run.recognised}
    runs = {at: run for at, run in runs.items() if run.unseen or run.order < marks.opaque_scan}
    if not runs:
        return groups
    angle = mode(round(run.angle / 90) % 4 * 90 for run in runs.values())
    scale = SCAN_PIXELS / max(page.get_size())
    edge, _, _, top = _turn_box(page.get_bbox(), angle)
    words = [
        scans.Placed(x.text, *scale * np.array([x.left - edge, x.right - edge, top - x.y, x.size]))
        for x in (_word(groups[at], angle) for at in runs)
    ]
    picture = page.render(scale, angle, may_draw_forms=False, grayscale=True)
    shown = dict(zip(runs, scans.shown(picture.to_numpy(), words), strict=True))
    return [group for at, group in enumerate(groups) if shown.get(at, True)]


def _mostly_blank(group: list[Letter], drawn: _Drawn) -> bool:
    """For recognised text, whose letters are placed only roughly."""
    left, bottom, right, top = pdf_marks.union([letter.cell for letter in group])
    across, up = (right - left) / 6, (top - bottom) / 4
    return drawn.is_inked_out((left + across, bottom + up, right - across, top - up))


def _around(boxes: list[Box], margin: float) -> Box:
    left, bottom, right, top = pdf_marks.union(boxes)
    return left - margin, bottom - margin, right + margin, top + margin


def _spelt(page: Any, marks: Marks) -> Iterator[list[Letter]]:
    """The letters of each word."""
    group: list[Letter] = []
    for letter in _letters(page, marks):
        if group and (letter is None or _apart(group[-1], letter)):
            yield group
            group = []
        if letter:
            group.append(letter)
    if group:
        yield group


def _unjustified(groups: list[list[Letter]]) -> Iterator[list[Letter]]:
    """Gives a stretched space to the word before it, or it would look like a gutter.

    A justified line has one space between its words, and all are stretched alike.
    """
    lines: list[list[list[Letter]]] = []
    for group in groups:
        if not (lines and group[0].spaces < 2 and 0 < _gap(lines[-1][-1][-1], group[0]) < math.inf):
            lines.append([])
        lines[-1].append(group)
    ends = [_turn_box(line[-1][-1].cell, line[-1][-1].run.angle)[2] for line in lines]
    spaces = list(map(_even_space, lines))
    # A table's cells are evenly spaced too, if they are of one length or only two.
    are_sure = [len(set(map(len, line[:-1]))) > 1 for line in lines]
    margins = [
        end for end, space, sure in zip(ends, spaces, are_sure, strict=True) if space and sure
    ]
    for line, end, space, is_sure in zip(lines, ends, spaces, are_sure, strict=True):
        is_prose = is_sure or (
            line[-1][0].text.islower() and any(abs(end - x) < 2 for x in margins)
        )
        for word, following in pairwise(line):
            gap = _gap(last := word[-1], following[0])
            if is_prose and space > WIDEST_SPACE and abs(gap - space) < EVEN:
                x, y = _turn((gap - WIDEST_SPACE) * last.run.size, 0, -last.run.angle)
                left, bottom, right, top = last.cell
                cell = pdf_marks.union([last.cell, (left + x, bottom + y, right + x, top + y)])
                word = [*word[:-1], last._replace(cell=cell)]
            yield word
        yield line[-1]


def _even_space(line: list[list[Letter]]) -> float:
    """The gap between all the words that are drawn together, or 0. A cell is drawn by itself."""
    gaps = [_gap(a[-1], b[0]) for a, b in pairwise(line) if a[-1].run is b[0].run] or [0]
    usual = median_high(gaps)
    # A clause's label may end in a space that is not stretched.
    return usual if all(abs(gap - usual) < EVEN or gap < WIDEST_SPACE for gap in gaps) else 0


def _closed_up(groups: Iterator[list[Letter]]) -> Iterator[list[Letter]]:
    """Makes words of widely spaced letters, as in W I T N E S S E T H."""
    run: list[list[Letter]] = []
    for group in groups:
        inner = [_gap(*pair) for pair in pairwise(x for x in group if x.text.isalnum())]
        loose = not inner or fmean(inner) > 0.02
        if run and not (loose and 0 < _gap(run[-1][-1], group[0]) < WIDEST_SPACING):
            yield from _respaced(run)
            run = []
        if loose:
            run.append(group)
        else:
            yield group
    yield from _respaced(run)


def _respaced(run: list[list[Letter]]) -> list[list[Letter]]:
    said = ("".join(x.text for x in group if x.text.isalnum()) for group in run)
    alone = [text for text in said if len(text) == 1 and text.isalpha()]
    # "A B C" is a list, and "Y N Y" a row of answers.
    if len(set(alone)) < 3 or len(alone) < len(run) / 2 or alone == sorted(alone):
        return run
    letters = [letter for group in run for letter in group]
    gaps = [_gap(*pair) for pair in pairwise(letters)]
    space = median(gaps) + 0.16  # one between words adds at least a fifth
    cuts = [at for at, gap in enumerate(gaps, 1) if gap > space]
    return [letters[start:end] for start, end in pairwise([0, *cuts, len(letters)])]


def _gap(one: Letter, next_one: Letter) -> float:
    """As a share of their size. It is infinite between lines."""
    angle, size = one.run.angle, one.run.size or 1
    if abs(_turn(*next_one.origin, angle)[1] - _turn(*one.origin, angle)[1]) > size / 10:
        return math.inf
    return (_turn_box(next_one.cell, angle)[0] - _turn_box(one.cell, angle)[2]) / size


def _apart(one: Letter, next_one: Letter) -> bool:
    a, b = one.cell, next_one.cell
    gap = max(b[0] - a[2], a[0] - b[2], b[1] - a[3], a[1] - b[3])
    rise = _turn(*next_one.origin, one.run.angle)[1] - _turn(*one.origin, one.run.angle)[1]
    size = max(one.run.size, next_one.run.size)
    return one.run.angle != next_one.run.angle or gap > size / 2 or abs(rise) > size * 0.7


def _is_sign(text: Any, at: int) -> bool:
    """Symbol has "¬" where Wingdings has an arrow. LibreOffice may draw both in OpenSymbol."""
    is_symbol = _font(text, at).split(b"+")[-1].startswith((b"Symbol", b"StandardSym"))
    return is_symbol or raw.FPDFText_GetUnicode(text, at + 1) not in b"\0\t\n\r \xa0"


def _letters(page: Any, marks: Marks) -> Iterator[Letter | None]:
    """None stands for a space."""
    text_page = page.get_textpage()
    text, runs, last, is_broken, spaces = text_page.raw, {}, None, False, 0
    left, right, bottom, top, x, y = (ctypes.c_double() for _ in range(6))
    for at in range(text_page.count_chars()):
        code = raw.FPDFText_GetUnicode(text, at)
        if code in (10, 13) and raw.FPDFText_IsGenerated(text, at):
            is_broken = True
            continue
        unnamed = raw.FPDFText_HasUnicodeMapError(text, at) == 1 and not (
            code in OWN_CODES or _font(text, at).endswith(TESSERACT_FONT)
        )
        if code == 32 or (not unnamed and code < 0x3001 and chr(code).isspace()):
            spaces += not raw.FPDFText_IsGenerated(text, at)
            yield None
            continue
        if code == 2 and raw.FPDFText_IsHyphen(text, at):
            letter = "-"
        elif 0xD800 <= code < 0xDC00:
            pair = chr(code) + chr(raw.FPDFText_GetUnicode(text, at + 1))
            letter = pair.encode("utf-16", "surrogatepass").decode("utf-16", "replace")
        elif 0xDC00 <= code < 0xE000:
            continue
        elif code == SYMBOL_BULLET or (code in WINGDINGS_BULLETS and not _is_sign(text, at)):
            letter = "•"
        elif unnamed or code > 0x10FFFF or unicodedata.category(chr(code)) in ("Cc", "Co", "Cn"):
            letter = "\ufffd"
        else:
            letter = LIGATURES.get(code, chr(code))
        source = raw.FPDFText_GetTextObject(text, at)
        if (key := pdf_marks.address(source)) not in runs:
            matrix = raw.FS_MATRIX()
            raw.FPDFText_GetMatrix(text, at, matrix)
            order = marks.order.get(key, math.inf)
            unseen = raw.FPDFTextObj_GetTextRenderMode(source) == raw.FPDF_TEXTRENDERMODE_INVISIBLE
            runs[key] = Run(
                order,
                abs(raw.FPDFText_GetFontSize(text, at)) * math.hypot(matrix.c, matrix.d),
                round(math.degrees(math.atan2(matrix.b, matrix.a))) % 360,
                pdf_marks.is_dim(source),
                unseen,
                recognised=order < marks.scan or (unseen and marks.pictured > 0),
                artifact=pdf_marks.is_artifact(source),
            )
        cell = _cell(text, at)
        if runs[key].unseen and _has_its_space(text, at, key):
            cell = pdf_marks.union([cell, _cell(text, at + 1)])
        raw.FPDFText_GetCharBox(text, at, left, right, bottom, top)
        raw.FPDFText_GetCharOrigin(text, at, x, y)
        box = left.value, bottom.value, right.value, top.value
        found = Letter(letter, box, cell, (x.value, y.value), runs[key], spaces)
        # PDFium may guess that a page's lines run downwards, and end one after every letter.
        if is_broken and last and abs(_gap(last, found)) > 0.1 and not _is_raised(last, found):
            yield None
        yield found
        last, is_broken, spaces = found, False, 0


def _is_raised(one: Letter, next_one: Letter) -> bool:
    """Whether it is set small and close behind the other, as in an ordinal."""
    is_close = abs(next_one.cell[0] - one.cell[2]) < one.run.size / 10
    return is_close and next_one.run.size < one.run.size and not _apart(one, next_one)


def _cell(text: Any, at: int) -> Box:
    raw.FPDFText_GetLooseCharBox(text, at, cell := raw.FS_RECTF())
    return cell.left, cell.bottom, cell.right, cell.top


def _has_its_space(text: Any, at: int, source: int) -> bool:
    """Whether a space that follows is part of a word's width. Tesseract fits both to its ink."""
    return (
        raw.FPDFText_GetUnicode(text, at + 1) == 32
        and not raw.FPDFText_IsGenerated(text, at + 1)
        and pdf_marks.address(raw.FPDFText_GetTextObject(text, at + 1)) == source
        and _font(text, at).endswith(TESSERACT_FONT)
    )


def _font(text: Any, at: int) -> bytes:
    name = ctypes.create_string_buffer(128)
    raw.FPDFText_GetFontInfo(text, at, name, len(name), None)
    return name.value


def _word(letters: list[Letter], angle: int) -> Word:
    main = max(letters, key=lambda letter: letter.run.size)
    y, size = _turn(*main.origin, angle)[1], main.run.size
    # A footnote's number must not join the sum before it.
    text = "".join(
        letter.text.translate(SUPERSCRIPT)
        if letter.run is not main.run and _turn(*letter.origin, angle)[1] > y + size / 5
        else letter.text
        for letter in letters
    )
    left, _, right, _ = _turn_box(pdf_marks.union([letter.cell for letter in letters]), angle)
    return Word(text, left, right, y, size, order=main.run.order, artifact=main.run.artifact)


def _field(text: str, box: Box) -> Word:
    left, bottom, right, top = box
    y = max(bottom + (top - bottom) / 4, top - 16)  # a tall field starts at its top
    return Word(text, left, right, y, 12, field=True)


def _turn(x: float, y: float, angle: int) -> tuple[float, float]:
    if not angle:
        return x, y
    cos, sin = math.cos(math.radians(angle)), math.sin(math.radians(angle))
    return x * cos + y * sin, y * cos - x * sin


def _turn_box(box: Box, angle: int) -> Box:
    (x0, y0), (x1, y1) = _turn(*box[:2], angle), _turn(*box[2:], angle)
    return min(x0, x1), min(y0, y1), max(x0, x1), max(y0, y1)
