"""Tables, forms and pleadings as word processors, browsers and scanners print them."""

from pathlib import Path

import docx
import pytest
from docx.oxml import parse_xml
from docx.oxml.ns import nsdecls
from docx.shared import Pt
from making_files import needs_libreoffice, needs_tesseract, pdf, picture, read_back, saved, words

from splitlap.records.formats.programs import converted

PROSE = "The tenant shall keep the premises in good repair and shall pay the rent without demand."


def printed(document):
    return read_back("a.pdf", converted(saved(document.save), "docx", "pdf"))[0]


def add_table(document, rows, style="Table Grid"):
    table = document.add_table(len(rows), rows[0].count("|") + 1, style)
    for row, said in zip(table.rows, rows, strict=True):
        for cell, text in zip(row.cells, said.split("|"), strict=True):
            cell.text = text


@needs_libreoffice
@pytest.mark.parametrize(
    "rows",
    [
        ["Bank|Account no.|Owed", "First|7302|$90.00", "Second|6618|$75.50"],
        ["Bank|Account no.", "First|7302", "|6618"],
        ["A|B|C|D|E|F|G|SSN", "a|b|c|d|e|f|g|587-20-3316"],
        ["A|B|C|D|E|F|Name|SSN", "1|2|3|4|5|6|Norma Fenwick|587-20-3316"],
        [
            "1. Name\nOrla Venn|2. Born\n03/11/1971|3. Work\nNurse",
            "4. PIN\n7302|5. Wed\n1999|6. Sons\n2",
        ],
        ["A|B|C|D|E|F|G|H", "1|2|3|4|5|Beneficiary|$73,250.00|03/11/1971"],
        ["A|B|C|D|E|F|G|H", "1|2|3|4|Okonkw said|Orla Krzyzanowski|Papadopoulos, Ida|Vandenberghe"],
        ["A|B|C|D|E|F|G|H", "1|2|3|4|5|6|a@bc.com b@cd.org|tom.marsh@mail.example.co.uk today"],
        ["A|B|C|D|E|F|G|H", "1|2|3|4|5|6|4/17/2013|11/1/2013"],
        ["Child|School|Home", "Ida\nTom|North\nSouth|Mother\nFather"],
    ],
    ids=[
        "full",
        "two columns",
        "wrapped",
        "two wrapped",
        "form",
        "cut",
        "names",
        "addresses",
        "dates",
        "lists",
    ],
)
def test_a_tables_rules_give_its_cells(rows):
    add_table(document := docx.Document(), rows)
    if rows[0].startswith("Child"):
        rows = [rows[0], "Ida|North|Mother", "Tom|South|Father"]
    assert printed(document).split("\n") == [x.replace("\n", " ").replace("|", "\t") for x in rows]


@needs_libreoffice
@pytest.mark.parametrize(
    "label", ["Bank", "Bank at which the tenant has kept the deposit since the lease began"]
)
def test_two_entries_in_one_ruled_row_stay_apart(label):
    add_table(document := docx.Document(), [f"PIN\n{label}|7302\nNone given", "Rent|$90"])
    assert printed(document) == f"PIN\t7302\n{label}\tNone given\nRent\t$90"


@needs_libreoffice
def test_labels_in_one_cell_keep_their_values_though_one_has_more_lines():
    row = "Born:\nHome:\n\nPIN:|03/11/1971\n4 High Road,\nOtley\n7302"
    add_table(document := docx.Document(), [row])
    assert printed(document) == "Born:\t03/11/1971\nHome:\t4 High Road, Otley\nPIN:\t7302"


@pytest.mark.parametrize("cell", ["220 Martin Garzoni\nBoulevard", "Sarbanes Oxley\nAct"])
def test_a_street_or_a_law_runs_on_over_a_cells_lines(cell):
    add_table(document := docx.Document(), [f"Re:|{cell}"])
    assert ";" not in read_back("a.docx", saved(document.save))[0]


