"""How much text a merge must cover, so that no office can read another's out of it.

A merge is a sum of gradients, and each of its numbers is one more clue to them. So the text that
hides a passage grows with the layers that are sent, and with the rank. The upper layers tell far
more, since they are close to the next token, and there their width counts in full.

`benchmarks/studies/merge_leak.py --read` sets the constants: see journal/merge-cover.md.
"""

from math import ceil

from splitlap.profiles import Facts

LOW_TOKENS = 448  # for a low layer, in every model that was measured
NARROWEST = 128  # of those. A narrower one is a toy, and gets less
TOKENS_A_WEIGHT = 0.6  # more, if the offices have every layer. It goes by the cube of their share


def cover(facts: Facts, cut: int, frozen: int) -> int:
    """Returns the fewest tokens in a merge, for each unit of rank. Frozen layers are not sent."""
    low = LOW_TOKENS * min(1, facts.width / NARROWEST) ** 2
    high = TOKENS_A_WEIGHT * facts.learnt_a_rank * ((cut - 1) / facts.layers) ** 3
    return ceil((cut - frozen) * (low + high))
