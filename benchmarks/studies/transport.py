"""What the transport alone makes of a link: real channels, the packet shaper, and no model.

Offices and a server pass messages of a trip's sizes, and sleep where they would compute.
Run as root: python -m benchmarks.studies.transport REGIME
"""

import argparse
import asyncio
import os
import socket
import statistics
import time
from collections import defaultdict
from contextlib import ExitStack
from contextvars import ContextVar
from dataclasses import dataclass
from functools import partial
from types import SimpleNamespace
from unittest.mock import patch

import msgspec
import uvloop

from splitlap.job import Job, Local, Model
from splitlap.lab.network import draw_links, inside, open_network
from splitlap.protocol.messages import Probe
from splitlap.wire import channel as channel_module
from splitlap.wire import connect, sockets, tls
from splitlap.wire.connect import dial, listen
from splitlap.wire.credentials import Authority, Identity, SelfIssuedCredentials
from splitlap.wire.probe import after_probes, measure_mbps

ROOT = Authority.create()
SERVER = SelfIssuedCredentials(ROOT.text, ROOT, Identity("server", "server", "1"))
CLIENT = SelfIssuedCredentials(ROOT.text, ROOT, Identity("client", "client", "2"))
SETTLE_SECONDS = 8
COMPUTE_SECONDS = (0.015, 0.006, 0.06, 0.006)  # after each tensor, about as under `links`
PAYLOAD_SHARE = 1448 / 1500
NAMESPACE = ContextVar("namespace", default=None)  # of the office whose task this is


@dataclass(frozen=True)
class Regime:
    mbps: tuple[float, float]
    sizes: tuple[int, int, int, int]  # of the four tensors


SMALL = (8600, 4504, 8348, 4236)
LARGE = (530_000, 268_000, 525_000, 263_000)  # 2 MiB, coded
REGIMES = {
    "wire": Regime((20 / 64, 50 / 64), SMALL),
    "links": Regime((20, 50), SMALL),
    "full": Regime((20, 50), LARGE),
    "full-slow": Regime((3, 8), LARGE),
}


class Tensor(msgspec.Struct, array_like=True):
    trip: int
    slot: int
    payload: bytes


DECODER, PROBES = msgspec.msgpack.Decoder(Tensor), msgspec.msgpack.Decoder(Probe)


class End:
    """Either end of an office's link. Each tensor brings the next, and the last a new trip."""

    def __init__(self, given):
        self.given = given
        self.payloads = [os.urandom(size) for size in REGIMES[given.regime].sizes]
        self.channels, self.seen = [], set()
        self.trips = 0

    def send(self, trip, slot):
        for copy in range(self.given.copies):
            channel = self.channels[(trip + copy) % len(self.channels)]
            channel.send(Tensor(trip, slot, self.payloads[slot]))

    async def answer(self, channel):
        channel.limit, loop = 2**22, asyncio.get_running_loop()
        self.channels.append(channel)
        while True:
            tensor = await channel.receive(DECODER)
            trip, slot = tensor.trip, tensor.slot
            if (trip, slot) not in self.seen:
                self.seen.add((trip, slot))
                following = (trip + self.given.window, 0) if slot == 3 else (trip, slot + 1)
                loop.call_later(COMPUTE_SECONDS[slot], self.send, *following)
                self.trips += slot == 3


class Rival:
    """The office's other traffic: an endless transfer on the same link."""

    def __init__(self, network, name, control):
        with inside(network.namespace("server")):
            self.listener = socket.create_server((network.host("server"), 0))
        with inside(network.namespace(name)):
            self.sender = socket.socket()
        for end in self.sender, self.listener:
            end.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, control.encode())
        self.received = 0

    async def run(self, is_download=False):
        loop = asyncio.get_running_loop()
        self.listener.setblocking(False)
        self.sender.setblocking(False)
        await loop.sock_connect(self.sender, self.listener.getsockname())
        receiver, _ = await loop.sock_accept(self.listener)
        ends = (receiver, self.sender) if is_download else (self.sender, receiver)
        await asyncio.gather(self._flood(loop, ends[0]), self._drain(loop, ends[1]))

    async def _flood(self, loop, sender):
        while True:
            await loop.sock_sendall(sender, bytes(2**16))

    async def _drain(self, loop, receiver):
        while data := await loop.sock_recv(receiver, 2**18):
            self.received += len(data)


async def run_office(given, network, name, channels):
    """Trips a second, and the rival's bytes a second."""
    office = End(given)
    rival = given.rival and Rival(network, name, given.rival)
    tasks = [asyncio.create_task(office.answer(channel)) for channel in channels]
    tasks += [asyncio.create_task(rival.run())] if rival else []
    await asyncio.sleep(0)
    for trip in range(given.window):
        office.send(trip, 0)
    marks = []
    for seconds in SETTLE_SECONDS, given.seconds:
        await asyncio.sleep(seconds)
        marks.append((office.trips, rival.received if rival else 0, time.monotonic()))
    for task in tasks:
        task.cancel()
    trips, received, seconds = (after - before for before, after in zip(*marks, strict=True))
    return trips / seconds, received / seconds


