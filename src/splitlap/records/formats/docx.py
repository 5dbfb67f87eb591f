"""Takes the concealed text out of a DOCX file, and spells out what anydoc would drop."""

import math
import posixpath
import re
from collections.abc import Callable
from functools import lru_cache
from typing import Any

from lxml import etree

from splitlap.records.formats import html, plain, shapes
from splitlap.records.formats.colours import (
    BLACK,
    HIGHLIGHTS,
    LINED,
    WHITE,
    Colour,
    blends,
    from_hex,
    is_tiny,
    theme,
)
from splitlap.records.formats.docx_numbers import Numbering
from splitlap.records.formats.docx_xml import Styles, become_text, chain, get, is_on, text_run
from splitlap.records.formats.found import (
    COMMENTS,
    CONCEALED,
    DRAWN,
    Attachment,
    Cleaned,
    links,
    unzipped,
    xml,
    zipped,
)
from splitlap.records.formats.numerals import SUPERSCRIPT
from splitlap.records.formats.shapes import Theme
from splitlap.records.formats.symbols import is_symbolic, symbol

CONCEALING = ("vanish", "strike", "dstrike")
SYMBOL_FIELD = re.compile(r'\s*SYMBOL\s+(\d{2,4})\b(?:.*?\\f\s*"([^"]*)")?')
STORY = re.compile(rb"<(\w+:)?(document|footnotes|endnotes)[\s>]")

Find = Callable[[Any, str], Any]  # an element's first match of a path


def clean(content: bytes) -> Cleaned:
    parts, cleaned = unzipped(content), Cleaned()
    sheets = [xml(part) for name, part in parts.items() if re.search(r"^\w+/styles\d*\.xml$", name)]
    styles = {get(s, "styleId"): s for sheet in sheets for s in sheet.iterfind("{*}style")}
    colours = theme(parts)
    lists = (part for name, part in parts.items() if re.search(r"^\w+/numbering\d*\.xml$", name))
    definitions = xml(next(lists, b"<none/>"))
    for name, part in parts.items():
        if name.endswith(".xml") and STORY.search(part[:1024].replace(b"\0", b"")):
            story = xml(part)
            shapes.refuse_covers(story, colours)
            if shapes.has_line(story):
                cleaned.problems.append(LINED)
            _drop_concealed(story, styles, colours, cleaned)
            _join_paragraphs(story)
            _spell_out(story)
            Numbering(definitions, styles).write_out(story)
            for chunk in list(story.iter("{*}altChunk")):
                _insert(chunk, links(parts, name).get(get(chunk, "id"), ""), parts, cleaned)
            if next(story.iter("{*}commentReference"), None) is not None:
                cleaned.problems.append(COMMENTS)
            if next(story.iter("{*}relIds", "{*}chart", "{*}OLEObject"), None) is not None:
                cleaned.problems.append(DRAWN)
            parts[name] = etree.tostring(story, encoding="utf-8")
    cleaned.content = zipped(parts)
    return cleaned


