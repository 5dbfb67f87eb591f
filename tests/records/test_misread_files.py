"""Tables, mail, PDFs and folders that were once misread in silence, or stopped an office."""

import base64
import csv
import io
import json
import os
import signal
import zlib
from email.message import EmailMessage

import pyarrow as pa
import pyarrow.parquet as pq
import pypdf
import pytest
from making_files import needs_tesseract, pdf, read_back, saved, words
from pypdf._codecs._codecs import LzwCodec

from splitlap.records import workers
from splitlap.records.document import Text
from splitlap.records.folder import read_documents
from splitlap.records.report import Report

NOTES = [f"She will pay the rent on day {n} at the latest." for n in range(6)]


def read(folder, files):
    for name, content in files.items():
        (folder / name).parent.mkdir(parents=True, exist_ok=True)
        (folder / name).write_bytes(content.encode() if isinstance(content, str) else content)
    report = Report()
    return list(read_documents(folder, report, lambda found: found.text, cores=1)), report


def table(*rows):
    csv.writer(text := io.StringIO()).writerows(rows)
    return text.getvalue().encode()


def log(kind, at):
    return [[f"2024-03-0{n + 1}", kind if n == at else "Phone", x] for n, x in enumerate(NOTES)]


@pytest.mark.parametrize("kind", ["Text", "Conversation", "Messages"])
@pytest.mark.parametrize("at", [0, 3, 5])
@pytest.mark.parametrize("header", [[], [["1st call", "Type", "Notes"]]])
def test_a_row_of_data_is_never_the_header(header, kind, at):
    text, [(place, why)] = read_back("a.csv", table(*header, *log(kind, at)))
    assert (text, place) == ("", None) and "no row of column names" in why


@pytest.mark.parametrize(
    "header", [["Date", "Client\nname", "Text"], ["2024", "How did the client reach us?", "Text"]]
)
def test_an_unusual_header_shifts_no_column(header):
    assert read_back("a.csv", table(header, *log("", None))) == ("\n".join(NOTES), [])


def test_a_completion_with_no_prompt_does_not_replace_the_text():
    rows = [["Completion", "Text"], *(["4 March", note] for note in NOTES)]
    text, [(_, reason)] = read_back("a.csv", table(*rows))
    assert text == "\n".join(NOTES) and "not read: `completion`" in reason


PAIRS = [(NOTES[0], ""), ("", NOTES[1]), (NOTES[2], NOTES[2]), (NOTES[3], NOTES[4])]
TWICE = {
    "a.csv": table(["Text", "text"], *PAIRS),
    "b.csv": table(["Notes", "Notes"], *PAIRS),
    "a.jsonl": "\n".join(json.dumps({"Text": a, "text": b}) for a, b in PAIRS).encode(),
    "a.parquet": saved(
        lambda to: pq.write_table(pa.table(list(zip(*PAIRS, strict=True)), ["text"] * 2), to)
    ),
}


@pytest.mark.parametrize("name", TWICE)
def test_two_columns_of_one_name_lose_no_cell_in_silence(name):
    text, [(_, why)] = read_back(name, TWICE[name])
    assert text == "\n".join(NOTES[:3]) and "rename one" in why


def mail(body, **options):
    message = EmailMessage()
    message["Subject"] = "Roof"
    message.set_content(body, **options)
    return message


@pytest.mark.parametrize(
    "page",
    [
        "<html><body><p>One.</p></body></html>\n<html><body><p>Two.</p></body></html>",
        "<html><body><p>One.</p></body></html>Two.",
        "<p>One.</p></html><html><style>i {display: none}</style><p>Two.</p><i> </i></html>",
        "<meta charset=utf-8><title>No</title><article>One.</article><p>Two.",
        "<p>One.<iframe><b>No</b></iframe>" + "<font>" * 400 + "<br>Two.",
        "<p>One.</p><img src='data:PICTURE'><p>Two.",
    ],
)
def test_html_mail_is_read_to_its_end(page):
    message = mail(page.replace("PICTURE", "A" * 11_000_000), subtype="html", cte="base64")
    assert read_back("a.eml", bytes(message)) == ("Roof\n\nOne.\nTwo.", [])


