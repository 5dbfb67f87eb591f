"""Measures an office's link. The server holds one small piece at a time, for a bounded time."""

import asyncio
import os
import time
from contextlib import suppress
from typing import Annotated

import msgspec

from splitlap.wire.channel import Channel, ChannelClosed

PROBE_PATH = "/probe"
PIECE_BYTES = 16 * 1024
MOST_PIECES = 2048  # on one connection: 32 MiB
MOST_SECONDS = 30.0
_IN_FLIGHT = 256  # 4 MiB: enough for 100 Mbit/s at 300 ms
_FEWEST_PIECES = 6
_RAMP_ROUND_TRIPS = 10  # for TCP to find the link's rate


class Probe(msgspec.Struct, frozen=True):
    payload: Annotated[bytes, msgspec.Meta(max_length=PIECE_BYTES)]
    wanted: Annotated[int, msgspec.Meta(ge=0, le=PIECE_BYTES)]


class Echo(msgspec.Struct, frozen=True):
    payload: bytes


_PROBE, _ECHO = msgspec.msgpack.Decoder(Probe), msgspec.msgpack.Decoder(Echo)


async def answer_probes(channel: Channel) -> None:
    with suppress(TimeoutError, ChannelClosed):
        async with asyncio.timeout(MOST_SECONDS):
            for _ in range(MOST_PIECES):
                probe = await channel.receive(_PROBE)
                await channel.send_and_wait(Echo(bytes(probe.wanted)))


async def measure_mbps(channel: Channel, *, upload: bool) -> float:
    """One direction's rate. It uses up the channel, and closes it."""
    probe = Probe(os.urandom(PIECE_BYTES), 0) if upload else Probe(b"", PIECE_BYTES)
    seconds = min(MOST_SECONDS / 2, 1.5 + _RAMP_ROUND_TRIPS * channel.rtt)
    began, arrivals = time.monotonic(), list[float]()
    try:
        for _ in range(_IN_FLIGHT):
            channel.send(probe)
        while len(arrivals) < MOST_PIECES:
            await channel.receive(_ECHO)
            arrivals.append(time.monotonic())
            if arrivals[-1] - began > seconds and len(arrivals) >= _FEWEST_PIECES:
                break
            channel.send(probe)
    finally:
        channel.close()
    steady = arrivals[len(arrivals) // 4 :]
    return 8 * PIECE_BYTES * (len(steady) - 1) / (steady[-1] - steady[0]) / 1e6
