"""Web pages and HTML mail, through lxml. The page's own style rules decide what is concealed.

Nothing that a page links to is fetched.
"""

import math
import re
from collections import defaultdict
from collections.abc import Iterable, Iterator
from contextlib import suppress
from itertools import count, pairwise
from typing import IO, Any, Literal, NamedTuple

import cssselect
import lxml.html
import tinycss2
import tinycss2.color3
import webencodings

from splitlap.records.document import Table, Unusable, table_of
from splitlap.records.formats import plain
from splitlap.records.formats.colours import (
    BLACK,
    THINNEST_COVER,
    WHITE,
    Colour,
    blends,
    is_thin,
    is_tiny,
    points,
    refuse_cover,
)
from splitlap.records.formats.columns import doubts, seen_columns
from splitlap.records.formats.counters import LIST_STYLES, Counters
from splitlap.records.formats.entries import parting
from splitlap.records.formats.found import (
    COMMENTS,
    CONCEALED,
    DRAWN,
    LARGEST_MARKUP,
    SYMBOLS,
    UNDECLARED,
    Found,
    prose,
    require_small,
    whole,
)
from splitlap.records.formats.numerals import SUPERSCRIPT, ordinal
from splitlap.records.formats.symbols import PRIVATE, is_symbolic, symbol

# Not "head", where the parser leaves any tag that it does not know.
NOT_PROSE = {"title", "script", "style", "template", "noscript", "svg", "nav", "xml"}
NOT_PROSE |= {"iframe", "noframes", "noembed"}
NOT_SHOWN = {"script", "style", "template", "noscript", "link", "meta", "datalist"}
STRUCK = {"s", "strike", "del"}
BLOCKS = re.compile(
    "p|div|br|hr|li|[oud]l|d[td]|tr|table|caption|blockquote|pre|h[1-6]|address|article|aside|section"
    "|header|footer|main|fig(ure|caption)|form|textarea|fieldset|legend|details|summary|center|body"
)
BLOCK_DISPLAYS = {"block", "flex", "grid", "flow-root", "list-item", "table", "table-row"}
CHARSET = re.compile(rb"""<meta[^>]+charset=["']?([\w-]+)""", re.I)
ZERO = re.compile(r"0*\.?0+(px|pt|em|rem|%)?")
RELEVANT = re.compile(
    "display|visibility|opacity|mso-hide|text-decoration(-line)?|color|background(-color|-image)?"
    "|font-size|(max-)?height|width|overflow|text-indent|white-space|filter|clip(-path)?"
    "|position|left|top|right|bottom|margin(-left|-top|-right|-bottom)?|transform|z-index"
    "|border(-top|-bottom)?(-style)?|font(-family)?|vertical-align|list-style(-type)?|mso-element"
    "|content|counter-(reset|increment|set)|float|flex-(direction|flow)|grid-template-columns"
    "|grid-column|(column-)?gap"
)
NOT_TYPED = {"hidden", "password", "file", "range", "color", "submit", "reset", "button", "image"}
PICTURES = {"img", "svg", "canvas", "video", "iframe", "object", "embed"}
LINKED = "links to a style sheet, which may conceal some of its text; save it as PDF"
CROSSED = (
    "has a floating line that may cross out some of its text; save it as PDF, where only what it "
    "crosses is left out"
)
UNFETCHED = "links to a style sheet that it does not hold, so it is read as it shows without one"
ROWS = "tr | thead/tr | tbody/tr | tfoot/tr"
SHEET = "//link[contains(translate(@rel, 'STYLEH', 'styleh'), 'stylesheet')]"


class Look(NamedTuple):
    """What an element passes on to its children."""

    ink: Colour | None = BLACK
    paper: Colour | None = WHITE
    tiny: bool = False
    preformatted: bool = False
    quoted: int = 0
    raised: bool = False
    font: str = ""
    first: str = "1"  # how a list writes one
    in_row: bool = False  # of a table, which is one line
    sets: Literal["", "across", "down"] = ""  # its children, each as a box of its own
    across: int = 0  # children in each row of a grid
    column: int = 0  # the places before this child in its line of that grid


class Box(NamedTuple):
    """An element that is shown, and how much had been written when it began."""

    element: Any
    look: Look
    is_block: bool
    is_beside: bool
    is_inside: bool  # a table's cell
    said: int
    lines: int
    tables: int


