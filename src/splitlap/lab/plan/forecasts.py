"""A job's expected time, bottleneck and traffic in both modes, from a short measurement."""

import dataclasses
import math
import time
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path
from statistics import fmean
from tempfile import TemporaryDirectory

from msgspec.structs import replace

from splitlap.client.hours import Hours
from splitlap.client.introduction import NEARBY_SECONDS, most_timed_bytes
from splitlap.errors import UserError
from splitlap.job import Job
from splitlap.job.choices import choices, keys_and_rest
from splitlap.job.selection import among
from splitlap.lab.cores import plan_cores, usable_cores
from splitlap.lab.deal import prepare_offices
from splitlap.lab.network.links import HEADER_BYTES, SEGMENT_BYTES, LinkSettings, draw_links
from splitlap.lab.plan.model import Depth, Model, Office, Share
from splitlap.lab.plan.needs import office_needs, server_needs
from splitlap.lab.plan.results import Deadline, Forecast, Plan, Traffic
from splitlap.lab.plan.scaling import Cores
from splitlap.lab.plan.timing import Bench, Timing
from splitlap.learning.base import Base
from splitlap.learning.model import describe
from splitlap.learning.model_files import base_folder
from splitlap.learning.start import with_start
from splitlap.learning.start_text import taught_folder
from splitlap.planning.cuts import choose_cut, has_choice
from splitlap.planning.pace import trip_tokens
from splitlap.planning.profiles import Facts, OfficeProfile, Speed
from splitlap.planning.recipe import resolve
from splitlap.protocol.leader.anchoring import passes_a_version
from splitlap.protocol.leader.checkpointing import interval
from splitlap.protocol.leader.crew import MOST_ANCHORED
from splitlap.protocol.leader.evaluator import (
    GAP_FOR_EACH_SECOND_TAKEN,
    LEAST_EVALUATION_GAP_SECONDS,
    LEAST_GAP_FOR_EACH_SECOND_TAKEN,
    POINTS_A_JOB,
)
from splitlap.protocol.leader.round_crew import batch_of_round
from splitlap.protocol.rounds import FACT_PASSES, SHORT_LESSON
from splitlap.protocol.status import Stage
from splitlap.protocol.waits import BUSY_SERVERS, IDLE_OFFICE, tier_bottleneck
from splitlap.records.dataset import (
    DEFAULT_CLIENTS,
    FEWEST_MICRO_BATCHES,
    Options,
    inherit_all,
    open_snapshot,
)
from splitlap.records.documents import KEEP_NAMES, NO_NEW_TEXT
from splitlap.server.gathering import gathered_facts
from splitlap.server.gpu import require_gpu
from splitlap.server.model_check import checked_with_start
from splitlap.server.worker import require_room_for_anchors
from splitlap.wire.probe import bytes_carried

MODELLED_TRIPS = 10_000  # a longer job is modelled in miniature
MODELLED_TRIPS_AN_OFFICE = 25
COMMIT_SECONDS = 0.05  # the syncs and the registry
DEADLINES = (1 / 2, 1 / 4, 1 / 10)  # of the whole job's time
NEARLY_ALL = 0.9  # of its text: a limit paces the small offices, which then just miss their end
ANCHOR_COST = 1.3  # of a trip's passes
REFERENCE_COST = 0.45  # likewise, for feedback's forward pass on the starting model
BISECTIONS = 30
NAMES_TOKENS_A_CORE_SECOND = 850  # with AVX2 on shared cores; see journal/detector-kernels.md


@dataclass(frozen=True)
class Holding:
    """One office's data for one epoch."""

    micro_batches: int
    tokens: float
    held_out: int  # micro-batches
    chats: int = 0  # the micro-batches that a round of answers teaches again
    rated: int = 0  # those with feedback
    prose: float = 1  # its share


