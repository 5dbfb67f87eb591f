"""Keeps what holds the model to its own predictions on an idle office's text, while others train.

Offices that train alone overwrite what the rest taught, since nothing pushes back. So a server
keeps tensor 1 of each office's newest trips, with no label: its *anchors*. `leader/crew.py` says
whose join a version, and with what weight. `server/stand_ins.py` draws from them.

Anchors count in the budget, and the office with most gives way. They may never be written. So a
server that stops hands them to the others (`server/bequests.py`), and an office sends lost ones
again: that is a *recall*, which `leader/anchoring.py` orders.
"""

from collections.abc import Collection, Mapping
from dataclasses import dataclass, field, replace
from itertools import islice
from random import Random

from splitlap.job import Job, Wire
from splitlap.protocol import messages as m
from splitlap.protocol import tier_messages as t
from splitlap.protocol.effects import Core, Send
from splitlap.protocol.ledger import Account
from splitlap.protocol.shard.admission import Budget, Costs
from splitlap.protocol.shard.effects import Anchor, StandIn, ToClient
from splitlap.protocol.shard.session import Session, Trip

MOST, ENOUGH = 24, 8  # of one office
SHARE_OF_MEMORY = 1 / 16  # of `server.memory_mib`
MOST_OF_MEMORY = 1 / 4  # where it takes more for each office to have enough
SPARE = 4  # anchors whose room is reserved before they come
MOST_TO_DRAW_FROM = 2**14  # of an office's micro-batches, which are in a random order anyway


@dataclass
class Sample:
    text: tuple[str, int]
    anchors: list[Anchor] = field(default_factory=list)
    offered: int = 0
    was_used: bool = False  # so the shell gives its anchors their targets


def _text_of(account: Account) -> tuple[str, int]:
    """Changes whenever the office may have taken text back."""
    return account.digest, len(account.rereads.digests) - account.rereads.parts.digests


def _length(anchor: Anchor) -> int:
    return len(anchor.activation) + len(anchor.mask) + len(anchor.target)


@dataclass
class Kept:
    """A server's anchors, which outlive a generation."""

    samples: dict[str, Sample] = field(default_factory=dict)
    offices: frozenset[str] = frozenset()  # that have sent enough to be stood for
    inherited: frozenset[str] = frozenset()  # whose anchors another server may have newer
    wire: Wire | None = None  # by which they are coded
    generation: int = 0  # the last that this server took part in
    # At its last generation's start, of the offices that have taken nothing back since.
    texts: dict[str, tuple[str, int]] = field(default_factory=dict)

    def __len__(self) -> int:
        return sum(len(each.anchors) for each in self.samples.values())

    def drop(self, offices: Collection[str]) -> None:
        if gone := self.samples.keys() & offices:
            self.samples = {x: sample for x, sample in self.samples.items() if x not in gone}
            self.offices -= gone
            self.inherited -= gone

    def code_by(self, wire: Wire) -> None:
        if wire != self.wire:
            self.keep_only(())
        self.wire = wire

    def evict(self) -> Anchor:
        """Takes the oldest anchor of the office that has most."""
        samples = self.samples
        fullest = max(samples, key=lambda x: (len(samples[x].anchors), not samples[x].was_used))
        if len(samples[fullest].anchors) == 1:
            self.offices -= {fullest}
        return samples[fullest].anchors.pop(0)

    def inherit(self, office: str, sample: Sample, most_bytes: int) -> None:
        if office in self.offices:
            return
        self.samples = self.samples | {office: sample}
        self.offices |= {office}
        self.inherited |= {office}
        size = sum(_length(x) for each in self.samples.values() for x in each.anchors)
        while size > most_bytes:
            size -= _length(self.evict())

    def keep_only(self, offices: Collection[str]) -> None:
        self.drop([office for office in self.samples if office not in offices])

    def follow(self, accounts: Mapping[str, Account]) -> None:
        """Drops those of text that has changed, as it may have while this server sat out."""
        self.texts = {office: _text_of(account) for office, account in accounts.items()}
        self.keep_only({x for x, each in self.samples.items() if each.text == self.texts.get(x)})


