"""The exchange between servers: what arrives, who may take part, and how a failure spreads."""

import asyncio
import threading
from concurrent.futures import ThreadPoolExecutor

import psutil
import pytest
import torch
import uvloop
from tier_helpers import FOR_EVER, HOST, credentials_of, doors, on_tier

from splitlap.server.collective import CollectiveError, Meeting
from splitlap.wire.credentials import Authority

pytestmark = pytest.mark.timeout(120, method="thread")


def ping(collective):
    return collective.exchange([torch.ones(1)] * collective.size, [1] * collective.size)


@pytest.mark.parametrize("dtype", [torch.float32, torch.bfloat16, torch.int64, torch.uint8])
def test_each_gets_its_own_part_of_every_exchange(dtype):
    rounds = [[1, 1, 1], [0, 5, 0], [3_000_001, 0, 70_000], [0, 0, 0], [16_376, 2, 131_072]]

    def part(sender, receiver, size):
        return ((torch.arange(2 * size) + 3 * sender + receiver) % 251).to(dtype)[::2]

    def work(collective):
        me = collective.rank
        for sizes in rounds:
            received = collective.exchange([part(me, to, sizes[me]) for to in range(3)], sizes)
            assert torch.equal(received, torch.cat([part(r, me, sizes[r]) for r in range(3)]))

    on_tier(3, work)


def test_servers_at_different_exchanges_fail():
    def work(collective):
        size = 1 + collective.rank
        with pytest.raises(CollectiveError):
            collective.exchange([torch.ones(size)] * 2, [size] * 2)

    on_tier(2, work)


def test_close_from_another_thread_frees_the_waiting_member_and_fails_the_late_one():
    freed = threading.Event()

    def work(collective):
        if collective.rank == 0:
            threading.Timer(0.2, collective.close).start()
        else:
            freed.wait()
        with pytest.raises(CollectiveError):
            for _ in range(2):  # the late member may still find the first message waiting
                ping(collective)
        freed.set()

    on_tier(2, work)


def test_one_members_loss_frees_all_in_the_middle_of_a_message():
    def work(collective):
        if collective.rank == 1:
            threading.Timer(0.03, collective.close).start()
        with pytest.raises(CollectiveError):
            while True:
                collective.exchange([message] * 3, [len(message)] * 3)

    message = torch.ones(2_000_000)
    for _ in range(5):
        on_tier(3, work)


def test_a_group_exchanges_while_its_twin_waits_and_closing_it_fails_both():
    def work(collective):
        with ThreadPoolExecutor(1) as pool:
            merging = None if collective.rank else pool.submit(ping, collective.twin)
            assert [ping(collective).tolist() for _ in range(3)] == [[1, 1]] * 3
            if merging:
                collective.close()
                assert isinstance(merging.exception(), CollectiveError)

    on_tier(2, work)


def test_a_silent_member_is_named():
    def work(collective):
        if collective.rank == 0:
            with pytest.raises(CollectiveError, match="server-1"):
                ping(collective)

    on_tier(2, work, timeout=0.2)


def test_a_member_may_come_late_and_send_before_the_others_have_met():
    async def meet():
        async with doors(2) as ((first, second), members):
            early = await second.meet(1, members, "cpu", FOR_EVER)
            sending = asyncio.create_task(asyncio.to_thread(ping, early))
            await asyncio.sleep(0.1)
            late = await first.meet(1, members, "cpu", FOR_EVER)
            results = await asyncio.to_thread(ping, late), await sending
            early.close()
            late.close()
            return results

    assert [each.tolist() for each in uvloop.run(meet())] == [[1, 1], [1, 1]]


def test_a_meeting_that_is_given_up_leaves_no_connection():
    def connections():
        return {(each.laddr, each.raddr) for each in psutil.Process().net_connections()}

    async def give_up():
        async with doors(3) as (meetings, members):
            before = connections()
            waiting = [each.meet(1, members, "cpu", FOR_EVER) for each in meetings[:2]]
            with pytest.raises(TimeoutError):
                await asyncio.wait_for(asyncio.gather(*waiting), 0.3)
            await asyncio.sleep(0.05)
            assert connections() <= before

    uvloop.run(give_up())


def test_only_the_named_server_of_this_cluster_is_met():
    async def meet():
        async with doors(3) as (meetings, members):
            stranger = Meeting(credentials_of("server-1", Authority.create()))
            with pytest.raises(CollectiveError, match="not of this cluster"):
                await stranger.meet(1, members, "cpu", FOR_EVER)
            swapped = members | {"server-0": members["server-2"]}
            with pytest.raises(CollectiveError, match="server-2 answers"):
                await meetings[1].meet(1, swapped, "cpu", FOR_EVER)

    uvloop.run(meet())


def test_no_tensor_crosses_in_plain_text():
    secret, carried = torch.tensor(list(b"a gradient " * 1000), dtype=torch.uint8), bytearray()

    async def carry(reader, writer):
        while data := await reader.read(2**16):
            carried.extend(data)
            writer.write(data)
        writer.close()

    async def tapped():
        async with doors(2) as (meetings, members):
            port = int(members["server-0"].rpartition(":")[2])

            async def relay(reader, writer):
                far_reader, far_writer = await asyncio.open_connection(HOST, port)
                await asyncio.gather(carry(reader, far_writer), carry(far_reader, writer))

            async with await asyncio.start_server(relay, HOST, 0) as tap:
                members["server-0"] = f"{HOST}:{tap.sockets[0].getsockname()[1]}"
                met = await asyncio.gather(*(x.meet(1, members, "cpu", 60) for x in meetings))
                both = ([secret] * 2, [len(secret)] * 2)
                await asyncio.gather(*(asyncio.to_thread(x.exchange, *both) for x in met))
                for each in met:
                    each.close()

    uvloop.run(tapped())
    assert len(carried) > 2 * len(secret)
    assert b"gradient" not in carried
