"""References and families that may pass for statutes, dates and terms."""

import pytest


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
        "We met Ann Ward. The Wards of Leeds owe rent.",
        "We met Ann Ward. We told the Wards of the offer.",
    ],
)
def test_a_family_goes_though_its_name_is_a_term(replace, text):
    assert "Wards" not in replace(text, listed=["Ann Ward"])


def test_a_set_phrase_is_no_family(replace):
    assert "the Wards of Court" in replace("Ms Ward saw the Wards of Court.", listed=["Ann Ward"])


@pytest.mark.parametrize(
    "rest", ["21 JV 408", "19 P 77", "No. 20 A 113 (2020)", "10 AM Room 2", "900 NW 7 Avenue"]
)
def test_what_only_looks_like_a_law_report_shields_no_party(replace, rest):
    said = replace(f"Orla Venkatrell v. Tobias Quillfeather, {rest}. Quillfeather rang.")
    assert "Venkatrell" not in said and "Quillfeather" not in said


def test_a_client_goes_though_a_cited_case_has_the_name(replace):
    cited = "See Roe v. Wade, 410 U.S. 113 (1973)."
    said = replace(f"Wade lost his job. {cited}")
    assert said.endswith(cited) and not said.startswith("Wade")
    short = f"{cited} In Wade, it was so. Roe requires more."
    assert replace(short) == short


@pytest.mark.parametrize("gap", ["-", " ", ", "])
def test_a_name_that_is_spelt_out_spells_its_surrogate(replace, gap):
    name, spelt = replace(f"Mr Venkatrell: it's {gap.join('VENKATRELL')}").split(": it's ")
    assert name != "Mr Venkatrell" and spelt == gap.join(name.removeprefix("Mr ").upper())
