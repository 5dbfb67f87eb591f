"""Messages, buffers, silence and caps, over real TLS sockets."""

import asyncio
import gc
import random
import socket
import time
import weakref

import pytest
from wire_helpers import NOTE, Note, Proxy, on_both_loops, on_uvloop, pair, until

from splitlap.host.linux.network import TCP_NOTSENT_LOWAT
from splitlap.wire import channel as channel_module
from splitlap.wire.channel import FRAGMENT_BYTES, INBOX_BYTES, LARGEST_FRAGMENT_BYTES, ChannelClosed
from splitlap.wire.meter import LinkMeter
from splitlap.wire.sockets import UNSENT_BYTES, bbr_available
from splitlap.wire.tls import READ_BYTES


@on_both_loops
async def test_messages_of_any_size_arrive_whole_and_in_order():
    sizes = [0, 1, 10_000, 3_000_000, *range(FRAGMENT_BYTES - 20, FRAGMENT_BYTES + 2)]
    notes = [Note(random.Random(size).randbytes(size)) for size in sizes]
    async with pair() as (near, far):
        for sender, receiver in ((near, far), (far, near)):
            receiver.limit = 2**22
            flushed = []
            for index, note in enumerate(notes):
                sender.send(note, lambda index=index, flushed=flushed: flushed.append(index))
            assert flushed == []  # never from inside send
            assert [await receiver.receive(NOTE) for _ in notes] == notes
            await until(lambda flushed=flushed: len(flushed) == len(notes))
            assert flushed == list(range(len(notes)))
            assert sender.queued == 0
            assert sum(sizes) < receiver.bytes_received <= sender.bytes_sent


@pytest.mark.parametrize(
    ("rate", "peer_says", "largest"),
    [
        (1e3, True, FRAGMENT_BYTES),
        (2e6, True, 100_000),
        (1e9, True, LARGEST_FRAGMENT_BYTES),
        (1e9, False, FRAGMENT_BYTES),  # as release 0.4.0, which would close at a larger one
    ],
)
@on_uvloop
async def test_fragments_follow_the_link_and_what_the_peer_takes(
    rate, peer_says, largest, monkeypatch
):
    if not peer_says:
        monkeypatch.setattr("splitlap.wire.connect.LARGEST_FRAGMENT_BYTES", FRAGMENT_BYTES)
    monkeypatch.setattr(LinkMeter, "download_rate", rate)
    note, sizes = Note(random.Random(0).randbytes(1_000_000)), []
    async with pair(silence=2.5) as (near, far):
        for sender, receiver in (near, far), (far, near):
            await until(lambda sender=sender: sender.upload_rate)
            real, receiver.limit = receiver._add_piece, 2**20
            receiver._add_piece = lambda x, real=real: sizes.append(len(x.data)) or real(x)
            sender.send(note)
            assert await receiver.receive(NOTE) == note
            assert max(sizes) == largest
            sizes.clear()


@on_uvloop
async def test_a_message_of_very_many_fragments_arrives_whole():
    note = Note(random.Random(0).randbytes(3000))
    async with pair() as (near, far):
        near._size_fragments, near._fragment = lambda: None, 1
        near.send(note)
        assert await far.receive(NOTE) == note


@on_both_loops
async def test_a_small_message_is_written_without_a_turn_of_the_loop():
    async with pair() as (near, far):
        near.send(Note(bytes(10_000)))
        with far._stream.transport.get_extra_info("socket").dup() as sock:
            sock.settimeout(5)
            assert sock.recv(1, socket.MSG_PEEK)
            sock.setblocking(False)


@on_both_loops
async def test_what_an_office_is_sent_in_one_turn_shares_a_write(monkeypatch):
    async with pair() as (office, server):
        writes, write = [], server._stream.write
        monkeypatch.setattr(
            server._stream, "write", lambda data: write(writes.append(data) or data)
        )
        notes = [Note(bytes(size)) for size in (9_000, 9_000, 10)]
        for note in notes:
            server.send(note)
        assert [await office.receive(NOTE) for _ in notes] == notes
        assert len(writes[0]) > 18_010


