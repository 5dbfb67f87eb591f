"""Writes out the labels of a DOCX file's numbered paragraphs (ECMA-376, part 1, 17.9).

anydoc knows too few of Word's number formats: it gives 1.1 for 1.01, and (ab) for (bb).
"""

import re
from collections import defaultdict
from typing import Any

from lxml import etree

from splitlap.records.formats.docx_xml import Styles, chain, get, is_on, text_run
from splitlap.records.formats.numerals import in_words, ordinal, with_suffix
from splitlap.records.formats.rtf import EMPTIED, LABEL_END

FIRST = {"lowerLetter": "a", "upperLetter": "A", "lowerRoman": "i", "upperRoman": "I"}
FIRST |= {"decimalZero": "01"}
LISTNUM = re.compile(r"\s*LISTNUM\b(?:\s+\\l\s*(\d))?(?:\s+\\s\s*(\d+))?\s*(?:\\\*.*)?")


class Numbering:
    """Counts the paragraphs of one story."""

    def __init__(self, definitions: Any, styles: Styles) -> None:
        self._styles = styles
        self._abstracts = {get(x, "abstractNumId"): x for x in definitions.iter("{*}abstractNum")}
        self._lists = {get(x, "numId"): x for x in definitions.iter("{*}num")}
        # Lists of one abstract definition count together.
        self._counts = defaultdict[Any, dict[int, int]](dict)
        self._begun: set[tuple[str | None, int]] = set()

    def write_out(self, story: Any) -> None:
        for paragraph in list(story.iter("{*}p")):
            if next(paragraph.iterancestors("{*}Fallback"), None) is not None:
                continue  # Word saves each text box twice
            styles = list(chain(self._styles, _value(paragraph, "pPr/{*}pStyle")))
            name, written = (
                next(
                    filter(
                        None,
                        (_value(x, f"pPr/{{*}}numPr/{{*}}{key}") for x in (paragraph, *styles)),
                    ),
                    None,
                )
                for key in ("numId", "ilvl")
            )
            levels = self._levels(name)
            linked = (
                n
                for x in styles
                for n in levels
                if _value(levels[n], "pStyle") == get(x, "styleId")
            )
            depth = _integer(written, next(linked, 0))
            if depth not in levels:
                continue
            label = self._next(name, depth)  # a bullet too restarts the levels under it
            if _value(levels[depth], "numFmt") == "bullet":
                continue
            if label:
                is_emptied = any(
                    not len(run) or run.find("{*}delText") is not None
                    for run in paragraph.iter("{*}r")
                )
                label += LABEL_END + (EMPTIED if is_emptied else "")
                paragraph.find("{*}pPr").addnext(text_run(paragraph, label))
            _unnumber(paragraph.find("{*}pPr"))
            # A field may number a part of the paragraph, from the same list.
            for field in list(paragraph.iter("{*}instrText")):
                said, start = LISTNUM.fullmatch(field.text or ""), field.getparent().getprevious()
                if (
                    said
                    and start is not None
                    and (own := _integer(said[1], depth + 2) - 1) in levels
                ):
                    start.addprevious(text_run(paragraph, self._next(name, own, said[2])))

    def _abstract(self, name: str | None) -> Any:
        abstract = self._abstracts.get(_value(self._lists.get(name), "abstractNumId"))
        if style := _value(abstract, "numStyleLink"):
            name = _value(self._styles.get(style), "pPr/{*}numPr/{*}numId")
            return self._abstracts.get(_value(self._lists.get(name), "abstractNumId"))
        return abstract

    def _levels(self, name: str | None) -> dict[int, Any]:
        if (abstract := self._abstract(name)) is None:
            return {}
        levels = *abstract.iter("{*}lvl"), *self._lists[name].iter("{*}lvl")
        return {_integer(get(level, "ilvl"), 0): level for level in levels}

    def _next(self, name: str | None, depth: int, start: str | None = None) -> str:
        levels, counts = self._levels(name), self._counts[self._abstract(name)]
        restarts = {
            _integer(get(each.getparent(), "ilvl"), 0): _integer(get(each, "val"), 1)
            for each in self._lists[name].iter("{*}startOverride")
        }
        firsts = {n: _integer(_value(x, "start"), 0) for n, x in levels.items()} | restarts
        if depth in restarts and (name, depth) not in self._begun:
            counts.pop(depth, None)
        self._begun.add((name, depth))
        counts[depth] = _integer(start, counts.get(depth, firsts[depth] - 1) + 1)
        for other, level in levels.items():
            if other < depth:
                counts.setdefault(other, firsts[other])
            elif other > depth and depth < _integer(_value(level, "lvlRestart"), other):
                counts.pop(other, None)

        def number(place: re.Match[str]) -> str:
            at = int(place[1]) - 1
            form = _value(levels.get(at), "numFmt") or ""
            is_legal = is_on(levels[depth].find("{*}isLgl")) and form != "decimalZero"
            return _formatted(counts.get(at, firsts.get(at, 0)), "" if is_legal else form)

        return re.sub(r"%([1-9])", number, _value(levels[depth], "lvlText") or "").strip()


def _formatted(number: int, form: str) -> str:
    match form:
        case "none" | "bullet":
            return ""
        case "ordinal":
            return with_suffix(number)
        case "cardinalText" | "ordinalText":
            return in_words(number, form == "ordinalText").capitalize()
    return ordinal(number, FIRST.get(form, "1"))


def _unnumber(properties: Any) -> None:
    """List 0 is none, whatever the paragraph's style says."""
    word = f"{{{etree.QName(properties).namespace}}}"
    etree.strip_elements(properties, f"{word}numPr")
    etree.SubElement(
        etree.SubElement(properties, f"{word}numPr"), f"{word}numId", {f"{word}val": "0"}
    )


def _value(element: Any, path: str) -> str | None:
    return None if element is None else get(element.find(f"{{*}}{path}"), "val")


def _integer(written: str | None, default: int) -> int:
    return int(written) if written and written.isdecimal() else default
