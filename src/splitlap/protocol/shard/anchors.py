"""Keeps what holds the model to its own predictions on an idle office's text, while others train.

Offices that train alone overwrite what the rest taught, since nothing pushes back. So a server
keeps tensor 1 of each office's newest trips, with no label: its *anchors*. `leader/crew.py` says
whose join a version, and with what weight. `server/stand_ins.py` draws from them.

Anchors count in the budget: spares give way first, and then the office with most. They may never
be written. So servers pass them on in memory (`server/bequests.py`), and an office sends lost ones
again: that is a *recall*, which `leader/anchoring.py` orders.
"""

from dataclasses import replace
from itertools import islice
from math import ceil
from random import Random

from splitlap.job import Job
from splitlap.protocol import messages as m
from splitlap.protocol import tier_messages as t
from splitlap.protocol.effects import Core, Send
from splitlap.protocol.shard.admission import Budget, Costs
from splitlap.protocol.shard.effects import Anchor, StandIn, ToClient
from splitlap.protocol.shard.kept import Kept, Sample, Spare, text_of
from splitlap.protocol.shard.session import Session, Trip

MOST, ENOUGH = 24, 8  # of one office
SHARE_OF_MEMORY = 1 / 16  # of `server.memory_mib`
MOST_OF_MEMORY = 1 / 4  # where it takes more for each office to have enough
AHEAD = 4  # anchors whose room is reserved before they come
MOST_TO_DRAW_FROM = 2**14  # of an office's micro-batches, which are in a random order anyway


