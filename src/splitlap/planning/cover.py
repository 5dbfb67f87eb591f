"""How much text a merge must cover, so that no office can read another's out of it.

A merge is a sum of gradients, and each of its numbers is one more clue to them. So the text that
hides a passage grows with the layers that are sent, their width and the rank. The upper layers
tell far more, since they are close to the next token.

`benchmarks/studies/merge_leak.py --read` sets the constants: see journal/merge-cover.md.
"""

from math import ceil

from splitlap.planning.profiles import Facts

LEAST_TOKENS = 448  # for one layer. A wider model needs as many as it is wide
NARROWEST = 128  # of the models that were measured. A narrower one is a toy, and gets less


def cover(facts: Facts, cut: int, frozen: int) -> int:
    """Returns the fewest tokens in a merge, for each unit of rank. Frozen layers are not sent."""
    low = max(facts.width, LEAST_TOKENS * min(1, facts.width / NARROWEST) ** 2)
    # One more for each weight of a layer, if the offices had every layer.
    high = facts.learnt_a_rank * ((cut - 1) / facts.layers) ** 3
    return ceil((cut - frozen) * (low + high))
