"""Before a job's first step, an office says how much text it has and how quick it is."""

import asyncio
import logging
import math
from concurrent.futures import Executor, Future
from contextlib import suppress
from pathlib import Path

from msgspec.structs import replace

from splitlap.client.arrival import telling_progress
from splitlap.client.dialler import FROM_SERVER, Dialler, OfficeOptions
from splitlap.client.preparation import base_model, office_snapshot, text_model
from splitlap.job import Job
from splitlap.learning.base import Base
from splitlap.learning.memory import free_bytes
from splitlap.learning.speed import measure_speed
from splitlap.planning.cuts import has_choice
from splitlap.planning.pace import trip_tokens
from splitlap.planning.profiles import OfficeProfile, Speed
from splitlap.protocol import messages as m
from splitlap.records.dataset import FIRST_PART, Size
from splitlap.wire.channel import Channel, ChannelClosed
from splitlap.wire.probe import measure_mbps

NEARBY_SECONDS = 0.02  # a link this short is hardly ever the limit, and is not worth timing
TIMED_TRIPS = 28  # a link that carries these in two flights is not the limit either
LEAST_TIMED_BYTES, TIMED_SHARE = 2**21, 0.015  # of an epoch, since all wait for the longest timing
# An office with more tokens than these may still be looking for names while it trains.
UNDIVIDED_TOKENS, DETECTOR_BYTES = FIRST_PART // 4, 600 * 2**20

_log = logging.getLogger(__name__)


async def introduce(
    dialler: Dialler, channel: Channel, settings: m.Settings, compute: Executor
) -> m.Settings | None:
    """Returns the resolved settings, or None if the connection was lost first."""
    options, job, loop = dialler.options, settings.job, asyncio.get_running_loop()
    _log.info("Getting the base model, and measuring this box, its link and your text.")
    with telling_progress(channel, options.hours):
        folder = await loop.run_in_executor(compute, base_model, options, settings)
        words = await loop.run_in_executor(compute, text_model, options, settings, folder)
        base = await loop.run_in_executor(compute, Base, folder, job)
        trip_bytes = job.train.micro_batch * job.train.length * base.width  # sent, roughly
        timing = loop.run_in_executor(compute, _speed, base, job)
        size = asyncio.create_task(_size(options.under(settings), words, job, compute))
        speed, (per_epoch, tokens, prose), rate = await asyncio.gather(
            timing, size, _upload_rate(channel, trip_bytes, size)
        )
    is_large = per_epoch * trip_tokens(job) > UNDIVIDED_TOKENS
    if speed.fixed_bytes and is_large and not options.privacy.keep_names:
        speed = replace(speed, fixed_bytes=speed.fixed_bytes + DETECTOR_BYTES)
    with suppress(ChannelClosed):
        own = OfficeProfile(per_epoch or 1, speed, rate, channel.rtt, tokens=tokens or 1)
        own = replace(own, prose=prose)
        channel.send(m.Introduce(own))
        dialler.commentary.say("The job begins when its other offices have come.", gap=3600)
        answer = await channel.receive(FROM_SERVER)
        if isinstance(answer, m.Settings) and answer.resolved:
            return answer
    channel.close()
    return None


def _speed(base: Base, job: Job) -> Speed:
    if not has_choice(job, base.width, len(base.layers)):
        return Speed()
    speed = measure_speed(base.folder, job)
    return replace(speed, box=speed.box and replace(speed.box, free_bytes=free_bytes()))


async def _size(options: OfficeOptions, folder: Path, job: Job, compute: Executor) -> Size:
    """It is an estimate where pseudonyms are yet to be found.

    Those take the largest offices hours, and the job would be resolved for the small ones alone.
    The work goes on in `compute`, and whatever uses that next waits for it.
    """
    estimate: Future[Size] = Future()

    def prepare() -> Size:
        return office_snapshot(options, folder, job, on_estimate=estimate.set_result).measure()

    sizes = [asyncio.wrap_future(each) for each in (compute.submit(prepare), estimate)]
    known, _ = await asyncio.wait(sizes, return_when=asyncio.FIRST_COMPLETED)
    sizes[0].add_done_callback(lambda done: done.cancelled() or done.exception())  # it will recur
    return (sizes[0] if sizes[0] in known else sizes[1]).result()


def most_timed_bytes(trip_bytes: int, per_epoch: float) -> float:
    """Each way."""
    by_share = max(LEAST_TIMED_BYTES, TIMED_SHARE * per_epoch * trip_bytes)
    return min(TIMED_TRIPS * trip_bytes, by_share)


async def _upload_rate(channel: Channel, trip_bytes: int, size: asyncio.Task[Size]) -> float:
    """0 if it is not known."""

    def most_bytes() -> float:
        return most_timed_bytes(trip_bytes, size.result()[0] if size.done() else math.inf)

    if channel.rtt >= NEARBY_SECONDS:
        with suppress(ChannelClosed):
            # Both ways, as in training, so that the first block does not wait for TCP's slow start.
            mbps = await measure_mbps(channel, upload=True, download=True, most_bytes=most_bytes)
            return mbps * 1e6 / 8
    return 0