class Anchors:
    def __init__(self, core: Core, budget: Budget, costs: Costs, job: Job, kept: Kept) -> None:
        self.core, self.budget, self.kept, self._is_used = core, budget, kept, job.train.has_anchors
        self._usual, self._input_bytes = costs.anchor_bytes or costs.trip_bytes, costs.input_bytes
        self._largest = self._usual  # so far
        self._most_room = int(MOST_OF_MEMORY * max(0, budget.total - costs.largest_message))
        self._most_room *= self._most_room >= self._usual
        self._to_ask: dict[Session, list[int]] = {}
        self._told: tuple[frozenset[str], frozenset[str]] | None = None
        self._spares: dict[str, Spare] | None = None  # as they were counted
        self._counted: dict[str, Sample] | None = None
        self._random = Random(job.seed)
        self.held_bytes = self._used_bytes = self._spares_bytes = 0
        self._reserve()

    def note(self, trip: Trip) -> None:
        """Offers a trip whose gradient has been accepted."""
        if not self._is_used:
            return
        session, kept = trip.session, self.kept
        sample = self._sample_of(session)
        if sample.was_used:  # the office teaches again, so it is next held to what it then leaves
            sample.anchors = [replace(each, target=b"", seq=None) for each in sample.anchors]
            sample.was_used = False
        sample.steps += 1  # this one has yet to join the ledger
        self._add(sample, Anchor(trip.activation, trip.mask))
        has_enough = sample.anchors and sample.offered >= min(ENOUGH, len(session.server_set))
        if has_enough and session.client not in kept.offices:
            kept.offices |= {session.client}

    def close_version(self, close: t.Close, version: int) -> list[StandIn]:
        """Returns the anchors from which this version draws."""
        self.kept.drop(close.withdrawn)
        for office in close.withdrawn:
            self.kept.texts.pop(office, None)
        self.kept.call_up(close.anchored)
        stand_ins = []
        for office, weight in close.anchored.items() if close.trips else ():
            if (sample := self.kept.samples.get(office)) and sample.anchors:
                sample.was_used = True
                if not all(each.target for each in sample.anchors):
                    sample.version = version
                stand_ins.append(StandIn(office, close.trips * weight, tuple(sample.anchors)))
        return stand_ins

    def recall(self, session: Session) -> None:
        """Begins to ask the office for micro-batches that it has sent before."""
        sent = list(self._renewable(session) or islice(session.server_set, MOST_TO_DRAW_FROM))
        has_room = self._most_room >= session.scale * self._usual
        self._to_ask[session] = self._random.sample(sent, min(len(sent), MOST * has_room))

    def take(self, session: Session, answer: m.Recalled, is_sound: bool, now: float) -> None:
        session.recalls.remove(answer.seq)
        self.budget.release(session.scale * self._usual)
        session.heard_at = now
        if not (is_sound and any(answer.mask)):
            return
        old = self._renewable(session).get(answer.seq)
        if old and (old.mask, len(old.activation)) == (answer.mask, len(answer.payload)):
            old.activation = answer.payload
            self._sample_of(session).offered += 1
        else:
            self._add(self._sample_of(session), Anchor(answer.payload, answer.mask, seq=answer.seq))

    def stop(self, session: Session) -> None:
        """Forgets a recall that the session's end has cut short."""
        self._to_ask.pop(session, None)
        self.budget.release(len(session.recalls) * session.scale * self._usual)

    def advance(self, now: float) -> None:
        """Asks offices for anchors.

        Call it before giving credit, so that they get their room even under overload.
        """
        self._reserve()
        for session, seqs in list(self._to_ask.items()):
            while seqs and len(session.recalls) < max(ENOUGH, session.window):
                if not self.budget.reserve(session.scale * self._usual):
                    break
                session.expect(now)
                session.recalls.add(seqs[-1])
                self.core.emit(ToClient(session.link, m.SendAgain(seqs.pop())))
            if not (seqs or session.recalls):
                del self._to_ask[session]
                sample = self._sample_of(session)
                has_none_to_give = self._most_room and not sample.offered
                if (count := len(sample.anchors)) or has_none_to_give:
                    self.kept.offices |= {session.client}
                self.core.log("recall", client=session.client, anchors=count)
                self._tell(session.client)
        if (self.kept.offices, self.kept.standing_by) != self._told:
            self._tell()
        self._told = self.kept.offices, self.kept.standing_by  # the same objects compare at once

    def _tell(self, recalled: str = "") -> None:
        self._told = offices, spares = self.kept.offices, self.kept.standing_by
        self.core.emit(Send(t.Anchored(offices, recalled, self.kept.inherited, spares)))

    def _renewable(self, session: Session) -> dict[int, Anchor]:
        """Returns its recalled anchors, if they have stood for it since it last taught."""
        sample = self.kept.samples.get(session.client)
        anchors = sample.anchors if sample and sample.was_used else []
        if not anchors or anchors[-1].seq is None:
            return {}
        return {each.seq: each for each in anchors if each.seq is not None}

    def _sample_of(self, session: Session) -> Sample:
        if session.client in self.kept.inherited:
            self.kept.inherited -= {session.client}
        sample = self.kept.samples.setdefault(session.client, Sample(text_of(session.account)))
        sample.steps = len(session.server_set)
        return sample

    def _bytes(self, anchor: Anchor) -> int:
        """Counts its target too."""
        share = len(anchor.activation) / self._input_bytes if self._input_bytes else 1
        return int((share if share < 1 else ceil(share)) * self._usual)

    def _add(self, sample: Sample, anchor: Anchor) -> None:
        sample.anchors.append(anchor)
        sample.offered += 1
        self._used_bytes += self._bytes(anchor)
        self._largest = max(self._largest, self._bytes(anchor))
        if len(sample.anchors) > MOST:
            self._used_bytes -= self._bytes(sample.anchors.pop(0))
        self._reserve()

    def _reserve(self) -> None:
        """Enforces *accepted*: holds the anchors' bytes in the budget, and room for a few more."""
        samples = self.kept.samples
        if samples is not self._counted:
            sizes = [self._bytes(x) for own in samples.values() for x in own.anchors]
            self._used_bytes, self._largest = sum(sizes), max([self._usual, *sizes])
            self._counted = samples
        if (spares := self.kept.spares) is not self._spares:
            copies = (x for each in spares.values() for x in each.sample.anchors)
            self._spares, self._spares_bytes = spares, sum(map(self._bytes, copies))
        room = max(int(SHARE_OF_MEMORY * self.budget.total), len(samples) * ENOUGH * self._largest)
        room = min(room, self._most_room)
        wanted = min(room, self._used_bytes + AHEAD * self._largest * bool(samples))
        self.budget.release(self.held_bytes)
        most = min(self._most_room, self.budget.free)
        self.held_bytes = max(0, min(wanted + self._spares_bytes, most))
        self.budget.reserve(self.held_bytes)
        while self._used_bytes > (own := min(wanted, self.held_bytes)):
            self._used_bytes -= self._bytes(self.kept.evict())
        while own + self._spares_bytes > self.held_bytes and (anchor := self.kept.evict_spare()):
            self._spares_bytes -= self._bytes(anchor)
