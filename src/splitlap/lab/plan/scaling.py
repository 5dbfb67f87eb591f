"""Scales timings to a machine with more cores than were timed.

A machine's pace is taken to follow its cores, which is the best that it can do.
"""

from dataclasses import dataclass, replace

import msgspec

from splitlap.lab.plan.model import Machines, PassTime
from splitlap.planning.profiles import Speed


@dataclass(frozen=True)
class Cores:
    wanted: int
    timed: int

    @property
    def gain(self) -> float:
        return self.wanted / self.timed


def scaled_speed(speed: Speed, gain: float) -> Speed:
    int8 = speed.int8 and msgspec.structs.replace(speed.int8, seconds=speed.int8.seconds / gain)
    seconds = speed.layer_seconds / gain, speed.fixed_seconds / gain
    return msgspec.structs.replace(
        speed, layer_seconds=seconds[0], fixed_seconds=seconds[1], int8=int8
    )


def scaled_server(machines: Machines, gain: float, lanes: int) -> Machines:
    """Shares the larger server's cores among its own number of lanes."""

    longer = lanes / machines.costs.lanes / gain
    forward, backward = (
        PassTime(longer * x.fixed, longer * x.each) for x in (machines.forward, machines.backward)
    )
    return replace(
        machines,
        costs=replace(machines.costs, lanes=lanes),
        forward=forward,
        backward=backward,
        graph_trip=(longer * machines.graph_trip[0], longer * machines.graph_trip[1]),
        step_work=machines.step_work / gain,
        alone=1 + (machines.alone - 1) * (lanes - 1) / max(1, machines.costs.lanes - 1),
    )
