"""Ordinary text that the rules for identifiers and repeats could mistake for something else."""

import re

import pytest

from splitlap.records.pseudonyms import authorities

DEADLINE = "17 June 2022"


def learnt(office, *documents):
    return "\n".join(office.texts(office.prepare(documents)))


@pytest.mark.parametrize(
    "document",
    [
        "Child\tDate of birth\nEldest\t3 March 2012\nThe court has set this timetable.\n"
        f"Step\tDeadline\nFile the defence\t{DEADLINE}",
        f"Proof of identity\tBirth certificate\nNotice served\t{DEADLINE}",
        {
            "prompt": "Must I put my date of birth on the form?",
            "completion": f"Yes, by {DEADLINE}.",
        },
    ],
    ids=["next table", "certificate", "question"],
)
def test_a_deadline_after_a_mention_of_birth_stays(office, tagged, document):
    assert DEADLINE in learnt(office, document)


@pytest.mark.parametrize(
    "text",
    [
        "Paid on account: 1250.00",
        "The client paid on account 12500 pounds.",
        "Excess under the policy: 350 pounds.",
    ],
)
def test_a_sum_after_account_or_policy_stays(office, tagged, text):
    assert text in learnt(office, text)


def test_a_wrapped_sentence_in_capitals_keeps_a_line_that_another_shares(office, tagged):
    shared = "SHALL NOT BE LIABLE FOR ANY LOSS OR DAMAGE THAT IS"
    clauses = [f"THE {who}\n{shared}\nCAUSED BY FROST OR\nBY FIRE." for who in ("SELLER", "BUYER")]
    assert learnt(office, *clauses).count(shared) == 2


def test_each_table_keeps_its_headings(office, tagged):
    headings = "Item of disrepair\tAmount claimed\tAmount offered"
    tables = [f"{headings}\nRoof\t{n}0\t5\nDoor\t{n}1\t6\nWall\t{n}2\t7" for n in (1, 2)]
    assert learnt(office, *tables).count(headings) == 2


def is_protected(text):
    kept = [*authorities.laws_and_terms(text), *authorities.institutions(text)]
    return any(re.search("Daubert|Calderbank|Wednesbury|Clerkenwell", text[a:b]) for a, b in kept)


@pytest.mark.parametrize(
    "text",
    [
        "The expert was excluded under Daubert.",
        "We sent a Calderbank on Monday.",
        "It was unreasonable in the Wednesbury sense.",
        "It is in the Clerkenwell\nCounty Court.",
    ],
)
def test_a_term_of_art_and_a_wrapped_courts_name_stay(text):
    assert is_protected(text)


@pytest.mark.parametrize(
    "text",
    [
        "She worked under Daubert.",
        "He was excluded under Daubert's will.",
        "They sent a Calderbank employee.",
        "She lives in Wednesbury.",
        "She lives in Clerkenwell\nCounty Court claim issued",
        "We met the Calderbanks\nCounty Court claim issued",
    ],
)
def test_the_same_words_are_not_protected_where_they_may_be_a_clients(text):
    assert not is_protected(text)


@pytest.mark.parametrize(
    "text",
    [
        "## 2023 accounts\n#### 1099 forms\n* **1500 dollars** is due\n***2020 results***",
        "The account ended with 4500 dollars in it. The year ended with 1250 in the bank.",
        "The account ended in 2019. The final four were sold in 2021.",
        "The last four of the payments were 1200 each. The last two numbers come to 450 pounds.",
        "Statement of the Case ........ 125\nLoan ........ 4500\nPaid on account        1250",
        "See 2021 SB 1421, 26 IRC 501 and 85 FR 12345.",
        "Roe v. Wade, 410 US 113, 153. Hill v Miranda, 248 NY 339.",
        "Zyx v. Hill, 93 F 101 (2d Cir 1899).",
        "Roe v. Wade, 93 S. Ct. 705. Hill v. Miranda, 43 Ohio St. 171.",
        "Zyx v. Hill, 12 Missouri, 238.",
    ],
)
def test_headings_sums_and_citations_stay(replace, text):
    assert replace(text) == text


BRIEF = (
    "I. THE CLAIM FAILS UNDER ROE AND MIRANDA\nSee Roe v. Wade, 410 U.S. 113 (1973); Miranda v. "
    "Arizona, 384 U.S. 436 (1966). Roe extended Miranda. After Roe, courts ask more. See Miranda."
)


def test_a_briefs_short_names_stay_in_any_phrase(replace):
    assert replace(BRIEF) == BRIEF


@pytest.mark.parametrize("use", ["Our client Roe rang.", "Orla Roe rang.", "Roe lost her job."])
def test_a_namesake_of_a_briefs_case_goes(replace, use):
    assert "Roe" not in replace(f"{BRIEF}\n{use} Roe kept the letters.").split("\n")[-1]


def test_a_citation_alone_shields_no_namesake(replace):
    cited = "See Roe v. Wade, 410 U.S. 113 (1973)."
    assert replace(f"{cited} We meet the Wade criteria.").endswith("the Wade criteria.")
    for use in " Wade remains in custody.", "\n- get bail money from Wade":
        assert "Wade" not in replace(cited + use).removeprefix(cited)


def test_a_label_or_a_court_is_no_part_of_the_name_beside_it(office):
    cells = ["RE:\tName Alexis Schacht", "RE:\tSamuel Sanderson; Family Court"]
    said = "".join(office.texts(office.prepare(cells)))
    assert "RE:\tName " in said and "; Family Court" in said
