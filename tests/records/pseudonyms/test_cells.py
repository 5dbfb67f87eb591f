"""A reader's cells reach the search for identifiers, whatever happens to the text on the way."""

import io
import re
import shutil
from email.message import EmailMessage
from importlib import import_module

import docx
import msgspec
import pytest
from snapshots import open_snapshot

from splitlap.records.document import Table, Text
from splitlap.records.families import digest_of
from splitlap.records.formats import programs, readers
from splitlap.records.pseudonyms.cells import Layout

needs_libreoffice = pytest.mark.skipif(not shutil.which("soffice"), reason="needs LibreOffice")
LABELS = "Born:\\nPIN:|{03/19/1971}\\n{7302}"
IN_GRID = "Child|Enrolled|Date of birth\nEldest||{03/17/2011}\nYoungest|<09/06/2020>|{11/22/2014}"
ROLE = "Re:|{Orla} {Garzoni}\\n<Claims> <Adjuster>"
FORMS = {
    "labels in one cell": LABELS,
    "fewer labels": "Home:\\nBorn:\\nPIN:|Over the bakery\\nin the next county, as before\\n"
    "{03/19/1971}\\n{7302}",
    "empty box": IN_GRID,
    "caption": "Dates of birth\nChild|Date|Seen\nEldest|{03/17/2011}|<09/06/2020>",
    "caption alone": "Birthdays\nEldest|{03/17/2011}\nYoungest|{11/22/2014}",
    "label below": "Tenant|{06/16/1971}\nName|Date of birth",
    "label below in the cell": "Nurse\\nWork|{06/16/1971}\\nDate of birth",
    "second value": "Date of birth|not known|{02/25/1969}|Hearing|<04/18/2024>",
    "second row of labels": "Work|Town\nNurse|Leeds\nBank|Account no.\nFirst|{6618}",
    "in parts": "Name|Birth day|Birth month|Birth year|Joined\nEldest|17|August|{1879}|<2021>",
    "chronology": "Date|Event\n{03/02/2014}|First child born\n<08/08/2022>|Parties separated",
    "another caption": "Visits since birth\nDate|Doctor\n<06/16/2023>|Duty",
}
KINDS = ["table.docx", "table.html", "grid.html"]


@pytest.fixture
def forms(monkeypatch, pytestconfig):
    monkeypatch.syspath_prepend(pytestconfig.rootpath)
    return import_module("benchmarks.pseudonyms.forms")


@pytest.fixture
def mistakes(forms, tmp_path):
    def mistakes(form, name, content=None):
        text = forms.learnt(name, content or forms.FILES[name](form), tmp_path)
        assert text
        return [each for own in forms.mistakes(form, text) for each in own]

    return mistakes


@pytest.mark.parametrize("name", KINDS)
@pytest.mark.parametrize("form", FORMS)
def test_a_value_goes_by_its_own_label(tagged, mistakes, form, name):
    assert not mistakes(FORMS[form], name)


@pytest.mark.parametrize("name", [*KINDS, pytest.param("ruled.pdf", marks=needs_libreoffice)])
def test_a_name_in_a_cell_does_not_run_into_the_next_line(mistakes, name):
    assert not mistakes(ROLE, name)


@pytest.mark.parametrize("name", KINDS)
def test_an_identifier_over_a_cells_lines_still_goes(mistakes, name):
    assert not mistakes("To:|{Helen}\\n{Marsh}\nHome:|{220} {Martin} {Garzoni}\\nBoulevard", name)


@needs_libreoffice
@pytest.mark.parametrize("heading", ["H", "Tenant"])
def test_no_piece_stays_of_what_is_too_wide_for_its_cell(forms, tmp_path, heading):
    wholes = ["7302661845", "Witherspoon", "VANDENBERGHE"]
    form = "\n".join([f"A|B|C|D|E|F|G|{heading}", *(f"a|b|c|d|e|f|g|{whole}" for whole in wholes)])
    content = forms.FILES["ruled.pdf"](form)
    ((_, read),) = readers.read("a.pdf", io.BytesIO(content))
    pieces = re.findall(r"\w\w+", read.text.partition("\n")[2])
    assert len(pieces) > len(wholes) and "".join(pieces) == "".join(wholes)
    assert set(pieces).isdisjoint(re.findall(r"\w+", forms.learnt("a.pdf", content, tmp_path)))


@needs_libreoffice
@pytest.mark.parametrize(
    "form", ["Bank|Account no.\nFirst|{7302}\nSecond|{6618}", f"{LABELS}\nRent:|<$950.00>"]
)
def test_a_printed_table_with_no_rules_has_cells(tagged, mistakes, form):
    assert not mistakes(form, "unruled.pdf")


