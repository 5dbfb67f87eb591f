"""Every format reads as the text that a person sees, and every skipped file is named."""

import gzip
import io
import json
import os
import zipfile
from email.message import EmailMessage

import docx
import pypdf
import pytest
from docx.opc.constants import RELATIONSHIP_TYPE
from docx.opc.packuri import PackURI
from docx.opc.part import Part
from docx.oxml import parse_xml
from docx.oxml.ns import nsdecls
from pypdf.generic import DecodedStreamObject, DictionaryObject, NameObject

from splitlap.client import documents, office_formats, records, text_formats
from splitlap.client.documents import Chat, Message, Pair, Text
from splitlap.client.records import read_documents
from splitlap.client.report import Report
from splitlap.errors import UserError

NOTE = "Müller, née Roe; said “no”.\nSecond line."
SCAN = b"q 9 0 0 9 0 0 cm BI /W 1 /H 1 /BPC 8 /CS /G ID \x80 EI Q"


def read(folder, files):
    for name, content in files.items():
        (folder / name).parent.mkdir(parents=True, exist_ok=True)
        (folder / name).write_bytes(content.encode() if isinstance(content, str) else content)
    report = Report()
    return list(read_documents(folder, report, lambda document: document)), report


def saved(write):
    buffer = io.BytesIO()
    write(buffer)
    return buffer.getvalue()


def words(text):
    return b"BT /F1 12 Tf 50 700 Td (" + text + b") Tj ET"


def named(**entries):
    return DictionaryObject({NameObject(f"/{key}"): value for key, value in entries.items()})


def pdf(*pages, password=None):
    writer = pypdf.PdfWriter()
    font = named(Subtype=NameObject("/Type1"), BaseFont=NameObject("/Helvetica"))
    for content in pages:
        page, stream = writer.add_blank_page(612, 792), DecodedStreamObject()
        page[NameObject("/Resources")] = named(Font=named(F1=font))
        stream.set_data(content)
        page.replace_contents(stream)
    if password is not None:
        writer.encrypt(password, "owner", algorithm="AES-128")
    return saved(writer.write)


def zip_bomb(buffer):
    with zipfile.ZipFile(buffer, "w", zipfile.ZIP_DEFLATED, compresslevel=1) as archive:
        archive.writestr("word/document.xml", b" " * (office_formats.LARGEST_XML + 1))


SAME_NOTE = {
    "a.txt": NOTE,
    "A.TXT": "\ufeff" + NOTE.replace("\n", "\r\n") + "\r\n",
    "old/mac/a.md": NOTE.replace("\n", "\r"),
    "pasted.txt": NOTE.replace(" ", "\xa0").replace("\n", " \t\n"),
    "a.txt.GZ": gzip.compress(NOTE.encode()),
    "a.jsonl": "\ufeff\r\n" + json.dumps({"Text": NOTE.replace("\n", "\r\n"), "year": 1}) + "\r\n",
    "a.jsonl.gz": gzip.compress(json.dumps({"text": NOTE}).encode()),
    "a.csv": f'id,text\n1,"{NOTE}"\n',
    "titled.CSV": f'\ufeffNotes, 2024;;\r\n;;\r\nID; Text ;\r\n;;\r\n1;"{NOTE}";\r\n\r\n',
    "titled-like-a-column.csv": f'Messages,\n\nid,text\n1,"{NOTE}"\nID,TEXT\n',
    "a.tsv": f'text\tid\n"{NOTE}"\t1',
    "one-column.csv": f'text\n"{NOTE}"',
    "a.eml": f"From: a@example.com\r\n\r\n{NOTE}\r\n",
}


@pytest.mark.parametrize("name", SAME_NOTE)
def test_the_way_a_file_was_saved_changes_nothing(tmp_path, name):
    found, report = read(tmp_path, {name: SAME_NOTE[name]})
    assert found == [Text(NOTE)]
    assert (report.read, report.skipped) == ({name: 1}, {})


def test_a_single_column_keeps_its_commas(tmp_path):
    found, _ = read(tmp_path, {"a.csv": "text\nRoe, Jane; called\n"})
    assert found == [Text("Roe, Jane; called")]


