"""Checks what each office sent and was told, and finds the text behind each trip."""

from collections import defaultdict
from dataclasses import dataclass, field

from benchmarks.record.record import Findings, Record, numbers, saved_in

LONGEST_TRIP_SECONDS = 90  # on a session that still hears from its server
LATE_NEWS_SECONDS = 5


@dataclass
class Traffic:
    """A *text* is a tap's Forward or Recall row, with its Gradient's `weights` if it had one."""

    # By office, seq and generation, each with the time at which it was sent.
    gradients: dict[tuple, list[tuple[float, dict]]] = field(default_factory=dict)
    contributed: dict[tuple, list[tuple[float, dict]]] = field(default_factory=dict)
    # By office and digest. The same bytes come again while the shared block takes no step.
    anchors: dict[tuple, list[tuple[float, dict]]] = field(default_factory=dict)
    sent: dict[str, list[tuple[float, dict]]] = field(default_factory=lambda: defaultdict(list))
    taken: list[tuple[str, int]] = field(default_factory=list)  # into merges that live on
    rounds: set[int] = field(default_factory=set)  # the generations that were one
    announced: list[tuple[float, int]] = field(default_factory=list)  # checkpoints, with times
    held_out: dict[str, set[int]] = field(default_factory=lambda: defaultdict(set))
    blocks: dict[tuple, set[str]] = field(default_factory=lambda: defaultdict(set))


@dataclass
class Session:
    bound: int
    window: int
    generation: int = 0
    credit: int = 0
    sent: int = 0
    anchors_asked: int = 0
    collects: set[int] = field(default_factory=set)
    round: set[int] | None = None
    open: dict[int, float] = field(default_factory=dict)
    texts: dict[int, dict] = field(default_factory=dict)
    offers: dict[int, dict[int, dict]] = field(default_factory=dict)


