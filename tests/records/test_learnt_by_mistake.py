"""Text that a reader should leave out, though it resembles the file's own."""

import pypdfium2 as pdfium
import pytest
from making_files import compound_file, needs_tesseract, pdf, picture, read_back, words

from splitlap.records.formats.found import COMMENTS, CONCEALED
from splitlap.records.formats.pdf_layout import DAILY, LISTED
from splitlap.records.formats.threads import INTRODUCED


def with_margins(line, first, y):
    bodies = b"The rent is due.", b"We wrote twice.", b"Nothing came.", b"So we sued."
    pages = (words(body) + words(line % n, y=y) for n, body in enumerate(bodies, first))
    return read_back("a.pdf", pdf(*pages))


FOOT, HEAD = 30, 750


@pytest.mark.parametrize(
    ("footer", "first", "y"),
    [
        (b"Bundle %d", 1651, FOOT),
        (b"Bundle, page %d    March 2021", 1, FOOT),
        (b"Bundle, page %d", 2001, FOOT),
        (b"Bundle %d    March 2021", 1, FOOT),
        (b"Bundle %d", 1898, HEAD),
        (b"Bundle %d", 2001, HEAD),
        (b"Bundle %d", 2001, FOOT),
        (b"Bundle JA-%d", 2001, FOOT),
        (b"Bundle %d March 2021", 30, HEAD),
    ],
)
def test_a_footer_whose_page_number_resembles_part_of_a_date_is_dropped(footer, first, y):
    assert "Bundle" not in with_margins(footer, first, y)[0]


@pytest.mark.parametrize(
    ("line", "first", "y"),
    [
        (b"Budget %d", 2019, HEAD),
        (b"Budget %d", 2019, FOOT),
        (b"Visits to the ER %d", 2001, HEAD),
        (b"Hartford, CT %d", 2001, HEAD),
        (b"Bundle %d March 2021", 1, FOOT),
        (b"Diary %d    May 2021", 1, HEAD),
        (b"Signed %d May 2021", 1, FOOT),
        (b"Signed May %d, 2021", 28, FOOT),
        (b"Signed %d/5/21", 1, FOOT),
        (b"Signed 1 May %d", 2019, FOOT),
        (b"Arrears for %d", 2019, FOOT),
    ],
)
def test_days_and_years_that_go_up_with_the_pages_stay_and_are_named(line, first, y):
    text, problems = with_margins(line, first, y)
    assert text.count(line[:5].decode()) == 4
    assert problems == [(f"page {n}", DAILY) for n in (1, 2, 3, 4)]


def beside_numbers(lines):
    lines = b"Ashby LLP|Attorneys at Law|Main Street|Fresno|For Plaintiff|" + lines
    lines = enumerate(lines.split(b"|"), 1)
    page = (words(b"%d" % n, 40, 700 - 24 * n) + words(x, 90, 700 - 24 * n) for n, x in lines)
    return read_back("a.pdf", pdf(b"".join(page)))


@pytest.mark.parametrize(
    "lines",
    [
        *(
            b"SUPERIOR COURT|ORLA VENN,|Plaintiff,|%b|ACME HOLDINGS,|Defendant.|COMPLAINT" % link
            for link in (b"v.", b"vs. \\)", b"In re")
        ),
        b"SUPERIOR COURT|Orla Venn|v.|Acme Holdings|COMPLAINT",
        b"SUPERIOR COURT|In the Matter of|Orla Venn|PETITION",
        b"BANKRUPTCY COURT|In re ACME|HOLDINGS, INC.,|Debtor.|MOTION",
    ],
)
def test_line_numbers_beside_a_caption_are_dropped(lines):
    assert not any(map(str.isdigit, beside_numbers(lines)[0]))


@pytest.mark.parametrize(
    "lines",
    [b"Plaintiff,|Defendant.|In re Acme|Venn v. Acme", b"SERVICE LIST|Orla Venn|Mill Road|Fresno"],
)
def test_numbers_that_may_be_a_lists_stay_and_are_named(lines):
    text, problems = beside_numbers(lines)
    assert "9" in text and problems == [("page 1", LISTED)]


def reply(sender, to):
    body = f"Thanks.\n\nOn 03/05/2021 10:30, {sender} wrote:\n> The keys are here."
    return read_back("a.eml", f"To: {to}\nSubject: Keys\n\n{body}".encode())[0]


@pytest.mark.parametrize(
    ("sender", "to"),
    [
        ("orla venn", "orla venn <o@example.com>"),
        ("Housing and Benefits Team", ""),
        ("Orla Venn on behalf of the Housing Team <o@example.com>", ""),
        ("Housing benefits team", "Housing benefits team <h@example.com>"),
        ("Housing benefits\nteam", 'b@example.com,\n "Housing benefits team" <h@example.com'),
        ("the rent office", "=?utf-8?q?the_rent_office?= <h@example.com>"),
    ],
)
def test_an_attribution_is_dropped_however_its_sender_is_spelt(sender, to):
    assert reply(sender, to) == "Keys\n\nThanks."


def test_a_sentence_that_only_mentions_a_recipient_stays():
    assert "we rang" in reply("we rang and the rent office", "the rent office <h@example.com>")


def test_outlook_also_names_the_recipients():
    body = "Thanks.\n\nOn 03/05/2021 10:30, Housing benefits team wrote:\n> The keys are here."
    parts = {"1000": body, "0E04": "Orla Venn; Housing benefits team\0"}
    streams = {f"__substg1.0_{key}001F": text.encode("utf-16-le") for key, text in parts.items()}
    message = compound_file({"__properties_version1.0": bytes(32), **streams})
    assert read_back("a.msg", message)[0] == "Thanks."


