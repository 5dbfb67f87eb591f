"""Every format reads as the text that a person sees, and every skipped file is named."""

import gzip
import json
import os
import unicodedata
import zipfile

import pytest
from making_files import SCAN, pdf, saved, words

from splitlap.errors import UserError
from splitlap.records import document as documents
from splitlap.records import folder as records
from splitlap.records import workers
from splitlap.records.document import Text
from splitlap.records.folder import read_documents
from splitlap.records.formats import found as limits
from splitlap.records.formats import plain
from splitlap.records.report import Report

NOTE = "Müller, née Roe; said “no”.\nSecond line."


def read(folder, files):
    for name, content in files.items():
        (folder / name).parent.mkdir(parents=True, exist_ok=True)
        (folder / name).write_bytes(content.encode() if isinstance(content, str) else content)
    report = Report()
    return list(read_documents(folder, report, lambda document: document)), report


def zip_bomb(buffer):
    with zipfile.ZipFile(buffer, "w", zipfile.ZIP_DEFLATED, compresslevel=1) as archive:
        archive.writestr("word/document.xml", b" " * (limits.LARGEST_MARKUP + 1))


SAME_NOTE = {
    "a.txt": NOTE,
    "A.TXT": "\ufeff" + NOTE.replace("\n", "\r\n") + "\r\n",
    "old/mac/a.md": NOTE.replace("\n", "\r"),
    "pasted.txt": NOTE.replace(" ", "\xa0").replace("\n", " \t\n"),
    "decomposed.txt": unicodedata.normalize("NFD", NOTE),
    "a.txt.GZ": gzip.compress(NOTE.encode()),
    "a.jsonl": "\ufeff\r\n" + json.dumps({"Text": NOTE.replace("\n", "\r\n"), "year": 1}) + "\r\n",
    "a.jsonl.gz": gzip.compress(json.dumps({"text": NOTE}).encode()),
    "a.csv": f'id,text\n1,"{NOTE}"\n',
    "titled.CSV": f'\ufeffNotes, 2024;;\r\n;;\r\nID; Text ;\r\n;;\r\n1;"{NOTE}";\r\n\r\n',
    "titled-like-a-column.csv": f'Messages,\n\nid,text\n1,"{NOTE}"\nID,TEXT\n',
    "a.tsv": f'text\tid\n"{NOTE}"\t1',
    "one-column.csv": f'text\n"{NOTE}"',
    "padded.csv": f'id,text\n1,"{NOTE}\0\0"\n',
    "ansi.txt": NOTE.encode("cp1252"),
    "unicode.txt": NOTE.encode("utf-16"),
    "unmarked.txt": NOTE.encode("utf-16-le"),
    "ansi.csv": f'text\n"{NOTE}"'.encode("cp1252"),
    "powershell.jsonl": (json.dumps({"text": NOTE}) + "\r\n").encode("utf-16"),
    "array.json": json.dumps([{"text": NOTE}]),
    "indented.json": json.dumps({"text": NOTE}, indent=2),
    "indented.jsonl": json.dumps({"id": {"a": 1}, "text": NOTE}, indent=2),
    "wrapped.json": json.dumps({"version": 1, "data": [{"text": NOTE}]}),
    "notes.csv": f'Export of 3 May\n\nRef;Notes\n7;"{NOTE}"\n',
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


BAD_FILES = {
    "mixed.txt": (lambda: "café ".encode() + "Müller".encode("cp1252"), "UTF-8"),
    "russian.txt": (lambda: "Аренда жилья".encode("cp1251"), "UTF-8"),
    "polish.txt": (lambda: "Najemca płaci czynsz".encode("cp1250"), "UTF-8"),
    "japanese.txt": (lambda: "家賃は毎月、払う。".encode("cp932"), "UTF-8"),
    "latin.eml": (lambda: b"Content-Type: text/plain; charset=utf-8\n\nM\xfcller", "character set"),
    "empty.txt": (lambda: " \n", "no text"),
    "columns.csv": (lambda: "id,notes\n1,hello", "--column"),
    "pieces.jsonl": (lambda: '{"segments": [{"label": false, "text": "Due?"}]}', "--column"),
    "scan.pdf": (lambda: pdf(SCAN), "OCR"),
    "garbled.pdf": (lambda: pdf(words(rb"\001\002\003\004")), "fonts"),
    "locked.pdf": (lambda: pdf(words(b"Hi"), password="secret"), "encrypted"),
    "torn.pdf": (lambda: pdf(words(b"Hi"))[:100], "damaged"),
    "locked.docx": (lambda: b"\xd0\xcf\x11\xe0", "password"),
    "bomb.docx": (lambda: saved(zip_bomb), "over 64 MiB"),
    "bomb.txt.gz": (lambda: gzip.compress(b"a" * 2**24) * 8, "expands"),
    "plain.jsonl.gz": (lambda: '{"text": "a"}', "damaged"),
    "deep.jsonl": (lambda: "[" * 100_000, "nested"),
    "endless.jsonl": (lambda: "a" * (plain.LONGEST_LINE + 1), "split it"),
    "old.doc": (lambda: "x", "damaged"),
    "old.wpd": (lambda: "x", "save it as"),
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


def test_a_late_accent_decides_the_encoding_of_the_whole_file(tmp_path):
    found, _ = read(tmp_path, {"a.txt": b"fine " * 300_000 + "Müller".encode("cp1252")})
    assert found[-1].text.endswith("fine Müller")


def test_quotation_marks_in_a_tsv_file_never_merge_rows(tmp_path):
    notes = ['"Keep it tidy', "Rang Falk.", 'It is 14"']
    rows = "".join(f"{number}\t{note}\n" for number, note in enumerate(notes))
    files = {"a.tsv": f"id\ttext\n{rows}", "b.tsv": 'id\ttext\n1\t"No," she said.\n'}
    assert read(tmp_path, files)[0] == [*map(Text, notes), Text('"No," she said.')]


def test_a_value_called_text_is_not_taken_for_the_header(tmp_path):
    table = "How,Notes\nphone,She will pay on Friday\ntext,He has left the flat\n"
    found, _ = read(tmp_path, {"a.csv": table})
    assert found == [Text("She will pay on Friday"), Text("He has left the flat")]


def test_the_order_does_not_depend_on_the_cores(tmp_path):
    files = {
        f"{n:02}.pdf": pdf(*[words(b"Note %d" % n)] * (1 + n % 3 * 9)) for n in range(0, 40, 2)
    }
    files |= {f"{n:02}.txt": f"Note {n}" for n in range(1, 40, 2)}
    read(tmp_path, files)
    for cores in 1, 3:
        found = read_documents(tmp_path, Report(), lambda d: d.text.split()[1], cores=cores)
        assert list(found) == [str(n) for n in range(40)]


def test_a_file_that_crashes_its_reader_costs_only_itself(tmp_path, monkeypatch):
    def crashing(source, *_):
        return os._exit(1) if source.name == "3.html" else [(None, Text(source.read_text()))]

    monkeypatch.setattr(workers, "_read", crashing)
    found, report = read(tmp_path, {f"{n}.html": str(n) for n in range(6)})
    assert found == [Text(n) for n in "01245"]
    assert {name: list(why) for name, why in report.skipped.items()} == {
        "3.html": [workers.TOO_HARD]
    }
