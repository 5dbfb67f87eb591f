"""A reader drops only what is surely not the writer's text, or else it names the file."""

import io
import subprocess
import sys
from email.message import EmailMessage

import openpyxl
import pytest
from making_files import needs_tesseract, pdf, picture, read_back, saved, words

from splitlap.records.formats import html, json, pdf_layout, readers, threads
from splitlap.records.formats.found import SCANNED
from splitlap.records.formats.pdf import PENNED


@pytest.mark.parametrize(
    ("line", "stays"),
    [
        ("On 3 May 2021 the judge refused our application for costs and wrote:", True),
        ("On 3 May at 10:30 we were put out, and then Venn <v@example.com> wrote:", True),
        ("On 03/05/2021 10:30, the judge wrote:", True),
        ("On 03/05/2021 10:30, Venn refused and wrote:", True),
        ("On 03/05/2021 10:30, bailiffs came and wrote:", True),
        ("On 03/05/2021 10:30, orla venn wrote:", False),
        ("On 3 May 2021, Ann met Bob and Carl wrote:", True),
        ("On May 3, at 4:05 PM, Orla Venn <o@example.com> wrote:", False),
        ("On 3 May 2021, at 16.05, Orla Venn wrote:", False),
        ("El lunes, 3 de mayo de 2021, Orla Venn <o@example.com> escribió:", False),
        ("On page 12, Venn wrote:", True),
        ("On receiving our letter of 3 May 2021, Venn wrote:", True),
        ("On 03/05/2021, the judge wrote:", True),
        ("On 03/05/2021, Venn refused and wrote:", True),
        ("On 03/05/2021, Orla van Venn wrote:", False),
        ("On 03/05/2021 10:30, Orla van Venn wrote:", False),
        ("On Mon, May 3, 2021 at 10:30 a.m. orla venn <orla@example.com> wrote:", False),
        ("Le lun. 3 mai 2021 à 10:30, Orla Venn a écrit :", False),
        ("El lun, 3 may 2021 a las 10:30, Orla Venn escribió:", False),
        ("Am 03.05.21 um 10:30 schrieb Orla Venn:", False),
    ],
)
def test_only_a_date_and_a_name_make_an_attribution(line, stays):
    text, problems = read_back(
        "a.eml", f"Subject: Costs\n\n{line}\n\n> No order.\n\nAppeal.".encode()
    )
    assert text == "Costs\n\n" + f"{line}\n\n" * stays + "Appeal."
    assert problems == [("body", threads.INTRODUCED)] * stays


def numbered(*lines):
    page = b""
    for n in range(12):
        page += words(b"%d" % (n + 1), 50, 680 - 42 * n)
        for at, line in enumerate(lines):
            page += words(line % (97 + n), 80, 680 - 42 * n - 14 * at)
    return pdf(page)


@pytest.mark.parametrize(
    "lines",
    [
        (b"The tenant shall keep part %c in repair and shall not", b"alter part %c."),
        (b"Did you receive letter %c?",),
        (b"A notice of kind %c must be in writing.",),
        (b"Copy of bundle %c",),
    ],
)
def test_numbers_that_each_start_an_item_stay(lines):
    text, problems = read_back("a.pdf", numbered(*lines))
    assert [int(x) for x in text.split() if x.isdecimal()] == [*range(1, 13)]
    assert problems == [("page 1", pdf_layout.LISTED)] * (len(lines) == 1)


def test_numbers_that_are_taken_for_line_numbers_are_named():
    text, problems = read_back("a.pdf", numbered(b"copy of bundle %c"))
    assert "11" not in text and problems == [(None, pdf_layout.NUMBERED)]


