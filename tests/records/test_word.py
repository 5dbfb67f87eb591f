"""Word processors' files, workbooks and web pages give what they show, and nothing concealed."""

import io
import re
from datetime import datetime, time, timedelta
from pathlib import Path

import docx
import openpyxl
import pytest
from docx.opc.packuri import PackURI
from docx.opc.part import Part
from docx.oxml import parse_xml
from docx.oxml.ns import nsdecls
from making_files import needs_libreoffice, read_back, saved
from openpyxl.cell.rich_text import CellRichText, TextBlock
from openpyxl.cell.text import InlineFont
from openpyxl.drawing.image import Image
from openpyxl.formatting.rule import CellIsRule, FormulaRule
from openpyxl.styles import Color, Font, PatternFill
from PIL import Image as Picture

from splitlap.records.document import Unusable
from splitlap.records.formats import readers, rtf, xlsx_formats
from splitlap.records.formats.colours import COVERED, LINED
from splitlap.records.formats.columns import UNHEADED
from splitlap.records.formats.found import CHOICES, CONCEALED, SYMBOLS
from splitlap.records.formats.html import CROSSED, LINKED
from splitlap.records.formats.xlsx import CONDITIONAL, UNCOMPUTED

# LibreOffice saved each `.fodt` file, and `clauses.docx`, in each format.
# The lease conceals SECRET in eight ways.
SAMPLES = Path(__file__).parent / "samples"
LEASE = (
    "Mr Łukasz\u2019s fee is £1,200 \u2013 see underlined inverse § 4¹ of the lease.\n"
    "1. Rent\n1.1 Monthly.\n1.2 Not August.\n(a) Deep.\n2. Repairs\nItem\tCost\nRoof\t900\n"
)


@pytest.mark.parametrize("ending", ["docx", "doc", "odt", "rtf"])
def test_each_format_gives_numbers_tables_boxes_and_notes_but_nothing_concealed(ending):
    text, problems = read_back("a.doc", (SAMPLES / f"lease.{ending}").read_bytes())
    assert text.startswith(LEASE) and text.endswith("\n¹ Footnote text.")
    assert text.count("In a box.") == 1 and "SECRET" not in text
    assert (None, CONCEALED) in problems


def test_cells_keep_their_columns_beside_empty_and_spanning_ones():
    rows = [
        "<td><p>&nbsp;</p><td colspan=2>Offer<td>Due",
        "<td rowspan=2>Roof<td>900<td>500<td>May",
        "<td>800<td>400<td>June",
    ]
    shown = "\tOffer\t\tDue\nRoof\t900\t500\tMay\n\t800\t400\tJune"
    page = "<table><tr><td></td><td><table><tr>" + "<tr>".join(rows) + "</table></table>"
    assert read_back("a.html", page.encode())[0] == shown
    table = (document := docx.Document()).add_table(3, 4)
    table.cell(0, 1).merge(table.cell(0, 2))
    table.cell(1, 0).merge(table.cell(2, 0))
    for row, line in zip(table.rows, shown.split("\n"), strict=True):
        for cell, text in zip(row.cells, line.split("\t"), strict=True):
            cell.text = text or cell.text
    assert read_back("a.docx", saved(document.save))[0] == shown


def test_a_merged_cell_that_starts_partway_gets_a_column_with_no_heading():
    expected = "Child\t\tBorn\tSchool\nNotes\tmoved", [("table 1", UNHEADED)]
    page = b"<table><tr><td colspan=2>Child<td>Born<td>School<tr><td>Notes<td colspan=3>moved"
    assert read_back("a.html", page) == expected
    table = (document := docx.Document()).add_table(2, 4)
    table.cell(0, 0).merge(table.cell(0, 1)).text = "Child"
    table.cell(1, 1).merge(table.cell(1, 3)).text = "moved"
    table.cell(0, 2).text, table.cell(0, 3).text, table.cell(1, 0).text = "Born", "School", "Notes"
    assert read_back("a.docx", saved(document.save)) == expected