def plan_job(
    job: Job,
    tokens: int | None = None,
    office_cores: int | None = None,
    hours: Hours | None = None,
    *,
    chats: float = 0,
    away: float = 0,
    server_speed: float | None = None,
) -> Plan:
    """`tokens` stands in for the data: one epoch of all the offices, of which a share are `chats`.

    Each office is `away` for a share of the time. `server_speed` is a GPU's, in tokens a second.
    """
    if tokens is None and job.local.data is None:
        tokens = job.train.expected_tokens or None
    if tokens is None and job.local.data is None:
        raise UserError("the job names no data. Set local.data, or give its size with --tokens.")
    if tokens is None and chats:
        raise UserError("the chats in local.data are counted. Leave out --chats, or add --tokens.")
    here, wanted = usable_cores(), job.local.server_cores
    cores = plan_cores(replace(job.local, server_cores=wanted and min(wanted, len(here))), here)
    device = "cuda" if server_speed else job.local.device
    if device != "cpu":
        wanted = None  # a GPU's pace does not follow the cores
    if device != "cpu" and not server_speed:
        _require_gpu()
    of_server = Cores(wanted or len(cores.servers[0]), len(cores.servers[0]))
    bench = Bench(device, cores.servers[0], of_server, server_speed)  # it forks: before any thread
    model = base_folder(job := with_start(job))
    job = checked_with_start(model, job)
    base = Base(model, job)
    holdings = _counted(job, model) if tokens is None else _dealt(job, tokens, chats)
    links, holdings = among(job, draw_links(job, list(holdings))), among(job, holdings)
    require_room_for_anchors(job, describe(model, job), len(holdings), job.local.servers)
    if job.local.shaper == "none":
        links = dict.fromkeys(links, LinkSettings(10_000, 0.1, 0))
    office_cores = office_cores or cores.client_threads(len(holdings))
    of_office = Cores(office_cores, min(office_cores, len(here)))
    measured, office, server = bench.office_speed(model, job, of_office), Speed(), Speed()
    if has_choice(job, base.width, len(base.layers)):
        office, server = measured, bench.server_speed(model, job)
    profiles = [_profile(name, holdings[name], links[name], office) for name in holdings]
    facts = gathered_facts(base, job, profiles, len(profiles), [server], job.local.servers)
    most_trips = max(each.micro_batches for each in holdings.values())
    forecasts = []
    for asked in _both_modes(job):
        resolved = resolve(choose_cut(asked, facts), facts)
        timed, depths = _depths(resolved, holdings, facts)
        timing = bench.time(model, timed, of_office)
        found = forecast(resolved, timing, holdings, links, depths, away)
        if hours:
            now = time.time()
            found.calendar_seconds = hours.end_of(found.seconds, now) - now
        found.server = server_needs(resolved, base, timing, found)
        found.largest_office = office_needs(resolved, base, measured, most_trips, found)
        forecasts.append(found)
    # Names are looked for in a chat's questions too, which `tokens` leaves out.
    names = most_trips * trip_tokens(job) if job.local.pseudonymise else 0
    finding_names = names / (NAMES_TOKENS_A_CORE_SECOND * office_cores)
    cores_used = of_server.wanted, office_cores, of_server.timed, of_office.timed
    rounds = resolved.train.most_rounds, sum(_lessons(holdings).values())
    a_round = _round_seconds(resolved, timing, holdings, links, depths)  # alike in lockstep
    return Plan(*cores_used, finding_names, forecasts, *rounds, a_round)


def _require_gpu() -> None:
    try:
        require_gpu()
    except UserError as error:
        raise UserError(f"{error} To plan with no GPU here, give --server-speed.") from None


def _lessons(holdings: dict[str, Holding]) -> dict[str, int]:
    """Sizes them for chats that are all wrong. Few chats leave their micro-batches nearly empty."""
    chats = {name: each.chats for name, each in holdings.items() if each.chats}
    passes = {name: FACT_PASSES if own > FEWEST_MICRO_BATCHES else 1 for name, own in chats.items()}
    return {name: max(SHORT_LESSON, own * passes[name]) for name, own in chats.items()}


