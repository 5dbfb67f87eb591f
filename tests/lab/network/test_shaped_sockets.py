"""Real sockets through both shapers. Times are checked only against what physics forbids."""

import os
import random
import re
import socket
import subprocess
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path
from urllib.parse import urlsplit

import pytest

from splitlap.errors import UserError
from splitlap.job import Job, Local, Model
from splitlap.lab.network import LinkSettings, Network, inside, open_network
from splitlap.lab.network.base import loopback_hosts
from splitlap.lab.network.packet import missing_support

needs_root = pytest.mark.skipif(bool(missing_support()), reason=f"needs {missing_support()}")
both_shapers = pytest.mark.parametrize(
    "shaper", ["stream", pytest.param("packet", marks=needs_root)]
)
QUICK = LinkSettings(100, 2, 0)
PATIENCE = 30
SILENCE = 0.15


class Lab:
    """Two servers, a registry host and one client, with everything closed afterwards."""

    def __init__(self, cleanup: ExitStack, shaper: str, link: LinkSettings = QUICK, **local):
        job = Job(model=Model(name="unused"), local=Local(shaper=shaper, **local))
        opening = open_network(job, ["s0", "s1"], {"office": link}, ["etcd"])
        self.network: Network = cleanup.enter_context(opening)
        self._cleanup = cleanup

    def socket_of(self, name: str | None) -> socket.socket:
        with inside(name and self.network.namespace(name)):
            made = self._cleanup.enter_context(socket.socket())
        made.settimeout(PATIENCE)
        return made

    def listen(self, server: str, port: int = 0) -> socket.socket:
        listener = self.socket_of(server)
        listener.bind((self.network.host(server), port))
        listener.listen()
        return listener

    def ask_proxy(self, request: str) -> tuple[socket.socket, bytes]:
        near = self.socket_of("office")
        proxy = urlsplit(self.network.proxy("office"))
        near.connect((proxy.hostname, proxy.port))
        near.sendall(f"{request} HTTP/1.1\r\n\r\n".encode())
        return near, near.recv(100).split()[1]

    def connect(self, caller: str | None = "office", server: str = "s0", port: int = 0):
        listener = self.listen(server, port)
        host, port = listener.getsockname()
        if caller == "office" and self.network.proxy(caller):
            near, status = self.ask_proxy(f"CONNECT {host}:{port}")
            assert status == b"200"
        else:
            near = self.socket_of(caller)
            near.connect((host, port))
        far = self._cleanup.enter_context(listener.accept()[0])
        far.settimeout(PATIENCE)
        return near, far


@pytest.fixture
def cleanup():
    with ExitStack() as stack:
        yield stack


def transfer(sender: socket.socket, receiver: socket.socket, size: int = 1) -> float:
    """Checks that the bytes arrive unchanged, and returns how long they took."""
    data = random.Random(size).randbytes(size)
    start = time.monotonic()
    with ThreadPoolExecutor(1) as pool, receiver.makefile("rb") as stream:
        pool.submit(sender.sendall, data)
        assert stream.read(size) == data
    return time.monotonic() - start


def assert_swallowed(sender: socket.socket, receiver: socket.socket) -> None:
    sender.sendall(b"?")
    receiver.settimeout(SILENCE)
    with pytest.raises(TimeoutError):
        receiver.recv(1)
    receiver.settimeout(PATIENCE)


@both_shapers
def test_nothing_beats_the_rate_or_the_round_trip(cleanup, shaper):
    lab = Lab(cleanup, shaper, LinkSettings(8, 60, 0))
    start = time.monotonic()
    near, far = lab.connect()
    assert time.monotonic() - start >= 0.06
    for ends in ((near, far), (far, near)):
        assert transfer(*ends) >= 0.03
        assert transfer(*ends, 300_000) >= 0.33


@both_shapers
def test_connections_to_different_servers_share_the_link(cleanup, shaper):
    lab = Lab(cleanup, shaper, LinkSettings(8, 2, 0))
    pairs = [lab.connect(server=server) for server in ("s0", "s1")]
    start = time.monotonic()
    with ThreadPoolExecutor() as pool:
        list(pool.map(lambda pair: transfer(pair[1], pair[0], 150_000), pairs))
    assert time.monotonic() - start >= 0.3


@both_shapers
def test_a_lossy_link_delivers_every_byte_and_then_the_close(cleanup, shaper):
    near, far = Lab(cleanup, shaper, LinkSettings(200, 2, 3)).connect()
    transfer(far, near, 1_000_000)
    near.sendall(b"last words")
    near.close()
    with far.makefile("rb") as stream:
        assert stream.read() == b"last words"


@both_shapers
def test_a_receiver_that_does_not_read_holds_the_sender_back(cleanup, shaper):
    near, _ = Lab(cleanup, shaper, LinkSettings(2000, 1, 0)).connect()
    near.settimeout(1)
    with pytest.raises(TimeoutError):
        for _ in range(100):
            near.sendall(bytes(1_000_000))


@both_shapers
@pytest.mark.parametrize("direction", ["both", "in", "out"])
def test_a_cut_is_silent_and_heals(cleanup, shaper, direction):
    lab = Lab(cleanup, shaper)
    ways = {"out": lab.connect(), "in": lab.connect()[::-1]}
    blocked = [ends for way, ends in ways.items() if direction in (way, "both")]
    lab.network.cut("office", direction)
    for ends in ways.values():
        (assert_swallowed if ends in blocked else transfer)(*ends)
    lab.network.heal("office")
    for _, receiver in blocked:
        assert receiver.recv(1) == b"?"


