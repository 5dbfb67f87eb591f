"""Times a job's real blocks, codec and optimizer on this machine, on made-up tokens."""

import asyncio
import dataclasses
import os
import sys
import time
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import NamedTuple

import numpy as np
import psutil
import torch
from msgspec.structs import replace
from torch import Tensor

from splitlap.client.trial import try_block, usual_seconds
from splitlap.job import Job
from splitlap.lab.plan.model import CROWDED, Machines, PassTime
from splitlap.lab.plan.scaling import Cores, scaled_server
from splitlap.learning.base import Base
from splitlap.learning.blocks import ClientBlock
from splitlap.learning.first_ranks import ranks_of_round
from splitlap.learning.layout import Layout, Learnt
from splitlap.learning.model import describe, initial_weights
from splitlap.learning.optimizer import owners
from splitlap.learning.speed import made_up_tokens, measure_speed
from splitlap.learning.threads import trim_heap, use_cores
from splitlap.planning.pace import MERGING_SECONDS, trip_tokens
from splitlap.planning.profiles import Speed
from splitlap.server.collective import Collective
from splitlap.server.crossing import crossing_for
from splitlap.server.gathering import server_speed
from splitlap.server.lanes import NARROW_VALUES, Lanes, count_lanes
from splitlap.server.replica import Replica
from splitlap.server.worker import Item, Sizes, Task
from splitlap.wire.codec import office_codec, output_kind

TIMING_SECONDS = 3.0
LEAST_TIMINGS = 2
# The job's usual passes are timed until rare work, such as rehearsal, has had its share.
USUAL_TIMINGS, LONGEST_TIMING = 8, 10  # on each lane; times TIMING_SECONDS
STALLED = 0.12  # of the cores' time, that lanes lose to the tier's threads: 6 to 16% in real runs
LARGEST_TIMED_PASS = 16
HANDLING_SECONDS = 0.0002  # a server's TLS, checks, log and rules, for each tensor in and out
HANDLING_SECONDS_A_BYTE = 3e-9
OFFICE_HANDLING_SECONDS = 0.0013  # for each pass: the same, and caches that have gone cold
MERGING_CORES = 8  # of the servers that `MERGING_SECONDS` is from
GPU_PROCESS_BYTES = 3 * 2**30  # of the host's memory: a guess, for torch with CUDA's libraries
YOUNG_STEPS = 7  # SOAP turns its bases oftener in these
TIER_TRIPS_A_STEP = 1.5  # three exchanges, as in a step that is clipped


@dataclass(frozen=True)
class Timing:
    machines: Machines
    block_bytes: int  # the whole client block
    evaluation_bytes: int  # one held-out micro-batch, each way
    checkpoint_bytes: int
    exchange_bytes: int = 0  # that a server sends to the others in a step
    server_bytes: int = 0  # its process, with the model and the passes under way
    round_share: float = 1  # of the server block's weights, that a round steps


class Passes(NamedTuple):
    """A server's, as in `Machines`."""

    times: tuple[PassTime, PassTime]
    graph_bytes: int
    graph_trip: tuple[float, float]
    alone: float
    lanes: int
    process_bytes: int