def read(file: IO[bytes]) -> Iterator[Found]:
    page = Page(decoded(whole(file)))
    if UNFETCHED in page.problems:  # a browser would fetch it, unlike a mail program
        raise Unusable(LINKED)
    yield from page.reported()
    yield from prose(page.text, page.tables)


def decoded(content: bytes, label: str | None = None) -> str:
    """Labels are read as browsers read them, so Latin-1 is Windows-1252.

    Programs often write `us-ascii` without looking, so that label says nothing.
    """
    label = label or (meta[1].decode() if (meta := CHARSET.search(content[:4096])) else "ascii")
    if "ascii" in label.lower():
        return plain.decoded(content)
    try:
        if webencodings.lookup(label):
            return str(webencodings.decode(content, label, "strict")[0])
        return content.decode(label).encode().decode()  # UTF-7 lets half a character through
    except LookupError:
        return plain.decoded(content)
    except UnicodeError as error:
        raise Unusable(UNDECLARED) from error


class Page:
    def __init__(self, source: str, quote_mark: str = "") -> None:
        """`quote_mark` starts each line of an earlier message."""
        require_small(len(source), LARGEST_MARKUP)
        self._concealed = self._has_symbols = self._has_comments = False
        self.problems: list[str] = []
        self.tables: list[Table] = []
        self._said: list[str] = []  # all that is shown, with a line break around each block
        self._shown: dict[Any, str] = {}  # what each cell or box of a grid holds
        self._unheaded: dict[Any, str | None] = {}  # by table, for `doubts`
        self._quote_mark = quote_mark
        self._lines: list[str] = []
        self._line = self._label = ""
        self._entry_end = 0, 0  # the line and place at which a cell's last paragraph ended
        self._numbers: dict[Any, int] = {}  # of each list's latest item
        self._counters = Counters()
        parser = lxml.html.HTMLParser(encoding="utf-8", huge_tree=True)
        root = lxml.etree.fromstring(source.encode(), parser) if source.strip() else None
        if any(error.level_name == "FATAL" for error in parser.error_log):
            raise RecursionError  # the parser forgives all else
        if root is not None:
            root.extend(list(root.itersiblings()))  # what follows </html>, which browsers show
            self._styles, self._spanned = _styles(root), dict(_spanned(root, self._unheaded))
            self._visit(root, Look())
            self._end_line(Look())
            imports = any("@import" in (each.text or "").lower() for each in root.iter("style"))
            linked = imports or root.xpath(SHEET) or "<?xml-stylesheet" in source
            drawn = root.xpath("boolean(//svg//text[normalize-space()])")
            found = {
                CONCEALED: self._concealed,
                DRAWN: drawn,
                UNFETCHED: linked,
                SYMBOLS: self._has_symbols,
                COMMENTS: self._has_comments,
            }
            self.problems = [problem for problem, is_there in found.items() if is_there]
        self.text = "\n".join(self._lines)

    def reported(self) -> list[Found]:
        return [
            *((None, Unusable(why)) for why in self.problems),
            *doubts(list(self._unheaded.values())),
        ]

    def _visit(self, element: Any, around: Look) -> None:
        if not isinstance(element.tag, str) or element.tag in NOT_PROSE - PICTURES:
            return
        style, row = self._style(element), len(self._lines)
        if self._passes_over(element, style, around):
            return
        box = self._open(element, style, around)
        self._add_label(box)
        self._add_own_text(element, box.look)
        grid: list[list[Any]] = []
        for child, look in self._children(box, row, grid):
            self._visit(child, look)
            self._add(child.tail, box.look)
        self._note_cells(box, around, grid)
        self._close(box)

    def _passes_over(self, element: Any, style: dict[str, str], around: Look) -> bool:
        tag = element.tag
        if tag in STRUCK or "hidden" in element.attrib or _hides(style):
            self._concealed = self._concealed or bool(element.text_content().strip())
            if not _is_gone(element, style):
                if tag in ("td", "th") and around.in_row:
                    self._line += "\t" * (self._spanned.get(element, 0) + 1)
                self._counters.update(style, element.getparent())
                self._counted(element)
            return True
        # As Word saves a comment, and its mark in the text.
        if style.get("mso-element") == "comment-list" or element.get("class") == "msocomanchor":
            self._has_comments = True
            return True
        _refuse_cover(style, tag in PICTURES, tag == "hr")
        for added in "before", "after":
            _refuse_cover(self._styles.get((element, added), {}))
        return tag in NOT_PROSE

    def _open(self, element: Any, style: dict[str, str], around: Look) -> Box:
        """Parts it from what comes before."""
        tag, look = element.tag, _look(element, style, around)
        is_block = _is_block(tag, style, around)
        is_beside = not is_block and _is_beside(tag, style, around)
        is_typed = tag == "input" and around.column and element.type not in NOT_TYPED
        if is_beside and (is_typed or element.text_content().strip()):
            self._part(around)
        if tag == "table":
            look = look._replace(in_row=_has_columns(element))
        is_inside = around.in_row and tag not in ("tr", "caption")
        if is_block and is_inside:
            self._end_entry(look)
        elif is_block and not (self._line.endswith("\t") or self._is_label()):
            self._end_line(around)
        if tag == "tr" and self._line.isspace():  # of a table that is laid out inside another
            self._line = ""
        self._line += "\t" * self._spanned.get(element, 0)
        self._counters.update(style, element.getparent())
        written = len(self._said), len(self._lines), len(self.tables)
        if is_block:
            self._said.append("\n")
        return Box(element, look, is_block, is_beside, is_inside, *written)

    def _add_label(self, box: Box) -> None:
        element, number = box.element, self._list_number(box.element, box.look)
        if not (label := self._counted(element) or number):
            return
        if not box.is_block:
            self._add(label, _look(element, self._styles.get((element, "before"), {}), box.look))
            return
        begins_line = element.tag == "li" and not box.is_inside
        self._label, self._line = label, label if begins_line else self._line + label
        self._said.append(label)

    def _list_number(self, element: Any, look: Look) -> str:
        if element.tag != "li" or (items := element.getparent()).tag != "ol":
            return ""
        step = -1 if "reversed" in items.attrib else 1
        if items in self._numbers:
            due = self._numbers[items] + step
        else:
            due = _number(items.get("start", ""), 1 if step > 0 else len(items.findall("li")))
        number = self._numbers[items] = _number(element.get("value", ""), due)
        return f"{ordinal(number, look.first)}. " if look.first else ""

    def _add_own_text(self, element: Any, look: Look) -> None:
        if element.tag == "input" and element.type in ("checkbox", "radio"):
            self._add(" ☒ " if "checked" in element.attrib else " ☐ ", look)
        elif element.tag == "input" and element.type not in NOT_TYPED:
            self._add(f" {element.get('value', '')} ", look)
        if element.tag != "option" or "selected" in element.attrib:
            self._add(element.text, look)

    def _children(self, box: Box, row: int, grid: list[list[Any]]) -> Iterator[tuple[Any, Look]]:
        """Gives each its column, as long as the line is still `row`, and its place in `grid`."""
        look, filled = box.look, 0
        for child in box.element:
            width = look.across and _columns_of(child, self._style(child), look.across)
            if width and not 0 < filled <= look.across - width:
                filled = 0
                grid.append([])
                if not look.in_row and not self._is_label():
                    self._end_line(look)
                row = len(self._lines)
            column = filled if look.across else look.column
            yield child, look._replace(column=column if row == len(self._lines) else 0)
            filled += width
            if width:
                grid[-1] += [child, *[None] * (width - 1)]

    def _note_cells(self, box: Box, around: Look, grid: list[list[Any]]) -> None:
        element, is_table = box.element, box.element.tag == "table"
        if box.is_block:
            self._said.append("\n")
        if element in self._spanned or around.across > 1:
            self._shown[element] = "".join(self._said[box.said :])
        # One that holds another only lays out the page.
        if (is_table or box.look.across > 1) and len(self.tables) == box.tables:
            self._note_table(self._cells_of(element) if is_table else grid)

    def _close(self, box: Box) -> None:
        """Parts it from what follows."""
        element, tag, look = box.element, box.element.tag, box.look
        if tag in ("td", "th") and (
            box.is_inside or self._line.strip() or not element.text_content().strip()
        ):
            self._line = self._line.rstrip(" ") + "\t"
        elif box.is_block and box.is_inside:
            self._end_entry(look)
        elif box.is_block and tag != "br" and not _ends_cell(element):
            self._end_line(look)
        elif box.is_beside and (element.getnext() is not None or (element.tail or "").strip()):
            self._add(" ", look)
        if self._unheaded.get(element) is not None:
            self._unheaded[element] = "\n".join(self._lines[box.lines :])

    def _cells_of(self, table: Any) -> Iterator[list[Any]]:
        """Each row's, with None in the places that other cells span."""
        for row in table.xpath(ROWS):
            cells = (x for x in row.iterchildren("td", "th") if not _is_gone(x, self._style(x)))
            yield [each for cell in cells for each in (*[None] * self._spanned[cell], cell)]

    def _note_table(self, rows: Iterable[list[Any]]) -> None:
        self.tables.append(table_of([self._shown.get(cell, "") for cell in row] for row in rows))

    def _style(self, element: Any) -> dict[str, str]:
        return self._styles.get((element, None), {}) | _declared(element.get("style") or "")

    def _part(self, look: Look) -> None:
        """Boxes side by side are like cells, unless they are inside one."""
        if look.in_row:
            self._add(" ", look)
            return
        if self._line.strip() and not self._is_label():
            self._line = self._line.rstrip() + "\t"
        self._line += "\t" * (look.column - self._line.count("\t"))

    def _end_entry(self, look: Look) -> None:
        self._add(" ", look)
        self._entry_end = len(self._lines), len(self._line)

    def _is_label(self) -> bool:
        return self._line == self._label or bool(re.fullmatch(r"\w+\. ", self._line))

    def _counted(self, item: Any) -> str:
        """The label that a style sheet gives an element."""
        style = self._styles.get((item, "marker"), {}) | self._styles.get((item, "before"), {})
        self._counters.update(style, item)
        if "counter" not in style.get("content", ""):
            return ""
        items = [self._numbers.get(x, 0) for x in item.iterancestors("ol")][::-1]
        return self._counters.label(style["content"], item, items)

    def _add(self, text: str | None, look: Look) -> None:
        if not text:
            return
        if is_symbolic(look.font):
            signs = "".join(x if x.isspace() else symbol(look.font, ord(x)) for x in text)
            text, unknown = PRIVATE.subn("", signs)
            self._has_symbols |= bool(unknown)
        if look.raised:  # a note's number must not join a sum
            text = text.translate(SUPERSCRIPT)
        if text.strip() and (look.tiny or blends(look.ink, None, look.paper)):
            self._concealed = True
        elif look.preformatted and not look.in_row:
            *ended, last = (self._line + text).split("\n")
            self._lines += [self._quote_mark * look.quoted + line for line in ended]
            self._line = last
            self._said.append(text)
        else:
            text = re.sub(r"\s+", " ", text)
            if self._line.endswith(" ") and self._entry_end == (len(self._lines), len(self._line)):
                self._line = self._line[:-1] + parting(self._line[:-1], text.lstrip())
            self._said.append(text)
            self._line += text.lstrip() if self._line[-1:] in " \t" else text

    def _end_line(self, look: Look) -> None:
        if self._line.strip():
            self._lines.append(self._quote_mark * look.quoted + self._line.rstrip())
        self._line = ""