@pytest.mark.parametrize(
    ("heading", "outcome"),
    [
        (b"Attendance note of %d May 2021", "kept"),
        (b"Accounts for 202%d", "kept"),
        (b"Invoice 10%d", "named"),
        (b"90%d", "named"),
        (b"Page %d of 3", "dropped"),
    ],
)
def test_a_heading_is_kept_or_named_unless_it_is_its_pages_number(heading, outcome):
    pages = [words(heading % n, y=750) + words(b"Matter %c." % (96 + n)) for n in (1, 2, 3)]
    text, problems = read_back("a.pdf", pdf(*pages))
    assert ((heading % 2).decode() in text) == (outcome == "kept")
    doubts = [(f"page {n}", pdf_layout.DAILY) for n in (1, 2, 3)]
    assert (
        problems == {"kept": doubts, "named": [(None, pdf_layout.RUNNING)], "dropped": []}[outcome]
    )


LINKS = ["<link rel=StyleSheet href='cid:a'>", "<style>@import url(a.css);</style>"]


@pytest.mark.parametrize("link", LINKS)
def test_a_page_is_not_trusted_without_its_style_sheet(link):
    assert read_back("a.html", f"{link}<p id=x>SECRET".encode()) == ("", [(None, html.LINKED)])


@pytest.mark.parametrize("link", LINKS)
def test_nor_is_a_message_that_holds_one_or_its_plain_twin(link):
    message = EmailMessage()
    message["Subject"] = "Rent"
    message.set_content("Note")
    message.add_alternative(f"{link}<p id=x>Note", subtype="html")
    assert read_back("a.eml", bytes(message)) == ("Rent\n\nNote", [(None, html.UNFETCHED)])
    message.get_payload(1).add_related("#x{display:none}", subtype="css", cid="<a>")
    text, problems = read_back("a.mhtml", bytes(message))
    assert text == "Rent" and ("body", html.LINKED) in problems


def test_a_rule_in_a_layer_conceals():
    page = b"<style>@layer base {.old {display:none}}</style><p>Pay.<p class=old>SECRET"
    assert read_back("a.html", page)[0] == "Pay."


@pytest.mark.parametrize("frame", ["%s\n%s", "[%s, %s]", '{"data": [%s, %s]}'])
@pytest.mark.parametrize(
    "twice",
    [
        '{"text": "One.", "text": "Two."}',
        '{"messages": [{"role": "user", "content": "One?", "content": "Two?"}]}',
    ],
)
def test_a_repeated_key_that_would_lose_text_costs_its_row_and_is_named(frame, twice):
    content = frame % (twice, '{"id": 1, "id": 2, "text": "Kept.", "text": "Kept."}')
    text, [(_, why)] = read_back("a.json", content.encode())
    assert (text, why) == ("Kept.", json.TWICE)


def test_a_cell_that_is_merged_down_belongs_to_each_of_its_rows():
    book = openpyxl.Workbook()
    for row in ["instruction", "input", "output"], ["Say", "Rent", "May"], [None, "Fee", "June"]:
        book.active.append(row)
    book.active.merge_cells("A2:A3")
    found = [str(each) for _, each in readers.read("a.xlsx", io.BytesIO(saved(book.save)))]
    assert "June" in found[1] and found[1].count("Say") == 1


@needs_tesseract
def test_text_under_a_whole_pages_picture_is_read_only_if_the_picture_shows_it():
    text = words(b"The rent is due on Friday") + words(b"and we shall pay it then.", y=580)
    other = b"".join(words(b"Nothing here matches what is under it.", 30, y) for y in (600, 580))

    def under_a_scan_of(shown):
        return read_back("a.pdf", pdf(text + picture(shown)))

    said, problems = under_a_scan_of(text)
    assert " ".join(said.split()) == "The rent is due on Friday and we shall pay it then."
    assert problems == [("page 1", PENNED)]
    assert under_a_scan_of(other) == ("", [("page 1", SCANNED)])


def test_a_worker_ends_with_its_office():
    office = (
        "import os; from splitlap.records import workers; workers.IDLE_SECONDS = 400;"
        "pool = workers._new_pool(1); print(pool.submit(abs, -7).result(), flush=True); os._exit(0)"
    )
    # The worker shares its office's standard error, which stays open for as long as it lives.
    ended = subprocess.run([sys.executable, "-c", office], capture_output=True, timeout=120)
    assert ended.stdout == b"7\n"
