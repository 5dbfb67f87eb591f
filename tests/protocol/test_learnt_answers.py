"""The answers of an office that has learnt them stand against other offices' rounds."""

import pytest
from test_crew import versions  # noqa: F401
from test_rounds import run

from splitlap.protocol.leader.crew import MOST_ANCHORED


@pytest.mark.parametrize("learnt", [1, 6])
def test_an_office_with_right_answers_weighs_as_a_pupil_within_the_bound(versions, learnt):  # noqa: F811
    run("slow", *["quick"] * learnt)
    last = [each for each in versions() if each.close.pupils == {"client-1"}][-1]
    assert sum(last.weights.values()) < MOST_ANCHORED + 1e-9
    assert min(last.weights[f"client-{2 + at}"] for at in range(learnt)) > min(1, 2.5 / learnt)
