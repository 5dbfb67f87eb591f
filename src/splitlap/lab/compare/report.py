"""A comparison as one self-contained page, as a picture, and as text for the terminal."""

import base64
import io
from bisect import bisect_left
from collections.abc import Iterator
from itertools import pairwise
from pathlib import Path
from statistics import median, median_low
from typing import NamedTuple

import matplotlib
from matplotlib.figure import Figure
from rich import box
from rich.console import Group, RenderableType
from rich.table import Table
from rich.text import Text

from splitlap.job import Job
from splitlap.lab.compare import plots
from splitlap.lab.compare.history import History, Trip
from splitlap.lab.compare.measures import Comparison
from splitlap.operator.monitoring.words import duration, figure
from splitlap.operator.pages import fill
from splitlap.text import printable

SYNC_TRIPS_SHOWN = 4
MOST_ROWS = 48

SHAPERS = {
    "packet": "Packet shaper: real delay, rate limits and packet loss on every link.",
    "stream": "Stream shaper: delay and rate limits on client links only, where loss is imitated.",
    "none": "No shaper: links are as fast as this machine's loopback.",
}


class Excerpt(NamedTuple):
    office: str
    seconds: float
    trips: dict[str, list[Trip]]


def write_report(
    result: Comparison, jobs: dict[str, Job], histories: dict[str, History], out: Path
) -> None:
    shown = excerpt(histories)
    with matplotlib.rc_context(plots.STYLE):
        losses = plots.losses(result)
        losses.savefig(out / "compare.png", dpi=130)
        pictures = {
            "losses": embedded(losses),
            "ages": embedded(plots.ages(histories, jobs["async"].train.bound)),
            "timeline": shown and embedded(plots.timeline(shown.trips, shown.seconds)),
        }
    page = fill(
        "report.html",
        result=result,
        shaper=SHAPERS[result.shaper],
        headlines=_headlines(result),
        results=_results(result),
        settings=_settings(jobs),
        pictures=pictures,
        office=shown and printable(shown.office),
    )
    (out / "report.html").write_text(page, encoding="utf-8")


def as_text(result: Comparison) -> RenderableType:
    table = Table("", box=box.SIMPLE_HEAD)
    for mode in ("sync", "async"):
        table.add_column(mode, justify="right")
    for row in _results(result):
        table.add_row(*row)
    headlines = Table.grid(padding=(0, 2))
    for label, value, detail in _headlines(result):
        headlines.add_row(label, Text(value, style="bold"), detail)
    notes = (Text(printable(note), style="yellow") for note in result.notes)
    about = Text(f"\n{result.about.describe()}\n{SHAPERS[result.shaper]}")
    return Group(table, headlines, about, *notes)


def excerpt(histories: dict[str, History]) -> Excerpt | None:
    """A few seconds of the office whose sync trips take the median time."""
    sync = histories["sync"].trips
    trip_seconds = [
        (median(trip.backward[1] - trip.forward[0] for trip in sync[office]), office)
        for office in sync.keys() & histories["async"].trips.keys()
    ]
    if not trip_seconds:
        return None
    _, office = median_low(trip_seconds)
    starts = sorted(trip.forward[0] for trip in sync[office])
    steps = [after - before for before, after in pairwise(starts)]
    seconds = SYNC_TRIPS_SHOWN * max(median(steps or [0]), median_low(trip_seconds)[0])
    trips = {mode: _typical(each.trips[office], seconds) for mode, each in histories.items()}
    return Excerpt(office, seconds, trips)


def _typical(trips: list[Trip], seconds: float) -> list[Trip]:
    """Trips are logged in bursts, and a span that runs off a burst's end would look idle."""
    trips = sorted(trips, key=lambda trip: trip.forward)
    starts = [trip.forward[0] for trip in trips]
    counts = [bisect_left(starts, start + seconds) - first for first, start in enumerate(starts)]
    first = counts.index(sorted(counts)[len(counts) * 3 // 4])
    return trips[first : first + min(counts[first], MOST_ROWS)]


def embedded(picture: Figure) -> str:
    svg = io.BytesIO()
    picture.savefig(svg, format="svg")
    return "data:image/svg+xml;base64," + base64.b64encode(svg.getvalue()).decode()


def _headlines(result: Comparison) -> list[tuple[str, str, str]]:
    return [
        (
            "Time to quality",
            figure(result.time_to_quality_speedup, ".2f", "x"),
            "sooner to 99% of sync's final gain",
        ),
        (
            "Throughput",
            figure(result.throughput_speedup, ".2f", "x"),
            "async's saved tokens a second over sync's",
        ),
        ("Gain kept", figure(result.gain_kept, ".1%"), "async's gain over sync's at equal tokens"),
    ]


def _results(result: Comparison) -> list[tuple[str, ...]]:
    runs = (result.sync, result.async_)
    ends = (result.curves.sync[-1], result.curves.async_[-1])
    to_quality = (result.sync_seconds_to_quality, result.async_seconds_to_quality)
    return [
        ("Time to quality", *map(duration, to_quality)),
        ("Time to the first update", *(duration(run.start_up_seconds) for run in runs)),
        ("Time to the last checkpoint", *(duration(end.seconds) for end in ends)),
        ("Saved tokens", *(f"{run.tokens_saved:,}" for run in runs)),
        ("Tokens a second", *(f"{run.tokens_per_second:,.0f}" for run in runs)),
        ("Versions", *(f"{end.version:,}" for end in ends)),
        (f"Held-out loss, from {result.base_loss:.4f}", *(figure(end.loss, ".4f") for end in ends)),
        ("Oldest update applied", *(f"{run.max_age_applied:,}" for run in runs)),
        ("Dropped as stale", *(f"{run.dropped_stale:,}" for run in runs)),
        ("Refused", *(f"{run.refused:,}" for run in runs)),
        ("On the wire", *(f"{run.wire_bytes / 2**20:,.1f} MiB" for run in runs)),
    ]


def _settings(jobs: dict[str, Job]) -> Iterator[tuple[str, ...]]:
    def span(value: float | tuple[float, ...]) -> str:
        return f"{value[0]:g} to {value[-1]:g}" if isinstance(value, tuple) else f"{value:g}"

    def column(job: Job) -> dict[str, object]:
        train, local = job.train, job.local
        links = {
            "Link rate, Mbit/s": span(local.mbps),
            "Round trip, ms": span(local.rtt_ms),
            "Loss, %": span(local.loss_percent),
        }
        return {
            "Layers at an office": job.model.cut,
            "Adapter": f"LoRA of rank {job.model.rank}" if job.model.adapter == "lora" else "full",
            "Optimizer": train.optimizer or "adam",
            "Micro-batches a version": train.batch or "one for each office",
            "Versions a merge": train.merge_every or 1,
            "Window": train.most_in_flight,
            "Staleness bound, K": train.bound,
            "Correction": train.correction if train.bound else "not needed",
            "Learning rate": f"{job.rate:g}, {train.schedule or 'constant'}",
            "Codec": " ".join([job.wire.codec, "/".join(map(str, job.wire.bits or ()))]),
            "Tokens a micro-batch": train.length * train.micro_batch,
            "Servers": local.servers,
            **(links if local.shaper != "none" else {}),
        }

    columns = [column(job) for job in jobs.values()]
    return ((label, *(str(each[label]) for each in columns)) for label in columns[0])
