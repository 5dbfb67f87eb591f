"""A study as one page, as a picture, and as text for the terminal."""

from pathlib import Path
from urllib.parse import quote

import matplotlib
from matplotlib.figure import Figure
from matplotlib.ticker import PercentFormatter, StrMethodFormatter
from rich import box
from rich.console import Group, RenderableType
from rich.table import Table
from rich.text import Text

from splitlap.lab.compare import plots
from splitlap.lab.compare.report import SHAPERS, embedded
from splitlap.lab.compare.study_figures import Row, Spread, Study
from splitlap.operator.monitoring.words import figure
from splitlap.operator.pages import fill
from splitlap.text import counted, printable

COLUMNS = ("Time to quality", "Throughput", "Gain kept")


def write_report(study: Study, out: Path) -> None:
    with matplotlib.rc_context(plots.STYLE):
        plot = speed_against_accuracy(study)
        plot.savefig(out / "study.png", dpi=130)
        picture = embedded(plot)
    page = fill(
        "study.html",
        study=study,
        shaper=SHAPERS[study.shaper],
        method=_method(study),
        picture=picture,
        columns=COLUMNS,
        rows=[(_cells(row), map(quote, row.folders)) for row in study.rows],
    )
    (out / "report.html").write_text(page, encoding="utf-8")


def as_text(study: Study) -> RenderableType:
    table = Table(study.key, *COLUMNS, box=box.SIMPLE_HEAD)
    for row in study.rows:
        table.add_row(*map(Text, _cells(row)))
    notes = (Text(printable(note), style="yellow") for note in study.notes)
    return Group(Text(study.about.describe()), table, Text(_method(study)), *notes)


def speed_against_accuracy(study: Study) -> Figure:
    picture = Figure(figsize=(11, 4.2), layout="constrained")
    panels = picture.subplots(1, 2, sharey=True)
    for axes, name in zip(panels, ("throughput", "time_to_quality"), strict=True):
        axes.plot(1, 1, "s", color=plots.COLOURS["sync"], label="sync")
        for number, row in enumerate(study.rows):
            speed, kept = getattr(row, f"{name}_speedup"), row.gain_kept
            seeds = [x for x in zip(speed.by_seed, kept.by_seed, strict=True) if None not in x]
            colour = f"C{(0, 2, 3, 4, 5, 6, 7, 8, 9)[number % 9]}"  # orange is sync's
            axes.plot(*zip(*seeds, strict=True), ".", color=colour, alpha=0.5)
            middle = () if None in (speed.median, kept.median) else (speed.median, kept.median)
            axes.plot(middle[:1], middle[1:], "o", ms=9, color=colour, label=_label(row))
        axes.set(xlabel=f"lead over sync in {name.replace('_', ' ')}")
        axes.set_xlim(left=0)
        axes.xaxis.set_major_formatter(StrMethodFormatter("{x:g}x"))
        axes.grid()
    panels[0].set(ylabel="gain kept at equal tokens")
    panels[0].yaxis.set_major_formatter(PercentFormatter(1))
    keys = panels[0].get_legend_handles_labels()
    for text in picture.legend(*keys, title=study.key, loc="outside right upper").get_texts():
        text.set_parse_math(False)
    return picture


def _method(study: Study) -> str:
    seeds = counted(len(study.seeds), "seed")
    return f"Each figure is async's against sync's: the median of {seeds}, then the range."


def _label(row: Row) -> str:
    return printable(row.value) or "async"


def _cells(row: Row) -> list[str]:
    return [
        _label(row),
        _in_words(row.time_to_quality_speedup, ".2f", "x"),
        _in_words(row.throughput_speedup, ".2f", "x"),
        _in_words(row.gain_kept, ".1%"),
    ]


def _in_words(spread: Spread, style: str, unit: str = "") -> str:
    if missing := spread.by_seed.count(None):
        return f"none in {missing} of {len(spread.by_seed)}"
    ends = " to ".join(figure(each, style) for each in (spread.lowest, spread.highest))
    return figure(spread.median, style, unit) + (f" ({ends})" if len(spread.by_seed) > 1 else "")