def test_cells_keep_their_columns_where_the_borders_of_rows_do_not_line_up():
    shown = "Child\tBorn\tSchool\nfirst\t2014\tprimary"
    page = "<tr><td colspan=2>Child<td>Born<td>School<tr><td>first<td colspan=2>2014<td>primary"
    assert read_back("a.html", f"<table>{page}</table>".encode())[0] == shown
    table = (document := docx.Document()).add_table(2, 4)
    table.cell(0, 0).merge(table.cell(0, 1))
    table.cell(1, 1).merge(table.cell(1, 2))
    for place, text in zip(
        [(0, 0), (0, 2), (0, 3), (1, 0), (1, 1), (1, 3)], shown.split(), strict=True
    ):
        table.cell(*place).text = text
    assert read_back("a.docx", saved(document.save))[0] == shown


@pytest.mark.parametrize(
    "ending", ["docx", pytest.param("doc", marks=needs_libreoffice), "odt", "rtf"]
)
def test_clauses_keep_their_numbers_after_a_break_in_a_table_and_without_text(ending):
    text, _ = read_back("a.doc", (SAMPLES / f"clauses.{ending}").read_bytes())
    labels = re.findall(r"(?m)^(?:\d\S+|INTERROGATORY NO. \d)", text)
    assert labels[:8] == ["1.", "1.1", "1.2", "2.", "2.1", "1.", "2.", "3."]
    assert labels[8:] == ["INTERROGATORY NO. 1", "INTERROGATORY NO. 2"]


@pytest.mark.parametrize(
    ("label", "item", "shown"),
    [
        (rb"\pard\plain\f3 \'b7\tab", b"Rent", "- Rent"),
        (rb"\pard\plain\hich\af2\dbch\af0\loch\f2 o\tab", b"Rent", "- Rent"),
        (b"\t\\uc0\\u8226 \t", b"Rent", "- Rent"),
        (rb"\pard\plain\f1 (a)\tab", b"Rent", "(a) Rent"),
        (rb"\pard\plain \'a7 4\tab", b"Rent", "§ 4 Rent"),
        (rb"\pard\plain 2.\tab", rb"{\strike Rent}", ""),
        (rb"\pard\plain\f1 v\tab", b"Rent", "v Rent"),
        (rb"\pard\plain\tab", b"Rent", "Rent"),
        (rb"\pard\plain\deleted Article 2\tab", rb"{\deleted Rent}", ""),
    ],
)
def test_an_rtf_file_gives_the_labels_that_its_writer_spelt_out(label, item, shown):
    content = rb"{\rtf1\ansi{\*\listtable}{\listtext%b}\pard\ls1 %b\par\pard End.}" % (label, item)
    assert read_back("a.rtf", content)[0] == f"{shown}\nEnd.".strip()


@pytest.mark.parametrize(
    ("item", "shown"),
    [
        (rb"{\listtext\pard\plain\f4 a\tab}\pard\ls1 Rent\par", "- Rent\nEnd."),
        (rb"{\v{\listtext\pard\plain Article 2\tab}\ls1 Rent\par}", "End."),
        (rb"{\listtext\pard\plain\f4 4\tab}\pard\ls1 Rent\par", "- Rent\nEnd."),
        (rb"{\listtext\pard\plain 4\tab}\pard\ls1 Rent\par", "4 Rent\nEnd."),
        (rb"{\listtext\pard\plain Article 2\tab}\ls1 Rent{\v\par}", "Article 2 Rent\nEnd."),
        (rb"{\listtext\pard\plain Article 2\tab}\ls1\par{\v Rent\par}", "Article 2\nEnd."),
    ],
)
def test_an_rtf_label_in_webdings_or_a_hidden_group_is_no_text(item, shown):
    head = rb"{\rtf1\ansi{\fonttbl{\f4\fnil\fcharset2 Webdings;}}{\*\listtable}"
    assert read_back("a.rtf", head + item + rb"\pard End.}")[0] == shown


@pytest.mark.parametrize(
    ("font", "other", "shown"), [(4, rb"\'02\'00.", "-"), (1, b"", "4"), (4, rb"\'01\'00", "4")]
)
def test_an_rtf_bullets_font_may_be_given_only_in_its_list(font, other, shown):
    level = rb"{\listlevel{\leveltext %b;}{\levelnumbers;}\f%d\fi0}"
    levels = level % (rb"\'01\u52 ?", font) + level % (other, 1)
    head = rb"{\rtf1\ansi{\fonttbl{\f1\fnil Arial;}}{\*\listtable{\list%b}}" % levels
    item = rb"{\listtext\pard\plain 4\tab}\ls1 Rent\par}"
    assert read_back("a.rtf", head + item)[0] == f"{shown} Rent"


