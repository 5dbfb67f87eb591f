"""What a PDF page has besides its text: shapes, pictures, annotations and form fields."""

import cmath
import ctypes
import math
from collections.abc import Callable, Iterator
from itertools import pairwise
from typing import Any, Literal, NamedTuple

import numpy as np
import pypdfium2 as pdfium
from pypdfium2 import raw

from splitlap.records.document import Unusable
from splitlap.records.formats.colours import DIM, LEAST_CONTRAST, luminance

Box = tuple[float, float, float, float]  # left, bottom, right, top

MOST_OBJECTS = 200_000
DEEPEST_FORM = 32
THICKEST_LINE = 2.5  # points
STRIP = 5  # points
LARGEST_TICK = 20  # points
CLEAR = np.zeros((1, 1), bool)
TEXT = raw.FPDF_PAGEOBJ_TEXT
STRUCK_BY = (raw.FPDF_ANNOT_STRIKEOUT, raw.FPDF_ANNOT_REDACT)
MOSTLY = 0.9
NEVER_COVERS = (raw.FPDF_ANNOT_LINK, raw.FPDF_ANNOT_POPUP, raw.FPDF_ANNOT_TEXT)
UNSEEN = raw.FPDF_ANNOT_FLAG_HIDDEN | raw.FPDF_ANNOT_FLAG_NOVIEW
PASSWORD_FIELD = 1 << 13


class Run(NamedTuple):
    """What the letters of one drawing command share."""

    order: float
    size: float = 0
    angle: int = 0  # degrees, anticlockwise
    dark: bool = False
    unseen: bool = False  # drawn with no ink
    recognised: bool = False  # the text that OCR adds to a scan
    artifact: bool = False


class Mark(NamedTuple):
    box: Box
    order: float  # it covers what was drawn before it
    kind: Literal["cover", "dark cover", "picture", "line", "sloping line"] = "cover"
    corners: tuple[tuple[float, float], ...] = ()  # of a tilted box or a sloping line


class Figure(NamedTuple):
    """A shape that is small enough to be part of a tick box."""

    box: Box
    is_closed: bool
    is_stroked: bool


class Mask(NamedTuple):
    """Which pixels of something are opaque."""

    opaque: Any
    bounds: Box
    matrix: Any  # takes them to the page

    def hides(self, box: Box) -> bool:
        a, b, c, d, e, f = self.matrix.get()
        left, bottom, right, top = self.bounds
        if not (scale := a * d - b * c) or not _area(self.bounds):
            return False
        x, y = np.linspace(box[0], box[2], 9) - e, np.linspace(box[1], box[3], 5)[:, None] - f
        across = ((d * x - c * y) / scale - left) / (right - left)
        down = (top - (a * y - b * x) / scale) / (top - bottom)
        inside = (across >= 0) & (across < 1) & (down >= 0) & (down < 1)
        rows, columns = self.opaque.shape
        under = self.opaque[
            (down[inside] * rows).astype(int), (across[inside] * columns).astype(int)
        ]
        return bool(under.sum() > MOSTLY * inside.size)


