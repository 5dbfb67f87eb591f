"""Measures beside their targets: printed, and written to result.json."""

import math
import statistics
from dataclasses import asdict, dataclass
from fnmatch import fnmatchcase

import msgspec
from rich import box
from rich.console import Console
from rich.table import Table

from benchmarks.bench import Bench, Request
from splitlap.errors import UserError
from splitlap.storage.files import write_file

FORMATS = {
    "": "{:,.0f}",
    "x": "{:.2f}x",
    "%": "{:.1%}",
    "s": "{:.2f} s",
    "nats": "{:.4f} nats",
    "tokens/s": "{:,.0f} tokens/s",
    "MiB": "{:,.0f} MiB",
    "days": "{:.2f} days",
    "trips/s": "{:.3f} trips/s",
    "versions": "{:.2f}",
}


@dataclass(frozen=True)
class Measure:
    name: str
    value: float  # NaN if an arm that it needs has not run
    unit: str = ""
    least: float | None = None
    most: float | None = None
    is_headline: bool = False  # printed again on the last line, for scripts

    def meets(self, value: float) -> bool | None:
        if math.isnan(value) or (self.least is None and self.most is None):
            return None
        return (self.least is None or value >= self.least) and (
            self.most is None or value <= self.most
        )

    def show(self, value: float) -> str:
        return "-" if math.isnan(value) else FORMATS[self.unit].format(value)

    @property
    def target(self) -> str:
        bounds = ((">=", self.least), ("<=", self.most))
        return " ".join(f"{sign} {self.show(bound)}" for sign, bound in bounds if bound is not None)


def ratio(top: float, bottom: float) -> float:
    return top / bottom if bottom else math.nan


def report(request: Request, measured: dict[Bench, list[Measure]]) -> None:
    """With several seeds, the mean is judged."""
    first = next(iter(measured))
    for pattern in request.only:
        if not any(fnmatchcase(arm, pattern) for arm in [*first.arms, "none"]):
            raise UserError(f"--only {pattern} names none of the arms: {', '.join(first.arms)}.")
    seeds = [f"seed {bench.seed}" for bench in measured] if len(measured) > 1 else []
    table = Table(request.scenario, *seeds, "measured", "target", "", box=box.SIMPLE_HEAD)
    rows, headlines = [], []
    for same in zip(*measured.values(), strict=True):
        measure, values = same[0], [each.value for each in same]
        mean = statistics.fmean(values)
        met = measure.meets(mean)
        rows.append(asdict(measure) | {"value": mean, "seeds": values, "met": met})
        shown = map(measure.show, [*values, mean] if seeds else values)
        verdict = {True: "met", False: "MISSED", None: ""}[met]
        table.add_row(measure.name, *shown, measure.target, verdict)
        if measure.is_headline and not math.isnan(mean):
            headlines.append(f"{measure.name}: {measure.show(mean)}")
    notes = [note for bench in measured for note in _notes(bench)]
    if first.job.local.shaper == "stream":
        notes.append("The stream shaper only imitates loss, and only on client links.")
    if request.settings:
        notes.append(f"Changed from the job file: {' '.join(request.settings)}")
    console = Console(markup=False, highlight=False, width=160)
    console.print(table, *notes, *headlines, sep="\n")
    arms = {f"seed-{bench.seed}": bench.arms for bench in measured}
    result = {"scenario": request.scenario, "measures": rows, "notes": notes, "arms": arms}
    write_file(request.out / "result.json", msgspec.json.format(msgspec.json.encode(result)))


def _notes(bench: Bench) -> list[str]:
    notes = [
        f"Seed {bench.seed}, {name}: {note}"
        for name, kept in bench.arms.items()
        for note in (kept.figures.get("notes", []) if kept else [])
    ]
    if absent := [name for name, kept in bench.arms.items() if kept is None]:
        notes.append(f"Seed {bench.seed}, not run with these settings: {', '.join(absent)}.")
    return notes
