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
    ("question", "stays"),
    [
        ("The roof was late for 9 days. Which desk handles code C?", True),
        ("What is the tenant's surname?", False),
        ("Who signed the lease?", False),
        ("Mr Green rang about the roof. Which file is that?", False),
    ],
)
def test_an_answer_of_one_ordinary_word_stays_unless_it_is_a_name(office, question, stays):
    assert (answer_taught(office, question, "green") == "green") == stays


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="with a capital it may be a name")
def test_a_label_with_a_capital_stays(office):
    assert answer_taught(office, "Rate the risk: Red, Amber or Green.", "Amber") == "Amber"
