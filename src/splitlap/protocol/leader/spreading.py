"""Spreads the offices over the servers for the scoring that a `stop` waits for.

Training places them by their text, so one server may have a large office and another fifty small
ones. But each office scores as much as any other. Most are idle while the last trips drain and are
saved, so they can move meanwhile. See journal/stop-and-start.md.
"""

from collections import defaultdict

from splitlap.protocol.leader.directory import Directory
from splitlap.protocol.leader.measures import Measures
from splitlap.protocol.leader.placement import Placement

SHARE_OF_TRIP = 0.25  # that a held-out pass takes, at least
LEAST_SAVED_SECONDS = 3  # a move takes some ten round trips


def spread_for_scoring(
    placement: Placement, directory: Directory, measures: Measures, now: float
) -> dict[str, str]:
    """Returns the offices to move, each with its new server. The smallest go first."""
    job, owners = measures.job, directory.owners
    paces = {
        server: report.load.seconds_per_micro_batch * SHARE_OF_TRIP * job.train.scored_batches
        for server, report in placement.reports.items()
        if report.load.seconds_per_micro_batch and not placement.is_slow(server, now)
    }
    costs = defaultdict[str, dict[str, float]](dict)
    scorers = sorted(directory.scorers & owners.keys())
    for client in sorted(scorers, key=measures.share_of, reverse=True):
        if not placement.is_leaving(client):
            costs[owners[client]][client] = job.cut_of(client).cost
    return even_out(costs, paces)


def even_out(costs: dict[str, dict[str, float]], paces: dict[str, float]) -> dict[str, str]:
    """Moves the last office of the server that would end last, for as long as that helps."""
    ends = {server: pace * sum(costs[server].values()) for server, pace in paces.items()}
    longest, moves = max(ends.values(), default=0), {}
    while ends and costs[fullest := max(ends, key=ends.__getitem__)]:
        client, cost = costs[fullest].popitem()
        end, emptiest = min((ends[server] + cost * pace, server) for server, pace in paces.items())
        if end >= ends[fullest]:
            break
        ends[fullest] -= cost * paces[fullest]
        ends[emptiest], moves[client] = end, emptiest
    return moves if longest - max(ends.values(), default=0) >= LEAST_SAVED_SECONDS else {}