def _drop_concealed(story: Any, styles: Styles, colours: Theme, cleaned: Cleaned) -> None:
    for row in list(story.iter("{*}tr")):
        if is_on(row.find("{*}trPr/{*}del")) or is_on(row.find("{*}trPr/{*}hidden")):
            row.getparent().remove(row)
        elif _is_flat(row.find("{*}trPr/{*}trHeight")) and "".join(row.itertext("{*}t")).strip():
            cleaned.problems.append(CONCEALED)
            row.getparent().remove(row)
    for shape in list(story.iter("{*}docPr", "{*}shape", "{*}rect")):
        is_drawing = shape.get("hidden") in ("1", "true")
        if is_drawing or re.search(r"visibility: ?hidden", shape.get("style", "")):
            for box in list((shape.getparent() if is_drawing else shape).iter("{*}txbxContent")):
                cleaned.problems.append(CONCEALED)
                box.clear()
    for prompt in list(story.iter("{*}showingPlcHdr")):  # "Click here to enter text"
        if is_on(prompt):
            for text in prompt.getparent().getparent().iter("{*}t"):
                text.text = ""
    # Each paragraph asks its table and the body, and a search passes over all their children.
    find: Find = lru_cache(lambda element, path: element.find(path))
    for paragraph in list(story.iter("{*}p")):
        inherited = list(chain(styles, get(paragraph.find("{*}pPr/{*}pStyle"), "val")))
        papers = _papers(paragraph, inherited, styles, colours, find)
        for run in list(paragraph.iter("{*}r")):
            if next(run.iterancestors("{*}p"), None) is not paragraph:
                continue
            own = chain(styles, get(run.find("{*}rPr/{*}rStyle"), "val"))
            properties: dict[str, Any] = {}
            for source in (run, *own, *inherited):
                for item in source.iterfind("{*}rPr/{*}*"):
                    properties.setdefault(item.tag.rpartition("}")[2], item)
            if any(_is_concealed(properties, paper) for paper in papers):
                if "".join(run.itertext("{*}t")).strip():
                    cleaned.problems.append(CONCEALED)
                # A field's marks stay, so that its visible part is still read.
                run[:] = run.findall("{*}fldChar") + run.findall("{*}instrText")
            elif is_symbolic(font := get(properties.get("rFonts"), "ascii") or ""):
                for text in run.iterfind("{*}t"):
                    text.text = "".join(symbol(font, ord(c)) for c in text.text or "")
            elif _is_raised(properties):
                for text in run.iterfind("{*}t"):  # a note's number must not join a sum
                    text.text = (text.text or "").translate(SUPERSCRIPT)
        # Word gives no number to a paragraph that is wholly gone.
        mark = [
            paragraph.find(f"{{*}}pPr/{{*}}rPr/{{*}}{n}") for n in ("vanish", "del", "moveFrom")
        ]
        kept = paragraph.xpath(".//*[local-name()='t'][not(ancestor::*[local-name()='moveFrom'])]")
        if any(map(is_on, mark)) and not kept:
            paragraph.getparent().remove(paragraph)


def _join_paragraphs(story: Any) -> None:
    """A paragraph whose mark is deleted runs on into the next, whose mark then formats both."""
    for paragraph in list(story.iter("{*}p")):
        marks = (paragraph.find(f"{{*}}pPr/{{*}}rPr/{{*}}{name}") for name in ("del", "moveFrom"))
        following = next(paragraph.itersiblings("{*}p", "{*}tbl", "{*}sdt"), None)
        if any(map(is_on, marks)) and following is not None and following.tag == paragraph.tag:
            at = len(following.findall("{*}pPr"))
            following[at:at] = [each for each in paragraph if not str(each.tag).endswith("}pPr")]
            paragraph.getparent().remove(paragraph)


def _number(element: Any, otherwise: float = math.inf) -> float:
    value = get(element, "val") or ""
    return int(value) if value.isdecimal() else otherwise


def _is_flat(height: Any) -> bool:
    return get(height, "hRule") == "exact" and is_tiny(_number(height) / 20)


def _is_raised(properties: dict[str, Any]) -> bool:
    """A converter nudges whole lines up, but by less than a third of their size."""
    is_high = 3 * _number(properties.get("position"), 0) >= _number(properties.get("sz"), 22)
    return is_high or get(properties.get("vertAlign"), "val") == "superscript"


def _is_concealed(properties: dict[str, Any], paper: Colour | None) -> bool:
    tiny = is_tiny(_number(properties.get("sz")) / 2)  # it is in halves of a point
    if tiny or any(is_on(properties.get(name)) for name in CONCEALING):
        return True
    highlight = get(properties.get("highlight"), "val") or "none"
    marker = HIGHLIGHTS.get(highlight) or _shade(properties.get("shd"))
    return blends(from_hex(get(properties.get("color"), "val")), marker, paper)


