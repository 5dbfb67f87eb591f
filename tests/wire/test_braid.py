"""An office without BBR sends over many connections, and the server reads one stream."""

import asyncio
import random
from contextlib import asynccontextmanager

import pytest
from wire_helpers import (
    CLIENT,
    NOTE,
    Note,
    Proxy,
    credentials_for,
    identity,
    listening,
    on_both_loops,
    pair,
    until,
)

from splitlap.wire import braid as braid_module
from splitlap.wire import braid_window, connect
from splitlap.wire.braid_window import FEWEST_PIECES, PIECE_BYTES, Window
from splitlap.wire.channel import ChannelClosed
from splitlap.wire.strands import HEAD, MOST_AHEAD, MOST_STRANDS, Braids

NOTES = [Note(random.Random(n).randbytes(size)) for n, size in enumerate([300_000, 0, 20_000] * 6)]


@pytest.fixture(autouse=True)
def without_bbr(monkeypatch):
    monkeypatch.setattr(connect, "bbr_available", lambda: False)
    monkeypatch.setattr(connect, "LEAST_RTT", 0)
    monkeypatch.setattr(braid_window, "USELESS_ROUNDS", 10**9)  # a busy machine looks like a queue
    monkeypatch.setattr(braid_module, "CLEAN_BYTES", 2**60)


async def carry(near, far, notes=NOTES):
    for note in notes:
        near.send(note)
    assert [await far.receive(NOTE) for _ in notes] == notes


@asynccontextmanager
async def braided(**options):
    async with pair(silence=300, **options) as (near, far):
        near.limit = far.limit = 2**24
        braid = near._stream.transport
        while not braid._strands:
            await carry(near, far, NOTES[:1])
        await until(lambda: not braid._dialling)
        yield near, far, braid
        near.close()
        await until(lambda: not braid._dialling)


@on_both_loops
async def test_messages_arrive_whole_and_in_order_through_a_proxy():
    async with Proxy() as proxy, braided(proxy=proxy.url) as (near, far, _):
        assert len(proxy.requests) > 2
        await carry(near, far)
        await carry(far, near)
        await near.finish()
        assert "finished" in (await far.ended).reason
        await until(lambda: not far._stream.transport.strands)


@on_both_loops
async def test_a_timing_of_the_link_begins_with_the_strands_open(monkeypatch):
    monkeypatch.setattr(braid_module, "DIAL_TRIPS", 10**9)
    async with pair(silence=300) as (near, far):
        await near.prepare_for_timing(1)
        assert len(near._stream.transport._strands) == len(far._stream.transport.strands) > 1


@on_both_loops
async def test_strands_that_break_or_fall_silent_lose_nothing():
    async with braided() as (near, far, braid):
        first, second, third = braid._strands[:3]
        first.stream.write = lambda data: None
        second.stream.on_data = lambda data: None  # so its pieces arrive twice
        carrying = asyncio.create_task(carry(near, far))
        await until(lambda: first.flights or carrying.done())
        third.stream.close(ChannelClosed("cut"))
        await carrying


@on_both_loops
async def test_a_connection_ends_if_its_last_strand_takes_bytes_with_it():
    async with braided() as (near, far, braid):
        for strand in braid._strands:
            strand.stream.write = lambda data: None
        braid._dial = lambda: None
        near.send(NOTES[2])
        await until(lambda: braid._read < braid._sent)
        for strand in list(braid._strands):
            strand.stream.close(ChannelClosed("cut"))
        assert near.closed
        with pytest.raises(ChannelClosed):
            await far.receive(NOTE)


@on_both_loops
async def test_it_goes_back_to_one_connection_and_forth_again_within_a_message(monkeypatch):
    async with braided() as (near, far, braid):
        with monkeypatch.context() as patch:
            patch.setattr(braid_module, "REST_SECONDS", 0)
            for _ in range(3):
                carrying = asyncio.create_task(carry(near, far))
                await asyncio.sleep(0.005)
                braid._window.is_useless = True
                rested = braid._rested_at
                await carrying
                await until(lambda rested=rested: braid._rested_at > rested)
                while not braid._strands:
                    await carry(near, far)


@on_both_loops
async def test_a_clean_link_has_one_connection_until_that_proves_slower():
    async with braided() as (near, far, braid):
        note_rate, braid.note_rate = braid.note_rate, lambda *report: None
        braid._window.clean_bytes = braid_module.CLEAN_BYTES
        note_rate(1e6, 0)
        await carry(near, far)
        await until(lambda: not braid._strands and not far._stream.transport.strands)
        note_rate(1e6, 10**9)
        await carry(near, far)
        assert not braid._strands and not braid._dialling
        note_rate(1e5, 2 * 10**9)
        while not braid._strands:
            await carry(near, far)


