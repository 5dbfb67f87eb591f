"""A PDF gives the prose that a person sees, in the order in which they read it."""

import io
import re

import pypdf
import pytest
from making_files import SCAN, needs_tesseract, pdf, picture, read_back, saved, words
from pypdf.generic import DecodedStreamObject, DictionaryObject, NameObject
from spellchecker import SpellChecker

from splitlap.records.formats import scans
from splitlap.records.formats.columns import UNHEADED
from splitlap.records.formats.found import CONCEALED, SCANNED
from splitlap.records.formats.pdf import EMPTY, UNMAPPED
from splitlap.records.formats.pdf_ligatures import mended
from splitlap.records.formats.pdf_tables import UNPARTED, WRAPPED

# In Courier each letter is 7.2 points wide, so "Brandt" runs from 100.4 to 143.6.
LINE = words(b"It was Brandt who rang.")
BOX = b"99 596 46 14 re f "
AREA = b"/Rect [99 596 145 610] /QuadPoints [99 610 145 610 99 596 145 596]"
AROUND = words(b"It was") + words(b"who rang.", x=151)
NAME = words(b"Brandt", x=100)
CONCEALING = {
    "black box": pdf(LINE + BOX),
    "black box beneath": pdf(BOX + LINE),
    "white box": pdf(LINE + b"1 g " + BOX),
    "thick stroke": pdf(LINE + b"14 w 99 603 m 145 603 l S"),
    "black picture": pdf(LINE + b"46 0 0 14 99 596 cm BI /W 1 /H 1 /BPC 8 /CS /G ID \0 EI"),
    "white ink": pdf(AROUND + b"1 g " + NAME),
    "invisible": pdf(AROUND + b"3 Tr " + NAME),
    "invisible on other text": pdf(AROUND + b"3 Tr " + words(b"Brandt", y=601)),
    "under a photo": pdf(LINE + b"46 0 0 14 99 596 cm BI /W 24 /H 1 /BPC 1 /CS /G ID UUU EI"),
    "too small to read": pdf(
        words(b"It was") + words(b"Brandt", 98, size=1) + words(b"who rang.", 106)
    ),
    "clipped": pdf(AROUND + b"0 0 9 9 re W n " + NAME),
    "off the page": pdf(AROUND + words(b"Brandt", x=700)),
    "struck": pdf(LINE + b"100 603.5 m 144 603.5 l S"),
    "struck at a slope": pdf(LINE + b"100 601 m 144 605 l S"),
    "struck by a reviewer": pdf(LINE, annotations=[b"/Subtype /StrikeOut " + AREA]),
    "marked for redaction": pdf(LINE, annotations=[b"/Subtype /Redact " + AREA]),
    "black highlighter": pdf(LINE, annotations=[b"/Subtype /Highlight /C [0 0 0] " + AREA]),
    "drawn box": pdf(LINE, annotations=[b"/Subtype /Square /IC [0 0 0] /Rect [98 595 146 611]"]),
    "turned page": pdf(LINE + BOX, rotation=90),
}
HARMLESS = {
    "underline": pdf(LINE + b"100 598 m 144 598 l S"),
    "steep line": pdf(LINE + b"40 560 m 74 646 l S"),
    "see-through box": pdf(LINE + b"/Faint gs " + BOX),
    "frame": pdf(LINE + b"99 596 46 14 re S"),
    "shading": pdf(b"0.8 g " + BOX + b"0 g " + LINE),
    "white on black": pdf(AROUND + BOX + b"1 g " + NAME),
    "highlighter": pdf(LINE, annotations=[b"/Subtype /Highlight /C [1 1 0] " + AREA]),
    "watermark": pdf(LINE + b"0.8 g 0.7 0.7 -0.7 0.7 0 0 cm " + words(b"DRAFT", 400, 0, 60)),
    "sideways": pdf(b"0 1 -1 0 700 0 cm " + LINE, rotation=90),
}


def column(text, x=50, top=600, step=14):
    return b"".join(words(line, x, top - step * n) for n, line in enumerate(text.split(b"|")))


@pytest.mark.parametrize("how", CONCEALING)
def test_concealed_words_are_left_out_and_reported(how):
    assert read_back("a.pdf", CONCEALING[how]) == ("It was who rang.", [("page 1", CONCEALED)])


