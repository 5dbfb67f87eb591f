"""A run's phases: when each began, when each node had finished it, and why the last was last."""

from collections import Counter, defaultdict
from collections.abc import Iterator, Mapping
from dataclasses import dataclass, field
from statistics import median

import numpy as np

from benchmarks.apart.record import Event, Record, firsts, lasts

STEP_PARTS = ("loans", "coding", "reduce", "optimizer", "gather", "adding")
CLEARLY_MORE = 1.25  # times the median
MOSTLY_IDLE = 0.5


@dataclass(frozen=True)
class Phase:
    """One time that it happened. Those of one name are summed up together."""

    name: str
    began: float
    finished: Mapping[str, float]  # by node
    work: Mapping[str, float] = field(default_factory=dict)  # likewise

    def until(self, share: float) -> float:
        """Returns the seconds until that share of its nodes had finished."""
        at = np.quantile([*self.finished.values()], share, method="inverted_cdf")
        return max(0, float(at) - self.began)

    @property
    def last(self) -> str:
        return max(self.finished, key=self.finished.__getitem__)


def phases(run: Record) -> list[Phase]:
    every = _start, _versions, _checkpoints, _regroupings, _scorings, _rounds, _ending
    return [phase for some in every for phase in some(run) if phase.finished]


def _start(run: Record) -> Iterator[Phase]:
    introduced = firsts(run.events("server introduction"), "client")
    decided, began = firsts(run.events("server decision")), firsts(run.events("server resume"))
    loaded = firsts(run.events("server layers"))
    texts = {x["client"]: x["per_epoch"] for x in run.events("server profile") if "client" in x}
    yield Phase("first update, from the start", run.started, firsts(run.events("server apply")))
    if not decided:  # release 0.4.0 logs none of these points
        return
    yield Phase("offices prepare", run.started, introduced, texts)
    yield Phase("servers check the model", run.started, firsts(run.events("server model")))
    yield Phase("... and time and probe it", run.started, firsts(run.events("server probe")))
    yield Phase("deciding", max(introduced.values(), default=run.started), decided)
    yield Phase("servers load", min(decided.values()), loaded)
    yield Phase("offices load", min(decided.values()), firsts(run.events("office layers")))
    yield Phase("servers meet", median(loaded.values()), began)


def step_seconds(step: Event) -> float:
    return float(sum(step.get(f"{part}_seconds", 0) for part in STEP_PARTS))


def _versions(run: Record) -> Iterator[Phase]:
    """With a lag, the passes of one version overlap the step of the one before."""
    steps: defaultdict[tuple[int, int], list[Event]] = defaultdict(list)
    for step in run.events("server step", side="server"):
        steps[step["generation"], step["number"]].append(step)
    closed = {key: {x["node"]: x["time"] - step_seconds(x) for x in steps[key]} for key in steps}
    rounds = {x["generation"] for x in run.events("server round")}
    for (generation, number), own in steps.items():
        if before := closed.get((generation, number - 1)):
            now, trips = closed[generation, number], {x["node"]: x["count"] for x in own}
            where = " in a round" * (generation in rounds)
            yield Phase(f"a version's passes{where}", median(before.values()), now, trips)
            yield Phase(f"its exchange and step{where}", min(now.values()), lasts(own))


def _checkpoints(run: Record) -> Iterator[Phase]:
    for commit in run.events("server commit", salvaged=None):
        same = {"generation": commit["generation"], "checkpoint": commit["checkpoint"]}
        if cuts := run.events("server cut", **same):
            began = cuts[0]["time"]
            copied = firsts(run.events("server copy", began, commit["time"]))
            yield Phase("a checkpoint is gathered", began, copied)
            yield Phase("... and stored", began, firsts(run.events("server store", began, **same)))


def _end_of(run: Record, generation: int) -> float:
    """Returns when that generation was over, or the job was resumed after it."""
    ends = [x["time"] for x in run.events("server shut_down", generation=generation)]
    began = run.events("server resume", generation=generation + 1)[0]["time"]
    resumed = run.directed.get("resumed", np.inf)
    ended = min(ends, default=began)
    return float(resumed if ended < resumed < began else ended)


def _regroupings(run: Record) -> Iterator[Phase]:
    for generation in sorted({x["generation"] for x in run.events("server resume")})[1:]:
        ended = _end_of(run, generation - 1)
        name = f"regrouping at {ended - run.started:.0f} s"
        for until, kind in ("met", "server resume"), ("updated", "server apply"):
            yield Phase(f"{name}: {until}", ended, firsts(run.events(kind, generation=generation)))


def _scorings(run: Record) -> Iterator[Phase]:
    """Every server is told of each one, so they are matched by their order."""
    orders: defaultdict[tuple[int, int], list[Event]] = defaultdict(list)
    counts: Counter[tuple[int, str]] = Counter()
    for order in run.events("server scoring"):
        counts[order["generation"], order["node"]] += 1
        orders[order["generation"], counts[order["generation"], order["node"]]].append(order)
    for (generation, _), own in orders.items():
        offices, began = {x["node"]: x["offices"] for x in own}, own[0]["time"]
        if total := sum(offices.values()):
            finished = firsts(run.events("server scores", began, generation=generation))
            name = f"scoring at {began - run.started:.0f} s, of {total} offices"
            yield Phase(
                name, began, {x: at for x, at in finished.items() if offices.get(x)}, offices
            )


def _rounds(run: Record) -> Iterator[Phase]:
    for generation in sorted({x["generation"] for x in run.events("server round")}):
        trips = run.events("server apply", generation=generation)
        work = Counter(trip["client"] for trip in trips)
        name = f"a round of {len(trips)} trips"
        yield Phase(name, _end_of(run, generation - 1), lasts(trips, "client"), work)


def _ending(run: Record) -> Iterator[Phase]:
    moments, operator = run.directed, run.offices[0]
    if stopped := moments.get("stopped"):
        yield Phase("`stop`", stopped, {operator: moments["ended"]})
        scored = lasts(
            run.events("server scores", stopped, moments.get("scored", moments["ended"]))
        )
        yield Phase("... until its model is scored", stopped, scored)
    if finished := moments.get("finished"):
        scored = lasts(run.events("server scores", moments["resumed"], finished))
        yield Phase("from `resume` to the verdict", moments["resumed"], scored)
    if exported := moments.get("exported"):
        yield Phase("`export`", moments["finished"], {operator: exported})


def why_last(run: Record, phase: Phase) -> str:
    """A machine is slower if its passes are, all through the run, or if its host took its cores."""
    node, ended = phase.last, phase.finished[phase.last]
    if len(phase.finished) == 1:
        return ""
    if any(node in x["nodes"] and phase.began <= x["time"] <= ended for x in run.faults):
        return "a fault"
    if phase.work.get(node, 0) > CLEARLY_MORE * median(phase.work.values() or [1]):
        return "more work"
    shares = run.use([node], [(phase.began + phase.until(0.5), ended)]).shares()
    if shares["waiting"] > MOSTLY_IDLE:
        return "waiting"
    is_slow = run.slowness(node) > CLEARLY_MORE or shares["stolen"] > 1 - 1 / CLEARLY_MORE
    return "a slower machine" if is_slow else "busy, like the others"