def _is_gone(element: Any, style: dict[str, str]) -> bool:
    """Other concealed elements still take up their room."""
    return style.get("display") == "none" or "hidden" in element.attrib


def _is_block(tag: str, style: dict[str, str], around: Look) -> bool:
    is_styled = style.get("display") in BLOCK_DISPLAYS or around.sets == "down"
    return bool(BLOCKS.fullmatch(tag)) or (is_styled and tag not in ("td", "th"))


def _is_beside(tag: str, style: dict[str, str], around: Look) -> bool:
    """Whether it is a box of its own in its line. One with no width may be a word's initial."""
    is_boxed = style.get("display") == "inline-block" or style.get("float") == "left"
    return tag not in ("td", "th") and (
        around.sets == "across"
        or style.get("display") == "table-cell"
        or style.get("float") == "right"
        or (is_boxed and "width" in style)
    )


def _spanned(root: Any, doubtful: dict[Any, str | None]) -> Iterator[tuple[Any, int]]:
    """Each cell, and how many places just before it are taken by cells that span several."""
    for table in root.iter("table"):
        until: dict[int, int] = {}  # the first free row of each column
        rows: list[dict[range, Any]] = []
        for at, row in enumerate(table.xpath(ROWS)):
            column = 0
            rows.append({})
            for cell in row.iterchildren("td", "th"):
                free = next(each for each in count(column) if until.get(each, 0) <= at)
                across, down = (_span(cell.get(name, "")) for name in ("colspan", "rowspan"))
                rows[-1][range(free, free + across)] = cell
                until |= dict.fromkeys(range(free, free + across), at + down)
                column = free + 1
        columns, is_doubtful = seen_columns([list(cells) for cells in rows])
        doubtful[table] = "" if is_doubtful else None
        for cells, own in zip(rows, columns, strict=True):
            gaps = (place - left - 1 for left, place in pairwise([-1, *own]))
            yield from zip(cells.values(), gaps, strict=True)


