"""DOCX, DOC, ODT and RTF files, through anydoc, which resolves numbering, notes and equations.

anydoc keeps hidden text and does not say which it is. So each format has a file that takes the
concealed text out first. The content decides the format, since many a `.doc` is RTF or HTML.
Only `anydoc.to_document` is called, which is local; the package's hosted OCR is never used.
"""

import io
import re
from collections.abc import Iterator
from typing import IO

import anydoc

from splitlap.records.document import Table, Unusable, table_of
from splitlap.records.formats import doc, docx, html, mail, odt, programs, rtf
from splitlap.records.formats.colours import LINED
from splitlap.records.formats.columns import doubts, seen_columns
from splitlap.records.formats.entries import on_one_line
from splitlap.records.formats.found import (
    CONCEALED,
    LOCKED,
    OLE,
    SCANNED,
    SYMBOLS,
    Found,
    prose,
    unzipped,
    whole,
)
from splitlap.records.formats.numerals import SUPERSCRIPT, ordinal
from splitlap.records.formats.symbols import PRIVATE

CLEANERS = {"docx": docx.clean, "doc": doc.clean, "odt": odt.clean, "rtf": rtf.clean}
FIRST = {"lower_alpha": "a", "upper_alpha": "A", "lower_roman": "i", "upper_roman": "I"}
HEADING = re.compile(r"[^\W\d_]{3}\S*\s")  # such as "SCHEDULE 1", which needs no text after it


def read(file: IO[bytes]) -> Iterator[Found]:
    content = whole(file)
    if re.match(rb"(\xef\xbb\xbf)?\s*<(!doctype html|html)", content, re.I):
        yield from html.read(io.BytesIO(content))
        return
    if re.match(rb"MIME-Version:", content, re.I):
        yield from mail.read_eml(io.BytesIO(content))
        return
    if content.startswith(b"PK"):
        unzipped(content)  # for its limits
    kind = anydoc.format_from_bytes(content)
    if kind not in CLEANERS:
        raise Unusable(LOCKED) if content.startswith(OLE) else ValueError()
    cleaned = CLEANERS[kind](content)
    if kind == "rtf":  # LibreOffice omits that text runs under a shape, and then moves it aside
        content = content.replace(rb"\shpinst", rb"\shpinst\shpwr3")
    printed = programs.converted(content, kind, "pdf") if LINED in cleaned.problems else None
    if cleaned.is_miscounted:
        # DOCX has no hidden sections, so those of an ODT file go first.
        source, found = (cleaned.content, cleaned.problems) if kind == "odt" else (content, [])
        cleaned, kind = docx.clean(programs.converted(source, kind, "docx")), "docx"
        cleaned.problems += found
    try:
        document = anydoc.to_document(cleaned.content, kind)
    except anydoc.EncryptedError as error:
        raise Unusable(LOCKED) from error
    except anydoc.ResourceLimitError as error:
        raise Unusable("is too large or nested too deeply; split it") from error
    writer = _Writer(document)
    text = "\n".join([*writer.lines(document.blocks), *cleaned.boxes, *writer.notes()])
    text, symbols = PRIVATE.subn("", text.replace("\u2011", "-").replace(rtf.LABEL_END, " "))
    if printed:
        from splitlap.records.formats.crossed import uncrossed  # only these files need PDFium

        lined, text = text, uncrossed(text, printed)
        writer.struck |= text != lined
    happened = {CONCEALED: writer.struck, SYMBOLS: symbols, SCANNED: document.assets and not text}
    problems = [*cleaned.problems, *(why for why, did in happened.items() if did)]
    yield from ((None, Unusable(why)) for why in dict.fromkeys(problems))
    yield from doubts(writer.unheaded)
    yield from prose(text, writer.tables)
    yield from ((None, attachment) for attachment in cleaned.attachments)


