"""Which dates of a list or of a PDF's table are taken for births."""

import pytest

from splitlap.records.pseudonyms import birth_lines
from splitlap.records.pseudonyms.cells import Layout
from splitlap.records.pseudonyms.patterns import Kind
from splitlap.records.pseudonyms.shapes import claims_on


def in_table(text):
    return [text[start:end] for start, end, _ in birth_lines.spaced_columns(text)]


def after_first(text):
    found = sorted(x for x in claims_on(Layout(text), "").spans if x.kind is Kind.BIRTH)
    return [text[start:end] for start, end, _ in found[1:]]


@pytest.mark.parametrize(
    "rows",
    [
        "Name DOB Home\nx 12/06/2010 with her aunt\nsince 03/03/2021\ny 14/07/2012 none",
        "Name DOB Home\nx 12/06/2010 with\nher aunt\nsince 03/03/2021\ny 14/07/2012 none",
        "Name Placed DOB\nx since 03/03/2021 12/06/2010\ny never 14/07/2012",
        "Patient DOB Name\n12/06/2010 x\n14/07/2012 y",
        "Parent DOB School\nx 12/06/2010 primary\n14/07/2012 primary",
        "Children Born Of The Marriage\nAnn Lee 12/06/2010\n(b) Bob 14/07/2012\nOn 03/03/2021 she",
        "Children Born During The Marriage\nName Date\nAnn Lee 12/06/2010\nBob Lee 14/07/2012",
        "Name DOB To Reside With\nAnn Lee 12/06/2010 mother\nBob Lee 14/07/2012 father",
        "Name Date of Birth of Child Sex\nAnn Lee 12/06/2010 F\nBob Lee 14/07/2012 M",
    ],
)
def test_every_row_of_a_table_loses_its_date_of_birth(rows):
    assert in_table(rows) == ["12/06/2010", "14/07/2012"]


@pytest.mark.parametrize(
    "text",
    [
        "Custody of the children born on 4 May 2010 and 6 June 2012 was awarded to her.",
        "Custody of the children born on 4 May 2010 and 6 June 2012 is the issue.",
        "They were born on 4 May 2010, 6 June 2012 in town.",
        "Children's DOB: 4 May 2010\t6 June 2012",
        "Date of birth\t 4 May 2010\t 6 June 2012",
    ],
)
def test_a_list_of_births_may_have_words_around_it(text):
    assert after_first(text) == ["6 June 2012"]


@pytest.mark.parametrize(
    "text",
    [
        "born 4 May 2010 in town and 6 June 2012",
        "DOB 4 May 2010; 6 June 2012 both at school",
        "DOB: 4 May 2010\t6 June 2012\tSchool",
    ],
)
def test_a_second_birth_that_looks_like_an_entry_of_its_own_goes(text):
    assert after_first(text) == ["6 June 2012"]


def test_a_birth_after_another_date_and_a_preposition_goes():
    assert "15/08/2014" in in_table("Name DOB\nTwo sons of 14/07/2012 and 15/08/2014")


def test_a_date_beside_a_birth_with_a_short_year_stays():
    assert in_table("Name Date of birth Admitted\nx 12/06/80 03/03/2011") == ["12/06/80"]
    assert "14/07/1979" in in_table("Name Date of birth Admitted\nx 14/07/1979 03/03/85")