class Bench:
    def __init__(
        self, device: str, server_cores: list[int], server: Cores, stated: float | None = None
    ) -> None:
        """Times a server on those cores, and scales its times to as many as are wanted.

        With a `stated` speed, in tokens a second, the server has a GPU and is not timed.
        """
        self._device, self._cores, self._server = device, server_cores, server
        self._stated = stated
        with _pinned(server_cores):
            self._lanes = Lanes(device, len(server_cores))

    def office_speed(self, model: Path, job: Job, office_cores: Cores) -> Speed:
        """As an office reports it before a job's first step."""
        use_cores(office_cores.timed)
        office = replace(measure_speed(model, job), box=None)  # each will have its own
        return office_cores.scaled(office)

    def server_speed(self, model: Path, job: Job) -> Speed:
        """Likewise."""
        if self._device != "cpu":
            return Speed()
        with _pinned(self._cores):
            server = server_speed(base := Base(model, job), len(self._cores))
            lanes = count_lanes(model, trip_tokens(job) * base.width, self._server.wanted)
        return replace(self._server.scaled(server), lanes=lanes, box=None)

    def time(self, model: Path, job: Job, office_cores: Cores) -> Timing:
        """`job` is resolved."""
        job = replace(job, train=replace(job.train, window=1))  # more would only take memory
        use_cores(office_cores.timed)
        client_weights, weights = initial_weights(model, job)
        block = ClientBlock(model, job)
        tokens = made_up_tokens(job, block)
        activation = block.forward(client_weights, tokens)[0]
        gradient = block.loss(activation, tokens)[1]
        sizes = Sizes(job, block.width, self._device)
        codec, mask = sizes.codec, np.packbits(np.ones(tokens.shape, bool)).tobytes()
        item = Item(codec.encode(1, activation)[0], b"", codec.encode(3, gradient)[0], mask)
        use_cores(1)
        trim_heap()
        served = torch.cat([client_weights, weights]) if job.model.serves_shared_block else weights
        if self._stated:
            server = _as_stated(job, sizes, self._stated)
        else:
            with _pinned(self._cores):
                server = asyncio.run(self._passes(model, job, sizes, item, served.to(self._device)))
        passes, graph_bytes, graph_trip, alone, lanes, server_bytes = server
        trim_heap()
        above = describe(model, job).server
        step = self._step(job, above, shared_width=None)
        step_work = self._work_of_version(job, above)
        learnt = Learnt(block.layout, job).layout
        merge = self._step(job, learnt, shared_width=block.width)
        news = torch.full((learnt.size,), 1e-3)
        merge += usual_seconds(lambda: codec.encode_news(news, 2 * news))
        use_cores(office_cores.timed)
        draft = sizes.sends_drafts(graph_bytes < job.server.memory_mib * 2**20)
        trial = try_block(block, replace(job, wire=replace(job.wire, predicted=None)), draft)
        office = (trial.forward_seconds, trial.loss_seconds, trial.backward_seconds)
        costs = sizes.costs(learnt.size, lanes, len(weights) + len(client_weights))
        block_bytes = len(codec.encode_block(client_weights))
        news_share = Learnt(block.layout, job, with_a=False).layout.size / learnt.size
        on_cpu = self._device == "cpu"
        # The exchange then runs in the lanes' own process.
        is_crowded = on_cpu and sizes.values > NARROW_VALUES and job.local.servers > 1
        machines = Machines(
            tuple(map(codec.size, (1, output_kind(draft), 3, 4))),
            costs,
            tuple(each / office_cores.gain + OFFICE_HANDLING_SECONDS for each in office),
            *passes,
            graph_bytes,
            graph_trip,
            step,
            step_work / len(self._cores),
            job.local.tier_rtt_ms / 2000,
            merge,
            round(block_bytes / costs.contribution_bytes / news_share),
            news_share,
            alone=alone,
            crowded=CROWDED if is_crowded else 1,
            merging=MERGING_SECONDS * MERGING_CORES / self._server.wanted if on_cpu else 0,
            office_merging=MERGING_SECONDS * MERGING_CORES / office_cores.wanted,
        )
        if job.wire.predicted:
            machines = _with_predicted(machines, job, block, draft, office)
        if self._server.gain > 1:
            lanes = count_lanes(model, sizes.values, self._server.wanted)
            machines = scaled_server(machines, self._server.gain, lanes)
        if is_crowded and lanes > 1:  # see journal/idle-cores.md
            machines = scaled_server(machines, 1 - STALLED, lanes)
        checkpoint_bytes = 3 * (weights.nbytes + client_weights.nbytes)
        sent = sizes.held_out_codec.size(1), checkpoint_bytes, _exchange_bytes(job, above)
        round_share = ranks_of_round(job, above) / job.model.rank or 1
        return Timing(machines, block_bytes, *sent, server_bytes, round_share)

    async def _passes(
        self, model: Path, job: Job, sizes: Sizes, item: Item, weights: Tensor
    ) -> Passes:
        await self._lanes.load(model, job, sizes)
        count = min(sizes.pass_size, LARGEST_TIMED_PASS)
        small, _ = await self._trip([item], weights, 0)
        large = (await self._trip([item] * count, weights, 0))[0] if count > 1 else small
        # The server's own loop runs on the same cores as its lanes.
        there, back = (self._lanes.count / len(self._cores) * x for x in _handling(sizes))
        passes = []
        for one, many, handling in zip(small, large, (there, back), strict=True):
            each = min(max(0, (many - one) / (count - 1)), many / count) if count > 1 else one
            passes.append(PassTime(max(0, one - each), each + handling))
        kept, graph_bytes = small, 0
        if sizes.keeps_graphs:
            kept, graph_bytes = await self._trip([item], weights, sys.maxsize, is_usual=True)
        alone = 1.0
        if self._lanes.count > 1 and sizes.values > NARROW_VALUES:  # those lanes share their cores
            spare = sys.maxsize if sizes.keeps_graphs else 0
            lone, _ = await self._trip([item], weights, spare, lanes=1)
            alone = max(1, sum(kept) / sum(lone))
        graph_trip = kept[0] + there, kept[1] + back
        held = psutil.Process().memory_info().rss + self._lanes.own_memory
        return Passes(
            (passes[0], passes[1]), graph_bytes, graph_trip, alone, self._lanes.count, held
        )

    async def _trip(
        self,
        items: list[Item],
        weights: Tensor,
        spare: int,
        lanes: int | None = None,
        is_usual: bool = False,
    ) -> tuple[list[float], int]:
        """Times each kind of pass on that many lanes, or all. Also returns a graph's bytes."""

        async def one_trip() -> tuple[list[float], int]:
            newer, times = weights.clone(), [time.perf_counter()]
            done = await self._lanes.run(Task("forward", items, spare), newer)
            times.append(time.perf_counter())
            graph_bytes, draft = done.outcomes[0].graph_bytes, done.outcomes[0].draft
            back = [
                Item(item.activation, outcome.payload, item.gradient, item.mask, outcome.graph)
                for item, outcome in zip(items, done.outcomes, strict=True)
            ]
            await self._lanes.run(Task("backward", back, draft=draft, screened=False), newer)
            return np.diff([*times, time.perf_counter()]).tolist(), graph_bytes

        def is_enough(timings: list[list[float]]) -> bool:
            longer = LONGEST_TIMING if is_usual and len(timings) < USUAL_TIMINGS else 1
            is_long_enough = sum(map(sum, timings)) >= longer * TIMING_SECONDS
            return len(timings) >= LEAST_TIMINGS and is_long_enough

        async def keep_busy() -> list[list[float]]:
            timings: list[list[float]] = []
            while not is_enough(timings):
                timings.append((await one_trip())[0])
            return timings

        busy = range(lanes or self._lanes.count)
        (_, graph_bytes), *_ = await asyncio.gather(*(one_trip() for _ in busy))  # to warm up
        timings = await asyncio.gather(*(keep_busy() for _ in busy))
        return np.concatenate(timings).mean(0).tolist(), graph_bytes

    def _step(self, job: Job, layout: Layout, shared_width: int | None) -> float:
        """The seconds in which each server updates its tensors, and exchanges the others twice."""
        local, wire = job.local, 0.0
        if local.servers > 1:
            carrying = 8 * _exchange_bytes(job, layout) / (local.tier_mbps * 1e6)
            wire = carrying + TIER_TRIPS_A_STEP * local.tier_rtt_ms / 1e3
        return wire + (0 if self._stated else self._updating(job, layout, shared_width))

    def _work_of_version(self, job: Job, layout: Layout) -> float:
        """Returns the seconds of one core that a version takes from a server's passes.

        Beside its own tensors' update, it sums, codes and renews the whole block.
        """
        if self._stated:
            return 0
        if self._device != "cpu":
            return self._updating(job, layout, None)
        servers, weights = job.local.servers, torch.full((layout.size,), 1e-3)
        crossing, total = crossing_for(job, _even_parts(layout, servers), True), weights.clone()

        def renew() -> None:
            changes = torch.cat([*crossing.pieces(total)[0]])
            torch.cat([weights.lerp(crossing.changed(weights, changes), 2)])

        with _pinned(self._cores[:1]):
            summing = usual_seconds(lambda: total.add_(weights)) * (job.train.batch or 1) / servers
            sending = 2 * HANDLING_SECONDS_A_BYTE * _exchange_bytes(job, layout)
            return summing + sending + usual_seconds(renew) + self._updating(job, layout, None)

    def _updating(self, job: Job, layout: Layout, shared_width: int | None) -> float:
        own = max(owners(layout, job.local.servers), key=len)
        part = Layout(layout.names[own.start : own.stop], layout.shapes[own.start : own.stop])
        gradient = torch.randn(part.size, generator=torch.Generator()).to(self._device)
        alone = Collective.alone(self._device)
        replica = Replica(part, job, alone, 1e-3 * gradient, None, shared_width=shared_width)

        def step() -> None:
            replica.accumulate(gradient, job.fewest_merged, job.fewest_merged)
            replica.step(1, 0).sum().item()  # waits for a GPU

        for _ in range(YOUNG_STEPS):
            step()
        return usual_seconds(step)


