"""One office's connection: ordered and lossless until it breaks, and each end learns that late."""

from collections.abc import Callable
from random import Random
from typing import Any, Protocol

from simulator.scenario import OfficeSpec
from splitlap.lab.plan.clock import Process
from splitlap.protocol import messages as m
from splitlap.protocol.shard.admission import Costs

SILENCE_SECONDS = 10.0


class Peer(Protocol):
    process: Process

    def receive(self, connection: "Connection", message: m.Message) -> None: ...

    def closed(self, connection: "Connection") -> None: ...


class Direction:
    def __init__(self, receiver: Peer, process: Process) -> None:
        self.receiver, self.process = receiver, process  # a server's outlives its generations
        self.free_at = self.arrives_at = 0.0
        self.open = True  # as far as the receiver knows


class Connection:
    def __init__(
        self, spec: OfficeSpec, costs: Costs, rng: Random, office: Peer, server: Peer, host: Process
    ):
        self.spec, self.costs, self.rng = spec, costs, rng
        self.up, self.down = Direction(server, host), Direction(office, office.process)
        self.severed = False
        self.unread = False  # the office has stopped reading, so its server's buffers never drain

    def send(
        self, way: Direction, message: m.Message, flushed: Callable[[], Any] | None = None
    ) -> None:
        if self.severed or (self.unread and way is self.down):
            return
        spec, process = self.spec, way.process
        way.free_at = (
            max(way.free_at, process.clock.now) + self._size(message) / spec.bytes_a_second
        )
        delay = spec.rtt * (0.5 + 0.1 * self.rng.random())
        if spec.loss and self.rng.random() < spec.loss:
            delay += 0.2 + spec.rtt
        way.arrives_at = max(way.arrives_at, way.free_at + delay)
        process.at(way.arrives_at, self._deliver, way, message)
        if flushed is not None:
            self.up.receiver.process.at(way.free_at, flushed)

    def bytes_a_second(self, now: float) -> float:
        is_busy = not self.severed and max(self.up.free_at, self.down.free_at) > now
        return self.spec.bytes_a_second if is_busy else 0

    def hang_up(self, way: Direction, flush: bool) -> None:
        """By the sender of `way`. Unless it flushes, what is on its way may be lost."""
        (self.down if way is self.up else self.up).open = False
        self.severed |= not flush and self.rng.random() < 0.5
        process = way.process
        process.at(max(way.arrives_at, process.clock.now + self.spec.rtt / 2), self._close, way)

    def sever(self, most_seconds_to_notice: float = SILENCE_SECONDS) -> None:
        self.severed = True
        for way in (self.up, self.down):
            noticed = self.rng.choice([0.01, 0.1, 1]) * most_seconds_to_notice
            way.process.after(noticed, self._close, way)

    def _deliver(self, way: Direction, message: m.Message) -> None:
        if way.open and not self.severed:
            way.receiver.receive(self, message)

    def _close(self, way: Direction) -> None:
        if way.open:
            way.open = False
            way.receiver.closed(self)

    def _size(self, message: m.Message) -> int:
        if isinstance(message, m.Block | m.Evaluate | m.Contribution) and message.payload:
            return self.costs.contribution_bytes * len(message.payload)
        return self.costs.gradient_bytes if getattr(message, "payload", None) else 50
