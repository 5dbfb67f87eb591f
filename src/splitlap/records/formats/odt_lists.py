"""Numbers the sub-clauses that go on after a break in an OpenDocument list.

Such a list opens with an item that only holds them, which anydoc would count as a new clause.
"""

from collections.abc import Iterable
from typing import Any

from splitlap.records.formats.numerals import LAST_PLAIN_LETTER

STYLE = "{urn:oasis:names:tc:opendocument:xmlns:style:1.0}"
TEXT = "{urn:oasis:names:tc:opendocument:xmlns:text:1.0}"
START = f"{TEXT}start-value"


def is_miscounted(root: Any, styles: Iterable[Any]) -> bool:
    """Whether a list is numbered in a way that anydoc does not know, such as 01, First or bb."""
    levels = {(x.get(f"{STYLE}name"), y.get(f"{TEXT}level")): y for x in styles for y in x}
    for each in root.iter(f"{TEXT}list"):
        around = [each, *each.iterancestors(f"{TEXT}list")]
        level = levels.get((around[-1].get(f"{TEXT}style-name"), str(len(around))), {})
        is_doubled = (
            level.get(f"{STYLE}num-letter-sync") == "true" and len(each) > LAST_PLAIN_LETTER
        )
        if is_doubled or level.get(f"{STYLE}num-format", "") not in ("", "1", "a", "A", "i", "I"):
            return True
    return False


def resume(root: Any, styles: Iterable[Any]) -> None:
    """`styles` are the file's `list-style` elements."""
    starts = {
        (name, level.get(f"{TEXT}level")): _number(level.get(START), 1)
        for style in styles
        for key, name in style.items()
        if key.endswith("}name")
        for level in style.iterchildren("{*}*")
    }
    counts: dict[tuple[str, str | None], list[int]] = {}  # at each level, by a list's id and style
    for each in root.iter(f"{TEXT}list"):
        if each.getparent().tag not in (f"{TEXT}list-item", f"{TEXT}list-header"):
            style, numbers = each.get(f"{TEXT}style-name"), []
            if name := each.get(f"{TEXT}continue-list"):
                numbers = counts.get(("id", name), [])
            elif each.get(f"{TEXT}continue-numbering") == "true":
                numbers = counts.get(("style", style), [])
            name = each.get("{http://www.w3.org/XML/1998/namespace}id")
            counts["id", name] = counts["style", style] = numbers
            firsts = [starts.get((style, str(level)), 1) for level in range(1, 11)]
            _count(each, 0, numbers, firsts, resumes=bool(numbers))


def _count(items: Any, level: int, numbers: list[int], firsts: list[int], resumes: bool) -> None:
    for at, item in enumerate(items.iterchildren(f"{TEXT}list-item")):
        is_counted = len(numbers) > level
        only_holds = (
            resumes and not at and is_counted and len(item) and item[0].tag == f"{TEXT}list"
        )
        if not only_holds:
            following = numbers[level] + 1 if is_counted else firsts[min(level, len(firsts) - 1)]
            numbers[level:] = [_number(item.get(START), following)]
        if resumes and not at:
            item.set(START, str(numbers[level]))
        for inner in item.iterchildren(f"{TEXT}list"):
            _count(inner, level + 1, numbers, firsts, resumes=bool(only_holds))


def _number(written: str | None, default: int) -> int:
    return int(written) if written and written.isdecimal() else default
