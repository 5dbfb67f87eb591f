"""Measures both link shapers against the rate, round trip and loss that they were given.

Run it as root for the packet shaper: python benchmarks/studies/shapers.py accuracy|cost|setup
"""

import argparse
import itertools
import os
import selectors
import socket
import statistics
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from pathlib import Path
from urllib.parse import urlsplit

from splitlap.job import Job, Model, with_settings
from splitlap.lab.network import LinkSettings, Network, draw_links, inside, open_network

Pair = tuple[socket.socket, socket.socket]
MESSAGE = bytes(10_000)  # about one coded tensor of 128 x 128
PAYLOAD_SHARE = 1448 / 1500


def job_with(*settings: str) -> Job:
    return with_settings(Job(model=Model(name="unused")), [f"local.{s}" for s in settings])


def connect(network: Network, caller: str, server: str, control: bytes = b"bbr") -> Pair:
    with inside(network.namespace(server)):
        listener = socket.create_server((network.host(server), 0))
    with inside(network.namespace(caller)):
        near = socket.socket()
    for end in (near, listener):
        end.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, control)
        end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    with listener:
        host, port = listener.getsockname()
        if proxy := network.proxy(caller):
            near.connect((urlsplit(proxy).hostname, urlsplit(proxy).port))
            near.sendall(f"CONNECT {host}:{port} HTTP/1.1\r\n\r\n".encode())
            near.recv(100)
        else:
            near.connect((host, port))
        return near, listener.accept()[0]


def round_trip_ms(near: socket.socket, far: socket.socket, count: int) -> float:
    trips = []
    for _ in range(count):
        start = time.monotonic()
        for sender, receiver in ((near, far), (far, near)):
            sender.sendall(b"x")
            receiver.recv(1)
        trips.append(time.monotonic() - start)
    return statistics.median(trips) * 1000


def goodput_mbps(flows: list[Pair], warm_up: float, seconds: float, offered: float = 0) -> float:
    """Sums what arrives after the warm-up, of a flood or of `offered` Mbit/s in messages."""
    buffer, total = bytearray(1 << 18), 0
    with selectors.DefaultSelector() as selector:
        for sender, receiver in flows:
            sender.setblocking(False)
            if not offered:
                selector.register(sender, selectors.EVENT_WRITE, sender.send)
            selector.register(receiver, selectors.EVENT_READ, receiver.recv_into)
        start = time.monotonic() + warm_up
        due, turns = time.monotonic(), itertools.cycle(flows)
        while time.monotonic() < start + seconds:
            while offered and due < time.monotonic():
                due += len(MESSAGE) * 8 / offered / 1e6
                with suppress(BlockingIOError):
                    next(turns)[0].send(MESSAGE)
            for key, event in selector.select(0.001):
                size = key.data(buffer)
                if event == selectors.EVENT_READ and time.monotonic() > start:
                    total += size
    return total * 8 / seconds / 1e6


def relay_seconds() -> float:
    """The processor time of this process's children, which are the relays."""
    ticks = 0
    for path in Path("/proc").glob("[0-9]*/stat"):
        with suppress(OSError):
            fields = path.read_text().rpartition(")")[2].split()
            ticks += (int(fields[11]) + int(fields[12])) * (int(fields[1]) == os.getpid())
    return ticks / os.sysconf("SC_CLK_TCK")


@contextmanager
def cores_used() -> Iterator[None]:
    used, start = relay_seconds(), time.monotonic()
    yield
    print(f" {(relay_seconds() - used) / (time.monotonic() - start):.2f} |", flush=True)


