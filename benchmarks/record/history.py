"""Rebuilds what lives on from the servers' logs, and checks it against the last ledger."""

from collections import Counter, defaultdict
from dataclasses import dataclass, field
from math import inf

from benchmarks.record.offices import Traffic
from benchmarks.record.record import Findings, Record, numbers

UNSEEN_DEATH_SECONDS = 1  # one so close to a start may have come after its leader chose


@dataclass(eq=False)
class Pass:
    """One backward pass through the servers' layers."""

    office: str
    text: dict
    generation: int
    version: int  # that it joins
    lag: int
    time: float
    joins_server: bool = True  # a replay does not
    merge: int | None = None  # that the office's half joins
    share: float = 1  # of that half, if its contribution was shortened
    anchor: dict | None = None  # its tap's row
    in_round: bool = False  # so it trains only the servers' layers
    is_waived: bool = False  # and the ledger counts its client half with no merge


@dataclass
class History:
    trips: list[Pass] = field(default_factory=list)
    anchors: list[Pass] = field(default_factory=list)

    def in_block(self, side: str) -> list[Pass]:
        if side == "server":
            return [x for x in self.trips if x.joins_server]
        return [x for x in self.trips if x.merge or x.is_waived]


def _latest(timed: list[tuple[float, dict]], now: float) -> dict | None:
    return next((text for at, text in reversed(timed) if at <= now), None)


def _check_starts(record: Record, traffic: Traffic, findings: Findings) -> None:
    places = defaultdict(set)
    for row in [*record.tapped("Start"), *record.logged("resume")]:
        place = (row.get(f"salvaged_{key}", row[key]) for key in ("version", "merges"))
        places[row["generation"]].add((row["checkpoint"], *place))
    for generation, own in places.items():
        findings.require(len(own) == 1, "saved: servers resume from different steps", generation)
        began = min(x["time"] for x in record.tapped("Start") if x["generation"] == generation)
        known = max((number for at, number in traffic.announced if at < began), default=0)
        findings.require(min(own)[0] >= known, "saved: resumed before a saved step", generation)


def _processes(record: Record) -> dict[int, set[int]]:
    processes = defaultdict(set)
    for row in record.tapped("Start"):
        processes[row["generation"]].add(row["pid"])
    return processes


def _check_regroupings(record: Record, findings: Findings) -> None:
    """One that was in good order, and kept every member, undoes nothing."""
    processes = _processes(record)
    for event in record.logged("finish"):
        generation = event["generation"]
        if event["ending"] == "regroup" and processes[generation] <= processes[generation + 1]:
            own = (x for x in record.logged("apply") if x["generation"] == generation)
            start = record.starts[generation + 1]["version"]
            undone = sum(x["applied_at"] >= start for x in own)
            findings.require(not undone, "faults: a join undid work", generation, undone)


def _check_resumptions(record: Record, findings: Findings) -> None:
    """Unless every member of the last generation lived on, offices resume from a saved step."""
    saved_at = {0: 0} | {x["checkpoint"]: x["version"] for x in record.logged("commit")}
    processes, deaths = _processes(record), record.notes_of("death")
    welcomes = (x for tap in record.offices.values() for x in tap if x["kind"] == "Welcome")
    for fields in (row["fields"] for row in welcomes):
        start = record.starts[generation := fields["generation"]]
        before = processes[max((x for x in record.starts if x < generation), default=0)]
        known_at = start["time"] - UNSEEN_DEATH_SECONDS
        has_crashed = any(x["pid"] in before and x["time"] < known_at for x in deaths)
        if has_crashed or not start["is_handed_on"]:
            is_saved = saved_at.get(fields["checkpoint"], inf) >= start["version"]
            findings.require(is_saved, "saved: resumed from unsaved work", generation, fields)
    handed = {x: start for x, start in record.starts.items() if start["is_handed_on"]}
    committed = {event["generation"] for event in record.logged("commit")}
    findings.counts["handed on, and ended with no commit"] = len(handed.keys() - committed)
    findings.counts["handed on, and undone"] = sum(
        record.ends[x]["version"] < start["version"] for x, start in handed.items()
    )
    findings.counts["handed on"] = len(handed)


