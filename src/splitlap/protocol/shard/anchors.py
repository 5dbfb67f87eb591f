"""Keeps what holds the model to its own predictions on an idle office's text, while others train.

Offices that train alone overwrite what the rest taught, since nothing pushes back. So as an office
teaches, its server asks it for the first layer's output on all of its chats and on some of its
prose, with no label: its *anchors*. That layer is frozen, so they never age. `stand_ins.py` runs
them, for the offices that `leader/crew.py` names.

In a job whose first layer learns, an anchor is tensor 1, and lasts K merges. So only an idle office
is asked, and it is asked again for those that are dropped.

Anchors count in the budget, and the office with most gives way, be they spares or not. They may
never be written. So servers pass them on in memory (`server/bequests.py`), and an office sends lost
ones again: that is a *recall*, which `leader/anchoring.py` orders. Nothing waits for it.
"""

from collections.abc import Collection
from dataclasses import dataclass, field
from itertools import islice
from math import ceil

from splitlap.job import Job
from splitlap.protocol import ledger
from splitlap.protocol import messages as m
from splitlap.protocol import tier_messages as t
from splitlap.protocol.effects import Core, Send
from splitlap.protocol.ranges import Ranges
from splitlap.protocol.shard.admission import Budget, Costs
from splitlap.protocol.shard.effects import Anchor, ToClient
from splitlap.protocol.shard.feed import Feed
from splitlap.protocol.shard.kept import Kept, Sample, Spare, text_of
from splitlap.protocol.shard.session import Session, Trip

MOST, ENOUGH = 24, 8  # of one office's prose, and of all its text
OF_A_LESSON = 4  # which has the answers that were hardest to learn, and are lost first
SHARE_OF_MEMORY = 1 / 8  # of `server.memory_mib`
MOST_OF_MEMORY = 1 / 4  # where it takes more for each office to have enough


def most_room(budget: Budget, costs: Costs) -> int:
    """Returns the bytes that one server's anchors may ever take."""
    return int(MOST_OF_MEMORY * max(0, budget.total - costs.largest_message))


@dataclass(slots=True)
class Asking:
    """What is under way to bring one office's anchors up to date."""

    base: ledger.BlockId | None  # that they come through, or a later one. None: a frozen layer
    is_recall: bool = False
    again: list[int] = field(default_factory=list)  # those that have passed K
    kinds: dict[int, bool] = field(default_factory=dict)  # whether each on its way is of chats


