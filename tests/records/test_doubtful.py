"""Each place that can be read in two ways is named, and `--skip-doubtful` leaves out just that."""

import tempfile

import docx
import pytest
from making_files import needs_libreoffice, pdf, read_back, saved, words
from test_printed_forms import ANSWERS, ASKED, EMPTY, PROSE, add_table

from splitlap.records.contents import Contents
from splitlap.records.document import strings
from splitlap.records.doubtful import LEFT_OUT
from splitlap.records.folder import list_files, read_listed
from splitlap.records.formats.columns import UNHEADED
from splitlap.records.formats.found import CHECK
from splitlap.records.formats.pdf_ligatures import UNMENDED
from splitlap.records.formats.pdf_tables import FRAMED
from splitlap.records.formats.pdf_ticks import SWATCHES
from splitlap.records.formats.programs import converted
from splitlap.records.pseudonyms.options import Privacy
from splitlap.records.report import Report
from splitlap.records.segment import Segment


def learnt(folder, files, skip_doubtful=True):
    for name, content in files.items():
        (folder / name).write_bytes(content)
    report, privacy = Report(), Privacy(keep_names=True, skip_doubtful=skip_doubtful)
    found = read_listed(list_files(folder, report, None), report, (), 1)
    with tempfile.TemporaryFile() as scratch:
        segment = Segment(scratch, found, report, Contents(), privacy)
        parts = segment.documents([segment.entries], folder / "tags", 1)
        said = [text for part in parts for _, each in part for _, text in strings(each)]
    return "\n".join(said), report


PAGES = pdf(words(b"The rent is due."), words(b"We gave no>ce in May."), words(b"It was paid."))
TABLE = b"<table><tr><td colspan=2>Child<td>Born<td>School<tr><td>first<td colspan=3>2014, none"
MAIL = b"From a@b.org Mon May  3 10:00:00 2021\nSubject: %b\n\n%b\n\n"
WROTE = b"On 03/05/2021 10:30, Housing benefits team wrote:\n> No.\n\nAppeal."
CASES = {
    "a.pdf": (PAGES, "page 2", ["The rent is due.", "It was paid."], "no>ce"),
    "a.html": (
        b"<p>Before.</p>%b</table><p>After." % TABLE,
        "table 1",
        ["Before.", "After."],
        "2014",
    ),
    "a.csv": (
        b"prompt,completion,id\nWhen?,Today,1\nHow much?,It is $1,250\nWhere?,Here,3\n",
        "3",
        ["Today", "Here"],
        "It is $1",
    ),
    "a.mbox": (
        MAIL % (b"Rent", b"It is paid.") + MAIL % (b"Keys", WROTE),
        "message 2",
        ["It is paid."],
        "wrote",
    ),
}


@pytest.mark.parametrize("name", CASES)
def test_only_the_marked_place_is_left_out(tmp_path, name):
    content, place, sure, doubtful = CASES[name]
    text, report = learnt(tmp_path, {name: content}, skip_doubtful=False)
    assert doubtful in text and "to be checked" in str(report)
    text, report = learnt(tmp_path, {name: content})
    assert doubtful not in text and all(each in text for each in sure)
    why, where = next((x, y) for x, y in report.skipped[name].items() if x.startswith(LEFT_OUT))
    assert place in where.places[0] and why.removeprefix(LEFT_OUT) + CHECK not in str(report)


def test_a_word_files_doubtful_table_is_left_out_and_its_other_table_stays(tmp_path):
    add_table(document := docx.Document(), ["Rent|Due", "90|May"])
    document.add_paragraph("Between.")
    add_table(document, ["Child||Born|School", "first|2014||"])
    document.tables[1].cell(0, 0).merge(document.tables[1].cell(0, 1))
    document.tables[1].cell(1, 1).merge(document.tables[1].cell(1, 3))
    assert read_back("a.docx", content := saved(document.save))[1] == [("table 2", UNHEADED)]
    assert learnt(tmp_path, {"a.docx": content})[0].strip() == "Rent\tDue\n90\tMay\nBetween."


def test_a_file_that_is_all_doubtful_counts_as_skipped(tmp_path):
    text, report = learnt(tmp_path, {"a.html": TABLE, "b.txt": b"Kept."})
    assert text == "Kept." and "Read 1 document from 1 file.\nSkipped 1 file:" in str(report)


@pytest.mark.parametrize(
    "boxes",
    [
        EMPTY + b"q .5 0 0 rg 110 599 10 10 re B Q ",
        b"50 599 10 10 re B 110 599 10 10 re B ",
    ],
    ids=["legend", "all ticked"],
)
def test_boxes_that_may_be_a_legend_are_named(boxes):
    assert read_back("a.pdf", pdf(boxes + ANSWERS))[1] == [("page 1", SWATCHES)]


def test_a_lone_sign_that_may_be_a_ligature_is_named():
    assert read_back("a.pdf", PAGES)[1] == [("page 2", UNMENDED)]


NUMBERED = "\n".join(f"{n:2}  {x}" for n, x in enumerate(ASKED.split("\n") * 4, 1))


@needs_libreoffice
@pytest.mark.parametrize(
    ("row", "is_named"),
    [
        (f"{ASKED}|{ASKED}", True),
        (f"{PROSE}\n{PROSE}|{PROSE}\n{PROSE}|{PROSE}", True),
        (f"{NUMBERED}|{NUMBERED}", True),
        ("Born:\nPIN:|03/11/1971\n7302", False),
    ],
    ids=["two sides", "three", "numbered", "form"],
)
def test_a_frame_that_is_read_across_is_named(row, is_named):
    add_table(document := docx.Document(), [row])
    _, problems = read_back("a.pdf", converted(saved(document.save), "docx", "pdf"))
    assert (("page 1", FRAMED) in problems) == is_named
