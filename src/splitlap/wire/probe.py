"""Measures an office's link, on a connection that has had its Settings and nothing else.

Training then goes on over the same connection, for which TCP has already found the link's rate.
The server holds a few small pieces at a time, and only so many.
"""

import os
import time
from collections.abc import Callable
from math import log2

import msgspec

from splitlap.protocol import messages as m
from splitlap.protocol.messages import PROBE_BYTES
from splitlap.wire.channel import Channel

MOST_PIECES = 2048  # on one connection: 32 MiB
MOST_SECONDS = 15.0
_MOST_QUEUED = 8 * PROBE_BYTES
_FIRST_IN_FLIGHT, _MORE_AN_ECHO = 4, 5
_MOST_IN_FLIGHT = 256  # 4 MiB: enough for 100 Mbit/s at 300 ms
_QUEUE_SECONDS = 0.02
_FEWEST_PIECES = 6
_STEADY_SHARE = 0.35
_LEAST_ROUND_TRIPS, _MOST_ROUND_TRIPS, _ROUND_TRIPS_A_DOUBLING = 10, 30, 6

_ECHO = msgspec.msgpack.Decoder(m.Echo)


async def after_probes(channel: Channel, decoder: msgspec.msgpack.Decoder[m.Message]) -> m.Message:
    """Answers them, and returns the next message. That is a probe only if there are too many."""
    message = await channel.receive(decoder)
    for _ in range(MOST_PIECES):
        if not isinstance(message, m.Probe):
            break
        echo = m.Echo(bytes(message.wanted), time.monotonic())
        # Each wait takes five turns of the loop, so on a busy server it would time the loop.
        if channel.queued < _MOST_QUEUED:
            channel.send(echo)
        else:
            await channel.send_and_wait(echo)
        message = await channel.receive(decoder)
    return message


async def measure_mbps(
    channel: Channel,
    *,
    upload: bool,
    download: bool,
    most_bytes: Callable[[], float] = lambda: MOST_PIECES * PROBE_BYTES,
) -> float:
    """The rate of one direction, or of the slower of both. Once for each connection.

    More is put in flight until it queues, and all of it is waited for, since the link's next
    message would wait behind it. A link that soon carries `most_bytes` may be faster than found.
    """
    if upload:
        await channel.prepare_for_timing(MOST_SECONDS)
    probe = m.Probe(os.urandom(PROBE_BYTES) if upload else b"", PROBE_BYTES if download else 0)
    unqueued = 3 * channel.rtt + _QUEUE_SECONDS  # one of them for a lost packet
    sent, arrivals, window, has_time = list[float](), list[float](), _FIRST_IN_FLIGHT, True
    while True:
        pieces = min(MOST_PIECES, max(2 * _FEWEST_PIECES, most_bytes() // PROBE_BYTES))
        while len(sent) < min(pieces if has_time else _FEWEST_PIECES, len(arrivals) + window):
            channel.send(probe)
            sent.append(time.monotonic())
        if len(arrivals) == len(sent):
            break
        echo, now = await channel.receive(_ECHO), time.monotonic()
        took = now - sent[len(arrivals)]
        arrivals.append(echo.at if upload else now)
        has_time = now + took < sent[0] + _seconds_to_find_rate(len(arrivals), channel.rtt)
        if took < unqueued:
            window = min(window + _MORE_AN_ECHO, _MOST_IN_FLIGHT)
    # After TCP's ramp. Pieces behind a lost packet come in a burst, which stays whole.
    ramp_end = arrivals[-1] - _STEADY_SHARE * (time.monotonic() - sent[0])
    began = max((at for at in arrivals if at <= ramp_end), default=ramp_end)
    steady = sum(at > began for at in arrivals)
    return 8 * PROBE_BYTES * steady / max(arrivals[-1] - began, 1e-6) / 1e6


def bytes_carried(most_bytes: float, rate: float, rtt: float) -> int:
    """About what `measure_mbps` sends each way, on a link of that many bytes a second."""
    most = min(MOST_PIECES, max(2 * _FEWEST_PIECES, int(most_bytes // PROBE_BYTES)))
    pieces = _FEWEST_PIECES
    while pieces < most and pieces * PROBE_BYTES < rate * _seconds_to_find_rate(pieces, rtt):
        pieces += 1
    return pieces * PROBE_BYTES


def _seconds_to_find_rate(pieces: int, rtt: float) -> float:
    """TCP fills a slow link at once, but a fast one that loses packets only after many flights."""
    round_trips = _ROUND_TRIPS_A_DOUBLING * log2(pieces / _FEWEST_PIECES)
    round_trips = min(max(round_trips, _LEAST_ROUND_TRIPS), _MOST_ROUND_TRIPS)
    return min(MOST_SECONDS, 0.5 + round_trips * rtt)