class Marks:
    """The things that can conceal text, and how much of the page is a picture."""

    def __init__(self, page: Any) -> None:
        self.order: dict[int, float] = {}  # of each text object, by its address
        self.pictured = 0.0
        self.scan = -1  # the order of the last picture that fills the page
        self.opaque_scan = -1  # and of the last such with an opaque part, unlike a watermark
        self.outlines = 0  # shapes with many corners, as letters have
        self.figures: list[Figure] = []
        self._marks: list[Mark] = []
        self._area = math.prod(page.get_size())
        for order, (item, matrix) in enumerate(_objects(page.raw, pdfium.PdfMatrix())):
            if order == MOST_OBJECTS:
                raise Unusable(f"has a page of over {MOST_OBJECTS:,} objects; simplify it")
            kind = raw.FPDFPageObj_GetType(item)
            if kind == TEXT:
                self.order[address(item)] = order
            elif kind == raw.FPDF_PAGEOBJ_IMAGE:
                self._add_picture(page, item, matrix, order)
            elif kind == raw.FPDF_PAGEOBJ_PATH:
                self._add_shape(item, matrix, order)
        self.is_annotated = False
        for annotation in _annotations(page):
            self._add_annotation(annotation)
        self._boxes = np.array([mark.box for mark in self._marks]).reshape(-1, 4).T

    def of_kind(self, kind: str) -> list[Box]:
        return [mark.box for mark in self._marks if mark.kind == kind]

    def near(self, box: Box) -> list[Mark]:
        if not self._marks:
            return []
        left, bottom, right, top = self._boxes
        touching = (left <= box[2]) & (right >= box[0]) & (bottom <= box[3]) & (top >= box[1])
        return [self._marks[at] for at in np.flatnonzero(touching)]

    def _add_picture(self, page: Any, item: Any, matrix: Any, order: int) -> None:
        box = _bounds(item, matrix)
        self.pictured += (share := _area(box) / self._area)
        clipped = _clipped(item, box, matrix)
        shown = clipped if _area(clipped) else box
        opaque = _opaque(page, item) if self.order else CLEAR
        covers = bool(opaque.mean() * _area(box) > 0.9 * _area(shown))
        bounds = _bounds(item, pdfium.PdfMatrix())
        if share > 0.8:  # a scan may be laid over its own recognised text
            self.scan, self.opaque_scan = order, order if opaque.any() else self.opaque_scan
        elif covers:
            self._marks.append(Mark(shown, order, "picture"))
        else:
            parts = _solid_parts(opaque, bounds, matrix)
            self._marks += [Mark(part, order, "picture") for part in parts]

    def _add_shape(self, item: Any, matrix: Any, order: int) -> None:
        filled, stroked = ctypes.c_int(), ctypes.c_int()
        raw.FPDFPath_GetDrawMode(item, filled, stroked)
        blended = _fill(item)[3] <= 230 or raw.FPDFPageObj_HasTransparency(item)
        opaque = filled.value and not blended
        width = ctypes.c_float()
        raw.FPDFPageObj_GetStrokeWidth(item, width)
        placed = _matrix(item).multiply(matrix)
        reach = stroked.value * width.value * math.hypot(placed.a, placed.b) / 2
        figures = list(_figures(item, placed))
        self.outlines += sum(len(points) > 8 for points in figures)
        for points in figures:
            left, bottom, right, top = union([(*point, *point) for point in points])
            box = left - reach, bottom - reach, right + reach, top + reach
            thickness = min(right - left, top - bottom)
            if thickness > THICKEST_LINE and max(right - left, top - bottom) < LARGEST_TICK:
                is_closed = math.dist(points[0], points[-1]) < 0.1
                self.figures.append(Figure(box, is_closed, bool(stroked.value)))
            if thickness + 2 * reach <= THICKEST_LINE:
                self._marks.append(Mark(box, order, "line"))
            elif thickness < 1 or (opaque and _is_box(points) and not _nested(figures)):
                kind: Any = "dark cover" if opaque and is_dark(item) else "cover"
                self._marks.append(Mark(_clipped(item, box, matrix), order, kind))
            elif stroked.value and len(points) == 2:
                self._marks.append(Mark(box, order, "sloping line", (*points,)))
            elif opaque and len(figures) == 1 and _is_tilted_box(points):
                self._marks.append(
                    Mark(_clipped(item, box, matrix), order, "cover", (*points[:4],))
                )

    def _add_annotation(self, annotation: Any) -> None:
        kind = raw.FPDFAnnot_GetSubtype(annotation)
        self.is_annotated |= kind not in NEVER_COVERS
        if kind in STRUCK_BY:
            quad, boxes = raw.FS_QUADPOINTSF(), []
            for at in range(raw.FPDFAnnot_CountAttachmentPoints(annotation)):
                raw.FPDFAnnot_GetAttachmentPoints(annotation, at, quad)
                corners = (quad.x1, quad.y1), (quad.x2, quad.y2), (quad.x3, quad.y3)
                boxes.append(union([(*corner, *corner) for corner in corners]))
            self._marks += [Mark(box, math.inf) for box in boxes or [_rectangle(annotation)]]
        elif kind == raw.FPDF_ANNOT_LINE:
            start, end = raw.FS_POINTF(), raw.FS_POINTF()
            raw.FPDFAnnot_GetLine(annotation, start, end)
            if abs(start.y - end.y) < 2 * THICKEST_LINE:
                box = union([(point.x, point.y, point.x, point.y) for point in (start, end)])
                self._marks.append(Mark(box, math.inf, "line"))
        elif kind == raw.FPDF_ANNOT_FREETEXT:
            is_drawn, has_colour = (raw.FPDFAnnot_HasKey(annotation, key) for key in (b"AP", b"C"))
            opacity = ctypes.c_float(1)
            raw.FPDFAnnot_GetNumberValue(annotation, b"CA", opacity)
            # A viewer fills it, though PDFium does not.
            if has_colour and not is_drawn and opacity.value > MOSTLY:
                self._marks.append(Mark(_rectangle(annotation), MOST_OBJECTS))


