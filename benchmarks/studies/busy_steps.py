"""Times one server's steps and merges by phase, beside its real lanes and its offices' traffic.

    python -m benchmarks.studies.busy_steps microsoft/phi-1_5 CORPUS --cut 19 --neighbour 0.5

It takes `lane_pace`'s arguments. The last core stands for fifteen other servers, which answer at
once over TLS. Step, merge and a salvage's sums run in turn.
So these are the seconds that this server would make all the others wait.
"""

import argparse
import asyncio
import multiprocessing
import os
import secrets
import threading
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from multiprocessing.connection import Connection
from pathlib import Path

import torch
import uvloop
from torch import Tensor

from benchmarks.studies import lane_pace
from splitlap.job import Job, with_settings
from splitlap.learning.model import describe, initial_weights
from splitlap.learning.threads import executor
from splitlap.protocol.ledger import Record
from splitlap.protocol.tier_messages import Close
from splitlap.server.checksums import checksum
from splitlap.server.collective import Collective
from splitlap.server.lanes import Lanes
from splitlap.server.replica import Replica
from splitlap.server.shared_block import PartialMerge, SharedBlock
from splitlap.storage.contents import Contents
from splitlap.wire.channel import Channel
from splitlap.wire.codec import Codec
from splitlap.wire.connect import dial_pipe, listen
from splitlap.wire.credentials import Authority, Identity, SelfIssuedCredentials
from splitlap.wire.pipe import Pipe

SERVERS, BATCH, VERSION_SECONDS = 16, 128, 4.5
OFFICE_BYTES = 8_000_000  # each way, for a trip
ROOT = Authority.create()


def credentials() -> SelfIssuedCredentials:
    return SelfIssuedCredentials(ROOT.text, ROOT, Identity("server", "one", secrets.token_hex(16)))


class Mirrored(Collective):
    """Tells the others how many bytes to send, and takes each to have said what it was told."""

    def __init__(self, pipes: list[Pipe], orders: Connection) -> None:
        super().__init__(0, dict(enumerate(pipes, 1)), "cpu", 60)
        self._orders = orders

    def _transfer(self, outgoing: Sequence[Tensor], parts: Sequence[Tensor]) -> None:
        self._orders.send([[0] + [x.nbytes for x in each[1:]] for each in (parts, outgoing)])
        super()._transfer(outgoing, parts)
        for sent, part in zip(outgoing, parts, strict=True):
            if sent.shape == part.shape and not sent.is_floating_point():
                part.copy_(sent)


def stand_for_the_others(orders: Connection, core: int) -> None:
    async def accept() -> list[Pipe]:
        async def admit(channel: Channel) -> None:
            pipes.put_nowait(channel.detach())

        pipes = asyncio.Queue[Pipe]()
        orders.send((await listen("127.0.0.1", 0, credentials(), admit, lambda _: 60)).port)
        return [await pipes.get() for _ in range(1, SERVERS)]

    os.sched_setaffinity(0, {core})
    others = Collective(0, dict(enumerate(uvloop.run(accept()), 1)), "cpu", 60)
    while True:
        wanted, coming = orders.recv()
        others.exchange([torch.zeros(size, dtype=torch.uint8) for size in wanted], coming)


async def meet(orders: Connection) -> Collective:
    address = f"127.0.0.1:{orders.recv()}"
    pipes = [await dial_pipe(address, credentials(), 10, "/") for _ in range(1, SERVERS)]
    return Mirrored(pipes, orders)


@contextmanager
def repeated(work: Callable[[], None], seconds: float) -> Iterator[None]:
    def run(due: float = 0) -> None:
        while not is_over.wait(due - time.monotonic()):
            due = time.monotonic() + seconds
            work()

    is_over = threading.Event()
    running = executor(work.__name__, 1).submit(run)
    try:
        yield
    finally:
        is_over.set()
        running.result()


async def measure(
    lanes: Lanes, folder: Path, job: Job, given: argparse.Namespace, orders: list[Connection]
) -> None:
    job = with_settings(job, ["model.learns_a=true", f"train.batch={BATCH}", "train.max_lag=3"])
    shape, (client, server) = describe(folder, job), initial_weights(folder, job)
    tier, offices = [await meet(each) for each in orders]
    start = Contents(Record(), job, client, server, {}, (shape.client, shape.server))
    above = Replica(shape.server, job, tier, server, None)
    below, codec = SharedBlock(job, start, tier, shape.width), Codec(job, shape.width)
    gradient, contribution = torch.randn_like(server), codec.encode_change(torch.randn_like(client))
    merges, versions = [PartialMerge.empty(len(client), job)], list[dict[str, float]]()

    def serve_an_office() -> None:
        size = OFFICE_BYTES // SERVERS // 4
        offices.exchange([gradient[:size]] * SERVERS, [size] * SERVERS)
        decoded = codec.decode_change(contribution, len(client))
        checksum(decoded)
        merges[0].add(decoded, 0, 0)

    def close_a_version() -> None:
        began, part = time.monotonic(), merges[0]
        merges[0] = PartialMerge.empty(len(client), job)
        part.tokens, part.count = BATCH * lane_pace.TOKENS, BATCH
        above.accumulate(gradient, part.tokens, BATCH)
        above.step(BATCH, 0)
        below.merge(part, 0, Close(BATCH, 0, True, None))
        below.replica.unstepped_state()
        whole = time.monotonic() - began + (versions[-1]["whole"] if versions else 0)
        phases = above.stopwatch.fields("step") | below.replica.stopwatch.fields("merge")
        versions.append({"whole": whole} | phases)

    await lanes.load(folder, job, lane_pace.Sizes(job, shape.width, "cpu"))
    trip_seconds = VERSION_SECONDS * SERVERS / BATCH
    with repeated(serve_an_office, trip_seconds), repeated(close_a_version, VERSION_SECONDS):
        await lane_pace.measure(lanes, folder, job, given)
    count = int(given.seconds / VERSION_SECONDS)
    first, last = versions[-count - 1], versions[-1]
    print(", ".join(f"{key} {(last[key] - first[key]) / count:.2f}" for key in last))


def main() -> None:
    given, (*own, last), orders = lane_pace.begin(), sorted(os.sched_getaffinity(0)), []
    for near, far in multiprocessing.Pipe(), multiprocessing.Pipe():
        multiprocessing.Process(target=stand_for_the_others, args=(far, last), daemon=True).start()
        orders.append(near)
    os.sched_setaffinity(0, own)
    asyncio.run(measure(*lane_pace.prepare(given), given, orders))


if __name__ == "__main__":
    main()