class Office:
    def __init__(self, name: str, record: Record, traffic: Traffic, findings: Findings) -> None:
        self._name, self._record, self._traffic, self._findings = name, record, traffic, findings
        self._saved: set[int] = set()
        self._announced: list[tuple[float, int]] = []
        self._made: dict[tuple, dict] = {}

    def check(self) -> None:
        sessions: dict[tuple, Session] = {}
        for row in self._record.offices[self._name]:
            kind, link = row["kind"], (row["pid"], row.get("link"))
            self._require(kind != "Canary", "private: planted text on the wire", row)
            if kind in ("Forward", "Recall"):
                self._made[row["pid"], row["seq"], row["digest"]] = row
            elif kind == "HeldOut":
                self._traffic.held_out[self._name].update(row["marks"])
            elif kind == "Settings":
                sessions[link] = Session(row["fields"]["bound"], row["fields"]["window"])
            elif link in sessions:
                self._findings.counts["messages"] += 1
                follow = self._sends if row["way"] == "up" else self._hears
                follow(sessions[link], row)
        lost = self._saved - saved_in(self._record.accounts[self._name])
        self._require(not lost, "saved: an office was told of a step that did not survive", lost)
        self._traffic.announced += self._announced

    def _require(self, holds: object, otherwise: str, *details: object) -> None:
        self._findings.require(holds, otherwise, self._name, *details)

    def _sends(self, session: Session, row: dict) -> None:
        kind, fields, now, traffic = row["kind"], row["fields"], row["time"], self._traffic
        seq = fields.get("seq")
        if kind in ("Activation", "Recalled") and fields["payload"]:
            text = dict(self._made[row["pid"], seq, fields["digest"]])
            traffic.sent[self._name].append((now, text))
            if kind == "Activation":
                self._begins_trip(session, text, now)
            else:
                traffic.anchors.setdefault((self._name, fields["digest"]), []).append((now, text))
                session.anchors_asked -= 1
                self._require(session.anchors_asked >= 0, "accepted: an anchor without credit", now)
        elif kind == "Gradient":
            session.texts[seq]["weights"] = fields["weights"]
            key = self._name, seq, session.generation
            traffic.gradients.setdefault(key, []).append((now, session.texts[seq]))
        elif kind == "Contribution":
            is_asked = fields["number"] in session.collects
            self._require(is_asked, "accepted: a contribution without credit", now)
            session.offers[fields["number"]] = {
                x: session.texts[x] for x in numbers(fields["seqs"])
            }
            for seq, text in session.offers[fields["number"]].items():
                key = self._name, seq, session.generation
                traffic.contributed.setdefault(key, []).append((now, text))

    def _begins_trip(self, session: Session, text: dict, now: float) -> None:
        seq = text["seq"]
        session.sent += 1
        session.open[seq], session.texts[seq] = now, text
        self._findings.counts["trips"] += 1
        self._require(session.sent <= session.credit, "accepted: a trip without credit", now)
        self._require(len(session.open) <= session.window, "accepted: over the window", now)
        self._require(seq not in self._saved, "once: a saved step was sent again", seq, now)
        in_round = session.round is None or seq in session.round
        self._require(in_round, "rounds: a trip that is no part of the round", seq, now)

    def _hears(self, session: Session, row: dict) -> None:
        kind, fields, now = row["kind"], row["fields"], row["time"]
        if kind in ("Busy", "Drop", "Declined", "Rejected", "Paused", "Welcome", "Saved"):
            self._findings.counts[f"told {kind}"] += 1
        match kind:
            case "Welcome":
                self._is_welcomed(session, fields, now)
            case "Saved":
                self._hears_saved(fields, now)
            case "Credit":
                session.credit = fields["total"]
            case "SendAgain":
                session.anchors_asked += 1
            case "Collect":
                session.collects.add(fields["number"])
            case "Block":
                key = *fields["id"], fields["whole"], fields["payload"]
                self._traffic.blocks[key].add(fields["digest"])
            case "Result" | "Drop" | "Declined":
                was_open = session.open.pop(fields["seq"], None) or kind == "Declined"
                self._require(was_open, "accepted: a second ending", fields, now)
                is_stale = kind != "Drop" or fields["age"] > session.bound
                self._require(is_stale, "accepted: dropped as stale within K", fields, now)
            case "Taken":
                self._hears_taken(session, fields)
        if now - min(session.open.values(), default=now) > LONGEST_TRIP_SECONDS:
            self._require(False, "accepted: a trip with no ending", now)
            session.open.clear()

    def _is_welcomed(self, session: Session, fields: dict, now: float) -> None:
        session.generation = fields["generation"]
        session.round = None if fields["round"] is None else numbers(fields["round"])
        if session.round is not None:
            self._traffic.rounds.add(session.generation)
        is_kept = self._saved <= saved_in(fields["account"])
        self._require(is_kept, "saved: a step is gone from a later Welcome", now)
        known = max((x for at, x in self._announced if at < now - LATE_NEWS_SECONDS), default=0)
        self._require(fields["checkpoint"] >= known, "saved: welcomed to an older checkpoint", now)

    def _hears_saved(self, fields: dict, now: float) -> None:
        account = fields["account"]
        are_paired = numbers(account["client_set"]) <= numbers(account["server_set"])
        self._require(are_paired, "saved: a client half without its server half", now)
        self._require(self._saved <= saved_in(account), "saved: the saved steps shrank", now)
        self._saved = saved_in(account)
        self._announced.append((now, fields["checkpoint"]))

    def _hears_taken(self, session: Session, fields: dict) -> None:
        for seq, text in session.offers[fields["number"]].items():
            age = fields["merge"] - 1 - text["block"][1]
            self._findings.note_most("oldest contribution", age)
            self._require(
                age <= session.bound, "fresh: a contribution over K merges late", seq, age
            )
            if fields["merge"] <= self._record.ends[session.generation]["merges"]:
                self._traffic.taken.append((self._name, seq))


def check_own_counter(office: str, record: Record, findings: Findings) -> None:
    """Counts each change of the office's weights, from a forward pass to its update."""
    version, bound, before, began, gathered = 0, 0, "", {}, []
    for row in record.offices[office]:
        kind = row["kind"]
        if kind == "Settings":
            bound = row["fields"]["bound"]
        if "link" in row:
            continue
        if (
            kind == "HeldOut"
        ):  # a new learner, as after an exclusion, has none of the last one's sums
            gathered = []
        elif kind == "Forward":
            began[row["seq"]] = version, bound
        elif kind == "Backward":
            gathered.append((row["pid"], *began[row["seq"]]))
        elif kind == "Update":
            for age, most in [(version - at, k) for pid, at, k in gathered if pid == row["pid"]]:
                findings.note_most("oldest at an office", age)
                findings.require(age <= most, "fresh: over K of the office's versions", office, row)
            version, gathered = version + row["steps"], []
        elif kind == "Undo" or (kind == "Adopt" and before != "Undo"):  # together they are one
            version += 1
        before = kind


def check_offices(record: Record, findings: Findings) -> Traffic:
    traffic = Traffic()
    for office in record.offices:
        Office(office, record, traffic, findings).check()
        check_own_counter(office, record, findings)
    for block, digests in traffic.blocks.items():
        findings.require(len(digests) == 1, "saved: different bytes for one block", block)
    return traffic
