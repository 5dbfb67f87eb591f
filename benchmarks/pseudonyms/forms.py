"""What the pseudonyms miss and harm in tables and forms, saved in each way that offices save them.

    python -m benchmarks.pseudonyms.forms [--mistakes]

Each file goes through its reader and is an office's whole text. PDF files need LibreOffice.
"""

import argparse
import html
import io
import re
import tempfile
from collections.abc import Callable, Iterator
from functools import partial
from itertools import groupby
from pathlib import Path

import docx

from splitlap.records.contents import Contents
from splitlap.records.document import Text
from splitlap.records.formats import programs, readers
from splitlap.records.pseudonyms.options import PSEUDONYMS
from splitlap.records.report import Report
from splitlap.records.segment import Segment

Block = str | list[list[str]]  # a paragraph, or a table's rows
GOES, STAYS = re.compile(r"\{(.*?)}"), re.compile("<(.*?)>")


def forms() -> list[str]:
    return Path(__file__).with_suffix(".txt").read_text("utf-8").strip().split("\n\n")[1:]


def blocks(form: str) -> Iterator[Block]:
    for is_table, lines in groupby(re.sub("[{}<>]", "", form).split("\n"), lambda x: "|" in x):
        if is_table:
            yield [line.replace("\\n", "\n").split("|") for line in lines]
        else:
            yield from lines


def as_word(form: str, style: str | None = "Table Grid") -> bytes:
    document = docx.Document()
    for block in blocks(form):
        if isinstance(block, str):
            document.add_paragraph(block)
            continue
        table = document.add_table(len(block), len(block[0]), style)
        for row, texts in zip(table.rows, block, strict=True):
            for cell, text in zip(row.cells, texts, strict=True):
                cell.text = text
    document.save(file := io.BytesIO())
    return file.getvalue()


def as_pdf(form: str, style: str | None) -> bytes:
    return programs.converted(as_word(form, style), "docx", "pdf")


def as_page(form: str, table: str, row: str, cell: str) -> bytes:
    def said(text: str) -> str:
        return html.escape(text).replace("\n", "<br>")

    page = ""
    for block in blocks(form):
        if isinstance(block, str):
            page += f"<p>{said(block)}</p>"
        else:
            rows = (row.format("".join(cell.format(said(x)) for x in each)) for each in block)
            page += table.format("".join(rows), columns=len(block[0]))
    return page.encode()


GRID = "<div style='display: grid; grid-template-columns: repeat({columns}, 1fr)'>{}</div>"
FILES: dict[str, Callable[[str], bytes]] = {
    "table.docx": as_word,
    "table.html": partial(as_page, table="<table>{}</table>", row="<tr>{}", cell="<td>{}"),
    "grid.html": partial(as_page, table=GRID, row="{}", cell="<div>{}</div>"),
    "ruled.pdf": partial(as_pdf, style="Table Grid"),
    "unruled.pdf": partial(as_pdf, style=None),
}


def learnt(name: str, content: bytes, folder: Path) -> str:
    found = ((name, place, each) for place, each in readers.read(name, io.BytesIO(content)))
    with tempfile.TemporaryFile() as scratch:
        segment = Segment(scratch, found, Report(), Contents(), PSEUDONYMS)
        parts = segment.documents([segment.entries], folder / "tags", 1)
        return "\n".join(x.text for part in parts for _, x in part if isinstance(x, Text))


def mistakes(form: str, text: str) -> tuple[list[str], list[str]]:
    """What was missed, even in a piece that a narrow cell cut off, and what was harmed."""
    cut = [x for x in re.findall(r"(?<![\w/.,-])\w{3,}(?![\w/.,-])", text) if x not in form.split()]
    pieces = set(cut) - set(re.findall(r"\w+", GOES.sub("", form)))

    def is_left(value: str) -> bool:
        is_long_word = value.isalnum() and len(value) > 9
        return value in text or (is_long_word and any(piece in value for piece in pieces))

    missed = list(filter(is_left, GOES.findall(form)))
    return missed, [
        x for x in STAYS.findall(form) if "".join(x.split()) not in "".join(text.split())
    ]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--mistakes", action="store_true", help="print each, with its text")
    arguments = parser.parse_args()
    goes, stays = (len(mark.findall("\n".join(forms()))) for mark in (GOES, STAYS))
    with tempfile.TemporaryDirectory() as scratch:
        for name, write in FILES.items():
            missed = harmed = 0
            for form in forms():
                left, gone = mistakes(form, text := learnt(name, write(form), Path(scratch)))
                missed, harmed = missed + len(left), harmed + len(gone)
                if arguments.mistakes and (left or gone):
                    print(f"    missed {left}, harmed {gone}: {text!r}")
            print(f"{name}: {missed} of {goes} missed, {harmed} of {stays} harmed", flush=True)


if __name__ == "__main__":
    main()