@on_both_loops
async def test_a_message_to_an_office_is_not_lost_by_closing_in_the_same_turn():
    async with pair() as (office, server):
        server.send(Note(b"last"))
        server.close()
        assert await office.receive(NOTE) == Note(b"last")


@on_both_loops
async def test_both_sockets_are_tuned(monkeypatch):
    monkeypatch.delattr(socket, "TCP_NOTSENT_LOWAT", raising=False)  # as in conda's Python
    async with pair() as ends:
        for end in ends:
            option = end._stream.transport.get_extra_info("socket").getsockopt
            assert option(socket.IPPROTO_TCP, socket.TCP_NODELAY)
            assert option(socket.IPPROTO_TCP, TCP_NOTSENT_LOWAT) == UNSENT_BYTES
            congestion = option(socket.IPPROTO_TCP, socket.TCP_CONGESTION, 16)
            assert congestion.startswith(b"bbr") == bbr_available()


def test_missing_bbr_is_named(monkeypatch, caplog):
    monkeypatch.delattr(socket, "TCP_CONGESTION")
    assert not bbr_available.__wrapped__()
    assert "modprobe tcp_bbr" in caplog.text


@on_both_loops
async def test_finish_delivers_everything_while_the_peer_is_still_talking():
    async with pair() as (near, far):
        far.limit = 2**22
        for _ in range(50):
            far.send(Note(bytes(10_000)))
        near.send(Note(bytes(3_000_000)))
        near.send(Note(b"last"))
        finishing = asyncio.create_task(near.finish())
        assert len((await far.receive(NOTE)).data) == 3_000_000
        await finishing
        assert await far.receive(NOTE) == Note(b"last")
        with pytest.raises(ChannelClosed, match="finished"):
            await far.receive(NOTE)


@on_both_loops
async def test_close_wakes_both_ends_with_the_reason():
    async with pair() as (near, far):
        waiting = [asyncio.create_task(end.receive(NOTE)) for end in (near, far)]
        await asyncio.sleep(0)
        near.close("moving on")
        near.send(Note(), pytest.fail)
        for task in waiting:
            with pytest.raises(ChannelClosed, match="moving on") as closed:
                await task
            assert not closed.value.refused


@on_both_loops
async def test_the_limit_is_the_one_in_force_when_a_message_is_reached():
    async with pair() as (near, far):
        for size in (10, 1_000_000, 50_000_000):
            near.send(Note(bytes(size)))
        await asyncio.sleep(0.05)
        await far.receive(NOTE)
        far.limit = 1_000_100
        await far.receive(NOTE)
        with pytest.raises(ChannelClosed, match="larger than the limit"):
            await far.receive(NOTE)
        assert far.bytes_received < 2_500_000
        await until(lambda: near.closed)


@on_uvloop
async def test_a_cancelled_receive_loses_nothing():
    note = Note(random.Random(1).randbytes(60_000))
    async with pair(max_mbps=2) as (near, far):
        near.send(note)
        while True:
            try:
                assert await asyncio.wait_for(far.receive(NOTE), 0.01) == note
                break
            except TimeoutError:
                continue


@on_both_loops
async def test_a_peer_that_never_reads_holds_little_and_shows_no_progress():
    async with pair(silence=0.5) as (near, far):
        flushed = []
        for _ in range(2000):
            far.send(Note(bytes(10_000)), lambda: flushed.append(None))
        progress = None
        while progress != far.last_progress:
            progress = far.last_progress
            await asyncio.sleep(0.5)
        assert not near.closed and not far.closed  # heartbeats went on, and were no progress
        assert near.bytes_received < INBOX_BYTES + FRAGMENT_BYTES + 2 * READ_BYTES
        assert len(flushed) < 1000
        assert far.queued > 10_000_000
        await far.finish()
        assert far.closed and far.queued == 0


@on_uvloop
async def test_replies_do_not_pile_up_for_ever(monkeypatch):
    monkeypatch.setattr(channel_module, "MAX_QUEUED_MESSAGES", 100)
    async with pair() as (_, far):
        for _ in range(2000):
            far.send(Note(bytes(10_000)))
        with pytest.raises(ChannelClosed, match="does not read"):
            await far.receive(NOTE)


