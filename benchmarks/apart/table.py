"""Where a run's time went, as Markdown. journal/where-the-time-goes.md has the main job's."""

from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator, Sequence
from itertools import pairwise
from pathlib import Path
from statistics import fmean, median
from typing import NamedTuple

import numpy as np

from benchmarks.apart.phases import STEP_PARTS, Phase, phases, why_last
from benchmarks.apart.record import Event, Record
from benchmarks.slices import undone_among

Row = Sequence[object]
SHORTEST_STRETCH = 0.1  # of the longest
SHARES = ("computing", "sending", "on disk", "stolen", "waiting")
STAGES = (  # of a traced trip, each by the moment at which it ends
    "forward",
    "sent1",
    "got2",
    "loss",
    "sent3",
    "got4",
    "backward",
)


class Stretch(NamedTuple):
    """Training with no change of servers or offices."""

    begin: float
    end: float
    servers: int
    away: int


def table(folder: Path) -> str:
    run = Record(folder)
    stretches = list(_stretches(run))
    longest = max(each.end - each.begin for each in stretches)
    stretches = [x for x in stretches if x.end - x.begin >= SHORTEST_STRETCH * longest]
    best = max((each.servers, -each.away) for each in stretches)
    calm = [(x.begin, x.end) for x in stretches if (x.servers, -x.away) == best]
    parts = (
        _limit(run, calm),
        _paces(run, stretches),
        _generations(run),
        _phases(run),
        _steps(run, calm),
        _round_steps(run),
        _trips(run, calm),
        _cores(run, calm),
        _servers(run, calm),
    )
    return "\n\n".join(_markdown(*part) for part in parts)


def _markdown(head: Row, *rows: Row) -> str:
    lines = ["| " + " | ".join(map(str, row)) + " |" for row in (head, *rows)]
    return "\n".join([lines[0], "|---" * len(head) + "|", *lines[1:]])


def _during(
    run: Record, kind: str, spans: Iterable[tuple[float, float]], **given: object
) -> list[Event]:
    return [event for span in spans for event in run.events(kind, *span, **given)]


def _stretches(run: Record) -> Iterator[Stretch]:
    """Each runs from a generation's first update or a fault, to the next fault or its last trip."""
    scored = min((x["time"] for x in run.events("server evaluate")), default=0)
    last = run.directed.get("stopped", run.directed["ended"])
    for generation in sorted({x["generation"] for x in run.events("server apply")}):
        begin = max(scored, run.events("server apply", generation=generation)[0]["time"])
        end = min(last, run.events("server accept", generation=generation)[-1]["time"])
        servers = len(run.events("server resume", generation=generation))
        faults = sorted(x["time"] for x in run.faults if begin < x["time"] < end)
        for since, until in pairwise([begin, *faults, end]):
            if since < until:
                states = {x["nodes"][0]: x["event"] for x in run.faults if x["time"] <= since}
                away = sum(states.get(office) == "begin" for office in run.offices)
                yield Stretch(since, until, servers, away)


def _limit(run: Record, calm: list[tuple[float, float]]) -> Iterator[Row]:
    peaks = [run.machines[host].peak for host in {run.hosts[name] for name in run.servers}]
    most = sum(filter(None, peaks)) / run.directed["multiply_adds"] if all(peaks) else np.nan
    ended = run.directed.get("exported") or run.directed.get("finished") or run.directed["ended"]
    spans = {"the whole run": [(run.started, ended)], "training, all present": calm}
    yield "", "seconds", "trips", "trips/s", "the limit, s", "times the limit"
    for name, own in spans.items():
        seconds, trips = sum(b - a for a, b in own), len(_during(run, "server apply", own))
        figures = f"{trips / seconds:.1f}", f"{trips / most:.0f}", f"{seconds * most / trips:.2f}"
        yield name, f"{seconds:.0f}", trips, *figures
    counted = f"{run.directed['multiply_adds'] / 1e9:,.0f} G multiply-adds a trip"
    yield f"the limit: {counted}, at the servers' peak", "", "", f"{most:.1f}", "", ""