def _round_seconds(
    job: Job,
    timing: Timing,
    holdings: dict[str, Holding],
    links: dict[str, LinkSettings],
    depths: dict[str, Depth],
) -> float:
    """For a round in which all of every office's chats are wrong: see `leader/round_crew.py`."""
    sizes = _lessons(holdings)
    pupils = {name: Holding(size, size, 0) for name, size in sizes.items()}
    if not (pupils and job.train.most_rounds):
        return 0
    whole = replace(job.train, epochs=1, max_tokens=None, max_seconds=None, max_lag=0)
    batch = round(batch_of_round(job, sum(sizes.values())))
    small = replace(job, train=replace(whole, batch=batch))
    own, share = timing.machines, timing.round_share
    own = dataclasses.replace(own, step=share * own.step, step_work=share * own.step_work)
    timing = dataclasses.replace(timing, machines=own)
    model, scale = _run_model(
        small, _with_anchors(small, timing, MOST_ANCHORED), pupils, links, depths
    )
    return model.seconds + (scale - 1) * model.clock.now


def _with_anchors(job: Job, timing: Timing, idle: float) -> Timing:
    """Charges the trips' passes for the anchors of `idle` times as much text as is being taught."""
    batch, servers = job.train.batch or 1, job.local.servers
    anchors = passes_a_version(batch * min(MOST_ANCHORED, idle), batch, servers)
    slowness = (1 + ANCHOR_COST * anchors / batch,) * servers
    return dataclasses.replace(
        timing, machines=dataclasses.replace(timing.machines, slowness=slowness)
    )


def forecast(
    job: Job,
    timing: Timing,
    holdings: dict[str, Holding],
    links: dict[str, LinkSettings],
    depths: dict[str, Depth] | None = None,
    away: float = 0,
) -> Forecast:
    if away and job.train.has_anchors:
        timing = _with_anchors(job, timing, away / (1 - away))
    model, scale = _run_model(job, timing, holdings, links, depths or {})
    machines, offices = timing.machines, dict(zip(holdings, model.offices, strict=True))
    slowest = max(offices, key=lambda n: offices[n].done * max(_stages(model, offices[n]).values()))
    stages = _stages(model, offices[slowest])
    lanes, lasted = machines.costs.lanes * job.local.servers, model.clock.now
    busy = model.lane_seconds / (lasted * lanes)
    office_busy = offices[slowest].done * max(stages.values()) / lasted
    waits = {wait: seconds / lasted for wait, seconds in model.waits.items()}
    tier_busy = busy + waits.get("exchange between servers", 0)
    bottleneck = "servers" if busy > office_busy else max(stages, key=stages.__getitem__)
    if busy > BUSY_SERVERS or office_busy < max(busy, IDLE_OFFICE):
        bottleneck = tier_bottleneck(busy > BUSY_SERVERS, [waits]) or bottleneck

    seconds = model.seconds + (scale - 1) * lasted
    checkpoints = _checkpoints(job, timing, model, scale)
    scorings = min(checkpoints, _scorings(job, timing, model, seconds))
    traffic, busiest, scored, merge_bytes = [], 0.0, 0.0, 0.0
    for name, office in offices.items():
        trips, holding, sizes = scale * office.done, holdings[name], office.sizes
        held_out = min(holding.held_out, job.train.scored_batches)
        between = scorings * held_out
        sent, received = (scale * each for each in _merge_bytes(model, office))
        scored, merge_bytes = scored + between, merge_bytes + sent + received
        up = trips * (sizes[0] + sizes[2]) + sent + between * timing.evaluation_bytes
        down = trips * (sizes[1] + sizes[3]) + received + between * timing.evaluation_bytes
        busiest = max(busiest, _carrying(office.link, max(up, down)))
        at_both_ends = 2 * held_out * timing.evaluation_bytes
        up, down = up + at_both_ends, down + at_both_ends + office.depth.block * timing.block_bytes
        tokens = trips * holding.tokens / holding.micro_batches
        traffic.append(Traffic(name, office.link, round(tokens), round(up), round(down)))
    seconds = max(busiest, seconds + busy * scored * machines.forward.of(1) / lanes)
    alone = [scale * each.done * _pace(model, each) for each in model.offices]
    versions, needed = scale * model.leader.version, max(alone)
    if not job.train.bound:  # an office sends at most a window in each version
        windows = max(each.done / each.core.train.most_in_flight for each in model.offices)
        needed = max(needed, seconds * min(1, windows / max(1, model.leader.version)))
    if away and needed / (1 - away) > seconds:  # an office cannot make up for its absences
        seconds, bottleneck = needed / (1 - away), max(stages, key=stages.__getitem__)
    if job.train.max_seconds and seconds > job.train.max_seconds:
        traffic = [each.scaled(job.train.max_seconds / seconds) for each in traffic]
        merge_bytes *= job.train.max_seconds / seconds
        versions *= job.train.max_seconds / seconds
        seconds = job.train.max_seconds
    traffic = [_with_link_timed(x, machines.sizes, holdings[x.name]) for x in traffic]
    trained = [each.tokens for each in traffic]
    whole = [job.train.epochs * each.tokens for each in holdings.values()]
    deadlines = []
    if not job.train.has_limit:
        alone = [each / (1 - away) for each in alone]
        by_tier = seconds * min(1, tier_busy)
        longest = seconds / max(by_tier, *alone)  # the model knows the whole better than its parts
        alone, by_tier = [each * longest for each in alone], by_tier * longest
        deadlines = [_deadline(share * seconds, whole, alone, by_tier) for share in DEADLINES]
    chosen, by_office = keys_and_rest(choices(job))
    return Forecast(
        mode=job.train.mode,
        chosen=chosen,
        by_office=by_office,
        seconds=seconds,
        tokens=sum(trained),
        share=min(1, sum(trained) / sum(whole)),
        offices_cut_short=_cut_short(trained, whole),
        tokens_per_second=sum(trained) / seconds,
        bottleneck=bottleneck,
        slowest_office=slowest,
        server_busy_share=busy,
        client_seconds=sum(machines.client),
        server_seconds=model.lane_seconds / machines.costs.lanes / max(1, model.done),
        merge_bytes=round(merge_bytes),
        deadlines=deadlines,
        offices=traffic,
        tier_bytes=round(versions * timing.exchange_bytes + checkpoints * _copied(job, timing)),
    )


