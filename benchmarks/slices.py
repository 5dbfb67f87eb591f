"""The pace, the lanes' busy share and the ages in a slice of a run, from its servers' logs.

A slice begins when the first scoring has ended, and ends with the last trip that is taken in, since
the pipeline only drains after that. Only events that release 0.2 also logs are read.
"""

import math
from collections import Counter, defaultdict
from collections.abc import Iterator
from pathlib import Path
from statistics import fmean
from typing import Any

from benchmarks.bench import Figures
from benchmarks.results import Measure
from benchmarks.runs import events
from splitlap.errors import RunError

Event = dict[str, Any]


class Slice:
    def __init__(self, folder: Path) -> None:
        self._logged: dict[str, list[Event]] = defaultdict(list)
        for event in sorted(events(folder, "server-*"), key=lambda event: event["time"]):
            if event.get("side", "server") == "server":
                self._logged[event["event"]].append(event)
        firsts = self._logged["apply"][:1] + self._logged["evaluate"][:1]
        self.begin = max((event["time"] for event in firsts), default=math.inf)
        self.end = max((event["time"] for event in self._logged["accept"]), default=0)
        if not self._within("apply", self.begin, self.end):
            raise RunError(f"{folder} has no trip after its first scoring. Let it run longer.")

    def figures(self, begin: float | None = None, end: float | None = None) -> dict[str, Any]:
        """Measures the slice, or a part of it. A rollback is charged to the part that it is in."""
        begin, end = begin or self.begin, end or self.end
        trips, undone = self._within("apply", begin, end), self._undone(begin, end)
        counts = Counter(trip["client"] for trip in trips)
        counts.subtract(trip["client"] for trip in undone)
        ages = [trip["applied_at"] - trip["computed_at"] for trip in trips]
        loads = self._within("load", begin, end)
        return {
            "slice_seconds": end - begin,
            "trips_a_second": counts.total() / (end - begin),
            "office_paces": {office: count / (end - begin) for office, count in counts.items()},
            "undone": len(undone),
            "lanes_busy": _mean([load["busy_share"] for load in loads]),
            "mean_age": _mean(ages),
            "fresh_share": _mean([age == 0 for age in ages]),
            "oldest": max(ages, default=None),
        }

    def _within(self, kind: str, begin: float, end: float) -> list[Event]:
        return [event for event in self._logged[kind] if begin < event["time"] <= end]

    def _undone(self, begin: float, end: float) -> list[Event]:
        """The trips past the version from which the next generation resumed."""
        starts = {resume["generation"]: resume for resume in reversed(self._logged["resume"])}
        undone = []
        for trip in self._logged["apply"]:
            if later := [number for number in starts if number > trip["generation"]]:
                start = starts[min(later)]
                if begin < start["time"] <= end and trip["applied_at"] >= start["version"]:
                    undone.append(trip)
        return undone


def _mean(values: list[Any]) -> float | None:
    return fmean(values) if values else None


def slice_measures(arm: str, run: Figures) -> Iterator[Measure]:
    yield Measure(f"{arm}: audit's violations", run["violations"], most=0)
    yield Measure(f"{arm}: first update", run["start_up_seconds"], "s")
    yield Measure(f"{arm}: a server's memory", run["peak_server_rss_mib"], "MiB")
    yield Measure(f"{arm}: slice", run["slice_seconds"], "s")
    yield Measure(f"{arm}: pace", run["trips_a_second"], "trips/s")
    yield Measure(f"{arm}: lanes busy", run["lanes_busy"], "%")
    yield Measure(f"{arm}: trips of age 0", run["fresh_share"], "%")
    yield Measure(f"{arm}: mean age", run["mean_age"], "versions")
    yield Measure(f"{arm}: highest age", run["oldest"])
