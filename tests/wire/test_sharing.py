"""An office beside another upload. The link is a model, so no test takes real time."""

import math
import random
import socket
from dataclasses import dataclass
from statistics import fmean

import pytest
from wire_helpers import NOTE, Note, on_both_loops, pair, until

from splitlap.host.linux.network import SO_MAX_PACING_RATE
from splitlap.wire.sharing import UNLIMITED, Reading, Share
from splitlap.wire.sockets import bbr_available

PACKET, LINK, RTT, LOOK = 1448, 2000, 0.1, 0.5  # the link in packets a second
CLOCKS_DIFFER = -5000

needs_bbr = pytest.mark.skipif(not bbr_available(), reason="other controls give way by themselves")


@dataclass(frozen=True)
class Line:
    speed: float = 1.0  # in links
    loss: float = 0.0
    delay: float = 0.0  # beyond the least round trip ever seen, and in no queue
    download: float = 0.0  # the wait in its queue, on the way down
    jitter: float = 0.0
    has_rival: bool = False  # which gives way to loss, and takes what is left in a few seconds
    stubborn: float = 0.0  # the share that rivals keep in spite of loss


def shares(line, later=None, at=100, wants=math.inf):
    """Of the link, at each look. BBR overfills the queue. The line becomes `later` at a look."""
    share, waited, rival, resent, delivered, taken = Share(), 0, 0, 0, 0, []
    draw = random.Random(0)
    for look in range(600):
        line = later if later and look == at else line
        link, room = line.speed * LINK, 1 - line.stubborn
        offered = min(share.most / PACKET / link, wants, 1.1 * room)
        rate = min(offered, room)
        rival = min(rival + 0.1, 1.1 - offered) * line.has_rival
        waited = min(RTT, max(0, waited + LOOK * (offered + rival - 1)))
        loss = line.loss * rate + (offered - rate) * (waited == RTT or room < 1)
        if line.stubborn:  # they fill the queue again soon after it is emptied
            waited = RTT * (max(taken[-2:], default=0) < 1.5 * rate)
        resent += round(LOOK * link * loss)
        delivered += round(LOOK * link * rate)
        rtt = RTT + waited + line.delay + line.download + draw.uniform(0, line.jitter)
        times = round(1e6 * rtt), round(1e6 * line.jitter / 4)
        share.note_heartbeat(rtt, CLOCKS_DIFFER + (RTT + line.delay) / 2 + line.download)
        share.note(Reading(PACKET, *times, resent, rate < wants, delivered), LOOK * look)
        taken.append(rate)
    return taken


def test_an_office_leaves_half_of_its_link_to_another_upload_and_takes_it_back_afterwards():
    taken = shares(Line(has_rival=True), Line())
    assert taken[60:100] == [pytest.approx(0.5)] * 40
    assert fmean(taken[130:]) > 0.95


def test_an_office_goes_on_leaving_room_for_a_long_upload():
    assert fmean(shares(Line(has_rival=True))[150:]) < 0.65


@pytest.mark.parametrize("speed", [0.3, 0.5])
def test_an_office_leaves_room_on_a_link_that_has_become_slower(speed):
    assert fmean(shares(Line(loss=0.01), Line(speed, has_rival=True))[250:]) < 0.65


def test_an_office_keeps_its_link_beside_a_download():
    """The download's queue, in the other direction, delays each acknowledgement."""
    assert fmean(shares(Line(loss=0.01), Line(loss=0.01, download=0.1))[100:150]) > 0.9


def test_an_office_leaves_room_for_an_upload_beside_a_download():
    both = Line(has_rival=True, download=0.1)
    assert fmean(shares(Line(has_rival=True), both)[100:]) < 0.65


def test_an_office_seldom_gives_way_to_an_upload_that_ignores_loss():
    taken = shares(Line(loss=0.04, stubborn=0.5))
    assert sum(share < 0.5 for share in taken) < 25


@pytest.mark.parametrize(
    "line",
    [
        Line(),
        Line(loss=0.01),
        Line(loss=0.05, delay=0.02),
        Line(loss=0.01, delay=0.06, jitter=0.04),
    ],
)
def test_an_office_that_is_alone_keeps_its_link(line):
    assert fmean(shares(line)) > 0.93


@pytest.mark.parametrize("speed", [1, 20])
def test_an_office_that_is_alone_has_its_link_again_after_a_change_of_route(speed):
    taken = shares(Line(loss=0.01), Line(speed, loss=0.01, delay=0.2))
    assert fmean(taken[220:]) > 0.93


def test_an_office_that_began_in_a_crowd_takes_its_share_once_that_has_gone():
    taken = shares(Line(loss=0.04, stubborn=0.9), Line(loss=0.04, stubborn=0.5))
    assert fmean(taken[220:]) > 0.45


def test_an_office_that_does_not_fill_its_link_is_not_slowed_by_anothers_queue():
    assert set(shares(Line(has_rival=True, loss=0.05), wants=0.2)) == {0.2}


@needs_bbr
@on_both_loops
async def test_only_an_offices_end_reads_its_socket_and_paces_it():
    def pace(channel):
        sock = channel._stream.transport.get_extra_info("socket")
        return sock.getsockopt(socket.SOL_SOCKET, SO_MAX_PACING_RATE)

    async with pair() as (office, server):
        server.limit, readings = 2**22, []
        office.send(Note(bytes(2**21)))
        await server.receive(NOTE)
        office._share.note = lambda reading, now: readings.append(reading)
        for most, expected in (10**6, 10**6), (math.inf, UNLIMITED):
            office._share.most = most
            await until(lambda expected=expected: pace(office) == expected)
        last = readings[-1]
        assert 2**21 <= last.delivered * last.packet_bytes < 2**24 and not last.unsent_bytes
        assert 0 < last.rtt_microseconds < 10**7 and 0 < last.jitter_microseconds < 10**7
        assert server._share is None
        heartbeats = []
        office._share.note_heartbeat = lambda *times: heartbeats.append(times)
        await until(lambda: heartbeats)
        assert min(heartbeats[0]) > 0  # both ends have one clock here