@needs_libreoffice
def test_no_piece_stays_of_what_is_too_wide_for_a_cell_with_no_rules(tagged, mistakes):
    assert not mistakes("A|B|C|D|E|F|G|Account\na|b|c|d|e|f|g|{7302661845}", "unruled.pdf")


@needs_libreoffice
def test_a_birth_goes_that_a_wrapped_value_has_pushed_down_in_a_form_with_no_rules(
    tagged, forms, mistakes
):
    assert not mistakes(forms.forms()[3], "unruled.pdf")


@needs_libreoffice
@pytest.mark.parametrize("alignment", [0, 1, 2], ids=["left", "centre", "right"])
def test_a_wrapped_cell_with_no_rules_is_whole_under_its_heading(
    tagged, forms, tmp_path, alignment
):
    lines = [
        "Child|Town|Date of birth|Social security number|Fee|Hearing",
        "Eldest|Leeds|17 September 1911|512-44-9087|50|4 May 2024",
        "Second|York|22 November 1914|498-21-3376|60|9 June 2024",
    ]
    form = "\n".join(
        ["These are the children of whom we spoke on the telephone last week.", *lines]
    )
    document = docx.Document(io.BytesIO(forms.as_word(form, None)))
    document.paragraphs[0].paragraph_format.space_after = 0
    for row in document.tables[0].rows:
        for cell in row.cells:
            cell.paragraphs[0].alignment = alignment
    document.save(file := io.BytesIO())
    content = programs.converted(file.getvalue(), "docx", "pdf")
    ((_, read),) = readers.read("a.pdf", io.BytesIO(content))
    assert read.text == form.replace("|", "\t")
    learnt = forms.learnt("a.pdf", content, tmp_path)
    assert not re.search("1911|1914|9087|3376", learnt) and learnt.endswith("\t60\t9 June 2024")


def test_a_table_in_mail_keeps_its_cells(tagged, forms, mistakes, office):
    page = forms.FILES["table.html"](LABELS).decode()
    for body in page, f"<p>See the form.<blockquote type=cite>{page}</blockquote>":
        message = EmailMessage()
        message["Subject"] = "The form"
        message.set_content(body, "html")
        learnt = prepared(office, {"a.eml": bytes(message)}, node=str(len(body)))
        assert "PIN" in learnt and "7302" not in learnt


def prepared(office, files, node="node"):
    (data := office.folder / f"{node}-data").mkdir()
    for name, content in files.items():
        (data / name).write_bytes(content)
    return "".join(
        office.texts(open_snapshot(data, office.folder / node, office.model, office.job, 1))
    )


@pytest.mark.parametrize("plain", ["a.txt", "z.txt"])
def test_a_plain_copy_does_not_cost_a_document_its_cells(tagged, forms, office, plain):
    content = forms.FILES["table.docx"](LABELS)
    ((_, read),) = readers.read("m.docx", io.BytesIO(content))
    learnt = prepared(office, {"m.docx": content, plain: read.text.encode()})
    assert "PIN" in learnt and "7302" not in learnt


def test_a_chosen_column_keeps_its_heading(tagged, office):
    (data := office.folder / "data").mkdir()
    rows = "date_of_birth,Hearing,PIN,Fee,Notes\n28/02/1990,19/01/2024,7302,1200,She came in."
    (data / "a.csv").write_text(rows)
    columns, node = rows.split("\n")[0].split(","), office.folder / "node"
    (learnt,) = office.texts(
        open_snapshot(data, node, office.model, office.job, 1, columns=columns)
    )
    birth, hearing, pin, *rest = learnt.split("\n\n")
    assert birth != "28/02/1990" and pin != "7302"
    assert [hearing, *rest] == ["19/01/2024", "1200", "She came in."]


def test_cells_survive_dealing_and_do_not_change_what_a_document_is_known_by(forms):
    ((_, read),) = readers.read("a.html", io.BytesIO(forms.FILES["grid.html"](IN_GRID)))
    assert read.tables[0].rows[1] == ("Eldest", "", "03/17/2011")
    assert readers.read("a.jsonl", io.BytesIO(msgspec.json.encode(read))) == [("line 1", read)]
    assert digest_of(read) == digest_of(Text(read.text))


def test_a_table_is_found_only_where_it_fills_lines():
    table = Table((("a", "b\nc"), ("", "5")))
    layout = Layout("Not a b c 5 here.\na\tb c\n\t5\nDone.", [table])
    said = [{at: cell.text for at, cell in row.cells.items()} for row in layout.rows]
    assert said == [{0: "Not a b c 5 here."}, {0: "a", 1: "b c"}, {1: "5"}, {0: "Done."}]
    assert layout.in_lines == "Not a b c 5 here.\na\tb\nc\n\t5\nDone."


def test_a_table_that_was_edited_is_read_as_typed():
    layout = Layout("a\tb", [Table((("a", "b"), ("c", "d")))])
    assert [len(row.cells) for row in layout.rows] == [2]