def annotations_mask(page: Any, scale: float) -> Mask:
    """Where annotations look the same on black as on white, as a highlighter does not."""
    items = [raw.FPDFPage_GetObject(page, at) for at in range(raw.FPDFPage_CountObjects(page))]
    for item in items:
        raw.FPDFPageObj_SetIsActive(item, False)
    black, white = (
        page.render(scale, may_draw_forms=False, fill_color=(x, x, x, 255)) for x in (0, 255)
    )
    for item in items:
        raw.FPDFPageObj_SetIsActive(item, True)
    through = white.to_numpy()[..., :3].astype(np.int16) - black.to_numpy()[..., :3]
    return Mask((through < 25).all(2), page.get_bbox(), pdfium.PdfMatrix())


def conceals(near: list[Mark], box: Box, origin: tuple[float, float], run: Run) -> bool:
    """Whether the letter in `box` is covered, is dark on a dark shape, or is struck out."""
    x, y = (box[0] + box[2]) / 2, (box[1] + box[3]) / 2
    behind = None
    for (left, bottom, right, top), order, kind, corners in near:
        if kind == "sloping line":
            if left <= x <= right and _strikes(corners, complex(x, y), run):
                return True
        elif corners and not _encloses(corners, x, y):
            continue
        elif kind == "line":
            if 45 < run.angle % 180 < 135:
                height = (origin[0] - (left + right) / 2) * math.sin(math.radians(run.angle))
                along = bottom <= y <= top and top - bottom > right - left
            else:
                height = ((bottom + top) / 2 - origin[1]) * math.cos(math.radians(run.angle))
                along = left <= x <= right and right - left > top - bottom
            # An underline is below the baseline, and a table's rule is above the small letters.
            if along and 0.15 * run.size < height < 0.5 * run.size:
                return True
        elif left <= x <= right and bottom <= y <= top:
            if order > run.order and not (kind == "picture" and run.recognised):
                return True
            behind = kind
    return run.dark and behind == "dark cover"


def _strikes(ends: tuple[tuple[float, float], ...], letter: complex, run: Run) -> bool:
    """Whether a line runs through a letter's middle, and roughly along its text."""
    start, end = (complex(*each) for each in ends)
    way = (end - start) / abs(end - start)
    is_along = abs(math.sin(cmath.phase(way) - math.radians(run.angle))) < 0.4
    return is_along and abs(((letter - start) / way).imag) < run.size / 4


def is_dim(item: Any) -> bool:
    return luminance(tuple(_fill(item)[:3])) < DIM


def is_artifact(item: Any) -> bool:
    """Whether the file marks it as no part of its content, as Word and Acrobat mark a footer."""
    name, length = (ctypes.c_ushort * 16)(), ctypes.c_ulong()
    for at in range(raw.FPDFPageObj_CountMarks(item)):
        mark = raw.FPDFPageObj_GetMark(item, at)
        raw.FPDFPageObjMark_GetName(mark, name, ctypes.sizeof(name), length)
        if bytes(name)[: length.value] == "Artifact\0".encode("utf-16-le"):
            return True
    return False


def is_dark(item: Any) -> bool:
    return max(_fill(item)[:3]) < LEAST_CONTRAST