def _trip_seconds(run: Record) -> Iterator[tuple[float, float, bool]]:
    """Yields when an office's backward pass ended, and the time since the trip first arrived.

    The last value says whether the office had ended that trip before, so that it was undone.
    """
    arrived: dict[tuple[str, int, int], float] = {}
    for trip in run.events("server accept"):
        arrived.setdefault((trip["client"], trip["epoch"], trip["index"]), trip["time"])
    ended = set()
    for trip in run.events("office apply"):
        if (key := (trip["client"], trip["epoch"], trip["index"])) in arrived:
            yield trip["time"], trip["time"] - arrived[key], key in ended
            ended.add(key)


def _typical_and_slowest(seconds: list[float]) -> list[str]:
    return [f"{each:.2f}" for each in np.quantile(seconds or [np.nan], [0.5, 0.99])]


def _paces(run: Record, stretches: list[Stretch]) -> Iterator[Row]:
    yield (
        "from, s",
        "to",
        "servers",
        "offices away",
        "trips/s",
        "anchors/s",
        "lanes busy",
        "a trip, s",
        "slowest 1%",
        "trips done again",
        "the others, s",
        "slowest 1%",
    )
    timed = list(_trip_seconds(run))
    for begin, end, servers, away in stretches:
        trips = [(seconds, is_again) for at, seconds, is_again in timed if begin <= at <= end]
        others = [seconds for seconds, is_again in trips if not is_again]
        counts = (len(run.events(f"server {x}", begin, end)) for x in ("apply", "anchor"))
        busy = fmean([x["busy_share"] for x in run.events("server load", begin, end)] or [np.nan])
        yield (
            *(f"{at - run.started:.0f}" for at in (begin, end)),
            servers,
            away,
            *(f"{count / (end - begin):.1f}" for count in counts),
            f"{busy:.0%}",
            *_typical_and_slowest([seconds for seconds, _ in trips]),
            len(trips) - len(others),
            *_typical_and_slowest(others),
        )


def _generations(run: Record) -> Iterator[Row]:
    yield "generation", "from, s", "servers", "no trip before it for, s", "trips", "undone later"
    resumes, last = run.events("server resume"), None
    for generation in sorted({x["generation"] for x in resumes}):
        own = run.events("server resume", generation=generation)
        trips = run.events("server apply", generation=generation)
        gap = f"{trips[0]['time'] - last:.0f}" if trips and last else ""
        last = trips[-1]["time"] if trips else last
        undone = len(undone_among(trips, resumes))
        yield generation, f"{own[0]['time'] - run.started:.0f}", len(own), gap, len(trips), undone


def _phases(run: Record) -> Iterator[Row]:
    """The shares are of the cores' time, until 90% had finished."""
    named: defaultdict[str, list[Phase]] = defaultdict(list)
    for phase in phases(run):
        named[phase.name].append(phase)
    yield "phase", "50%, s", "90%", "last", *SHARES, "why the last was last"
    for name, each in named.items():
        times = (median(x.until(share) for x in each) for share in (0.5, 0.9, 1))
        spans = [(x.began, x.began + x.until(0.9)) for x in each]
        shares = run.use(each[0].finished, spans).shares()
        reasons = Counter(f"{x.last}: {why}" for x in each if (why := why_last(run, x)))
        told = (f"{why} ({n})" if len(each) > 1 else why for why, n in reasons.most_common(2))
        yield (
            f"{name} (median of {len(each)})" if len(each) > 1 else name,
            *(f"{seconds:.1f}" for seconds in times),
            *(f"{shares[key]:.0%}" for key in SHARES),
            "; ".join(told),
        )


def _steps(run: Record, calm: list[tuple[float, float]]) -> Iterator[Row]:
    yield "a step's seconds", *STEP_PARTS
    steps = _during(run, "server step", calm, side="server")
    parts = [_typical_and_slowest([x.get(f"{y}_seconds", 0) for x in steps]) for y in STEP_PARTS]
    yield "typical", *(each[0] for each in parts)
    yield "slowest 1%", *(each[1] for each in parts)