def _with_link_timed(traffic: Traffic, sizes: Sequence[int], holding: Holding) -> Traffic:
    if (rtt := traffic.link.rtt_ms / 1000) < NEARBY_SECONDS:
        return traffic
    most = most_timed_bytes(sizes[0] + sizes[2], holding.micro_batches)
    timed = bytes_carried(most, 1 / _carrying(traffic.link, 1), rtt)
    return replace(
        traffic, bytes_up=traffic.bytes_up + timed, bytes_down=traffic.bytes_down + timed
    )


def _deadline(seconds: float, whole: list[float], alone: list[float], by_tier: float) -> Deadline:
    """`alone` is the time that each office needs for its tokens, and `by_tier` the servers'."""
    able = [x * seconds / max(seconds, needs) for x, needs in zip(whole, alone, strict=True)]
    most, low, high = sum(whole) * seconds / by_tier, 0.0, 1.0
    for _ in range(BISECTIONS):  # busy servers give every office the same share of its text
        level = (low + high) / 2
        trained = [min(level * tokens, each) for tokens, each in zip(whole, able, strict=True)]
        low, high = (level, high) if sum(trained) <= most else (low, level)
    return Deadline(seconds, sum(trained) / sum(whole), _cut_short(trained, whole))


def _cut_short(trained: Sequence[float], whole: Sequence[float]) -> int:
    return sum(part < NEARLY_ALL * tokens for part, tokens in zip(trained, whole, strict=True))


def _both_modes(job: Job) -> list[Job]:
    """The job's window belongs to its own mode. The other mode derives one."""
    train = job.train
    return [
        replace(job, train=replace(train, mode=mode, window=train.window if own else None))
        for mode, own in (("sync", train.mode == "sync"), ("async", train.mode == "async"))
    ]


