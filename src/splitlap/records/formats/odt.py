"""Takes the concealed text and the comments out of an OpenDocument text."""

import math
import re
from typing import Any

from lxml import etree

from splitlap.records.document import Unusable
from splitlap.records.formats import odt_lists
from splitlap.records.formats.colours import (
    LINED,
    blends,
    from_hex,
    is_thin,
    is_tiny,
    points,
    refuse_cover,
)
from splitlap.records.formats.found import (
    CHOICES,
    COMMENTS,
    CONCEALED,
    DEEPEST_STYLE,
    DRAWN,
    LOCKED,
    Cleaned,
    unzipped,
    xml,
    zipped,
)
from splitlap.records.formats.numerals import SUPERSCRIPT

FAMILIES = {"p": "paragraph", "h": "paragraph", "span": "text", "a": "text"}
SHAPES = ("frame", "custom-shape", "rect", "ellipse", "circle", "polygon", "path", "g")
LINES = ("line", "polyline", "connector")
FAMILIES |= {"table-cell": "table-cell", **dict.fromkeys(SHAPES + LINES, "graphic")}

Properties = dict[str, str]


def clean(content: bytes) -> Cleaned:
    parts, cleaned = unzipped(content), Cleaned()
    if b"encryption-data" in parts.get("META-INF/manifest.xml", b""):
        raise Unusable(LOCKED)
    root = xml(parts["content.xml"])
    common = xml(parts.get("styles.xml", b"<none/>"))
    shared = common.iterfind("{*}styles/{*}style")
    styles = {}
    for style in [*shared, *root.iter("{*}style")]:
        names = _attributes(style)
        styles[names.get("family"), names.get("name")] = style
    if next(root.iter("{*}annotation"), None) is not None:
        cleaned.problems.append(COMMENTS)
    if next(root.iter("{*}object", "{*}object-ole"), None) is not None:
        cleaned.problems.append(DRAWN)
    if re.search(rb"FORMCHECKBOX|FORMDROPDOWN|<form:checkbox", parts["content.xml"]):
        cleaned.problems.append(CHOICES)
    etree.strip_elements(root, "{*}annotation", "{*}tracked-changes", with_tail=False)
    list_styles = [*common.iter("{*}list-style"), *root.iter("{*}list-style")]
    cleaned.is_miscounted = odt_lists.is_miscounted(root, list_styles)
    odt_lists.resume(root, list_styles)
    _visit(root.find("{*}body"), {}, styles, cleaned)
    parts["content.xml"] = etree.tostring(root, encoding="utf-8")
    cleaned.content = zipped(parts)
    return cleaned


def _visit(element: Any, around: Properties, styles: dict[Any, Any], cleaned: Cleaned) -> None:
    tag, attributes = etree.QName(element).localname, _attributes(element)
    look = {"paper": "clear"} if tag in SHAPES else dict(around)
    look |= _style(styles, FAMILIES.get(tag), attributes.get("style-name"))
    floats = tag in SHAPES + LINES and attributes.get("anchor-type", "as-char") != "as-char"
    if floats and look.get("wrap", "run-through") == "run-through":
        _refuse_cover(element, look, styles)
        if any(_is_line(each, styles) for each in element.iter("{*}*")):
            cleaned.problems.append(LINED)
    switches = [child for child in element if str(child.tag).endswith("}hidden-paragraph")]
    if (
        (tag == "section" and attributes.get("display", "true") != "true")
        or (tag == "hidden-text" and attributes.get("is-hidden") != "false")
        or any(_attributes(switch).get("is-hidden") == "true" for switch in switches)
        or (tag in ("note", "frame") and _is_concealed(around))
    ):
        cleaned.problems.append(CONCEALED)
        element.text, element[:] = None, []
        element.attrib.clear()
        return
    children = list(element.iterchildren("{*}*"))
    if _is_concealed(look):
        if "".join([element.text or "", *(child.tail or "" for child in children)]).strip():
            cleaned.problems.append(CONCEALED)
        element.text = None
        for child in children:
            child.tail = None
    elif re.match("super|[1-9]", look.get("text-position", "")) and element.text:
        element.text = element.text.translate(SUPERSCRIPT)  # a note's number must not join a sum
    for child in children:
        _visit(child, look, styles, cleaned)


def _refuse_cover(drawing: Any, placing: Properties, styles: dict[Any, Any]) -> None:
    for shape in drawing.iter(*(f"{{*}}{name}" for name in SHAPES if name != "g")):
        own = _attributes(shape)
        # A frame is clear unless it is filled, and other shapes the other way round.
        usual = "clear" if shape.tag.endswith("}frame") else "unknown"
        paper = _style(styles, "graphic", own.get("style-name")).get("paper", usual)
        if paper != "clear" or shape.find("{*}image") is not None:
            width, height = (points(own.get(side)) or math.inf for side in ("width", "height"))
            refuse_cover(width, height, from_hex(paper), placing.get("run-through") == "background")


def _is_line(shape: Any, styles: dict[Any, Any]) -> bool:
    tag, own = etree.QName(shape).localname, _attributes(shape)
    if tag not in SHAPES:
        return tag in LINES
    is_clear = _style(styles, "graphic", own.get("style-name")).get("paper") == "clear"
    is_bare = is_clear and tag not in ("frame", "g") and not "".join(shape.itertext()).strip()
    return is_bare or is_thin(*(points(own.get(side)) or math.inf for side in ("width", "height")))


def _is_concealed(look: Properties) -> bool:
    return (
        look.get("display") == "none"
        or look.get("text-line-through-style", "none") != "none"
        or is_tiny(points(look.get("font-size")))
        or blends(
            None if look.get("use-window-font-color") == "true" else from_hex(look.get("color")),
            from_hex(look.get("background-color")),
            from_hex(look.get("paper")),
        )
    )


def _style(styles: dict[Any, Any], family: str | None, name: str | None) -> Properties:
    found: Properties = {}
    for _ in range(DEEPEST_STYLE):
        if (style := styles.get((family, name))) is None:
            break
        for group in style.iterchildren("{*}*"):
            values = _attributes(group)
            if etree.QName(group).localname != "text-properties":
                fill = values.get("background-color", values.get("fill-color", "transparent"))
                if family == "graphic" and values.get("fill", "solid") != "solid":
                    fill = "clear" if values["fill"] == "none" else "unknown"
                values = {name: values[name] for name in ("wrap", "run-through") if name in values}
                values |= {} if fill == "transparent" else {"paper": fill}
            elif "color" in values:
                values.setdefault("use-window-font-color", "false")
            found = values | found
        name = _attributes(style).get("parent-style-name")
    return found


def _attributes(element: Any) -> Properties:
    return {key.rpartition("}")[2]: value for key, value in element.items()}
