"""The shapes and pictures in a DOCX or XLSX file, in DrawingML and in the older VML."""

from collections.abc import Iterator
from typing import Any

from splitlap.records.formats.colours import (
    BLACK,
    THINNEST_COVER,
    WHITE,
    Colour,
    from_hex,
    is_thin,
    points,
    refuse_cover,
    tinted,
)

Theme = dict[str, Colour | None]

EMU = 12700  # in a point
WHOLE = 100_000  # DrawingML's 100%
NAMED: Theme = dict.fromkeys(["black", "#000", "windowText"], BLACK)
NAMED |= dict.fromkeys(["white", "#fff", "window"], WHITE)
ROLES = {"tx1": "dk1", "bg1": "lt1", "tx2": "dk2", "bg2": "lt2"}
VML = tuple(
    f"{{urn:schemas-microsoft-com:vml}}{name}"
    for name in ("rect", "roundrect", "oval", "polyline", "shape", "image", "group")
)
VML_LINES = tuple(f"{{urn:schemas-microsoft-com:vml}}{name}" for name in ("line", "curve", "arc"))
SHAPES = ("{*}wsp", "{*}sp", "{*}cxnSp")
PICTURES = ("{*}pic", "{*}contentPart", "{*}chart", "{*}relIds")  # with a pen's ink, and diagrams


def refuse_covers(story: Any, theme: Theme) -> None:
    for anchor in story.iter("{*}anchor"):
        size = anchor.find("{*}extent")
        if size is not None and anchor.find("{*}wrapNone") is not None:
            for shape in opaque(anchor):
                sides = (int(size.get(side)) / EMU + _stroke(shape) for side in ("cx", "cy"))
                is_behind = anchor.get("behindDoc") in ("1", "true")
                refuse_cover(next(sides), next(sides), _fill(shape, theme), is_behind)
    for outer, style in _floating(story, VML):
        width, height = (points(style.get(side)) or 0 for side in ("width", "height"))
        for shape in outer.iter(*VML[:-1]):
            if _is_filled(shape) or shape.find("{*}imagedata") is not None:
                refuse_cover(width, height, _fill(shape, theme), "-" in style.get("z-index", ""))


def has_line(story: Any) -> bool:
    """Whether a line, an outline or a thin shape floats where the text does not flow around it."""
    for anchor in story.iterfind(".//{*}anchor[{*}wrapNone][{*}extent]"):
        if is_thin(*(int(anchor.find("{*}extent").get(side)) / EMU for side in ("cx", "cy"))):
            return True
        for shape in anchor.iter(*SHAPES):
            inks = shape.findall("{*}spPr/{*}ln/{*}solidFill") + shape.findall("{*}style/{*}lnRef")
            is_open = shape.find("{*}spPr/{*}prstGeom[@prst='line']") is not None
            if inks and shape.find("{*}txbx") is None and (is_open or not _is_filled(shape)):
                return True
    for shape, style in _floating(story, (*VML, *VML_LINES)):
        sides = (points(style.get(side)) or 0 for side in ("width", "height"))
        is_bare = not _is_filled(shape) and shape.find("{*}textbox") is None
        if is_thin(*sides) or is_bare or next(shape.iter(*VML_LINES), None) is not None:
            return True
    return False


def _floating(story: Any, tags: tuple[str, ...]) -> Iterator[tuple[Any, dict[str, str]]]:
    """Each VML shape that the text does not flow around, with its style."""
    for outer in story.iter(*tags):
        style = dict(pair.strip().partition(":")[::2] for pair in outer.get("style", "").split(";"))
        wrapped = any(wrap.get("type", "none") != "none" for wrap in outer.iter("{*}wrap"))
        stands_in = next(outer.iterancestors("{*}Fallback"), None) is not None  # for DrawingML
        if style.get("position") == "absolute" and not wrapped and not stands_in:
            yield outer, style


def opaque(drawing: Any) -> list[Any]:
    """Those of its parts that hide what is under them."""
    found = drawing.iter(*SHAPES)
    solid = [shape for shape in found if _is_filled(shape) or _stroke(shape) >= THINNEST_COVER]
    return [*solid, *drawing.iter(*PICTURES)]


def behind(text_box: Any, theme: Theme) -> Colour | None:
    shape = next(text_box.iterancestors("{*}wsp", *VML), None)
    return None if shape is None else _fill(shape, theme)


def _stroke(shape: Any) -> float:
    line = shape.find("{*}spPr/{*}ln")
    return 0 if line is None or line.find("{*}noFill") is not None else int(line.get("w", 0)) / EMU


def _filling(shape: Any) -> Any:
    own = [item for item in shape.iterfind("{*}spPr/{*}*") if str(item.tag).endswith("Fill")]
    return own[0] if own else shape.find("{*}style/{*}fillRef")


def _is_filled(shape: Any) -> bool:
    if shape.tag in VML:
        return shape.get("filled") not in ("f", "false")
    fill = _filling(shape)
    if fill is None or fill.tag.endswith("}noFill") or fill.get("idx") == "0":
        return False
    return _share(fill, "alpha", 1) > 0.5


def _fill(shape: Any, theme: Theme) -> Colour | None:
    """None if it is clear, or not of one known colour."""
    if not _is_filled(shape):
        return None
    if shape.tag in VML:
        name = shape.get("fillcolor", "white").partition(" ")[0]
        return NAMED.get(name, from_hex(name))
    fill = _filling(shape)
    name = fill[0].get("val", "") if len(fill) else ""
    colour = (NAMED | theme).get(ROLES.get(name, name), from_hex(name))
    return tinted(colour, _share(fill, "lumMod", 1), _share(fill, "lumOff", 0))


def _share(fill: Any, name: str, default: float) -> float:
    found = fill.find(f"{{*}}*/{{*}}{name}")
    value = "" if found is None else found.get("val")
    return float(value.rstrip("%")) / (100 if "%" in value else WHOLE) if value else default
