"""A queueing model of a job: links, offices and servers as queues, under the protocol's pacing.

It follows windows, seats, the data plan and the staleness bound. It has no tensors and no faults.
"""

import heapq
import itertools
from collections import Counter, deque
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from math import ceil
from typing import Any

from splitlap.job import Train
from splitlap.lab.network.line import Line
from splitlap.lab.network.links import LinkSettings
from splitlap.protocol.session import PLAN_SLACK

RESCANS_A_ROUND = 8  # of the offices that wait, for each trip that every office makes


@dataclass(frozen=True)
class PassTime:
    """One pass on one lane."""

    fixed: float
    each: float

    def of(self, count: int) -> float:
        return self.fixed + self.each * count


@dataclass(frozen=True)
class Machines:
    """What one mode costs. Times are in seconds."""

    sizes: tuple[int, ...]  # bytes of tensors 1 to 4
    client: tuple[float, float, float]  # forward, loss, backward
    forward: PassTime
    backward: PassTime
    pass_size: int
    lanes: int
    servers: int
    step: float  # to close a version
    trips_in_budget: int  # on one server


@dataclass(eq=False)
class Office:
    work: int
    link: LinkSettings
    up: Line
    down: Line
    server: "Server"
    started: int = 0
    done: int = 0
    free_at: float = 0

    @property
    def left(self) -> float:
        return 1 - self.done / self.work


@dataclass(eq=False)
class Server:
    free_lanes: int
    arrived: deque[Office] = field(default_factory=deque)
    returned: deque[tuple[Office, int]] = field(default_factory=deque)  # with the forward's version


