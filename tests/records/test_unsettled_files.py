"""Files that can be read in two ways. Most are expected to fail, as nothing in them settles it."""

import io
import json

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from making_files import needs_tesseract, pdf, picture, read_back, saved, words

from splitlap.records.document import Chat
from splitlap.records.formats import readers
from splitlap.records.layouts import from_fields


def known(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@pytest.mark.parametrize(
    ("required", "stored"),
    [
        (["until"], list),
        (["until"], json.dumps),
        pytest.param(["room"], list, marks=known("Arrow pads an absent argument with a null")),
    ],
)
def test_a_null_argument_survives_parquet(required, stored):
    def row(name, arguments, required):
        call = {"function": {"name": name, "arguments": arguments}}
        turns = [{"role": "user", "content": name}, {"role": "assistant", "tool_calls": [call]}]
        tool = {
            "type": "function",
            "function": {"name": name, "parameters": {"required": required}},
        }
        return {"messages": turns, "tools": stored([tool])}

    rows = [row("book", {"room": 1, "until": None}, required), row("wait", {"until": 3}, [])]
    content = saved(lambda file: pq.write_table(pa.Table.from_pylist(rows), file))
    found = readers.read("a.parquet", io.BytesIO(content))
    assert [chat for _, chat in found] == list(map(from_fields, rows))


@known("it has the shape of a diary's dates")
def test_an_unmarked_footer_whose_page_number_stands_before_a_month_is_dropped():
    pages = [
        words(b"Matter %c." % (96 + n)) + words(b"Venn %d March 2021" % n, y=30) for n in (1, 2, 3)
    ]
    assert "Venn" not in read_back("a.pdf", pdf(*pages))[0]


@known("they have the shape of a numbered list")
def test_line_numbers_beside_a_service_list_are_dropped():
    lines = (
        words(b"%d" % n, 40, 700 - 24 * n) + words(b"Office %c" % (64 + n), 90, 700 - 24 * n)
        for n in range(1, 10)
    )
    assert "9" not in read_back("a.pdf", pdf(b"".join(lines)))[0]


@known("such a name reads like prose")
def test_an_attribution_is_dropped_whose_name_is_ordinary_words_and_in_no_header():
    mail = b"Subject: Keys\n\nOn 03/05/2021 10:30, Housing benefits team wrote:\n> No.\n\nAppeal."
    assert "wrote" not in read_back("a.eml", mail)[0]


@known("the row is also a well-formed one of three cells")
def test_an_unquoted_sum_is_not_cut_at_its_comma():
    found = readers.read("a.csv", io.BytesIO(b"prompt,completion,id\nHow much?,It is $1,250\n"))
    assert "It is $1" not in [x.messages[-1].content for _, x in found if isinstance(x, Chat)]


@known("the byte is also a letter of Windows-1252")
def test_a_lone_letter_of_another_code_page_is_not_misread():
    assert "è" not in read_back("a.txt", "We wrote to Kovač about the rent.".encode("cp1250"))[0]


@known("the sign may be meant")
def test_a_misnamed_ligature_is_mended_in_a_files_only_such_word():
    assert "notice" in read_back("a.pdf", pdf(words(b"We gave no>ce in May.")))[0]


@needs_tesseract
@known("only strokes along a word are sought")
def test_a_paragraph_with_a_slash_through_it_is_left_out():
    lines = b"".join(words(b"The offer stands until the end", y=600 - 20 * n) for n in range(5))
    scan = picture(lines + b"50 510 m 270 615 l S ") + b"3 Tr " + lines
    assert "offer" not in read_back("a.pdf", pdf(scan))[0]


@known("it has the shape of a note across several columns")
def test_a_merged_cell_stays_under_its_heading_where_a_border_was_dragged():
    page = b"<table><tr><td colspan=2>Child<td>Born<td>School<tr><td>first<td colspan=3>2014, none"
    assert read_back("a.html", page)[0] == "Child\tBorn\tSchool\nfirst\t2014, none"
