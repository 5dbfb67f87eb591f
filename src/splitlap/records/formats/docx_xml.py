"""Reads and writes the elements of a DOCX file."""

from collections.abc import Iterator
from typing import Any

from lxml import etree

from splitlap.records.formats.found import DEEPEST_STYLE

Styles = dict[str | None, Any]


def text_run(beside: Any, text: str) -> Any:
    """A new run, in the namespace of `beside`."""
    run = beside.makeelement(f"{{{etree.QName(beside).namespace}}}r")
    become_text(etree.SubElement(run, run.tag), text)
    return run


def become_text(element: Any, text: str) -> None:
    element.clear()
    element.tag, element.text = f"{{{etree.QName(element).namespace}}}t", text
    element.set("{http://www.w3.org/XML/1998/namespace}space", "preserve")


def chain(styles: Styles, name: str | None) -> Iterator[Any]:
    for _ in range(DEEPEST_STYLE):
        if name is None or name not in styles:
            return
        yield styles[name]
        name = get(styles[name].find("{*}basedOn"), "val")


def is_on(element: Any) -> bool:
    return element is not None and get(element, "val") not in ("0", "false", "off")


def get(element: Any, name: str) -> str | None:
    """An attribute in any namespace, since strict and ordinary DOCX differ only in those."""
    items = [] if element is None else element.items()
    return next((value for key, value in items if key.endswith(f"}}{name}")), None)