@pytest.mark.parametrize("how", HARMLESS)
def test_decoration_conceals_nothing(how):
    assert read_back("a.pdf", HARMLESS[how]) == ("It was Brandt who rang.", [])


@pytest.mark.parametrize("page", [LINE + BOX, BOX + LINE])
def test_a_label_on_a_box_does_not_reveal_what_is_under_it(page):
    text, _ = read_back("a.pdf", pdf(page + b"1 g " + words(b"HIDDEN", x=100)))
    assert text == "It was HIDDEN who rang."


@needs_tesseract
def test_a_recognised_scan_is_read_except_where_it_is_inked_out():
    assert read_back("a.pdf", pdf(picture(LINE) + BOX + b"3 Tr " + LINE))[0] == "It was who rang."


def test_scans_are_named_even_with_a_stamp():
    stamp = words(b"Case 1:26-cv-7 Document 7 Filed 03/04/26 Page 2 of 4", y=770)
    pages = words(b"One"), SCAN + stamp + words(b"RECEIVED 4 May"), b"", words(b"Four")
    assert read_back("a.pdf", pdf(*pages)) == (
        "One\nFour",
        [("page 2", SCANNED), ("page 3", EMPTY)],
    )


def test_a_file_that_only_forbids_printing_opens():
    assert read_back("a.pdf", pdf(words(b"Opens"), password="")) == ("Opens", [])


def test_a_line_with_an_unnamed_letter_is_left_out_whole():
    page = column(rb"The of\001ce closed.|It was late.")
    assert read_back("a.pdf", pdf(page)) == ("It was late.", [("page 1", UNMAPPED)])


@pytest.mark.parametrize(
    ("font", "said"), [(b"GlyphLessFont", "Wałęsa\u2019s"), (b"Courier", "\u201cIt\u201d\u2014€5")]
)
def test_a_font_that_maps_all_codes_to_themselves_is_read(font, said, monkeypatch):
    monkeypatch.setattr(scans, "shown", lambda _, found: [True] * len(found))  # the ink is stripes
    shown = f"{said} is due.".encode("utf-16-be").hex().encode()
    ink = b"".join(b"%d 596 1 14 re f " % x for x in range(50, 170, 2))
    page = SCAN + ink + b"3 Tr BT /F1 12 Tf 50 600 Td <%b> Tj ET " % shown
    assert in_font(font, page) == f"{said} is due."


def in_font(font, page):
    writer = pypdf.PdfWriter(io.BytesIO(pdf(page)))
    entries = b"""<< /Subtype /Type0 /BaseFont /%b /Encoding /Identity-H
        /DescendantFonts [<< /Subtype /CIDFontType2 /BaseFont /%b /DW 600 >>] >>"""
    named = DictionaryObject.read_from_stream(io.BytesIO(entries % (font, font)), None)
    (codes := DecodedStreamObject()).set_data(b"1 beginbfrange <0000> <FFFF> <0000> endbfrange")
    named[NameObject("/ToUnicode")] = writer._add_object(codes)
    writer.pages[0]["/Resources"]["/Font"][NameObject("/F1")] = named
    return read_back("a.pdf", saved(writer.write))[0]


@needs_tesseract
def test_words_that_tesseract_fitted_with_their_spaces_stay_one_paragraph():
    lines = (
        "The tenant has paid no rent",
        "for months and owes us most",
        "of 1200 pounds since May.",
    )
    drawn, layer = b"", b"3 Tr "
    for y, line in zip((600, 585, 570), lines, strict=True):
        drawn += words(line.encode(), y=y)
        for word in re.finditer(r"\S+ ", f"{line} "):
            codes = word[0].encode("utf-16-be").hex().encode()
            place = 100 - 100 / len(word[0]), 50 + 7.2 * word.start(), y
            layer += b"BT /F1 12 Tf %f Tz %f %d Td <%b> Tj ET " % (*place, codes)
    assert in_font(b"GlyphLessFont", picture(drawn) + layer) == " ".join(lines)


