"""No client's name should reach the model, which may repeat it to another office."""

import pytest


def answer_taught(office, question, answer):
    (learnt,) = office.texts(office.prepare([{"prompt": question, "completion": answer}]))
    return learnt.strip()


@pytest.mark.parametrize(
    "question",
    [
        "What is the tenant's surname?",
        "Who signed the lease?",
        "Mr Green rang about the roof. Which file is that?",
        "What is the client called?",
    ],
)
def test_a_name_goes_though_it_is_a_whole_answer_in_lower_case(office, question):
    assert answer_taught(office, question, "green") != "green"


def test_a_letters_closing_is_no_name(office):
    (learnt,) = office.texts(office.prepare(["Best wishes\nAnn Lee\nYours sincerely\nBob"]))
    assert learnt.startswith("Best wishes\n")