def test_pairs_and_chats(tmp_path):
    turns = [{"Role": "User", "content": "Due?"}, {"role": "assistant", "Content": "Friday."}]
    lines = [
        {"prompt": "Due?", "completion": " Friday."},
        {"messages": turns},
        {"prompt": turns[:1], "completion": turns[1:]},
    ]
    quoted = json.dumps(turns).replace('"', '""')
    files = {
        "a.jsonl": "\n".join(map(json.dumps, lines)),
        "b.csv": f'Prompt,Completion,Messages\nDue?,Friday.,\n,,"{quoted}"\n',
    }
    chat = Chat((Message("user", "Due?"), Message("assistant", "Friday.")))
    pairs = Pair("Due?", " Friday."), Pair("Due?", "Friday.")
    assert read(tmp_path, files)[0] == [pairs[0], chat, chat, pairs[1], chat]


def test_word_gives_tables_insertions_and_footnotes_but_not_deletions(tmp_path):
    document = docx.Document()
    paragraph = document.add_paragraph("Rent is ")._p
    for change, text in [("del", "<w:delText>5</w:delText>"), ("ins", "<w:t>6</w:t>")]:
        paragraph.append(parse_xml(f"<w:{change} {nsdecls('w')}><w:r>{text}</w:r></w:{change}>"))
    document.add_table(1, 1).cell(0, 0).text = "In a cell"
    document.add_paragraph("After\tit")
    notes = f"<w:footnotes {nsdecls('w')}><w:p><w:r><w:t>Ibid.</w:t></w:r></w:p></w:footnotes>"
    part = Part(PackURI("/word/footnotes.xml"), "text/xml", notes.encode(), document.part.package)
    document.part.relate_to(part, RELATIONSHIP_TYPE.FOOTNOTES)
    found, _ = read(tmp_path, {"a.docx": saved(document.save)})
    assert found == [Text("Rent is 6\nIn a cell\nAfter\tit\nIbid.")]


def test_a_pdf_gives_its_text_and_names_its_scanned_pages(tmp_path):
    files = {
        "a.pdf": pdf(words(b"One"), SCAN, b"", words(b"Four")),
        "no-printing.pdf": pdf(words(b"Opens"), password=""),
    }
    found, report = read(tmp_path, files)
    assert found == [Text("One\nFour"), Text("Opens")]
    assert report.skipped["a.pdf"][office_formats.SCANNED].places == ["page 2"]


def test_mail_gives_subject_and_body_and_names_attachments(tmp_path):
    mail = EmailMessage()
    mail["Subject"] = "Café lease"
    page = "<style>p {}</style><p>Dear <b>Zoë</b>,</p><p>Rent\n &amp; rates<br>are due.</p>"
    mail.set_content(page, subtype="html", charset="iso-8859-1", cte="quoted-printable")
    mail.add_alternative("BEGIN:VCALENDAR", subtype="calendar")
    mail.add_attachment(b"x", "application", "pdf", filename="lease.pdf")
    found, report = read(tmp_path, {"a.eml": bytes(mail)})
    assert found == [Text("Café lease\n\nDear Zoë,\nRent & rates\nare due.")]
    assert "a.eml: lease.pdf" in str(report)


BAD_FILES = {
    "latin.txt": (lambda: b"fine " * 300_000 + "Müller".encode("cp1252"), "not UTF-8"),
    "wide.txt": (lambda: "note".encode("utf-16-le"), "not UTF-8"),
    "wide.jsonl": (lambda: '{"text": "a"}\n'.encode("utf-16"), "not UTF-8"),
    "latin.csv": (lambda: "text\nok\nMüller".encode("cp1252"), "not UTF-8"),
    "latin.eml": (lambda: "To: a\n\nMüller".encode("cp1252"), "character set"),
    "empty.txt": (lambda: " \n", "no text"),
    "columns.csv": (lambda: "id,notes\n1,hello", "no column named"),
    "scan.pdf": (lambda: pdf(SCAN), "OCR"),
    "garbled.pdf": (lambda: pdf(words(rb"\001\002\003\004")), "fonts"),
    "locked.pdf": (lambda: pdf(words(b"Hi"), password="secret"), "encrypted"),
    "torn.pdf": (lambda: pdf(words(b"Hi"))[:100], "damaged"),
    "locked.docx": (lambda: b"\xd0\xcf\x11\xe0", "password"),
    "bomb.docx": (lambda: saved(zip_bomb), "over 64 MiB"),
    "bomb.txt.gz": (lambda: gzip.compress(b"a" * 2**24) * 8, "expands"),
    "plain.jsonl.gz": (lambda: '{"text": "a"}', "damaged"),
    "deep.jsonl": (lambda: "[" * 100_000, "nested"),
    "endless.jsonl": (lambda: "a" * (text_formats.LONGEST_LINE + 1), "split it"),
    "old.doc": (lambda: "x", "save it as"),
}


