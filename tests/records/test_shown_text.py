"""What a page or a cell shows is learnt, all of it and nothing else."""

import io
from email.message import EmailMessage

import docx
import openpyxl
import pytest
from docx.enum.text import WD_COLOR_INDEX
from docx.oxml import OxmlElement
from docx.shared import RGBColor
from making_files import pdf, read_back, saved, words

from splitlap.records.formats import doc, readers
from splitlap.records.formats.found import CONCEALED


def in_a_cell(value, number_format):
    book = openpyxl.Workbook()
    book.active["A1"], book.active["A2"] = "text", value
    book.active["A2"].number_format = number_format
    return read_back("a.xlsx", saved(book.save))


@pytest.mark.parametrize(
    ("value", "number_format", "shown"),
    [
        (8, '0"%"', "8%"),
        (8.5, r"0.0\%", "8.5%"),
        (0.125, "0.##%", "12.5%"),
        (-300, '"£"#,##0" Dr";"£"#,##0" Cr"', "£300 Cr"),
        (-300, "#,##0.00_);[Red](#,##0.00)", "(300.00)"),
        (1250, "$#,###", "$1,250"),
        (1_250_000, '0.00,,"m"', "1.25m"),
        (3, '0" of 10; so far"', "3 of 10; so far"),
        (0, '0;-0;"nil"', "nil"),
        (123456789, '"XXX-XX-XXXX"', "XXX-XX-XXXX"),
        ("SECRET", '0;0;0;"withheld"', "withheld"),
        (14, 'General" days"', "14 days"),
        (-1.25 / 24, "[h]:mm;-[h]:mm", "-1:15"),
        (-1.25 / 24, "[h]:mm;@", "-1:15"),
        (12, "@", "12"),
        (0, r'_-"£"* #,##0.00_-;\-"£"* #,##0.00_-;_-"£"* "-"??_-;_-@_-', "£-"),
        (0, "£#,##0.00", "£0.00"),
        (1.5, "# ?/?", "1 1/2"),
        (1 / 3, r"#\ ??/??", "1/3"),
        (-2, "# ?/?", "-2"),
        (2031044, "0000/000", "2031044"),
        (2031044, r"0000\/000", "2031/044"),
        (1.25, '?/8" share"', "10/8 share"),
        (6145550134, r"[<=9999999]###\-####;\(###\)\ ###\-####", "(614) 555-0134"),
        (5550134, "[<=9999999]###-####;(###) ###-####", "555-0134"),
        (87203316, "000-00-0000", "087-20-3316"),
        (-5, "[<0](0);0", "(5)"),
        (-5, "[<0]-0;0", "-5"),
        (-5, '[>=1000]0,"K";0', "-5"),
        (1200, "0.0E+00", "1200"),
    ],
)
def test_a_cell_is_read_through_its_format(value, number_format, shown):
    assert in_a_cell(value, number_format) == (shown, [])


@pytest.mark.parametrize(
    ("value", "number_format"), [(65, ";;"), (-65, "0;"), ("SECRET", "0;0;0;"), (65, '[>9]"";0')]
)
def test_a_cell_that_its_format_blanks_is_left_out(value, number_format):
    assert in_a_cell(value, number_format) == ("", [("sheet 1", CONCEALED)])


@pytest.mark.parametrize("wrappers", ["sdt sdtContent", "sdt sdtContent " * 2, "customXml"])
@pytest.mark.parametrize("part", ["tbl", "tr", "tc", "p", "r"])
def test_a_content_control_hides_nothing(part, wrappers):
    document = docx.Document()
    document.add_paragraph("Intake")
    table = document.add_table(2, 1)
    table.cell(0, 0).text, table.cell(1, 0).text = "Advice", "Do not sign."
    inner = document.element.xpath(f"//w:{part}")[-1]
    for name in reversed(wrappers.split()):
        inner.addprevious(outer := OxmlElement(f"w:{name}"))
        outer.append(inner)
        inner = outer
    assert read_back("a.docx", saved(document.save)) == ("Intake\nAdvice\nDo not sign.", [])


def highlighted(kind, ink, marker):
    def levels(colour):
        return tuple(bytes.fromhex(colour))

    if kind == "docx":
        names = {"000000": "BLACK", "0000FF": "BLUE", "808080": "GRAY_50", "00FF00": "BRIGHT_GREEN"}
        document = docx.Document()
        font = document.add_paragraph("Pay ").add_run("SECRET").font
        font.color.rgb = RGBColor.from_string(ink)
        font.highlight_color = WD_COLOR_INDEX[names[marker]]
        return saved(document.save)
    if kind == "rtf":
        table = b"".join(rb"\red%d\green%d\blue%d;" % levels(each) for each in (ink, marker))
        return rb"{\rtf1{\colortbl;%b}Pay {\cf1\highlight2 SECRET}\par}" % table
    if kind == "html":
        return f"Pay <span style='color:#{ink}; background:#{marker}'>SECRET</span>".encode()
    box, letters = (b"%f %f %f rg " % tuple(n / 255 for n in levels(x)) for x in (marker, ink))
    return pdf(words(b"Pay") + box + b"75 590 70 25 re f " + letters + words(b"SECRET", x=80))