def fields(page: Any, form: Any, marks: Marks) -> Iterator[tuple[str, Box]]:
    """What was typed or ticked on the page."""
    for annotation in _annotations(page):
        kind, box, text = raw.FPDFAnnot_GetSubtype(annotation), _rectangle(annotation), ""
        if kind == raw.FPDF_ANNOT_FREETEXT:
            text = _string(raw.FPDFAnnot_GetStringValue, annotation, b"Contents")
        elif kind == raw.FPDF_ANNOT_WIDGET and form:
            field = raw.FPDFAnnot_GetFormFieldType(form, annotation)
            if field in (raw.FPDF_FORMFIELD_CHECKBOX, raw.FPDF_FORMFIELD_RADIOBUTTON):
                text = "☒" if raw.FPDFAnnot_IsChecked(form, annotation) else "☐"
            elif not raw.FPDFAnnot_GetFormFieldFlags(form, annotation) & PASSWORD_FIELD:
                text = _string(raw.FPDFAnnot_GetFormFieldValue, form, annotation)
        elif kind == raw.FPDF_ANNOT_WIDGET:  # merging files can lose the list of fields
            text = _string(raw.FPDFAnnot_GetStringValue, annotation, b"V")
        if text.strip() and not conceals(marks.near(box), box, box[:2], Run(MOST_OBJECTS)):
            yield " ".join(text.split()), box


def make_stamps_of_fields(page: Any) -> None:
    """A field or a button covers text too, but PDFium draws one only from the file's own list."""
    stamp = ctypes.create_string_buffer("Stamp\0".encode("utf-16-le"))
    for annotation in _annotations(page):
        if raw.FPDFAnnot_GetSubtype(annotation) == raw.FPDF_ANNOT_WIDGET:
            raw.FPDFAnnot_SetStringValue(
                annotation, b"Subtype", ctypes.cast(stamp, raw.FPDF_WIDESTRING)
            )


def union(boxes: list[Box]) -> Box:
    lefts, bottoms, rights, tops = zip(*boxes, strict=True)
    return min(lefts), min(bottoms), max(rights), max(tops)


def address(pointer: Any) -> int:
    return ctypes.addressof(pointer.contents) if pointer else 0


def _objects(parent: Any, matrix: Any, depth: int = 0) -> Iterator[tuple[Any, Any]]:
    """Each object in drawing order, with the matrix that takes its bounds to the page."""
    count, get = raw.FPDFPage_CountObjects, raw.FPDFPage_GetObject
    if depth:
        count, get = raw.FPDFFormObj_CountObjects, raw.FPDFFormObj_GetObject
    if depth > DEEPEST_FORM:
        raise RecursionError
    for at in range(count(parent)):
        yield (item := get(parent, at)), matrix
        if raw.FPDFPageObj_GetType(item) == raw.FPDF_PAGEOBJ_FORM:
            inside = _objects(item, _matrix(item).multiply(matrix), depth + 1)
            # Nothing in a see-through group covers anything, so only its text matters.
            solid = _fill(item)[3] > 230
            yield from (x for x in inside if solid or raw.FPDFPageObj_GetType(x[0]) == TEXT)


def _fill(item: Any) -> list[int]:
    """Red, green, blue and opacity. A pattern, which has none, counts as white."""
    levels = [ctypes.c_uint(255) for _ in range(4)]
    raw.FPDFPageObj_GetFillColor(item, *levels)
    return [level.value for level in levels]


def _figures(path: Any, matrix: Any) -> Iterator[list[tuple[float, float]]]:
    """The points of each part of a path."""
    points: list[tuple[float, float]] = []
    x, y = ctypes.c_float(), ctypes.c_float()
    for at in range(raw.FPDFPath_CountSegments(path)):
        segment = raw.FPDFPath_GetPathSegment(path, at)
        if points and raw.FPDFPathSegment_GetType(segment) == raw.FPDF_SEGMENT_MOVETO:
            yield points
            points = []
        raw.FPDFPathSegment_GetPoint(segment, x, y)
        points.append(matrix.on_point(x.value, y.value))
    if points:
        yield points


def _is_box(points: list[tuple[float, float]]) -> bool:
    """Whether a figure nearly fills its bounds."""
    left, bottom, right, top = union([(*point, *point) for point in points])
    edges = zip(points, [*points[1:], points[0]], strict=True)
    area = abs(sum(x0 * y1 - x1 * y0 for (x0, y0), (x1, y1) in edges)) / 2
    return area > 0.9 * (right - left) * (top - bottom)


def _is_tilted_box(points: list[tuple[float, float]]) -> bool:
    if len(points) < 4 or any(point != points[0] for point in points[4:]):
        return False
    return all(abs(a + c - b - d) < 2 for a, b, c, d in zip(*points[:4], strict=True))


