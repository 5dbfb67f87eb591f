"""The shapers' arithmetic, on a virtual clock."""

import struct

import pytest

from splitlap.errors import UserError
from splitlap.job import Job, Link, Local, Model, Train
from splitlap.lab.network import LinkSettings, draw_links, frames
from splitlap.lab.network.bottleneck import Bottleneck
from splitlap.lab.network.links import Line

NAMES = ["ash", "birch", "cedar"]
SEGMENT = 1448
PAYLOAD = frames.TCP + 32
FIRST_SEQUENCE = 2**32 - 2000


def job_with(*overrides: Link, **fields) -> Job:
    return Job(model=Model(name="unused"), local=Local(link=overrides), **fields)


def run_of(packets: int, flags: int = 0x10) -> bytes:
    """A frame of full-sized packets. Each payload byte is the index of its packet."""
    virtio = struct.pack("=BBHHHH", 1, 1, 52, SEGMENT, 20, 16)
    ip = struct.pack("!BBHHHBBHII", 0x45, 0, 52 + packets * SEGMENT, 7, 0x4000, 64, 6, 0, 1, 2)
    tcp = struct.pack("!HHIIBB18x", 1000, 2000, FIRST_SEQUENCE, 0, 8 << 4, flags)
    return virtio + ip + tcp + b"".join(bytes([index]) * SEGMENT for index in range(packets))


def test_links_depend_on_the_seed_and_not_the_mode():
    links = draw_links(job_with(), NAMES)
    assert links == draw_links(job_with(train=Train(mode="sync")), NAMES)
    assert links != draw_links(job_with(seed=2), NAMES)
    assert len(set(links.values())) == 3
    for link in links.values():
        assert 20 <= link.mbps <= 50 and 80 <= link.rtt_ms <= 300 and 0 <= link.loss_percent <= 1


def test_an_override_changes_only_what_it_names():
    drawn = draw_links(job_with(), NAMES)
    job = job_with(Link(client="birch", mbps=3), Link(client=2, rtt_ms=0, loss_percent=0))
    assert draw_links(job, NAMES) == {
        "ash": drawn["ash"],
        "birch": LinkSettings(3, drawn["birch"].rtt_ms, drawn["birch"].loss_percent),
        "cedar": LinkSettings(drawn["cedar"].mbps, 0, 0),
    }


@pytest.mark.parametrize("client", ["oak", 3, -1])
def test_an_override_for_an_unknown_client_is_refused(client):
    with pytest.raises(UserError, match=f"{client!r}.*ash"):
        draw_links(job_with(Link(client=client, mbps=1)), NAMES)


def test_a_line_takes_its_rate_and_half_its_round_trip():
    line = Line(LinkSettings(12, 100, 0), "seed")  # a packet a millisecond
    assert line.send(5.0, 10 * SEGMENT) == pytest.approx(5.060)
    assert line.send(5.0, 90 * SEGMENT) == pytest.approx(5.150)
    assert 5.0 < line.ready_at() < 5.1
    assert line.send(9.0, SEGMENT) == pytest.approx(9.051), "idle time must not be saved up"


def test_a_line_sends_a_lost_segment_again_a_round_trip_later():
    line = Line(LinkSettings(12, 100, 5), "seed")
    delays = [round(line.send(now, SEGMENT) - now, 6) for now in range(20_000)]
    assert delays.count(0.051) / len(delays) == pytest.approx(0.95, abs=0.005)
    assert delays.count(0.152) / len(delays) == pytest.approx(0.05 * 0.95, abs=0.005)


def test_a_bottleneck_takes_its_rate_and_half_its_round_trip():
    link = Bottleneck(LinkSettings(12, 100, 0), "seed")
    assert link.send(5.0, run_of(10)) == [(pytest.approx(5.060), run_of(10))]
    assert link.send(5.0, run_of(1)) == [(pytest.approx(5.061), run_of(1))]
    assert link.send(9.0, run_of(1)) == [(pytest.approx(9.051), run_of(1))]


def test_a_bottleneck_queues_one_round_trip_and_drops_the_rest():
    link = Bottleneck(LinkSettings(12, 100.5, 0), "seed")
    runs = [run for _ in range(5) for _, run in link.send(0.0, run_of(40))]
    assert [frames.measure(run)[0] for run in runs] == [40, 40, 20]


@pytest.mark.parametrize("packets", [1, 3, 40])
def test_loss_is_for_each_packet_however_they_are_grouped(packets):
    link = Bottleneck(LinkSettings(1000, 100, 5), "seed")
    frame, count = run_of(packets), 60_000 // packets
    arrived = 0
    for now in range(count):
        for arrival, run in link.send(now, frame):
            first, last = run[PAYLOAD], run[-1]
            assert run[PAYLOAD:] == frame[PAYLOAD:][first * SEGMENT : (last + 1) * SEGMENT]
            assert abs(arrival - now - 0.05 - (last + 1) * 12e-6) < 1e-9
            arrived += frames.measure(run)[0]
    assert arrived / (count * packets) == pytest.approx(0.95, abs=0.004)


def test_an_excerpt_is_a_valid_packet_and_only_the_last_one_closes():
    frame = run_of(5, flags=0x10 | frames.FIN)
    middle = frames.excerpt(frame, 2, 4)
    assert frames.measure(middle) == (2, 3000)
    assert struct.unpack_from("!H", middle, frames.IP + 2) == (52 + 2 * SEGMENT,)
    assert struct.unpack_from("!I", middle, frames.TCP + 4) == (2 * SEGMENT - 2000,)
    assert sum(struct.unpack_from("!10H", middle, frames.IP)) % 0xFFFF == 0
    assert not middle[frames.FLAGS] & frames.FIN
    assert frames.excerpt(frame, 4, 5)[frames.FLAGS] & frames.FIN
