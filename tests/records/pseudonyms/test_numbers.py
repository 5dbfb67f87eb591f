"""Numbers that identify, in the notations of courts, banks and forms."""

import pytest


@pytest.mark.parametrize("number", ["30917 55284", "615 208 937", "72 310 448 905", "8820 1457"])
def test_a_number_in_groups_goes_though_a_word_follows(replace, number):
    # Python before 3.11.5 matches a possessive group wrongly.
    assert not set(number.split()) <= set(replace(f"He gave {number} at the desk.").split())
