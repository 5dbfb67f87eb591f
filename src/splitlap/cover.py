"""How much text a merge must cover, so that no office can read another's out of it.

A merge is a sum of gradients, and each of its numbers is one more clue to them. So the text that
hides a passage grows with the weights that are sent: the layers, their width and the rank. The
upper layers tell far more, since they are close to the next token.

`benchmarks/studies/merge_leak.py --read` sets the constants: see journal/merge-cover.md.
"""

from math import ceil

from splitlap.profiles import Facts

TOKENS_A_WEIGHT = 1 / 60  # of B, where the offices have only the lowest layers
MORE_AT_THE_TOP = 0.6  # where they have all. It grows with the cube of their share


def cover(facts: Facts, cut: int) -> int:
    """Returns the fewest tokens in a merge at that cut, for each unit of rank."""
    height = (cut - 1) / facts.layers
    return ceil(cut * facts.learnt_a_rank * (TOKENS_A_WEIGHT + MORE_AT_THE_TOP * height**3))
