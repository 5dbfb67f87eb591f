"""Holds the model to its own predictions on the absent shift's text, while the other one trains.

A shift that trains alone overwrites what the other taught, since nothing pushes back. So a server
keeps tensor 1 of a few of each shift's trips, with no label: its *anchors*. Each version distils on
some of them from the weights at which the turn began, with the weight that their text would have
had in a mixed batch. journal/shifts.md has the rules that lost.

Anchors count in the budget. They may never be written, so an office sends lost ones again: that is
a *recall*, which `leader/anchoring.py` orders.
"""

from dataclasses import dataclass, field
from itertools import islice
from math import ceil
from random import Random

from splitlap.job import Job
from splitlap.protocol import messages as m
from splitlap.protocol import tier_messages as t
from splitlap.protocol.effects import Core, Send
from splitlap.protocol.shard.admission import Budget, Costs
from splitlap.protocol.shard.effects import Anchor, ToClient
from splitlap.protocol.shard.session import Session, Trip

MOST_KEPT = 512  # for each shift: with few, the model learns to tell them from the other text
NEWEST = 64  # of those, while the shared block learns and so outdates them
SHARE_OF_MEMORY = 1 / 16  # of `server.memory_mib`
MOST_A_TRIP = 1 / 4  # an anchor's pass costs a server about as much as a trip
MOST_TO_DRAW_FROM = 2**14  # of an office's micro-batches, which are in a random order anyway


@dataclass
class _Sample:
    """Anchors that stand for `here` trips of the `in_all` that their shift made in the tier."""

    shift: int
    here: float = 0
    in_all: float = 0
    is_lasting: bool = False  # a reservoir sample, or else the newest trips
    anchors: list[Anchor] = field(default_factory=list)

    @property
    def share(self) -> float:
        return self.here / max(1, self.here, self.in_all)


@dataclass
class Kept:
    """A server's anchors, which outlive a generation."""

    trips: dict[int, _Sample] = field(default_factory=dict)  # by shift
    recalled: dict[str, _Sample] = field(default_factory=dict)  # by office
    offices: frozenset[str] = frozenset()  # that those stand for

    def of(self, *shifts: int) -> list[_Sample]:
        return [x for x in (*self.trips.values(), *self.recalled.values()) if x.shift in shifts]