def _even_parts(layout: Layout, servers: int) -> list[int]:
    return [(layout.size + each) // servers for each in range(servers)]


def _exchange_bytes(job: Job, layout: Layout) -> int:
    crossing = crossing_for(job, _even_parts(layout, job.local.servers), may_use_bytes=True)
    return 2 * sum(crossing.lengths[1:]) * crossing.dtype.itemsize


def _handling(sizes: Sizes) -> list[float]:
    """Returns the seconds of a server's loop for a trip's two passes."""
    size = sizes.codec.size
    return [
        2 * HANDLING_SECONDS + (size(n) + size(n + 1)) * HANDLING_SECONDS_A_BYTE for n in (1, 3)
    ]


def _as_stated(job: Job, sizes: Sizes, tokens_a_second: float) -> Passes:
    """A GPU's backward pass repeats its forward one, and its loop runs beside it."""
    seconds = max(trip_tokens(job) / tokens_a_second, sum(_handling(sizes)))
    passes = PassTime(0, seconds / 3), PassTime(0, 2 * seconds / 3)
    return Passes(passes, 0, (0, 0), 1, 1, GPU_PROCESS_BYTES)


def _with_predicted(
    machines: Machines, job: Job, block: ClientBlock, draft: bool, usual: tuple[float, ...]
) -> Machines:
    """Adds the smaller uploads' sizes, and their coding, which more cores hardly speed up."""
    first, third = office_codec(job, block.width).upload_sizes
    trial = try_block(block, job, draft)
    return dataclasses.replace(
        machines,
        predicted_sizes=(first, machines.sizes[1], third, machines.sizes[3]),
        coding=(max(0, trial.forward_seconds - usual[0]), max(0, trial.loss_seconds - usual[1]), 0),
    )


@contextmanager
def _pinned(cores: list[int]) -> Iterator[None]:
    """Also whatever it starts. Two of a server's cores may be threads of one physical core."""
    before = os.sched_getaffinity(0)
    os.sched_setaffinity(0, cores)
    try:
        yield
    finally:
        os.sched_setaffinity(0, before)