def test_a_second_pages_styles_still_conceal():
    page = b"<p>One.</p></html><html><style>i {display: none}</style><i>SECRET</i></html>"
    text, [(_, why)] = read_back("a.html", page)
    assert text == "One." and "hidden" in why


def test_the_words_of_a_drawing_are_named():
    text, [(_, why)] = read_back("a.html", b"<p>One.</p><svg><text>Two.</text></svg>")
    assert text == "One." and "diagram" in why


@pytest.mark.parametrize("disposition", ["inline", "attachment"])
def test_an_attachment_is_named_and_never_learnt(disposition):
    message = mail("<p>The body.</p>", subtype="html")
    message.add_attachment("SECRET", filename="bank.txt", disposition=disposition)
    message.add_attachment(mail("SECRET"), filename="earlier.eml")
    text, problems = read_back("a.eml", bytes(message))
    assert text == "Roof\n\nThe body."
    assert [place for place, _ in problems] == ["bank.txt", "earlier.eml"]


def test_a_file_attached_to_a_pdf_is_named_and_never_learnt():
    writer = pypdf.PdfWriter(clone_from=io.BytesIO(pdf(words(b"The lease."))))
    writer.add_attachment("bank.txt", b"SECRET")
    text, [(place, _)] = read_back("a.pdf", saved(writer.write))
    assert (text, place) == ("The lease.", "bank.txt")


@pytest.mark.parametrize(("coding", "body"), [("Quoted-Printable ", "R=6Fof"), ("8-bit", "Roof")])
def test_a_carelessly_written_coding_is_understood(coding, body):
    content = f"Content-Transfer-Encoding: {coding}\n\n{body}".encode()
    assert read_back("a.eml", content) == ("Roof", [])


MIXED = "Subject: Roof\nContent-Type: multipart/mixed; boundary=X\n\n--X\n"
DAMAGED_MAIL = {
    "a wrapped header": "To: a@example.org,\nb@example.org\nBcc: SECRET\n\nSign.",
    "a part's": MIXED + "X-Note: a\nb\nContent-Disposition: attachment\n\nSECRET\n--X--\n",
    "a forwarded one's": "Content-Type: message/rfc822\n\nTo: a,\nb\nBcc: SECRET\n\nSign.",
    "cut short": MIXED + "\nPlease si",
    "torn base64": "Subject: Roof\nContent-Transfer-Encoding: base64\n\nSECRETabc",
    "an unknown coding": "Subject: Roof\nContent-Transfer-Encoding: x-packed\n\nSECRET",
    "inline PGP": "Subject: Roof\n\n-----BEGIN PGP MESSAGE-----\n\nSECRET\n",
}


@pytest.mark.parametrize("name", DAMAGED_MAIL)
def test_mail_that_is_not_understood_is_named(name):
    text, problems = read_back("a.eml", DAMAGED_MAIL[name].encode())
    assert "SECRET" not in text and problems


@pytest.mark.parametrize(
    "content",
    [
        b"Content-Type: text/plain; charset=unicode-1-1-utf-7\n\nKeys +2D0-",
        b"Subject: =?utf-7?q?Keys_+2D0-?=\n\nHere.",
        b"Subject: =?utf-16-le?b?%b?=\n\nHere." % base64.b64encode(b"a\0\x3d\xd8"),
        b"Content-Type: text/html\n\nKeys &#xd83d;",
    ],
)
def test_half_an_emoji_never_reaches_the_tokenizer(content):
    text, problems = read_back("a.eml", content)
    assert text.encode() or problems


