"""A higher rank nearly doubles what feedback alone costs prose: see journal/feedback.md."""

import pytest

from splitlap.job import Job, Model
from splitlap.planning.profiles import Facts, OfficeProfile, Speed
from splitlap.planning.recipe import resolve


def rank(trips, tokens):
    offices = (OfficeProfile(trips, tokens=tokens),) * 3
    return resolve(Job(Model("any")), Facts(128, 6, 1152, offices, (Speed(),))).model.rank


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a trip's padding counts as text")
def test_pairs_get_no_higher_rank_than_prose_of_as_many_tokens():
    assert rank(trips=128, tokens=1536) <= rank(trips=3, tokens=1536)
