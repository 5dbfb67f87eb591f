"""What the pseudonyms are known to get wrong. The detector is real."""

import pytest


def known(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@known("a listed name is matched by its words of two letters or more")
def test_a_listed_name_with_a_digit_goes(replace):
    assert "3M" not in replace("3M owes rent.", listed=["3M Tooling Ltd"])


@known("no word of birth stands near it")
def test_a_birth_in_a_lifes_span_goes(replace):
    assert "2 June 1931" not in replace("The deceased (2 June 1931 to 8 April 2019) left no will.")


@known("it has the shape of a list of births")
def test_a_diarys_date_straight_after_a_birth_stays(replace):
    assert "09/06/2022" in replace("DOB 04/05/1980; 09/06/2022 client rang")


@known("a person could stand there too")
def test_a_case_that_is_named_with_no_citation_stays(office):
    assert "Daubert" in office.texts(office.prepare(["Daubert requires a hearing."]))[0]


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