def _papers(
    paragraph: Any, own: list[Any], styles: Styles, colours: Theme, find: Find
) -> set[Colour | None]:
    """Each colour that may be behind it. A table's style shades some cells, and not others."""
    found: set[Colour | None] = set()
    for source in (paragraph, *own, *paragraph.iterancestors()):
        tag = etree.QName(source).localname
        kind = tag if tag in ("tc", "tbl") else "p"
        if shade := _shade(find(source, f"{{*}}{kind}Pr/{{*}}shd")):
            return found | {shade}
        if tag == "txbxContent":
            return found | {shapes.behind(source, colours)}
        for style in chain(styles, get(find(source, "{*}tblPr/{*}tblStyle"), "val")):
            for shading in filter(_shade, style.iter("{*}shd")):
                if get(shading.getparent().getparent(), "type") != "firstRow":
                    found.add(_shade(shading))
                elif _heads(source, paragraph, find):
                    return {_shade(shading)}
    page = paragraph.getroottree().find("{*}background")
    return found | {WHITE if page is None else from_hex(get(page, "color"))}


def _heads(table: Any, paragraph: Any, find: Find) -> bool:
    """Whether it is in a first row that the table shows as a header."""
    shown = get(find(table, "{*}tblPr/{*}tblLook"), "firstRow") in ("1", "true")
    return shown and find(table, "{*}tr") in paragraph.iterancestors()


def _shade(shading: Any) -> Colour | None:
    ink, fill = from_hex(get(shading, "color")) or BLACK, from_hex(get(shading, "fill"))
    if dots := re.fullmatch(r"pct(\d\d?)", get(shading, "val") or ""):
        share = int(dots[1]) / 100
        return tuple(share * a + (1 - share) * b for a, b in zip(ink, fill or WHITE, strict=True))
    return ink if get(shading, "val") == "solid" else fill


def _spell_out(story: Any) -> None:
    for row in list(story.iter("{*}tr")):  # out of content controls, such as repeating sections
        if (table := next(row.iterancestors("{*}tbl"), None)) is not None:
            outermost = next(x for x in (row, *row.iterancestors()) if x.getparent() is table)
            if outermost is not row:
                outermost.addprevious(row)
    for sign in list(story.iter("{*}sym")):
        become_text(sign, symbol(get(sign, "font") or "", int(get(sign, "char") or "0", 16)))
    for hyphen in list(story.iter("{*}noBreakHyphen")):
        become_text(hyphen, "-")
    for field in list(story.iter("{*}ffData")):  # the older kind of form
        if (box := field.find("{*}checkBox")) is not None:
            state = [*box.iterfind("{*}checked"), *box.iterfind("{*}default"), None]
            text = "☒" if is_on(state[0]) else "☐"
        elif entries := field.findall("{*}ddList/{*}listEntry"):
            chosen = int(get(field.find("{*}ddList/{*}result"), "val") or 0)
            text = get(entries[min(chosen, len(entries) - 1)], "val") or ""
        else:
            continue
        start = field.getparent().getparent()
        start.addprevious(text_run(start, text))
    for field in list(story.iter("{*}instrText")):  # Word stores no result for this field
        said, run = SYMBOL_FIELD.match(field.text or ""), field.getparent()
        mark = next((x for each in run.itersiblings() for x in each.iter("{*}fldChar")), None)
        if said and get(mark, "fldCharType") == "end" and run.getprevious() is not None:
            font, code = said[2] or "", int(said[1])
            sign = (
                symbol(font, code)
                if is_symbolic(font) or code > 0xFF
                else bytes([code]).decode("cp1252", "ignore")
            )
            run.getprevious().addprevious(text_run(run, sign))


def _insert(chunk: Any, name: str, parts: dict[str, bytes], cleaned: Cleaned) -> None:
    """Document generators put whole files into a DOCX, which Word lays out when it opens it."""
    if name not in parts:
        cleaned.problems.append("has an inserted part that is missing; save it again")
    elif not re.search(r"\.(x?html?|txt)$", name, re.I):
        cleaned.attachments.append(Attachment(posixpath.basename(name), parts[name]))
    else:
        if name.lower().endswith(".txt"):
            text = plain.decoded(parts[name])
        else:
            page = html.Page(html.decoded(parts[name]))
            text = page.text
            cleaned.problems += [str(why) for _, why in page.reported()]
        word = f"{{{etree.QName(chunk).namespace}}}"
        for line in text.splitlines():
            chunk.addprevious(paragraph := chunk.makeelement(f"{word}p"))
            run = etree.SubElement(paragraph, f"{word}r")
            become_text(etree.SubElement(run, f"{word}t"), line)
    chunk.getparent().remove(chunk)