def test_letters_that_are_drawn_one_by_one_make_words_on_a_page_of_short_wide_rows():
    cells = [(b"Rent", x, y) for y in (600, 590, 580) for x in (50, 500)]
    letters = (words(b"%c" % c, x + 6 * n, y, 10) for s, x, y in cells for n, c in enumerate(s))
    assert read_back("a.pdf", pdf(b"".join(letters)))[0].split() == ["Rent"] * 6


def test_a_cross_under_yes_differs_from_one_under_no():
    table = words(b"Question") + words(b"Yes", 250) + words(b"No", 400) + words(b"Insured", y=585)
    yes, no = (read_back("a.pdf", pdf(table + words(b"X", x, 585)))[0] for x in (250, 400))
    assert (yes, no) == ("Question Yes No\nInsured X", "Question\tYes\tNo\nInsured\t\tX")


def table(*rows):
    """Each row gives its cells by their left edges."""
    cells = (words(text, x, 600 - 15 * n) for n, row in enumerate(rows) for x, text in row.items())
    return b"".join(cells)


HEAD = {50: b"Item", 200: b"Debit", 350: b"Credit"}


@pytest.mark.parametrize(
    ("pages", "shown"),
    [
        ([[HEAD, {50: b"Rent", 280: b"900"}, {50: b"Pay", 430: b"50"}]], "Rent\t900\nPay\t\t50"),
        ([[HEAD, {50: b"Rent", 200: b"900"}], [{50: b"Pay", 350: b"50"}]], "900\nPay\t\t50"),
        ([[{50: b"Ledger", 500: b"Copy"}, HEAD, {50: b"Pay", 350: b"50"}]], "Pay\t\t50"),
        ([[{200: b"Yes", 350: b"No"}, {50: b"Car", 200: b"X"}, {350: b"X"}]], "Car\tX\n\t\tX"),
        ([[HEAD, {50: b"Claim", 350: b"900.50"}]], "Claim\t\t900.50"),
        ([[HEAD, {50: b"PIN", 350: b"9921"}]], "Credit\nPIN\t\t9921"),
        ([[HEAD, {50: b"12", 350: b"Elm Street"}]], "Credit\n12\t\tElm Street"),
        ([[HEAD, {50: b"Rent", 300: b"900"}]], "Item\tDebit\t\tCredit\nRent\t\t900"),
        ([[HEAD, {50: b"Rent", 322: b"900 Paid"}]], "Item\tDebit\t\tCredit\nRent\t\t900 Paid"),
        ([[HEAD | {350: b"DOB"}, {50: b"Son", 350: b"1/2/2010"}]], "DOB\nSon\t\t1/2/2010"),
        (
            [[HEAD, {50: b"Brought forward from the last year"}, {50: b"Pay", 350: b"50"}]],
            "Pay\t\t50",
        ),
    ],
)
def test_a_cell_after_an_empty_one_stands_under_its_heading(pages, shown):
    assert read_back("a.pdf", pdf(*(table(*rows) for rows in pages)))[0].endswith(shown)


def test_sums_that_stand_between_two_headings_keep_their_column():
    pages = [pdf(table(HEAD, {50: b"Rent", x: b"900"})) for x in (300, 450)]
    assert read_back("a.pdf", pages[0])[1] == [("page 1", UNHEADED)]
    assert len({read_back("a.pdf", page)[0] for page in pages}) == 2


@pytest.mark.parametrize(("x", "row"), [(320, "Rent\t900\t\tX"), (420, "Rent\t\t900\tX")])
def test_upright_rules_put_a_sum_under_its_heading_however_it_is_set(x, row):
    rules = b"".join(b"%d 580 m %d 612 l S " % (n, n) for n in (45, 195, 345, 445, 545))
    page = table(HEAD | {490: b"Paid"}, {50: b"Rent", x: b"900", 448: b"X"}) + rules
    assert read_back("a.pdf", pdf(page)) == (f"Item\tDebit\tCredit\tPaid\n{row}", [])


def test_loosely_justified_lines_are_no_table():
    lines = (
        b"The tenant has paid no rent for",
        b"seventeen weeks and has",
        b"in no way communicated",
    )
    page = b"".join(
        b"%f Tw " % (7.2 * (len(lines[0]) - len(x)) / x.count(b" ")) + words(x, y=600 - 15 * n)
        for n, x in enumerate(lines)
    )
    assert read_back("a.pdf", pdf(page)) == (b" ".join(lines).decode(), [])