def test_a_label_stays_as_in_word_if_its_clause_is_hidden_but_not_the_paragraphs_mark():
    content = rb"{\rtf1{\*\listtable}{\listtext\pard\plain Article 2\tab}\ls1{\v Rent}\par End.}"
    assert read_back("a.rtf", content)[0].split() == ["Article", "2", "End."]


def test_a_label_that_a_hidden_mark_runs_into_its_clause_stays():
    content = rb"{\rtf1{\*\listtable}{\listtext\pard\plain Article 2\tab}\ls1{\v\par}\pard Pay.}"
    assert "Article 2" in read_back("a.rtf", content)[0]


def test_a_white_rtf_label_stays_on_its_dark_heading():
    head = rb"{\rtf1\ansi{\colortbl;\red0\green0\blue0;\red255\green255\blue255;}{\*\listtable}"
    item = rb"{\listtext\pard\plain\cf2 1.\tab}\pard\plain\ls1\cbpat1{\cf2 Rent\par}"
    assert read_back("a.rtf", head + item + b"}")[0] == "1. Rent"


def test_an_rtf_label_has_its_own_look_and_font():
    head = rb"{\rtf1\ansi{\fonttbl{\f3\fnil Wingdings;}}{\*\listtable}\pard\v Note\par"
    item = rb"{\listtext\pard\plain%b\tab}\pard\plain\ls1 Rent\par"
    content = head + item % b" 1." + item % rb"\f3 v" + b"}"
    assert read_back("a.rtf", content)[0] == "1. Rent\n- Rent"


@pytest.mark.parametrize("ending", ["docx", "doc", "odt", "rtf"])
@needs_libreoffice
def test_ink_is_judged_against_its_own_cell_or_box(ending):
    text, problems = read_back("a.doc", (SAMPLES / f"shaded.{ending}").read_bytes())
    assert text.startswith("Item\tCost\nRoof\t900\nAbove a rule.\n") and "In a box." in text
    assert "SECRET" not in text
    assert "☐Urgent" in text or (None, CHOICES) in problems


@pytest.mark.parametrize("ending", ["docx", "doc", "odt", "rtf"])
def test_a_file_with_a_black_box_over_its_text_is_not_trusted(ending):
    content = (SAMPLES / f"covered.{ending}").read_bytes()
    assert read_back("a.doc", content) == ("", [(None, COVERED)])


@pytest.mark.parametrize("ending", ["docx", "doc", "odt", "rtf"])
def test_a_file_with_a_picture_over_its_text_is_not_trusted(ending):
    content = (SAMPLES / f"pictured.{ending}").read_bytes()
    assert read_back("a.doc", content) == ("", [(None, COVERED)])


@pytest.mark.parametrize(
    ("behind", "fill", "covers"),
    [
        (0, '<a:solidFill><a:schemeClr val="bg1"/></a:solidFill>', True),
        (0, "<a:gradFill/>", True),
        (0, '<a:noFill/><a:ln w="152400"/>', True),
        (1, '<a:solidFill><a:schemeClr val="tx1"/></a:solidFill>', True),
        (1, '<a:solidFill><a:schemeClr val="accent1"/></a:solidFill>', False),
        (0, "<a:noFill/>", False),
        (0, '<a:solidFill><a:srgbClr><a:alpha val="30000"/></a:srgbClr></a:solidFill>', False),
    ],
)
def test_any_shape_that_is_not_clear_may_cover_text(behind, fill, covers):
    document = docx.Document()
    document.add_paragraph("Pay it.").add_run()._r.append(
        parse_xml(
            f'<w:drawing {nsdecls("w", "wp", "a")}><wp:anchor behindDoc="{behind}">'
            '<wp:extent cx="600000" cy="200000"/><wp:wrapNone/>'
            f"<a:wsp><a:spPr>{fill}</a:spPr></a:wsp></wp:anchor></w:drawing>"
        )
    )
    expected = ("", [(None, COVERED)]) if covers else ("Pay it.", [])
    assert read_back("a.docx", saved(document.save)) == expected