def _has_columns(table: Any) -> bool:
    """Not if it only lays out a page: one text, or other tables."""
    filled = "(td | th)[normalize-space(translate(., '\xa0', ' '))]"
    return table.find(".//table") is None and bool(table.xpath(f".//tr[count({filled}) > 1]"))


def _span(written: str) -> int:
    return int(written) if re.fullmatch(r"[1-9]\d?", written) else 1


def _ends_cell(element: Any) -> bool:
    parent = element.getparent()
    last = element.getnext() is None and not (element.tail or "").strip()
    return last and parent is not None and parent.tag in ("td", "th")


def _number(written: str, default: int) -> int:
    return int(written) if re.fullmatch(r"\d{1,9}", written) else default


def _hides(style: dict[str, str]) -> bool:
    flat = ZERO.fullmatch(style.get("max-height", style.get("height", "")))
    return bool(
        style.get("display") == "none"
        or style.get("visibility") in ("hidden", "collapse")
        or style.get("mso-hide") == "all"
        or ZERO.fullmatch(style.get("opacity", ""))
        or "line-through"
        in style.get("text-decoration", "") + style.get("text-decoration-line", "")
        or re.match(r"blur\((?!0)", style.get("filter", ""))
        or re.match(r"rect\([01]\D|inset\((50|100)%", style.get("clip", style.get("clip-path", "")))
        or (flat and style.get("overflow") == "hidden")
        or any(re.match(r"-\d{4}", style.get(name, "")) for name in ("left", "text-indent"))
    )


