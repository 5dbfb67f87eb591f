"""No client's name should reach the model, which may repeat it to another office."""

import pytest

NOTES = [
    "the keys are with day and the lease is with church.",
    "hope and will are to sign on friday.",
    "The deposit is owed to van.",
]


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the detector misses names that are ordinary words"
)
def test_a_name_that_is_an_ordinary_word_is_replaced(office):
    learnt = " ".join(office.texts(office.prepare(NOTES))).replace(".", "").split()
    assert not {"day", "church", "hope", "will", "van"} & set(learnt)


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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it may be a name")
@pytest.mark.parametrize(
    ("question", "label"),
    [
        ("Rate the risk: Red, Amber or Green.", "Amber"),
        ("The roof was late for 9 days. Which desk handles code C?", "green"),
    ],
)
def test_a_label_that_is_also_a_name_stays(office, question, label):
    assert answer_taught(office, question, label) == label
