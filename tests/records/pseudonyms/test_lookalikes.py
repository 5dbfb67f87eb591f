"""Statutes, dates and terms that may pass for references and families, and the reverse."""

from contextlib import closing

import pytest

from splitlap.records.pseudonyms import detector
from splitlap.records.pseudonyms.pseudonymiser import Pseudonymiser, known_names


@pytest.fixture
def replace(tagged, tmp_path):
    def replace(text, *listed):
        with closing(detector.Detector(detector.load_tagger(None), tmp_path / "tags")) as tags:
            names = Pseudonymiser(tags, known_names(listed), b"key")
            names.study(lambda: [text], 1, lambda _: None)
            return names.replace([text], [[(0, len(text))]], b"document")[0]

    return replace


@pytest.mark.parametrize(
    "text",
    [
        "It is against public policy. RCW 49.60.180.",
        "That is not the policy. RCW 49.60.180.",
        "It must take into account RCW 26.09.187.",
        "See 18 U.S.C. 3161-3174 and CPLR 3211-3212.",
        "See 28 USC 2241-2255, 5 CCR 1002-31 and OAC 4123-3-09.",
    ],
)
def test_a_statute_stays_after_an_ordinary_word_and_in_a_range(replace, text):
    assert replace(text) == text


@pytest.mark.parametrize(
    "text", ["Quote USC 4471-2231", "Quote OAC 4471-2231", "Ref. OAC 4471-22", "Policy RC 21/4471"]
)
def test_a_reference_that_begins_like_a_statute_goes(replace, text):
    assert "4471" not in replace(text)


@pytest.mark.parametrize("text", ["Claim no. 14JUN2031", "Our ref: 03DEC21"])
def test_a_labelled_reference_goes_though_it_reads_as_a_date(replace, text):
    assert text.split()[-1] not in replace(text)


@pytest.mark.parametrize(
    "text",
    [
        "We met Ann Ward. I told the Wards I would.",
        "We met Ann Ward. We saw the Wards Monday.",
        "Client: WARD Ann\nThe Wards owe rent.",
        pytest.param(
            "We met Ann Ward. The Wards of Leeds owe rent.",
            marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="it may be a term"),
        ),
    ],
)
def test_a_family_goes_though_its_name_is_a_term(replace, text):
    assert "Wards" not in replace(text, "Ann Ward")
