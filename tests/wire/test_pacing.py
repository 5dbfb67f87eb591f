"""When BBR is restarted or held back, on a pretend socket and clock, and what Linux makes of it."""

import socket
import struct

import pytest

from splitlap.wire import pacing
from splitlap.wire.pacing import NO_LIMIT, SO_MAX_PACING_RATE, Pacer, TcpState
from splitlap.wire.sockets import bbr_available, tune

RATE, TICK = 100_000, 0.5
CLEAR = TcpState(
    recovering=0,
    packet_bytes=1448,
    rtt_microseconds=210_000,
    window_packets=40,
    pace=RATE,
    least_rtt_microseconds=200_000,
)
QUEUED = CLEAR._replace(rtt_microseconds=600_000)


class Flow:
    """Stands for the socket too."""

    def __init__(self):
        self.now = self.sent = self.restarts = self.looks = 0
        self.limit = NO_LIMIT
        self.pacer = Pacer(self, self.now)

    def run(self, seconds, tcp, sending=RATE, proven=RATE):
        """The limit after each tick."""
        self.tcp, limits = tcp, []
        for _ in range(round(seconds / TICK)):
            self.now, self.sent = self.now + TICK, self.sent + int(sending * TICK)
            self.pacer.adjust(self.now, self.sent, proven)
            limits.append(self.limit)
        return limits

    def getsockopt(self, *_):
        self.looks += 1
        return pacing._TCP_INFO.pack(*self.tcp)

    def setsockopt(self, _, option, value):
        if option == SO_MAX_PACING_RATE:
            (self.limit,) = struct.unpack("I", value)
        self.restarts += value == b"bbr"


@pytest.mark.parametrize("proven", [0, RATE])
def test_a_light_flow_starts_afresh_before_bbr_would_pause_it(proven):
    flow = Flow()
    for restarts in 1, 2, 3:
        flow.run(6, CLEAR, proven=proven)
        assert flow.restarts == restarts


def test_a_pace_that_has_sunk_starts_afresh_at_once():
    flow = Flow()
    flow.run(TICK, CLEAR._replace(pace=RATE // 3))
    assert flow.restarts == 1


@pytest.mark.parametrize(
    "change", [{"recovering": 3}, {"window_packets": 4}, {"rtt_microseconds": 600_000}]
)
def test_no_restart_leaves_the_window_too_small(change):
    flow = Flow()
    flow.run(8, CLEAR._replace(**change))
    assert flow.restarts == 0
    flow.run(TICK, CLEAR)
    assert flow.restarts == 1


@pytest.mark.parametrize(
    "change", [{"least_rtt_microseconds": 1000}, {"window_packets": 400}], ids=["near", "wide"]
)
def test_other_flows_are_left_to_bbr(change):
    flow = Flow()
    assert flow.run(TICK, QUEUED) < [RATE]
    assert set(flow.run(20, QUEUED._replace(pace=1, **change))) == {NO_LIMIT}
    assert flow.restarts == 0


def test_a_flow_that_filled_its_socket_is_left_to_bbr_for_a_while():
    flow = Flow()
    flow.pacer.socket_full(flow.now)
    assert set(flow.run(10, QUEUED) + flow.run(19, CLEAR)) == {NO_LIMIT}
    assert flow.restarts == 0
    flow.run(2, CLEAR)
    assert flow.restarts == 1


def test_an_idle_flow_costs_no_system_call():
    flow = Flow()
    flow.run(20, CLEAR, sending=0)
    assert flow.looks == flow.restarts == 0


def test_a_queue_is_drained_and_then_the_limit_rises_until_it_is_gone():
    flow = Flow()
    assert flow.run(2, QUEUED) == [0.9 * RATE] * 4
    limits = flow.run(5, CLEAR)
    assert RATE < limits[0] < 1.02 * RATE
    assert limits == sorted(limits)
    assert limits[-1] == NO_LIMIT


def test_a_queue_that_holding_back_does_not_drain_is_not_given_way_to():
    limits = Flow().run(60, QUEUED)
    assert min(limits) == 0.9 * RATE
    assert limits.count(NO_LIMIT) > 0.8 * len(limits)


def test_a_flow_that_cannot_have_made_the_queue_is_not_held_back():
    assert set(Flow().run(10, QUEUED, sending=RATE / 10)) == {NO_LIMIT}


def test_a_flow_goes_on_where_only_bbr_is_allowed():
    def refuse(*_):
        raise PermissionError

    flow = Flow()
    flow.setsockopt = refuse
    flow.run(20, CLEAR)


@pytest.mark.skipif(not bbr_available(), reason="needs BBR")
def test_linux_reports_and_obeys_as_the_pacer_expects(monkeypatch):
    monkeypatch.setattr(pacing, "FAR_SECONDS", 0)
    monkeypatch.setattr(Pacer, "_share", lambda *_: 0.9)
    with socket.create_server(("127.0.0.1", 0)) as listener, socket.socket() as sock:
        sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1000)
        sock.connect(listener.getsockname())
        tune(sock)
        pacer = Pacer(sock, 0)
        pacer.adjust(6, 6 * RATE, RATE)
        tcp = TcpState.of(sock)
        assert tcp.pace == 0.9 * RATE
        assert tcp.packet_bytes == sock.getsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG)
        assert (tcp.recovering, tcp.window_packets) == (0, 10)
        assert 0 < tcp.least_rtt_microseconds <= tcp.rtt_microseconds
        assert sock.getsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, 16).startswith(b"bbr")
        pacer.socket_full(7)
        pacer.adjust(7, 7 * RATE, RATE)
        assert sock.getsockopt(socket.SOL_SOCKET, SO_MAX_PACING_RATE) == -1