def test_white_text_in_a_styled_table_shows_only_in_its_dark_header():
    document = docx.Document()
    table = document.add_table(2, 1, "Medium Shading 1 Accent 1")
    for cell, text in zip(table.column_cells(0), ("Item", "SECRET"), strict=True):
        cell.paragraphs[0].add_run(text).font.color.rgb = docx.shared.RGBColor(255, 255, 255)
    assert read_back("a.docx", saved(document.save)) == ("Item", [(None, CONCEALED)])


@pytest.mark.parametrize("ending", ["doc", "odt", "rtf"])
def test_a_raised_digit_does_not_change_a_sum(ending):
    content = (SAMPLES / f"raised.{ending}").read_bytes()
    assert read_back("a.doc", content) == ("He paid 900¹⁴ on the 4th, not 5.", [])


def test_the_same_lease_as_a_pdf_has_nothing_concealed():
    text, _ = read_back("a.pdf", (SAMPLES / "lease.pdf").read_bytes())
    assert "SECRET" not in text and "underlined inverse § 4¹ of the lease." in text


@pytest.mark.parametrize(
    ("middle", "shown", "problem"),
    [
        ("<w:r><w:rPr><w:dstrike/></w:rPr><w:t>5</w:t></w:r>", "", CONCEALED),
        ('<w:r><w:rPr><w:highlight w:val="black"/></w:rPr><w:t>5</w:t></w:r>', "", CONCEALED),
        ('<w:r><w:rPr><w:vanish w:val="0"/></w:rPr><w:t>5</w:t></w:r>', "5", None),
        ('<w:r><w:rPr><w:vertAlign w:val="superscript"/></w:rPr><w:t>5</w:t></w:r>', "⁵", None),
        ('<w:r><w:rPr><w:position w:val="8"/></w:rPr><w:t>5</w:t></w:r>', "⁵", None),
        ('<w:r><w:rPr><w:position w:val="2"/></w:rPr><w:t>5</w:t></w:r>', "5", None),
        ('<w:r><w:rPr><w:shd w:val="pct95"/></w:rPr><w:t>5</w:t></w:r>', "", CONCEALED),
        ('<w:r><w:rPr><w:shd w:val="pct20"/></w:rPr><w:t>5</w:t></w:r>', "5", None),
        ("<w:del><w:r><w:delText>5</w:delText></w:r></w:del>", "", None),
        ("<w:moveFrom><w:r><w:t>5</w:t></w:r></w:moveFrom>", "", None),
        ("<w:ins><w:r><w:t>6</w:t></w:r></w:ins>", "6", None),
        ("<w:r><w:t>6</w:t><w:noBreakHyphen/><w:t>7</w:t></w:r>", "6-7", None),
        ('<w:r><w:sym w:font="Symbol" w:char="F0A3"/></w:r>', "≤", None),
        ('<w:r><w:sym w:font="Webdings" w:char="F0A3"/></w:r>', "", SYMBOLS),
        ("<m:oMath><m:r><m:t>8% / 365</m:t></m:r></m:oMath>", "8% / 365", None),
        ("<w:sdt><w:sdtContent><w:r><w:t>6</w:t></w:r></w:sdtContent></w:sdt>", "6", None),
        ("<w:smartTag><w:r><w:t>6</w:t></w:r></w:smartTag>", "6", None),
        (
            '<w:r><w:fldChar w:fldCharType="begin"><w:ffData><w:checkBox><w:checked/></w:checkBox>'
            "</w:ffData></w:fldChar></w:r><w:r><w:instrText>FORMCHECKBOX</w:instrText></w:r>"
            '<w:r><w:fldChar w:fldCharType="end"/></w:r>',
            "☒",
            None,
        ),
    ],
)
def test_what_a_docx_paragraph_can_hold(middle, shown, problem):
    document = docx.Document()
    paragraph = document.add_paragraph("Rent (")
    paragraph._p.extend(parse_xml(f"<w:p {nsdecls('w', 'm')}>{middle}</w:p>"))
    paragraph.add_run(") is due.")
    problems = [(None, problem)] if problem else []
    assert read_back("a.docx", saved(document.save)) == (f"Rent ({shown}) is due.", problems)


