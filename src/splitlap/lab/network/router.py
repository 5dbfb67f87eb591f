"""The packet shaper's relay process: it carries frames between TUN devices."""

import heapq
import itertools
import math
import os
import select
import signal
import socket
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import msgspec

from splitlap.lab.network import frames
from splitlap.lab.network.bottleneck import Bottleneck
from splitlap.lab.network.links import LinkSettings
from splitlap.lab.network.relays import END

IDLE_SECONDS = 0.2
FRAMES_A_TURN = 32


class Port(msgspec.Struct):
    """A node's device. A packet is shaped by its sender's `up`, or else its receiver's `down`."""

    address: str
    device: int
    up: LinkSettings | None = None
    down: LinkSettings | None = None
    read_here: bool = True


class Plan(msgspec.Struct):
    ports: list[Port]
    seed: int


class Node:
    def __init__(self, port: Port, seed: int) -> None:
        self.device = port.device
        self.up = Bottleneck(port.up, f"{seed} {port.address} up") if port.up else None
        self.down = Bottleneck(port.down, f"{seed} {port.address} down") if port.down else None
        self.faulty = self._mute = self._deaf = False
        self._known_ports: set[bytes] | None = None

    def obey(self, action: str) -> None:
        if action == "heal":
            self._mute = self._deaf = False
        if action == "forget":
            self._known_ports = set()
        if action.startswith("speed-"):
            for link in filter(None, (self.up, self.down)):
                link.change_speed(float(action.removeprefix("speed-")))
        self._mute |= action in ("cut-both", "cut-out")
        self._deaf |= action in ("cut-both", "cut-in")
        self.faulty = self._mute or self._deaf or self._known_ports is not None

    def lets_out(self, frame: bytes) -> bool:
        if self._known_ports is not None and frames.opens_connection(frame):
            self._known_ports.add(frame[frames.SOURCE_PORT])
        return not self._mute and self._knows(frame[frames.SOURCE_PORT])

    def lets_in(self, frame: bytes) -> bool:
        return not self._deaf and self._knows(frame[frames.DESTINATION_PORT])

    def _knows(self, port: bytes) -> bool:
        return self._known_ports is None or port in self._known_ports


class Router:
    def __init__(self, plan: Plan) -> None:
        self._nodes = {socket.inet_aton(p.address): Node(p, plan.seed) for p in plan.ports}
        self._senders = {node.device: node for node in self._nodes.values()}
        self._in_flight: list[tuple[float, int, int, bytes]] = []
        self._order = itertools.count()
        self._readable = select.epoll()
        for port in plan.ports:
            if port.read_here:
                self._readable.register(port.device, select.EPOLLIN)
        self._readable.register(sys.stdin, select.EPOLLIN)
        # Waking costs more than relaying, so long links are served in turns, 0.5% of a trip apart.
        shortest_ms = min(port.up.rtt_ms for port in plan.ports if port.up)
        self._turn_seconds = min(shortest_ms / 200, 1) / 1000

    def run(self, parent: int) -> None:
        while os.getppid() == parent:
            turn_ends = time.monotonic() + self._turn_seconds
            for device, _ in self._readable.poll(0):
                if device in self._senders:
                    self._take(self._senders[device])
                elif command := sys.stdin.readline():
                    self._obey(*command.split())
                else:
                    return
            next_due = self._deliver()
            if (rest := turn_ends - time.monotonic()) > 0:
                time.sleep(rest)
            if (wait := next_due - time.monotonic()) > 0:
                # select, because epoll's own timeout counts whole milliseconds
                select.select([self._readable], [], [], min(wait, IDLE_SECONDS))

    def close(self) -> None:
        """All at once: the kernel waits about 30 ms on each device, but they can wait together."""
        with ThreadPoolExecutor(len(self._senders)) as pool:
            pool.map(os.close, self._senders)

    def _take(self, sender: Node) -> None:
        for _ in range(FRAMES_A_TURN):
            try:
                frame = os.read(sender.device, frames.LARGEST)
            except BlockingIOError:
                return
            receiver = self._nodes.get(frame[frames.DESTINATION])
            if receiver is None or not (link := sender.up or receiver.down):
                continue
            if sender.faulty and not sender.lets_out(frame):
                continue
            if receiver.faulty and not receiver.lets_in(frame):
                continue
            for arrival, run in link.send(time.monotonic(), frame):
                heapq.heappush(self._in_flight, (arrival, next(self._order), receiver.device, run))

    def _deliver(self) -> float:
        """Returns when the next frame is due."""
        in_flight, now = self._in_flight, time.monotonic()
        while in_flight and in_flight[0][0] <= now:
            _, _, device, frame = heapq.heappop(in_flight)
            os.write(device, frame)
        return in_flight[0][0] if in_flight else math.inf

    def _obey(self, action: str, address: str) -> None:
        if node := self._nodes.get(socket.inet_aton(address)):
            node.obey(action)
        print("done", flush=True)


if __name__ == "__main__":
    with suppress(OSError):
        os.nice(-10)  # a real link does not slow down when its hosts are busy
        Path("/proc/self/timerslack_ns").write_text("1")
    router = Router(msgspec.json.decode(sys.stdin.readline(), type=Plan))
    signal.signal(END, lambda *_: sys.exit())
    try:
        print("ready", flush=True)
        router.run(int(sys.argv[1]))
    finally:
        router.close()