@on_uvloop
async def test_a_link_that_goes_mute_is_closed_at_both_ends():
    async with Proxy() as proxy, pair(silence=0.4, proxy=proxy.url) as ends:
        await asyncio.sleep(1)
        assert not any(end.closed for end in ends)
        proxy.mute = True
        for end in ends:
            with pytest.raises(ChannelClosed, match="nothing was heard"):
                await asyncio.wait_for(end.receive(NOTE), 60)


@on_uvloop
async def test_a_slow_link_is_not_silence_and_its_acknowledgements_are_progress():
    # At 0.3 Mbit/s one fragment takes longer than the silence allowed, and the queue ten times.
    async with Proxy(37_500) as proxy, pair(silence=0.5, proxy=proxy.url) as (near, far):
        near.limit = far.limit = 2**20
        far.send(Note(bytes(200_000)))
        arriving = asyncio.create_task(near.receive(NOTE))
        progress = set()
        while not arriving.done():
            progress.add(far.last_progress)
            await asyncio.sleep(0.05)
        assert len(arriving.result().data) == 200_000
        assert len(progress) > 3
        assert near.download_rate > 0 and far.upload_rate > 0


@on_both_loops
async def test_our_own_pause_is_not_the_peers_silence():
    async with pair(silence=0.3) as (near, far):
        time.sleep(1)
        await asyncio.sleep(0.2)
        near.send(Note(b"awake"))
        assert await far.receive(NOTE) == Note(b"awake")


@on_uvloop
async def test_the_cap_holds_in_both_directions():
    async with pair(max_mbps=0.8) as ends:
        began = time.monotonic()
        for end in ends:
            end.limit = 2**20
            end.send(Note(bytes(50_000)))
        arriving = asyncio.gather(*(end.receive(NOTE) for end in ends))
        while not arriving.done():  # a slow machine can only make this easier
            allowed = 100_000 * (time.monotonic() - began) + 15_000
            assert all(end.bytes_sent < allowed for end in ends)
            await asyncio.sleep(0.02)
        assert [len(note.data) for note in arriving.result()] == [50_000, 50_000]


def test_the_meter_needs_no_common_clock_and_ignores_idle_time():
    near, far, ahead = LinkMeter(9.0), LinkMeter(9.0), 5000.0
    assert far.download_rate == 0
    for start in (10.0, 20.0):
        for piece in range(11):
            far.arrived(1000, ahead + start + piece * 0.01, more_coming=piece < 10)
    near.sent = far.received = 22_000
    far.hear(near.report(30.0), ahead + 30.1)
    for piece in range(30):
        far.arrived(1000, ahead + 30.2 + piece * 0.01, more_coming=True)
    assert near.hear(far.report(ahead + 30.6), 30.7)
    assert near.rtt == pytest.approx(0.2)
    assert near.upload_rate == pytest.approx(100_000)
    assert not near.hear(far.report(ahead + 31), 31.1)
    far.received += 1
    with pytest.raises(ValueError, match="impossible"):
        near.hear(far.report(ahead + 32), 32.1)


@on_uvloop
async def test_a_closed_connection_is_freed_without_the_collector():
    gc.disable()
    try:
        async with pair() as (near, far):
            parts = [weakref.ref(end._websocket) for end in (near, far)]
        del near, far
        await until(lambda: not any(part() for part in parts))
    finally:
        gc.enable()


@on_both_loops
async def test_a_reader_that_has_emptied_a_full_inbox_hears_the_goodbye(monkeypatch):
    monkeypatch.setattr("splitlap.wire.channel.INBOX_BYTES", 0)
    async with pair(silence=300) as (near, far):
        near.send(Note(b"the last"))
        await until(lambda: far._inbox)
        assert await far.receive(NOTE) == Note(b"the last")
        assert far._stream.transport.is_reading()
        await near.finish()
        assert "finished" in (await far.ended).reason