@pytest.mark.parametrize(
    "mark", ["X-Mozilla-Status: 0009", "X-Status: AD", "X-Gmail-Labels: Opened,Trash"]
)
def test_a_mailboxs_deleted_messages_are_not_learnt(tmp_path, mark):
    start = "From a@example.com Mon Jun  1 09:00:00 2026\n"
    box = f"{start}{mark}\n\nDeleted.\n\n{start}X-Mozilla-Status: 0001\n\nKept.\n"
    found, report = read(tmp_path, {"a.mbox": box})
    assert found == ["Kept."] and "deleted" in str(report)


def test_a_file_servers_bins_are_passed_over_and_named(tmp_path):
    bins = ["#recycle", "@Recycle", "#snapshot", "@Recently-Snapshot", "a/RECYCLER", ".Trash-1"]
    matters = ["Smith v.Lock", "Jones~", "Recycle Ltd"]
    found, report = read(tmp_path, {f"{name}/a.txt": name for name in bins + matters})
    assert sorted(found) == sorted(matters)
    assert all(f"{name}/" in str(report) for name in bins)


def test_a_page_whose_content_is_gone_is_named():
    text, [(place, _)] = read_back("a.pdf", pdf(words(b"One."), bytes(80), words(b"Three.")))
    assert (text.split(), place) == (["One.", "Three."], "page 2")


@pytest.mark.parametrize("damaged", [False, True])
def test_a_pdf_with_half_a_stream_lost_is_named(damaged):
    lines = b"".join(words(b"Line %x." % (n * 7919), y=700 - 20 * n) for n in range(30))
    writer = pypdf.PdfWriter(clone_from=io.BytesIO(pdf(lines)))
    writer.pages[0].compress_content_streams()
    content, lost = saved(writer.write), zlib.compress(lines)[-60:]
    assert lost in content
    _, problems = read_back("a.pdf", content.replace(lost, bytes(60)) if damaged else content)
    assert any("damaged" in why for _, why in problems) == damaged


@pytest.mark.parametrize("damaged", [False, True])
@pytest.mark.parametrize("cipher", ["RC4-128", "AES-128", "AES-256"])
def test_an_encrypted_pdf_with_part_of_a_stream_lost_is_named(cipher, damaged):
    lines = b"".join(words(b"Line %x." % (n * 7919), y=700 - 20 * n) for n in range(30))
    writer = pypdf.PdfWriter(clone_from=io.BytesIO(pdf(lines)))
    writer.pages[0].compress_content_streams()
    writer.encrypt("", "owner", algorithm=cipher)
    content = bytearray(saved(writer.write))
    if damaged:
        end = content.index(b"\nendstream")
        content[end - 60 : end] = bytes(60)
    _, problems = read_back("a.pdf", bytes(content))
    assert any("has a damaged part" in why for _, why in problems) == damaged


ENCODERS = {
    "ASCII85Decode": lambda data: base64.a85encode(data, wrapcol=72) + b"~>",
    "ASCIIHexDecode": lambda data: data.hex("\n", 32).encode() + b">",
    "FlateDecode": zlib.compress,
    "LZWDecode": LzwCodec().encode,
}


@pytest.mark.parametrize("damage", [None, "cut short", "zeroed"])
@pytest.mark.parametrize(
    "filters", ["ASCII85 Flate", "ASCIIHex Flate", "ASCIIHex ASCII85 Flate", "ASCII85 LZW", "LZW"]
)
def test_a_damaged_stream_behind_another_filter_is_named(filters, damage):
    lines = b"".join(words(b"Line %x." % (n * 7919), y=700 - 20 * n) for n in range(30))
    names = [f"{each}Decode" for each in filters.split()]
    stream = ENCODERS[names[-1]](lines)[: -60 if damage == "cut short" else None]
    for each in reversed(names[:-1]):
        stream = ENCODERS[each](stream)
    if damage == "zeroed":
        stream = stream[:-90] + bytes(60) + stream[-30:]
    writer = pypdf.PdfWriter(clone_from=io.BytesIO(pdf(stream)))
    name = pypdf.generic.NameObject
    written = pypdf.generic.ArrayObject(name(f"/{each}") for each in names)
    writer.pages[0]["/Contents"][name("/Filter")] = written
    found, problems = read_back("a.pdf", saved(writer.write))
    assert "Line 0." in found
    assert any("damaged" in why for _, why in problems) == bool(damage)


