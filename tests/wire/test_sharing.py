"""An office beside another upload. The link is a model, so no test takes real time."""

import math
import socket
from statistics import fmean

import pytest
from wire_helpers import NOTE, Note, on_both_loops, pair, until

from splitlap.wire.sharing import SO_MAX_PACING_RATE, UNLIMITED, Reading, Share
from splitlap.wire.sockets import bbr_available

PACKET, LINK, RTT, LOOK = 1448, 2000, 0.1, 0.5  # the link in packets a second

needs_bbr = pytest.mark.skipif(not bbr_available(), reason="other controls give way by themselves")


def shares(rival_until=0, wants=math.inf, loss=0.0, jitter=0.0):
    """Of the link, at each look. BBR overfills the queue, and the rival takes all that is left."""
    share, waited, resent, delivered, taken = Share(), 0, 0, 0, []
    for look in range(400):
        offered = min(share.most / PACKET, wants * LINK, 1.1 * LINK)
        rate, has_rival = min(offered, LINK), look < rival_until
        waited = min(RTT, max(0, waited + LOOK * (offered / LINK - 1)))
        wait = RTT if has_rival else waited + jitter
        resent += round(LOOK * (loss * rate + (offered - rate) * (waited == RTT)))
        delivered += round(LOOK * rate)
        unsent, rtt = rate < wants * LINK, round(1e6 * (RTT + wait))
        share.note(Reading(PACKET, rtt, resent, unsent, round(1e6 * RTT), delivered), LOOK * look)
        taken.append(rate / LINK)
    return taken


def test_an_office_leaves_half_of_its_link_to_another_upload_and_takes_it_back_afterwards():
    taken = shares(rival_until=100)
    assert taken[40:100] == [pytest.approx(0.5)] * 60
    assert fmean(taken[130:]) > 0.95


@pytest.mark.parametrize("line", [{}, {"loss": 0.01}, {"loss": 0.05, "jitter": 0.02}])
def test_an_office_that_is_alone_keeps_its_link(line):
    assert fmean(shares(**line)) > 0.93


def test_an_office_that_does_not_fill_its_link_is_not_slowed_by_anothers_queue():
    assert set(shares(rival_until=400, wants=0.2, loss=0.05)) == {0.2}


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
        assert 0 < last.least_rtt_microseconds <= last.rtt_microseconds
        assert server._share is None
