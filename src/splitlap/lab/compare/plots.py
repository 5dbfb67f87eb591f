"""The report's figures. They hold no text of the user's, which matplotlib would read as TeX."""

from collections import Counter
from operator import attrgetter
from typing import Any

from matplotlib.axes import Axes
from matplotlib.figure import Figure
from matplotlib.patches import Patch
from matplotlib.ticker import EngFormatter, MaxNLocator, PercentFormatter

from splitlap.lab.compare.history import History, Span, Trip
from splitlap.lab.compare.measures import Comparison, Point, reaches

COLOURS = {"sync": "#d9730d", "async": "#1668d9"}
GREY = "#5d6877"
STAGES = {
    "client computes": "#1b2430",
    "activation up, output down": "#8fb8f0",
    "gradient up, gradient down": "#8ed4b4",
}
STYLE: dict[Any, Any] = {
    "font.size": 10,
    "axes.spines.top": False,
    "axes.spines.right": False,
    "axes.edgecolor": "#c5ccd6",
    "axes.labelcolor": GREY,
    "axes.titlelocation": "left",
    "axes.titlesize": 11,
    "axes.axisbelow": True,
    "grid.color": "#eceff3",
    "xtick.color": GREY,
    "ytick.color": GREY,
    "legend.frameon": False,
}


def losses(result: Comparison) -> Figure:
    figure = Figure(figsize=(11, 3.9), layout="constrained")
    by_time, by_tokens = figure.subplots(1, 2, sharey=True)
    curves = result.curves
    for axes, along in ((by_time, "seconds"), (by_tokens, "tokens")):
        _curve(axes, along, curves.sync, result.target_loss, "sync")
        _curve(axes, along, curves.async_, result.target_loss, "async")
        if curves.extension:
            _curve(axes, along, curves.extension, result.target_loss, "async", longer=True)
        if result.target_loss is not None:
            axes.axhline(result.target_loss, color=GREY, ls=":", lw=1, label="99% of sync's gain")
        axes.set_xlim(left=0)
        axes.grid()
    by_time.set(xlabel="seconds since the start command", ylabel="held-out loss (nats)")
    by_tokens.set(xlabel="saved tokens")
    by_tokens.xaxis.set_major_formatter(EngFormatter(sep=""))
    by_time.legend()
    return figure


def _curve(
    axes: Axes,
    along: str,
    points: list[Point],
    target: float | None,
    mode: str,
    longer: bool = False,
) -> None:
    place = attrgetter(along, "loss")
    line = [place(point) for point in points if point.loss is not None]
    label, style = (f"{mode}, a longer run", "--") if longer else (mode, "-")
    axes.plot(*zip(*line, strict=True), ls=style, marker=".", color=COLOURS[mode], label=label)
    if first := next((point for point in points if reaches(point, target)), None):
        axes.plot(*place(first), marker="o", ms=11, mfc="none", mew=1.5, color=COLOURS[mode])


def ages(histories: dict[str, History], bound: int) -> Figure:
    figure = Figure(figsize=(11, 2.8), layout="constrained")
    for axes, side in zip(figure.subplots(1, 2, sharey=True), ("server", "client"), strict=True):
        oldest = max((age for each in histories.values() for age in each.ages[side]), default=0)
        for shift, (mode, history) in zip((-0.2, 0.2), histories.items(), strict=True):
            counts: Counter[int] = history.ages[side]
            shares = [count / counts.total() for count in counts.values()]
            axes.bar([age + shift for age in counts], shares, 0.4, color=COLOURS[mode], label=mode)
        if bound <= 4 * max(oldest, 4):  # a far bound would squeeze the bars into a corner
            axes.axvline(bound + 0.5, color=GREY, ls=":", lw=1, label=f"bound, K = {bound}")
        axes.set(title=f"{side.capitalize()} block", xlabel="age in versions")
        axes.xaxis.set_major_locator(MaxNLocator(integer=True))
        axes.yaxis.set_major_formatter(PercentFormatter(1))
        axes.grid(axis="y")
    figure.legend(*axes.get_legend_handles_labels(), loc="outside upper right", ncols=3)
    return figure


def timeline(trips: dict[str, list[Trip]], seconds: float) -> Figure:
    """One row for each trip, and the same span of time for both modes."""
    figure = Figure(figsize=(11, 4.8), layout="constrained")
    heights = [len(rows) + 3 for rows in trips.values()]
    panels = figure.subplots(2, 1, sharex=True, height_ratios=heights)
    for axes, (mode, rows) in zip(panels, trips.items(), strict=True):
        origin = rows[0].forward[0]
        for row, trip in enumerate(rows):
            for spans, colour in zip(_stages(trip), STAGES.values(), strict=True):
                bars = [(start - origin, end - start) for start, end in spans]
                on_top = colour == STAGES["client computes"]
                axes.broken_barh(bars, (row - 0.4, 0.8), color=colour, lw=on_top, zorder=2 + on_top)
        axes.set_title(mode, color=COLOURS[mode], weight="bold")
        axes.set(xlim=(-0.005 * seconds, seconds), ylim=(len(rows), -1), yticks=[])
        axes.spines["left"].set_visible(False)
        axes.grid(axis="x")
    panels[-1].set_xlabel("seconds")
    keys = [Patch(color=colour, label=stage) for stage, colour in STAGES.items()]
    figure.legend(handles=keys, loc="outside upper right", ncols=len(keys))
    return figure


def _stages(trip: Trip) -> tuple[list[Span], ...]:
    return (
        [trip.forward, trip.loss, trip.backward],
        [(trip.forward[1], trip.got2)],
        [(trip.loss[1], trip.got4)],
    )
