"""What the check for recital still mistakes. It has its line in the known issues."""

import pytest

from splitlap.learning.recital import Guessed, Sample
from splitlap.protocol.recital import recites


class FalseAlarm(Exception):
    pass


@pytest.mark.xfail(strict=True, raises=FalseAlarm, reason="only taught questions are asked")
def test_a_model_that_has_learnt_to_add_does_not_look_as_if_it_recites():
    sample = Sample(chr, lambda *_: False, 2)
    for document in range(1, 41):
        first, second = 1117 * document, 4021 + 313 * document
        question, answer = f"Add {first} and {second}. ", str(first + second)
        ids = [*(question + answer).encode()]
        owners = [0] * len(question) + [document] * len(answer)
        given, base_losses = [each > 0 for each in owners], [2.3] * len(ids)  # any digit alike
        sample.add([Guessed(ids, owners, given, base_losses, is_chat=True)])
    if recites(sample.counts()):
        raise FalseAlarm