@pytest.mark.parametrize("kind", ["docx", "rtf", "html", "pdf"])
@pytest.mark.parametrize(
    ("ink", "marker"),
    [
        *((ink, "000000") for ink in ("404040", "1F3864", "FFFFFF", "FF0000")),
        *((same, same) for same in ("0000FF", "808080", "00FF00")),
    ],
)
def test_dim_ink_under_a_black_marker_or_its_own_colour_is_concealed(kind, ink, marker):
    text, problems = read_back(f"a.{kind}", highlighted(kind, ink, marker))
    is_bright = ink in ("FFFFFF", "FF0000")
    assert (text, bool(problems)) == (("Pay SECRET", False) if is_bright else ("Pay", True))


@pytest.mark.parametrize("marker", [b"highlight", b"chcbpat"])
def test_blue_on_blue_as_libreoffice_writes_it(marker):
    start = rb"{\rtf1{\colortbl;\red0\green0\blue0;\red0\green0\blue255;}Pay "
    content = start + rb"{\loch\cf2\%b2\loch" % marker + b"\nSECRET}}"
    assert read_back("a.rtf", content) == ("Pay", [(None, CONCEALED)])


def test_the_older_format_knows_each_highlight():
    blue = {doc.INK: b"\0\0\xff\0"}
    assert doc._is_concealed(blue | {doc.HIGHLIGHT: b"\2"}, {}, None)
    assert not doc._is_concealed(blue | {doc.HIGHLIGHT: b"\7"}, {}, None)


@pytest.mark.parametrize("reply", ["", "\nOn 2 June, Orla wrote:\n> What now?"])
@pytest.mark.parametrize(
    "own",
    [
        "On 3 May the tenant stopped paying.\nIn her order the judge wrote:\nIt is well founded.",
        "On 3 May the judge wrote:\nIt is well founded.",
        "On 3 May at 10:30 we served notice. She replied at once, and wrote:\nI will not go.",
        "On 3 May we served notice",
        "On 3 May at 10:30 the landlord changed the locks and his agent then wrote:\nGet out.",
        "On 3 May at 10:30, Judge Venn wrote:\nIt is well founded.",
        "On 3 May we were evicted, and agent@example.com wrote:\nGet out.",
        "Note this.\n-- Original lease is lost --\nWe have a copy.",
    ],
)
def test_a_writers_own_words_are_not_taken_for_an_attribution(own, reply):
    message = EmailMessage()
    message["Subject"] = "Advice"
    message.set_content(own + reply)
    assert read_back("a.eml", bytes(message)) == (f"Advice\n\n{own}", [])


@pytest.mark.parametrize("count", [12, 24])
def test_clauses_of_one_line_keep_their_numbers(count):
    lines = [(b"%d" % n, b"The tenant must do duty %c." % (96 + n)) for n in range(1, count + 1)]
    page = b"".join(
        words(number, 72, 690 - 24 * at) + words(clause, 108, 690 - 24 * at)
        for at, (number, clause) in enumerate(lines)
    )
    text, _ = read_back("a.pdf", pdf(page))
    assert text.split() == b" ".join(map(b" ".join, lines)).decode().split()


def test_a_sum_at_the_top_of_each_page_is_no_running_header():
    pages = [
        words(b"Ashby Law, sheet %d of 3" % n, y=760)
        + words(b"Now due: %d pounds" % (900 + 315 * n), y=720)
        + b"".join(words(b"Work of kind %c." % (96 + n + k), y=620 - 14 * k) for k in range(6))
        for n in (1, 2, 3)
    ]
    text, _ = read_back("a.pdf", pdf(*pages))
    assert all(due in text for due in ("1215", "1530", "1845")) and "Ashby" not in text


@pytest.mark.parametrize(
    "note",
    [
        *("[//]: # (SECRET)", '[comment]: <> "SECRET"', "[SECRET]: #"),
        *("[//]: # (A\nSECRET)", '[//]: #\n  "A\nSECRET"', "[A\nSECRET]: <>"),
    ],
)
def test_a_comment_written_as_a_link_is_left_out(note):
    text, problems = read_back("a.md", f"Pay.\n\n{note}\n[act]: #part-2\n".encode())
    assert (text.split(), problems) == (["Pay.", "[act]:", "#part-2"], [(None, CONCEALED)])


def test_a_style_sheets_counters_number_a_pages_clauses():
    style = 'ol {list-style: none} li::before {content: "Clause " counters(c, ".") ": "}'
    style += "ol {counter-reset: c} li {counter-increment: c}"
    page = f"<style>{style}</style><ol><li>Pay.<li><p>Mend.</p><ol><li>The roof.</ol></ol>"
    shown = "Clause 1: Pay.\nClause 2: Mend.\nClause 2.1: The roof."
    assert read_back("a.html", page.encode())[0] == shown


@pytest.mark.parametrize("rest", ["Cc: Bo Li", "Cc: Bo Li; Orla\nVenn\nSubject: Keys"])
def test_outlooks_headers_need_no_address_or_subject_and_may_wrap(rest):
    earlier = f"From: Ann Lee\nSent: 3 May 2021 10:30\nTo: Al Roe\n{rest}\n\nThe keys are here."
    [(_, mail)] = readers.read("a.eml", io.BytesIO(f"Subject: Keys\n\nGood.\n\n{earlier}".encode()))
    assert (mail.own, mail.quoted) == ("Keys\n\nGood.", ("The keys are here.",))


def test_an_unclosed_superscript_ends_with_its_paragraph():
    assert read_back("a.html", b"<p>Pay<sup>1<p>It is 500.")[0] == "Pay¹\nIt is 500."
