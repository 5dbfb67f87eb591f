"""Text that a reader should leave out, though it resembles the file's own."""

import pypdfium2 as pdfium
import pytest
from making_files import pdf, read_back, words

from splitlap.records.formats.found import CONCEALED

still_learnt = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the reader takes it for the file's own text"
)


@pytest.mark.parametrize(
    ("footer", "first"),
    [
        (b"Bundle %d", 1651),
        (b"Bundle, page %d    March 2021", 1),
        (b"Bundle, page %d", 2001),
        pytest.param(b"Bundle %d", 2001, marks=still_learnt),
        pytest.param(b"Bundle %d    March 2021", 1, marks=still_learnt),
    ],
)
def test_a_footer_whose_page_number_resembles_part_of_a_date_is_dropped(footer, first):
    bodies = b"The rent is due.", b"We wrote twice.", b"Nothing came.", b"So we sued."
    pages = (words(body) + words(footer % n, y=30) for n, body in enumerate(bodies, first))
    assert "Bundle" not in read_back("a.pdf", pdf(*pages))[0]


@pytest.mark.parametrize("link", [b"v.", b"vs. \\)", pytest.param(b"In re", marks=still_learnt)])
def test_line_numbers_beside_a_caption_are_dropped(link):
    caption = b"SUPERIOR COURT|ORLA VENN,|Plaintiff,|%b|ACME HOLDINGS,|Defendant.|COMPLAINT" % link
    caption = b"Ashby LLP|Attorneys at Law|Main Street|Fresno|For Plaintiff|" + caption
    lines = enumerate(caption.split(b"|"), 1)
    page = (words(b"%d" % n, 40, 700 - 24 * n) + words(x, 90, 700 - 24 * n) for n, x in lines)
    assert not any(map(str.isdigit, read_back("a.pdf", pdf(b"".join(page)))[0]))


@pytest.mark.parametrize(
    "sender",
    [
        "orla venn",
        "Housing and Benefits Team",
        "Orla Venn on behalf of the Housing Team <o@example.com>",
        pytest.param("Housing benefits team", marks=still_learnt),
    ],
)
def test_an_attribution_is_dropped_however_its_sender_is_spelt(sender):
    body = f"Thanks.\n\nOn 03/05/2021 10:30, {sender} wrote:\n> The keys are here."
    message = f"From: a@example.com\nSubject: Keys\n\n{body}"
    assert read_back("a.eml", message.encode())[0] == "Keys\n\nThanks."


def picture(content, clip=b"0 0 612 792", height=792):
    """Of the foot of a page."""
    pixels = pdfium.PdfDocument(pdf(content))[0].render(2, grayscale=True).to_numpy()
    image = b"BI /W 1224 /H %d /BPC 8 /CS /G ID %b EI" % (2 * height, bytes(pixels[-2 * height :]))
    return b"q %b re W n 612 0 0 %d 0 0 cm %b Q " % (clip, height, image)


OFFER, OTHER = words(b"The SECRET offer stands"), words(b"Nothing here is that offer", 30)


@pytest.mark.parametrize("text_first", [False, True])
@pytest.mark.parametrize(("cover", "stays"), [(OTHER, False), (OFFER, True)], ids=["other", "own"])
def test_a_scans_recognised_text_is_left_out_under_another_pages_picture(cover, stays, text_first):
    scan = [picture(OFFER), b"3 Tr " + OFFER][:: -1 if text_first else 1]
    text, problems = read_back("a.pdf", pdf(b"".join(scan) + picture(cover)))
    assert ("SECRET" in text) == stays and problems


@pytest.mark.parametrize("size", [{"height": 620}, {"clip": b"0 0 612 620"}], ids=str)
def test_a_picture_over_part_of_a_scan_costs_only_that_part(size):
    both = words(b"The rent is due.", y=660) + OFFER
    text, problems = read_back(
        "a.pdf", pdf(picture(both) + b"3 Tr " + both + picture(OTHER, **size))
    )
    assert text == "The rent is due." and ("page 1", CONCEALED) in problems


def test_roughly_placed_recognised_text_stays_under_its_only_picture():
    page = b"3 Tr " + words(b"The SECRET offer stands", 54) + picture(OFFER)
    assert read_back("a.pdf", pdf(page))[0] == "The SECRET offer stands"


@pytest.mark.parametrize("place", [b"400 0 0 200 20 500", b"612 0 0 792 0 0"])
def test_a_cropped_picture_covers_what_is_under_it_and_no_more(place):
    stripes = b"BI /W 400 /H 1 /BPC 8 /CS /G ID %b EI" % (b"\x10\xf0" * 200)
    page = words(b"The rent is due.", y=660) + OFFER + b"40 590 250 30 re W n %b cm " % place
    text, problems = read_back("a.pdf", pdf(page + stripes))
    assert text == "The rent is due." and ("page 1", CONCEALED) in problems
