"""What the pseudonyms are known to get wrong. The detector is real."""

import re

import pytest


def known(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


MISSED = known("the detector misses some names that are ordinary words")


@pytest.mark.parametrize(
    ("note", "name"),
    [
        ("The deposit is owed to van.", "van"),
        ("Tenant\tRent\nPage\t450\nSummer\t500", "Page"),
        pytest.param("The balance is due to art.", "art", marks=MISSED),
        pytest.param("Has Price paid for the lease review?", "Price", marks=MISSED),
    ],
)
def test_a_name_that_is_an_ordinary_word_goes(office, note, name):
    assert name not in re.findall(r"\w+", office.texts(office.prepare([note]))[0])


@pytest.mark.parametrize(
    "text",
    [
        "Price of a lease review",
        "Grant of probate takes eight weeks.",
        "What is the code word for wills?",
        "She has given her son lasting Power of attorney.",
        "He was dismissed for Gross misconduct in March.",
        pytest.param("Use the orchard room.", marks=known("it is a surname too")),
    ],
)
def test_a_short_text_keeps_its_ordinary_words(office, text):
    assert office.texts(office.prepare([text])) == [text]


def test_names_go_though_they_recur_like_labels(office):
    names, asked = ["Ward", "Hunt", "Empty"], "Box {} is in storage. What does its label say?"
    chats = [{"prompt": asked.format(n), "completion": names[n % 3]} for n in range(2, 17)]
    assert {"Ward", "Hunt"}.isdisjoint(map(str.strip, office.texts(office.prepare(chats))))


@known("it is a deadline too, which must stay")
def test_a_date_goes_from_which_a_birth_follows(replace):
    assert "4 May 2028" not in replace("He turns 18 on 4 May 2028.")


@known("it stands where a birth could")
@pytest.mark.parametrize(
    ("start", "end"),
    [
        ("DOB 04/05/1980;", " 09/06/2022 client rang"),
        ("DOB: 12/06/1980", "\t03/03/2021\tHearing"),
        ("Name DOB Home\nx 12/06/2010 none", "\n03/03/2021 Filed"),
        ("Name DOB\nx 12/06/2010\nThey wed on 03/03/2005 and parted on", " 04/02/2019 as"),
        ("Name Date of birth Admitted\nx unknown", " 03/03/2011"),
        ("Men born before", " 6 April 1951 are covered."),
    ],
)
def test_another_date_beside_a_birth_stays(replace, start, end):
    assert replace(start + end).endswith(end)


@known("a person could stand there too")
@pytest.mark.parametrize(
    ("text", "term"),
    [
        ("Daubert requires a hearing.", "Daubert"),
        ("It is listed at Clerkenwell\nCounty Court.", "Clerkenwell"),
        ("Ms Bond holds the Bonds.", "the Bonds"),
        ("See Cohan v. Commissioner, 11 BTA 743.", "Cohan"),
    ],
)
def test_a_term_that_looks_like_a_name_stays(office, text, term):
    assert term in office.texts(office.prepare([text]))[0]


@known("a client of that name could do so too")
def test_a_cited_case_keeps_its_name_in_any_phrase(replace):
    assert "As Wade" in replace("See Roe v. Wade, 410 U.S. 113 (1973). As Wade explains, it fails.")


@known("a listed surname always goes")
@pytest.mark.parametrize(
    ("name", "end"), [("BILL Smith", " paid the Bills."), ("Denise Friday", " is heard on Friday.")]
)
def test_a_word_stays_though_a_client_has_it_as_a_name(replace, name, end):
    assert replace(name + end, listed=[name.title()]).endswith(end)


@known("nothing shows that a person has the case's name")
def test_a_client_goes_who_is_named_just_as_a_cited_case_is(replace):
    said = replace("See Roe v. Wade, 410 U.S. 113 (1973). Under Wade, we lose. Wade owes rent.")
    assert "Wade owes" not in said


@known("one person of that name costs the whole set")
def test_labels_stay_though_a_client_has_the_name_of_one(office):
    labels, asked = ["Red", "Amber", "Green"], "It is {} days late. Rate it: Red, Amber or Green."
    chats = [{"prompt": asked.format(n), "completion": labels[n % 3]} for n in range(2, 14)]
    learnt = office.texts(office.prepare([*chats, "Mr Green rang about the roof."]))
    assert set(labels) <= set(map(str.strip, learnt))


@known("nothing ties the answer to the value")
def test_an_answer_that_is_worked_out_from_a_replaced_value_fits_it(replace):
    question, answer = replace("What is the area code of (614) 555-0134?", "614").split("|")
    assert f"({answer})" in question


@known("it reads like a code of law")
def test_a_plate_goes_that_has_the_letters_of_a_code(replace):
    assert "2210" not in replace("His plate is 19 VAC 2210.")
