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


def test_a_listed_name_with_a_digit_goes(replace):
    said = replace("3M owes $3M by the 21st.", listed=["3M Tooling Ltd", "21st Street Bakery"])
    assert said.endswith(" owes $3M by the 21st.") and not said.startswith("3")


@pytest.mark.parametrize(
    "text",
    [
        "The deceased (2 June 1931 to 8 April 2019) left no will.",
        "The baby arrived on 2 June 1931.",
    ],
)
def test_a_birth_goes_though_no_word_of_birth_is_near(replace, text):
    assert "2 June 1931" not in replace(text)


@pytest.mark.parametrize(
    ("start", "end"),
    [
        ("We are at 1250 Cedar Road and pay", "1250 a month."),
        ("Case no. 10-12 will take", "10-12 weeks."),
        ("DOB: unknown. Accident date 3 March 2021\nTime runs from", "3 March 2021."),
        ("She was born abroad and came here on", "2 May 1998."),
        ("The birth certificate was ordered on", "11 November 2022."),
    ],
)
def test_a_quantity_or_another_events_date_stays_beside_an_identifier(replace, start, end):
    assert replace(f"{start} {end}").endswith(end)


def test_law_latin_is_no_name(office):
    text = "We plead quantum meruit. Volenti is no defence here. The order was made nunc pro tunc."
    assert office.texts(office.prepare([text])) == [text]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the detector takes it for a name")
def test_a_question_keeps_the_ordinary_word_on_which_its_answer_turns(office):
    branches, matters = ("north", "south", "east"), ("custody", "adoption", "eviction", "patent")
    texts = [f"Does the {x} branch take {y} cases?" for x in branches for y in matters]
    assert sorted(office.texts(office.prepare(texts))) == sorted(texts)
