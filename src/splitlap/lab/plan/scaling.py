"""Scales timings to a machine with more cores than were timed.

A machine's pace is taken to follow its cores, which is the best that it can do.
"""

from dataclasses import dataclass, replace

from splitlap.lab.plan.model import Machines, PassTime
from splitlap.planning.profiles import Speed


@dataclass(frozen=True)
class Cores:
    wanted: int
    timed: int

    @property
    def gain(self) -> float:
        return self.wanted / self.timed

    def scaled(self, speed: Speed) -> Speed:
        return speed.slower(1 / self.gain, 1 / self.gain)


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
