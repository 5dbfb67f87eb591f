"""Excel workbooks, through openpyxl. Each visible sheet is a table."""

import io
import warnings
from collections.abc import Iterator, Sequence
from itertools import groupby
from typing import IO, Any

import openpyxl
from openpyxl.cell.rich_text import CellRichText
from openpyxl.styles.colors import COLOR_INDEX
from openpyxl.utils import coordinate_to_tuple, get_column_letter, range_boundaries

from splitlap.records.document import Unusable, field_name
from splitlap.records.formats import rows, xlsx_formats
from splitlap.records.formats.colours import (
    BLACK,
    WHITE,
    Colour,
    blends,
    from_hex,
    is_tiny,
    theme,
    tinted,
)
from splitlap.records.formats.found import (
    CONCEALED,
    FILTERED,
    LOCKED,
    OLE,
    UNCOMPUTED,
    Found,
    unzipped,
    whole,
    xml,
)
from splitlap.records.formats.shapes import Theme
from splitlap.records.formats.xlsx_overlays import Overlays, sheet_parts
from splitlap.records.layouts import names_a_document
from splitlap.records.ratings import (
    ROW_WEIGHTS,
    UNCLEAR,
    Rating,
    is_verdict,
    marks,
    may_rate_a_note,
)

THEME = ("lt1", "dk1", "lt2", "dk2", *(f"accent{number}" for number in range(1, 7)))
CONDITIONAL = (
    "has a conditional format that conceals cells, or may do so, and those are left out; "
    "to teach them, clear that rule"
)
CRITERIA = "filters", "customFilters", "dynamicFilter", "top10", "colorFilter", "iconFilter"
NARROWEST = 0.5  # of a column that shows anything, in characters


def read(file: IO[bytes], columns: Sequence[str]) -> Iterator[Found]:
    content = whole(file)
    if content.startswith(OLE):
        raise Unusable(f"{LOCKED}, as XLSX")
    parts = unzipped(content)
    colours, names = theme(parts), sheet_parts(parts)
    with warnings.catch_warnings(action="ignore"):  # they can quote the file
        book = openpyxl.load_workbook(io.BytesIO(content), data_only=True, rich_text=True)
    for number, sheet in enumerate(book.worksheets, 1):
        place = f"sheet {number}"
        cells, problems = _visible(sheet, Overlays(sheet, parts, names[sheet.title]), colours)
        if uncomputed := _uncomputed(parts[names[sheet.title]]):
            problems.add(UNCOMPUTED)
        yield from ((place, Unusable(why)) for why in sorted(problems))
        if not cells:
            continue
        table = [(at, list(row.values())) for at, row in cells.items()]
        try:
            above = rows.find_header([row for _, row in table[: rows.HEADER_WITHIN]], columns)
            body = {at: cells[at] for at, _ in table[above + 1 :]}
            _fill_merged(sheet, body)
            held = _with_unseen_marks(sheet, table[above][0], body, uncomputed)
            placed = ((f"{place} row {at}", held.get(at, [*x.values()])) for at, x in body.items())
            yield from rows.documents(rows.under(table[above][1], placed), columns)
        except Unusable as problem:
            yield place, problem


def _fill_merged(sheet: Any, body: dict[int, dict[int, str]]) -> None:
    """A cell that is merged down several rows belongs to each, though only the first stores it."""
    for area in sheet.merged_cells.ranges:
        if text := body.get(area.min_row, {}).get(area.min_col):
            for at in filter(body.__contains__, range(area.min_row, area.max_row + 1)):
                body[at][area.min_col] = text


def _uncomputed(sheet: bytes) -> list[str]:
    """Programs that write formulas do not work them out. A result of type `str` may be empty."""
    cells = xml(sheet).iterfind(".//{*}c[{*}f]") if b"f>" in sheet else []
    return [x.get("r", "A1") for x in cells if x.get("t") != "str" and not x.findtext("{*}v")]


def _with_unseen_marks(
    sheet: Any, header: int, body: dict[int, dict[int, str]], uncomputed: list[str]
) -> dict[int, Unusable]:
    """A rating that cannot be seen is not taken for none."""
    stored = {at: x.value for at, x in sheet._cells.items() if x.data_type != "e"}
    names = {column: field_name(str(x)) for (row, column), x in stored.items() if row == header}
    held, has_chats = {}, names_a_document({*names.values()} - {"text"})
    for (row, column), value in (
        stored | {coordinate_to_tuple(x): 0.5 for x in uncomputed}
    ).items():
        if value is not None and row in body and not body[row].get(column):
            if not (may_rate_a_note(name := names.get(column, ""), value) or has_chats):
                continue
            is_weight = name in ROW_WEIGHTS and value != 1
            ratings = {x.rating for x in marks({name: value})}
            is_unread = has_chats and not ratings and is_verdict(value)
            if is_weight or is_unread or ratings - {Rating.PLAIN}:
                where = f"column {get_column_letter(column)} is hidden or has no stored result"
                held[row] = Unusable(f"{UNCLEAR}, since {where}; show it, and save it again")
    return held