def one_link(shaper: str, link: LinkSettings, control: bytes) -> str:
    with open_network(job_with(f"shaper={shaper}"), ["s"], {"c": link}) as network:
        trip = round_trip_ms(*connect(network, "c", "s"), count=9)
        up, down = connect(network, "c", "s", control), connect(network, "c", "s", control)
        with ThreadPoolExecutor() as pool:
            rates = pool.map(lambda flow: goodput_mbps([flow], 4, 20), [up, down[::-1]])
            both = " / ".join(f"{rate:.2f}" for rate in rates)
    given = f"{link.mbps} Mbit/s, {link.rtt_ms} ms, {link.loss_percent}%, {control.decode()}"
    return f"| {shaper} | {given} | {trip:.1f} | {both} | {link.mbps * PAYLOAD_SHARE:.2f} |"


def accuracy(shapers: list[str]) -> None:
    print("| shaper | given | round trip, ms | goodput up / down at once | ceiling |")
    links = [(50, 80, 0), (50, 80, 1), (20, 300, 0), (20, 300, 1), (0.5, 200, 0.5)]
    cases = [(shaper, LinkSettings(*link), b"bbr") for shaper in shapers for link in links]
    if "packet" in shapers:
        cases.append(("packet", LinkSettings(20, 300, 1), b"cubic"))
    with ThreadPoolExecutor(len(cases)) as pool:
        print(*pool.map(lambda case: one_link(*case), cases), sep="\n")


def cost(shapers: list[str]) -> None:
    print("| shaper | load | ceiling | goodput | round trip of an idle link, ms | relay cores |")
    for shaper in shapers:
        for clients, servers, offered in ((16, 2, 100), (16, 2, 0), (400, 16, 1000)):
            job = job_with(f"shaper={shaper}")
            links = draw_links(job, [f"c{index}" for index in range(clients)])
            names = [f"s{index}" for index in range(servers)]
            idle_link = {"idle": LinkSettings(50, 100, 0)}
            with open_network(job, names, links | idle_link) as network:
                idle = connect(network, "idle", "s0")
                with ThreadPoolExecutor(64) as pool:
                    pairs = pool.map(connect, [network] * clients, links, names * clients)
                flows = [pair[:: (-1) ** index] for index, pair in enumerate(pairs)]
                with cores_used(), ThreadPoolExecutor() as pool:
                    trip = pool.submit(round_trip_ms, *idle, 80)
                    rate = goodput_mbps(flows, 4, 5, offered)
                    load = "messages" if offered else "flood"
                    ceiling = offered or sum(link.mbps for link in links.values()) * PAYLOAD_SHARE
                    print(f"| {shaper} | {clients} clients, {load} | {ceiling:.0f} |", end="")
                    print(f" {rate:.0f} | {trip.result():.1f} of 100 |", end="")
    if "packet" in shapers:
        with open_network(job_with("shaper=packet"), ["s0", "s1"], {}) as network:
            pair = connect(network, "s0", "s1")
            trip_ms = round_trip_ms(*pair, count=500)
            with cores_used():
                rate = goodput_mbps([pair, connect(network, "s1", "s0")], 1, 4)
                print(f"| packet | tier, 2 x 1000 Mbit/s | {2000 * PAYLOAD_SHARE:.0f} |", end="")
                print(f" {rate:.0f} | {trip_ms:.2f} of 1 |", end="")


def setup(shapers: list[str]) -> None:
    print("| shaper | clients | servers | set-up, s | tear-down, s |")
    for shaper in shapers:
        for clients, servers in ((16, 2), (400, 16), (1000, 16)):
            job = job_with(f"shaper={shaper}")
            links = draw_links(job, [f"c{index}" for index in range(clients)])
            start = time.monotonic()
            with open_network(job, [f"s{index}" for index in range(servers)], links):
                ready = time.monotonic()
            times = f"{ready - start:.2f} | {time.monotonic() - ready:.2f}"
            print(f"| {shaper} | {clients} | {servers} | {times} |", flush=True)


if __name__ == "__main__":
    studies = {"accuracy": accuracy, "cost": cost, "setup": setup}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("study", choices=studies)
    parser.add_argument("--shapers", nargs="+", default=["stream", "packet"])
    arguments = parser.parse_args()
    studies[arguments.study](arguments.shapers)