class Anchors:
    def __init__(
        self, core: Core, budget: Budget, costs: Costs, job: Job, feed: Feed, kept: Kept
    ) -> None:
        self.core, self.budget, self.feed, self.kept = core, budget, feed, kept
        self.is_used, self._bound = job.train.has_anchors, job.train.bound
        self._never_age = bool(job.model.frozen_layers)
        self._usual, self._input_bytes = costs.anchor_bytes or costs.trip_bytes, costs.input_bytes
        self._largest = self._usual  # so far
        self._most_room = most_room(budget, costs)
        self._asking: dict[Session, Asking] = {}
        self._told: tuple[frozenset[str], frozenset[str]] | None = None
        self._spares: dict[str, Spare] | None = None  # as they were counted
        self._counted: dict[str, Sample] | None = None
        self.held_bytes = self._used_bytes = self._spares_bytes = self._coming_bytes = 0
        self.have_taught: set[str] = set()  # outside rounds, since `StandIns` last looked
        self._reserve()

    def note(self, trip: Trip) -> None:
        """Hears of a trip whose gradient has been accepted."""
        session, is_round = trip.session, ledger.is_round(trip.seq)
        if not self.is_used:
            return
        if not is_round:
            self.have_taught.add(session.client)
        if sample := self.kept.samples.get(session.client):
            sample.steps = len(session.server_set) + 1  # this one has yet to join the ledger
            sample.forget_targets(only_of_chats=is_round)
        if self._never_age:
            self._begin(session)

    def recall(self, session: Session) -> None:
        """Begins to ask for all that this server lacks of an office."""
        self._begin(session).is_recall = True

    def is_fresh(self, anchor: Anchor, merges: int) -> bool:
        """Enforces *fresh* for the office's layers that it came through, after so many merges."""
        if anchor.base is None:
            return self._never_age
        generation, base = anchor.base
        return generation == self.feed.generation and ledger.is_fresh(base, merges, self._bound)

    def drop_stale(self, offices: Collection[str], here: Collection[Session], merges: int) -> None:
        """Reports those offices' anchors that have passed K, and asks for them again."""
        if self._never_age:
            return
        sessions = {each.client: each for each in here}
        for office in sorted(self.kept.samples.keys() & offices):
            session, anchors = sessions.get(office), self.kept.samples[office].anchors
            stale = [each for each in anchors if not self.is_fresh(each, merges)]
            if not stale or session in self._asking:
                continue
            self.core.log("drop_anchors", client=office, anchors=len(stale), reason="stale")
            again = [each.seq for each in stale if each.seq is not None]
            if session and len(again) == len(stale):
                self._begin(session).again = again
            else:
                self.kept.drop([office])

    def take(self, session: Session, answer: m.Recalled, is_sound: bool, now: float) -> None:
        asking, sample = self._asking[session], self._sample_of(session)
        is_chat, session.heard_at = asking.kinds.pop(answer.seq), now
        session.recalls.remove(answer.seq)
        self._release(session)
        sample.asked = sample.asked.plus(answer.seq)
        new = Anchor(answer.payload, answer.mask, b"", answer.seq, is_chat, asking.base)
        new.vouched = answer.vouched
        if old := sample.take_out(answer.seq):
            self._used_bytes -= self._bytes(old)
            if (old.mask, len(old.activation)) == (new.mask, len(new.activation)):
                new.target = old.target  # so that the server makes up for the office's layers
        if is_sound and any(answer.mask):
            sample.anchors.append(new)
            sample.offered += 1
            self._used_bytes += self._bytes(new)
            self._largest = max(self._largest, self._bytes(new))
        self._reserve()

    def stop(self, session: Session) -> None:
        """Ends the asking with the session. What has come stands for it, if nothing else does."""
        if self._asking.pop(session, None) is None:
            return
        for _ in session.recalls:
            self._release(session)
        sample = self.kept.samples.get(session.client)
        if sample and sample.anchors and session.client not in self.kept.offices:
            self.kept.adopt(session.client, sample)

    def advance(self, now: float) -> None:
        """Asks offices for anchors.

        Call it before giving credit, so that they get their room even under overload.
        """
        self._reserve()
        for session, asking in list(self._asking.items()):
            if self._ask(session, asking, now) and not session.recalls:
                self._finish(session, asking)
        if (self.kept.offices, self.kept.standing_by) != self._told:
            self._tell()
        self._told = self.kept.offices, self.kept.standing_by  # the same objects compare at once

    def _begin(self, session: Session) -> Asking:
        if session not in self._asking:
            if not self._never_age or session.block is None:
                self.feed.catch_up(session)
            base = None if self._never_age else (self.feed.generation, self.feed.base.merges)
            self._asking[session] = Asking(base)
        return self._asking[session]

    def _ask(self, session: Session, asking: Asking, now: float) -> bool:
        """Asks for as many as may be on their way at once. Tells whether that was all."""
        size = session.scale * self._usual
        while len(session.recalls) < _at_once(session):
            if size > self._most_room or not (wanted := self._next(session, asking)):
                return True
            if self._coming_bytes + size > self._most_room or not self.budget.reserve(size):
                break
            seq, is_chat = wanted
            self._coming_bytes += size
            asking.kinds[seq], asking.again = is_chat, asking.again[1:]
            session.expect(now)
            session.recalls.add(seq)
            self.core.emit(ToClient(session.link, m.SendAgain(seq)))
        return False

    def _next(self, session: Session, asking: Asking) -> tuple[int, bool] | None:
        """Picks a learnt micro-batch, of the kind that it has fewer of, and says if it is chats."""
        sample, account = self._sample_of(session), session.account
        if asking.again:
            seq = asking.again[0]
            is_chat = ledger.place(account.per_epoch, seq)[1] in session.chats
            return seq, is_chat or ledger.is_round(seq)
        for seq in islice(session.round or (), OF_A_LESSON):  # they take older ones' places
            if seq in session.server_set and seq not in sample.asked and seq not in asking.kinds:
                return seq, True
        kinds = [*(each.is_chat for each in sample.anchors), *asking.kinds.values()]
        chats, prose, has_room = kinds.count(True), kinds.count(False), self._has_room(len(kinds))
        # With no room, one takes the place of one of the other kind, until they are even.
        wants_prose = prose < MOST and (has_room or prose + 1 < chats)
        wants_chats = (self._never_age or chats < MOST) and (has_room or chats + 1 < prose)
        if not (self.is_used and (wants_prose or (wants_chats and session.chats.edges))):
            return None
        lacking = (session.server_set & account.due(1)) - sample.asked - Ranges.of(asking.kinds)
        of_chats = lacking & _in_first_epoch(session.chats, account.per_epoch)
        of_prose = lacking - of_chats if wants_prose else Ranges()
        if wants_chats and of_chats.edges and (chats <= prose or not of_prose.edges):
            return of_chats.edges[0], True
        return (of_prose.edges[0], False) if of_prose.edges else None

    def _has_room(self, count: int) -> bool:
        """Tells whether an office with so many may have one more, if need be in another's place."""
        own = self._used_bytes + self._coming_bytes + self._usual
        if own > self._room():
            return any(len(each.anchors) > count + 1 for each in self.kept.samples.values())
        if own + self._spares_bytes > self._most_room:
            return any(len(each.anchors) > count + 1 for each in self.kept.copies())
        return True

    def _finish(self, session: Session, asking: Asking) -> None:
        del self._asking[session]
        sample, office = self._sample_of(session), session.client
        has_none_to_give = bool(sample.asked.edges) and not sample.offered
        if (sample.anchors or has_none_to_give) and office not in self.kept.offices:
            self.kept.offices |= {office}
        if office in self.kept.inherited:
            self.kept.inherited -= {office}
        if asking.is_recall:
            self.core.log("recall", client=office, anchors=len(sample.anchors))
            self._tell(office)

    def _tell(self, recalled: str = "") -> None:
        self._told = offices, spares = self.kept.offices, self.kept.standing_by
        self.core.emit(Send(t.Anchored(offices, recalled, self.kept.inherited, spares)))

    def _sample_of(self, session: Session) -> Sample:
        sample = self.kept.samples.setdefault(session.client, Sample(text_of(session.account)))
        sample.steps = len(session.server_set)
        return sample

    def _bytes(self, anchor: Anchor) -> int:
        """Counts its target too."""
        share = len(anchor.activation) / self._input_bytes if self._input_bytes else 1
        return int((share if share < 1 else ceil(share)) * self._usual)

    def _release(self, session: Session) -> None:
        """Frees the room of one that was on its way."""
        self.budget.release(session.scale * self._usual)
        self._coming_bytes -= session.scale * self._usual

    def _room(self) -> int:
        enough = len(self.kept.samples) * ENOUGH * self._largest
        return min(max(int(SHARE_OF_MEMORY * self.budget.total), enough), self._most_room)

    def _reserve(self) -> None:
        """Enforces *accepted*: holds the anchors' bytes in the budget."""
        samples = self.kept.samples
        if samples is not self._counted:
            sizes = [self._bytes(x) for own in samples.values() for x in own.anchors]
            self._used_bytes, self._largest = sum(sizes), max([self._usual, *sizes])
            self._counted = samples
        if (spares := self.kept.spares) is not self._spares:
            copies = (x for each in spares.values() for x in each.sample.anchors)
            self._spares, self._spares_bytes = spares, sum(map(self._bytes, copies))
        self.budget.release(self.held_bytes)
        most = max(0, min(self._most_room, self.budget.free))
        while self._used_bytes > self._room():
            self._used_bytes -= self._bytes(self.kept.evict())
        while self._used_bytes + self._spares_bytes > most:
            if spare := self.kept.evict_spare():
                self._spares_bytes -= self._bytes(spare)
            else:
                self._used_bytes -= self._bytes(self.kept.evict())
        self.held_bytes = self._used_bytes + self._spares_bytes
        self.budget.reserve(self.held_bytes)


def _at_once(session: Session) -> int:
    """Returns how many may be on their way. An office's trips must not wait long behind them."""
    if session.moving_to:
        return 0
    if session.is_down_to_reserve:
        return max(ENOUGH, session.window)
    return 1 if session.has_poor_link else ceil(session.window / 2)


def _in_first_epoch(indices: Ranges, per_epoch: int) -> Ranges:
    """Returns the numbers of the micro-batches with these indices."""
    first = indices & Ranges.below(per_epoch)
    added = (ledger.number(per_epoch, 0, edge) for edge in (indices - first).edges)
    return Ranges((*first.edges, *added))