def _refuse_cover(style: dict[str, str], is_picture: bool = False, is_rule: bool = False) -> None:
    """Only a box or a line that leaves its place in the flow can lie over text."""
    position = style.get("position")
    offsets = [style.get(side, "0") for side in ("left", "top", "right", "bottom")]
    margins = " ".join(value for name, value in style.items() if name.startswith("margin"))
    moved = (
        position in ("absolute", "fixed")
        or (position == "relative" and any(map(_is_far, offsets)))
        or any(map(_is_far, re.findall(r"-[\d.]+\w+", margins)))
        or "translate" in style.get("transform", "")
    )
    if not moved or _hides(style):
        return
    pictured, fill = _background(style, "")
    if is_picture or pictured or fill:
        width, height = (points(style.get(side)) or math.inf for side in ("width", "height"))
        refuse_cover(width, height, fill, behind=style.get("z-index", "").startswith("-"))
        is_rule |= is_thin(width, height)
    borders = " ".join(value for name, value in style.items() if name.startswith("border"))
    if is_rule or re.search("solid|double|dashed|dotted", borders):
        raise Unusable(CROSSED)


def _is_far(offset: str) -> bool:
    still = ZERO.fullmatch(offset) or offset == "auto"
    return not still and (points(offset.lstrip("-")) or math.inf) >= THINNEST_COVER


def _background(style: dict[str, str], attribute: str) -> tuple[bool, Colour | None]:
    """Whether it is a picture or otherwise unknown, and its colour."""
    behind = style.get("background-color") or style.get("background") or attribute
    if "(" in style.get("background-image", "") or re.search(r"(url|gradient|var)\(", behind):
        return True, None
    return False, next(filter(None, map(_colour, [behind, *behind.split()])), None)