@pytest.mark.parametrize(
    "name",
    ["Helen Marsh", "Carl Garzoni", "Helen T. Marsh"],
)
def test_a_semicolon_parts_a_usual_name_from_its_cells_next_line(name):
    add_table(document := docx.Document(), [f"Re:|{name}\nClaims Adjuster"])
    assert read_back("a.docx", saved(document.save))[0] == f"Re:\t{name}; Claims Adjuster"


@needs_libreoffice
def test_a_forms_plain_labels_head_their_values():
    add_table(document := docx.Document(), ["Work\nNurse|Born\n03/11/1971|PIN\n7302"])
    assert printed(document) == "Work\tBorn\tPIN\nNurse\t03/11/1971\t7302"


@pytest.mark.parametrize("kind", ["docx", "html", pytest.param("pdf", marks=needs_libreoffice)])
def test_figures_and_names_in_one_cell_stay_apart(kind):
    rows = ["Rent due|810\n835\n1160", "Heirs|Orla Okafor\nThomas Marsh", "Due|Each\nMonth"]
    add_table(document := docx.Document(), rows)
    page = "<table>" + "".join(f"<tr>|{x}" for x in rows).replace("|", "<td>").replace("\n", "<p>")
    content = page.encode() if kind == "html" else saved(document.save)
    text = printed(document) if kind == "pdf" else read_back(f"a.{kind}", content)[0]
    assert text == "Rent due\t810; 835; 1160\nHeirs\tOrla Okafor; Thomas Marsh\nDue\tEach Month"


@needs_libreoffice
def test_a_date_that_wraps_before_a_slash_stays_whole():
    add_table(document := docx.Document(), ["Child|Born", "Ida|04/19\n/14"])
    assert printed(document).endswith("Ida\t04/19/14")


@needs_libreoffice
def test_symbols_that_may_be_ticks_are_no_bullets():
    add_table(document := docx.Document(), ["Rent|Due", "Appeal|"])
    (cell,) = document.tables[0].cell(1, 1).paragraphs
    cell.add_run("\uf0a8").font.name = "Wingdings"
    cell.add_run(" Allowed")
    assert printed(document) in ("Rent\tDue", "Rent\tDue\nAppeal\t☐ Allowed")


@needs_libreoffice
def test_a_lone_row_keeps_its_cells_though_one_opens_in_lower_case():
    add_table(document := docx.Document(), [f"{PROSE[:-1]}|denied"])
    assert printed(document) == f"{PROSE[:-1]}\tdenied"


@needs_libreoffice
def test_a_merged_total_moves_no_other_row():
    rows = ["Day|Work|Hours|Rate|Sum", f"1|{PROSE}|2|90|180", "2|Call|1|90|90", "3|Visit|3|90|270"]
    add_table(document := docx.Document(), [*rows, "Total||||540"])
    document.tables[0].cell(4, 0).merge(document.tables[0].cell(4, 3))
    assert printed(document).replace("\t", "|").split("\n") == [*rows, "Total||||540"]


@needs_libreoffice
def test_a_cell_keeps_its_bullet_and_its_ordinal():
    add_table(document := docx.Document(), ["Steps|Ring the court", "Born|2"])
    document.tables[0].cell(0, 1).paragraphs[0].style = "List Bullet"
    (born,) = document.tables[0].cell(1, 1).paragraphs
    born.add_run("nd").font.superscript = True
    born.add_run(" June 1971")
    assert printed(document) == "Steps\t• Ring the court\nBorn\t2nd June 1971"


ASKED = "Q. Who let the flat?\nA. Orla Venn.\nQ. Was it dry?\nA. It was not."


@needs_libreoffice
@pytest.mark.parametrize("side", [ASKED, f"{PROSE}\n{PROSE}"], ids=["transcript", "terms"])
def test_prose_in_a_frame_keeps_its_paragraphs(side):
    add_table(document := docx.Document(), [f"{side}\n{side}|{side}"])
    assert printed(document) == f"{side}\n{side}\n{side}"


