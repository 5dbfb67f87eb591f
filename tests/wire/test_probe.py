"""The timing of a link, on a clock of the test's own."""

import asyncio
from collections import deque
from types import SimpleNamespace

import pytest

from splitlap.protocol.messages import PROBE_BYTES, Echo
from splitlap.wire import probe

GROWTH = 1.35  # of TCP's rate in a round trip, as measured at 1% loss


class RampingLink:
    def __init__(self, mbps, rtt):
        self.rate, self.rtt = mbps * 1e6 / 8, rtt
        self.now = self.free_at = 0.0
        self.sent, self.arrivals = 0, deque()

    async def prepare_for_timing(self, seconds):
        pass

    def send(self, _):
        start = max(self.now, self.free_at)
        found = PROBE_BYTES / self.rtt * GROWTH ** (start / self.rtt)
        self.free_at = start + PROBE_BYTES / min(self.rate, found)
        self.arrivals.append(self.free_at + self.rtt / 2)
        self.sent += PROBE_BYTES

    async def receive(self, _):
        at = self.arrivals.popleft()
        self.now = at + self.rtt / 2
        return Echo(b"", at)


def measured(monkeypatch, link, **limits):
    monkeypatch.setattr(probe, "time", SimpleNamespace(monotonic=lambda: link.now))
    mbps = asyncio.run(probe.measure_mbps(link, upload=True, download=False, **limits))
    assert not link.arrivals
    return mbps


@pytest.mark.parametrize("mbps", [0.05, 0.5, 3, 20, 50])
@pytest.mark.parametrize("rtt", [0.08, 0.3])
def test_a_link_is_timed_after_tcp_has_found_its_rate(monkeypatch, mbps, rtt):
    assert measured(monkeypatch, RampingLink(mbps, rtt)) == pytest.approx(mbps, rel=0.05)


def test_a_slow_link_needs_few_round_trips(monkeypatch):
    measured(monkeypatch, link := RampingLink(0.5, 0.3))
    assert link.now < 20 * link.rtt


def test_no_more_is_sent_than_is_allowed(monkeypatch):
    measured(monkeypatch, link := RampingLink(50, 0.08), most_bytes=lambda: 2**20)
    assert link.sent == 2**20
