"""One pass over each node's log: checks what one log can show, and spools the rest.

Only the order within a log, generations and versions are used. Clocks may be wrong.
"""

from collections import defaultdict
from collections.abc import Collection, Iterable, Mapping, Sequence
from dataclasses import dataclass, field
from typing import Any, NamedTuple

from splitlap.operator.audit.report import Promise, Report, named
from splitlap.operator.audit.spool import Spool
from splitlap.operator.audit.sums import StepReader
from splitlap.protocol.ledger import number
from splitlap.protocol.ranges import Ranges
from splitlap.protocol.rounds import ROUNDS_FROM
from splitlap.storage.commit import Restore, restore_mark
from splitlap.storage.migration import AT_CHECKPOINT, from_block_event

Event = dict[str, Any]

BEGINNING = -1  # of a generation, in the place of a checkpoint's number
BEFORE_ROUNDS = Ranges.below(ROUNDS_FROM)
UNKNOWN_PER_EPOCH = 2**36  # more than any client has, so that numbers stay distinct
LEDGER_FIELDS = ("seqs", "merged", "members", "trace", "sets", "terms")
TRIP_FIELDS = {"time", "event", "generation", "client", "epoch", "index", "side", "tokens"}
TRIP_FIELDS |= {"computed_at", "applied_at"}
SENTENCE_FIELDS = ("reason", "problem", "client", "source", "lender")
LONGEST_SENTENCE = 1000
LONGEST_WORD = 64


class Block(NamedTuple):
    made_in: int
    merges: int
    whole: bool  # or news
    size: int  # since a job may change its codec

    @property
    def name(self) -> str:
        if self.made_in == AT_CHECKPOINT:
            return f"checkpoint {self.merges}"
        return f"merge {self.merges} of generation {self.made_in}"


@dataclass
class Generation:
    resumes: dict[str, Event] = field(default_factory=dict)  # by server
    restated: Event = field(default_factory=dict)  # what a `ledger` line repeats of them
    # By server: the first and last checkpoint of each stretch in which no line is missing.
    spans: dict[str, list[tuple[int, int]]] = field(default_factory=dict)
    diverged: bool = False
    salvaged: set[tuple[str, int]] = field(default_factory=set)  # logs that reach a merge's version
    commits: list[Event] = field(default_factory=list)
    oldest: tuple[int, str] = (0, "")
    unended: dict[str, list[str]] = field(default_factory=dict)  # by server


@dataclass
class Life:
    """A client's work from one `resume` to the next, which undoes its own steps."""

    node: str
    generation: int
    checkpoint: int | None  # None where the log has lost the `resume`
    client: str = ""
    applied: Ranges = field(default_factory=Ranges)
    last_block: tuple[Block, str] | None = None  # with its digest
    last_made_in: int = 0
    in_doubt: bool = False  # it may belong to a history that a restore gave up


@dataclass
class Evidence:
    spool: Spool
    per_epoch: Mapping[str, int]
    partial: set[str]  # nodes whose logs are known to lack events
    filled: Collection[
        str
    ] = ()  # those of them that may lack any line, with no `lost` in its place
    restores: Sequence[Restore] = ()
    holed: set[str] = field(default_factory=set)  # those that lack more than their oldest lines
    clients: set[str] = field(default_factory=set)  # that the servers' logs name
    generations: dict[int, Generation] = field(default_factory=lambda: defaultdict(Generation))
    lives: list[Life] = field(default_factory=list)
    # Release 0.1.0 merged at checkpoints. By client, generation and checkpoint: what it offered,
    # and the merge that this began from.
    offers: dict[tuple[str, int, int], tuple[Ranges, int | None]] = field(default_factory=dict)
    withdrawn: dict[str, Ranges] = field(default_factory=lambda: defaultdict(Ranges))
    losses: dict[int, float] = field(default_factory=dict)
    peak_held: dict[str, int] = field(default_factory=dict)
    # Of histories that a restore replaced. The job may have used their numbers again.
    replaced_generations: set[int] = field(default_factory=set)
    replaced_checkpoints: set[int] = field(default_factory=set)

    def __post_init__(self) -> None:
        for node in self.filled:
            self.note_hole(node)

    def note_hole(self, node: str) -> None:
        self.partial.add(node)
        self.holed.add(node)

    def is_past_a_restore(self, generation: int, checkpoint: int) -> bool:
        """Whether that generation saved it after the backup from which the job went on."""
        return any(
            generation <= each.generation and checkpoint >= each.next_checkpoint
            for each in self.restores
        )