def _encloses(corners: tuple[tuple[float, float], ...], x: float, y: float) -> bool:
    edges = pairwise((*corners, corners[0]))
    return len({(x1 - x0) * (y - y0) > (y1 - y0) * (x - x0) for (x0, y0), (x1, y1) in edges}) == 1


def _nested(figures: list[list[tuple[float, float]]]) -> bool:
    """A frame is drawn as one box inside another, and covers nothing."""
    if len(figures) != 2:
        return False
    boxes = [union([(*point, *point) for point in points]) for points in figures]
    return union(boxes) in boxes


def _clipped(item: Any, box: Box, matrix: Any) -> Box:
    clip, x, y = raw.FPDFPageObj_GetClipPath(item), ctypes.c_float(), ctypes.c_float()
    for path in range(raw.FPDFClipPath_CountPaths(clip)):
        points = []
        for at in range(raw.FPDFClipPath_CountPathSegments(clip, path)):
            raw.FPDFPathSegment_GetPoint(raw.FPDFClipPath_GetPathSegment(clip, path, at), x, y)
            points.append(matrix.on_point(x.value, y.value))
        if not points or not _is_box(points):
            return 0, 0, 0, 0  # the drawn page will tell
        left, bottom, right, top = union([(*point, *point) for point in points])
        box = max(box[0], left), max(box[1], bottom), min(box[2], right), min(box[3], top)
    return box


def _area(box: Box) -> float:
    return max(0, box[2] - box[0]) * max(0, box[3] - box[1])


def _opaque(page: Any, picture: Any) -> Any:
    """Its pixels that are neither see-through, as most of a signature is, nor cropped off."""
    if raw.FPDFPageObj_HasTransparency(picture):
        return CLEAR
    if not (handle := raw.FPDFImageObj_GetRenderedBitmap(page.pdf, page, picture)):
        return CLEAR
    bitmap = pdfium.PdfBitmap.from_raw(handle)
    return bitmap.to_numpy()[..., -1] > 230


def _solid_parts(opaque: Any, bounds: Box, matrix: Any) -> Iterator[Box]:
    """Strips of a picture that is no box, such as a round one. A pen's strokes are too thin."""
    left, bottom, right, top = bounds
    across, down = (right - left) / opaque.shape[1], (top - bottom) / opaque.shape[0]
    strip = math.ceil(STRIP / (math.hypot(matrix.a, matrix.b) or 1))  # PDFium draws a pixel a unit
    for row in range(0, len(opaque) - strip + 1, strip):
        solid, y = np.pad(opaque[row : row + strip].all(0), 1), top - row * down
        for start, end in np.flatnonzero(np.diff(solid)).reshape(-1, 2).tolist():
            if end - start >= 3 * strip:
                yield matrix.on_rect(
                    left + start * across, y - strip * down, left + end * across, y
                )


def _matrix(item: Any) -> Any:
    matrix = raw.FS_MATRIX()
    raw.FPDFPageObj_GetMatrix(item, matrix)
    return pdfium.PdfMatrix.from_raw(matrix)


def _bounds(item: Any, matrix: Any) -> Box:
    sides = [ctypes.c_float() for _ in range(4)]
    raw.FPDFPageObj_GetBounds(item, *sides)
    box: Box = matrix.on_rect(*(side.value for side in sides))
    return box


def _annotations(page: Any) -> Iterator[Any]:
    for at in range(raw.FPDFPage_GetAnnotCount(page)):
        if annotation := raw.FPDFPage_GetAnnot(page, at):
            try:
                if not raw.FPDFAnnot_GetFlags(annotation) & UNSEEN:
                    yield annotation
            finally:
                raw.FPDFPage_CloseAnnot(annotation)


def _rectangle(annotation: Any) -> Box:
    box = raw.FS_RECTF()
    raw.FPDFAnnot_GetRect(annotation, box)
    return union([(box.left, box.top) * 2, (box.right, box.bottom) * 2])


def _string(get: Callable[..., int], *arguments: Any) -> str:
    size = get(*arguments, None, 0)
    buffer = (raw.FPDF_WCHAR * (size // 2))()
    get(*arguments, buffer, size)
    return bytes(buffer)[:-2].decode("utf-16-le", "ignore")
