"""A job's expected time, bottleneck and traffic in both modes, from a short measurement."""

import math
from dataclasses import dataclass
from pathlib import Path
from tempfile import TemporaryDirectory

import torch
from msgspec import Struct
from msgspec.structs import replace

from splitlap.client.snapshot import open_snapshot
from splitlap.errors import UserError
from splitlap.job import Job
from splitlap.lab.cores import plan_cores, usable_cores
from splitlap.lab.deal import DEFAULT_CLIENTS, prepare_offices
from splitlap.lab.network.line import HEADER_BYTES, SEGMENT_BYTES
from splitlap.lab.network.links import LinkSettings, draw_links
from splitlap.lab.plan.model import Model, Office
from splitlap.lab.plan.timing import Bench, Timing
from splitlap.learning.model_files import resolve_model
from splitlap.protocol.checkpointing import interval
from splitlap.protocol.evaluator import GAP_FOR_EACH_SECOND_TAKEN, LEAST_EVALUATION_GAP_SECONDS
from splitlap.protocol.status import Stage

MODELLED_TRIPS = 40_000  # a longer job is modelled in miniature
MODELLED_VERSIONS = 100
SATURATED = 0.75
COMMIT_SECONDS = 0.05  # the merge, the syncs and the registry


@dataclass(frozen=True)
class Holding:
    """One office's data for one epoch."""

    micro_batches: int
    tokens: float
    held_out: int  # micro-batches


class Traffic(Struct):
    name: str
    link: LinkSettings
    tokens: int
    bytes_up: int
    bytes_down: int

    def scaled(self, share: float) -> "Traffic":
        counts = (round(share * count) for count in (self.tokens, self.bytes_up, self.bytes_down))
        return Traffic(self.name, self.link, *counts)


class Forecast(Struct):
    mode: str
    seconds: float  # from the first update to the last
    tokens: int
    tokens_per_second: float
    bottleneck: Stage
    slowest_office: str
    server_busy_share: float
    client_seconds: float  # for one micro-batch, as are the next
    server_seconds: float
    offices: list[Traffic]


class Plan(Struct):
    server_cores: int
    office_cores: int
    forecasts: list[Forecast]


def plan_job(job: Job, tokens: int | None = None, office_cores: int | None = None) -> Plan:
    """`tokens` stands in for the data: one epoch of all the offices together."""
    if tokens is None and job.local.data is None:
        raise UserError("the job names no data. Set local.data, or give its size with --tokens.")
    cores = plan_cores(job.local, usable_cores())
    if office_cores is not None and office_cores > len(usable_cores()):
        raise UserError(f"--office-cores is above this machine's {len(usable_cores())}. Lower it.")
    if job.local.device != "cpu" and not torch.cuda.is_available():
        raise UserError("this machine's torch sees no GPU. Plan on one that has, or use the CPU.")
    bench = Bench(job.local.device, cores.servers[0])  # it forks, so it comes before any thread
    model = resolve_model(job.model.name)
    holdings = _counted(job, model) if tokens is None else _dealt(job, tokens)
    links = draw_links(job, list(holdings))
    if job.local.shaper == "none":
        links = dict.fromkeys(links, LinkSettings(10_000, 0.1, 0))
    office_cores = office_cores or cores.client_threads(len(holdings))
    jobs = _both_modes(job)
    timings = bench.time(model, jobs, office_cores)
    forecasts = [forecast(*each, holdings, links) for each in zip(jobs, timings, strict=True)]
    return Plan(len(cores.servers[0]), office_cores, forecasts)