def _look(element: Any, style: dict[str, str], look: Look) -> Look:
    pictured, paper = _background(style, element.get("bgcolor", ""))
    if pictured or paper:
        look = look._replace(paper=paper)
    if ink := style.get("color") or element.get("color") or element.get("text"):
        look = look._replace(ink=look.paper or WHITE if ink == "transparent" else _colour(ink))
    if size := style.get("font-size"):
        look = look._replace(tiny=bool(ZERO.fullmatch(size)) or is_tiny(points(size)))
    if element.tag in ("pre", "textarea") or style.get("white-space", "").startswith("pre"):
        look = look._replace(preformatted=True)
    if element.tag != "br" and BLOCKS.fullmatch(element.tag):
        look = look._replace(raised=False)
    elif element.tag == "sup" or style.get("vertical-align") == "super":
        look = look._replace(raised=True)
    if font := style.get("font-family") or style.get("font") or element.get("face"):
        look = look._replace(font=font.split(",")[0].strip("\"' "))
    if element.tag in ("ol", "li"):
        named = style.get("list-style-type", style.get("list-style", "")).split()
        first = element.get("type", "1" if element.tag == "ol" else look.first)
        look = look._replace(first=next((LIST_STYLES[x] for x in named if x in LIST_STYLES), first))
    look = look._replace(sets="", across=0)
    display = style.get("display", "")
    if (
        "gap" in style or "column-gap" in style
    ):  # without one, an inline box's parts may be a word's
        display = display.removeprefix("inline-")
    if display == "flex":
        is_column = "column" in style.get("flex-direction", style.get("flex-flow", ""))
        look = look._replace(sets="down" if is_column else "across")
    elif display == "grid":
        across = _tracks(
            tinycss2.parse_component_value_list(style.get("grid-template-columns", ""))
        )
        look = look._replace(sets="across" if across > 1 else "down", across=across)
    return look._replace(quoted=look.quoted + _is_earlier_mail(element))


def _columns_of(child: Any, style: dict[str, str], across: int) -> int:
    """How many of its grid's columns it takes."""
    if not isinstance(child.tag, str) or _is_gone(child, style) or child.get("type") == "hidden":
        return 0
    if child.tag in NOT_SHOWN or style.get("position") in ("absolute", "fixed"):
        return 0
    if span := re.search(r"span (\d)|(\d) ?/ ?(-?\d)", style.get("grid-column", "")):
        return int(span[1] or (int(span[3]) % (across + 2) - int(span[2])))
    return 1


def _tracks(template: list[Any]) -> int:
    """How many columns a grid has."""
    found = 0
    for part in template:
        if part.type == "function" and part.lower_name == "repeat":
            times = next((x.int_value or 1 for x in part.arguments if x.type == "number"), 1)
            found += times * _tracks(part.arguments)
        else:
            found += part.type in ("dimension", "percentage", "ident", "function")
    return found


def _is_earlier_mail(element: Any) -> bool:
    """Mail programs label a quotation or end with it. A writer's own is part of the argument."""
    if element.tag != "blockquote":
        return False
    labelled = element.get("type") == "cite" or "quote" in element.get("class", "")
    return labelled or not element.xpath("following::text()[normalize-space()][1]")


def _colour(value: str) -> Colour | None:
    parsed = tinycss2.color3.parse_color("black" if value == "windowtext" else value)
    if not isinstance(parsed, tuple) or parsed[3] < 0.9:
        return None
    return tuple(255 * share for share in parsed[:3])


def _styles(root: Any) -> dict[tuple[Any, Any], dict[str, str]]:
    """What the page's style sheets say of each element and pseudo-element, most specific last."""
    rules = []
    for sheet in root.iter("style"):
        for rule in _on_screen(tinycss2.parse_stylesheet(sheet.text or "")):
            if declared := _declared(rule.content):
                with suppress(cssselect.SelectorError):
                    rules += [
                        (s, declared) for s in cssselect.parse(tinycss2.serialize(rule.prelude))
                    ]
    styles: dict[tuple[Any, Any], dict[str, str]] = defaultdict(dict)
    for selector, declared in sorted(rules, key=lambda rule: rule[0].specificity()):
        with suppress(cssselect.SelectorError, lxml.etree.XPathError):
            for element in root.xpath(cssselect.HTMLTranslator().selector_to_xpath(selector)):
                styles[element, selector.pseudo_element] |= declared
    return styles


def _on_screen(rules: list[Any]) -> Iterator[Any]:
    for rule in rules:
        if rule.type == "qualified-rule":
            yield rule
        elif rule.type == "at-rule" and rule.content:
            media = set(map(str.strip, tinycss2.serialize(rule.prelude).lower().split(",")))
            always = rule.lower_at_keyword in ("layer", "supports")
            if always or {"screen", "only screen", "all"} & media:
                yield from _on_screen(tinycss2.parse_rule_list(rule.content))


def _declared(block: Any) -> dict[str, str]:
    written = {
        item.lower_name: tinycss2.serialize(item.value).strip()
        for item in tinycss2.parse_blocks_contents(block)
        if item.type == "declaration" and RELEVANT.fullmatch(item.lower_name)
    }
    return {name: value if name == "content" else value.lower() for name, value in written.items()}