class _Writer:
    """anydoc's blocks as plain lines, without the marks that its Markdown would add."""

    def __init__(self, document: anydoc.Document) -> None:
        self.struck = False
        self.tables: list[Table] = []
        self.unheaded: list[str | None] = []  # for `doubts`
        self._notes = {note.id: note for note in document.notes}
        self._cited: list[str] = []

    def lines(self, blocks: list[anydoc.Block]) -> Iterator[str]:
        bare = ""  # a label with no text, which numbers the next paragraph if that has none
        for block in blocks:
            above, bare = bare, ""
            if block.list:
                yield from self._items(block.list)
            elif block.table:
                yield from self._rows(block.table)
            elif block.blocks:
                yield from self.lines(block.blocks)
            elif block.kind == "math":
                yield _formula(block.text or "")
            else:
                text = block.text or self._inline(block.content or [])
                label, _, rest = text.replace(rtf.EMPTIED, "").rpartition(rtf.LABEL_END)
                if above and rest.strip() and not label:
                    yield above
                if rest.strip() or HEADING.search(label):
                    yield f"{label} {rest}" if label else rest
                elif label != "-" and rtf.EMPTIED not in text:
                    bare = label

    def notes(self) -> Iterator[str]:
        """Only those that the visible text cites."""
        for number, name in enumerate(self._cited, 1):
            if text := "\n".join(self.lines(self._notes[name].blocks)).strip():
                yield f"{str(number).translate(SUPERSCRIPT)} {text}"

    def _rows(self, table: anydoc.Table) -> list[str]:
        rows = [
            {range(at, at + x.cell.col_span): x.cell for at, x in enumerate(row) if x.cell}
            for row in table.grid
        ]
        columns, is_doubtful = seen_columns([list(row) for row in rows])
        number, seen, lines = len(self.unheaded), [], []
        self.unheaded.append(None)
        for row, own in zip(rows, columns, strict=True):
            cells = zip(own, row.values(), strict=True)
            texts = {at: "\n".join(self.lines(cell.blocks)) for at, cell in cells}
            seen.append([texts.get(at, "") for at in range(max(texts, default=0) + 1)])
            # A row is one line, unless it only frames a text or another table.
            if len(texts) > 1 and not any(x.table for cell in row.values() for x in cell.blocks):
                texts = {at: on_one_line(text) for at, text in texts.items()}
            if any(texts.values()):
                lines.append("\t".join(texts.get(at, "") for at in range(max(texts) + 1)))
        self.unheaded[number] = "\n".join(lines) if is_doubtful else None
        if not any(x.table for row in rows for cell in row.values() for x in cell.blocks):
            self.tables.append(table_of(seen))
        return lines

    def _items(self, items: anydoc.List) -> Iterator[str]:
        for number, item in enumerate(items.items, items.start):
            label = item.marker_label or f"{ordinal(number, FIRST.get(items.marker, '1'))}."
            lines = list(self.lines(item.blocks))
            if lines and not item.blocks[0].list:
                lines[0] = f"{'-' if items.marker == 'bullet' else label} {lines[0]}"
            elif not lines and HEADING.search(label):
                lines = [label]
            yield from lines

    def _inline(self, pieces: list[anydoc.Inline]) -> str:
        return "".join(map(self._piece, pieces))

    def _piece(self, piece: anydoc.Inline) -> str:
        if piece.style and piece.style.strike:
            self.struck = True
            return ""
        match piece.kind:
            case "text":
                return piece.text or ""
            case "link":
                return self._inline(piece.content or [])
            case "line_break":
                return "\n"
            case "math":
                return _formula(piece.text or "")
            case "checkbox":
                return "☒" if piece.checked else "☐"
            case "note_ref" if piece.note_id and piece.note_id in self._notes:
                if piece.note_id not in self._cited:
                    self._cited.append(piece.note_id)
                return str(self._cited.index(piece.note_id) + 1).translate(SUPERSCRIPT)
        return ""


def _formula(latex: str) -> str:
    return re.sub(r"\\([%$&# ])|\\mathrm\{([^{}\\]*)\}", r"\1\2", latex)
