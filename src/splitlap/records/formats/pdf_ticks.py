"""Reads the tick boxes and radio buttons that a printed form has as shapes, not as fields."""

from collections.abc import Callable

from splitlap.records.formats.found import CHECK
from splitlap.records.formats.pdf_marks import Box, Figure

SWATCHES = f"has small boxes that may be ticks or a legend's colours, and may be misread{CHECK}"
SIZES = 0.55, 1.8  # of a box, to the height of the words beside it; a bullet is smaller
FARTHEST_LABEL = 0.5  # from a box's middle, up or down, as a share of its size
FILLED = 0.6  # of the light around a box; a shaded empty one is paler
MOST_FIGURES = 2_000  # a page with more is a drawing


def ticks(
    figures: list[Figure],
    written: list[Box],
    is_blank: Callable[[Box], bool],
    light: Callable[[Box], float],
    problems: list[str],
) -> list[tuple[str, Box]]:
    """`written` has the boxes of the page's words and fields. A box around one is left to it."""
    found: dict[Box, bool] = {}
    fills: dict[Box, float] = {}  # the light of those that are ticked only by being dark
    closed = [x for x in figures if x.is_closed] if len(figures) < MOST_FIGURES else []
    for box, _, _ in sorted(closed, key=lambda figure: -_side(figure.box)):
        middle = _scaled(box, 0.4)
        if (
            abs(box[2] - box[0] - (box[3] - box[1])) > _side(box) / 10
            or any(_meet(middle, other) for other in (*found, *written))
            or not any(_labels(word, box) for word in written)
            or is_blank(_scaled(box, 1.2))
        ):
            continue
        within = [figure for figure in figures if _meet(middle, figure.box)]
        is_ticked = any(_marks(x, box) and not is_blank(x.box) for x in within)
        if is_ticked or (is_blank(middle) and any(figure.is_stroked for figure in within)):
            found[box] = is_ticked or light(middle) < FILLED * light(_scaled(box, 2))
            fills |= {box: light(middle)} if found[box] and not is_ticked else {}
    if fills and max(fills.values()) - min(fills.values()) > 1:  # a legend: a form has one ink
        found = {box: is_ticked for box, is_ticked in found.items() if box not in fills}
        found = found if any(found.values()) else {}
    elif fills or (len(found) > 1 and all(found.values())):
        problems.append(SWATCHES)
    # An icon may look like a ticked box, but has no empty one of its size on the page.
    empty = [_side(box) for box, is_ticked in found.items() if not is_ticked]
    return [
        ("☐☒"[is_ticked], box)
        for box, is_ticked in found.items()
        if any(abs(_side(box) - side) < side / 8 for side in empty)
    ]


def _marks(figure: Figure, box: Box) -> bool:
    """A dot, a cross or a tick is about as wide as it is tall, unlike an icon's "i" or "!"."""
    left, bottom, right, top = figure.box
    is_inner = not figure.is_closed or _side(figure.box) < 0.8 * _side(box)
    return is_inner and min(right - left, top - bottom) > 0.65 * _side(figure.box)


def _labels(word: Box, box: Box) -> bool:
    is_level = abs(word[1] + word[3] - box[1] - box[3]) / 2 < FARTHEST_LABEL * _side(box)
    height = word[3] - word[1]
    return is_level and SIZES[0] * height < _side(box) < SIZES[1] * height


def _side(box: Box) -> float:
    return max(box[2] - box[0], box[3] - box[1])


def _scaled(box: Box, share: float) -> Box:
    margin = _side(box) * (1 - share) / 2
    return box[0] + margin, box[1] + margin, box[2] - margin, box[3] - margin


def _meet(one: Box, other: Box) -> bool:
    return one[0] < other[2] and other[0] < one[2] and one[1] < other[3] and other[1] < one[3]
