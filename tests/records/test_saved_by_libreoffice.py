"""A random contract gives its own words and figures, in order, however LibreOffice saves it."""

import random
import re

import docx
import pytest
from docx.oxml import parse_xml
from docx.oxml.ns import nsdecls, qn
from making_files import needs_libreoffice, read_back, saved

from splitlap.records.formats.programs import converted

W = nsdecls("w")
WORDS = re.findall(
    r"\w+",
    "the tenant shall of a notwithstanding repair to indemnification premises and landlord may in "
    "reasonable notice representations pay any administration consent or responsibilities rent",
)
LEGAL = [("decimal", "Article %1"), ("decimalZero", "Section %1.%2"), ("lowerLetter", "(%3)")]
PLAIN = [("decimal", "%1."), ("decimal", "%1.%2"), ("lowerRoman", "(%3)")]


def with_list(levels):
    document = docx.Document()
    written = "".join(
        f'<w:lvl w:ilvl="{n}"><w:start w:val="1"/><w:numFmt w:val="{form}"/>'
        f'<w:suff w:val="space"/><w:lvlText w:val="{label}"/></w:lvl>'
        for n, (form, label) in enumerate(levels)
    )
    lists = document.part.numbering_part.element
    lists.insert(0, parse_xml(f'<w:abstractNum {W} w:abstractNumId="77">{written}</w:abstractNum>'))
    name = lists.add_num(77).numId

    def clause(text, level=0):
        paragraph = document.add_paragraph(text)
        number = paragraph._p.get_or_add_pPr().get_or_add_numPr()
        number.get_or_add_ilvl().val, number.get_or_add_numId().val = level, name
        return paragraph

    return document, clause


def contract(seed, levels, font="Liberation Serif", columns=1):
    draw, (document, clause), meant = random.Random(seed), with_list(levels), []

    def sentence(least, most):
        return " ".join(draw.choices(WORDS, k=draw.randint(least, most))).capitalize() + "."

    document.styles["Normal"].font.name = font
    document.sections[0]._sectPr.find(qn("w:cols")).set(qn("w:num"), str(columns))
    for article in 1, 2, 3:
        meant += [levels[0][1].replace("%1", str(article)), clause(sentence(3, 5)).text]
        for section in 1, 2, 3:
            line = clause(f"{sentence(25, 45)} It is ${draw.randint(1, 9)}", 1)
            old, new = map(str, draw.sample(range(10), 2))
            label = f"Section {article}.0{section}" if levels is LEGAL else f"{article}.{section}"
            meant += [label, f"{line.text}{new}0 a year."]
            line.add_run(old).font.strike = line.add_run(new).font.underline = True
            line.add_run("0 a year.")
            line.alignment = 3  # justified
        if columns == 1 and article == 1:
            for row in document.add_table(3, 3, "Table Grid").rows:
                texts = sentence(1, 2), sentence(4, 9), sentence(4, 9)
                for cell, text in zip(row.cells, texts, strict=True):
                    cell.text = text
                    meant += [text, cell.add_paragraph(f"${draw.randint(100, 999)}").text]
    return saved(document.save), " ".join(meant).split()


def read_as(ending, content):
    content = content if ending == "docx" else converted(content, "docx", ending)
    return read_back(f"a.{ending}", content)[0]


@needs_libreoffice
@pytest.mark.parametrize("ending", ["docx", "doc", "odt", "rtf", "pdf"])
@pytest.mark.parametrize("levels", [PLAIN, LEGAL], ids=["plain", "legal"])
def test_each_format_gives_the_same_words(ending, levels):
    content, meant = contract(1, levels)
    assert read_as(ending, content).split() == meant


@needs_libreoffice
@pytest.mark.parametrize("font", ["Liberation Serif", "Liberation Mono"])
@pytest.mark.parametrize("columns", [1, 2])
def test_each_layout_of_a_pdf_gives_the_same_words(font, columns):
    content, meant = contract(2, PLAIN, font, columns)
    assert read_as("pdf", content).split() == meant


@pytest.mark.parametrize(
    "ending", ["docx", *(pytest.param(x, marks=needs_libreoffice) for x in ("doc", "odt"))]
)
@pytest.mark.parametrize(("form", "last"), [("upperLetter", "CC"), ("ordinalText", "Twenty-ninth")])
def test_a_long_list_is_numbered_as_word_does(ending, form, last):
    document, clause = with_list([(form, "%1:")])
    for _ in range(29):
        clause("Pay.")
    assert read_as(ending, saved(document.save)).endswith(f"\n{last}: Pay.")


def test_a_deleted_paragraph_mark_joins_two_clauses_and_a_number_may_stand_alone():
    document, clause = with_list(PLAIN)
    clause("Pay ")._p.pPr.append(parse_xml(f'<w:rPr {W}><w:del w:id="7" w:author="x"/></w:rPr>'))
    clause("monthly.")
    clause("")
    document.add_paragraph("Repair.")
    assert read_as("docx", saved(document.save)) == "1. Pay monthly.\n2.\nRepair."


@pytest.mark.parametrize(("code", "shown"), [("LISTNUM", "1.1"), (r'SYMBOL 179 \f "Symbol"', "≥")])
def test_a_field_with_no_stored_result_is_worked_out(code, shown):
    document, clause = with_list(PLAIN)
    line, mark = clause("Pay "), '<w:fldChar w:fldCharType="%s"/>'
    for part in mark % "begin", f"<w:instrText>{code}</w:instrText>", mark % "end":
        line._p.append(parse_xml(f"<w:r {W}>{part}</w:r>"))
    assert read_as("docx", saved(document.save)) == f"1. Pay {shown}"


def test_a_hidden_text_box_is_left_out():
    document = docx.Document()
    box = "<v:textbox><w:txbxContent><w:p><w:r><w:t>SECRET</w:t></w:r></w:p></w:txbxContent>"
    shape = '<v:shape xmlns:v="urn:schemas-microsoft-com:vml" style="visibility:hidden">'
    picture = f"<w:r {W}><w:pict>{shape}{box}</v:textbox></v:shape></w:pict></w:r>"
    document.add_paragraph("Pay.")._p.append(parse_xml(picture))
    assert read_as("docx", saved(document.save)) == "Pay."


def test_a_clause_that_word_saves_twice_counts_once():
    document, clause = with_list(PLAIN)
    space = 'xmlns="http://schemas.openxmlformats.org/markup-compatibility/2006"'
    both = parse_xml(
        f'<AlternateContent {space}><Choice Requires="w"/><Fallback/></AlternateContent>'
    )
    for copy in both:
        copy.append(clause("Pay.")._p)
    clause("Repair.")._p.addprevious(both)
    assert read_as("docx", saved(document.save)).endswith("2. Repair.")


@needs_libreoffice
def test_a_ledger_with_blanks_and_no_rules_between_its_entries_keeps_its_rows():
    document = docx.Document()
    head, body = document.add_table(2, 4, "Table Grid").rows
    columns = "Date|1 June\n8 June", "Item|Deposit\nSearch", "In|$600\n", "Out|\n$35"
    for above, below, column in zip(head.cells, body.cells, columns, strict=True):
        above.text, below.text = column.split("|")
    assert read_as("pdf", saved(document.save)).endswith("Deposit\t$600\n8 June\tSearch\t\t$35")


def test_a_bullet_restarts_the_numbers_under_it():
    document, clause = with_list([("bullet", "-"), ("decimal", "%2.")])
    for level in 0, 1, 1, 0, 1:
        clause("Pay.", level)
    assert read_as("docx", saved(document.save)).endswith("2. Pay.\n- Pay.\n1. Pay.")
