"""Whether a person can read text of one colour on another, or under a shape."""

import colorsys
import math
import re

from splitlap.records.document import Unusable
from splitlap.records.formats.found import CHECK, xml

Colour = tuple[float, ...]  # red, green and blue, from 0 to 255
BLACK: Colour = (0, 0, 0)
WHITE: Colour = (255, 255, 255)
COVERED = (
    "has a box or a picture that may lie over its text; save it as PDF, where only what is under "
    "it is left out"
)
LINED = f"has a drawn line, which may cross out some of the text that is kept{CHECK}"
# Word's highlights, in the order of their numbers in a DOC file.
HIGHLIGHTS: dict[str, Colour] = {
    "black": BLACK,
    "blue": (0, 0, 255),
    "cyan": (0, 255, 255),
    "green": (0, 255, 0),
    "magenta": (255, 0, 255),
    "red": (255, 0, 0),
    "yellow": (255, 255, 0),
    "white": WHITE,
    "darkBlue": (0, 0, 128),
    "darkCyan": (0, 128, 128),
    "darkGreen": (0, 128, 0),
    "darkMagenta": (128, 0, 128),
    "darkRed": (128, 0, 0),
    "darkYellow": (128, 128, 0),
    "darkGray": (128, 128, 128),
    "lightGray": (192, 192, 192),
}
NEARLY_BLACK, DIM = 0.02, 0.105  # luminances; dim ink on black has a contrast of about 3 to 1
LEAST_CONTRAST = 40  # light grey small print on white has about 60
SMALLEST_TYPE = 2  # points
THINNEST_COVER = 5  # points; a thinner shape is a rule
POINTS = {"pt": 1, "px": 0.75, "in": 72, "cm": 72 / 2.54, "mm": 72 / 25.4}


def points(length: str | None) -> float | None:
    found = re.fullmatch(r"\s*(\d*\.?\d+)(pt|px|in|cm|mm)\s*", length or "")
    return float(found[1]) * POINTS[found[2]] if found else None


def is_tiny(size: float | None) -> bool:
    return size is not None and size < SMALLEST_TYPE


def is_thin(width: float, height: float) -> bool:
    return min(width, height) < THINNEST_COVER


def refuse_cover(width: float, height: float, fill: Colour | None, behind: bool) -> None:
    """For anything that is not clear, and that the text does not flow around.

    Only laying out the page would tell which words are under it, so none can be trusted.
    Behind the text, only a black shape conceals it.
    """
    if not is_thin(width, height) and (not behind or blends(BLACK, None, fill)):
        raise Unusable(COVERED)


def theme(parts: dict[str, bytes]) -> dict[str, Colour | None]:
    """The named colours of a DOCX or XLSX file."""
    found: dict[str, Colour | None] = {"dk1": BLACK, "lt1": WHITE}
    for name, part in parts.items():
        if re.fullmatch(r"\w+/theme/\w+\.xml", name):
            for entry in xml(part).iterfind("{*}themeElements/{*}clrScheme/{*}*/{*}*"):
                value = from_hex(entry.get("lastClr", entry.get("val")))
                found[entry.getparent().tag.rpartition("}")[2]] = value
    return found


def tinted(colour: Colour | None, scale: float, offset: float) -> Colour | None:
    """Office makes the tints of a theme's colour by changing its lightness."""
    if colour is None:
        return None
    hue, light, saturation = colorsys.rgb_to_hls(*(level / 255 for level in colour))
    return tuple(255 * c for c in colorsys.hls_to_rgb(hue, light * scale + offset, saturation))


def from_hex(value: str | None) -> Colour | None:
    """None for `auto`, `transparent` and the like."""
    digits = re.fullmatch("#?([0-9a-fA-F]{6})", value or "")
    return tuple(bytes.fromhex(digits[1])) if digits else None


def luminance(colour: Colour) -> float:
    """From 0 to 1, as the eye weighs it."""
    red, green, blue = (math.pow(max(level, 0) / 255, 2.2) for level in colour)
    return 0.2126 * red + 0.7152 * green + 0.0722 * blue


def blends(ink: Colour | None, marker: Colour | None, paper: Colour | None) -> bool:
    """`marker` is the words' own background, and `paper` lies behind it. None is unset or unknown.

    Word processors turn unset ink white on a dark cell or paragraph. A black marker on words
    whose ink is unset is an attempt to black them out. Paper that is unknown may be white.
    """
    ink, behind = (ink or BLACK, marker) if marker else (ink, paper or WHITE)
    if ink is None:
        return False
    if luminance(behind) < NEARLY_BLACK and luminance(ink) < DIM:
        return True
    return max(abs(a - b) for a, b in zip(ink, behind, strict=True)) < LEAST_CONTRAST