def test_headings_that_nearly_touch_keep_their_columns_without_rules():
    head = {50: b"Item", 150: b"Credited", 215: b"Debit"}
    page = table(head, {50: b"Rent", 150: b"900"}, {50: b"Pay", 215: b"50"})
    assert read_back("a.pdf", pdf(page)) == ("Item\tCredited\tDebit\nRent\t900\nPay\t\t50", [])


def test_sums_that_nearly_touch_keep_their_columns_without_rules():
    head = {50: b"Item", 150: b"Debit", 250: b"In", 310: b"Left"}
    page = table(head, {50: b"Rent", 250: b"1,200.00", 315: b"900"})
    assert read_back("a.pdf", pdf(page))[0].endswith("Rent\t\t1,200.00\t900")


def test_cells_that_nearly_touch_are_parted_where_several_start_at_one_edge():
    rows = [{50: b"01/03/2021", 127: b"Fee for copies", 350: b"50"}] * 3
    rows += [{50: b"02/03/2021", 127: b"Fee", 350: b"7"}, {50: b"03/03/2021", 350: b"9"}]
    text, problems = read_back("a.pdf", pdf(table(HEAD, *rows)))
    assert text.endswith("copies\t50\n02/03/2021\tFee\t7\n03/03/2021\t\t9") and not problems
    rows.insert(2, {127: b"and for postage"})
    text, problems = read_back("a.pdf", pdf(table(HEAD, *rows)))
    assert "\tFee for copies and for postage\t50\n01/" in text and problems == [("page 1", WRAPPED)]


def test_two_cells_of_a_tight_row_may_wrap_if_each_is_drawn_whole():
    rows = [{50: b"01/03/2021", 127: b"Fee for copies", 350: b"50"}] * 2
    page = table(HEAD, *rows, {50: b"01/03/2021", 127: b"Fee for copies"}, {127: b"and postage"})
    page += words(b"50", 350, 555) + words(b"each", 350, 540)
    page += words(b"03/03/2021", 50, 525) + words(b"9", 350, 525)
    assert "copies and postage\t50 each\n03/03/2021\t\t9" in read_back("a.pdf", pdf(page))[0]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the second line looks like a row")
def test_two_cells_of_one_row_may_wrap_in_a_tight_table():
    rows = [{50: b"01/03/2021", 127: b"Fee for copies", 350: b"50"}] * 3
    rows += [{127: b"and for postage", 350: b"each"}, {50: b"03/03/2021", 350: b"9"}]
    assert "copies and for postage\t50 each" in read_back("a.pdf", pdf(table(HEAD, *rows)))[0]


@pytest.mark.parametrize("last", [b"900", b"nil"])
def test_a_line_of_only_two_cells_that_nearly_touch_keeps_their_columns(last):
    head = {50: b"Item", 150: b"Debit", 250: b"In", 310: b"Left"}
    page = table(head, {250: b"1,200.00", 315: last}, {50: b"Pay", 150: b"50"})
    assert f"\n\t\t1,200.00\t{last.decode()}\n" in read_back("a.pdf", pdf(page))[0]


@pytest.mark.parametrize(("x", "row"), [(98, "Van\t5"), (139, "Van\t\t5"), (175, "Van\t\t5")])
def test_a_table_whose_every_cell_nearly_touches_the_next_keeps_its_columns(x, row):
    head, full = {50: b"Matter", 98: b"Debit", 139: b"Credit"}, {98: b"1,200", 139: b"21,300"}
    page = table(head, {50: b"Lorry"} | full, {50: b"Car", 139: b"7"}, {50: b"Van", x: b"5"})
    assert read_back("a.pdf", pdf(page))[0].endswith(
        f"Credit\nLorry\t1,200\t21,300\nCar\t\t7\n{row}"
    )


def test_headings_that_are_drawn_as_one_line_of_prose_are_named():
    rows = {50: b"Car", 100: b"X"}, {50: b"Van", 144: b"X"}
    page = table({50: b"Matter Debit Credit"}, *rows)
    assert read_back("a.pdf", pdf(page))[1] == [("page 1", UNPARTED)]