def _trips(record: Record, traffic: Traffic, findings: Findings) -> list[Pass]:
    trips = []
    for event in record.logged("apply", "replay"):
        office, generation, lag = event["client"], event["generation"], event["lag"]
        start, version = record.starts[generation], event["applied_at"]
        age, applies = version - event["computed_at"], event["event"] == "apply"
        findings.require(0 <= age <= start["bound"], "fresh: over K versions late", event)
        if applies:
            findings.require(
                lag <= min(age, start["max_lag"]), "fresh: over the lag's bound", event
            )
            findings.note_most("most lag", lag)
        findings.note_most("oldest at a server", age)
        findings.counts.update(x for x in ("lender", "kept_graph", "lag") if event.get(x))
        sent = traffic.gradients.get((office, record.seq_of(event), generation), [])
        text = _latest(sent, event["time"])
        findings.require(text, "once: applied but never sent", event)
        if text and version < record.ends[generation]["version"]:
            trips.append(Pass(office, text, generation, version, lag, event["time"], applies))
            trips[-1].in_round = generation in traffic.rounds
        else:
            findings.counts["passes undone"] += 1
    return trips


def _fold(record: Record, traffic: Traffic, trips: list[Pass], findings: Findings) -> Counter:
    """Gives each trip its merge, and counts each micro-batch's halves."""
    by_text, halves = {id(trip.text): trip for trip in trips}, Counter()
    for event in record.logged("fold"):
        office, generation = event["client"], event["generation"]
        if event["merge"] > record.ends[generation]["merges"]:
            continue
        shares = [
            (abs(row["time"] - event["time"]), row["share"])
            for row in record.tapped("Shortened")
            if (row["node"], row["office"], row["seqs"]) == (event["node"], office, event["seqs"])
        ]
        share = next((share for gap, share in sorted(shares) if gap < 15), 1)
        for seq in numbers(event["seqs"]):
            halves[office, seq] += 1
            text = _latest(traffic.contributed.get((office, seq, generation), []), event["time"])
            trip = by_text.get(id(text))
            findings.require(trip, "saved: a client half from no surviving pass", event, seq)
            if trip:
                trip.merge, trip.share = event["merge"], share
                findings.require(not trip.in_round, "private: a round's half was merged", event)
    in_rounds = {(x.office, x.text["seq"], x.generation): x for x in trips if x.in_round}
    for event in record.logged("waive"):
        office, generation = event["client"], event["generation"]
        if event["merge"] <= record.ends[generation]["merges"]:
            for seq in numbers(event["seqs"]):
                halves[office, seq] += 1
                trip = in_rounds.get((office, seq, generation))
                findings.require(trip, "complete: waived, and no trip of a round", event)
                if trip:
                    trip.is_waived = True
    return halves


def _anchors(record: Record, traffic: Traffic, findings: Findings) -> list[Pass]:
    anchors, tapped = [], Counter()
    for row in record.tapped("Anchor"):
        office, generation, version = row["office"], row["generation"], row["version"]
        start, lag = record.starts[generation], version - row["computed_at"]
        findings.require(0 <= lag <= start["max_lag"], "fresh: an anchor over its lag", row)
        text = _latest(traffic.anchors.get((office, row["digest"]), []), row["time"])
        findings.require(text, "anchors: one that its office never sent", row)
        if text and not start["job"]["model"].get("freezes_first"):
            age = row["merges"] - text["block"][1]
            findings.note_most("oldest anchor", age)
            findings.require(0 <= age <= start["bound"], "fresh: an anchor over K merges old", row)
        if text and version < record.ends[generation]["version"]:
            anchors.append(Pass(office, text, generation, version, lag, row["time"], anchor=row))
            anchors[-1].in_round = generation in traffic.rounds
            tapped[generation, office, row["computed_at"], version] += 1
    logged = Counter(
        (event["generation"], event["client"], event["computed_at"], event["applied_at"])
        for event in record.logged("anchor")
        if event["applied_at"] < record.ends[event["generation"]]["version"]
    )
    differing = (tapped - logged) + (logged - tapped)
    findings.require(not differing, "anchors: the log differs from what joined", differing)
    findings.counts["anchors"] = len(anchors)
    return anchors


def check_history(record: Record, traffic: Traffic, findings: Findings) -> History:
    _check_starts(record, traffic, findings)
    _check_regroupings(record, findings)
    _check_resumptions(record, findings)
    trips = _trips(record, traffic, findings)
    history = History(trips, _anchors(record, traffic, findings))
    sides = {
        "server": Counter((x.office, x.text["seq"]) for x in history.in_block("server")),
        "client": _fold(record, traffic, trips, findings),
    }
    for side, halves in [*sides.items(), ("client", Counter(traffic.taken))]:
        accounts = record.accounts.items()
        ledger = {(x, seq) for x, own in accounts for seq in numbers(own[f"{side}_set"])}
        findings.counts[f"in the {side} block"] = len(ledger)
        for key, times in halves.items():
            findings.require(times == 1, f"once: twice in the {side} block", key)
            findings.require(key in ledger, f"saved: in the {side} block, not the ledger", key)
        for key in ledger - sides[side].keys():
            findings.require(False, f"saved: in the ledger, not the {side} block", key)
    return history