@both_shapers
def test_forgotten_connections_go_silent_and_new_ones_work(cleanup, shaper):
    lab = Lab(cleanup, shaper)
    for _ in range(2):
        near, far = lab.connect()
        transfer(near, far)
        transfer(far, near)
        lab.network.forget_connections("office")
        assert_swallowed(near, far)
        near.close()
        assert_swallowed(far, far)


@both_shapers
def test_two_runs_can_use_the_same_port(cleanup, shaper):
    pairs = [Lab(cleanup, shaper).connect(port=17443) for _ in range(2)]
    for pair in pairs:
        transfer(*pair, 10_000)


def test_last_words_arrive_although_the_client_is_still_sending(cleanup):
    near, far = Lab(cleanup, "stream", LinkSettings(8, 200, 0)).connect()
    near.sendall(bytes(50_000))
    far.recv(1)
    far.sendall(b"goodbye")
    far.close()
    assert near.recv(7) == b"goodbye"


def test_the_packet_shaper_says_what_it_needs(cleanup, monkeypatch):
    monkeypatch.setenv("PATH", "")
    with pytest.raises(UserError, match=r"needs .*stream"):
        Lab(cleanup, "packet")


def test_the_proxy_connects_only_to_servers(cleanup):
    lab = Lab(cleanup, "stream")
    registry = "{}:{}".format(*lab.listen("etcd").getsockname())
    closed = lab.socket_of("s0")
    closed.bind((lab.network.host("s0"), 0))
    server = "{}:{}".format(*closed.getsockname())
    assert lab.ask_proxy(f"CONNECT {registry}")[1] == b"403"
    assert lab.ask_proxy(f"GET http://{server}/")[1] == b"403"
    assert lab.ask_proxy(f"CONNECT {server}")[1] == b"502"


@pytest.mark.parametrize(("shaper", "name"), [("none", "office"), ("stream", "s0")])
def test_a_cut_that_cannot_be_made_is_refused(cleanup, shaper, name):
    lab = Lab(cleanup, shaper)
    transfer(*lab.connect())
    assert not lab.network.can_save(name)
    with pytest.raises(UserError, match="packet"):
        lab.network.cut(name)


@needs_root
def test_links_between_servers_are_shaped(cleanup):
    lab = Lab(cleanup, "packet", tier_mbps=16, tier_rtt_ms=40)
    for ends in (lab.connect("s0", "s1"), lab.connect("s1", "etcd"), lab.connect(None, "etcd")):
        assert transfer(*ends) >= 0.02
        assert transfer(*ends, 400_000) >= 0.22


@needs_root
def test_a_cut_server_loses_clients_and_peers_and_others_carry_on(cleanup):
    lab = Lab(cleanup, "packet")
    lost = [lab.connect("office", "s0"), lab.connect("s0", "s1")]
    lab.network.cut("s0")
    for ends in lost:
        assert_swallowed(*ends)
    transfer(*lab.connect("office", "s1"))
    lab.network.heal("s0")
    assert [receiver.recv(1) for _, receiver in lost] == [b"?", b"?"]


@needs_root
def test_the_caller_gets_its_own_network_back_unchanged():
    def view():
        routes = Path("/proc/thread-self/net/route").read_text()
        return socket.if_nameindex(), routes

    def open_files():
        return Counter(os.path.realpath(each) for each in Path("/proc/self/fd").iterdir())

    before, files = view(), open_files()
    with ExitStack() as cleanup:
        Lab(cleanup, "packet")
        assert view() != before and open_files() - files
    assert view() == before
    # What earlier tests left may close meanwhile. The listing's own descriptor is gone already.
    # A thread that they left may be measuring the contention for cores.
    passing = r"/fd/\d+$|^/proc/\d+/task(/\d+/schedstat)?$"
    assert not [name for name in open_files() - files if not re.search(passing, name)]


@both_shapers
def test_relays_end_when_the_run_is_killed(shaper):
    script = f"""
import os, signal
from splitlap.job import Job, Local, Model
from splitlap.lab.network import LinkSettings, open_network
job = Job(model=Model(name="unused"), local=Local(shaper="{shaper}"))
with open_network(job, ["s0"], dict(office=LinkSettings(1, 1, 0))):
    if os.fork() == 0:  # a node that outlives the run, and so keeps the relays' pipes open
        os.close(2)
        os.read(0, 1)
    os.kill(os.getpid(), signal.SIGKILL)
"""
    pipes = {"stdin": subprocess.PIPE, "stderr": subprocess.PIPE}
    with subprocess.Popen([sys.executable, "-c", script], **pipes) as run:
        assert run.stderr.read() == b""  # it ends only when every relay has exited
        assert run.wait() == -9


def test_two_runs_that_draw_one_block_of_addresses_do_not_share_it(monkeypatch):
    first = loopback_hosts(["server"])["server"]
    draws, real = [*map(int, first.split(".")[1:3])], random.SystemRandom.randrange
    monkeypatch.setattr(
        random.SystemRandom, "randrange", lambda *given: draws.pop(0) if draws else real(*given)
    )
    assert loopback_hosts(["server"])["server"] != first
    assert not draws