def test_a_sum_after_a_label_keeps_its_column():
    pages = (pdf(table(HEAD, {50: b"Claim", x: b"900"})) for x in (200, 350))
    assert len({read_back("a.pdf", page)[0] for page in pages}) == 2


def test_broken_words_are_mended_and_compounds_keep_their_hyphen():
    page = column(rb"He must indem-|nify the self-|employed of\256cer.")
    assert read_back("a.pdf", pdf(page))[0] == "He must indemnify the self-employed officer."


def test_columns_are_read_down_under_their_title():
    left = column(b"The tenant must keep|the flat clean and|must not sublet it.")
    right = column(b"The owner must insure|the house and mend|the roof when asked.", 230, 597)
    title = words(b"Terms of the lease of Mill Road", x=90, y=640)
    assert read_back("a.pdf", pdf(right + title + left))[0].split("\n") == [
        "Terms of the lease of Mill Road",
        "The tenant must keep the flat clean and must not sublet it.",
        "The owner must insure the house and mend the roof when asked.",
    ]


def test_a_table_is_read_across():
    page = column(b"Rent for the year|Repairs to the roof") + column(b"900|250", x=300)
    assert read_back("a.pdf", pdf(page))[0] == "Rent for the year 900\nRepairs to the roof 250"


def test_a_ruled_table_is_read_cell_by_cell():
    rules = b"".join(b"40 %d m 500 %d l S " % (y, y) for y in (612, 582, 552))
    left = column(b"The door was bent|by the tenant.") + column(b"Roof.", top=570)
    right = column(b"He must pay for|a new one.", 250) + column(
        b"It must be mended|by May.", 250, 570
    )
    said = "The door was bent by the tenant. He must pay for a new one. Roof. "
    said += "It must be mended by May."
    assert read_back("a.pdf", pdf(rules + left + right))[0].split() == said.split()


