"""Lays the patterns over one text in order of rank, and notes what claims each character."""

import re
from collections.abc import Iterable, Iterator, Sequence

from splitlap.records.pseudonyms import authorities, birth_tables, births, patterns
from splitlap.records.pseudonyms.cells import CONTENT, LINE, Layout
from splitlap.records.pseudonyms.patterns import Kind, Span
from splitlap.records.pseudonyms.running_text import running
from splitlap.records.pseudonyms.tables import Reading, after_labels, along_rows, uncut

FREE, CITED, TAKEN, INNOCENT, INSTITUTION = range(5)
DIGIT = re.compile(r"\d")
WORD_AT_COMMA = re.compile(r"[^\W\d],\w|\w,[^\W\d]")  # in a row of a CSV file
SPEAKER = re.compile(r"(?:^[ \t\d]{0,12}|\?\s)([QA])[.\s]", re.M)  # in a transcript, no initial


class Claims:
    """The first claim on a character stands."""

    def __init__(self, text: str) -> None:
        self.states = bytearray(len(text))
        self.spans: list[Span] = []
        self._text = text
        self._ends: dict[int, int] = {}  # which span ends there

    def take(self, found: Iterable[Span]) -> None:
        for span in found:
            if not any(self.states[span.start : span.end]):
                self.spans.append(span)
                self.protect([span[:2]], TAKEN)
                self._ends[span.end] = len(self.spans) - 1
            elif span.kind is Kind.NUMBER:
                self._lengthen(span)

    def _lengthen(self, span: Span) -> None:
        """An earlier pattern may have taken only the head of this number."""
        end = self.states.rfind(TAKEN, span.start, span.end) + 1
        if (at := self._ends.get(end)) is None or self.spans[at].kind is not Kind.NUMBER:
            return
        if DIGIT.search(self._text, end, span.end) and not any(self.states[end : span.end]):
            self.spans[at] = self.spans[at]._replace(end=span.end)
            self.protect([(end, span.end)], TAKEN)
            self._ends[span.end] = at

    def spare_births(self, dates: set[tuple[int, int]]) -> None:
        for span in self.spans:
            if span.kind is Kind.BIRTH and span[:2] in dates:
                self.states[span.start : span.end] = bytes([INNOCENT]) * (span.end - span.start)
        self.spans = [span for span in self.spans if self.states[span.start] == TAKEN]
        self._ends = {span.end: at for at, span in enumerate(self.spans)}

    def is_taken(self, start: int, end: int) -> bool:
        return TAKEN in self.states[start:end]

    def protect(self, found: Iterable[tuple[int, int]], state: int) -> None:
        for start, end in found:
            self.states[start:end] = self.states[start:end].replace(b"\0", bytes([state]))


def claims_in(layouts: Sequence[Layout]) -> list[Claims]:
    """Takes the strings of one document."""
    return [claims_on(layout, layout.previous) for layout in layouts]


def claims_on(layout: Layout, previous: str) -> Claims:
    """Finds the identifiers that need no detector. `previous` is the message before."""
    text = layout.text
    in_tables = list(birth_tables.in_tables(layout))
    claims = _numbers(text, previous, in_tables)
    for read, question in _other_readings(layout, previous):
        for start, end, kind in read.restored(_numbers(read.text, question, ()).spans):
            left = (
                "\t"
                if claims.states[at] == TAKEN or (text[at].isdigit() and at not in read.places)
                else text[at]
                for at in range(start, end)
            )
            for part in CONTENT.finditer("".join(left)):
                if not any(map(str.isalnum, part[0])):
                    continue
                span = Span(start + part.start(), start + part.end(), kind)
                claims.states[span.start : span.end] = bytes(len(part[0]))
                claims.take([span])
    claims.spare_births(birth_tables.other_events(layout, in_tables))
    claims.protect(authorities.laws_and_terms(text), INNOCENT)
    if any(mark[1] == "Q" for mark in SPEAKER.finditer(text)):
        claims.protect((mark.span(1) for mark in SPEAKER.finditer(text)), INNOCENT)
    claims.protect(authorities.institutions(text), INSTITUTION)
    return claims


def _other_readings(layout: Layout, previous: str) -> Iterator[tuple[Reading, str]]:
    """Each with the message that it may answer. What any of them finds is replaced."""
    text = layout.text
    if layout.cuts or layout.in_lines != text:
        yield Reading(layout.in_lines, uncut(layout)), previous
    if not DIGIT.search(text):
        return
    if layout.has_cells:
        yield Reading(text, after_labels(layout)), ""
        yield Reading(text.replace("\n", " "), along_rows(layout)), previous
    if WORD_AT_COMMA.search(text):
        lines = LINE.finditer(layout.by_commas.text)
        listed = (x[0] if WORD_AT_COMMA.search(text, *x.span()) else " " * len(x[0]) for x in lines)
        pasted = Layout("\n".join(listed))
        yield Reading(text, after_labels(pasted)), ""
        yield Reading(text, along_rows(pasted)), ""
    if (unwrapped := Reading(text, running(text))).text != text:
        yield unwrapped, previous


def _numbers(text: str, previous: str, in_tables: Iterable[Span]) -> Claims:
    claims, plain = Claims(text), text.translate(patterns.DASHES)
    claims.protect(authorities.reports_like_streets(text), CITED)
    claims.take(patterns.matches(patterns.CERTAIN, plain))
    claims.take(births.birth_answer(previous, plain))
    claims.take(births.birth_answers(plain))
    claims.take(births.listed_births(plain))
    claims.take(births.further_births(plain, claims.spans))
    claims.take(in_tables)
    claims.protect(authorities.cited_cases(text, claims.is_taken), CITED)
    if not DIGIT.search(text):
        return claims
    claims.take(patterns.matches(patterns.LABELLED, plain))
    claims.protect((match.span() for match in patterns.INNOCENT.finditer(plain)), INNOCENT)
    claims.take(patterns.matches(patterns.LIKELY, plain))
    return claims