class Anchors:
    def __init__(self, core: Core, budget: Budget, costs: Costs, job: Job, kept: Kept) -> None:
        self.core, self.budget, self.kept, self._is_used = core, budget, kept, job.train.has_anchors
        self._largest, self._longest = costs.anchor_bytes or costs.trip_bytes, costs.input_bytes
        message = max(costs.trip_bytes, costs.evaluation_bytes, costs.contribution_bytes)
        self._most_room = int(MOST_OF_MEMORY * max(0, budget.total - message))
        self._most_room *= self._most_room >= self._largest
        self._to_ask: dict[Session, list[int]] = {}
        self._told: frozenset[str] | None = None
        self._counted: dict[str, Sample] | None = None
        self._random = Random(job.seed)
        self.held_bytes = self._used_bytes = 0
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
        self._add(sample, Anchor(trip.activation, trip.mask))
        has_enough = sample.anchors and sample.offered >= min(ENOUGH, len(session.server_set))
        if has_enough and session.client not in kept.offices:
            kept.offices |= {session.client}

    def close_version(self, close: t.Close) -> list[StandIn]:
        """Returns the anchors from which this version draws."""
        self.kept.drop(close.withdrawn)
        for office in close.withdrawn:
            self.kept.texts.pop(office, None)
        stand_ins = []
        for office, weight in close.anchored.items() if close.trips else ():
            if (sample := self.kept.samples.get(office)) and sample.anchors:
                sample.was_used = True
                stand_ins.append(StandIn(office, close.trips * weight, tuple(sample.anchors)))
        return stand_ins

    def recall(self, session: Session) -> None:
        """Begins to ask the office for micro-batches that it has sent before."""
        sent = list(self._renewable(session) or islice(session.server_set, MOST_TO_DRAW_FROM))
        self._to_ask[session] = self._random.sample(
            sent, min(len(sent), MOST * bool(self._most_room))
        )

    def take(self, session: Session, answer: m.Recalled, is_sound: bool, now: float) -> None:
        session.recalls.remove(answer.seq)
        self.budget.release(self._largest)
        session.heard_at = now
        if not (is_sound and any(answer.mask)):
            return
        old = self._renewable(session).get(answer.seq)
        if old and (old.mask, len(old.activation)) == (answer.mask, len(answer.payload)):
            old.activation = answer.payload
        else:
            self._add(self._sample_of(session), Anchor(answer.payload, answer.mask, seq=answer.seq))

    def stop(self, session: Session) -> None:
        """Forgets a recall that the session's end has cut short."""
        self._to_ask.pop(session, None)
        self.budget.release(len(session.recalls) * self._largest)

    def advance(self, now: float) -> None:
        """Asks offices for anchors.

        Call it before giving credit, so that they get their room even under overload.
        """
        self._reserve()
        for session, seqs in list(self._to_ask.items()):
            while seqs and len(session.recalls) < max(ENOUGH, session.window):
                if not self.budget.reserve(self._largest):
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
                self._told = self.kept.offices
                self.core.log("recall", client=session.client, anchors=count)
                self.core.emit(Send(t.Anchored(self._told, session.client, self.kept.inherited)))
        if self.kept.offices is not self._told:
            if self.kept.offices != self._told:
                self.core.emit(Send(t.Anchored(self.kept.offices, "", self.kept.inherited)))
            self._told = self.kept.offices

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
        return self.kept.samples.setdefault(session.client, Sample(_text_of(session.account)))

    def _bytes(self, anchor: Anchor) -> int:
        """Counts its target too."""
        share = len(anchor.activation) / self._longest if self._longest else 1
        return int(min(1, share) * self._largest)

    def _add(self, sample: Sample, anchor: Anchor) -> None:
        sample.anchors.append(anchor)
        sample.offered += 1
        self._used_bytes += self._bytes(anchor)
        if len(sample.anchors) > MOST:
            self._used_bytes -= self._bytes(sample.anchors.pop(0))
        self._reserve()

    def _reserve(self) -> None:
        """Enforces *accepted*: holds the anchors' bytes in the budget, and room for a few more."""
        samples = self.kept.samples
        if samples is not self._counted:
            self._used_bytes = sum(self._bytes(x) for own in samples.values() for x in own.anchors)
            self._counted = samples
        room = max(int(SHARE_OF_MEMORY * self.budget.total), len(samples) * ENOUGH * self._largest)
        room = min(room, self._most_room)
        wanted = min(room, self._used_bytes + SPARE * self._largest * bool(samples))
        self.budget.release(self.held_bytes)
        self.held_bytes = max(0, min(wanted, self.budget.free))
        self.budget.reserve(self.held_bytes)
        while self._used_bytes > self.held_bytes:
            self._used_bytes -= self._bytes(self.kept.evict())