class LogReader:
    def __init__(self, node: str, evidence: Evidence, report: Report) -> None:
        self.node, self.evidence, self.report = node, evidence, report
        self._generation = 0
        self._replaced: int | None = None  # this server's generation, if a restore gave it up
        self._open: set[tuple[str, int, int]] = set()
        self._cut: tuple[int, int] | None = None  # the last one's generation and checkpoint
        self._steps = StepReader(node, evidence.spool, report)
        self._life = Life(node, 0, None)
        self._held: set[int] = set()
        self._withdrawn = Ranges()
        self._merges: int | None = None  # in the shared block that this client holds
        self._excess = 0  # the most bytes of checkpoints that its disk would not take

    def read(self, events: Iterable[Event]) -> None:
        count = 0
        for event in events:
            count += 1
            if not event.keys() <= TRIP_FIELDS:
                self._check_private(event)
            if not self._passes_over(event):
                self._take(event)
        self._leave_generation()
        self._end_life(0, None)
        self.evidence.spool.flush()
        self.report.counts.update(events=count, logs=1)

    def _passes_over(self, event: Event) -> bool:
        """Whether a server logged it in a history that a restore replaced."""
        evidence, kind, generation = self.evidence, event["event"], event["generation"]
        if kind == "resume" and "version" in event:
            self._leave_generation()
            self._replaced = None
            if event.get("restore", 0) != restore_mark(evidence.restores, generation):
                self._replaced = generation
                evidence.replaced_generations.add(generation)
        elif kind == "ledger" and event["restore"] != restore_mark(evidence.restores, generation):
            return True
        is_replaced: bool = generation == self._replaced and kind != "lost"
        if kind == "commit":
            is_replaced |= evidence.is_past_a_restore(generation, event["checkpoint"])
            if is_replaced:
                evidence.replaced_checkpoints.add(event["checkpoint"])
        return is_replaced

    def _take(self, event: Event) -> None:
        evidence, generation = self.evidence, event["generation"]
        match event["event"]:
            case "accept":
                self._accept(event)
            case "apply" if event["side"] == "server":
                self._end_trip(event, "apply")
                self._note_age(event)
                client, version = event["client"], event["applied_at"]
                evidence.clients.add(client)
                evidence.spool.add("apply", generation, version, client, self._seq(event))
                self._steps.expect(generation, "server", version, 1)
            case "apply":
                self._note_age(event)
                self._apply_to_client(event)
            case "replay":
                self._end_trip(event, "replay")
                self._note_age(event)
            case "drop" if event["side"] == "server":
                self._end_trip(event, event["reason"])
            case "anchor":
                self._note_anchor(event)
            case "contribute":
                self._contribute(event)
            case "fold":
                seqs = self._take_client_halves(event)
                self._steps.expect(generation, "client", event["merge"], len(seqs))
                self._note_merge_age(event)
            case "waive":
                if (owed := self._take_client_halves(event) & BEFORE_ROUNDS).edges:
                    what = f"the client half of {named(owed)} of {event['client']}"
                    self.report.violate("complete", f"{self.node} waived {what}, in no round.")
            case "withdraw":
                self._withdrawn = Ranges(tuple(event["seqs"]))
            case "reread":
                evidence.withdrawn[event["client"]] |= Ranges(tuple(event["seqs"]))
            case "discard":
                seqs = Ranges(tuple(event["seqs"]))
                # A ledger that was handed in may name more numbers than could ever be listed.
                many = len(seqs) > len(self._held)
                self._held -= set(filter(seqs.__contains__, self._held) if many else seqs)
            case "commit":
                self._commit(event)
            case "cut":
                self._note_barrier(generation, event["checkpoint"])
            case "salvage":
                evidence.generations[generation].salvaged.add((self.node, event["version"]))
            case "ledger":
                sets = {name: (_edges(a), _edges(b)) for name, (a, b) in event["sets"].items()}
                stated = event.get("cut_at"), sets
                evidence.spool.put("ledger", generation, event["checkpoint"], stated)
                restated = {"members": list(event["members"]), "bound": int(event["bound"])}
                evidence.generations[generation].restated = restated
            case "step":
                self._steps.take(event, self.node in evidence.partial, self.node in evidence.holed)
                if (age := event.get("age")) is not None:
                    self._note_oldest(event, age, f"stepped LoRA's A in merge {event['number']}")
            case "share":
                evidence.spool.add("block", *_block(event), str(event["digest"]), self.node)
            case "adopt":
                self._adopt(event)
            case "resume" if "version" in event:
                self._generation = generation
                evidence.generations[generation].resumes[self.node] = event
                self._cut = generation, BEGINNING
                self._steps.begin(generation)
            case "resume":
                self._end_life(generation, event["checkpoint"])
                self._merges = event.get("merges", self._merges)
            case "shut_down":
                self._note_peak(event)
                for trip in sorted(self._open):
                    self._unended(f"accepted {_trip(*trip)}, and never ended it")
                self._open.clear()
            case "finish":
                evidence.generations[generation].diverged = event["ending"] == "diverged"
            case "evaluate":
                evidence.losses[event["checkpoint"]] = event["loss"]
            case "excess":
                self._excess = max(self._excess, event["bytes"])
            case "load":
                self._note_peak(event)
            case "lost":
                evidence.note_hole(self.node)
                self._cut = None
                self._leave_generation()
                self._end_life(generation, None)

    # A server's log.

    def _commit(self, event: Event) -> None:
        evidence, generation = self.evidence, event["generation"]
        merged = {name: _edges(edges) for name, edges in event["merged"].items()}
        evidence.clients.update(merged)
        evidence.spool.put("merged", generation, event["checkpoint"], merged)
        numbers = {name: event[name] for name in ("checkpoint", "version", "saved")}
        if "base_checkpoint" in event:
            numbers["base"] = [int(event[f"base_{x}"]) for x in ("checkpoint", "version", "merges")]
        evidence.generations[generation].commits.append(numbers | {"merges": event.get("merges")})

    def _take_client_halves(self, event: Event) -> Ranges:
        seqs, client = Ranges(tuple(event["seqs"])), event["client"]
        self.evidence.clients.add(client)
        self.evidence.spool.add("fold", event["generation"], event["merge"], client, seqs.edges)
        return seqs

    def _note_anchor(self, event: Event) -> None:
        """One with no `base` claims to have come through no layer that learns.

        As with K, only its generation's start can confirm that: the job's file may be unresolved.
        """
        start = self.evidence.generations[event["generation"]].resumes.get(self.node)
        what, version = f"applied an anchor of {event['client']}", event["applied_at"]
        self._note_oldest(event, version - event["computed_at"], what)
        if event["base"] is not None:
            self._note_oldest(event, event["merge"] - 1 - event["base"], what)
        elif start and not start.get("frozen_layers"):
            self.report.violate("fresh", f"{self.node} {what} of unknown age.")
        self._steps.expect_anchor(event["generation"], version)
        self.report.counts["anchor"] += 1

    def _note_barrier(self, generation: int, checkpoint: int) -> None:
        spans = self.evidence.generations[generation].spans.setdefault(self.node, [])
        first = BEGINNING if self._cut == (generation, BEGINNING) else checkpoint
        if spans and self._cut == (generation, checkpoint - 1):
            first, _ = spans.pop()
        spans.append((first, checkpoint))
        self._cut = generation, checkpoint

    def _unended(self, what: str) -> None:
        """An ending follows its `accept`, so the loss of the oldest lines is no excuse."""
        if self.node not in self.evidence.holed:
            self.report.violate("accepted", f"{self.node} {what}.")

    def _accept(self, event: Event) -> None:
        if event["generation"] != self._generation:
            self._leave_generation()
            self._generation = event["generation"]
        trip = event["client"], event["epoch"], event["index"]
        if trip in self._open:
            self._unended(f"accepted {_trip(*trip)} again, without ending it first")
        self._open.add(trip)
        self.report.counts["accept"] += 1

    def _end_trip(self, event: Event, ending: str) -> None:
        trip = event["client"], event["epoch"], event["index"]
        if trip in self._open:
            self._open.remove(trip)
        else:
            self._lacks("accepted", f"ended {_trip(*trip)} twice, or never accepted it")
            self.report.counts["accept"] += 1  # in a line that is gone
        self.report.counts[ending] += 1

    def _leave_generation(self) -> None:
        if self._open:
            unended = self.evidence.generations[self._generation].unended
            unended.setdefault(self.node, []).extend(_trip(*trip) for trip in sorted(self._open))
            self._open.clear()

    # A client's log.

    def _apply_to_client(self, event: Event) -> None:
        seq, life = self._seq(event), self._life
        if life.checkpoint is not None and life.generation != event["generation"]:
            self._lacks("saved", f"entered generation {event['generation']} without resuming")
            self._end_life(event["generation"], None)
        is_readable = event["client"] in self.evidence.per_epoch  # or no discard can be matched
        if seq in self._held and (is_readable or not event["epoch"]):
            trip = _trip(event["client"], event["epoch"], event["index"])
            self.report.violate("once", f"{self.node} applied {trip} to its block twice.")
        if seq in self._withdrawn:
            trip = _trip(event["client"], event["epoch"], event["index"])
            self.report.violate("complete", f"{self.node} applied {trip} after withdrawing it.")
        self._held.add(seq)
        self._life.client = event["client"]
        self.report.counts["client apply"] += 1

    def _contribute(self, event: Event) -> None:
        seqs, client = Ranges(tuple(event["seqs"])), self._life.client
        if client and client not in self.evidence.per_epoch:
            return  # in no checkpoint, so its numbers cannot be read and do not matter
        if len(seqs) > len(self._held) or not self._held.issuperset(seqs):
            self._lacks("saved", f"offered {named(seqs)} without having applied it all")
        if "merge" in event:
            self._note_merge_age(event)
        else:
            key = client, event["generation"], event["checkpoint"]
            self.evidence.offers[key] = seqs, event.get("base")

    def _adopt(self, event: Event) -> None:
        block, digest = _block(event), str(event["digest"])
        self.evidence.spool.add("block", *block, digest, len(self.evidence.lives))  # this life's
        self._life.last_block = block, digest
        self._life.last_made_in = from_block_event(event)[1]
        self.report.counts["adopt"] += 1
        if not event["whole"] and event["merges"] - 1 != self._merges:
            self._lacks("saved", f"added merge {event['merges']}'s change to another block")
        self._merges = event["merges"]

    def _end_life(self, generation: int, checkpoint: int | None) -> None:
        if self._held or self._life.last_block or self._life.checkpoint is not None:
            self._life.applied = Ranges.of(self._held)
            self.evidence.lives.append(self._life)
        self._life, self._held = Life(self.node, generation, checkpoint), set()

    # Both.

    def _seq(self, event: Event) -> int:
        per_epoch = self.evidence.per_epoch.get(event["client"], UNKNOWN_PER_EPOCH)
        return number(per_epoch, event["epoch"], event["index"])

    def _note_age(self, event: Event) -> None:
        trip = _trip(event["client"], event["epoch"], event["index"])
        self._note_oldest(event, event["applied_at"] - event["computed_at"], f"applied {trip}")

    def _note_merge_age(self, event: Event) -> None:
        what = f"put a contribution into merge {event['merge']}"
        self._note_oldest(event, event["merge"] - 1 - event["base"], what)

    def _note_peak(self, event: Event) -> None:
        """Leaves out checkpoints that no disk would take."""
        peaks, held = self.evidence.peak_held, event.get("peak_held_bytes", 0) - self._excess
        peaks[self.node] = max(peaks.get(self.node, 0), held)

    def _note_oldest(self, event: Event, age: int, what: str) -> None:
        generation = self.evidence.generations[event["generation"]]
        if age < 0:
            self.report.violate("fresh", f"{self.node} {what} at an age of {age}.")
        elif age > generation.oldest[0]:
            generation.oldest = age, f"{self.node} {what} at an age of {age}"

    def _check_private(self, event: Event) -> None:
        for name, value in event.items():
            if name not in LEDGER_FIELDS and _could_hold_text(name, value):
                kind = event["event"]
                self.report.violate("private", f"{self.node} logged `{name}` in a `{kind}` event.")

    def _lacks(self, promise: Promise, what: str) -> None:
        """For a finding that a missing line would explain."""
        if self.node not in self.evidence.partial:
            self.report.violate(promise, f"{self.node} {what}.")


def _could_hold_text(name: str, value: object) -> bool:
    if not isinstance(value, str):
        return not isinstance(value, int | float | None)
    if name in SENTENCE_FIELDS:
        return len(value) > LONGEST_SENTENCE
    return len(value) > LONGEST_WORD or " " in value


def _block(event: Event) -> Block:
    return Block(*from_block_event(event)[0], bool(event["whole"]), int(event["size"]))


def _edges(edges: Iterable[int]) -> tuple[int, ...]:
    """Raises `ValueError` unless they are those of a `Ranges`."""
    return Ranges(tuple(edges)).edges


def _trip(client: str, epoch: int, index: int) -> str:
    return f"({client}, epoch {epoch}, index {index})"
