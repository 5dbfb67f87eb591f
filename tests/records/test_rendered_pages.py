"""Where a picture or a drawing may change a page, only the words that the page shows are learnt."""

import http.server
import os
import random
import threading
from pathlib import Path

import pytest
from making_files import needs_libreoffice, needs_tesseract, pdf, picture, read_back, words

from splitlap.records.formats import programs
from splitlap.records.formats.crossed import uncrossed
from splitlap.records.formats.found import unzipped, zipped
from splitlap.records.formats.guard import TOO_HARD

SAMPLES = Path(__file__).parent / "samples"
WORDS = ["tenant", "notice", "repair", "letter", "signed", "before", "125000", "725000"]
SCAN = pdf(picture(words(b"Paid.")) + b"3 Tr " + words(b"Paid."), words(b"Typed."))


@needs_tesseract
@pytest.mark.parametrize("seed", range(3))
def test_a_scan_gives_exactly_the_words_that_are_neither_edited_nor_crossed_out(seed):
    draw, layer, drawn, shown = random.Random(seed), b"", b"", []
    for at in range(40):
        x, y = 50 + 50 * (at % 8), 500 - 20 * (at // 8)
        word, other = draw.sample(WORDS, 2)
        [fate] = draw.choices(["kept", "underlined", "edited", "crossed"], [7, 1, 1, 1])
        layer += words(word.encode(), x, y)
        drawn += words((other if fate == "edited" else word).encode(), x, y)
        ends = [y - 2] * 2 if fate == "underlined" else [y + draw.uniform(2, 5) for _ in "ab"]
        if fate in ("underlined", "crossed"):
            drawn += b"%d %f m %d %f l S " % (x, ends[0], x + 43, ends[1])
        shown += [word] * (fate in ("kept", "underlined"))
    turn = [b"", b"0 1 -1 0 612 0 cm ", b"-1 0 0 -1 612 792 cm "][seed]
    assert read_back("a.pdf", pdf(turn + picture(drawn) + b"3 Tr " + layer))[0].split() == shown


def test_a_line_takes_only_its_own_words_though_they_recur_and_notes_are_printed_earlier():
    for seed in range(20):
        draw = random.Random(seed)
        lines = [draw.choices(WORDS, k=8) for _ in range(6)]
        page = b"".join(words(" ".join(x).encode(), y=600 - 20 * n) for n, x in enumerate(lines))
        row, start = draw.randrange(6), draw.randrange(7)
        page += b"%d %d 92 1 re f" % (50 + 50.4 * start, 603 - 20 * row)
        in_file = [*lines[:2], *lines[3:], lines[2]]
        text = uncrossed("\n".join(map(" ".join, in_file)), pdf(page))
        del lines[row][start : start + 2]
        assert text.split() == [word for line in in_file for word in line], seed


def test_only_what_needs_a_missing_program_is_skipped(monkeypatch, tmp_path):
    monkeypatch.setenv("PATH", str(tmp_path))
    assert read_back("a.pdf", SCAN) == ("Typed.", [("page 1", programs.MISSING["tesseract"])])
    for name in "lined.docx", "clauses.doc":
        skipped = "", [(None, programs.MISSING["soffice"])]
        assert read_back(name, (SAMPLES / name).read_bytes()) == skipped
    assert "1.2 Not August." in read_back("a.doc", (SAMPLES / "lease.doc").read_bytes())[0]
    text, problems = read_back("a.doc", (SAMPLES / "bullets.doc").read_bytes())
    assert "Issues\tRent is late" in text and "1. Pay." in text and not problems


def test_a_program_that_never_ends_is_ended_with_its_children(monkeypatch, tmp_path):
    # The child holds the output open, so the reader returns only once that has ended too.
    (tmp_path / "soffice").write_text("#!/bin/sh\n/bin/sleep 900 &\nwait\n")
    (tmp_path / "soffice").chmod(0o755)
    monkeypatch.setenv("PATH", str(tmp_path), prepend=os.pathsep)
    monkeypatch.setattr(programs, "SECONDS", 0.2)
    assert read_back("a.odt", (SAMPLES / "lined.odt").read_bytes()) == ("", [(None, TOO_HARD)])


@needs_libreoffice
def test_converting_a_file_fetches_none_of_its_links():
    asked = []

    class Recorder(http.server.BaseHTTPRequestHandler):
        def handle(self):
            asked.append(self.client_address)

    with http.server.HTTPServer(("127.0.0.1", 0), Recorder) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        frames = "".join(
            '<draw:frame text:anchor-type="as-char" svg:width="1in" svg:height="1in">'
            f'<draw:{kind} xlink:href="http://127.0.0.1:{server.server_port}/a"/></draw:frame>'
            for kind in ("image", "object")
        )
        parts = unzipped((SAMPLES / "lined.odt").read_bytes())
        end = b"</office:text>"
        linked = f"<text:p>{frames}</text:p>".encode() + end
        parts["content.xml"] = parts["content.xml"].replace(end, linked)
        text, _ = read_back("a.odt", zipped(parts))
        server.shutdown()
    assert "offer stands" in text and not asked


@needs_tesseract
def test_tesseract_looks_for_its_language_where_the_office_says(monkeypatch, tmp_path):
    monkeypatch.setenv("TESSDATA_PREFIX", str(tmp_path))
    assert read_back("a.pdf", SCAN) == ("Typed.", [("page 1", TOO_HARD)])
