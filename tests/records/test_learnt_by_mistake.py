"""Text that a reader should leave out, though it resembles the file's own."""

import pypdfium2 as pdfium
import pytest
from making_files import pdf, read_back, words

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


@still_learnt
def test_a_scans_recognised_text_is_left_out_under_another_pages_picture():
    def picture(content):
        pixels = pdfium.PdfDocument(pdf(content))[0].render(2, grayscale=True).to_numpy()
        return b"q 612 0 0 792 0 0 cm BI /W 1224 /H 1584 /BPC 8 /CS /G ID %b EI Q " % bytes(pixels)

    secret, other = words(b"The SECRET offer stands"), words(b"Nothing here is that offer", 30)
    page = picture(secret) + b"3 Tr " + secret + picture(other)
    assert "SECRET" not in read_back("a.pdf", pdf(page))[0]
