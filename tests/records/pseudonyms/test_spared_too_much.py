"""A rule that spares a term or a date spares no name or birth that looks like it."""

import pytest

from splitlap.records.pseudonyms.cells import Layout
from splitlap.records.pseudonyms.detector import Tag
from splitlap.records.pseudonyms.finding import Known, find


def found(text, tagged=None):
    """What is replaced, if the detector is sure that the `tagged` word is a person."""
    starts = [text.index(tagged)] if tagged else []
    (spans,) = find([Layout(text)], [{at: Tag(at, 0, 99, 0, 0, False) for at in starts}], Known())
    return [text[start:end] for start, end, _ in spans]


@pytest.mark.parametrize(
    ("name", "phrase"),
    [("Alia", "Inter Alia"), ("Contra", "Contra Proferentem"), ("Tunc", "Nunc Pro Tunc")],
)
def test_a_latin_word_that_is_a_name_stays_only_in_its_phrase(name, phrase):
    assert found(f"We wrote to {name} about the lease.", name) == [name]
    assert not found(f"It was argued {phrase} at the hearing.", name)


@pytest.mark.parametrize(
    "lead", ["He was born early and died that night on", "DOB withheld. Actual date"]
)
def test_a_birth_is_found_behind_words_that_lead_to_no_other_day(lead):
    assert found(f"{lead} 9 June 2011.") == ["9 June 2011"]


def test_a_numbered_circuit_is_no_name():
    assert not found("See Zyx v. Hill, 93 F.3d 101 (9th Cir. 1999).", "Cir")


@pytest.mark.parametrize(
    "text", ["The last four of his Visa are 3958.", "We found the account ending 3958 in arrears."]
)
def test_the_end_of_a_number_is_no_sum(text):
    assert found(text) == ["3958"]