@pytest.mark.parametrize("who", ["rent office", "tenant angrily", "Venn peevishly", "lessee"])
def test_words_in_lower_case_are_kept_and_named_unless_a_header_shows_a_name(who):
    rest = f" <a@b>\n\nThanks.\n\nOn 03/05/2021 10:30, {who} wrote:\n> The keys are here."
    text, problems = read_back("a.eml", f"From: Ann{rest}".encode())
    assert who in text and problems == [("body", INTRODUCED)]
    assert read_back("a.eml", f"From: {who}{rest}".encode()) == ("Thanks.", [])


OFFER, OTHER = words(b"The SECRET offer stands"), words(b"Nothing here is that offer", 30)


@pytest.mark.parametrize("text_first", [False, True])
@pytest.mark.parametrize(("cover", "stays"), [(OTHER, False), (OFFER, True)], ids=["other", "own"])
@needs_tesseract
def test_a_scans_recognised_text_is_left_out_under_another_pages_picture(cover, stays, text_first):
    scan = [picture(OFFER), b"3 Tr " + OFFER][:: -1 if text_first else 1]
    text, problems = read_back("a.pdf", pdf(b"".join(scan) + picture(cover)))
    assert ("SECRET" in text) == stays and problems


@pytest.mark.parametrize("size", [{"height": 620}, {"clip": b"0 0 612 620"}], ids=str)
@needs_tesseract
def test_a_picture_over_part_of_a_scan_costs_only_that_part(size):
    both = words(b"The rent is due.", y=660) + OFFER
    text, problems = read_back(
        "a.pdf", pdf(picture(both) + b"3 Tr " + both + picture(OTHER, **size))
    )
    assert text == "The rent is due." and ("page 1", CONCEALED) in problems


@pytest.mark.parametrize("is_scan_kept", [True, False], ids=["laid on", "in its place"])
@needs_tesseract
def test_a_word_is_left_out_under_a_picture_that_changes_only_that_word(is_scan_kept):
    scan = picture(OFFER) * is_scan_kept
    page = scan + b"3 Tr " + OFFER + picture(words(b"The public offer stands"))
    text, problems = read_back("a.pdf", pdf(page))
    assert text == "The offer stands" and ("page 1", CONCEALED) in problems


@needs_tesseract
def test_a_scans_coarse_lower_layer_is_not_taken_for_an_earlier_version():
    pixels = pdfium.PdfDocument(pdf(OFFER))[0].render(0.75, grayscale=True).to_numpy()
    blur = b"q 612 0 0 792 0 0 cm BI /W 459 /H 594 /BPC 8 /CS /G ID %b EI Q " % pixels.tobytes()
    text, problems = read_back("a.pdf", pdf(blur + b"3 Tr " + OFFER + picture(OFFER)))
    assert text == "The SECRET offer stands" and ("page 1", CONCEALED) not in problems


@needs_tesseract
def test_roughly_placed_recognised_text_stays_under_its_only_picture():
    page = b"3 Tr " + words(b"The SECRET offer stands", 54) + picture(OFFER)
    assert read_back("a.pdf", pdf(page))[0] == "The SECRET offer stands"


STRIPES = b"BI /W 400 /H 1 /BPC 8 /CS /G ID %b EI" % (b"\x10\xf0" * 200)


@pytest.mark.parametrize(
    ("crop", "place"),
    [
        (b"40 590 250 30 re", b"400 0 0 200 20 500"),
        pytest.param(b"40 590 250 30 re", b"612 0 0 792 0 0", marks=needs_tesseract),
        (b"20 600 m 20 660 300 660 300 600 c 300 560 20 560 20 600 c", b"400 0 0 200 20 550"),
    ],
    ids=["box", "of a whole page", "round"],
)
def test_a_cropped_picture_covers_what_is_under_it_and_no_more(crop, place):
    page = words(b"The rent is due.", y=660) + OFFER + b"%b W n %b cm " % (crop, place)
    text, problems = read_back("a.pdf", pdf(page + STRIPES))
    assert text == "The rent is due." and ("page 1", CONCEALED) in problems


def test_a_footer_that_the_file_marks_as_one_is_dropped_though_it_reads_as_a_date():
    marked = b"/Artifact << /Type /Pagination /Subtype /Footer >> BDC %b EMC "
    pages = [
        words(b"Matter %c." % (96 + n)) + marked % words(b"Venn %d March 2021" % n, y=FOOT)
        for n in (1, 2, 3)
    ]
    text = read_back("a.pdf", pdf(*pages))[0]
    assert "Venn" not in text and text.count("Matter") == 3


@pytest.mark.parametrize("label", [b"Commented [OV1]:", b"Deleted:"])
def test_words_printed_balloons_are_left_out(label):
    page = words(b"The rent is due on the first day", size=9) + words(b"of May.", y=589, size=9)
    pane = words(label + b" we would", 430, 601, 6) + words(b"settle for less", 430, 593, 6)
    text, problems = read_back("a.pdf", pdf(page + pane))
    assert (text, problems) == ("The rent is due on the first day of May.", [("page 1", COMMENTS)])


def test_a_tables_column_is_no_pane_of_balloons():
    page = words(b"Clause 4") + words(b"Deleted: by consent", 400)
    assert "consent" in read_back("a.pdf", pdf(page))[0]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it looks like a printed balloon")
def test_a_column_in_small_letters_is_no_pane_of_balloons():
    page = words(b"Clause 4", size=9) + words(b"Deleted: by consent", 400, size=6)
    assert "consent" in read_back("a.pdf", pdf(page))[0]


def test_an_attribution_with_a_name_in_lower_case_is_dropped():
    mail = b"Subject: Costs\n\nOn 03/05/2021 10:30, john smith wrote:\n> No order.\n\nAppeal."
    assert "wrote" not in read_back("a.eml", mail)[0]
