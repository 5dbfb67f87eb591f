"""A PDF's text under a cover with a label on it, so that the drawn page is not blank there."""

import io

import pypdf
import pytest
from making_files import needs_tesseract, pdf, picture, read_back, saved, words
from pypdf.generic import DecodedStreamObject, DictionaryObject, NameObject

from splitlap.records.formats.found import CONCEALED

LINE = words(b"It was Brandt who rang.")  # "Brandt" runs from 100.4 to 143.6
STRIPES = b"".join(b"%d 594 1 18 re f " % x for x in range(99, 145, 2))
LABELLED = b"0 g 98 594 48 18 re f 1 g " + STRIPES
AREA = b"/Rect [98 594 146 612]"


def image(width, height, pixels):
    return b"BI /W %d /H %d /BPC 8 /CS /G ID %b EI Q " % (width, height, pixels)


SCAN = pytest.param(picture(LINE) + b"3 Tr " + LINE + b"0 Tr ", marks=needs_tesseract)
PAGES = pytest.mark.parametrize("page", [LINE, SCAN], ids=["typed", "scanned"])
LABEL = image(24, 1, b"\x10\xf0" * 12)


def annotated(page, kind, drawing):
    writer = pypdf.PdfWriter(io.BytesIO(pdf(page, annotations=[b"/Subtype /%b %b" % (kind, AREA)])))
    states = b"<< /ExtGState << /Faint << /ca 0.3 >> /Marker << /BM /Multiply >> >> >>"
    head = b"<< /Subtype /Form /BBox [98 594 146 612] /Resources %b >>" % states
    look = DecodedStreamObject()
    look.update(DictionaryObject.read_from_stream(io.BytesIO(head), None))
    look.set_data(drawing)
    annotation = writer.pages[0]["/Annots"][0].get_object()
    annotation[NameObject("/AP")] = DictionaryObject({NameObject("/N"): writer._add_object(look)})
    return saved(writer.write)


def assert_is_left_out(content):
    text, problems = read_back("a.pdf", content)
    assert text == "It was who rang." and ("page 1", CONCEALED) in problems


@PAGES
@pytest.mark.parametrize("kind", [b"FreeText", b"Stamp", b"Square"])
def test_text_under_a_labelled_annotation_is_left_out(page, kind):
    assert_is_left_out(annotated(page, kind, LABELLED))


@pytest.mark.parametrize("is_listed", [True, False])
def test_text_under_a_button_is_left_out(is_listed):
    content = annotated(LINE, b"Widget /FT /Btn /Ff 65536 /T (a)", LABELLED)
    assert_is_left_out(content if is_listed else content.replace(b"/AcroForm", b"/LostForm"))


@pytest.mark.parametrize(("background", "stays"), [(b"/MK << /BG [1 1 1] >>", False), (b"", True)])
def test_a_field_covers_text_only_if_it_has_a_background(background, stays):
    field = b"/Subtype /Widget /FT /Tx /T (a) /V (Venn) /DA (/Helv 9 Tf 0 g) " + background + AREA
    text, _ = read_back("a.pdf", pdf(LINE, annotations=[field]))
    assert "Venn" in text and ("Brandt" in text) == stays


def test_a_see_through_text_box_covers_nothing():
    box = b"/Subtype /FreeText /C [1 1 0] /CA 0.2 /Contents (Noted) " + AREA
    assert "Brandt" in read_back("a.pdf", pdf(LINE, annotations=[box]))[0]


def test_a_text_box_that_the_viewer_fills_covers_text_and_gives_its_own():
    box = b"/Subtype /FreeText /C [1 1 1] /Contents (HIDDEN) " + AREA
    text, problems = read_back("a.pdf", pdf(LINE, annotations=[box]))
    assert "HIDDEN" in text and "Brandt" not in text and ("page 1", CONCEALED) in problems


@PAGES
@pytest.mark.parametrize(
    "drawing",
    [
        b"/Faint gs 98 594 48 18 re f",
        b"/Marker gs 1 1 0 rg 98 594 48 18 re f",
        b"99 595 46 16 re S",
    ],
    ids=["see-through", "highlighter", "frame"],
)
def test_text_that_shows_through_an_annotation_stays(page, drawing):
    text, problems = read_back("a.pdf", annotated(page, b"Stamp", drawing))
    assert text == "It was Brandt who rang." and ("page 1", CONCEALED) not in problems


@PAGES
@pytest.mark.parametrize(
    "cover",
    [
        b"q 46 4 -2 20 100 591 cm " + LABEL,
        b"100 591 m 146 595 l 144 615 l 98 611 l f 1 g " + STRIPES,
    ],
    ids=["picture", "shape"],
)
def test_text_under_a_tilted_box_is_left_out(page, cover):
    assert_is_left_out(pdf(page + cover))


def test_text_beside_a_tilted_box_stays():
    cover = b"40 540 m 300 590 l 296 610 l 36 560 l f"
    assert read_back("a.pdf", pdf(LINE + cover)) == ("It was Brandt who rang.", [])


@PAGES
@needs_tesseract
def test_text_under_a_patch_of_a_see_through_layer_is_left_out(page):
    clear = b"\xff" * 306
    patch = clear[:49] + b"\x10\xf0" * 12 + clear[73:]
    layer = image(306, 88, clear * 20 + patch * 2 + clear * 66)
    keyed = layer.replace(b"/BPC", b"/Mask [255 255] /BPC")
    assert_is_left_out(pdf(page + b"q 612 0 0 792 0 0 cm " + keyed))