def forecast(
    job: Job, timing: Timing, holdings: dict[str, Holding], links: dict[str, LinkSettings]
) -> Forecast:
    model, scale = _run_model(job, timing, holdings, links)
    machines, offices = timing.machines, dict(zip(holdings, model.offices, strict=True))
    slowest = max(offices, key=lambda n: offices[n].done * max(_stages(model, offices[n]).values()))
    stages = _stages(model, offices[slowest])
    lanes, lasted = machines.costs.lanes * job.local.servers, model.clock.now
    busy = model.lane_seconds / (lasted * lanes)
    stepping = model.leader.version * machines.step / lasted
    office_busy = offices[slowest].done * max(stages.values()) / lasted
    by_servers = busy + stepping > min(SATURATED, office_busy)

    seconds = model.seconds + (scale - 1) * lasted
    checkpoints, pause = _checkpoints(job, timing, model, scale)
    # The scoring at the start shares the links with training, but has the servers before it.
    # That at the end comes after it.
    scorings = 1 + min(checkpoints, seconds // _evaluation_gap(job, timing, model))
    traffic, busiest, scored = [], 0.0, 0.0
    for name, office in offices.items():
        trips, holding, sizes = scale * office.done, holdings[name], machines.sizes
        held_out = min(holding.held_out, job.train.held_out_batches)
        scoring, scored = held_out * timing.evaluation_bytes, scored + (scorings - 1) * held_out
        up = trips * (sizes[0] + sizes[2]) + min(trips, checkpoints) * timing.contribution_bytes
        down = trips * (sizes[1] + sizes[3]) + checkpoints * timing.block_bytes
        busiest = max(busiest, _carrying(office.link, max(up, down) + scorings * scoring))
        up += (scorings + 1) * scoring + timing.contribution_bytes
        down += (scorings + 1) * scoring + 2 * timing.block_bytes
        tokens = trips * holding.tokens / holding.micro_batches
        traffic.append(Traffic(name, office.link, round(tokens), round(up), round(down)))
    seconds += checkpoints * pause + busy * scored * machines.forward.of(1) / lanes
    seconds = max(busiest, seconds)
    if job.train.max_seconds and seconds > job.train.max_seconds:
        traffic = [each.scaled(job.train.max_seconds / seconds) for each in traffic]
        seconds = job.train.max_seconds
    trained = sum(each.tokens for each in traffic)
    return Forecast(
        mode=job.train.mode,
        seconds=seconds,
        tokens=trained,
        tokens_per_second=trained / seconds,
        bottleneck="servers" if by_servers else max(stages, key=stages.__getitem__),
        slowest_office=slowest,
        server_busy_share=busy,
        client_seconds=sum(machines.client),
        server_seconds=model.lane_seconds / machines.costs.lanes / max(1, model.done),
        offices=traffic,
    )


def _both_modes(job: Job) -> list[Job]:
    """The job's window belongs to its own mode. The other mode has its default."""
    train = job.train
    return [
        replace(job, train=replace(train, mode=mode, window=train.window if own else None))
        for mode, own in (("sync", train.mode == "sync"), ("async", train.mode == "async"))
    ]


def _counted(job: Job, model: Path) -> dict[str, Holding]:
    holdings = {}
    with TemporaryDirectory(prefix="splitlap-plan-") as scratch:
        for name, data in prepare_offices(job, Path(scratch)).items():
            with TemporaryDirectory(dir=scratch) as folder:
                snapshot = open_snapshot(data, Path(folder), model, job)
                holdings[name] = Holding(snapshot.per_epoch, snapshot.tokens, snapshot.held_out)
    return holdings


def _dealt(job: Job, tokens: int) -> dict[str, Holding]:
    weights = [(n + 1) ** -job.local.skew for n in range(job.local.clients or DEFAULT_CLIENTS)]
    unit, size = tokens / sum(weights), job.train.micro_batch * job.train.sequence_length
    return {
        f"client-{n}": Holding(
            math.ceil(unit * weight / size), unit * weight, job.train.held_out_batches
        )
        for n, weight in enumerate(weights)
    }


def _run_model(
    job: Job, timing: Timing, holdings: dict[str, Holding], links: dict[str, LinkSettings]
) -> tuple[Model, float]:
    """Also returns how many times larger the job is than its model."""
    train, machines = job.train, timing.machines
    trips = train.epochs * sum(each.micro_batches for each in holdings.values())
    tokens = train.epochs * sum(each.tokens for each in holdings.values())
    goal = trips * min(1, (train.max_tokens or tokens) / tokens)
    most = max(MODELLED_TRIPS, MODELLED_VERSIONS * len(holdings))
    if train.max_seconds:  # no tier is faster than its backward passes
        capacity = job.local.servers * machines.costs.lanes / machines.backward.each
        goal = min(goal, train.max_seconds * capacity)
    scale = max(1, goal / most)
    offices = [
        (max(1, round(train.epochs * each.micro_batches / scale)), links[name])
        for name, each in holdings.items()
    ]
    modelled = min(math.ceil(goal / scale), sum(work for work, _ in offices))
    in_miniature = replace(
        train,
        epochs=1,
        max_tokens=train.max_tokens and modelled * train.micro_batch * train.sequence_length,
        max_seconds=train.max_seconds and train.max_seconds / scale,
    )
    model = Model(replace(job, train=in_miniature), machines, offices)
    model.run()
    return model, goal / modelled


def _stages(model: Model, office: Office) -> dict[Stage, float]:
    """Seconds for one micro-batch."""
    sizes, link = model.machines.sizes, office.link
    return {
        "client compute": sum(model.machines.client),
        "upload": _carrying(link, sizes[0] + sizes[2]),
        "download": _carrying(link, sizes[1] + sizes[3]),
        "round trips": 2 * link.rtt_ms / 1000 / model.job.train.most_in_flight,
    }


def _carrying(link: LinkSettings, size: float) -> float:
    return 8 * size * (1 + HEADER_BYTES / SEGMENT_BYTES) / (link.mbps * 1e6)


def _checkpoints(job: Job, timing: Timing, model: Model, scale: float) -> tuple[float, float]:
    """How many come before the last, and how long training waits for each."""
    links, training = [office.link for office in model.offices], scale * model.seconds
    carrying = max(_carrying(x, timing.contribution_bytes + timing.block_bytes) for x in links)
    copying = (
        8 * timing.checkpoint_bytes * min(2, job.local.servers - 1) / job.local.tier_mbps / 1e6
    )
    each = carrying + max(x.rtt_ms for x in links) / 1000 + copying + COMMIT_SECONDS
    settings = job.checkpoint
    by_versions = scale * model.leader.version / (settings.every_versions or math.inf)
    by_time = training / interval(settings, each)
    if settings.every_versions and not settings.every_seconds:
        by_time = 0
    count = math.floor(min(max(by_versions, by_time), scale * model.leader.version))
    return (min(count, training / each), 0) if job.train.bound else (count, each)


def _evaluation_gap(job: Job, timing: Timing, model: Model) -> float:
    each = max(
        2 * _carrying(office.link, timing.evaluation_bytes) + office.link.rtt_ms / 1000
        for office in model.offices
    )
    machines = model.machines
    queue = machines.forward.each * len(model.offices) / (job.local.servers * machines.costs.lanes)
    each = max(each, queue)
    gap = GAP_FOR_EACH_SECOND_TAKEN * job.train.held_out_batches * each
    return max(LEAST_EVALUATION_GAP_SECONDS, gap)
