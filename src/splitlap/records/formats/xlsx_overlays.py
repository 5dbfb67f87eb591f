"""What a sheet lays over its cells: pictures, shapes and conditional formats."""

import re
from collections import defaultdict
from itertools import product
from typing import Any

from openpyxl.formatting.rule import Rule
from openpyxl.formula.translate import Translator
from openpyxl.styles.differential import DifferentialStyle
from openpyxl.utils import coordinate_to_tuple
from openpyxl.worksheet.cell_range import CellRange, MultiCellRange

from splitlap.records.formats.found import links, xml
from splitlap.records.formats.shapes import EMU, opaque

WORKBOOK = "xl/workbook.xml"
USUAL_CELL = {"cx": 48 * EMU, "cy": 15 * EMU}
EQUALITY = re.compile(r'\$?([A-Z]{1,3})\$?(\d+) ?= ?(?:"([^"]*)"|(\d+))')


def sheet_parts(parts: dict[str, bytes]) -> dict[str, str]:
    """By each sheet's title."""
    found = links(parts, WORKBOOK)
    sheets = xml(parts[WORKBOOK]).iterfind("{*}sheets/{*}sheet")
    return {sheet.get("name"): found[sheet.xpath("@*[local-name()='id']")[0]] for sheet in sheets}


class Overlays:
    def __init__(self, sheet: Any, parts: dict[str, bytes], name: str) -> None:
        drawings = [part for part in links(parts, name).values() if "/drawings/drawing" in part]
        anchors = (anchor for part in drawings for anchor in xml(parts[part]).iter("{*}from"))
        self._covered = [_under(each) for each in anchors if opaque(each.getparent())]
        rules = [(each.sqref, rule) for each in sheet.conditional_formatting for rule in each.rules]
        # Rules that refer to another sheet are in an extension, which openpyxl drops.
        for style in xml(parts[name]).iter("{*}dxf") if b":dxf>" in parts[name] else []:
            cells = MultiCellRange(style.getparent().getparent().findtext("{*}sqref"))
            rules.append((cells, Rule("expression", dxf=DifferentialStyle.from_tree(style))))
        self.formats: dict[Any, list[Any]] = defaultdict(list)  # that apply to a cell, or may
        for cells, rule in rules:
            first = cells.sorted()[0]
            for cell in (cell for area in cells for cell in _within(area, sheet._cells)):
                self.formats[cell] += (
                    [rule.dxf] if rule.dxf and _may_hold(rule, cell, first) else []
                )

    def cover(self, cell: Any) -> bool:
        return any(cell.column in columns and cell.row in rows for columns, rows in self._covered)


def _within(area: CellRange, cells: dict[tuple[int, int], Any]) -> list[Any]:
    """Pasting leaves a rule for each cell, and one rule may be for a billion."""
    rows, columns = range(area.min_row, area.max_row + 1), range(area.min_col, area.max_col + 1)
    places = product(rows, columns) if len(rows) * len(columns) < len(cells) else cells
    return [cells[at] for at in places if at in cells and at[0] in rows and at[1] in columns]


def _under(start: Any) -> tuple[range, range]:
    """The columns and rows that a drawing reaches into."""
    end, size = (start.getparent().find(f"{{*}}{name}") for name in ("to", "ext"))

    def span(axis: str, side: str) -> range:
        first = int(start.findtext(f"{{*}}{axis}"))
        if end is None:
            return range(first + 1, first + 1 - int(size.get(side)) // -USUAL_CELL[side])
        reaches = int(end.findtext(f"{{*}}{axis}Off")) > 3 * EMU
        return range(first + 1, int(end.findtext(f"{{*}}{axis}")) + 1 + reaches)

    return span("col", "cx"), span("row", "cy")


def _may_hold(rule: Any, cell: Any, first: CellRange) -> bool:
    """Only a test for equality or for a word is worked out. Any other may hold."""
    formula = rule.formula[0] if rule.formula else ""
    if rule.type in ("containsErrors", "containsBlanks"):
        return False
    if rule.type == "containsText" and rule.text and not re.search("[*?]", rule.text):
        return rule.text.lower() in str(cell.value).lower()
    if rule.type == "cellIs" and rule.operator == "equal":
        formula = f"{cell.coordinate}={formula}"
    elif rule.type == "expression" and EQUALITY.fullmatch(formula):
        written_for = first.coord.partition(":")[0]
        formula = Translator(f"={formula}", written_for).translate_formula(cell.coordinate)[1:]
    else:
        return True
    if not (test := EQUALITY.fullmatch(formula)):
        return True
    tested = cell.parent._cells.get(coordinate_to_tuple(test[1] + test[2]))
    value = None if tested is None else tested.value
    if test[4]:
        return bool((value or 0) == int(test[4]))
    return str("" if value is None else value).lower() == test[3].lower()