@needs_libreoffice
@pytest.mark.parametrize("sizes", [[1] * 27, [9, 9]])
def test_three_ruled_columns_inside_a_pages_border_are_prose(sizes):
    section = (document := docx.Document()).sections[0]._sectPr
    sides = "".join(f'<w:{x} w:val="single" w:sz="4"/>' for x in ("top", "left", "bottom", "right"))
    (columns,) = section.xpath("./w:cols")
    columns.addprevious(parse_xml(f"<w:pgBorders {nsdecls('w')}>{sides}</w:pgBorders>"))
    section.replace(columns, parse_xml(f'<w:cols {nsdecls("w")} w:num="3" w:sep="1"/>'))
    said = [document.add_paragraph(" ".join([PROSE] * size)).text for size in sizes]
    assert printed(document).split("\n") == said


@needs_libreoffice
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="three columns are a table's row")
def test_prose_in_a_frame_of_three_columns_keeps_its_paragraphs():
    add_table(document := docx.Document(), [f"{PROSE}\n{PROSE}|{PROSE}\n{PROSE}|{PROSE}"])
    assert printed(document) == "\n".join([PROSE] * 5)


@needs_libreoffice
def test_paragraphs_under_three_headings_stay_in_their_cells():
    rows = ["Was|Now|Why", f"{PROSE}\n{PROSE}|{PROSE}\n{PROSE}|{PROSE}"]
    add_table(document := docx.Document(), rows)
    assert [line.count("\t") for line in printed(document).split("\n")] == [2, 2]


@needs_libreoffice
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="labels and values look the same")
def test_two_sides_with_as_many_unwrapped_lines_are_read_down():
    add_table(document := docx.Document(), [f"{ASKED}|{ASKED}"])
    assert printed(document) == f"{ASKED}\n{ASKED}"


@needs_libreoffice
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="too few lines for a transcript")
def test_short_pages_side_by_side_lose_their_line_numbers():
    side = "\n".join(f"{n:2}  {x}" for n, x in enumerate(ASKED.split("\n") * 4, 1))
    add_table(document := docx.Document(), [f"{side}|{side}"])
    assert not any(map(str.isdigit, printed(document)))


def test_a_boxed_paragraph_inside_a_pages_border_is_prose():
    sides = b"".join(b"%d 560 m %d 620 l S " % (x, x) for x in (10, 40, 400, 590))
    page = sides + words(b"The rent is due on the first") + words(b"day of a month.", y=586)
    assert read_back("a.pdf", pdf(page))[0] == "The rent is due on the first day of a month."


@needs_libreoffice
@pytest.mark.parametrize("style", ["Table Grid", None])
def test_line_numbers_go_though_they_pass_over_a_captions_table(style):
    document = docx.Document()
    document.sections[0]._sectPr.append(parse_xml(f'<w:lnNumType {nsdecls("w")} w:countBy="1"/>'))
    spacing = document.styles["Normal"].paragraph_format
    spacing.line_spacing, spacing.space_after = Pt(24), 0
    document.add_paragraph("IN THE DISTRICT COURT")
    add_table(document, ["ORLA VENN,\nPlaintiff,\nv.\nIVO MARSH,\nDefendant.|ANSWER"], style)
    document.add_paragraph(" ".join([PROSE] * 9))
    text = printed(document)
    assert text.count(PROSE) == 9
    assert not any(map(str.isdigit, text))


EMPTY = b"50 599 10 10 re S "
ANSWERS = words(b"Yes", 65) + words(b"No", 125)


@pytest.mark.parametrize(
    "ticked",
    [
        b"110 599 10 10 re S 110 599 m 120 609 l S 110 609 m 120 599 l S ",
        b"q 0 .4 1 rg 110 599 10 10 re f 1 G 112 604 m 114 602 l 118 607 l S Q ",
        b"110 599 10 10 re S 112 601 6 6 re f ",
        b"110 599 10 10 re f 110 599 10 10 re S ",
    ],
    ids=["cross", "tick", "dot", "filled"],
)
def test_drawn_tick_boxes_are_read(ticked):
    assert read_back("a.pdf", pdf(EMPTY + ticked + ANSWERS))[0] == "☐ Yes ☒ No"