def test_html_that_a_generator_put_into_a_docx_is_read_in_its_place():
    document = docx.Document()
    first, _ = document.add_paragraph("Advice"), document.add_paragraph("Yours")
    page = Part(PackURI("/word/a.htm"), "text/html", b"<p>Too late.</p>", document.part.package)
    link = document.part.relate_to(page, "aFChunk")
    first._p.addnext(parse_xml(f'<w:altChunk {nsdecls("w", "r")} r:id="{link}"/>'))
    assert read_back("a.docx", saved(document.save)) == ("Advice\nToo late.\nYours", [])


def test_rtf_switches_concealment_on_and_off_without_groups():
    content = (
        rb"{\rtf1\ansi{\fonttbl{\f0 Arial;}{\f1\fcharset2 Symbol;}}{\colortbl;\red0\green0\blue0;}"
        rb"Pay \v SECRET\u8217?\v0 {\f1\'a3} \'a39\highlight1 SECRET\plain  now.\par}"
    )
    assert read_back("a.rtf", content) == ("Pay ≤ £9 now.", [(None, CONCEALED)])


def test_a_list_from_wordpad_keeps_its_numbers():
    content = rb"{\rtf1{\pntext 4.\tab}{\*\pn\pnlvlbody\pnstart4\pndec{\pntxta.}}Rent\par}"
    assert read_back("a.rtf", content) == ("4. Rent", [])


@pytest.mark.parametrize(
    ("value", "number_format", "shown"),
    [
        (0.085, "0.0%", "8.5%"),
        (1200.5, '"£"#,##0.00;[Red]-"£"#,##0.00', "£1,200.50"),
        (-2.5, "[$€-407]#,##0_)", "-€3"),
        (501, "00000", "00501"),
        (0.1 + 0.2, "General", "0.3"),
    ],
)
def test_a_number_is_read_as_its_cell_shows_it(value, number_format, shown):
    book = openpyxl.Workbook()
    book.active["A1"], book.active["A2"] = "text", value
    book.active["A2"].number_format = number_format
    assert read_back("a.xlsx", saved(book.save)) == (shown, [])


def test_a_web_form_shows_its_ticks():
    page = b"<input type=checkbox>Admit<input type=checkbox checked>Deny"
    assert read_back("a.html", page) == ("☐ Admit ☒ Deny", [])


def test_a_workbook_gives_only_what_it_shows():
    book = openpyxl.Workbook()
    sheet = book.active
    struck = CellRichText("She pays ", TextBlock(InlineFont(strike=True), "SECRET "), "on Friday.")
    secret = "This SECRET is long enough."
    for row in ["Calls in May"], [], ["Ref", "Notes", "Private"], [1, struck, secret]:
        sheet.append(row)
    for number in range(2, 6):
        sheet.append([number, secret, secret])
    sheet.column_dimensions["C"].hidden = sheet.row_dimensions[5].hidden = True
    sheet["B6"].font, sheet["B7"].font = Font(strike=True), Font(color="FFFFFF")
    sheet["B8"].fill = sheet["B3"].fill = PatternFill("solid", fgColor="000000")
    sheet["B3"].font = Font(color="FFFFFF")
    hidden = book.create_sheet()
    hidden["A1"], hidden["A2"], hidden.sheet_state = "text", secret, "hidden"
    problems = [("sheet 1", CONCEALED), ("sheet 2", CONCEALED)]
    assert read_back("a.xlsx", saved(book.save)) == ("She pays on Friday.", problems)


@pytest.mark.parametrize(
    ("rule", "shown"),
    [
        (FormulaRule(['$B2="void"'], font=Font(strike=True)), "Paid."),
        (CellIsRule("equal", ['"secret"'], fill=PatternFill(bgColor="000000")), "Paid."),
        (FormulaRule(["LEN(A2)>5"], font=Font(color=Color(theme=0))), ""),
        (FormulaRule(["LEN(A2)>5"], font=Font(color="FF0000")), "Paid.\nSECRET"),
    ],
)
def test_a_cell_that_a_conditional_format_may_conceal_is_left_out(rule, shown):
    book = openpyxl.Workbook()
    for row in ["text", "state"], ["Paid.", "open"], ["SECRET", "Void"]:
        book.active.append(row)
    book.active["A1"].font = Font(color="FFFFFF")
    book.active["A1"].fill = PatternFill("solid", fgColor=Color(theme=4, tint=-0.25))
    book.active.conditional_formatting.add("A2:A3", rule)
    text, problems = read_back("a.xlsx", saved(book.save))
    assert text == shown and (("sheet 1", CONDITIONAL) in problems) == ("SECRET" not in shown)