class Model:
    """Runs until `goal` trips are done, or `max_seconds` have passed."""

    def __init__(
        self,
        train: Train,
        machines: Machines,
        offices: Sequence[tuple[int, LinkSettings]],
        goal: int,
        max_seconds: float,
    ) -> None:
        self.machines, self.goal, self.max_seconds = machines, goal, max_seconds
        self.bound, self.batch = train.bound, train.batch or len(offices)
        fitting = machines.trips_in_budget * machines.servers // len(offices)
        self.window = max(1, min(train.most_in_flight, fitting))
        self.servers = [Server(machines.lanes) for _ in range(machines.servers)]
        loads, homes = [0.0] * machines.servers, {}
        for n, (work, _) in sorted(enumerate(offices), key=lambda each: -each[1][0]):
            homes[n] = loads.index(min(loads))
            loads[homes[n]] += 1 if train.max_tokens or train.max_seconds else work
        self.offices = [
            Office(
                work, link, Line(link, f"up {n}"), Line(link, f"down {n}"), self.servers[homes[n]]
            )
            for n, (work, link) in enumerate(offices)
        ]
        self.now = self.lane_seconds = 0.0
        self.done = self.version = 0
        self._events: list[tuple[float, int, Callable[..., None], tuple[Any, ...]]] = []
        self._order = itertools.count()
        self._seats, self._seated, self._stepping = self.batch, 0, False
        self._forwarded: Counter[int] = Counter()  # by version, until their backward pass ends
        self._clock, self._laggard = 1.0, self.offices[0]

    def run(self) -> None:
        self._grant_all()
        while self.done < self.goal and self.now < self.max_seconds:
            if not self._events:  # nothing more can reach this version
                self._close()
            self.now, _, action, arguments = heapq.heappop(self._events)
            action(*arguments)

    def _at(self, when: float, action: Callable[..., None], *arguments: Any) -> None:
        heapq.heappush(self._events, (when, next(self._order), action, arguments))

    # Credit.

    def _grant_all(self) -> None:
        self._laggard = max(self.offices, key=lambda office: office.left)
        limits = (1 - self.done / self.goal, 1 - self.now / self.max_seconds)
        self._clock = min(self._laggard.left, *limits)
        waiting = [office for office in self.offices if self._has_room(office)]
        while waiting and (self.bound or self._seats):
            waiting.sort(key=lambda office: (office.started - office.done, -office.left))
            for office in waiting:
                self._grant(office)
            waiting = [office for office in waiting if self._has_room(office)]

    def _has_room(self, office: Office) -> bool:
        must_keep = max(0, int(office.work * self._clock) - self.window - PLAN_SLACK)
        in_window = office.started - office.done < self.window
        return in_window and office.work - office.started > must_keep

    def _grant(self, office: Office) -> None:
        if not self.bound:
            if not self._seats:
                return
            self._seats, self._seated = self._seats - 1, self._seated + 1
        office.started += 1
        self._at(office.down.send(self.now, 1), self._compute, office, 0, self._send_activation)

    # One trip.

    def _compute(
        self, office: Office, stage: int, then: Callable[..., None] | None, *more: int
    ) -> None:
        office.free_at = max(self.now, office.free_at) + self.machines.client[stage]
        if then is not None:
            self._at(office.free_at, then, office, *more)

    def _send_activation(self, office: Office) -> None:
        self._at(office.up.send(self.now, self.machines.sizes[0]), self._arrive, office)

    def _arrive(self, office: Office) -> None:
        office.server.arrived.append(office)
        self._serve(office.server)

    def _forward_done(self, server: Server, offices: list[Office], version: int) -> None:
        server.free_lanes += 1
        for office in offices:
            arrival = office.down.send(self.now, self.machines.sizes[1])
            self._at(arrival, self._compute, office, 1, self._send_gradient, version)
        self._serve(server)

    def _send_gradient(self, office: Office, version: int) -> None:
        self._at(office.up.send(self.now, self.machines.sizes[2]), self._return, office, version)

    def _return(self, office: Office, version: int) -> None:
        office.server.returned.append((office, version))
        self._serve(office.server)

    def _backward_done(self, server: Server, trips: list[tuple[Office, int]]) -> None:
        server.free_lanes += 1
        for office, version in trips:
            self._at(
                office.down.send(self.now, self.machines.sizes[3]), self._compute, office, 2, None
            )
            self._forwarded[version] -= 1
            self._seated -= 1
            self.done += 1
            office.done += 1
            if office is self._laggard or not self.done % ceil(len(self.offices) / RESCANS_A_ROUND):
                self._grant_all()
            elif self._has_room(office):
                self._grant(office)
        if not self._seats and not self._seated and not self._expiring():
            self._close()
        self._serve(server)

    # The servers.

    def _serve(self, server: Server) -> None:
        machines = self.machines
        while server.free_lanes and (self.bound or not self._stepping):
            if trips := self._seat(server):
                seconds = machines.backward.of(len(trips))
                self._at(self.now + seconds, self._backward_done, server, trips)
            elif count := self._pass_count(server, min(len(server.arrived), self._forward_room())):
                seconds = machines.forward.of(count)
                self._forwarded[self.version] += count
                offices = [server.arrived.popleft() for _ in range(count)]
                self._at(self.now + seconds, self._forward_done, server, offices, self.version)
            else:
                return
            server.free_lanes -= 1
            self.lane_seconds += seconds

    def _pass_count(self, server: Server, available: int) -> int:
        return min(self.machines.pass_size, ceil(max(0, available) / server.free_lanes))

    def _forward_room(self) -> int:
        return self.bound * self.batch - self._forwarded.total() if self.bound else self.batch

    def _seat(self, server: Server) -> list[tuple[Office, int]]:
        ready: Sequence[tuple[Office, int]] = server.returned
        if self.bound and self._stepping:
            ready = []
        elif self.bound and self._seats:
            ready = list(itertools.islice(ready, self._seats))
        elif self.bound:  # a trip about to expire is seated even in a full batch
            ready = [trip for trip in ready if trip[1] <= self.version - self.bound]
        trips = list(itertools.islice(ready, self._pass_count(server, len(ready))))
        for trip in trips:
            server.returned.remove(trip)
        if self.bound:
            self._seats, self._seated = max(0, self._seats - len(trips)), self._seated + len(trips)
        return trips

    def _expiring(self) -> int:
        return self._forwarded[self.version - self.bound]

    def _close(self) -> None:
        self._forwarded = +self._forwarded
        self.version, self._seats, self._stepping = self.version + 1, self.batch, True
        self._at(self.now + self.machines.step, self._stepped)
        self._grant_all()

    def _stepped(self) -> None:
        self._stepping = False
        for turn in range(len(self.servers)):
            self._serve(self.servers[(self.version + turn) % len(self.servers)])