@pytest.mark.parametrize(
    "rate, seconds, fails", [(9e5, 1.2, False), (3e5, 30, False), (7e5, 1.5, True), (1e5, 30, True)]
)
def test_one_connection_may_be_slower_where_that_costs_little(rate, seconds, fails):
    trial = braid_module.Trial(1e6, 0, 0)
    for number in range(1, 100):
        trial.note(rate, number * 10**6, number * seconds)
    assert trial.has_failed == fails


@pytest.mark.parametrize("queue, clean", [(0, 0), (0.05, 2 * PIECE_BYTES)])
def test_a_loss_from_a_full_queue_leaves_the_link_clean(queue, clean):
    window = Window(0.1)
    window.note_arrival(PIECE_BYTES, 0, 0.05, 0.1)
    window.note_arrival(PIECE_BYTES, 1, 1.05 + queue, 1.1 + queue)
    window.note_loss()
    assert window.clean_bytes == clean


@on_both_loops
async def test_a_server_that_does_not_read_holds_the_office_back():
    async with braided() as (near, far, braid):
        notes = NOTES * 4
        for note in notes:
            near.send(note)
        await until(
            lambda: braid._sent + PIECE_BYTES > braid._read + MOST_AHEAD and not far._reading
        )
        assert near.queued and far._stream.transport._held <= MOST_AHEAD
        assert [await far.receive(NOTE) for _ in notes] == notes


@on_both_loops
async def test_a_server_holds_only_so_much_that_is_out_of_order():
    async with braided() as (_, far, braid):
        strand = braid._strands[0].stream
        strand.on_data = lambda data: None
        for number in range(1, 2 + MOST_AHEAD // 2**15):
            strand.write(HEAD.pack(2**40 * number, 2**15) + bytes(2**15))
        assert "misuses" in (await far.ended).reason


@on_both_loops
async def test_an_office_whose_strands_are_refused_keeps_to_one_connection(monkeypatch):
    monkeypatch.setattr(connect, "Braids", lambda most_strands: Braids(0))
    async with pair(silence=300) as (near, far):
        far.limit, braid = 2**24, near._stream.transport
        while braid._refused_at < 0:
            await carry(near, far)
        assert not braid._strands
        await carry(near, far)


@on_both_loops
async def test_an_office_that_reaches_a_limit_of_connections_leaves_some_free():
    async with pair(silence=300) as (near, far):
        near.limit = far.limit = 2**24
        braid, turns = near._stream.transport, iter(range(MOST_STRANDS))

        async def limited(real=braid._open_strand):
            if next(turns) >= 8:
                raise ChannelClosed("the proxy refused")
            return await real()

        braid._open_strand = limited
        await near.prepare_for_timing(1)
        await carry(near, far)
        assert len(braid._strands) == 4


@on_both_loops
async def test_a_strand_joins_only_an_open_connection_of_its_own_office():
    async def call(credentials, headers):
        return (await connect._call(address, credentials, 300, None, 1e9, "/", headers))[0]

    async with listening() as (address, accepted):
        secret = (await call(CLIENT, {"Splitlap-Braid": "wanted"})).braid
        other = credentials_for(identity("client", "office"))
        for credentials, given in (other, secret), (CLIENT, "0" * 32):
            with pytest.raises(ChannelClosed):
                await call(credentials, {"Splitlap-Strand": given})
        await call(CLIENT, {"Splitlap-Strand": secret})
        (await accepted.get()).close()
        with pytest.raises(ChannelClosed):
            await call(CLIENT, {"Splitlap-Strand": secret})
        assert accepted.empty()


def sizes_on(fits, rounds, others=lambda number: 0, down=0.0, drift=0.0):
    """Yields a window's pieces on a link of 0.1 s that holds `fits`, behind others' queue."""
    window, now = Window(0.1), 0.0
    for number in range(rounds):
        pieces = window.size / PIECE_BYTES
        queue = max(0, 0.1 * (pieces / fits - 1)) + others(number)
        rtt = 0.1 + queue + down * (number % 50 > 10)
        window.note_full()
        window.note_arrival(int(window.size), now, 1000 + now * (1 + drift) + queue, now + rtt)
        now += rtt
        yield pieces


@pytest.mark.parametrize("how", [{}, {"down": 0.5}, {"drift": 1e-4}, {"drift": -1e-4}])
def test_a_window_stays_near_what_the_link_holds(how):
    sizes = list(sizes_on(40, 20_000, **how))[20:]
    assert min(sizes) >= 0.9 * 40 and max(sizes) <= 1.7 * 40 < MOST_STRANDS


def test_a_window_gives_way_to_a_queue_that_others_fill():
    sizes = list(sizes_on(40, 60, others=lambda number: 0.2 * (number > 20)))
    assert sizes[-1] == FEWEST_PIECES