def _is_set(auto_filter: Any) -> bool:
    """Every table has a filter's arrows, which hide nothing by themselves."""
    columns = auto_filter.filterColumn if auto_filter and auto_filter.ref else []
    return any(getattr(column, name) is not None for column in columns for name in CRITERIA)


def _visible(
    sheet: Any, overlays: Overlays, colours: Theme
) -> tuple[dict[int, dict[int, str]], set[str]]:
    """The text by row and column, and why anything was left out."""
    columns = sheet.column_dimensions.values()
    spans = [(c.min, c.max) for c in columns if c.hidden or c.width < NARROWEST]
    flat = {at for at, row in sheet.row_dimensions.items() if row.hidden or is_tiny(row.height)}
    # The public iterators make every cell up to the last styled one, which may be a billion.
    cells = [cell for _, cell in sorted(sheet._cells.items()) if cell.value is not None]
    shown = [
        cell
        for cell in cells
        if sheet.sheet_state == "visible"
        and cell.row not in flat
        and not any(first <= cell.column <= last for first, last in spans)
        and not overlays.cover(cell)
    ]
    used, table = sorted({cell.column for cell in shown}), {}
    problems = {CONCEALED} if len(shown) < len(cells) else set()
    filters = [sheet.auto_filter, *(each.autoFilter for each in sheet.tables.values())]
    areas = [range_boundaries(each.ref) for each in filters if _is_set(each)]
    if any((top or 0) < at <= (bottom or at) for _, top, _, bottom in areas for at in flat):
        problems.add(FILTERED)
    for number, row in groupby(shown, lambda cell: cell.row):
        texts = dict.fromkeys(used, "")
        for cell in row:
            for piece in cell.value if isinstance(cell.value, CellRichText) else [cell.value]:
                font = getattr(piece, "font", cell.font)
                if _conceals(cell, font, None, colours):
                    problems.add(CONCEALED)
                elif any(_conceals(cell, font, each, colours) for each in overlays.formats[cell]):
                    problems.add(CONDITIONAL)
                elif cell.data_type != "e":
                    texts[cell.column] += xlsx_formats.shown(piece, cell.number_format)
        table[number] = texts
    return table, problems


def _conceals(cell: Any, font: Any, change: Any, colours: Theme) -> bool:
    """`change` is a conditional format, which is laid over the cell's own."""
    new_font, new_fill, new_format = (getattr(change, n, None) for n in ("font", "fill", "numFmt"))
    if new_fill and new_fill.tagname == "patternFill" and new_fill.fill_type != "none":
        paper = _colour(new_fill.bgColor, colours)
    elif getattr(cell.fill, "fill_type", None) == "solid":
        paper = _colour(cell.fill.fgColor, colours)
    else:
        paper = None
    colour = (new_font and new_font.color) or font.color
    ink = (colour and _colour(colour, colours)) or BLACK
    if paper is None and _heads_table(cell):  # the table's own style may darken it
        paper = BLACK if blends(ink, None, WHITE) else WHITE
    code = new_format.formatCode if new_format else cell.number_format
    blank = code == ";;;" or (bool(cell.value) and not xlsx_formats.shown(cell.value, code))
    struck = font.strike or (new_font and new_font.strike)
    return bool(struck or blank or is_tiny(font.sz) or blends(ink, None, paper))


def _heads_table(cell: Any) -> bool:
    firsts = (table.ref.partition(":")[0] for table in cell.parent.tables.values())
    return any(cell.parent[first].row == cell.row for first in firsts)


def _colour(colour: Any, colours: Theme) -> Colour | None:
    if colour.type == "theme":
        found = colours.get(THEME[colour.theme]) if colour.theme < len(THEME) else None
    elif colour.type == "indexed":
        found = from_hex(COLOR_INDEX[colour.indexed][2:]) if colour.indexed < 64 else None
    else:
        found = from_hex(colour.rgb[-6:]) if colour.type == "rgb" else None
    return tinted(found, 1 - abs(colour.tint), max(colour.tint, 0))
