"""The pace, the lanes' busy share and the ages in a slice of a run, from its servers' logs.

A slice begins when the first scoring has ended, and ends with `stop` or with the last trip that is
taken in, since the pipeline only drains after that. Release 0.2 logs the same events.
"""

import math
from collections import Counter, defaultdict
from collections.abc import Iterator
from itertools import pairwise
from pathlib import Path
from statistics import fmean
from typing import Any

from benchmarks.bench import Figures
from benchmarks.results import Measure
from benchmarks.runs import events, fault_events
from splitlap.errors import RunError

Event = dict[str, Any]
FEWEST_TIMED_TRIPS = 50  # that an office is due in a slice, or its pace is mostly chance


class Slice:
    def __init__(self, folder: Path, stopped: float = math.inf) -> None:
        self._logged: dict[str, list[Event]] = defaultdict(list)
        for event in sorted(events(folder, "server-*"), key=lambda event: event["time"]):
            if event.get("side", "server") == "server":
                self._logged[event["event"]].append(event)
        firsts = self._logged["apply"][:1] + self._logged["evaluate"][:1]
        self.begin = max((event["time"] for event in firsts), default=math.inf)
        self.end = min(stopped, max((x["time"] for x in self._logged["accept"]), default=0))
        if not self._within("apply", self.begin, self.end):
            raise RunError(f"{folder} has no trip after its first scoring. Let it run longer.")
        faults = (x["time"] for x in fault_events(folder) if x["event"] == "begin")
        self._first_fault = min(faults, default=math.inf)

    def figures(self) -> dict[str, Any]:
        """Those under `steady` are from when the whole tier had stepped once.

        The first fault, if there is one, parts those under `before` from those under `after`.
        """
        steps = [x for x in self._logged["step"] if x["time"] < self.end]
        first = max(steps, key=lambda step: step["servers"], default={"time": self.begin})
        steady = max(self.begin, first["time"])
        figures = self._figures(self.begin, self.end) | {"steady": self._figures(steady, self.end)}
        if self.begin < self._first_fault < self.end:
            begin = steady if steady < self._first_fault else self.begin
            figures["before"] = self._figures(begin, self._first_fault)
            figures["after"] = self._figures(self._first_fault, self.end)
        return figures

    def _figures(self, begin: float, end: float) -> dict[str, Any]:
        middle = (begin + end) / 2
        trips, loads = (self._within(kind, begin, end) for kind in ("apply", "load"))
        ages = [trip["applied_at"] - trip["computed_at"] for trip in trips]
        undone, times = (
            undone_among(trips, self._logged["resume"]),
            [begin, *(trip["time"] for trip in trips), end],
        )
        saved = Counter(x["client"] for x in trips) - Counter(x["client"] for x in undone)
        return {
            "slice_seconds": end - begin,
            "trips_a_second": saved.total() / (end - begin),
            "office_trips": saved,
            "undone": len(undone),
            # With those that were undone later, to compare with a fault in the second half.
            "first_half_pace": len(self._within("apply", begin, middle)) / (middle - begin),
            "longest_gap": max(later - earlier for earlier, later in pairwise(times)),
            "lanes_busy": _mean([load["busy_share"] for load in loads]),
            "mean_age": _mean(ages),
            "fresh_share": _mean([age == 0 for age in ages]),
            "oldest": max(ages, default=None),
        }

    def _within(self, kind: str, begin: float, end: float) -> list[Event]:
        return [event for event in self._logged[kind] if begin < event["time"] <= end]


def undone_among(trips: list[Event], resumes: list[Event]) -> list[Event]:
    """Picks the trips past a version from which a later generation resumed."""
    starts = {x["generation"]: x.get("salvaged_version", x["version"]) for x in resumes}
    return [
        trip
        for trip in trips
        if any(trip["generation"] < n and trip["applied_at"] >= starts[n] for n in starts)
    ]


def _mean(values: list[Any]) -> float | None:
    return fmean(values) if values else None


def last_office_pace(offices: list[tuple[int, int]], seconds: float) -> float:
    """Returns the job's trips a second, if all offices went through their text as the slowest did.

    Each office is its size, and its trips in those seconds.
    """
    sizes, trips = zip(*offices, strict=True)
    least = min(max(sizes), FEWEST_TIMED_TRIPS * sum(sizes) / max(1, sum(trips)))
    return min(made * sum(sizes) / size / seconds for size, made in offices if size >= least)


def slice_measures(arm: str, run: Figures) -> Iterator[Measure]:
    yield Measure(f"{arm}: audit's violations", run["violations"], most=0)
    yield Measure(f"{arm}: first update", run["start_up_seconds"], "s")
    yield Measure(f"{arm}: a server's memory", run["peak_server_rss_mib"], "MiB")
    yield Measure(f"{arm}: slice", run["slice_seconds"], "s")
    yield Measure(f"{arm}: pace", run["trips_a_second"], "trips/s")
    if steady := run.get("steady"):
        yield Measure(f"{arm}: with the whole tier", steady["slice_seconds"], "s")
        yield Measure(f"{arm}: pace with the whole tier", steady["trips_a_second"], "trips/s")
    yield Measure(f"{arm}: lanes busy", run["lanes_busy"], "%")
    yield Measure(f"{arm}: trips of age 0", run["fresh_share"], "%")
    yield Measure(f"{arm}: mean age", run["mean_age"], "versions")
    yield Measure(f"{arm}: highest age", run["oldest"])