def test_an_empty_stream_is_not_taken_for_a_damaged_one():
    empty = b"8 0 obj <</Filter/FlateDecode/Length 0>>stream\nendstream endobj\n"
    plain = b"9 0 obj <</Length 1>>stream\nq\nendstream endobj\n"
    assert read_back("a.pdf", pdf(words(b"Whole.")) + empty + plain) == ("Whole.", [])


@pytest.mark.parametrize("fault", ["crashes", "never ends"])
def test_a_page_that_ends_its_reader_costs_only_itself(tmp_path, monkeypatch, fault):
    def faulty(*arguments):
        from splitlap.records.formats import pdf as reader

        def page(document, index, problems, real=reader._page):
            if index == 1 and fault == "crashes":
                os._exit(1)
            # Only this page's time is cut short, and only if the guard has set a limit on it.
            if index == 1 and 0 < signal.getitimer(signal.ITIMER_VIRTUAL)[0] < 21:
                signal.setitimer(signal.ITIMER_VIRTUAL, 0.01)
                while True:
                    pass
            return real(document, index, problems)

        reader._page = page
        return workers._read(*arguments)

    monkeypatch.setattr(workers, "_read", faulty)
    found, report = read(tmp_path, {"a.pdf": pdf(words(b"One."), words(b"No."), words(b"Two."))})
    assert found[0].split() == ["One.", "Two."] and "a.pdf: page 2" in str(report)


def test_a_small_file_gets_little_time(tmp_path, monkeypatch):
    def allowed(*arguments):
        workers._read(*arguments)
        return [(None, Text(str(signal.getitimer(signal.ITIMER_PROF)[0])))]

    monkeypatch.setattr(workers, "_read", allowed)
    assert float(read(tmp_path, {"a.pdf": pdf(words(b"One."))})[0][0]) < 70


def test_a_parquet_bomb_is_never_decoded_in_the_offices_process(tmp_path, monkeypatch):
    long = pa.DictionaryArray.from_arrays([0] * 256, ["a" * 2**21])
    pq.write_table(pa.table({"text": long}), tmp_path / "a.parquet", store_schema=False)
    monkeypatch.setattr(pq.ParquetFile, "iter_batches", lambda *_, **__: pytest.fail("decoded"))
    found, report = read(tmp_path, {"b.txt": "Kept."})
    assert found == ["Kept."] and "split it" in str(report)


STRIPES = b"q 612 0 0 792 0 0 cm BI /W 400 /H 1 /BPC 8 /CS /G ID " + b"\x10\xf0" * 200 + b" EI Q "


@needs_tesseract
def test_text_under_a_whole_pages_picture_is_left_out():
    text, problems = read_back("a.pdf", pdf(words(b"SECRET") + STRIPES))
    assert problems and not text


def test_text_under_a_web_pages_line_is_left_out():
    line = b"<div style='position:absolute; top:17px; width:90px; height:1px; background:red'>"
    assert "SECRET" not in read_back("line.html", line + b"</div>SECRET")[0]


def test_each_counter_of_a_label_counts_its_own_list():
    sheet = "<style>li li::before {content: counter(part) '.' counter(clause)}"
    sheet += "body {counter-reset: part} li {counter-increment: part}"
    sheet += "li ol {counter-reset: clause} li li {counter-increment: clause}</style>"
    parts = "<li>Fees<ol><li>Due<li>Late</ol><li>Term<ol><li>Start</ol>"
    text = read_back("terms.html", f"{sheet}<ol>{parts}</ol>".encode())[0]
    assert all(each in text for each in ("1.1 Due", "1.2 Late", "2.1 Start"))