def office_socket(control, *family):
    with inside(NAMESPACE.get()):
        sock = socket.socket(*family)
    sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, control)
    return sock


def as_on_windows(sock, tune=tls.tune):
    """A socket that has once had BBR would go on pacing."""
    if NAMESPACE.get():
        sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    else:
        tune(sock)


async def join(given, network, name, address):
    """Runs in a task of its own, which its strands inherit."""
    NAMESPACE.set(network.namespace(name))
    own = SelfIssuedCredentials(ROOT.text, ROOT, Identity("client", name, "2"))
    channels = [
        await dial(address, own, silence=60, path=f"/{name}")
        for _ in range(max(given.connections, given.copies))
    ]
    if given.timing:
        found = await measure_mbps(channels[0], upload=True, download=given.timing == "both")
        print(f"{name:10} is timed at {found:.1f} Mbit/s")
        rates = None
    else:
        rates = await run_office(given, network, name, channels)
    if given.upload_by == "braid":
        print(f"{name:10} has {len(channels[0]._stream.transport._strands)} strands")
    for channel in channels:
        channel.close()
    return rates


async def run(given, network, names):
    host, ends = network.host("server"), defaultdict(lambda: End(given))

    async def answer(channel):
        channel.limit = 2**22
        await (
            after_probes(channel, PROBES) if given.timing else ends[channel.path].answer(channel)
        )

    with inside(network.namespace("server")):
        listener = await listen(host, 0, SERVER, answer, lambda _: 60)
    address = f"{host}:{listener.port}"
    control = b"bbr" if given.upload_by == "bbr" else b"cubic"
    with ExitStack() as changes:
        module = SimpleNamespace(**vars(socket) | {"socket": partial(office_socket, control)})
        changes.enter_context(patch.object(sockets, "socket", module))
        if given.upload_by != "bbr":
            changes.enter_context(patch.object(tls, "tune", as_on_windows))
            changes.enter_context(patch.object(channel_module, "bbr_available", lambda: False))
        if given.upload_by == "braid":
            changes.enter_context(patch.object(connect, "bbr_available", lambda: False))
        rates = await asyncio.gather(*(join(given, network, name, address) for name in names))
    listener.close()
    return rates


def payload_rate(link):
    return link.mbps * 1e6 / 8 * PAYLOAD_SHARE


def least_step(given, link):
    """On a link with no loss, no queue and nothing to carry but the tensors."""
    seconds = [size / payload_rate(link) for size in REGIMES[given.regime].sizes]
    trip = link.rtt_ms / 500 + sum(seconds) + sum(COMPUTE_SECONDS)
    return max(seconds[0] + seconds[2], trip / given.window)


def parse():
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("regime", choices=REGIMES)
    for name, default in ("window", 6), ("seed", 1), ("offices", 16), ("seconds", 90):
        add(f"--{name}", type=int, default=default)
    add("--loss", type=float, default=1, help="the most, in percent")
    add("--rival", choices=("cubic", "bbr"), help="share each link with an endless upload")
    add("--upload-by", choices=("bbr", "cubic", "braid"), default="bbr", help="Windows uses braid")
    add("--timing", choices=("up", "both"), help="only time each link, as an office does")
    add("--only", type=int, help="run just this one of the offices")
    add("--mbps", type=float, nargs=2, help="in place of the regime's")
    add("--rtt-ms", type=float, nargs=2, default=(80, 300))
    add("--connections", type=int, default=1, help="what if trips were spread over several")
    add("--copies", type=int, default=1, help="what if each tensor went on several at once")
    return parser.parse_args()


def main():
    given = parse()
    mbps, rtt = tuple(given.mbps or REGIMES[given.regime].mbps), tuple(given.rtt_ms)
    local = Local(shaper="packet", mbps=mbps, rtt_ms=rtt, loss_percent=(0, given.loss))
    job = Job(seed=given.seed, model=Model(name="none"), local=local)
    links = draw_links(job, [f"client-{number}" for number in range(given.offices)])
    if given.only is not None:
        links = dict([list(links.items())[given.only]])
    with open_network(job, ["server"], links) as network:
        rates = uvloop.run(run(given, network, list(links)))
    if given.timing:
        return
    excess, shares = [], []
    for (name, link), (trips, rival) in zip(links.items(), rates, strict=True):
        excess.append(1 / trips / least_step(given, link))
        shares.append(rival / payload_rate(link))
        print(
            f"{name:10} {link.mbps:5.2f} Mbit/s {link.rtt_ms:4.0f} ms {link.loss_percent:5.2f}%  "
            f"{1000 / trips:5.0f} ms a step, {excess[-1]:.2f}x the least"
        )
    print(
        f"{sum(trips for trips, _ in rates):.1f} trips/s. Over the least step: "
        f"median {statistics.median(excess):.3f}, worst {max(excess):.3f}."
        + (f" Rivals got {statistics.mean(shares):.1%} of their links." if given.rival else "")
    )


if __name__ == "__main__":
    main()