def test_a_cell_under_a_picture_is_left_out():
    book = openpyxl.Workbook()
    for text in "text", "SECRET", "Paid.":
        book.active.append([text])
    picture = saved(lambda file: Picture.new("RGB", (60, 18)).save(file, "PNG"))
    book.active.add_image(Image(io.BytesIO(picture)), "A2")
    assert read_back("a.xlsx", saved(book.save)) == ("Paid.", [("sheet 1", CONCEALED)])


@pytest.mark.parametrize(
    ("box", "covers"),
    [
        ("<div style='position:absolute;top:0;width:9em;height:2em;background:#000'></div>", True),
        ("<div style='margin-top:-2em;height:2em;background-color:white'></div>", True),
        ("<img src=a.png style='position:relative;top:-30px'>", True),
        ("<style>@media screen {p::after {position:absolute;background:red}}</style>", True),
        ("<div style='position:fixed;background:#000;display:none'></div>", False),
        ("<div style='position:relative;background:#000'></div>", False),
    ],
)
def test_a_page_with_a_box_that_may_lie_over_its_text_is_not_trusted(box, covers):
    expected = ("", [(None, COVERED)]) if covers else ("Pay it.", [])
    assert read_back("a.html", f"<p>Pay it.</p>{box}".encode()) == expected


@pytest.mark.parametrize("ink", ["height:1px;background:#000", "border-top:1px solid red"])
def test_a_page_with_a_line_that_may_cross_its_text_is_not_trusted(ink):
    page = f"<p>Pay it.</p><div style='position:absolute;{ink}'></div>"
    assert read_back("a.html", page.encode()) == ("", [(None, CROSSED)])


@needs_libreoffice
@pytest.mark.parametrize("ending", ["docx", "doc", "odt", "rtf"])
def test_the_words_that_a_drawn_line_crosses_in_a_word_processor_are_left_out(ending):
    content = (SAMPLES / f"lined.{ending}").read_bytes()
    assert read_back("a.doc", content) == ("offer stands.", [(None, LINED), (None, CONCEALED)])
    assert (None, LINED) not in read_back("a.doc", (SAMPLES / f"lease.{ending}").read_bytes())[1]


def test_a_style_sheet_that_is_not_read_is_named():
    page = b"<link rel=stylesheet href=a.css><p class=old>Pay it."
    assert read_back("a.html", page) == ("", [(None, LINKED)])


@pytest.mark.parametrize(
    "opening",
    [
        "span hidden",
        "del",
        "span style='DISPLAY: none !important'",
        "span style='color:#fff'",
        "span style='background:black'",
        "span style='font-size:0'",
        "span class='old'",
        "span style='color:white;background:url(a.png)'",
        "font color=white",
    ],
)
def test_html_conceals_in_many_ways(opening):
    page = (
        "<style><!-- p .old {text-decoration: line-through} --></style><script>x</script>"
        f"<p>Pay <{opening}>SECRET</{opening.split()[0]}>\n£9.</p>"
        "<table bgcolor=navy><tr><td><p style='color:white'>Roof</p><td><p style='color:white'>900"
    )
    assert read_back("a.html", page.encode()) == ("Pay £9.\nRoof\t900", [(None, CONCEALED)])


def test_html_that_is_nested_too_deeply_is_named():
    text, [(_, why)] = read_back("a.html", b"a" + b"<div>" * 5000 + b"b")
    assert not text and "nested" in why