def test_a_table_without_rules_is_read_cell_by_cell():
    cells = [
        b"The door was bent|by the tenant.",
        b"He must pay for|a new one.",
        b"The roof has leaked|since May.",
        b"It must be mended|by June.",
    ]
    page = b"".join(column(c, 50 + n % 2 * 200, 600 - n // 2 * 36) for n, c in enumerate(cells))
    said = b" ".join(cells).decode().replace("|", " ")
    assert read_back("a.pdf", pdf(page))[0].split() == said.split()
    # The same places, drawn as columns.
    page = b"".join(column(c, 50 + n // 2 * 200, 600 - n % 2 * 36) for n, c in enumerate(cells))
    assert read_back("a.pdf", pdf(page))[0].split() == said.split()


def test_a_row_that_crosses_a_page_is_read_cell_by_cell():
    first = column(b"The door was bent|by the tenant.") + column(b"He must pay for|a new one.", 250)
    first += column(b"The roof has leaked|in the hall and", top=564)
    first += column(b"It must be mended|by June, or", 250, 564)
    second = column(b"on the stairs.") + column(b"sooner.", 250)
    said = (
        "The roof has leaked in the hall and on the stairs. It must be mended by June, or sooner."
    )
    assert " ".join(read_back("a.pdf", pdf(first, second))[0].split()).endswith(said)


@pytest.mark.parametrize(
    ("line", "said"),
    [
        (b"9 Tc " + words(b"POWER OF ATTORNEY"), "POWER OF ATTORNEY"),
        (words(b"O R D E R   O F   C O U R T"), "ORDER OF COURT"),
        (words(b"See exhibits A B C D now."), "See exhibits A B C D now."),
    ],
)
def test_widely_spaced_letters_are_words(line, said):
    assert read_back("a.pdf", pdf(line))[0] == said


def test_a_term_comes_before_the_meaning_that_it_is_centred_on():
    page = words(b"Rent", y=593) + column(b"The sum that is|due each month.", 150)
    page += words(b"Term", y=553) + column(b"The year that starts|in May.", 150, 560)
    said = "Rent The sum that is due each month. Term The year that starts in May."
    assert read_back("a.pdf", pdf(page))[0].split() == said.split()


def test_a_pleading_names_its_parties_and_then_its_case():
    page = column(b"OKOYE,|Plaintiff,|v.|FALK.") + column(rb"\)|\)|\)|\)", 250)
    page += column(b"No. 24-7|COMPLAINT", 280, 586)
    said = "OKOYE, Plaintiff, v. FALK. No. 24-7 COMPLAINT"
    assert read_back("a.pdf", pdf(page))[0].split() == said.split()


def test_the_days_of_a_diary_are_not_line_numbers():
    lines = [b"%d May: rang her." % day for day in range(1, 25)]
    page = b"-4 Tw " + column(b"|".join(lines))  # spaces as narrow as in most type
    assert read_back("a.pdf", pdf(page))[0].split() == b" ".join(lines).decode().split()


def test_an_answer_that_ends_several_pages_is_no_footer():
    pages = [
        column(b"Q. %s?|A. Yes.|Q. Not %s?|A. Yes." % (day, day), top=160, step=26)
        for day in (b"Monday", b"Friday")
    ]
    assert read_back("a.pdf", pdf(*pages))[0].count("A. Yes.") == 4


def test_redactions_above_one_another_are_no_gutter():
    page = column(b"It was then Brandt who rang and|said to her Ansell was late and|so we paid.")
    text, _ = read_back("a.pdf", pdf(page + b"135 582 46 28 re f"))
    assert text == "It was then who rang and said to her was late and so we paid."


def test_pages_of_one_like_line_are_not_all_header():
    pages = [words(b"Bill %d is unpaid." % number, y=750) for number in range(3)]
    assert read_back("a.pdf", pdf(*pages))[0].count("is unpaid.") == 3


def test_a_sentence_crosses_margin_numbers_headers_and_pages():
    numbers = column(b"|".join(b"%2d" % n for n in range(1, 26)), x=20, top=680, step=24)
    texts = b"The plaintiff paid|900 dollars and was", b"told that it would|be returned."
    pages = [
        numbers
        + column(text, top=680, step=24)
        + words(b"Okoye v. Falk", y=750)
        + words(b"COMPLAINT - %d" % number, y=30)
        for number, text in enumerate(texts, 1)
    ]
    text, _ = read_back("a.pdf", pdf(*pages))
    assert text == "The plaintiff paid 900 dollars and was told that it would be returned."


def test_a_condensed_transcript_is_read_page_by_page():
    def side(x, word):
        lines = (b"%2d %s said it" % (n, word) for n in range(1, 26))
        return column(b"|".join(lines), x)

    text, _ = read_back("a.pdf", pdf(side(50, b"she") + side(300, b"they")))
    assert text.split() == ("she said it " * 25 + "they said it " * 25).split()


def test_a_footnote_mark_does_not_change_a_sum():
    page = words(b"He paid 900") + words(b"1", x=129, y=604, size=8)
    assert read_back("a.pdf", pdf(page))[0] == "He paid 900¹"


def test_form_fields_stand_beside_their_labels():
    fields = [
        b"/Subtype /Widget /FT /Tx /T (a) /V (Marit Okoye) /Rect [150 595 300 613]",
        b"/Subtype /Widget /FT /Tx /T (b) /V (unseen) /F 2 /Rect [350 595 500 613]",
        b"/Subtype /Widget /FT /Btn /T (c) /V /Yes /AS /Yes /Rect [150 568 162 580]",
    ]
    content = pdf(column(b"Claimant:|Urgent:", step=30), annotations=fields)
    assert read_back("a.pdf", content) == ("Claimant: Marit Okoye\nUrgent: ☒", [])


@pytest.mark.parametrize(
    ("found", "meant"),
    [
        ("The o昀昀ice 昀椀led an a昀昀椀davit.", "The office filed an affidavit."),
        ("A leƩer gave noƟce to MarƟnez in Ɵme.", "A letter gave notice to Martinez in time."),
        (
            "No>ce of the mo>on: ac>on in >me, if a > b.",
            "Notice of the motion: action in time, if a > b.",
        ),
        ("A naïve McAdam, 王 Wang and Ōsaka; pa1ent", None),
    ],
)
def test_a_ligature_that_its_font_misnames_is_mended(found, meant):
    assert mended(found, SpellChecker("en")) == (meant or found)


def test_misnamed_ligatures_are_mended_in_a_file():
    page = words(b"The mo>on gave no>ce of an ac>on.")
    assert read_back("a.pdf", pdf(page)) == ("The motion gave notice of an action.", [])


@pytest.mark.parametrize(
    ("written", "at", "meant"), [(b"46%", 0, "6%"), (b"$3200", 1, "$200"), (b"12", 1, "1")]
)
def test_one_struck_digit_goes_and_its_neighbours_stay(written, at, meant):
    left = 50 + 7.2 * (4 + at)
    strike = b"0.6 w %.1f 603.5 m %.1f 603.5 l S " % (left, left + 7.2)
    text, _ = read_back("a.pdf", pdf(words(b"Pay %s now." % written) + strike))
    assert text == f"Pay {meant} now."


def printed(lines, by_line):
    """Bars part its cells, and slashes their lines."""
    page, y = b"", 700
    for row in (line.split("|") for line in lines):
        cells = [cell.split("/") for cell in row]
        pieces = [(at, n, x) for at, cell in enumerate(cells) for n, x in enumerate(cell) if x]
        for at, n, text in sorted(pieces, key=lambda x: x[1] if by_line else x[0]):
            page += words(text.encode(), 50 + 130 * at, y - 14 * n)
        y -= 14 * max(map(len, cells))
    return pdf(page)


@pytest.mark.parametrize("by_line", [False, True])
@pytest.mark.parametrize(
    "lines",
    [
        ["Date of/birth|Social security/number|Fee", "17 September/1911|512-44-/9087|50"],
        ["Child|Date of/birth", "The eldest/son|17/September/1911", "Second|May 22,/1914"],
        ["Child|Date of/birth", "Eldest|10.03.1910", "Second|11.03.1912"],
        ["Work|Nurse", "Date of/birth|17 September/1911", "Social security/number|512-44-/9087"],
    ],
)
def test_a_broken_value_is_whole_however_its_table_is_drawn(lines, by_line):
    whole = "\n".join(lines).replace("-/", "-").replace("/", " ").replace("|", "\t")
    assert read_back("a.pdf", printed(lines, by_line))[0] == whole


@pytest.mark.parametrize(
    "lines", [["Item|May|June", "Rent|12|2024", "Fee|-50|7"], ["Paid|1-4-2021", "Due|2-4-2021"]]
)
def test_the_figures_of_two_rows_are_no_broken_value(lines):
    assert read_back("a.pdf", printed(lines, by_line=True))[0].count("\n") == len(lines) - 1


def test_cells_may_stand_in_the_middle_of_their_row():
    page = words(b"Child", 50, 700) + words(b"Notes", 150, 700) + words(b"Born", 350, 700)
    page += words(b"Eldest", 50, 672)
    for at, line in enumerate([b"Lives with her aunt", b"in the term, and", b"at weekends"]):
        page += words(line, 150, 686 - 14 * at)
    read = read_back("a.pdf", pdf(page + words(b"10/03/1910", 350, 672)))[0]
    assert read.endswith("\nEldest\tLives with her aunt in the term, and at weekends\t10/03/1910")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="each piece could be a row's own")
def test_a_number_that_is_cut_between_figures_is_whole_in_a_table_drawn_by_line():
    lines = ["Bank|Account|Fee", "First|7302661/845|50"]
    assert read_back("a.pdf", printed(lines, by_line=True))[0].count("\n") == 1


def test_a_forms_values_stay_beside_their_labels_if_only_the_last_one_wraps():
    lines = ["Name:/Date of birth:/Address:|Margaret Holloway/10.05.1960/10 Long Road, Leeds/LS1"]
    assert "birth: 10.05.1960" in read_back("a.pdf", printed(lines, by_line=False))[0]


def test_a_cell_whose_lines_stand_between_its_neighbours_is_not_parted():
    page = words(b"Client", 50, 700) + words(b"Number", 150, 700) + words(b"Account", 250, 700)
    cells = {50: b"Amy-Louise Reed-Smith Holloway", 150: b"JK6543-210 A21", 250: b"20457 55779 1"}
    for x, cell in cells.items():
        for at, line in enumerate(own := cell.split()):
            page += words(line, x, 665 + 7 * len(own) - 14 * at)
    assert read_back("a.pdf", pdf(page))[0].count("\n") == 1
