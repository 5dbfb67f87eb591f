"""Tells why a server's lanes are idle, or run a pass that will have to be repeated."""

from collections.abc import Sequence

from splitlap.protocol.shard.pipeline import Pass
from splitlap.protocol.shard.trips import Trips
from splitlap.protocol.waits import Wait, Waits


def lane_waits(
    trips: Trips, running: Sequence[object], spare_bytes: int, lacks_slots: bool, exchanges: bool
) -> Waits:
    """Tells what the lanes are waiting for.

    Call it once every pass that can start has started. `exchanges` is true during a step.
    """
    pipeline, graph_bytes, lanes = trips.pipeline, trips.graphs.offered_bytes, trips.costs.lanes
    is_full = graph_bytes > 0 and graph_bytes >= spare_bytes - graph_bytes * len(running)
    forward = (each for each in running if isinstance(each, Pass) and each.kind == "forward")
    repeats = sum(each.spare_bytes < graph_bytes for each in forward) if is_full else 0
    cause: Wait
    if not (lacks_slots or pipeline.arrived or (exchanges and pipeline.scheduled())):
        cause = "offices"
    elif exchanges:
        cause = "exchange between servers"
    elif is_full and pipeline.most_reserved and not (lacks_slots or pipeline.max_lag):
        cause = "room for graphs"
    else:
        cause = "versions"
    return {cause: 1 - len(running) / lanes, "repeats": repeats / lanes}
