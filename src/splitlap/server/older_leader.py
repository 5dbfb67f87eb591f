"""Keeps in step with servers of release 0.4.0, while one of those leads a rolling upgrade.

They run their anchors inside a step, and exchange numbers about them, which every server must.
In a large job they exchange nothing for a salvage, except for a while after a failure.
"""

from collections.abc import Callable

from splitlap.protocol.salvage import EVER
from splitlap.protocol.tier_messages import Close
from splitlap.server.checksums import BUCKETS
from splitlap.server.peers import Begin

SLOWED = 1 / 64
FEW_WEIGHTS = 2**18


def pays_for_salvage_until(begin: Begin, weights: int) -> int:
    return EVER if weights <= FEW_WEIGHTS else begin.wary_until


def exchange_as_they_do(close: Close, sum_over_tier: Callable[[list[float]], list[float]]) -> None:
    """Says that this server runs no anchors, and that all of theirs oppose the trips."""

    def wait_for_their_passes() -> None:
        while close.calls_roll and sum_over_tier([0]) != [0]:
            pass

    wait_for_their_passes()
    if close.pools_anchors:
        sum_over_tier([0, 0, 0])
        wait_for_their_passes()
        sum_over_tier([1e9, 1, *[0.0] * (2 * BUCKETS)])


def share_of_merge(close: Close) -> float:
    """Returns the share of the rate that they then give the shared block."""
    return SLOWED if close.pools_anchors or close.guards_offices else 1
