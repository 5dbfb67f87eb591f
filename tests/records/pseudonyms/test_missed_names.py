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
