"""Checks that each step's gradient was the sum of the logged gradients, and of nothing else.

A server's `step` line has a projection of each gradient that it gave to the step, and one of its
own part of the tier's sum. Over all the servers, the two must be equal. The line also has the
weight that the step gave a micro-batch, which must not depend on how many there were.
"""

from collections import Counter, defaultdict
from math import fsum, isclose
from typing import Any

from splitlap.operator.audit.report import Report
from splitlap.operator.audit.spool import Spool
from splitlap.text import counted

STEPS = {"server": "version", "client": "merge"}
WEIGHT_TOLERANCE = 1e-5
MOST_AWAITED = 1000  # steps. Releases up to 0.2.0 logged none, so theirs are never matched


class StepReader:
    """Matches one server's `step` lines with its `apply`, `anchor` and `fold` lines."""

    def __init__(self, server: str, spool: Spool, report: Report) -> None:
        self._server, self._spool, self._report = server, spool, report
        self._generation = 0
        self._awaited: dict[str, Counter[int]] = defaultdict(Counter)  # micro-batches, by step
        self._anchors: Counter[int] = Counter()  # by version
        self._first: dict[str, tuple[int, int]] = {}  # the first step that the log names

    def begin(self, generation: int) -> None:
        """Forgets the gradients that the last generation never stepped with."""
        self._generation = generation
        self._awaited.clear()
        self._anchors.clear()

    def expect(self, generation: int, side: str, number: int, count: int) -> None:
        awaited = self._awaited_in(generation, side)
        self._first.setdefault(side, (generation, number))
        awaited[number] += count
        if len(awaited) > MOST_AWAITED:
            del awaited[next(iter(awaited))]

    def expect_anchor(self, generation: int, version: int) -> None:
        self.expect(generation, "server", version, 0)
        self._anchors[version] += 1

    def take(self, event: dict[str, Any], lacks_oldest: bool, has_holes: bool) -> None:
        generation, side, number = event["generation"], event["side"], event["number"]
        if generation < self._generation:
            return  # its thread outlived the generation, so it was never saved
        awaited = self._awaited_in(generation, side)
        logged = sum(awaited.pop(each) for each in list(awaited) if each <= number)
        is_early = side not in self._first or (generation, number) <= self._first[side]
        is_whole = not (has_holes or (lacks_oldest and is_early))
        where = f"{STEPS[side]} {number} of generation {generation}"
        if logged != event["count"] and is_whole:
            summed = counted(event["count"], "gradient")
            message = f"{self._server} gave {summed} to {where}, and logged {logged:,}."
            self._report.violate("once", message)
        anchors = self._anchors.pop(number, 0) if side == "server" else 0
        if anchors != event.get("anchors", 0) and is_whole:  # so the age of some is unknown
            summed = counted(event.get("anchors", 0), "anchor")
            message = f"{self._server} gave {summed} to {where}, and logged {anchors:,}."
            self._report.violate("fresh", message)
        self._check_weight(event)
        if event.get("saves_sum"):
            message = f"{self._server} saved {where} with gradients that its weights lack."
            self._report.violate("saved", message)
        if None not in (numbers := [event["tolerance"], event["sum"], *event["terms"]]):  # overflow
            excess = event["sum"] - fsum(event["terms"])
            row = excess, float(numbers[0]), int(event["servers"])
            self._spool.add(STEPS[side], generation, number, *row)

    def _check_weight(self, event: dict[str, Any]) -> None:
        if (weight := event.get("weight")) is None:
            return
        self._report.counts["weights"] += 1
        if not isclose(weight, event["share"], abs_tol=WEIGHT_TOLERANCE):
            where = f"{STEPS[event['side']]} {event['number']} of generation {event['generation']}"
            message = f"{self._server} gave each micro-batch of {where} a weight of {weight:.3g}."
            self._report.violate("once", message)

    def _awaited_in(self, generation: int, side: str) -> Counter[int]:
        if generation != self._generation:
            self.begin(generation)
        return self._awaited[side]


def check_sums(spool: Spool, report: Report) -> None:
    """Passes over a step that some server did not log, as when a crash cut it short."""
    for step in STEPS.values():
        for generation in spool.generations(step):
            for number, rows in spool.groups(step, generation):
                excesses, tolerances, servers = zip(*rows, strict=True)
                if set(servers) != {len(rows)}:
                    continue
                report.counts["sums"] += 1
                if abs(sum(excesses)) > sum(tolerances):
                    report.violate(
                        "once",
                        f"{step} {number} of generation {generation} is not the sum of the "
                        "gradients that were logged for it.",
                    )