@pytest.mark.parametrize(
    ("shape", "said"),
    [
        (b"54 602 4 4 re S ", "Yes No"),
        (b"q 1 0 0 rg 50 599 10 10 re f Q ", "Yes No"),
        (EMPTY + b"52 601 6 6 re f ", "Yes No"),
        (EMPTY + words(b"X", 51), "X Yes No"),
        (EMPTY + b"110 599 10 10 re S 115 601 m 115 607 l S ", "☐ Yes No"),
        (EMPTY + b"q .5 0 0 rg 110 599 10 10 re B 0 0 1 rg 150 599 10 10 re B Q ", "Yes No"),
    ],
    ids=["bullet", "colour", "lone icon", "typed", "narrow icon", "legend"],
)
def test_other_small_shapes_are_no_ticks(shape, said):
    assert read_back("a.pdf", pdf(shape + ANSWERS))[0] == said


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only an empty box shows a form")
@pytest.mark.parametrize(
    ("boxes", "said"),
    [
        (EMPTY + b"q .5 0 0 rg 110 599 10 10 re B Q ", "Yes No"),
        (b"50 599 10 10 re B 110 599 10 10 re B ", "☒ Yes ☒ No"),
    ],
    ids=["legend", "all ticked"],
)
def test_ticks_are_told_from_swatches(boxes, said):
    assert read_back("a.pdf", pdf(boxes + ANSWERS))[0] == said


def test_a_shaded_tick_box_is_empty():
    shaded = b"q .8 g 110 599 10 10 re B Q "
    assert read_back("a.pdf", pdf(EMPTY + shaded + ANSWERS))[0] == "☐ Yes ☐ No"


COSTS = [b"Rent", b"Car insurance", b"Child care", b"Total"]
LEADERS = b"".join(
    words(cost, y=y)
    + b"-4.5 Tc "
    + words(b"." * 111, 52 + 7.2 * len(cost), y)
    + b"0 Tc "
    + words(b"$%d.00" % y, 356 + 7.2 * len(cost), y)
    for cost, y in zip(COSTS, range(600, 0, -24), strict=False)
)


@needs_tesseract
def test_a_scan_keeps_the_labels_before_its_dots():
    text = read_back("a.pdf", pdf(picture(LEADERS) + b"3 Tr " + LEADERS))[0]
    assert all(cost.decode() in text for cost in COSTS)
    assert text.count("$") == len(COSTS)


def test_a_sum_that_dots_lead_to_ends_its_line():
    lines = b"Food and fuel.........$64.00", b"Water.................$21.00"
    assert read_back("a.pdf", pdf(words(lines[0]) + words(lines[1], y=586)))[0].count("\n") == 1


@needs_tesseract
def test_a_scans_sum_is_not_learnt_without_its_misread_label():
    cost = words(b"$95.00", 300)
    scan = picture(words(b"Rent") + cost) + b"3 Tr " + words(b"RON") + cost
    text = read_back("a.pdf", pdf(scan))[0]
    assert "Rent" in text or "95" not in text


@needs_tesseract
def test_a_scans_sum_stays_with_the_rest_of_its_label():
    scan = picture(words(b"Car insurance $95.00")) + b"3 Tr " + words(b"XQZ insurance $95.00")
    assert read_back("a.pdf", pdf(scan))[0] == "insurance $95.00"


@needs_libreoffice
def test_a_row_with_a_square_or_an_arrow_for_a_bullet_is_kept():
    add_table(document := docx.Document(), ["Roof|", "Gate|", "Wall|"])
    for row, bullet in enumerate("\uf0a7\uf0d8\uf076"):
        (cell,) = document.tables[0].cell(row, 1).paragraphs
        cell.add_run(bullet).font.name = "Wingdings"
        cell.add_run(" Mend")
    assert printed(document) == "Roof\t• Mend\nGate\t• Mend\nWall\t• Mend"


def test_a_not_sign_in_the_symbol_font_is_no_bullet():
    """LibreOffice printed it. Its second line is "It follows that ¬A holds.", with U+F0D8."""
    page = (Path(__file__).parent / "samples/negated.pdf").read_bytes()
    assert read_back("a.pdf", page)[0] == "The rule is set out below."
