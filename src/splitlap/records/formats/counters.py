"""The counters by which a style sheet numbers a page's clauses, as CSS Lists 3 defines them."""

import re
from collections import defaultdict
from typing import Any

import tinycss2

from splitlap.records.formats.numerals import ordinal

LIST_STYLES = {"decimal": "1", "lower-roman": "i", "upper-roman": "I", "none": ""}
LIST_STYLES |= {"lower-alpha": "a", "lower-latin": "a", "upper-alpha": "A", "upper-latin": "A"}
LIST_STYLES |= {"decimal-leading-zero": "01"}
CHANGE = re.compile(r"([a-z_][\w-]*)(?:\s+(-?\d{1,9}))?")


class Counters:
    def __init__(self) -> None:
        # For each name, its value within each element, the outermost first.
        self._values: dict[str, dict[Any, int]] = defaultdict(dict)
        self._of_lists = {"list-item"}  # also any that is calculated, as from a list's start

    def update(self, style: dict[str, str], parent: Any) -> None:
        """Takes the next box of the page. A counter lasts to the end of its box's parent."""
        for action in ("reset", "increment", "set"):
            for name, number in CHANGE.findall(style.get(f"counter-{action}", "")):
                if "(" in style[f"counter-{action}"]:
                    self._of_lists.add(name)
                values = self._within(name, parent)
                owner = parent if action == "reset" else next(reversed(values), parent)
                if action == "increment":
                    values[owner] = values.get(owner, 0) + int(number or 1)
                else:
                    values[owner] = int(number or 0)

    def label(self, content: str, element: Any, items: list[int]) -> str:
        """`items` are the values of `list-item`, which HTML's own lists count."""
        label = ""
        for part in tinycss2.parse_component_value_list(content):
            if part.type == "string":
                label += part.value
            elif part.type == "function" and part.lower_name in ("counter", "counters"):
                words = [x.lower_value for x in part.arguments if x.type == "ident"] or [""]
                between = "".join(x.value for x in part.arguments if x.type == "string")
                own = [*self._within(words[0], element).values()]
                values = (items if words[0] in self._of_lists else own) or [0]
                shown = values if part.lower_name == "counters" else values[-1:]
                label += between.join(ordinal(x, LIST_STYLES.get(words[-1]) or "1") for x in shown)
        return f"{label.strip()} "

    def _within(self, name: str, element: Any) -> dict[Any, int]:
        around = {None} if element is None else {None, element, *element.iterancestors()}
        self._values[name] = {x: value for x, value in self._values[name].items() if x in around}
        return self._values[name]