def _depths(job: Job, holdings: dict[str, Holding], facts: Facts) -> tuple[Job, dict[str, Depth]]:
    """Where each office has its own cut: the job to time, at their mean, and what each costs."""
    if not job.model.cuts:
        return job, {}
    cuts = {name: job.cut_of(name) for name in holdings}
    trips = [each.micro_batches for each in holdings.values()]
    mean = round(fmean([each.layers for each in cuts.values()], trips))

    def seconds(speed: Speed, layers: int) -> float:
        return speed.fixed_seconds + layers * speed.layer_seconds or layers

    def depth(cut: int) -> Depth:
        office, server = facts.offices[0].speed, facts.servers[0]
        served = seconds(server, facts.layers - cut) / seconds(server, facts.layers - mean)
        return Depth(seconds(office, cut) / seconds(office, mean), served, cut / mean)

    timed = replace(job, model=replace(job.model, client_layers=mean, cuts=None))
    return timed, {name: depth(own.layers) for name, own in cuts.items()}


def _profile(name: str, holding: Holding, link: LinkSettings, speed: Speed) -> OfficeProfile:
    """What that office would report."""
    rtt = link.rtt_ms / 1000
    rate = 0 if rtt < NEARBY_SECONDS else 1 / _carrying(link, 1)
    size, tokens = holding.micro_batches, holding.tokens
    return OfficeProfile(size, speed, rate, rtt, name, tokens, prose=holding.prose)


def _counted(job: Job, model: Path) -> dict[str, Holding]:
    holdings, is_new = {}, {}
    with TemporaryDirectory(prefix="splitlap-plan-") as scratch:
        offices, nodes = prepare_offices(job, Path(scratch)), Path(scratch, "nodes")
        inherit_all(job, nodes)
        model = taught_folder(job, "", model, Path(scratch, "text"))
        for name, data in offices.items():
            # Pseudonyms take hours to find, and hardly change the count.
            own, options = job.for_client(name), Options(privacy=KEEP_NAMES, keep=False)
            text = open_snapshot(data, nodes / name, model, own, options)
            (per_epoch, tokens, prose), chats = text.measure(), text.manifest.chats
            rated = text.has_feedback and sum(bool(text.feedback(0, x)) for x in range(per_epoch))
            holdings[name] = Holding(
                per_epoch or 1, tokens, text.held_out, chats, int(rated), prose
            )
            is_new[name] = tokens and text.report.has_new_text
    if not any(among(job, is_new).values()):
        raise UserError(NO_NEW_TEXT)
    return holdings


def _dealt(job: Job, tokens: int, chats: float) -> dict[str, Holding]:
    weights = [(n + 1) ** -job.local.skew for n in range(job.local.clients or DEFAULT_CLIENTS)]
    unit, size = tokens / sum(weights), job.train.micro_batch * job.train.length

    def holding(own: float) -> Holding:
        trips = math.ceil(own / size)
        return Holding(trips, own, job.train.scored_batches, math.ceil(chats * trips))

    return {f"client-{n}": holding(unit * weight) for n, weight in enumerate(weights)}


def _run_model(
    job: Job,
    timing: Timing,
    holdings: dict[str, Holding],
    links: dict[str, LinkSettings],
    depths: dict[str, Depth],
) -> tuple[Model, float]:
    """Also returns how many times larger the job is than its model."""
    train, machines = job.train, timing.machines
    trips = train.epochs * sum(each.micro_batches for each in holdings.values())
    tokens = train.epochs * sum(each.tokens for each in holdings.values())
    goal = trips * min(1, (train.max_tokens or tokens) / tokens)
    most = max(MODELLED_TRIPS, MODELLED_TRIPS_AN_OFFICE * len(holdings))
    if train.max_seconds:  # no tier is faster than its backward passes
        capacity = job.local.servers * machines.costs.lanes / machines.backward.each
        goal = min(goal, train.max_seconds * capacity)
    scale = max(1, goal / most)
    offices = [
        Share(
            name,
            max(1, round(train.epochs * each.micro_batches / scale)),
            links[name],
            _with_references(depths.get(name, Depth()), each, timing),
        )
        for name, each in holdings.items()
    ]
    modelled = min(math.ceil(goal / scale), sum(each.trips for each in offices))
    in_miniature = replace(
        train,
        epochs=1,
        max_tokens=train.max_tokens and modelled * train.micro_batch * train.length,
        max_seconds=train.max_seconds and train.max_seconds / scale,
    )
    model = Model(replace(job, train=in_miniature), machines, offices)
    model.run()
    return model, goal / modelled