def _round_steps(run: Record) -> Iterator[Row]:
    """The seconds are from one step to the next, and then the typical step's parts."""
    head = "steps", "trips a step", "anchors a step", "typical, s", "slowest 1%", "mean"
    yield "a round's generation", *head, *STEP_PARTS
    for generation in sorted({x["generation"] for x in run.events("server round")}):
        steps = run.events("server step", side="server", generation=generation)
        ends = sorted({x["number"]: x["time"] for x in steps}.values())
        if gaps := [later - earlier for earlier, later in pairwise(ends)]:
            counts = (run.events(f"server {x}", generation=generation) for x in ("apply", "anchor"))
            yield (
                generation,
                len(ends),
                *(f"{len(each) / len(ends):.1f}" for each in counts),
                *_typical_and_slowest(gaps),
                f"{fmean(gaps):.2f}",
                *(f"{median(x.get(f'{y}_seconds', 0) for x in steps):.2f}" for y in STEP_PARTS),
            )


def _trips(run: Record, calm: list[tuple[float, float]]) -> Iterator[Row]:
    """Only offices that make many trips trace any."""
    traces = (x["trace"] for x in _during(run, "office trip", calm))
    moments = [np.hstack([x[stage] for stage in STAGES]) for x in traces if x.keys() >= {*STAGES}]
    gaps = np.diff(np.array(moments).reshape(-1, 10))
    stages = {
        "the office computes": [0, 4, 8],
        "waits for its own cores": [3, 7],
        "hands its tensors to the link": [1, 5],
        "waits for the server's forward pass": [2],
        "waits for its backward pass": [6],
    }
    yield f"{len(gaps)} traced trips", "typical, s", "slowest 1%", "share"
    for name, columns in stages.items():
        seconds = gaps[:, columns].sum(1)
        share = seconds.sum() / (gaps.sum() or 1)
        yield name, *_typical_and_slowest(seconds.tolist()), f"{share:.0%}"


def _cores(run: Record, calm: list[tuple[float, float]]) -> Iterator[Row]:
    yield "in training, all present", "the cores' time", "Mbit/s out; in", "disk busy"
    for role, nodes in ("servers", run.servers), ("offices' machines", run.offices):
        use = run.use(nodes, calm)
        cores = (f"{name} {x:.1%}" for name, x in use.cores().most_common() if x >= 0.001)
        rates = (f"{8e-6 * use.a_second(key):.0f}" for key in ("sent", "received"))
        yield role, ", ".join(cores), "; ".join(rates), f"{use.a_second('disk'):.0%}"
    loads = _during(run, "server load", calm)
    causes = sorted({key for load in loads for key in load if key.startswith("waits_")})
    waits = (f"{x.removeprefix('waits_')} {fmean(y.get(x, 0) for y in loads):.1%}" for x in causes)
    yield "what lanes wait for", ", ".join(waits), "", ""


def _servers(run: Record, calm: list[tuple[float, float]]) -> Iterator[Row]:
    yield "server", "peak, T/s", "s a trip", "trips", "lent", "lanes busy", *SHARES, "GiB"
    for name in sorted(run.servers, key=run.slowness):
        machine, loads = run.machines[run.hosts[name]], _during(run, "server load", calm, node=name)
        trips, shares = (
            _during(run, "server apply", calm, node=name),
            run.use([name], calm).shares(),
        )
        yield (
            name,
            f"{(machine.peak or np.nan) / 1e12:.2f}",
            f"{run.paces.get(name, np.nan):.2f}",
            len(trips),
            sum("lender" in trip for trip in trips),
            f"{fmean([x['busy_share'] for x in loads] or [0]):.0%}",
            *(f"{shares[key]:.0%}" for key in SHARES),
            f"{max(sample.rss_bytes for sample in machine.samples) / 2**30:.1f}",
        )