class Anchors:
    def __init__(self, core: Core, budget: Budget, costs: Costs, job: Job, kept: Kept) -> None:
        self.core, self.budget, self.kept = core, budget, kept
        self._bytes = costs.anchor_bytes or costs.trip_bytes
        largest = max(costs.trip_bytes, costs.evaluation_bytes, costs.contribution_bytes)
        room = min(int(SHARE_OF_MEMORY * budget.total), max(0, budget.total - largest))
        self._most_a_version = min(NEWEST, ceil(room // self._bytes / 5))
        self._most = min(MOST_KEPT, (room // self._bytes - self._most_a_version) // 2)
        self._open: list[Anchor] = []  # of the open version, whose shift only its Close tells
        self._open_offices: list[str] = []  # one for each of its trips
        self._to_ask: dict[Session, list[int]] = {}
        self._told: frozenset[str] | None = None
        self._random = Random(job.seed)
        self.held_bytes = 0
        self._reserve()

    def __len__(self) -> int:
        """Counts the anchors, with those that offices have been asked for."""
        asked = sum(len(session.recalls) for session in self._to_ask)
        return asked + len(self._open) + sum(len(x.anchors) for x in self.kept.of(0, 1))

    def note(self, trip: Trip) -> None:
        """Offers a trip whose gradient has been accepted."""
        office = trip.session.client
        if recalled := self.kept.recalled.get(office):
            if recalled.anchors:  # the oldest goes: one that has long been used holds less well
                recalled.anchors = [
                    *recalled.anchors[1:],
                    Anchor(office, trip.activation, trip.mask),
                ]
        elif self.kept.trips:
            self._open_offices.append(office)
            if len(self._open) < self._most_a_version and self._has_room():
                self._open.append(Anchor(office, trip.activation, trip.mask))

    def close_version(self, close: t.Close) -> list[Anchor]:
        """Samples the version's trips, and returns the weighted anchors that join it."""
        kept, shift, drawn = self.kept, close.shift or 0, []
        if close.absent is None:
            kept.trips.clear()
            self._withdraw({*kept.offices, *kept.recalled})
        else:
            self._sample(shift, bool(close.absent), close.trips)
            self._withdraw({*close.withdrawn})
            for sample in kept.of(1 - shift):
                trips = close.trips * sample.share
                due = min(len(sample.anchors), trips * min(close.absent, MOST_A_TRIP))
                count = int(due) + (self._random.random() < due % 1)
                for anchor in self._random.sample(sample.anchors, count):
                    drawn.append(anchor._replace(weight=trips * close.absent / due))
        self._open, self._open_offices = [], []
        return drawn

    def recall(self, session: Session, order: t.Recall) -> None:
        """Begins to ask the office for micro-batches that it has sent before."""
        sent = list(islice(session.server_set, MOST_TO_DRAW_FROM))
        count = min(len(sent), ceil(order.share * self._most))
        self._to_ask[session] = self._random.sample(sent, count)
        self.kept.recalled[session.client] = _Sample(order.shift, order.share, 1, True)

    def take(self, session: Session, answer: m.Recalled, is_sound: bool, now: float) -> None:
        session.recalls.remove(answer.seq)
        session.heard_at = now
        if is_sound and any(answer.mask) and (sample := self.kept.recalled.get(session.client)):
            sample.anchors.append(Anchor(session.client, answer.payload, answer.mask))
            self._trim(sample.shift)

    def stop(self, session: Session) -> None:
        """Forgets a recall that the session's end has cut short."""
        if self._to_ask.pop(session, None) or session.recalls:
            self.kept.recalled.pop(session.client, None)

    def advance(self, now: float) -> None:
        """Asks offices for anchors.

        Call it before giving credit, so that they get their room even under overload.
        """
        self._reserve()
        for session, seqs in list(self._to_ask.items()):
            while seqs and len(session.recalls) < session.window and self._has_room():
                session.expect(now)
                session.recalls.add(seqs[-1])
                self.core.emit(ToClient(session.link, m.SendAgain(seqs.pop())))
            if not (seqs or session.recalls):
                del self._to_ask[session]
                if sample := self.kept.recalled.get(session.client):
                    self._withdraw({session.client})
                    self.kept.recalled[session.client] = sample
                    self.kept.offices |= {session.client}
                    self.core.log("recall", client=session.client, anchors=len(sample.anchors))
                self.core.emit(Send(t.Anchored(self.kept.offices, session.client)))
        if self.kept.offices is not self._told:
            if self.kept.offices != self._told:
                self.core.emit(Send(t.Anchored(self.kept.offices)))
            self._told = self.kept.offices

    def _has_room(self) -> bool:
        return (len(self) + 1) * self._bytes <= self.held_bytes

    def _reserve(self) -> None:
        """Enforces *accepted*: holds the anchors' bytes in the budget, and room for a few more."""
        if not (self.held_bytes or self.kept.trips or self.kept.recalled):
            return
        spare = self._most_a_version * bool(self.kept.trips or self._to_ask)
        wanted = min(len(self) + spare, 2 * self._most + self._most_a_version) * self._bytes
        self.budget.release(self.held_bytes)
        self.held_bytes = min(wanted, self.budget.free)
        self.budget.reserve(self.held_bytes)

    def _sample(self, shift: int, is_lasting: bool, tier_trips: int) -> None:
        kept = self.kept
        if shift not in kept.trips or is_lasting > kept.trips[shift].is_lasting:
            kept.trips[shift] = _Sample(shift)
        sample = kept.trips[shift]
        sample.is_lasting = is_lasting
        sample.in_all += tier_trips
        sample.here += len(self._open_offices)
        kept.offices = kept.offices.union(self._open_offices)
        for anchor in self._open:
            if not is_lasting or self._random.random() * sample.here < self._most:
                sample.anchors.append(anchor)
        if not is_lasting:
            del sample.anchors[:-NEWEST]
        self._trim(shift)

    def _trim(self, shift: int) -> None:
        samples = self.kept.of(shift)
        for _ in range(sum(len(each.anchors) for each in samples) - self._most):
            fullest = max(samples, key=lambda x: (len(x.anchors) - 1) / max(x.share, 1e-9))
            del fullest.anchors[self._random.randrange(len(fullest.anchors)) * fullest.is_lasting]

    def _withdraw(self, offices: set[str]) -> None:
        kept = self.kept
        for office in offices:
            kept.recalled.pop(office, None)
        for sample in kept.trips.values() if offices else ():
            sample.anchors = [each for each in sample.anchors if each.office not in offices]
        kept.offices -= offices