def _with_references(depth: Depth, holding: Holding, timing: Timing) -> Depth:
    """A trip of feedback also runs on the starting model, and both outputs return finely coded."""
    share = holding.rated / holding.micro_batches
    longer, fine = 1 + REFERENCE_COST * share, round(share * timing.evaluation_bytes)
    return Depth(longer * depth.client, longer * depth.server, depth.block, (fine, 2 * fine, 0, 0))


def _merge_bytes(model: Model, office: Office) -> tuple[float, float]:
    """Up and down. An office gets every merge's news, or a whole block with each trip if less.

    Counting what the model sent would miss most of that for an office that has only a few trips.
    """
    machines, merges = model.machines, model.leader.merges
    one = office.depth.block * machines.costs.contribution_bytes
    news = machines.news_share * min(merges, office.done * machines.news_a_block)
    return one * min(merges, office.done), one * news


def _stages(model: Model, office: Office) -> dict[Stage, float]:
    """Seconds for one micro-batch, with its share of the merges."""
    sizes, link = office.sizes, office.link
    up, down = (each / max(1, office.done) for each in _merge_bytes(model, office))
    return {
        "client compute": sum(office.seconds),
        "upload": _carrying(link, sizes[0] + sizes[2] + up),
        "download": _carrying(link, sizes[1] + sizes[3] + down),
        "round trips": 2 * link.rtt_ms / 1000 / office.core.train.most_in_flight,
    }


def _pace(model: Model, office: Office) -> float:
    """Seconds between the trips of an office that nothing holds back.

    A small office is sent far more news for each trip while it is paced, so merges are left out.
    """
    sizes, link, machines = office.sizes, office.link, model.machines
    up, down = (_carrying(link, sizes[n] + sizes[n + 2]) for n in (0, 1))
    own, depth = sum(office.seconds), office.depth.server
    serving = depth * (machines.forward.of(1) + machines.backward.of(1))
    trip = own + up + down + 2 * link.rtt_ms / 1000 + serving
    by_tier = depth * machines.pace / len(model.servers)
    return max(own, up, down, by_tier, trip / office.core.train.most_in_flight)


def _carrying(link: LinkSettings, size: float) -> float:
    return 8 * size * (1 + HEADER_BYTES / SEGMENT_BYTES) / (link.mbps * 1e6)


def _copied(job: Job, timing: Timing) -> float:
    """Returns the bytes that a server sends for a checkpoint: its state to all, and the copies."""
    others = job.local.servers - 1
    return timing.checkpoint_bytes * (2 / 3 * others + min(2, others)) / job.local.servers


def _checkpoints(job: Job, timing: Timing, model: Model, scale: float) -> float:
    """How many come before the last. Training does not wait for them."""
    copies, settings = min(2, job.local.servers - 1), job.checkpoint
    each = 8 * timing.checkpoint_bytes * copies / job.local.tier_mbps / 1e6 + COMMIT_SECONDS
    by_versions = scale * model.leader.version / (settings.every_versions or math.inf)
    if settings.every_versions and not settings.every_seconds:
        return math.floor(by_versions)
    return math.floor(max(by_versions, scale * model.seconds / interval(settings, each)))


def _scorings(job: Job, timing: Timing, model: Model, seconds: float) -> float:
    """Between the first and the last, if checkpoints come often enough."""
    lanes = model.machines.costs.lanes * job.local.servers
    each = model.machines.forward.of(1) * math.ceil(len(model.offices) / lanes) + max(
        2 * _carrying(office.link, timing.evaluation_bytes) + office.link.rtt_ms / 1000
        for office in model.offices
    )
    each *= job.train.scored_batches
    gap = min(GAP_FOR_EACH_SECOND_TAKEN * each, seconds / POINTS_A_JOB)
    return seconds // max(LEAST_EVALUATION_GAP_SECONDS, LEAST_GAP_FOR_EACH_SECOND_TAKEN * each, gap)
