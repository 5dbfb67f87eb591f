"""Starts a node that takes a tiny adapter for one too large to exchange at each step of a round."""

from splitlap.cli.main import main
from splitlap.learning import first_ranks


def start(words):
    first_ranks.MOST_WEIGHTS, first_ranks.FEWEST_RANKS = 0, 32
    return main(words)