def test_cells_too_small_to_read_and_formulas_with_no_result_are_named():
    book = openpyxl.Workbook()
    sheet = book.active
    for row in ["question", "answer", "input"], ["Paid?", "Yes.", "SECRET"]:
        sheet.append(row)
    sheet.column_dimensions["C"].width = 0.1
    sheet = book.create_sheet()
    for text in "text", "SECRET", "SECRET", '="Late"&"."', "Paid.":
        sheet.append([text])
    sheet.row_dimensions[2].height, sheet["A3"].font = 0.75, Font(size=1)
    found = readers.read("a.xlsx", io.BytesIO(saved(book.save)))
    assert "SECRET" not in str(found) and "Paid." in str(found)
    problems = [(place, str(why)) for place, why in found if isinstance(why, Unusable)]
    assert problems == [("sheet 1", CONCEALED), ("sheet 2", UNCOMPUTED), ("sheet 2", CONCEALED)]


def test_html_keeps_an_empty_cell_and_drops_what_has_no_width():
    page = "<table><tr><td>Dra&shy;ins</td><td><p><br></p></td><td>4&#x200b;0</td></tr></table>"
    assert read_back("a.html", page.encode()) == ("Drains\t\t40", [])


def test_an_html_list_goes_on_from_an_items_own_number():
    page = b"<ol start=2><li>Rent<li value=7>Repair<ol type=a><li value=x>Roof</ol><li>Notice</ol>"
    assert read_back("a.html", page) == ("2. Rent\n7. Repair\na. Roof\n8. Notice", [])


def test_markdown_conceals_what_it_strikes_or_comments_out():
    kept = "~~~\n~~a~~\n~~~\nAbout ~~5, or `<!--`.\n\nPay~~ "
    struck = "~~SECRET\nSECRET~~<!-- SECRET\n\nSECRET --><DEL class=a>SECRET</DEL>"
    assert read_back("a.md", f"{kept}{struck}9.".encode()) == (f"{kept}9.", [(None, CONCEALED)])


def test_a_markdown_comment_may_be_longer_than_a_document():
    comment = "SECRET\n\n" * 200_000
    assert read_back("a.md", f"Pay <!--{comment}-->9.".encode()) == ("Pay 9.", [(None, CONCEALED)])


def test_a_sum_from_dos_is_refused():
    text, [(_, why)] = read_back("a.txt", "The fee is £1,200 for the flat.".encode("cp437"))
    assert not text and "UTF-8" in why


@pytest.mark.parametrize(
    ("page", "shown"),
    [
        ("<style>ol {list-style: upper-roman}</style><ol><li>Pay<li>Go", "I. Pay\nII. Go"),
        ("£90<sup><b>4</b></sup> or £8<span style='vertical-align:super'>5</span>", "£90⁴ or £8⁵"),
        ("<font face='Wingdings 2'>£</font> 5 <i style='font-family:Symbol'>m</i>g", "☐ 5 μg"),
        (
            "<table><tr><td>A<br><td>B<br><tr><td><br><td><div>4</div><p>net</table>",
            "A\tB\n\t4 net",
        ),
        ("Pay<a class=msocomanchor>[A1]</a><div style='mso-element:comment-list'>No</div>", "Pay"),
    ],
)
def test_a_web_page_gives_the_numbers_and_signs_that_it_shows(page, shown):
    assert read_back("a.html", page.encode())[0] == shown


def test_a_cell_of_two_paragraphs_stays_in_its_row():
    first, second = (document := docx.Document()).add_table(1, 2).rows[0].cells
    first.text, second.text = "Roof", "900"
    first.add_paragraph("and gutters")
    assert read_back("a.docx", saved(document.save))[0] == "Roof and gutters\t900"


@pytest.mark.parametrize(
    ("value", "code", "shown"),
    [
        (timedelta(hours=52, minutes=6), "[h]:mm", "52:06"),
        (time(0, 4, 9), "mm:ss", "04:09"),
        (datetime(2024, 9, 1), r"mmm\-yy", "Sep-24"),
        (datetime(2024, 9, 2, 15, 5), '[$-409]dddd "at" h:mm AM/PM;@', "Monday at 3:05 PM"),
        (datetime(2024, 9, 2), "mm-dd-yy", "2024-09-02"),
    ],
)
def test_a_date_or_a_duration_is_read_as_its_cell_shows_it(value, code, shown):
    assert xlsx_formats.shown(value, code) == shown


def test_outlooks_wrapped_html_keeps_its_no_break_spaces_and_hyphens():
    assert rtf.wrapped_html(rb"{\rtf1 9\~May, co\_own\-er}") == "9&nbsp;May, co-owner"