@pytest.mark.parametrize("name", BAD_FILES)
def test_a_bad_file_is_named_and_stops_nothing(tmp_path, name):
    content, reason = BAD_FILES[name]
    found, report = read(tmp_path, {name: content(), "z.txt": "good"})
    assert found == [Text("good")]
    assert list(report.skipped) == [name]
    assert all(expected in str(report) for expected in (name, reason, "Skipped 1 file"))


def test_a_bad_line_costs_only_itself_and_is_never_quoted(tmp_path):
    lines = [
        b'{"text": "one"}',
        b'{"text": "SECRET',
        b'["SECRET"]',
        b'{"text": "SECRET\xfc"}',
        b'{"text": ["SECRET"]}',
        b'{"prompt": "SECRET", "completion": ""}',
        b'{"messages": [{"role": "user", "content": "SECRET"}]}',
        b'{"text": "SECRET\\ud800"}',
        b'{"text": "two"}',
    ]
    rows = 'id,text\n1,SECRET, unquoted\n2,three\n3,"SECRET\n4,swallowed\n'
    found, report = read(tmp_path, {"a.jsonl": b"\n".join(lines), "b.csv": rows})
    assert found == [Text("one"), Text("two"), Text("three")]
    places = {
        file: sorted(place for entry in reasons.values() for place in entry.places)
        for file, reasons in report.skipped.items()
    }
    assert places == {
        "a.jsonl": [f"line {n}" for n in range(2, 9)],
        "b.csv": ["line 2", "lines 4-5"],
    }
    assert "SECRET" not in str(report)


def test_a_torn_gzip_says_where_it_ends(tmp_path):
    whole = gzip.compress(b"".join(b'{"text": "note %d"}\n' % n for n in range(5000)))
    found, report = read(tmp_path, {"a.jsonl.gz": whole[: len(whole) // 2]})
    assert f"a.jsonl.gz: everything after line {len(found)}" in str(report)


def test_clutter_is_passed_over_without_complaint(tmp_path):
    clutter = ["Thumbs.db", "~$brief.docx", ".~lock.a.csv#", ".DS_Store", ".git/a.txt", "a.txt~"]
    found, report = read(tmp_path, dict.fromkeys([*clutter, "a.txt"], "note"))
    assert (len(found), len(report.passed_over), report.skipped) == (1, len(clutter), {})


def test_odd_entries_neither_hang_nor_reach_the_terminal(tmp_path):
    os.mkfifo(tmp_path / "pipe.txt")
    (tmp_path / "loop").symlink_to(tmp_path)
    (tmp_path / "gone.txt").symlink_to(tmp_path / "nowhere")
    deep = "d/" * (records.DEEPEST_FOLDER + 1) + "a.txt"
    found, report = read(tmp_path, {"a.txt": "note", "\x1b[2J\udcff.bin": "", deep: "deep"})
    assert found == [Text("note")]
    assert len(report.skipped) == 4
    assert r"\x1b[2J\udcff.bin" in str(report)


def test_a_very_long_text_is_cut_between_lines_and_nothing_is_lost(tmp_path):
    text = "\n".join(f"line {number}" for number in range(220_000))
    for name, content in {"a.txt": text, "a.jsonl": json.dumps({"text": text})}.items():
        found, _ = read(tmp_path / name, {name: content})
        assert max(len(part.text) for part in found) <= documents.LONGEST_DOCUMENT
        assert "\n".join(part.text for part in found) == text


def test_no_usable_text_is_an_error_that_says_why(tmp_path):
    with pytest.raises(UserError, match=r"(?s)no usable text.*OCR.*scan\.pdf"):
        read(tmp_path, {"scan.pdf": pdf(SCAN)})
    with pytest.raises(UserError, match="No such file"):
        read(tmp_path / "missing", {})
